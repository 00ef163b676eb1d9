//! Cold rows that the disk has failed to give. Only their tags are known, so another copy is asked for them by those.

use std::collections::BTreeSet;

use embank_rows::{RowId, mix};
use embank_wire::LogIndex;
use serde::{Deserialize, Serialize};

use super::groups::Address;
use super::index::{COLD, Tag};
use super::{RowHeader, RowStore};
use crate::{ExtentId, Span};

/// The tags of some rows of a table, by which any copy of the table can tell them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowTags {
    hash_key: u64,
    hash_mask: u64,
    tags: BTreeSet<Tag>,
}

impl RowTags {
    /// Whether `id` may be one of those rows.
    pub fn matches(&self, id: RowId) -> bool {
        self.tags.contains(&Tag::from_hash(mix(id.0 ^ self.hash_key) & self.hash_mask))
    }
}

impl RowStore {
    /// Notes that the cold row at `address` could not be read.
    pub fn note_unreadable(&self, address: Address) {
        self.cold.unreadable.borrow_mut().set(address.0, true);
        self.cold.damaged.borrow_mut().insert(self.span(address, 1).place.extent());
    }

    /// Where the row of `id` would be read from, if it is in memory and could leave without being written.
    pub fn copy_on_disk(&self, id: RowId) -> Option<(Address, Span)> {
        let home = self.homes.get(self.search_memory(id)?.0);
        let address = home.address().filter(|_| !home.is_unsaved())?;
        Some((address, self.span(address, 1)))
    }

    /// Has the row of `id` written anew before it leaves memory, if it is there.
    pub fn distrust_copy_on_disk(&mut self, id: RowId) {
        if let Some(slot) = self.search_memory(id) {
            self.homes.mark_unsaved(slot.0);
        }
    }

    /// The extents in which a cold row could not be read.
    pub fn damaged_extents(&self) -> BTreeSet<ExtentId> {
        self.cold.damaged.borrow().clone()
    }

    /// The first of those rows that are still cold.
    pub fn unreadable_rows(&self, at_most: usize) -> Vec<(Address, Span)> {
        let unreadable = self.cold.unreadable.borrow();
        let addresses = unreadable.members(0..unreadable.words()).take(at_most).map(Address);
        addresses.map(|address| (address, self.span(address, 1))).collect()
    }

    /// The tags of some of them, if there are any. It goes over the whole index.
    pub fn unreadable_tags(&self, at_most: usize) -> Option<RowTags> {
        let unreadable = self.cold.unreadable.borrow();
        let entries =
            self.index.entries().filter(|&(_, entry)| entry >= COLD && unreadable.has(entry - COLD));
        let tags = BTreeSet::from_iter(entries.take(at_most.min(unreadable.count() as usize)).map(|it| it.0));
        (!tags.is_empty()).then_some(RowTags { hash_key: self.hash_key, hash_mask: self.hash_mask, tags })
    }

    /// Puts another copy's `row` in the place of an unreadable one, if the two are certain to be the same. Returns the extent
    /// that had it. That copy must have applied the log up to `seen_at`, and ours must not have removed this id since.
    pub fn mend(&mut self, row: &[u8], seen_at: LogIndex) -> Option<ExtentId> {
        let (header, mut alike) = (RowHeader::of(row), Vec::new());
        self.index.find(self.tag(header.id), |entry| {
            alike.extend(entry.checked_sub(COLD).map(Address));
            false
        });
        let [address] = alike[..] else { return None };
        let group = *self.homes.groups.of(address);
        // Each side has applied the other's last change of the row. So we have this id, and no other entry can be its own.
        let is_same = (header.last_entry()..=seen_at).contains(&group.newest)
            && self.search_memory(header.id).is_none();
        if !is_same || !self.cold.unreadable.get_mut().has(address.0) {
            return None;
        }
        let slot = self.bring_back(address, row);
        self.homes.mark_unsaved(slot.0);
        Some(group.place.extent())
    }
}
