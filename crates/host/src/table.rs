//! One table on a host: its partitions, its joint lookups and its trainers' accounts.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use embank_cache::{Stats, StepLoss};
use embank_rows::Batch;
use embank_wire::{Error, History, Lost, Time};

use crate::TrainerId;
use crate::accounts::Accounts;
use crate::joint::JointBatch;
use crate::lookups::Lookups;
use crate::partitions::Partitions;
use crate::threads::Spread;

pub(crate) struct Table {
    pub history: History,
    pub partitions: Partitions,
    pub lookups: Lookups,
    pub accounts: Accounts,
    /// Whether its caches have been given a batch, so that it can no longer be divided.
    pub is_in_use: bool,
    /// How many exact reads are under way.
    pub reads: usize,
    /// The latest batches that may get an update, and whether each has had room since the table's last one.
    served: VecDeque<(Arc<JointBatch>, bool)>,
    /// Who took each of the latest steps, since the last joint one.
    solo_steps: VecDeque<TrainerId>,
}

/// One trainer's part in one table's step.
#[derive(Clone, Copy)]
pub(crate) struct PartOfStep<'a> {
    pub trainer: TrainerId,
    pub batch: &'a Arc<Batch>,
    pub gradients: &'a [f32],
    pub lr: Option<f32>,
}

impl Table {
    pub fn new(history: History, partitions: Partitions) -> Self {
        let (lookups, accounts, served, solo_steps) = Default::default();
        Self { history, partitions, lookups, accounts, is_in_use: false, reads: 0, served, solo_steps }
    }

    pub fn check_usable(&self) -> Result<(), Error> {
        self.partitions.all.first().ok_or(Error::Closed)?;
        self.partitions.all.iter().try_for_each(|partition| partition.cache.check_usable())
    }

    pub fn check_readable(&self) -> Result<(), Error> {
        self.check_usable()?;
        self.partitions.all.iter().try_for_each(|partition| partition.cache.check_readable())
    }

    pub fn has_failed(&self) -> bool {
        self.partitions.all.iter().any(|partition| partition.cache.has_failed())
    }

    /// Moves on the lookups that are under way, and says whether any has ended.
    pub fn advance(&mut self, now: Time, spread: Spread) -> bool {
        let ended = self.lookups.advance(now, &mut self.partitions, spread);
        ended.iter().for_each(|batch| self.remember(batch.clone()));
        !ended.is_empty()
    }

    /// Whether each row of the trainer's batch may take another step. A trainer that `has_company` waits for room
    /// for the whole batch that it was looked up in, since that is then checked once for all of them.
    pub fn has_room(&mut self, now: Time, part: PartOfStep<'_>, has_company: bool, spread: Spread) -> bool {
        let is_mine =
            |it: &JointBatch| (has_company || it.trainers() == 1) && it.has(part.trainer, part.batch);
        let i = self.served.iter().rposition(|(batch, _)| is_mine(batch)).unwrap_or_else(|| {
            self.remember(self.partitions.join(vec![(part.trainer, part.batch.clone())], spread));
            self.served.len() - 1
        });
        let (batch, has_room) = &mut self.served[i];
        if !(*has_room && has_company) {
            let pieces = self.partitions.caches().zip(batch.pieces());
            *has_room = !spread.map(pieces, |(cache, piece)| cache.has_room(now, piece)).contains(&false);
        }
        *has_room
    }

