//! Reads: asking a shard for the rows that copies lack.
//!
//! A solo host pushes what a row holds before it reads the row, and the read waits for that push. So an answer never
//! has to be merged with the host's own updates.
//!
//! Under `compact`, rows that several trainers look up unannounced travel as `int8`, whose rounding does not depend on
//! which trainer asked first.

use std::sync::Arc;

use embank_planted::planted;
use embank_rows::Format;
use embank_wire::{MAX_ROWS_BYTES, ReadKind, Shape, Step, WantedRow, WantedRows};

use super::answers::{Answer, Destination, Purpose};
use super::blocks::{sort_by_table, sort_into_blocks};
use super::common::Common;
use super::directory::{Entry, Flags, Slot};
use super::lookups::Fetch;
use super::shard::{Clocks, Shard};
use super::values::Buffers;
use super::writing::push_held;
use crate::command::Ticket;
use crate::config::{Handle, Mode};
use crate::stream::Question;

/// The rows that are about to be read for one step. It pins them.
pub(crate) struct Wanted {
    step: u64,
    /// Whether the answer must wait for that step, because the current one may still use the copies.
    is_for_later: bool,
    rows: Vec<Answer>,
    /// Whether it is asked even if it has no rows.
    is_needed: bool,
    /// Whether a row that is kept lacks its copy if that has no optimizer's state.
    wants_state: bool,
}

/// Why rows are read, which decides how.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    Announcement,
    Peek,
    /// A window has ended. The answer also has the hot rows.
    Turn,
    /// A lookup has found that it lacks them.
    Lookup,
}

/// How some reads are made.
#[derive(Clone, Copy)]
struct Terms {
    kind: ReadKind,
    needs_pushes: bool,
    confirm: bool,
}

impl Wanted {
    /// For a `step` that is the shard's current one or the next. A solo host's copies are good for all steps.
    pub fn new(step: u64, shard: &Shard) -> Self {
        let step = if shard.mode == Mode::Solo { shard.step } else { step.max(shard.step) };
        Self { step, is_for_later: step > shard.step, rows: Vec::new(), is_needed: false, wants_state: false }
    }

    /// The same for rows that are announced. A solo host reads a row without its state until it keeps it, and cannot step
    /// such a copy. Unless it is read again now, the lookup after its first gradient waits for a commit and a read.
    pub fn announced(step: u64, shard: &Shard) -> Self {
        Self { wants_state: shard.mode == Mode::Solo, ..Self::new(step, shard) }
    }

    /// Asks for the tables' clocks, even if for no rows, unless such a read is still unanswered. Otherwise every call during
    /// an outage would add one. Whoever finds that answer too old asks again.
    pub fn add_news(&mut self, shard: &Shard) {
        self.is_needed |= shard.stream.reads.is_done(shard.news_read);
    }

    /// Has it sent even if it has no rows.
    pub fn insist(&mut self) {
        self.is_needed = true;
    }

    /// Adds those of the `rows` whose copies are not good, or are past the read bound by these `clocks`. Returns whether it
    /// has left some out, because their tables cannot be read so far ahead.
    pub fn add_lacking<T>(
        &mut self,
        lane: &mut Common,
        rows: &[T],
        slot_of: impl Fn(&T) -> Slot,
        clocks: Option<&Clocks>,
    ) -> bool {
        let (Common { tables, directory, copies, reports, .. }, mut has_left_out) = (lane, false);
        self.rows.reserve(rows.len());
        for (i, slot) in rows.iter().map(&slot_of).enumerate() {
            directory.prefetch_ahead(rows, i, &slot_of);
            let entry = &mut directory[slot];
            let known = &tables[entry.table];
            let oldest_clock = clocks.map_or(0, |it| it.of(entry.table).saturating_sub(known.read_bound));
            let is_listed = match self.is_for_later {
                true => self.rows.get(entry.place as usize).is_some_and(|it| it.slot == slot),
                false => entry.is(Flags::ASKED),
            };
            let is_good = entry.is_good(self.step, oldest_clock);
            let lacks_state = self.wants_state && entry.is_kept() && !has_state(copies, entry, known.shape);
            if (is_good && !lacks_state) || is_listed || !known.is_readable() {
                continue;
            } else if self.is_for_later && !known.is_read_ahead {
                has_left_out = true;
                continue;
            } else if entry.expires > self.step && !is_good {
                reports.recall(entry.table);
            }
            (entry.place, entry.pins) = (self.rows.len() as u32, entry.pins + 1);
            entry.flags |= if self.is_for_later { Flags::empty() } else { Flags::ASKED };
            self.rows.push(Answer::awaited(slot, entry.table));
        }
        has_left_out
    }

