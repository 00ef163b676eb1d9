//! The planted bugs that need more than one line.

use crate::directory::Directory;
use crate::entry::CopyState;

pub(crate) fn forget_copies(directory: &mut Directory) {
    (0..directory.slots()).for_each(|slot| directory[slot as _].copy = CopyState::Missing);
}
