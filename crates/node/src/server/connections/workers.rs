//! A worker's connection: frames of requests in, frames of replies out.
//!
//! No more requests are taken while replies cannot be sent. That bounds what a worker that has stopped
//! reading can cost, and holds up nobody else.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::{Duration, Instant};

use embank_link::{Error, Link, Receiver, Sender};
use embank_planted::planted;
use embank_replica::{ConnectionId, Replica};
use embank_wire::{
    Denial, Gatherer, MAX_REQUEST_FRAME_BYTES, Refusal, Reply, ReplyBody, Request, RequestBody, Requests,
    ServerEnd, frame,
};
use tokio::time::{Sleep, sleep, timeout_at};

use super::buffers::{Frame, Pace, STALL_TIMEOUT};
use super::mailbox::FRAME_BYTES;
use super::replies::ReplyQueue;
use crate::connection_slots::ConnectionSlot;
use crate::guard::Guard;
use crate::planted_bugs::{note_request, stall_all};
use crate::server::Server;

/// How long one frame may keep its thread, which also has other connections' handshakes and heartbeats to see to.
const LONGEST_TURN: Duration = Duration::from_millis(5);

pub(super) async fn serve_connection(
    server: &Server,
    Link { sender, receiver, permit, .. }: Link,
    slot: &ConnectionSlot,
) -> Result<(), Error> {
    let Some((id, replies)) = server.workers.open() else {
        server.metrics.count_refused_connection(server.open_files);
        return Err(Error::Closed);
    };
    let connection = Connection {
        server,
        id,
        guard: Guard::new(permit),
        sender,
        end: ServerEnd::default(),
        replies,
        sending_bytes: 0,
        sending_since: Instant::now(),
        told_revision: 0,
    };
    let ended = slot.while_held(connection.serve(receiver)).await.unwrap_or(Err(Error::Closed));
    server.workers.close(id);
    for hosted in server.all_replicas() {
        hosted.drive(|replica, now| replica.handle_disconnect(now, id));
    }
    ended
}

struct Connection<'a> {
    server: &'a Server,
    id: ConnectionId,
    guard: Guard,
    sender: Sender,
    end: ServerEnd,
    replies: Arc<ReplyQueue>,
    /// What the replies in `sender` count for in their queue.
    sending_bytes: usize,
    sending_since: Instant,
    /// The revision of the last routes that the worker was sent.
    told_revision: u64,
}

impl<'a> Connection<'a> {
    async fn serve(mut self, mut receiver: Receiver) -> Result<(), Error> {
        let (mut pace, mut tick) = (Pace::default(), pin!(sleep(Duration::ZERO)));
        loop {
            let frame = self.next_frame(&mut receiver, &mut pace, tick.as_mut()).await?;
            self.server.metrics.workers.count_received((frame::HEADER_BYTES + frame.body.len()) as u64);
            // Putting a timer off is cheap, and in a steady job it then never fires.
            if !self.replies.gatherer.lock().needs_ticks() {
                tick.as_mut().reset(tokio::time::Instant::now() + Gatherer::TICK);
            }
            self.handle_frame(frame).await?;
            self.send_replies(None).await?;
        }
    }

    /// Waits for a frame, and sends replies meanwhile. Slow replies must not stop a frame that has room in the pool.
    async fn next_frame(
        &mut self,
        receiver: &mut Receiver,
        pace: &mut Pace,
        mut tick: Pin<&mut Sleep>,
    ) -> Result<Frame<'a>, Error> {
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
                let needs_ticks = self.replies.gatherer.lock().needs_ticks();
                tokio::select! {
                    biased;
                    () = self.replies.due() => {}
                    () = &mut tick, if needs_ticks => {
                        self.replies.gatherer.lock().handle_tick();
                        tick.as_mut().reset(tokio::time::Instant::now() + Gatherer::TICK);
                    }
                }
                self.send_replies(None).await?;
            }
        };
        tokio::select! {
            biased;
            frame = frame => frame,
            failed = sending => failed,
        }
    }

    async fn handle_frame(&mut self, mut frame: Frame<'a>) -> Result<(), Error> {
        let (began, body) = (Instant::now(), frame.body.clone());
        let (mut turn_began, mut requests) = (began, Requests::new(&body)?);
        self.guard.follow(|| self.server.map());
        while let Some(mut request) = self.end.next(&mut requests)? {
            if turn_began.elapsed() >= LONGEST_TURN {
                tokio::task::yield_now().await;
                turn_began = Instant::now();
            }
            if !self.end.remembers() && request.body.is_compact() {
                self.end.remember(self.server.buffers.ring_size(self.server.workers.count()));
            }
            let verdict = self.guard.admit_request(&mut request);
            self.replies.gatherer.lock().expect(&request);
            planted!(Bug::WaitsForSlowWorker, note_request(self.id, &request));
            self.handle(request, verdict);
            if self.replies.is_full() {
                self.send_replies(Some(&mut frame)).await?;
            }
        }
        self.replies.gatherer.lock().end_frame();
        self.server.metrics.frame_seconds.observe(began.elapsed().as_secs_f64());
        Ok(())
    }

    /// If it is cancelled, the next call carries on where it stopped.
    async fn send_replies(&mut self, mut in_hand: Option<&mut Frame<'a>>) -> Result<(), Error> {
        let Self { server, guard, sender, end, replies, sending_bytes, sending_since, told_revision, .. } =
            self;
        loop {
            if *sending_bytes == 0 {
                let mut frame = Vec::new();
                let bytes = replies.gatherer.lock().take_frame(FRAME_BYTES, &mut frame);
                if frame.is_empty() {
                    let Some(deadline) = replies.trial_deadline() else { return Ok(()) };
                    // A call that was cancelled may have left some.
                    if sender.queued_bytes() == 0 {
                        sender.outgoing().add_filler();
                        server.metrics.workers.count_sent(sender.queued_bytes());
                    }
                    let taken = timeout_at(deadline.into(), sender.flush()).await.ok().transpose()?;
                    replies.note_filler(taken.map_or(0, |()| frame::FILLER_BYTES));
                    continue;
                }
                if let Some(shard) =
                    frame.iter().find(|reply| reply.is_not_primary()).map(|reply| reply.shard)
                    && let Some(map) = server.map().filter(|map| map.revision > *told_revision)
                {
                    *told_revision = map.revision;
                    frame.push(Reply::new(shard, ReplyBody::Routes(map.routes().into())));
                }
                guard.present_replies(&mut frame);
                end.write(frame.into_iter(), sender.outgoing())?;
                (*sending_bytes, *sending_since) = (bytes, Instant::now());
                server.metrics.workers.count_sent(sender.queued_bytes());
            }
            let flushed =
                server.buffers.flush(sender, || replies.unsent_bytes(), in_hand.as_deref_mut()).await;
            let took = sending_since.elapsed();
            if flushed.is_err() && took >= STALL_TIMEOUT {
                replies.note_slow_end();
            }
            flushed?;
            replies.note_frame(*sending_bytes, took);
            replies.count_sent(std::mem::take(sending_bytes));
        }
    }

    fn handle(&self, request: Request, verdict: Result<(), Denial>) {
        if let Err(denial) = verdict {
            return self.replies.post(request.refuse(denial.into()));
        }
        if let RequestBody::Read(read) = &request.body {
            self.replies.note_job(read.author);
        }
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
