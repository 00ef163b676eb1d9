//! Taking in a shard's answers: decoding their rows, and putting those in their entries when their step has come.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use embank_planted::planted;
use embank_rows::{Format, Version, mean_square};
use embank_wire::{Found, FoundRows, ReadKind, RowLease, Time, WantedRows};

use super::common::Common;
use super::directory::{Flags, Slot};
use super::lookups::Fetch;
use super::shard::{Clocks, Shard};
use super::values::Buffer;
use crate::command::{Report, Ticket};
use crate::config::{Handle, Mode};
use crate::stream::Question;

/// A solo host reads a row again once its rounded copy has shrunk to this share of its length.
const LEAST_LENGTH: f32 = 0.8;

/// What a lane notes with a read.
pub(crate) struct Destination {
    pub purpose: Purpose,
    /// The answer has news of at least the tables before this one.
    pub tables_open: Handle,
}

pub(crate) enum Purpose {
    /// To fill these entries for a `step`: as soon as they come, or else once that step has.
    Copies { step: u64, is_for_later: bool, rows: Vec<Answer> },
    /// For a trainer's exact read: these `places` among the shard's rows of it, which take so many reads that are `unanswered`.
    Trainer { fetch: Arc<Fetch>, places: Vec<u32>, unanswered: Arc<AtomicUsize> },
    /// It has no rows. The call with this ticket waits for the tables' generations.
    Generations(Option<Ticket>),
    /// The same for their ages.
    Ages(Ticket),
}

/// One row of a read, from when it is asked for until it is in its entry, which it pins.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub slot: Slot,
    pub table: Handle,
    pub outcome: Outcome,
    pub copy: Buffer,
    pub version: Version,
    pub lease: RowLease,
    /// The step in which the host pushes the gradients that the row held when it was asked for.
    pub pushed_in: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Outcome {
    Awaited,
    /// Whatever the shard says must not be taken.
    Void,
    Deferred,
    Unchanged,
    /// The row has a new copy, which is its first values, or is exact or rounded.
    Unwritten,
    Exact,
    Rounded,
}

/// An answer that is decoded, but not yet in its entries.
pub(crate) struct Arrived {
    pub step: u64,
    /// The last step of the window that it is for, and the steps in each window of its leases. Outside windows those
    /// are `step` and 1.
    turn: u64,
    stride: u64,
    pub was_for_later: bool,
    /// Its leases follow from the first parts of a round, and the last ones may yet change them.
    pub was_peek: bool,
    pub clocks: Clocks,
    pub rows: Vec<Answer>,
    /// The entries whose rows were deferred.
    pub deferred: Vec<Slot>,
    pub has_exact_rows: bool,
}

impl Answer {
    pub fn awaited(slot: Slot, table: Handle) -> Self {
        let (copy, version, lease) = Default::default();
        Self { slot, table, outcome: Outcome::Awaited, copy, version, lease, pushed_in: u64::MAX }
    }
}

impl Purpose {
    pub fn rows(&self) -> &[Answer] {
        match self {
            Self::Copies { rows, .. } => rows,
            Self::Trainer { .. } | Self::Generations(_) | Self::Ages(_) => &[],
        }
    }

    /// Whether its rows come into use only after this `step`.
    pub fn is_for_after(&self, step: u64) -> bool {
        matches!(*self, Self::Copies { step: own, .. } if own > step)
    }

    /// Has none of its copies taken.
    pub fn void(&mut self) {
        if let Self::Copies { rows, .. } = self {
            rows.iter_mut().for_each(|row| row.outcome = Outcome::Void);
        }
    }
}

/// Takes what was `found` for a `question`, which holds `as_of` some time. With nothing found, it only lets go of the entries.
pub(crate) fn take(
    lane: &mut Common,
    shard: &mut Shard,
    question: Question<Destination>,
    found: Option<(&FoundRows, Time)>,
) {
    let Question { kind, rows: wanted, destination, .. } = question;
    match destination.purpose {
        Purpose::Ages(_) => {}
        Purpose::Copies { rows, .. } if rows.is_empty() => {}
        Purpose::Copies { step, is_for_later, rows } => {
            let (was_peek, clocks) = (matches!(kind, ReadKind::Peek { .. }), shard.news.clocks.clone());
            let (was_for_later, deferred) = (is_for_later, Vec::new());
            let (turn, stride) = match kind {
                ReadKind::Window { turn, stride, .. } => (turn.0, stride.steps()),
                _ => (step, 1),
            };
            let mut arrived = Arrived {
                step,
                turn,
                stride,
                was_for_later,
                was_peek,
                clocks,
                rows,
                deferred,
                has_exact_rows: false,
            };
            if let Some((found, _)) = found {
                arrived.decode(lane, shard, &wanted, found);
            }
            // Copies change only between steps, so that no lookup depends on when an answer came.
            let is_early =
                (step > shard.step && shard.mode != Mode::Solo) || (was_peek && shard.is_step_unrecorded());
            planted!(Bug::AnswerUsedOnArrival, let is_early = is_early && stride == 1);
            match found {
                Some(_) if is_early => shard.parked.push(arrived),
                // A row that was deferred to a step that has begun already is read by the lookup that lacks it.
                _ => arrived.install(lane, shard),
            }
        }
        Purpose::Trainer { fetch, places, unanswered } => {
            // A malformed answer is as good as none, and the call times out.
            let Some((found, as_of)) = found else { return };
            if decode_exact(lane, shard, &fetch, &places, &wanted, found)
                && unanswered.fetch_sub(1, Relaxed) == 1
            {
                fetch.finish(lane, shard.id, as_of);
            }
        }
        Purpose::Generations(ticket) => {
            if let Some(ticket) = ticket.filter(|_| found.is_some()) {
                lane.reports.add(shard.id, Report::Answered(ticket));
            }
        }
    }
}

