//! Restores a checkpoint into a cluster with any number of shards.
//!
//! Shards own consecutive ranges of one hash, whatever their number. So each new shard reads only the files of
//! the old shards whose ranges overlap its own, keeps its rows, and sends none to another.

use std::collections::BTreeMap;
use std::ops::Range;

use embank_checkpoint::Location;
use embank_checkpoint::manifest::Checkpoint;
use embank_checkpoint::row_file;
use embank_planted::planted;
use embank_rows::{ShardId, ShardSalt, Storage, TableId};
use embank_wire::transfer::{Origin, RestorePlan, RestoredTable, ResumedTable, TransferRequest};
use embank_wire::{Cause, frame};

use crate::staging::{NewHistory, NewTable, SwapOptions, check_free};
use crate::transfers::{MAX_DIRECT_SHARDS, MAX_RELAYED_SHARDS, Transfers};
use crate::{Error, Result};

/// Each table can have 20 kB of learning rates, and those of all would not fit in a frame.
const TABLES_PER_RESUME: usize = 256;

/// What to restore, and how.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// The checkpoint's number. With none, the latest.
    pub checkpoint: Option<u64>,
    // Off by default. Gain: other tables' workers carry on. Not measured.
    // Why off: a restore is of the whole checkpoint, unless the caller names a part.
    // Turn on: to roll one job back on a shared cluster.
    // Journal: journal/design/convert.md, "Restoring one job".
    /// The names of the only tables to load. These get new ids, which shuts out their old workers, so
    /// no new history is needed and other tables' workers carry on.
    pub tables: Option<Vec<String>>,
    // Off by default. Gain: live tables need not be dropped first, and stay if the restore fails. Not
    // measured.
    // Why off: it discards their rows, and the servers need memory for old and new at once.
    // Turn on: to roll a live cluster back.
    // Journal: journal/design/checkpoints.md, "Restoring at another size".
    /// Replace live tables that have the names of the checkpoint's.
    pub overwrite: bool,
    // Off by default: see `SaveOptions::relay` in save.rs.
    /// Pass the rows through the caller even if the servers could read them.
    pub relay: bool,
    // Off by default, since a restore of named tables promises no new history. The roll-back of
    // `embank.torch` turns it on, to shut out a job's old workers. Gain not measured. Journal:
    // journal/bugs/torch/other-jobs-roll-back-fails-a-save.md.
    /// Start a new history although `tables` are named, if the cluster has no others when they are put in place.
    pub is_roll_back: bool,
    /// The storage of all tables that it loads. With none, each keeps the one that it was saved with.
    pub storage: Option<Storage>,
    /// Exceptions to that, by the tables' names.
    pub storage_of: BTreeMap<String, Storage>,
}

impl Transfers {
    /// Loads a checkpoint's tables and, if it loads all, starts a new history. Other tables keep their rows.
    ///
    /// Until the last moment the new rows lie beside the old, so an error leaves the cluster as it was,
    /// unless it says otherwise. Once this has returned, no shard serves a worker of the old tables.
    pub fn restore(&self, location: &Location, options: RestoreOptions) -> Result<Checkpoint> {
        let is_direct = !options.relay && self.is_direct(location)?;
        let mut checkpoint = Checkpoint::load(location, options.checkpoint)?;
        let mut left_out = Vec::new();
        if let Some(names) = &options.tables {
            left_out.extend(checkpoint.tables.extract_if(.., |table| !names.contains(&table.name)));
            if let Some(name) = names.iter().find(|&name| checkpoint.tables.iter().all(|it| it.name != *name))
            {
                return Err(Error::Invalid(format!("checkpoint {} has no table {name:?}", checkpoint.id)));
            }
        }
        for table in &mut checkpoint.tables {
            let wanted = options.storage_of.get(&table.name).copied().or(options.storage);
            table.spec.storage = wanted.unwrap_or(table.spec.storage);
        }
        checkpoint.check_present(location)?;
        let tables: Vec<_> = (checkpoint.tables.iter())
            .map(|table| NewTable {
                name: &table.name,
                spec: table.spec,
                staleness: table.staleness,
                retention: table.retention,
                is_imported: true,
            })
            .collect();
        let new_history = match options.tables {
            None => NewHistory::Always,
            Some(_) if options.is_roll_back => NewHistory::IfAlone,
            Some(_) => NewHistory::Never,
        };
        let swap =
            SwapOptions { overwrite: options.overwrite, new_history, source: Some(checkpoint.identity()) };
        // A restore that is refused has nothing to repeat, and must leave no hold.
        let catalog = self.catalog()?;
        tables.iter().try_for_each(|table| check_free(&catalog, table.name, swap))?;
        let fill = |ids: &[TableId]| {
            let threads = if is_direct { MAX_DIRECT_SHARDS } else { MAX_RELAYED_SHARDS };
            self.for_each_shard("restore", threads, |shard, on_progress| {
                for tables in resumed(&checkpoint, ids, shard, self.shards).chunks(TABLES_PER_RESUME) {
                    self.request(shard, TransferRequest::Resume(tables.into()))?;
                }
                let plan = plan(&checkpoint, ids, shard, self.shards);
                if is_direct {
                    // A new primary starts over when it is asked, and rows loaded twice do no harm.
                    let mut job = self.job(shard);
                    job.run_on_server(
                        &TransferRequest::Restore { job: job.id, url: location.to_string(), plan },
                        on_progress,
                    )
                    .map(drop)
                } else {
                    row_file::restore(
                        location,
                        &plan,
                        shard,
                        &|table, rows| self.load(shard, table, rows),
                        on_progress,
                    )
                }
            })?;
            self.check_counts(&checkpoint, ids)
        };
        // The others may be next. Whoever may not write is warned below.
        if left_out.iter().any(|table| catalog.named(&table.name).is_none()) {
            let _ = location.hold(checkpoint.id);
        }
        let key = self.hold_key(&options.tables);
        location.with_hold(checkpoint.id, key, || {
            // A restore of all tables promises a new history, which another's restore may not have started.
            if options.tables.is_none() {
                return self.load_tables(&tables, swap, fill);
            }
            match self.load_tables(&tables, swap, fill) {
                Err(Error::Refused(Cause::TableDropped { .. } | Cause::Conflict(_)))
                    if self.is_restored_by_another(&checkpoint, &catalog)? =>
                {
                    Ok(())
                }
                outcome => outcome,
            }
        })?;
        Ok(checkpoint)
    }

