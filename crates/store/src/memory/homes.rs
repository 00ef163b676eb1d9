//! For each slot, whether it holds a row, where that row's latest copy is, and whether it has changed since.
//!
//! This takes four bytes a row and lies apart from the rows, so that finding the rows to save reads no others.

use super::groups::{Address, Groups};
use crate::ExtentId;

const CHUNK_SLOTS: usize = 1 << 16;

const UNSAVED: u32 = 1 << 31;
/// Lower numbers are those of extents.
const FIRST_ADDRESS: u32 = 1 << 15;

/// Where a row's latest copy is, or 0 for nowhere, and the bit [`UNSAVED`].
///
/// That is an address. A table that has run out of those knows only the extent, and keeps such a row in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Home(u32);

impl Home {
    /// A row is either saved somewhere or unsaved, so this is no row.
    pub(super) const FREE: Self = Self(0);

    pub(super) fn at(address: Address) -> Self {
        Self(address.0 + FIRST_ADDRESS)
    }

    pub(super) fn somewhere_in(extent: ExtentId) -> Self {
        Self(extent.number().into())
    }

    #[inline(always)]
    pub(super) fn is_unsaved(self) -> bool {
        self.0 & UNSAVED != 0
    }

    #[inline(always)]
    pub(super) fn address(self) -> Option<Address> {
        (self.0 & !UNSAVED).checked_sub(FIRST_ADDRESS).map(Address)
    }
}

#[derive(Default)]
pub(super) struct Homes {
    /// In chunks, so that growing never copies much.
    chunks: Vec<Vec<Home>>,
    pub groups: Groups,
    /// How many rows have their latest copy in each extent, by its number, and in any. Cold rows count too.
    rows_in: Vec<u32>,
    saved_rows: u32,
    unsaved_rows: u32,
}

impl Homes {
    /// Adds a free slot.
    #[inline]
    pub fn push(&mut self) {
        match self.chunks.last_mut() {
            Some(last) if last.len() < CHUNK_SLOTS => last.push(Home::FREE),
            _ => self.chunks.push(vec![Home::FREE]),
        }
    }

    /// Takes the last slot away, which must be free.
    pub fn pop(&mut self) {
        assert!(self.chunks.last_mut().and_then(Vec::pop) == Some(Home::FREE), "the last slot is free");
        self.chunks.pop_if(|chunk| chunk.is_empty());
    }

    #[inline(always)]
    pub fn get(&self, slot: u32) -> Home {
        self.chunks[slot as usize / CHUNK_SLOTS][slot as usize % CHUNK_SLOTS]
    }

    /// For prefetching. The slot need not exist.
    #[inline(always)]
    pub fn address(&self, slot: u32) -> *const u8 {
        let chunk = self.chunks.get(slot as usize / CHUNK_SLOTS).map_or(&[][..], Vec::as_slice);
        chunk.as_ptr().wrapping_add(slot as usize % CHUNK_SLOTS).cast()
    }

    /// The row's copy on disk stays where it is, since a replay starts from it.
    #[inline(always)]
    pub fn mark_unsaved(&mut self, slot: u32) {
        let home = self.get_mut(slot);
        let before = std::mem::replace(home, Home(home.0 | UNSAVED));
        self.unsaved_rows += u32::from(!before.is_unsaved());
    }

    #[inline]
    pub fn set(&mut self, slot: u32, home: Home) {
        let before = self.swap(slot, home);
        self.count_move(before, home);
    }

    /// For a row that enters or leaves a slot and keeps its home, so that no count changes.
    #[inline(always)]
    pub fn swap(&mut self, slot: u32, home: Home) -> Home {
        std::mem::replace(self.get_mut(slot), home)
    }

    #[inline]
    pub fn count_move(&mut self, before: Home, home: Home) {
        self.unsaved_rows = self.unsaved_rows - u32::from(before.is_unsaved()) + u32::from(home.is_unsaved());
        let (from, to) = (self.extent_number(before), self.extent_number(home));
        if from != 0 {
            self.rows_in[from] -= 1;
            self.saved_rows -= 1;
            before.address().inspect(|&address| self.groups.release(address));
        }
        if to != 0 {
            self.rows_in.resize(self.rows_in.len().max(to + 1), 0);
            self.rows_in[to] += 1;
            self.saved_rows += 1;
            home.address().inspect(|&address| self.groups.hold(address));
        }
    }

    /// 0 if it is in none.
    #[inline(always)]
    pub fn extent_number(&self, home: Home) -> usize {
        match home.address() {
            Some(address) => self.groups.of(address).place.extent().number().into(),
            None => (home.0 & !UNSAVED) as usize,
        }
    }

    pub fn rows_in(&self, extent: ExtentId) -> u32 {
        self.rows_in.get(usize::from(extent.number())).copied().unwrap_or(0)
    }

    pub fn saved_rows(&self) -> u32 {
        self.saved_rows
    }

    pub fn unsaved_rows(&self) -> u32 {
        self.unsaved_rows
    }

    pub fn bytes(&self) -> u64 {
        let slots = self.chunks.last().map_or(0, |last| (self.chunks.len() - 1) * CHUNK_SLOTS + last.len());
        (slots * size_of::<Home>()) as u64 + self.groups.bytes()
    }

    #[inline(always)]
    fn get_mut(&mut self, slot: u32) -> &mut Home {
        &mut self.chunks[slot as usize / CHUNK_SLOTS][slot as usize % CHUNK_SLOTS]
    }
}
