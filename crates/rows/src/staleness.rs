//! How stale a copy of a row may be: the table's bounds, a row's budget, and its marks.
//!
//! A *mark* is a version whose passing ends the life of all older copies. Marks are a function of
//! the row's id and counts alone, so they need no state and every replica finds the same ones.
//! Every row has one each `read_bound + 1` versions, which is what keeps the read bound. A row whose
//! budget is worth announcing has closer ones too, which is what keeps the model's quality.

use serde::{Deserialize, Serialize};

use crate::ids::{RowId, Version};
use crate::optimizer::Optimizer;
use crate::table::{Invalid, require};

/// An announcement goes to every worker, so it pays only if marks are this many rounds apart.
const ROUNDS_WORTH_ANNOUNCING: u64 = 2;
/// An unearned row is read late if a batch that holds it does so this many times, on average.
const LATE_OCCURRENCES: f32 = 1.5;
const MARK_SALT: u64 = 0x6d61_726b;

/// A table's limits on staleness. They can be changed between training runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    /// R: how many updates a served row may lack.
    pub read_bound: u32,
    /// S: how many of one worker's updates to a row may be unacknowledged.
    pub write_bound: u32,
    /// Whether rows must earn their staleness, or get R and S from the start.
    pub adaptive: bool,
    /// Scales every earned budget. `None` picks a value from the optimizer and its rate.
    pub safety: Option<f32>,
    /// A window closes once its shard has been pushed this many more rows, which bounds the number
    /// of open windows. 0 turns windows off.
    pub window_rows: u32,
}

impl Default for Bounds {
    fn default() -> Self {
        Self { read_bound: 32_000, write_bound: 64, adaptive: true, safety: None, window_rows: 1 << 20 }
    }
}

impl Bounds {
    /// Refuses bounds that no worker could keep.
    pub fn check(&self) -> Result<(), Invalid> {
        require!(self.write_bound >= 1, "write_bound must be at least 1, since an update in flight counts");
        let safety = self.safety.unwrap_or_default();
        require!(safety.is_finite() && safety >= 0.0, "safety must be finite and not negative; got {safety}");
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

/// The rules for one table while a given number of workers train it.
#[derive(Clone, Copy, Debug)]
pub struct Staleness {
    read_bound: u32,
    /// `None` if budgets are not earned.
    safety: Option<f32>,
    worth_announcing: u64,
}

impl Staleness {
    /// The rules for a table that `workers` push to.
    pub fn new(optimizer: &Optimizer, bounds: &Bounds, workers: u32) -> Self {
        Self {
            read_bound: bounds.read_bound,
            safety: bounds.adaptive.then(|| bounds.safety.unwrap_or_else(|| default_safety(optimizer))),
            worth_announcing: ROUNDS_WORTH_ANNOUNCING * u64::from(workers.max(1)),
        }
    }

    /// Whether the table has a feed at all. Under a tight read bound it would cost more than asking.
    pub fn has_feed(&self) -> bool {
        u64::from(self.read_bound) >= self.worth_announcing
    }

    /// The allowance of a row that has had `version` updates from `samples` occurrences.
    #[inline]
    pub fn allowance(&self, version: Version, samples: f32) -> Allowance {
        // Training is stable while rate x curvature x delay stays small. Curvature per update grows
        // as samples / version, and Adagrad's rate falls as 1 / sqrt(samples).
        let earned = self.safety.map(|safety| (safety * version.0 as f32 / (samples + 1.0).sqrt()) as u32);
        let budget = earned.map_or(self.read_bound, |earned| earned.min(self.read_bound));
        let unearned = earned.is_some_and(|earned| u64::from(earned) < self.worth_announcing);
        Allowance {
            budget,
            watched: u64::from(budget) >= self.worth_announcing,
            late: unearned && samples > LATE_OCCURRENCES * version.0 as f32,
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
}

fn default_safety(optimizer: &Optimizer) -> f32 {
    match optimizer {
        Optimizer::Adagrad { lr, .. } | Optimizer::RowwiseAdagrad { lr, .. } => (0.5 / lr).min(1e3),
        Optimizer::Sgd { .. } | Optimizer::Adam { .. } => 1.0,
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

    const ADAGRAD: Optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-10, initial_accumulator: 0.0 };

    proptest! {
        #[test]
        fn a_copy_never_outlives_the_read_bound_unannounced(
            id: u64,
            read_bound in 0..300u32,
            adaptive: bool,
            pushes in prop::collection::vec((1..40u64, 1..20u32), 1..200),
        ) {
            let bounds = Bounds { read_bound, adaptive, ..Bounds::default() };
            let (id, mut copy, mut version) = (RowId(id), Version(0), Version(0));
            for (updates, workers) in pushes {
                let rules = Staleness::new(&ADAGRAD, &bounds, workers);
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
        let rules =
            Staleness::new(&ADAGRAD, &Bounds { read_bound: 99, adaptive: false, ..Bounds::default() }, 4);
        for version in (0..100).map(Version) {
            let allowance = rules.allowance(version, 1.0);
            let passes = |&id: &u64| rules.passed_mark(RowId(id), version, version.next(), allowance);
            assert!((850..1150).contains(&(0..100_000).filter(passes).count()));
        }
    }

    #[test]
    fn a_copy_of_a_row_whose_budget_grows_never_lags_by_more_than_that_budget() {
        let rules = Staleness::new(&ADAGRAD, &Bounds::default(), 2);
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
        let rules = Staleness::new(&ADAGRAD, &Bounds::default(), 100);
        assert_eq!(rules.allowance(Version(0), 0.0), Allowance::default());
        assert!(rules.allowance(Version(10_000), 10_000.0).watched);
        assert!(!rules.allowance(Version(10_000), 1_000_000.0).watched);
    }
}
