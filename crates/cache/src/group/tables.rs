//! A host's open tables: whether each can still be used, its counts, and the losses that trainers must be told of.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use embank_rows::{Batch, ShardId, TableId};
use embank_wire::{Cause, Error, History, Lost, MAX_ROUND_BYTES, Push, Rates, Result, TableInfo};

use crate::call::Gradients;
use crate::config::{Handle, HostConfig, Mode, Rank, Table};
use crate::stats::{LaneCounts, Stats};

#[derive(Default)]
pub(super) struct Tables {
    /// The tables, by handle. A table that has failed stays, so that its handle keeps saying why.
    all: Vec<OpenTable>,
    pub history: History,
    /// Whether the lanes have a writer in that history, as they may even if all of its tables were dropped.
    is_history_in_use: bool,
    /// The updates to all tables that are accepted, and have had no outcome yet.
    pending: u64,
    /// The longest lease of any table, under the bounds that it had when it was first opened. Hosts hear of later bounds
    /// in different steps, so those cannot decide how many steps all of them take.
    steps_to_drain: u32,
    /// How often a trainer has been told of a table's losses.
    reports: u64,
    /// The trainers for which [`Self::check_no_loss`] has failed since a table's latest loss.
    forewarned: BTreeSet<(Rank, Handle)>,
    /// See [`Stats::rows_moved`].
    pub rows_moved: Vec<u64>,
}

struct OpenTable {
    table: Arc<Table>,
    /// Why it can no longer be used at all.
    failure: Option<Error>,
    /// It can be written, but not read until it is opened again.
    are_bounds_changed: bool,
    /// Its losses are intended.
    is_abandoned: bool,
    /// The tables that it has replaced, whose losses are told with its own.
    predecessors: Vec<Handle>,
    stats: Stats,
    lanes: Vec<Arc<LaneCounts>>,
    /// For each trainer, the losses that it has not been told of. All are told of lost gradients, which have been added
    /// up. Only its caller is told of a lost overwrite.
    untold: Vec<Option<Lost>>,
    /// For each trainer, the number and the reason of the latest report that it has had.
    told: Vec<Option<(u64, Box<Error>)>>,
}

impl Tables {
    /// Returns the table's handle, and the table itself if the lanes do not know it in this form.
    pub fn open(
        &mut self,
        info: &TableInfo,
        history: History,
        config: &HostConfig,
    ) -> Result<(Handle, Option<Arc<Table>>)> {
        if history < self.history {
            return Err(Error::HistoryChanged);
        }
        let same = self.all.iter().position(|it| it.table.info.id == info.id && it.table.history == history);
        let handle = Handle(same.unwrap_or(self.all.len()) as u32);
        let mut table = match same {
            Some(place) => self.all[place].table.revised(info.clone(), config),
            None => Table::new(handle, info.clone(), history, config),
        };
        if same.is_some() && config.mode() == Mode::Synchronous {
            // If only the drain makes it exact, the shards do not know that, and would send rows ahead that lack a step.
            table.reads_ahead &= table.longest_lease == 0;
            table.longest_lease = table.longest_lease.min(self.steps_to_drain);
        }
        let table = Arc::new(table);
        let Some(open) = self.all.get_mut(handle.0 as usize) else {
            check_room_for_rates(handle.0 as usize + 1, config)?;
            self.is_history_in_use = true;
            self.rows_moved.resize(config.shards as usize, 0);
            self.steps_to_drain = self.steps_to_drain.max(table.longest_lease);
            self.all.push(OpenTable {
                table: table.clone(),
                failure: None,
                are_bounds_changed: false,
                is_abandoned: false,
                predecessors: Vec::new(),
                stats: Stats::default(),
                lanes: Vec::new(),
                untold: vec![None; config.trainers() as usize],
                told: vec![None; config.trainers() as usize],
            });
            return Ok((handle, Some(table)));
        };
        open.failure.clone().map_or(Ok(()), Err)?;
        if (&info.name, info.spec.fixed_part()) != (&open.table.info.name, open.table.spec().fixed_part()) {
            return Err(Error::Invalid(format!("table {} is open under another name or shape", info.id)));
        } else if info.revision <= open.table.info.revision {
            return Ok((handle, None));
        }
        (open.table, open.are_bounds_changed) = (table.clone(), false);
        Ok((handle, Some(table)))
    }

    /// Refuses a job whose rounds would have no room for these tables.
    pub fn check_room(&self, config: &HostConfig) -> Result<()> {
        check_room_for_rates(self.all.len(), config)
    }

    /// Returns the tables as a host trains them that joins the job with this `config`.
    pub fn begin_term(&mut self, config: &HostConfig) -> Vec<Arc<Table>> {
        for OpenTable { table, .. } in &mut self.all {
            *table = Arc::new(table.revised(table.info.clone(), config));
        }
        self.steps_to_drain = self.all.iter().map(|it| it.table.longest_lease).max().unwrap_or(0);
        self.all.iter().map(|it| it.table.clone()).collect()
    }

