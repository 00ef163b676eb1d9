//! Replies on their way to workers: a queue for each connection, all of them counted in the server's buffers.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use embank_replica::ConnectionId;
use embank_wire::{Author, Gatherer, Reply};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::buffers::{Buffers, STALL_TIMEOUT};
use super::mailbox::FRAME_BYTES;
use super::standing::{Rank, Trial};

/// Little is risked on a reply if the pool has room for so many like it.
const MANY_REPLIES: usize = 64;

/// Where replicas leave their replies, for each open connection.
pub(in crate::server) struct ReplyQueues {
    buffers: Arc<Buffers>,
    open: RwLock<HashMap<ConnectionId, Arc<ReplyQueue>>>,
    last_id: AtomicU64,
}

/// One connection's replies.
pub(in crate::server) struct ReplyQueue {
    pub gatherer: Mutex<Gatherer>,
    /// Notified when its replies fall due, or its trial begins.
    notify: Notify,
    buffers: Arc<Buffers>,
    /// The replies that are being made, are being gathered or are being written.
    unsent_bytes: AtomicUsize,
    reader: Mutex<Reader>,
}

/// What a connection's [`Rank`] follows from.
#[derive(Default)]
struct Reader {
    job: Author,
    /// The largest frame that it has taken in time, since it last failed to.
    quick_bytes: usize,
    trial: Trial,
    /// How much of the unsent replies counts for each rank.
    ranked_bytes: [usize; 3],
}

/// Room for a reply that a replica is about to make. It is given back once the reply is in its queue.
pub(in crate::server) struct Reservation(Arc<ReplyQueue>, usize);

impl ReplyQueues {
    pub fn new(buffers: Arc<Buffers>) -> Self {
        Self { buffers, open: RwLock::default(), last_id: 0.into() }
    }

    /// Makes the queue of a new connection, unless the server has as many as it can take.
    pub fn open(&self) -> Option<(ConnectionId, Arc<ReplyQueue>)> {
        let mut open = self.open.write();
        if open.len() >= self.buffers.max_connections {
            return None;
        }
        self.buffers.note_connections(open.len() + 1);
        let id = ConnectionId(self.last_id.fetch_add(1, Relaxed));
        let (gatherer, notify, unsent_bytes, reader) = Default::default();
        let queue = ReplyQueue { gatherer, notify, buffers: self.buffers.clone(), unsent_bytes, reader };
        Some((id, open.entry(id).or_insert(Arc::new(queue)).clone()))
    }

    pub fn close(&self, id: ConnectionId) {
        let mut open = self.open.write();
        open.remove(&id);
        self.buffers.note_connections(open.len());
    }

    /// Sets room aside for a reply of `bytes`, if its worker is taking its replies and the pool allows.
    pub fn reserve(&self, to: ConnectionId, bytes: usize) -> Option<Reservation> {
        let queue = self.open.read().get(&to)?.clone();
        let unsent = queue.unsent_bytes.load(Relaxed);
        if unsent + bytes <= self.buffers.small_bytes() {
            queue.count_unsent(bytes);
        } else if unsent >= FRAME_BYTES || !queue.take_room(bytes) {
            return None;
        }
        Some(Reservation(queue, bytes))
    }

    pub fn post(&self, to: ConnectionId, reply: Reply) {
        if let Some(queue) = self.open.read().get(&to) {
            queue.post(reply);
        }
    }

    pub fn count(&self) -> usize {
        self.open.read().len()
    }
}

impl ReplyQueue {
    pub fn post(&self, reply: Reply) {
        self.count_unsent(Gatherer::bytes_of(&reply));
        let mut gatherer = self.gatherer.lock();
        let was_due = gatherer.is_due();
        gatherer.post(reply);
        if !was_due && gatherer.is_due() {
            drop(gatherer);
            self.notify.notify_one();
        }
    }

    /// Returns once there are replies or filler to send.
    pub async fn due(&self) {
        while !self.gatherer.lock().is_due() && self.trial_deadline().is_none() {
            self.notify.notified().await;
        }
    }

