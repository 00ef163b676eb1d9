//! Which strides one trainer can take, and when its job votes on that.

use embank_wire::Stride;

use super::announced::Announced;
use super::lag::LagBudget;
use super::machine::WindowOptions;
use super::tables::JobTables;
use super::vote::WhyOut;
use crate::call::Gradients;
use crate::config::{CacheConfig, row_bytes};

/// A job votes in every so many steps since its start or its last drain. Entering and leaving cost a drain each, so this
/// bounds what a loop loses that keeps falling out of windows.
const STEPS_BETWEEN_VOTES: u64 = 128;
/// A vote goes by so many of the latest steps.
const RECENT_STEPS: u64 = 32;

pub(super) struct Readiness {
    cache: CacheConfig,
    skips_ramp: bool,
    /// The trainer's steps since the job's start or its own last drain.
    steps: u64,
    /// For each of [`Stride::ALL`], how many of the latest steps in a row were announced far enough ahead.
    timely_steps: [u64; Stride::ALL.len()],
    /// The shortest stride whose rounds have been too large.
    refused_from: Option<Stride>,
    /// Whether a shard has said that the present stride's rounds may be too large.
    pub is_too_large: bool,
    pub lag: LagBudget,
}

/// All that decides a trainer's flags in one step.
pub(super) struct View<'a> {
    readiness: &'a Readiness,
    tables: &'a JobTables,
    announced: &'a Announced,
    step: u64,
    /// The learning rates of the tables that have gradients.
    rates: Vec<Option<f32>>,
    /// How many steps ahead all of the step's rows were announced.
    lead: u64,
}

impl Readiness {
    pub fn new(cache: CacheConfig, WindowOptions { skips_ramp }: WindowOptions) -> Self {
        let (steps, timely_steps, refused_from, is_too_large, lag) = Default::default();
        Self { cache, skips_ramp, steps, timely_steps, refused_from, is_too_large, lag }
    }

    pub fn start_again(&mut self) {
        *self = Self::new(self.cache, WindowOptions { skips_ramp: self.skips_ramp });
    }

    /// Whether the trainer's next step has a vote. In windows, that can only lengthen the stride.
    pub fn is_vote(&self, is_in_windows: bool) -> bool {
        (self.skips_ramp && !is_in_windows) || (self.steps + 1).is_multiple_of(STEPS_BETWEEN_VOTES)
    }

    pub fn needs_ages(&self) -> bool {
        !self.skips_ramp
    }

    pub fn refuse_from(&mut self, stride: Stride) {
        self.refused_from = Some(stride);
    }

    /// For the trainer's own `step`, which has these `gradients`.
    pub fn view<'a>(
        &'a self,
        tables: &'a JobTables,
        announced: &'a Announced,
        step: u64,
        gradients: &[Gradients],
    ) -> View<'a> {
        let (rates, lead) = (tables.rates(gradients), lead_of(announced, step, gradients));
        View { readiness: self, tables, announced, step, rates, lead }
    }

    /// Notes that the cache has accepted that step.
    pub fn note_step(
        &mut self,
        tables: &mut JobTables,
        announced: &Announced,
        step: u64,
        gradients: &[Gradients],
    ) {
        let lead = lead_of(announced, step, gradients);
        for (stride, timely_steps) in Stride::ALL.into_iter().zip(&mut self.timely_steps) {
            *timely_steps = if lead >= 2 * stride.steps() { *timely_steps + 1 } else { 0 };
        }
        for (lr, table) in tables.rates(gradients).into_iter().zip(tables.iter_mut()) {
            if let Some(lr) = lr {
                table.last_trained = Some((step, lr));
                table.age.steps += 1;
                table.age.rate_sum += f64::from(lr);
            }
        }
        self.steps += 1;
        self.lag.note_step();
    }
}

