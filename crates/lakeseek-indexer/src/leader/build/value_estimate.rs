//! Takes dropped and retyped columns out of a build's estimate of its included values. A removed file
//! subtracts only the current columns, so their bytes would stay forever.

use std::sync::Arc;

use lakeseek_metadata::IndexDefinition;
use lakeseek_source::TableState;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::TASK_WAIT_TIMEOUT;
use crate::leader::build_state::BuildState;
use crate::leader::included::{list_sample_tasks, sample_value_share};
use crate::leader::publication::IndexWriter;

#[derive(Default)]
pub(super) struct ValueEstimate {
    /// How many lost columns the last sample has omitted. The next leader repeats a failed sample.
    omitted_column_count: usize,
    /// Until it is applied, the last sample's task and its result: the values' share of the table.
    sample: Option<(AbortOnDropHandle<()>, watch::Receiver<Option<f64>>)>,
}

impl ValueEstimate {
    /// Starts a sample if the estimate may count a lost column. A slow one must not delay commits, so
    /// this waits only briefly, and a later version then applies it.
    pub async fn sample_if_outdated(
        &mut self,
        writer: &IndexWriter,
        definition: &IndexDefinition,
        table: &Arc<TableState>,
    ) {
        let columns = definition.included_columns.iter().flatten();
        let lost_count = columns.filter(|column| column.field_id.is_none()).count();
        if std::mem::replace(&mut self.omitted_column_count, lost_count) == lost_count {
            return;
        }
        let (reader, name) = (
            writer.table_reader.clone(),
            writer.index.config.name.clone(),
        );
        let (definition, table) = (definition.clone(), table.clone());
        let (sender, mut share) = watch::channel(None);
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            match list_sample_tasks(&reader, &table, &definition).await {
                Ok(tasks) => {
                    let sample =
                        sample_value_share(&reader.storage, &table.schema, &definition, &tasks);
                    sender.send_replace(sample.await);
                }
                Err(error) => {
                    tracing::warn!(index = name, %error, "cannot sample the included values")
                }
            }
        }));
        self.sample = Some((task, share.clone()));
        let _ = timeout(TASK_WAIT_TIMEOUT, share.changed()).await;
    }

    pub fn has_sample(&self) -> bool {
        self.get_share().is_some()
    }

    fn get_share(&self) -> Option<f64> {
        *self.sample.as_ref()?.1.borrow()
    }

    /// Call it after a step that has left no file for a later one.
    pub fn apply_sample(&mut self, state: &mut BuildState) {
        if let Some(share) = self.get_share() {
            let sampled_bytes = (share * state.totals.table_bytes as f64) as u64;
            let included = &mut state.covering.included;
            included.estimated_bytes = included.estimated_bytes.min(sampled_bytes);
            self.sample = None;
        }
    }
}
