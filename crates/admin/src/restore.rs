//! Restores a checkpoint into a cluster with any number of shards, in place.
//!
//! It checks the files, closes the tables, fills them, compares their counts, and opens them. A closed table inherits the
//! rows of the live one that it replaces, so only those that have changed since the checkpoint go through the log.
//!
//! Shards own consecutive ranges of one hash, whatever their number. So each new shard reads only the files of
//! the old shards whose ranges overlap its own, keeps its rows, and sends none to another.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use embank_checkpoint::Location;
use embank_checkpoint::manifest::{Checkpoint, SavedShard, SavedTable};
use embank_checkpoint::row_file::{self, OnProgress};
use embank_planted::planted;
use embank_rows::{ShardId, ShardSalt, Storage, mix};
use embank_wire::transfer::{Origin, RestorePlan, RestoredTable, ResumedTable, TransferRequest};
use embank_wire::{Catalog, Cause, History, LogIndex, TableInfo, frame};

use crate::catalog::{add_loading, change_catalog, check_loading, with_outcome};
use crate::import::name_to_be;
use crate::transfers::{MAX_DIRECT_SHARDS, MAX_RELAYED_SHARDS, Transfers};
use crate::{Error, Result};

/// Each table can have 20 kB of learning rates, and those of all would not fit in a frame.
const TABLES_PER_RESUME: usize = 256;

/// What to restore, and how.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// The checkpoint's number. With none, the latest of each table.
    pub checkpoint: Option<u64>,
    // Off by default. Gain: other tables' workers carry on. Not measured.
    // Why off: a restore is of the whole checkpoint, unless the caller names a part.
    // Turn on: to roll one job back on a shared cluster.
    // Journal: journal/design/convert.md, "Restoring one job".
    /// The only tables to load: each one's name in the checkpoint, and the name that it is to have. They get new ids,
    /// which shuts out their old workers, so no new history is needed and other tables' workers carry on.
    pub tables: Option<Vec<(String, String)>>,
    // Off by default, since it discards what the live tables have learnt since the checkpoint.
    // Turn on: to roll a live cluster back.
    // Journal: journal/design/roll-back-in-place.md.
    /// Replace live tables that have those names.
    pub overwrite: bool,
    // Off by default: see `SaveOptions::relay` in save.rs.
    /// Pass the rows through the caller even if the servers could read them.
    pub relay: bool,
    // Off by default, at 0, since it leaves rows out. Turn it on to start an experiment from a smaller copy of a table.
    // Gain not measured. Journal: journal/design/roll-back-in-place.md.
    /// Load only the rows that have taken at least so many optimizer steps.
    pub min_updates: u64,
    /// The storage of all tables that it loads. With none, each keeps the one that it was saved with.
    pub storage: Option<Storage>,
    /// Exceptions to that, by the tables' new names.
    pub storage_of: BTreeMap<String, Storage>,
}

impl RestoreOptions {
    /// The same for all restores that give a table the same rows from the `restored` checkpoint.
    pub fn identity(&self, restored: &Checkpoint) -> u64 {
        let renamed = self.tables.iter().flatten().filter(|(from, to)| from != to);
        let renamed = renamed.map(|(from, to)| ShardSalt::of_table(&format!("{from} {to}")).0);
        renamed
            .chain(self.is_partial().then(|| mix(self.min_updates)))
            .fold(restored.identity(), u64::wrapping_add)
    }

    fn is_partial(&self) -> bool {
        self.min_updates > 1
    }

    fn select(&self, location: &Location) -> Result<Selection> {
        let wanted = self.tables.as_ref().map(|pairs| Vec::from_iter(pairs.iter().map(|(from, _)| &**from)));
        let mut checkpoints = Checkpoint::load_in_force(location, self.checkpoint, wanted.as_deref())?;
        let saved = checkpoints.iter().flat_map(|it| &it.tables);
        let all = || saved.map(|it| (it.name.clone(), it.name.clone())).collect();
        let pairs = BTreeSet::from_iter(self.tables.clone().unwrap_or_else(all));
        let mut names = BTreeMap::from_iter(pairs.iter().map(|(from, to)| (from, to)));
        if BTreeSet::from_iter(names.values()).len() < pairs.len() {
            return Err(Error::Invalid("each table of a restore needs one name of its own".into()));
        }
        let mut left_out = Vec::new();
        for checkpoint in &mut checkpoints {
            for saved in std::mem::take(&mut checkpoint.tables) {
                if let Some(name) = names.remove(&saved.name) {
                    checkpoint.tables.push(self.table_to_be(checkpoint, saved, name)?);
                } else {
                    left_out.push((checkpoint.id, saved.name));
                }
            }
        }
        if let Some(name) = names.keys().next() {
            return Err(Error::Invalid(format!("checkpoint {} has no table {name:?}", checkpoints[0].id)));
        }
        checkpoints.retain(|it| !it.tables.is_empty() || pairs.is_empty());
        Ok(Selection { checkpoints, left_out })
    }

