//! Counting the steps: who has handed the next one over, and whether the shards can take it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use embank_planted::planted;
use embank_rows::ShardId;
use embank_wire::{Error, Full, Positions, Result};

use super::by_table::ByTable;
use super::tables::Tables;
use crate::arena::{Buffer, Values};
use crate::batch::Pack;
use crate::call::Gradients;
use crate::command::{JointStep, Objection, Part, TableGradients};
use crate::config::{Handle, HostConfig, Rank};

/// A message names this many hosts or trainers at most.
const MAX_NAMED: usize = 8;

pub(super) struct Steps {
    /// This host's number, if it is in a job. Then every step is for every shard.
    host: Option<u32>,
    /// The number of the step that is being handed over.
    pub next: u64,
    trainers: Vec<Trainer>,
    /// The tables that have gradients in it so far, as a list and by handle.
    stepped: Vec<Handle>,
    tables: ByTable<Option<Stepped>>,
    /// The strongest that any trainer has handed over with it.
    pub objection: Objection,
    /// The highest that any has.
    pub positions: Positions,
    /// Whether what has been handed over is a drain.
    pub is_drain: bool,
    /// Whether a step has been taken since the term began, and since the last drain.
    pub may_have_leases: bool,
    /// The shards that have not yet said that they can take another step.
    unready: BTreeSet<ShardId>,
    /// For the shards whose open rounds have been said to wait: the step, and the hosts that it waits for.
    waiting: BTreeMap<ShardId, (u64, Vec<u32>)>,
    /// The shards that have refused their open rounds for lack of room.
    full: BTreeMap<ShardId, Full>,
    /// Whether the shards have been asked whom the latest step waits for.
    has_asked: bool,
    shards: u32,
    /// Why the job takes no more steps.
    ended: Option<Error>,
}

#[derive(Default)]
struct Trainer {
    handed_over: Option<Vec<Part>>,
    is_gone: bool,
}

/// A table's gradients in the step that is being handed over.
struct Stepped {
    gradients: TableGradients,
    /// Whose are the largest.
    rank: Rank,
    updates: u64,
}

impl Steps {
    pub fn new(config: &HostConfig) -> Self {
        Self {
            host: config.job.as_ref().map(|job| job.host),
            next: config.first_step(),
            trainers: (0..config.trainers()).map(|_| Trainer::default()).collect(),
            stepped: Vec::new(),
            tables: ByTable::default(),
            objection: Objection::None,
            positions: Positions::default(),
            is_drain: false,
            may_have_leases: false,
            unready: BTreeSet::new(),
            waiting: BTreeMap::new(),
            full: BTreeMap::new(),
            has_asked: false,
            shards: config.shards,
            ended: None,
        }
    }

    pub fn begin_term(&mut self, config: &HostConfig) {
        (self.host, self.next) = (config.job.as_ref().map(|job| job.host), config.first_step());
        self.may_have_leases = false;
    }

    /// The step that a trainer is in: one ahead of the host while it waits for the others.
    pub fn current(&self, rank: Rank) -> u64 {
        self.next + u64::from(self.is_waiting(rank))
    }

    /// Whether a trainer has handed over a step that the host has not taken yet.
    pub fn is_waiting(&self, rank: Rank) -> bool {
        self.trainers[rank.0 as usize].handed_over.is_some()
    }

    /// Whether the next step has been handed over by some trainer, and by all that are not excused.
    pub fn is_complete(&self, is_excused: impl Fn(Rank) -> bool) -> bool {
        let mut ranks = (0..self.trainers.len() as u32).map(Rank);
        ranks.all(|rank| self.is_waiting(rank) || is_excused(rank)) && self.has_handovers()
    }

    /// Whether just one trainer has yet to hand the next step over.
    pub fn lacks_one(&self) -> bool {
        self.trainers.iter().filter(|it| it.handed_over.is_none()).count() == 1
    }

    /// The tables that any trainer has handed gradients over for.
    pub fn tables(&self) -> impl Iterator<Item = Handle> {
        self.stepped.iter().copied()
    }

    pub fn has_handovers(&self) -> bool {
        self.trainers.iter().any(|it| it.handed_over.is_some())
    }

    pub fn check_open(&self) -> Result<()> {
        self.ended.clone().map_or(Ok(()), Err)
    }

    /// The shards that keep a step on these batches from being accepted.
    pub fn unready_shards(&self, batches: &[Arc<Pack>]) -> impl Iterator<Item = ShardId> {
        let is_needed = |shard| self.host.is_some() || batches.iter().any(|it| !it.rows_of(shard).is_empty());
        self.unready.iter().copied().filter(move |&shard| is_needed(shard))
    }

