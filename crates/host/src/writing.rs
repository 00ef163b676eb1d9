//! A host's calls that write: updates and flushes.
//!
//! An update is accepted once its own rows have room under the write bound. If it is part of a joint step it is
//! then kept until the step is complete, and the caches take the sum without asking for room again. The bound
//! holds for each trainer all the same, since none can hand over a second update in between.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, ready};

use embank_cache::StepLoss;
use embank_planted::planted;
use embank_wire::{Error, Time};

use crate::host::Host;
use crate::lockstep::Signal;
use crate::step::Step;
use crate::{Handle, TrainerId};

/// A flush under way. It holds nothing, so it can simply be dropped.
#[must_use]
pub struct Flush {
    trainer: TrainerId,
    handles: Vec<Handle>,
    /// For each table that is not flushed yet: how many updates the trainer had accepted, and the caches' flushes.
    under_way: Option<Vec<(Handle, u64, Vec<embank_cache::Flush>)>>,
    failure: Option<Error>,
}

impl Flush {
    /// A flush of these tables. Nothing happens until it is polled.
    pub fn new(trainer: TrainerId, handles: Vec<Handle>) -> Self {
        Self { trainer, handles, under_way: None, failure: None }
    }
}

impl Host {
    /// Accepts all of a step's gradients or none. Pending means none, and the call has to be repeated: some row
    /// is at the write bound, or its shard has too much in flight, or the trainer's last step is not complete.
    pub fn poll_update(
        &mut self,
        now: Time,
        trainer: TrainerId,
        step: &mut Step<'_>,
    ) -> Poll<Result<(), Error>> {
        for (handle, part) in step.parts(trainer) {
            let table = self.tables.of(trainer, handle)?;
            table.check_usable()?;
            let floats = part.batch.distinct().len() * table.partitions.recipe.table.spec.dim;
            if part.gradients.len() != floats {
                let got = part.gradients.len();
                Err(Error::Invalid(format!("the batch needs {floats} floats of gradients; got {got}")))?;
            }
            table.report_lost(trainer)?;
            self.tables.begin_use(handle, part.batch.distinct().len());
        }
        if let Some(number) = step.number {
            self.lockstep.signal(trainer, Signal::Reach(number));
        }
        if self.must_wait(now, trainer) {
            return Poll::Pending;
        }
        let has_room = self.tables.each(step.parts(trainer), step.rows(), |table, part, spread| {
            table.has_room(now, part, step.number.is_some(), spread)
        });
        let has_room = !has_room.contains(&false);
        planted!(Bug::JointStepIgnoresBound, let has_room = has_room || step.number.is_some());
        if !has_room {
            (self.is_urgent, self.wants_replies) = (true, true);
            return Poll::Pending;
        }
        for (handle, part) in step.parts(trainer) {
            let accounts = &mut self.tables[handle].accounts;
            accounts.get(trainer)?.accepted += part.batch.distinct().len() as u64;
            accounts.staged += part.batch.distinct().len() as u64;
        }
        if let Some(number) = step.number {
            let tables = Vec::from_iter(step.gradients.iter().map(|it| (it.table, it.lr)));
            self.lockstep.hand_over(now, trainer, number, &tables, step.take());
        } else {
            self.lockstep.step_alone(trainer);
            self.take_step(now, &[(trainer, step)]);
            self.hold(now, trainer);
            self.look_ahead(now, step.tables(trainer));
        }
        // A trainer that has other work leaves that to the timer's thread.
        if !self.lockstep.looks_ahead(trainer) {
            self.take_complete_steps(now);
        }
        Poll::Ready(Ok(()))
    }

    /// The tables that a flush of all the trainer's tables is for. Of one that was dropped or whose history is
    /// over, this reports the loss once.
    pub fn tables_to_flush(&mut self, trainer: TrainerId) -> Result<Vec<Handle>, Error> {
        let handles = self.handles(trainer).into_iter();
        let (failed, live): (Vec<_>, _) = handles.partition(|&handle| self.tables[handle].has_failed());
        failed.into_iter().try_for_each(|handle| self.tables[handle].report_lost(trainer))?;
        Ok(live)
    }

