//! What a step does with each of one shard's rows. All of the policy is here, and no floats.
//!
//! A plan follows from ids, leases and step numbers alone. Its lists are in the order of the trainers' ranks and
//! batches, and never in that of slots or of arrival. So a synchronous job builds the same pushes on every run.

use std::collections::BTreeMap;
use std::sync::Arc;

use embank_planted::planted;
use embank_wire::Lost;

use super::copies::{AHEAD, Copies, Entry, Flags};
use super::index::Slot;
use super::reading::Reader;
use super::state::State;
use crate::command::{JointStep, Report, TableGradients};
use crate::config::{Handle, Mode};

const NONE: u32 = u32::MAX;

/// For each step, the rows whose leases end in it. It pins them, and counts them as kept.
pub(super) type Calendar = BTreeMap<u64, Vec<Slot>>;

/// The lists are grouped by table.
#[derive(Default)]
pub(super) struct Plan {
    pub step: Arc<JointStep>,
    pub sources: Vec<Source>,
    /// Solo: the rows that take a step on their copy, and that a lookup may be waiting for.
    pub hot: Vec<Row>,
    /// Solo: the other rows that take a step on their copy. In a job of several hosts: those that add to a sum.
    pub held: Vec<Row>,
    /// The rows that are pushed in a round's first part.
    pub first: Vec<Row>,
    /// All other rows that are pushed.
    pub last: Vec<Row>,
    /// The entries that the plan pins.
    pub pinned: Vec<Slot>,
}

/// A row, and this step's gradients for it.
#[derive(Clone, Copy)]
pub(super) struct Row {
    pub slot: Slot,
    pub table: Handle,
    pub updates: u32,
    pub occurrences: u32,
    /// The step until which a job of several hosts holds them.
    pub due: u64,
    /// The ends of its chain of [`Source`]s.
    first: u32,
    last: u32,
}

/// Where one trainer's gradient for a row lies.
#[derive(Clone, Copy)]
pub(super) struct Source {
    pub part: u32,
    pub position: u32,
    next: u32,
}

impl Row {
    /// A row that has only what it holds already.
    pub fn without_gradients(slot: Slot, entry: &Entry) -> Self {
        Self { slot, table: entry.table, updates: 0, occurrences: 0, due: 0, first: NONE, last: NONE }
    }
}

impl Plan {
    /// Plans the step that `state` is in.
    pub fn new(
        step: Arc<JointStep>,
        state: &mut State,
        reader: &mut Reader,
        calendar: &mut Calendar,
    ) -> Self {
        let mut plan = Self { step: step.clone(), ..Self::default() };
        for gradients in &step.tables {
            let rows = plan.join(gradients, state, reader);
            match state.mode {
                _ if rows.is_empty() => {}
                Mode::Solo => plan.add_local_steps(&rows, state),
                Mode::Synchronous | Mode::FreeRunning => plan.add_leased(&rows, state, calendar),
            }
        }
        plan.add_due(calendar.remove(&state.step).unwrap_or_default(), state);
        plan
    }

