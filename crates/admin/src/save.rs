//! Takes a checkpoint: a row file from every shard, and then the manifest.
//!
//! A table that is dropped meanwhile is left out. If another has taken its name, a further pass over the shards adds that
//! one, and whatever else has changed since the pass before. If a namespace further down keeps doing that, the checkpoint
//! goes without its table, and is partial.
//!
//! A shard adds one file to those of the latest checkpoint, with its changed rows and removed ids. It writes all its
//! rows instead if:
//!
//! - that checkpoint is of another cluster or history, or of a log that the shard never had;
//! - it does not record this namespace, and so its files may have rows of tables that it does not list;
//! - a table's optimizer state has been reset since;
//! - its changes outweigh its first file, or it has too many files;
//! - it no longer knows which rows it has removed: it has lost more than it has, or was restarted or copied after
//!   losing some;
//! - a file that it would share is damaged or cannot be read, which brings a warning.
//!
//! If a primary fails meanwhile, its shard starts again. An accepted loss fails the checkpoint. So does a closed table.
//! It is refused if it would have no table while the latest has any.
//!
//! A job's save takes only its own tables, and fails if one is replaced. In the background it checks shared files after
//! it has written its own. If one is damaged it fails, and leaves an empty file `damaged-N`, so that the next one
//! writes all rows.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use embank_checkpoint::manifest::{self, Checkpoint, ROWS, SavedShard, SavedTable};
use embank_checkpoint::row_file::OnProgress;
use embank_checkpoint::{Location, TableMoment, WriteLock};
use embank_rows::{ShardId, TableId};
use embank_wire::transfer::{Pace, RowFile, SnapshotInfo, TableStats, TimeLags};
use embank_wire::{Catalog, Cause, History, LogIndex, TableInfo, frame};

use crate::maintenance::SAVING_NOTE;
use crate::ownership::readable;
use crate::transfers::Transfers;
use crate::{Error, Result};

/// A shard starts afresh after this many files, however small they are.
const MAX_FILES: usize = 32;

/// Hundreds of shards that begin to write at once would hold up the steps that follow a cut.
const START_INTERVAL: Duration = Duration::from_millis(2);

/// How many passes a checkpoint makes, while tables keep being replaced.
const MAX_PASSES: usize = 16;
/// After so many it goes without the tables of namespaces further down, since no team may keep it from being taken.
const MAX_PASSES_FOR_OTHERS: usize = 4;

/// How to take a checkpoint.
#[derive(Clone, Copy, Debug, Default)]
pub struct SaveOptions {
    // Off by default. Gain: a checkpoint that needs no older file. Not measured.
    // Why off: it writes every row. After 1% of the rows had changed, the default wrote 1.00% of the bytes.
    // Turn on: to erase deleted rows from the checkpoints: take a full one, and prune the others.
    // Journal: journal/design/checkpoints.md.
    /// Write every row, and share no file with an earlier checkpoint.
    pub full: bool,
    // Off by default. Gain: the servers need no access to the place. Not measured.
    // Why off: all rows then pass through one process. Servers with no `--checkpoint-root` relay in any case.
    // Turn on: if the servers have roots, and the place is one that only the caller sees.
    // Journal: journal/design/checkpoints.md, "Who writes".
    /// Pass the rows through the caller even if the servers could write them.
    pub relay: bool,
    /// The caller is about to discard the checkpoint before, so that is not held for what this one lacks.
    pub replaces_earlier: bool,
    /// Goes into the names of its row files, so that a caller who is killed can find them later.
    pub tag: Option<u64>,
}

/// Whether a checkpoint with this [`SaveOptions::tag`] has made the file.
pub(crate) fn has_tag(name: &str, tag: u64) -> bool {
    name.split('-').nth(1).is_some_and(|random| random.starts_with(&format!("{tag:016x}")))
}

/// Whether the `checkpoint` was taken with any tag. Each shard's last file is a checkpoint's own.
pub(crate) fn is_tagged(checkpoint: &Checkpoint) -> bool {
    checkpoint.files().last().and_then(|it| it.name.split('-').nth(1)).is_some_and(|random| random.len() > 16)
}

/// The tables that a job has open, each with its id and the history in which it was opened.
#[derive(Clone, Debug)]
pub struct Needed(pub Vec<(String, TableId, History)>);

