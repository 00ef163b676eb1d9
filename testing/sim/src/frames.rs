//! Takes all that workers and servers say to each other through the real ends of a connection.
//!
//! The network loses, repeats and delays whole frames, and chance cuts a burst into several. Real connections keep their
//! order or break, and short names rely on that. So a frame is decoded as it is sent, and travels as its segments.

use std::collections::BTreeMap;

use bytes::Bytes;
use embank_replica::ConnectionId;
use embank_wire::frame::{HEADER_BYTES, Outgoing};
use embank_wire::{Gatherer, HostEnd, Reply, Request, Requests, RingSize, ServerEnd, Time};
use rand::Rng;

use crate::env::{Env, Message};
use crate::hosts::{Host, worker_of};

/// So few that the ring wraps many times in a run.
const RING_IDS: usize = 64;
/// The chance that a frame ends after a segment although more are ready.
const CUT_SHARE: f64 = 0.2;

/// Both ends of each connection that its worker has not left.
#[derive(Default)]
pub(crate) struct Connections(BTreeMap<ConnectionId, (HostEnd, ServerEnd)>);

/// The replies that one server holds back.
#[derive(Default)]
pub(crate) struct Gatherers {
    open: BTreeMap<ConnectionId, Gatherer>,
    /// On the server's clock.
    pub next_tick: Option<Time>,
}

impl Connections {
    pub fn open(&mut self, via: ConnectionId) {
        self.0.insert(via, (HostEnd::new(RING_IDS), ServerEnd::default()));
    }

    pub fn close(&mut self, via: ConnectionId) {
        self.0.remove(&via);
    }

    fn check_requests(&mut self, via: ConnectionId, requests: &[Request]) {
        let ((host, server), mut out) = (self.0.get_mut(&via).expect("it is open"), Outgoing::default());
        assert_eq!(host.write(requests, &mut out), Ok(1));
        let body = body_of(&out);
        let mut frame = Requests::new(&body).expect("a host has written it");
        let arrived = Vec::from_iter(std::iter::from_fn(|| server.next(&mut frame).expect("it is sound")));
        assert!(arrived == requests, "garbled: {requests:?} arrive as {arrived:?}");
        if requests.iter().any(|request| request.body.is_compact()) {
            server.remember(RingSize::at_most(RING_IDS));
        }
    }

    fn check_replies(&mut self, via: ConnectionId, replies: &[Reply]) {
        let Some((host, server)) = self.0.get_mut(&via) else { return };
        let (mut out, mut arrived) = (Outgoing::default(), Vec::new());
        server.write(replies.iter().cloned(), &mut out).expect("it is small");
        host.read(&body_of(&out), &mut arrived).expect("a server has written it");
        assert!(arrived == replies, "garbled: {replies:?} arrive as {arrived:?}");
    }
}

impl Gatherers {
    /// Call it before the shards get the frame's `requests`.
    pub fn note_frame(&mut self, now: Time, via: ConnectionId, requests: &[Request]) {
        let gatherer = self.open.entry(via).or_default();
        requests.iter().for_each(|request| gatherer.expect(request));
        gatherer.end_frame();
        if gatherer.needs_ticks() {
            self.next_tick.get_or_insert(now + Gatherer::TICK);
        }
    }

    pub fn post(&mut self, via: ConnectionId, reply: Reply) {
        self.open.entry(via).or_default().post(reply);
    }

    /// Sends what is due at `now` on the `server`'s clock.
    pub fn send(&mut self, server: Host, now: Time, env: &mut Env) {
        let is_tick = self.next_tick.take_if(|at| *at <= now).is_some();
        self.open.retain(|&via, gatherer| {
            if is_tick {
                gatherer.handle_tick();
            }
            let mut replies = Vec::new();
            gatherer.take_frame(usize::MAX, &mut replies);
            for frame in cut(replies, env) {
                env.count("replies that shared a frame", frame.len() as u64 - 1);
                env.connections.check_replies(via, &frame);
                env.send(server, worker_of(via), Message::Replies(via, frame));
            }
            gatherer.needs_ticks()
        });
        if !self.open.is_empty() {
            self.next_tick.get_or_insert(now + Gatherer::TICK);
        }
    }
}

/// Sends a worker's `requests` to one `server`.
pub(crate) fn send_requests(via: ConnectionId, server: Host, requests: Vec<Request>, env: &mut Env) {
    for frame in cut(requests, env) {
        let shards = frame.chunk_by(|a, b| a.shard == b.shard).count();
        env.count("frames for several shards", (shards > 1).into());
        env.connections.check_requests(via, &frame);
        env.send(worker_of(via), server, Message::Requests(via, frame));
    }
}

fn cut<T>(mut segments: Vec<T>, env: &mut Env) -> Vec<Vec<T>> {
    let mut frames = Vec::new();
    while !segments.is_empty() {
        let count = (1..segments.len()).find(|_| env.rng.random_bool(CUT_SHARE)).unwrap_or(segments.len());
        frames.push(segments.drain(..count).collect());
    }
    frames
}

fn body_of(out: &Outgoing) -> Bytes {
    Bytes::from(Vec::from_iter(out.parts()).concat()).slice(HEADER_BYTES..)
}
