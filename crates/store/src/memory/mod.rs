//! One table's rows in memory, and what it knows of those that are only on disk (`cold.rs`).
//!
//! A table is far larger than any cache and is touched at random, so the cost of a row is the cost of
//! waiting for memory. All access therefore goes a batch at a time: [`SlotGuesses`] guess every slot
//! while they prefetch the index, and [`RowStore::find`] confirms one guess while it prefetches later rows.
//!
//! Most of the wait is for the page table, and not for the row. A prefetch that misses the TLB holds up all
//! that follows it, so with one for each row the misses come one by one. Hence pages are asked for in *bursts*:
//! tight loops that prefetch one line of many rows, and whose misses overlap (`journal/design/shard-hot-path.md`).

mod bits;
mod changes;
mod cold;
mod freeing;
mod groups;
mod homes;
mod index;
mod pages;
mod probe;
mod shrinking;
mod slab;
mod unreadable;
mod walk;

use embank_planted::planted;
use embank_rows::{RowId, Version, mix, prefetch_at};
use embank_wire::LogIndex;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use self::changes::Changes;
use self::cold::Cold;
pub use self::cold::{SavedRows, find_cold};
pub use self::freeing::drop_in_background;
pub use self::groups::Address;
pub use self::homes::Home;
use self::homes::Homes;
use self::index::{COLD, Index, Tag};
pub use self::probe::SlotGuesses;
use self::shrinking::FreeSlots;
pub use self::shrinking::SpareSlots;
use self::slab::Slab;
pub use self::unreadable::RowTags;
use self::walk::Walks;
pub use self::walk::{RowCursor, Selection};
use crate::ExtentId;

/// How many pages are asked for at once.
const BURST: usize = 64;
/// How many ids ahead whole rows are prefetched.
const ROWS_AHEAD: usize = 16;
/// How many slots ahead of a new row they are.
const NEW_ROWS_AHEAD: usize = 4;
/// The processor streams the rest of a wider row by itself.
const MAX_PREFETCH_BYTES: usize = 640;

/// Where a row lies in its table. It says nothing else about the row, and is valid only until the
/// row is removed or forgotten, or the table shrinks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(u32);

/// Where a row lies, until it next moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// It is in memory.
    Memory(Slot),
    /// It is cold.
    Disk(Address),
}

impl Place {
    #[inline(always)]
    fn of_entry(entry: u32) -> Self {
        if entry < COLD { Self::Memory(Slot(entry)) } else { Self::Disk(Address(entry - COLD)) }
    }

    /// As the index has it.
    fn entry(self) -> u32 {
        match self {
            Self::Memory(slot) => slot.0,
            Self::Disk(address) => COLD | address.0,
        }
    }
}

/// What precedes a row's words, in memory and in extents alike.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
pub struct RowHeader {
    /// Its key.
    pub id: RowId,
    /// How many optimizer steps it has taken.
    pub version: Version,
    /// What the shard remembers of how the row is used. The store only keeps it.
    pub usage: [u8; 12],
    /// The log entry that last changed it. In a checkpoint, and from a restore until its next change, the shard may
    /// keep the time of that change here instead.
    pub changed_at: LogIndex,
}

impl RowHeader {
    /// The two highest bits of [`Self::changed_at`] say what the others hold. Both are clear in a log position.
    pub const KIND: u64 = 0b11 << 62;
    /// They hold a time.
    pub const STAMP: u64 = 0b10 << 62;
    /// They hold a position, and below it the age that the row had there.
    pub const POSITION_AND_AGE: u64 = 0b11 << 62;
    /// The width of that age.
    pub const AGE_BITS: u32 = 22;

    /// The header of a `row`, which need not be aligned.
    #[inline(always)]
    pub fn of(row: &[u8]) -> &Self {
        Self::ref_from_prefix(row).expect("rows have headers").0
    }

    /// The entry that last changed the row. One that has a time instead counts as having been there from the start of the log.
    #[inline(always)]
    pub fn last_entry(&self) -> LogIndex {
        match self.changed_at.0 & Self::KIND {
            Self::STAMP => LogIndex(1),
            Self::POSITION_AND_AGE => LogIndex((self.changed_at.0 & !Self::KIND) >> Self::AGE_BITS),
            _ => self.changed_at,
        }
    }

    /// A value for [`Self::changed_at`] under which the row would be no younger. The lower, the older.
    #[inline(always)]
    fn earliest_change(&self) -> i64 {
        let is_undated = self.changed_at.0 & Self::KIND == Self::POSITION_AND_AGE;
        if is_undated { Self::STAMP } else { self.changed_at.0 }.cast_signed()
    }
}