    pub fn handles(&self) -> Vec<Handle> {
        (0..self.all.len() as u32).map(Handle).collect()
    }

    pub fn get(&self, handle: Handle) -> Result<&Arc<Table>> {
        self.all.get(handle.0 as usize).map(|it| &it.table).ok_or(Error::Closed)
    }

    pub fn for_writing(&self, handle: Handle) -> Result<&Arc<Table>> {
        let table = self.get(handle)?;
        self.all[handle.0 as usize].failure.as_ref().map_or(Ok(table), |failure| Err(failure.clone()))
    }

    pub fn for_reading(&self, handle: Handle) -> Result<&Arc<Table>> {
        let table = self.for_writing(handle)?;
        match self.all[handle.0 as usize].are_bounds_changed {
            true => Err(Cause::StalenessChanged { table: Some(table.info.name.clone()) }.into()),
            false => Ok(table),
        }
    }

    pub fn check_readable(&self, batches: &[(Handle, Arc<Batch>)]) -> Result<()> {
        batches.iter().try_for_each(|(handle, _)| self.for_reading(*handle).map(drop))
    }

    pub fn all_for_reading<'a>(
        &'a self,
        batches: &'a [(Handle, Arc<Batch>)],
    ) -> Result<Vec<(&'a Table, &'a Arc<Batch>)>> {
        batches.iter().map(|(handle, batch)| Ok((&**self.for_reading(*handle)?, batch))).collect()
    }

    /// Fails unless one step's gradients fit their tables.
    pub fn check_writable(&self, gradients: &[Gradients]) -> Result<()> {
        Gradients::check_all(gradients, |table| Ok(self.for_writing(table)?.spec().dim))
    }

    pub fn steps_to_drain(&self) -> u32 {
        self.steps_to_drain
    }

    /// Returns whether that is news.
    pub fn change_bounds(&mut self, handle: Handle, old_revision: u64) -> bool {
        let open = &mut self.all[handle.0 as usize];
        open.table.info.revision == old_revision && !std::mem::replace(&mut open.are_bounds_changed, true)
    }

    /// Returns whether it was still usable.
    pub fn drop_table(&mut self, handle: Handle) -> bool {
        let open = &mut self.all[handle.0 as usize];
        let was_usable = open.failure.is_none();
        open.failure.get_or_insert(Cause::TableDropped { table: Some(open.table.info.name.clone()) }.into());
        was_usable
    }

    /// Returns the tables that were still usable, unless there is nothing to end.
    pub fn end_history(&mut self, reason: &Error) -> Option<Vec<Handle>> {
        let usable = self.all.iter_mut().filter(|it| it.failure.is_none());
        let fail = |it: &mut OpenTable| {
            it.failure = Some(reason.clone());
            it.table.handle
        };
        std::mem::take(&mut self.is_history_in_use).then(|| usable.map(fail).collect())
    }

    /// Returns a table's handles. Their losses pass to the `successor`, or are not reported if that `is_intended`.
    pub fn abandon(&mut self, table: TableId, successor: Option<Handle>, is_intended: bool) -> Vec<Handle> {
        let is_meant = |it: &&mut OpenTable| it.table.info.id == table && Some(it.table.handle) != successor;
        let (mut handles, mut earlier) = (Vec::new(), Vec::new());
        for open in self.all.iter_mut().filter(is_meant) {
            open.is_abandoned |= is_intended;
            handles.push(open.table.handle);
            earlier.append(&mut open.predecessors);
        }
        if let Some(successor) = successor.and_then(|it| self.all.get_mut(it.0 as usize)) {
            successor.predecessors.extend(earlier.iter().chain(&handles));
        }
        handles
    }

    /// Counts an unrepeatable event, unless no row of the table can have had a lease.
    pub fn count_broken_leases(&mut self, handle: Handle) {
        let OpenTable { table, stats, .. } = &mut self.all[handle.0 as usize];
        let is_used = stats.lookups + stats.updates_accepted > 0;
        stats.unrepeatable_events += u64::from(is_used && table.longest_lease > 0);
    }

    /// Counts a loss, and keeps it for each of its `owners` until that trainer has been told.
    pub fn lose(&mut self, handle: Handle, lost: Lost, owners: impl IntoIterator<Item = Rank>) {
        let open = &mut self.all[handle.0 as usize];
        let reason = match *lost.reason {
            // A shard no longer knows the name of a table that was dropped.
            Error::Refused(Cause::TableDropped { .. }) => {
                Cause::TableDropped { table: Some(open.table.info.name.clone()) }.into()
            }
            reason => reason,
        };
        let lost = Lost { reason: open.failure.clone().unwrap_or(reason).into(), ..lost };
        open.stats.updates_refused += lost.refused;
        open.stats.updates_unknown += lost.unknown;
        self.pending -= lost.refused + lost.unknown;
        for rank in owners {
            let untold = &mut open.untold[rank.0 as usize];
            *untold = Some(combine(untold.take(), lost.clone()));
            self.forewarned.remove(&(rank, handle));
        }
    }

    pub fn count_overtaken(&mut self, handle: Handle, updates: u64) {
        self.all[handle.0 as usize].stats.updates_overtaken += updates;
    }

    /// Fails once for each trainer and untold loss of a table. The next step, flush or close still counts that loss.
    pub fn check_no_loss(&mut self, rank: Rank, table: Handle) -> Result<()> {
        let untold = self.all[table.0 as usize].untold[rank.0 as usize].clone();
        untold
            .filter(|_| self.forewarned.insert((rank, table)))
            .map_or(Ok(()), |lost| Err(Lost { refused: 0, unknown: 0, ..lost }.into()))
    }

    pub fn take_lost(&mut self, rank: Rank, tables: &[Handle]) -> Option<Lost> {
        let replaced =
            Vec::from_iter(tables.iter().flat_map(|it| &self.all[it.0 as usize].predecessors).copied());
        let untold = replaced.iter().chain(tables).filter_map(|handle| {
            let open = &mut self.all[handle.0 as usize];
            let lost = open.untold[rank.0 as usize].take().filter(|_| !open.is_abandoned)?;
            self.reports += 1;
            open.told[rank.0 as usize] = Some((self.reports, lost.reason.clone()));
            Some(lost)
        });
        untold.reduce(|earlier, lost| combine(Some(earlier), lost))
    }

    pub fn reports(&self) -> u64 {
        self.reports
    }

    /// Ends a call that waited for acknowledgements, and began after so many `earlier_reports`. It also fails if another
    /// of the trainer's calls has been told of a loss meanwhile, but does not count those updates again.
    pub fn check_flushed(&mut self, rank: Rank, tables: &[Handle], earlier_reports: u64) -> Result<()> {
        self.take_lost(rank, tables).map_or(Ok(()), Err)?;
        let mut told = tables.iter().filter_map(|it| self.all[it.0 as usize].told[rank.0 as usize].as_ref());
        told.find(|(number, _)| *number > earlier_reports)
            .map_or(Ok(()), |(_, reason)| Err(Lost { refused: 0, unknown: 0, reason: reason.clone() }.into()))
    }

    pub fn add_lane(&mut self, handle: Handle, counts: Arc<LaneCounts>) {
        self.all[handle.0 as usize].lanes.push(counts);
    }

    pub fn count(&mut self, acknowledged: u64, moved: &[(ShardId, u64)]) {
        moved.iter().for_each(|&(shard, rows)| self.rows_moved[shard.0 as usize] += rows);
        self.pending -= acknowledged;
    }

    pub fn count_lookup(&mut self, handle: Handle, batch: &Batch, wait: Duration) {
        let stats = &mut self.all[handle.0 as usize].stats;
        stats.lookups += batch.occurrences();
        stats.distinct_rows += batch.distinct().len() as u64;
        stats.lookup_wait_us.record(wait.as_micros() as u64);
    }

    pub fn count_accepted(&mut self, handle: Handle, updates: usize) {
        self.all[handle.0 as usize].stats.updates_accepted += updates as u64;
        self.pending += updates as u64;
    }

    /// For the updates of a void step.
    pub fn take_back(&mut self, handle: Handle, updates: u64) {
        self.all[handle.0 as usize].stats.updates_accepted -= updates;
        self.pending -= updates;
    }

    pub fn pending(&self) -> u64 {
        self.pending
    }

    pub fn ids(&self) -> impl Iterator<Item = embank_rows::TableId> {
        self.all.iter().map(|it| it.table.info.id)
    }

    pub fn stats(&self) -> impl Iterator<Item = Stats> {
        (0..self.all.len() as u32).filter_map(|table| self.stats_of(Handle(table)))
    }

    pub fn stats_of(&self, table: Handle) -> Option<Stats> {
        let open = self.all.get(table.0 as usize)?;
        let mut stats = open.stats.clone();
        open.lanes.iter().for_each(|counts| counts.add_to(&mut stats));
        Some(stats)
    }
}

/// Both losses, with the reason for the first.
fn combine(earlier: Option<Lost>, lost: Lost) -> Lost {
    let Some(earlier) = earlier else { return lost };
    Lost { refused: earlier.refused + lost.refused, unknown: earlier.unknown + lost.unknown, ..earlier }
}

/// Both parts of every host name the tables' rates, even if they have no rows, and each table may have its own.
fn check_room_for_rates(tables: usize, config: &HostConfig) -> Result<()> {
    let hosts = config.job.as_ref().map_or(1, |job| job.hosts as usize);
    let (none, one) = (Push::max_empty_bytes(&Rates::default()), Push::max_empty_bytes(&Rates::all(0.0)));
    let most = (MAX_ROUND_BYTES / (2 * hosts)).saturating_sub(none) / (one - none);
    if config.mode() == Mode::Synchronous && tables > most {
        return Err(Error::Invalid(format!(
            "a synchronous job of {hosts} hosts has room for at most {most} tables: let fields share a table, or use fewer hosts"
        )));
    }
    Ok(())
}
