//! A table's limits on staleness, as plain data.

use embank_rows::{Invalid, Optimizer, Uses, require};
use serde::{Deserialize, Serialize};

use crate::window::Stride;

/// A table's limits on staleness. They can be changed between training runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Staleness {
    // Leases are off by default except under the two Adagrads. Gain: fewer rows moved, but not measured under
    // SGD, Adam or FTRL. Why off: the steps of SGD and Adam never shrink, and the cost under FTRL is not
    // measured. Turn on: give a slack if the network is the limit, after measuring its cost on your data
    // (docs/guide/tuning.md).
    // Exact training on several hosts, with 0, is off by default too. Gain: plain PyTorch's weights. Why off:
    // on links of 1 Gbit/s the scoreboard's step took 130 ms in place of 43.8 (journal/design/performance-of-0.2.md, at
    // 9106b23). Turn on: if you need those weights.
    // Journal: journal/design/leases.md, journal/design/passing-the-gate.md, and journal/design/weight-decay.md for FTRL.
    /// How long the rows' leases are in a job of several hosts. 0 is exact training, and `None` is the default for
    /// the table's optimizer, which shards [suspend](crate::SlackWatch) while it harms the model.
    pub slack: Option<f32>,
    /// R: how many optimizer steps a served row may lack.
    pub read_bound: u32,
    /// S: how many of one trainer's updates to a row may be unacknowledged.
    pub write_bound: u32,
    // Fixed leases, with `false`, are off by default. Gain: no peeks and a fifth fewer rows, for 3.67 million
    // samples/s against 2.84 (one run each, at ffdb2e5, when rounds were slower).
    // Why off: that run's model diverged.
    // Turn on: for tests and benchmarks that need the longest leases from the start.
    // Journal: journal/design/scale.md.
    /// Whether a row must earn its lease. Otherwise only R and S apply.
    pub adaptive: bool,
    // Windows are off by default. Gain at stride 4: with a round trip of 20 ms a step takes 1.08 times the model's time
    // in place of 1.6, and a server's pause of 100 ms holds nobody up. Why off: small jobs move several times the
    // bytes. Turn on: for large jobs that wait for their servers.
    // Journal: journal/design/long-rounds-gate.md, journal/design/earned-stride.md.
    /// The longest [`Stride`] of the jobs that train the table. With 0 they have a round in every step. `None` leaves
    /// the choice to embank, which chooses 0.
    pub stride: Option<u32>,
}

impl Default for Staleness {
    fn default() -> Self {
        Self { slack: None, read_bound: 128, write_bound: 64, adaptive: true, stride: None }
    }
}

impl Staleness {
    /// The default slack under both kinds of Adagrad. `journal/design/leases.md` has the runs behind it.
    pub const ADAGRAD_SLACK: f32 = 0.045;
    /// No row lease covers more steps than this, whatever the bounds are.
    pub const MAX_LEASE_STEPS: u32 = 1024;

    /// The slack of a table with this `optimizer`. The steps of SGD and Adam never shrink, so their rows never
    /// become mature enough for a lease.
    pub fn slack_under(&self, optimizer: &Optimizer) -> f32 {
        self.slack.unwrap_or(if optimizer.is_adagrad() { Self::ADAGRAD_SLACK } else { 0.0 })
    }

    /// Whether the user has asked for exact training: by a slack of 0, or by bounds that leave room for none.
    pub fn forbids_slack(&self) -> bool {
        self.slack == Some(0.0) || self.read_bound == 0 || self.write_bound <= 2
    }

    /// The most steps that one row lease covers in such a table. With 0, its jobs train exactly: they hold no
    /// gradient back, and read no row before the step that changes it is over.
    ///
    /// A gradient can show in a lookup two steps after its lease has ended, and must show within S.
    pub fn longest_lease(&self, optimizer: &Optimizer) -> u32 {
        if self.slack == Some(0.0) || (self.adaptive && self.slack_under(optimizer) == 0.0) {
            return 0;
        }
        let most = if optimizer.decays() { Uses::MAX_STEPS } else { Self::MAX_LEASE_STEPS };
        self.read_bound.min(self.write_bound.saturating_sub(2)).min(most)
    }

    /// The longest stride at which a job may train the table in windows, if it may at all.
    pub fn longest_stride(&self) -> Option<Stride> {
        self.stride?.try_into().ok()
    }

    /// Refuses bounds that no worker could keep.
    pub fn check(&self) -> Result<(), Invalid> {
        require!(self.write_bound >= 1, "write_bound must be at least 1, since an update in flight counts");
        let slack = self.slack.unwrap_or_default();
        require!(slack.is_finite() && slack >= 0.0, "slack must be finite and not negative; got {slack}");
        let stride = self.stride.unwrap_or_default();
        require!(
            stride == 0 || self.longest_stride().is_some(),
            "stride must be 0, 2, 4, 8 or 16; got {stride}"
        );
        Ok(())
    }
}
