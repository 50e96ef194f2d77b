//! Finds deleted rows that one snapshot of a catalog commit removes, and a later one appends.
//!
//! PyIceberg and Daft commit an overwrite in that way. A catalog commit is atomic, so its first
//! snapshot is checked against the planned ones that follow, and nothing is kept between replays.

use std::collections::HashSet;
use std::sync::OnceLock;

use lakeseek_source::{SnapshotPosition, TableError};

use crate::Ledger;
use crate::commit::FileChange;
use crate::copied_rows::{
    CopyEvidence, ReadErrors, Span, find_copied_rows, may_remove_deleted_rows,
};
use crate::history::{History, SnapshotInfo, TableHistory, catch_unreadable, collect_unreadable};
use crate::plan::{Base, PlannedCommit};

/// Between a removal and the appends with which it is compared. It keeps a replay linear.
const MAX_INTERVENING_COUNT: usize = 3;
/// With more remaining commits, a search is cheaper than reading their metadata files after each pause.
const MAX_REMAINING_COUNT: usize = 100;

/// The history back to the metadata file before a replay's first candidate, once that was needed.
pub(crate) type CatalogHistory = OnceLock<History>;

/// `change` leads from the cursor of `ledger` to the first of `commits`. Returns `None` if its
/// catalog commit appends no row that it has removed as deleted. Otherwise returns the evidence, and
/// the last of `commits` that it covers.
pub(crate) async fn find_appended_copies(
    ledger: &Ledger,
    table: &dyn TableHistory,
    change: &FileChange,
    commits: &[PlannedCommit],
    history: &CatalogHistory,
) -> Result<Option<(CopyEvidence, SnapshotPosition)>, TableError> {
    let first = commits[0].snapshot.position;
    let is_next_removal = commits.get(1).is_some_and(|it| !may_append(&it.snapshot));
    let may_lose_deletes = may_remove_deleted_rows(ledger, change)
        || is_next_removal && change.count_removals() > 0 && ledger.files.deletes.iter().len() > 0;
    // The plan's history may not reach the first metadata file of each snapshot.
    let candidates = match may_lose_deletes {
        true => select_commits(commits, Some),
        false => &[],
    };
    if candidates.is_empty() || is_rewrite(table, first).await? {
        return Ok(None);
    }
    let history = match history.get() {
        Some(history) => history,
        None if commits.len() > MAX_REMAINING_COUNT
            && search_commits(ledger, table, change, candidates).await? == CopyEvidence::Absent =>
        {
            return Ok(None);
        }
        None => {
            let is_sufficient =
                |it: &History| it.complete_after < first.sequence_number || !it.has_earlier_files;
            let loaded = table.load_history(&is_sufficient).await?;
            history.get_or_init(|| loaded)
        }
    };
    // The check of an earlier removal has also counted the live rows that it replaces.
    let mut ancestors = history.iter_ancestors(first.snapshot_id);
    if let (Some(own), Some(parent)) = (ancestors.next(), ancestors.next())
        && history.complete_after < first.sequence_number
        && parent.metadata_path == own.metadata_path
        && !may_append(parent)
        && !may_append(own)
        && (candidates.iter().take(MAX_INTERVENING_COUNT + 1)).any(|it| may_append(&it.snapshot))
        && !is_rewrite(table, parent.position).await?
    {
        return Ok(None);
    }
    let confirmed = select_commits(candidates, |it| {
        history.snapshots.get(&it.position.snapshot_id)
    });
    let Some(last) = confirmed.last() else {
        return Ok(None);
    };
    let evidence = search_commits(ledger, table, change, confirmed).await?;
    Ok((evidence != CopyEvidence::Absent).then_some((evidence, last.snapshot.position)))
}

/// Returns `commits` up to the end of their first run of appends, as far as they share the oldest known
/// metadata file. Returns none if there is no such append. `find_info` returns what names that file.
fn select_commits<'a: 'b, 'b>(
    commits: &'a [PlannedCommit],
    find_info: impl Fn(&'b SnapshotInfo) -> Option<&'b SnapshotInfo>,
) -> &'a [PlannedCommit] {
    let find_path = |it: &'a PlannedCommit| find_info(&it.snapshot).map(|it| &it.metadata_path);
    let later = commits[1..].iter();
    let later =
        later.take_while(|it| it.base == Base::Previous && find_path(it) == find_path(&commits[0]));
    let Some(removal_count) =
        (later.clone().take(MAX_INTERVENING_COUNT + 1)).position(|it| may_append(&it.snapshot))
    else {
        return &[];
    };
    let further = later.skip(removal_count + 1);
    let further =
        further.take_while(|it| may_append(&it.snapshot) && it.snapshot.stated_counts.is_some());
    &commits[..removal_count + 2 + further.count()]
}

fn may_append(snapshot: &SnapshotInfo) -> bool {
    (snapshot.stated_counts).is_none_or(|it| it.removed_file_count == 0)
}

async fn is_rewrite(
    table: &dyn TableHistory,
    snapshot: SnapshotPosition,
) -> Result<bool, TableError> {
    Ok(catch_unreadable(table.is_rewrite(snapshot.snapshot_id).await)? == Ok(true))
}

/// Checks the net change of `commits`. `first_change` is that of the first one.
async fn search_commits(
    ledger: &Ledger,
    table: &dyn TableHistory,
    first_change: &FileChange,
    commits: &[PlannedCommit],
) -> Result<CopyEvidence, TableError> {
    let last = commits[commits.len() - 1].snapshot.position;
    let appends = commits[1..].iter().filter(|it| may_append(&it.snapshot));
    let append_numbers =
        &HashSet::from_iter(appends.map(|it| it.snapshot.position.sequence_number));
    let search = async {
        let snapshot = table.open_snapshot(last.snapshot_id).await?;
        let mut change = FileChange::load_with_evidence(ledger, table, &*snapshot).await?;
        // The last snapshot does not record the removals of the first.
        (change.removed_data_records).extend_from_slice(&first_change.removed_data_records);
        (change.removal_records).extend_from_slice(&first_change.removal_records);
        let span = Span::CatalogCommit { append_numbers };
        find_copied_rows(ledger, table, &*snapshot, &change, last, span).await
    };
    let mut errors = ReadErrors::default();
    match collect_unreadable(search.await, &mut errors.current)? {
        Some(evidence) => Ok(evidence),
        None => errors.classify_errors(ledger, table, last).await,
    }
}
