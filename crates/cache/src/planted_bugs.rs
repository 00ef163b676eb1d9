//! The planted bugs that need more than one line.

use crate::core::Core;
use crate::directory::Directory;
use crate::entry::CopyState;
use crate::steps::Step;

pub(crate) fn forget_copies(directory: &mut Directory) {
    (0..directory.slots()).for_each(|slot| directory[slot as _].copy = CopyState::Missing);
}

pub(crate) fn serve_zeroes(core: &mut Core, step: &mut Step) {
    step.is_served = true;
    for &slot in &step.slots {
        core.values.both_mut(slot).0.fill(0.0);
        core.directory[slot].copy = CopyState::Invalidated;
    }
}
