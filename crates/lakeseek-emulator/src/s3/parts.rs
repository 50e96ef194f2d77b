//! The parts of one multipart upload.
//!
//! Clients send parts of one size, apart from the last. So each is written at its final offset in one
//! file, and a completion copies nothing. A part that does not fit there gets a file of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use md5::{Digest, Md5};
use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};

use crate::store::{Store, hash_file};

pub(super) struct Part {
    pub size: u64,
    pub digest: [u8; 16],
    location: Location,
}

enum Location {
    /// At this offset of `Parts::joined_file`.
    Joined(u64),
    Separate(TempPath),
}

#[derive(Default)]
struct State {
    by_number: BTreeMap<u32, Part>,
    /// The size of the part that arrived first.
    slot_bytes: Option<u64>,
    /// The part numbers whose slot in `Parts::joined_file` has been written, or is being written.
    claimed_numbers: BTreeSet<u32>,
}

pub(super) struct Parts {
    joined_file: NamedTempFile,
    state: Mutex<State>,
}

impl Parts {
    pub fn create(store: &Store) -> io::Result<Self> {
        Ok(Self {
            joined_file: store.stage_file(&[])?,
            state: Mutex::default(),
        })
    }

    /// Returns the MD5 of `bytes`.
    pub fn add_bytes(&self, store: &Store, number: u32, bytes: &[u8]) -> io::Result<[u8; 16]> {
        let (size, digest) = (bytes.len() as u64, Md5::digest(bytes).into());
        let location = match self.claim_slot(number, size) {
            Some(offset) => {
                self.joined_file.as_file().write_all_at(bytes, offset)?;
                Location::Joined(offset)
            }
            None => Location::Separate(store.stage_file(bytes)?.into_temp_path()),
        };
        self.insert_part(number, size, digest, location);
        Ok(digest)
    }

    /// Returns the MD5 of `file`.
    pub fn add_file(&self, number: u32, file: NamedTempFile) -> io::Result<[u8; 16]> {
        let (size, digest) = (file.as_file().metadata()?.len(), hash_file(file.path())?);
        let location = Location::Separate(file.into_temp_path());
        self.insert_part(number, size, digest, location);
        Ok(digest)
    }

    fn claim_slot(&self, number: u32, size: u64) -> Option<u64> {
        let mut state = self.state.lock();
        let slot_bytes = *state.slot_bytes.get_or_insert(size);
        (size <= slot_bytes && state.claimed_numbers.insert(number))
            .then(|| u64::from(number - 1) * slot_bytes)
    }

    fn insert_part(&self, number: u32, size: u64, digest: [u8; 16], location: Location) {
        let parts = &mut self.state.lock().by_number;
        // A repeated part must not replace its equal in `joined_file`.
        let is_repeated = parts.get(&number).is_some_and(|it| it.digest == digest);
        if !is_repeated || matches!(location, Location::Joined(_)) {
            let part = Part {
                size,
                digest,
                location,
            };
            parts.insert(number, part);
        }
    }

    pub fn get_part(&mut self, number: u32) -> Option<&Part> {
        self.state.get_mut().by_number.get(&number)
    }

    /// Returns a file with the existing parts `numbers`. It may share its content with this upload,
    /// so no part may be added once it has become an object.
    pub fn join_parts(&mut self, store: &Store, numbers: &[u32]) -> io::Result<NamedTempFile> {
        let by_number = &self.state.get_mut().by_number;
        let mut parts = numbers.iter().map(|number| &by_number[number]);
        let contiguous_bytes = parts.clone().try_fold(0, |end, part| {
            matches!(part.location, Location::Joined(offset) if offset == end)
                .then_some(end + part.size)
        });
        let joined_path = self.joined_file.path();
        if contiguous_bytes == Some(joined_path.metadata()?.len()) {
            return store.stage_link(joined_path);
        }
        let mut output = store.stage_file(&[])?;
        parts.try_for_each(|part| part.copy_content(joined_path, output.as_file_mut()))?;
        Ok(output)
    }
}

impl Part {
    fn copy_content(&self, joined_path: &Path, output: &mut File) -> io::Result<()> {
        let (path, offset) = match &self.location {
            Location::Joined(offset) => (joined_path, *offset),
            Location::Separate(path) => (&**path, 0),
        };
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(offset))?;
        io::copy(&mut file.take(self.size), output).map(drop)
    }
}
