//! A worker's connection: frames of requests in, frames of replies out.
//!
//! No more requests are taken while replies cannot be sent. That bounds what a worker that has stopped
//! reading can cost, and holds up nobody else.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use embank_link::{Error, Link, Receiver, Sender};
use embank_planted::planted;
use embank_replica::ConnectionId;
use embank_wire::{Feed, Refusal, Reply, ReplyBody, Request, RequestBody};
use parking_lot::RwLock;
use tokio::time::timeout;

use super::Server;
use super::mailbox::Mailbox;
use crate::planted_bugs::stall_all;

/// Replies wait for each other only with this many workers connected, and only while they are small.
const MANY_WORKERS: usize = 64;
const SMALL_FRAME_BYTES: usize = 64 << 10;
/// They wait for at most this fraction of the worker's step, and not at all if no commit is that quick.
const STEP_SHARE: u32 = 8;
const MIN_BATCH_DELAY: Duration = Duration::from_millis(2);
const MAX_BATCH_DELAY: Duration = Duration::from_millis(20);

/// Where replicas leave their replies, for each open connection.
#[derive(Default)]
pub(super) struct Mailboxes {
    open: RwLock<HashMap<ConnectionId, Arc<Mailbox<Reply>>>>,
    last_id: AtomicU64,
}

impl Mailboxes {
    pub fn post(&self, to: ConnectionId, reply: Reply) {
        let bytes = match &reply.body {
            ReplyBody::Rows(rows) => {
                rows.rows.bytes() + if let Feed::Marked(ids) = &rows.feed { ids.len() } else { 0 }
            }
            _ => 0,
        };
        if let Some(mailbox) = self.open.read().get(&to) {
            mailbox.post(reply, bytes);
        }
    }

    pub fn count(&self) -> usize {
        self.open.read().len()
    }
}

pub(super) async fn serve_connection(
    server: &Server,
    Link { sender, receiver, .. }: Link,
) -> Result<(), Error> {
    let id = ConnectionId(server.workers.last_id.fetch_add(1, Relaxed));
    let replies = Arc::new(Mailbox::new());
    server.workers.open.write().insert(id, replies.clone());
    let ended = Connection { server, id, sender, replies }.serve(receiver).await;
    server.workers.open.write().remove(&id);
    ended
}

struct Connection<'a> {
    server: &'a Server,
    id: ConnectionId,
    sender: Sender,
    replies: Arc<Mailbox<Reply>>,
}

impl Connection<'_> {
    async fn serve(mut self, mut receiver: Receiver) -> Result<(), Error> {
        let (mut last_push, mut bytes_counted) = (None::<Instant>, 0);
        // How many replies the last frame is owed, and how long they may wait for each other.
        let mut owed: Option<(usize, Duration)> = None;
        loop {
            let replies_due = async {
                match owed {
                    Some((count, batch_delay)) => drop(timeout(batch_delay, self.replies.holds(count)).await),
                    None => self.replies.filled().await,
                }
            };
            let next_frame = async {
                planted!(Bug::WaitsForSlowWorker, return stall_all(&mut receiver, last_push).await);
                receiver.receive::<Vec<Request>>().await
            };
            owed = tokio::select! {
                biased;
                requests = next_frame => {
                    let (requests, bytes) = (requests?, receiver.bytes_received());
                    self.server.metrics.workers.count_received(bytes - std::mem::replace(&mut bytes_counted, bytes));
                    let has_push = requests.iter().any(|request| matches!(request.body, RequestBody::Push(_)));
                    let step = has_push.then(|| last_push.replace(Instant::now())).flatten().map(|at| at.elapsed());
                    let count = requests.len();
                    self.handle_frame(requests).await?;
                    step.and_then(|step| self.batch_delay(step)).map(|batch_delay| (count, batch_delay))
                }
                () = replies_due => None,
            };
            if owed.is_none() {
                self.send_replies().await?;
            }
        }
    }

    /// How long a step's rows may wait for its acknowledgements, to share a frame with them.
    ///
    /// In a large job frames cost more than the few rows in them, and a step lasts many commits.
    fn batch_delay(&self, step: Duration) -> Option<Duration> {
        let batch_delay = (step / STEP_SHARE).min(MAX_BATCH_DELAY);
        let has_many_workers =
            self.server.workers.count() >= MANY_WORKERS && self.replies.bytes() < SMALL_FRAME_BYTES;
        (has_many_workers && batch_delay >= MIN_BATCH_DELAY).then_some(batch_delay)
    }

    async fn handle_frame(&mut self, requests: Vec<Request>) -> Result<(), Error> {
        let began = Instant::now();
        for request in requests {
            self.handle(request);
            if self.replies.fills_a_frame() {
                self.send_replies().await?;
            }
        }
        self.server.metrics.frame_seconds.observe(began.elapsed().as_secs_f64());
        Ok(())
    }

    fn handle(&self, request: Request) {
        let is_ours = request.cluster == self.server.identity.cluster;
        let mut unhandled = Some(request);
        if let Some(hosted) =
            unhandled.as_ref().filter(|_| is_ours).and_then(|it| self.server.replica(it.target.shard))
        {
            hosted.drive(|replica, now| unhandled.take().map(|it| replica.handle_request(now, self.id, it)));
        }
        // A worker of another cluster has stale routes, and its own coordinator will set it right.
        if let Some(request) = unhandled {
            self.replies.post(request.refuse(Refusal::NotPrimary), 0);
        }
    }

    async fn send_replies(&mut self) -> Result<(), Error> {
        while let Some(frame) = self.replies.take_frame() {
            self.sender.queue(&frame)?;
            drop(frame);
            self.server.metrics.workers.count_sent(self.sender.queued_bytes());
            self.sender.flush().await?;
        }
        Ok(())
    }
}
