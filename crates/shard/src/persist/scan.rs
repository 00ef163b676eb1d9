//! The fuzzy scan: a shard's state as blocks, taken at any pace while entries are applied, at no cost to them.
//!
//! The first block has everything but the rows, exactly as at the position P where the scan starts. Rows
//! follow as they are found, each naming the entry that last changed it. Whoever loads the blocks replays
//! the log from P, skipping a row wherever it has the entry already, as ARIES does with pages. Once the replay
//! reaches the position where the scan ended, the state is exact.

use std::collections::VecDeque;

use bytes::Bytes;
use embank_rows::TableId;
use embank_store::{Place, RowCursor, Selection};
use embank_wire::{Catalog, Lineage, LogIndex, Malformed, frame};
use serde::{Deserialize, Serialize};

use crate::apply::overlaps::Overlaps;
use crate::persist::block::RowBlock;
use crate::read::clocks::JobRounds;
use crate::retention::ages::Timeline;
use crate::shard::Shard;
use crate::table::{PushStats, ShardTable, Tombstone};
use crate::windows::hot_lists::HotLists;
use crate::writers::Writers;
use crate::writers::trail::Trail;

/// Extents hold these, so new variants go at the end. They and walks name a table by its [`ShardTable::rows_id`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Block {
    Header(Box<ScanHeader>),
    Rows(TableId, RowBlock),
    Tombstones(TableId, Vec<Tombstone>),
    /// Copies of tombstones that no flush has come to yet. Only a salvage reads them, since a restart has them in its log.
    EarlyTombstones(TableId, Vec<Tombstone>),
}

/// All replicated state but the rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScanHeader {
    pub position: LogIndex,
    pub catalog: Catalog,
    pub writers: Writers,
    pub push_stats: Vec<(TableId, PushStats)>,
    pub overlaps: Overlaps,
    pub timeline: Timeline,
    pub lineage: Lineage,
    pub trail: Trail,
    pub job_rounds: JobRounds,
    /// Only in a manifest.
    pub removals: LatestRemovals,
    pub hot_lists: HotLists,
}

/// The removals of which a manifest's extents do not tell, as of its `consistent_at`. Only a [salvage](super::salvager) needs it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LatestRemovals {
    /// It is 0 in an earlier release's manifest, and in the first one of a new copy. Nothing is known then.
    as_of: LogIndex,
    /// Each table that still exists, and the latest entry whose removals may have cost saved rows but left no tombstones.
    tables: Vec<(TableId, LogIndex)>,
}

impl LatestRemovals {
    /// Removals up to `counted_through` may have cost saved rows. The tombstones of those up to `lost_through` are not to be
    /// relied on.
    pub fn of(shard: &Shard, counted_through: LogIndex, lost_through: LogIndex) -> Self {
        let latest = |table: &ShardTable| {
            let PushStats { closed_at, removed_at, .. } = table.push_stats;
            // Release 0.3's restores date their removals back to the table's closing.
            if closed_at > LogIndex(0) && removed_at == closed_at {
                return shard.applied;
            }
            table.latest_removal_without_tombstone(counted_through).max(lost_through.min(removed_at))
        };
        Self {
            as_of: shard.applied,
            tables: shard.tables.values().map(|it| (it.rows_id, latest(it))).collect(),
        }
    }

    /// Whether it proves that the extents tell of all that a table has lost `after` one entry and `until` another.
    pub fn has_none(&self, rows_id: TableId, after: LogIndex, until: LogIndex) -> bool {
        until <= self.as_of
            && self.tables.iter().any(|&(id, removed_at)| id == rows_id && removed_at <= after)
    }

    /// Whether it proves that a table of the manifest's header had been dropped by entry `until`.
    pub fn has_dropped(&self, rows_id: TableId, until: LogIndex) -> bool {
        until <= self.as_of && self.tables.iter().all(|&(id, _)| id != rows_id)
    }
}

/// How far a fuzzy scan has come.
pub struct Scan {
    header: Option<Bytes>,
    walk: Walk,
}

impl Scan {
    /// At most how many rows are still to come.
    pub fn rows_left(&self) -> u64 {
        self.walk.rows_left()
    }

    /// Whether it has no rows to give until the disk has answered.
    pub fn is_waiting(&self) -> bool {
        self.walk.is_waiting()
    }
}

impl Shard {
    /// Starts a fuzzy scan at [`Self::applied`].
    pub fn scan(&self) -> Scan {
        Scan { header: Some(self.header()), walk: Walk::new(self, Selection::All, |_| true) }
    }

