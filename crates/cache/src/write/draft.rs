//! A push that is being put together. Adding a row moves its updates from the buffer into flight.

use embank_rows::{Format, Precision, RowUpdate, ShardId, mix};
use embank_wire::{PushedRow, PushedRowsBuilder, Time};

use super::stream::{PushStream, RowRef};
use crate::core::Core;
use crate::directory::Slot;
use crate::stats::{PushCause, Stats};

pub(super) struct PushDraft {
    rows: PushedRowsBuilder,
    row_refs: Vec<RowRef>,
    max_rows: usize,
    /// Under the compact wire, room for one gradient as its shard will decode it.
    rounded: Vec<f32>,
}

impl PushDraft {
    /// Sets aside room for about so many `rows`, most of them at `lr`.
    pub fn new(core: &Core, lr: f32, rows: usize) -> Self {
        let rows = rows + rows / 8;
        Self {
            rows: PushedRowsBuilder::with_basis(
                core.config.wire,
                core.spec.dim,
                lr,
                rows,
                &core.typical_gradient.basis,
            ),
            row_refs: Vec::with_capacity(rows),
            max_rows: PushedRowsBuilder::max_rows(core.config.wire, &core.spec),
            rounded: if core.config.wire == Format::Compact { vec![0.0; core.spec.dim] } else { Vec::new() },
        }
    }

    pub fn len(&self) -> usize {
        self.row_refs.len()
    }

    /// Whether it lacks room for what one step may add for a row: its buffer, and then its gradient.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.len() + 2 > self.max_rows
    }

    /// Adds the steps in a row's buffer.
    #[inline]
    pub fn add_buffer(&mut self, core: &mut Core, stream: &PushStream, slot: Slot, cause: PushCause) {
        let entry = &mut core.directory[slot];
        let counts = (std::mem::take(&mut entry.buffered), std::mem::take(&mut entry.samples));
        self.add(core, stream, slot, None, counts, cause);
        core.directory.set_dirty(slot, false);
    }

    /// Adds one step, with its `counts` of updates and samples, for a row whose buffer is empty.
    #[inline]
    pub fn add_gradient(
        &mut self,
        core: &mut Core,
        stream: &PushStream,
        slot: Slot,
        step: RowUpdate<'_>,
        counts: (u32, u32),
        cause: PushCause,
    ) {
        self.add(core, stream, slot, Some(step), counts, cause);
    }

    /// Hands the push to its shard's stream, unless it is empty.
    pub fn send(self, core: &mut Core, now: Time, shard: ShardId, stream: &mut PushStream) {
        if !self.row_refs.is_empty() {
            core.stats.rows_moved[shard.0 as usize] += self.row_refs.len() as u64;
            stream.push(now, self.rows.finish(), self.row_refs);
            core.ready_shards.insert(shard);
        }
    }

    /// Adds `step`, or else what the row's buffer holds. It must be the latest that the row's copy has had.
    #[inline(always)]
    fn add(
        &mut self,
        core: &mut Core,
        stream: &PushStream,
        slot: Slot,
        step: Option<RowUpdate<'_>>,
        (updates, samples): (u32, u32),
        cause: PushCause,
    ) {
        let noise = mix(count_row(&mut core.stats, cause) ^ core.seed);
        let is_compact = core.config.wire == Format::Compact;
        let entry = &core.directory[slot];
        let amends_copy = is_compact && core.can_step(entry) && core.policy.copy_lasts(entry.terms());
        let (entry, (copy, buffer)) = (&mut core.directory[slot], core.values.both_mut(slot));
        let update = step.unwrap_or_else(|| std::mem::take(&mut entry.held).update(buffer, core.spec.dim));
        let row = PushedRow { id: entry.id, updates, samples, read_at: entry.version_read() };
        let precision = if is_compact {
            let (tuning, seen) = (&core.policy.staleness().tuning, (entry.version, &copy[core.spec.dim..]));
            core.typical_gradient.push_precision(tuning, &core.spec, &update, seen)
        } else {
            Precision::FINEST
        };
        let at = self.rows.add_update(row, update, precision, noise);
        if amends_copy {
            self.rows.decode_gradient(at, &mut self.rounded);
            core.spec.optimizer.amend(copy, update, &self.rounded);
        }
        let number = stream.next_row().wrapping_add(self.row_refs.len() as u32);
        let rows_back = if entry.in_flight > 0 { number.wrapping_sub(entry.last_pushed) } else { 0 };
        self.row_refs.push(RowRef { slot, updates, steps: update.steps, rows_back, at });
        entry.last_pushed = number;
        entry.in_flight += updates;
        entry.steps_in_flight += update.steps;
    }
}

/// Counts a pushed row, and returns its number.
#[inline]
fn count_row(stats: &mut Stats, cause: PushCause) -> u64 {
    *match cause {
        PushCause::Uncached => &mut stats.pushed_uncached,
        PushCause::AtBound => &mut stats.pushed_at_bound,
        PushCause::Aged => &mut stats.pushed_aged,
        PushCause::Evicted => &mut stats.pushed_evicted,
        PushCause::Flushed => &mut stats.pushed_flushed,
    } += 1;
    stats.rows_pushed += 1;
    stats.rows_pushed
}