impl Needed {
    fn check(&self, catalog: &Catalog) -> Result<()> {
        if self.0.iter().any(|&(.., history)| history != catalog.history) {
            return Err(Error::HistoryChanged);
        }
        let gone = self.0.iter().find(|&&(_, id, _)| catalog.table(id).is_none());
        gone.map_or(Ok(()), |(name, ..)| Err(Cause::TableDropped { table: Some(name.clone()) }.into()))
    }
}

impl Transfers {
    /// Saves every table to `location` while training goes on.
    ///
    /// Each shard's rows are those of one log position, at or after all that it had acknowledged when this
    /// call began. If the location's latest checkpoint is of this cluster and history, only changed rows are written.
    pub fn checkpoint(&self, location: &Location, options: SaveOptions) -> Result<Checkpoint> {
        self.checkpoint_for(location, options, None)
    }

    /// As [`Self::checkpoint`], with only a job's `needed` tables, as of its [cut](Self::cut) if it has made one.
    /// It fails if one of those has been dropped or replaced since the job opened it.
    pub fn checkpoint_for(
        &self,
        location: &Location,
        options: SaveOptions,
        needed: Option<&Needed>,
    ) -> Result<Checkpoint> {
        if needed.is_none() {
            self.control.call(embank_wire::control::Call::ProveOperator)?;
        }
        // Before any wait: that for a lost shard ends when its loss is accepted.
        let Catalog { last_loss, tables, .. } = self.catalog()?;
        let is_direct = !options.relay && self.is_direct(location)?;
        location.with_write_lock(self.pool.interrupted, |lock| {
            // The restore that has left a table closed is yet to be repeated, however long ago it failed.
            if tables.iter().any(TableInfo::is_closed) {
                location.held_checkpoints()?.into_iter().try_for_each(|id| location.hold(id))?;
            }
            let (mut taken, mut restores) = (None, 0);
            loop {
                let (latest, catalog) = (manifest::ids(location)?.last().copied(), self.catalog_for(needed)?);
                if catalog.last_loss != last_loss {
                    return Err(Error::HistoryChanged);
                }
                let options = SaveOptions { relay: !is_direct, ..options };
                match self.save(location, lock, latest, &catalog, options, needed) {
                    Ok(Some(checkpoint)) => return Ok(checkpoint),
                    Ok(None) => {}
                    // A job is cut off by a new history, but whoever backs the cluster up is not.
                    Err(Error::HistoryChanged | Error::Refused(Cause::Conflict(_)))
                        if needed.is_none() && restores < MAX_PASSES && self.was_restored(&catalog)? =>
                    {
                        tracing::warn!("the cluster has been restored: starting again");
                        restores += 1;
                        continue;
                    }
                    Err(error) => return Err(error),
                }
                lock.renew()?;
                let id = latest.unwrap_or_default() + 1;
                if taken.replace(id) == Some(id) {
                    let path = location.path(&manifest::name(id));
                    let why =
                        format!("{path} is in the way, and is not listed as a checkpoint: move it away");
                    return Err(Cause::Other(why).into());
                }
                tracing::warn!("a writer that had stalled has added its checkpoint: starting again after it");
            }
        })
    }

