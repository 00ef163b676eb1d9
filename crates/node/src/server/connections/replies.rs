//! Replies on their way to workers: a queue for each connection, all of them counted in the server's buffers.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use embank_replica::ConnectionId;
use embank_wire::{Gatherer, Reply};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::buffers::{Buffers, SMALL_BYTES};
use super::mailbox::FRAME_BYTES;

/// Where replicas leave their replies, for each open connection.
pub(in crate::server) struct ReplyQueues {
    buffers: Arc<Buffers>,
    open: RwLock<HashMap<ConnectionId, Arc<ReplyQueue>>>,
    last_id: AtomicU64,
}

/// One connection's replies.
pub(in crate::server) struct ReplyQueue {
    pub gatherer: Mutex<Gatherer>,
    /// Notified when its replies fall due.
    notify: Notify,
    buffers: Arc<Buffers>,
    /// The replies that are being made, are being gathered or are being written.
    unsent_bytes: AtomicUsize,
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
        let id = ConnectionId(self.last_id.fetch_add(1, Relaxed));
        let (gatherer, notify, unsent_bytes) = Default::default();
        let queue = ReplyQueue { gatherer, notify, buffers: self.buffers.clone(), unsent_bytes };
        Some((id, open.entry(id).or_insert(Arc::new(queue)).clone()))
    }

    pub fn close(&self, id: ConnectionId) {
        self.open.write().remove(&id);
    }

    /// Sets room aside for a reply of `bytes`, if its worker is taking its replies and the pool allows.
    pub fn reserve(&self, to: ConnectionId, bytes: usize) -> Option<Reservation> {
        let queue = self.open.read().get(&to)?.clone();
        let unsent = queue.unsent_bytes.load(Relaxed);
        let has_room =
            unsent + bytes <= SMALL_BYTES || (unsent < FRAME_BYTES && self.buffers.has_room_for_replies());
        if !has_room && unsent < FRAME_BYTES {
            self.buffers.note_reply_waiting();
        }
        has_room.then(|| {
            queue.count_unsent(bytes);
            Reservation(queue, bytes)
        })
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

    /// Returns once there are replies to send.
    pub async fn due(&self) {
        while !self.gatherer.lock().is_due() {
            self.notify.notified().await;
        }
    }

    /// Whether the replies so far must be written before the connection's next request is taken.
    pub fn is_full(&self) -> bool {
        self.gatherer.lock().bytes()
            >= if self.buffers.has_room_for_replies() { FRAME_BYTES } else { SMALL_BYTES }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes.load(Relaxed)
    }

    pub fn count_sent(&self, bytes: usize) {
        self.unsent_bytes.fetch_sub(bytes, Relaxed);
        self.buffers.remove_replies(bytes);
    }

    fn count_unsent(&self, bytes: usize) {
        self.buffers.add_replies(bytes);
        self.unsent_bytes.fetch_add(bytes, Relaxed);
    }
}

impl Drop for ReplyQueue {
    fn drop(&mut self) {
        self.buffers.remove_replies(*self.unsent_bytes.get_mut());
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.count_sent(self.1);
    }
}
