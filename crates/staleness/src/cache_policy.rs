//! The cache's half of the trade between model quality and traffic.
//!
//! The shard's half is [`crate::Budgets`]. Nothing here can break a promise: the cache enforces the read
//! bound and the write bound whatever these rules say.

use embank_rows::{HeldSteps, Optimizer, TableSpec, Version, mix};

use crate::budget::{CopyTerms, is_worth_announcing};
use crate::config::Staleness;
use crate::pace::Pace;
use crate::training::{CacheReport, ShardReport};

/// What a cache keeps, reads late, measures and pushes, for one table.
#[derive(Clone, Copy)]
pub struct CachePolicy {
    staleness: Staleness,
    pace: Pace,
    max_held_steps: f32,
    /// How many caches the shards count, or 0 before any has said.
    caches: u32,
    /// The trainers whose gradients made the last step.
    trainers: u16,
    /// How many trainers take steps of their own, one after another, and how many of this round's are taken.
    turns: u16,
    turns_taken: u16,
    /// The rounds that this cache has taken part in, and those that the table has had.
    steps: u32,
    rounds: u32,
    /// The first round in which a shared table is prefetched, or is again.
    prefetch_from: u32,
}

/// How a step joins those that a cache holds back for its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Merge {
    /// Exactly: [`HeldSteps::step`].
    LocalStep,
    /// By adding its gradient: [`HeldSteps::add_gradient`].
    Sum,
    /// Not at all, so those have to be pushed first.
    Impossible,
}

/// How the meter samples a cache's hits.
#[derive(Clone, Copy, Debug)]
pub struct ProbePlan {
    /// The chance that one occurrence of a row is measured, in a step that is.
    pub chance: f32,
    /// One step in this many is.
    pub period: u32,
}

impl CachePolicy {
    /// The policy of a cache that knows nothing yet of the table's training.
    pub fn new(spec: &TableSpec, staleness: Staleness) -> Self {
        let max_steps = staleness.write_bound.min(u16::MAX.into()) as f32;
        let max_held_steps = max_steps * staleness.tuning.write_bound_share.min(1.0);
        let pace = Pace::of(spec, &staleness.tuning);
        let prefetch_from = pace.rounds_without_prefetch;
        Self {
            staleness,
            pace,
            max_held_steps,
            caches: 0,
            trainers: 1,
            turns: 1,
            turns_taken: 0,
            steps: 0,
            rounds: 0,
            prefetch_from,
        }
    }

    /// The table's settings.
    pub fn staleness(&self) -> &Staleness {
        &self.staleness
    }

    /// How many caches train the table, as far as is known.
    pub fn caches(&self) -> u32 {
        self.caches
    }

    /// Takes one shard's `report`, and the most `caches` that any shard counts.
    pub fn hear(&mut self, caches: u32, report: &ShardReport) {
        self.caches = caches;
        // If any cache is at work, it may have finished the round that this one is in.
        self.rounds = self.rounds.max(report.rounds.saturating_sub(caches.min(1)));
        self.prefetch_from = self.prefetch_from.max(report.prefetch_from);
    }

    /// Sets how many trainers run freely on this cache. A round then has a step from each.
    pub fn set_turns(&mut self, turns: usize) {
        self.turns = turns.try_into().unwrap_or(u16::MAX).max(1);
    }

    /// Whether a step's gradients may have missed the steps of this cache's other trainers.
    pub fn has_overlapping_steps(&self) -> bool {
        (self.turns > 1 || self.steps == 0) && !self.is_alone()
    }

    /// Counts a step of so many `trainers`, and returns the share of the learning rate that it gets.
    pub fn begin_step(&mut self, trainers: u16) -> f32 {
        if self.turns_taken == 0 || self.turns_taken >= self.turns {
            (self.steps, self.rounds) = (self.steps.saturating_add(1), self.rounds.saturating_add(1));
            self.turns_taken = 0;
        }
        (self.trainers, self.turns_taken) = (trainers, self.turns_taken + 1);
        (self.rounds as f32 / self.staleness.warmup_rounds.max(1) as f32).min(1.0)
    }

    /// What the next push says of this cache, apart from the meter's reading.
    pub fn report(&self) -> CacheReport {
        let (trainers, runs_freely) = (self.trainers.max(self.turns), self.turns > 1);
        CacheReport { rounds: self.rounds, trainers, reading: None, runs_freely }
    }

    /// Whether no other cache trains the table. A table counts as shared until that has been shown.
    #[inline]
    pub fn is_alone(&self) -> bool {
        self.caches == 1 && self.steps >= self.staleness.tuning.alone_after_steps
    }

