//! The part of a disk's reserve that is for work which gives room back. Replicas take turns with it, so that one of them
//! finishes, where several could each stop halfway.
//!
//! Flushes and compactions may use three quarters of the reserve, and need room for about two extents for each shard.
//! With less they wait. Most of the last quarter is for work that fits in it whole: deleting the extents of rows that
//! have gone, compacting one, or ending a flush.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

/// The replicas on one disk have clones of one.
#[derive(Clone, Debug, Default)]
pub struct SharedReserve {
    is_taken: Arc<AtomicBool>,
}

/// One replica's use of the reserve, until it is dropped.
pub(super) struct Turn(SharedReserve);

impl SharedReserve {
    pub(super) fn take_turn(&self) -> Option<Turn> {
        (!self.is_taken.swap(true, Acquire)).then(|| Turn(self.clone()))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.is_taken.store(false, Release);
    }
}
