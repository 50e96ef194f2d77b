//! The node id, kept on the local disk so that a restarted node keeps its shards.

use std::path::Path;
use std::{fs, io};

use lakeseek_types::NodeId;

use crate::ClusterError;

/// Returns the id stored in `data_directory`. A missing or corrupt file gives a new id.
pub fn load_node_id(data_directory: &Path) -> Result<NodeId, ClusterError> {
    let path = data_directory.join("node-id");
    let convert_error = |error: io::Error| ClusterError::NodeId {
        path: path.display().to_string(),
        cause: error.to_string(),
    };
    if let Ok(Ok(id)) = fs::read_to_string(&path).map(|text| text.trim().parse()) {
        return Ok(id);
    }
    let id = rand::random_range(0..1 << 53);
    fs::create_dir_all(data_directory).map_err(convert_error)?;
    fs::write(&path, format!("{id}\n")).map_err(convert_error)?;
    Ok(id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_is_stable_until_its_file_is_corrupt() {
        let directory = tempfile::tempdir().unwrap();
        let id = load_node_id(directory.path()).unwrap();
        assert_eq!(load_node_id(directory.path()).unwrap(), id);
        fs::write(directory.path().join("node-id"), [0xff, 0]).unwrap();
        assert_ne!(load_node_id(directory.path()).unwrap(), id);
    }
}
