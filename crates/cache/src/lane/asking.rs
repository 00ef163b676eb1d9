//! Reads: asking a shard for the rows that copies lack, and putting its answers in their place.
//!
//! A solo host pushes what a row holds before it reads the row, and the read waits for that push. So an answer never
//! has to be merged with the host's own updates.

use std::collections::BTreeMap;
use std::sync::Arc;

use embank_planted::planted;
use embank_rows::{BlockBuilder, Format, RowId, Version, mean_square};
use embank_wire::{
    Found, FoundRows, MAX_ROWS_BYTES, ReadKind, RowLease, Step, WantedRow, WantedRows, WantedRowsBuilder,
};

use super::buffers::Buffer;
use super::copies::{Copies, Flags};
use super::index::Slot;
use super::state::State;
use super::writing::push_held;
use crate::ahead::{AHEAD, ahead};
use crate::arena::BatchRows;
use crate::batch::Piece;
use crate::command::{Report, Ticket};
use crate::config::{Handle, Mode, Table};
use crate::stream::{Destination, Question, ReadNumber, Section};

/// A solo host reads a row again once its rounded copy has shrunk to this share of its length.
const LEAST_LENGTH: f32 = 0.8;

/// The rows that are about to be read for one step. It pins them.
pub(super) struct Wanted {
    step: u64,
    /// Whether the answer must wait for that step, because the current one may still use the copies.
    is_for_later: bool,
    tables: BTreeMap<Handle, Vec<Slot>>,
}

/// Why rows are read, which decides how.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Occasion {
    Announcement,
    Peek,
    /// A lookup has found that it lacks them.
    Lookup,
}

/// One table's rows from an answer, decoded but not yet in their entries, which it pins.
pub(super) struct Arrived {
    table: Arc<Table>,
    read: ReadNumber,
    pub step: u64,
    was_for_later: bool,
    /// Its leases follow from the first parts of a round, and the last ones may yet change them.
    was_peek: bool,
    clock: u64,
    pub slots: Vec<Slot>,
    held_until: Vec<(usize, u64)>,
    /// It is empty if the shard no longer answers for the table.
    rows: Vec<Answer>,
}

enum Answer {
    Deferred,
    Unchanged(RowLease),
    Row(Version, RowLease, Source, Buffer),
}

/// Where a copy's floats came from.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// The id has no row.
    Init,
    Exact,
    Rounded,
}

impl Wanted {
    /// For a `step` that is the current one or the next. A solo host's copies are good for all steps.
    pub fn new(step: u64, state: &State) -> Self {
        let step = if state.mode == Mode::Solo { state.step } else { step.max(state.step) };
        Self { step, is_for_later: step > state.step, tables: BTreeMap::new() }
    }

    /// Asks for a table's clock, even if for none of its rows, unless such a read is still unanswered. Otherwise every
    /// call during an outage would add one. Whoever finds that answer too old asks again.
    pub fn add_table(&mut self, table: Handle, state: &State) {
        if state.stream.reads.are_done_through(state.tables[&table].clock_read) {
            self.tables.entry(table).or_default();
        }
    }

