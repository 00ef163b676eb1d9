//! The cache's half of the trade between model quality and traffic.
//!
//! The shard's half is [`crate::Budgets`]. Nothing here can break a promise: the cache enforces the read
//! bound and the write bound whatever these rules say.

use embank_rows::{HeldSteps, Optimizer, Version, mix};

use crate::budget::{CopyTerms, is_worth_announcing};
use crate::config::Staleness;
use crate::training::CacheReport;

/// What a cache keeps, reads late, measures and pushes, for one table.
#[derive(Clone, Copy)]
pub struct CachePolicy {
    staleness: Staleness,
    max_held_steps: f32,
    /// How many caches the shards count, or 0 before any has said.
    caches: u32,
    trainers: u16,
    /// The steps that this cache has taken, and the rounds that the table has had.
    steps: u32,
    rounds: u32,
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
    pub fn new(staleness: Staleness) -> Self {
        let max_steps = staleness.write_bound.min(u16::MAX.into()) as f32;
        let max_held_steps = max_steps * staleness.tuning.write_bound_share.min(1.0);
        Self { staleness, max_held_steps, caches: 0, trainers: 1, steps: 0, rounds: 0 }
    }

    /// The table's settings.
    pub fn staleness(&self) -> &Staleness {
        &self.staleness
    }

    /// How many caches train the table, as far as is known.
    pub fn caches(&self) -> u32 {
        self.caches
    }

    /// Takes what the shards say. If any cache is at work, it may have finished the round that this one is in.
    pub fn hear(&mut self, caches: u32, rounds: u32) {
        self.caches = caches;
        self.rounds = self.rounds.max(rounds.saturating_sub(caches.min(1)));
    }

    /// Counts a step of so many `trainers`, and returns the share of the learning rate that it gets.
    pub fn begin_step(&mut self, trainers: u16) -> f32 {
        (self.steps, self.rounds, self.trainers) =
            (self.steps.saturating_add(1), self.rounds.saturating_add(1), trainers);
        (self.rounds as f32 / self.staleness.warmup_rounds.max(1) as f32).min(1.0)
    }

    /// What the next push says of this cache, apart from the meter's reading.
    pub fn report(&self) -> CacheReport {
        CacheReport { rounds: self.rounds, trainers: self.trainers, reading: None }
    }

    /// Whether no other cache trains the table. A table counts as shared until that has been shown.
    #[inline]
    pub fn is_alone(&self) -> bool {
        self.caches == 1 && self.steps >= self.staleness.tuning.alone_after_steps
    }

    /// Whether the table is so young, and perhaps shared, that no row bears the delay of a prefetch.
    pub fn is_too_early_to_prefetch(&self) -> bool {
        let is_young = self.rounds < self.staleness.tuning.rounds_without_prefetch;
        self.staleness.adaptive && is_young && self.steps > 0 && !self.is_alone()
    }

    /// Whether oscillation would be a sign of harm now. While the learning rate still rises, the hot rows of
    /// a large job swing in runs that end as well as synchronous training does.
    #[inline]
    pub fn checks_oscillation(&self) -> bool {
        self.caches > 1 && self.rounds >= self.staleness.warmup_rounds
    }

    /// The terms of a row that was never written, for which a shard sends none.
    pub fn unwritten_terms(&self) -> CopyTerms {
        let Staleness { read_bound, adaptive, tuning, .. } = &self.staleness;
        let watched =
            is_worth_announcing(tuning, *read_bound, self.caches.saturating_mul(self.trainers.into()));
        if *adaptive { CopyTerms::default() } else { CopyTerms::fixed(*read_bound, self.caches, watched) }
    }

    /// Whether a prefetched row that occurs `count` times in its batch is read again just before use.
    #[inline]
    pub fn is_read_late(&self, terms: CopyTerms, version: Version, count: u32) -> bool {
        terms.late || (version == Version(0) && !terms.watched && count >= 2)
    }

    /// Whether such a row is reason enough for the round trip. In most batches some cold row occurs
    /// twice by chance, or because one visitor came back, and no other worker is racing for it.
    #[inline]
    pub fn needs_late_read(&self, terms: CopyTerms, version: Version, count: u32) -> bool {
        let sightings = self.staleness.tuning.hot_row_sightings;
        let is_shared = version.0 >= u64::from(self.caches.max(sightings));
        self.is_read_late(terms, version, count) && (is_shared || count >= sightings) && !self.is_alone()
    }

    /// Whether a row seen for the first time is worth a free slot, because a copy of it would last.
    #[inline]
    pub fn caches_on_first_use(&self, terms: CopyTerms) -> bool {
        terms.hold > 0 || self.is_alone()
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warm_up_follows_the_tables_rounds_even_in_a_cache_that_joins_late() {
        let mut policy = CachePolicy::new(Staleness { warmup_rounds: 4, ..Staleness::default() });
        assert_eq!([(); 2].map(|()| policy.begin_step(1)), [0.25, 0.5]);
        policy.hear(2, 3);
        assert_eq!((policy.begin_step(1), policy.checks_oscillation()), (0.75, false));
        policy.hear(2, 900);
        assert_eq!((policy.begin_step(1), policy.checks_oscillation()), (1.0, true));
        let mut reopened = CachePolicy::new(*policy.staleness());
        reopened.hear(0, 2);
        assert_eq!(reopened.begin_step(1), 0.75);
        assert_eq!(CachePolicy::new(Staleness::default()).begin_step(1), 1.0);
    }
}