    /// Adds the checkpoint that follows the `latest`. Returns nothing if its number was taken meanwhile.
    fn save(
        &self,
        location: &Location,
        lock: &WriteLock<'_>,
        latest: Option<u64>,
        at_first: &Catalog,
        SaveOptions { full, relay, replaces_earlier, tag }: SaveOptions,
        needed: Option<&Needed>,
    ) -> Result<Option<Checkpoint>> {
        let created = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        self.check_may_checkpoint(location, tag.is_some())?;
        let earlier = self.readable_in_force(location, needed)?;
        // A job saves for the sake of its own tables, which are there.
        let superseded = earlier.first().filter(|_| needed.is_none());
        let check_supersedes = |names: Vec<&str>| {
            superseded.map_or(Ok(()), |earlier| self.check_supersedes(location, earlier, &names))
        };
        check_supersedes(at_first.tables.iter().map(|table| &*table.name).collect())?;
        // Whether it has been restored since cannot be told from the tables, which a trainer may have made or imported.
        let is_apart = |it: &&Checkpoint| it.cluster != self.id || it.history < at_first.last_loss;
        for Checkpoint { id, cluster, .. } in earlier.iter().filter(is_apart) {
            location.hold(*id)?;
            let why = if *cluster == self.id {
                "a loss has been accepted since"
            } else {
                "another cluster took it"
            };
            tracing::warn!(
                "keeping the earlier checkpoint {id} in {location} for a day, because {why}. You need do nothing, \
                 unless the cluster lacks its rows and you want them: then restore with `--checkpoint {id}`"
            );
        }
        let base = latest.filter(|_| !full).and_then(|id| self.read_base(location, id, at_first));
        location.check_interrupt()?;
        // A cut's snapshots grow while they wait, so its rows go first.
        let is_cut = self.cut.lock().is_some();
        let base = match base {
            Some(base) if is_cut => (!location.exists(&manifest::damage_note(base.id))?).then_some(base),
            base => base.map(|base| self.without_damaged_files(location, base, !relay)).transpose()?,
        };
        // That may have taken minutes, and the tables' settings have to be those of their rows.
        let catalog = self.catalog_for(needed)?;
        if catalog.history != at_first.history {
            return Err(Error::HistoryChanged);
        }
        // A table that is left out may be saved here again, and its old rows must not then be found in inherited files.
        let is_left_out = |table: &SavedTable| needed.is_some() && catalog.named(&table.name).is_none();
        let base = base.filter(|base| can_add_to(base, &catalog) && !base.tables.iter().any(is_left_out));
        let tag = tag.map(|it| format!("{it:016x}")).unwrap_or_default();
        let prefix = format!("{ROWS}/{created}-{tag}{:08x}-", embank_link::random::<u32>());
        let id = latest.unwrap_or_default() + 1;
        let earlier = earlier.iter().filter(|it| !is_apart(it) && !replaces_earlier);
        let earlier = earlier.map(|checkpoint| Earlier { checkpoint, is_ahead: false.into() }).collect();
        let mut save =
            Save { transfers: self, location, id, catalog, base, earlier, prefix, is_direct: !relay };

        let written = save.write_passes(created, needed.is_some());
        let written = written.and_then(|new| {
            if is_cut {
                save.verify_inherited(&new).map(|()| new)
            } else {
                needed.map_or(Ok(()), |needed| needed.check(&self.catalog()?)).map(|()| new)
            }
        });
        let written = written.inspect_err(|error| location.note_interrupt(error));
        // A table may have been dropped meanwhile, to make room for its restore.
        let written = written.and_then(|new| {
            check_supersedes(new.tables.iter().map(|table| &*table.name).collect())?;
            save.earlier.iter().try_for_each(|it| save.hold_unless_superseded(it, &new)).map(|()| new)
        });
        // A lost lock comes first, since it explains any file that has gone missing.
        let written = lock.renew().and(written);
        save.remove_files_but_those_of(written.as_ref().ok());
        let (checkpoint, note) = (written?, format!("{SAVING_NOTE}{id}"));
        // Once the lock is free, a backup may follow and prune while the job still writes its dense state.
        match needed {
            Some(_) => location.publish(&note, Default::default()).map(drop)?,
            None if location.names()?.contains(&note) => location.remove(&note)?,
            None => {}
        }
        if checkpoint.publish(location, lock)? {
            return Ok(Some(checkpoint));
        }
        save.remove_files_but_those_of(None);
        Ok(None)
    }

    /// The checkpoints that a restore would take the `needed` tables from, or else all tables, but for damaged manifests.
    fn readable_in_force(&self, location: &Location, needed: Option<&Needed>) -> Result<Vec<Checkpoint>> {
        let wanted = needed.map(|needed| Vec::from_iter(needed.0.iter().map(|(name, ..)| name.as_str())));
        let is_foreign = |it: &Checkpoint| it.namespace.as_ref().is_some_and(|it| it != self.namespace());
        let own = readable(location)?.filter(|read| !read.as_ref().is_ok_and(is_foreign));
        Checkpoint::in_force(own, wanted.as_deref())
    }

    /// Refuses to follow the `latest` with a checkpoint of the tables `names`, if the cluster is waiting for a restore.
    ///
    /// A restore takes the latest checkpoint and a prune keeps it, so the lacking rows would soon be gone for good.
    fn check_supersedes(&self, location: &Location, latest: &Checkpoint, names: &[&str]) -> Result<()> {
        if !names.is_empty() || latest.tables.is_empty() {
            return Ok(());
        }
        Err(Cause::Other(format!(
            "no checkpoint was taken, because it would have no table, and take the place of checkpoint {}. Restore \
             that, or use another URL than {location}",
            latest.id
        ))
        .into())
    }

