//! *Cold* rows: those that are only in their extents. The index has such a row's address in place of a slot.
//!
//! The index knows tags and not ids, so only reading a cold row tells whose it is. An id is *resident* once no cold row has its
//! tag, and only a resident id may be looked up. That is why no cold row can pass for a missing one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use embank_planted::planted;
use embank_rows::{RowId, prefetch_at};
use smallvec::SmallVec;

use super::bits::Bits;
use super::groups::{Address, GROUP_ROWS};
use super::homes::Home;
use super::index::COLD;
use super::{BURST, Place, RowHeader, RowStore, Slot, SlotGuesses};
use crate::{BlockNumber, ExtentId, ExtentPlace, ExtentReads, Span};

#[derive(Default)]
pub(super) struct Cold {
    pub addresses: Bits,
    /// From the table's first block on.
    pub reads: Option<ExtentReads>,
    /// A bit for each slot whose row has not been used since [`RowStore::pass`] came by.
    idle: Vec<Cell<u64>>,
    /// While extents are being loaded: the ids of each group's cold rows.
    ids: Option<Vec<GroupIds>>,
    /// The extents from which a row could not be read.
    pub damaged: RefCell<BTreeSet<ExtentId>>,
    /// Those of the `addresses` whose latest read has failed.
    pub unreadable: RefCell<Bits>,
}

#[derive(Clone, Default)]
struct GroupIds {
    /// A bit for each of the group's rows that is among `ids`.
    known: [u128; 2],
    /// Last row first, as they are loaded.
    ids: Vec<RowId>,
}

impl GroupIds {
    /// How many known rows lie behind `address`.
    fn rank(&self, address: Address) -> usize {
        let (half, bit) = ((address.0 % GROUP_ROWS / 128) as usize, address.0 % 128);
        let in_upper_half = if half == 0 { self.known[1].count_ones() } else { 0 };
        ((self.known[half] >> bit >> 1).count_ones() + in_upper_half) as usize
    }
}

impl Cold {
    pub fn bytes(&self) -> u64 {
        let ids_bytes = |groups: &Vec<_>| size_of_val(&groups[..]) as u64 + self.addresses.count() * 8;
        self.addresses.bytes() + size_of_val(&self.idle[..]) as u64 + self.ids.as_ref().map_or(0, ids_bytes)
    }

    #[inline(always)]
    pub fn note_use(&self, slot: u32) {
        if let Some(word) = self.idle.get(slot as usize / 64) {
            word.set(word.get() & !(1 << (slot % 64)));
        }
    }
}

/// One table's rows, as they lie in a block of an extent.
#[derive(Clone, Copy)]
pub struct SavedRows<'a> {
    /// Reads them back.
    pub reads: &'a ExtentReads,
    /// Their block.
    pub block: BlockNumber,
    /// Where the first begins.
    pub place: ExtentPlace,
    /// All of them.
    pub bytes: &'a [u8],
}

/// Notes that these ids are in use. Shows `on_cold` each cold row that keeps one from being resident, with that id's key.
pub fn find_cold<'a, K: Copy>(
    mut ids: impl Iterator<Item = (K, &'a RowStore, RowId)>,
    mut on_cold: impl FnMut(K, Address, Span),
) {
    let mut burst = SmallVec::<[_; BURST]>::new();
    loop {
        let places = ids.by_ref().map(|(key, store, id)| (key, store, store.index.place(store.tag(id))));
        burst.extend(places.take(BURST));
        if burst.is_empty() {
            return;
        }
        for spill in 0..2 {
            burst.iter().for_each(|(.., place)| prefetch_at(place.address(spill), 1));
        }
        for (key, store, place) in burst.drain(..) {
            place.find(|entry| {
                match Place::of_entry(entry) {
                    Place::Memory(slot) => store.cold.note_use(slot.0),
                    Place::Disk(address) => on_cold(key, address, store.span(address, 1)),
                }
                planted!(Bug::TagPassesForId, return true);
                false
            });
        }
    }
}

impl RowStore {
    /// How many rows are cold.
    #[inline]
    pub fn count_cold(&self) -> u32 {
        self.cold.addresses.count() as u32
    }

    /// Shows `adopt` the number, the bytes and the home of each of these `rows`, last first. It passes those that are their rows' latest
    /// copies to [`Self::mark_saved`].
    pub fn add_block(&mut self, rows: SavedRows<'_>, mut adopt: impl FnMut(&mut Self, usize, &[u8], Home)) {
        self.cold.reads.get_or_insert_with(|| rows.reads.clone());
        let (row_bytes, group_rows) = (self.rows.slot_bytes(), GROUP_ROWS as usize);
        for (number, group) in rows.bytes.chunks(row_bytes * group_rows).enumerate().rev() {
            let place = rows.place.plus(number * group_rows * row_bytes);
            let first = self.homes.groups.add(rows.block, place, group.chunks(row_bytes));
            for (row, bytes) in group.chunks(row_bytes).enumerate().rev() {
                let home = first.map(|first| Home::at(Address(first.0 + row as u32)));
                adopt(
                    self,
                    number * group_rows + row,
                    bytes,
                    home.unwrap_or(Home::somewhere_in(place.extent())),
                );
            }
            first.inspect(|&first| self.homes.groups.release(first));
        }
    }

