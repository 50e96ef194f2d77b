//! Stores the ledger of each table, and lets an index publish only the snapshots that it has passed.
//!
//! `lakeseek-ledger` has the rule. `replay` applies it to the `store`d ledger, for the leader
//! (`keeper`), the operator (`acceptance`) and the start check alike. `identity` selects the ledger
//! of an index, and `attachment` prepares or starts it. `conversion` derives one from the
//! `served_records` of releases up to 0.3.2, and `audit` checks one that release 0.4.0 wrote. `veto`
//! is the part that runs on every node.

mod acceptance;
mod attachment;
mod audit;
mod conversion;
mod identity;
mod keeper;
mod link;
mod replay;
mod root;
mod served_records;
mod store;
mod veto;

use std::path::PathBuf;
use std::sync::Arc;

pub use acceptance::PendingRollback;
pub(crate) use keeper::{LedgerKeepers, LedgerSession, Passage};
use lakeseek_ledger::Policy;
use lakeseek_metadata::{ConfiguredDefinition, IndexPaths, LedgerId, SourceAddress};
use lakeseek_source::{TableReader, TableSource};
use lakeseek_storage::Storage;
pub(crate) use link::LedgerLink;
pub(crate) use served_records::{delete_local_copies, delete_served_files};
use store::{LedgerState, LedgerStore};
pub(crate) use veto::maintain_veto;

use crate::error::{IndexingError, Result};
use crate::{IndexConfig, IndexHandle, IndexerContext, RollbackPolicy};

/// Whether an index can be published without an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerPresence {
    /// The index needs no ledger, has one, or has followed rollbacks.
    Present,
    /// The leader derives the ledger from the objects of a release up to 0.3.2.
    Convertible,
    Missing,
}

/// The ledger of one configured index. It needs the stores, but no running node.
#[derive(Clone)]
pub struct IndexLedger {
    config: IndexConfig,
    address: SourceAddress,
    /// The hash of `address` until `resolve_id` has run. `None` with `rollback_policy = "follow"`.
    id: Option<LedgerId>,
    index_store: String,
    /// For the objects that belong to no incarnation.
    paths: IndexPaths,
    storage: Storage,
    reader: TableReader,
    /// `None` in a command, which stores no hold of a replay.
    source: Option<Arc<dyn TableSource>>,
    temporary_directory: PathBuf,
}

impl IndexLedger {
    pub fn new(
        storage: &Storage,
        index_store: &str,
        configured: &ConfiguredDefinition,
        config: &IndexConfig,
    ) -> Self {
        let storage = storage.with_verified_reads();
        let mut ledger = Self {
            id: None,
            config: config.clone(),
            address: configured.into(),
            index_store: index_store.into(),
            paths: IndexPaths::new(index_store, &config.name, 0),
            reader: TableReader::new(storage.clone()),
            source: None,
            storage,
            temporary_directory: std::env::temp_dir(),
        };
        ledger.id = ledger.get_address_id();
        ledger
    }

    pub(crate) fn for_node(context: &IndexerContext, index: &IndexHandle) -> Self {
        let (storage, index_store) = (&context.storage, &context.index_store);
        let mut ledger = Self::new(storage, index_store, &index.definition, &index.config);
        ledger.reader = context.limit_page_memory(ledger.reader);
        ledger.source = Some(index.source.table_source.clone());
        ledger.temporary_directory = context.build_checkpoint_directory(&index.config.name);
        ledger
    }

    /// Returns the name under which the cluster record lists this node's address, or `None` with
    /// `rollback_policy = "follow"`, which needs no ledger.
    pub fn get_id(&self) -> Option<String> {
        self.get_address_id().map(|id| id.to_string())
    }

    pub async fn find_presence(&self) -> Result<LedgerPresence> {
        self.with_resolved_id()
            .await?
            .find_resolved_presence()
            .await
    }

