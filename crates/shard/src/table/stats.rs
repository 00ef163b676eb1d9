//! A table's counts, clocks and fences. Headers hold them in this form, so new fields go at the end.

use embank_rows::Version;
use embank_wire::transfer::{Origin, RoundHistory};
use embank_wire::{Author, LogIndex, RetentionCounts, Retired, TrainingRuns};
use serde::{Deserialize, Serialize};

use crate::read::clocks::OwnRises;
use crate::retention::ages::Rewinds;
use crate::retention::cutoffs::LoggedCutoff;
use crate::retention::forgetting::Recency;
use crate::retention::odometer::Odometer;
use crate::retention::pauses::Pauses;
use crate::writers::authors::LastWrites;
use crate::writers::generations::Generations;

/// What the log has brought a table, apart from its rows.
///
/// All of it follows from the log alone and never from a row, since a replay may find rows missing or ahead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PushStats {
    /// How many updates have been applied, or counted as not admitted.
    pub updates: u64,
    /// It rises at least as fast as any row's version. See [`embank_wire::TableNews::outside_clock`].
    pub clock: u64,
    /// Only in a header. In memory, tables [share](crate::apply::histories) theirs.
    pub history: Option<Box<RoundHistory>>,
    /// No row has had a higher version.
    pub version_bound: Version,
    /// The version of every id that has no row: above any row that has been removed.
    pub first_version: Version,
    /// The latest entry that removed rows.
    pub removed_at: LogIndex,
    pub retention: RetentionCounts,
    /// See [`crate::retention::ages::Ages::offset_ms`].
    pub time_offset_ms: i64,
    /// See [`crate::retention::ages::Ages::loaded_at`].
    pub loaded_at: LogIndex,
    retired_ttl_shortened_ms: Retired,
    retired_holds: Retired,
    /// How many of the `updates` have set a row's values. In an unfinished import, 1 if an id has come with two rows.
    pub overwrites: u64,
    /// The shard's time when the table last went from no `max_rows` to one while it was in use, or got short leases.
    pub limited_ms: Option<u64>,
    retired_fenced_at: Retired,
    retired_shut_out_before: Retired,
    retired_expiries: Retired,
    pub generations: Generations,
    /// A row that has not changed since this entry has its optimizer's first state, whatever is stored.
    pub state_reset_at: LogIndex,
    pub last_writes: LastWrites,
    /// See [`Self::moment`].
    pub moment_offset: u64,
    pub cutoff: LoggedCutoff,
    /// The sum of all [`embank_wire::Run::new_steps`].
    pub plain_steps: u64,
    pub origin: Origin,
    pub own_rises: OwnRises,
    /// The entry in which the table inherited its rows, or 0.
    pub closed_at: LogIndex,
    pub rewinds: Rewinds,
    pub pauses: Pauses,
    /// A row or candidate that has not changed since this entry has never occurred, whatever is stored.
    pub usage_reset_at: LogIndex,
    /// Only while it is loading: the restore or the import has said that this shard has all of its rows.
    pub is_filled: bool,
    pub odometer: Odometer,
    /// The position of its latest eviction.
    pub eviction_cutoff: LogIndex,
    pub runs: TrainingRuns,
    /// In a table of candidates: those before this count as never seen.
    pub forgotten_before: Recency,
    /// The latest entry that gave it bounds under which no row gets a lease, in place of others.
    pub leased_until: LogIndex,
    /// The latest entry that all its hosts have to hear of, even its author's. It may be too late.
    #[serde(skip)]
    pub news_at: LogIndex,
    /// The latest entry with gradients for it since this replica loaded its rows. Only a primary's ticks go by it.
    #[serde(skip)]
    pub trained_at: LogIndex,
}

impl PushStats {
    /// The counts of a new table that inherits the rows in the entry `index`.
    pub fn for_heir(self, was_loading: bool, index: LogIndex) -> Self {
        let Self { version_bound, removed_at, state_reset_at, time_offset_ms, origin, .. } = self;
        let was_never_open = was_loading && !self.rewinds.is_pending();
        Self {
            version_bound,
            removed_at,
            state_reset_at,
            time_offset_ms,
            origin,
            loaded_at: if was_never_open { index } else { self.loaded_at },
            closed_at: index,
            rewinds: self.rewinds.begin(time_offset_ms),
            pauses: self.pauses,
            usage_reset_at: self.usage_reset_at,
            ..Self::default()
        }
    }

    #[inline]
    pub fn raise_version_bound(&mut self, steps: u64) {
        self.version_bound.0 = self.version_bound.0.saturating_add(steps);
    }

    /// Raises the clock in the entry `index`. That is news to all but the author whose `own` rise it is.
    #[inline]
    pub fn raise_clock(&mut self, rise: u64, own: Option<Author>, index: LogIndex) {
        self.clock += rise;
        match own {
            Some(author) if rise > 0 => self.own_rises.add(author, rise),
            Some(_) => {}
            None => self.news_at = index,
        }
    }
}
