//! Outgoing connections: one task per peer and traffic class, started by the first call.

use std::collections::HashMap;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use lakeseek_runtime::RetryPolicy;
use parking_lot::Mutex;
use tokio::io::AsyncRead;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, timeout};
use tokio_util::codec::FramedRead;

use super::frame::{Frame, FrameCodec, FrameKind, MAX_CALLS_IN_FLIGHT, write_frames};
use super::identity::is_rejection;
use super::packet_loss::{LossMeter, LossSampler};
use super::{FIRST_BULK_METHOD, Identity, Reply, Transport};
use crate::runtime::TaskGroup;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// After a failure, calls fail at once for this long instead of each opening a socket.
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// Counted in ticks, so that a pause of this process is not taken for a failure of the peer.
const MAX_UNANSWERED_PINGS: u32 = 5;
const MAX_IDLE_TICKS: u32 = 300;

type ReplySender = oneshot::Sender<Result<Reply, String>>;
type PendingCalls = Mutex<HashMap<u64, ReplySender>>;
/// Lock-free, because low-priority threads share it with lookups.
type ConnectionMap = ArcSwap<HashMap<Arc<str>, mpsc::Sender<Outgoing>>>;

struct Outgoing {
    kind: FrameKind,
    payload: Bytes,
    reply: Option<ReplySender>,
}

pub(crate) struct TcpTransport {
    identity: Arc<Identity>,
    tasks: TaskGroup,
    /// Latency-sensitive connections, then bulk ones.
    connections: [Arc<ConnectionMap>; 2],
    loss_meter: Arc<LossMeter>,
}

impl TcpTransport {
    pub fn new(identity: Arc<Identity>, tasks: TaskGroup) -> Self {
        Self {
            identity,
            tasks,
            connections: Default::default(),
            loss_meter: Arc::default(),
        }
    }

    fn get_queue(&self, address: &str, method: u8) -> mpsc::Sender<Outgoing> {
        let connections = &self.connections[usize::from(method >= FIRST_BULK_METHOD)];
        loop {
            let current = connections.load();
            if let Some(sender) = current.get(address) {
                return sender.clone();
            }
            let (sender, queue) = mpsc::channel(MAX_CALLS_IN_FLIGHT);
            let mut updated = HashMap::clone(&current);
            updated.insert(address.into(), sender.clone());
            if Arc::ptr_eq(
                &connections.compare_and_swap(&*current, Arc::new(updated)),
                &current,
            ) {
                let connection = Connection {
                    address: address.into(),
                    sender,
                    queue,
                    pending: Mutex::default(),
                    // A bulk call has too many packets to compare.
                    loss_meter: match method < FIRST_BULK_METHOD {
                        true => self.loss_meter.clone(),
                        false => Arc::default(),
                    },
                };
                self.tasks
                    .spawn(connection.run(self.identity.clone(), connections.clone()));
            }
        }
    }
}

impl Transport for TcpTransport {
    fn estimate_loss_share(&self) -> f64 {
        self.loss_meter.estimate_loss_share()
    }

    fn send(
        &self,
        address: &str,
        method: u8,
        payload: Bytes,
    ) -> BoxFuture<'static, Result<Reply, String>> {
        let (reply, receiver) = oneshot::channel();
        let outgoing = Outgoing {
            kind: FrameKind::Request { method },
            payload,
            reply: Some(reply),
        };
        // A failure drops `reply`, which the receiver reports.
        let _ = self.get_queue(address, method).try_send(outgoing);
        Box::pin(async {
            receiver
                .await
                .unwrap_or_else(|_| Err("the send queue is closed or full".into()))
        })
    }
}

struct Connection {
    address: String,
    sender: mpsc::Sender<Outgoing>,
    queue: mpsc::Receiver<Outgoing>,
    pending: PendingCalls,
    loss_meter: Arc<LossMeter>,
}

impl Connection {
    async fn run(mut self, identity: Arc<Identity>, connections: Arc<ConnectionMap>) {
        if let Err(error) = self.exchange_frames(&identity).await {
            tracing::debug!(address = self.address, %error, "RPC connection failed");
            let cause = error.to_string();
            let fail_call = |reply: ReplySender| drop(reply.send(Err(cause.clone())));
            self.pending.into_inner().into_values().for_each(fail_call);
            let _ = timeout(RECONNECT_DELAY, async {
                while let Some(outgoing) = self.queue.recv().await {
                    outgoing.reply.into_iter().for_each(fail_call);
                }
            })
            .await;
        }
        connections.rcu(|current| {
            let mut updated = HashMap::clone(current);
            updated.remove(self.address.as_str());
            updated
        });
    }

    /// Returns `Ok` when the connection has been idle for `MAX_IDLE_TICKS`.
    async fn exchange_frames(&mut self, identity: &Identity) -> io::Result<()> {
        let connect = || async {
            let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(&self.address)).await??;
            identity.connect(socket).await
        };
        // After a rejection, both nodes load the current key.
        let stream = RetryPolicy::TRANSIENT.run(connect, is_rejection).await?;
        let socket = stream.get_ref().0.as_raw_fd();
        let sampler = LossSampler::new(&self.loss_meter, &self.address, socket);
        let (reader, writer) = tokio::io::split(stream);
        let mut call_id = 0;
        let register_call = |Outgoing {
                                 kind,
                                 payload,
                                 reply,
                             }| {
            call_id += 1;
            if let Some(reply) = reply {
                if reply.is_closed() {
                    return None;
                }
                self.pending.lock().insert(call_id, reply);
            }
            Some(Frame {
                call_id,
                kind,
                payload,
            })
        };
        tokio::select! {
            result = write_frames(writer, &mut self.queue, register_call) => result,
            result = read_replies(reader, &self.pending, &self.sender, sampler) => result,
        }
    }
}

async fn read_replies(
    reader: impl AsyncRead + Unpin,
    pending: &PendingCalls,
    sender: &mpsc::Sender<Outgoing>,
    mut sampler: LossSampler<'_>,
) -> io::Result<()> {
    let mut frames = FramedRead::new(reader, FrameCodec);
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut idle_ticks, mut unanswered_pings) = (0, 0);
    while idle_ticks < MAX_IDLE_TICKS || unanswered_pings > 0 {
        tokio::select! {
            frame = frames.next() => {
                deliver_reply(frame.ok_or(io::ErrorKind::UnexpectedEof)??, pending);
                sampler.record_reply();
                (idle_ticks, unanswered_pings) = (0, 0);
            }
            _ = ticks.tick() => {
                if unanswered_pings == MAX_UNANSWERED_PINGS {
                    return Err(io::Error::other(format!("no reply to {unanswered_pings} pings")));
                }
                let mut pending = pending.lock();
                if unanswered_pings > 0 || !pending.is_empty() {
                    let _ = sender.try_send(Outgoing::PING);
                    unanswered_pings += 1;
                }
                pending.retain(|_, reply| !reply.is_closed());
                idle_ticks += 1;
            }
        }
    }
    Ok(())
}

impl Outgoing {
    const PING: Self = Self {
        kind: FrameKind::Ping,
        payload: Bytes::new(),
        reply: None,
    };
}

fn deliver_reply(frame: Frame, pending: &PendingCalls) {
    let reply = match frame.kind {
        FrameKind::Success => Ok(frame.payload),
        FrameKind::Failure => Err(String::from_utf8_lossy(&frame.payload).into_owned()),
        FrameKind::Ping | FrameKind::Request { .. } => return,
    };
    if let Some(sender) = pending.lock().remove(&frame.call_id) {
        let _ = sender.send(Ok(reply));
    }
}
