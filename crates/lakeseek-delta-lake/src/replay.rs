//! Applies commits to the files of a checkpoint.
//!
//! The kernel reads only checkpoints. Every later commit passes the same validation, so a version
//! has the same files wherever the replay began. A missing or truncated commit ends the replay, and
//! only a checkpoint can start another one. If a log cleanup has left no earlier checkpoint, the
//! remaining commits before the first one are undone.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use delta_kernel::Version;
use delta_kernel::actions::{Metadata, Protocol};
use lakeseek_source::TableError;
use lakeseek_source::manifest::ManifestFile;

use crate::actions::Commit;
use crate::checkpoint::Checkpoint;
use crate::definition::TableDefinition;
use crate::engine::{LogEngine, LogError};
use crate::log::{DeltaLog, LogListing};
use crate::manifests::{Defect, FileGroup, FileGroups, LiveFiles};

pub(crate) type VersionFiles = Result<VersionGroups, Defect>;

#[derive(Clone)]
pub(crate) struct VersionGroups {
    pub groups: FileGroups,
    /// Whether they come from [`Replay::undo_commits`], and so may differ from the version's files.
    pub is_inferred: bool,
}

impl VersionGroups {
    pub fn list_manifests(&self) -> Vec<ManifestFile> {
        Vec::from_iter(self.groups.iter().flat_map(FileGroup::iter_manifests))
    }
}

/// A position in the log. The default precedes the first commit.
#[derive(Default)]
pub(crate) struct Replay {
    pub next_version: Version,
    /// The newest checkpoint that is known to have the files of this replay.
    pub matched_checkpoint: Option<Checkpoint>,
    /// Those of the versions from `matched_checkpoint` on.
    digests: BTreeMap<Version, u64>,
    files: LiveFiles,
    /// The versions before this one are inferred.
    first_exact_version: Version,
    /// `None` while the last such action is missing or invalid.
    protocol: Option<Protocol>,
    metadata: Option<Metadata>,
    definition_defect: Option<Defect>,
}

/// The result of [`Replay::apply_commits`].
pub(crate) struct Advance {
    pub replay: Replay,
    pub versions: Vec<(Version, VersionFiles)>,
    /// Why the commit `replay.next_version` was not applied.
    pub error: Option<TableError>,
}

impl Replay {
    pub async fn load(log: &DeltaLog, checkpoint: &Checkpoint) -> Result<Self, TableError> {
        let start = |definition: TableDefinition| {
            let mut replay = Self {
                protocol: Some(definition.configuration.protocol().clone()),
                metadata: Some(definition.configuration.metadata().clone()),
                ..Self::default()
            };
            (replay.files).set_partition_columns(&definition.partition_columns);
            replay
        };
        let add_file =
            |replay: &mut Self, engine: &LogEngine, action| replay.files.add_file(engine, action);
        let replay = checkpoint.fold_files(log, start, add_file).await?;
        Ok(Self {
            next_version: checkpoint.version + 1,
            first_exact_version: checkpoint.version,
            matched_checkpoint: Some(checkpoint.clone()),
            digests: [(checkpoint.version, replay.files.digest)].into(),
            ..replay
        })
    }

    /// Returns to the version before the commits that `contents` has read, which are the last applied
    /// ones, newest first. Returns `None` if one of them does not record what it has replaced.
    ///
    /// A removed file gets the time zero. A file that a commit has added while it was live is omitted.
    pub async fn undo_commits(
        mut self,
        log: &DeltaLog,
        contents: Vec<Bytes>,
    ) -> Result<Option<Self>, TableError> {
        let undo = move |engine: &LogEngine| {
            for bytes in contents {
                self.next_version -= 1;
                let commit = Commit::parse(engine, self.next_version, bytes)?;
                let added_files = commit.read_file_changes(engine)?.added_files;
                if !(commit.read_removed_files(engine)?)
                    .is_some_and(|removed| self.files.undo_changes(engine, &added_files, removed))
                {
                    return Ok(None);
                }
            }
            // The earlier partition columns are unknown, and those of the checkpoint may not fit.
            Ok(self.files.build_groups().is_ok().then_some(self))
        };
        log.run_kernel(&log.location, &LogListing::default(), HashMap::new(), undo)
            .await
    }