impl View<'_> {
    /// Why the job must leave its windows of this `stride` after the step, if it must.
    pub fn reason_to_leave(&self, stride: Stride) -> Option<WhyOut> {
        if self.readiness.is_too_large {
            Some(WhyOut::TooLarge)
        } else if !self.readiness.skips_ramp && self.readiness.lag.is_spent(stride) {
            Some(WhyOut::Lag)
        } else if self.tables.iter().any(|it| it.is_evicted) {
            Some(WhyOut::Evicted)
        } else if let Some(why) = self.obstacle_in_tables(stride, self.rates.iter().copied()) {
            Some(why)
        } else if self.tables.iter().zip(&self.rates).any(|(table, lr)| lr.is_some() && !table.is_nominated) {
            Some(WhyOut::NewTable)
        } else {
            (self.lead < 2 * stride.steps()).then_some(WhyOut::Unannounced)
        }
    }

    /// Why this trainer votes against a `stride`, if it does.
    pub fn obstacle(&self, stride: Stride) -> Option<WhyOut> {
        if self.tables.stride() < Some(stride) {
            Some(WhyOut::NoStride)
        } else if let Some(why) = self.obstacle_in_tables(stride, self.recent_rates()) {
            Some(why)
        } else if self.readiness.refused_from.is_some_and(|it| it <= stride) {
            Some(WhyOut::TooLarge)
        } else if self.readiness.lag.is_waiting() {
            Some(WhyOut::Lag)
        } else if !self.has_room(stride) {
            Some(WhyOut::Cache)
        } else if !self.is_announced(stride) {
            Some(WhyOut::Unannounced)
        } else {
            None
        }
    }

    /// The latest rate of each table that this trainer has trained lately.
    pub fn recent_rates(&self) -> impl Iterator<Item = Option<f32>> {
        self.tables.iter().zip(&self.rates).map(|(table, lr)| {
            lr.or(table.last_trained.filter(|it| it.0 + RECENT_STEPS > self.step).map(|it| it.1))
        })
    }

    fn obstacle_in_tables(&self, stride: Stride, rates: impl Iterator<Item = Option<f32>>) -> Option<WhyOut> {
        // Even a table that the job only looks up is read two windows ahead.
        if self.tables.iter().any(|it| u64::from(it.info.staleness.read_bound) < 2 * stride.steps()) {
            return Some(WhyOut::Bounds);
        }
        // If all tables began exact, the job's drains take no steps. So it could not leave windows again, even if it trains
        // none of those tables.
        if self.tables.iter().all(|it| it.began_exact) {
            return Some(WhyOut::Bounds);
        }
        self.tables
            .iter()
            .zip(rates)
            .find_map(|(table, lr)| table.obstacle(stride, lr?, self.readiness.skips_ramp))
    }

    fn next_two_windows(&self, stride: Stride) -> std::ops::Range<u64> {
        self.step + 1..self.step + 1 + 2 * stride.steps()
    }

    fn is_announced(&self, stride: Stride) -> bool {
        let place = Stride::ALL.iter().position(|&it| it == stride).expect("it is a stride");
        let has_been =
            self.lead >= 2 * stride.steps() && self.readiness.timely_steps[place] + 1 >= RECENT_STEPS;
        (has_been || self.readiness.skips_ramp)
            && self.next_two_windows(stride).all(|it| self.announced.has_step(it))
    }

    /// Whether this trainer's own batches fit. A cache holds all announced rows in any case, and what the host's other
    /// trainers add to them may come [on top](CacheConfig::bytes), as it does outside windows.
    fn has_room(&self, stride: Stride) -> bool {
        let cache = &self.readiness.cache;
        let bytes = self.tables.iter().map(|table| {
            let rows = self.announced.rows(table.handle, self.next_two_windows(stride));
            rows * u64::from(row_bytes(table.info.spec.dim + 1, false))
        });
        cache.bytes > 0 && !cache.max_read_delay.is_zero() && bytes.sum::<u64>() <= cache.row_budget()
    }
}

fn lead_of(announced: &Announced, step: u64, gradients: &[Gradients]) -> u64 {
    gradients.iter().map(|it| announced.lead_of(it.table, &it.batch, step)).min().unwrap_or(u64::MAX)
}
