//! Takes a checkpoint: a row file from every shard, and then the manifest.

use std::time::{SystemTime, UNIX_EPOCH};

use embank_checkpoint::manifest::{self, Checkpoint, ROWS, SavedShard, SavedTable};
use embank_checkpoint::row_file::{self, OnProgress};
use embank_checkpoint::{Location, WriteLock};
use embank_rows::ShardId;
use embank_wire::transfer::{Pace, SnapshotInfo, TableStats, TimeLags, TransferReply, TransferRequest};
use embank_wire::{Catalog, LogIndex, TableInfo};

use crate::Result;
use crate::transfers::{MAX_DIRECT_SHARDS, MAX_RELAYED_SHARDS, Transfers, total, unexpected};

/// A shard starts afresh after this many files, however small they are.
const MAX_FILES: usize = 32;
/// Shards' own histories of rounds are kept for so many pairs of a shard and a table, which is up to half a manifest.
const MAX_OWN_HISTORIES: usize = 1 << 19;

/// How to take a checkpoint.
#[derive(Clone, Copy, Debug, Default)]
pub struct SaveOptions {
    /// Write every row, and share no file with an earlier checkpoint.
    pub full: bool,
    /// Pass the rows through the caller even if the servers could write them.
    pub relay: bool,
}

impl Transfers {
    /// Saves every table to `location` while training goes on.
    ///
    /// Each shard's rows are those of one log position, at or after all that it had acknowledged when this
    /// call began. If the location's latest checkpoint is of this cluster and history, only changed rows are written.
    pub fn checkpoint(&self, location: &Location, options: SaveOptions) -> Result<Checkpoint> {
        let is_direct = !options.relay && self.is_direct(location)?;
        location
            .with_write_lock(self.pool.interrupted, |lock| self.save(location, lock, is_direct, options.full))
    }

    fn save(
        &self,
        location: &Location,
        lock: &WriteLock<'_>,
        is_direct: bool,
        full: bool,
    ) -> Result<Checkpoint> {
        let created = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let mut catalog = self.catalog()?;
        catalog.tables.retain(|table| !table.loading);
        let base = self.find_base(location, &catalog)?.filter(|_| !full);
        let prefix = format!("{ROWS}/{created}-{:08x}-", embank_link::random::<u32>());
        let save = Save { transfers: self, location, catalog, base, prefix, is_direct };

        let written = save.write_rows(created);
        // A lost lock comes first, since it explains any file that has gone missing.
        let written = lock.renew().and(written);
        // Files of attempts that failed are of no use. Any that cannot be removed now go in a later prune.
        for file in
            location.list(ROWS).unwrap_or_default().iter().filter(|file| file.name.starts_with(&save.prefix))
        {
            if !written.as_ref().is_ok_and(|checkpoint| checkpoint.files().any(|used| used.name == file.name))
            {
                let _ = location.remove(&file.name);
            }
        }
        let mut checkpoint = written?;
        checkpoint.publish(location).map(|()| checkpoint)
    }

    /// The latest checkpoint, if it is sound and its log positions mean the same in this cluster.
    fn find_base(&self, location: &Location, catalog: &Catalog) -> Result<Option<Checkpoint>> {
        let latest = manifest::ids(location)?.last().and_then(|&id| Checkpoint::read(location, id).ok());
        let has_same_candidates = |saved: &SavedTable| {
            catalog
                .table(saved.id)
                .is_none_or(|it| it.retention.has_admission() == saved.retention.has_admission())
        };
        Ok(latest.filter(|base| {
            (base.cluster, base.history, base.shards.len())
                == (self.id, catalog.history, self.shards as usize)
                && base.tables.iter().all(has_same_candidates)
                && base.shards.iter().all(|shard| shard.lags_ms.is_some())
                && base.check_present(location).is_ok()
        }))
    }
}

struct Save<'a> {
    transfers: &'a Transfers,
    location: &'a Location,
    catalog: Catalog,
    base: Option<Checkpoint>,
    /// How the names of this checkpoint's own files start.
    prefix: String,
    is_direct: bool,
}

