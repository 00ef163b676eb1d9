//! A place in a walk over a table's rows, which stays valid while the table changes.

use std::ops::Range;
use std::sync::Arc;

use super::Slot;

/// How far a walk over a table has come.
///
/// A row that exists from the walk's start to its end is visited exactly once. A row that is made or removed
/// meanwhile may be visited or not.
#[derive(Clone, Debug)]
pub struct RowCursor {
    pub(super) slots: Range<u32>,
    /// No row is moved while this exists.
    pub(super) walk: Arc<()>,
}

impl RowCursor {
    /// At most how many rows are still to come.
    pub fn rows_left(&self) -> u64 {
        self.slots.len() as u64
    }

    /// Whether the walk has ended.
    pub fn is_done(&self) -> bool {
        self.slots.is_empty()
    }

    /// Whether the walk has yet to come to `slot`.
    #[inline]
    pub fn will_visit(&self, slot: Slot) -> bool {
        self.slots.contains(&slot.0)
    }
}
