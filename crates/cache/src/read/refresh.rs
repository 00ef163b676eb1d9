//! From a shard's answer to copies that can be served.
//!
//! A copy is the shard's row, with each of the cache's own updates that it lacks applied as the shard will
//! apply it. The answer says which pushes it holds. The rest are still in flight, or in the row's buffer.

use embank_planted::planted;
use embank_rows::{Format, RowId, ShardId, TableSpec, Version};
use embank_wire::{Found, FoundState, Time, WantedRows};

use crate::core::Core;
use crate::directory::{AHEAD, Slot};
use crate::entry::{CopyState, Flags};
use crate::write::PushStream;

/// Takes what a shard `found` for these slots, as of the time `as_of`. Returns how many were answered for.
pub(crate) fn refresh<'a>(
    core: &mut Core,
    pushes: &PushStream,
    shard: ShardId,
    slots: &[Slot],
    found: impl Iterator<Item = Found<'a>>,
    as_of: Time,
) -> usize {
    let mut scratch = vec![0.0; core.spec.row_floats()];
    let pulled_before = core.stats.rows_pulled;
    let mut answers = Vec::with_capacity(slots.len());
    answers.extend(found.take(slots.len()));
    for (i, (&slot, &found)) in slots.iter().zip(&answers).enumerate() {
        core.directory.prefetch_entry(slots.get(i + 2 * AHEAD));
        if answers.get(i + AHEAD).is_some_and(|later| !matches!(later, Found::StillGood { .. })) {
            core.values.prefetch_copy(slots.get(i + AHEAD));
        }
        let is_good = refresh_one(core, pushes, slot, found, &mut scratch);
        let entry = &mut core.directory[slot];
        entry.flags -= Flags::REQUESTED | Flags::STATE_REQUESTED;
        (entry.copy, entry.checked_at) = (if is_good { CopyState::Valid } else { CopyState::Missing }, as_of);
        core.directory.unpin(slot);
    }
    core.stats.rows_moved[shard.0 as usize] += core.stats.rows_pulled - pulled_before;
    answers.len()
}

/// Drops each copy that was checked as if it had more own updates than the shard turns out to have applied.
///
/// A late read counts the updates in flight, since it waits for them. But it is answered without them if their
/// writer has been closed, and the shard then takes other caches' updates for ours.
pub(crate) fn drop_miscounted(core: &mut Core, slots: &[Slot], wanted: &WantedRows) {
    for (&slot, wanted) in slots.iter().zip(wanted.iter()) {
        let entry = &mut core.directory[slot];
        let claimed = wanted.held.map_or(0, |held| held.version.0.saturating_add(held.own_updates.into()));
        if entry.lag_behind(Version(claimed)) > 0 {
            entry.copy = CopyState::Missing;
        }
    }
}

/// Writes a row that came back new, and says whether its optimizer state is exact.
#[inline(always)]
pub(crate) fn decode_row(
    spec: &TableSpec,
    format: Format,
    id: RowId,
    found: Found,
    row: &mut [f32],
) -> Option<bool> {
    match found {
        Found::Unwritten => {
            spec.create(id, row);
            Some(true)
        }
        Found::Row { values, state, .. } => {
            values.decode(&spec.init, id, &mut row[..spec.dim]);
            match state {
                FoundState::Whole(state) => format.decode_state(state, &mut row[spec.dim..]),
                FoundState::MeanSquare(squares) => {
                    spec.optimizer.estimate_state(squares, &mut row[spec.dim..])
                }
            }
            Some(matches!(state, FoundState::Whole(_)))
        }
        Found::StillGood { .. } => None,
    }
}

/// Returns whether the slot now has a copy that can be served.
#[inline(always)]
fn refresh_one(core: &mut Core, pushes: &PushStream, slot: Slot, found: Found, scratch: &mut [f32]) -> bool {
    let Core { spec, stats, .. } = core;
    let (entry, (copy, buffer)) = (&mut core.directory[slot], core.values.both_mut(slot));
    let lag = entry.lag_behind(found.version());
    if entry.has_copy() {
        stats.staleness.record(lag);
    }
    entry.set_terms(match found {
        Found::Unwritten => core.policy.unwritten_terms(),
        Found::StillGood { terms, .. } | Found::Row { terms, .. } => terms,
    });
    // A row whose updates are all still in the cache is at version 0, and so is its copy.
    let is_unchanged = found == Found::Unwritten && entry.is_cached() && entry.has_exact_state();
    let decoded = if is_unchanged { None } else { decode_row(spec, core.config.wire, entry.id, found, copy) };
    let Some(is_exact) = decoded else {
        stats.rows_checked += 1;
        if lag == 0 {
            entry.rebase(found.version());
        }
        // The copy may have been dropped while the shard checked it.
        return entry.has_copy();
    };
    stats.rows_pulled += 1;
    stats.rows_unwritten += u64::from(found == Found::Unwritten);
    entry.rebase(found.version());
    entry.flags.set(Flags::EXACT_STATE, is_exact);
    entry.flags |= Flags::NEW;
    if !entry.has_pending() {
        return true;
    }
    let can_step = is_exact || core.policy.caches() > 1;
    if can_step {
        let mut apply_pending = || {
            if entry.in_flight > 0 {
                pushes.replay(entry.last_pushed, spec, copy, scratch);
            }
            if entry.buffered > 0 {
                spec.optimizer.apply(copy, entry.held.update(buffer, spec.dim));
            }
        };
        apply_pending();
        planted!(Bug::OwnGradientTwice, apply_pending());
    }
    can_step
}
