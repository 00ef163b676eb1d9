//! The memory that requests and replies take on their way through a server, bounded for all callers together.
//!
//! A large frame is read only once the pool for requests has room for it, and a large read is answered only
//! while the pool for replies has room. Small ones never wait, so each connection may hold a little by itself:
//! the less, the more connections there are. Their number is bounded too. A caller that stalls while a pool is full is disconnected,
//! which costs it only a retry.
//!
//! Callers often stall together, and those in line show it only once they have room. So if the line has not moved since
//! a stall began, all who were in it by then are disconnected too. Those that are running come back.
//!
//! Callers on slow links may hold room for minutes, so they get only half of each pool: its *slow lane*. A slow request
//! that does not fit there steps aside, with the bytes that have come so far, until it does.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use ::bytes::Bytes;
use embank_link::{Error, Receiver, Sender};
use embank_wire::frame::MAX_BODY_BYTES;
use embank_wire::{MAX_ROWS_BYTES, RingSize};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{sleep, timeout};

use super::standing::{Rank, Standings};

/// Each pool has this fraction of the memory budget, and at least enough for the largest frame.
const POOL_SHARE: u64 = 128;
/// There is room for as many connections as could take this fraction of it. Most take far less.
const CONNECTIONS_SHARE: u64 = 16;
/// What a connection may hold in each direction without asking a pool, while there is room for all.
const SMALL_BYTES: usize = 64 << 10;
/// About the most that a connection takes outside the pools.
const CONNECTION_BYTES: u64 = 256 << 10;
/// Even a small budget has room for so many.
const MIN_ROOMY_CONNECTIONS: usize = 2048;
/// However small its budget, a server takes 2,000 workers, each of which is reconnecting. Once shards have moved, a worker
/// has a connection for each thread of its cache, of which it has up to four by default.
const MIN_CONNECTIONS: usize = 16_384;
/// How long a caller may move no bytes at all while a pool is full.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a large frame's speed is judged. It is slow if its rest would take longer than [`STALL_TIMEOUT`].
const SPEED_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The sender of a frame that has stepped aside may only have paused. So it is tried again, ever more rarely.
const RETRY_GROWTH: u32 = 4;
/// A connection is slow when it has spent this much more time within frames than between them.
const SLOW_AFTER: Duration = Duration::from_secs(10);

pub(in crate::server) struct Buffers {
    pub pool_bytes: usize,
    pub max_connections: usize,
    /// More than these share the allowances of so many.
    roomy_connections: usize,
    /// What a connection may now hold in each direction without asking a pool.
    small_bytes: AtomicUsize,
    /// One permit for each byte.
    requests: Semaphore,
    /// Whoever holds these holds as many of `requests`, or is about to.
    slow_requests: Semaphore,
    /// For the beginnings of frames that have stepped aside. They hold nothing of `requests`, and are rare, so
    /// they count against the memory budget only while the kernel shows them.
    requests_aside: Semaphore,
    /// When a large frame last arrived whole.
    last_arrival: Mutex<Instant>,
    /// When the latest stall began that stopped the line.
    jam: watch::Sender<Instant>,
    reply_bytes: AtomicUsize,
    slow_replies: Semaphore,
    pub(super) standings: Mutex<Standings>,
    /// A reply has found no room since a caller was last disconnected to make some.
    is_reply_waiting: AtomicBool,
}

/// A frame's body, which takes up room in the pool until this is dropped.
pub(in crate::server) struct Frame<'a> {
    pub body: Bytes,
    room: Option<SemaphorePermit<'a>>,
    lane: Option<SemaphorePermit<'a>>,
}

/// Tells a connection whose link is full. Its requests may be in one long frame, or behind many short ones.
#[derive(Default)]
pub(in crate::server) struct Pace {
    lag: Duration,
}

impl Pace {
    fn note_idle(&mut self, time: Duration) {
        self.lag = self.lag.saturating_sub(time);
    }

    /// Returns true once for each [`SLOW_AFTER`].
    fn note_arriving(&mut self, time: Duration) -> bool {
        self.lag += time;
        let is_slow = self.lag >= SLOW_AFTER;
        if is_slow {
            self.lag = Duration::ZERO;
        }
        is_slow
    }
}

impl Buffers {
    pub fn new(memory_budget_bytes: u64) -> Self {
        let pool_bytes = ((memory_budget_bytes / POOL_SHARE) as usize).max(MAX_BODY_BYTES);
        let roomy_connections = ((memory_budget_bytes / CONNECTIONS_SHARE / CONNECTION_BYTES) as usize)
            .max(MIN_ROOMY_CONNECTIONS);
        Self {
            pool_bytes,
            max_connections: roomy_connections.max(MIN_CONNECTIONS),
            roomy_connections,
            small_bytes: SMALL_BYTES.into(),
            requests: Semaphore::new(pool_bytes),
            slow_requests: Semaphore::new(pool_bytes / 2),
            requests_aside: Semaphore::new(pool_bytes / 2),
            last_arrival: Instant::now().into(),
            jam: watch::Sender::new(Instant::now()),
            reply_bytes: 0.into(),
            slow_replies: Semaphore::new(pool_bytes / 2),
            standings: Mutex::default(),
            is_reply_waiting: false.into(),
        }
    }

