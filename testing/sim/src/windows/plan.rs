//! What a plan needs so that its synchronous job trains in windows.

use std::time::Duration;

use embank_rows::{Format, Optimizer, TableSpec, mix};
use embank_wire::{Staleness, Stride};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::plan::{Plan, pick};

/// How a job uses windows.
#[derive(Clone, Copy, Debug)]
pub struct WindowPlan {
    /// How far ahead its trainers announce their batches.
    pub steps_ahead: u32,
    /// Whether it enters windows at every chance, and not only once its tables are old enough.
    pub skips_ramp: bool,
    /// Whether its rows come in short visits, whose lag makes it leave windows.
    pub has_visits: bool,
    /// In one iteration of so many, its trainers may do what makes it leave windows.
    pub unruly_one_in: u64,
    /// It drains after one iteration of so many.
    pub drain_one_in: u64,
    /// Whether its all-reduce rounds the sums to `bfloat16`.
    pub rounds_sums: bool,
    /// Whether it trains the counting table, if its wire allows that.
    pub counts: bool,
    /// A script drains after this iteration, as for a save.
    pub saves_after: Option<u64>,
    /// Whether all hosts then end, and new ones resume the job. That must give the same bits.
    pub resumes: bool,
}

impl Plan {
    /// The same synchronous job, with the tables, bounds and caches that windows need.
    pub fn with_windows(mut self) -> Self {
        let rng = &mut SmallRng::seed_from_u64(mix(self.seed ^ 0x717d));
        let stride = pick(rng, &[2, 2, 2, 4, 4, 4, 8, 16]);
        self.staleness = Staleness {
            // A larger slack gives longer leases, and fewer hot rows.
            slack: pick(rng, &[None, None, None, Some(0.1), Some(0.25), Some(20.0)]),
            read_bound: pick(rng, &[2 * stride, 3 * stride + 1, 64, 128]),
            write_bound: pick(
                rng,
                &[stride.max(4), 2 * stride, 3 * stride + 2, 4 * stride + 1, 5 * stride, 64],
            ),
            adaptive: rng.random(),
            stride: Some(stride),
        };
        self.weights.iter_mut().for_each(use_adagrad);
        self.workers = self.workers.min(4);
        self.cache.wire = if rng.random_bool(0.3) { Some(Format::F32) } else { self.cache.wire };
        self.cache.max_read_delay = Duration::from_millis(pick(rng, &[20, 50, 300, 1000, 1000, 5000]));
        self.cache.bytes = pick(rng, &[8, 16, 32, 1024, 1024]) * 1024 * self.weights.len().max(2) as u64;
        self.windows = Some(WindowPlan {
            steps_ahead: 2 * stride + pick(rng, &[0, 0, 0, 1, 5]),
            skips_ramp: true,
            has_visits: false,
            unruly_one_in: pick(rng, &[8, 30, 100]),
            drain_one_in: pick(rng, &[24, 100]),
            rounds_sums: rng.random_bool(0.3),
            // A candidate keeps its gradients only roughly.
            counts: self.retention.min_count.is_none(),
            saves_after: self.script.map(|iterations| rng.random_range(1..iterations)),
            resumes: rng.random(),
        });
        self
    }

    /// The same, but the job keeps to the ramp. Its script is long enough to enter windows and to double their stride,
    /// or if it `has_visits` to be sent out by its lag and to try again.
    pub(crate) fn with_ramp(mut self, has_visits: bool) -> Self {
        let stride = u32::from(Stride::ALL[1]);
        (self.script, self.workers, self.think) = (Some(1200), 2, Duration::from_millis(2));
        (self.most_ids, self.varies_lr, self.cache.bytes) = (2, false, 1 << 20);
        self.staleness = Staleness { stride: Some(stride), ..Staleness::default() };
        if has_visits {
            // With little slack, the few rows of so small a job are enough.
            (self.rows, self.most_ids, self.staleness.slack) = (2000, 4, Some(0.01));
        }
        self.windows = self.windows.map(|usual| WindowPlan {
            has_visits,
            steps_ahead: 2 * stride,
            skips_ramp: false,
            unruly_one_in: 1000,
            drain_one_in: u64::MAX,
            saves_after: Some(640),
            ..usual
        });
        self
    }
}

pub(crate) fn use_adagrad(spec: &mut TableSpec) {
    let (lr, eps, weight_decay) = (0.05, 1e-10, 0.0);
    spec.optimizer = match spec.optimizer {
        Optimizer::Adagrad { .. } => Optimizer::Adagrad { lr, eps, initial_accumulator: 0.0, weight_decay },
        _ => Optimizer::RowwiseAdagrad { lr, eps, initial_accumulator: 0.1, weight_decay },
    };
}
