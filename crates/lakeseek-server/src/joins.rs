//! Starts and stops the resident copies of joined indexes, and connects the joins to them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use lakeseek_query::{ErrorCode, Join, Prerequisite, ResidentIndex, ResidentSettings};
use lakeseek_runtime::exit_on_panic;
use lakeseek_types::wire::JoinConfig;
use tokio_util::sync::DropGuard;

use crate::Config;
use crate::config::MemoryPlan;
use crate::context::NodeContext;
use crate::indexes::ServedIndex;

/// By the name of the joined index, with what stops its loads.
#[derive(Default)]
pub struct ResidentSet(BTreeMap<String, (Arc<ResidentIndex>, DropGuard)>);

impl ResidentSet {
    /// `indexes` are those of `config`. A resident index keeps its rows unless its columns change.
    pub fn apply_config(
        &mut self,
        context: &NodeContext,
        config: &Config,
        plan: &MemoryPlan,
        indexes: &BTreeMap<String, ServedIndex>,
    ) {
        let mut previous = std::mem::take(&mut self.0);
        for joined in config.iter_joined_indexes() {
            let (name, index) = (&joined.name, &indexes[&joined.name]);
            let columns = config.list_resident_columns(name);
            let settings = ResidentSettings {
                service: index.service.clone(),
                check_prerequisite: build_prerequisite(context, name, index),
                max_bytes: plan.get_max_resident_bytes(joined),
                max_outdated_duration: context.config.purge_deadline / 4,
            };
            let entry = match previous.remove(name) {
                Some((resident, guard)) if resident.columns == columns => {
                    resident.set_settings(settings);
                    (resident, guard)
                }
                _ => {
                    let resident = Arc::new(ResidentIndex::new(name, columns, settings));
                    let shutdown = context.shutdown.child_token();
                    if context.cluster.node().roles.serve {
                        let loads = resident.clone().follow_versions(context.storage.clone());
                        let loads = shutdown.clone().run_until_cancelled_owned(loads);
                        context.background.spawn(exit_on_panic(loads));
                    }
                    (resident, shutdown.drop_guard())
                }
            };
            self.0.insert(name.clone(), entry);
        }
        let build_join = |config: &JoinConfig| Join {
            config: config.clone(),
            resident: self.0[&config.index].0.clone(),
        };
        for index in &config.indexes {
            let joins = Vec::from_iter(index.joins.iter().map(build_join));
            indexes[&index.name].service.joins.store(joins.into());
        }
    }
}

fn build_prerequisite(context: &NodeContext, name: &str, index: &ServedIndex) -> Prerequisite {
    let (record, name) = (context.cluster_record.clone(), name.to_owned());
    let (is_serving, has_credentials) = (
        context.cluster.node().roles.serve,
        index.has_credentials.clone(),
    );
    Box::new(move || {
        let code = ErrorCode::NotReady;
        if let Some(missing_object) = record.get_missing_object(&name) {
            Err(code.with_message(missing_object))
        } else if !is_serving {
            Err(code.with_message("only nodes with the role serve hold its rows"))
        } else if !has_credentials.load(Relaxed) {
            Err(code.with_message("it is waiting for the catalog to vend credentials"))
        } else {
            Ok(())
        }
    })
}