impl Save<'_> {
    fn write_rows(&self, created: u64) -> Result<Checkpoint> {
        let threads = if self.is_direct { MAX_DIRECT_SHARDS } else { MAX_RELAYED_SHARDS };
        let saved = self.transfers.for_each_shard("checkpoint", threads, |shard, on_progress| {
            self.write_shard(shard, on_progress)
        })?;
        let (mut shards, snapshots): (Vec<SavedShard>, Vec<SnapshotInfo>) = saved.into_iter().unzip();
        let tables = self.catalog.tables.iter().enumerate().map(|(i, table)| {
            let TableStats { rows, versions, updates, retention: retention_counts, .. } =
                total(snapshots.iter().map(|snapshot_info| &snapshot_info.tables[i]));
            let TableInfo { id, name, spec, staleness, retention, .. } = table.clone();
            let histories = snapshots.iter().map(|snapshot_info| &snapshot_info.histories[i]);
            let round_history = histories.max_by_key(|it| it.rounds).cloned().unwrap_or_default();
            let time_ms = snapshots.iter().filter_map(|it| it.times_ms.get(i).copied()).max().unwrap_or(0);
            SavedTable {
                id,
                name,
                spec,
                staleness,
                rows,
                versions,
                updates,
                round_history,
                retention,
                retention_counts,
                time_ms,
            }
        });
        let tables = Vec::from_iter(tables);
        for (shard, SnapshotInfo { times_ms, histories, .. }) in shards.iter_mut().zip(&snapshots) {
            let lags_ms = tables.iter().zip(times_ms).map(|(table, own)| (table.id, table.time_ms - own));
            shard.lags_ms = Some(TimeLags::new(lags_ms.collect()));
            let histories = tables.iter().zip(histories).take(MAX_OWN_HISTORIES / snapshots.len());
            histories.for_each(|(table, own)| shard.set_round_history(table, own));
        }
        let checkpoint = Checkpoint {
            id: 0,
            created,
            cluster: self.transfers.id,
            history: self.catalog.history,
            bytes_written: shards.iter().filter_map(|shard| shard.files.last()).map(|file| file.bytes).sum(),
            tables,
            shards,
        };
        checkpoint.check_present(self.location).map_err(|error| match self.is_direct {
            true => error.reword_file_error(|why| {
                format!("{why}: do the servers and this machine share that location?")
            }),
            false => error,
        })?;
        Ok(checkpoint)
    }

    fn write_shard(&self, shard: ShardId, on_progress: OnProgress<'_>) -> Result<(SavedShard, SnapshotInfo)> {
        let base = self.base.as_ref().map(|base| (base, &base.shards[shard.0 as usize]));
        let base = base.filter(|(_, saved)| is_worth_adding_to(saved));
        let since = |table: &TableInfo| match base {
            Some((base, saved)) if base.tables.iter().any(|saved| saved.id == table.id) => saved.position,
            _ => LogIndex(0),
        };
        let mut tables: Vec<_> = self.catalog.tables.iter().map(|table| (table.id, since(table))).collect();
        let with_candidates = self.catalog.tables.iter().filter(|table| table.retention.has_admission());
        tables.extend(with_candidates.map(|table| (table.id.candidates(), since(table))));

        let history = self.catalog.history;
        self.transfers.with_snapshot(shard, history, &tables, Pace::Gentle, |job, snapshot_info| {
            let name = format!("{}shard-{:05}-{:08x}.rows", self.prefix, shard.0, job.id.0 as u32);
            let file = if self.is_direct {
                match job.run_on_server(
                    &TransferRequest::Save { job: job.id, url: self.location.to_string(), name },
                    on_progress,
                )? {
                    TransferReply::Saved(file) => file,
                    other => return Err(unexpected(other)),
                }
            } else {
                row_file::write(self.location, &name, || job.take(), on_progress)?
            };
            let base = base.filter(|_| !snapshot_info.is_whole);
            let inherited = base.into_iter().flat_map(|(_, saved)| saved.files.iter().cloned());
            Ok((
                SavedShard {
                    position: snapshot_info.position,
                    files: inherited.chain([file]).collect(),
                    ..Default::default()
                },
                snapshot_info,
            ))
        })
    }
}

/// Starting afresh once the changes outweigh the first file keeps a restore within three times the least work.
fn is_worth_adding_to(saved: &SavedShard) -> bool {
    saved.files.split_first().is_some_and(|(first, changes)| {
        saved.files.len() < MAX_FILES && changes.iter().map(|file| file.bytes).sum::<u64>() < first.bytes
    })
}
