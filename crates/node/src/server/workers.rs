//! A worker's connection: frames of requests in, frames of replies out.
//!
//! No more requests are taken while replies cannot be sent. That bounds what a worker that has stopped
//! reading can cost, and holds up nobody else.

use std::sync::Arc;
use std::time::{Duration, Instant};

use embank_link::{Error, Link, Receiver, Sender};
use embank_planted::planted;
use embank_replica::{ConnectionId, Replica};
use embank_wire::{IdExpander, MAX_REQUEST_FRAME_BYTES, Refusal, Reply, ReplyBody, Request, frame};

use super::Server;
use super::buffers::{Frame, Pace};
use super::replies::ReplyQueue;
use crate::planted_bugs::{note_request, stall_all};
use crate::seats::Seat;

/// How long one frame may keep its thread, which also has other connections' handshakes and heartbeats to see to.
const LONGEST_TURN: Duration = Duration::from_millis(5);

pub(super) async fn serve_connection(
    server: &Server,
    Link { sender, receiver, .. }: Link,
    seat: &Seat,
) -> Result<(), Error> {
    let Some((id, replies)) = server.workers.open() else {
        server.metrics.count_refused_connection(server.open_files);
        return Err(Error::Closed);
    };
    let connection =
        Connection { server, id, sender, replies, sending_bytes: 0, expander: None, told_revision: 0 };
    let ended = seat.while_held(connection.serve(receiver)).await.unwrap_or(Err(Error::Closed));
    server.workers.close(id);
    for hosted in server.all_replicas() {
        hosted.drive(|replica, now| replica.handle_disconnect(now, id));
    }
    ended
}

struct Connection<'a> {
    server: &'a Server,
    id: ConnectionId,
    sender: Sender,
    replies: Arc<ReplyQueue>,
    /// What the replies in `sender` count for in their queue.
    sending_bytes: usize,
    /// Made at the first compact request.
    expander: Option<IdExpander>,
    /// Of the last routes that the worker was sent.
    told_revision: u64,
}

impl<'a> Connection<'a> {
    async fn serve(mut self, mut receiver: Receiver) -> Result<(), Error> {
        let mut pace = Pace::default();
        loop {
            let frame = self.next_frame(&mut receiver, &mut pace).await?;
            self.server.metrics.workers.count_received((frame::HEADER_BYTES + frame.body.len()) as u64);
            self.handle_frame(frame).await?;
            self.send_replies(None).await?;
        }
    }

    /// Waits for a frame, and sends replies meanwhile. Slow replies must not stop a frame that has room in the pool.
    async fn next_frame(&mut self, receiver: &mut Receiver, pace: &mut Pace) -> Result<Frame<'a>, Error> {
        let (server, id) = (self.server, self.id);
        let is_slow = || {
            for hosted in server.all_replicas() {
                hosted.drive(|replica, now| replica.handle_slow_frame(now, id));
            }
        };
        let frame = async {
            planted!(Bug::WaitsForSlowWorker, stall_all(receiver, id).await);
            server.buffers.receive(receiver, MAX_REQUEST_FRAME_BYTES, pace, is_slow).await
        };
        let sending = async {
            loop {
                self.replies.mailbox.filled().await;
                self.send_replies(None).await?;
            }
        };
        tokio::select! {
            biased;
            frame = frame => frame,
            failed = sending => failed,
        }
    }

    /// Requests are decoded one at a time, since a tiny one takes twenty times as much in memory.
    async fn handle_frame(&mut self, mut frame: Frame<'a>) -> Result<(), Error> {
        let (began, body) = (Instant::now(), frame.body.clone());
        let mut turn_began = began;
        for request in frame::read_messages::<Request>(&body)? {
            if turn_began.elapsed() >= LONGEST_TURN {
                tokio::task::yield_now().await;
                turn_began = Instant::now();
            }
            let mut request = request?;
            self.expand_ids(&mut request)?;
            planted!(Bug::WaitsForSlowWorker, note_request(self.id, &request));
            self.handle(request);
            if self.replies.is_full() {
                self.send_replies(Some(&mut frame)).await?;
            }
        }
        self.server.metrics.frame_seconds.observe(began.elapsed().as_secs_f64());
        Ok(())
    }

    /// If it is cancelled, the next call carries on where it stopped.
    async fn send_replies(&mut self, mut in_hand: Option<&mut Frame<'a>>) -> Result<(), Error> {
        let Self { server, sender, replies, sending_bytes, told_revision, .. } = self;
        loop {
            if *sending_bytes == 0 {
                let Some((mut frame, bytes)) = replies.mailbox.take_frame() else { return Ok(()) };
                if let Some(shard) =
                    frame.iter().find(|reply| reply.is_not_primary()).map(|reply| reply.shard)
                    && let Some(map) = server.map().filter(|map| map.revision > *told_revision)
                {
                    *told_revision = map.revision;
                    frame.push(Reply::new(shard, ReplyBody::Routes(map.routes().into())));
                }
                sender.queue(&frame)?;
                *sending_bytes = bytes;
                server.metrics.workers.count_sent(sender.queued_bytes());
            }
            server.buffers.flush(sender, || replies.unsent_bytes(), in_hand.as_deref_mut()).await?;
            replies.count_sent(std::mem::take(sending_bytes));
        }
    }

    /// Puts a request's ids in place of their short names, which the worker uses once it has been told that it may.
    fn expand_ids(&mut self, request: &mut Request) -> Result<(), Error> {
        if !request.body.is_compact() {
            return Ok(());
        }
        let expander = self.expander.get_or_insert_with(|| {
            let size = self.server.buffers.ring_size(self.server.workers.count());
            self.replies.post(Reply::new(request.shard, ReplyBody::Remembers { ids: size.ids() as u32 }));
            IdExpander::new(size)
        });
        Ok(expander.expand_request(&mut request.body)?)
    }

    fn handle(&self, request: Request) {
        let is_ours = request.cluster == self.server.identity.cluster;
        let (hosted, awaits_round) =
            (self.server.replica(request.shard).filter(|_| is_ours), request.body.awaits_round());
        let mut unhandled = Some(request);
        let input = |replica: &mut Replica, now| {
            unhandled.take().into_iter().for_each(|it| replica.handle_request(now, self.id, it));
        };
        match hosted {
            // The slowest host's frame completes the rounds of all of a server's shards at once.
            Some(hosted) if awaits_round => hosted.wake_with(input),
            Some(hosted) => _ = hosted.drive(input),
            None => {}
        }
        // A worker of another cluster has stale routes, and its own coordinator will set it right.
        if let Some(request) = unhandled {
            self.replies.post(request.refuse(Refusal::NotPrimary));
        }
    }
}