    /// Returns whether this replay has passed `checkpoint`, and is not known to match it.
    pub fn needs_comparison(&self, checkpoint: &Checkpoint) -> bool {
        self.digests.contains_key(&checkpoint.version)
            && self.matched_checkpoint.as_ref() != Some(checkpoint)
    }

    /// Returns false if this replay has passed `checkpoint` with other files than `digest` covers.
    pub fn compare_checkpoint(&mut self, checkpoint: &Checkpoint, digest: u64) -> bool {
        match self.digests.get(&checkpoint.version) {
            Some(own) if *own != digest => return false,
            Some(_) => {
                self.digests = self.digests.split_off(&checkpoint.version);
                self.matched_checkpoint = Some(checkpoint.clone());
            }
            None => {}
        }
        true
    }

    /// Returns the files of the version before `next_version`.
    pub fn build_files(&mut self) -> VersionFiles {
        match &self.definition_defect {
            Some(defect) => Err(defect.clone()),
            None => Ok(VersionGroups {
                groups: self.files.build_groups()?,
                is_inferred: self.next_version <= self.first_exact_version,
            }),
        }
    }

    /// Applies `contents`, the reads of the commits from `next_version` on, up to the first failure.
    /// Returns the files of the versions from `first_kept_version` on.
    pub async fn apply_commits(
        mut self,
        log: &DeltaLog,
        contents: Vec<Result<Bytes, TableError>>,
        first_kept_version: Version,
    ) -> Result<Advance, TableError> {
        let apply = move |engine: &LogEngine| {
            let mut versions = Vec::new();
            let result = contents.into_iter().try_for_each(|bytes| {
                let commit = Commit::parse(engine, self.next_version, bytes?)?;
                let result = self.apply_commit(engine, &commit);
                result.map_err(|error| engine.get_log().convert_error(&commit.url, error))?;
                if commit.version >= first_kept_version {
                    versions.push((commit.version, self.build_files()));
                }
                Ok(())
            });
            Ok(Advance {
                replay: self,
                versions,
                error: result.err(),
            })
        };
        log.run_kernel(&log.location, &LogListing::default(), HashMap::new(), apply)
            .await
    }

    /// Changes nothing if it fails.
    fn apply_commit(&mut self, engine: &LogEngine, commit: &Commit) -> Result<(), LogError> {
        let changes = commit.read_file_changes(engine)?;
        self.files.apply_changes(engine, commit.version, changes);
        let metadata = commit.read_metadata(engine).transpose();
        if metadata.is_some() || commit.protocol.is_some() || commit.version == 0 {
            let result = self.update_definition(engine, commit, metadata);
            let convert_error = |error| engine.get_log().convert_error(&commit.url, error).into();
            self.definition_defect = result.err().map(convert_error);
        }
        self.digests.insert(commit.version, self.files.digest);
        self.next_version += 1;
        Ok(())
    }

    fn update_definition(
        &mut self,
        engine: &LogEngine,
        commit: &Commit,
        metadata: Option<Result<Metadata, LogError>>,
    ) -> Result<(), LogError> {
        if let Some(protocol) = &commit.protocol {
            self.protocol = serde_json::from_value(protocol.clone()).ok();
        }
        if let Some(metadata) = metadata {
            self.metadata = None;
            self.metadata = Some(metadata?);
        }
        let Some((protocol, metadata)) = self.protocol.clone().zip(self.metadata.clone()) else {
            let reason = "its version has no valid protocol and metaData";
            return Err(TableError::corrupt(&commit.url, reason).into());
        };
        let location = &engine.get_log().location;
        let definition =
            TableDefinition::from_actions(location, protocol, metadata, commit.version)?;
        (self.files).set_partition_columns(&definition.partition_columns);
        Ok(())
    }
}
