//! How many workers train a table, and the care that many workers need in its first rounds.
//!
//! A *round* is one push from each worker. In a new table's first round every row takes Adagrad's
//! largest step at once, and hundreds of workers read the overshoot before any can correct it. The
//! swings that follow fill the hot rows' sums of squares and slow them for good, by an amount that
//! depends on who happened to start first. `journal/quality.md` has the figures.

use embank_rows::Version;
use serde::{Deserialize, Serialize};

use crate::tuning::Tuning;

/// What one shard's log has shown of a table's workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerStats {
    /// How many have pushed lately.
    pub workers: u32,
    /// How many are about to push, or have: at the start of a job, `workers` lags behind this.
    pub writers: u32,
    /// Their pushes so far.
    pub pushes: u64,
    /// How often the hottest row occurs in a batch. It only steers budgets, so replicas may differ in it.
    #[serde(skip)]
    pub hottest: f32,
}

impl WorkerStats {
    /// The share of its learning rate at which a push is applied now.
    pub fn lr_scale(&self, tuning: &Tuning) -> f32 {
        let rounds = (self.writers.saturating_sub(tuning.few_workers) / 2).min(tuning.max_warmup_rounds);
        if rounds == 0 {
            return 1.0;
        }
        ((self.pushes as f32 / self.writers as f32 + 1.0) / rounds as f32).min(1.0)
    }

    /// The delay, in updates, that a hot row must be able to bear before it may be prefetched.
    pub(crate) fn prefetch_delay(&self, tuning: &Tuning) -> u32 {
        if self.workers > tuning.few_workers {
            self.workers.saturating_mul(tuning.late_read_rounds)
        } else {
            self.workers.max(1)
        }
    }

    /// Whether a push to a row at `version`, from this many `samples`, should open a window though
    /// it missed nothing. For all rows that would double the cost of the cold ones.
    #[inline]
    pub fn expects_overlap(&self, tuning: &Tuning, version: Version, samples: u32) -> bool {
        version.0 < u64::from(tuning.young_row_versions)
            && self.writers > 1
            && (samples > 1 || self.pushes <= u64::from(tuning.first_rounds) * u64::from(self.writers))
    }

    /// Takes note of a row that has had `version` updates from `samples` occurrences.
    #[inline]
    pub fn observe_row(&mut self, tuning: &Tuning, version: Version, samples: f32) {
        if samples > self.hottest * version.0 as f32 && version.0 >= u64::from(tuning.young_row_versions) {
            self.hottest = samples / version.0 as f32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_workers_warm_up_and_only_in_their_first_rounds() {
        let share = |writers, pushes| {
            WorkerStats { writers, pushes, ..WorkerStats::default() }.lr_scale(&Tuning::default())
        };
        assert_eq!([share(0, 0), share(1, 0), share(16, 0)], [1.0; 3]);
        assert_eq!([share(500, 0), share(500, 5_500), share(500, 11_500)], [1.0 / 24.0, 0.5, 1.0]);
        assert_eq!(share(500, u64::MAX), 1.0);
    }

    #[test]
    fn cold_rows_of_an_old_table_and_rows_of_a_lone_worker_need_no_window() {
        let worker_stats = WorkerStats { writers: 8, pushes: 1000, ..WorkerStats::default() };
        assert!(worker_stats.expects_overlap(&Tuning::default(), Version(0), 2));
        assert!(WorkerStats { pushes: 8, ..worker_stats }.expects_overlap(&Tuning::default(), Version(0), 1));
        assert!(!worker_stats.expects_overlap(&Tuning::default(), Version(0), 1));
        assert!(!worker_stats.expects_overlap(&Tuning::default(), Version(100), 2));
        assert!(!WorkerStats { writers: 1, ..worker_stats }.expects_overlap(
            &Tuning::default(),
            Version(0),
            2
        ));
    }
}
