//! How stale a copy of a row may be, and when a shard tells the caches that their copies are spent.
//!
//! A row's *budget* is how many of other caches' updates a copy of it may lack. A *mark* is an update that
//! ends the life of all older copies: the shard announces the row on its feed. There are two kinds.
//!
//! - Every row has a mark each `read_bound + 1` versions. Those keep the read bound.
//! - A row whose budget is worth announcing is *watched*. It has a mark as soon as the updates since its
//!   last one exceed its present budget, and when it stops being watched. Those keep the model's quality.
//!
//! A copy of a row that is not watched is checked with the shard at each use. So no copy outlives its
//! row's present budget, however that changes.

use embank_rows::{RowId, TableSpec, Version};

use crate::config::Staleness;
use crate::pace::Pace;
use crate::training::Training;
use crate::tuning::Tuning;
use crate::usage::RowUsage;

const MARK_SALT: u64 = 0x6d61_726b;
/// The most updates that [`RowUsage`] can count since a mark.
const MAX_EARNED: u32 = u16::MAX as u32 - 1;

/// What a shard tells a cache about its copy of one row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyTerms {
    /// How many updates the cache may hold back before it pushes them.
    pub hold: u16,
    /// Whether the feed will say when the copy is spent. If not, the cache has to ask at each use.
    pub watched: bool,
    /// Whether the row moves so fast that it should be read again just before use, if the step reads any row then.
    pub late: bool,
}

/// What a cache says of a copy when it asks whether that is still good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HeldCopy {
    /// The version that was read.
    pub version: Version,
    /// How many of the row's later updates are surely this cache's own, and so in the copy.
    pub own_updates: u32,
}

/// The budgets of one table's rows, at one point of its training.
#[derive(Clone, Copy, Debug)]
pub struct Budgets {
    tuning: Tuning,
    read_bound: u32,
    is_adaptive: bool,
    scale: f32,
    pace: Pace,
    /// More caches bear larger budgets, since one round of their updates is a larger number.
    crowd_factor: f32,
    /// The version at which a budget stops growing.
    max_age: f32,
    caches: u32,
    /// The updates that a row gets in a round if every trainer uses it.
    round: u32,
}

impl Budgets {
    /// The budgets of a table whose training has come as far as `training` says.
    pub fn new(spec: &TableSpec, staleness: &Staleness, training: &Training) -> Self {
        let (tuning, caches, round) = (staleness.tuning, training.caches.max(1), training.trainers().max(1));
        let pace = Pace::of(spec, &tuning);
        Self {
            tuning,
            read_bound: staleness.read_bound,
            is_adaptive: staleness.adaptive,
            scale: staleness.staleness_scale.unwrap_or(pace.first_scale * training.steering.gain()),
            pace,
            // In powers of two, so that a worker which comes and goes does not change every budget.
            crowd_factor: libm::powf(caches.next_power_of_two() as f32, tuning.crowd_exponent),
            max_age: pace.max_rounds * round.next_power_of_two() as f32,
            caches,
            round,
        }
    }

    /// The factor by which all budgets are scaled now.
    pub fn scale(&self) -> f32 {
        self.scale
    }

    /// Whether some row has a smaller budget now than `before`, though nothing was pushed to it.
    pub fn are_tighter_than(&self, before: &Self) -> bool {
        self.is_adaptive
            && (self.scale < before.scale
                || self.crowd_factor < before.crowd_factor
                || self.max_age < before.max_age)
    }

    /// Whether the table has a feed at all. Under a tight read bound it would cost more than asking.
    pub fn has_feed(&self) -> bool {
        self.is_worth_announcing(self.read_bound)
    }

    /// How many of other caches' updates a copy of the row may lack.
    #[inline]
    pub fn of_row(&self, id: RowId, version: Version, usage: RowUsage) -> u32 {
        if !self.is_adaptive {
            return self.read_bound;
        }
        // From a half to all of it, so that rows with equal traffic do not expire in the same step.
        let share = 0.5 + f32::from(id.salted(MARK_SALT) as u16) / (1 << 17) as f32;
        ((self.earned(version, usage) * share) as u32).min(self.read_bound).min(MAX_EARNED)
    }

