//! The one source of an index: a table and reference, and the addresses at which nodes may load it.
//!
//! A copy of a table keeps its UUID and history, so nothing in the table tells it from the original.
//! Only this record does. It is stored in `indexes/NAME/source`, which release 0.1.0 ignores.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use lakeseek_storage::Storage;
use lakeseek_types::{BodyError, KeyNames, KeySpec, Version, decode_named_fields};
use serde::{Deserialize, Serialize};

use crate::{
    ConfiguredDefinition, IndexPaths, StoredFormat, VersionError, VersionManifest,
    read_intact_object,
};

/// Bounds the record of an index whose `metadata_location` changes with every commit.
const MAX_ADDRESS_COUNT: usize = 4096;

/// Where a node loads its table.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SourceAddress {
    /// As in [`ConfiguredDefinition`].
    pub catalog: Option<String>,
    pub table: String,
    pub reference: String,
}

impl From<&ConfiguredDefinition> for SourceAddress {
    fn from(configured: &ConfiguredDefinition) -> Self {
        Self {
            catalog: configured.catalog.clone(),
            table: configured.table.clone(),
            reference: configured.reference.clone(),
        }
    }
}

impl fmt::Display for SourceAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "table {} (ref {})", self.table, self.reference)?;
        match &self.catalog {
            Some(catalog) => write!(formatter, " in catalog {catalog}"),
            None => Ok(()),
        }
    }
}

impl SourceAddress {
    fn has_same_names(&self, other: &Self) -> bool {
        (&self.table, &self.reference) == (&other.table, &other.reference)
    }

    /// Returns whether both name metadata files in one directory, and the same reference.
    fn has_same_metadata_directory(&self, other: &Self) -> bool {
        let directory = self.get_metadata_directory();
        directory.is_some()
            && (directory, &self.reference) == (other.get_metadata_directory(), &other.reference)
    }

    /// Returns the part that each node resolves in its own environment.
    fn get_locator(&self) -> &str {
        let catalog = self.catalog.as_deref();
        catalog
            .or(self.get_metadata_directory())
            .unwrap_or(&self.table)
    }

    fn get_metadata_directory(&self) -> Option<&str> {
        let (directory, name) = self.table.rsplit_once('/')?;
        (self.catalog.is_none() && name.contains(".json")).then_some(directory)
    }
}

/// The key column of one version. That of an earlier version sorts first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyColumn {
    version: Version,
    /// The version that gave `name`. Of two copies, the one with the later name sorts first.
    #[serde(default)]
    name_version: Reverse<Version>,
    /// As configured.
    pub name: KeyNames,
    table_uuid: String,
    #[serde(rename = "field_id")]
    key: KeySpec,
}

impl From<&VersionManifest> for KeyColumn {
    fn from(manifest: &VersionManifest) -> Self {
        Self {
            version: manifest.version,
            name_version: Reverse(manifest.version),
            name: manifest.definition.configured.key_columns.clone(),
            table_uuid: manifest.table_uuid.clone(),
            key: manifest.definition.key,
        }
    }
}

impl KeyColumn {
    /// Takes the name of `later` if that is the same column after a rename.
    pub fn follow_rename(&mut self, later: Self) {
        if (&self.table_uuid, self.key) == (&later.table_uuid, later.key)
            && self.name != later.name
            && self.name_version.0 < later.version
        {
            (self.name_version, self.name) = (later.name_version, later.name);
        }
    }

