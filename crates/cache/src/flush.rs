//! Flushing and closing: from the outcomes of pushes to the caller.

use std::task::Poll;

use embank_rows::ShardId;
use embank_wire::{Error, Lost, Outage, Time};

use crate::cache::Cache;
use crate::entry::{AHEAD, CopyState};
use crate::stats::PushCause;
use crate::writer::Outcome;

/// A flush under way. It holds nothing, so it can simply be dropped.
#[must_use]
pub struct Flush(Vec<FlushStage>);

/// What a flush waits for from one shard.
enum FlushStage {
    /// That so many rows have left the queue of those due.
    Dequeued(u64),
    /// That so many pushes have had their outcome.
    Settled(u64),
}

impl Cache {
    /// Starts to send every update that has been accepted so far.
    pub fn begin_flush(&mut self, now: Time) -> Flush {
        self.tick(now);
        self.make_part_due(0, 1, PushCause::Flushed);
        Flush(
            self.shards
                .iter()
                .map(|shard| FlushStage::Dequeued(shard.dequeued + shard.due.len() as u64))
                .collect(),
        )
    }

    /// Ready once those updates are acknowledged, or else reported as [`Error::UpdatesLost`].
    pub fn poll_flush(&mut self, flush: &mut Flush) -> Poll<Result<(), Error>> {
        if let Some(error) = self.failure() {
            return Poll::Ready(Err(error.clone()));
        }
        let mut is_done = true;
        for (shard, awaited) in self.shards.iter().zip(&mut flush.0) {
            let (settled, made) = shard.writer.progress();
            if matches!(*awaited, FlushStage::Dequeued(rows) if shard.dequeued >= rows) {
                *awaited = FlushStage::Settled(made);
            }
            is_done &= matches!(*awaited, FlushStage::Settled(pushes) if settled >= pushes);
        }
        if !is_done {
            return Poll::Pending;
        }
        Poll::Ready(self.lost.take().map_or(Ok(()), |lost| Err(lost.into())))
    }

    /// Refuses all further calls, sends every update, and then lets the writers go.
    pub fn close(&mut self, now: Time) {
        let _ = self.begin_flush(now);
        self.is_closing = true;
        self.ready_shards.extend(self.shard_ids());
    }

    /// Whether every update has had its outcome since [`Self::close`]. Then, or when tired of
    /// waiting, call [`Self::abandon`].
    pub fn is_closed(&self) -> bool {
        self.is_closing
            && self.entries.dirty_rows() == 0
            && self.shards.iter().all(|shard| shard.writer.rows() == 0)
    }

    /// Stops for good, and reports every update that was neither acknowledged nor reported before.
    pub fn abandon(&mut self) -> Result<(), Lost> {
        self.is_closing = true;
        let shards: Vec<_> = self.awaited_shards().collect();
        let listed: Vec<_> = shards.iter().map(|shard| shard.to_string()).collect();
        let detail = format!("no answer in time from shard {}", listed.join(", "));
        self.give_up(&Outage { shards, detail }.into());
        self.report_lost()
    }

    /// Says, once, which updates have been lost and not yet reported.
    pub fn report_lost(&mut self) -> Result<(), Lost> {
        self.lost.take().map_or(Ok(()), Err)
    }

    /// Writes off all that is buffered or in flight.
    pub(crate) fn give_up(&mut self, reason: &Error) {
        for shard in self.shard_ids() {
            self.shards[shard.0 as usize].writer.give_up(reason);
            self.settle_pushes(shard);
        }
        let mut updates = 0;
        for slot in self.entries.dirty_slots(0, 1) {
            updates += u64::from(std::mem::take(&mut self.entries[slot].buffered));
            self.entries.set_dirty(slot, false);
        }
        self.count_outcome(updates, Outcome::Refused(reason.clone()));
    }

    /// Takes the outcomes of a shard's pushes to their rows.
    pub(crate) fn settle_pushes(&mut self, shard: ShardId) {
        while let Some((row_refs, outcome)) = self.shards[shard.0 as usize].writer.take_outcome() {
            for (i, row) in row_refs.iter().enumerate() {
                self.entries.prefetch_entry(row_refs.get(i + 2 * AHEAD).map(|row| &row.slot));
                let entry = &mut self.entries[row.slot];
                entry.in_flight -= row.updates;
                if !matches!(outcome, Outcome::Acknowledged) {
                    // The copy previews an update that the table may never get.
                    entry.copy = CopyState::Missing;
                }
                self.entries.free_if_idle(row.slot);
            }
            self.count_outcome(row_refs.iter().map(|row| u64::from(row.updates)).sum(), outcome);
        }
    }

    fn count_outcome(&mut self, updates: u64, outcome: Outcome) {
        let (refused, unknown, reason) = match outcome {
            Outcome::Acknowledged => return self.stats.updates_acknowledged += updates,
            _ if updates == 0 => return,
            Outcome::Refused(reason) => (updates, 0, reason),
            Outcome::Unknown(reason) => (0, updates, reason),
        };
        self.stats.updates_refused += refused;
        self.stats.updates_unknown += unknown;
        let lost = self.lost.get_or_insert(Lost { refused: 0, unknown: 0, reason: reason.into() });
        lost.refused += refused;
        lost.unknown += unknown;
    }
}
