//! In a job of several hosts a row waits for the end of its lease, unless it has turned hot or there is no room.
//! In windows every row waits at least until its shard's next turn.
//!
//! Under a weight decay a synchronous host holds no gradient. A shard decays a row once for a step only if all hosts
//! push that step's gradients in one round, and any host may have to push at once.
//!
//! Planning changes nothing. So a synchronous host plans before it has any gradients, and can drop a plan if they turn out
//! to be for other rows, or if somebody objects to them.

use std::collections::VecDeque;

use super::Plan;
use crate::config::Mode;
use crate::lane::blocks::sort_by_table;
use crate::lane::common::Common;
use crate::lane::directory::{Entry, Flags, Slot};
use crate::lane::joint::Row;
use crate::lane::shard::Shard;
use crate::lane::values::kernels::HeldRow;

/// A step's list in a [`Calendar`] begins with room for so many rows, which saves it four moves.
const FIRST_ROWS: usize = 64;

/// For each step from some `first` on, the rows whose leases end in it. It pins them, and counts them as kept.
#[derive(Default)]
pub(crate) struct Calendar {
    first: u64,
    steps: VecDeque<Vec<Slot>>,
}

impl Calendar {
    pub fn new(first: u64) -> Self {
        Self { first, steps: VecDeque::new() }
    }

    pub fn due_in(&self, step: u64) -> &[Slot] {
        self.steps.get((step - self.first) as usize).map_or(&[], Vec::as_slice)
    }

    pub fn all(&self) -> impl Iterator<Item = Slot> {
        self.steps.iter().flatten().copied()
    }

    #[inline]
    fn add(&mut self, slot: Slot, due: u64) {
        let place = (due - self.first) as usize;
        if place >= self.steps.len() {
            self.steps.resize_with(place + 1, Vec::new);
        }
        let due = &mut self.steps[place];
        if due.capacity() == 0 {
            due.reserve(FIRST_ROWS);
        }
        due.push(slot);
    }

    fn take_first(&mut self) -> Vec<Slot> {
        self.first += 1;
        self.steps.pop_front().unwrap_or_default()
    }
}

/// Has the `step` that is planned next push whatever these rows hold, although their leases go on.
pub(crate) fn make_due(lane: &mut Common, shard: &mut Shard, slots: &[Slot], step: u64) {
    for &slot in slots {
        let held = lane.directory[slot].held;
        if held.exists() && lane.held.note(held).due > step {
            lane.held.get_mut(held).1.due = step;
            list(lane, shard, slot, step);
        }
    }
}

/// Plans the `step` that has gradients for these `rows`.
pub(crate) fn plan(lane: &mut Common, shard: &Shard, rows: &[Row], step: u64) -> Plan {
    let Common { tables, directory, held: buffers, spare, .. } = lane;
    let (mut plan, mut budget) = (Plan::default(), shard.share.budget);
    let ((turn, stride), has_first_part) =
        (shard.window_of(step), shard.mode == Mode::Synchronous && shard.windows.is_none());
    (plan.held, plan.listed) = (spare.held.take(rows.len()), spare.listed.take(rows.len()));
    if step == turn {
        plan.last.reserve(rows.len() + shard.calendar.due_in(step).len());
    }
    let add_push = |plan: &mut Plan, row: Row, entry: &Entry| {
        let is_first = entry.is(Flags::URGENT) && has_first_part;
        if is_first { &mut plan.first } else { &mut plan.last }.push(row);
    };
    for (i, &row) in rows.iter().enumerate().filter(|(_, row)| !tables[row.table].is_forgotten) {
        directory.look_ahead(rows, i, |row| row.slot).for_each(|it| buffers.prefetch_note(it.held));
        let (cost, entry) = (directory.cost(row.table), &mut directory[row.slot]);
        entry.place = i as u32;
        let held = buffers.note(entry.held);
        let listed = if entry.held.exists() { held.due } else { u64::MAX };
        // A copy that was read before the job entered windows has a lease that need not end at a turn.
        let due = turn + (entry.due().min(listed).saturating_sub(turn) & !(stride - 1));
        let has_turned_hot = row.occurrences.saturating_add(held.occurrences) > entry.max_occurrences;
        let may_wait = shard.mode != Mode::Synchronous || !tables[row.table].table.spec().optimizer.decays();
        let keeps_lease =
            due > turn && may_wait && !has_turned_hot && (entry.held.exists() || budget.has_room_for(cost));
        if due > turn && !keeps_lease && (may_wait || has_turned_hot) {
            plan.early.push((row.slot, row.table, has_turned_hot));
        }
        let due = if keeps_lease { due } else { turn };
        if due == step {
            add_push(&mut plan, row, entry);
            continue;
        }
        plan.held.push(HeldRow { row, due });
        if due < listed {
            plan.listed.push((row.slot, due));
            budget.keep(cost);
        }
    }

    // The rows whose leases end, though no trainer has used them in this step.
    let due = shard.calendar.due_in(step);
    for (i, &slot) in due.iter().enumerate() {
        directory.look_ahead(due, i, |&slot| slot).for_each(|it| buffers.prefetch_note(it.held));
        let entry = &mut directory[slot];
        let is_planned = match (entry.place as usize).checked_sub(rows.len()) {
            None => rows[entry.place as usize].slot == slot,
            Some(place) => due[..i].get(place) == Some(&slot),
        };
        if !is_planned {
            entry.place = (rows.len() + i) as u32;
            if entry.held.exists() && buffers.note(entry.held).due <= step {
                add_push(&mut plan, Row::without_gradients(slot, entry.table), entry);
            }
        }
    }
    sort_by_table(&mut plan.first, |row| row.table);
    sort_by_table(&mut plan.last, |row| row.table);
    plan
}

/// Notes in the entries and the calendar that the `step` is taken as planned. Returns the rows that were due in it, which
/// stay pinned until they are pushed.
pub(crate) fn record(lane: &mut Common, shard: &mut Shard, plan: &Plan, step: u64) -> Vec<Slot> {
    for (i, &(slot, due)) in plan.listed.iter().enumerate() {
        lane.directory.prefetch_ahead(&plan.listed, i, |it| it.0);
        list(lane, shard, slot, due);
    }
    let (turn, stride) = shard.window_of(step);
    for &(slot, table, has_turned_hot) in &plan.early {
        lane.reports.counts(table).pushed_early.add(1);
        if has_turned_hot {
            // The next step's batches, or the next window's, count on the copy. Later ones read the row again.
            let entry = &mut lane.directory[slot];
            (entry.expires, entry.lease_beyond_copy) = (entry.expires.min(turn + stride + 1), 0);
        }
    }
    let due = shard.calendar.take_first();
    for (i, &slot) in due.iter().enumerate() {
        lane.directory.prefetch_ahead(&due, i, |&slot| slot);
        lane.directory.count_as_passing(&mut shard.share, slot, &lane.reports);
    }
    due
}

/// Empties the calendar of a shard whose rows hold nothing any more.
pub(crate) fn end_leases(lane: &mut Common, shard: &mut Shard) {
    for slot in std::mem::take(&mut shard.calendar).all() {
        lane.directory.count_as_passing(&mut shard.share, slot, &lane.reports);
        lane.unpin(&mut shard.share, slot);
    }
}

#[inline]
fn list(lane: &mut Common, shard: &mut Shard, slot: Slot, due: u64) {
    lane.directory[slot].pins += 1;
    lane.directory.count_as_kept(&mut shard.share, slot, &lane.reports);
    shard.calendar.add(slot, due);
}
