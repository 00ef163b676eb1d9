//! The one way to go over a table's rows, wherever they lie, a little at a time.
//!
//! A walk has a mark for each row that it has yet to visit, and **a row takes its marks along when it moves:** to another slot,
//! to the disk or back, or to another extent. So no walk holds rows or extents in place. It goes over memory, then over the
//! disk, and round again until no mark is left. What it reads from the disk does not enter the table's memory.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use embank_planted::planted;
use embank_rows::{mix, prefetch_at};
use embank_wire::LogIndex;
use parking_lot::Mutex;

use super::bits::{Bits, members_of};
use super::groups::{Address, GROUP_ROWS, Group, words_of};
use super::homes::Home;
use super::{BURST, MAX_PREFETCH_BYTES, Place, ROWS_AHEAD, Row, RowHeader, RowStore, Slot};
use crate::{BlockNumber, ExtentId, ExtentReads, Fetch, Purpose};

/// One step passes over about so many slots at most, so that it keeps nobody waiting.
const MAX_PASSED: usize = 1 << 18;
/// Passing over a row after a look at its header counts so many times.
const HEADER_COST: usize = 16;
/// A walk asks the disk for about so much at once, and has so many such reads ahead of it.
const READ_BYTES: usize = 1 << 20;
const READS_AHEAD: usize = 4;
/// Reading less takes as long as reading this much.
const SMALLEST_READ_BYTES: usize = 8 << 10;

/// Which rows a walk takes.
#[derive(Clone, Debug)]
pub enum Selection {
    /// Every row.
    All,
    /// The same, for a caller that reads only the headers.
    Headers,
    /// Every row that the disk gives. It does not wait for the others.
    Readable,
    /// The rows that have been made or changed since they were last saved.
    Unsaved,
    /// See [`Self::saved_in`].
    SavedIn(Arc<[bool]>),
    /// The rows that an entry after this one had changed when the walk began.
    ChangedAfter(LogIndex),
}

impl Selection {
    /// The rows whose latest copy is in one of `extents`, changed since or not.
    pub fn saved_in(extents: &[ExtentId]) -> Self {
        let mut wanted = vec![false; extents.iter().max().map_or(0, |last| usize::from(last.number()) + 1)];
        extents.iter().for_each(|extent| wanted[usize::from(extent.number())] = true);
        Self::SavedIn(wanted.into())
    }

    #[inline(always)]
    fn takes_change(&self, header: &RowHeader) -> bool {
        !matches!(*self, Self::ChangedAfter(since) if header.last_entry() <= since)
    }
}

/// How far a walk over a table has come.
///
/// A row that exists from the walk's start to its end is visited exactly once. A row that is made or removed
/// meanwhile may be visited or not.
pub struct RowCursor {
    selection: Selection,
    marks: Arc<Mutex<WalkMarks>>,
    /// Where this lap goes on in memory and on disk, unless it has passed the end.
    next_word: Option<usize>,
    next_group: Option<usize>,
    reads: VecDeque<GroupsRead>,
    /// It has met a row that cannot be read, and rests until the count of retries is higher than this.
    setback: Option<(ExtentReads, u64)>,
}

/// Stretches of rows, each within one group.
struct GroupsRead {
    fetch: Fetch,
    /// Each one's block, first address and last address.
    stretches: Vec<(BlockNumber, u32, u32)>,
    visited: usize,
}

#[derive(Default)]
struct WalkMarks {
    /// Some of these hold no row.
    slots: Bits,
    addresses: Bits,
}

impl WalkMarks {
    /// Returns whether the place was marked.
    #[inline]
    fn set(&mut self, place: Place, is_marked: bool) -> bool {
        match place {
            Place::Memory(slot) => self.slots.set(slot.0, is_marked),
            Place::Disk(address) => self.addresses.set(address.0, is_marked),
        }
    }
}

