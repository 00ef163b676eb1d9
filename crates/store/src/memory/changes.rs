//! For each group of slots, the latest log entry that changed any of its rows.
//!
//! A walk that wants only the rows changed after some position passes over the other groups without touching them. So
//! it reads at most [`GROUP_SLOTS`] headers for each row that it wants, however large the table is. This follows from the
//! rows' own headers, so it needs no place on disk, and a new primary has it too (`journal/design/deltas.md`).

use embank_rows::prefetch_at;
use embank_wire::LogIndex;

use super::{MAX_PREFETCH_BYTES, RowCursor, RowHeader, RowStore, Slot};

/// Smaller groups make a sparse delta cheaper, and every push dearer.
const GROUP_SLOTS: u32 = 64;

/// The most groups that are passed over at once, so that a walk keeps nobody waiting.
const MAX_GROUPS_SKIPPED: usize = 1024;

#[derive(Default)]
pub(super) struct Changes(Vec<LogIndex>);

impl Changes {
    /// The row in `slot` has not changed after this entry.
    pub fn latest(&self, slot: u32) -> LogIndex {
        self.0.get(group_of(slot)).copied().unwrap_or_default()
    }

    /// For prefetching.
    #[inline(always)]
    pub fn address(&self, slot: u32) -> *const u8 {
        self.0.as_ptr().wrapping_add(group_of(slot)).cast()
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.0[..]) as u64
    }
}

impl RowStore {
    /// Must be told of every change to the row in `slot`, and of the entry that made it.
    #[inline(always)]
    pub fn note_change(&mut self, slot: Slot, changed_at: LogIndex) {
        let (latest, group) = (&mut self.changes.0, group_of(slot.0));
        if group >= latest.len() {
            latest.resize(group + 1, LogIndex(0));
        }
        latest[group] = changed_at.max(latest[group]);
    }

    /// Moves `cursor` past some rows that have not changed after `since`. Call it before taking each row.
    #[inline]
    pub fn skip_unchanged(&self, cursor: &mut RowCursor, since: LogIndex) {
        let slots = &mut cursor.slots;
        if slots.start.is_multiple_of(GROUP_SLOTS) {
            let ahead = self.changes.0.get(group_of(slots.start)..).unwrap_or_default();
            let unchanged =
                ahead.iter().take(MAX_GROUPS_SKIPPED).take_while(|&&latest| latest <= since).count();
            slots.start = slots.end.min(slots.start + unchanged as u32 * GROUP_SLOTS);
            // First the group's headers and then its changed rows are asked for together, so that their misses overlap.
            let group = slots.clone().take(GROUP_SLOTS as usize);
            group.clone().for_each(|slot| prefetch_at(self.rows.address(slot), size_of::<RowHeader>()));
            let changed = group.filter(|&slot| since < { self.row(Slot(slot)).header.changed_at });
            changed.for_each(|slot| {
                prefetch_at(self.rows.address(slot), self.rows.slot_bytes().min(MAX_PREFETCH_BYTES))
            });
        }
    }

    /// Whether a walk would miss no row, given when each last changed. It is for tests and simulations.
    pub fn knows_all_changes(&self, changed_at: impl Fn(&RowHeader) -> LogIndex) -> bool {
        self.resume(&mut self.scan()).all(|(slot, row)| self.changes.latest(slot.0) >= changed_at(row.header))
    }
}

#[inline(always)]
fn group_of(slot: u32) -> usize {
    (slot / GROUP_SLOTS) as usize
}
