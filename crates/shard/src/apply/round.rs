//! A round: add up all hosts' gradients of a step, and take one optimizer step for each row.
//!
//! The sum of floats depends on their order, so a round's pushes are logged in the order of their hosts, and never in
//! that of their arrival. A [`crate::Preview`] shows readers the step before it is logged, with the same arithmetic.

use std::collections::BTreeMap;

use embank_planted::planted;
use embank_rows::{Optimizer, TableId, TableSpec};
use embank_wire::transfer::RoundHistory;
use embank_wire::{Forecast, Push, Retention, Staleness, Step};
use serde::{Deserialize, Serialize};

use crate::apply::entry::blocks_by_table;
use crate::apply::lease::{Calendar, RowUsage};
use crate::apply::overlaps::JobOverlaps;
use crate::apply::rates::{self, MeanRates};
use crate::apply::sums::RowSum;
use crate::shard::Shard;
use crate::table::ApplyContext;

/// What one job's hosts have pushed to a shard in one step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Round {
    /// The step of a synchronous job. A free-running job has none, and each table counts its own rounds instead.
    pub step: Option<Step>,
    /// How many hosts the job has.
    pub hosts: u32,
    /// The learning rates. A table that has none here keeps its last one.
    pub rates: Vec<(TableId, f32)>,
    /// In the order in which they are added up, and without their tags.
    pub pushes: Vec<Push>,
    /// Whether all of its gradients are of this very step, so that no row steps at a mean of earlier rates.
    pub is_exact: bool,
    /// What the hosts' forecasts have in common.
    pub overlaps: JobOverlaps,
    /// The rules by which it is applied, so that an earlier release's log is replayed to the bits that it gave.
    /// Under 0 it counts as one of a table's rounds even with no rate for it, and a `max_rows` shortens no lease.
    /// Nor are the rates bounded that all tables remember together, since its rows step at those.
    /// Under 1 fixed leases are short for just as long as the table has a `max_rows`.
    pub rules: u32,
}

impl Round {
    /// The [`Self::rules`] of this release.
    pub const RULES: u32 = 2;

    /// The round of these tagged `pushes`, at the mean of the rates that they name.
    pub fn new(step: Option<Step>, hosts: u32, mut pushes: Vec<Push>) -> Self {
        let is_exact = pushes.iter().all(|push| push.tag.as_ref().is_some_and(|tag| tag.is_exact));
        let (overlaps, mut rates) = (overlaps(hosts, &pushes), BTreeMap::<_, Mean>::new());
        for (table, rate) in pushes.iter_mut().filter_map(|push| push.tag.take()).flat_map(|tag| tag.rates) {
            rates.entry(table).or_default().add(rate);
        }
        let rates = rates.into_iter().filter_map(|(table, rate)| Some((table, rate.get()?))).collect();
        Self { step, hosts, rates, pushes, is_exact, overlaps, rules: Self::RULES }
    }
}

/// The `pushes` are in order of host, and only last parts have forecasts.
fn overlaps(hosts: u32, pushes: &[Push]) -> JobOverlaps {
    let job = pushes.iter().find_map(|push| Some(push.tag.as_ref()?.job)).unwrap_or_default();
    let forecasts = Vec::from_iter(pushes.iter().filter_map(Push::forecast));
    let is_complete = forecasts.len() == hosts as usize;
    JobOverlaps { job, hosts: if is_complete { Forecast::overlaps(&forecasts) } else { Vec::new() } }
}

impl Shard {
    /// An empty round, if restores have brought far more rates than any round leaves. A restore cannot bound them
    /// itself, since those in an earlier release's log did not.
    pub fn round_to_bound_rates(&self) -> Option<Round> {
        (self.tables.count_rates() > 2 * rates::MAX_RATES).then(|| Round::new(None, 1, Vec::new()))
    }

