//! What one shard's log has shown of a table's training: who trains it, for how long, and at what cost.
//!
//! A *round* is one step of every trainer.

use embank_rows::Version;
use serde::{Deserialize, Serialize};

use crate::config::Staleness;
use crate::steering::{CostReading, Steering};
use crate::tuning::Tuning;

/// What a cache says of itself with each push.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CacheReport {
    /// How many rounds the table has been trained for, as far as this cache knows.
    pub rounds: u32,
    /// How many trainers share the cache.
    pub trainers: u16,
    /// What its meter has read since its last push to this shard.
    pub reading: Option<CostReading>,
    /// Whether its trainers take steps of their own, so that its pushes may overlap each other.
    pub runs_freely: bool,
}

/// What a shard says of the table's training with each answer to a read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardReport {
    /// How many caches have pushed lately.
    pub caches: u32,
    /// How many rounds the table has been trained for.
    pub rounds: u32,
    /// The factor by which all budgets are scaled now.
    pub scale: f32,
    /// The share of the loss that staleness has lately cost, if trainers pass their loss.
    pub cost: Option<f32>,
    /// Caches prefetch nothing before this round, because that has been found to cost too much.
    pub prefetch_from: u32,
}

/// The replicated state from which a table's budgets follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Training {
    /// How many caches have pushed lately.
    pub caches: u32,
    /// How many are about to push, or have: at the start of a job, `caches` lags behind this.
    pub writers: u32,
    /// Their pushes so far.
    pub pushes: u64,
    /// How many rounds the table has been trained for.
    pub rounds: u32,
    /// How many trainers share the cache that pushed last.
    pub trainers_per_cache: u16,
    /// The scale of the budgets, and the readings that it is steered by.
    pub steering: Steering,
    /// Whether the trainers of the cache that pushed last take steps of their own.
    pub runs_freely: bool,
}

impl Training {
    /// How many trainers have pushed lately.
    pub fn trainers(&self) -> u32 {
        self.caches.saturating_mul(self.trainers_per_cache.max(1).into()).min(1 << 30)
    }

    /// Takes note of what came with a push.
    pub fn record(&mut self, staleness: &Staleness, report: &CacheReport) {
        self.rounds = self.rounds.max(report.rounds);
        (self.trainers_per_cache, self.runs_freely) = (report.trainers, report.runs_freely);
        if let Some(reading) = report.reading {
            self.steering.add(staleness, reading, self.caches, self.rounds);
        }
    }

    /// Whether a push to a row at `version`, from this many `samples`, should open a window though
    /// it missed nothing. Otherwise the first push of a round is a step of its own, and the row takes two.
    /// For all rows that would double the cost of the cold ones.
    #[inline]
    pub fn expects_overlap(&self, tuning: &Tuning, version: Version, samples: u32, has_window: bool) -> bool {
        let is_young = version.0 < u64::from(tuning.young_row_versions);
        // A table's first pushes can arrive before the other caches have opened their writers.
        let is_first = self.pushes <= u64::from(tuning.first_rounds) * u64::from(self.writers);
        (is_young && is_first) || (self.writers > 1 && samples > 1 && (is_young || has_window))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cold_rows_of_an_old_table_and_rows_of_a_lone_worker_need_no_window() {
        let training = Training { writers: 8, pushes: 1000, ..Training::default() };
        let expects = |it: Training, version, samples| {
            it.expects_overlap(&Tuning::default(), Version(version), samples, false)
        };
        assert!(expects(training, 0, 2));
        assert!(expects(Training { pushes: 8, ..training }, 0, 1));
        assert!(!expects(training, 0, 1));
        assert!(!expects(training, 100, 2));
        assert!(!expects(Training { writers: 1, ..training }, 0, 2));
    }
}
