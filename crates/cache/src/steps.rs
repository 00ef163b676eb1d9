//! Batches between their prefetch, their lookup and their update.
//!
//! A step pins its rows, so ids are hashed once for all three calls, and nothing that it needs is
//! evicted on the way. Callers may skip any of the calls, so the steps left waiting are bounded.

use std::collections::VecDeque;
use std::sync::Arc;

use embank_rows::{Batch, ShardId, Version, number};

use crate::directory::Slot;

number! {
    /// The call on whose behalf a read is made.
    CallId(u64)
}

number! {
    /// A read's place among those for its shard. It stays the same through retries.
    Ticket(u64)
}

/// The most steps that wait for their lookup, and the most that wait for their update.
const MAX_WAITING: usize = 64;
/// Evaluation looks up and never updates. Its steps are let go beyond this many of the largest batch.
const BATCHES_AWAITING_UPDATE: usize = 2;
const BATCHES_A_PERIOD: usize = 256;
/// How many of the largest batch may be in flight, and the fewest rows that may be.
const BATCHES_IN_FLIGHT: usize = 8;
const MIN_ROWS_IN_FLIGHT: usize = 1 << 14;
/// The slots to set aside, in batches, for steps under way and for pushes with their payload.
const BATCHES_RESERVED: usize = 4 + BATCHES_IN_FLIGHT * 3 / 2;

pub(crate) struct Step {
    pub id: CallId,
    pub batch: Arc<Batch>,
    /// One for each distinct row, pinned.
    pub slots: Vec<Slot>,
    /// The reads that have to be answered before its rows are worth looking at.
    pub awaited: Vec<(ShardId, Ticket)>,
    /// How many rows needed no read.
    pub hits: usize,
    /// Whether its rows have been asked for.
    pub is_requested: bool,
    /// Whether its rows have been found good to serve.
    pub is_served: bool,
    /// Whether its prefetch leaves the hot rows to the late read, which then has to follow.
    pub defers_hot_rows: bool,
    /// The meter's number of the step in which its rows were served.
    pub metered_as: Option<u64>,
    /// If other trainers' steps may come before its own: each row's version of the copy when it was served.
    pub served_at: Vec<Version>,
}

impl Step {
    pub fn new(id: CallId, batch: Arc<Batch>, slots: Vec<Slot>) -> Self {
        Self {
            id,
            batch,
            slots,
            awaited: Vec::new(),
            hits: 0,
            is_requested: false,
            is_served: false,
            defers_hot_rows: false,
            metered_as: None,
            served_at: Vec::new(),
        }
    }
}

/// The steps between their calls, oldest first.
#[derive(Default)]
pub(crate) struct Steps {
    pub prefetched: VecDeque<Step>,
    /// Those whose lookup has begun, and has not ended.
    pub pending: Vec<Step>,
    pub served: VecDeque<Step>,
    /// The most distinct rows that a batch has had lately.
    largest: usize,
    /// How many batches the current period has had, and the largest of them.
    period: (usize, usize),
    /// Whether the last lookup had rows that tolerate no delay, as the next then probably will.
    pub had_late_rows: bool,
    /// How many trainers take steps of their own. 0 counts as 1.
    pub trainers: usize,
    last_call: CallId,
}

impl Steps {
    pub fn next_call(&mut self) -> CallId {
        self.last_call = self.last_call.next();
        self.last_call
    }

    /// Removes the step of a pending lookup.
    pub fn take_pending(&mut self, id: CallId) -> Option<Step> {
        Some(self.pending.swap_remove(self.pending.iter().position(|step| step.id == id)?))
    }

    pub fn slots_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        let steps = self.prefetched.iter_mut().chain(&mut self.pending).chain(&mut self.served);
        steps.flat_map(|step| &mut step.slots)
    }

    pub fn max_rows_in_flight(&self) -> usize {
        (BATCHES_IN_FLIGHT * self.largest).max(MIN_ROWS_IN_FLIGHT)
    }

    /// The slots that the rows which only pass through may need.
    pub fn reserved_rows(&self) -> usize {
        BATCHES_RESERVED * self.largest
    }

    /// How many of so many `slots` are left for cached rows: at least half.
    pub fn cacheable_rows(&self, slots: usize) -> usize {
        slots - self.reserved_rows().min(slots / 2)
    }

    /// One huge batch, such as an evaluation's, is forgotten after a while. Small changes are not
    /// followed: each time that the cache's room grew and shrank, it would let a scan in.
    pub fn note_size(&mut self, batch: &Batch) {
        let (batches, largest) = &mut self.period;
        *batches += 1;
        *largest = batch.distinct().len().max(*largest);
        self.largest = self.largest.max(*largest);
        if *batches == BATCHES_A_PERIOD {
            if *largest < self.largest / 2 {
                self.largest = *largest;
            }
            self.period = (0, 0);
        }
    }

    /// Removes a step that has waited too long for its next call.
    pub fn take_abandoned(&mut self) -> Option<Step> {
        let served_rows: usize = self.served.iter().map(|step| step.slots.len()).sum();
        if self.prefetched.len() > MAX_WAITING {
            self.prefetched.pop_front()
        } else if self.served.len() > MAX_WAITING || served_rows > self.max_served_rows() {
            self.served.pop_front()
        } else {
            None
        }
    }

    /// Leaves room for a model that looks one table up many times, in small batches, for one update.
    fn max_served_rows(&self) -> usize {
        (BATCHES_AWAITING_UPDATE * self.trainers.max(1) * self.largest)
            .max((MAX_WAITING * self.largest).min(1 << 15))
    }
}

/// Removes the oldest step that has the same rows as `batch`.
pub(crate) fn take(steps: &mut VecDeque<Step>, batch: &Arc<Batch>) -> Option<Step> {
    let is_same = |step: &Step| Arc::ptr_eq(&step.batch, batch) || step.batch.distinct() == batch.distinct();
    steps.remove(steps.iter().position(is_same)?)
}