    fn table_to_be(&self, checkpoint: &Checkpoint, saved: SavedTable, name: &str) -> Result<SavedTable> {
        TableInfo::check_name(name)?;
        let salt = Some(saved.shard_salt()).filter(|&salt| salt != ShardSalt::of_table(name));
        let mut moment = checkpoint.moment_of(&saved);
        if self.is_partial() {
            (moment.moment.0, moment.branch) =
                (mix(moment.moment.0 ^ self.min_updates), mix(moment.branch ^ self.min_updates));
        }
        let mut spec = saved.spec;
        spec.storage = self.storage_of.get(name).copied().or(self.storage).unwrap_or(spec.storage);
        Ok(SavedTable { name: name.into(), spec, salt, moment: Some(moment), ..saved })
    }
}

struct Selection {
    /// Those that have any of the wanted tables, newest first. Each has only these, as they are to be.
    checkpoints: Vec<Checkpoint>,
    /// The other tables' names, each with the number of its checkpoint.
    left_out: Vec<(u64, String)>,
}

impl Transfers {
    /// Loads a checkpoint's tables and, if it loads all, starts a new history. Other tables keep their rows.
    ///
    /// An error leaves the cluster as it was, unless it says that the tables are closed. They then stay so until a restore
    /// of them succeeds. Once this has returned, no shard serves a worker of the old tables.
    pub fn restore(&self, location: &Location, options: RestoreOptions) -> Result<Checkpoint> {
        self.control.call(embank_wire::control::Call::ProveOperator)?;
        let is_direct = !options.relay && self.is_direct(location)?;
        let Selection { checkpoints, mut left_out } = options.select(location)?;
        checkpoints.iter().try_for_each(|it| it.check_present(location))?;
        let tables = checkpoints.iter().flat_map(|it| it.tables.clone()).collect();
        let mut whole = Checkpoint { tables, ..checkpoints[0].clone() };

        let (sources, options) = (&checkpoints[..], &options);
        let restore = Restore { transfers: self, location, checkpoint: &whole, sources, options, is_direct };
        // A restore that is refused has nothing to repeat, and must leave no hold.
        let before = self.catalog()?;
        restore.replaced(&before)?;
        for Checkpoint { id, tables, .. } in &sources[1..] {
            let (count, name) = (tables.len(), &tables[0].name);
            tracing::warn!(
                "the older checkpoint {id} is the latest of {count} of the tables, such as {name:?}"
            );
        }
        // The others may be next. Whoever may not write is warned below.
        left_out.retain(|(_, name)| before.named(name).is_none());
        for id in BTreeSet::from_iter(left_out.iter().map(|it| it.0)) {
            let _ = location.hold(id);
        }
        let key = frame::checksum(format!("{:?} {:?}", self.id, options.tables).as_bytes());
        let ids = Vec::from_iter(sources.iter().map(|it| it.id));
        let counts = location.with_hold(&ids, key, || restore.run(&before))?;
        whole.tables.iter_mut().zip(counts).for_each(|(table, rows)| table.rows = rows);
        Ok(whole)
    }
}

#[derive(Clone, Copy)]
struct Restore<'a> {
    transfers: &'a Transfers,
    location: &'a Location,
    /// The first of the `sources` with the tables of all, or else the one whose tables are being filled.
    checkpoint: &'a Checkpoint,
    /// See [`Selection::checkpoints`].
    sources: &'a [Checkpoint],
    options: &'a RestoreOptions,
    is_direct: bool,
}

/// The tables that a restore has closed.
#[derive(Default)]
struct Closed {
    /// In the checkpoint's order.
    tables: Vec<TableInfo>,
    history: History,
    /// Whether they have taken the place of any others.
    replaces_any: bool,
    /// See [`Catalog::last_loss`].
    last_loss: History,
}

