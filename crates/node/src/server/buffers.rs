//! The memory that requests and replies take on their way through a server, bounded for all callers together.
//!
//! A large frame is read only once the pool for requests has room for it, and a large read is answered only
//! while the pool for replies has room. Small ones never wait, so each connection may hold a little by itself,
//! and the number of connections is bounded too. A caller that stalls while a pool is full is disconnected,
//! which costs it only a retry.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ::bytes::Bytes;
use embank_link::{Error, Receiver, Sender};
use embank_wire::MAX_ROWS_BYTES;
use embank_wire::RingSize;
use embank_wire::frame::MAX_BODY_BYTES;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// Each pool has this fraction of the memory budget, and at least enough for the largest frame.
const POOL_SHARE: u64 = 128;
/// Connections are limited to as many as could take this fraction of it. Most take far less.
const CONNECTIONS_SHARE: u64 = 16;
/// What a connection may hold in each direction without asking a pool.
pub(super) const SMALL_BYTES: usize = 64 << 10;
/// About the most that a connection takes outside the pools.
const CONNECTION_BYTES: u64 = 256 << 10;
/// However small its budget, a server takes a job of a thousand workers, each of which is reconnecting.
const MIN_CONNECTIONS: usize = 2048;
/// How long a caller may move no bytes at all while a pool is full.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection is slow when it has spent this much more time within frames than between them.
const SLOW_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Buffers {
    pub pool_bytes: usize,
    pub max_connections: usize,
    /// One permit for each byte.
    requests: Semaphore,
    reply_bytes: AtomicUsize,
}

/// A frame's body, which takes up room in the pool until this is dropped.
pub(super) struct Frame<'a> {
    pub body: Bytes,
    _room: Option<SemaphorePermit<'a>>,
}

/// Tells a connection whose link is full. Its requests may be in one long frame, or behind many short ones.
#[derive(Default)]
pub(super) struct Pace {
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
        let max_connections =
            ((memory_budget_bytes / CONNECTIONS_SHARE / CONNECTION_BYTES) as usize).max(MIN_CONNECTIONS);
        Self { pool_bytes, max_connections, requests: Semaphore::new(pool_bytes), reply_bytes: 0.into() }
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
        if bytes <= SMALL_BYTES {
            let body = receiver.receive_body(limit).await?;
            note_progress();
            return Ok(Frame { body, _room: None });
        }
        let room = self.requests.acquire_many(bytes as u32).await.expect("the pool is never closed");
        loop {
            let before = receiver.bytes_received();
            match timeout(STALL_TIMEOUT, receiver.receive_body(limit)).await {
                Ok(body) => {
                    note_progress();
                    receiver.release_buffer();
                    return Ok(Frame { body: body?, _room: Some(room) });
                }
                Err(_) if receiver.bytes_received() == before => self.check_stall(true)?,
                Err(_) => _ = note_progress(),
            }
        }
    }

    /// Writes what is queued, unless the caller stops reading while a pool is full.
    pub async fn flush(&self, sender: &mut Sender) -> Result<(), Error> {
        loop {
            let before = sender.queued_bytes();
            match timeout(STALL_TIMEOUT, sender.flush()).await {
                Ok(flushed) => return flushed,
                Err(_) => self.check_stall(sender.queued_bytes() == before)?,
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

    fn check_stall(&self, has_stalled: bool) -> Result<(), Error> {
        // A frame that waits for room takes all that is left meanwhile.
        if has_stalled && (self.requests.available_permits() == 0 || !self.has_room_for_replies()) {
            tracing::warn!("disconnected a caller that had stalled while the server's buffers were full");
            return Err(Error::Closed);
        }
        Ok(())
    }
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
    fn short_frames_without_a_pause_are_as_slow_as_one_long_frame() {
        assert_eq!(times_slow(120, 500, 0), 6);
        assert_eq!(times_slow(10_000, 400, 500), 0);
    }
}
