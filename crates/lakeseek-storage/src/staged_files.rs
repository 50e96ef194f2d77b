//! Finds and removes what interrupted writes leave in a local directory.
//!
//! A local write goes to `NAME#NUMBER`, which is then renamed. Listings omit such files.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use tokio::task::spawn_blocking;

use crate::object_url::ObjectUrl;
use crate::{Result, Storage, StorageError};

impl Storage {
    /// Deletes the staged files below `directory_url` that nothing has written to for `min_age`.
    /// `is_own_object` takes the relative path of the object that such a file would have become.
    /// Does nothing unless the directory is local.
    pub async fn delete_staged_files(
        &self,
        directory_url: &str,
        min_age: Duration,
        is_own_object: fn(&str) -> bool,
    ) -> Result<()> {
        self.visit_staged_files(directory_url, is_own_object, move |path| {
            delete_if_older(path, min_age)
        })
        .await
        .map(drop)
    }

    /// Returns the paths of the files that [`Self::delete_staged_files`] considers.
    pub async fn list_staged_files(
        &self,
        directory_url: &str,
        is_own_object: fn(&str) -> bool,
    ) -> Result<Vec<String>> {
        let format_path = |path: &Path| Ok(path.display().to_string());
        self.visit_staged_files(directory_url, is_own_object, format_path)
            .await
    }

    async fn visit_staged_files<T: Send + 'static>(
        &self,
        directory_url: &str,
        is_own_object: fn(&str) -> bool,
        visit_file: impl Fn(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<Vec<T>> {
        let ObjectUrl::Local(path) = self.resolve_url(directory_url)? else {
            return Ok(Vec::new());
        };
        let root = path.clone();
        let is_staged = move |path: &Path| {
            let relative_path = path.strip_prefix(&root).ok().and_then(Path::to_str);
            relative_path
                .and_then(strip_staging_suffix)
                .is_some_and(|target| {
                    is_own_object(target.strip_suffix(".commit").unwrap_or(target))
                        || target.rsplit('/').next().is_some_and(is_legacy_staged_name)
                })
        };
        spawn_blocking(move || {
            let mut results = Vec::new();
            visit_recursively(&path, &mut |path| {
                results.extend(is_staged(path).then(|| visit_file(path)).transpose()?);
                Ok(())
            })
            .map(|()| results)
        })
        .await
        .map_err(|error| StorageError::unavailable(directory_url, error))?
        .map_err(|error| StorageError::from_io(directory_url, error))
    }
}

/// Returns the `NAME` of `NAME#NUMBER`.
pub(crate) fn strip_staging_suffix(text: &str) -> Option<&str> {
    let (name, number) = text.rsplit_once('#')?;
    number.parse::<u64>().is_ok().then_some(name)
}

/// Returns whether a conditional write of release 0.2.0 or earlier can have staged `name`.
pub(crate) fn is_legacy_staged_name(name: &str) -> bool {
    name.strip_prefix(".tmp").is_some_and(|random| {
        random.len() == 6 && random.bytes().all(|byte| byte.is_ascii_alphanumeric())
    })
}

#[expect(clippy::disallowed_methods, reason = "the file system stamps files")]
fn delete_if_older(path: &Path, min_age: Duration) -> io::Result<()> {
    let modified_at = fs::symlink_metadata(path)?.modified()?;
    if modified_at.elapsed().unwrap_or_default() >= min_age {
        fs::remove_file(path)?;
    }
    Ok(())
}

/// Skips the files that disappear meanwhile.
fn visit_recursively(
    path: &Path,
    visit_file: &mut impl FnMut(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let result = fs::symlink_metadata(path).and_then(|metadata| match metadata.is_dir() {
        true => {
            fs::read_dir(path)?.try_for_each(|entry| visit_recursively(&entry?.path(), visit_file))
        }
        false => visit_file(path),
    });
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