    /// A row's gradients, in order of rank.
    #[inline]
    pub fn sources_of(&self, row: &Row) -> impl Iterator<Item = &Source> + use<'_> {
        std::iter::successors(self.sources.get(row.first as usize), |it| self.sources.get(it.next as usize))
    }

    /// Lists each row of one table once, with the gradients of all trainers that have it.
    fn join(&mut self, gradients: &TableGradients, state: &mut State, reader: &mut Reader) -> Vec<Row> {
        let (table, first_place) = (gradients.table.handle, self.pinned.len());
        let Some(known) = state.tables.get_mut(&table) else {
            // It has failed since these were accepted, and the group knows why.
            let refused = gradients.parts.iter().map(|it| it.0.positions(state.shard).len() as u64).sum();
            let lost = Lost { refused, unknown: 0, reason: embank_wire::Error::Closed.into() };
            if refused > 0 {
                state.reports.add(Report::Lost(table, lost));
            }
            return Vec::new();
        };
        known.lr = gradients.lr;
        let mut rows = Vec::<Row>::new();
        for (part, (batch, _)) in (0..).zip(&gradients.parts) {
            let positions = batch.positions(state.shard);
            let slots = reader.take_pins(batch, &self.step.finished, state);
            for (i, (&slot, &position)) in slots.iter().zip(positions).enumerate() {
                slots.get(i + AHEAD).inspect(|&&slot| state.copies.prefetch_entry(slot));
                let (entry, source) = (&mut state.copies[slot], self.sources.len() as u32);
                let occurrences = batch.batch.counts()[position as usize];
                self.sources.push(Source { part, position, next: NONE });
                if self.pinned.get(entry.place as usize) == Some(&slot) {
                    let row = &mut rows[entry.place as usize - first_place];
                    (row.updates, row.occurrences) =
                        (row.updates + 1, row.occurrences.saturating_add(occurrences));
                    entry.pins -= 1;
                    planted!(Bug::JointStepDropsGradient, continue);
                    self.sources[std::mem::replace(&mut row.last, source) as usize].next = source;
                } else {
                    entry.place = self.pinned.len() as u32;
                    self.pinned.push(slot);
                    rows.push(Row {
                        slot,
                        table,
                        updates: 1,
                        occurrences,
                        due: 0,
                        first: source,
                        last: source,
                    });
                }
            }
        }
        if !rows.is_empty() {
            state.reports.counts(table).host_rows += rows.len() as u64;
        }
        rows
    }

    /// A solo host steps its copy of a row if it will be used again, and pushes the outcome when it has to.
    fn add_local_steps(&mut self, rows: &[Row], state: &mut State) {
        let known = &state.tables[&rows[0].table];
        let (row_floats, may_hold) = (known.table.spec().row_floats(), state.step >= known.shared_until);
        let can_step = known.table.can_step_copies();
        let Copies { entries, values, held, .. } = &mut state.copies;
        for (i, &row) in rows.iter().enumerate() {
            rows.get(i + AHEAD).inspect(|row| held.prefetch_note(entries[row.slot as usize].held));
            let entry = &mut entries[row.slot as usize];
            let (is_hot, stays) = (entry.pins > 1, entry.is_kept() && may_hold);
            let is_current = can_step
                && entry.expires == u64::MAX
                && !entry.flags.intersects(Flags::ASKED | Flags::URGENT)
                && values.width(entry.copy) == row_floats;
            if entry.held.exists() || (is_current && (is_hot || stays)) {
                if is_hot { &mut self.hot } else { &mut self.held }.push(row);
                let steps = held.note(entry.held).steps.steps() + 1;
                if !stays || u64::from(steps) >= known.most_held_steps(entry.version) {
                    self.last.push(Row::without_gradients(row.slot, entry));
                }
            } else {
                // Lookups that began before this step may still have the copy.
                entry.expires = entry.expires.min(state.step + 1);
                entry.flags.set(Flags::ANSWER_IS_LATE, entry.is(Flags::ASKED));
                self.last.push(row);
            }
        }
    }

    /// In a job of several hosts a row waits for the end of its lease, unless it has turned hot or there is no room.
    fn add_leased(&mut self, rows: &[Row], state: &mut State, calendar: &mut Calendar) {
        let (step, mut pushed_early) = (state.step, 0);
        for (i, &row) in rows.iter().enumerate() {
            let copies = &mut state.copies;
            rows.get(i + AHEAD).inspect(|row| copies.held.prefetch_note(copies[row.slot].held));
            let (has_room, held) = (copies.has_room_for(row.slot), *copies.held.note(copies[row.slot].held));
            let entry = &mut copies[row.slot];
            let listed = if entry.held.exists() { held.due } else { u64::MAX };
            let due = entry.due().min(listed);
            let has_turned_hot = row.occurrences.saturating_add(held.occurrences) > entry.max_occurrences;
            if due > step && !has_turned_hot && (has_room || entry.held.exists()) {
                self.held.push(Row { due, ..row });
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
    fn add_due(&mut self, listed: Vec<Slot>, state: &mut State) {
        for (i, &slot) in listed.iter().enumerate() {
            state.copies.held.prefetch_note(state.copies.look_ahead(&listed, i, |&slot| slot).held);
            let due = state.copies.held.note(state.copies[slot].held).due;
            state.copies.count_as_kept(slot, false, &mut state.reports);
            let entry = &mut state.copies[slot];
            if self.pinned.get(entry.place as usize) == Some(&slot) {
                entry.pins -= 1;
                continue;
            }
            entry.place = self.pinned.len() as u32;
            self.pinned.push(slot);
            if entry.held.exists() && due <= state.step {
                self.add_push(Row::without_gradients(slot, entry), entry, state.mode);
            }
        }
        self.first.sort_by_key(|row| row.table);
        self.last.sort_by_key(|row| row.table);
    }

    fn add_push(&mut self, row: Row, entry: &Entry, mode: Mode) {
        if entry.is(Flags::URGENT) && mode == Mode::Synchronous { &mut self.first } else { &mut self.last }
            .push(row);
    }
}
