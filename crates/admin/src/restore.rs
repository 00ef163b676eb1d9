//! Restores a checkpoint into a cluster with any number of shards. It changes everything or nothing.
//!
//! It writes only hidden tables. One change of the catalog puts them in the place of the live ones, after every row is
//! committed and counted. `journal/design/restore-by-twin.md` has the reasons and the costs.
//!
//! Shards own consecutive ranges of one hash, whatever their number. So each new shard reads only the files of
//! the old shards whose ranges overlap its own, keeps its rows, and sends none to another.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use embank_checkpoint::manifest::{Checkpoint, SavedShard, SavedTable};
use embank_checkpoint::row_file::{self, OnProgress};
use embank_checkpoint::{Location, Surplus};
use embank_planted::planted;
use embank_rows::{ShardId, ShardSalt, Storage, mix};
use embank_wire::control::{Answer, Call};
use embank_wire::transfer::{Origin, RestorePlan, RestoredTable, ResumedTable, TransferRequest};
use embank_wire::{Catalog, Cause, Namespace, TableInfo, frame};

use crate::maintenance::count_rows;
use crate::staging::{Loader, check_free, name_to_be};
use crate::transfers::{MAX_DIRECT_SHARDS, MAX_RELAYED_SHARDS, Transfers, totals};
use crate::{Error, Result, WarmStart};

/// Each table can have 20 kB of learning rates, and those of all would not fit in a frame.
const TABLES_PER_RESUME: usize = 256;

const TAKEN_OVER: &str = "this restore has changed no table: another restore or import took over, or its hidden tables \
                          were dropped while it was paused or cut off";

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
    // Journal: journal/design/restore-by-twin.md.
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
    /// Copy into live tables, which keep their own settings, and write nothing to the checkpoint's location.
    pub warm_start: Option<WarmStart>,
}

impl RestoreOptions {
    /// The same for all restores that give a table the same rows from the `restored` checkpoint.
    pub fn identity(&self, restored: &Checkpoint) -> u64 {
        let renamed = self.tables.iter().flatten().filter(|(from, to)| from != to);
        let renamed = renamed.map(|(from, to)| ShardSalt::of_table(&format!("{from} {to}")).0);
        renamed
            .chain(self.is_partial().then(|| mix(self.min_updates)))
            .chain(self.warm_start.map(|it| mix(!(it as u64))))
            .fold(restored.identity(), u64::wrapping_add)
    }

    fn is_partial(&self) -> bool {
        self.min_updates > 1
    }

    fn select(&self, transfers: &Transfers, location: &Location) -> Result<Selection> {
        let wanted = self.tables.as_ref().map(|pairs| Vec::from_iter(pairs.iter().map(|(from, _)| &**from)));
        let mut checkpoints = Checkpoint::load_in_force(location, self.checkpoint, wanted.as_deref())
            .inspect_err(|error| point_to_saves(location, error))?;
        if self.tables.is_none() || self.checkpoint.is_none() {
            transfers.check_may_restore(location, &checkpoints, self.tables.is_some())?;
        }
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
        if self.tables.is_some() {
            Namespace::check_is_own(name).and(TableInfo::check_name(name))?;
        }
        let salt = Some(saved.shard_salt()).filter(|&salt| salt != ShardSalt::of_table(name));
        let mut moment = checkpoint.moment_of(&saved);
        if self.is_partial() {
            (moment.moment.0, moment.branch) =
                (mix(moment.moment.0 ^ self.min_updates), mix(moment.branch ^ self.min_updates));
        }
        let mut spec = saved.spec;
        spec.storage = self.storage_of.get(name).copied().or(self.storage).unwrap_or(spec.storage);
        if spec.storage != saved.spec.storage {
            moment.moment = moment.moment.stored_as(spec.storage);
            moment.roundings = moment.roundings.saturating_add(1);
        }
        Ok(SavedTable { name: name.into(), spec, salt, moment: Some(moment), ..saved })
    }
}