    /// Whether a new history has followed `before`, and no loss has been accepted.
    fn was_restored(&self, before: &Catalog) -> Result<bool> {
        let now = self.catalog_for(None)?;
        Ok(now.history != before.history && now.last_loss == before.last_loss)
    }

    /// The catalog with only the `needed` tables, which must all be there, or else with all that are in use.
    pub fn catalog_for(&self, needed: Option<&Needed>) -> Result<Catalog> {
        let ids = needed.map(|needed| BTreeSet::from_iter(needed.0.iter().map(|&(_, id, _)| id)));
        let is_wanted = |table: &TableInfo| ids.as_ref().is_none_or(|ids| ids.contains(&table.id));
        let mut catalog = self.open_catalog(is_wanted)?;
        needed.map_or(Ok(()), |needed| needed.check(&catalog))?;
        catalog.tables.retain(|table| !table.loading && is_wanted(table));
        Ok(catalog)
    }

    /// Checkpoint `id`, if it has its files and is of this cluster and namespace. Each shard checks that it is of its own log.
    fn read_base(&self, location: &Location, id: u64, catalog: &Catalog) -> Option<Checkpoint> {
        if manifest::is_late(location, id, &manifest::unconfirmed(location).ok()?).ok()? {
            return None;
        }
        Checkpoint::read(location, id).ok().filter(|base| {
            (base.cluster, base.shards.len()) == (self.id, self.shards as usize)
                && base.namespace.as_ref() == Some(self.namespace())
                && can_add_to(base, catalog)
                && (base.check_present(location))
                    .inspect_err(|why| {
                        tracing::warn!("checkpoint {id} may be lost, so all shards start afresh: {why}")
                    })
                    .is_ok()
        })
    }

    /// Reads all that would be inherited from `base`, and has each shard start afresh whose files are not sound.
    fn without_damaged_files(
        &self,
        location: &Location,
        mut base: Checkpoint,
        is_direct: bool,
    ) -> Result<Checkpoint> {
        let faults =
            self.for_each_shard("verify", self.shards_at_once(is_direct), |shard, on_progress| {
                let saved = &base.shards[shard.0 as usize];
                let files = if is_worth_adding_to(saved) { &saved.files[..] } else { &[] };
                match self.verify_files(shard, location, files, is_direct, on_progress) {
                    Err(Error::Refused(Cause::File { detail, .. })) => Ok(Some(detail)),
                    verified => verified.map(|()| None),
                }
            })?;
        for (shard, why) in faults.into_iter().enumerate().filter_map(|(shard, why)| Some((shard, why?))) {
            tracing::warn!("checkpoint {} may be lost, so shard {shard} starts afresh: {why}", base.id);
            base.shards[shard].files.clear();
        }
        Ok(base)
    }
}

fn can_add_to(base: &Checkpoint, catalog: &Catalog) -> bool {
    let has_same_candidates = |saved: &SavedTable| {
        catalog
            .table(saved.id)
            .is_none_or(|it| it.retention.has_admission() == saved.retention.has_admission())
    };
    base.history == catalog.history && base.tables.iter().all(has_same_candidates)
}

struct Save<'a> {
    transfers: &'a Transfers,
    location: &'a Location,
    /// The number that the checkpoint is to have.
    id: u64,
    catalog: Catalog,
    base: Option<Checkpoint>,
    /// The checkpoints that are in force so far, but for those that are held already or are to go.
    earlier: Vec<Earlier<'a>>,
    /// How the names of this checkpoint's own files start.
    prefix: String,
    is_direct: bool,
}

struct Earlier<'a> {
    /// With only the tables whose latest rows it has.
    checkpoint: &'a Checkpoint,
    /// Whether it has some part of a shard's log that the shard lacks.
    is_ahead: AtomicBool,
}

