//! The write path: from a step's gradients to buffers and pushes, and from their outcomes back to the rows.
//!
//! An update is in exactly one place: a row's buffer, an unacknowledged push, or one of the counts
//! of acknowledged, refused and unknown updates.

mod draft;
mod flush_timer;
mod stream;

use std::collections::VecDeque;

use embank_planted::planted;
use embank_rows::{Batch, Format, RowUpdate, ShardId, prefetch};
use embank_staleness::{Merge, TypicalGradient};
use embank_wire::{Error, Lost, Time};

use self::draft::PushDraft;
use self::flush_timer::FlushTimer;
use self::stream::Outcome;
pub(crate) use self::stream::{After, Incarnation, PushStream};
use crate::core::Core;
use crate::directory::{AHEAD, Slot};
use crate::entry::{CopyState, Flags};
use crate::stats::PushCause;

/// One step's gradients: a row of them for each of the batch's distinct rows, which are in `slots`.
#[derive(Clone, Copy)]
pub(crate) struct Accepted<'a> {
    pub slots: &'a [Slot],
    pub batch: &'a Batch,
    pub gradients: &'a [&'a [f32]],
    pub lr: f32,
}

/// The updates that each shard has yet to acknowledge.
pub(crate) struct WritePath {
    shards: Vec<ShardWrites>,
    timer: FlushTimer,
    /// How many unacknowledged rows one shard may have before updates to it wait.
    pub window: usize,
    /// The learning rate of the latest step, which most pushed rows have.
    lr: f32,
    /// What has not been reported yet.
    lost: Option<Lost>,
}

#[derive(Default)]
struct ShardWrites {
    stream: PushStream,
    /// Rows whose buffers go as soon as there is room in flight. Each is pinned.
    due: VecDeque<(Slot, PushCause)>,
    /// How many rows have left `due`.
    dequeued: u64,
}

/// What a flush waits for from one shard.
pub(crate) enum FlushStage {
    /// That so many rows have left the queue of those due.
    Dequeued(u64),
    /// That so many pushes have had their outcome.
    Settled(u64),
}

impl WritePath {
    pub fn new(core: &Core) -> Self {
        Self {
            shards: core.shard_ids().map(|_| ShardWrites::default()).collect(),
            timer: FlushTimer::new(core.config.flush_interval),
            window: 1,
            lr: core.spec.optimizer.lr(),
            lost: None,
        }
    }

    pub fn stream(&self, shard: ShardId) -> &PushStream {
        &self.shards[shard.0 as usize].stream
    }

    pub fn stream_mut(&mut self, shard: ShardId) -> &mut PushStream {
        &mut self.shards[shard.0 as usize].stream
    }

    pub fn streams(&self) -> impl Iterator<Item = &PushStream> {
        self.shards.iter().map(|shard| &shard.stream)
    }

