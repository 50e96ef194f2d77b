//! Resolves the paths of a table that names its objects by their keys alone, as ClickHouse does.
//!
//! Such a path, `/plays/data/1.parquet`, looks like a local one. It stays the file's identity, which
//! position deletes name, and only its reads go to the bucket.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;

use crate::object_url::{ObjectUrl, RemoteObject};
use crate::{Location, Storage};

/// By the key of a table's directory, with a leading slash: that directory, or `None` if the key
/// is ambiguous.
#[derive(Default)]
pub(crate) struct BareKeys(RwLock<HashMap<String, Option<RemoteObject>>>);

impl BareKeys {
    /// Returns the object at `path`, if that is a table's directory, or in its `data` or `metadata`.
    pub fn resolve_path(&self, path: &str) -> Option<RemoteObject> {
        self.0.read().iter().find_map(|(key, directory)| {
            let mut names = path.strip_prefix(key)?.split('/');
            let is_table_path = names.next() == Some("")
                && matches!(names.next(), None | Some("" | "data" | "metadata"));
            Some(RemoteObject {
                key: path[1..].into(),
                ..directory.clone().filter(|_| is_table_path)?
            })
        })
    }
}

impl Storage {
    /// Makes this handle and its clones read the bare keys of the table at `directory_url` from its
    /// bucket, unless they can also mean a local directory or another such table.
    pub fn register_table_directory(&self, directory_url: &str) {
        let (key, directory) = match ObjectUrl::parse(&self.config().map_url(directory_url)) {
            Ok(ObjectUrl::Remote(directory)) => (format!("/{}", directory.key), Some(directory)),
            Ok(ObjectUrl::Local(path)) => (path.display().to_string(), None),
            Err(_) => return,
        };
        if let Some(routes) = self.get_routes() {
            let directory = directory.filter(|_| !Path::new(&key).exists());
            let mut directories = routes.bare_keys.0.write();
            let registered = directories.entry(key).or_insert(directory.clone());
            registered.take_if(|registered| Some(&*registered) != directory.as_ref());
        }
    }

    /// As [`Location::from_url`], but a bare key has the location of its object.
    pub fn resolve_location(&self, url: &str) -> Location {
        self.resolve_file_location(url, &mut HashMap::new())
    }

    /// As [`Self::resolve_location`]. `directories` keeps the locations of local directories between
    /// calls, so it must not outlast a change of their symbolic links.
    pub fn resolve_file_location(
        &self,
        url: &str,
        directories: &mut HashMap<PathBuf, Location>,
    ) -> Location {
        match self.resolve_url(url) {
            Ok(ObjectUrl::Remote(object)) => Location::from_object(self.config(), object),
            _ => Location::resolve_url(self.config(), url, |path| {
                Location::from_file_path(path, directories)
            }),
        }
    }

    /// Returns the bare key that names the same object as `url`, if there is one.
    pub fn find_bare_key(&self, url: &str) -> Option<String> {
        let resolved = self.resolve_url(url).ok()?;
        let ObjectUrl::Remote(object) = &resolved else {
            return None;
        };
        let path = format!("/{}", object.key);
        (self.resolve_url(&path).ok()? == resolved).then_some(path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StorageConfig;

    #[test]
    fn only_unambiguous_keys_of_a_table_are_remote() {
        let storage =
            Storage::new(StorageConfig::with_placeholder_keys("http://127.0.0.1:1")).unwrap();
        let local = tempfile::tempdir().unwrap();
        let local_path = local.path().to_str().unwrap();
        for url in [
            "s3://a/one-table",
            "s3://a/one-table",
            "s3://a/two-tables",
            "s3://b/two-tables",
            "s3://a/local-table",
            "/local-table",
            &format!("s3://a{local_path}"),
        ] {
            storage.register_table_directory(url);
        }
        assert_eq!(
            storage.resolve_url("/one-table/data/1").unwrap(),
            ObjectUrl::parse("s3://a/one-table/data/1").unwrap()
        );
        let spellings = ["/one-table/data/1", "s3a://a/one-table/data/1"];
        let [bare, full] = spellings.map(|url| storage.resolve_location(url));
        assert_eq!(bare, full);
        assert_eq!(storage.find_bare_key(spellings[1]).unwrap(), spellings[0]);
        assert_eq!(storage.find_bare_key("s3://b/one-table/data/1"), None);
        for url in [
            "file:/one-table/data/1",
            "/one-table/index/1",
            "/one-table2/data/1",
            "/two-tables/data/1",
            "/local-table/data/1",
            &format!("{local_path}/data/1"),
        ] {
            assert!(storage.is_local(url), "{url}");
        }
    }
}
