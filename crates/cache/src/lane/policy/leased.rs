//! What a step does with each of one shard's rows. All of the policy is here, and no floats.
//!
//! A plan follows from ids, leases and step numbers alone. Its lists are in the order of the trainers' ranks and
//! batches, and never in that of slots or of arrival. So a synchronous job builds the same pushes on every run.

use std::collections::BTreeMap;
use std::sync::Arc;

use embank_planted::planted;
use embank_wire::Lost;

use super::batches::Batches;
use super::copies::{Copies, Entry, Flags};
use super::index::Slot;
use super::joint::{Joint, Row};
use super::state::State;
use crate::command::{JointStep, Report, TableGradients};
use crate::config::Mode;
use crate::date::Date;

/// For each step, the rows whose leases end in it. It pins them, and counts them as kept.
pub(super) type Calendar = BTreeMap<u64, Vec<Slot>>;

/// The lists are grouped by table.
#[derive(Default)]
pub(super) struct Plan {
    pub step: Arc<JointStep>,
    number: u64,
    /// When the step's updates were made.
    pub date: Date,
    /// For each of the step's tables.
    pub joints: Vec<Joint>,
    /// The rows that take a step on their copy, on a solo host, or else add to a sum.
    pub held: Vec<Row>,
    /// The rows that are pushed in a round's first part.
    pub first: Vec<Row>,
    /// All other rows that are pushed.
    pub last: Vec<Row>,
    /// The entries that the plan pins.
    pub pinned: Vec<Vec<Slot>>,
}

/// Has the step that `state` is in push whatever these rows hold, although their leases go on.
pub(super) fn make_due(slots: impl Iterator<Item = Slot>, state: &mut State, calendar: &mut Calendar) {
    for slot in slots {
        let held = state.copies[slot].held;
        if held.exists() && state.copies.held.note(held).due > state.step {
            state.copies.held.get_mut(held).1.due = state.step;
            state.copies[slot].pins += 1;
            state.copies.count_as_kept(slot, true, &mut state.reports);
            calendar.entry(state.step).or_default().push(slot);
        }
    }
}

impl Plan {
    /// Plans the step that `state` is in, as far as the next lookups depend on it.
    pub fn new(
        step: Arc<JointStep>,
        state: &mut State,
        batches: &mut Batches,
        calendar: &mut Calendar,
    ) -> Self {
        let date = state.watermark.date_of(step.calls.start).expect("a call is dated until its step is over");
        planted!(Bug::DatesStepWhenTaken, let date = Date { position: state.stream.seen.position, time: state.now });
        let mut plan = Self { step: step.clone(), number: state.step, date, ..Self::default() };
        let mut planned = Vec::new();
        for gradients in &step.tables {
            let joint = plan.join(gradients, state, batches);
            match state.mode {
                _ if joint.hot.is_empty() => {}
                Mode::Solo => plan.add_local_steps(&joint.hot, state),
                _ => plan.add_leased(&joint.hot, &mut planned, state, calendar),
            }
            plan.joints.push(joint);
        }
        plan.add_due(calendar.remove(&state.step).unwrap_or_default(), planned, state);
        plan
    }

    /// Plans the rest.
    pub fn add_cold_rows(&mut self, state: &mut State) {
        let joints = std::mem::take(&mut self.joints);
        joints.iter().filter(|it| !it.cold.is_empty()).for_each(|it| self.add_local_steps(&it.cold, state));
        self.joints = joints;
        self.last.sort_by_key(|row| row.table);
    }

    /// Lists each row of one table once, with the gradients of all trainers that have it.
    fn join(&mut self, gradients: &TableGradients, state: &mut State, batches: &mut Batches) -> Joint {
        let table = gradients.table.handle;
        let Some(known) = state.tables.get_mut(&table) else {
            // It has failed since these were accepted, and the group knows why.
            let refused = gradients.parts.iter().map(|it| it.0.positions(state.shard).len() as u64).sum();
            let lost = Lost { refused, unknown: 0, reason: embank_wire::Error::Closed.into() };
            if refused > 0 {
                state.reports.add(Report::Lost(table, lost));
            }
            return Joint::default();
        };
        known.lr = gradients.lr;
        let joint = batches.take_joint(gradients, &self.step.finished, &mut self.pinned, state);
        let rows = joint.hot.len() + joint.cold.len();
        if rows > 0 {
            state.reports.counts(table).host_rows += rows as u64;
        }
        joint
    }

