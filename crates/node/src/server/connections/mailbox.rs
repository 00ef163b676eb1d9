//! Messages on their way from a replica, under its lock, to the task that owns a connection.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A frame takes as many messages as fit in this many bytes. A larger one goes alone, since it may fill a frame.
pub(super) const FRAME_BYTES: usize = 4 << 20;
/// A queue that a burst has stretched shrinks back to this many messages.
const KEPT_MESSAGES: usize = 128;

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
        let bytes = bytes + size_of::<(T, usize)>();
        contents.messages.push_back((message, bytes));
        contents.bytes += bytes;
        drop(contents);
        self.notify.notify_one();
    }

    pub fn bytes(&self) -> usize {
        self.contents.lock().bytes
    }

    /// Returns once there is a message.
    pub async fn filled(&self) {
        while self.contents.lock().messages.is_empty() {
            self.notify.notified().await;
        }
    }

    /// The oldest messages, as many as make a frame, if there are any, and the bytes that they counted for.
    pub fn take_frame(&self) -> Option<(Vec<T>, usize)> {
        let mut contents = self.contents.lock();
        let (mut frame, mut taken) = (Vec::new(), 0);
        while let Some((message, bytes)) =
            contents.messages.pop_front_if(|(_, bytes)| taken == 0 || taken + *bytes <= FRAME_BYTES)
        {
            frame.push(message);
            taken += bytes;
        }
        contents.bytes -= taken;
        if contents.messages.is_empty() {
            contents.messages.shrink_to(KEPT_MESSAGES);
        }
        (taken > 0).then_some((frame, taken))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_message_shares_its_frame_with_nothing() {
        let mailbox = Mailbox::new();
        for (message, bytes) in [('a', 1 << 20), ('b', 2 << 20), ('c', 61 << 20), ('d', 0)] {
            mailbox.post(message, bytes);
        }
        let frames = std::iter::from_fn(|| mailbox.take_frame()).map(|(frame, _)| String::from_iter(frame));
        assert_eq!(Vec::from_iter(frames), ["ab", "c", "d"]);
    }
}
