//! Applies the configuration file to a running node, when it has changed and on SIGHUP.
//!
//! Everything that can fail precedes the first change, so an invalid file changes nothing. Indexes
//! fail their checks independently: one that has been built keeps its previous settings, and any other
//! starts and reports the cause. Requests in progress finish with the [`Api`] that they started with.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::signal::unix::Signal;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::auth::Authenticator;
use crate::checks::{check_tables, report_failed_index};
use crate::http::{Api, SharedApi};
use crate::indexes::{IndexSet, prepare_index};
use crate::node::{build_host_filter, check_exposure};
use crate::reload::{RELOAD_INTERVAL, clear_reload_failures, set_reload_failing};
use crate::{Config, NodeOptions};

const RELOAD_SOURCE: &str = "config";
/// A file can precede the secret or the table that it names.
const RETRY_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trigger {
    Signal,
    FileChange,
    Retry,
}

pub(crate) struct Reconfiguration {
    pub config_path: PathBuf,
    pub options: NodeOptions,
    pub api: SharedApi,
    pub indexes: IndexSet,
    pub set_memory_limit: fn(u64),
}

impl Reconfiguration {
    pub async fn follow_changes(mut self, mut signals: Signal) {
        let mut last_text = self.api.load().config.get_text().to_owned();
        let mut last_failure = None::<(String, Instant)>;
        loop {
            let retry_at = last_failure
                .as_ref()
                .map(|(_, time)| *time + RETRY_INTERVAL);
            let (text, trigger) = tokio::select! {
                Some(()) = signals.recv() => (self.read_file().await, Trigger::Signal),
                text = self.wait_for_change(&last_text, retry_at) => {
                    let trigger = if text == last_text { Trigger::Retry } else { Trigger::FileChange };
                    (Ok(text), trigger)
                }
            };
            let result = match text {
                Ok(text) => {
                    last_text = text;
                    self.reload_config(&last_text, trigger).await
                }
                Err(error) => Err(error),
            };
            set_reload_failing(RELOAD_SOURCE, result.is_err());
            let error = result.err().map(|error| format!("{error:#}"));
            let is_retry = trigger == Trigger::Retry;
            match &error {
                None => tracing::info!("reloaded the configuration"),
                Some(error) if is_retry && last_failure.is_some_and(|(it, _)| it == *error) => {}
                Some(error) => tracing::warn!(error, "cannot reload the configuration"),
            }
            last_failure = error.map(|error| (error, Instant::now()));
        }
    }

    async fn read_file(&self) -> anyhow::Result<String> {
        let path = self.config_path.clone();
        spawn_blocking(move || Config::read_text(&path)).await?
    }

    /// Returns the file's text once it differs from `last_text`, or `retry_at` has passed. Two polls
    /// must agree, because the start of a file that is being written can be valid.
    async fn wait_for_change(&self, last_text: &str, retry_at: Option<Instant>) -> String {
        // A pipe can be read only once.
        if !self.options.watches_config || self.config_path.metadata().is_ok_and(|it| !it.is_file())
        {
            return std::future::pending().await;
        }
        let mut previous_text = None;
        loop {
            sleep(RELOAD_INTERVAL).await;
            let text = self.read_file().await.ok();
            let is_due = retry_at.is_some_and(|time| Instant::now() >= time);
            match text {
                Some(text)
                    if previous_text.as_ref() == Some(&text) && (is_due || text != last_text) =>
                {
                    return text;
                }
                text => previous_text = text,
            }
        }
    }

    /// Also fails if it has applied all but the settings of some indexes.
    async fn reload_config(&mut self, text: &str, trigger: Trigger) -> anyhow::Result<()> {
        let result = self.apply_config(text, trigger).await;
        let failures = result.context("keeping the previous one")?;
        ensure!(failures.is_empty(), "{}", failures.join("; "));
        Ok(())
    }

    /// Returns why each index that keeps its previous settings does so.
    async fn apply_config(&mut self, text: &str, trigger: Trigger) -> anyhow::Result<Vec<String>> {
        let previous = self.api.load_full();
        let context = &previous.context;
        let mut config = Config::parse_file(text, &self.config_path)?;
        ensure!(
            config.index_store == context.config.index_store,
            "index_store has changed, which needs a restart"
        );
        if trigger != Trigger::Signal
            && let Some(restriction) = config.find_omitted_restriction(&previous.config)
        {
            bail!(
                "the file omits {restriction}, as a partly written one would; if that is intended, \
                 send SIGHUP"
            );
        }
        let fixed_keys = config.list_changed_fixed_keys(&context.config);
        config.tls.clone_from(&context.config.tls);
        config.storage.clone_from(&context.config.storage);
        config.cache_size = context.config.cache_size;
        config.plan_memory()?;
        check_exposure(&config, &self.options)?;
        let authenticator = Authenticator::start(&config, Some(&previous.authenticator)).await?;
        let failures = check_changed_indexes(&previous, &mut config, trigger).await?;
        let memory_plan = config.plan_memory()?;
        let mut prepared_indexes = BTreeMap::new();
        for index in config.list_changed_indexes(&previous.config) {
            let prepared = prepare_index(context, &config, index).await;
            prepared_indexes.insert(index.name.clone(), prepared);
        }

        context.cluster_record.apply_config(&config).await;
        self.indexes.apply_memory_plan(&memory_plan);
        previous.results.set_capacity(memory_plan.cache_bytes);
        (self.set_memory_limit)(memory_plan.limit_bytes);
        let (mut indexes, removed_indexes): (BTreeMap<_, _>, _) = previous
            .indexes
            .clone()
            .into_iter()
            .partition(|(name, _)| config.indexes.iter().any(|index| index.name == *name));
        for (name, index) in prepared_indexes {
            previous.reloaded_names.lock().insert(name.clone());
            indexes.insert(name, self.indexes.start_index(&config, index));
        }
        previous
            .engine
            .settings
            .limits
            .set_request_limits(config.limits.get_request_limits());
        let api = Api {
            host_filter: build_host_filter(&config, &self.options),
            config: Arc::new(config),
            memory_plan,
            indexes,
            authenticator: Arc::new(authenticator),
            ..Api::clone(&previous)
        };
        self.indexes.start_joins(&api);
        self.api.store(Arc::new(api));
        for (name, index) in &removed_indexes {
            // An index that joins itself would never be freed.
            index.service.joins.store(Arc::default());
            self.indexes.stop_index(name).await;
            previous.results.clear();
        }
        clear_reload_failures();
        if !fixed_keys.is_empty() {
            tracing::warn!(keys = ?fixed_keys, "these changed settings need a restart");
        }
        Ok(failures)
    }
}

/// Restores the previous settings of each built index that fails its check, and returns the causes.
async fn check_changed_indexes(
    previous: &Api,
    config: &mut Config,
    trigger: Trigger,
) -> anyhow::Result<Vec<String>> {
    let (context, mut failures) = (&previous.context, Vec::new());
    let checks = check_tables(
        (&previous.config, config),
        config.list_changed_indexes(&previous.config),
        trigger != Trigger::Signal,
        &context.data_directory,
        &context.background,
    );
    for (name, error) in checks.await? {
        let running = previous.indexes.get(&name);
        if running.is_none_or(|index| index.service.versions.get_last_active().is_none()) {
            report_failed_index(&name, &error);
            continue;
        }
        let failure = format!("index {name} keeps its previous settings: {error:#}");
        (config.restore_index(&previous.config, &name)).with_context(|| failure.clone())?;
        failures.push(failure);
    }
    Ok(failures)
}
