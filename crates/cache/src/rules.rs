//! The worker's half of the trade between model quality and traffic.
//!
//! The shard's half is [`embank_rows::Budgets`]. Nothing here can break a promise: the bounds are
//! enforced elsewhere, whatever these rules say.

use embank_rows::{Allowance, Budgets, Staleness, TableSpec, Version, WorkerStats, mix};

use crate::entry::Entry;

/// Buffering stops short of the write bound, so that a row can take more updates while its push is
/// on the way.
const SHARE_OF_WRITE_BOUND: f32 = 0.875;

/// What a gradient that was computed on no copy is said to have read: it has missed nothing.
pub(crate) const READ_NOTHING: Version = Version(u64::MAX);

/// How many updates to a row may be in flight beyond its budget, so that pushes are still pipelined.
const UNEARNED_IN_FLIGHT: u32 = 2;

/// A row that is seen this often, in one batch or in as many, is hot and not just lucky.
const BEYOND_CHANCE: u32 = 6;

/// The rules for one table while a given number of workers train it.
#[derive(Clone, Copy)]
pub(crate) struct Rules {
    workers: u32,
    most_buffered: f32,
    seed: u64,
    /// The allowance of a row that was never written, for which a shard sends none.
    pub unwritten: Allowance,
}

impl Rules {
    pub fn new(spec: &TableSpec, staleness: &Staleness, workers: u32, seed: u64) -> Self {
        Self {
            workers: workers.max(1),
            most_buffered: staleness.write_bound.min(u16::MAX.into()) as f32 * SHARE_OF_WRITE_BOUND,
            seed,
            unwritten: Budgets::new(spec, staleness, &WorkerStats { workers, ..WorkerStats::default() })
                .allowance(Version(0), 0.0),
        }
    }

    /// Whether a prefetched row that occurs `count` times in its batch is read again just before use.
    #[inline]
    pub fn is_read_late(&self, entry: &Entry, count: u32) -> bool {
        entry.late || (entry.version == Version(0) && !entry.watched && count >= 2)
    }

    /// Whether such a row is reason enough for the round trip. In most batches some cold row occurs
    /// twice by chance, or because one visitor came back, and no other worker is racing for it.
    #[inline]
    pub fn calls_for_late_read(&self, entry: &Entry, count: u32) -> bool {
        let is_shared = entry.version.0 >= u64::from(self.workers.max(BEYOND_CHANCE));
        self.is_read_late(entry, count) && (is_shared || count >= BEYOND_CHANCE)
    }

    /// Whether a row seen for the first time is worth a free slot. A budget of a round shows that
    /// the row is in use somewhere, and that a copy of it would last.
    #[inline]
    pub fn is_promising(&self, entry: &Entry) -> bool {
        entry.budget >= self.workers
    }

    /// Whether a hot row has so many updates in flight that the worker should wait for them.
    ///
    /// They are staleness like any other. If only the write bound held workers back, a slow shard
    /// would let them all run that many steps ahead of the rows that they read.
    #[inline]
    pub fn is_too_far_ahead(&self, entry: &Entry, count: u32) -> bool {
        count >= 2 && self.workers > 1 && entry.in_flight >= UNEARNED_IN_FLIGHT + entry.budget / self.workers
    }

    /// Whether a row's gradient is sent now that it sums `updates`.
    #[inline]
    pub fn is_ripe(&self, entry: &Entry, updates: u32) -> bool {
        // All workers together then hold back about one budget of updates.
        let share = (entry.budget as f32 / self.workers as f32).min(self.most_buffered);
        // Drawn anew after each push, so that neither rows nor workers fall into step.
        let draw = mix(entry.id.0 ^ self.seed ^ u64::from(entry.last_pushed) << 32) >> 40;
        updates as f32 >= share * (0.5 + draw as f32 / (1 << 25) as f32)
    }
}

/// The version that a gradient computed on this copy is said to have read. It counts the worker's
/// own pushes that the copy previews, but not the updates that will travel with that gradient.
#[inline]
pub(crate) fn read_at(entry: &Entry) -> Version {
    Version(entry.version.0.saturating_add(u64::from(entry.previewed.saturating_sub(entry.buffered))))
}
