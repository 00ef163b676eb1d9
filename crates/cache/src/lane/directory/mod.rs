//! Which rows a lane has, of all its shards and tables: their entries, the index that finds them, and their pins. There
//! are no floats here.
//!
//! Every row in use has an entry, whether or not it is worth keeping. So there is one path through the code, and a
//! cache of no bytes is the uncached baseline. An entry lasts while something *pins* it, or while it is [kept](keeping).
//!
//! Each shard has a [`Share`]: its own runs of entries, and its own part of the budget. So what is kept never depends on
//! which shards have the same lane.

mod entry;
mod index;
mod keeping;

use std::ops::{Index, IndexMut};

use embank_rows::{RowId, mix, prefetch};

pub(crate) use self::entry::{Entry, Flags};
pub(crate) use self::index::{Slot, Tag};
pub(crate) use self::keeping::Budget;
use self::keeping::Sightings;
use super::values::{Buffer, Pages};
use crate::ahead::{AHEAD, ahead};
use crate::config::Handle;

/// A share takes entries so many at a time, which is one small page.
const RUN_ENTRIES: u32 = 64;

pub(crate) struct Directory {
    entries: Pages<Entry>,
    index: index::Index,
    /// What a row of each table costs, by handle.
    row_bytes: Vec<u32>,
    seed: u64,
}

/// One shard's entries.
pub(crate) struct Share {
    pub budget: Budget,
    /// The first slot of each of its runs.
    runs: Vec<Slot>,
    /// How many of their entries were ever in use.
    len: u32,
    free: Vec<Slot>,
    /// CLOCK's hand, among those.
    hand: u32,
    sightings: Sightings,
}

impl Share {
    pub fn new(bytes: u64) -> Self {
        let (runs, free, sightings) = Default::default();
        Self { budget: Budget::new(bytes), runs, len: 0, free, hand: 0, sightings }
    }

    /// How many entries it has, in use or not.
    pub fn len(&self) -> u32 {
        self.len
    }

    /// The slot of the entry with this `number`, which is below [`Self::len`].
    #[inline]
    pub fn slot(&self, number: u32) -> Slot {
        self.runs[(number / RUN_ENTRIES) as usize] + number % RUN_ENTRIES
    }

    fn slots(&self) -> impl Iterator<Item = Slot> {
        (0..self.len).map(|number| self.slot(number))
    }
}

impl Directory {
    /// For rows that cost so many `bytes` in all.
    pub fn new(bytes: u64, seed: u64) -> Self {
        let entries = Pages::new((bytes.min(1 << 36) / 256) as usize);
        Self { entries, index: index::Index::new(), row_bytes: Vec::new(), seed }
    }

    /// Takes the table with the next handle. What its rows cost never changes.
    pub fn add_table(&mut self, row_bytes: u32) {
        self.row_bytes.push(row_bytes);
    }

    /// What a row of this `table` costs.
    #[inline]
    pub fn cost(&self, table: Handle) -> u64 {
        self.row_bytes[table.0 as usize].into()
    }

    #[inline]
    pub fn tag(&self, table: Handle, id: RowId) -> Tag {
        Tag::new(mix(id.0 ^ self.seed.wrapping_add(u64::from(table.0) << 40)) as u32)
    }

    /// In a loop that finds rows by their tags, at `i`: asks for what later turns will need.
    #[inline]
    pub fn prefetch_search<T>(&self, items: &[T], i: usize, tag_of: impl Fn(&T) -> Tag) {
        ahead(items, i, 2 * AHEAD).for_each(|item| self.index.prefetch(tag_of(item)));
        ahead(items, i, AHEAD).for_each(|item| self.prefetch(self.index.guess(tag_of(item))));
    }

    pub fn find(&self, table: Handle, id: RowId) -> Option<Slot> {
        self.search(self.tag(table, id), table, id)
    }

    /// The slot of a row with this `tag`. If its entry is new, it must be pinned at once.
    #[inline]
    pub fn find_or_add(&mut self, share: &mut Share, tag: Tag, table: Handle, id: RowId) -> Slot {
        if let Some(slot) = self.search(tag, table, id) {
            return slot;
        }
        if let Some(later) = share.free.len().checked_sub(AHEAD) {
            self.prefetch(share.free[later]);
        }
        let slot = share.free.pop().unwrap_or_else(|| self.extend(share));
        (self[slot].id, self[slot].table) = (id, table);
        self.index.insert(tag, slot);
        share.budget.bytes += self.cost(table);
        slot
    }