    /// Notes that `home` has this `row`, which lies at `place`, as it is now.
    #[inline]
    pub fn mark_saved(&mut self, row: &[u8], place: Place, home: Home) {
        match (place, home.address()) {
            (Place::Memory(slot), _) => self.homes.set(slot.0, home),
            (Place::Disk(from), Some(to)) => {
                self.homes.count_move(Home::at(from), home);
                self.note_move(RowHeader::of(row).id, place, Place::Disk(to));
            }
            (Place::Disk(from), None) => {
                let slot = self.bring_back(from, row);
                self.homes.set(slot.0, home);
            }
        }
    }

    /// How many slots there are.
    pub fn slots(&self) -> u32 {
        self.rows.len()
    }

    /// Comes by the slot with this `number`. Returns it if its row has not been used since the last time, and may become cold.
    #[inline]
    pub fn pass(&mut self, number: u32) -> Option<Slot> {
        let (idle, word, bit) = (&mut self.cold.idle, number as usize / 64, 1 << (number % 64));
        if word >= idle.len() {
            idle.resize(word + 1, Cell::new(0));
        }
        let was_idle = idle[word].replace(idle[word].get() | bit) & bit != 0;
        (was_idle && self.homes.get(number) != Home::FREE).then_some(Slot(number))
    }

    /// Makes the row in `slot` cold. It does not, and says so, unless it has an address that holds it as it is.
    pub fn forget(&mut self, slot: Slot) -> bool {
        let (home, id) = (self.homes.get(slot.0), self.row(slot).header.id);
        let is_unsaved = home.is_unsaved();
        planted!(Bug::ForgetsChangedRow, let is_unsaved = false);
        let Some(address) = home.address().filter(|_| !is_unsaved) else { return false };
        if let Some(groups) = &mut self.cold.ids {
            groups.resize(groups.len().max(address.group() + 1), GroupIds::default());
            let group = &mut groups[address.group()];
            // Doubling would waste a third of this memory.
            group.ids.reserve_exact(if group.ids.len() == group.ids.capacity() { 32 } else { 0 });
            group.ids.insert(group.rank(address), id);
            group.known[(address.0 % GROUP_ROWS / 128) as usize] |= 1 << (address.0 % 128);
        }
        self.index.pack_densely();
        self.note_move(id, Place::Memory(slot), Place::Disk(address));
        self.homes.swap(slot.0, Home::FREE);
        self.free_slot(slot);
        true
    }

    /// Whether the copy that was at `address`, in this `block`, is still that of a cold row.
    pub fn is_cold(&self, address: Address, block: BlockNumber) -> bool {
        planted!(Bug::TakesOutdatedRead, return self.cold.addresses.has(address.0));
        self.cold.addresses.has(address.0) && self.homes.groups.of(address).block == block
    }

    /// Puts a cold `row` back in memory, as it was read from its `address`.
    pub fn bring_back(&mut self, address: Address, row: &[u8]) -> Slot {
        let (slot, header) = (self.take_slot(), RowHeader::of(row));
        self.rows.get_mut(slot.0).copy_from_slice(row);
        self.homes.swap(slot.0, Home::at(address));
        self.note_change(slot, header.last_entry());
        self.note_move(header.id, Place::Disk(address), Place::Memory(slot));
        slot
    }

    /// For a planted bug: loses a cold row.
    #[doc(hidden)]
    pub fn lose(&mut self, address: Address) {
        self.index.lose(COLD | address.0);
        self.cold.addresses.set(address.0, false);
        self.homes.count_move(Home::at(address), Home::FREE);
    }

    /// Has it remember the ids of the rows that it makes cold, or stop. It must have none when it starts.
    pub fn keep_cold_ids(&mut self, keeps: bool) {
        self.cold.ids = keeps.then(|| self.cold.ids.take().unwrap_or_default());
    }

    /// Whether `id`, which is at `i` in the probed batch, has a row. It need not be resident, as long as [`Self::keep_cold_ids`] is on.
    #[inline]
    pub fn has_loaded(&self, probe: &SlotGuesses, i: usize, id: RowId) -> bool {
        // Rows have moved since, so the probe only prefetches.
        probe.take(i);
        let is_match = |entry| match Place::of_entry(entry) {
            Place::Memory(slot) => self.holds(slot, id),
            Place::Disk(address) => {
                planted!(Bug::RestartTrustsTags, return true);
                let group = &self.cold.ids.as_ref().expect("ids are kept")[address.group()];
                group.ids[group.rank(address)] == id
            }
        };
        self.index.find(self.tag(id), is_match).is_some()
    }

    /// The cold rows that have the tag of `id`. It is for tests and simulations.
    pub fn cold_rows_like(&self, id: RowId) -> Vec<Span> {
        let mut spans = Vec::new();
        self.index.find(self.tag(id), |entry| {
            spans.extend(entry.checked_sub(COLD).map(|address| self.span(Address(address), 1)));
            false
        });
        spans
    }

    /// Where each cold row is.
    pub fn cold_rows(&self) -> impl Iterator<Item = (Address, Span)> {
        let all = &self.cold.addresses;
        let words = all.next_word(0).unwrap_or(all.words())..all.words();
        all.members(words).map(|it| (Address(it), self.span(Address(it), 1)))
    }

    /// Where so many `rows` of one group lie, from `first` on.
    pub(super) fn span(&self, first: Address, rows: u32) -> Span {
        let (group, row_bytes) = (self.homes.groups.of(first), self.rows.slot_bytes());
        let place = group.place.plus((first.0 % GROUP_ROWS) as usize * row_bytes);
        Span { block: group.block, place, bytes: rows as usize * row_bytes }
    }
}
