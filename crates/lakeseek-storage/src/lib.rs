//! Object storage for lakeseek.
//!
//! [`Storage`] is the general interface: whole objects, listings and conditional writes.
//! [`RangeReader`] is the read path of lookups: verified, hedged byte-range reads.
//!
//! Both address objects by URL: `s3://`, `gs://`, `abfss://`, their other spellings, or a path.
//! As in Iceberg metadata, URLs are literal: percent signs are part of the object's name.

#![forbid(unsafe_code)]

mod aws_partitions;
mod bare_keys;
mod bulk_hedging;
mod clients;
mod config;
mod credentials;
mod descriptors;
mod error;
mod error_response;
mod hedge;
mod hedging;
mod http;
mod local;
mod location;
mod missed_time;
mod object_url;
mod pacing;
mod reader;
mod routes;
mod service_signer;
mod signing_clock;
mod staged_files;
mod stall;
mod storage;
mod store_clock;
mod throttling;
mod transfer;
mod transfer_budget;
mod usage;

pub use aws_partitions::{get_aws_domain, is_aws_endpoint};
pub use config::{AzureConfig, GcsConfig, PathMapping, Secret, StorageConfig};
pub use credentials::delegated::DelegatedCredential;
pub use descriptors::DescriptorUse;
pub use error::{RejectionKind, Result, StorageError};
pub use hedge::{HedgeCause, run_hedged};
pub use hedging::{LatencyPrediction, LookupClass, LookupShape, predict_latency};
pub use http::{NetworkProbe, build_crypto_provider};
pub use location::{Location, format_absolute_path, strip_file_scheme};
pub use missed_time::{JumpDetector, MISSED_TIME, MissedTime};
pub use object_url::{Service, join_url};
pub use pacing::{PacedLoad, ServingLoad, TransferFlow, TransferPacer};
pub use reader::{
    AttemptOutcome, AttemptTrace, PendingReads, RangeReader, ReadOptions, ReadPlan, ReadRequest,
    ReadTrace, ReaderConfig, list_merged_lengths,
};
pub use routes::{DelegatedAccess, DelegatedSettings, DelegationOwner};
pub use service_signer::ServiceSigner;
pub use storage::{ETag, ObjectInfo, PutCondition, PutOutcome, Storage};
pub use store_clock::{ClockReading, MAX_SERVER_SKEW, StoreActivity, StoreClock};
pub use usage::{CallerUsage, ReadPurpose, ReadUsage};