    /// Takes a pin off an entry, and frees it if nothing needs it any more. Returns its copy in that case.
    #[inline]
    #[must_use]
    pub fn unpin(&mut self, share: &mut Share, slot: Slot) -> Buffer {
        self[slot].pins -= 1;
        if self[slot].is_in_use() {
            return Buffer::default();
        }
        let Entry { id, table, held, copy, .. } = std::mem::take(&mut self[slot]);
        assert!(!held.exists(), "no gradient is dropped with its entry");
        share.budget.bytes -= self.cost(table);
        self.index.remove(self.tag(table, id), slot);
        share.free.push(slot);
        copy
    }

    /// Asks for what [`Self::unpin`] will need of the index.
    #[inline]
    pub fn prefetch_removal(&self, entry: &Entry) {
        if entry.pins == 1 && !entry.is_kept() {
            self.index.prefetch(self.tag(entry.table, entry.id));
        }
    }

    /// The slots of a share's entries that are in use and pass the test.
    pub fn select(&self, share: &Share, is_wanted: impl Fn(&Entry) -> bool) -> Vec<Slot> {
        share.slots().filter(|&slot| self[slot].is_in_use() && is_wanted(&self[slot])).collect()
    }

    /// Every entry of the lane, in use or not.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn entries_mut(&mut self) -> &mut [Entry] {
        &mut self.entries
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        prefetch(self.entries.get(slot as usize..=slot as usize).unwrap_or_default());
    }

    /// In a loop over `items`, at `i`: asks for later entries.
    #[inline]
    pub fn prefetch_ahead<T>(&self, items: &[T], i: usize, slot_of: impl Fn(&T) -> Slot) {
        ahead(items, i, AHEAD).for_each(|item| self.prefetch(slot_of(item)));
    }

    /// The same from further ahead. It returns the entries that were asked for earlier, whose floats are now to be.
    #[inline]
    pub fn look_ahead<'a, T>(
        &'a self,
        items: &'a [T],
        i: usize,
        slot_of: impl Fn(&T) -> Slot + 'a,
    ) -> impl Iterator<Item = &'a Entry> {
        ahead(items, i, 2 * AHEAD).for_each(|item| self.prefetch(slot_of(item)));
        ahead(items, i, AHEAD).map(move |item| &self[slot_of(item)])
    }

    /// `pinned` has each of the share's slots once for each thing that pins it.
    pub fn check_invariants(&self, share: &Share, pinned: impl Iterator<Item = Slot>) {
        let mut pins = vec![0; self.entries.len()];
        pinned.for_each(|slot| pins[slot as usize] += 1);
        for slot in share.slots() {
            let entry = &self[slot];
            assert_eq!(entry.pins, pins[slot as usize], "row {} knows what pins it", entry.id);
            let is_indexed = self.find(entry.table, entry.id) == Some(slot);
            assert!(is_indexed || !entry.is_in_use(), "every entry is indexed");
        }
        let in_use = self.select(share, |_| true);
        assert_eq!(in_use.len() + share.free.len(), share.len as usize, "just the rows in use have entries");
        assert_eq!(share.budget.bytes, in_use.iter().map(|&slot| self.cost(self[slot].table)).sum::<u64>());
    }

    /// The slot of a row with this `tag`.
    #[inline]
    pub fn search(&self, tag: Tag, table: Handle, id: RowId) -> Option<Slot> {
        self.index.find(tag, |slot| (self[slot].id, self[slot].table) == (id, table))
    }

    fn extend(&mut self, share: &mut Share) -> Slot {
        if share.len.is_multiple_of(RUN_ENTRIES) {
            share.runs.push(self.entries.len() as Slot);
            self.entries.grow(self.entries.len() + RUN_ENTRIES as usize, Entry::default());
        }
        share.len += 1;
        share.slot(share.len - 1)
    }
}

impl Index<Slot> for Directory {
    type Output = Entry;

    #[inline]
    fn index(&self, slot: Slot) -> &Entry {
        &self.entries[slot as usize]
    }
}

impl IndexMut<Slot> for Directory {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Entry {
        &mut self.entries[slot as usize]
    }
}
