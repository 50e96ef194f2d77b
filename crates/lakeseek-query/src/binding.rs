//! Refuses the versions that were built for another source or other columns than this node's,
//! and those that may undo a served delete.

use std::sync::Arc;

use lakeseek_metadata::{ConfiguredDefinition, SourceWatcher, VersionLog, VersionManifest};
use lakeseek_table::catalog::CredentialCheck;

use crate::error::{ErrorCode, Result};

/// One node's settings for one index.
pub struct IndexBinding {
    configured: ConfiguredDefinition,
    source: Arc<SourceWatcher>,
    credentials: Arc<CredentialCheck>,
}

impl IndexBinding {
    pub fn new(configured: ConfiguredDefinition, source: Arc<SourceWatcher>) -> Self {
        Self {
            configured,
            credentials: CredentialCheck::new(source.table_source.clone()),
            source,
        }
    }

    pub(crate) async fn check_version(
        &self,
        versions: &VersionLog,
        manifest: &VersionManifest,
    ) -> Result<()> {
        (versions.record_gate.check_version(manifest.version).await)
            .map_err(|error| ErrorCode::NotReady.with_message(error))?;
        self.check_settings(manifest).await
    }

    /// Consults the record of the index's source only if `manifest` is of another address.
    pub(crate) async fn check_settings(&self, manifest: &VersionManifest) -> Result<()> {
        self.credentials
            .wait_for_directories(manifest.vended_hash)
            .await;
        let definition = &manifest.definition;
        if !definition.configured.has_same_source(&self.configured)
            || self.source.has_other_resolution()
        {
            Box::pin(self.source.check_version(manifest))
                .await
                .map_err(|error| ErrorCode::NotReady.with_message(error))?;
        }
        definition
            .check_settings(&self.configured, &manifest.schema)
            .map_err(|error| ErrorCode::NotReady.with_message(error))
    }
}
