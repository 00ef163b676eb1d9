//! Updates: from a step's gradients to buffers and pushes.
//!
//! An update is in exactly one place: a row's buffer, an unacknowledged push, or one of the counts
//! of acknowledged, refused and unknown updates.

use std::sync::Arc;
use std::task::{Poll, ready};

use embank_planted::planted;
use embank_rows::{Batch, Invalid, ShardId, accumulate, check_gradients, check_lr, mix, prefetch};
use embank_wire::{Error, PushedRow, PushedRowsBuilder, Time};

use crate::cache::Cache;
use crate::entry::{AHEAD, CopyState, READ_NOTHING, Slot};
use crate::flush_timer::FlushTimer;
use crate::stats::PushCause;
use crate::steps::{self, Step};
use crate::writer::RowRef;

/// A push being put together.
struct PushDraft {
    rows: PushedRowsBuilder,
    row_refs: Vec<RowRef>,
}

/// An update that is sure to be accepted. It must be accepted or cancelled before the cache's next call.
#[must_use]
pub struct ReservedUpdate {
    step: Step,
    batch: Arc<Batch>,
    lr: f32,
}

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
        let reserved = ready!(self.poll_reserve(now, batch, gradients, lr))?;
        self.accept_reserved(now, reserved, gradients);
        Poll::Ready(Ok(()))
    }

    /// The first half of [`Self::poll_update`]: everything that can fail or wait. An owner that updates
    /// several caches reserves in all of them before it accepts in any.
    pub fn poll_reserve(
        &mut self,
        now: Time,
        batch: &Arc<Batch>,
        gradients: &[f32],
        lr: Option<f32>,
    ) -> Poll<Result<ReservedUpdate, Error>> {
        let lr = lr.unwrap_or(self.spec.optimizer.lr());
        self.check_usable()?;
        check_lr(lr)?;
        let floats = batch.distinct().len() * self.spec.dim;
        if gradients.len() != floats {
            Err(Invalid(format!("the batch needs {floats} floats of gradients; got {}", gradients.len())))?;
        }
        self.tick(now);
        let step = steps::take(&mut self.steps.served, batch).unwrap_or_else(|| self.begin_blind_step(batch));
        let verdict = match self.lost.take() {
            Some(lost) => Poll::Ready(Err(lost.into())),
            None if self.can_accept(&step) => Poll::Ready(check_gradients(gradients).map_err(Error::from)),
            None => Poll::Pending,
        };
        let reserved = ReservedUpdate { step, batch: batch.clone(), lr };
        if verdict == Poll::Ready(Ok(())) {
            return Poll::Ready(Ok(reserved));
        }
        self.cancel_reserved(reserved);
        ready!(verdict)?;
        Poll::Pending
    }

    /// Accepts the gradients that room was reserved for.
    pub fn accept_reserved(&mut self, now: Time, reserved: ReservedUpdate, gradients: &[f32]) {
        let now = self.tick(now);
        self.accept(now, &reserved.step, reserved.batch.counts(), gradients, reserved.lr);
    }

    /// Gives a reservation back, with nothing accepted.
    pub fn cancel_reserved(&mut self, reserved: ReservedUpdate) {
        self.steps.served.push_back(reserved.step);
        self.release_abandoned();
    }

    /// Queues the row's buffered gradient, if it has one.
    #[inline]
    pub(crate) fn make_due(&mut self, slot: Slot, cause: PushCause) {
        let entry = &mut self.entries[slot];
        if entry.buffered > 0 && !entry.due {
            entry.due = true;
            entry.pins += 1;
            let shard = entry.id.shard(self.shards.len() as u32);
            let due = &mut self.shards[shard.0 as usize].due;
            if due.is_empty() {
                self.ready_shards.insert(shard);
            }
            due.push_back((slot, cause));
        }
    }

    /// Pushes as many of a shard's due rows as may be in flight.
    pub(crate) fn push_due(&mut self, now: Time, shard: ShardId) {
        if !self.shards[shard.0 as usize].due.is_empty() {
            let draft = self.draft(0);
            self.finish(now, shard, draft);
        }
    }

    /// The step of an update whose batch was not looked up.
    fn begin_blind_step(&mut self, batch: &Arc<Batch>) -> Step {
        let step = self.begin_step(batch);
        // Otherwise it sums the gradients of several lookups, which have seen to this.
        if self.steps.served.is_empty() {
            step.slots.iter().for_each(|&slot| self.entries[slot].read_at = READ_NOTHING);
            self.record_uses(&step);
        }
        step
    }

    /// Says whether every row may take another update, and sends the buffers of those that may not.
    fn can_accept(&mut self, step: &Step) -> bool {
        let window = self.window();
        let is_any_full = self.shards.iter().any(|shard| shard.writer.rows() >= window);
        let mut can_accept = true;
        for (i, &slot) in step.slots.iter().enumerate() {
            self.entries.prefetch_entry(step.slots.get(i + 2 * AHEAD));
            let entry = &self.entries[slot];
            let in_flight = entry.in_flight;
            planted!(Bug::InFlightUncounted, let in_flight = 0);
            if is_any_full && self.shards[self.shard_of(entry.id).0 as usize].writer.rows() >= window {
                return false;
            }
            can_accept &=
                !self.policy.is_too_far_ahead(entry.budget(), entry.in_flight, step.batch.counts()[i]);
            if in_flight + u32::from(entry.buffered) >= self.staleness.write_bound {
                self.make_due(slot, PushCause::AtBound);
                can_accept = false;
            }
        }
        can_accept
    }

    fn accept(&mut self, now: Time, step: &Step, counts: &[u32], gradients: &[f32], lr: f32) {
        let dim = self.spec.dim;
        let scale = self.adopt_lr(now, lr);
        // Before the buffers fill, so that what they get now has a whole turn of the hand.
        self.queue_aged(now);
        let expected_rows = step.slots.len() / self.shards.len();
        let mut drafts: Vec<Option<PushDraft>> = self.shards.iter().map(|_| None).collect();
        let mut scaled = vec![0.0; dim];
        for (i, (&slot, mut gradient)) in step.slots.iter().zip(gradients.chunks_exact(dim)).enumerate() {
            if let Some(&later) = step.slots.get(i + AHEAD)
                && self.entries[later].is_cached()
            {
                prefetch(self.entries.values(later));
                prefetch(self.entries.gradient(later));
            }
            if scale != 1.0 {
                scaled.iter_mut().zip(gradient).for_each(|(scaled, g)| *scaled = scale * g);
                gradient = &scaled;
            }
            if self.oscillation.wants(counts[i]) {
                self.oscillation.updated(&self.entries[slot], gradient, self.lr);
            }
            if let Some(cause) = self.absorb(slot, counts[i], gradient) {
                let shard = self.shard_of(self.entries[slot].id);
                let draft = drafts[shard.0 as usize].get_or_insert_with(|| self.draft(expected_rows));
                self.add(now, shard, draft, slot, cause, Some(gradient));
            }
            self.entries.unpin(slot);
        }
        self.stats.updates_accepted += step.slots.len() as u64;
        for (shard, draft) in self.shard_ids().zip(drafts) {
            if let Some(draft) = draft {
                self.finish(now, shard, draft);
            }
        }
    }

    /// Makes ready for gradients at `lr`, and returns the factor to scale them by.
    fn adopt_lr(&mut self, now: Time, lr: f32) -> f32 {
        if self.spec.optimizer.is_linear() {
            // With the rate folded into them, gradients of any steps add up exactly.
            return lr;
        }
        if lr.max(self.lr) > self.staleness.tuning.large_lr_change * lr.min(self.lr) {
            self.make_part_due(0, 1, PushCause::Flushed);
            self.shard_ids().for_each(|shard| self.push_due(now, shard));
        }
        self.lr = lr;
        1.0
    }

    /// Previews one update, and buffers it or says why the row has to be pushed now.
    ///
    /// A gradient that is pushed on its own is never written to the buffer.
    #[inline]
    fn absorb(&mut self, slot: Slot, samples: u32, gradient: &[f32]) -> Option<PushCause> {
        let (entry, values, buffer) = self.entries.row_mut(slot);
        if !entry.is_cached() && entry.pins == 1 {
            entry.copy = CopyState::Missing;
        } else if entry.copy != CopyState::Missing {
            self.spec.optimizer.preview(values, entry.squares, gradient, self.lr);
            entry.previewed = entry.previewed.saturating_add(1);
        }
        entry.samples = entry.samples.saturating_add(samples);
        if entry.buffered > 0 {
            accumulate(buffer, gradient, 1.0);
        }
        let cause = if !entry.is_cached() {
            Some(PushCause::Uncached)
        } else if self.config.flush_interval.is_zero() {
            Some(PushCause::Aged)
        } else {
            let draw = entry.id.0 ^ self.seed ^ u64::from(entry.last_pushed) << 32;
            self.policy
                .should_push(entry.budget(), u32::from(entry.buffered) + 1, draw)
                .then_some(PushCause::AtBound)
        };
        if cause.is_none() {
            entry.buffered += 1;
            if entry.buffered == 1 {
                buffer.copy_from_slice(gradient);
                self.entries.set_dirty(slot, true);
            }
        }
        cause
    }

    /// Queues the gradients that the hand has passed by now.
    pub(crate) fn queue_aged(&mut self, now: Time) {
        for part in self.flush_timer.advance(now) {
            self.make_part_due(part, FlushTimer::TICKS_A_TURN as usize, PushCause::Aged);
        }
    }

    /// Queues the buffered gradients of every `parts`th slot, from slot `part`.
    pub(crate) fn make_part_due(&mut self, part: usize, parts: usize, cause: PushCause) {
        let dirty = self.entries.dirty_slots(part, parts);
        for (i, &slot) in dirty.iter().enumerate() {
            self.entries.prefetch_entry(dirty.get(i + AHEAD));
            self.make_due(slot, cause);
        }
    }

    fn draft(&self, rows: usize) -> PushDraft {
        let rows = rows + rows / 8;
        PushDraft {
            rows: PushedRowsBuilder::new(self.config.wire, self.spec.dim, rows),
            row_refs: Vec::with_capacity(rows),
        }
    }

    /// Moves a row's buffered updates into a push, together with its `newest` one if that was absorbed.
    #[inline]
    fn add(
        &mut self,
        now: Time,
        shard: ShardId,
        draft: &mut PushDraft,
        slot: Slot,
        cause: PushCause,
        newest: Option<&[f32]>,
    ) {
        if draft.row_refs.len() == self.max_pushed_rows {
            let full = std::mem::replace(draft, self.draft(0));
            self.send(now, shard, full);
        }
        let (entry, _, buffer) = self.entries.row_mut(slot);
        let buffered = std::mem::take(&mut entry.buffered);
        let updates = u32::from(buffered) + u32::from(newest.is_some());
        let row = PushedRow {
            id: entry.id,
            updates,
            samples: std::mem::take(&mut entry.samples),
            read_at: entry.read_at,
        };
        let gradient = newest.filter(|_| buffered == 0).unwrap_or(buffer);
        draft.rows.add(row, gradient, mix(self.seed ^ self.stats.rows_pushed));

        let number =
            self.shards[shard.0 as usize].writer.next_row().wrapping_add(draft.row_refs.len() as u32);
        draft.row_refs.push(RowRef {
            slot,
            updates,
            previous: std::mem::replace(&mut entry.last_pushed, number),
        });
        entry.in_flight += updates;
        if buffered > 0 {
            self.entries.set_dirty(slot, false);
        }
        self.stats.rows_pushed += 1;
        *match cause {
            PushCause::Uncached => &mut self.stats.pushed_uncached,
            PushCause::AtBound => &mut self.stats.pushed_at_bound,
            PushCause::Aged => &mut self.stats.pushed_aged,
            PushCause::Evicted => &mut self.stats.pushed_evicted,
            PushCause::Flushed => &mut self.stats.pushed_flushed,
        } += 1;
    }

    /// Fills the push up with the shard's due rows, as far as its window allows, and sends it.
    fn finish(&mut self, now: Time, id: ShardId, mut draft: PushDraft) {
        let window = self.window();
        loop {
            let shard = &mut self.shards[id.0 as usize];
            if shard.writer.rows() + draft.row_refs.len() >= window {
                break;
            }
            let Some((slot, cause)) = shard.due.pop_front() else { break };
            shard.dequeued += 1;
            if let Some((later, _)) = shard.due.get(AHEAD) {
                self.entries.prefetch_entry(Some(later));
                prefetch(self.entries.gradient(*later));
            }
            self.entries[slot].due = false;
            if self.entries[slot].buffered > 0 {
                self.add(now, id, &mut draft, slot, cause, None);
            }
            self.entries.unpin(slot);
        }
        self.send(now, id, draft);
    }

    fn send(&mut self, now: Time, shard: ShardId, draft: PushDraft) {
        if !draft.row_refs.is_empty() {
            self.stats.rows_moved[shard.0 as usize] += draft.row_refs.len() as u64;
            self.shards[shard.0 as usize].writer.push(now, self.lr, draft.rows.finish(), draft.row_refs);
            self.ready_shards.insert(shard);
        }
    }
}
