//! A cache's calls that read: prefetches, lookups and exact reads.

use std::sync::Arc;
use std::task::{Poll, ready};

use embank_planted::planted;
use embank_rows::{Batch, Version, prefetch};
use embank_wire::{Error, Time};

use crate::cache::Cache;
use crate::core::Core;
use crate::steps::{self, CallId, Step};
use crate::write::After;

/// A lookup under way. It pins its rows until it is given to [`Cache::end_lookup`].
#[must_use]
pub struct Lookup {
    step: CallId,
    began: Time,
}

/// A view of a served lookup's rows in the cache.
pub struct ServedRows<'a> {
    core: &'a Core,
    step: &'a Step,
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
            step.defers_hot_rows = self.steps.had_late_rows;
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
            step.defers_hot_rows = false;
            let after =
                if self.steps.had_late_rows || is_too_early { After::AllPushes } else { After::Nothing };
            self.reads.request_stale(&mut self.core, &mut step, &self.writes, after);
        }
        self.reads.hurry(&mut self.core, &step);
        let lookup = Lookup { step: step.id, began };
        self.steps.pending.push(step);
        lookup
    }

    /// Ready once the rows are good to serve. From then on [`Self::rows`] has them.
    pub fn poll_served(&mut self, now: Time, lookup: &Lookup) -> Poll<Result<(), Error>> {
        self.check_readable()?;
        let waited = self.tick(now) - lookup.began;
        let mut step = self.steps.take_pending(lookup.step).expect("a lookup is not polled after its end");
        if !step.is_served {
            step.is_served = self.reads.is_servable(&mut self.core, &mut step, &self.writes, lookup.began);
            planted!(Bug::DefaultRowOnTimeout if waited.as_millis() > 300, crate::planted_bugs::serve_zeroes(&mut self.core, &mut step));
            if step.is_served {
                self.serve(&mut step);
                self.core.stats.lookup_wait_us.record(waited.as_micros() as u64);
            }
        }
        let is_served = step.is_served;
        self.steps.pending.push(step);
        if is_served { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// The rows of a lookup that has been served and has not ended, as they are now.
    pub fn rows(&self, lookup: &Lookup) -> ServedRows<'_> {
        let step = self.steps.pending.iter().find(|step| step.id == lookup.step && step.is_served);
        ServedRows { core: &self.core, step: step.expect("the lookup has been served") }
    }

    /// Ends a lookup, or gives up on it. Does nothing if it has ended.
    pub fn end_lookup(&mut self, lookup: Lookup) {
        match self.steps.take_pending(lookup.step) {
            Some(step) if step.is_served => {
                self.steps.served.push_back(step);
                self.release_abandoned();
            }
            Some(step) => self.reads.release(&mut self.core, step),
            None => {}
        }
    }

    /// Once the rows are good to serve, writes the `values` and the version of each, and ends the lookup.
    ///
    /// # Panics
    /// If the outputs are of the wrong size, or the lookup was ready before.
    pub fn poll_lookup(
        &mut self,
        now: Time,
        lookup: &mut Lookup,
        values: &mut [f32],
        mut versions: Option<&mut [Version]>,
    ) -> Poll<Result<(), Error>> {
        let result = ready!(self.poll_served(now, lookup)).map(|()| {
            let (rows, dim) = (self.rows(lookup), self.core.spec.dim);
            assert_eq!(values.len(), rows.step.slots.len() * dim, "values for each distinct row");
            for (i, out) in values.chunks_exact_mut(dim).enumerate() {
                let (row, version) = rows.get(i).expect("it has just been served");
                out.copy_from_slice(row);
                versions.iter_mut().for_each(|versions| versions[i] = version);
            }
        });
        self.end_lookup(Lookup { ..*lookup });
        Poll::Ready(result)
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

    fn serve(&mut self, step: &mut Step) {
        step.metered_as = Some(self.meter.step());
        for (shard, read) in self.meter.draw(&mut self.core, &self.writes, step) {
            self.reads.send(&mut self.core, shard, read);
        }
        let core = &mut self.core;
        let (is_shared, checks_oscillation) = (core.policy.caches() > 1, core.policy.checks_oscillation());
        let mut had_late_rows = false;
        for (&slot, &count) in step.slots.iter().zip(step.batch.counts()) {
            let entry = &mut core.directory[slot];
            entry.mark_served();
            had_late_rows |= is_shared && core.policy.needs_late_read(entry.terms(), entry.version, count);
            if self.oscillation.wants(count) && checks_oscillation {
                let row = &core.values.copy(slot)[..core.spec.dim];
                self.oscillation.served(entry, count, row, core.policy.caches());
            }
        }
        if core.policy.has_overlapping_steps() {
            step.served_at = step.slots.iter().map(|&slot| core.directory[slot].version_of_copy()).collect();
        }
        core.stats.lookups += step.batch.occurrences();
        core.stats.distinct_rows += step.slots.len() as u64;
        core.stats.hits += step.hits as u64;
        self.steps.had_late_rows = had_late_rows;
        self.oscillation.end_step(step.batch.counts(), &mut core.stats);
        self.record_uses(step);
    }
}

impl<'a> ServedRows<'a> {
    /// The values of the batch's `i`th distinct row, with the worker's own updates in them, and a version that
    /// counts only what the shard had applied. `None` if the cache has dropped its copy since the lookup was served.
    #[inline]
    pub fn get(&self, i: usize) -> Option<(&'a [f32], Version)> {
        let slot = self.step.slots[i];
        let entry = &self.core.directory[slot];
        let version = entry.version;
        planted!(Bug::VersionFalls, let version = Version(version.0.saturating_sub(self.step.id.0.is_multiple_of(7).into())));
        let has_copy = entry.has_copy();
        planted!(Bug::ServesDroppedCopy, let has_copy = true);
        has_copy.then(|| (&self.core.values.copy(slot)[..self.core.spec.dim], version))
    }

    /// Starts loading what [`Self::get`] will read.
    #[inline]
    pub fn prefetch(&self, i: usize) {
        let slot = self.step.slots[i];
        self.core.directory.prefetch_entry(Some(&slot));
        prefetch(&self.core.values.copy(slot)[..self.core.spec.dim]);
    }
}
