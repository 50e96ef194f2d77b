//! The search for files that an earlier release indexed wrongly, and the lookups that they affect.
//!
//! Each node searches for itself and keeps [`AuditFindings`], until the [`Audit`] is complete. A
//! leader of this release indexes the files of its findings again, and stores its progress there.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use lakeseek_index::LiveFileSet;
use lakeseek_source::FileExtent;
use lakeseek_types::{FileId, Key, OrderRange, ProbeHit, Version};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{FileIdSet, Origin, VersionState};

/// Bounds the work of a lookup. With more suspect files, all lookups are refused.
const MAX_SUSPECT_FILE_COUNT: usize = 10_000;
const RETAINED_VERSION_COUNT: usize = 16;

/// The default is that of a version whose writer did not know of the search.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Audit {
    /// The files whose deletes remain to be corrected. `None` if release 0.3.2 or an earlier one
    /// wrote the object, because it drops this field, and may have skipped further deletes.
    #[serde(default)]
    remaining_ids: Option<Range<FileId>>,
    /// The files that the audit could not read, and that may have skipped deletes. Each is indexed
    /// again once it is readable. `None` if release 0.4.0 wrote the object, which passed such files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unchecked_files: Option<FileIdSet>,
    /// The files that remain to be searched for guessed column values. `None` until the search has
    /// begun, and after release 0.4.0 or an earlier one, which guess, may have indexed a file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guessed_value_ids: Option<Range<FileId>>,
    /// The files that remain to be searched for an overwrite. `None` until the search has begun, and
    /// after release 0.4.0 or an earlier one, which index overwritten files, has written the object.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overwrite_search_ids: Option<Range<FileId>>,
    /// This field and the others belong to the audit of release 0.3.2, and are only passed on.
    file_ids: Option<Range<FileId>>,
    is_legacy: bool,
    /// Zero if release 0.2.0 or an earlier one wrote the audit.
    #[serde(default)]
    revision: u8,
}

impl Serialize for Audit {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// Restarts an audit of release 0.4.0.
impl<'de> Deserialize<'de> for Audit {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let audit = Self::deserialize(deserializer)?;
        Ok(match (&audit.remaining_ids, &audit.unchecked_files) {
            (Some(ids), None) if ids.end > 0 => audit.with_progress(0..ids.end, []),
            _ => audit,
        })
    }
}

impl Audit {
    pub const COMPLETE: Self = Self {
        remaining_ids: Some(0..0),
        unchecked_files: None,
        guessed_value_ids: Some(0..0),
        overwrite_search_ids: Some(0..0),
        file_ids: Some(0..0),
        is_legacy: false,
        revision: 1,
    };

    /// Returns `None` until a leader of this release has begun the audit.
    pub fn get_remaining_ids(&self) -> Option<&Range<FileId>> {
        self.remaining_ids.as_ref()
    }

    pub fn with_progress(
        &self,
        remaining_ids: Range<FileId>,
        new_unchecked_ids: impl IntoIterator<Item = FileId>,
    ) -> Self {
        let mut audit = self.clone();
        audit.remaining_ids = Some(remaining_ids);
        audit.add_unchecked_files(new_unchecked_ids);
        audit
    }

    pub fn add_unchecked_files(&mut self, file_ids: impl IntoIterator<Item = FileId>) {
        (self.unchecked_files.get_or_insert_default().0).extend(file_ids);
    }

    pub fn has_unchecked_files(&self) -> bool {
        self.iter_unchecked_ids().next().is_some()
    }

    pub fn iter_unchecked_ids(&self) -> impl Iterator<Item = FileId> {
        self.unchecked_files.iter().flat_map(|files| &files.0)
    }

    pub fn remove_unchecked_files(&mut self, removed_files: &FileIdSet) {
        if let Some(files) = &mut self.unchecked_files {
            files.0 -= &removed_files.0;
        }
    }

    /// Returns the origin of a generation whose leader recorded none. The audit of such a leader
    /// covers exactly the files of release 0.2.0 and earlier ones.
    pub(super) fn infer_origin(&self) -> Origin {
        match &self.file_ids {
            Some(ids) if self.revision > 0 && ids.end == 0 => Origin::Current,
            Some(ids) if self.revision > 0 && ids.is_empty() => Origin::Release0_2 {
                file_id_limit: Some(ids.end),
            },
            _ => Origin::Release0_2 {
                file_id_limit: None,
            },
        }
    }