/// A row where it lies.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// Its key and counts.
    pub header: &'a RowHeader,
    /// Its values and its optimizer's state, in its table's [`embank_rows::Storage`].
    pub words: &'a [u32],
}

impl<'a> Row<'a> {
    /// The row that these aligned `bytes` hold.
    #[inline(always)]
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        let (header, words) = RowHeader::ref_from_prefix(bytes).expect("rows have headers");
        Row { header, words: FromBytes::ref_from_bytes(words).expect("rows are aligned") }
    }
}

/// A row that can be changed where it lies.
pub struct RowMut<'a> {
    /// Its key, which must stay as it is, and counts.
    pub header: &'a mut RowHeader,
    /// See [`Row::words`].
    pub words: &'a mut [u32],
}

/// Rows of one width, by id. Every id is allowed. A new row takes the slot of one that was removed, if
/// there is any.
pub struct RowStore {
    rows: Slab,
    index: Index,
    homes: Homes,
    changes: Changes,
    free: FreeSlots,
    cold: Cold,
    walks: Walks,
    hash_key: u64,
    hash_mask: u64,
}

impl RowStore {
    /// The most rows that one table can have on one shard. The entries that are logged by then still find slots.
    pub const MAX_ROWS: u32 = 2_000_000_000;
    /// No row of a larger table becomes cold. Up to here its copies, outdated ones included, all find addresses.
    pub const MAX_TIERED_ROWS: u32 = 500_000_000;

    /// No rows yet, of so many `words` each. The `seed` affects only speed: if it is secret, nobody can choose
    /// ids that collide.
    pub fn new(words: usize, seed: u64) -> Self {
        Self {
            rows: Slab::new(Self::row_bytes(words)),
            index: Index::new(),
            homes: Homes::default(),
            changes: Changes::default(),
            free: FreeSlots::default(),
            cold: Cold::default(),
            walks: Walks::default(),
            hash_key: mix(seed),
            hash_mask: u64::MAX,
        }
    }

    /// The same, but only so many `bits` of an id's hash count. With few, a test has many ids that share a tag.
    pub fn with_hash_bits(self, bits: u32) -> Self {
        Self { hash_mask: u64::MAX << (u64::BITS - bits), ..self }
    }

    /// The size of a header and so many `words`.
    pub fn row_bytes(words: usize) -> usize {
        size_of::<RowHeader>() + words * size_of::<u32>()
    }

    /// How many rows there are.
    pub fn count(&self) -> u32 {
        self.rows.len() - self.free.count() + self.count_cold()
    }

    /// The memory that rows and index take, with the slots that wait to be reused.
    pub fn bytes(&self) -> u64 {
        let lists_bytes = self.homes.bytes() + self.changes.bytes() + self.free.bytes() + self.cold.bytes();
        self.rows.bytes() + self.index.bytes() + lists_bytes
    }

    /// Asks memory for the lists that lead to the rows. A batch of many tables would wait for each of them in turn.
    #[inline]
    pub fn prefetch(&self) {
        self.index.prefetch();
        self.rows.prefetch();
    }

    /// Starts looking up `ids`.
    pub fn probe(&self, ids: impl Iterator<Item = RowId>) -> SlotGuesses {
        let mut probe = SlotGuesses::default();
        probe.for_reading(ids.map(|id| (self, id)));
        probe
    }

    /// The slot that `id`, which was at `i` in the probed batch, had at the time of the probe.
    #[inline(always)]
    pub fn find(&self, probe: &SlotGuesses, i: usize, id: RowId) -> Option<Slot> {
        let guess = probe.take(i)?;
        if guess.0 < COLD && self.holds(guess, id) { Some(guess) } else { self.search(id) }
    }

    /// As [`Self::find`], but a missing row is made, of zeroes. Also says whether the row is new.
    ///
    /// The row counts as unsaved from now on, so this is how to look up a row that is to be changed.
    #[inline(always)]
    pub fn find_or_insert(&mut self, probe: &SlotGuesses, i: usize, id: RowId) -> (Slot, bool) {
        // The search finds a row that an earlier id in this batch made.
        let found = match probe.take(i) {
            Some(guess) if guess.0 < COLD && self.holds(guess, id) => Some(guess),
            _ => self.search(id),
        };
        self.change_or_insert(found, id)
    }

    /// As [`Self::find_or_insert`], for an `id` that is in its batch only once. A new row then needs no second search.
    #[inline(always)]
    pub fn find_or_insert_distinct(&mut self, probe: &SlotGuesses, i: usize, id: RowId) -> (Slot, bool) {
        self.change_or_insert(self.find(probe, i, id), id)
    }

