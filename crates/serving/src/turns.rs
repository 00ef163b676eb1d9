//! A lock at which lookups and a long change take turns.
//!
//! The standard lock alone lets the change back in before a lookup has woken up. That of `parking_lot` is fair only to
//! those who sleep, and a lookup first yields its processor several times, which took up to 20 ms.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_micros(20);
const BROKEN: &str = "a change of the rows has panicked";

pub(crate) struct Turns<T> {
    lock: RwLock<T>,
    waiting_readers: AtomicU32,
}

impl<T> Turns<T> {
    pub fn new(value: T) -> Self {
        Self { lock: RwLock::new(value), waiting_readers: AtomicU32::new(0) }
    }

    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.lock.try_read().unwrap_or_else(|_| {
            self.waiting_readers.fetch_add(1, SeqCst);
            let guard = self.lock.read();
            self.waiting_readers.fetch_sub(1, SeqCst);
            guard.expect(BROKEN)
        })
    }

    /// Those who waited for the last turn go first.
    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        offer_processor();
        while self.waiting_readers.load(SeqCst) > 0 {
            std::thread::sleep(POLL_INTERVAL);
        }
        self.lock.write().expect(BROKEN)
    }
}

/// A kernel may wake a lookup's thread on this one's core although others are idle, and let it wait there for milliseconds.
///
/// The next offer comes only after as long as this one took, so a busy reader still gets through its versions.
fn offer_processor() {
    thread_local!(static DUE: Cell<Option<Instant>> = const { Cell::new(None) });
    let began = Instant::now();
    if DUE.get() <= Some(began) {
        std::thread::yield_now();
        DUE.set(Some(began + 2 * began.elapsed()));
    }
}
