//! The learning rates of a round, and a table's recent ones.
//!
//! A row that is due every 16 steps takes one optimizer step for all of them. It does so at the mean of their rates,
//! or a schedule would treat rows differently by where their due steps happen to fall. Hosts send that mean with each
//! row. Rounds that were logged before they did are replayed at the mean of the table's last rates.

use embank_rows::{Invalid, TableId, check_lr, require};
use embank_wire::transfer::RoundHistory;
use embank_wire::{Catalog, Rates, Staleness, Step, TableMap};

const MAX_STRAY_RUNS: usize = 1 << 12;

/// The rates that a round's parts name. Each part names those of the tables that its host has trained in the step.
#[derive(Clone)]
pub enum RoundRates {
    /// The hosts of a synchronous job must agree, so a part that names no further table costs one comparison.
    Agreed(Rates),
    /// Free-running hosts may be at different steps of a schedule. This has each table's sum and count.
    Averaged(TableMap<(f64, u32)>),
}

impl RoundRates {
    /// For a round at this `step`, if it has one.
    pub fn new(step: Option<Step>) -> Self {
        if step.is_some() { Self::Agreed(Rates::default()) } else { Self::Averaged(TableMap::default()) }
    }

    /// Adds one part's.
    pub fn add(&mut self, rates: &Rates) {
        match self {
            Self::Agreed(all) if all.covers(rates, |_, _| true) => {}
            Self::Agreed(all) => *all = all.zip(rates, Option::or),
            Self::Averaged(sums) => {
                *sums = sums.zip(rates, |earlier, rate| {
                    let (sum, count) = earlier.unwrap_or_default();
                    Some((sum + rate.map_or(0.0, f64::from), count + u32::from(rate.is_some())))
                });
            }
        }
    }

    /// Each table's mean. That of equal rates is exactly that rate.
    pub fn means(&self) -> Rates {
        match self {
            Self::Agreed(all) => all.clone(),
            Self::Averaged(sums) => {
                sums.zip(&Rates::default(), |it, _| it.map(|(sum, count)| (sum / f64::from(count)) as f32))
            }
        }
    }

    /// A table for which `rates` has another rate than the parts so far, if they must agree.
    pub fn conflict(&self, rates: &Rates) -> Option<TableId> {
        let Self::Agreed(all) = self else { return None };
        if all.covers(rates, |ours, theirs| ours == theirs) {
            return None;
        }
        all.zip(rates, |ours, theirs| (ours? != theirs?).then_some(())).first().map(|(table, ())| table)
    }

    /// Forgets the rates of tables that do not exist, if those are so many that they could make an entry outgrow its frame.
    pub(crate) fn bound_by(&mut self, catalog: &Catalog) {
        fn bound<T: Copy + PartialEq>(map: &mut TableMap<T>, catalog: &Catalog) {
            if map.runs().len() > catalog.tables.len() + MAX_STRAY_RUNS {
                *map = catalog.tables_in(map).map(|(table, value)| (table.id, value)).collect();
            }
        }
        match self {
            Self::Agreed(all) => bound(all, catalog),
            Self::Averaged(sums) => bound(sums, catalog),
        }
    }
}

/// All tables together remember so many rates at most, since those travel in one frame when a shard is copied or saved.
pub(crate) const MAX_RATES: usize = 1 << 19;

/// How many rates each of so many `tables` may remember, if that is fewer than the longest lease could leave.
pub(crate) fn most_kept(tables: usize) -> Option<usize> {
    Some((MAX_RATES / tables.max(1)).max(1)).filter(|&most| most <= Staleness::MAX_LEASE_STEPS as usize)
}

/// Notes a round at `step` of a job of so many `hosts`. With no `rate`, the last one holds. Rates are remembered
/// for so many `steps_kept`.
pub(crate) fn record(history: &mut RoundHistory, step: Step, hosts: u32, rate: Option<f32>, steps_kept: u32) {
    let rates = &mut history.rates;
    // A new job counts from 0 again, and the old one's steps mean nothing to it.
    if rates.last().is_some_and(|&(from, _)| from >= step) {
        *rates =
            rates.pop().map(|(_, last)| (Step(0), last)).filter(|_| rate.is_none()).into_iter().collect();
    }
    if let Some(rate) = rate.filter(|&rate| rates.last().is_none_or(|&(_, last)| last != rate)) {
        rates.push((step, rate));
        let outdated = rates.partition_point(|(from, _)| step.0 - from.0 >= steps_kept.max(1).into());
        rates.drain(..outdated.saturating_sub(1));
        history.peak_rate = history.peak_rate.max(rate);
    }
    (history.next_step, history.hosts) = (Step(step.0.wrapping_add(1)), hosts);
}

/// Refuses a history from a checkpoint that no rounds could have made.
pub(crate) fn check(history: &RoundHistory) -> Result<(), Invalid> {
    let rates = &history.rates;
    require!(
        rates.len() <= Staleness::MAX_LEASE_STEPS as usize + 1 && rates.is_sorted_by(|a, b| a.0 < b.0),
        "the saved learning rates are too many, or out of order"
    );
    require!(history.watch.is_sound(), "the saved measurements of the slack are negative or not finite");
    rates.iter().map(|&(_, rate)| rate).chain([history.peak_rate]).try_for_each(check_lr)
}

/// The mean rate of the last so many `steps` of a `history`, which are at least 1. It goes no further back than step 0.
#[inline]
pub(crate) fn mean_of_last(history: &RoundHistory, steps: u32) -> f32 {
    let (mut rates, step) = (&history.rates[..], history.next_step.0.wrapping_sub(1));
    let first = step.saturating_sub(u64::from(steps) - 1);
    match rates {
        [] => unreachable!("a table's first round has a rate"),
        [(_, rate)] => return *rate,
        [.., (from, rate)] if from.0 <= first => return *rate,
        _ => {}
    }
    // This sum is exact while the rate stays the same, so its mean is then that very rate.
    let mut sum = 0.0;
    for earlier in (first..=step).rev() {
        if let [older @ .., (from, _)] = rates
            && from.0 > earlier
            && !older.is_empty()
        {
            rates = older;
        }
        sum += f64::from(rates[rates.len() - 1].1);
    }
    (sum / (step - first + 1) as f64) as f32
}
