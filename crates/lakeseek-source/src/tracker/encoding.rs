//! The stored form of tracker changes. A checkpoint is the change from an empty tracker.
//!
//! Layout: the magic `LSFT`, a version byte, a header frame, one frame per manifest, then one with the
//! fingerprints of each data manifest, which release 0.2.0 neither writes nor reads.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use serde::Serialize;

use super::state::TrackedManifest;
use super::{FileTracker, TrackerChange, TrackerHeader};
use crate::TableError;
use crate::frames::{read_frame, read_magic, read_payload, write_frame, write_magic};

const MAGIC: [u8; 4] = *b"LSFT";
const FORMAT_VERSION: u8 = 1;

/// The base digest, the new header, the removed manifests, and the number of inserted ones.
type ChangeHeader = (u64, TrackerHeader, Vec<u128>, usize);

impl FileTracker {
    /// Streams about 28 bytes per data file.
    pub fn write_checkpoint(&self, writer: impl Write) -> io::Result<()> {
        TrackerChange {
            base_digest: 0,
            header: self.header,
            removed_manifest_ids: Vec::new(),
            inserted_manifests: self.manifests.clone(),
        }
        .write_to(writer)
    }

    pub fn read_checkpoint(reader: impl Read) -> Result<Self, TableError> {
        let mut tracker = Self::default();
        tracker.apply(&TrackerChange::read_from(reader).map_err(convert_error)?)?;
        Ok(tracker)
    }
}

impl TrackerChange {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write_to(&mut bytes)
            .expect("writing to a Vec cannot fail");
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, TableError> {
        Self::read_from(bytes).map_err(convert_error)
    }

    fn write_to(&self, mut writer: impl Write) -> io::Result<()> {
        write_header(
            &mut writer,
            &(
                self.base_digest,
                self.header,
                &self.removed_manifest_ids,
                self.inserted_manifests.len(),
                // Announces the frames of fingerprints.
                true,
            ),
        )?;
        self.inserted_manifests
            .iter()
            .try_for_each(|item| write_frame(&mut writer, &item))?;
        let mut manifests = self
            .inserted_manifests
            .values()
            .filter_map(TrackedManifest::as_data);
        manifests.try_for_each(|manifest| {
            write_frame(
                &mut writer,
                &Vec::from_iter(manifest.files.iter().map(|file| file.fingerprint)),
            )
        })
    }

    fn read_from(mut reader: impl Read) -> io::Result<Self> {
        let ((base_digest, header, removed_manifest_ids, manifest_count), has_fingerprints) =
            read_header(&mut reader)?;
        let inserted_manifests: io::Result<BTreeMap<_, _>> = (0_usize..manifest_count)
            .map(|_| read_frame(&mut reader))
            .collect();
        let mut inserted_manifests = inserted_manifests?;
        for manifest in inserted_manifests.values_mut().filter(|_| has_fingerprints) {
            if let TrackedManifest::Data(manifest) = manifest {
                let fingerprints: Vec<_> = read_frame(&mut reader)?;
                let files = Arc::make_mut(manifest).files.iter_mut();
                files
                    .zip(fingerprints)
                    .for_each(|(file, fingerprint)| file.fingerprint = fingerprint);
            }
        }
        Ok(Self {
            base_digest,
            header,
            removed_manifest_ids,
            inserted_manifests,
        })
    }
}

fn convert_error(error: io::Error) -> TableError {
    TableError::InvalidTrackerState {
        reason: error.to_string(),
    }
}

fn write_header(writer: &mut impl Write, header: &impl Serialize) -> io::Result<()> {
    write_magic(writer, MAGIC, FORMAT_VERSION)?;
    write_frame(writer, header)
}

/// Also returns whether the change has fingerprints.
fn read_header(reader: &mut impl Read) -> io::Result<(ChangeHeader, bool)> {
    read_magic(reader, MAGIC, FORMAT_VERSION)?;
    let payload = read_payload(reader)?;
    let (header, flags) = postcard::take_from_bytes(&payload).map_err(io::Error::other)?;
    Ok((header, !flags.is_empty()))
}
