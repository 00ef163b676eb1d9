//! The fuzzy scan: a shard's state as blocks, taken at any pace while entries are applied, at no cost to them.
//!
//! The first block has everything but the rows, exactly as at the position P where the scan starts. Rows
//! follow as they are found, each naming the entry that last changed it. Whoever loads the blocks replays
//! the log from P, skipping a row wherever it has the entry already, as ARIES does with pages. Once the replay
//! reaches the position where the scan ended, the state is exact.

use std::collections::VecDeque;

use bytes::Bytes;
use embank_rows::TableId;
use embank_store::RowCursor;
use embank_wire::{Catalog, LogIndex, Malformed, frame};
use serde::{Deserialize, Serialize};

use crate::block::RowBlock;
use crate::config::ShardConfig;
use crate::shard::Shard;
use crate::table::PushStats;
use crate::writers::Writers;

/// Segments hold these, so new variants go at the end.
#[derive(Serialize, Deserialize)]
enum Block {
    Header(ScanHeader),
    Rows(TableId, RowBlock),
}

/// All replicated state but the rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScanHeader {
    position: LogIndex,
    catalog: Catalog,
    writers: Writers,
    push_stats: Vec<(TableId, PushStats)>,
}

/// How far a fuzzy scan has come.
pub struct Scan {
    head: Option<ScanHeader>,
    /// Rows made after the start are left to the replay.
    cursors: VecDeque<(TableId, RowCursor)>,
}

impl Scan {
    /// How many rows are still to come.
    pub fn rows_left(&self) -> u64 {
        self.cursors.iter().map(|(_, cursor)| cursor.rows_left()).sum()
    }
}

impl Shard {
    /// Starts a fuzzy scan at [`Self::applied`].
    pub fn scan(&self) -> Scan {
        assert!(self.is_consistent(), "only an exact state is scanned");
        let cursors = self.tables.iter().map(|(&id, table)| (id, table.rows.scan())).collect();
        Scan { head: Some(self.head()), cursors }
    }

    /// The next block of this shard's `scan`, of about `max_bytes`. When there is none, the scan has ended
    /// at [`Self::applied`].
    pub fn next_block(&self, scan: &mut Scan, max_bytes: usize) -> Option<Bytes> {
        if let Some(head) = scan.head.take() {
            return Some(Block::Header(head).encode(0));
        }
        loop {
            let (id, cursor) = scan.cursors.front_mut()?;
            // The replay drops a table that has gone, so its rows will not be missed.
            if let Some(table) = self.tables.get(id).filter(|_| !cursor.is_done()) {
                let rows = table.copy(cursor, max_bytes);
                let bytes = rows.bytes();
                return Some(Block::Rows(*id, rows).encode(bytes));
            }
            scan.cursors.pop_front();
        }
    }

    pub(crate) fn head(&self) -> ScanHeader {
        ScanHeader {
            position: self.applied,
            catalog: self.catalog.clone(),
            writers: self.writers.clone(),
            push_stats: self.tables.iter().map(|(&id, table)| (id, table.push_stats)).collect(),
        }
    }
}

impl Block {
    fn encode(&self, rows_bytes: usize) -> Bytes {
        let mut bytes = Vec::with_capacity(rows_bytes + 32);
        frame::serialize(self, &mut bytes);
        bytes.into()
    }
}

/// Builds a shard from the blocks of a scan, as they come from a disk or a peer.
pub struct Loader {
    shard: Shard,
    has_head: bool,
}

impl Loader {
    /// Ready for the first block.
    pub fn new(config: ShardConfig) -> Self {
        Self { shard: Shard::new(config), has_head: false }
    }

    /// Takes the scan's next block. After an error the loader is of no further use.
    pub fn add(&mut self, block: &[u8]) -> Result<(), Malformed> {
        match frame::deserialize(block)? {
            Block::Header(head) if !self.has_head => self.begin(head),
            Block::Header(_) => Err(Malformed::Content("a scan has one head")),
            Block::Rows(id, rows) => {
                let table =
                    self.shard.tables.get_mut(&id).ok_or(Malformed::Content("rows of no known table"))?;
                table.load(&rows, None)
            }
        }
    }

    /// The memory that the rows so far take.
    pub fn memory_bytes(&self) -> u64 {
        self.shard.memory_bytes()
    }

    /// The shard at the position where the scan started. It is exact once it has applied `consistent_at`, the
    /// position where the scan ended.
    pub fn finish(self, consistent_at: LogIndex) -> Result<Shard, Malformed> {
        if !self.has_head || consistent_at < self.shard.applied {
            return Err(Malformed::Content("the scan is incomplete"));
        }
        Ok(Shard { consistent_at, ..self.shard })
    }

    fn begin(&mut self, head: ScanHeader) -> Result<(), Malformed> {
        if head.catalog.tables.iter().any(|table| table.spec.check().is_err()) {
            return Err(Malformed::Content("an impossible table"));
        }
        self.has_head = true;
        self.shard.applied = head.position;
        self.shard.adopt(&head.catalog);
        self.shard.writers = head.writers;
        for (id, push_stats) in head.push_stats {
            self.shard
                .tables
                .get_mut(&id)
                .ok_or(Malformed::Content("push statistics of no known table"))?
                .push_stats = push_stats;
        }
        Ok(())
    }
}