    /// Adds those of a table's rows whose copies are not good, or were read before the `oldest_clock`.
    pub fn add_lacking(&mut self, table: Handle, slots: &[Slot], oldest_clock: u64, state: &mut State) {
        let (was_named, mut is_outdated) = (self.tables.contains_key(&table), false);
        let listed = self.tables.entry(table).or_default();
        for (i, &slot) in slots.iter().enumerate() {
            ahead(slots, i, AHEAD).for_each(|&slot| state.copies.prefetch_entry(slot));
            let entry = &mut state.copies[slot];
            let is_listed = if self.is_for_later {
                listed.get(entry.place as usize) == Some(&slot)
            } else {
                entry.is(Flags::ASKED)
            };
            if !entry.is_good(self.step, oldest_clock) && !is_listed {
                is_outdated |= entry.expires > self.step;
                (entry.place, entry.pins) = (listed.len() as u32, entry.pins + 1);
                entry.flags |= if self.is_for_later { Flags::empty() } else { Flags::ASKED };
                listed.push(slot);
            }
        }
        if is_outdated {
            state.reports.add(Report::Outdated(table));
        }
        if listed.is_empty() && !was_named {
            self.tables.remove(&table);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    /// Sends the reads.
    pub fn ask(self, occasion: Occasion, state: &mut State) {
        let (step, slots) = (Step(self.step), || self.tables.values().flatten());
        let kind = match state.mode {
            _ if slots().next().is_none() => ReadKind::Plain,
            Mode::Solo => ReadKind::Plain,
            Mode::FreeRunning => ReadKind::Free { steps_ahead: self.is_for_later.into() },
            Mode::Synchronous if self.is_for_later => ReadKind::Ahead { step, forecast: None },
            Mode::Synchronous if occasion == Occasion::Peek => ReadKind::Peek { step },
            Mode::Synchronous => ReadKind::Current { step },
        };
        if state.mode == Mode::Solo {
            push_held(&Vec::from_iter(slots().copied()), state);
        }
        let needs_pushes =
            kind != ReadKind::Plain || slots().any(|&slot| state.copies[slot].is(Flags::PUSHED));
        // Whichever trainer comes first asks for a row, and a compact row's rounding depends on its neighbours.
        let must_round_alone =
            occasion == Occasion::Lookup && state.mode == Mode::Synchronous && state.config.trainers() > 1;
        let mut questions =
            Questions::new(kind, self.step, needs_pushes, state.config.cache.max_read_delay.is_zero(), state);
        for (handle, slots) in &self.tables {
            let table = state.tables[handle].table.clone();
            let format =
                if must_round_alone && table.format == Format::Compact { Format::Int8 } else { table.format };
            let counts = state.reports.counts(*handle);
            counts.rows_requested += slots.len() as u64;
            counts.rows_peeked += if occasion == Occasion::Peek { slots.len() as u64 } else { 0 };
            let has_shrunk = |slot: &Slot| state.copies[*slot].is(Flags::HAS_SHRUNK);
            let (shrunk, others): (Vec<_>, Vec<_>) = slots.iter().copied().partition(has_shrunk);
            let chunks =
                [(&others, format), (&shrunk, Format::F32)].into_iter().flat_map(|(slots, format)| {
                    slots.chunks(WantedRows::max_rows(format, table.spec())).map(move |it| (it, format))
                });
            for (slots, format) in chunks.chain(slots.is_empty().then_some((&[][..], format))) {
                let rows = describe(&table, slots, format, state);
                let to = if self.is_for_later { Destination::LaterCopies } else { Destination::Copies };
                let held = slots
                    .iter()
                    .map(|&slot| state.copies[slot].held)
                    .enumerate()
                    .filter(|(_, held)| held.exists());
                let held_until = held.map(|(i, held)| (i, state.copies.held.note(held).due)).collect();
                questions.add(Section {
                    table: table.clone(),
                    rows,
                    destination: to(slots.to_vec()),
                    held_until,
                });
            }
        }
        questions.send(state);
        for (handle, _) in self.tables.iter().filter(|(_, slots)| slots.is_empty()) {
            state.tables.get_mut(handle).expect("it is open").clock_read = state.stream.reads.last_number();
        }
    }
}

/// Asks for a batch's rows exactly as the shard has them, after the host's last round if it has rounds.
pub(super) fn ask_exactly(ticket: Ticket, into: &Arc<BatchRows>, state: &mut State) {
    let batch = into.batch();
    let Some(table) = state.tables.get(&batch.table).map(|known| known.table.clone()) else { return };
    let mut questions = Questions::new(ReadKind::Plain, state.step, state.mode != Mode::Solo, true, state);
    let (ids, most) =
        (Vec::from_iter(batch.ids(state.shard)), WantedRows::max_rows(Format::F32, table.spec()));
    for (i, ids) in ids.chunks(most).enumerate() {
        let mut rows = WantedRowsBuilder::new(ids.len());
        ids.iter().for_each(|&id| rows.add_id(id));
        let (rows, destination) =
            (rows.finish(Format::F32), Destination::Trainer { ticket, rows: into.clone(), offset: i * most });
        questions.add(Section { table: table.clone(), rows, destination, held_until: Vec::new() });
    }
    questions.send(state);
}

/// Asks for the generations of these `tables`, on behalf of the call with this `ticket` if any waits for them.
pub(super) fn ask_for_generations(mut ticket: Option<Ticket>, tables: &[Handle], state: &mut State) {
    let mut questions = Questions::new(ReadKind::Plain, state.step, false, false, state);
    let mut known = tables.iter().filter_map(|table| state.tables.get(table)).peekable();
    while let Some(table) = known.next().map(|known| known.table.clone()) {
        // Many tables may take several reads, and the call waits for the last.
        let destination = Destination::Generations(ticket.take_if(|_| known.peek().is_none()));
        questions.add(Section { table, rows: WantedRows::default(), destination, held_until: Vec::new() });
    }
    questions.send(state);
}

/// Asks again for the doubtful leases of the rows in these `batches`, which are for the step that the host has come to.
///
/// A shard decays a row once for a step only if all hosts push that step's gradients in one round, so they must agree on
/// when the row is due. The answer comes when the last round has closed, which the next step waits for anyway.
pub(super) fn ask_for_leases<'a>(batches: impl Iterator<Item = &'a [Slot]>, state: &mut State) {
    if state.mode != Mode::Synchronous || !state.tables.values().any(|it| it.table.spec().optimizer.decays())
    {
        return;
    }
    let mut doubted = BTreeMap::<_, Vec<_>>::new();
    for &slot in batches.flatten() {
        let entry = &mut state.copies[slot];
        if entry.is(Flags::LEASE_IN_DOUBT) && entry.expires > state.step {
            (entry.flags, entry.pins) = (entry.flags - Flags::LEASE_IN_DOUBT, entry.pins + 1);
            doubted.entry(entry.table).or_default().push(slot);
        }
    }
    let mut questions =
        Questions::new(ReadKind::Current { step: Step(state.step) }, state.step, true, false, state);
    for (handle, slots) in doubted {
        let table = state.tables[&handle].table.clone();
        state.reports.counts(handle).rows_requested += slots.len() as u64;
        for slots in slots.chunks(WantedRows::max_rows(table.format, table.spec())) {
            let (rows, destination) =
                (describe(&table, slots, table.format, state), Destination::Leases(slots.to_vec()));
            questions.add(Section { table: table.clone(), rows, destination, held_until: Vec::new() });
        }
    }
    questions.send(state);
}

/// Takes the answer to [`ask_for_leases`]. Copies stay as they are, so that no lookup depends on when it came.
pub(super) fn renew_leases(
    question: &Question,
    section: &Section,
    slots: &[Slot],
    found: Option<&FoundRows>,
    state: &mut State,
) {
    let Section { table, rows, .. } = section;
    let is_valid = state.tables.get(&table.handle).is_some_and(|known| known.void_reads < question.number);
    let answers = found.filter(|_| is_valid).into_iter().flat_map(|it| it.iter(rows.format(), table.spec()));
    for (&slot, answer) in slots.iter().zip(answers) {
        let is_unchanged = matches!(answer, Found::Unchanged { .. });
        let (Found::Unchanged { lease } | Found::Unwritten { lease } | Found::Row { lease, .. }) = answer
        else {
            continue;
        };
        let counts = state.reports.counts(table.handle);
        counts.rows_checked += u64::from(is_unchanged);
        counts.rows_pulled += u64::from(!is_unchanged);
        let (entry, due_in) = (&mut state.copies[slot], u64::from(lease.due_in));
        if entry.expires > question.step {
            let ends = question.step + 1 + due_in.min(u64::from(table.longest_lease) - 1);
            entry.expires = entry.expires.min(ends);
            (entry.lease_beyond_copy, entry.max_occurrences) =
                ((ends - entry.expires) as u16, lease.max_occurrences);
        }
    }
    state.copies.unpin_all(slots);
}

fn describe(table: &Table, slots: &[Slot], format: Format, state: &State) -> WantedRows {
    let (mut rows, is_solo) = (WantedRowsBuilder::new(slots.len()), state.mode == Mode::Solo);
    // One float of state lets a solo host step any copy, and tells the compact format how a row's gradients usually are.
    let is_state_cheap = table.spec().state_floats() == 1 && (is_solo || table.format == Format::Compact);
    for entry in slots.iter().map(|&slot| &state.copies[slot]) {
        // A solo host's expired copy is known to be out of date.
        let is_reusable = if is_solo { entry.expires == u64::MAX } else { entry.copy.exists() };
        let (held, is_kept) = (is_reusable.then_some(entry.version), entry.is_kept());
        rows.add(WantedRow { id: entry.id, held, with_state: is_state_cheap || is_kept, is_kept });
    }
    rows.finish(format)
}

/// Reads that are alike, each as large as its answer may be.
struct Questions(Vec<Question>);

impl Questions {
    fn new(kind: ReadKind, step: u64, needs_pushes: bool, confirm: bool, state: &State) -> Self {
        let (number, after) = (
            ReadNumber::default(),
            if needs_pushes { state.stream.pushes.count() } else { state.left_after },
        );
        Self(vec![Question { number, kind, after, confirm, step, sections: Vec::new(), answer_bytes: 0 }])
    }