    /// Whether the replies so far must be written before the connection's next request is taken.
    pub fn is_full(&self) -> bool {
        self.gatherer.lock().bytes()
            >= if self.buffers.has_room_for_replies() { FRAME_BYTES } else { self.buffers.small_bytes() }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes.load(Relaxed)
    }

    pub fn count_sent(&self, bytes: usize) {
        self.unsent_bytes.fetch_sub(bytes, Relaxed);
        self.buffers.remove_replies(bytes);
        self.give_back_ranked_room();
    }

    pub fn note_job(&self, job: Author) {
        self.reader.lock().job = job;
    }

    /// Notes how long the reader `took` for a frame of so many `bytes`.
    pub fn note_frame(&self, bytes: usize, took: Duration) {
        let mut reader = self.reader.lock();
        reader.quick_bytes = if took < STALL_TIMEOUT { reader.quick_bytes.max(bytes) } else { 0 };
    }

    /// When its trial ends, if one is under way.
    pub fn trial_deadline(&self) -> Option<Instant> {
        if let Trial::UnderWay { deadline, .. } = self.reader.lock().trial { Some(deadline) } else { None }
    }

    /// Notes that the reader has taken so many `bytes` of filler, or has stopped at the deadline.
    pub fn note_filler(&self, bytes: usize) {
        let mut reader = self.reader.lock();
        let Trial::UnderWay { goal_bytes, sent_bytes, deadline } = reader.trial else { return };
        let sent_bytes = sent_bytes + bytes;
        reader.trial = if Instant::now() >= deadline {
            Trial::Failed
        } else if sent_bytes >= goal_bytes {
            reader.quick_bytes = reader.quick_bytes.max(sent_bytes);
            Trial::NotNeeded
        } else {
            Trial::UnderWay { goal_bytes, sent_bytes, deadline }
        };
    }

    /// Notes that the connection has ended over a frame that its reader did not take in time.
    pub fn note_slow_end(&self) {
        let job = self.reader.lock().job;
        self.buffers.standings.lock().note_slow(job, Instant::now());
    }

    /// Counts a reply as unsent if the pool has room for it, and says whether it has.
    fn take_room(&self, bytes: usize) -> bool {
        let (mut reader, buffers, now) = (self.reader.lock(), &self.buffers, Instant::now());
        let mut standings = buffers.standings.lock();
        let is_large = bytes > buffers.pool_bytes / MANY_REPLIES;
        let rank = match (standings.is_slow(reader.job, now), is_large) {
            _ if bytes <= 2 * reader.quick_bytes => Rank::Quick,
            (false, false) => Rank::Quick,
            (false, true) | (true, false) => Rank::Untried,
            (true, true) => Rank::Slow,
        };
        standings.note_asking(rank, now);
        let has_room = buffers.has_room_for_replies() && !standings.gives_way(rank, buffers.pool_bytes, now);
        if has_room {
            self.count_unsent(bytes);
            reader.ranked_bytes[rank as usize] += bytes;
            standings.bytes[rank as usize] += bytes;
        } else if rank != Rank::Slow {
            buffers.note_reply_waiting();
            if rank == Rank::Untried && reader.trial == Trial::NotNeeded && buffers.has_slow_replies() {
                let (goal_bytes, deadline) = (bytes.div_ceil(2), now + STALL_TIMEOUT);
                reader.trial = Trial::UnderWay { goal_bytes, sent_bytes: 0, deadline };
                self.notify.notify_one();
            }
        }
        has_room
    }

    /// Leaves no more counted for the ranks than is unsent.
    fn give_back_ranked_room(&self) {
        let mut reader = self.reader.lock();
        let mut unsent = self.unsent_bytes();
        for (rank, held) in reader.ranked_bytes.iter_mut().enumerate() {
            if *held > unsent {
                self.buffers.standings.lock().bytes[rank] -= std::mem::replace(held, unsent) - unsent;
            }
            unsent -= *held;
        }
    }

    fn count_unsent(&self, bytes: usize) {
        self.buffers.add_replies(bytes);
        self.unsent_bytes.fetch_add(bytes, Relaxed);
    }
}

impl Drop for ReplyQueue {
    fn drop(&mut self) {
        self.count_sent(self.unsent_bytes());
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.count_sent(self.1);
    }
}
