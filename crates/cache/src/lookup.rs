//! Prefetches and lookups: which rows to ask for, and when a copy may be served.
//!
//! These are two separate judgements. A step *asks*, once, for every row whose budget may be spent:
//! that keeps the model's quality. It is *served* once those answers are in and every copy is known
//! to be within the read bound as of `max_read_delay` before the lookup began: that keeps the promise.

use std::sync::Arc;
use std::task::Poll;

use embank_planted::planted;
use embank_rows::{Batch, ShardId, Version};
use embank_wire::{Error, Time, WantedRows, WantedRowsBuilder};

use crate::cache::Cache;
use crate::entry::{AHEAD, CacheEntry, CopyState, READ_NOTHING, Slot};
use crate::reader::{PendingRead, Purpose, Ticket};
use crate::stats::PushCause;
use crate::steps::{self, Step};

/// A lookup under way. It pins its rows until it is ready or given to [`Cache::cancel_lookup`].
#[must_use]
pub struct Lookup {
    step: Option<Step>,
    began: Time,
}

/// An answer without which a pending lookup cannot be ready.
#[derive(Clone, Copy)]
pub struct AwaitedReply(ShardId, Ticket);

impl Lookup {
    /// After a poll that was pending: there is no need to poll again before [`Cache::is_answered`] this.
    pub fn awaited(&self) -> Option<AwaitedReply> {
        self.step.as_ref()?.awaited.last().map(|&(shard, ticket)| AwaitedReply(shard, ticket))
    }
}

/// What one step wants of each shard.
struct Wants {
    shards: Vec<Want>,
    /// Whether a row that is held is sent only if the copy is no longer good.
    is_conditional: bool,
    after_own_pushes: bool,
}

#[derive(Default)]
struct Want {
    slots: Vec<Slot>,
    need: Need,
}

/// What a step needs from a shard besides rows.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    #[default]
    Nothing,
    /// It uses copies, so the feed should be kept moving for later steps.
    Feed,
    /// It waits for reads that earlier steps made.
    EarlierReads,
    /// It waits for the feed as of now.
    FeedNow,
}

impl Cache {
    /// Asks for the rows that a later lookup of the same batch will need.
    pub fn prefetch(&mut self, now: Time, batch: &Arc<Batch>) -> Result<(), Error> {
        self.check_readable()?;
        self.tick(now);
        // Between an update and the next lookup, that lookup usually follows at once. Its late read
        // can then share a frame with the pushes and this prefetch, and need not queue behind them.
        if self.had_late_rows
            && self.steps.served.is_empty()
            && let Some(mut next) = self.steps.prefetched.pop_front()
        {
            self.request_late(&mut next);
            self.steps.prefetched.push_front(next);
        }
        let mut step = self.begin_step(batch);
        self.request_stale(&mut step, false);
        self.steps.prefetched.push_back(step);
        self.release_abandoned();
        Ok(())
    }

    /// Starts to look up the batch's distinct rows.
    pub fn begin_lookup(&mut self, now: Time, batch: &Arc<Batch>) -> Lookup {
        let began = self.tick(now);
        if self.check_readable().is_err() {
            return Lookup { step: None, began };
        }
        let step = match steps::take(&mut self.steps.prefetched, batch) {
            Some(mut step) => {
                self.request_late(&mut step);
                step
            }
            None => {
                let mut step = self.begin_step(batch);
                // A lone uncached worker then computes just what one process would, with no previews.
                let is_exact = self.capacity == 0 && self.workers == 1 && self.steps.prefetched.is_empty();
                self.request_stale(&mut step, is_exact || self.had_late_rows);
                step
            }
        };
        Lookup { step: Some(step), began }
    }

