//! Gives back the memory of removed rows that no new rows have come for, by moving the last rows into their slots.
//!
//! A row's slot affects no result, so each replica does this by itself.

use super::homes::Home;
use super::{Place, RowStore, Slot};

/// One slot in this many may stay free. That is more than an eviction frees, so a table at its limit moves no rows.
const FREE_PART: u32 = 8;

/// How many free slots a table may keep for rows to come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpareSlots {
    /// An eighth of them.
    Usual,
    /// Memory is short, and no other table can use them.
    None,
}

/// The slots that hold no row.
#[derive(Default)]
pub(super) struct FreeSlots {
    /// Some may lie beyond the table's end by now. It grows again only once all of those have been passed over.
    listed: Vec<Slot>,
    count: u32,
}

impl FreeSlots {
    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn bytes(&self) -> u64 {
        (self.listed.capacity() * size_of::<Slot>()) as u64
    }

    pub fn add(&mut self, slot: Slot) {
        self.listed.push(slot);
        self.count += 1;
    }

    /// Any one, of a table that has so many `slots`.
    #[inline(always)]
    pub fn take(&mut self, slots: u32) -> Option<Slot> {
        let slot = std::iter::from_fn(|| self.listed.pop()).find(|slot| slot.0 < slots)?;
        self.count -= 1;
        Some(slot)
    }
}

impl RowStore {
    /// Whether it has more free slots than it should keep.
    pub fn is_sparse(&self, spare: SpareSlots) -> bool {
        self.free.count > if spare == SpareSlots::Usual { self.rows.len() / FREE_PART } else { 0 }
    }

    /// How many slots hold no row.
    pub fn count_free(&self) -> u32 {
        self.free.count
    }

    /// Gives back up to so many `slots` while it is sparse.
    pub fn shrink(&mut self, slots: u32, spare: SpareSlots) {
        let mut moved = Vec::new();
        for _ in 0..slots {
            if !self.is_sparse(spare) {
                break;
            }
            let last = Slot(self.rows.len() - 1);
            if self.homes.get(last.0) == Home::FREE {
                self.free.count -= 1;
            } else {
                let to = self.free.take(last.0).expect("a sparse table has a free slot");
                self.note_move(self.row(last).header.id, Place::Memory(last), Place::Memory(to));
                let home = self.homes.swap(last.0, Home::FREE);
                self.homes.swap(to.0, home);
                self.cold.note_use(to.0);
                self.note_change(to, self.changes.latest(last.0));
                self.raw(last).clone_into(&mut moved);
                self.rows.get_mut(to.0).copy_from_slice(&moved);
            }
            self.homes.pop();
            self.rows.pop();
        }
        if !self.is_sparse(spare) {
            if self.free.count == 0 {
                self.free.listed.clear();
            }
            self.free.listed.shrink_to_fit();
            if self.count_cold() > 0 {
                self.rows.give_back_spare();
            }
        }
    }
}
