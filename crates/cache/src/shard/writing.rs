//! Pushes: sending a plan's rows or whatever else is held, and taking in what became of them.

use embank_rows::Format;
use embank_wire::{
    Cause, Claim, Error, Generation, Lost, Part, PerTable, PushedRow, PushedRowsBuilder, RoundTag, Step,
    TablePush,
};

use super::copies::Flags;
use super::execute::encode;
use super::index::Slot;
use super::joint::Row;
use super::plan::Plan;
use super::room::Room;
use super::state::State;
use super::watermark::Verdict;
use crate::ahead::{AHEAD, ahead};
use crate::batch::SplitBatch;
use crate::command::Report;
use crate::config::{Handle, Mode};
use crate::stream::{Block, Fate, Outgoing};

/// A host takes no further step while its unacknowledged pushes hold on to more than this, for all shards together.
const MAX_UNACKNOWLEDGED_BYTES: usize = 64 << 20;

/// Sends the first part of a round. Urgent rows that do not fit go with the last.
pub(super) fn push_first_part(plan: &mut Plan, state: &mut State) {
    let mut rows = &plan.first[..];
    push_part(plan, &mut rows, Part::First, share_of_round(plan, state).half(), state);
    if !rows.is_empty() {
        plan.last = [rows, &plan.last].concat();
        plan.last.sort_by_key(|row| row.table);
    }
}

/// Sends all else that a step pushes.
pub(super) fn push_rest(plan: &Plan, state: &mut State) {
    let mut sorted;
    let mut rows = &plan.last[..];
    match state.mode {
        Mode::Solo => {
            // The rows that go whole come last in their table, and so share a block.
            sorted = plan.last.clone();
            for of_table in sorted.chunk_by_mut(|a, b| a.table == b.table) {
                if state.tables[&of_table[0].table].alone_since().is_some() {
                    of_table.sort_by_key(|row| row.updates == 0);
                }
            }
            rows = &sorted;
        }
        Mode::FreeRunning => {
            let (share, mut before) = (share_of_round(plan, state), rows.len());
            push_free_part(plan, &mut rows, share, state);
            if let Some(left_over) = rows.first() {
                state.reports.counts(left_over.table).oversized_rounds += 1;
            }
            // A plain push would wait for the round to close, and the next step for that push.
            while (1..before).contains(&rows.len()) {
                // A part reserves memory for all the rows that it is offered.
                let offered = rows.len().min(2 * (before - rows.len()));
                let mut left = &rows[..offered];
                push_free_part(plan, &mut left, share, state);
                state.stream.pushes.mark_continuation();
                (before, rows) = (rows.len(), &rows[offered - left.len()..]);
            }
        }
        Mode::Synchronous => {
            push_part(plan, &mut rows, Part::Last, room_in_round(plan, state), state);
            if let Some(left_over) = rows.first() {
                report_excess(left_over.table, state);
            }
        }
    }
    push_plainly(plan, rows, state);
}

/// Sends what these rows hold, outside any round.
pub(super) fn push_held(slots: &[Slot], state: &mut State) {
    let dirty = slots.iter().filter(|&&slot| state.copies[slot].held.exists());
    let mut rows = Vec::from_iter(dirty.map(|&slot| Row::without_gradients(slot, &state.copies[slot])));
    rows.sort_by_key(|row| row.table);
    push_plainly(&Plan::default(), &rows, state);
}

/// Where a `min_count` may be in force, sends what is held for ids that may have no row, and has their later updates sent
/// one by one. A shard admits merged steps all together.
pub(super) fn stop_merging_rowless(state: &mut State) {
    let doubted =
        state.tables.iter_mut().filter(|(_, known)| known.has_rowless && !known.admits_all(state.now));
    let doubted = Vec::from_iter(doubted.map(|(&table, known)| {
        known.has_rowless = false;
        table
    }));
    if doubted.is_empty() {
        return;
    }
    let slots = state.copies.select(|it| it.is(Flags::ROWLESS) && doubted.binary_search(&it.table).is_ok());
    for &slot in &slots {
        state.copies[slot].flags = (state.copies[slot].flags - Flags::ROWLESS) | Flags::URGENT;
    }
    push_held(&slots, state);
}

