//! Who trains a table, and the care that a crowd needs in its first rounds.
//!
//! A *round* is one push from each worker. In a new table's first round every row takes Adagrad's
//! largest step at once, and hundreds of workers read the overshoot before any can correct it. The
//! swings that follow fill the hot rows' sums of squares and slow them for good, by an amount that
//! depends on who happened to start first. `journal/quality.md` has the figures.

use serde::{Deserialize, Serialize};

use crate::ids::Version;

/// Up to this many workers correct a first overshoot soon enough, and step just as PyTorch would.
const SMALL_CROWD: u32 = 16;
const MOST_WARM_UP_ROUNDS: u32 = 24;
/// A row's steps are large, and a second step where there should be one hurts, until this version.
const YOUNG_VERSIONS: u64 = 16;
/// Rows that several workers need in the same round have nearly all appeared after this many.
const FIRST_ROUNDS: u64 = 8;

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
    pub fn warm_up(&self) -> f32 {
        let rounds = (self.writers.saturating_sub(SMALL_CROWD) / 2).min(MOST_WARM_UP_ROUNDS);
        if rounds == 0 {
            return 1.0;
        }
        ((self.pushes as f32 / self.writers as f32 + 1.0) / rounds as f32).min(1.0)
    }

    /// The delay, in updates, that a hot row must be able to bear before it may be prefetched. In a
    /// large crowd, rows that were let go after one round began to swing.
    pub(crate) fn prefetch_delay(&self) -> u32 {
        if self.workers > SMALL_CROWD { self.workers.saturating_mul(2) } else { self.workers.max(1) }
    }

    /// Whether a push to a row at `version`, from this many `samples`, should open a window though
    /// it missed nothing. For all rows that would double the cost of the cold ones.
    #[inline]
    pub fn expects_overlap(&self, version: Version, samples: u32) -> bool {
        version.0 < YOUNG_VERSIONS
            && self.writers > 1
            && (samples > 1 || self.pushes <= FIRST_ROUNDS * u64::from(self.writers))
    }

    /// Takes note of a row that has had `version` updates from `samples` occurrences.
    #[inline]
    pub fn see(&mut self, version: Version, samples: f32) {
        if samples > self.hottest * version.0 as f32 && version.0 >= YOUNG_VERSIONS {
            self.hottest = samples / version.0 as f32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_crowd_warms_up_and_only_in_its_first_rounds() {
        let share = |writers, pushes| WorkerStats { writers, pushes, ..WorkerStats::default() }.warm_up();
        assert_eq!([share(0, 0), share(1, 0), share(16, 0)], [1.0; 3]);
        assert_eq!([share(500, 0), share(500, 5_500), share(500, 11_500)], [1.0 / 24.0, 0.5, 1.0]);
        assert_eq!(share(500, u64::MAX), 1.0);
    }

    #[test]
    fn cold_rows_of_an_old_table_and_rows_of_a_lone_worker_need_no_window() {
        let worker_stats = WorkerStats { writers: 8, pushes: 1000, ..WorkerStats::default() };
        assert!(worker_stats.expects_overlap(Version(0), 2));
        assert!(WorkerStats { pushes: 8, ..worker_stats }.expects_overlap(Version(0), 1));
        assert!(!worker_stats.expects_overlap(Version(0), 1));
        assert!(!worker_stats.expects_overlap(Version(100), 2));
        assert!(!WorkerStats { writers: 1, ..worker_stats }.expects_overlap(Version(0), 2));
    }
}