    /// Ready once every update that the trainer had accepted is acknowledged, or else reported as lost.
    pub fn poll_flush(&mut self, now: Time, flush: &mut Flush) -> Poll<Result<(), Error>> {
        let trainer = flush.trainer;
        ready!(self.poll_delivered(now, flush))?;
        flush.failure.take().map_or(Ok(()), Err)?;
        Poll::Ready(flush.handles.iter().try_for_each(|&handle| self.tables[handle].report_lost(trainer)))
    }

    /// Like [`Self::poll_flush`], but reports neither losses nor that a table has failed.
    pub fn poll_delivered(&mut self, now: Time, flush: &mut Flush) -> Poll<Result<(), Error>> {
        let trainer = flush.trainer;
        if flush.under_way.is_none() {
            if self.must_wait(now, trainer) {
                return Poll::Pending;
            }
            self.lockstep.note_call(trainer);
            let begun = BTreeSet::from_iter(&flush.handles).into_iter().rev().map(|&handle| {
                let table = self.tables.of(trainer, handle)?;
                let flushes = table.partitions.caches().map(|cache| cache.begin_flush(now)).collect();
                Ok((handle, table.accounts.get(trainer)?.accepted, flushes))
            });
            flush.under_way = Some(begun.collect::<Result<_, Error>>()?);
        }
        (self.is_urgent, self.wants_replies) = (true, true);
        let (under_way, failure) = (flush.under_way.get_or_insert_default(), &mut flush.failure);
        while let Some((handle, accepted, flushes)) = under_way.last_mut() {
            let table = self.tables.of(trainer, *handle)?;
            table.collect_losses();
            for (cache, flush) in table.partitions.caches().zip(flushes) {
                // A cache that has failed has counted all that it held as lost.
                if let Err(error) = ready!(cache.poll_flush(flush)) {
                    failure.get_or_insert(error);
                }
            }
            table.accounts.get(trainer)?.settle(*accepted);
            under_way.pop();
        }
        Poll::Ready(Ok(()))
    }

    /// Whether a call of the trainer's has to wait until the others have handed over its last step.
    pub(crate) fn must_wait(&mut self, now: Time, trainer: TrainerId) -> bool {
        self.lockstep.note_blocked(trainer);
        self.take_complete_steps(now);
        self.lockstep.is_waiting(trainer)
    }

    pub(crate) fn take_complete_steps(&mut self, now: Time) {
        while let Some(steps) = self.lockstep.take_complete(now) {
            self.take_step(now, &Vec::from_iter(steps.iter().map(|(&trainer, step)| (trainer, step))));
            (self.has_news, self.held_until) = (true, None);
            if let Some(&trainer) = self.lockstep.group().first().or(steps.keys().next()) {
                self.hold(now, trainer);
            }
            self.look_ahead(now, steps.iter().flat_map(|(&trainer, step)| step.tables(trainer)));
        }
    }

    /// Has the caches take one step on the sum of these trainers' gradients.
    fn take_step(&mut self, now: Time, steps: &[(TrainerId, &Step<'_>)]) {
        let mut by_table = BTreeMap::<Handle, Vec<_>>::new();
        for (handle, part) in steps.iter().flat_map(|(trainer, step)| step.parts(*trainer)) {
            by_table.entry(handle).or_default().push(part);
        }
        let losses = steps.iter().filter(|(_, step)| !step.gradients.is_empty()).map(|(_, step)| step.loss);
        let loss = losses.sum::<Option<f32>>().map(|loss| {
            let partitions = self.tables.iter().flat_map(|table| &table.partitions.all);
            StepLoss { loss, job_cost: partitions.map(|partition| partition.cache.metered_cost()).sum() }
        });
        let rows = steps.iter().map(|(_, step)| step.rows()).sum();
        self.tables.each(by_table, rows, |table, parts, spread| {
            table.accounts.staged -= parts.iter().map(|it| it.batch.distinct().len() as u64).sum::<u64>();
            table.step(now, &parts, loss, spread);
        });
    }
}
