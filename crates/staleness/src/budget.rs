//! How stale a copy of a row may be: the row's budget, and its marks.
//!
//! A *mark* is a version whose passing ends the life of all older copies. Marks are a function of
//! the row's id and counts alone, so they need no state and every replica finds the same ones.
//! Every row has one each `read_bound + 1` versions, which is what keeps the read bound. A row whose
//! budget is worth announcing has closer ones too, which is what keeps the model's quality.

use embank_rows::{Optimizer, RowId, TableSpec, Version};

use crate::config::Staleness;
use crate::tuning::Tuning;
use crate::worker_stats::WorkerStats;

const MARK_SALT: u64 = 0x6d61_726b;

/// What a shard tells a worker about how long a copy of one row lasts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowBudget {
    /// The staleness that the row has earned, in updates by all workers. At most the read bound.
    pub updates: u32,
    /// Whether the feed will say when the budget is spent. If not, the worker has to ask.
    pub watched: bool,
    /// Whether the row moves so fast that even a prefetch is too stale: read it just before use.
    pub late: bool,
}

/// The budgets of one table's rows while a given number of workers train it.
#[derive(Clone, Copy, Debug)]
pub struct Budgets {
    read_bound: u32,
    rule: BudgetRule,
    workers: u32,
    prefetch_delay: u32,
    tuning: Tuning,
}

/// How a row's counts turn into a budget.
///
/// Training is stable while rate x curvature x delay stays small, and a row's curvature per update is
/// in proportion to how often it occurs in a batch.
#[derive(Clone, Copy, Debug)]
enum BudgetRule {
    /// Every row has the read bound from the start.
    Fixed,
    /// The rate falls as 1 / sqrt(samples), so budgets grow. Hot rows share their samples and so their
    /// errors, which add up; a row that occurs once in a batch gets `cold` times as much.
    WithAge { scale: f32, cold: f32 },
    /// The rate is constant. If the hottest row bears a round of delay, a rarer one bears more.
    WithRarity { of_rarest: f32 },
}

impl Budgets {
    /// The budgets of a table whose workers `worker_stats` describes.
    pub fn new(spec: &TableSpec, staleness: &Staleness, worker_stats: &WorkerStats) -> Self {
        let (workers, tuning) = (worker_stats.workers.max(1), staleness.tuning);
        let scale = staleness.staleness_scale.unwrap_or_else(|| default_scale(spec, &tuning));
        let rule = match spec.optimizer {
            _ if !staleness.adaptive => BudgetRule::Fixed,
            Optimizer::Sgd { .. } => {
                BudgetRule::WithRarity { of_rarest: scale * worker_stats.hottest * workers as f32 }
            }
            _ => BudgetRule::WithAge { scale, cold: libm::powf(workers as f32, tuning.rare_row_exponent) },
        };
        Self {
            read_bound: staleness.read_bound,
            rule,
            workers,
            prefetch_delay: worker_stats.prefetch_delay(&tuning),
            tuning,
        }
    }

    /// Whether the table has a feed at all. Under a tight read bound it would cost more than asking.
    pub fn has_feed(&self) -> bool {
        self.is_worth_announcing(self.read_bound)
    }

    /// The budget of a row that has had `version` updates from `samples` occurrences.
    #[inline]
    pub fn of_row(&self, version: Version, samples: f32) -> RowBudget {
        let updates = version.0 as f32;
        let rarity = updates / samples.max(1.0);
        // What the row could bear if its errors were its own alone, and the share of that which it gets.
        let (bearable, share) = match self.rule {
            BudgetRule::Fixed => (f32::INFINITY, 1.0),
            BudgetRule::WithAge { scale, cold } => {
                (scale * (updates * rarity).sqrt(), (cold * rarity.sqrt()).max(self.tuning.hot_row_share))
            }
            BudgetRule::WithRarity { of_rarest } => ((of_rarest * rarity).min(updates), 1.0),
        };
        let budget = ((bearable * share) as u32).min(self.read_bound);
        RowBudget {
            updates: budget,
            watched: self.is_worth_announcing(budget),
            late: bearable < self.prefetch_delay as f32
                && samples > self.tuning.late_read_occurrences * updates,
        }
    }

    /// Whether row `id` passed a mark on its way `from` one version `to` another.
    #[inline]
    pub fn passed_mark(&self, id: RowId, from: Version, to: Version, budget: RowBudget) -> bool {
        // The offset keeps rows with equal traffic from expiring in the same step.
        let hash = id.salted(MARK_SALT);
        let before = from.0.wrapping_add(hash >> 32);
        let moved = to.0.saturating_sub(from.0);
        let passed = |spacing: u64| moved >= spacing - before % spacing;
        let has_own_marks = budget.watched && budget.updates < self.read_bound;
        passed(u64::from(self.read_bound) + 1) || (has_own_marks && passed(spacing(budget.updates, hash)))
    }

    /// The verdict of a conditional read: whether a copy `held` is as good as one read at `version`.
    #[inline]
    pub fn is_within_budget(&self, id: RowId, held: Version, version: Version, budget: RowBudget) -> bool {
        version.0.checked_sub(held.0).is_some_and(|lag| lag <= u64::from(budget.updates))
            && !self.passed_mark(id, held, version, budget)
    }

