//! The indexer's four parts import each other in one direction: leader -> step -> tasks <- worker.

use std::path::{Path, PathBuf};

fn list_files(path: PathBuf) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => Vec::from_iter(entries.flat_map(|entry| list_files(entry.unwrap().path()))),
        Err(_) => vec![path],
    }
}

#[test]
fn no_import_cycle_joins_the_parts() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for (part, forbidden_parts) in [
        ("leader", &["worker"][..]),
        ("step", &["leader", "worker"]),
        ("worker", &["leader", "step"]),
        ("tasks", &["leader", "step", "worker"]),
    ] {
        for path in list_files(source_directory.join(part)) {
            let source = std::fs::read_to_string(&path).unwrap();
            for name in forbidden_parts {
                let has_import = source.contains(&format!("crate::{name}::"));
                assert!(!has_import, "{} imports {name}", path.display());
            }
        }
    }
}
