//! The meter: what staleness costs, measured while training and with no knowledge of the model.
//!
//! For a sample of the copies that are served again, the cache also reads the shard's row: a *probe*. The
//! step's gradient times the difference between the two is, to first order, how much the stale copy raised
//! that step's loss. A probe changes no copy, but later lookups wait for it as for any earlier read.
//!
//! The move that the cache holds back is taken off that difference too. If all workers' data are alike, that adds
//! about nothing. If they differ, each copy drifts to where it suits its own worker, and the difference alone would
//! read as a gain. The gradient then keeps pointing along the held move, and that shows what the drift costs.

use std::collections::BTreeMap;

use embank_rows::{HeldSteps, RowId, ShardId, mix};
use embank_staleness::{Alarm, CostReading};
use embank_wire::{Found, WantedRows, WantedRowsBuilder};

use crate::core::Core;
use crate::entry::Flags;
use crate::read::{PendingRead, Purpose, decode_row};
use crate::steps::{CallId, Step};
use crate::write::{PushStream, WritePath};

/// At this much memory in probes, no more are started.
const MAX_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Meter {
    /// By the number of their step, and their row.
    probes: BTreeMap<(u64, RowId), Probe>,
    steps: u64,
    /// Whether the trainer passed its loss with the last step. Without it a cost means nothing.
    has_loss: bool,
    /// All the loss that staleness has added, and what the owner last said that of all tables was.
    cost: f64,
    job_cost: f64,
    total: Readings,
    alarm: Alarm,
}

/// A sum of readings, each the share of one step's loss.
#[derive(Clone, Copy, Default)]
pub(crate) struct Readings {
    shares: f64,
    steps: u64,
}

struct Probe {
    /// How many rows it stands for, times the optimizer's cost factor.
    weight: f32,
    /// The values that were served; and once the shard has answered, less the fresh ones.
    difference: Vec<f32>,
    /// Until then, the cache's own updates that the served values had in them.
    own: Option<OwnUpdates>,
    gradient: Option<Vec<f32>>,
}

struct OwnUpdates {
    last_pushed: Option<u32>,
    held: HeldSteps,
    buffer: Vec<f32>,
}

impl Readings {
    /// Catches up with `total`, and returns what is new in it.
    pub fn advance_to(&mut self, total: Self) -> Option<CostReading> {
        let before = std::mem::replace(self, total);
        let steps = total.steps - before.steps;
        let cost = ((total.shares - before.shares) / steps as f64) as f32;
        (steps > 0).then_some(CostReading { cost, steps: steps.try_into().unwrap_or(u32::MAX) })
    }
}

impl Meter {
    pub fn has_loss(&self) -> bool {
        self.has_loss
    }

    pub fn cost(&self) -> f64 {
        self.cost
    }

    /// The number under which the probes that are drawn now are kept.
    pub fn step(&self) -> u64 {
        self.steps
    }

    pub fn readings(&self) -> Readings {
        self.total
    }

    /// Draws the probes of a step that is about to be served, and returns what to ask of each shard.
    pub fn draw(&mut self, core: &mut Core, writes: &WritePath, step: &Step) -> Vec<(ShardId, PendingRead)> {
        // Lookups that make one update together get the same draws, so no row is measured twice.
        let draw = mix(core.seed ^ self.steps);
        let Some(plan) = core.policy.probe_plan(step.batch.occurrences(), draw).filter(|_| self.is_on(core))
        else {
            return Vec::new();
        };
        let max_probes = (MAX_BYTES / (3 * size_of::<f32>() * core.spec.row_floats()))
            .min(WantedRows::max_rows(core.config.wire, &core.spec));
        let mut wanted = BTreeMap::<ShardId, WantedRowsBuilder>::new();
        for ((&id, &count), &slot) in step.batch.distinct().iter().zip(step.batch.counts()).zip(&step.slots) {
            let chance = (plan.chance * count as f32).min(1.0);
            if (mix(id.0 ^ draw) >> 40) as f32 >= chance * (1 << 24) as f32 || self.probes.len() >= max_probes
            {
                continue;
            }
            let (shard, entry) = (core.shard_of(id), &mut core.directory[slot]);
            if entry.is(Flags::NEW) || self.probes.contains_key(&(self.steps, id)) {
                continue;
            }
            entry.flags |= Flags::PROBED;
            let own = OwnUpdates {
                last_pushed: (entry.in_flight > 0).then_some(entry.last_pushed),
                held: entry.held,
                buffer: if entry.buffered > 0 { core.values.buffer(slot).to_vec() } else { Vec::new() },
            };
            let difference = core.values.copy(slot)[..core.spec.dim].to_vec();
            let weight = core.policy.cost_factor(&core.spec.optimizer) * plan.period as f32 / chance;
            self.probes
                .insert((self.steps, id), Probe { weight, difference, own: Some(own), gradient: None });
            wanted.entry(shard).or_default().add_id(id);
        }
        let read = |shard, rows: WantedRowsBuilder| PendingRead {
            // No call cancels it, so each probe is sure to be answered or to end with the cache.
            call: CallId(0),
            purpose: Purpose::Probes { step: self.steps, next_row: writes.stream(shard).next_row() },
            rows: rows.finish(core.config.wire),
        };
        wanted.into_iter().map(|(shard, rows)| (shard, read(shard, rows))).collect()
    }