    pub fn slots_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.shards
            .iter_mut()
            .flat_map(|shard| shard.stream.slots_mut().chain(shard.due.iter_mut().map(|(slot, _)| slot)))
    }

    /// Says, once, which updates have been lost.
    pub fn report_lost(&mut self) -> Result<(), Lost> {
        self.lost.take().map_or(Ok(()), Err)
    }

    /// Says whether every row may take another step, and sends the buffers of those that may not.
    pub fn can_accept(&mut self, core: &mut Core, slots: &[Slot], counts: &[u32]) -> bool {
        let is_any_full = self.streams().any(|stream| stream.rows() >= self.window);
        // Steps are counted in 16 bits, and each of a host's other trainers may yet add one that had room.
        let write_bound = core.policy.staleness().write_bound.min(60_000);
        let mut can_accept = true;
        for (i, (&slot, &count)) in slots.iter().zip(counts).enumerate() {
            core.directory.prefetch_entry(slots.get(i + 2 * AHEAD));
            let entry = &core.directory[slot];
            if is_any_full && self.stream(core.shard_of(entry.id)).rows() >= self.window {
                return false;
            }
            can_accept &= !core.policy.is_too_far_ahead(entry.terms(), entry.steps_in_flight, count);
            let in_flight = u32::from(entry.steps_in_flight);
            planted!(Bug::InFlightUncounted, let in_flight = 0);
            if in_flight + u32::from(entry.held.steps()) >= write_bound {
                self.make_due(core, slot, PushCause::AtBound);
                can_accept = false;
            }
        }
        can_accept
    }

    /// Takes a step on each of the batch's rows, which [`Self::can_accept`] has allowed, and unpins them.
    ///
    /// If a late read will follow, the rows that it may ask for get a push of their own, ahead of the others.
    /// The next step then waits only for that one, and the link stays busy with the rest meanwhile.
    pub fn accept(&mut self, core: &mut Core, now: Time, step: Accepted<'_>, late_read_follows: bool) {
        let Accepted { slots, batch, gradients, lr } = step;
        self.lr = lr;
        if core.config.wire == Format::Compact {
            core.typical_gradient = TypicalGradient::of(batch, gradients, core.spec.dim);
        }
        // Before the buffers fill, so that what they get now has a whole turn of the timer.
        self.queue_aged(core, now);
        let mut rest = Vec::from_iter(0..slots.len());
        if late_read_follows {
            let is_small =
                slots.len() / self.shards.len() < core.policy.staleness().tuning.cold_push_rows as usize;
            let hot = Vec::from_iter(rest.extract_if(.., |&mut i| {
                core.directory.prefetch_entry(slots.get(i + 2 * AHEAD));
                let entry = &core.directory[slots[i]];
                is_small || core.policy.is_read_late(entry.terms(), entry.version, batch.counts()[i])
            }));
            for (shard, draft) in self.step_rows(core, now, step, &hot) {
                let stream = self.stream_mut(shard);
                draft.send(core, now, shard, stream);
                stream.mark_hot();
            }
        }
        for (shard, draft) in self.step_rows(core, now, step, &rest) {
            self.fill_and_send(core, now, shard, draft);
        }
    }

    /// Queues the row's buffer, if it holds anything.
    #[inline]
    pub fn make_due(&mut self, core: &mut Core, slot: Slot, cause: PushCause) {
        let entry = &mut core.directory[slot];
        if entry.buffered > 0 && !entry.is(Flags::DUE) {
            entry.flags |= Flags::DUE;
            entry.pins += 1;
            let shard = core.shard_of(core.directory[slot].id);
            let due = &mut self.shards[shard.0 as usize].due;
            if due.is_empty() {
                core.ready_shards.insert(shard);
            }
            due.push_back((slot, cause));
        }
    }

    /// Pushes as many of a shard's due rows as may be in flight.
    pub fn push_due(&mut self, core: &mut Core, now: Time, shard: ShardId) {
        let due = self.shards[shard.0 as usize].due.len();
        if due > 0 {
            let rows = due.min(self.window.saturating_sub(self.stream(shard).rows()));
            self.fill_and_send(core, now, shard, PushDraft::new(core, self.lr, rows));
        }
    }

    /// When [`Self::queue_aged`] is due, if any row has a buffer.
    pub fn deadline(&self) -> Time {
        self.timer.deadline()
    }

    /// Queues the buffers that the flush timer has passed by now.
    pub fn queue_aged(&mut self, core: &mut Core, now: Time) {
        for part in self.timer.advance(now) {
            self.queue_part(core, part, FlushTimer::TICKS_A_TURN as usize, PushCause::Aged);
        }
    }

    /// Queues every buffer, and returns what to wait for until all updates so far have had their outcome.
    pub fn begin_flush(&mut self, core: &mut Core) -> Vec<FlushStage> {
        self.queue_part(core, 0, 1, PushCause::Flushed);
        self.shards
            .iter()
            .map(|shard| FlushStage::Dequeued(shard.dequeued + shard.due.len() as u64))
            .collect()
    }

    /// Moves a flush on, and says whether it is done.
    pub fn is_flushed(&self, stages: &mut [FlushStage]) -> bool {
        let mut is_done = true;
        for (shard, stage) in self.shards.iter().zip(stages) {
            let (settled, made) = shard.stream.progress();
            if matches!(*stage, FlushStage::Dequeued(rows) if shard.dequeued >= rows) {
                *stage = FlushStage::Settled(made);
            }
            is_done &= matches!(*stage, FlushStage::Settled(pushes) if settled >= pushes);
        }
        is_done
    }

    /// Takes the outcomes of a shard's pushes to their rows.
    pub fn settle(&mut self, core: &mut Core, shard: ShardId) {
        while let Some((rows, outcome)) = self.stream_mut(shard).take_outcome() {
            for (i, row) in rows.iter().enumerate() {
                core.directory.prefetch_entry(rows.get(i + 2 * AHEAD).map(|row| &row.slot));
                let entry = &mut core.directory[row.slot];
                entry.in_flight =
                    entry.in_flight.checked_sub(row.updates).expect("settled more than was sent");
                entry.steps_in_flight -= row.steps;
                match outcome {
                    Outcome::Acknowledged => {
                        entry.acknowledged = entry.acknowledged.saturating_add(row.updates)
                    }
                    // The copy has an update in it that the table may never get.
                    Outcome::Refused(_) | Outcome::Unknown(_) => entry.copy = CopyState::Missing,
                }
                core.directory.free_if_idle(row.slot);
            }
            self.count_outcome(core, rows.iter().map(|row| u64::from(row.updates)).sum(), outcome);
        }
    }

    /// Writes off all that is buffered or in flight.
    pub fn give_up(&mut self, core: &mut Core, reason: &Error) {
        for shard in core.shard_ids() {
            self.stream_mut(shard).give_up(reason);
            self.settle(core, shard);
        }
        let mut updates = 0;
        for slot in core.directory.dirty_slots(0, 1) {
            let entry = &mut core.directory[slot];
            updates += u64::from(std::mem::take(&mut entry.buffered));
            (entry.held, entry.copy) = Default::default();
            core.directory.set_dirty(slot, false);
        }
        self.count_outcome(core, updates, Outcome::Refused(reason.clone()));
    }

    /// Takes the step on the given `rows` of its batch. Returns each shard's last push, which is not sent yet.
    fn step_rows(
        &mut self,
        core: &mut Core,
        now: Time,
        step: Accepted<'_>,
        rows: &[usize],
    ) -> Vec<(ShardId, PushDraft)> {
        let Accepted { slots, batch, gradients, lr } = step;
        let expected_rows = rows.len() / self.shards.len();
        let mut drafts: Vec<Option<PushDraft>> = self.shards.iter().map(|_| None).collect();
        for (n, &i) in rows.iter().enumerate() {
            let (slot, gradient) = (slots[i], gradients[i]);
            core.directory.prefetch_entry(rows.get(n + 2 * AHEAD).map(|&i| &slots[i]));
            rows.get(n + AHEAD).into_iter().for_each(|&later| prefetch(gradients[later]));
            if let Some(later) = rows.get(n + AHEAD).map(|&i| slots[i])
                && let entry = &core.directory[later]
                && entry.is_cached()
            {
                prefetch(core.values.copy(later));
                if entry.buffered > 0 || entry.terms().hold > 1 || core.policy.is_alone() {
                    prefetch(core.values.buffer(later));
                }
            }
            let shard = core.shard_of(core.directory[slot].id).0 as usize;
            let stream = &mut self.shards[shard].stream;
            let draft = drafts[shard].get_or_insert_with(|| PushDraft::new(core, lr, expected_rows));
            if draft.is_full() {
                std::mem::replace(draft, PushDraft::new(core, lr, 0)).send(
                    core,
                    now,
                    ShardId(shard as u32),
                    stream,
                );
            }
            let (updates, samples) = (batch.updates(i), batch.counts()[i]);
            core.stats.updates_accepted += u64::from(updates);
            step_row(core, stream, draft, slot, RowUpdate::plain(gradient, lr), updates, samples);
            core.directory.unpin(slot);
        }
        core.shard_ids().zip(drafts).filter_map(|(shard, draft)| Some((shard, draft?))).collect()
    }

    /// Queues the buffers of every `parts`th slot, from slot `part`.
    fn queue_part(&mut self, core: &mut Core, part: usize, parts: usize, cause: PushCause) {
        let dirty = core.directory.dirty_slots(part, parts);
        for (i, &slot) in dirty.iter().enumerate() {
            core.directory.prefetch_entry(dirty.get(i + AHEAD));
            self.make_due(core, slot, cause);
        }
    }

    /// Fills the push up with the shard's due rows, as far as its window allows, and sends it.
    fn fill_and_send(&mut self, core: &mut Core, now: Time, id: ShardId, mut draft: PushDraft) {
        let ShardWrites { stream, due, dequeued } = &mut self.shards[id.0 as usize];
        while stream.rows() + draft.len() < self.window
            && let Some((slot, cause)) = due.pop_front()
        {
            *dequeued += 1;
            if let Some((later, _)) = due.get(AHEAD) {
                core.directory.prefetch_entry(Some(later));
                prefetch(core.values.buffer(*later));
            }
            if draft.is_full() {
                std::mem::replace(&mut draft, PushDraft::new(core, self.lr, 0)).send(core, now, id, stream);
            }
            core.directory[slot].flags -= Flags::DUE;
            if core.directory[slot].buffered > 0 {
                draft.add_buffer(core, stream, slot, cause);
            }
            core.directory.unpin(slot);
        }
        draft.send(core, now, id, stream);
    }

    fn count_outcome(&mut self, core: &mut Core, updates: u64, outcome: Outcome) {
        let (refused, unknown, reason) = match outcome {
            Outcome::Acknowledged => return core.stats.updates_acknowledged += updates,
            _ if updates == 0 => return,
            Outcome::Refused(reason) => (updates, 0, reason),
            Outcome::Unknown(reason) => (0, updates, reason),
        };
        core.stats.updates_refused += refused;
        core.stats.updates_unknown += unknown;
        let lost = self.lost.get_or_insert(Lost { refused: 0, unknown: 0, reason: reason.into() });
        lost.refused += refused;
        lost.unknown += unknown;
    }
}