    /// Compares field ids while the table of `manifest` has this column, and otherwise names.
    pub fn is_key_of(&self, manifest: &VersionManifest) -> bool {
        let definition = &manifest.definition;
        let exists = self.table_uuid == manifest.table_uuid
            && (self.key.field_ids().iter()).all(|id| manifest.schema.find_column(*id).is_some());
        match exists {
            true => self.key == definition.key,
            false => self.name == definition.configured.key_columns,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceRecord {
    /// Orders the copies. It is 0 for a record that was derived from a version.
    pub revision: u64,
    /// It changes if the table is dropped and created again at an accepted address.
    pub table_uuid: String,
    /// Oldest first.
    pub addresses: Vec<SourceAddress>,
    /// While it is set, nodes of release 0.2.0 add their own addresses. This release clears it.
    pub is_upgrading: bool,
    /// By catalog or directory in `addresses`, the accepted results of
    /// [`lakeseek_source::TableSource::get_resolved_address`]. The first leader fills an absent entry.
    #[serde(default)]
    resolved: BTreeMap<String, BTreeSet<String>>,
    /// The addresses that a replacement has dropped, oldest first, each with its table's UUID.
    #[serde(default)]
    retired_addresses: Vec<(SourceAddress, String)>,
    /// The values that a replacement has dropped from `resolved`, each with its table's UUID.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    retired_resolved: Vec<(String, String)>,
    /// The column to which a token's key refers by default. Copies merge to the earliest one,
    /// whatever their `revision`.
    #[serde(default)]
    pub(crate) first_key_column: Option<KeyColumn>,
}

impl StoredFormat for SourceRecord {
    const MAGIC: [u8; 4] = *b"LSSC";
    const FORMAT_VERSION: u8 = 2;

    /// A reader of version 1 would take a key of several parts for corruption, and replace the record.
    fn choose_format_version(&self) -> u8 {
        let mut columns = self.first_key_column.iter();
        1 + u8::from(columns.any(|column| column.key.part_count() > 1))
    }

    fn upgrade_body(version: u8, body: &[u8]) -> Option<Result<Self, BodyError>> {
        (version == 1).then(|| decode_named_fields(body))
    }

    fn find_violation(&self) -> Option<&'static str> {
        self.addresses.is_empty().then_some("addresses is empty")
    }
}

impl From<&VersionManifest> for SourceRecord {
    fn from(manifest: &VersionManifest) -> Self {
        let address = (&manifest.definition.configured).into();
        Self::new(address, &manifest.table_uuid)
    }
}

impl SourceRecord {
    pub(crate) fn new(address: SourceAddress, table_uuid: &str) -> Self {
        Self {
            revision: 0,
            table_uuid: table_uuid.into(),
            addresses: vec![address],
            is_upgrading: false,
            resolved: BTreeMap::new(),
            retired_addresses: Vec::new(),
            retired_resolved: Vec::new(),
            first_key_column: None,
        }
    }

    /// Returns the stored record, or else the one that the index's `latest` version implies.
    pub async fn read(
        storage: &Storage,
        index_store: &str,
        index_name: &str,
        latest: Option<&VersionManifest>,
    ) -> Result<Option<Self>, VersionError> {
        let url = IndexPaths::new(index_store, index_name, 0).source_url();
        let stored = read_intact_object(storage, &url).await?;
        Ok(stored.or_else(|| latest.map(Self::from)))
    }

    /// Fails unless a node may index the table that it loads at `own`.
    pub fn check_address(&self, own: &SourceAddress) -> Result<(), SourceMismatch> {
        match self.addresses.contains(own) {
            true => Ok(()),
            false => Err(self.build_mismatch(own)),
        }
    }

    /// Fails if the index has moved its table, which has `table_uuid`, from the catalog and name of
    /// `own`, or from the catalog at `resolved`. An address that was never accepted proves nothing,
    /// and passes.
    pub fn check_not_retired(
        &self,
        own: &SourceAddress,
        resolved: &str,
        table_uuid: &str,
    ) -> Result<(), SourceMismatch> {
        let is_own = |it: &SourceAddress| (&it.catalog, &it.table) == (&own.catalog, &own.table);
        let mut retired = self.retired_addresses.iter();
        let is_retired = retired.any(|(address, uuid)| is_own(address) && uuid == table_uuid)
            && !self.addresses.iter().any(is_own);
        let accepted = Vec::from_iter(self.resolved.values().flatten().map(String::as_str));
        let is_resolved_retired = (self.retired_resolved)
            .contains(&(resolved.into(), table_uuid.into()))
            && self.addresses.iter().all(|it| self.has_resolved(it))
            && !accepted.contains(&resolved);
        let (recorded, own) = match (is_retired, is_resolved_retired) {
            _ if self.table_uuid != table_uuid => return Ok(()),
            (true, _) => (
                self.addresses[self.addresses.len() - 1].to_string(),
                own.to_string(),
            ),
            (false, true) => (accepted.join(" or "), resolved.into()),
            (false, false) => return Ok(()),
        };
        Err(SourceMismatch::RetiredAddress { recorded, own })
    }

    /// Fails if `own` is accepted only with other resolved addresses than `resolved`.
    pub(crate) fn check_resolved(
        &self,
        own: &SourceAddress,
        resolved: Option<&str>,
    ) -> Result<(), SourceMismatch> {
        match self.resolved.get(own.get_locator()).zip(resolved) {
            Some((accepted, resolved)) if !accepted.contains(resolved) => {
                let accepted = Vec::from_iter(accepted.iter().map(String::as_str)).join(" or ");
                Err(SourceMismatch::UnknownAddress {
                    recorded: format!("{own}, found at {accepted}"),
                    own: format!("it at {resolved}"),
                })
            }
            _ => Ok(()),
        }
    }

    /// Fails if the table has had another name in the same catalog since `own` was added. A table
    /// that exists at `own` is then another one, or a copy.
    pub(crate) fn check_current_name(&self, own: &SourceAddress) -> Result<(), SourceMismatch> {
        let mut later = self.addresses.iter().skip_while(|address| *address != own);
        let is_new_name = |address: &SourceAddress| {
            address.catalog == own.catalog && !address.table.eq_ignore_ascii_case(&own.table)
        };
        match own.catalog.is_some() && later.any(is_new_name) {
            true => Err(self.build_mismatch(own)),
            false => Ok(()),
        }
    }

    pub fn has_resolved(&self, address: &SourceAddress) -> bool {
        self.resolved.contains_key(address.get_locator())
    }

    pub(crate) fn add_resolved(&mut self, address: &SourceAddress, resolved: Option<&str>) {
        if let Some(resolved) = resolved {
            let accepted = self.resolved.entry(address.get_locator().into());
            accepted.or_default().insert(resolved.into());
        }
    }

    /// Makes `address` the only one. Without `resolved`, it keeps its resolved addresses.
    pub(crate) fn replace_addresses(
        &mut self,
        address: &SourceAddress,
        resolved: Option<&str>,
        table_uuid: &str,
    ) {
        let previous_uuid = std::mem::replace(&mut self.table_uuid, table_uuid.into());
        let retired = &mut self.retired_addresses;
        for previous in std::mem::replace(&mut self.addresses, vec![address.clone()]) {
            retired.push((previous, previous_uuid.clone()));
        }
        retired.retain(|(previous, _)| previous != address);
        retired.drain(..retired.len().saturating_sub(MAX_ADDRESS_COUNT));
        let is_dropped =
            |locator: &String, _: &mut _| resolved.is_some() || locator != address.get_locator();
        let dropped = self
            .resolved
            .extract_if(.., is_dropped)
            .flat_map(|(_, values)| values);
        let retired = &mut self.retired_resolved;
        retired.extend(
            dropped
                .filter(|it| Some(it.as_str()) != resolved)
                .map(|it| (it, previous_uuid.clone())),
        );
        retired.drain(..retired.len().saturating_sub(MAX_ADDRESS_COUNT));
    }

    /// Returns whether `other` has an address that this record has or had.
    pub(crate) fn is_related(&self, other: &Self) -> bool {
        (other.addresses.iter()).any(|address| self.has_had_address(address))
    }

    pub fn has_had_address(&self, address: &SourceAddress) -> bool {
        let mut retired = self.retired_addresses.iter();
        self.addresses.contains(address) || retired.any(|(other, _)| other == address)
    }

    /// Fails unless a node with the settings `own` could lead, given that it finds a table with
    /// `table_uuid` at `resolved`.
    pub fn check_configuration(
        &self,
        own: &ConfiguredDefinition,
        resolved: Option<&str>,
        table_uuid: &str,
    ) -> Result<(), SourceMismatch> {
        let own = own.into();
        self.check_resolved(&own, resolved)?;
        self.check_current_name(&own)?;
        match self.implies_address(&own) && self.table_uuid == table_uuid {
            true => Ok(()),
            false => self.check_address(&own),
        }
    }

    /// Returns whether `own` names another metadata file in an accepted directory, or is the first
    /// address of an index whose versions name no catalog.
    pub(crate) fn implies_address(&self, own: &SourceAddress) -> bool {
        let addresses = || self.addresses.iter();
        addresses().any(|address| address.has_same_metadata_directory(own))
            || addresses().all(|address| address.catalog.is_none() && address.has_same_names(own))
    }

    /// Returns whether a version with the settings `built` is of this source. The earliest versions
    /// name no catalog.
    pub fn includes_version(&self, built: &ConfiguredDefinition) -> bool {
        let moved = self
            .retired_addresses
            .iter()
            .filter(|(address, table_uuid)| {
                *table_uuid == self.table_uuid && address.reference == self.addresses[0].reference
            })
            .map(|(address, _)| address);
        self.addresses.iter().chain(moved).any(|address| {
            (&address.table, &address.reference) == (&built.table, &built.reference)
                && (built.catalog.is_none() || built.catalog == address.catalog)
        })
    }

    /// Adds `address`, unless the table there has another UUID or it names another reference.
    pub(crate) fn add_address(
        &mut self,
        address: &SourceAddress,
        table_uuid: &str,
    ) -> Result<(), SourceMismatch> {
        if self.addresses.contains(address) && self.check_current_name(address).is_ok() {
            return Ok(());
        }
        if self.table_uuid != table_uuid || self.addresses[0].reference != address.reference {
            return Err(SourceMismatch::OtherTable {
                recorded: format!("{}, UUID {}", self.addresses[0], self.table_uuid),
                own: format!("{address}, UUID {table_uuid}"),
            });
        }
        self.addresses.retain(|other| other != address);
        if self.addresses.len() == MAX_ADDRESS_COUNT {
            self.addresses.remove(0);
        }
        self.addresses.push(address.clone());
        Ok(())
    }

    fn build_mismatch(&self, own: &SourceAddress) -> SourceMismatch {
        SourceMismatch::UnknownAddress {
            recorded: self.addresses[self.addresses.len() - 1].to_string(),
            own: own.to_string(),
        }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum SourceMismatch {
    #[error(
        "the index in index_store was built for {recorded}, but this configuration has {own}. If \
         that is the same table at another address, and not a copy, run `lakeseek accept-source \
         INDEX --config FILE` with this configuration. To replace the index, add --replace. If another deployment owns it, choose another \
         name or index_store"
    )]
    UnknownAddress { recorded: String, own: String },
    #[error(
        "the index was built for {recorded}, but this address has {own}; to replace the index, pass \
         --replace"
    )]
    OtherTable { recorded: String, own: String },
    #[error(
        "the index has moved from {own} to {recorded}, so no node would serve a commit to the former; \
         give this job the configuration of the nodes"
    )]
    RetiredAddress { recorded: String, own: String },
    #[error("the active version was built for {built}, and has not been replaced yet")]
    OutdatedVersion { built: String },
}
