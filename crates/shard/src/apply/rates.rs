//! A table's recent learning rates.
//!
//! A row that is due every 16 steps takes one optimizer step for all of them. It does so at the mean of their rates,
//! or a schedule would treat rows differently by where their due steps happen to fall. Hosts send that mean with each
//! row. Rounds that were logged before they did are replayed at the mean of the table's last rates.

use embank_rows::{Invalid, check_lr, require};
use embank_wire::transfer::RoundHistory;
use embank_wire::{Staleness, Step};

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
    rates.iter().map(|&(_, rate)| rate).chain([history.peak_rate]).try_for_each(check_lr)
}

/// The mean rate of the last step, of the last two, and so on. It has just one if they are all the same.
pub(crate) struct MeanRates(Vec<f32>);

impl MeanRates {
    /// For up to so `many` steps that end with `step`, which is the last one recorded in `history`.
    pub fn new(history: &RoundHistory, step: Step, many: u32) -> Self {
        let (mut rates, first) = (&history.rates[..], step.0.saturating_sub(u64::from(many.max(1)) - 1));
        match rates {
            [] => unreachable!("a table's first round has a rate"),
            [(_, rate)] => return Self(vec![*rate]),
            [.., (from, rate)] if from.0 <= first => return Self(vec![*rate]),
            _ => {}
        }
        // These sums are exact while the rate stays the same, so its mean is then that very rate.
        let mut sum = 0.0;
        let means = (first..=step.0).rev().zip(1u32..).map(|(earlier, count)| {
            if let [older @ .., (from, _)] = rates
                && from.0 > earlier
                && !older.is_empty()
            {
                rates = older;
            }
            sum += f64::from(rates[rates.len() - 1].1);
            (sum / f64::from(count)) as f32
        });
        Self(means.collect())
    }

    /// The mean of the last so many `steps`, which are at least 1.
    #[inline]
    pub fn over(&self, steps: u32) -> f32 {
        self.0[(steps as usize).min(self.0.len()) - 1]
    }
}