    /// Sends the reads, and returns whether there were any.
    pub fn ask(mut self, occasion: Occasion, lane: &mut Common, shard: &mut Shard) -> bool {
        if self.rows.is_empty() && !self.is_needed {
            return false;
        }
        let (step, is_news) =
            (Step(self.step), self.rows.is_empty() && !matches!(occasion, Occasion::Peek | Occasion::Turn));
        let kind = match shard.mode {
            _ if is_news => ReadKind::Plain,
            _ if let Some(windows) = &shard.windows => ReadKind::Window {
                turn: Step(shard.window_of(self.step).0),
                stride: windows.stride,
                is_ahead: self.is_for_later,
                hot_of: (occasion == Occasion::Turn).then_some(lane.signature.job),
            },
            Mode::Solo => ReadKind::Plain,
            Mode::FreeRunning => ReadKind::Free { steps_ahead: self.is_for_later.into() },
            Mode::Synchronous if self.is_for_later => ReadKind::Ahead { step, forecast: None },
            Mode::Synchronous if occasion == Occasion::Peek => ReadKind::Peek { step },
            Mode::Synchronous => ReadKind::Current { step },
        };
        if shard.mode == Mode::Solo {
            push_held(lane, shard, self.rows.iter().map(|it| it.slot));
        }
        let needs_pushes =
            kind != ReadKind::Plain || self.rows.iter().any(|it| lane.directory[it.slot].is(Flags::PUSHED));
        planted!(Bug::LateReadSkipsRound, let needs_pushes = needs_pushes && !matches!(kind, ReadKind::Window { is_ahead: false, .. }));
        let terms = Terms { kind, needs_pushes, confirm: lane.config.cache.max_read_delay.is_zero() };
        sort_by_table(&mut self.rows, |it| it.table);
        for of_table in self.rows.chunk_by(|a, b| a.table == b.table).filter(|_| occasion == Occasion::Peek) {
            lane.reports.counts(of_table[0].table).rows_peeked.add(of_table.len() as u64);
        }
        // Whichever trainer comes first asks for a row, and a compact row's rounding depends on its neighbours.
        let must_round_alone =
            occasion == Occasion::Lookup && shard.mode == Mode::Synchronous && lane.config.trainers() > 1;
        let (step, is_for_later) = (self.step, self.is_for_later && !is_news);
        ask_for_copies(lane, shard, self.rows, terms, must_round_alone, |rows| Purpose::Copies {
            step,
            is_for_later,
            rows,
        });
        if is_news {
            shard.news_read = shard.stream.reads.last_number();
        }
        true
    }
}

/// Asks for a pack's rows exactly as the shard has them, after the host's last round if it has rounds.
pub(crate) fn ask_exactly(lane: &mut Common, shard: &mut Shard, fetch: &Arc<Fetch>) {
    let rows = fetch.rows.pack().rows_of(shard.id);
    let mut places = Vec::from_iter(0..rows.len() as u32);
    let table_of = |&place: &u32| rows[place as usize].table;
    let blocks = sort_into_blocks(&mut places, &lane.tables, table_of, |_| false);
    let shapes = blocks.iter().map(|block| {
        (
            block.rows.len(),
            Shape { format: Format::F32, ..lane.tables[table_of(&places[block.rows.start])].shape },
        )
    });
    let reads = split_into_reads(shapes);
    let terms = Terms { kind: ReadKind::Plain, needs_pushes: shard.mode != Mode::Solo, confirm: true };
    let (mut places, unanswered) = (&places[..], Arc::new(reads.len().into()));
    for blocks in reads {
        let own = &places[..blocks.iter().map(|block| block.0).sum()];
        for (count, shape) in blocks {
            lane.wanted.begin_block(shape);
            for &place in places.split_off(..count).expect("the blocks have these rows") {
                lane.wanted.add_id(lane.tables[table_of(&place)].id, rows[place as usize].id);
            }
        }
        let purpose = Purpose::Trainer {
            fetch: fetch.clone(),
            places: own.to_vec(),
            unanswered: Arc::clone(&unanswered),
        };
        send(lane, shard, terms, purpose);
    }
}

/// Asks for the news of all tables, which has their generations. The call with this `ticket` waits for it.
pub(crate) fn ask_for_generations(lane: &mut Common, shard: &mut Shard, ticket: Option<Ticket>) {
    send(
        lane,
        shard,
        Terms { kind: ReadKind::Plain, needs_pushes: false, confirm: false },
        Purpose::Generations(ticket),
    );
}

/// Asks for the ages of all tables, after the host's last round. The call with this `ticket` waits for them.
pub(crate) fn ask_for_ages(lane: &mut Common, shard: &mut Shard, ticket: Ticket) {
    send(
        lane,
        shard,
        Terms { kind: ReadKind::Ages, needs_pushes: true, confirm: false },
        Purpose::Ages(ticket),
    );
}