/// Sends what these tables hold, and drops their copies and the answers that are on their way.
pub(super) fn drop_copies(tables: &[Handle], state: &mut State) {
    let slots = state.copies.select(|entry| tables.binary_search(&entry.table).is_ok());
    push_held(&slots, state);
    let_go_of(&slots, state);
    let is_overwriting = state
        .stream
        .pushes
        .pending()
        .flat_map(|push| &push.blocks)
        .any(|block| block.push.rows.is_overwrite());
    for &table in tables {
        if let Some(it) = state.tables.get_mut(&table) {
            it.void_reads = state.stream.reads.last_number();
            // A row that is read now may lack an overwrite that is on its way.
            if !is_overwriting {
                it.solitude.drop_copies();
            }
        }
        state.reports.add(Report::Outdated(table));
    }
}

/// Sends what a table holds, and then the new `values` of a batch's rows, exactly whatever the table's wire is.
pub(super) fn overwrite(batch: &SplitBatch, values: &[f32], generation: Generation, state: &mut State) {
    let handle = batch.table;
    let Some(known) = state.tables.get(&handle) else { return };
    let (table, spec) = (known.table.info.id, *known.table.spec());
    (known.dirty_rows > 0).then(|| state.count_unrepeatable(handle));
    drop_copies(&[handle], state);
    for positions in batch.positions(state.shard).chunks(PushedRowsBuilder::max_rows(Format::F32, &spec)) {
        let mut rows = PushedRowsBuilder::new(Format::F32, spec.dim, 0.0, positions.len());
        for position in positions.iter().map(|&it| it as usize) {
            let row = PushedRow { id: batch.batch.distinct()[position], updates: 1, occurrences: 0 };
            rows.add(row, &values[position * spec.dim..][..spec.dim], 0);
        }
        let (bytes, push) = (rows.bytes(), TablePush { table, rows: rows.finish().into_overwrite() });
        let updates = positions.len() as u64;
        let blocks = vec![Block { handle, push, whole: None, updates, date: None, entries: Vec::new() }];
        let claims = PerTable::all(Claim::Settled(generation));
        let held = state.held_updates;
        state.stream.pushes.add(Outgoing { tag: None, blocks, claims, last_step: u64::MAX, bytes, held });
        state.tables.entry(handle).and_modify(|known| known.solitude.fall_behind());
    }
}

/// Forgets a table, and gives up on all of its updates.
pub(super) fn forget(table: Handle, reason: &Error, state: &mut State) {
    let Some(known) = state.tables.remove(&table) else { return };
    state.stream.pushes.remove_table(known.table.info.id, reason);
    let slots = state.copies.select(|entry| entry.table == table);
    let mut refused = 0;
    for &slot in &slots {
        if state.copies[slot].held.exists() {
            let held = state.copies.drop_held(slot);
            state.watermark.release(held.date);
            refused += u64::from(held.updates);
        }
    }
    state.held_updates -= refused;
    state.watermark.set_trained(known.table.info.id, false);
    let_go_of(&slots, state);
    state.copies.values.trim();
    state.copies.held.trim();
    let counts = state.reports.counts(table);
    counts.dirty_rows = counts.dirty_rows.wrapping_sub(known.dirty_rows as u64);
    if refused > 0 {
        state.reports.add(Report::Lost(table, Lost { refused, unknown: 0, reason: reason.clone().into() }));
    }
}

/// Takes in a block's fate. Returns its table if that one's copies may now be wrong.
pub(super) fn settle(block: Block, fate: Fate, state: &mut State) -> Option<Handle> {
    let Block { handle, updates, date, entries, .. } = block;
    let is_applied = matches!(fate, Fate::Acknowledged);
    for (i, &(slot, steps)) in entries.iter().enumerate() {
        ahead(&entries, i, 2 * AHEAD).for_each(|it| state.copies.prefetch_entry(it.0));
        let entry = &mut state.copies[slot];
        if is_applied && steps > 0 && entry.is(Flags::ROWLESS) && entry.version.age() == 0 {
            state.tables.entry(handle).and_modify(|known| known.first_pushed.push(entry.id));
        }
        entry.version.0 = entry.version.0.saturating_add(u64::from(steps) * u64::from(is_applied));
    }
    state.copies.unpin_all(&Vec::from_iter(entries.iter().map(|&(slot, _)| slot)));
    let lost = match fate {
        Fate::Acknowledged => {
            let rise = entries.iter().map(|&(_, steps)| u64::from(steps.max(1))).max().unwrap_or(0);
            let mut verdict = Verdict::InTime;
            if let Some(known) = state.tables.get_mut(&handle) {
                known.own_clock += rise;
                verdict = date.map_or(verdict, |date| known.cut.judge(date, state.now));
            }
            let counts = state.reports.counts(handle);
            if verdict != Verdict::InTime {
                counts.updates_overtaken += updates;
            }
            if verdict != Verdict::Lost {
                counts.updates_acknowledged += updates;
                return None;
            }
            let why = format!(
                "this host was paused or cut off for so long that shard {} stopped waiting for it, and rows have expired \
                 meanwhile. Its updates are applied, but some may have started a new row. Restore a checkpoint to get \
                 those rows back, and use a longer ttl",
                state.shard
            );
            Lost { refused: 0, unknown: updates, reason: Error::from(Cause::Other(why)).into() }
        }
        Fate::Refused(reason) => Lost { refused: updates, unknown: 0, reason: reason.into() },
        Fate::Unknown(reason) => Lost { refused: 0, unknown: updates, reason: reason.into() },
    };
    state.reports.add(Report::Lost(handle, lost));
    // The copies have the lost updates in them.
    state.tables.entry(handle).and_modify(|known| known.solitude.fall_behind());
    Some(handle)
}