    /// The terms of a copy that is read now.
    #[inline]
    pub fn terms(&self, version: Version, usage: RowUsage) -> CopyTerms {
        if !self.is_adaptive {
            return CopyTerms::fixed(self.read_bound, self.caches, self.has_feed());
        }
        // What the other users of the row hold back adds up to about one budget.
        let others = usage.sharing() * (self.caches.max(2) - 1) as f32;
        let earned = self.earned(version, usage).min(self.read_bound as f32);
        let bearable = self.pace.bearable_delay(version, usage.occurrences()) * self.tuning.late_read_margin;
        CopyTerms {
            hold: (earned / others + 0.5) as u16,
            watched: usage.since_mark().is_some(),
            late: usage.occurrences() > self.tuning.late_read_occurrences && bearable < self.round as f32,
        }
    }

    /// The verdict of a conditional read: the terms on which the copy may still be used, if it may.
    #[inline]
    pub fn renew(&self, id: RowId, copy: HeldCopy, version: Version, usage: RowUsage) -> Option<CopyTerms> {
        let lag = version.0.checked_sub(copy.version.0.checked_add(copy.own_updates.into())?)?;
        // The next mark would come too late for a copy of a watched row that is older than the last one.
        let since_mark = usage.since_mark().unwrap_or(u32::MAX);
        let is_good = lag == 0
            || (lag <= self.of_row(id, version, usage).min(since_mark).into()
                && !self.passed_bound_mark(id, copy.version, version));
        is_good.then(|| self.terms(version, usage))
    }

    /// Takes note that a push took a row `from` one version `to` another, and says whether it passed a mark.
    #[inline]
    pub fn passes_mark(&self, id: RowId, from: Version, to: Version, usage: &mut RowUsage) -> bool {
        let passed_bound_mark = self.passed_bound_mark(id, from, to);
        if !self.is_adaptive {
            usage.set_since_mark(None);
            return passed_bound_mark;
        }
        let budget = self.of_row(id, to, *usage);
        let is_watched = self.is_worth_announcing(budget);
        let since_mark = usage.since_mark().map(|updates| u64::from(updates) + (to.0 - from.0));
        let passes =
            passed_bound_mark || since_mark.is_some_and(|updates| !is_watched || updates > budget.into());
        usage.set_since_mark(is_watched.then(|| since_mark.filter(|_| !passes).unwrap_or(0) as u16));
        passes
    }

    /// This has the form of [`Pace::bearable_delay`]. But hot rows also share their samples and so their errors,
    /// which add up: that makes a second root of the occurrences.
    #[inline]
    fn earned(&self, version: Version, usage: RowUsage) -> f32 {
        self.scale * self.crowd_factor * (version.0 as f32).min(self.max_age).sqrt() / usage.occurrences()
    }

    #[inline]
    fn passed_bound_mark(&self, id: RowId, from: Version, to: Version) -> bool {
        // The offset keeps rows with equal traffic from expiring in the same step.
        let before = from.0.wrapping_add(id.salted(MARK_SALT) >> 32);
        let spacing = u64::from(self.read_bound) + 1;
        to.0.saturating_sub(from.0) >= spacing - before % spacing
    }

    #[inline]
    fn is_worth_announcing(&self, budget: u32) -> bool {
        is_worth_announcing(&self.tuning, budget, self.round)
    }
}

impl CopyTerms {
    /// The terms of every row of a table whose budgets are the read bound.
    pub(crate) fn fixed(read_bound: u32, caches: u32, watched: bool) -> Self {
        Self { hold: (read_bound / caches.max(1)).try_into().unwrap_or(u16::MAX), watched, late: false }
    }
}

#[inline]
pub(crate) fn is_worth_announcing(tuning: &Tuning, budget: u32, round: u32) -> bool {
    u64::from(budget) >= u64::from(tuning.announce_rounds) * u64::from(round.max(1))
}

#[cfg(test)]
mod tests {
    use embank_rows::Optimizer;
    use proptest::prelude::*;

    use super::*;

    const ADAGRAD: TableSpec = TableSpec {
        dim: 16,
        optimizer: Optimizer::RowwiseAdagrad { lr: 0.025, eps: 1e-10, initial_accumulator: 0.0 },
        init: embank_rows::Init::Zeros,
    };

    fn budgets(spec: &TableSpec, staleness: Staleness, caches: u32) -> Budgets {
        Budgets::new(spec, &staleness, &Training { caches, ..Training::default() })
    }

    fn scaled(scale: f32) -> Staleness {
        Staleness { staleness_scale: Some(scale), ..Staleness::default() }
    }