    pub fn has_searched_overwrites(&self) -> bool {
        (self.overwrite_search_ids.as_ref()).is_some_and(Range::is_empty)
    }

    pub fn is_complete(&self) -> bool {
        self.get_remaining_ids().is_some_and(Range::is_empty)
    }
}

/// What one node has found in the versions whose audit is incomplete.
#[derive(Clone, Debug, Default)]
pub struct AuditFindings {
    /// The last versions whose suspect files are all among these findings.
    inspected_versions: VecDeque<Version>,
    /// Whether the last inspection failed because the catalog no longer has the table.
    pub is_table_missing: bool,
    pub affects_all_keys: bool,
    /// With the bounds of their keys.
    pub suspect_files: BTreeMap<FileId, FileExtent>,
    /// See `StatisticsAudit::unchecked_files`.
    pub unchecked_files: FileIdSet,
    /// See `StatisticsAudit::mistargeted_deletes`.
    pub mistargeted_deletes: HashSet<Arc<str>>,
}

impl AuditFindings {
    pub fn has_inspected_version(&self, version: Version) -> bool {
        self.inspected_versions.contains(&version)
    }

    pub fn add_inspected_version(&mut self, version: Version) {
        self.is_table_missing = false;
        self.inspected_versions.push_front(version);
        self.inspected_versions.truncate(RETAINED_VERSION_COUNT);
    }
}

impl VersionState {
    /// Returns whether each node must inspect this version before it answers from it.
    pub fn needs_inspection(&self) -> bool {
        self.is_trusted && !self.manifest.reindexing.audit.is_complete()
    }

    /// Returns whether this node has yet to find out which lookups an earlier release affects.
    pub fn lacks_audit_findings(&self) -> bool {
        self.needs_inspection() && self.audit_findings.borrow().inspected_versions.is_empty()
    }

    /// Waits until this node has inspected this version, whose audit is incomplete. Returns false if
    /// the node has skipped it for a later one.
    pub async fn wait_for_inspection(&self) -> bool {
        let (mut findings, version) = (self.audit_findings.clone(), self.manifest.version);
        let inspection = findings
            .wait_for(|findings| findings.inspected_versions.iter().any(|it| *it >= version));
        inspection
            .await
            .is_ok_and(|findings| findings.has_inspected_version(version))
    }

    /// Returns whether an earlier release may have left wrong entries of any key.
    pub fn suspects_all_keys(&self) -> bool {
        let affects_all_keys = |findings: &AuditFindings| {
            findings.affects_all_keys || findings.suspect_files.len() > MAX_SUSPECT_FILE_COUNT
        };
        self.lacks_audit_findings()
            || self.needs_inspection() && affects_all_keys(&self.audit_findings.borrow())
    }

    /// Returns whether [`Self::hits_unchecked_file`] needs all entries of a lookup.
    pub fn has_unchecked_files(&self) -> bool {
        self.manifest.reindexing.audit.has_unchecked_files()
            || self.needs_inspection() && !self.audit_findings.borrow().unchecked_files.0.is_empty()
    }

    /// Returns whether one of `hits` is in a file that the audit could not read.
    pub fn hits_unchecked_file(&self, hits: &[ProbeHit]) -> bool {
        let is_hit = |files: &FileIdSet| hits.iter().any(|hit| files.0.contains(hit.entry.file_id));
        let stored = self.manifest.reindexing.audit.unchecked_files.as_ref();
        stored.is_some_and(is_hit)
            || self.needs_inspection() && is_hit(&self.audit_findings.borrow().unchecked_files)
    }

    /// Returns whether an earlier release may have left wrong entries of `key` in `range`.
    pub fn suspects_lookup(&self, key: &Key, range: OrderRange) -> bool {
        let affects_lookup = |findings: &AuditFindings| {
            let mut files = findings.suspect_files.iter();
            files.any(|(id, extent)| {
                self.live_files.contains(*id)
                    && extent.may_contain(self.manifest.definition.key, key, range)
            })
        };
        self.needs_inspection()
            && (self.suspects_all_keys() || affects_lookup(&self.audit_findings.borrow()))
    }
}
