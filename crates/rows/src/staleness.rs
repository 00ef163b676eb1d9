//! How stale a copy of a row may be: the table's bounds, a row's budget, and its marks.
//!
//! A *mark* is a version whose passing ends the life of all older copies. Marks are a function of
//! the row's id and counts alone, so they need no state and every replica finds the same ones.
//! Every row has one each `read_bound + 1` versions, which is what keeps the read bound. A row whose
//! budget is worth announcing has closer ones too, which is what keeps the model's quality.

use serde::{Deserialize, Serialize};

use crate::ids::{RowId, Version};
use crate::invalid::{Invalid, require};
use crate::optimizer::Optimizer;
use crate::table::TableSpec;
use crate::worker_stats::WorkerStats;

/// An announcement goes to every worker, so it pays only if marks are this many rounds apart.
const ROUNDS_WORTH_ANNOUNCING: u64 = 2;
/// A row that cannot bear the delay of a prefetch is read late, if it occurs this often in a batch that has it.
const LATE_OCCURRENCES: f32 = 1.5;
/// The least share of `staleness_scale` that a row gets, however hot.
const HOT_SHARE: f32 = 0.5;
/// The more workers, the more delay there is anyway, and the less a cold row's budget adds to it.
const COLD_GROWTH: f32 = 0.15;
const MARK_SALT: u64 = 0x6d61_726b;

/// A table's limits on staleness. They can be changed between training runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Staleness {
    /// R: how many updates a served row may lack.
    pub read_bound: u32,
    /// S: how many of one worker's updates to a row may be unacknowledged.
    pub write_bound: u32,
    /// Whether rows must earn their staleness, or get R and S from the start.
    pub adaptive: bool,
    /// Scales every earned budget. `None` picks a value from the optimizer and its rate.
    pub staleness_scale: Option<f32>,
    /// A window closes once its shard has been pushed this many more rows, which bounds the number
    /// of open windows. 0 turns windows off.
    pub window_rows: u32,
}

impl Default for Staleness {
    fn default() -> Self {
        Self {
            read_bound: 32_000,
            write_bound: 64,
            adaptive: true,
            staleness_scale: None,
            window_rows: 1 << 20,
        }
    }
}

impl Staleness {
    /// Refuses bounds that no worker could keep.
    pub fn check(&self) -> Result<(), Invalid> {
        require!(self.write_bound >= 1, "write_bound must be at least 1, since an update in flight counts");
        let staleness_scale = self.staleness_scale.unwrap_or_default();
        require!(
            staleness_scale.is_finite() && staleness_scale >= 0.0,
            "staleness_scale must be finite and not negative; got {staleness_scale}"
        );
        Ok(())
    }
}

/// What a shard tells a worker about how long a copy of one row lasts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Allowance {
    /// The staleness that the row has earned, in updates by all workers. At most the read bound.
    pub budget: u32,
    /// Whether the feed will say when the budget is spent. If not, the worker has to ask.
    pub watched: bool,
    /// Whether the row moves so fast that even a prefetch is too stale: read it just before use.
    pub late: bool,
}

/// The rules for one table while a given crowd trains it.
#[derive(Clone, Copy, Debug)]
pub struct Budgets {
    read_bound: u32,
    earning: Earning,
    workers: u32,
    prefetch_delay: u32,
}

/// How a row's counts turn into a budget.
///
/// Training is stable while rate x curvature x delay stays small, and a row's curvature per update is
/// in proportion to how often it occurs in a batch.
#[derive(Clone, Copy, Debug)]
enum Earning {
    /// Every row has the read bound from the start.
    Nothing,
    /// The rate falls as 1 / sqrt(samples), so budgets grow. Hot rows share their samples and so their
    /// errors, which add up; a row that occurs once in a batch gets `cold` times as much.
    WithAge { staleness_scale: f32, cold: f32 },
    /// The rate is constant. If the hottest row bears a round of delay, a rarer one bears more.
    WithRarity { of_rarest: f32 },
}

impl Budgets {
    /// The rules for a table that `worker_stats` pushes to.
    pub fn new(spec: &TableSpec, staleness: &Staleness, worker_stats: &WorkerStats) -> Self {
        let workers = worker_stats.workers.max(1);
        let staleness_scale = staleness.staleness_scale.unwrap_or_else(|| default_safety(spec));
        let earning = match spec.optimizer {
            _ if !staleness.adaptive => Earning::Nothing,
            Optimizer::Sgd { .. } => {
                Earning::WithRarity { of_rarest: staleness_scale * worker_stats.hottest * workers as f32 }
            }
            _ => Earning::WithAge { staleness_scale, cold: libm::powf(workers as f32, COLD_GROWTH) },
        };
        Self {
            read_bound: staleness.read_bound,
            earning,
            workers,
            prefetch_delay: worker_stats.prefetch_delay(),
        }
    }

    /// Whether the table has a feed at all. Under a tight read bound it would cost more than asking.
    pub fn has_feed(&self) -> bool {
        self.is_worth_announcing(self.read_bound)
    }