    pub fn small_bytes(&self) -> usize {
        self.small_bytes.load(Relaxed)
    }

    /// Shares the allowances out among so many `connections`.
    pub fn note_connections(&self, connections: usize) {
        let roomy = self.roomy_connections;
        self.small_bytes.store(SMALL_BYTES * roomy / connections.max(roomy), Relaxed);
    }

    /// Reads the next frame, of at most `limit` bytes. Large frames take turns, in order of arrival.
    /// `is_slow` is called now and then while frames go on arriving without a pause.
    pub async fn receive(
        &self,
        receiver: &mut Receiver,
        limit: usize,
        pace: &mut Pace,
        is_slow: impl Fn(),
    ) -> Result<Frame<'_>, Error> {
        let mut last = Instant::now();
        let mut lap = || {
            let before = std::mem::replace(&mut last, Instant::now());
            last - before
        };
        let bytes = receiver.next_body_bytes(limit).await?;
        pace.note_idle(lap());
        let mut note_progress = || pace.note_arriving(lap()).then(&is_slow);
        if bytes <= self.small_bytes() {
            let body = receiver.receive_body(limit).await?;
            note_progress();
            return Ok(Frame { body, room: None, lane: None });
        }
        let mut room = self.wait_in_line(bytes).await?;
        let (mut lane, mut retry_after) = (None, SPEED_CHECK_INTERVAL);
        // It keeps its place in the line between tries.
        let mut turn_in_lane = pin!(take(&self.slow_requests, bytes.min(self.pool_bytes / 2)));
        let (mut began, mut last_moved) = (Instant::now(), Instant::now());
        loop {
            let before = receiver.bytes_received();
            if let Ok(body) = timeout(SPEED_CHECK_INTERVAL, receiver.receive_body(limit)).await {
                note_progress();
                receiver.release_buffer();
                *self.last_arrival.lock() = Instant::now();
                return Ok(Frame { body: body?, room: Some(room), lane });
            }
            let (moved, arrived) = (receiver.bytes_received() - before, receiver.bytes_in_hand().min(bytes));
            let is_overdue = began.elapsed() >= STALL_TIMEOUT;
            // What paused callers had left in the kernel's buffers still arrives at first.
            let is_still =
                moved == 0 && last_moved.max(*self.last_arrival.lock()).elapsed() >= STALL_TIMEOUT / 2;
            if is_still && is_overdue {
                self.jam.send_modify(|since| *since = last_moved.max(*since));
            }
            if moved > 0 {
                last_moved = Instant::now();
                note_progress();
            } else if last_moved.elapsed() >= STALL_TIMEOUT {
                let is_lane_full = lane.is_some() && self.slow_requests.available_permits() == 0;
                check_stall(is_lane_full || self.is_either_pool_full())?;
            }
            let checks_allowed = STALL_TIMEOUT.div_duration_f64(SPEED_CHECK_INTERVAL);
            if lane.is_some() || moved as f64 * checks_allowed > (bytes - arrived) as f64 {
                continue;
            }
            lane = timeout(Duration::ZERO, &mut turn_in_lane).await.ok();
            if lane.is_some() {
                continue;
            }
            let Ok(_aside) = self.requests_aside.try_acquire_many(arrived as u32) else {
                check_stall(is_overdue && self.are_requests_waiting())?;
                continue;
            };
            drop(room);
            receiver.release_buffer();
            retry_after = retry_after.saturating_mul(RETRY_GROWTH);
            let mut retry = pin!(sleep(retry_after));
            lane = loop {
                tokio::select! {
                    lane = &mut turn_in_lane => break Some(lane),
                    () = &mut retry => break None,
                    () = sleep(STALL_TIMEOUT) => note_progress().unwrap_or(()),
                }
            };
            room = take(&self.requests, bytes).await;
            (began, last_moved) = (Instant::now(), Instant::now());
        }
    }

    /// Takes room for a request, unless the line jams.
    async fn wait_in_line(&self, bytes: usize) -> Result<SemaphorePermit<'_>, Error> {
        let (joined, mut jam) = (Instant::now(), self.jam.subscribe());
        tokio::select! {
            biased;
            _ = jam.wait_for(|&began| began > joined) => Err(Error::Closed),
            room = take(&self.requests, bytes) => Ok(room),
        }
    }

    /// Writes what is queued, unless the caller reads so slowly that it keeps others from a pool. It has so many
    /// `unsent` bytes of replies, and `in_hand` is the frame that they are for, if that is still being handled.
    pub async fn flush<'a>(
        &'a self,
        sender: &mut Sender,
        unsent: impl Fn() -> usize,
        mut in_hand: Option<&mut Frame<'a>>,
    ) -> Result<(), Error> {
        let mut lane = None;
        loop {
            let before = sender.queued_bytes();
            if let Ok(flushed) = timeout(STALL_TIMEOUT, sender.flush()).await {
                return flushed;
            }
            check_stall(sender.queued_bytes() == before && self.is_either_pool_full())?;
            if lane.is_none() && unsent() > self.small_bytes() {
                lane = self.slow_replies.try_acquire_many(unsent().min(self.pool_bytes / 2) as u32).ok();
                let is_in_the_way = lane.is_none() && !self.has_room_for_untried();
                check_stall(is_in_the_way && self.is_reply_waiting.swap(false, Relaxed))?;
            }
            if let Some(Frame { room: Some(room), lane: lane @ None, .. }) = &mut in_hand {
                *lane = self.slow_requests.try_acquire_many(room.num_permits() as u32).ok();
                check_stall(lane.is_none() && self.are_requests_waiting())?;
            }
        }
    }

    /// The ring of ids that a connection may have, if it is one of so many `connections`.
    ///
    /// The nth oldest connection was one of at least n, so all the rings take no more than a pool: 1 + 1/2 + ..., with its
    /// first terms cut to the largest ring, stays under 8 for as many connections as a server takes.
    pub fn ring_size(&self, connections: usize) -> RingSize {
        RingSize::at_most(self.pool_bytes / 8 / size_of::<u64>() / connections.max(1))
    }

    pub fn has_room_for_replies(&self) -> bool {
        self.reply_bytes.load(Relaxed) < self.pool_bytes
    }

    pub fn has_slow_replies(&self) -> bool {
        self.slow_replies.available_permits() < self.pool_bytes / 2
    }

    pub fn note_reply_waiting(&self) {
        self.is_reply_waiting.store(true, Relaxed);
    }

    pub fn add_replies(&self, bytes: usize) {
        self.reply_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn remove_replies(&self, bytes: usize) {
        self.reply_bytes.fetch_sub(bytes, Relaxed);
    }

    /// What both pools hold.
    pub fn bytes(&self) -> usize {
        self.pool_bytes - self.requests.available_permits() + self.reply_bytes.load(Relaxed)
    }

    /// What both pools could still take. The last reply overshoots its pool, and is copied once while it is made.
    pub fn unused_bytes(&self) -> usize {
        (2 * self.pool_bytes + 2 * MAX_ROWS_BYTES).saturating_sub(self.bytes())
    }

    /// A frame that waits for room takes all that is left meanwhile.
    fn are_requests_waiting(&self) -> bool {
        self.requests.available_permits() == 0
    }

    fn is_either_pool_full(&self) -> bool {
        self.are_requests_waiting() || !self.has_room_for_untried()
    }

    fn has_room_for_untried(&self) -> bool {
        self.has_room_for_replies()
            && !self.standings.lock().gives_way(Rank::Untried, self.pool_bytes, Instant::now())
    }
}

