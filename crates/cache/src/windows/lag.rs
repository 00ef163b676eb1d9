//! Whether a job's lag lets it stay in windows, and when it may try them again if not.
//!
//! With each window's hot rows, a shard tells the [`Lag`] that it expects and the lag that is allowed. Those figures are
//! in its log, so they are the same for every trainer, and after a failover. `journal/design/earned-stride.md` has the runs.

use embank_wire::{Lag, Stride};

/// The lag may exceed what is allowed by the allowance of so many steps. So a burst passes, twice the allowed lag is
/// borne for about this long, and ten times for one window.
const STEPS_OF_GRACE: u64 = 32;
/// And by this much more, so that a few rows cannot decide for a tiny job.
const LEAST_GRACE: u64 = 4 * Lag::WHOLE_USE;
/// A job that has left stays out for so many steps, and twice as long after each further try, up to the longest.
const FIRST_WAIT: u64 = 512;
const LONGEST_WAIT: u64 = 16_384;

#[derive(Default)]
pub(super) struct LagBudget {
    /// The expected and the allowed lag, summed since the job last entered windows.
    total: Lag,
    /// How many steps that sum covers, without the window for which the shards have reported ahead.
    steps: u64,
    /// How far the lag has run ahead of what is allowed. Calm windows lower it, but never below zero.
    excess: u64,
    /// The latest wait, and how much is left of it.
    wait: u64,
    wait_left: u64,
}

impl LagBudget {
    pub fn enter(&mut self) {
        *self = Self { wait: self.wait, ..Self::default() };
    }

    /// Takes what the shards have told in one step.
    pub fn add(&mut self, told: impl Iterator<Item = Lag>) {
        let lag = told.fold(Lag::default(), Lag::plus);
        self.excess = self.excess.saturating_add(lag.expected).saturating_sub(lag.allowed);
        self.total = self.total.plus(lag);
    }

    pub fn note_step(&mut self) {
        (self.steps, self.wait_left) = (self.steps + 1, self.wait_left.saturating_sub(1));
    }

    /// Whether the job must leave its windows of this `stride`.
    pub fn is_spent(&self, stride: Stride) -> bool {
        let allowed_in_a_step = self.total.allowed / (self.steps + stride.steps());
        self.excess > allowed_in_a_step.saturating_mul(STEPS_OF_GRACE).saturating_add(LEAST_GRACE)
    }

    pub fn leave(&mut self) {
        self.wait = (2 * self.wait).clamp(FIRST_WAIT, LONGEST_WAIT);
        self.wait_left = self.wait;
    }

    pub fn is_waiting(&self) -> bool {
        self.wait_left > 0
    }

    /// The lag since the job last entered windows, in percent of what is allowed.
    pub fn percent(&self) -> u64 {
        (100.0 * self.total.expected as f64 / self.total.allowed.max(1) as f64) as u64
    }
}
