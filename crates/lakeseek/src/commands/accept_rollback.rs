//! `lakeseek accept-rollback`.

use std::io::{self, Write};

use anyhow::{Context, ensure};
use lakeseek_indexer::{IndexConfig, IndexingError, PendingRollback};
use lakeseek_server::Config;
use lakeseek_storage::Storage;

use super::config_file::ConfigFile;
use super::verify::keys_file::encode_line;

/// The leader can pass further commits between a comparison and its acceptance, and the compared
/// snapshot can expire.
const MAX_ATTEMPT_COUNT: u32 = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// The index to resume. By default, every index whose table was rolled back.
    index: Option<String>,
    #[command(flatten)]
    config: ConfigFile,
    /// Accept nothing, and print the keys of one index whose rows may return, one per line. Some
    /// may never have been erased. The acceptance then fails if more rows may have returned.
    #[arg(long)]
    dry_run: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = Config::load(&arguments.config.path)?;
    let storage = Storage::new(config.storage.clone())?;
    let find_rollback = async |index: &IndexConfig| {
        let configured = config.build_configured_definition(index);
        let source = config.open_table_source(index, &storage).await?;
        let find =
            || PendingRollback::find(&config.index_store, &configured, &*source, index, &storage);
        let mut result = find().await;
        for _ in 1..MAX_ATTEMPT_COUNT {
            if result.as_ref().is_err_and(is_outdated) {
                result = find().await;
            }
        }
        result.with_context(|| format!("cannot compare index {} with its table", index.name))
    };
    // Indexes can share a ledger, so each is compared before the first acceptance.
    let mut rollbacks = Vec::new();
    for index in super::select_indexes(&config, arguments.index.as_deref())? {
        rollbacks.push((index, find_rollback(index).await?));
    }
    let held = rollbacks.iter().filter(|(_, pending)| pending.is_some());
    let held_names = Vec::from_iter(held.map(|(index, _)| index.name.as_str()));
    ensure!(
        !arguments.dry_run || held_names.len() <= 1,
        "the indexes {} are held, and a list has the keys of one index; run `lakeseek \
         accept-rollback INDEX --dry-run` for each",
        held_names.join(", ")
    );
    for (index, mut pending) in rollbacks {
        let name = &index.name;
        for attempt in 1..=MAX_ATTEMPT_COUNT {
            if let Some(rollback) = pending.as_ref().filter(|_| !arguments.dry_run) {
                ensure!(
                    !rollback.is_review_outdated().await?,
                    "{name}: more rows may have returned since the last dry run, so nothing was \
                     accepted; repeat the dry run"
                );
            }
            match pending.take() {
                None => eprintln!("{name}: no rollback to accept"),
                Some(rollback) if arguments.dry_run => {
                    // A failed search also completes the review, because it says that any key may be
                    // affected. A list that was not written does not.
                    let keys = rollback.list_restored_keys().await;
                    if let Ok(keys) = &keys {
                        print_restored_keys(index, &rollback, keys)?;
                    }
                    if let Err(error) = rollback.store_review().await {
                        eprintln!(
                            "{name}: cannot record this dry run in the index store, so an \
                             acceptance would also cover a later rollback: {error}"
                        );
                    }
                    keys.with_context(|| {
                        format!("cannot list the keys for index {name}, so any key may be affected")
                    })?;
                }
                Some(rollback) => match rollback.accept().await {
                    Err(error) if is_outdated(&error) && attempt < MAX_ATTEMPT_COUNT => {
                        pending = find_rollback(index).await?;
                        continue;
                    }
                    result => {
                        result?;
                        let change = describe_rollback(&rollback);
                        eprintln!("{name}: accepted {change}; indexing resumes within seconds");
                    }
                },
            }
            break;
        }
    }
    Ok(())
}

/// Returns whether a new load of the ledger and the table may avoid `error`.
fn is_outdated(error: &IndexingError) -> bool {
    match error {
        IndexingError::Table(error) => error.is_deleted(),
        error => matches!(error, IndexingError::LedgerChanged),
    }
}

fn print_restored_keys(
    index: &IndexConfig,
    rollback: &PendingRollback,
    keys: &[Vec<String>],
) -> anyhow::Result<()> {
    let index_name = &index.name;
    eprintln!(
        "{index_name}: {} may return rows of {} keys, which are values of {}",
        describe_rollback(rollback),
        keys.len(),
        index.key_columns.join(", ")
    );
    eprintln!(
        "{index_name}: do not delete every listed key, because some may never have been erased; \
         before you accept, repeat the table's earlier deletes of these keys, each limited to the \
         rows that it removed the first time"
    );
    eprintln!(
        "{index_name}: that list may be incomplete if commits have expired or the index store was \
         restored; in that case, do that for all keys"
    );
    let mut output = io::BufWriter::new(io::stdout().lock());
    let codec = rollback
        .find_key_codec()
        .context("the table has no valid key columns")?;
    for key in keys {
        writeln!(output, "{}", encode_line(key, &codec))?;
    }
    Ok(output.flush()?)
}

fn describe_rollback(rollback: &PendingRollback) -> String {
    let format_id = |id: Option<i64>| id.map_or("none".into(), |id| id.to_string());
    format!(
        "the change from snapshot {} to {}",
        format_id(rollback.served_snapshot_id()),
        format_id(rollback.table_snapshot_id())
    )
}