/// A save's checkpoints are in a subfolder. Its latest may be that of a save which failed, so none is chosen here.
fn point_to_saves(location: &Location, error: &Error) {
    let is_save = |name: &str| name.starts_with("save-") && name.ends_with(".json");
    if matches!(error, Error::Refused(Cause::CheckpointNotFound { latest: None, .. }))
        && location.list("").is_ok_and(|files| files.iter().any(|it| is_save(&it.name)))
    {
        tracing::warn!(
            "{location} holds saves, which embank.torch.resume loads. To restore only their rows, name {}, and the \
             checkpoint that embank.saves gives",
            location.path("tables")
        );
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
    /// An error leaves the cluster as it was, unless it says that the new tables are in place, or may be. Once this has
    /// returned, no shard serves a worker of the old tables.
    pub fn restore(&self, location: &Location, options: RestoreOptions) -> Result<Checkpoint> {
        self.control.call(Call::ProveOperator)?;
        let sees_all =
            self.namespace().is_root() && matches!(self.control.call(Call::Grant)?, Answer::Grant(None));
        // A history is the whole cluster's, so neither a namespace nor a team starts one.
        let is_whole = options.tables.is_none() && sees_all;
        let is_direct = !options.relay && self.is_direct(location)?;
        let Selection { mut checkpoints, mut left_out } = options.select(self, location)?;
        checkpoints.iter().try_for_each(|it| it.check_present(location))?;
        self.revoke_again(location, &checkpoints)?;
        let (before, mut saved_floats) = (self.catalog()?, BTreeMap::new());
        if let Some(warm_start) = options.warm_start {
            for checkpoint in &mut checkpoints {
                saved_floats.extend(warm_start.adapt(checkpoint, &before)?);
            }
        }
        let tables = checkpoints.iter().flat_map(|it| it.tables.clone()).collect();
        let mut whole = Checkpoint { tables, ..checkpoints[0].clone() };

        let (sources, options, saved_floats) = (&checkpoints[..], &options, &saved_floats);
        let restore = Restore {
            transfers: self,
            location,
            checkpoint: &whole,
            sources,
            options,
            saved_floats,
            surplus: &BTreeMap::new(),
            is_direct,
            sees_all,
            is_whole,
        };
        // A restore that is refused has nothing to repeat, and must leave no hold.
        check_free(&before, &restore.names(), options.overwrite)?;
        for Checkpoint { id, tables, .. } in &sources[1..] {
            let (count, name) = (tables.len(), &tables[0].name);
            tracing::warn!(
                "the older checkpoint {id} is the latest of {count} of the tables, such as {name:?}"
            );
        }
        // The others may be next. Whoever may not write is warned below.
        left_out.retain(|(_, name)| before.named(name).is_none() && options.warm_start.is_none());
        for id in BTreeSet::from_iter(left_out.iter().map(|it| it.0)) {
            let _ = location.hold(id);
        }
        let key = frame::checksum(
            format!("{:?}{} {:?}", self.id, self.namespace().as_str(), options.tables).as_bytes(),
        );
        let ids = Vec::from_iter(sources.iter().map(|it| it.id));
        let counts = match options.warm_start {
            Some(_) => location.with_readers_hold(ids[0], || restore.run(&before))?,
            None => location.with_hold(&ids, key, || restore.run(&before))?,
        };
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
    /// See [`WarmStart::adapt`].
    saved_floats: &'a BTreeMap<String, u32>,
    /// Of those `sources` that are known to have any, by number.
    surplus: &'a BTreeMap<u64, Surplus>,
    is_direct: bool,
    /// Whether the caller's catalog is the whole cluster's.
    sees_all: bool,
    /// Whether it starts a new history.
    is_whole: bool,
}

impl Restore<'_> {
    /// Returns how many rows each table has.
    fn run(&self, before: &Catalog) -> Result<Vec<u64>> {
        // The search for a surplus passes every row through the caller, so it waits until the counts are wrong. But
        // no manifest has the counts of a part.
        if self.options.is_partial() {
            return Restore { surplus: &self.find_surplus()?, ..*self }.try_once(before);
        }
        match self.try_once(before) {
            Err(error @ Error::Refused(Cause::Internal(_))) => match self.find_surplus()? {
                surplus if surplus.is_empty() => Err(error),
                surplus => Restore { surplus: &surplus, ..*self }.try_once(&self.transfers.catalog()?),
            },
            outcome => outcome,
        }
    }

    fn find_surplus(&self) -> Result<BTreeMap<u64, Surplus>> {
        let mut found = BTreeMap::new();
        for source in self.sources.iter().filter(|it| Surplus::is_possible(it)) {
            // A warm start has changed the settings and the counts of its tables.
            let mut saved = Checkpoint::read(self.location, source.id)?;
            saved.tables.retain(|table| source.tables.iter().any(|it| it.id == table.id));
            let surplus = count_rows(self.location, &saved, self.transfers.pool)?;
            found.extend((!surplus.is_empty()).then_some((source.id, surplus)));
        }
        Ok(found)
    }

    fn try_once(&self, before: &Catalog) -> Result<Vec<u64>> {
        let loader = if self.is_whole { Loader::WholeRestore } else { Loader::Restore };
        match self.replace_tables(before, loader) {
            Err(error @ Error::Refused(Cause::Conflict(_))) => self.await_same_restore(before)?.ok_or(error),
            outcome => outcome,
        }
    }

    fn replace_tables(&self, before: &Catalog, loader: Loader) -> Result<Vec<u64>> {
        let Self { transfers, location, sources, options, .. } = *self;
        let tables = Vec::from_iter(self.checkpoint.tables.iter().map(|saved| TableInfo {
            staleness: saved.staleness,
            retention: saved.retention,
            is_imported: true,
            salt: saved.salt,
            padding: saved.padding.map(|it| it.id),
            num_embeddings: saved.num_embeddings,
            ..TableInfo::new(saved.id, saved.name.clone(), saved.spec)
        }));
        let names = self.names();
        let replaced = Vec::from_iter(before.tables.iter().filter(|it| names.contains(&*it.name)));
        // A load that is bound to fail would take room from the tables that are in use.
        let check_room = |leaving: &[&TableInfo]| {
            if self.sees_all && leaving.is_empty() && before.tables.iter().all(TableInfo::is_hidden) {
                return Ok(());
            }
            transfers.check_room(location, sources, options.min_updates, &replaced, leaving)
        };
        let verify = || sources.iter().try_for_each(|source| self.verify(&source.shards));
        // Staging reserves the names, so it comes early. But it also ends other loads, which a refusal must not.
        let is_rival = |it: &&TableInfo| name_to_be(it).is_some_and(|name| names.contains(name));
        let rivals = Vec::from_iter(before.tables.iter().filter(is_rival));
        if !rivals.is_empty() {
            check_room(&rivals)?;
            verify()?;
        }
        let staged = transfers.stage(&tables, options.overwrite, loader)?;
        let filled = transfers.with_heartbeats(&staged, || {
            check_room(&[])?;
            if rivals.is_empty() && !replaced.is_empty() {
                verify()?;
            }
            self.fill(&staged.tables)
        });
        match filled.inspect_err(|_| drop(transfers.unstage(&staged.token))) {
            Ok(counts) => transfers.put_in_place(&staged, loader).map(|()| counts),
            Err(Error::Refused(Cause::TableDropped { .. })) => Err(Cause::Conflict(TAKEN_OVER.into()).into()),
            Err(error) => Err(error),
        }
    }

    fn names(&self) -> BTreeSet<&str> {
        self.checkpoint.tables.iter().map(|table| &*table.name).collect()
    }

    /// Reads every file, before any row pushes a live one out of memory.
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

    /// The hidden `tables` are in the checkpoint's order.
    fn fill(&self, tables: &[TableInfo]) -> Result<Vec<u64>> {
        let mut rest = tables;
        for checkpoint in self.sources {
            let part = Self { checkpoint, ..*self };
            let hidden = rest.split_off(..checkpoint.tables.len()).expect("all were staged");
            self.transfers.for_each_shard("restore", self.threads(), |shard, on_progress| {
                let resume = |tables: &[ResumedTable]| {
                    let request =
                        |it: &[_]| self.transfers.request(shard, TransferRequest::Resume(it.into()));
                    tables.chunks(TABLES_PER_RESUME).try_for_each(|it| request(it).map(drop))
                };
                // Rows need their table's clock. The origin comes last, and proves to a copy that it has them all.
                let resumed = part.resumed(hidden, shard);
                let begun = resumed.iter().map(|it| ResumedTable {
                    table: it.table,
                    time_ms: it.time_ms,
                    ..Default::default()
                });
                resume(&Vec::from_iter(begun))?;
                part.load(hidden, shard, on_progress)?;
                resume(&resumed)
            })?;
        }
        self.check_counts(tables)
    }

    fn load(&self, hidden: &[TableInfo], shard: ShardId, on_progress: OnProgress<'_>) -> Result<()> {
        let tables = self.checkpoint.tables.iter();
        let groups = BTreeSet::from_iter(tables.map(|it| self.counted_files(it)));
        groups.into_iter().try_for_each(|it| self.carry_out(self.plan(hidden, shard, it), shard, on_progress))
    }

    /// How many of each shard's latest files count for a `table`.
    fn counted_files(&self, table: &SavedTable) -> usize {
        self.surplus.get(&self.checkpoint.id).and_then(|it| it.counted_files(table.id)).unwrap_or(usize::MAX)
    }

    fn carry_out(&self, plan: RestorePlan, shard: ShardId, on_progress: OnProgress<'_>) -> Result<()> {
        let Self { transfers, location, .. } = *self;
        if !self.is_direct {
            let load = |table, rows| transfers.load(shard, table, rows);
            let count = |table| Ok(totals(vec![transfers.shard_stats(shard, &[table])?], 1)?[0].rows);
            return row_file::restore(location, &plan, shard, (&load, &count), on_progress);
        }
        // A new primary starts over when it is asked, and rows loaded twice do no harm.
        let (mut job, url) = (transfers.job(shard), location.to_string());
        job.run_on_server(&TransferRequest::Restore { job: job.id, url, plan }, on_progress).map(drop)
    }

    /// The proof from end to end that no row went missing between the old shards and the new, and that none is left over.
    fn check_counts(&self, hidden: &[TableInfo]) -> Result<Vec<u64>> {
        let stats = self.transfers.table_stats(&Vec::from_iter(hidden.iter().map(|table| table.id)))?;
        for (saved, found) in self.checkpoint.tables.iter().zip(&stats) {
            planted!(Bug::CheckpointMissesRows, continue);
            planted!(Bug::RestoreSkipsRows, continue);
            planted!(Bug::CheckpointKeepsRemovedRows, continue);
            if (saved.rows, saved.versions) != (found.rows, found.versions) && !self.options.is_partial() {
                return Err(Cause::Internal(format!(
                    "table {:?} came to {} rows and {} optimizer steps, but checkpoint {} recorded {} and {}",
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
        let names = self.names();
        let is_ours = |table: &&TableInfo| name_to_be(table).is_some_and(|name| names.contains(name));
        loop {
            let now = self.transfers.await_restores(|_, tables| tables.iter().any(is_ours))?;
            // A restore of all tables promises a new history, which another's restore may not have started.
            if self.is_whole && now.history == before.history {
                return Ok(None);
            }
            let new_id = |saved: &SavedTable| {
                let table =
                    now.named(&saved.name).filter(|it| it.spec.fixed_part() == saved.spec.fixed_part())?;
                before.table(table.id).is_none().then_some(table.id)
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
    fn resumed(&self, hidden: &[TableInfo], shard: ShardId) -> Vec<ResumedTable> {
        let (same, identity) = (self.same_shard(shard), self.options.identity(&self.sources[0]));
        let lags = same.and_then(|it| it.lags_ms.as_ref());
        let tables = self.checkpoint.tables.iter().zip(hidden).map(|(saved, table)| {
            let then = self.checkpoint.moment_of(saved);
            ResumedTable {
                table: table.id,
                updates: if shard == ShardId(0) { saved.updates } else { 0 },
                history: same.map_or_else(|| saved.round_history.clone(), |it| it.round_history(saved)),
                retention: if shard == ShardId(0) { saved.retention_counts } else { Default::default() },
                time_ms: saved.time_ms.saturating_sub(lags.map_or(0, |lags| lags.of(saved.id))),
                moment: then.moment.share(shard, self.transfers.shards),
                steps: then.steps,
                runs: saved.runs.clone(),
                past: saved
                    .past
                    .iter()
                    .map(|&(ms, rows)| (ms, rows / u64::from(self.transfers.shards)))
                    .collect(),
                origin: Origin {
                    checkpoint: identity,
                    branch: then.branch,
                    updates: then.updates,
                    edits: then.edits,
                    roundings: then.roundings,
                },
            }
        });
        tables.collect()
    }

    /// For the tables that have so many [`counted_files`](Self::counted_files).
    fn plan(&self, hidden: &[TableInfo], shard: ShardId, counted_files: usize) -> RestorePlan {
        let (Checkpoint { shards: saved, tables, .. }, shards) = (self.checkpoint, self.transfers.shards);
        let sources = &saved[overlapping(shard, shards, saved.len())];
        let tables = tables.iter().zip(hidden).filter(|it| self.counted_files(it.0) == counted_files);
        let tables = tables.flat_map(|(table, &TableInfo { id: to, .. })| {
            let (from, salt) = (table.id, table.shard_salt());
            let (floats, anew) = match self.saved_floats.get(&table.name) {
                Some(&floats) => (floats, Some(table.spec)),
                None => (table.spec.row_floats() as u32, None),
            };
            let resets_ages = self.options.warm_start.is_some();
            let rows = RestoredTable { from, to, salt, floats, anew, resets_ages };
            let candidates =
                RestoredTable { from: from.candidates(), to: to.candidates(), floats: 0, ..rows };
            let has_candidates =
                table.retention.has_admission() && !self.options.is_partial() && anew.is_none();
            [rows].into_iter().chain(has_candidates.then_some(candidates))
        });
        // A shard that gets only its own rows goes on from its own time.
        let lags = sources.iter().filter(|_| self.same_shard(shard).is_none()).flat_map(|source| {
            source.files.iter().filter_map(|file| Some((file.name.clone(), source.lags_ms.clone()?)))
        });
        let files = sources.iter().flat_map(|it| &it.files[it.files.len().saturating_sub(counted_files)..]);
        RestorePlan {
            lags: lags.collect(),
            files: files.cloned().collect(),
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
