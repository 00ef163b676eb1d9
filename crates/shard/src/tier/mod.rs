//! Leaves rows in their extents when memory is full. Such rows are *cold*.
//!
//! Which rows are cold changes no result, so each replica decides that for itself (`hand.rs`). The one rule for everyone else is:
//! **fetch, then run.** Whoever is about to look rows up by id first has them made resident (`fetching.rs`), and tries again later
//! if they are not. The work itself never waits for the disk.
//!
//! The candidates of a `min_count` stay in memory, and so does a table with over 500 million rows on one shard.

pub(crate) mod fetching;
pub(crate) mod hand;
pub(crate) mod mending;

use std::cell::RefCell;

use embank_rows::{RowId, TableId, Version};
use embank_store::{ExtentId, ExtentReads};

use self::fetching::Fetches;
use self::hand::Hand;
use crate::config::ShardConfig;
use crate::shard::Shard;
use crate::tables::Footprint;

pub(crate) struct Tier {
    pub reads: ExtentReads,
    fetches: RefCell<Fetches>,
    hand: Hand,
    /// Extents are being loaded, for which tables keep the ids of their cold rows.
    pub is_loading: bool,
    /// What the tombstones take meanwhile.
    pub loading_bytes: u64,
    /// Extents whose unreadable rows have been mended or have gone with their tables, so that they can be written anew.
    pub repairable: Vec<ExtentId>,
}

impl Tier {
    pub fn new(config: &ShardConfig) -> Self {
        let reads = ExtentReads::new(config.is_inspected);
        Self {
            reads,
            fetches: RefCell::default(),
            hand: Hand::default(),
            is_loading: false,
            loading_bytes: 0,
            repairable: Vec::new(),
        }
    }
}

impl Shard {
    /// How many rows are only on disk.
    #[inline]
    pub fn cold_rows(&self) -> u64 {
        self.tables.footprint().cold_rows
    }

    /// The part of [`Self::rows_bytes`] that is in memory.
    pub fn resident_rows_bytes(&self) -> u64 {
        let Footprint { rows_bytes, cold_bytes, .. } = self.tables.footprint();
        rows_bytes - cold_bytes
    }

    /// The part of [`Self::memory_bytes`] that waits for new rows.
    pub fn free_slots_bytes(&self) -> u64 {
        self.tables.footprint().free_bytes
    }

    /// The size of the rows that may still become cold, if at least this `share` of all has to stay in memory.
    pub fn spillable_bytes(&self, share: f64) -> u64 {
        let Footprint { cold_rows, movable_bytes, .. } = self.tables.footprint();
        // A restart takes that much of the rows' memory for ids.
        let ids_bytes = if self.tier.is_loading { 0 } else { cold_rows * size_of::<RowId>() as u64 };
        movable_bytes.saturating_sub(ids_bytes.max(self.least_resident_bytes(share)))
    }

    /// The size of the cold rows that have to return, for this `share` of all to be in memory.
    pub fn overspilled_bytes(&self, share: f64) -> u64 {
        self.least_resident_bytes(share).saturating_sub(self.tables.footprint().movable_bytes)
    }

    /// A restore's rows and those that they replace count once, since only one of the two will stay.
    fn least_resident_bytes(&self, share: f64) -> u64 {
        let Footprint { cold_bytes, movable_bytes, twin_bytes, replaced_bytes, .. } = self.tables.footprint();
        ((movable_bytes + cold_bytes).saturating_sub(twin_bytes.min(replaced_bytes)) as f64 * share) as u64
    }

    /// What it wants read from its extents, and what it must be told of them.
    pub fn extent_reads(&self) -> &ExtentReads {
        &self.tier.reads
    }

    /// The version and the floats of `id`, whether it has a row or not. It moves no row, and is for tests and simulations.
    pub fn inspect_row(&self, table: TableId, id: RowId) -> Option<(Version, Vec<f32>)> {
        Some(self.table(table).ok()?.inspect(id, &self.tier.reads))
    }
}