    /// Returns whether that may let a step through.
    pub fn handle_ready(&mut self, shard: ShardId) -> bool {
        self.unready.remove(&shard);
        self.host.is_none() || self.unready.is_empty()
    }

    pub fn handle_waiting(&mut self, shard: ShardId, round: Option<(u64, Vec<u32>)>) {
        match round {
            Some(round) => _ = self.waiting.insert(shard, round),
            None => {
                self.waiting.remove(&shard);
                self.full.remove(&shard);
            }
        }
    }

    pub fn handle_full(&mut self, shard: ShardId, full: Full) {
        self.full.insert(shard, full);
    }

    /// Whether a shard has not said whom it waits for. That is true only once for each step.
    pub fn take_unexplained_wait(&mut self) -> bool {
        self.waiting.len() < self.shards as usize && !std::mem::replace(&mut self.has_asked, true)
    }

    /// A row takes one optimizer step on the sum of all trainers' gradients, so they must agree on its rate.
    pub fn check_rates(&self, rank: Rank, gradients: &[Gradients]) -> Result<()> {
        for own in gradients {
            if let Some(Stepped { gradients: TableGradients { table, lr, .. }, rank: other, .. }) =
                &self.tables[own.table]
                && own.lr != *lr
            {
                return Err(Error::Invalid(format!(
                    "in step {} trainer {rank} gives table {:?} the learning rate {}, but trainer {other} of \
                     the same host gave {lr}: all trainers of a step must use the same rate",
                    self.next, table.info.name, own.lr
                )));
            }
        }
        Ok(())
    }

    pub fn check_kind(&self, rank: Rank, is_drain: bool) -> Result<()> {
        let other = self.trainers.iter().position(|it| it.handed_over.is_some());
        let Some(other) = other.filter(|_| is_drain != self.is_drain) else { return Ok(()) };
        let [draining, stepping] = if is_drain { [rank.0, other as u32] } else { [other as u32, rank.0] };
        Err(Error::Invalid(format!(
            "trainer {draining} drains in step {}, but trainer {stepping} of the same host takes that step: all \
             trainers must drain after the same step",
            self.next
        )))
    }

    /// Takes a trainer's `gradients`, whose batches are in these `packs`.
    pub fn hand_over(
        &mut self,
        rank: Rank,
        packs: Vec<Arc<Pack>>,
        mut gradients: Vec<Gradients>,
        objection: Objection,
        tables: &Tables,
    ) {
        gradients.sort_by_key(|it| it.table);
        let (scale, none) =
            (gradients.first().map_or(1.0, |it| it.scale), Values::from(Buffer::from(Vec::new())));
        let part = |pack: Arc<Pack>| {
            let mut rest = gradients
                .iter()
                .skip(gradients.partition_point(|it| it.table < pack.sections[0].table))
                .peekable();
            let own = pack.sections.iter().map(|section| {
                while rest.next_if(|it| it.table < section.table).is_some() {}
                rest.next_if(|it| it.table == section.table).map_or(&none, |it| &it.values).clone()
            });
            Part { gradients: own.collect(), pack, scale }
        };
        self.trainers[rank.0 as usize].handed_over = Some(packs.into_iter().map(part).collect());
        self.objection = self.objection.max(objection);
        for Gradients { table, batch, values, lr, scale, .. } in gradients {
            let rows = batch.distinct().len();
            if let Some(known) = &mut self.tables[table] {
                known.updates += rows as u64;
                if (known.gradients.largest.0.distinct().len(), known.rank) < (rows, rank) {
                    (known.gradients.largest, known.rank) = ((batch, values, scale), rank);
                }
            } else {
                let (open, largest) =
                    (tables.get(table).expect("it was checked").clone(), (batch, values, scale));
                let gradients = TableGradients { table: open, lr, largest, typical: OnceLock::new() };
                self.tables[table] = Some(Stepped { gradients, rank, updates: rows as u64 });
                self.stepped.push(table);
            }
        }
    }