impl RowCursor {
    /// At most how many rows are still to come.
    pub fn rows_left(&self) -> u64 {
        let marks = self.marks.lock();
        marks.slots.count() + marks.addresses.count()
    }

    /// Whether the walk has ended.
    pub fn is_done(&self) -> bool {
        self.rows_left() == 0
    }

    /// Whether it can get no further until the disk has answered.
    pub fn is_waiting(&self) -> bool {
        let is_resting = self.setback.as_ref().is_some_and(|(reads, retries)| reads.retries() == *retries);
        (is_resting || self.reads.front().is_some_and(|read| !read.fetch.is_done())) && !self.is_done()
    }

    /// Has the walk leave out the row in `slot`. Returns whether it had yet to come to that.
    #[inline]
    pub fn skip(&self, slot: Slot) -> bool {
        self.marks.lock().slots.set(slot.0, false)
    }

    /// Has a walk that has not begun leave out the rows that an `other`, of the same table, would not come to.
    pub fn keep_only(&mut self, other: &Self) {
        let (own, other) = (&mut *self.marks.lock(), &*other.marks.lock());
        for (own, other) in [(&mut own.slots, &other.slots), (&mut own.addresses, &other.addresses)] {
            (0..own.words()).for_each(|word| own.set_word(word, own.word(word) & other.word(word)));
        }
    }

    /// Whether the walk has yet to come to `slot`.
    pub fn will_visit(&self, slot: Slot) -> bool {
        self.marks.lock().slots.has(slot.0)
    }
}

/// The marks of a table's walks.
#[derive(Default)]
pub(super) struct Walks(Mutex<Vec<Weak<Mutex<WalkMarks>>>>);

impl Walks {
    /// Must be told of every row that moves.
    #[inline]
    pub fn note_move(&mut self, from: Place, to: Place) {
        self.0.get_mut().retain(|marks| {
            let Some(marks) = marks.upgrade() else { return false };
            let marks = &mut *marks.lock();
            let is_marked = marks.set(from, false);
            planted!(Bug::WalkMissesMovedRow, let is_marked = is_marked && matches!(to, Place::Disk(_)));
            planted!(Bug::WalkRepeatsMovedRow, let is_marked = is_marked || matches!(from, Place::Memory(_)));
            marks.set(to, is_marked);
            true
        });
    }
}

impl RowStore {
    /// Starts a walk over a `selection` of the rows.
    pub fn begin_walk(&self, selection: Selection) -> RowCursor {
        self.begin_walk_of_old_rows(selection, |_| true)
    }

    /// The same, but it may leave out rows that have changed no earlier than a header which is not `is_old`.
    pub fn begin_walk_of_old_rows(
        &self,
        selection: Selection,
        is_old: impl Fn(&RowHeader) -> bool,
    ) -> RowCursor {
        let changed = |changed_at| RowHeader { changed_at, ..RowHeader::default() };
        let mut marks = WalkMarks::default();
        for first in (0..self.rows.len()).step_by(64) {
            if selection.takes_change(&changed(self.changes.latest(first))) {
                let slots = u64::MAX >> 64u32.saturating_sub(self.rows.len() - first);
                marks.slots.set_word(first as usize / 64, slots);
            }
        }
        let takes_cold = self.count_cold() > 0 && !matches!(selection, Selection::Unsaved);
        let groups = if takes_cold { self.homes.groups.all() } else { &[] };
        for (number, &Group { oldest, newest, live_rows, .. }) in groups.iter().enumerate() {
            planted!(Bug::DeltaSkipsColdChanges, let newest = oldest);
            if live_rows > 0
                && self.takes_home(&selection, Home::at(Address(number as u32 * GROUP_ROWS)))
                && selection.takes_change(&changed(newest))
                && is_old(&changed(oldest))
            {
                words_of(number)
                    .for_each(|word| marks.addresses.set_word(word, self.cold.addresses.word(word)));
            }
        }
        self.cursor(selection, marks)
    }

