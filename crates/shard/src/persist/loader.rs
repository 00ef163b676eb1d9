//! Builds a shard from blocks: those of its own extents after a restart, or those of a peer's scan.
//!
//! Its own come newest first. A row's first copy is then its latest, so none has to be replaced after it has left memory.
//!
//! A copy need not wait for its last block to replay the log. A push to a row that has not arrived yet makes a
//! wrong row, but that row's block is still to come, already contains the push, and replaces it.
//!
//! While it loads, it keeps the ids of cold rows, to tell an older copy from another row with the same tag. What a
//! table keeps besides its rows, such as its counts and its clock, follows from the log alone, so a replay counts every
//! entry after the manifest's.

use std::collections::BTreeMap;

use bytes::Bytes;
use embank_rows::TableId;
use embank_store::{ExtentId, ExtentPlace, Manifest};
use embank_wire::{Catalog, LogIndex, Malformed, frame};

use crate::apply::entry::LogEntry;
use crate::config::{SaveConfig, ShardConfig};
use crate::persist::extents::{Extents, place_block};
use crate::persist::saver::Saver;
use crate::persist::scan::{Block, ScanHeader};
use crate::retention::removed::RemovedIds;
use crate::shard::Shard;
use crate::table::LoadedTombstones;
use crate::tier::fetching::FetchWait;

/// A shard whose rows are arriving. After an error it is of no further use.
pub struct Loader {
    shard: Shard,
    saver: Saver,
    tombstones: BTreeMap<TableId, LoadedTombstones>,
    is_memory_full: bool,
}

impl Loader {
    /// Starts from a manifest's header, or from the first block of a scan.
    pub fn new(shard: ShardConfig, config: SaveConfig, header: Bytes) -> Result<Self, Malformed> {
        let head = decode_header(&header)?;
        let saver = Saver::resume(config, Extents::default(), head.position, header);
        Ok(Self {
            shard: without_rows(shard, *head)?,
            saver,
            tombstones: BTreeMap::new(),
            is_memory_full: false,
        })
    }

    /// The catalog in such a `header`.
    pub fn catalog_in(header: &Bytes) -> Result<Catalog, Malformed> {
        Ok(decode_header(header)?.catalog)
    }

    /// The shard so far, for its size and its fetches.
    pub fn shard(&self) -> &Shard {
        &self.shard
    }

    /// The same with its saver, only to fetch and to spill rows.
    pub fn shard_and_saver(&mut self) -> (&mut Shard, &mut Saver) {
        (&mut self.shard, &mut self.saver)
    }

    /// Says whether the rows of further saved blocks should stay on disk.
    pub fn set_memory_full(&mut self, is_full: bool) {
        self.is_memory_full = is_full;
    }

    /// Takes the next block of the manifest's extents, newest first.
    pub fn add_saved(&mut self, place: ExtentPlace, encoded: &Bytes) -> Result<(), Malformed> {
        let (block, Shard { tables, tier, .. }) = (Block::decode(encoded)?, &mut self.shard);
        tier.is_loading = true;
        let saved = place_block(&tier.reads, place, &block, encoded);
        tier.reads.note_written(1);
        if let Block::Tombstones(id, tombstones) = &block {
            let loaded = self.tombstones.entry(*id).or_default();
            tier.loading_bytes -= loaded.memory_bytes();
            loaded.add(tombstones);
            tier.loading_bytes += loaded.memory_bytes();
        }
        // A table that the header lacks was dropped before it, or else the replay makes it anew.
        if let Block::Rows(id, rows) = &block
            && let Some(table) = tables.of_rows_mut(*id)
        {
            table.load_saved((rows, saved), self.tombstones.entry(*id).or_default(), self.is_memory_full)?;
        }
        self.saver.extents.record_older(place.extent(), &block, encoded.len())
    }

    /// As [`Shard::fetch`], for the rows that a block of a peer's scan may replace.
    pub fn fetch_copied(&self, encoded: &Bytes, wait: &mut FetchWait) -> bool {
        let Ok(Block::Rows(id, rows)) = Block::decode(encoded) else { return true };
        let Some(table) = self.shard.tables.of_rows(id) else { return true };
        let rows = rows.rows(table.spec.stored_words()).ok();
        self.shard.fetch(rows.map(|rows| (table.id, rows.map(|row| row.header.id))), wait)
    }

    /// Takes the next block of a peer's scan, once it is fetched for. Says in which extent the caller must save it.
    pub fn add_copied(&mut self, encoded: &Bytes) -> Result<ExtentId, Malformed> {
        let (block, place) = (Block::decode(encoded)?, self.saver.next_place(&self.shard));
        let Block::Rows(id, rows) = &block else { return Err(Malformed::Content("a scan has only rows")) };
        let saved = place_block(&self.shard.tier.reads, place, &block, encoded);
        self.shard.tables.of_rows_mut(*id).map_or(Ok(()), |table| table.load_copied(rows, saved))?;
        self.saver.extents.record(place, &block, encoded.len());
        Ok(place.extent())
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

    /// The manifest of all blocks so far, none of which has a row that is newer than `consistent_at`.
    pub fn manifest(&mut self, consistent_at: LogIndex) -> Manifest {
        self.saver.list_extents(consistent_at)
    }

    /// The shard, and the saver of its changes. The shard is exact once it has applied
    /// `consistent_at`.
    pub fn finish(mut self, consistent_at: LogIndex) -> Result<(Shard, Saver), Malformed> {
        if consistent_at < self.shard.applied {
            return Err(Malformed::Content("the scan ended before it began"));
        }
        (self.shard.tier.is_loading, self.shard.tier.loading_bytes) = (false, 0);
        // The extents may lack any row that was removed before then. The replay makes those tombstones anew.
        self.saver.freed_at = consistent_at;
        for id in self.tombstones.keys() {
            self.shard.tables.of_rows_mut(*id).into_iter().for_each(|table| table.end_loading());
        }
        Ok((Shard { consistent_at, ..self.shard }, self.saver))
    }
}

pub(super) fn decode_header(header: &Bytes) -> Result<Box<ScanHeader>, Malformed> {
    match frame::deserialize(header)? {
        Block::Header(head) => Ok(head),
        _ => Err(Malformed::Content("rows came before their header")),
    }
}

pub(super) fn without_rows(config: ShardConfig, head: ScanHeader) -> Result<Shard, Malformed> {
    if head.catalog.tables.iter().any(|table| table.spec.check().is_err()) {
        return Err(Malformed::Content("an impossible table"));
    }
    let mut shard = Shard::new(config);
    (shard.applied, shard.lineage, shard.trail) = (head.position, head.lineage, head.trail);
    shard.adopt(&head.catalog);
    (shard.writers, shard.overlaps, shard.timeline) = (head.writers, head.overlaps, head.timeline);
    (shard.job_rounds, shard.hot_lists) = (head.job_rounds, head.hot_lists);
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