    /// The usage of a row that `writers` have pushed in turn, each with so many `occurrences`.
    fn used(occurrences: u32, writers: u64) -> RowUsage {
        let mut usage = RowUsage::default();
        for version in 1..100 {
            usage.record_push(
                &Tuning::default(),
                (version % writers) as u8,
                1,
                occurrences,
                Version(version),
            );
        }
        usage
    }

    proptest! {
        #[test]
        fn a_watched_copy_outlives_neither_the_read_bound_nor_the_present_budget_unannounced(
            id: u64,
            read_bound in prop_oneof![0..300u32, Just(32_000)],
            adaptive: bool,
            pushes in prop::collection::vec((1..40u32, prop_oneof![Just(1), 1..500u32], 1..20u32), 1..200),
        ) {
            let staleness = Staleness { read_bound, adaptive, ..scaled(7.0) };
            let (id, mut usage, mut version) = (RowId(id), RowUsage::default(), Version(0));
            let (mut copy, mut is_watched) = (version, false);
            for (updates, occurrences, caches) in pushes {
                let budgets = budgets(&ADAGRAD, staleness, caches);
                let from = version;
                version.0 += u64::from(updates);
                usage.record_push(&staleness.tuning, 0, updates, updates * occurrences, version);
                if budgets.passes_mark(id, from, version, &mut usage) || !is_watched {
                    let renewed = budgets.renew(id, HeldCopy { version: copy, own_updates: 0 }, version, usage);
                    copy = if renewed.is_some() { copy } else { version };
                    is_watched = renewed.unwrap_or(budgets.terms(version, usage)).watched;
                }
                prop_assert!(version.0 - copy.0 <= budgets.of_row(id, version, usage).min(read_bound).into());
            }
        }
    }

    #[test]
    fn rows_with_equal_traffic_pass_their_marks_at_different_times() {
        let budgets =
            budgets(&ADAGRAD, Staleness { read_bound: 99, adaptive: false, ..Staleness::default() }, 4);
        for version in (0..100).map(Version) {
            let passes =
                |&id: &u64| budgets.passes_mark(RowId(id), version, version.next(), &mut RowUsage::default());
            assert!((850..1150).contains(&(0..100_000).filter(passes).count()));
        }
    }

    #[test]
    fn young_rows_and_very_hot_rows_earn_little() {
        let budgets = budgets(&ADAGRAD, scaled(7.0), 100);
        let budget = |version, occurrences| budgets.of_row(RowId(1), Version(version), used(occurrences, 9));
        assert_eq!(budget(0, 1), 0);
        assert!(budget(10_000, 1) > 700 && budget(10_000, 100) < 40);
        assert!(budgets.terms(Version(10_000), used(100, 9)).late);
        assert!(!budgets.terms(Version(10), used(1, 9)).late);
    }

    #[test]
    fn at_a_constant_rate_a_budget_stops_growing() {
        let budgets =
            budgets(&TableSpec { optimizer: Optimizer::Sgd { lr: 1.0 }, ..ADAGRAD }, Staleness::default(), 8);
        let budget = |version| budgets.of_row(RowId(1), Version(version), used(1, 9));
        assert!(budget(100) < budget(1 << 20) && budget(1 << 20) == budget(1 << 30));
    }

    #[test]
    fn under_sgd_a_hot_row_is_read_late_however_old_it_is() {
        let is_late = |spec, occurrences| {
            budgets(&spec, Staleness::default(), 8).terms(Version(1 << 30), used(occurrences, 9)).late
        };
        let sgd = TableSpec { optimizer: Optimizer::Sgd { lr: 1.0 }, ..ADAGRAD };
        assert!(is_late(sgd, 8) && !is_late(sgd, 1) && !is_late(ADAGRAD, 8));
    }

    #[test]
    fn a_caches_own_updates_neither_age_its_copy_nor_hurry_its_pushes() {
        let budgets = budgets(&ADAGRAD, Staleness { read_bound: 50, ..Staleness::default() }, 8);
        let renew = |own_updates| {
            budgets.renew(RowId(1), HeldCopy { version: Version(1), own_updates }, Version(99), used(1, 1))
        };
        assert!(renew(50).is_none());
        assert_eq!(renew(98).unwrap().hold, u16::MAX);
        assert!(budgets.terms(Version(99), used(1, 8)).hold <= 1);
    }
}