/// Has none of the answers that are awaited or parked taken for the tables that `is_meant`.
pub(crate) fn void(lane: &mut Common, shard: &mut Shard, is_meant: impl Fn(Handle) -> bool) {
    let awaited = shard.stream.reads.destinations().filter_map(|it| match &mut it.purpose {
        Purpose::Copies { rows, .. } => Some(rows),
        Purpose::Trainer { .. } | Purpose::Generations(_) | Purpose::Ages(_) => None,
    });
    for row in awaited
        .chain(shard.parked.iter_mut().map(|it| &mut it.rows))
        .flatten()
        .filter(|it| is_meant(it.table))
    {
        lane.copies.give_back(std::mem::take(&mut row.copy));
        row.outcome = Outcome::Void;
    }
    for arrived in &mut shard.parked {
        arrived.deferred.retain(|&slot| !is_meant(lane.directory[slot].table));
    }
    shard.changes += 1;
}

impl Arrived {
    fn decode(&mut self, lane: &mut Common, shard: &mut Shard, wanted: &WantedRows, found: &FoundRows) {
        let (Common { tables, copies, reports, .. }, mut moved) = (lane, 0);
        let is_solo = shard.mode == Mode::Solo;
        for (wanted, found) in found.blocks(wanted) {
            let (shape, mut reader) = (wanted.shape, found.reader());
            let (mut questions, mut answers) = (wanted.iter(), found.iter());
            let sent = if shape.format == Format::F32 { Outcome::Exact } else { Outcome::Rounded };
            let rows = &mut self.rows[wanted.place..][..wanted.count()];
            for of_table in rows.chunk_by_mut(|a, b| a.table == b.table) {
                let (table, known) = (of_table[0].table, &tables[of_table[0].table]);
                if of_table[0].outcome == Outcome::Void || !known.is_readable() {
                    _ = (questions.nth(of_table.len() - 1), answers.nth(of_table.len() - 1));
                    continue;
                }
                shard.news.note_read(table);
                self.has_exact_rows |= known.is_exact;
                let (spec, mut pulled, mut unwritten, mut checked) = (known.table.spec(), 0, 0, 0);
                for row in of_table {
                    let (Some(asked), Some(found)) = (questions.next(), answers.next()) else { break };
                    let state_bytes = if asked.with_state { shape.state_bytes() } else { 0 };
                    let width = shape.dim + if asked.with_state && is_solo { shape.state_floats } else { 0 };
                    match found {
                        Found::Deferred => {
                            row.outcome = Outcome::Deferred;
                            self.deferred.push(row.slot);
                        }
                        Found::Unchanged { lease } => {
                            (row.outcome, row.lease, checked) = (Outcome::Unchanged, lease, checked + 1);
                        }
                        Found::Unwritten { version, lease } => {
                            (row.outcome, row.version, row.lease) = (Outcome::Unwritten, version, lease);
                            row.copy = copies.take(if is_solo { width } else { 0 });
                            let (floats, note) = copies.get_mut(row.copy);
                            if is_solo {
                                spec.create(asked.id, floats);
                            }
                            *note = f32::NAN;
                            if asked.with_state && !is_solo {
                                spec.optimizer.reset(std::slice::from_mut(note));
                            }
                            (pulled, unwritten) = (pulled + 1, unwritten + 1);
                        }
                        Found::Row { version, lease, values, state } if state.len() == state_bytes => {
                            (row.outcome, row.version, row.lease) = (sent, version, lease);
                            row.copy = copies.take(width);
                            let (floats, note) = copies.get_mut(row.copy);
                            let (floats, optimizer_state) = floats.split_at_mut(shape.dim);
                            reader.decode(values, &spec.init, asked.id, floats);
                            *note = f32::NAN;
                            let is_noted = asked.with_state && !is_solo;
                            shape.format.decode_state(
                                state,
                                if is_noted { std::slice::from_mut(note) } else { optimizer_state },
                            );
                            pulled += 1;
                        }
                        Found::Row { .. } => {}
                    }
                }
                let counts = reports.counts(table);
                counts.rows_pulled.add(pulled);
                counts.rows_unwritten.add(unwritten);
                counts.rows_checked.add(checked);
                moved += pulled;
            }
        }
        reports.count_moved(shard.id, moved);
    }