    #[inline(always)]
    fn change_or_insert(&mut self, found: Option<Slot>, id: RowId) -> (Slot, bool) {
        if let Some(slot) = found {
            self.homes.mark_unsaved(slot.0);
            return (slot, false);
        }
        (self.insert(id), true)
    }

    /// Makes a row of zeroes for an `id` that has none.
    #[inline(always)]
    pub fn insert(&mut self, id: RowId) -> Slot {
        let slot = self.take_slot();
        debug_assert!(self.homes.get(slot.0) == Home::FREE);
        self.homes.mark_unsaved(slot.0);
        self.row_mut(slot).header.id = id;
        self.index.insert(self.tag(id), slot.0);
        slot
    }

    /// The slot of one row, whose id must be resident. For many, [`Self::probe`] is faster.
    #[inline(always)]
    pub fn search(&self, id: RowId) -> Option<Slot> {
        let mut may_be_cold = false;
        let found = self.index.find(self.tag(id), |entry| {
            may_be_cold |= entry >= COLD;
            entry < COLD && self.holds(Slot(entry), id)
        });
        planted!(Bug::TagPassesForId, let may_be_cold = false);
        assert!(found.is_some() || !may_be_cold, "row {id} is fetched before it is looked up");
        found.map(Slot)
    }

    /// The same for any id, but it does not find a cold row.
    pub fn search_memory(&self, id: RowId) -> Option<Slot> {
        self.index.find(self.tag(id), |entry| entry < COLD && self.holds(Slot(entry), id)).map(Slot)
    }

    /// Removes the row in `slot`.
    pub fn remove(&mut self, slot: Slot) {
        self.index.remove(self.tag(self.row(slot).header.id), slot.0);
        self.homes.set(slot.0, Home::FREE);
        self.free_slot(slot);
    }

    /// How many rows have their latest copy in `extent`.
    pub fn count_saved_in(&self, extent: ExtentId) -> u32 {
        self.homes.rows_in(extent)
    }

    /// How many rows [`Selection::Unsaved`] takes.
    pub fn count_unsaved(&self) -> u32 {
        self.homes.unsaved_rows()
    }

    /// How many rows have a copy in any extent.
    pub fn count_saved(&self) -> u32 {
        self.homes.saved_rows()
    }

