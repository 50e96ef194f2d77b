//! Conditional writes on a local file system, atomic across processes. These calls block.
//!
//! The entity tag is a hash of the content, as on S3. A writer syncs a temporary file, then
//! compares and renames while it holds a lock on the directory. Readers take no lock.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use crate::{ETag, PutCondition, PutOutcome};

/// Bounds the wait for a process that was paused while it held the directory lock.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) fn compute_etag(content: &[u8]) -> ETag {
    ETag(format!("{:032x}", xxhash_rust::xxh3::xxh3_128(content)))
}

pub(crate) fn write_if(
    path: &Path,
    content: &[u8],
    condition: &PutCondition,
) -> io::Result<PutOutcome> {
    let directory_path = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    fs::create_dir_all(directory_path)?;
    // `object_store` omits names that end in `#` and digits from listings.
    let mut staged_file = tempfile::Builder::new()
        .suffix("#0")
        .make_in(directory_path, |path| File::create_new(path))?;
    staged_file.write_all(content)?;
    staged_file.as_file().sync_all()?;

    let directory = lock_directory(directory_path)?;
    let actual_state = match fs::read(path) {
        Ok(current_content) => PutCondition::Matches(compute_etag(&current_content)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => PutCondition::Absent,
        Err(error) => return Err(error),
    };
    if actual_state != *condition {
        return Ok(PutOutcome::Conflict);
    }
    staged_file.persist(path)?;
    directory.unlock()?;
    directory.sync_all()?;
    Ok(PutOutcome::Written(compute_etag(content)))
}

fn lock_directory(path: &Path) -> io::Result<File> {
    let directory = File::open(path)?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match directory.try_lock() {
            Ok(()) => return Ok(directory),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(1));
            }
            Err(error) => return Err(error.into()),
        }
    }
}
