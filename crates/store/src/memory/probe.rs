//! Looks up a batch of ids, of one table or of many, so that their waits for memory overlap.

use std::hint::select_unpredictable;

use embank_rows::{RowId, prefetch_at};
use smallvec::SmallVec;

use super::index::{COLD, NO_SLOT, Place};
use super::{BURST, MAX_PREFETCH_BYTES, ROWS_AHEAD, RowStore, Slot};

/// Buffers that a huge batch has stretched beyond so many ids are given back.
const KEPT_IDS: usize = 1 << 16;

/// The likely slots of a batch of ids. Keep it for the next batch, since it reuses its buffers.
///
/// Follow it with [`RowStore::find`] or [`RowStore::find_or_insert`] for each id, in order, and remove no row meanwhile.
#[derive(Default)]
pub struct SlotGuesses {
    guesses: Vec<Guess>,
    /// If the rows are to be changed: the two other places that each change touches.
    aside: Vec<[Address; 2]>,
}

type Search<'a> = (&'a RowStore, Place<'a>);
type Burst<'a> = SmallVec<[Search<'a>; BURST]>;

/// Only ever prefetched.
type Address = usize;

#[derive(Clone, Copy)]
struct Guess {
    /// The table's first row stands in for one that is missing, so that prefetching takes no branch.
    row: Address,
    bytes: u32,
    slot: u32,
}

impl SlotGuesses {
    /// What a batch of so many ids touches stays in the processor's caches.
    pub const CACHED_IDS: usize = 512;

    /// Starts on a batch of rows that are to be read.
    #[inline]
    pub fn for_reading<'a>(&mut self, rows: impl Iterator<Item = (&'a RowStore, RowId)>) {
        self.guess_all::<false>(rows);
    }

    /// Starts on a batch of rows that are to be changed or made. Making one goes back to the index, so that is quicker
    /// in a batch of at most [`Self::CACHED_IDS`].
    #[inline]
    pub fn for_changing<'a>(&mut self, rows: impl Iterator<Item = (&'a RowStore, RowId)>) {
        self.guess_all::<true>(rows);
    }

    /// The likely slot of the batch's id at `i`, or the entry of a cold row. It starts loading the rows that follow.
    #[inline(always)]
    pub(super) fn take(&self, i: usize) -> Option<Slot> {
        if i.is_multiple_of(BURST) {
            self.prefetch_burst(i + BURST);
        }
        self.prefetch_row(i + ROWS_AHEAD);
        Some(Slot(self.guesses[i].slot)).filter(|slot| slot.0 != NO_SLOT)
    }

    #[inline(always)]
    fn guess_all<'a, const CHANGES: bool>(&mut self, rows: impl Iterator<Item = (&'a RowStore, RowId)>) {
        if self.guesses.capacity() > KEPT_IDS.max(4 * self.guesses.len()) {
            *self = Self::default();
        }
        self.guesses.clear();
        self.aside.clear();
        let (mut asked, mut next) = (&mut Burst::new(), &mut Burst::new());
        rows.for_each(
            #[inline(always)]
            |(store, id)| {
                next.push((store, store.index.place(store.tag(id))));
                if next.len() == BURST {
                    self.guess_burst::<CHANGES>(asked, next);
                    asked.clear();
                    std::mem::swap(&mut asked, &mut next);
                }
            },
        );
        self.guess_burst::<CHANGES>(asked, next);
        self.guess_burst::<CHANGES>(next, &[]);
        self.prefetch_burst(0);
        (0..ROWS_AHEAD).for_each(|i| self.prefetch_row(i));
    }

    /// The `next` burst's buckets are asked for before those of the last are read, so there is no wait in between.
    fn guess_burst<const CHANGES: bool>(&mut self, asked: &[Search<'_>], next: &[Search<'_>]) {
        // With the next bucket, into which many spill.
        for spill in 0..2 {
            next.iter().for_each(|(_, place)| prefetch_at(place.address(spill), 1));
        }
        for &(store, place) in asked {
            let slot = place.guess();
            let stand_in = select_unpredictable(slot >= COLD, 0, slot);
            let bytes = store.rows.slot_bytes().min(MAX_PREFETCH_BYTES) as u32;
            self.guesses.push(Guess { row: store.rows.address(stand_in).expose_provenance(), bytes, slot });
            if CHANGES {
                // A new row goes back to its bucket instead.
                let home =
                    select_unpredictable(slot == NO_SLOT, place.address(0), store.homes.address(stand_in));
                let aside = [home, store.changes.address(stand_in)];
                self.aside.push(aside.map(<*const u8>::expose_provenance));
            }
        }
    }

    /// Asks for one line of each row. The fewer instructions lie between two prefetches, the more of them overlap.
    fn prefetch_burst(&self, start: usize) {
        self.guesses.iter().skip(start).take(BURST).for_each(|guess| prefetch(guess.row, 1));
        self.aside.iter().skip(start).take(BURST).flatten().for_each(|&address| prefetch(address, 1));
    }

    #[inline(always)]
    fn prefetch_row(&self, i: usize) {
        if let Some(guess) = self.guesses.get(i) {
            prefetch(guess.row, guess.bytes as usize);
        }
    }
}

#[inline(always)]
fn prefetch(address: Address, bytes: usize) {
    prefetch_at(std::ptr::with_exposed_provenance(address), bytes);
}