    /// Takes the `rows` that a shard found for the probes of one `step`. Returns how many there were.
    pub fn handle_rows<'a>(
        &mut self,
        core: &mut Core,
        pushes: &PushStream,
        (step, next_row): (u64, u32),
        rows: impl Iterator<Item = (RowId, Found<'a>)>,
    ) -> usize {
        // A row that has the step's own update in it would say more about that than about staleness.
        let is_too_late = pushes.has_settled_from(next_row);
        let spec = &core.spec;
        let (mut fresh, mut scratch) = (vec![0.0; spec.row_floats()], vec![0.0; spec.row_floats()]);
        let mut taken = 0;
        for (id, found) in rows {
            taken += 1;
            let Some(mut probe) = self.probes.remove(&(step, id)).filter(|_| !is_too_late) else { continue };
            let (Some(own), Some(_)) =
                (probe.own.take(), decode_row(spec, core.config.wire, id, found, &mut fresh))
            else {
                continue;
            };
            own.last_pushed
                .into_iter()
                .for_each(|newest| pushes.replay(newest, spec, &mut fresh, &mut scratch));
            if own.held.steps() > 0 {
                scratch.copy_from_slice(&fresh);
                spec.optimizer.apply(&mut fresh, own.held.update(&own.buffer, spec.dim));
                for ((served, after), before) in probe.difference.iter_mut().zip(&fresh).zip(&scratch) {
                    *served -= after - before;
                }
            }
            probe.difference.iter_mut().zip(&fresh).for_each(|(served, fresh)| *served -= fresh);
            self.count_or_keep((step, id), probe);
        }
        taken
    }

    /// Takes the gradient of a row that was served in this `step`, and says whether it had a probe then.
    pub fn handle_gradient(&mut self, step: u64, id: RowId, gradient: &[f32]) -> bool {
        let Some(probe) = self.probes.remove(&(step, id)) else { return false };
        self.count_or_keep((step, id), Probe { gradient: Some(gradient.to_vec()), ..probe });
        true
    }

    /// Ends a step, with its loss and the sum of [`Self::cost`] over all the tables that this depends on.
    /// So many `trainers` take steps of their own, and the others' gradients are still to come.
    pub fn end_step(&mut self, core: &Core, trainers: usize, loss: Option<(f32, f64)>) {
        let patience = 4 * trainers.saturating_sub(1) as u64;
        self.probes.retain(|&(step, _), probe| probe.gradient.is_some() || self.steps - step < patience);
        self.steps += 1;
        if let Some((loss, job_cost)) = loss {
            let cost = job_cost - std::mem::replace(&mut self.job_cost, job_cost);
            // Only a step that could be measured counts, or budgets would grow on readings of nothing.
            if loss.is_normal() && cost.is_finite() && self.is_on(core) {
                self.total.shares += cost / f64::from(loss.abs());
                self.total.steps += 1;
            }
        }
        self.has_loss = loss.is_some();
    }

    /// Counts the step as costly if the `cost` that all the caches have measured has long been too high.
    pub fn judge_step(&mut self, core: &mut Core, cost: Option<f64>) {
        let staleness = core.policy.staleness();
        let is_harmful = cost.is_some_and(|cost| staleness.is_harmful(cost));
        core.stats.costly_steps += u64::from(self.alarm.observe(&staleness.tuning, is_harmful));
    }

    /// Whether there is anything to measure, and a loss to measure it against.
    pub fn is_on(&self, core: &Core) -> bool {
        self.has_loss && core.is_caching() && core.policy.caches() > 1
    }

    fn count_or_keep(&mut self, key: (u64, RowId), probe: Probe) {
        let (None, Some(gradient)) = (&probe.own, &probe.gradient) else {
            self.probes.insert(key, probe);
            return;
        };
        let product: f64 =
            gradient.iter().zip(&probe.difference).map(|(&g, &d)| f64::from(g) * f64::from(d)).sum();
        self.cost += f64::from(probe.weight) * product;
    }
}
