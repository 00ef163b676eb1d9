//! A cache's calls that read: prefetches, lookups and exact reads.

use std::sync::Arc;
use std::task::Poll;

use embank_planted::planted;
use embank_rows::{Batch, Version};
use embank_wire::{Error, Time};

use crate::cache::Cache;
use crate::directory::AHEAD;
use crate::steps::{self, CallId, Step};
use crate::write::After;

/// A lookup under way. It pins its rows until it is ready or given to [`Cache::cancel_lookup`].
#[must_use]
pub struct Lookup {
    step: CallId,
    began: Time,
}

/// An exact read under way, until it is ready or given to [`Cache::cancel_read`].
#[must_use]
pub struct ExactRead(CallId);

impl Cache {
    /// Asks for the rows that a later lookup of the same batch will need.
    pub fn prefetch(&mut self, now: Time, batch: &Arc<Batch>) -> Result<(), Error> {
        self.check_readable()?;
        self.tick(now);
        let is_too_early = self.core.policy.is_too_early_to_prefetch();
        let mut step = self.begin_step(batch);
        if !is_too_early {
            self.reads.request_stale(&mut self.core, &mut step, &self.writes, After::Nothing);
        }
        self.steps.prefetched.push_back(step);
        self.release_abandoned();
        Ok(())
    }

    /// Starts to look up the batch's distinct rows.
    pub fn begin_lookup(&mut self, now: Time, batch: &Arc<Batch>) -> Lookup {
        let began = self.tick(now);
        if self.check_readable().is_err() {
            return Lookup { step: self.steps.next_call(), began };
        }
        let mut step =
            steps::take(&mut self.steps.prefetched, batch).unwrap_or_else(|| self.begin_step(batch));
        let is_too_early = self.core.policy.is_too_early_to_prefetch();
        if step.is_requested && !is_too_early {
            self.reads.request_late(&mut self.core, &mut step, &self.writes);
        } else {
            let after =
                if self.steps.had_late_rows || is_too_early { After::AllPushes } else { After::Nothing };
            self.reads.request_stale(&mut self.core, &mut step, &self.writes, after);
        }
        self.reads.hurry(&mut self.core, &step);
        let lookup = Lookup { step: step.id, began };
        self.steps.pending.push(step);
        lookup
    }

    /// Once the rows are good to serve, writes the `values` and the version of each.
    ///
    /// The values include the worker's own updates. The versions count only what the shard had applied.
    ///
    /// # Panics
    /// If the outputs are of the wrong size, or the lookup was ready before.
    pub fn poll_lookup(
        &mut self,
        now: Time,
        lookup: &mut Lookup,
        values: &mut [f32],
        versions: Option<&mut [Version]>,
    ) -> Poll<Result<(), Error>> {
        if let Err(error) = self.check_readable() {
            self.cancel_lookup(Lookup { ..*lookup });
            return Poll::Ready(Err(error));
        }
        let waited = self.tick(now) - lookup.began;
        let mut step = self.steps.take_pending(lookup.step).expect("a lookup is not polled once it is ready");
        assert_eq!(values.len(), step.slots.len() * self.core.spec.dim, "values for each distinct row");
        let is_ready = self.reads.is_servable(&mut self.core, &mut step, &self.writes, lookup.began);
        planted!(Bug::DefaultRowOnTimeout, let is_ready = is_ready || waited.as_millis() > 300);
        if !is_ready {
            self.steps.pending.push(step);
            return Poll::Pending;
        }
        self.serve(&step, values, versions);
        planted!(Bug::DefaultRowOnTimeout if waited.as_millis() > 300, values.fill(0.0));
        self.core.stats.lookup_wait_us.record(waited.as_micros() as u64);
        self.steps.served.push_back(step);
        self.release_abandoned();
        Poll::Ready(Ok(()))
    }

    /// Gives up on a lookup. Does nothing if it was ready.
    pub fn cancel_lookup(&mut self, lookup: Lookup) {
        if let Some(step) = self.steps.take_pending(lookup.step) {
            self.reads.release(&mut self.core, step);
        }
    }

    /// Starts to read the batch's distinct rows from their shards. Buffered updates are not in them.
    pub fn begin_read(&mut self, now: Time, batch: &Batch) -> ExactRead {
        self.tick(now);
        let call = self.steps.next_call();
        for (shard, read) in self.exact_reads.begin(&self.core, call, batch.distinct()) {
            self.reads.send(&mut self.core, shard, read);
            let stream = self.reads.stream_mut(shard);
            stream.hurry(stream.last_ticket());
        }
        ExactRead(call)
    }

    /// Once every row has come, writes the `values` and the version of each.
    ///
    /// # Panics
    /// If the outputs are of the wrong size, or the read was ready before.
    pub fn poll_read(
        &mut self,
        read: &ExactRead,
        values: &mut [f32],
        versions: Option<&mut [Version]>,
    ) -> Poll<Result<(), Error>> {
        let result = self.check_readable();
        if result.is_ok() {
            let Some(found) = self.exact_reads.result(read.0) else { return Poll::Pending };
            values.copy_from_slice(found.0);
            versions.into_iter().for_each(|versions| versions.copy_from_slice(found.1));
        }
        self.cancel_read(ExactRead(read.0));
        Poll::Ready(result)
    }

    /// Gives up on an exact read. Does nothing if it was ready.
    pub fn cancel_read(&mut self, ExactRead(call): ExactRead) {
        if self.exact_reads.end(call) {
            for shard in self.core.shard_ids() {
                while self.reads.stream_mut(shard).cancel_one(call).is_some() {}
            }
        }
    }

    fn serve(&mut self, step: &Step, values: &mut [f32], mut versions: Option<&mut [Version]>) {
        for (shard, read) in self.meter.draw(&mut self.core, &self.writes, step) {
            self.reads.send(&mut self.core, shard, read);
        }
        let core = &mut self.core;
        let is_shared = core.policy.caches() > 1;
        let mut had_late_rows = false;
        for (i, (&slot, row)) in step.slots.iter().zip(values.chunks_exact_mut(core.spec.dim)).enumerate() {
            core.values.prefetch_copy(step.slots.get(i + AHEAD));
            row.copy_from_slice(&core.values.copy(slot)[..row.len()]);
            let (entry, count) = (&mut core.directory[slot], step.batch.counts()[i]);
            entry.mark_served();
            had_late_rows |= is_shared && core.policy.needs_late_read(entry.terms(), entry.version, count);
            if self.oscillation.wants(count) && core.policy.checks_oscillation() {
                self.oscillation.served(entry, count, row, core.policy.caches());
            }
            if let Some(versions) = &mut versions {
                versions[i] = entry.version;
                planted!(Bug::VersionFalls if step.id.0.is_multiple_of(7), versions[i].0 -= versions[i].0.min(1));
            }
        }
        core.stats.lookups += step.batch.occurrences();
        core.stats.distinct_rows += step.slots.len() as u64;
        core.stats.hits += step.hits as u64;
        self.steps.had_late_rows = had_late_rows;
        self.oscillation.end_step(step.batch.counts(), &mut core.stats);
        self.record_uses(step);
    }
}
