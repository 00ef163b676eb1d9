//! A worker's connection: frames of requests in, frames of replies out.
//!
//! No more requests are taken while replies cannot be sent. That bounds what a worker that has stopped
//! reading can cost, and holds up nobody else.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use embank_link::{Error, Link, Receiver, Sender};
use embank_planted::planted;
use embank_replica::ConnectionId;
use embank_wire::{
    IdExpander, MAX_REQUEST_FRAME_BYTES, Refusal, Reply, ReplyBody, Request, RequestBody, frame,
};
use tokio::time::timeout;

use super::Server;
use super::buffers::Frame;
use super::replies::ReplyQueue;
use crate::planted_bugs::stall_all;

/// Replies wait for each other only with this many workers connected, and only while they are small.
const MANY_WORKERS: usize = 64;
const SMALL_FRAME_BYTES: usize = 64 << 10;
/// They wait for at most this fraction of the worker's step, and not at all if no commit is that quick.
const STEP_SHARE: u32 = 8;
const MIN_BATCH_DELAY: Duration = Duration::from_millis(2);
const MAX_BATCH_DELAY: Duration = Duration::from_millis(20);

pub(super) async fn serve_connection(
    server: &Server,
    Link { sender, receiver, .. }: Link,
) -> Result<(), Error> {
    let Some((id, replies)) = server.workers.open() else {
        server.metrics.count_refused_connection();
        return Err(Error::Closed);
    };
    let ended = Connection { server, id, sender, replies, last_push: None, owed: None, expander: None }
        .serve(receiver)
        .await;
    server.workers.close(id);
    ended
}

struct Connection<'a> {
    server: &'a Server,
    id: ConnectionId,
    sender: Sender,
    replies: Arc<ReplyQueue>,
    last_push: Option<Instant>,
    /// How many replies the last frame is owed, and how long they may wait for each other.
    owed: Option<(usize, Duration)>,
    /// Made at the first compact request.
    expander: Option<IdExpander>,
}

impl<'a> Connection<'a> {
    async fn serve(mut self, mut receiver: Receiver) -> Result<(), Error> {
        loop {
            let frame = self.next_frame(&mut receiver).await?;
            self.server.metrics.workers.count_received((frame::HEADER_BYTES + frame.body.len()) as u64);
            self.handle_frame(frame).await?;
            if self.owed.is_none() {
                send_replies(self.server, &self.replies, &mut self.sender).await?;
            }
        }
    }

    /// Waits for a frame, and sends replies meanwhile.
    async fn next_frame(&mut self, receiver: &mut Receiver) -> Result<Frame<'a>, Error> {
        let buffers = &self.server.buffers;
        let mut frame = pin!(async {
            planted!(Bug::WaitsForSlowWorker, stall_all(receiver, self.last_push).await);
            buffers.receive(receiver, MAX_REQUEST_FRAME_BYTES).await
        });
        loop {
            let replies_due = async {
                match self.owed {
                    Some((count, delay)) => drop(timeout(delay, self.replies.mailbox.holds(count)).await),
                    None => self.replies.mailbox.filled().await,
                }
            };
            tokio::select! {
                biased;
                frame = &mut frame => return frame,
                () = replies_due => self.owed = None,
            }
            send_replies(self.server, &self.replies, &mut self.sender).await?;
        }
    }

    /// Requests are decoded one at a time, since a tiny one takes twenty times as much in memory.
    async fn handle_frame(&mut self, frame: Frame<'_>) -> Result<(), Error> {
        let (began, mut count, mut has_push) = (Instant::now(), 0, false);
        for request in frame::read_messages::<Request>(&frame.body)? {
            let mut request = request?;
            self.expand_ids(&mut request)?;
            count += 1;
            has_push |= matches!(request.body, RequestBody::Push(_));
            self.handle(request);
            if self.replies.is_full() {
                send_replies(self.server, &self.replies, &mut self.sender).await?;
            }
        }
        self.server.metrics.frame_seconds.observe(began.elapsed().as_secs_f64());
        let step = has_push.then(|| self.last_push.replace(began)).flatten().map(|before| began - before);
        self.owed = step.and_then(|step| self.batch_delay(step)).map(|delay| (count, delay));
        Ok(())
    }

    /// Puts a request's ids in place of their short names, which the worker uses once it has been told that it may.
    fn expand_ids(&mut self, request: &mut Request) -> Result<(), Error> {
        if !request.body.is_compact() {
            return Ok(());
        }
        let expander = self.expander.get_or_insert_with(|| {
            let size = self.server.buffers.ring_size(self.server.workers.count());
            self.replies.post(Reply {
                target: request.target,
                body: ReplyBody::Remembers { ids: size.ids() as u32 },
            });
            IdExpander::new(size)
        });
        Ok(expander.expand_request(&mut request.body)?)
    }

    /// How long a step's rows may wait for its acknowledgements, to share a frame with them.
    ///
    /// In a large job frames cost more than the few rows in them, and a step lasts many commits.
    fn batch_delay(&self, step: Duration) -> Option<Duration> {
        let delay = (step / STEP_SHARE).min(MAX_BATCH_DELAY);
        let is_worthwhile =
            self.server.workers.count() >= MANY_WORKERS && self.replies.mailbox.bytes() < SMALL_FRAME_BYTES;
        (is_worthwhile && delay >= MIN_BATCH_DELAY).then_some(delay)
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
            self.replies.post(request.refuse(Refusal::NotPrimary));
        }
    }
}

async fn send_replies(server: &Server, replies: &ReplyQueue, sender: &mut Sender) -> Result<(), Error> {
    while let Some((frame, bytes)) = replies.mailbox.take_frame() {
        sender.queue(&frame)?;
        drop(frame);
        server.metrics.workers.count_sent(sender.queued_bytes());
        server.buffers.flush(sender).await?;
        replies.count_sent(bytes);
    }
    Ok(())
}
