//! Compares directories and URL prefixes.

use std::collections::HashMap;
use std::path::{Component, Path, PathBuf};

use crate::StorageConfig;
use crate::object_url::{ObjectUrl, RemoteObject, Service};

/// A prefix of objects or a directory, in a form that is equal for all of its spellings.
#[derive(Debug, PartialEq)]
pub enum Location {
    Local(PathBuf),
    Remote { scheme: String, path: PathBuf },
}

impl Location {
    pub fn from_url(storage: &StorageConfig, url: &str) -> Self {
        Self::resolve_url(storage, url, Self::from_path)
    }

    pub(crate) fn resolve_url(
        storage: &StorageConfig,
        url: &str,
        resolve_path: impl FnOnce(&Path) -> Self,
    ) -> Self {
        let url = storage.map_url(url);
        if let Ok(ObjectUrl::Remote(object)) = ObjectUrl::parse(&url) {
            return Self::from_object(storage, object);
        }
        match url
            .split_once("://")
            .filter(|(scheme, _)| *scheme != "file")
        {
            Some((scheme, path)) => Self::Remote {
                scheme: scheme.into(),
                path: path.into(),
            },
            None => resolve_path(Path::new(strip_file_scheme(&url))),
        }
    }

    pub(crate) fn from_object(storage: &StorageConfig, object: RemoteObject) -> Self {
        let RemoteObject {
            service,
            bucket,
            key,
        } = object;
        let (scheme, bucket) = match (service, &storage.azure.account_name) {
            (Service::S3, _) => ("s3", bucket),
            (Service::Gcs, _) => ("gs", bucket),
            (Service::Azure, Some(account)) if !bucket.contains('@') => {
                ("abfss", format!("{bucket}@{account}.blob.core.windows.net"))
            }
            (Service::Azure, _) => ("abfss", bucket),
        };
        Self::Remote {
            scheme: scheme.into(),
            path: format!("{bucket}/{key}").into(),
        }
    }

    /// Resolves the symbolic links in the part of `path` that exists.
    pub fn from_path(path: &Path) -> Self {
        let absolute_path = std::path::absolute(path).unwrap_or_else(|_| path.into());
        let mut resolved = PathBuf::new();
        for component in absolute_path.components() {
            match component {
                Component::ParentDir => drop(resolved.pop()),
                _ => resolved.push(component),
            }
            resolved = resolved.canonicalize().unwrap_or(resolved);
        }
        Self::Local(resolved)
    }

    /// As [`Self::from_path`], but takes the location of the parent of `path` from `directories`, or
    /// adds it there.
    pub(crate) fn from_file_path(path: &Path, directories: &mut HashMap<PathBuf, Self>) -> Self {
        if let Some((parent, name)) = path.parent().zip(path.file_name())
            && path.is_absolute()
            && let Self::Local(directory) =
                (directories.entry(parent.into())).or_insert_with(|| Self::from_path(parent))
            && !directory.join(name).is_symlink()
        {
            return Self::Local(directory.join(name));
        }
        Self::from_path(path)
    }

    /// Lists the URLs that name this location without a path mapping, and that differ only in their
    /// scheme or host.
    pub fn list_urls(&self, storage: &StorageConfig) -> Vec<String> {
        let (scheme, path) = match self {
            Self::Local(path) => {
                let prefixes = ["", "file:", "file://", "file://localhost"];
                return Vec::from(prefixes.map(|prefix| format!("{prefix}{}", path.display())));
            }
            Self::Remote { scheme, path } => (scheme.as_str(), path.to_string_lossy()),
        };
        let mut paths = vec![path.to_string()];
        if let ("abfss", Some((authority, key))) = (scheme, path.split_once('/'))
            && let Some((container, host)) = authority.split_once('@')
            && let Some((account, domain)) = host.split_once(".blob.")
        {
            paths.push(format!("{container}@{account}.dfs.{domain}/{key}"));
            if storage.azure.account_name.as_deref() == Some(account) {
                paths.push(format!("{container}/{key}"));
            }
        }
        let schemes = Service::from_scheme(scheme)
            .map_or(vec![scheme], |service| service.list_schemes().into());
        let list_with_scheme = |scheme| paths.iter().map(move |path| format!("{scheme}://{path}"));
        schemes.into_iter().flat_map(list_with_scheme).collect()
    }

