//! Applies the configuration file to a running node on SIGHUP.
//!
//! Everything that can fail precedes the first change, so a bad file changes nothing. Requests in
//! progress finish with the [`Api`] that they started with.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use tokio::signal::unix::Signal;

use crate::auth::Authenticator;
use crate::checks::check_tables;
use crate::http::{Api, SharedApi};
use crate::indexes::{IndexSet, prepare_index};
use crate::node::{build_host_filter, check_exposure};
use crate::reload::{clear_reload_failures, set_reload_failing};
use crate::{Config, NodeOptions};

const RELOAD_SOURCE: &str = "config";

pub(crate) struct Reconfiguration {
    pub config_path: PathBuf,
    pub options: NodeOptions,
    pub api: SharedApi,
    pub indexes: IndexSet,
    pub set_memory_limit: fn(u64),
}

impl Reconfiguration {
    pub async fn handle_signals(mut self, mut signals: Signal) {
        while signals.recv().await.is_some() {
            let result = self.reload_config().await;
            set_reload_failing(RELOAD_SOURCE, result.is_err());
            match result {
                Ok(()) => tracing::info!("reloaded the configuration"),
                Err(error) => tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot reload the configuration; keeping the previous one"
                ),
            }
        }
    }

    async fn reload_config(&mut self) -> anyhow::Result<()> {
        let (previous, path) = (self.api.load_full(), self.config_path.clone());
        let context = &previous.context;
        let mut config = tokio::task::spawn_blocking(move || Config::load(&path)).await??;
        ensure!(
            config.index_store == context.config.index_store,
            "index_store has changed, which needs a restart"
        );
        let fixed_keys = config.list_changed_fixed_keys(&context.config);
        config.tls.clone_from(&context.config.tls);
        config.storage.clone_from(&context.config.storage);
        config.cache_size = context.config.cache_size;
        let memory_plan = config.plan_memory()?;
        check_exposure(&config, &self.options)?;
        let authenticator = Authenticator::start(&config, Some(&previous.authenticator)).await?;
        let changed_indexes = Vec::from_iter(
            config
                .indexes
                .iter()
                .filter(|index| !config.has_same_index(&previous.config, index)),
        );
        check_tables(
            (&previous.config, &config),
            &changed_indexes,
            &context.data_directory,
            &context.background,
        )
        .await?;
        let mut prepared_indexes = BTreeMap::new();
        for index in changed_indexes {
            prepared_indexes.insert(
                index.name.clone(),
                prepare_index(context, &config, index).await?,
            );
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
        Ok(())
    }
}