impl Restore<'_> {
    /// Returns how many rows each table has.
    fn run(&self, before: &Catalog) -> Result<Vec<u64>> {
        let replaced = Vec::from_iter(self.replaced(before)?.into_values());
        if replaced.iter().any(|table| !table.loading) {
            self.transfers.check_room(self.location, self.sources, self.options.min_updates, &replaced)?;
            self.sources.iter().try_for_each(|source| self.verify(&source.shards))?;
        }
        let mut closed = Closed::default();
        let opened = self.close(&mut closed).and_then(|()| Ok((self.fill(&closed)?, self.open(&closed)?)));
        let error = match opened {
            Ok((counts, catalog)) => return self.transfers.await_loaded(&catalog).map(|()| counts),
            Err(error @ Error::Refused(Cause::TableExists { .. })) => return Err(error),
            Err(error) => error,
        };
        // A restore of all tables promises a new history, which another's restore may not have started.
        if self.options.tables.is_some()
            && matches!(error, Error::Refused(Cause::TableDropped { .. } | Cause::Conflict(_)))
            && let Some(counts) = self.await_same_restore(before)?
        {
            return Ok(counts);
        }
        let ours = BTreeMap::from_iter(closed.tables.iter().map(|table| (table.id, table)));
        let is_needless = |table: &TableInfo| !closed.replaces_any && ours.get(&table.id) == Some(&table);
        let found = self.transfers.drop_loading(is_needless);
        let left = found.as_ref().map(|found| ours.keys().find_map(|&id| found.table(id)));
        let which = match self.sources {
            [only] => format!("checkpoint {} of {}", only.id, self.location),
            _ => format!("each table's latest checkpoint of {}", self.location),
        };
        let advice = format!("To finish, restore {which} again, with --overwrite (overwrite=True in Python)");
        Err(match left {
            _ if ours.is_empty() => error,
            Ok(None) => error,
            Ok(Some(table)) if table.loading => with_outcome(
                error,
                &format!(
                    "the table {:?} is closed, with any others of this restore. {advice}. It has failed",
                    table.name
                ),
            ),
            _ => with_outcome(
                error,
                &format!("the new tables may be in place or not, or closed. {advice}. It has failed"),
            ),
        })
    }

    /// By name, the tables that have to go. One that has no rows but those of an unfinished restore needs no consent.
    fn replaced(&self, catalog: &Catalog) -> Result<BTreeMap<String, TableInfo>> {
        let names = BTreeSet::from_iter(self.checkpoint.tables.iter().map(|table| &table.name));
        let replaced = catalog.tables.iter().filter(|table| names.contains(&table.name));
        match replaced.clone().find(|it| !self.options.overwrite && has_been_open(it)) {
            Some(table) => Err(Cause::TableExists { table: table.name.clone() }.into()),
            None => Ok(replaced.map(|table| (table.name.clone(), table.clone())).collect()),
        }
    }

    /// Reads every file, while the live tables can still be left as they are.
    fn verify(&self, saved: &[SavedShard]) -> Result<()> {
        let Self { transfers, location, .. } = *self;
        let verified = transfers.pool.run("verify", saved.len(), self.threads(), |i, on_progress| {
            if !self.is_direct {
                return row_file::verify(location, &saved[i].files, on_progress);
            }
            let mut job = transfers.job(ShardId((i * transfers.shards as usize / saved.len()) as u32));
            let (url, files) = (location.to_string(), saved[i].files.clone());
            job.run_on_server(&TransferRequest::Verify { job: job.id, url, files }, on_progress).map(drop)
        });
        verified.map(drop)
    }

    /// After an error, the tables in `closed` may be so or not.
    fn close(&self, closed: &mut Closed) -> Result<()> {
        let tables = &self.checkpoint.tables;
        let names = BTreeSet::from_iter(tables.iter().map(|table| &*table.name));
        let edit = |catalog: &mut Catalog| {
            let replaced = self.replaced(catalog)?;
            catalog.tables.retain(|table| !names.contains(name_to_be(table).unwrap_or(&table.name)));
            let first = catalog.tables.len();
            for saved @ SavedTable { name, spec, staleness, retention, salt, .. } in tables {
                let is_alike = |old: &&TableInfo| {
                    (old.spec.fixed_part(), old.shard_salt()) == (spec.fixed_part(), saved.shard_salt())
                };
                let table = TableInfo {
                    staleness: *staleness,
                    retention: *retention,
                    is_imported: true,
                    inherits: replaced
                        .get(name)
                        .filter(|it| has_been_open(it))
                        .filter(is_alike)
                        .map(TableInfo::rows_id),
                    salt: *salt,
                    closed_by: if catalog.tables.len() == first { embank_link::random() } else { 0 },
                    ..TableInfo::new(saved.id, name.clone(), *spec)
                };
                add_loading(catalog, table);
            }
            // Workers must hear of the new history first, and not that their tables were dropped.
            if self.options.tables.is_none() && !replaced.is_empty() {
                catalog.history = catalog.history.next();
            }
            *closed = Closed {
                tables: catalog.tables[first..].to_vec(),
                history: catalog.history,
                replaces_any: !replaced.is_empty(),
                last_loss: catalog.last_loss,
            };
            Ok(())
        };
        change_catalog(&self.transfers.control, edit).map(drop)
    }

    fn fill(&self, closed: &Closed) -> Result<Vec<u64>> {
        let mut heirs = closed.tables.iter().cloned();
        for checkpoint in self.sources {
            let part = Self { checkpoint, ..*self };
            let closed =
                &Closed { tables: heirs.by_ref().take(checkpoint.tables.len()).collect(), ..*closed };
            self.transfers.for_each_shard("restore", self.threads(), |shard, on_progress| {
                part.undo(closed, shard, on_progress)?;
                for tables in part.resumed(closed, shard).chunks(TABLES_PER_RESUME) {
                    self.transfers.request(shard, TransferRequest::Resume(tables.into()))?;
                }
                part.load(closed, shard, on_progress)
            })?;
        }
        self.check_counts(closed)
    }

    fn open(&self, closed: &Closed) -> Result<Catalog> {
        let ids = BTreeSet::from_iter(closed.tables.iter().map(|table| table.id));
        change_catalog(&self.transfers.control, |catalog| {
            if ids.iter().any(|&id| catalog.table(id).is_some_and(|table| !table.loading)) {
                return Ok(());
            }
            check_loading(catalog, &closed.tables, closed.history)?;
            for table in catalog.tables.iter_mut().filter(|table| ids.contains(&table.id)) {
                (table.loading, table.closed_by) = (false, 0);
            }
            if self.options.tables.is_none() && !closed.replaces_any {
                catalog.history = catalog.history.next();
            }
            Ok(())
        })
    }

    /// Has a shard remove the inherited rows that have changed since the checkpoint, or all if that is of other rows.
    fn undo(&self, closed: &Closed, shard: ShardId, on_progress: OnProgress<'_>) -> Result<()> {
        // Each shard knows for sure whether they are of its log.
        let has_positions = self.checkpoint.cluster == self.transfers.id
            && (closed.last_loss..=closed.history).contains(&self.checkpoint.history);
        let own = self.same_shard(shard).filter(|_| has_positions && !self.options.is_partial());
        let (position, mark) = own.map(|it| (it.position, it.mark)).unwrap_or_default();
        let renamed = self.options.tables.iter().flatten().filter(|(from, to)| from != to);
        let renamed = BTreeSet::from_iter(renamed.map(|(_, to)| to));
        let mut tables = Vec::new();
        for (saved, heir) in self.checkpoint.tables.iter().zip(&closed.tables) {
            let Some(first) = heir.inherits else { continue };
            let kept =
                if first <= saved.id && !renamed.contains(&saved.name) { position } else { LogIndex(0) };
            let of_candidates = if saved.retention.has_admission() { kept } else { LogIndex(0) };
            tables.extend([(heir.id, kept), (heir.id.candidates(), of_candidates)]);
        }
        if tables.is_empty() {
            return Ok(());
        }
        let mut job = self.transfers.job(shard);
        job.run_on_server(&TransferRequest::Undo { job: job.id, tables, mark }, on_progress).map(drop)
    }

    fn load(&self, closed: &Closed, shard: ShardId, on_progress: OnProgress<'_>) -> Result<()> {
        let (&Self { transfers, location, .. }, plan) = (self, self.plan(closed, shard));
        if !self.is_direct {
            let load = |table, rows| transfers.load(shard, table, rows);
            return row_file::restore(location, &plan, shard, &load, on_progress);
        }
        // A new primary starts over when it is asked, and rows loaded twice do no harm.
        let (mut job, url) = (transfers.job(shard), location.to_string());
        job.run_on_server(&TransferRequest::Restore { job: job.id, url, plan }, on_progress).map(drop)
    }

    /// The proof from end to end that no row went missing between the old shards and the new, and that none is left over.
    fn check_counts(&self, closed: &Closed) -> Result<Vec<u64>> {
        let stats =
            self.transfers.table_stats(&Vec::from_iter(closed.tables.iter().map(|table| table.id)))?;
        for (saved, found) in self.checkpoint.tables.iter().zip(&stats) {
            planted!(Bug::CheckpointMissesRows, continue);
            planted!(Bug::CheckpointKeepsRemovedRows, continue);
            if (saved.rows, saved.versions) != (found.rows, found.versions) && !self.options.is_partial() {
                return Err(Cause::Internal(format!(
                    "table {:?} came to {} rows and {} optimizer steps, but checkpoint {} recorded {} and {}. If that \
                     happens again, drop the table first",
                    saved.name, found.rows, found.versions, self.checkpoint.id, saved.rows, saved.versions
                ))
                .into());
            }
        }
        Ok(stats.iter().map(|it| it.rows).collect())
    }

    /// Every rank of a job may restore the same tables, and each takes over from the one before. This waits for the last,
    /// and returns its counts if it has made of the tables `before` it what this one would have.
    fn await_same_restore(&self, before: &Catalog) -> Result<Option<Vec<u64>>> {
        let names = Vec::from_iter(self.checkpoint.tables.iter().map(|table| &table.name));
        loop {
            let now = self.transfers.open_catalog(|table| names.contains(&&table.name))?;
            let new_id = |saved: &SavedTable| {
                let table =
                    now.named(&saved.name).filter(|it| it.spec.fixed_part() == saved.spec.fixed_part())?;
                before.table(table.id).is_none_or(|it| it.loading).then_some(table.id)
            };
            let ids = self.checkpoint.tables.iter().map(new_id).collect::<Option<Vec<_>>>();
            let Some(ids) = ids else { return Ok(None) };
            let stats = match self.transfers.table_stats(&ids) {
                Err(Error::Refused(Cause::TableDropped { .. })) => continue,
                stats => stats?,
            };
            self.transfers.await_loaded(&now)?;
            let identity = self.options.identity(self.checkpoint);
            return Ok(stats
                .iter()
                .map(|it| (it.origin.checkpoint == identity).then_some(it.rows))
                .collect());
        }
    }

    /// A row does not know how many updates it has had, so the first shard takes over each table's whole counts.
    fn resumed(&self, closed: &Closed, shard: ShardId) -> Vec<ResumedTable> {
        let (same, identity) = (self.same_shard(shard), self.options.identity(&self.sources[0]));
        let lags = same.and_then(|it| it.lags_ms.as_ref());
        let tables = self.checkpoint.tables.iter().zip(&closed.tables).map(|(saved, table)| {
            let then = self.checkpoint.moment_of(saved);
            ResumedTable {
                table: table.id,
                updates: if shard == ShardId(0) { saved.updates } else { 0 },
                history: same.map_or_else(|| saved.round_history.clone(), |it| it.round_history(saved)),
                retention: if shard == ShardId(0) { saved.retention_counts } else { Default::default() },
                time_ms: saved.time_ms.saturating_sub(lags.map_or(0, |lags| lags.of(saved.id))),
                moment: if shard == ShardId(0) { then.moment } else { Default::default() },
                steps: then.steps,
                origin: Origin { checkpoint: identity, branch: then.branch, updates: then.updates },
            }
        });
        tables.collect()
    }

    fn plan(&self, closed: &Closed, shard: ShardId) -> RestorePlan {
        let (Checkpoint { shards: saved, tables, .. }, shards) = (self.checkpoint, self.transfers.shards);
        let sources = &saved[overlapping(shard, shards, saved.len())];
        let tables = tables.iter().zip(&closed.tables).flat_map(|(table, &TableInfo { id: to, .. })| {
            let (from, salt) = (table.id, table.shard_salt());
            let rows = RestoredTable { from, to, salt, floats: table.spec.row_floats() as u32 };
            let candidates = RestoredTable { from: from.candidates(), to: to.candidates(), salt, floats: 0 };
            let has_candidates = table.retention.has_admission() && !self.options.is_partial();
            [rows].into_iter().chain(has_candidates.then_some(candidates))
        });
        // A shard that gets only its own rows goes on from its own time.
        let lags = sources.iter().filter(|_| self.same_shard(shard).is_none()).flat_map(|source| {
            source.files.iter().filter_map(|file| Some((file.name.clone(), source.lags_ms.clone()?)))
        });
        RestorePlan {
            lags: lags.collect(),
            files: sources.iter().flat_map(|source| source.files.iter().cloned()).collect(),
            tables: tables.collect(),
            shards,
            min_updates: self.options.min_updates,
        }
    }

    /// What the checkpoint has of `shard`, if it has as many as the cluster.
    fn same_shard(&self, shard: ShardId) -> Option<&SavedShard> {
        let saved = &self.checkpoint.shards;
        saved.get(shard.0 as usize).filter(|_| saved.len() == self.transfers.shards as usize)
    }

    fn threads(&self) -> usize {
        if self.is_direct { MAX_DIRECT_SHARDS } else { MAX_RELAYED_SHARDS }
    }
}

/// Whether trainers have ever been let at its rows.
fn has_been_open(table: &TableInfo) -> bool {
    !table.loading || table.inherits.is_some()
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