/// Whether the shard could take another step within the write bound.
pub(super) fn has_room(state: &State) -> bool {
    let pending = || state.stream.pushes.pending();
    let most_bytes = MAX_UNACKNOWLEDGED_BYTES / state.config.shards as usize;
    let is_backlog_small =
        pending().len() <= 1 || pending().map(|push| push.bytes).sum::<usize>() <= most_bytes;
    is_backlog_small && pending().all(|push| state.step <= push.last_step)
}

fn let_go_of(slots: &[Slot], state: &mut State) {
    for &slot in slots {
        state.copies.pin_and_let_go(slot, &mut state.reports);
        state.copies.drop_copy(slot);
        state.copies.unpin(slot);
    }
}

/// It takes the first of the `rows` even if that is larger than a `share`.
fn push_free_part(plan: &Plan, rows: &mut &[Row], share: Room, state: &mut State) {
    let first = rows.first().and_then(|row| state.tables.get(&row.table));
    let room = first.map_or(share, |known| share.for_at_least_a_row(&known.table));
    push_part(plan, rows, Part::Free, room, state);
}

fn push_part(plan: &Plan, rows: &mut &[Row], part: Part, room: Room, state: &mut State) {
    let mut push = encode(plan, rows, room, state);
    let job = state.config.job.as_ref().expect("only a job has rounds");
    let known = plan.step.tables.iter().filter(|it| state.tables.contains_key(&it.table.handle));
    let rates = known.map(|it| (it.table.info.id, it.lr)).collect();
    push.tag = Some(RoundTag {
        job: job.id(),
        step: Step(state.step - 1),
        host: job.host,
        hosts: job.hosts,
        part,
        rates,
        is_exact: state.config.cache.max_read_delay.is_zero(),
        steps_to_drain: plan.step.steps_to_drain,
        forecast: None,
    });
    state.stream.pushes.add(push);
}

fn push_plainly(plan: &Plan, mut rows: &[Row], state: &mut State) {
    while !rows.is_empty() {
        let push = encode(plan, &mut rows, Room::PLAIN, state);
        state.stream.pushes.add(push);
    }
}

/// What this host may put in the round of a `plan`.
fn share_of_round(plan: &Plan, state: &State) -> Room {
    let hosts = state.config.job.as_ref().map_or(1, |job| job.hosts);
    Room::share_of_round(hosts, if state.mode == Mode::Synchronous { 2 } else { 1 }, plan.step.tables.len())
}

/// What a synchronous host's parts have left of its share.
pub(super) fn room_in_round(plan: &Plan, state: &State) -> Room {
    let parts = state.stream.pushes.pending().filter(|push| push.tag.is_some());
    parts.flat_map(|part| &part.blocks).fold(share_of_round(plan, state), Room::without)
}

/// Rows that do not fit in their round take a step of their own, which an exact job cannot allow.
fn report_excess(table: Handle, state: &mut State) {
    state.reports.counts(table).oversized_rounds += 1;
    state.count_unrepeatable(table);
    if state.tables.values().any(|known| known.table.longest_lease == 0) {
        state.reports.add(Report::Broken(format!(
            "in step {} a host had more gradients for shard {} than its share of a round, so that step was not \
             exact. Use more shards, smaller batches or a smaller wire format",
            state.step - 1,
            state.shard
        )));
    }
}
