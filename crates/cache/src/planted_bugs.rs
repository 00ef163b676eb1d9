//! The planted bugs that need more than one line.

use crate::entry::{CopyState, Entries};

pub(crate) fn forget_copies(entries: &mut Entries) {
    (0..entries.slots()).for_each(|slot| entries[slot as _].copy = CopyState::Missing);
}