    /// Once the rows are good to serve, writes the `values` and a version for each.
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
            lookup.step.take().into_iter().for_each(|step| self.release(step));
            return Poll::Ready(Err(error));
        }
        let waited = self.tick(now) - lookup.began;
        let step = lookup.step.as_mut().expect("a lookup is not polled once it is ready");
        assert_eq!(values.len(), step.slots.len() * self.spec.dim, "one line for each distinct row");
        let is_ready = !self.is_awaiting(step) && !self.request_unverified(step, lookup.began);
        planted!(Bug::DefaultRowOnTimeout, let is_ready = is_ready || waited.as_millis() > 300);
        if !is_ready {
            return Poll::Pending;
        }
        self.serve(step, values, versions);
        planted!(Bug::DefaultRowOnTimeout if waited.as_millis() > 300, values.fill(0.0));
        self.stats.lookup_wait_us.record(waited.as_micros() as u64);
        self.steps.served.extend(lookup.step.take());
        self.release_abandoned();
        Poll::Ready(Ok(()))
    }

    /// Whether the answer has come, or never will.
    pub fn is_answered(&self, AwaitedReply(shard, ticket): AwaitedReply) -> bool {
        self.shards[shard.0 as usize].reader.is_done_with(ticket) || self.check_readable().is_err()
    }

    /// Gives up on a lookup. Does nothing if it was ready.
    pub fn cancel_lookup(&mut self, lookup: Lookup) {
        if let Some(step) = lookup.step {
            self.release(step);
        }
    }

    pub(crate) fn begin_step(&mut self, batch: &Arc<Batch>) -> Step {
        self.steps.note_size(batch);
        let mut new = CacheEntry { read_at: READ_NOTHING, ..CacheEntry::default() };
        new.allow(self.policy.unwritten);
        let slots = self.entries.pin_all(batch.distinct(), new);
        Step {
            id: self.next_call(),
            batch: batch.clone(),
            slots,
            awaited: Vec::new(),
            late_reads: Vec::new(),
            hits: 0,
        }
    }

    pub(crate) fn release_abandoned(&mut self) {
        while let Some(step) = self.steps.take_abandoned() {
            self.release(step);
        }
    }

    /// Counts the step's use of its rows, which decides which of them stay.
    pub(crate) fn record_uses(&mut self, step: &Step) {
        if self.capacity == 0 {
            return;
        }
        let target_rows = self.target_rows();
        for (i, &slot) in step.slots.iter().enumerate() {
            if let Some(&later) = step.slots.get(i + 2 * AHEAD)
                && !self.entries[later].is_cached()
            {
                self.eviction.prefetch(self.entries[later].id);
            }
            let admit_at_once = self.policy.caches_on_first_use(self.entries[slot].budget());
            self.eviction.record_use(&mut self.entries, slot, admit_at_once, target_rows);
        }
        while let Some(slot) = self.eviction.evict(&mut self.entries, target_rows) {
            self.stats.evictions += 1;
            self.make_due(slot, PushCause::Evicted);
            self.entries.free_if_idle(slot);
        }
    }

    fn release(&mut self, step: Step) {
        for &(shard, _) in &step.awaited {
            while let Some(read) = self.shards[shard.0 as usize].reader.cancel_one(step.id) {
                if let Purpose::Copies { slots, .. } = read.purpose {
                    slots.iter().for_each(|&slot| self.entries[slot].asked = false);
                    self.entries.unpin_all(&slots);
                }
            }
        }
        self.entries.unpin_all(&step.slots);
    }

    fn is_awaiting(&self, step: &mut Step) -> bool {
        while let Some(&(shard, ticket)) = step.awaited.last() {
            if !self.shards[shard.0 as usize].reader.is_done_with(ticket) {
                return true;
            }
            step.awaited.pop();
        }
        false
    }

    /// Asks for every row that is missing, or whose copy may have outlived its budget.
    fn request_stale(&mut self, step: &mut Step, after_own_pushes: bool) {
        let is_caching = self.capacity > 0;
        let mut wants = Wants { after_own_pushes, ..self.wants(is_caching) };
        for (i, &slot) in step.slots.iter().enumerate() {
            self.entries.prefetch_entry(step.slots.get(i + 2 * AHEAD));
            let entry = &self.entries[slot];
            let shard = self.shard_of(entry.id).0 as usize;
            let is_covered = self.config.feed && self.shards[shard].reader.covers(entry);
            let want = &mut wants.shards[shard];
            let reason = match entry.copy {
                _ if !is_caching => &mut self.stats.misses_missing,
                _ if is_covered && entry.watched => {
                    want.need = want.need.max(Need::Feed);
                    step.hits += 1;
                    continue;
                }
                // An earlier step's read will do, unless it is for a copy that lasts only one use.
                _ if entry.asked && (entry.watched || entry.copy == CopyState::Missing) => {
                    want.need = Need::EarlierReads;
                    step.hits += 1;
                    continue;
                }
                CopyState::Missing => &mut self.stats.misses_missing,
                _ if entry.watched && self.config.feed => &mut self.stats.misses_announced,
                _ => &mut self.stats.misses_unwatched,
            };
            *reason += 1;
            want.slots.push(slot);
        }
        self.ask(step, wants);
    }

    /// Asks again for the prefetched rows that cannot bear having been read a step ago.
    fn request_late(&mut self, step: &mut Step) {
        // A read that overtook the worker's last push would be early again by a whole round.
        let mut wants = Wants { after_own_pushes: self.workers > 1, ..self.wants(self.capacity > 0) };
        let mut is_called_for = false;
        for (i, (&slot, &count)) in step.slots.iter().zip(step.batch.counts()).enumerate() {
            self.entries.prefetch_entry(step.slots.get(i + 2 * AHEAD));
            let entry = &self.entries[slot];
            if self.policy.is_read_late(entry.budget(), entry.version, count) {
                is_called_for |= self.policy.needs_late_read(entry.budget(), entry.version, count);
                wants.shards[self.shard_of(entry.id).0 as usize].slots.push(slot);
            }
        }
        if !is_called_for {
            return;
        }
        // A late read that is still on its way is as good as a new one.
        for &(shard, ticket) in &step.late_reads {
            if !self.shards[shard.0 as usize].reader.is_done_with(ticket) {
                wants.shards[shard.0 as usize].slots.clear();
            }
        }
        self.stats.misses_late += wants.shards.iter().map(|want| want.slots.len() as u64).sum::<u64>();
        let earlier = step.awaited.len();
        self.ask(step, wants);
        step.late_reads.extend_from_slice(&step.awaited[earlier..]);
    }

    /// Asks about every copy that is not known to keep the read bound, and says whether there is one.
    fn request_unverified(&mut self, step: &mut Step, began: Time) -> bool {
        // The worker's clock may run slow, by as much as leases allow for.
        let max_read_delay =
            u64::try_from(self.config.max_read_delay.as_nanos()).unwrap_or(u64::MAX) / 16 * 15;
        let horizon = began.0.saturating_sub(max_read_delay);
        planted!(Bug::StaleAfterReadDelay, let horizon = 0);
        let mut wants = None;
        for &slot in &step.slots {
            let entry = &self.entries[slot];
            let shard = self.shard_of(entry.id).0 as usize;
            let reader = &self.shards[shard].reader;
            if reader.is_fresh(entry, Time(horizon)) {
                continue;
            }
            let want = &mut wants.get_or_insert_with(|| self.wants(true)).shards[shard];
            if self.follows_feed() && reader.covers(entry) {
                want.need = Need::FeedNow;
            } else {
                self.stats.misses_expired += 1;
                want.slots.push(slot);
            }
        }
        wants.map(|wants| self.ask(step, wants)).is_some()
    }

    fn wants(&self, is_conditional: bool) -> Wants {
        let shards = self.shards.iter().map(|_| Want::default()).collect();
        Wants { shards, is_conditional, after_own_pushes: false }
    }

    fn ask(&mut self, step: &mut Step, wants: Wants) {
        let Wants { shards, is_conditional, after_own_pushes } = wants;
        let format = self.config.wire;
        for (id, Want { slots, need }) in (0..).map(ShardId).zip(shards) {
            let reader = &mut self.shards[id.0 as usize].reader;
            let is_idle = reader.is_done_with(reader.last_ticket());
            let asks_for_feed =
                slots.is_empty() && (need == Need::FeedNow || (need == Need::Feed && is_idle));
            let parts = slots.chunks(WantedRows::max_rows(format, self.spec.dim));
            for slots in parts.chain(asks_for_feed.then_some(&[][..])) {
                let mut rows = WantedRowsBuilder::new(slots.len());
                for &slot in slots {
                    let entry = &mut self.entries[slot];
                    rows.add(entry.id, entry.held().filter(|_| is_conditional));
                    entry.pins += 1;
                    entry.asked = true;
                }
                let purpose = Purpose::Copies { slots: slots.to_vec(), after_own_pushes };
                reader.ask(PendingRead { call: step.id, purpose, rows: rows.finish(format) });
                self.ready_shards.insert(id);
            }
            if !slots.is_empty() || need > Need::Feed {
                step.awaited.push((id, reader.last_ticket()));
            }
        }
    }

    fn serve(&mut self, step: &Step, values: &mut [f32], mut versions: Option<&mut [Version]>) {
        let mut had_late_rows = false;
        for (i, (&slot, row)) in step.slots.iter().zip(values.chunks_exact_mut(self.spec.dim)).enumerate() {
            self.entries.prefetch_values(step.slots.get(i + AHEAD));
            row.copy_from_slice(self.entries.values(slot));
            let entry = &mut self.entries[slot];
            entry.read_at = entry.version_seen();
            let count = step.batch.counts()[i];
            had_late_rows |= self.policy.needs_late_read(entry.budget(), entry.version, count);
            if self.oscillation.wants(count) {
                self.oscillation.served(entry, count, row, self.workers);
            }
            if let Some(versions) = &mut versions {
                versions[i] = entry.version;
                planted!(Bug::VersionFalls if step.id.0.is_multiple_of(7), versions[i].0 -= versions[i].0.min(1));
            }
        }
        self.stats.lookups += step.batch.inverse().len() as u64;
        self.stats.distinct_rows += step.slots.len() as u64;
        self.stats.hits += step.hits as u64;
        self.had_late_rows = had_late_rows && self.workers > 1;
        self.oscillation.end_step(step.batch.counts(), &mut self.stats);
        self.record_uses(step);
    }
}