    async fn find_resolved_presence(&self) -> Result<LedgerPresence> {
        let Some(own_id) = self.id else {
            return Ok(LedgerPresence::Present);
        };
        if self.open_store(own_id).read_root().await?.root.is_some() {
            return Ok(LedgerPresence::Present);
        }
        Ok(match self.read_link().await? {
            Some(link) if link.ledger_id.is_none() => LedgerPresence::Present,
            None if self.is_convertible().await? => LedgerPresence::Convertible,
            _ => LedgerPresence::Missing,
        })
    }

    /// If the ledger is missing, stores one that the leader starts from the table at its first poll.
    pub async fn reserve(&self) -> Result<()> {
        match self.prepare_missing_ledger().await? {
            Some((store, state)) => save_unless_created(&store, state).await,
            None => Ok(()),
        }
    }

    /// If the ledger is missing, stores a copy of a related one, with its hold. Without one, the
    /// cursor is the current state of the table.
    pub async fn create(&self, source: &dyn TableSource) -> Result<()> {
        let Some((store, mut state)) = self.prepare_missing_ledger().await? else {
            return Ok(());
        };
        let table = source.load().await?;
        Box::pin(self.copy_related_ledger(&mut state, &table)).await?;
        if state.root.cursor.is_none() {
            state.root.start_epoch();
            state.replace_ledger(self.create_ledger(&table).await?);
            state.root.checked_history = Some((&*table).into());
        } else {
            let ledger = Self {
                id: Some(store.id),
                ..self.clone()
            };
            Box::pin(ledger.attach_index(&mut state, None, &table)).await?;
        }
        save_unless_created(&store, state).await
    }

    async fn prepare_missing_ledger(&self) -> Result<Option<(LedgerStore, LedgerState)>> {
        let ledger = self.with_resolved_id().await?;
        let Some(store) = ledger.open_own_store() else {
            return Ok(None);
        };
        let stored = store.read_root().await?;
        if stored.root.is_some()
            || ledger.find_resolved_presence().await? != LedgerPresence::Missing
        {
            return Ok(None);
        }
        let mut state = store.load_state(stored).await?;
        self.label_root(&mut state.root);
        state.root.record_address(&self.address);
        state.root.min_revisions.insert(self.config.name.clone(), 0);
        Ok(Some((store, state)))
    }

    fn get_address_id(&self) -> Option<LedgerId> {
        (self.config.rollback_policy == RollbackPolicy::Hold)
            .then(|| LedgerId::new(&self.address, self.config.require_proof_of_descent))
    }

    fn get_required_id(&self) -> Result<LedgerId> {
        self.id.ok_or(IndexingError::MissingLedger)
    }

    fn get_policy(&self) -> Policy {
        Policy::from_settings(
            self.config.rollback_policy == RollbackPolicy::Follow,
            self.config.require_proof_of_descent,
        )
    }

    fn open_own_store(&self) -> Option<LedgerStore> {
        self.id.map(|id| self.open_store(id))
    }

    fn open_store(&self, id: LedgerId) -> LedgerStore {
        let directory = self.temporary_directory.clone();
        LedgerStore::new(&self.storage, &self.index_store, id, directory)
    }

    async fn load_state(&self, id: LedgerId) -> Result<LedgerState> {
        let store = self.open_store(id);
        store.load_state(store.read_root().await?).await
    }

    /// Returns this index's entry in `LedgerRoot::min_revisions` of the ledger `id`, or 0.
    async fn read_min_revision(&self, id: LedgerId) -> Result<u64> {
        let root = self
            .open_store(id)
            .read_root()
            .await?
            .root
            .unwrap_or_default();
        Ok(root
            .min_revisions
            .get(&self.config.name)
            .copied()
            .unwrap_or(0))
    }

    async fn read_link(&self) -> Result<Option<LedgerLink>> {
        Ok(LedgerLink::read(&self.storage, &self.paths).await?)
    }
}

/// A conflict means that another process has created the ledger.
async fn save_unless_created(store: &LedgerStore, mut state: LedgerState) -> Result<()> {
    match store.save_state(&mut state).await {
        Err(IndexingError::LedgerChanged) => Ok(()),
        result => result,
    }
}
