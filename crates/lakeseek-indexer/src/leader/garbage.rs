//! The leader's garbage collection, which also covers abandoned builds.
//!
//! The leader checks its fence before each pass, so the first of the two listings that condemn an
//! object preceded anything that a later leader wrote.

use std::sync::LazyLock;
use std::time::Duration;

use lakeseek_replica::{Collection, Roots};
use prometheus::{IntGaugeVec, register_int_gauge_vec};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::leader::build::Build;
use crate::leader::publication::IndexWriter;

const MAX_INTERVAL: Duration = Duration::from_secs(60);
const MIN_INTERVAL: Duration = Duration::from_secs(1);

static STORE_BYTES: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    register_int_gauge_vec!(
        "lakeseek_index_store_bytes",
        "Size of an index's objects when this node last collected garbage",
        &["index"]
    )
    .expect("the metric is registered once")
});

/// Runs at most one pass at a time, in the background.
#[derive(Default)]
pub(crate) struct GarbageCollector {
    /// Ends one interval after its pass, with the outcome of the pass.
    last_pass: Option<AbortOnDropHandle<Collection>>,
}

impl GarbageCollector {
    pub fn is_due(&self) -> bool {
        self.last_pass
            .as_ref()
            .is_none_or(|pass| pass.is_finished())
    }

    /// Starts a pass. The caller has checked its fence since `is_due` returned true.
    pub async fn start_pass(&mut self, writer: &IndexWriter, builds: &[&Build]) {
        let mut roots = Roots::new(writer.get_last_version());
        for build in builds {
            roots.add_build(build.state.generation, build.iter_unpublished_versions());
            if build.state.may_be_stored() {
                roots.add_url(build.state.get_url(writer));
            }
        }
        let previous = match self.last_pass.take() {
            Some(pass) => pass.await.unwrap_or_default(),
            None => Collection::default(),
        };
        let (storage, paths) = (writer.context.storage.clone(), writer.paths.clone());
        let log = writer.index.versions.clone();
        // An inherited version is needed only while a build continues it.
        let parent = builds.iter().find_map(|build| build.state.parent);
        let active_version = writer.get_active_version().or(parent);
        let has_pending_version = writer.has_pending_version();
        let pass = async move {
            if let Some(version) = active_version {
                let state = log.load(version).await?;
                roots.max_shard_count =
                    (!has_pending_version).then_some(1 << state.manifest.shard_bits);
                roots.add_active_version(log, state);
            }
            roots.collect_garbage(&storage, &paths, &previous).await
        };
        let name = writer.index.config.name.clone();
        let interval = compute_interval(writer.context.purge_deadline);
        self.last_pass = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let result = pass.await;
            match &result {
                Ok(collection) => STORE_BYTES
                    .with_label_values(&[&name])
                    .set(collection.size_bytes as i64),
                Err(error) => {
                    Collection::count_failure();
                    tracing::warn!(index = name, %error, "garbage collection failed; it will be retried");
                }
            }
            sleep(interval).await;
            result.unwrap_or_default()
        })));
    }
}

pub(crate) fn compute_interval(purge_deadline: Duration) -> Duration {
    (purge_deadline / 16).clamp(MIN_INTERVAL, MAX_INTERVAL)
}