    fn add(&mut self, section: Section) {
        let Section { table, rows, .. } = &section;
        let row_bytes = WantedRows::max_row_bytes(rows.format(), table.spec());
        let bytes = rows.ids().len() * row_bytes + BlockBuilder::MAX_HEADER_BYTES;
        let mut last = self.0.last_mut().expect("there is always one");
        if last.answer_bytes + bytes > MAX_ROWS_BYTES {
            let next = Question { sections: Vec::new(), answer_bytes: 0, ..*last };
            last = self.0.push_mut(next);
        }
        last.answer_bytes += bytes;
        last.sections.push(section);
    }

    fn send(self, state: &mut State) {
        self.0.into_iter().filter(|it| !it.sections.is_empty()).for_each(|it| state.stream.reads.add(it));
    }
}

impl Arrived {
    /// Decodes what was `found` for one section of a `question`, with the table's clock. With nothing found, it
    /// only lets go of the entries.
    pub fn new(
        question: &Question,
        section: Section,
        found: Option<(u64, &FoundRows)>,
        state: &mut State,
    ) -> Self {
        let Section { table, rows: wanted, destination, held_until } = section;
        let (was_for_later, slots) = match destination {
            Destination::Copies(slots) => (false, slots),
            Destination::LaterCopies(slots) => (true, slots),
            Destination::Leases(_) | Destination::Trainer { .. } | Destination::Generations(_) => {
                (false, Vec::new())
            }
        };
        let (spec, format, counts) = (table.spec(), wanted.format(), state.reports.counts(table.handle));
        let values = &mut state.copies.values;
        let first_version = found.map_or(Version(0), |(_, rows)| rows.first_version());
        let mut reader = found.map(|(_, rows)| rows.reader(format, spec));
        let decode = |(row, found): (WantedRow, Found<'_>)| {
            let (version, lease, sent) = match found {
                Found::Deferred => return Answer::Deferred,
                Found::Unchanged { lease } => {
                    counts.rows_checked += 1;
                    return Answer::Unchanged(lease);
                }
                Found::Unwritten { lease } => (first_version, lease, None),
                Found::Row { version, lease, values, state } => (version, lease, Some((values, state))),
            };
            let buffer = values.take(if row.with_state { spec.row_floats() } else { spec.dim });
            let (floats, ()) = values.get_mut(buffer);
            match sent.zip(reader.as_mut()) {
                None => spec.create(row.id, floats),
                Some(((values, state), reader)) => {
                    reader.decode(values, row.id, &mut floats[..spec.dim]);
                    format.decode_state(state, &mut floats[spec.dim..]);
                }
            }
            counts.rows_pulled += 1;
            counts.rows_unwritten += u64::from(sent.is_none());
            let source = match (sent, format) {
                (None, _) => Source::Init,
                (Some(_), Format::F32) => Source::Exact,
                (Some(_), _) => Source::Rounded,
            };
            Answer::Row(version, lease, source, buffer)
        };
        let mut rows = Vec::with_capacity(slots.len());
        let state_bytes = format.state_bytes(spec.state_floats());
        let is_as_asked = |(row, found): &(WantedRow, Found<'_>)| match found {
            Found::Row { state, .. } => state.len() == if row.with_state { state_bytes } else { 0 },
            _ => true,
        };
        let answers = wanted.iter().zip(found.into_iter().flat_map(|(_, rows)| rows.iter(format, spec)));
        rows.extend(answers.take_while(is_as_asked).map(decode));
        let clock = found.map_or(0, |(clock, _)| clock);
        Self {
            table,
            read: question.number,
            step: question.step,
            was_for_later,
            was_peek: matches!(question.kind, ReadKind::Peek { .. }),
            clock,
            slots,
            held_until,
            rows,
        }
    }