    /// Whether the table is perhaps shared, and does not yet bear the delay of a prefetch: it is young, or the
    /// meter has found that delay costly.
    pub fn is_too_early_to_prefetch(&self) -> bool {
        self.staleness.adaptive && self.rounds < self.prefetch_from && self.steps > 0 && !self.is_alone()
    }

    /// Whether oscillation would be a sign of harm now. While the learning rate still rises, the hot rows of
    /// a large job swing in runs that end as well as synchronous training does.
    #[inline]
    pub fn checks_oscillation(&self) -> bool {
        self.caches > 1 && self.rounds >= self.staleness.warmup_rounds
    }

    /// Whether this is the step in which to judge how a new table has started: with no warm-up, and with trainers
    /// that run freely. Other caches show that by getting ahead of this one.
    pub fn checks_start(&self) -> bool {
        let start_rounds = self.staleness.tuning.start_rounds;
        self.staleness.warmup_rounds == 0
            && (self.steps, self.turns_taken) == (start_rounds, 1)
            && (self.rounds > start_rounds || self.turns > 1)
            && self.rounds < 10 * start_rounds
    }

    /// The terms of a row that was never written, for which a shard sends none.
    pub fn unwritten_terms(&self) -> CopyTerms {
        let Staleness { read_bound, adaptive, tuning, .. } = &self.staleness;
        let watched = is_worth_announcing(tuning, *read_bound, self.all_trainers());
        if *adaptive { CopyTerms::default() } else { CopyTerms::fixed(*read_bound, self.caches, watched) }
    }

    /// Whether a prefetched row that occurs `count` times in its batch is read again just before use.
    #[inline]
    pub fn is_read_late(&self, terms: CopyTerms, version: Version, count: u32) -> bool {
        terms.late || (version == Version(0) && !terms.watched && count >= 2)
    }

    /// Whether such a row is reason enough for the round trip. Most only come along with a hotter one. And in
    /// most batches some cold row occurs twice by chance, or because one visitor came back, and no other worker
    /// is racing for it.
    #[inline]
    pub fn needs_late_read(&self, terms: CopyTerms, version: Version, count: u32) -> bool {
        let tuning = &self.staleness.tuning;
        let is_shared = version.0 >= u64::from(self.caches.max(tuning.hot_row_sightings));
        let trainers = u32::from(self.trainers.max(1));
        let occurrences = count as f32 / trainers.min(count) as f32;
        self.is_read_late(terms, version, count)
            && (is_shared || count >= tuning.hot_row_sightings)
            && !self.is_alone()
            && self.pace.bearable_delay(version, occurrences) < self.all_trainers().max(1) as f32
    }

    /// Whether a row seen for the first time is worth a free slot, because a copy of it would last.
    #[inline]
    pub fn caches_on_first_use(&self, terms: CopyTerms) -> bool {
        terms.hold > 0 || self.is_alone()
    }

    /// Whether a copy may serve so long that the rounding errors of its own pushes would add up. Any other is soon
    /// replaced by the shard's row.
    #[inline]
    pub fn copy_lasts(&self, terms: CopyTerms) -> bool {
        terms.hold > 1 || self.caches <= 1
    }

    /// Whether a hot row has so many steps in flight that the worker should wait for them.
    ///
    /// They are staleness like any other. If only the write bound held workers back, a slow shard
    /// would let them all run that many steps ahead of the rows that they read.
    #[inline]
    pub fn is_too_far_ahead(&self, terms: CopyTerms, steps_in_flight: u16, count: u32) -> bool {
        let allowed = self.staleness.tuning.extra_in_flight.max(1) + u32::from(terms.hold);
        count >= 2 && self.caches > 1 && u32::from(steps_in_flight) >= allowed
    }

    /// How a step at `lr` joins those that are `held`, if it `can_step` on its copy or cannot.
    #[inline]
    pub fn merge(&self, optimizer: &Optimizer, held: HeldSteps, lr: f32, can_step: bool) -> Merge {
        let is_sum = held.steps() > 1 && !held.has_state();
        match optimizer {
            _ if held.steps() == 0 => Merge::Sum,
            Optimizer::Sgd { .. } => Merge::Sum,
            // Several caches' moments cannot be merged, and one step on their sum does better than trying to.
            Optimizer::Adam { .. } if is_sum || (self.caches > 1 && !held.has_state()) => {
                let is_alike =
                    (lr - held.lr()).abs() <= self.staleness.tuning.window_lr_tolerance * held.lr();
                if is_alike && self.caches > 1 { Merge::Sum } else { Merge::Impossible }
            }
            _ if can_step => Merge::LocalStep,
            _ => Merge::Impossible,
        }
    }

