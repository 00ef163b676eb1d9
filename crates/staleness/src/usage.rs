//! What a shard remembers of how one row is used. Its budget follows from this and its version.

use embank_rows::Version;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::tuning::Tuning;

/// Eight bytes of a row's header. All zero is a row that every cache may share and the feed does not watch.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
pub struct RowUsage {
    /// How often the row has lately occurred in a batch that had it.
    occurrences: f32,
    /// 0 if the feed does not watch the row. Otherwise one more than its updates since it was last announced.
    since_mark: u16,
    /// A hash of the writer that pushed it last.
    last_writer: u8,
    /// How often, out of 255, a push has lately come from the same writer as the one before.
    same_writer: u8,
}

impl RowUsage {
    /// Takes note of a push of so many `updates`, from so many `samples`, that took the row to `version`.
    #[inline]
    pub fn record_push(
        &mut self,
        tuning: &Tuning,
        writer_hash: u8,
        updates: u32,
        samples: u32,
        version: Version,
    ) {
        let memory = version.0.min(tuning.occurrence_memory.into()).max(updates.into()) as f32;
        self.occurrences =
            self.occurrences() + (samples as f32 - self.occurrences() * updates as f32) / memory;
        if version.0 > u64::from(updates) {
            let is_same = writer_hash == self.last_writer;
            let towards = |distance: u8| (u32::from(distance).div_ceil(tuning.sharing_memory.max(1))) as u8;
            self.same_writer = match is_same {
                true => self.same_writer + towards(u8::MAX - self.same_writer),
                false => self.same_writer - towards(self.same_writer),
            };
        }
        self.last_writer = writer_hash;
    }

    /// Whether the last push came from this writer, or from the one in 256 others that has the same hash.
    #[inline]
    pub fn was_last_pushed_by(self, writer_hash: u8) -> bool {
        self.last_writer == writer_hash
    }

    /// The usage of a row that is loaded from elsewhere. No copy of it exists, and its writers are unknown.
    #[must_use]
    pub fn restored(self) -> Self {
        Self { occurrences: self.occurrences(), ..Self::default() }
    }

    /// At least 1, and finite even if it was loaded from a damaged file.
    #[inline]
    #[allow(clippy::manual_clamp, reason = "clamp keeps a NaN")]
    pub(crate) fn occurrences(self) -> f32 {
        { self.occurrences }.max(1.0).min(u32::MAX as f32)
    }

    /// The share of the other caches that are taken to use the row too.
    #[inline]
    pub(crate) fn sharing(self) -> f32 {
        f32::from(u8::MAX - self.same_writer) / f32::from(u8::MAX)
    }

    /// The updates since the row was last announced, if the feed watches it.
    #[inline]
    pub(crate) fn since_mark(self) -> Option<u32> {
        u32::from(self.since_mark).checked_sub(1)
    }

    #[inline]
    pub(crate) fn set_since_mark(&mut self, updates: Option<u16>) {
        self.since_mark = updates.map_or(0, |updates| updates + 1);
    }
}
