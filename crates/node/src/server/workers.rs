//! A worker's connection: frames of requests in, frames of replies out.
//!
//! No more requests are taken while replies cannot be sent. That bounds what a worker that has stopped
//! reading can cost, and holds up nobody else.

use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use embank_link::{Error, Link, Receiver, Sender};
use embank_planted::planted;
use embank_replica::{ConnectionId, Replica};
use embank_wire::{IdExpander, MAX_REQUEST_FRAME_BYTES, Refusal, Reply, ReplyBody, Request, frame};

use super::Server;
use super::buffers::{Frame, Pace};
use super::replies::ReplyQueue;
use crate::planted_bugs::{note_request, stall_all};
use crate::seats::Seat;

pub(super) async fn serve_connection(
    server: &Server,
    Link { sender, receiver, .. }: Link,
    seat: &Seat,
) -> Result<(), Error> {
    let Some((id, replies)) = server.workers.open() else {
        server.metrics.count_refused_connection(server.open_files);
        return Err(Error::Closed);
    };
    let connection = Connection { server, id, sender, replies, expander: None };
    let ended = seat.while_held(connection.serve(receiver)).await.unwrap_or(Err(Error::Closed));
    server.workers.close(id);
    for hosted in server.all_replicas() {
        hosted.drive(|replica, _| replica.handle_disconnect(id));
    }
    ended
}

struct Connection<'a> {
    server: &'a Server,
    id: ConnectionId,
    sender: Sender,
    replies: Arc<ReplyQueue>,
    /// Made at the first compact request.
    expander: Option<IdExpander>,
}

impl<'a> Connection<'a> {
    async fn serve(mut self, mut receiver: Receiver) -> Result<(), Error> {
        let mut pace = Pace::default();
        loop {
            let frame = self.next_frame(&mut receiver, &mut pace).await?;
            self.server.metrics.workers.count_received((frame::HEADER_BYTES + frame.body.len()) as u64);
            self.handle_frame(frame).await?;
            send_replies(self.server, &self.replies, &mut self.sender).await?;
        }
    }

    /// Waits for a frame, and sends replies meanwhile.
    async fn next_frame(&mut self, receiver: &mut Receiver, pace: &mut Pace) -> Result<Frame<'a>, Error> {
        let (server, id) = (self.server, self.id);
        let is_slow = || {
            for hosted in server.all_replicas() {
                hosted.drive(|replica, now| replica.handle_slow_frame(now, id));
            }
        };
        let mut frame = pin!(async {
            planted!(Bug::WaitsForSlowWorker, stall_all(receiver, self.id).await);
            server.buffers.receive(receiver, MAX_REQUEST_FRAME_BYTES, pace, is_slow).await
        });
        loop {
            tokio::select! {
                biased;
                frame = &mut frame => return frame,
                () = self.replies.mailbox.filled() => {}
            }
            send_replies(self.server, &self.replies, &mut self.sender).await?;
        }
    }

    /// Requests are decoded one at a time, since a tiny one takes twenty times as much in memory.
    async fn handle_frame(&mut self, frame: Frame<'_>) -> Result<(), Error> {
        let began = Instant::now();
        for request in frame::read_messages::<Request>(&frame.body)? {
            let mut request = request?;
            self.expand_ids(&mut request)?;
            planted!(Bug::WaitsForSlowWorker, note_request(self.id, &request));
            self.handle(request);
            if self.replies.is_full() {
                send_replies(self.server, &self.replies, &mut self.sender).await?;
            }
        }
        self.server.metrics.frame_seconds.observe(began.elapsed().as_secs_f64());
        Ok(())
    }

    /// Puts a request's ids in place of their short names, which the worker uses once it has been told that it may.
    fn expand_ids(&mut self, request: &mut Request) -> Result<(), Error> {
        if !request.body.is_compact() {
            return Ok(());
        }
        let expander = self.expander.get_or_insert_with(|| {
            let size = self.server.buffers.ring_size(self.server.workers.count());
            self.replies
                .post(Reply { shard: request.shard, body: ReplyBody::Remembers { ids: size.ids() as u32 } });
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