    /// Starts a walk over the headers of about so many `rows`, or all if there are fewer, spread evenly at random.
    pub fn begin_sample(&self, rows: u32, seed: u64) -> RowCursor {
        let mut marks = WalkMarks::default();
        let Some(stride) = self.count().checked_div(rows).map(|stride| stride.max(1)) else {
            return self.cursor(Selection::Headers, marks);
        };
        let below = |end: u32| {
            let drawn = move |i: u32| i * stride + (mix(seed ^ mix(i.into())) % u64::from(stride)) as u32;
            (0..end.div_ceil(stride)).map(drawn).filter(move |&number| number < end)
        };
        below(self.rows.len()).for_each(|slot| _ = marks.slots.set(slot, true));
        for address in below(self.cold.addresses.words() as u32 * 64) {
            marks.addresses.set(address, self.cold.addresses.has(address));
        }
        self.cursor(Selection::Headers, marks)
    }

    /// Whether `cursor` was made by this store.
    pub fn has_made(&self, cursor: &RowCursor) -> bool {
        self.walks.0.lock().iter().any(|marks| marks.as_ptr() == Arc::as_ptr(&cursor.marks))
    }

    /// Shows `visit` a walk's next rows, until it returns false. The work is bounded and never waits for the disk, so the
    /// walk may have to go on although no row was found.
    pub fn walk(&self, cursor: &mut RowCursor, mut visit: impl FnMut(Place, Row<'_>) -> bool) {
        if cursor.is_waiting() {
            return;
        }
        let marks = cursor.marks.clone();
        let marks = &mut *marks.lock();
        if self.walk_memory(cursor, marks, &mut visit) && self.walk_disk(cursor, marks, &mut visit) {
            (cursor.next_word, cursor.next_group) = (Some(0), Some(0));
        }
    }

    fn cursor(&self, selection: Selection, marks: WalkMarks) -> RowCursor {
        let (marks, mut walks) = (Arc::new(Mutex::new(marks)), self.walks.0.lock());
        walks.retain(|marks| marks.strong_count() > 0);
        walks.push(Arc::downgrade(&marks));
        RowCursor {
            selection,
            marks,
            next_word: Some(0),
            next_group: Some(0),
            reads: VecDeque::new(),
            setback: None,
        }
    }

    #[inline(always)]
    fn takes_home(&self, selection: &Selection, home: Home) -> bool {
        match selection {
            Selection::Unsaved => home.is_unsaved(),
            Selection::SavedIn(wanted) => wanted.get(self.homes.extent_number(home)) == Some(&true),
            _ => home != Home::FREE,
        }
    }

    /// Returns whether this lap has passed the last slot.
    fn walk_memory(
        &self,
        RowCursor { selection, next_word, .. }: &mut RowCursor,
        WalkMarks { slots, .. }: &mut WalkMarks,
        visit: &mut impl FnMut(Place, Row<'_>) -> bool,
    ) -> bool {
        let (first_bytes, row_bytes) = match selection {
            Selection::Headers => (size_of::<RowHeader>(), 1),
            Selection::ChangedAfter(_) => (size_of::<RowHeader>(), self.rows.slot_bytes()),
            _ => (1, self.rows.slot_bytes()),
        };
        let mut passed = 0;
        *next_word = next_word.and_then(|word| slots.next_word(word));
        let mut burst = Vec::with_capacity(2 * BURST);
        while next_word.is_some() && passed < MAX_PASSED {
            burst.clear();
            while let Some(word) = next_word.filter(|_| burst.len() < BURST && passed < MAX_PASSED) {
                let (mut taken, marked) = (0, members_of(word, slots.word(word)));
                for slot in marked.take_while(|&slot| slot < self.rows.len()) {
                    if self.takes_home(selection, self.homes.get(slot)) {
                        burst.push((Slot(slot), self.rows.address(slot)));
                        taken |= 1 << (slot % 64);
                    }
                }
                slots.set_word(word, taken);
                (*next_word, passed) = (slots.next_word(word + 1), passed + 64);
            }
            burst.iter().for_each(|&(_, row)| prefetch_at(row, first_bytes));
            if let Selection::ChangedAfter(_) = selection {
                for (slot, _) in burst.extract_if(.., |it| !selection.takes_change(self.row(it.0).header)) {
                    slots.set(slot.0, false);
                    passed += HEADER_COST;
                }
            }
            let mut ahead = burst.iter().map(|&(_, row)| prefetch_at(row, row_bytes.min(MAX_PREFETCH_BYTES)));
            ahead.by_ref().take(ROWS_AHEAD).for_each(drop);
            for &(slot, _) in &burst {
                ahead.next();
                slots.set(slot.0, false);
                if !visit(Place::Memory(slot), self.row(slot)) {
                    *next_word = Some(slot.0 as usize / 64);
                    return false;
                }
            }
        }
        next_word.is_none()
    }

    /// Returns whether this lap has passed the last address.
    fn walk_disk(
        &self,
        cursor: &mut RowCursor,
        WalkMarks { addresses, .. }: &mut WalkMarks,
        visit: &mut impl FnMut(Place, Row<'_>) -> bool,
    ) -> bool {
        let Some(reads) = self.cold.reads.as_ref().filter(|_| addresses.count() > 0) else {
            cursor.reads.clear();
            return true;
        };
        self.read_ahead(cursor, addresses, reads);
        let Some(read) = cursor.reads.front_mut().filter(|read| read.fetch.is_done()) else {
            return cursor.reads.is_empty();
        };
        while let Some(&(block, first, last)) = read.stretches.get(read.visited) {
            let is_current = self.homes.groups.of(Address(first)).block == block;
            for address in (first..=last).take_while(|_| is_current) {
                if !addresses.has(address) {
                    continue;
                }
                let Some(row) = read.fetch.row(read.visited, address - first, self.rows.slot_bytes()) else {
                    self.note_unreadable(Address(address));
                    let retries = reads.note_unreadable();
                    match cursor.selection {
                        Selection::Readable => _ = addresses.set(address, false),
                        _ => cursor.setback = Some((reads.clone(), retries)),
                    }
                    continue;
                };
                if self.cold.unreadable.borrow().has(address) && !reads.is_inspecting() {
                    self.cold.unreadable.borrow_mut().set(address, false);
                }
                addresses.set(address, false);
                let row = Row::from_bytes(row);
                if cursor.selection.takes_change(row.header) && !visit(Place::Disk(Address(address)), row) {
                    return false;
                }
            }
            read.visited += 1;
        }
        cursor.reads.pop_front();
        false
    }

    fn read_ahead(&self, cursor: &mut RowCursor, addresses: &mut Bits, reads: &ExtentReads) {
        while cursor.reads.len() < READS_AHEAD && cursor.next_group.is_some() {
            let (mut stretches, mut spans, mut bytes) = (Vec::new(), Vec::new(), 0);
            while let Some(from) = cursor.next_group.take_if(|_| bytes < READ_BYTES)
                && let Some(word) = addresses.next_word(words_of(from).start)
            {
                let first = addresses.members(word..word + 1).next().expect("the word has a member");
                let words = words_of(Address(first).group());
                cursor.next_group = Some(Address(first).group() + 1);
                if !self.takes_home(&cursor.selection, Home::at(Address(first))) {
                    words.for_each(|word| addresses.set_word(word, 0));
                    continue;
                }
                let last = addresses.members(words).last().unwrap_or(first);
                let span = self.span(Address(first), last - first + 1);
                bytes += span.bytes.max(SMALLEST_READ_BYTES);
                stretches.push((span.block, first, last));
                spans.push(span);
            }
            if !spans.is_empty() {
                cursor.reads.push_back(GroupsRead {
                    fetch: reads.ask(Purpose::Walk, spans),
                    stretches,
                    visited: 0,
                });
            }
        }
    }
}