    /// Puts the rows in their entries.
    pub fn install(self, lane: &mut Common, shard: &mut Shard) {
        let (is_solo, mut start) = (shard.mode == Mode::Solo, 0);
        shard.changes += 1;
        for of_table in self.rows.chunk_by(|a, b| a.table == b.table) {
            let (table, known) = (of_table[0].table, &lane.tables[of_table[0].table]);
            let (clock, dim, longest_lease) =
                (self.clocks.of(table), known.shape.dim, u64::from(known.table.longest_lease) / self.stride);
            let admits_all = is_solo && shard.news.admits_all(table, lane.now);
            for (i, row) in (start..).zip(of_table) {
                lane.directory.prefetch_ahead(&self.rows, i, |row| row.slot);
                let entry = &mut lane.directory[row.slot];
                let is_late = entry.is(Flags::ANSWER_IS_LATE);
                if !self.was_for_later {
                    entry.flags -= Flags::ASKED | Flags::ANSWER_IS_LATE;
                }
                let is_taken = match row.outcome {
                    Outcome::Awaited | Outcome::Void | Outcome::Deferred => false,
                    Outcome::Unchanged => entry.copy.exists(),
                    // An answer that has waited for its step may have been overtaken.
                    _ if self.was_for_later && row.version < entry.version => {
                        lane.copies.give_back(row.copy);
                        false
                    }
                    Outcome::Unwritten | Outcome::Exact | Outcome::Rounded => {
                        let is_watched = is_solo && row.outcome == Outcome::Rounded;
                        let square =
                            if is_watched { mean_square(&lane.copies.floats(row.copy)[..dim]) } else { 0.0 };
                        entry.set_least_square(LEAST_LENGTH * LEAST_LENGTH * square);
                        entry.flags -= Flags::HAS_SHRUNK;
                        lane.copies.give_back(std::mem::replace(&mut entry.copy, row.copy));
                        entry.version = row.version;
                        planted!(Bug::VersionFalls if row.version.0 % 8 == 7, entry.version.0 /= 2);
                        true
                    }
                };
                if is_taken {
                    let (lease, is_rowless) = (row.lease, is_solo && row.outcome == Outcome::Unwritten);
                    entry.clock = clock;
                    entry.flags.set(Flags::PREVIEWED, lease.is_previewed);
                    entry.flags.set(Flags::URGENT, lease.is_urgent || (is_rowless && !admits_all));
                    entry.flags.set(Flags::ROWLESS, is_rowless && admits_all);
                    shard.news.has_rowless |= is_rowless && admits_all;
                    if is_solo {
                        (entry.expires, entry.lease_beyond_copy) =
                            (if is_late { self.step + 1 } else { u64::MAX }, 0);
                    } else {
                        // A copy that lacks gradients which the host was holding ends when those are pushed.
                        let due_in = lease.due_in.min(longest_lease.saturating_sub(1) as u16);
                        let until_pushed = row.pushed_in.saturating_sub(self.turn) >> self.stride.ilog2();
                        let lasts = if lease.is_lasting { until_pushed.min(due_in.into()) } else { 0 };
                        (entry.expires, entry.lease_beyond_copy) = (
                            self.turn + 1 + lasts * self.stride,
                            (due_in - lasts as u16) * self.stride as u16,
                        );
                        entry.max_occurrences = lease.max_occurrences;
                    }
                }
                lane.unpin(&mut shard.share, row.slot);
            }
            start += of_table.len();
        }
    }
}

/// Decodes the answer to an exact read, and returns whether it had all rows. A solo host's copies that it shows to be older
/// are not served again.
fn decode_exact(
    lane: &mut Common,
    shard: &mut Shard,
    fetch: &Fetch,
    places: &[u32],
    wanted: &WantedRows,
    found: &FoundRows,
) -> bool {
    let (rows, mut writer, mut written) =
        (fetch.rows.pack().rows_of(shard.id), fetch.rows.writer(shard.id), 0);
    for (wanted, found) in found.blocks(wanted) {
        let mut reader = found.reader();
        for (&place, answer) in places[wanted.place..][..wanted.count()].iter().zip(found.iter()) {
            let (place, row) = (place as usize, &rows[place as usize]);
            let (known, floats) = (&lane.tables[row.table], writer.row_mut(place));
            let version = match answer {
                _ if !known.is_readable() => return false,
                Found::Row { version, values, .. } => {
                    reader.decode(values, &known.table.spec().init, row.id, floats);
                    version
                }
                Found::Unwritten { version, .. } => {
                    known.table.spec().init.fill(row.id, floats);
                    version
                }
                Found::Deferred | Found::Unchanged { .. } => return false,
            };
            writer.set_version(place, version);
            written += 1;
            shard.news.note_exact_read(row.table);
            if shard.mode == Mode::Solo {
                lane.reports.recall(row.table);
                if let Some(slot) =
                    lane.directory.find(row.table, row.id).filter(|&it| lane.directory[it].version < version)
                {
                    lane.directory[slot].expires = 0;
                }
            }
        }
    }
    written == places.len()
}