/// Takes one step on a row's copy, and holds it back or adds it to the `draft`.
#[inline]
fn step_row(
    core: &mut Core,
    stream: &PushStream,
    draft: &mut PushDraft,
    slot: Slot,
    step: RowUpdate<'_>,
    updates: u32,
    samples: u32,
) {
    let (optimizer, RowUpdate { gradient, lr, .. }) = (core.spec.optimizer, step);
    let entry = &core.directory[slot];
    let can_step = core.can_step(entry);
    let merge = core.policy.merge(&optimizer, entry.held, lr, can_step);
    if merge == Merge::Impossible {
        draft.add_buffer(core, stream, slot, PushCause::AtBound);
    }
    let (entry, (copy, buffer)) = (&mut core.directory[slot], core.values.both_mut(slot));
    let cause = if !entry.is_cached() {
        Some(PushCause::Uncached)
    } else if core.config.flush_interval.is_zero() {
        Some(PushCause::Aged)
    } else {
        let draw = entry.id.0 ^ core.seed ^ u64::from(entry.last_pushed) << 32;
        let should_push =
            core.policy.should_push(entry.terms(), entry.held.steps() + 1, entry.buffered + updates, draw);
        should_push.then_some(PushCause::AtBound)
    };
    if merge == Merge::LocalStep {
        entry.held.step(&optimizer, copy, buffer, gradient, lr);
    } else if can_step && (entry.is_cached() || entry.pins > 1) {
        optimizer.step(copy, gradient, lr);
    } else {
        // Nobody will look at the copy again, or it cannot take the step.
        entry.copy = CopyState::Missing;
    }
    if let (Some(cause), 0) = (cause, entry.buffered) {
        // A gradient that is pushed on its own is never written to the buffer.
        return draft.add_gradient(core, stream, slot, step, (updates, samples), cause);
    }
    if merge != Merge::LocalStep {
        entry.held.add_gradient(buffer, gradient, lr);
    }
    (entry.buffered, entry.samples) = (entry.buffered + updates, entry.samples.saturating_add(samples));
    if entry.buffered == updates {
        core.directory.set_dirty(slot, true);
    }
    if let Some(cause) = cause {
        draft.add_buffer(core, stream, slot, cause);
    }
}