    #[inline]
    fn is_worth_announcing(&self, budget: u32) -> bool {
        u64::from(budget) >= u64::from(self.tuning.announce_rounds) * u64::from(self.workers)
    }
}

fn default_scale(spec: &TableSpec, tuning: &Tuning) -> f32 {
    match spec.optimizer {
        // A first step has the length lr x sqrt(dim).
        Optimizer::Adagrad { lr, .. } | Optimizer::RowwiseAdagrad { lr, .. } => {
            (tuning.adagrad_scale / (lr * (spec.dim as f32).sqrt())).min(tuning.adagrad_max_scale)
        }
        Optimizer::Adam { .. } => tuning.adam_scale,
        Optimizer::Sgd { .. } => tuning.sgd_scale,
    }
}

/// How far apart a row's own marks are: over half its `budget`, and no more than all of it.
///
/// The spacing only ever doubles or halves, so a changing budget thins out one series of marks. If it
/// drew a new series instead, a row could miss mark after mark and its copies outlive many budgets.
#[inline]
fn spacing(budget: u32, hash: u64) -> u64 {
    let unit = if budget < 8 { 1 } else { 4 + (hash & 3) as u32 };
    u64::from(unit) << (budget / unit).checked_ilog2().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const ADAGRAD: TableSpec = TableSpec {
        dim: 16,
        optimizer: Optimizer::RowwiseAdagrad { lr: 0.025, eps: 1e-10, initial_accumulator: 0.0 },
        init: embank_rows::Init::Zeros,
    };

    fn worker_stats(workers: u32) -> WorkerStats {
        WorkerStats { workers, ..WorkerStats::default() }
    }

    proptest! {
        #[test]
        fn a_copy_never_outlives_the_read_bound_unannounced(
            id: u64,
            read_bound in 0..300u32,
            adaptive: bool,
            pushes in prop::collection::vec((1..40u64, 1..20u32), 1..200),
        ) {
            let staleness = Staleness { read_bound, adaptive, ..Staleness::default() };
            let (id, mut copy, mut version) = (RowId(id), Version(0), Version(0));
            for (updates, workers) in pushes {
                let budgets = Budgets::new(&ADAGRAD, &staleness, &worker_stats(workers));
                let before = version.0;
                version = Version(before + updates);
                if budgets.passed_mark(id, Version(before), version, budgets.of_row(version, 1.0)) {
                    copy = version;
                }
                prop_assert!(version.0 - copy.0 <= u64::from(read_bound));
            }
        }
    }

    #[test]
    fn rows_with_equal_traffic_pass_their_marks_at_different_times() {
        let budgets = Budgets::new(
            &ADAGRAD,
            &Staleness { read_bound: 99, adaptive: false, ..Staleness::default() },
            &worker_stats(4),
        );
        for version in (0..100).map(Version) {
            let budget = budgets.of_row(version, 1.0);
            let passes = |&id: &u64| budgets.passed_mark(RowId(id), version, version.next(), budget);
            assert!((850..1150).contains(&(0..100_000).filter(passes).count()));
        }
    }

    #[test]
    fn a_copy_of_a_row_whose_budget_grows_never_lags_by_more_than_that_budget() {
        let budgets = Budgets::new(&ADAGRAD, &Staleness::default(), &worker_stats(2));
        for id in (0..1000).map(RowId) {
            let mut copy = 0;
            for version in 1..3000 {
                let budget = budgets.of_row(Version(version), version as f32);
                if budgets.passed_mark(id, Version(version - 1), Version(version), budget) {
                    copy = version;
                }
                assert!(version - copy <= budget.updates.into(), "row {id}: {copy} at {version}");
            }
        }
    }

    #[test]
    fn young_rows_and_very_hot_rows_earn_little() {
        let budgets = Budgets::new(&ADAGRAD, &Staleness::default(), &worker_stats(100));
        assert_eq!(budgets.of_row(Version(0), 0.0), RowBudget::default());
        assert!(budgets.of_row(Version(10_000), 10_000.0).watched);
        assert!(!budgets.of_row(Version(10_000), 1_000_000.0).watched);
        assert!(budgets.of_row(Version(10_000), 1_000_000.0).late);
        assert!(!budgets.of_row(Version(10), 10.0).late);
    }

    #[test]
    fn under_sgd_a_budget_follows_from_rarity_and_stops_growing() {
        let spec = TableSpec { optimizer: Optimizer::Sgd { lr: 1.0 }, ..ADAGRAD };
        let budgets =
            Budgets::new(&spec, &Staleness::default(), &WorkerStats { hottest: 80.0, ..worker_stats(10) });
        let budget = |version, samples| budgets.of_row(Version(version), samples).updates;
        assert_eq!([budget(8, 8.0), budget(1000, 1e3), budget(1 << 20, 1048576.0)], [8, 100, 100]);
        assert_eq!(budget(1000, 8e4), 1);
    }
}