    /// What the holds of this cluster's restore of these `tables`, or of all, are known by.
    pub(crate) fn hold_key(&self, tables: &Option<Vec<String>>) -> u32 {
        frame::checksum(format!("{:?} {tables:?}", self.id).as_bytes())
    }

    /// The proof from end to end that no row went missing between the old shards and the new.
    fn check_counts(&self, checkpoint: &Checkpoint, ids: &[TableId]) -> Result<()> {
        for (saved, found) in checkpoint.tables.iter().zip(self.table_stats(ids)?) {
            planted!(Bug::CheckpointMissesRows, continue);
            planted!(Bug::CheckpointKeepsRemovedRows, continue);
            if (saved.rows, saved.versions) != (found.rows, found.versions) {
                return Err(Cause::Internal(format!(
                    "table {:?} came to {} rows and {} optimizer steps, but checkpoint {} recorded {} and {}",
                    saved.name, found.rows, found.versions, checkpoint.id, saved.rows, saved.versions
                ))
                .into());
            }
        }
        Ok(())
    }
}

/// A row does not know how many updates it has had, so the first shard takes over each table's whole counts.
fn resumed(checkpoint: &Checkpoint, ids: &[TableId], shard: ShardId, shards: u32) -> Vec<ResumedTable> {
    let same = checkpoint.shards.get(shard.0 as usize).filter(|_| checkpoint.shards.len() == shards as usize);
    let (identity, moments) =
        (checkpoint.identity(), checkpoint.tables.iter().map(|it| checkpoint.moment_of(it)));
    let tables = checkpoint.tables.iter().zip(ids).zip(moments).map(|((saved, &table), then)| ResumedTable {
        table,
        updates: if shard == ShardId(0) { saved.updates } else { 0 },
        history: same.map_or_else(|| saved.round_history.clone(), |it| it.round_history(saved)),
        retention: if shard == ShardId(0) { saved.retention_counts } else { Default::default() },
        time_ms: saved.time_ms,
        moment: if shard == ShardId(0) { then.moment } else { Default::default() },
        steps: then.steps,
        origin: Origin { checkpoint: identity, branch: then.branch, updates: then.updates },
    });
    tables.collect()
}

fn plan(checkpoint: &Checkpoint, ids: &[TableId], shard: ShardId, shards: u32) -> RestorePlan {
    let sources = &checkpoint.shards[overlapping(shard, shards, checkpoint.shards.len())];
    let tables = checkpoint.tables.iter().zip(ids).flat_map(|(table, &to)| {
        let (from, salt) = (table.id, ShardSalt::of_table(&table.name));
        let rows = RestoredTable { from, to, salt, floats: table.spec.row_floats() as u32 };
        let candidates = RestoredTable { from: from.candidates(), to: to.candidates(), salt, floats: 0 };
        [rows].into_iter().chain(table.retention.has_admission().then_some(candidates))
    });
    let lags = sources.iter().flat_map(|source| {
        source.files.iter().filter_map(|file| Some((file.name.clone(), source.lags_ms.clone()?)))
    });
    RestorePlan {
        lags: lags.collect(),
        files: sources.iter().flat_map(|source| source.files.iter().cloned()).collect(),
        tables: tables.collect(),
        shards,
    }
}

/// The shards, out of `old`, that may have held rows of `shard` out of `new`.
fn overlapping(shard: ShardId, new: u32, old: usize) -> Range<usize> {
    let (shard, new) = (shard.0 as usize, new as usize);
    shard * old / new..((shard + 1) * old).div_ceil(new)
}

#[cfg(test)]
mod tests {
    use embank_rows::RowId;

    use super::*;

    #[test]
    fn every_row_is_in_a_file_that_its_new_shard_reads() {
        for (old, new) in [(1, 1), (1, 7), (7, 1), (8, 3), (3, 8), (120, 121), (120, 60)] {
            for id in (0..20_000).map(RowId) {
                let [before, after] = [old, new].map(|shards| id.shard(ShardSalt::of_table("ads"), shards));
                assert!(overlapping(after, new, old as usize).contains(&(before.0 as usize)));
            }
        }
        assert_eq!(overlapping(ShardId(5), 8, 8), 5..6);
    }
}
