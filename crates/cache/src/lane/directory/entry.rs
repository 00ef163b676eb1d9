//! What a lane knows of one row, apart from its floats.

use embank_rows::{RowId, Version};

use crate::config::Handle;
use crate::lane::values::Buffer;

/// One cache line.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(crate) struct Entry {
    pub id: RowId,
    pub table: Handle,
    /// The row's values, and perhaps its optimizer's state, if it has been read.
    pub copy: Buffer,
    /// The copy's version on its shard: as it was read, plus the host's own steps that are acknowledged since.
    pub version: Version,
    /// Its table's clock on its shard when the copy was read.
    pub clock: u64,
    /// The copy may be served in the steps before this one.
    pub expires: u64,
    /// The gradients that have not been pushed: a solo host's merged steps, or else their plain sum.
    pub held: Buffer,
    /// In a job of several hosts: how many steps the row's lease outlasts its copy, and what it allows a host to hold.
    pub lease_beyond_copy: u16,
    /// A solo host has no leases, and keeps its [`Self::least_square`] here.
    pub max_occurrences: u32,
    /// Where the row was last put in a list that is to have no duplicates. Only the list can confirm it.
    pub place: u32,
    pub pins: u32,
    pub flags: Flags,
    /// CLOCK's count. It is 0 unless a solo cache keeps the row.
    pub(super) uses: u8,
}

const _: () = assert!(size_of::<Entry>() == 64);

bitflags::bitflags! {
    #[derive(Clone, Copy, Default)]
    pub(crate) struct Flags: u8 {
        /// Its gradients go in the first part of a round. A solo host pushes them at once: the row may not be admitted yet.
        const URGENT = 1;
        /// A read is under way that will replace the copy as soon as it is answered.
        const ASKED = 2;
        /// A solo host has updated the row since it asked.
        const ANSWER_IS_LATE = 4;
        /// A solo host has pushed the row, perhaps in a push that is still on its way.
        const PUSHED = 8;
        /// A solo host's steps have made the copy too short for its rounding error, so the row is read exactly next.
        const HAS_SHRUNK = 16;
        /// A solo host steps its copy, although the id may have no row yet.
        const ROWLESS = 32;
        /// See [`embank_wire::RowLease::is_previewed`].
        const PREVIEWED = 64;
    }
}

impl Entry {
    /// Whether a solo cache keeps it.
    #[inline]
    pub fn is_kept(&self) -> bool {
        self.uses > 0
    }

    #[inline]
    pub fn is(&self, flag: Flags) -> bool {
        self.flags.contains(flag)
    }

    /// Whether the copy may be served in `step`, by a lookup that allows none from before the `oldest_clock`.
    #[inline]
    pub fn is_good(&self, step: u64, oldest_clock: u64) -> bool {
        step < self.expires && self.clock >= oldest_clock
    }

    /// A solo host's copy keeps the error that it was read with. That is too large for it once the mean square of its
    /// values is below this, which is 0 for an exact copy.
    #[inline]
    pub fn least_square(&self) -> f32 {
        f32::from_bits(self.max_occurrences)
    }

    #[inline]
    pub fn set_least_square(&mut self, square: f32) {
        self.max_occurrences = square.to_bits();
    }

    /// The step in which its lease ends.
    #[inline]
    pub fn due(&self) -> u64 {
        (self.expires + u64::from(self.lease_beyond_copy)).saturating_sub(1)
    }

    #[inline]
    pub(super) fn is_in_use(&self) -> bool {
        self.pins > 0 || self.is_kept()
    }
}
