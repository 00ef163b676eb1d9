//! A cache's calls that write: updates, flushes and closing.

use std::sync::Arc;
use std::task::{Poll, ready};

use embank_rows::{Batch, Invalid, check_gradients, check_lr};
use embank_wire::{Error, Lost, Outage, Time};

use crate::cache::Cache;
use crate::entry::Flags;
use crate::steps::{self, Step};
use crate::write::{Accepted, FlushStage};

/// The loss that an update's gradients came from, for the meter of what staleness costs.
#[derive(Clone, Copy, Debug)]
pub struct StepLoss {
    /// The loss that was differentiated.
    pub loss: f32,
    /// The sum of [`Cache::metered_cost`] over all the caches that the model reads from.
    pub job_cost: f64,
}

/// A flush under way. It holds nothing, so it can simply be dropped.
#[must_use]
pub struct Flush(Vec<FlushStage>);

impl Cache {
    /// Accepts one gradient for each of the batch's distinct rows, at `lr` or else the table's.
    ///
    /// It accepts all or none. Pending means none: some row is at the write bound, or its shard has
    /// too much in flight, and the call has to be repeated.
    pub fn poll_update(
        &mut self,
        now: Time,
        batch: &Arc<Batch>,
        gradients: &[f32],
        lr: Option<f32>,
    ) -> Poll<Result<(), Error>> {
        ready!(self.poll_admit(now, batch, gradients, lr))?;
        self.accept(now, batch, &Vec::from_iter(gradients.chunks_exact(self.core.spec.dim)), lr, None);
        Poll::Ready(Ok(()))
    }

    /// The first half of [`Self::poll_update`]: everything that can fail or wait.
    pub fn poll_admit(
        &mut self,
        now: Time,
        batch: &Arc<Batch>,
        gradients: &[f32],
        lr: Option<f32>,
    ) -> Poll<Result<(), Error>> {
        self.check_usable()?;
        lr.map_or(Ok(()), check_lr)?;
        let floats = batch.distinct().len() * self.core.spec.dim;
        if gradients.len() != floats {
            Err(Invalid(format!("the batch needs {floats} floats of gradients; got {}", gradients.len())))?;
        }
        self.writes.report_lost()?;
        if !self.has_room(now, batch) {
            return Poll::Pending;
        }
        Poll::Ready(Ok(check_gradients(gradients)?))
    }

    /// Whether each of the batch's rows may take another step. If not, the cache starts to make room.
    pub fn has_room(&mut self, now: Time, batch: &Arc<Batch>) -> bool {
        self.tick(now);
        let step = self.take_served(batch);
        let has_room = self.writes.can_accept(&mut self.core, &step.slots, batch.counts());
        self.steps.served.push_back(step);
        self.release_abandoned();
        has_room
    }

    /// The second half of [`Self::poll_update`], for an owner that has made its checks: that the cache is usable,
    /// that the gradients and the rate are valid, and that each trainer's rows had room since its last update.
    /// Without the gradients' `loss`, budgets are not steered.
    pub fn accept(
        &mut self,
        now: Time,
        batch: &Arc<Batch>,
        gradients: &[&[f32]],
        lr: Option<f32>,
        loss: Option<StepLoss>,
    ) {
        let (now, step) = (self.tick(now), self.take_served(batch));
        if self.core.policy.has_overlapping_steps() {
            for (&slot, &version) in step.slots.iter().zip(&step.served_at) {
                self.core.directory[slot].mark_served_at(version);
            }
        }
        let lr = lr.unwrap_or(self.core.spec.optimizer.lr()) * self.core.policy.begin_step(batch.trainers());
        if self.core.policy.caches() > 1 {
            self.measure(&step, batch, gradients, lr);
        }
        if self.core.policy.checks_start() && self.core.spec.optimizer.is_adagrad() {
            self.oscillation.judge_start(lr, &mut self.core.stats);
        }
        self.meter.end_step(&self.core, self.steps.trainers, loss.map(|it| (it.loss, it.job_cost)));
        let cost = self.staleness_cost();
        self.meter.judge_step(&mut self.core, cost);
        let is_prefetching = self.steps.prefetched.front().is_some_and(|next| next.is_requested);
        let accepted = Accepted { slots: &step.slots, batch, gradients, lr };
        self.writes.accept(&mut self.core, now, accepted, is_prefetching && self.steps.had_late_rows);
    }