/// Sends at least one read. The `rows` are in order of table.
fn ask_for_copies(
    lane: &mut Common,
    shard: &mut Shard,
    mut rows: Vec<Answer>,
    mut terms: Terms,
    must_round_alone: bool,
    purpose: impl Fn(Vec<Answer>) -> Purpose,
) {
    let is_solo = shard.mode == Mode::Solo;
    let has_shrunk = |row: &Answer| is_solo && lane.directory[row.slot].is(Flags::HAS_SHRUNK);
    let blocks = sort_into_blocks(&mut rows, &lane.tables, |row| row.table, has_shrunk);
    let shapes = blocks.iter().map(|block| {
        let shape = lane.tables[rows[block.rows.start].table].shape;
        let format = match shape.format {
            _ if block.is_apart => Format::F32,
            Format::Compact if must_round_alone => Format::Int8,
            format => format,
        };
        (block.rows.len(), Shape { format, ..shape })
    });
    for blocks in split_into_reads(shapes) {
        let rest = rows.split_off(blocks.iter().map(|block| block.0).sum());
        let (mut own, mut start) = (std::mem::replace(&mut rows, rest), 0);
        for (count, shape) in blocks {
            lane.wanted.begin_block(shape);
            describe(lane, shard, &mut own[start..start + count]);
            start += count;
        }
        send(lane, shard, terms, purpose(own));
        if let ReadKind::Window { hot_of, .. } = &mut terms.kind {
            *hot_of = None;
        }
    }
}

/// Adds the `rows` of one block to the read that is being built.
fn describe(lane: &mut Common, shard: &Shard, rows: &mut [Answer]) {
    let Common { tables, directory, copies, held, wanted, reports, .. } = lane;
    let (is_solo, shape) = (shard.mode == Mode::Solo, tables[rows[0].table].shape);
    // One float of state lets a solo host step any copy, and tells the compact format how a row's gradients usually are.
    let is_state_cheap = shape.state_floats == 1 && (is_solo || shape.format == Format::Compact);
    for i in 0..rows.len() {
        directory.look_ahead(rows, i, |row| row.slot).for_each(|it| held.prefetch_note(it.held));
        let (entry, row) = (&directory[rows[i].slot], &mut rows[i]);
        // A solo host's expired copy is known to be out of date.
        let is_reusable = match is_solo {
            true => entry.expires == u64::MAX && (!entry.is_kept() || has_state(copies, entry, shape)),
            // An urgent row nearly always has changed, and beside a compact row its version is large.
            false => entry.copy.exists() && !(entry.is(Flags::URGENT) && shape.format == Format::Compact),
        };
        let (table, is_kept) = (tables[row.table].id, entry.is_kept());
        let (version, with_state) = (is_reusable.then_some(entry.version), is_state_cheap || is_kept);
        wanted.add(WantedRow { table, id: entry.id, held: version, with_state, is_kept });
        if entry.held.exists() {
            row.pushed_in = held.note(entry.held).due;
        }
    }
    for of_table in rows.chunk_by(|a, b| a.table == b.table) {
        reports.counts(of_table[0].table).rows_requested.add(of_table.len() as u64);
    }
}

#[inline]
fn has_state(copies: &Buffers<f32>, entry: &Entry, shape: Shape) -> bool {
    copies.width(entry.copy) == shape.dim + shape.state_floats
}

/// Deals `blocks` of so many rows out to reads, each as large as its answer may be. There is at least one.
fn split_into_reads(blocks: impl Iterator<Item = (usize, Shape)>) -> Vec<Vec<(usize, Shape)>> {
    let (mut reads, mut room) = (vec![Vec::new()], MAX_ROWS_BYTES);
    for (mut rows, shape) in blocks {
        let row_bytes = WantedRows::max_row_bytes(shape);
        while rows > 0 {
            let fitting = rows.min(room.saturating_sub(WantedRows::MAX_BLOCK_BYTES) / row_bytes);
            if fitting == 0 {
                reads.push(Vec::new());
                room = MAX_ROWS_BYTES;
                continue;
            }
            reads.last_mut().expect("there is always one").push((fitting, shape));
            (rows, room) = (rows - fitting, room - WantedRows::MAX_BLOCK_BYTES - fitting * row_bytes);
        }
    }
    reads
}

/// Sends the rows that have been added to the lane's builder.
fn send(
    lane: &mut Common,
    shard: &mut Shard,
    Terms { kind, needs_pushes, confirm }: Terms,
    purpose: Purpose,
) {
    let after = if needs_pushes { shard.stream.pushes.count() } else { shard.left_after };
    let destination = Destination { purpose, tables_open: Handle(lane.tables.count()) };
    shard.stream.reads.add(Question { kind, after, confirm, rows: lane.wanted.finish(), destination });
}
