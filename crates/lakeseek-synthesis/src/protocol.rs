//! The messages between the coordinator and its workers.
//!
//! A worker has one TCP connection on which it asks for the plan, and one for each task that it runs
//! at a time. Nothing is authenticated, as in the emulator.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{SinkExt, StreamExt};
use lakeseek_index::SegmentRef;
use lakeseek_types::Shard;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::plan::TrackedFile;

/// The plan of 9 PB has 3 MB.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The reply is the `Plan`.
    GetPlan,
    /// The reply is a `Task`, to which the worker replies with an [`Outcome`], or `None` at the end.
    GetTask { worker_id: u64, cpu_time: Duration },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    StoreShard(Shard),
    CompareFile(TrackedFile),
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    Stored(SegmentRef),
    /// The real indexer has found the synthesized entries.
    Confirmed,
    /// It has found others, which ends the synthesis.
    Mismatched(String),
    /// Another attempt may succeed.
    Failed(String),
}

pub struct Connection(Framed<TcpStream, LengthDelimitedCodec>);

impl Connection {
    pub fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        let mut codec = LengthDelimitedCodec::new();
        codec.set_max_frame_length(MAX_MESSAGE_BYTES);
        Ok(Self(Framed::new(stream, codec)))
    }

    pub async fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        let bytes = bytes::Bytes::from(postcard::to_stdvec(message)?);
        Ok(self.0.send(bytes).await?)
    }

    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        let frame = self.0.next().await.context("the connection was closed")??;
        Ok(postcard::from_bytes(&frame)?)
    }
}