    /// All the loss that this cache's stale copies have added to its steps, as far as the meter has measured.
    pub fn metered_cost(&self) -> f64 {
        self.meter.cost()
    }

    /// How many updates are buffered or in flight.
    pub fn updates_pending(&self) -> u64 {
        self.core.stats.updates_pending()
    }

    /// Starts to send every update that has been accepted so far.
    pub fn begin_flush(&mut self, now: Time) -> Flush {
        self.tick(now);
        Flush(self.writes.begin_flush(&mut self.core))
    }

    /// Ready once those updates are acknowledged, or else reported as [`Error::UpdatesLost`].
    pub fn poll_flush(&mut self, flush: &mut Flush) -> Poll<Result<(), Error>> {
        if let Some(error) = self.failure() {
            return Poll::Ready(Err(error.clone()));
        }
        if self.writes.is_flushed(&mut flush.0) {
            Poll::Ready(Ok(self.report_lost()?))
        } else {
            Poll::Pending
        }
    }

    /// Refuses all further calls, sends every update, and then lets the writers go.
    pub fn close(&mut self, now: Time) {
        let _ = self.begin_flush(now);
        self.is_closing = true;
        self.core.ready_shards.extend(self.core.shard_ids());
    }

    /// Whether every update has had its outcome since [`Self::close`]. Then, or when tired of
    /// waiting, call [`Self::abandon`].
    pub fn is_closed(&self) -> bool {
        self.is_closing && self.core.stats.updates_pending() == 0
    }

    /// Stops for good, and reports every update that was neither acknowledged nor reported before.
    pub fn abandon(&mut self) -> Result<(), Lost> {
        self.is_closing = true;
        let shards: Vec<_> = self.awaited_shards().collect();
        let listed: Vec<_> = shards.iter().map(|shard| shard.to_string()).collect();
        let detail = format!("no answer in time from shard {}", listed.join(", "));
        self.writes.give_up(&mut self.core, &Outage { shards, detail }.into());
        self.report_lost()
    }

    /// Says, once, which updates have been lost and not yet reported.
    pub fn report_lost(&mut self) -> Result<(), Lost> {
        self.writes.report_lost()
    }

    fn take_served(&mut self, batch: &Arc<Batch>) -> Step {
        steps::take(&mut self.steps.served, batch).unwrap_or_else(|| self.begin_blind_step(batch))
    }

    /// The step of an update whose batch was not looked up.
    fn begin_blind_step(&mut self, batch: &Arc<Batch>) -> Step {
        let step = self.begin_step(batch);
        // Otherwise it sums the gradients of several lookups, which have seen to this.
        if self.steps.served.is_empty() && !self.steps.pending.iter().any(|step| step.is_served) {
            step.slots.iter().for_each(|&slot| self.core.directory[slot].flags -= Flags::SERVED);
            self.record_uses(&step);
        }
        step
    }

    /// Shows the gradients of probed rows to the meter, and those of the hottest to the check for oscillation.
    fn measure(&mut self, step: &Step, batch: &Batch, gradients: &[&[f32]], lr: f32) {
        let (dim, core) = (self.core.spec.dim, &mut self.core);
        let metered_as = step.metered_as.unwrap_or(self.meter.step());
        for (i, (&slot, &count)) in step.slots.iter().zip(batch.counts()).enumerate() {
            let (entry, gradient) = (&mut core.directory[slot], gradients[i]);
            // If trainers take steps of their own, the probe may be another's.
            if entry.is(Flags::PROBED)
                && (self.meter.handle_gradient(metered_as, entry.id, gradient) || self.steps.trainers <= 1)
            {
                entry.flags -= Flags::PROBED;
            }
            if self.oscillation.wants(count) && entry.has_copy() {
                let squares = core.spec.optimizer.squares(&core.values.copy(slot)[dim..]);
                self.oscillation.updated(entry, squares, gradient, batch.updates(i), lr);
            }
        }
    }
}
