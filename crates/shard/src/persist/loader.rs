//! Builds a shard from blocks: those of its own extents after a restart, or those of a peer's scan.
//!
//! A copy need not wait for its last block to replay the log. A push to a row that has not arrived yet makes a
//! wrong row, but that row's block is still to come, already contains the push, and replaces it.

use bytes::Bytes;
use embank_store::{ExtentId, Manifest};
use embank_wire::{Catalog, LogIndex, Malformed, frame};

use crate::apply::entry::LogEntry;
use crate::config::{SaveConfig, ShardConfig};
use crate::persist::extents::Extents;
use crate::persist::saver::Saver;
use crate::persist::scan::{Block, ScanHeader};
use crate::retention::removed::RemovedIds;
use crate::shard::Shard;

/// A shard whose rows are arriving. After an error it is of no further use.
pub struct Loader {
    shard: Shard,
    /// Where replay starts, and the header of that position.
    position: LogIndex,
    header: Bytes,
    config: SaveConfig,
    extents: Extents,
}

impl Loader {
    /// Starts from a manifest's header, or from the first block of a scan.
    pub fn new(shard: ShardConfig, config: SaveConfig, header: Bytes) -> Result<Self, Malformed> {
        let head = decode_header(&header)?;
        let position = head.position;
        Ok(Self { shard: without_rows(shard, *head)?, position, header, config, extents: Extents::default() })
    }

    /// The catalog in such a `header`.
    pub fn catalog_in(header: &Bytes) -> Result<Catalog, Malformed> {
        Ok(decode_header(header)?.catalog)
    }

    /// Takes the next block of the manifest's extents.
    pub fn add_saved(&mut self, extent: ExtentId, block: &Bytes) -> Result<(), Malformed> {
        let decoded = frame::deserialize_shared(block)?;
        // A table that the header lacks was dropped before it, or else the replay makes it anew.
        match &decoded {
            Block::Header(_) => return Err(Malformed::Content("a scan has one header")),
            Block::Rows(id, rows) => {
                self.shard.tables.of_rows_mut(*id).map_or(Ok(()), |table| table.load_saved(rows, extent))?
            }
            Block::Tombstones(id, tombstones) => {
                self.shard.tables.id_of_rows(*id).inspect(|&id| self.shard.tables.note_removal(id));
                self.shard
                    .tables
                    .of_rows_mut(*id)
                    .into_iter()
                    .for_each(|table| table.load_tombstones(tombstones))
            }
        }
        self.extents.record(extent, &decoded, block.len())
    }

    /// Takes the next block of a peer's scan, and says in which extent the caller must save it.
    pub fn add_copied(&mut self, block: &Bytes) -> Result<ExtentId, Malformed> {
        let full_bytes = self.config.extent_bytes(self.shard.rows_bytes());
        let extent = self.extents.newest_below(full_bytes).unwrap_or_else(|| self.extents.unused_id());
        self.add_saved(extent, block).map(|()| extent)
    }

    /// Replays the next entry. No block that is still to come may have been taken before it.
    pub fn apply(&mut self, index: LogIndex, entry: &LogEntry) {
        self.shard.consistent_at = index;
        self.shard.apply(index, entry);
    }

    /// As [`Self::apply`], in the way of [`Shard::apply_logged`].
    pub fn apply_logged(&mut self, index: LogIndex, entry: &LogEntry, payload: &[u8]) {
        self.shard.trail.add(index, entry, payload, self.shard.config.checksums);
        self.apply(index, entry);
    }

    /// The last entry replayed, or else the header's position.
    pub fn applied(&self) -> LogIndex {
        self.shard.applied
    }

    /// The memory that the rows so far take.
    pub fn memory_bytes(&self) -> u64 {
        self.shard.memory_bytes()
    }

    /// The manifest of all blocks so far, none of which has a row that is newer than `consistent_at`.
    pub fn manifest(&self, consistent_at: LogIndex) -> Manifest {
        let (position, header) = (self.position, self.header.clone());
        Manifest { position, consistent_at, header, extents: self.extents.ids() }
    }

    /// The shard, and the saver of its changes. The shard is exact once it has applied
    /// `consistent_at`.
    pub fn finish(self, consistent_at: LogIndex) -> Result<(Shard, Saver), Malformed> {
        if consistent_at < self.shard.applied {
            return Err(Malformed::Content("the scan ended before it began"));
        }
        let saver = Saver::resume(self.config, self.extents, self.position, self.header);
        Ok((Shard { consistent_at, ..self.shard }, saver))
    }
}

fn decode_header(header: &Bytes) -> Result<Box<ScanHeader>, Malformed> {
    match frame::deserialize(header)? {
        Block::Header(head) => Ok(head),
        _ => Err(Malformed::Content("rows came before their header")),
    }
}

fn without_rows(config: ShardConfig, head: ScanHeader) -> Result<Shard, Malformed> {
    if head.catalog.tables.iter().any(|table| table.spec.check().is_err()) {
        return Err(Malformed::Content("an impossible table"));
    }
    let mut shard = Shard::new(config);
    (shard.applied, shard.lineage, shard.trail) = (head.position, head.lineage, head.trail);
    shard.adopt(&head.catalog);
    (shard.writers, shard.overlaps, shard.timeline) = (head.writers, head.overlaps, head.timeline);
    shard.job_rounds = head.job_rounds;
    shard.news.note(head.position);
    for (id, mut push_stats) in head.push_stats {
        let saved = push_stats.history.take().unwrap_or_default();
        shard.histories.change(id, |history| *history = *saved);
        push_stats.news_at = head.position;
        if id.is_candidates() {
            shard.add_candidates(id.owner());
        }
        let table =
            shard.tables.get_mut(&id).ok_or(Malformed::Content("push statistics of no known table"))?;
        (table.removed, table.push_stats) = (RemovedIds::starting_after(push_stats.removed_at), push_stats);
    }
    shard.histories.join_equal();
    shard.renew_overview();
    Ok(shard)
}