    /// The allowance of a row that has had `version` updates from `samples` occurrences.
    #[inline]
    pub fn allowance(&self, version: Version, samples: f32) -> Allowance {
        let updates = version.0 as f32;
        let rarity = updates / samples.max(1.0);
        // What the row could bear if its errors were its own alone, and the share of that which it gets.
        let (bearable, share) = match self.earning {
            Earning::Nothing => (f32::INFINITY, 1.0),
            Earning::WithAge { staleness_scale, cold } => {
                (staleness_scale * (updates * rarity).sqrt(), (cold * rarity.sqrt()).max(HOT_SHARE))
            }
            Earning::WithRarity { of_rarest } => ((of_rarest * rarity).min(updates), 1.0),
        };
        let budget = ((bearable * share) as u32).min(self.read_bound);
        Allowance {
            budget,
            watched: self.is_worth_announcing(budget),
            late: bearable < self.prefetch_delay as f32 && samples > LATE_OCCURRENCES * updates,
        }
    }

    /// Whether row `id` passed a mark on its way `from` one version `to` another.
    #[inline]
    pub fn passed_mark(&self, id: RowId, from: Version, to: Version, allowance: Allowance) -> bool {
        // The offset keeps rows with equal traffic from expiring in the same step.
        let hash = id.salted(MARK_SALT);
        let before = from.0.wrapping_add(hash >> 32);
        let moved = to.0.saturating_sub(from.0);
        let passed = |spacing: u64| moved >= spacing - before % spacing;
        let has_own_marks = allowance.watched && allowance.budget < self.read_bound;
        passed(u64::from(self.read_bound) + 1) || (has_own_marks && passed(spacing(allowance.budget, hash)))
    }

    /// The verdict of a conditional read: whether a copy `held` is as good as one read at `version`.
    #[inline]
    pub fn is_still_good(&self, id: RowId, held: Version, version: Version, allowance: Allowance) -> bool {
        version.0.checked_sub(held.0).is_some_and(|lag| lag <= u64::from(allowance.budget))
            && !self.passed_mark(id, held, version, allowance)
    }

    #[inline]
    fn is_worth_announcing(&self, budget: u32) -> bool {
        u64::from(budget) >= ROUNDS_WORTH_ANNOUNCING * u64::from(self.workers)
    }
}

/// Each value is measured: see `journal/quality.md`.
fn default_safety(spec: &TableSpec) -> f32 {
    match spec.optimizer {
        // A first step has the length lr x sqrt(dim).
        Optimizer::Adagrad { lr, .. } | Optimizer::RowwiseAdagrad { lr, .. } => {
            (1.1 / (lr * (spec.dim as f32).sqrt())).min(7.0)
        }
        Optimizer::Adam { .. } => 1.5,
        Optimizer::Sgd { .. } => 0.125,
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
        init: crate::Init::Zeros,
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
                let rules = Budgets::new(&ADAGRAD, &staleness, &worker_stats(workers));
                let before = version.0;
                version = Version(before + updates);
                if rules.passed_mark(id, Version(before), version, rules.allowance(version, 1.0)) {
                    copy = version;
                }
                prop_assert!(version.0 - copy.0 <= u64::from(read_bound));
            }
        }
    }

    #[test]
    fn rows_with_equal_traffic_pass_their_marks_at_different_times() {
        let rules = Budgets::new(
            &ADAGRAD,
            &Staleness { read_bound: 99, adaptive: false, ..Staleness::default() },
            &worker_stats(4),
        );
        for version in (0..100).map(Version) {
            let allowance = rules.allowance(version, 1.0);
            let passes = |&id: &u64| rules.passed_mark(RowId(id), version, version.next(), allowance);
            assert!((850..1150).contains(&(0..100_000).filter(passes).count()));
        }
    }

    #[test]
    fn a_copy_of_a_row_whose_budget_grows_never_lags_by_more_than_that_budget() {
        let rules = Budgets::new(&ADAGRAD, &Staleness::default(), &worker_stats(2));
        for id in (0..1000).map(RowId) {
            let mut copy = 0;
            for version in 1..3000 {
                let allowance = rules.allowance(Version(version), version as f32);
                if rules.passed_mark(id, Version(version - 1), Version(version), allowance) {
                    copy = version;
                }
                assert!(version - copy <= allowance.budget.into(), "row {id}: {copy} at {version}");
            }
        }
    }

    #[test]
    fn young_rows_and_very_hot_rows_earn_little() {
        let rules = Budgets::new(&ADAGRAD, &Staleness::default(), &worker_stats(100));
        assert_eq!(rules.allowance(Version(0), 0.0), Allowance::default());
        assert!(rules.allowance(Version(10_000), 10_000.0).watched);
        assert!(!rules.allowance(Version(10_000), 1_000_000.0).watched);
        assert!(rules.allowance(Version(10_000), 1_000_000.0).late);
        assert!(!rules.allowance(Version(10), 10.0).late);
    }

    #[test]
    fn under_sgd_a_budget_follows_from_rarity_and_stops_growing() {
        let spec = TableSpec { optimizer: Optimizer::Sgd { lr: 1.0 }, ..ADAGRAD };
        let rules =
            Budgets::new(&spec, &Staleness::default(), &WorkerStats { hottest: 80.0, ..worker_stats(10) });
        let budget = |version, samples| rules.allowance(Version(version), samples).budget;
        assert_eq!([budget(8, 8.0), budget(1000, 1e3), budget(1 << 20, 1048576.0)], [8, 100, 100]);
        assert_eq!(budget(1000, 8e4), 1);
    }
}
