//! The read bound, the write bound, rising versions and a host's own updates, checked at every call of one cache.

use std::collections::{BTreeMap, VecDeque};

use embank_cache::Rank;
use embank_rows::{RowId, ShardId, TableId, Version};
use embank_wire::{History, Push, Sequence, TableInfo, Time, WriterId};

use crate::env::Env;
use crate::oracle::SentRow;
use crate::plan::Training;
use crate::transcript::{Caller, Rows};

/// The checks on each table of one cache.
#[derive(Default)]
pub(crate) struct AllPromises {
    tables: BTreeMap<TableId, Promises>,
    sent: BTreeMap<(ShardId, WriterId), WriterPushes>,
}

#[derive(Default)]
struct WriterPushes {
    history: History,
    heard: Sequence,
    /// The rows of each push after that.
    unacknowledged: BTreeMap<Sequence, Vec<SentRow>>,
}

pub(crate) struct Promises {
    worker: usize,
    table: TableId,
    is_solo: bool,
    limits: Limits,
    rows: BTreeMap<RowId, RowRecord>,
    /// For each trainer, the step in which it last flushed or drained.
    flushed_in: BTreeMap<Rank, u64>,
    /// How many updates the cache has given up on. It does not say of which rows.
    pub lost: u64,
}

/// The loosest that the table has had since the cache began.
#[derive(Clone, Copy, Default)]
struct Limits {
    read_bound: u64,
    write_bound: u64,
    /// A lookup may lack the host's own updates of so many of the steps before it.
    steps_unseen: u64,
}

#[derive(Default)]
struct RowRecord {
    /// The step of each update that the cache has accepted.
    accepted: Vec<u64>,
    /// Who made each of those and when, less those that the worker has heard are applied.
    unacknowledged: VecDeque<Caller>,
    /// How many updates were unacknowledged when an earlier cache ended.
    in_doubt: u64,
    /// The version last shown to each trainer: by a lookup or a solo host's read, or by another host's read.
    shown: BTreeMap<(Rank, bool), Version>,
    /// Each rise in the highest version that any of the host's trainers has been shown, with its true time.
    told: Vec<(Time, Version)>,
}

impl AllPromises {
    pub fn open(&mut self, worker: usize, info: &TableInfo, env: &mut Env) {
        env.oracle.note_table(info);
        let (staleness, is_solo) = (info.staleness, !env.plan.has_rounds());
        let Promises { limits, .. } = self.tables.entry(info.id).or_insert_with(|| Promises {
            worker,
            table: info.id,
            is_solo,
            limits: Limits::default(),
            rows: BTreeMap::new(),
            flushed_in: BTreeMap::new(),
            lost: 0,
        });
        limits.read_bound = limits.read_bound.max(staleness.read_bound.into());
        limits.write_bound = limits.write_bound.max(staleness.write_bound.into());
        let is_exact = is_solo || (env.plan.training == Training::Synchronous && env.plan.is_exact(info));
        limits.steps_unseen = limits.steps_unseen.max(if is_exact { 0 } else { limits.write_bound - 1 });
    }

    pub fn of(&mut self, table: TableId) -> &mut Promises {
        self.tables.get_mut(&table).expect("the table was opened")
    }

    pub fn all(&mut self) -> impl Iterator<Item = &mut Promises> {
        self.tables.values_mut()
    }

    /// Checks the count of `pending` updates that a trainer is told with a step. If its agent dies, it reports at most
    /// so many as in doubt, or none after a flush.
    pub fn check_in_doubt(&self, pending: u64) {
        let rows = self.tables.values().flat_map(|promises| promises.rows.values());
        let unacknowledged = rows.map(|row| row.unacknowledged.len() as u64).sum::<u64>();
        let lost = self.tables.values().map(|promises| promises.lost).sum::<u64>();
        assert!(
            pending + lost >= unacknowledged,
            "in doubt: a host counts {pending} of {unacknowledged} pending updates"
        );
    }

    /// Forgets all but how many updates of each row may never be applied.
    pub fn for_next_attempt(mut self) -> Self {
        self.sent.clear();
        for promises in self.tables.values_mut() {
            (promises.limits, promises.flushed_in, promises.lost) = Default::default();
            for row in promises.rows.values_mut() {
                *row = RowRecord {
                    in_doubt: row.in_doubt + row.unacknowledged.len() as u64,
                    ..RowRecord::default()
                };
            }
        }
        self
    }

    pub fn note_push(&mut self, shard: ShardId, history: History, push: &Push, rows: Vec<SentRow>) {
        let pushes = self.sent.entry((shard, push.writer)).or_default();
        if pushes.history != history {
            *pushes = WriterPushes { history, ..WriterPushes::default() };
        }
        if push.sequence > pushes.heard {
            pushes.unacknowledged.insert(push.sequence, rows);
        }
    }