    /// Where its rows' floats lie.
    pub fn buffers(&mut self) -> impl Iterator<Item = &mut Buffer> {
        self.rows
            .iter_mut()
            .filter_map(|row| if let Answer::Row(.., buffer) = row { Some(buffer) } else { None })
    }

    pub fn count_buffers(&self) -> usize {
        self.rows.iter().filter(|row| matches!(row, Answer::Row(..))).count()
    }

    /// Puts the rows in their entries, and adds to `deferred` those that must be peeked at.
    pub fn install(self, deferred: Option<&mut Wanted>, state: &mut State) {
        let is_valid = state.tables.get(&self.table.handle).is_some_and(|known| known.void_reads < self.read);
        let (mut rows, mut to_peek) = (self.rows.into_iter(), Vec::new());
        let admits_all =
            state.tables.get(&self.table.handle).is_some_and(|known| known.admits_all(state.now));
        let decays = state.mode == Mode::Synchronous
            && self.table.longest_lease > 1
            && self.table.spec().optimizer.decays();
        let mut has_rowless = false;
        let mut held_until = self.held_until.iter().peekable();
        for (i, &slot) in self.slots.iter().enumerate() {
            let pushed_in = held_until.next_if(|held| held.0 == i).map_or(u64::MAX, |held| held.1);
            ahead(&self.slots, i, AHEAD).for_each(|&slot| state.copies.prefetch_entry(slot));
            let Copies { entries, values, .. } = &mut state.copies;
            let entry = &mut entries[slot as usize];
            let is_late = entry.is(Flags::ANSWER_IS_LATE);
            if !self.was_for_later {
                entry.flags -= Flags::ASKED | Flags::ANSWER_IS_LATE;
            }
            let mut is_rowless = false;
            let lease = match rows.next() {
                // An answer that has waited for its step may have been overtaken.
                Some(Answer::Row(version, .., copy))
                    if !is_valid || (self.was_for_later && version < entry.version) =>
                {
                    values.give_back(copy);
                    continue;
                }
                Some(Answer::Row(version, lease, source, copy)) => {
                    let is_watched = state.mode == Mode::Solo && source == Source::Rounded;
                    let watched =
                        is_watched.then(|| mean_square(&values.floats(copy)[..self.table.spec().dim]));
                    entry.set_least_square(LEAST_LENGTH * LEAST_LENGTH * watched.unwrap_or(0.0));
                    entry.flags -= Flags::HAS_SHRUNK;
                    is_rowless = state.mode == Mode::Solo && source == Source::Init;
                    values.give_back(std::mem::replace(&mut entry.copy, copy));
                    entry.version = version;
                    planted!(Bug::VersionFalls if version.0 % 8 == 7, entry.version.0 /= 2);
                    lease
                }
                Some(Answer::Unchanged(lease)) if is_valid && entry.copy.exists() => lease,
                Some(Answer::Deferred) if is_valid => {
                    to_peek.push(slot);
                    continue;
                }
                _ => continue,
            };
            let due_in = lease.due_in.min(self.table.longest_lease.saturating_sub(1) as u16);
            entry.clock = self.clock;
            if state.mode != Mode::Solo {
                entry.max_occurrences = lease.max_occurrences;
            }
            entry.flags.set(Flags::URGENT, lease.is_urgent || (is_rowless && !admits_all));
            let may_change = self.was_peek || !lease.is_lasting || lease.is_urgent;
            entry.flags.set(Flags::LEASE_IN_DOUBT, decays && may_change);
            entry.flags.set(Flags::ROWLESS, is_rowless && admits_all);
            has_rowless |= is_rowless && admits_all;
            // A copy that lacks gradients which the host was holding ends when those are pushed, whatever its lease.
            let lasts =
                if lease.is_lasting { pushed_in.saturating_sub(self.step).min(due_in.into()) } else { 0 };
            (entry.expires, entry.lease_beyond_copy) = match state.mode {
                Mode::Solo => (if is_late { self.step + 1 } else { u64::MAX }, 0),
                Mode::Synchronous | Mode::FreeRunning => (self.step + 1 + lasts, due_in - lasts as u16),
            };
        }
        state.tables.entry(self.table.handle).and_modify(|known| known.has_rowless |= has_rowless);
        if let Some(deferred) = deferred.filter(|_| !to_peek.is_empty()) {
            deferred.add_lacking(self.table.handle, &to_peek, 0, state);
        }
        state.copies.unpin_all(&self.slots);
    }
}

/// Decodes the answer to an exact read. A solo host's copies that it shows to be older are not served again.
pub(super) fn decode_exact(
    section: &Section,
    found: &FoundRows,
    into: &BatchRows,
    offset: usize,
    state: &mut State,
) -> Option<Piece> {
    let mut reader = found.reader(Format::F32, section.table.spec());
    let (spec, table, shard) = (section.table.spec(), section.table.handle, state.shard);
    let (mut answers, mut versions) = (section.rows.ids().zip(found.iter(Format::F32, spec)), Vec::new());
    let written = into.write(shard, offset..offset + section.rows.ids().len(), |_, row| {
        let (id, answer) = answers.next()?;
        let version = match answer {
            Found::Row { version, values, .. } => {
                reader.decode(values, id, row);
                version
            }
            _ => {
                spec.init.fill(id, row);
                found.first_version()
            }
        };
        versions.push(version);
        if state.mode == Mode::Solo {
            expire_if_older(table, id, version, state);
        }
        Some(())
    });
    if state.mode == Mode::Solo {
        state.reports.add(Report::Outdated(table));
    }
    // A trainer may now know that one of these rows has gone, and no later lookup may show it.
    state.tables.entry(table).and_modify(|known| known.before_removal = None);
    written.map(|()| Piece { shard, offset, versions })
}

fn expire_if_older(table: Handle, id: RowId, version: Version, state: &mut State) {
    if let Some(slot) = state.copies.find(table, id).filter(|&slot| state.copies[slot].version < version) {
        state.copies[slot].expires = 0;
    }
}