    /// Returns whether `other` is this location or lies below it.
    pub fn contains(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Local(outer), Self::Local(inner)) => inner.starts_with(outer),
            (
                Self::Remote { scheme, path },
                Self::Remote {
                    scheme: other_scheme,
                    path: inner,
                },
            ) => scheme == other_scheme && inner.starts_with(path),
            _ => false,
        }
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.contains(other) || other.contains(self)
    }
}

/// Returns the path of a `file:` URL, and any other text unchanged.
pub fn strip_file_scheme(url: &str) -> &str {
    match url.strip_prefix("file://localhost") {
        Some(path) if path.starts_with('/') => path,
        _ => url
            .strip_prefix("file://")
            .or(url.strip_prefix("file:"))
            .unwrap_or(url),
    }
}

/// An absolute `path` keeps its symbolic links, so that the target of one may be replaced.
pub fn format_absolute_path(path: &Path) -> String {
    let resolved = path.is_relative().then(|| path.canonicalize().ok());
    resolved
        .flatten()
        .as_deref()
        .unwrap_or(path)
        .display()
        .to_string()
}

impl crate::Storage {
    /// Returns where this process finds `directory`, to which the table at `location` maps. It names
    /// no endpoint that also has `index_store`, because all nodes then reach one store, by whichever
    /// address.
    pub fn describe_directory(&self, directory: &str, location: &str, index_store: &str) -> String {
        match self.describe_endpoint(location) {
            None => format_absolute_path(Path::new(strip_file_scheme(directory))),
            endpoint if endpoint == self.describe_endpoint(index_store) => directory.into(),
            Some(endpoint) => format!("{directory} at {endpoint}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PathMapping;

    #[test]
    fn each_spelling_of_an_object_lists_the_others() {
        let mut storage = StorageConfig::default();
        storage.azure.account_name = Some("a".into());
        for urls in [
            &["s3://b/k", "s3a://b/k", "s3n://b/k"][..],
            &["gs://b/k", "gcs://b/k"],
            &[
                "/absent/k",
                "file:/absent/k",
                "file:///absent/k",
                "file://localhost/absent/k",
            ],
            &[
                "abfss://c@a.dfs.core.windows.net/k",
                "wasb://c@a.blob.core.windows.net/k",
                "abfs://c/k",
            ],
        ] {
            let list_urls = |url| Location::from_url(&storage, url).list_urls(&storage);
            for url in urls {
                assert_eq!(list_urls(url), list_urls(urls[0]));
                assert!(list_urls(url).contains(&url.to_string()), "{url}");
            }
        }
    }

    #[test]
    fn a_file_has_the_same_location_with_its_directory_resolved_once() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join("table")).unwrap();
        std::fs::write(root.path().join("table/file"), "").unwrap();
        for (target, name) in [
            ("table", "link"),
            ("file", "table/alias"),
            ("none", "table/broken"),
        ] {
            std::os::unix::fs::symlink(target, root.path().join(name)).unwrap();
        }
        let mut directories = HashMap::new();
        for name in ["file", "alias", "broken", "missing", ".."] {
            let path = root.path().join("link").join(name);
            let location = Location::from_file_path(&path, &mut directories);
            assert_eq!(location, Location::from_path(&path));
        }
        assert_eq!(directories.len(), 1);
    }

    #[test]
    fn overlaps_are_found_through_every_spelling() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().display();
        std::fs::create_dir(format!("{root}/table")).unwrap();
        std::os::unix::fs::symlink("table", format!("{root}/link")).unwrap();
        let storage = StorageConfig {
            path_mappings: vec![PathMapping {
                from: "hdfs://old".into(),
                to: "s3://lake".into(),
            }],
            ..StorageConfig::default()
        };
        let overlaps = |left: &str, right: &str| {
            Location::from_url(&storage, left).overlaps(&Location::from_url(&storage, right))
        };
        assert!(overlaps("s3a://lake/table/", "s3://lake/table/index"));
        assert!(overlaps("hdfs://old/table", "s3://lake"));
        assert!(overlaps(
            &format!("file:{root}/table"),
            &format!("{root}/new/../link/index")
        ));
        assert!(overlaps("gcs://lake/table", "gs://lake/table/index"));
        assert!(overlaps(
            "abfss://lake@account.dfs.core.windows.net/table",
            "wasb://lake@account.blob.core.windows.net/table/index"
        ));
        assert!(!overlaps("s3://lake/table", "s3://lake/table-index"));
        assert!(!overlaps("s3://lake/table", "gs://lake/table"));
    }
}
