//! Messages on their way from a replica, under its lock, to the task that owns a connection.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A frame takes messages until it has this many bytes. With the largest message it is still within the limit.
const FRAME_BYTES: usize = 4 << 20;
/// Counted for every message, so that tiny ones are bounded too.
const OVERHEAD_BYTES: usize = 128;

/// Posting never waits, so each kind of poster has its own way of bounding [`Mailbox::bytes`].
pub(super) struct Mailbox<T> {
    contents: Mutex<Contents<T>>,
    notify: Notify,
}

struct Contents<T> {
    messages: VecDeque<(T, usize)>,
    bytes: usize,
}

impl<T> Mailbox<T> {
    pub fn new() -> Self {
        Self { contents: Mutex::new(Contents { messages: VecDeque::new(), bytes: 0 }), notify: Notify::new() }
    }

    /// Adds a message, and wakes whoever waits in [`Self::filled`].
    pub fn post(&self, message: T, bytes: usize) {
        let mut contents = self.contents.lock();
        contents.messages.push_back((message, bytes + OVERHEAD_BYTES));
        contents.bytes += bytes + OVERHEAD_BYTES;
        drop(contents);
        self.notify.notify_one();
    }

    pub fn bytes(&self) -> usize {
        self.contents.lock().bytes
    }

    pub fn fills_a_frame(&self) -> bool {
        self.bytes() >= FRAME_BYTES
    }

    /// Returns once there is a message.
    pub async fn filled(&self) {
        self.holds(1).await;
    }

    /// Returns once there are `count` messages.
    pub async fn holds(&self, count: usize) {
        while self.contents.lock().messages.len() < count {
            self.notify.notified().await;
        }
    }

    /// The oldest messages, as many as make a frame, if there are any.
    pub fn take_frame(&self) -> Option<Vec<T>> {
        let mut contents = self.contents.lock();
        let (mut frame, mut taken) = (Vec::new(), 0);
        while let Some((message, bytes)) = contents.messages.pop_front_if(|_| taken < FRAME_BYTES) {
            frame.push(message);
            taken += bytes;
        }
        contents.bytes -= taken;
        (taken > 0).then_some(frame)
    }
}