impl Save<'_> {
    /// Files of attempts that failed are of no use. Any that cannot be removed now go in a later prune.
    fn remove_files_but_those_of(&self, kept: Option<&Checkpoint>) {
        let files = self.location.list(ROWS).unwrap_or_default();
        for file in files.iter().filter(|file| file.name.starts_with(&self.prefix)) {
            if !kept.is_some_and(|checkpoint| checkpoint.files().any(|used| used.name == file.name)) {
                let _ = self.location.remove(&file.name);
            }
        }
    }

    fn verify_inherited(&self, new: &Checkpoint) -> Result<()> {
        let Some(base) = &self.base else { return Ok(()) };
        let is_inherited = |file: &RowFile| !file.name.starts_with(&self.prefix);
        self.transfers.verify_or_note(self.location, new, self.is_direct, &is_inherited, base.id)
    }

    /// Whoever has dropped a table, or has brought old disks back, may be about to restore what `new` lacks.
    fn hold_unless_superseded(&self, earlier: &Earlier<'_>, new: &Checkpoint) -> Result<()> {
        let Earlier { checkpoint: earlier, is_ahead } = earlier;
        let successor = |old: &SavedTable| new.tables.iter().find(|it| it.name == old.name);
        let is_from_elsewhere = self.is_restored_from_elsewhere(earlier)?;
        let replaced = BTreeSet::from_iter(earlier.tables.iter().filter_map(|old| {
            let it = successor(old).filter(|it| it.id != old.id)?;
            let is_overwritten =
                self.catalog.table(it.id).is_some_and(|it| it.is_imported && it.first_of_line() <= old.id);
            // A restore of all tables gives them new ids.
            let is_restored = is_overwritten && new.history > earlier.history;
            (!is_restored).then_some((&old.name, is_overwritten, it.rows < old.rows / 2))
        }));
        let id = earlier.id;
        let why = if is_ahead.load(Relaxed) || new.history < earlier.history {
            self.location.hold(id)?;
            "it has updates that the cluster lacks".to_owned()
        } else if new.history > earlier.history && is_from_elsewhere {
            self.location.hold(id)?;
            "its tables have been restored from another URL, or only in part".to_owned()
        } else if let Some(table) = earlier.tables.iter().find(|old| successor(old).is_none()) {
            self.location.hold(id)?;
            format!("its table {:?} has been dropped, or is not the saving job's", table.name)
        } else if let Some((name, ..)) =
            replaced.iter().find(|&&(_, is_overwritten, has_shrunk)| !is_overwritten || has_shrunk)
        {
            self.location.hold(id)?;
            format!("its table {name:?} has been replaced")
        } else if let Some((name, ..)) = replaced.first()
            // Tables that are imported afresh every hour must not keep a day's checkpoints.
            && self.location.hold_once(id, frame::checksum(format!("replaced {replaced:?} {is_from_elsewhere}").as_bytes()))?
        {
            format!("its table {name:?} has been replaced")
        } else {
            return Ok(());
        };
        tracing::warn!(
            "keeping the earlier checkpoint {id} in {} for a day, because {why}. If you want its rows, restore with \
             `--checkpoint {id}`",
            self.location
        );
        Ok(())
    }

    /// Whether a restore has replaced any table of `earlier` with other rows than those of a checkpoint here.
    fn is_restored_from_elsewhere(&self, earlier: &Checkpoint) -> Result<bool> {
        let successors = earlier
            .tables
            .iter()
            .filter_map(|old| self.catalog.named(&old.name).map(|it| it.id).filter(|&id| id != old.id));
        let successors = Vec::from_iter(successors);
        if successors.is_empty() {
            return Ok(false);
        }
        let stats = match self.transfers.table_stats(&successors) {
            Err(Error::Refused(Cause::TableDropped { .. })) => return Ok(true),
            stats => stats?,
        };
        let mut origins =
            BTreeSet::from_iter(stats.iter().map(|it| it.origin.checkpoint).filter(|&it| it != 0));
        let mut checkpoints = readable(self.location)?;
        while !origins.is_empty()
            && let Some(checkpoint) = checkpoints.next()
        {
            origins.remove(&checkpoint?.identity());
        }
        Ok(!origins.is_empty())
    }

    fn write_passes(&mut self, created: u64, needs_all: bool) -> Result<Checkpoint> {
        // The tables that were there at the start. One that has come since need not be in the checkpoint.
        let names = BTreeSet::from_iter(self.catalog.tables.iter().map(|table| table.name.clone()));
        let location = self.location;
        let _invitation = self.is_direct.then(|| location.invite(&self.prefix)).transpose()?;
        let mut passes = 1;
        loop {
            let (checkpoint, dropped) = self.write_rows(created)?;
            if dropped.is_empty() {
                return Ok(Checkpoint { is_partial: needs_all, ..checkpoint });
            }
            if let Some(name) = dropped.first().filter(|_| needs_all) {
                return Err(Cause::TableDropped { table: Some(name.clone()) }.into());
            }
            let mut catalog = self.transfers.catalog_for(None)?;
            if catalog.history != self.catalog.history {
                return Err(Error::HistoryChanged);
            }
            let replaced = dropped.iter().filter(|name| catalog.named(name).is_some());
            let Some(name) = replaced.min_by_key(|name| name.contains('/')) else {
                return Ok(checkpoint);
            };
            if name.contains('/') && passes >= MAX_PASSES_FOR_OTHERS {
                tracing::warn!(
                    "checkpoint {} lacks the table {name:?}, which kept being replaced. A restore takes that from the \
                     latest earlier checkpoint that has it, if there is one",
                    self.id
                );
                return Ok(Checkpoint { is_partial: true, ..checkpoint });
            }
            if passes == MAX_PASSES {
                let why =
                    format!("table {name:?} kept being replaced while the checkpoint was taken: try again");
                return Err(Cause::Conflict(why).into());
            }
            catalog.tables.retain(|table| names.contains(&table.name));
            self.base = Some(checkpoint).filter(|base| can_add_to(base, &catalog));
            (self.catalog, passes) = (catalog, passes + 1);
        }
    }

    /// One pass over the shards. Also returns the names of the tables that it lacks, because they were dropped.
    fn write_rows(&self, created: u64) -> Result<(Checkpoint, Vec<String>)> {
        let threads = self.transfers.shards_at_once(self.is_direct);
        let cut_at = self.transfers.cut.lock().is_some().then(Instant::now);
        let saved = self.transfers.for_each_shard("checkpoint", threads, |shard, on_progress| {
            cut_at.inspect(|at| std::thread::sleep((START_INTERVAL * shard.0).saturating_sub(at.elapsed())));
            self.write_shard(shard, on_progress)
        })?;
        let (mut shards, snapshots): (Vec<SavedShard>, Vec<SnapshotInfo>) = saved.into_iter().unzip();
        let dropped: BTreeSet<TableId> =
            snapshots.iter().flat_map(|it| &it.dropped).map(|id| id.owner()).collect();
        let (gone, whole): (Vec<_>, Vec<_>) =
            self.catalog.tables.iter().enumerate().partition(|(_, table)| dropped.contains(&table.id));
        let tables = whole.iter().map(|&(i, table)| {
            let stats: TableStats = snapshots.iter().map(|snapshot_info| &snapshot_info.tables[i]).sum();
            let TableStats { rows, versions, updates, retention: retention_counts, .. } = stats;
            let TableInfo { id, name, spec, staleness, retention, salt, .. } = table.clone();
            let histories = snapshots.iter().map(|snapshot_info| &snapshot_info.histories[i]);
            let mut round_history = histories.max_by_key(|it| it.rounds).cloned().unwrap_or_default();
            // One shard's verdict must not hold for all of a cluster that has other shards.
            round_history.watch = Default::default();
            let time_ms = snapshots.iter().filter_map(|it| it.times_ms.get(i).copied()).max().unwrap_or(0);
            let mut runs = embank_wire::TrainingRuns::default();
            snapshots.iter().filter_map(|it| it.runs.get(i)).for_each(|it| runs.merge(it));
            let past = snapshots[0].pasts.get(i).into_iter().flatten();
            SavedTable {
                runs,
                past: past.map(|&(ms, rows)| (ms, rows.saturating_mul(snapshots.len() as u64))).collect(),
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
                moment: Some(TableMoment::new(
                    self.transfers.id,
                    table.history_in_moments(self.catalog.history),
                    id,
                    &stats,
                )),
                salt,
                candidates: stats.candidates,
                padding: self.transfers.padding_of(table),
                num_embeddings: self.transfers.num_embeddings_of(table),
            }
        });
        let tables = Vec::from_iter(tables);
        for (shard, SnapshotInfo { times_ms, histories, .. }) in shards.iter_mut().zip(&snapshots) {
            let placed = || tables.iter().zip(whole.iter().map(|&(i, _)| i));
            let lags_ms = placed().map(|(table, i)| (table.id, table.time_ms - times_ms[i]));
            shard.lags_ms = Some(TimeLags::new(lags_ms.collect()));
            placed().for_each(|(table, i)| shard.set_round_history(table, &histories[i]));
        }
        let own_files =
            shards.iter().flat_map(|shard| &shard.files).filter(|it| it.name.starts_with(&self.prefix));
        let checkpoint = Checkpoint {
            id: self.id,
            created,
            cluster: self.transfers.id,
            history: self.catalog.history,
            bytes_written: own_files.map(|file| file.bytes).sum(),
            tables,
            shards,
            is_partial: false,
            revocations: self.transfers.revocations()?,
            namespace: Some(self.transfers.namespace().clone()),
        };
        checkpoint.check_present(self.location).map_err(|error| match self.is_direct {
            true => error.reword_file_error(|why| {
                format!("{why}: do the servers and this machine share that location?")
            }),
            false => error,
        })?;
        Ok((checkpoint, gone.into_iter().map(|(_, table)| table.name.clone()).collect()))
    }

    fn write_shard(&self, shard: ShardId, on_progress: OnProgress<'_>) -> Result<(SavedShard, SnapshotInfo)> {
        let base = self.base.as_ref().map(|base| (base, &base.shards[shard.0 as usize]));
        let base = base.filter(|(_, saved)| is_worth_adding_to(saved));
        match self.write_shard_after(base, shard, on_progress)? {
            Some(written) => Ok(written),
            None => Ok(self.write_shard_after(None, shard, on_progress)?.expect("it builds on nothing")),
        }
    }

    /// Writes nothing if a table's state has been reset since the `base`. That raises no row's version, so a restore
    /// could not tell the old copy of a row from the new. A cut's snapshot, which cannot be taken again, is whole then.
    fn write_shard_after(
        &self,
        base: Option<(&Checkpoint, &SavedShard)>,
        shard: ShardId,
        on_progress: OnProgress<'_>,
    ) -> Result<Option<(SavedShard, SnapshotInfo)>> {
        let since = |table: &TableInfo| match base {
            Some((base, saved)) if base.tables.iter().any(|saved| saved.id == table.id) => saved.position,
            _ => LogIndex(0),
        };
        let mut tables: Vec<_> = self.catalog.tables.iter().map(|table| (table.id, since(table))).collect();
        let with_candidates = self.catalog.tables.iter().filter(|table| table.retention.has_admission());
        tables.extend(with_candidates.map(|table| (table.id.candidates(), since(table))));

        let (history, mark) = (self.catalog.history, base.map(|(_, saved)| saved.mark).unwrap_or_default());
        self.transfers.with_snapshot(
            shard,
            history,
            (&tables, mark),
            (Pace::Gentle, None),
            |job, mut snapshot_info| {
                let mut found = tables.iter().zip(&snapshot_info.tables);
                let is_reset =
                    found.any(|((_, since), stats)| (LogIndex(1)..stats.state_reset_at).contains(since));
                if is_reset && !snapshot_info.is_whole {
                    return Ok(None);
                }
                for Earlier { checkpoint, is_ahead } in &self.earlier {
                    let Some(saved) = checkpoint.shards.get(shard.0 as usize) else { continue };
                    let is_forked =
                        snapshot_info.lineage.mark_at(saved.position).is_some_and(|it| it != saved.mark);
                    is_ahead.fetch_or(is_forked || snapshot_info.position < saved.position, Relaxed);
                }
                let name = format!("{}shard-{:05}-{:08x}.rows", self.prefix, shard.0, job.id.0 as u32);
                let (file, dropped) = job.write(self.location, name, self.is_direct, on_progress)?;
                let base = base.filter(|_| !snapshot_info.is_whole);
                let inherited = base.into_iter().flat_map(|(_, saved)| saved.files.iter().cloned());
                let (position, files) = (snapshot_info.position, inherited.chain([file]).collect());
                let mark = snapshot_info.lineage.mark_at(position).unwrap_or_default();
                snapshot_info.dropped.extend(dropped);
                Ok(Some((SavedShard { position, files, mark, ..Default::default() }, snapshot_info)))
            },
        )
    }
}

/// Starting afresh once the changes outweigh the first file keeps a restore within three times the least work.
fn is_worth_adding_to(saved: &SavedShard) -> bool {
    saved.files.split_first().is_some_and(|(first, changes)| {
        saved.files.len() < MAX_FILES && changes.iter().map(|file| file.bytes).sum::<u64>() < first.bytes
    })
}