async fn take(pool: &Semaphore, bytes: usize) -> SemaphorePermit<'_> {
    pool.acquire_many(bytes as u32).await.expect("a pool is never closed")
}

fn check_stall(is_in_the_way: bool) -> Result<(), Error> {
    if is_in_the_way {
        tracing::warn!(
            "disconnected a caller that had stalled, or was slow, while the server's buffers were full"
        );
        return Err(Error::Closed);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn times_slow(frames: usize, within_ms: u64, between_ms: u64) -> usize {
        let mut pace = Pace::default();
        let is_slow = |_: &usize| {
            pace.note_idle(Duration::from_millis(between_ms));
            pace.note_arriving(Duration::from_millis(within_ms))
        };
        (0..frames).filter(is_slow).count()
    }

    #[test]
    fn more_connections_than_the_budget_has_room_for_hold_no_more_in_all() {
        let buffers = Buffers::new(1 << 30);
        assert!(buffers.max_connections >= 2000 * 4 * 2);
        for connections in [1, 2048, 2049, 8000, buffers.max_connections, 100] {
            buffers.note_connections(connections);
            assert!(connections * buffers.small_bytes() <= 2048 * SMALL_BYTES);
            assert_eq!(buffers.small_bytes() == SMALL_BYTES, connections <= 2048);
        }
    }

    #[test]
    fn short_frames_without_a_pause_are_as_slow_as_one_long_frame() {
        assert_eq!(times_slow(120, 500, 0), 6);
        assert_eq!(times_slow(10_000, 400, 500), 0);
    }
}
