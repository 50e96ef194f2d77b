//! The budget of a process's file descriptors.
//!
//! Each use has a fixed share of the open-file limit, so that a fault in one cannot starve the others.
//! The shares leave 7% for peers, catalogs, logs and the files of running merges.

use rustix::process::{Resource, getrlimit};

#[derive(Clone, Copy)]
pub enum DescriptorUse {
    /// The connections of the HTTP API.
    Clients,
    /// The requests of lookups to all stores, each with a connection or a handshake.
    LookupRequests,
    /// Their idle connections, and their slow handshakes that no request waits for.
    SpareLookupConnections,
    /// The requests of one `object_store` client.
    TransferRequests,
    IdleTransferConnections,
    /// The segment files that are open for probes.
    Segments,
    /// The outputs of merges that await their upload.
    SegmentUploads,
    /// The files that await a download.
    SegmentDownloads,
}

impl DescriptorUse {
    /// Returns the descriptors that this use may hold, and at least 1.
    pub fn get_share(self) -> usize {
        let divisor = match self {
            Self::Clients => 3,
            Self::LookupRequests
            | Self::SpareLookupConnections
            | Self::TransferRequests
            | Self::Segments => 8,
            Self::IdleTransferConnections => 16,
            Self::SegmentUploads | Self::SegmentDownloads => 64,
        };
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        (limit / divisor).clamp(1, u32::MAX.into()) as usize
    }
}