    /// The row in `slot`.
    #[inline(always)]
    pub fn row(&self, slot: Slot) -> Row<'_> {
        Row::from_bytes(self.raw(slot))
    }

    /// The row in `slot`.
    #[inline(always)]
    pub fn row_mut(&mut self, slot: Slot) -> RowMut<'_> {
        let (header, words) =
            RowHeader::mut_from_prefix(self.rows.get_mut(slot.0)).expect("slots have headers");
        RowMut { header, words: FromBytes::mut_from_bytes(words).expect("slots are aligned") }
    }

    #[inline(always)]
    fn raw(&self, slot: Slot) -> &[u8] {
        self.rows.get(slot.0)
    }

    #[inline(always)]
    fn take_slot(&mut self) -> Slot {
        let slot = self.free.take(self.rows.len()).unwrap_or_else(|| {
            self.homes.push();
            let slot = self.rows.push();
            let (row, bytes) = (self.rows.address(slot), self.rows.slot_bytes());
            prefetch_at(row.wrapping_add(NEW_ROWS_AHEAD * bytes), bytes.min(MAX_PREFETCH_BYTES));
            Slot(slot)
        });
        self.cold.note_use(slot.0);
        slot
    }

    fn free_slot(&mut self, slot: Slot) {
        self.rows.get_mut(slot.0).fill(0);
        self.free.add(slot);
    }

    /// Tells the index and the walks that the row `id` moves.
    fn note_move(&mut self, id: RowId, from: Place, to: Place) {
        self.index.replace(self.tag(id), from.entry(), to.entry());
        self.walks.note_move(from, to);
        for (place, is_cold) in [(from, false), (to, true)] {
            if let Place::Disk(address) = place {
                self.cold.addresses.set(address.0, is_cold);
                self.cold.unreadable.get_mut().set(address.0, false);
            }
        }
    }

    #[inline(always)]
    fn holds(&self, slot: Slot, id: RowId) -> bool {
        id == { self.row(slot).header.id }
    }

    #[inline(always)]
    fn tag(&self, id: RowId) -> Tag {
        Tag::from_hash(mix(id.0 ^ self.hash_key) & self.hash_mask)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn insert_all(store: &mut RowStore, ids: &[RowId]) -> Vec<Slot> {
        let probe = store.probe(ids.iter().copied());
        ids.iter().enumerate().map(|(i, &id)| store.find_or_insert(&probe, i, id).0).collect()
    }

    #[test]
    fn every_id_keeps_its_own_row_even_where_tags_collide() {
        // Half a million ids have about thirty pairs of equal 32-bit tags.
        let ids: Vec<_> = (0..500_000).chain([u64::MAX, 1 << 63]).map(RowId).collect();
        let mut store = RowStore::new(1, 7);
        let slots: Vec<_> = ids.chunks(1000).flat_map(|batch| insert_all(&mut store, batch)).collect();
        assert!(slots.iter().zip(0..).all(|(&slot, number)| slot == Slot(number)));

        let asked: Vec<_> = ids.iter().copied().chain((500_000..1_000_000).map(RowId)).collect();
        let probe = store.probe(asked.iter().copied());
        let mut wrong_guesses = 0;
        for (i, &id) in asked.iter().enumerate() {
            assert_eq!(store.find(&probe, i, id), slots.get(i).copied());
            wrong_guesses += usize::from(probe.take(i) != slots.get(i).copied());
        }
        assert!(wrong_guesses > 0);
    }

    #[test]
    fn drifting_ids_reuse_the_memory_of_removed_rows_and_start_from_zeroes() {
        let (mut store, mut early_bytes) = (RowStore::new(1, 7), 0);
        let batch = |number: u64| Vec::from_iter((number * 1000..(number + 1) * 1000).map(RowId));
        for number in 0..500 {
            for slot in insert_all(&mut store, &batch(number)) {
                assert_eq!(std::mem::replace(&mut store.row_mut(slot).words[0], 1), 0);
            }
            for id in number.checked_sub(20).map(batch).unwrap_or_default() {
                store.remove(store.search(id).expect("removing other rows did not hide it"));
                assert_eq!(store.search(id), None);
            }
            early_bytes = if number == 50 { store.bytes() } else { early_bytes };
        }
        let (mut cursor, mut visited) = (store.begin_walk(Selection::All), 0);
        while !cursor.is_done() {
            store.walk(&mut cursor, |_, _| {
                visited += 1;
                true
            });
        }
        assert_eq!((store.count(), visited), (20_000, 20_000));
        assert!(store.bytes() <= early_bytes * 11 / 10);
    }

    #[test]
    fn a_table_takes_memory_in_proportion_to_its_rows_from_the_first_and_keeps_them_as_it_grows() {
        let mut store = RowStore::new(17, 7);
        assert!(store.bytes() <= 64);
        for id in 0..5000 {
            let slot = insert_all(&mut store, &[RowId(id)])[0];
            store.row_mut(slot).words.fill(id as u32);
            assert!(store.bytes() <= 250 * (id + 2), "{} bytes for row {id}", store.bytes());
        }
        assert!((0..5000).all(|id| store.row(store.search(RowId(id)).unwrap()).words == [id as u32; 17]));
    }

    #[test]
    fn one_batch_finds_the_rows_of_many_tables() {
        let mut stores = [0, 1, 300].map(|floats| RowStore::new(floats, 7));
        insert_all(&mut stores[1], &Vec::from_iter((0..100).map(RowId)));
        insert_all(&mut stores[2], &Vec::from_iter((50..3000).map(RowId)));
        let (keys, mut probe) =
            ((0..600).map(|i| (&stores[i % 3], RowId(i as u64 / 3))), SlotGuesses::default());
        probe.for_changing(keys.clone());
        assert!(keys.enumerate().all(|(i, (store, id))| store.find(&probe, i, id) == store.search(id)));
    }

    #[test]
    fn an_id_repeated_in_one_batch_makes_one_row() {
        let slots = insert_all(&mut RowStore::new(3, 0), &[5, 0, 5].map(RowId));
        assert_eq!(slots, [0, 1, 0].map(Slot));
    }

    #[test]
    fn a_row_of_64_floats_and_one_accumulator_never_costs_over_320_bytes_besides_the_chunks_that_wait() {
        let mut store = RowStore::new(65, 0);
        for batch in 0..300 {
            insert_all(&mut store, &(batch * 1000..(batch + 1) * 1000).map(RowId).collect::<Vec<_>>());
            let (allowed, spare) = (320 * u64::from(store.count()), store.rows.spare_bytes());
            assert!(store.bytes() - spare <= allowed, "{} bytes in batch {batch}", store.bytes() - spare);
            // At most four chunks wait beside the one that is being filled, and each chunk has a page table.
            let page_tables = allowed.div_ceil(pages::CHUNK_BYTES as u64) * pages::SMALL_PAGE_BYTES as u64;
            assert!(spare <= (allowed / 2).min(5 * pages::CHUNK_BYTES as u64 + page_tables));
        }
    }
}
