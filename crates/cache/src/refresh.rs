//! From a shard's answer to copies that can be served.
//!
//! A copy is the shard's value plus a preview of each of the worker's own updates that the value
//! lacks. The answer says which pushes it holds; the rest are still with the writer, or in the buffer.

use embank_planted::planted;
use embank_rows::{Format, RowId, ShardId, TableSpec, Version};
use embank_staleness::{CachePolicy, RowBudget};
use embank_wire::{Found, Refusal, Rows, Time};

use crate::cache::{Cache, ShardStreams};
use crate::entry::{AHEAD, CopyState, Slot};
use crate::reader::Purpose;

impl Cache {
    pub(crate) fn handle_rows(&mut self, now: Time, shard: ShardId, rows: &Rows) {
        let ShardStreams { reader, writer, .. } = &mut self.shards[shard.0 as usize];
        let answered = reader.handle_rows(now, rows, writer, &mut self.entries, &mut self.stats);
        let Some((read, as_of)) = answered else { return };
        // What is applied is also saved, so the answer doubles as an acknowledgement.
        if let Some(id) = writer.id() {
            writer.handle_applied(now, id, rows.applied);
            self.settle_pushes(shard);
        }
        self.count_workers(shard, rows.workers);

        let wanted = read.rows.ids();
        let found = rows.rows.iter(read.rows.format(), self.spec.dim);
        let taken = match &read.purpose {
            Purpose::Copies { slots, .. } => self.refresh(shard, slots, found, as_of),
            Purpose::Exact { positions } => self.gather(read.call, positions, wanted.clone().zip(found)),
        };
        if taken < wanted.len() {
            self.fail_reads(Refusal::Invalid(format!("shard {shard} sent a malformed answer")));
        }
    }

    /// Writes the values of a row that came back new, and returns its version, budget and squares.
    #[inline]
    pub(crate) fn decode(
        spec: &TableSpec,
        format: Format,
        id: RowId,
        found: Found,
        values: &mut [f32],
    ) -> Option<(Version, Option<RowBudget>, f32)> {
        match found {
            Found::Unwritten => {
                spec.init.fill(id, values);
                Some((Version(0), None, spec.optimizer.first_squares()))
            }
            Found::Row { version, budget, squares, values: row } => {
                format.decode(row, values);
                Some((version, Some(budget), squares))
            }
            Found::StillGood { .. } => None,
        }
    }

    /// Returns how many of the slots were answered for.
    fn refresh<'a>(
        &mut self,
        shard: ShardId,
        slots: &[Slot],
        found: impl Iterator<Item = Found<'a>>,
        as_of: Time,
    ) -> usize {
        let mut scratch = vec![0.0; self.spec.dim];
        let pulled_before = self.stats.rows_pulled;
        let mut taken = 0;
        for (&slot, found) in slots.iter().zip(found) {
            self.entries.prefetch_entry(slots.get(taken + AHEAD));
            self.entries.prefetch_values(slots.get(taken + AHEAD));
            self.refresh_one(shard, slot, found, as_of, &mut scratch);
            self.entries.unpin(slot);
            taken += 1;
        }
        self.stats.rows_moved[shard.0 as usize] += self.stats.rows_pulled - pulled_before;
        taken
    }

    #[inline]
    fn refresh_one(&mut self, shard: ShardId, slot: Slot, found: Found, as_of: Time, scratch: &mut [f32]) {
        let (entry, values, buffered) = self.entries.row_mut(slot);
        let (optimizer, format) = (&self.spec.optimizer, self.config.wire);
        entry.asked = false;
        let unacknowledged = u64::from(entry.in_flight) + u64::from(entry.buffered);
        if let (Some(held), Found::Row { version, .. } | Found::StillGood { version, .. }) =
            (entry.held(), found)
        {
            let own = u64::from(entry.previewed).saturating_sub(unacknowledged);
            self.stats.staleness.record(version.0.saturating_sub(held.0).saturating_sub(own));
        }
        if let Some((version, budget, squares)) = Self::decode(&self.spec, format, entry.id, found, values) {
            self.stats.rows_pulled += 1;
            self.stats.rows_unwritten += u64::from(budget.is_none());
            (entry.version, entry.squares) = (version, squares);
            entry.allow(budget.unwrap_or(self.policy.unwritten));
            entry.previewed = unacknowledged.try_into().unwrap_or(u16::MAX);
            let mut reapply_pending = || {
                for (row, lr) in self.shards[shard.0 as usize].writer.in_flight(entry, self.spec.dim) {
                    format.decode(row, scratch);
                    optimizer.preview(values, squares, scratch, lr);
                }
                if entry.buffered > 0 {
                    optimizer.preview(values, squares, buffered, self.lr);
                }
            };
            reapply_pending();
            planted!(Bug::OwnGradientTwice, reapply_pending());
        } else if let (Some(_), Found::StillGood { budget, .. }) = (entry.held(), found) {
            self.stats.rows_checked += 1;
            entry.allow(budget);
        } else {
            // The copy was dropped while the shard checked it.
            return;
        }
        entry.copy = CopyState::Valid;
        entry.checked_at = as_of;
    }

    fn count_workers(&mut self, shard: ShardId, workers: u32) {
        if std::mem::replace(&mut self.shards[shard.0 as usize].workers, workers) != workers {
            self.workers = self.shards.iter().map(|shard| shard.workers).fold(1, u32::max);
            self.policy = CachePolicy::new(&self.spec, &self.staleness, self.workers);
        }
    }
}
