//! The staleness settings of a table.

use embank_rows::{Invalid, require};
use serde::{Deserialize, Serialize};

use crate::tuning::Tuning;

/// A table's limits on staleness. They can be changed between training runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Staleness {
    /// R: how many updates a served row may lack.
    pub read_bound: u32,
    /// S: how many of one worker's updates to a row may be unacknowledged.
    pub write_bound: u32,
    /// Whether rows must earn their staleness, or get R and S from the start.
    pub adaptive: bool,
    /// The share of the loss that staleness may cost. Budgets are steered until the meter reads this.
    pub max_cost: f32,
    /// The learning rate rises evenly to its full value over so many of a new table's rounds.
    pub warmup_rounds: u32,
    /// A fixed scale for every earned budget. `None` starts tight and steers by `max_cost`.
    pub staleness_scale: Option<f32>,
    /// A window closes once its shard has been pushed this many more rows, which bounds the number
    /// of open windows. 0 turns windows off.
    pub window_rows: u32,
    /// The constants of the rules, for experiments.
    pub tuning: Tuning,
}

impl Default for Staleness {
    fn default() -> Self {
        Self {
            read_bound: 32_000,
            write_bound: 64,
            adaptive: true,
            max_cost: 0.0006,
            warmup_rounds: 0,
            staleness_scale: None,
            window_rows: 1 << 20,
            tuning: Tuning::default(),
        }
    }
}

impl Staleness {
    /// Whether the meter's reading is so far above `max_cost` that neither its noise nor its bias explains it.
    pub fn is_harmful(&self, cost: f64) -> bool {
        cost > f64::from(self.tuning.harmful_cost.max(self.tuning.harmful_cost_factor * self.max_cost))
    }

    /// Refuses bounds that no worker could keep.
    pub fn check(&self) -> Result<(), Invalid> {
        require!(self.write_bound >= 1, "write_bound must be at least 1, since an update in flight counts");
        let staleness_scale = self.staleness_scale.unwrap_or_default();
        require!(
            staleness_scale.is_finite() && staleness_scale >= 0.0,
            "staleness_scale must be finite and not negative; got {staleness_scale}"
        );
        require!(
            (0.0..=1.0).contains(&self.max_cost),
            "max_cost must be a share of the loss, from 0 to 1; got {}",
            self.max_cost
        );
        self.tuning.check()
    }
}