    /// Joins what has been handed over into one step. Returns it with its number, and how many updates each table has.
    pub fn take(&mut self, steps_to_drain: u32) -> (u64, JointStep, Vec<(Handle, u64)>) {
        let parts = Vec::from_iter(self.trainers.iter_mut().flat_map(|it| it.handed_over.take()).flatten());
        planted!(Bug::StepInArrivalOrder, let parts = super::planted_bugs::in_order_of_arrival(parts));
        self.stepped.sort();
        let stepped = self.stepped.drain(..).filter_map(|table| self.tables[table].take());
        let (updates, tables) =
            stepped.map(|it| ((it.gradients.table.handle, it.updates), it.gradients)).unzip();
        let objection = std::mem::take(&mut self.objection);
        let (number, is_drain) = (self.next, self.is_drain);
        let positions = std::mem::take(&mut self.positions);
        let step = JointStep {
            parts,
            tables,
            objection,
            positions,
            steps_to_drain,
            is_drain,
            ..JointStep::default()
        };
        (self.next, self.has_asked) = (number + step.steps(), false);
        self.may_have_leases = !is_drain;
        (number, step, updates)
    }

    /// Notes that the shards are given a `step`.
    pub fn give(&mut self, step: &JointStep) {
        let concerned =
            (0..self.shards).map(ShardId).filter(|&shard| self.host.is_some() || step.touches(shard));
        self.unready.extend(concerned);
    }

    /// Returns whether the trainer was still there.
    pub fn depart(&mut self, rank: Rank) -> bool {
        !std::mem::replace(&mut self.trainers[rank.0 as usize].is_gone, true)
    }

    /// A trainer's last flush would miss what its other threads gave after it had left.
    pub fn check_present(&self, rank: Rank) -> Result<()> {
        if self.trainers[rank.0 as usize].is_gone { Err(Error::Closed) } else { Ok(()) }
    }

    /// Names a trainer that has gone without handing the next step over, so that it can never be complete.
    pub fn describe_departure(&self) -> Option<String> {
        let rank = self.trainers.iter().position(|it| it.is_gone && it.handed_over.is_none())?;
        Some(format!("trainer {rank} of host {} left it before step {}", self.host?, self.next))
    }

    /// Returns whether the job was still open.
    pub fn end(&mut self, reason: Error) -> bool {
        let was_open = self.ended.is_none();
        self.ended.get_or_insert(reason);
        was_open
    }

    /// The shards that may yet tell how the latest step ends.
    pub fn judges(&self) -> BTreeSet<ShardId> {
        Some(BTreeSet::from_iter(self.open_rounds()))
            .filter(|it| !it.is_empty())
            .unwrap_or_else(|| self.unready.clone())
    }

    /// The shards at which a round of this host's is known to be open.
    pub fn open_rounds(&self) -> impl Iterator<Item = ShardId> {
        self.waiting.keys().chain(self.full.keys()).copied()
    }

    /// Names the trainers, hosts or full server that a call of this `rank`, which awaits these `shards`, is held up by, if any.
    pub fn describe_wait(&self, rank: Rank, shards: &BTreeSet<ShardId>) -> String {
        let Some(host) = self.host else { return String::new() };
        let late =
            (0..).zip(&self.trainers).filter(|(_, it)| self.is_waiting(rank) && it.handed_over.is_none());
        let trainers = name("trainer", late.map(|it| it.0).collect())
            .map(|who| format!("step {} still waits for {who} of host {host}", self.next));
        // Later rounds may be waiting only because the earliest is.
        let rounds = || shards.iter().filter_map(|shard| self.waiting.get(shard));
        let step = rounds().map(|round| round.0).min().unwrap_or_default();
        let late = rounds().filter(|round| round.0 == step).flat_map(|round| round.1.iter().copied());
        let hosts = name("host", late.filter(|&other| other != host).collect())
            .map(|who| format!("step {step} still waits for {who}"));
        let members = (trainers.into_iter().chain(hosts))
            .reduce(|trainers, hosts| format!("{trainers}, and {hosts}"))
            .map(|waits| format!("{waits}. Every trainer must call step() equally often"));
        let full = shards.iter().find_map(|shard| {
            Some(format!("shard {shard} has had no room for the job's step: {}", self.full.get(shard)?))
        });
        Vec::from_iter(full.into_iter().chain(members)).join(". Also, ")
    }
}

pub(super) fn name(kind: &str, numbers: BTreeSet<u32>) -> Option<String> {
    let named = Vec::from_iter(numbers.iter().take(MAX_NAMED).map(u32::to_string)).join(", ");
    match numbers.len() {
        0 => None,
        1 => Some(format!("{kind} {named}")),
        2..=MAX_NAMED => Some(format!("{kind}s {named}")),
        all => Some(format!("{kind}s {named} and {} more", all - MAX_NAMED)),
    }
}