    /// Takes one step on the sum of the gradients. The `parts` are in order of trainer, and each has had room.
    pub fn step(&mut self, now: Time, parts: &[PartOfStep<'_>], loss: Option<StepLoss>, spread: Spread) {
        if let Err(reason) = self.check_usable() {
            for part in parts {
                let (refused, reason) = (part.batch.distinct().len() as u64, reason.clone().into());
                let _ =
                    self.accounts.get(part.trainer).map(|it| it.lose(Lost { refused, unknown: 0, reason }));
            }
            return;
        }
        // One optimizer step has one rate.
        if let Some(odd) = parts.iter().find(|part| part.lr != parts[0].lr) {
            let (these, those): (Vec<_>, Vec<_>) = parts.iter().partition(|part| part.lr == odd.lr);
            return [these, those].iter().for_each(|parts| self.step(now, parts, loss, spread));
        }
        let is_theirs = |it: &JointBatch| {
            it.trainers() == parts.len() && parts.iter().all(|part| it.has(part.trainer, part.batch))
        };
        let batch = match self.served.iter().rposition(|(batch, _)| is_theirs(batch)) {
            Some(i) => self.served.remove(i).expect("it was just found").0,
            None => {
                self.partitions.join(parts.iter().map(|it| (it.trainer, it.batch.clone())).collect(), spread)
            }
        };
        let (dim, lr) = (self.partitions.recipe.table.spec.dim, parts[0].lr);
        let gradients: Vec<_> = parts.iter().map(|part| part.gradients).collect();
        let steps_under_way = if parts.len() > 1 { 1 } else { self.accounts.trainers() };
        let active_trainers = self.count_active_trainers(parts);
        spread.map(
            self.partitions.all.iter_mut().zip(batch.pieces()).enumerate(),
            |(i, (partition, piece))| {
                let gradients = batch.gradients(i, &gradients, dim, &mut partition.sums);
                partition.cache.set_trainers(steps_under_way);
                partition.cache.set_active_trainers(active_trainers);
                partition.cache.accept(now, piece, &gradients, lr, loss);
            },
        );
        self.served.iter_mut().for_each(|(_, has_room)| *has_room = false);
        self.lookups.note_update();
        self.lookups.tidy(&mut self.partitions);
    }

    /// How many updates its caches have buffered or in flight.
    pub fn updates_pending(&self) -> u64 {
        self.partitions.all.iter().map(|partition| partition.cache.updates_pending()).sum()
    }

    /// Passes what the caches have lost on to the trainers' accounts.
    pub fn collect_losses(&mut self) {
        self.partitions
            .caches()
            .filter_map(|it| it.report_lost().err())
            .for_each(|it| self.accounts.lose(&it));
    }

    /// Says, once, which of the trainer's updates have been lost.
    pub fn report_lost(&mut self, trainer: TrainerId) -> Result<(), Error> {
        self.collect_losses();
        Ok(self.accounts.get(trainer)?.lost.take().map_or(Ok(()), Err)?)
    }

    pub fn stats(&mut self, trainer: TrainerId) -> Result<Stats, Error> {
        self.collect_losses();
        self.accounts.stats(trainer, self.partitions.stats())
    }

    /// Ends a trainer's use of the table, and returns what it had yet to have delivered or reported.
    pub fn abandon(&mut self, trainer: TrainerId) -> Option<Lost> {
        self.accounts.get(trainer).ok()?;
        self.lookups.remove(trainer, &mut self.partitions);
        // A shared cache may hold the updates of trainers that are gone.
        if self.accounts.trainers() == 1 && (!self.accounts.is_shared() || self.has_failed()) {
            self.free();
        }
        let unknown = self.stats(trainer).ok()?.updates_pending();
        let account = self.accounts.get(trainer).ok()?;
        let reason = Error::unavailable("the host's shared cache goes on trying to deliver them").into();
        account.lose(Lost { refused: 0, unknown, reason });
        account.is_closed = true;
        account.lost.take()
    }

    /// Gives up on every update that the caches hold, and frees their memory.
    pub fn free(&mut self) {
        self.partitions.caches().filter_map(|it| it.abandon().err()).for_each(|it| self.accounts.lose(&it));
        self.partitions.free();
        (self.lookups, self.served) = Default::default();
    }

    /// Takes note of a step, and returns how many trainers have lately taken steps of their own.
    fn count_active_trainers(&mut self, parts: &[PartOfStep<'_>]) -> usize {
        let [only] = parts else {
            self.solo_steps.clear();
            return 1;
        };
        self.solo_steps.drain(..self.solo_steps.len().saturating_sub(4 * self.accounts.trainers()));
        self.solo_steps.push_back(only.trainer);
        BTreeSet::from_iter(&self.solo_steps).len()
    }

    fn remember(&mut self, batch: Arc<JointBatch>) {
        self.served.drain(..self.served.len().saturating_sub(2 * self.accounts.trainers()));
        self.served.push_back((batch, false));
    }
}
