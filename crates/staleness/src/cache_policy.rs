//! The cache's half of the trade between model quality and traffic.
//!
//! The shard's half is [`Budgets`]. Nothing here can break a promise: the cache enforces the read bound
//! and the write bound whatever these rules say.

use embank_rows::{TableSpec, Version, mix};

use crate::budget::{Budgets, RowBudget};
use crate::config::Staleness;
use crate::tuning::Tuning;
use crate::worker_stats::WorkerStats;

/// What a cache keeps, reads late and pushes, for one table while a given number of workers train it.
#[derive(Clone, Copy)]
pub struct CachePolicy {
    tuning: Tuning,
    workers: u32,
    max_buffered: f32,
    /// The budget of a row that was never written, for which a shard sends none.
    pub unwritten: RowBudget,
}

impl CachePolicy {
    /// The policy for a table that so many `workers` push to.
    pub fn new(spec: &TableSpec, staleness: &Staleness, workers: u32) -> Self {
        let tuning = staleness.tuning;
        Self {
            tuning,
            workers: workers.max(1),
            max_buffered: staleness.write_bound.min(u16::MAX.into()) as f32
                * tuning.write_bound_share.min(1.0),
            unwritten: Budgets::new(spec, staleness, &WorkerStats { workers, ..WorkerStats::default() })
                .of_row(Version(0), 0.0),
        }
    }

    /// Whether a prefetched row that occurs `count` times in its batch is read again just before use.
    #[inline]
    pub fn is_read_late(&self, budget: RowBudget, version: Version, count: u32) -> bool {
        budget.late || (version == Version(0) && !budget.watched && count >= 2)
    }

    /// Whether such a row is reason enough for the round trip. In most batches some cold row occurs
    /// twice by chance, or because one visitor came back, and no other worker is racing for it.
    #[inline]
    pub fn needs_late_read(&self, budget: RowBudget, version: Version, count: u32) -> bool {
        let sightings = self.tuning.hot_row_sightings;
        let is_shared = version.0 >= u64::from(self.workers.max(sightings));
        self.is_read_late(budget, version, count) && (is_shared || count >= sightings)
    }

    /// Whether a row seen for the first time is worth a free slot. A budget of a round shows that
    /// the row is in use somewhere, and that a copy of it would last.
    #[inline]
    pub fn caches_on_first_use(&self, budget: RowBudget) -> bool {
        budget.updates >= self.workers
    }

    /// Whether a hot row has so many updates `in_flight` that the worker should wait for them.
    ///
    /// They are staleness like any other. If only the write bound held workers back, a slow shard
    /// would let them all run that many steps ahead of the rows that they read.
    #[inline]
    pub fn is_too_far_ahead(&self, budget: RowBudget, in_flight: u32, count: u32) -> bool {
        let allowed = self.tuning.extra_in_flight.max(1).saturating_add(budget.updates / self.workers);
        count >= 2 && self.workers > 1 && in_flight >= allowed
    }

    /// Whether a row's gradient is sent now that it sums `updates`. The caller changes `draw` after each
    /// push, so that neither rows nor workers fall into step.
    #[inline]
    pub fn should_push(&self, budget: RowBudget, updates: u32, draw: u64) -> bool {
        // All workers together then hold back about one budget of updates.
        let share = (budget.updates as f32 / self.workers as f32).min(self.max_buffered);
        updates as f32 >= share * (0.5 + (mix(draw) >> 40) as f32 / (1 << 25) as f32)
    }
}
