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
use embank_replica::ConnectionId;
use embank_wire::{Answer, Ask, Feed, Refusal, Reply, Request};
use parking_lot::RwLock;

use super::Server;
use super::mailbox::Mailbox;

/// Where replicas leave their replies, for each open connection.
#[derive(Default)]
pub(super) struct Mailboxes {
    open: RwLock<HashMap<ConnectionId, Arc<Mailbox<Reply>>>>,
    last_id: AtomicU64,
}

impl Mailboxes {
    pub fn post(&self, to: ConnectionId, reply: Reply) {
        let bytes = match &reply.answer {
            Answer::Rows(rows) => {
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

pub(super) async fn attend(server: &Server, Link { sender, receiver, .. }: Link) -> Result<(), Error> {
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
        let (mut has_pushed, mut bytes_counted) = (false, 0);
        loop {
            tokio::select! {
                biased;
                requests = next_frame(&mut receiver, has_pushed) => {
                    let requests = requests?;
                    has_pushed |= requests.iter().any(|request| matches!(request.ask, Ask::Push(_)));
                    let bytes = receiver.bytes_received() - std::mem::replace(&mut bytes_counted, receiver.bytes_received());
                    self.server.meters.workers.count_received(bytes);
                    self.handle_frame(requests).await?;
                }
                () = self.replies.filled() => {}
            }
            self.send_replies().await?;
        }
    }

    async fn handle_frame(&mut self, requests: Vec<Request>) -> Result<(), Error> {
        let began = Instant::now();
        for request in requests {
            self.handle(request);
            if self.replies.fills_a_frame() {
                self.send_replies().await?;
            }
        }
        self.server.meters.frame_seconds.observe(began.elapsed().as_secs_f64());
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
            self.server.meters.workers.count_sent(self.sender.queued_bytes());
            self.sender.flush().await?;
        }
        Ok(())
    }
}

async fn next_frame(receiver: &mut Receiver, has_pushed: bool) -> Result<Vec<Request>, Error> {
    if !embank_planted::is_on("waits-for-slow-worker") {
        return receiver.receive().await;
    }
    // The planted bug: everyone waits, for up to five seconds, for a worker that has fallen silent.
    static TURN: tokio::sync::RwLock<()> = tokio::sync::RwLock::const_new(());
    let mut frame = tokio::time::timeout(Duration::from_millis(500), receiver.receive()).await;
    if frame.is_err() && has_pushed {
        let _everyone_waits = TURN.write().await;
        frame = tokio::time::timeout(Duration::from_secs(5), receiver.receive()).await;
    }
    let frame = match frame {
        Ok(frame) => frame,
        Err(_) => receiver.receive().await,
    };
    drop(TURN.read().await);
    frame
}
