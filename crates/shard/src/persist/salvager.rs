//! Builds a shard from the sound blocks and records of one or more damaged copies. No server does, since nothing says which
//! rows a lost block had.
//!
//! The blocks of several copies are one fuzzy scan: each row's newest copy counts, and the replay starts at the earliest header.
//!
//! A log that ends before a manifest's `consistent_at` is *short*. A removal in its lost records may have let the extent with
//! a row's latest copy go, and the sound records then update an older copy or a new row. The row's
//! [early tombstone](super::saver) takes that out again. The replay of a table is *verified* only if the log has the table's
//! whole life, or the manifest shows that no such tombstone is missing and that the table was not dropped.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use embank_planted::planted;
use embank_rows::TableId;
use embank_store::Manifest;
use embank_wire::{LogIndex, Malformed, Mark};

use crate::apply::entry::LogEntry;
use crate::config::ShardConfig;
use crate::persist::loader::{decode_header, without_rows};
use crate::persist::scan::Block;
use crate::shard::Shard;
use crate::table::LoadedTombstones;

/// Takes all blocks, in any order, and then the log.
pub struct Salvager {
    replayed: Gathered,
    /// The rows of the `unverified` tables, to which no entry is applied.
    flushed: Gathered,
    unverified: BTreeSet<TableId>,
    dropped: BTreeSet<TableId>,
    /// The blocks of tables that a short log has yet to make. A whole log makes their rows too.
    waiting: Option<BTreeMap<TableId, Vec<Block>>>,
    /// What each copy's header says of the log up to its position.
    landmarks: Vec<(LogIndex, Summary)>,
}

/// What a [`Salvager`] has made.
pub struct SalvagedRows {
    /// All tables, with the log.
    pub replayed: Shard,
    /// The tables in which a row that a lost record removed may have a value there that it never had.
    pub unverified: Vec<TableId>,
    /// Those of them that a lost record is known to have dropped or replaced.
    pub dropped: Vec<TableId>,
    /// The unverified tables, without the log.
    pub flushed: Shard,
}

struct Gathered {
    shard: Shard,
    tombstones: BTreeMap<TableId, LoadedTombstones>,
}

/// The log's mark, and each table's count of updates.
type Summary = (Option<Mark>, Vec<(TableId, u64)>);

impl Salvager {
    /// Starts from each copy's manifest, if it has one. The sound log goes up to `log_end`.
    pub fn new(
        config: ShardConfig,
        manifests: &[Option<Manifest>],
        log_end: LogIndex,
    ) -> Result<Self, Malformed> {
        let header = |manifest: Option<&Manifest>| {
            decode_header(&manifest.map_or_else(|| Shard::new(config).header(), |it| it.header.clone()))
        };
        let manifests = manifests.iter().map(Option::as_ref);
        let earliest = manifests.clone().min_by_key(|it| it.map(|it| it.position)).flatten();
        let consistent_at = manifests.clone().flatten().map(|it| it.consistent_at).max().unwrap_or_default();
        let start = || {
            let shard = Shard { consistent_at, ..without_rows(config, *header(earliest)?)? };
            Ok::<_, Malformed>(Gathered { shard, tombstones: BTreeMap::new() })
        };
        let (replayed, mut unverified, mut landmarks) = (start()?, BTreeSet::new(), Vec::new());
        let mut dropped = BTreeSet::new();
        for manifest in manifests.flatten() {
            let head = header(Some(manifest))?;
            if log_end < manifest.consistent_at {
                let tables = || replayed.shard.tables.values().map(|it| it.rows_id);
                dropped.extend(tables().filter(|&id| head.removals.has_dropped(id, manifest.consistent_at)));
                unverified.extend(
                    tables().filter(|&id| !head.removals.has_none(id, log_end, manifest.consistent_at)),
                );
            }
            landmarks.push((head.position, summary(&without_rows(config, *head)?)));
        }
        let waiting = (log_end < consistent_at).then(BTreeMap::new);
        let salvager = Self { replayed, flushed: start()?, unverified, dropped, waiting, landmarks };
        salvager.check_landmarks().map(|()| salvager)
    }