    /// Whether a row is pushed now that it holds so many `steps`, of so many `updates`. The caller changes
    /// `draw` after each push, so that neither rows nor workers fall into step.
    #[inline]
    pub fn should_push(&self, terms: CopyTerms, steps: u16, updates: u32, draw: u64) -> bool {
        let share = 0.5 + (mix(draw) >> 40) as f32 / (1 << 25) as f32;
        let is_private = self.staleness.adaptive && self.is_alone();
        // Only its pushes show a new cache to the others, and tell it whether it is alone.
        let is_new = self.staleness.adaptive && self.steps < self.staleness.tuning.alone_after_steps;
        is_new
            || f32::from(steps) >= self.max_held_steps * share
            || (!is_private && updates as f32 >= f32::from(terms.hold) * share)
    }

    /// What the meter's readings are multiplied by. Under Adam they fall short of the harm to the final model.
    pub fn cost_factor(&self, optimizer: &Optimizer) -> f32 {
        if matches!(optimizer, Optimizer::Adam { .. }) { self.staleness.tuning.adam_cost_factor } else { 1.0 }
    }

    /// How the meter samples a step with so many `ids`, if the random `draw` picks that step at all.
    pub fn probe_plan(&self, ids: u64, draw: u64) -> Option<ProbePlan> {
        let tuning = &self.staleness.tuning;
        // An older table pools its readings over more rounds, and so can leave some out.
        let period = (self.rounds / tuning.probe_rounds.max(1)).min(tuning.max_probe_period).max(1);
        let chance = tuning.probe_share.min(tuning.max_probes as f32 / ids.max(1) as f32);
        draw.is_multiple_of(period.into()).then_some(ProbePlan { chance, period })
    }

    #[inline]
    fn all_trainers(&self) -> u32 {
        self.caches.saturating_mul(self.trainers.max(self.turns).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Budgets, RowUsage, Training};

    const SPEC: TableSpec = TableSpec {
        dim: 16,
        optimizer: Optimizer::RowwiseAdagrad { lr: 0.025, eps: 1e-10, initial_accumulator: 0.0 },
        init: embank_rows::Init::Zeros,
    };

    fn after(rounds: u32) -> ShardReport {
        ShardReport { rounds, ..ShardReport::default() }
    }

    #[test]
    fn a_warm_row_comes_along_in_a_late_read_but_only_a_hot_one_is_worth_the_round_trip() {
        // The thousandth round of 8 caches with 8 trainers each.
        let (staleness, version) = (Staleness::default(), Version(64_000));
        let mut policy = CachePolicy::new(&SPEC, staleness);
        policy.hear(8, &after(1000));
        policy.begin_step(8);
        let training = Training { caches: 8, trainers_per_cache: 8, ..Training::default() };
        let judge = |occurrences: u32| {
            let mut usage = RowUsage::default();
            usage.record_push(&staleness.tuning, 0, 64_000, 64_000 * occurrences, version);
            let (terms, count) =
                (Budgets::new(&SPEC, &staleness, &training).terms(version, usage), 8 * occurrences);
            (policy.is_read_late(terms, version, count), policy.needs_late_read(terms, version, count))
        };
        assert_eq!([1, 4, 100].map(judge), [(false, false), (true, false), (true, true)]);
    }

    #[test]
    fn a_table_with_long_steps_waits_longer_before_it_is_prefetched_and_so_does_one_that_a_shard_pauses() {
        let first_round = |lr, prefetch_from| {
            let optimizer = Optimizer::RowwiseAdagrad { lr, eps: 1e-10, initial_accumulator: 0.0 };
            let mut policy = CachePolicy::new(&TableSpec { optimizer, ..SPEC }, Staleness::default());
            policy.hear(2, &ShardReport { prefetch_from, ..after(0) });
            (1..).find(|_| policy.begin_step(1) > 0.0 && !policy.is_too_early_to_prefetch()).unwrap()
        };
        assert_eq!([0.01, 0.1, 9.0].map(|lr| first_round(lr, 0)), [30, 244, 300]);
        assert_eq!(first_round(0.01, 500), 500);
    }

    #[test]
    fn a_warm_up_follows_the_tables_rounds_even_in_a_cache_that_joins_late() {
        let mut policy = CachePolicy::new(&SPEC, Staleness { warmup_rounds: 4, ..Staleness::default() });
        assert_eq!([(); 2].map(|()| policy.begin_step(1)), [0.25, 0.5]);
        policy.hear(2, &after(3));
        assert_eq!((policy.begin_step(1), policy.checks_oscillation()), (0.75, false));
        policy.hear(2, &after(900));
        assert_eq!((policy.begin_step(1), policy.checks_oscillation()), (1.0, true));
        let mut reopened = CachePolicy::new(&SPEC, *policy.staleness());
        reopened.hear(0, &after(2));
        assert_eq!(reopened.begin_step(1), 0.75);
        assert_eq!(CachePolicy::new(&SPEC, Staleness::default()).begin_step(1), 1.0);
    }
}
