//! Decides whether a commit may become the cursor. It does no I/O.
//!
//! 1. The commit's parent is the cursor, or has only rows that the cursor has.
//! 2. No added data file has a removed path, or is older than the watermark.
//! 3. No data file that stays live loses a deleted position.
//! 4. If the commit spans expired ones, nothing can have been added and removed in between.

use std::collections::BTreeSet;

use roaring::RoaringTreemap;

use crate::commit::{AddedFile, Commit, FileChange};
use crate::files::{DeleteType, EntryPool, FileEntry, select_applied};
use crate::history::{Origin, SnapshotInfo};
use crate::missing_files::Deferral;
use crate::{Hold, Ledger};

const UNKNOWN_POSITIONS_REASON: &str = "a delete that no longer applies was never readable";

/// A data file in which removed rows may be live.
pub(crate) struct Restoration {
    pub file: FileEntry,
    /// `None` if they are unknown.
    pub positions: Option<RoaringTreemap>,
    pub hold: Hold,
    /// Present if later commits can show that no row has returned.
    pub deferral: Option<Deferral>,
}

/// Returns the restorations that have a deferral.
pub(crate) fn check(ledger: &Ledger, commit: &Commit) -> Result<Vec<Restoration>, Hold> {
    let snapshot_id = commit.snapshot.snapshot_id;
    if let (Some(base), Some(cursor)) = (&commit.base_change, ledger.header.cursor.snapshot) {
        let mut added_files = base.added_files.iter();
        let hold = match find_restorations(ledger, base, snapshot_id).pop() {
            Some(Restoration {
                hold: hold @ Hold::UnreadableEvidence { .. },
                ..
            }) => Some(hold),
            None if added_files.all(|file| !file.live_entries.is_empty()) => None,
            _ => Some(Hold::Forked {
                cursor_id: cursor.snapshot_id,
                snapshot_id,
            }),
        };
        hold.map_or(Ok(()), Err)?;
    }
    let restorations = find_restorations(ledger, &commit.change, snapshot_id);
    // Several commits can have changed a file in a gap.
    let is_final = |it: &&Restoration| it.deferral.is_none() || !commit.gap.is_empty();
    let hold = restorations
        .iter()
        .rfind(is_final)
        .map(|it| it.hold.clone());
    if let Some(hold) = hold.or_else(|| ledger.find_rewritten_lost_file(commit)) {
        return Err(hold);
    }
    match is_harmless_gap(commit) {
        true => Ok(restorations),
        false => Err(Hold::Gap {
            snapshot_id,
            reason: "they have expired, and the remaining files do not account for them".into(),
        }),
    }
}

/// Fails if the parent that was derived from the groups of `commit` may lack a file. Records of
/// removals are optional, and a file without one may have had erased rows.
pub(crate) fn check_recorded_removals(
    commit: &Commit,
    snapshot: &SnapshotInfo,
) -> Result<(), Hold> {
    let (change, bases) = (&commit.change, commit.base_change.iter());
    let unrecorded = BTreeSet::from_iter(bases.flat_map(|base| &base.removed_files));
    let is_recorded = match snapshot.stated_counts.map(|it| it.removed_file_count) {
        Some(0) => true,
        // The added files may replace ones that a rollback has restored.
        None if !snapshot.is_append
            && change.count_additions() > 0
            && change.count_removals() == 0 =>
        {
            false
        }
        stated_count => {
            stated_count <= Some(change.count_removals())
                && !(change.list_replaced_files().iter()).any(|file| unrecorded.contains(file))
        }
    };
    is_recorded.then_some(()).ok_or_else(|| Hold::Gap {
        snapshot_id: commit.snapshot.snapshot_id,
        reason: "a commit names no parent, and does not record which files it removes".into(),
    })
}

/// Compares the cursor of `ledger` with the snapshot to which `change` leads.
pub(crate) fn find_restorations(
    ledger: &Ledger,
    change: &FileChange,
    snapshot_id: i64,
) -> Vec<Restoration> {
    let mut restorations = Vec::new();
    let mut compare = |before, after, hold| {
        let (positions, hold, deferral) = match find_lost_positions(ledger, change, before, after) {
            Ok(positions) if positions.is_empty() => return,
            Ok(positions) => (Some(positions), hold, None),
            Err((reason, deferral)) => (
                None,
                Hold::UnreadableEvidence {
                    snapshot_id,
                    reason,
                },
                deferral,
            ),
        };
        restorations.push(Restoration {
            file: after,
            positions,
            hold,
            deferral,
        });
    };
    for file in list_affected_files(ledger, change) {
        compare(file, file, Hold::DroppedDelete { snapshot_id });
    }
    for file in &change.added_files {
        for before in &file.live_entries {
            compare(
                *before,
                file.entry,
                Hold::ReaddedWithoutDeletes { snapshot_id },
            );
        }
    }
    let new_files = change.added_files.iter();
    let new_files = new_files.filter(|file| file.live_entries.is_empty());
    restorations.extend(new_files.filter_map(|file| {
        let hold = check_new_file(ledger, file, snapshot_id).err()?;
        let is_missing = matches!(&file.modified_time_ms, Some(Err(error)) if error.is_deleted());
        let is_deferrable = is_missing && matches!(hold, Hold::UnreadableEvidence { .. });
        Some(Restoration {
            file: file.entry,
            positions: None,
            hold,
            deferral: is_deferrable.then_some(Deferral::Age),
        })
    }));
    restorations
}