    /// Takes a block of any copy's extents.
    pub fn add(&mut self, encoded: &Bytes) -> Result<(), Malformed> {
        let block = Block::decode(encoded)?;
        let (Block::Rows(id, _) | Block::Tombstones(id, _) | Block::EarlyTombstones(id, _)) = block else {
            return Ok(());
        };
        if self.unverified.contains(&id) {
            self.flushed.add(id, &block)?;
        }
        if self.replayed.shard.tables.of_rows(id).is_some() {
            self.replayed.add(id, &block)?;
        } else if let Some(waiting) = &mut self.waiting {
            waiting.entry(id).or_default().push(block);
        }
        Ok(())
    }

    /// The last entry replayed, or else the position of the earliest header.
    pub fn applied(&self) -> LogIndex {
        self.replayed.shard.applied
    }

    /// Replays the next entry.
    pub fn apply(&mut self, entry: &LogEntry) -> Result<(), Malformed> {
        let index = self.applied().next();
        let is_catalog = matches!(entry, LogEntry::Catalog(_) | LogEntry::CatalogChange(_));
        self.flushed.shard.apply(index, if is_catalog { entry } else { &LogEntry::Epoch });
        self.replayed.shard.apply(index, entry);
        if let Some(waiting) = self.waiting.as_mut().filter(|_| is_catalog) {
            let tables = &self.replayed.shard.tables;
            for (id, blocks) in Vec::from_iter(waiting.extract_if(.., |&id, _| tables.of_rows(id).is_some()))
            {
                blocks.into_iter().try_for_each(|block| self.replayed.add(id, &block))?;
            }
        }
        self.check_landmarks()
    }

    /// Ends the replay. Rows that were saved after a short log's end stay as they were saved.
    pub fn finish(self) -> Result<SalvagedRows, Malformed> {
        if self.landmarks.iter().any(|it| it.0 > self.applied()) {
            return Err(Malformed::Content(
                "one copy's log ends before the other's begins: salvage each alone",
            ));
        }
        let [replayed, flushed] = [self.replayed, self.flushed].map(|Gathered { mut shard, tombstones }| {
            let end = shard.applied;
            for (&id, known) in &tombstones {
                shard.tables.of_rows_mut(id).into_iter().for_each(|it| it.remove_void_after(known, end));
            }
            while !shard.is_consistent() {
                shard.apply(shard.applied.next(), &LogEntry::Epoch);
            }
            shard
        });
        let [unverified, dropped] = [self.unverified, self.dropped].map(|rows_ids| {
            replayed.tables.values().filter(|it| rows_ids.contains(&it.rows_id)).map(|it| it.id).collect()
        });
        Ok(SalvagedRows { replayed, unverified, dropped, flushed })
    }

    fn check_landmarks(&self) -> Result<(), Malformed> {
        let shard = &self.replayed.shard;
        match self.landmarks.iter().all(|(at, theirs)| *at != shard.applied || *theirs == summary(shard)) {
            true => Ok(()),
            false => Err(Malformed::Content("the copies are of different shards or histories")),
        }
    }
}

impl Gathered {
    fn add(&mut self, id: TableId, block: &Block) -> Result<(), Malformed> {
        let table = self.shard.tables.of_rows_mut(id).expect("only blocks of its tables are added");
        let known = self.tombstones.entry(id).or_default();
        match block {
            Block::Rows(_, rows) => table.keep_newest(rows, known)?,
            Block::Tombstones(_, tombstones) | Block::EarlyTombstones(_, tombstones) => {
                planted!(Bug::SalvageIgnoresTombstones, return Ok(()));
                known.add(tombstones);
                table.remove_void(tombstones);
            }
            Block::Header(_) => {}
        }
        Ok(())
    }
}

fn summary(shard: &Shard) -> Summary {
    let updates = shard.catalog.tables.iter().map(|it| (it.id, shard.tables[&it.id].push_stats.updates));
    (shard.lineage.mark_at(shard.applied), updates.collect())
}
