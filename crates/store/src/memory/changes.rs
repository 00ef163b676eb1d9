//! For each 64 slots, the latest log entry that changed any of their rows.
//!
//! A walk that wants only the rows changed after some position passes over the other slots without touching them. So
//! it reads at most 64 headers for each row that it wants, however large the table is. This follows from the
//! rows' own headers, so it needs no place on disk, and a new primary has it too (`journal/design/deltas.md`).

use embank_wire::LogIndex;

use super::{RowStore, Slot};

#[derive(Default)]
pub(super) struct Changes(Vec<LogIndex>);

impl Changes {
    /// The row in `slot` has not changed after this entry.
    pub fn latest(&self, slot: u32) -> LogIndex {
        self.0.get(word_of(slot)).copied().unwrap_or_default()
    }

    /// For prefetching.
    #[inline(always)]
    pub fn address(&self, slot: u32) -> *const u8 {
        self.0.as_ptr().wrapping_add(word_of(slot)).cast()
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.0[..]) as u64
    }
}

impl RowStore {
    /// Must be told of every change to the row in `slot`, and of the entry that made it.
    #[inline(always)]
    pub fn note_change(&mut self, slot: Slot, changed_at: LogIndex) {
        let (latest, word) = (&mut self.changes.0, word_of(slot.0));
        if word >= latest.len() {
            latest.resize(word + 1, LogIndex(0));
        }
        latest[word] = changed_at.max(latest[word]);
    }

    /// Whether a walk over changed rows would find the row in `slot`. It is for tests and simulations.
    pub fn knows_of_change(&self, slot: Slot) -> bool {
        self.changes.latest(slot.0) >= self.row(slot).header.last_entry()
    }
}

/// The slots that share an entry here also share a word in a walk's set of slots.
#[inline(always)]
fn word_of(slot: u32) -> usize {
    slot as usize / 64
}