    /// Notes that the worker has heard, in whatever answer, how far a writer's pushes are applied.
    pub fn note_applied(&mut self, shard: ShardId, writer: WriterId, applied: Sequence) {
        let Some(pushes) = self.sent.get_mut(&(shard, writer)) else { return };
        pushes.heard = pushes.heard.max(applied);
        let later = pushes.unacknowledged.split_off(&applied.next());
        for row in std::mem::replace(&mut pushes.unacknowledged, later).into_values().flatten() {
            let pending = &mut self.of(row.table).rows.entry(row.id).or_default().unacknowledged;
            pending.drain(..pending.len().min(row.updates as usize));
        }
    }
}

impl Promises {
    /// Checks updates that were accepted.
    pub fn check_update(&mut self, caller: Caller, ids: &[RowId]) {
        for &id in ids {
            let row = self.rows.entry(id).or_default();
            row.accepted.push(caller.step);
            row.unacknowledged.push_back(caller);
            let count = row.unacknowledged.iter().filter(|it| it.rank == caller.rank).count() as u64;
            let is_within = count <= self.limits.write_bound + self.lost;
            assert!(is_within, "write bound: worker {} has {count} updates of row {id} pending", self.worker);
        }
    }

    /// Checks a flush or a drain that has succeeded.
    pub fn check_flush(&mut self, caller: Caller) {
        self.flushed_in.insert(caller.rank, caller.step);
        let pending = self.rows.values().flat_map(|row| &row.unacknowledged);
        let count = pending.filter(|it| it.step < caller.step).count() as u64;
        assert!(
            count <= self.lost,
            "unflushed: worker {} has {count} updates pending after a flush",
            self.worker
        );
    }

    /// The caller `may_see_more` than the steps before its own if it is a second thread, or if its job has ended.
    pub fn check_lookup(&mut self, caller: Caller, rows: &Rows, may_see_more: bool, env: &mut Env) {
        env.count("lookups checked", 1);
        self.check_rising(caller, false, rows, env);
        if env.oracle.expects_loss {
            return;
        }
        let (worker, table) = (self.worker, self.table);
        let horizon = Time(caller.began.0.saturating_sub(env.plan.cache.max_read_delay.as_nanos() as u64));
        let flushed_in = self.flushed_in.get(&caller.rank).copied().unwrap_or(0);
        let first_unseen = caller.step.saturating_sub(self.limits.steps_unseen).max(flushed_in);
        for (id, version, values) in rows.iter() {
            let row = &self.rows[&id];
            let told =
                row.told.iter().rfind(|(at, _)| *at < caller.began).map_or(0, |(_, version)| version.0);
            let newest = env.oracle.acknowledged_version(table, id, horizon).max(told);
            let is_within = version.0 + self.limits.read_bound >= newest;
            assert!(is_within, "read bound: worker {worker} got row {id} at {version}, long after {newest}");
            let Some(cells) = env.oracle.cells(table, values) else { continue };
            let (own, accepted) = (cells[worker], env.oracle.accepted(table, id, Some(worker)));
            let since = |step| row.accepted.iter().filter(|&&it| it >= step).count() as u64;
            let lost = row.in_doubt + self.lost.min(row.unacknowledged.len() as u64);
            let most = if may_see_more { accepted } else { accepted - since(caller.step) };
            let least = (accepted - since(first_unseen)).saturating_sub(lost);
            let least = if env.oracle.is_forgetful(table) { 0 } else { least };
            let is_each_once = (least..=most).contains(&own);
            assert!(
                is_each_once,
                "own updates: worker {worker} sees {own} in row {id}, and not {least} to {most}"
            );
            let (all, steps) = (cells.iter().sum::<u64>(), env.oracle.steps(table, version));
            let fits = steps <= all && (!self.is_solo || steps * env.plan.most_trainers() >= all - own);
            assert!(fits, "wrong row: {cells:?} cannot be version {version} of row {id}");
        }
    }

    pub fn check_read(&mut self, caller: Caller, rows: &Rows, env: &mut Env) {
        self.check_rising(caller, !self.is_solo, rows, env);
        for (id, version, values) in rows.iter() {
            env.oracle.check_row(self.table, id, version, values, caller.began);
        }
    }

    fn check_rising(&mut self, caller: Caller, is_apart: bool, rows: &Rows, env: &Env) {
        for (id, version, _) in rows.iter() {
            let row = self.rows.entry(id).or_default();
            let before = row.shown.insert((caller.rank, is_apart), version).unwrap_or_default();
            let rises = version >= before || env.oracle.expects_loss;
            assert!(rises, "version fell: worker {} got row {id} at {version} after {before}", self.worker);
            if row.told.last().is_none_or(|&(_, highest)| highest < version) {
                row.told.push((env.now, version));
            }
        }
    }
}
