//! Relates the paths by which a table can name one data file.

use std::collections::HashMap;
use std::path::PathBuf;

use lakeseek_storage::Location;

use crate::PathHash;
use crate::TableReader;
use crate::files::hash_path;

impl TableReader {
    /// Returns the hashes of `path` and of its file's usual URLs. The first is equal for all paths of
    /// the file. The others may not include a path with a symbolic link or redundant segments.
    /// `directories` is that of `Storage::resolve_file_location`.
    pub fn hash_spellings(
        &self,
        path: &str,
        directories: &mut HashMap<PathBuf, Location>,
    ) -> Vec<PathHash> {
        let config = self.storage.config();
        let mut urls = self
            .storage
            .resolve_file_location(path, directories)
            .list_urls(config);
        urls.extend(self.storage.find_bare_key(path));
        let is_alias = !urls.iter().any(|url| url == path);
        let unmapped = Vec::from_iter(config.path_mappings.iter().flat_map(|mapping| {
            let [from, to] = [&mapping.from, &mapping.to].map(|url| url.trim_end_matches('/'));
            let suffixes = urls
                .iter()
                .filter_map(move |url| url.strip_prefix(to)?.strip_prefix('/'));
            suffixes.map(move |suffix| format!("{from}/{suffix}"))
        }));
        urls.extend(unmapped);
        let urls = urls
            .iter()
            .map(String::as_str)
            .chain(is_alias.then_some(path));
        urls.map(|url| hash_path(url) as PathHash).collect()
    }
}