fn check_new_file(ledger: &Ledger, file: &AddedFile, snapshot_id: i64) -> Result<(), Hold> {
    match &file.modified_time_ms {
        _ if ledger.is_known(file) => Err(Hold::ReaddedFile { snapshot_id }),
        Some(Ok(time_ms)) if Some(*time_ms) <= ledger.header.watermark_ms => {
            Err(Hold::OldFile { snapshot_id })
        }
        Some(Err(error)) => Err(Hold::UnreadableEvidence {
            snapshot_id,
            reason: error.to_string(),
        }),
        _ => Ok(()),
    }
}

/// Lists the data files that stay live, and to which a delete may stop applying.
fn list_affected_files(ledger: &Ledger, change: &FileChange) -> BTreeSet<FileEntry> {
    let vectors = change.added_deletes.iter();
    let vectors = vectors.filter(|delete| delete.delete_type == DeleteType::Vector);
    let dropped = change.iter_dropped_deletes(&ledger.files);
    let changed = Vec::from_iter(dropped.chain(vectors));
    let mut files = Vec::new();
    if changed.iter().any(|delete| delete.has_unknown_targets) {
        files.extend(ledger.files.iter_files());
    } else {
        let targets = changed.iter().flat_map(|it| it.iter_target_hashes());
        let targets = targets.chain(change.equality_losses.keys().map(|it| it.path_hash));
        let found = ledger.files.find_files(&targets.collect());
        files.extend(found.into_values().flatten());
    }
    let mut removed = EntryPool::new(change.removed_files.iter().copied());
    BTreeSet::from_iter(files.into_iter().filter(|file| !removed.take_entry(*file)))
}

/// Returns the positions that are deleted in `before` at the cursor, and not in `after` once `change`
/// is applied. Fails with the reason if they are unknown.
///
/// A writer only extends a file's vector, and a `RESTORE` returns to a smaller one. So a vacuumed
/// vector is compared by its cardinality.
fn find_lost_positions(
    ledger: &Ledger,
    change: &FileChange,
    before: FileEntry,
    after: FileEntry,
) -> Result<RoaringTreemap, (String, Option<Deferral>)> {
    let deletes = &ledger.files.deletes;
    let remaining = change.list_applied(deletes, after);
    let equality_loss = change.equality_losses.get(&after).cloned().transpose();
    let mut lost = equality_loss.map_err(|it| (it, None))?.unwrap_or_default();
    let next_vector = match remaining[..] {
        [vector] if change.may_be_vacuumed && before == after => Some(vector),
        _ => None,
    };
    let is_extended = |cardinality| {
        next_vector.and_then(|it| it.find_cardinality(after.path_hash)) > Some(cardinality)
    };
    for delete in select_applied(deletes.iter_candidates(before)) {
        let still_applies = before.path_hash == after.path_hash
            && remaining.iter().any(|other| other.entry == delete.entry);
        if !still_applies {
            let delete = change.reloaded_deletes.get(&delete.entry).unwrap_or(delete);
            match (
                delete.find_positions(before.path_hash),
                &delete.missing_vector,
            ) {
                (Some(positions), _) => lost |= positions,
                (None, Some(missing)) if is_extended(missing.cardinality) => {}
                (None, _) => return Err((UNKNOWN_POSITIONS_REASON.into(), None)),
            }
            if let Some(positions) = ledger.find_deferred_positions(&delete.entry) {
                lost |= positions;
            }
        }
    }
    let mut read_error = None;
    for delete in remaining
        .iter()
        .take(if lost.is_empty() { 0 } else { usize::MAX })
    {
        lost -= delete.find_positions(after.path_hash).unwrap_or_default();
        read_error = read_error.or(change.read_errors.get(&delete.entry));
    }
    let Some(reason) = read_error.filter(|_| !lost.is_empty()) else {
        return Ok(lost);
    };
    let deferral = next_vector
        .filter(|_| is_extended(lost.len()))
        .and_then(|vector| {
            Some(Deferral::Vector {
                entry: vector.entry,
                path: vector.missing_vector.as_ref()?.path.clone(),
                positions: lost,
            })
        });
    Err((reason.clone(), deferral))
}

/// One expired commit is an ordinary change between two known states. Between several, a restored
/// row could have been copied to a new file. That needs a delete that stops applying, or a file that
/// is added and then removed, so each commit's files must have survived.
fn is_harmless_gap(commit: &Commit) -> bool {
    let Some((_, earlier_commits)) = commit.gap.split_last() else {
        return true;
    };
    let change = &commit.change;
    let stated = commit.gap.iter().map(|expired| expired.stated_counts);
    let Some(stated) = stated.collect::<Option<Vec<_>>>() else {
        return false;
    };
    let sum_counts = |counts: &mut dyn Iterator<Item = u64>| counts.fold(0, u64::saturating_add);
    let is_contradicted = sum_counts(&mut stated.iter().map(|it| it.added_file_count))
        != change.count_additions()
        || sum_counts(&mut stated.iter().map(|it| it.removed_file_count))
            != change.count_removals();
    let mut added_files = change.added_files.iter();
    let keeps_deletes = change.update.dropped_deletes.is_empty()
        && !change.adds_vectors()
        && added_files.all(|file| file.live_entries.is_empty());
    let have_files_survived = earlier_commits.iter().all(|expired| {
        let mut origins = Origin::list_for(expired.position).into_iter();
        origins.any(|origin| change.counts_by_origin.get(&origin) > Some(&0))
    });
    !is_contradicted && (earlier_commits.is_empty() || keeps_deletes && have_files_survived)
}
