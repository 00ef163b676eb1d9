//! Gives memory back on a thread of its own.
//!
//! The kernel takes seconds to free gigabytes, and whoever drops a table holds its shard's lock.

use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};

/// Less than this is freed in about a millisecond.
const MIN_BYTES: u64 = 8 << 20;

/// It holds only memory that was in use a moment ago, and freeing is much faster than filling.
static QUEUE: LazyLock<Sender<Box<dyn Send>>> = LazyLock::new(|| {
    let (queue, queued) = channel();
    let _ = std::thread::Builder::new().name("free-pages".into()).spawn(|| queued.into_iter().for_each(drop));
    queue
});

/// Drops `value`, which takes so many `bytes`, without making the caller wait if that is a lot.
pub fn drop_in_background(value: impl Send + 'static, bytes: u64) {
    if bytes >= MIN_BYTES {
        // If no thread was to be had, the value is dropped here instead.
        let _ = QUEUE.send(Box::new(value));
    }
}