    pub(crate) fn take_round(&mut self, at: ApplyContext, round: &Round) {
        let pushes: Vec<_> = round.pushes.iter().filter(|push| self.writers.take(push)).collect();
        self.overlaps.replace(&round.overlaps);
        pushes.iter().for_each(|push| self.note_author(push));
        let (rates, mut blocks) =
            (BTreeMap::from_iter(round.rates.iter().copied()), blocks_by_table(&pushes));
        // A table notes a step's rate even if none of this shard's rows is due.
        rates.keys().for_each(|&table| _ = blocks.entry(table).or_default());
        for (id, blocks) in blocks {
            self.apply_verdicts(at, id, &blocks);
            let Some(table) = self.tables.get_mut(&id) else { continue };
            blocks.iter().for_each(|block| self.sums.add(&table.spec, block));
            let terms = RoundTerms {
                step: round.step,
                hosts: round.hosts,
                rate: rates.get(&id).copied(),
                is_exact: round.is_exact,
                rules: round.rules,
            };
            self.snapshots.guard(id, |guard| {
                table.take_round(at, terms, &self.sums, |slot, row| guard.before_change(slot, row))
            });
            self.sums.clear();
        }
        if let Some(most) = rates::most_kept(self.catalog.tables.len()).filter(|_| round.rules > 0) {
            self.tables.keep_latest_rates(most);
        }
    }
}

/// What a round says to one table, besides gradients.
#[derive(Clone, Copy)]
pub(crate) struct RoundTerms {
    pub step: Option<Step>,
    pub hosts: u32,
    pub rate: Option<f32>,
    pub is_exact: bool,
    /// See [`Round::rules`].
    pub rules: u32,
}

/// Takes one round's steps on one table's rows, or on copies of them.
pub(crate) struct Stepper {
    optimizer: Optimizer,
    step: Step,
    rates: MeanRates,
    is_exact: bool,
    /// As it is after the round.
    pub calendar: Calendar,
    scratch: Vec<f32>,
}

impl Stepper {
    /// Adds the round to the table's `history`.
    pub fn begin(
        spec: &TableSpec,
        staleness: &Staleness,
        retention: &Retention,
        history: &mut RoundHistory,
        terms: RoundTerms,
    ) -> Self {
        let (optimizer, step) = (spec.optimizer, terms.step.unwrap_or(history.next_step));
        let longest_lease = staleness.longest_lease(&optimizer);
        let rate = terms.rate.or(history.rates.is_empty().then_some(optimizer.lr()));
        rates::record(history, step, terms.hosts, rate, longest_lease);
        // Every shard hears of a step that has a rate for the table. Of another, only those with a row that is due.
        history.rounds = history.rounds.saturating_add((terms.rate.is_some() || terms.rules == 0).into());
        let calendar = match (Calendar::new(spec, staleness, history), terms.rules) {
            (calendar, 0) => calendar.with_limit(false),
            (calendar, 1) => calendar.with_limit(retention.max_rows.is_some()),
            (calendar, _) => calendar,
        };
        let rates = MeanRates::new(history, step, longest_lease);
        Self { optimizer, step, rates, is_exact: terms.is_exact, calendar, scratch: Vec::new() }
    }

    /// Changes a row's `floats`, and returns its new usage.
    #[inline]
    pub fn step(&mut self, floats: &mut [f32], usage: RowUsage, sum: RowSum<'_>) -> RowUsage {
        let steps = if self.is_exact { 1 } else { self.calendar.steps_held(usage, self.step) };
        let rate = sum.rate.unwrap_or_else(|| self.rates.over(steps));
        let rate = self.calendar.damped(rate, usage, steps, sum.occurrences);
        planted!(Bug::RoundIgnoresSchedule, let rate = self.optimizer.lr());
        let gradient = self.optimizer.decayed(sum.gradient, floats, sum.uses, &mut self.scratch);
        self.optimizer.step(floats, gradient, rate);
        self.calendar.after_round(usage, self.step, sum.occurrences)
    }
}

/// The mean of equal numbers is exactly that number.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mean {
    sum: f64,
    count: u32,
}

impl Mean {
    pub fn add(&mut self, term: f32) {
        (self.sum, self.count) = (self.sum + f64::from(term), self.count + 1);
    }

    pub fn get(self) -> Option<f32> {
        (self.count > 0).then(|| (self.sum / f64::from(self.count)) as f32)
    }
}
