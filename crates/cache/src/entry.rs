//! What a cache knows about one row that it uses. The row's floats are kept apart, in [`crate::values`].

use embank_rows::{HeldSteps, RowId, Version};
use embank_staleness::CopyTerms;
use embank_wire::Time;

/// One row's bookkeeping, in one cache line.
///
/// The copy is the shard's row at `version`, with all of this cache's later updates applied to it: first those
/// that are `acknowledged`, then those `in_flight`, then those `buffered`.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(crate) struct CacheEntry {
    pub id: RowId,
    pub version: Version,
    /// At this time the copy was within its budget, and within the read bound.
    pub checked_at: Time,
    pub acknowledged: u32,
    pub in_flight: u32,
    pub buffered: u32,
    /// Occurrences behind the buffered updates, up to the largest number that fits.
    pub samples: u32,
    /// The number of the row's newest update among the rows of its shard's pushes.
    pub last_pushed: u32,
    /// The steps in the row's buffer. A step is one update from each trainer that had the row.
    pub held: HeldSteps,
    pub steps_in_flight: u16,
    /// Other caches' updates that the copy has gained since it was last served.
    unserved: u16,
    hold: u16,
    /// Steps, reads and queues that name this row's slot.
    pub pins: u16,
    pub flags: Flags,
    pub copy: CopyState,
    /// Whether the row is cached, and how often it was used lately: see [`crate::eviction`].
    pub uses: u8,
}

const _: () = assert!(size_of::<CacheEntry>() == 64);

bitflags::bitflags! {
    #[derive(Clone, Copy, Default)]
    pub(crate) struct Flags: u16 {
        /// From the copy's [`CopyTerms`].
        const WATCHED = 1;
        const LATE = 1 << 1;
        /// The copy has the row's own optimizer state, and not an estimate of it.
        const EXACT_STATE = 1 << 2;
        /// The copy has not been served since it was read.
        const NEW = 1 << 3;
        /// The next gradient is computed on the copy. Otherwise it is taken to have missed nothing.
        const SERVED = 1 << 4;
        /// A read of the row is on its way, and that read asks for the state.
        const REQUESTED = 1 << 5;
        const STATE_REQUESTED = 1 << 6;
        /// The buffer is queued to be pushed.
        const DUE = 1 << 7;
        /// The meter wants the row's next gradient.
        const PROBED = 1 << 8;
    }
}

/// What a row's copy is good for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum CopyState {
    /// Nothing.
    #[default]
    Missing,
    /// The feed has not announced the row since the copy was checked.
    Valid,
    /// It has. The copy may be served only while [`CacheEntry::checked_at`] is recent.
    Invalidated,
}

impl CacheEntry {
    #[inline]
    pub fn is(&self, flag: Flags) -> bool {
        self.flags.contains(flag)
    }

    #[inline]
    pub fn is_cached(&self) -> bool {
        self.uses > 0
    }

    #[inline]
    pub fn has_copy(&self) -> bool {
        self.copy != CopyState::Missing
    }

    /// Whether a step on the copy is the step that the shard would take.
    #[inline]
    pub fn has_exact_state(&self) -> bool {
        self.has_copy() && self.is(Flags::EXACT_STATE)
    }

    /// Whether the row has updates that its shard may lack.
    #[inline]
    pub fn has_pending(&self) -> bool {
        self.in_flight > 0 || self.buffered > 0
    }

    #[inline]
    pub fn terms(&self) -> CopyTerms {
        CopyTerms { hold: self.hold, watched: self.is(Flags::WATCHED), late: self.is(Flags::LATE) }
    }

    #[inline]
    pub fn set_terms(&mut self, terms: CopyTerms) {
        self.hold = terms.hold;
        self.flags.set(Flags::WATCHED, terms.watched);
        self.flags.set(Flags::LATE, terms.late);
    }

    /// How many of other caches' updates the copy lacks, if the shard's row is at `version`.
    #[inline]
    pub fn lag_behind(&self, version: Version) -> u64 {
        version.0.saturating_sub(self.version.0).saturating_sub(self.acknowledged.into())
    }

    /// Takes note that the copy now has all the updates of the shard's row at `version`.
    #[inline]
    pub fn rebase(&mut self, version: Version) {
        self.unserved = self.unserved.saturating_add(self.lag_behind(version).try_into().unwrap_or(u16::MAX));
        (self.version, self.acknowledged) = (version, 0);
    }

    #[inline]
    pub fn mark_served(&mut self) {
        self.unserved = 0;
        self.flags = self.flags.difference(Flags::NEW).union(Flags::SERVED);
    }

    /// The version that the row would have with all the updates that are in the copy.
    #[inline]
    pub fn version_of_copy(&self) -> Version {
        let own = u64::from(self.acknowledged) + u64::from(self.in_flight) + u64::from(self.buffered);
        Version(self.version.0.saturating_add(own))
    }

    /// Takes note that the next gradient was computed on the copy as it was at this [`Self::version_of_copy`].
    #[inline]
    pub fn mark_served_at(&mut self, version: Version) {
        self.unserved = self.version_of_copy().0.saturating_sub(version.0).try_into().unwrap_or(u16::MAX);
    }

    /// The version that the row's next push says that it read. All of this cache's own earlier pushes
    /// count as read, so a push that missed nobody else's update never joins a window.
    #[inline]
    pub fn version_read(&self) -> Version {
        if !self.is(Flags::SERVED) {
            return Version(u64::MAX);
        }
        let own = u64::from(self.acknowledged) + u64::from(self.in_flight);
        Version(self.version.0.saturating_add(own).saturating_sub(self.unserved.into()))
    }
}