    /// A solo host steps its copy of a row if it will be used again, and pushes the outcome when it has to.
    fn add_local_steps(&mut self, rows: &[Row], state: &mut State) {
        let known = &state.tables[&rows[0].table];
        let (row_floats, may_hold) = (known.table.spec().row_floats(), self.number >= known.shared_until);
        let can_step = known.table.can_step_copies();
        for (i, &row) in rows.iter().enumerate() {
            state
                .copies
                .look_ahead(rows, i, |row| row.slot)
                .for_each(|it| state.copies.held.prefetch_note(it.held));
            let Copies { entries, values, held, .. } = &mut state.copies;
            let entry = &mut entries[row.slot as usize];
            let (is_needed, stays) = (entry.pins > row.updates, entry.is_kept() && may_hold);
            let is_current = can_step
                && entry.expires == u64::MAX
                && !entry.flags.intersects(Flags::ASKED | Flags::URGENT)
                && values.width(entry.copy) == row_floats;
            if entry.held.exists() || (is_current && (is_needed || stays)) {
                self.held.push(row);
                let steps = held.note(entry.held).steps.steps() + 1;
                if !stays || u64::from(steps) >= known.most_held_steps(entry.version) {
                    self.last.push(Row::without_gradients(row.slot, entry));
                }
            } else {
                // Lookups that began before this step may still have the copy.
                entry.expires = entry.expires.min(self.number + 1);
                entry.flags.set(Flags::ANSWER_IS_LATE, entry.is(Flags::ASKED));
                self.last.push(row);
            }
        }
    }

    /// In a job of several hosts a row waits for the end of its lease, unless it has turned hot or there is no room.
    fn add_leased(
        &mut self,
        rows: &[Row],
        planned: &mut Vec<Slot>,
        state: &mut State,
        calendar: &mut Calendar,
    ) {
        let (step, mut pushed_early) = (state.step, 0);
        for (i, &row) in rows.iter().enumerate() {
            let copies = &mut state.copies;
            copies.look_ahead(rows, i, |row| row.slot).for_each(|it| copies.held.prefetch_note(it.held));
            let (has_room, held) = (copies.has_room_for(row.slot), *copies.held.note(copies[row.slot].held));
            let entry = &mut copies[row.slot];
            entry.place = planned.len() as u32;
            planned.push(row.slot);
            let listed = if entry.held.exists() { held.due } else { u64::MAX };
            let due = entry.due().min(listed);
            let has_turned_hot = row.occurrences.saturating_add(held.occurrences) > entry.max_occurrences;
            if due > step && !has_turned_hot && (has_room || entry.held.exists()) {
                self.held.push(row.held_until(due));
                if due < listed {
                    entry.pins += 1;
                    calendar.entry(due).or_default().push(row.slot);
                    state.copies.count_as_kept(row.slot, true, &mut state.reports);
                }
                continue;
            }
            if due > step && has_turned_hot {
                // The next step's batches count on the copy. Later ones read the row again.
                (entry.expires, entry.lease_beyond_copy) = (entry.expires.min(step + 2), 0);
            }
            pushed_early += u64::from(due > step);
            self.add_push(row, entry, state.mode);
        }
        state.reports.counts(rows[0].table).pushed_early += pushed_early;
    }

    /// Adds the rows whose leases end in this step, though no trainer has used them in it.
    fn add_due(&mut self, listed: Vec<Slot>, mut planned: Vec<Slot>, state: &mut State) {
        for (i, &slot) in listed.iter().enumerate() {
            state
                .copies
                .look_ahead(&listed, i, |&slot| slot)
                .for_each(|it| state.copies.held.prefetch_note(it.held));
            let due = state.copies.held.note(state.copies[slot].held).due;
            state.copies.count_as_kept(slot, false, &mut state.reports);
            let entry = &mut state.copies[slot];
            if planned.get(entry.place as usize) == Some(&slot) {
                continue;
            }
            entry.place = planned.len() as u32;
            planned.push(slot);
            if entry.held.exists() && due <= state.step {
                self.add_push(Row::without_gradients(slot, entry), entry, state.mode);
            }
        }
        self.pinned.push(listed);
        self.first.sort_by_key(|row| row.table);
        self.last.sort_by_key(|row| row.table);
    }

    fn add_push(&mut self, row: Row, entry: &Entry, mode: Mode) {
        if entry.is(Flags::URGENT) && mode == Mode::Synchronous { &mut self.first } else { &mut self.last }
            .push(row);
    }
}