    /// The next block of this shard's `scan`, of about `max_bytes`. When there is none, the scan has ended
    /// at [`Self::applied`].
    pub fn next_block(&self, scan: &mut Scan, max_bytes: usize) -> Option<Bytes> {
        scan.header.take().or_else(|| {
            let (table, rows) = scan.walk.next_rows(self, max_bytes, |_| {})?;
            Some(Block::Rows(table, rows).encode())
        })
    }

    /// The block with all replicated state but the rows.
    pub(crate) fn header(&self) -> Bytes {
        self.header_with(self.trail.clone())
    }

    /// Replicas of one log may know more or less of its `trail`.
    pub(crate) fn header_with(&self, trail: Trail) -> Bytes {
        let with_history = |table: &ShardTable| {
            let history = self.histories.get(table.id).filter(|&it| *it != Default::default());
            let mut stats = table.push_stats.clone();
            stats.history = history.cloned().map(Box::new);
            (table.id, stats)
        };
        let header = ScanHeader {
            position: self.applied,
            catalog: self.catalog.clone(),
            writers: self.writers.clone(),
            overlaps: self.overlaps.clone(),
            push_stats: self.tables.values().map(with_history).collect(),
            timeline: self.timeline.clone(),
            lineage: self.lineage.clone(),
            trail,
            job_rounds: self.job_rounds.clone(),
            removals: LatestRemovals::default(),
            hot_lists: self.hot_lists.clone(),
        };
        Block::Header(header.into()).encode()
    }
}

/// A walk over some of a shard's rows. Those that are made after its start are left to the replay.
pub(crate) struct Walk {
    cursors: VecDeque<(TableId, RowCursor)>,
}

impl Walk {
    /// A walk over the `selection` of rows in each table that `is_wanted`.
    pub fn new(shard: &Shard, selection: Selection, is_wanted: impl Fn(&ShardTable) -> bool) -> Self {
        assert!(shard.is_consistent(), "only an exact state is scanned");
        let tables = shard.tables.values().filter(|table| is_wanted(table));
        Self { cursors: tables.map(|table| (table.rows_id, table.begin_walk(selection.clone()))).collect() }
    }

    pub fn is_waiting(&self) -> bool {
        self.cursors.front().is_some_and(|(_, cursor)| cursor.is_waiting())
    }

    /// At most how many rows it has still to look at.
    pub fn rows_left(&self) -> u64 {
        self.cursors.iter().map(|(_, cursor)| cursor.rows_left()).sum()
    }

    /// At most how many bytes of rows it has still to take, given how many rows `at_most` it takes of a table.
    pub fn bytes_left(&self, shard: &Shard, at_most: impl Fn(&ShardTable) -> u32) -> u64 {
        let tables =
            self.cursors.iter().filter_map(|(id, cursor)| Some((shard.tables.of_rows(*id)?, cursor)));
        tables.map(|(it, cursor)| cursor.rows_left().min(at_most(it).into()) * it.row_bytes()).sum()
    }

    /// The next rows, perhaps none yet.
    pub fn next_rows(
        &mut self,
        shard: &Shard,
        max_bytes: usize,
        on_row: impl FnMut(Place),
    ) -> Option<(TableId, RowBlock)> {
        loop {
            let (id, cursor) = self.cursors.front_mut()?;
            // The replay drops a table that has gone, so its rows will not be missed.
            if let Some(table) = shard.tables.of_rows(*id).filter(|_| !cursor.is_done()) {
                return Some((*id, table.copy(cursor, max_bytes, on_row)));
            }
            self.cursors.pop_front();
        }
    }
}

impl Block {
    /// Decodes a block that follows the header. Its rows are a view of the `encoded` bytes.
    pub fn decode(encoded: &Bytes) -> Result<Self, Malformed> {
        match frame::deserialize_shared(encoded)? {
            Self::Header(_) => Err(Malformed::Content("a scan has one header")),
            block => Ok(block),
        }
    }

    /// The latest entry that one of its tombstones names, or 0.
    pub fn latest_removal(&self) -> LogIndex {
        let (Self::Tombstones(_, all) | Self::EarlyTombstones(_, all)) = self else { return LogIndex(0) };
        all.iter().map(|it| it.removed_at).max().unwrap_or_default()
    }

    pub fn rows_bytes(&self) -> usize {
        if let Self::Rows(_, rows) = self { rows.bytes() } else { 0 }
    }

    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.rows_bytes() + 32);
        frame::serialize(self, &mut bytes);
        bytes.into()
    }
}
