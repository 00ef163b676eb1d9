//! No gradient from before a load lands after it, and nobody is shut out needlessly or from only some shards.
//!
//! A host's *training* of a table runs from its first update until it reopens the table. A load shuts out each training
//! that had begun before the load did, and none that begins once every shard announces it or any enforces it. In between,
//! either is right. A synchronous job begins when its last host does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_rows::{RowId, ShardId, TableId};
use embank_shard::{LogEntry, Shard};
use embank_wire::{FenceStage, Generation, Refusal, Reply, ReplyBody, TableInfo, Time};

use super::CacheId;
use super::log::Committed;
use crate::env::{Counters, count};
use crate::oracle::rows_of;
use crate::plan::{Plan, Training as Kind};
use crate::transcript::Caller;

/// A first update that waits for less than this has had its answer, and need not go by an old one.
const ANSWERED_WITHIN: Duration = Duration::from_millis(900);

#[derive(Default)]
pub(crate) struct Generations {
    loads: BTreeMap<(TableId, Generation), Load>,
    enforced: BTreeMap<(ShardId, TableId), Generation>,
    /// When all of a host's trainers had handed each step over.
    steps: BTreeMap<(CacheId, u64), Time>,
    trainings: BTreeMap<(CacheId, TableId), Vec<Training>>,
    /// The highest load after which each cache has written to a table, and the lowest that has shut it out.
    passed: BTreeMap<(CacheId, TableId), Generation>,
    refused: BTreeMap<(CacheId, TableId), Generation>,
    /// An operator has begun another history, in which generations start anew. The loaders stop there.
    is_over: bool,
}

struct Load {
    began: Time,
    announced_on: BTreeSet<ShardId>,
    /// When the last shard had.
    announced: Option<Time>,
}

struct Training {
    first_step: u64,
    /// When the last call that had gradients for that step began, unless one of them may have gone unanswered.
    asked: Option<Time>,
    is_over: bool,
    /// How many updates of each row have been accepted, less those that were counted against a load.
    updates: BTreeMap<RowId, u64>,
}

impl Generations {
    /// Notes that a cache's later updates of a table belong to a new training.
    pub fn reopen(&mut self, cache: CacheId, table: TableId) {
        self.trainings.entry((cache, table)).or_default().iter_mut().for_each(|it| it.is_over = true);
    }

    /// Notes the `state` of a primary in service. Its backup may apply an entry first, but announces it to nobody.
    pub fn note_service(&mut self, now: Time, shard: ShardId, state: &Shard, plan: &Plan) {
        for (&(table, generation), load) in self.loads.iter_mut().filter(|it| it.1.announced.is_none()) {
            load.announced_on.extend((state.announced(table) >= generation).then_some(shard));
            load.announced = (load.announced_on.len() == plan.settings.shards as usize).then_some(now);
        }
    }

    pub(super) fn accept_step(
        &mut self,
        now: Time,
        cache: CacheId,
        caller: Caller,
        updates: &[(&TableInfo, &[RowId])],
    ) {
        for &(table, ids) in updates {
            let trainings = self.trainings.entry((cache, table.id)).or_default();
            if trainings.last().is_none_or(|it| it.is_over) {
                let (first_step, asked) = (caller.step, Some(caller.began));
                trainings.push(Training { first_step, asked, is_over: false, updates: BTreeMap::new() });
            }
            let training = trainings.last_mut().expect("there is one by now");
            if training.first_step == caller.step {
                let is_answered = now - caller.began < ANSWERED_WITHIN;
                training.asked = training.asked.filter(|_| is_answered).map(|it| it.max(caller.began));
            }
            ids.iter().for_each(|&id| *training.updates.entry(id).or_default() += 1);
        }
    }

    pub(super) fn take_step(&mut self, now: Time, cache: CacheId, step: u64) {
        self.steps.insert((cache, step), now);
    }

    pub(super) fn apply(&mut self, now: Time, committed: &Committed, plan: &Plan, counters: &mut Counters) {
        self.is_over |= committed.is_of_a_later_history();
        if self.is_over {
            return;
        }
        let (shard, is_round) = (committed.shard, matches!(committed.entry, LogEntry::Round(_)));
        if let LogEntry::Fence(fence) = &committed.entry {
            for &table in &fence.tables {
                let is_first = !self.loads.contains_key(&(table, fence.generation));
                let new = Load { began: now, announced_on: BTreeSet::new(), announced: None };
                let load = self.loads.entry((table, fence.generation)).or_insert(new);
                assert!(
                    is_first == (fence.stage == FenceStage::Draw),
                    "shared: two loads draw generation {}",
                    fence.generation
                );
                if fence.stage >= FenceStage::Enforce {
                    load.announced.get_or_insert(now);
                    let enforced = self.enforced.entry((shard, table)).or_default();
                    assert!(fence.generation >= *enforced, "overwritten: a load goes on after a later one");
                    *enforced = fence.generation;
                }
            }
        }
        for (cache, push) in committed.pushes() {
            for row in rows_of(push) {
                let Some(&enforced) = self.enforced.get(&(shard, row.table)) else { continue };
                match cache {
                    Some(cache) => self.check_update(cache, (row.table, row.id), row.updates, enforced, plan),
                    None => assert!(
                        crate::loader::generation_of(row.id) == enforced,
                        "overwritten: a load writes after a later one has begun to"
                    ),
                }
                // A round passes for all hosts of its job, whether or not they had rows in it.
                let hosts = cache.into_iter().flat_map(|cache| hosts(cache, plan));
                for host in hosts.filter(|&host| is_round || Some(host) == cache) {
                    self.note_passed(host, row.table, enforced);
                }
                count(counters, "updates applied after a load", row.updates);
            }
        }
    }

    pub(super) fn hear(&mut self, cache: CacheId, reply: &Reply, plan: &Plan, counters: &mut Counters) {
        let ReplyBody::Refused { refusal, .. } = &reply.body else { return };
        count(counters, "rounds whose hosts had to agree", matches!(refusal, Refusal::Disagreed(_)).into());
        let (&Refusal::ShutOut { table, enforced }, false) = (refusal, self.is_over) else { return };
        count(counters, "pushes shut out", 1);
        let announced = self.loads[&(table, enforced)].announced;
        // A later training cannot be told from the first by its refusals. It must get through in the end, as all must.
        let firsts =
            Vec::from_iter(hosts(cache, plan).filter_map(|it| self.trainings.get(&(it, table))?.first()));
        let is_late =
            |it: &&Training| it.asked.zip(announced).is_some_and(|(asked, announced)| asked > announced);
        assert!(
            !firsts.iter().all(is_late),
            "needless: load {enforced} of table {table} shuts out {cache:?}, which began after it"
        );
        let refused = self.refused.entry((cache, table)).or_insert(enforced);
        *refused = enforced.min(*refused);
        self.check_all_or_none(cache, table);
    }

    /// Checks so many `updates` of a row that a shard applies after it has `enforced` a load.
    fn check_update(
        &mut self,
        cache: CacheId,
        (table, id): (TableId, RowId),
        mut updates: u64,
        enforced: Generation,
        plan: &Plan,
    ) {
        let load = self.loads[&(table, enforced)].began;
        for place in 0..self.trainings[&(cache, table)].len() {
            if self.began(cache, table, place, plan).is_none_or(|began| began >= load) {
                let training = &mut self.trainings.get_mut(&(cache, table)).expect("it was just used")[place];
                let left = training.updates.entry(id).or_default();
                let taken = updates.min(*left);
                (*left, updates) = (*left - taken, updates - taken);
            }
        }
        assert!(
            updates == 0,
            "overwritten: {cache:?} began before load {enforced} of table {table}, and writes after it"
        );
    }

    fn note_passed(&mut self, cache: CacheId, table: TableId, enforced: Generation) {
        let passed = self.passed.entry((cache, table)).or_default();
        *passed = enforced.max(*passed);
        self.check_all_or_none(cache, table);
    }

    fn check_all_or_none(&self, cache: CacheId, table: TableId) {
        let has_one_training = self.trainings.get(&(cache, table)).is_some_and(|all| all.len() == 1);
        if let (Some(passed), Some(refused)) =
            (self.passed.get(&(cache, table)), self.refused.get(&(cache, table)))
        {
            assert!(
                passed < refused || !has_one_training,
                "partial: load {refused} of table {table} shuts out {cache:?}, which writes after load {passed}"
            );
        }
    }

    /// The time by which a training had certainly begun, if it has.
    fn began(&self, cache: CacheId, table: TableId, place: usize, plan: &Plan) -> Option<Time> {
        let taken = |cache: CacheId, steps_later: u64| {
            let step = self.trainings.get(&(cache, table))?.get(place)?.first_step + steps_later;
            self.steps.get(&(cache, step)).copied()
        };
        let by_all = hosts(cache, plan).try_fold(Time(0), |last, host| Some(last.max(taken(host, 0)?)));
        // Some hosts may have had no gradient for the table yet. But no host gets two steps beyond an open round.
        by_all.into_iter().chain(hosts(cache, plan).filter_map(|host| taken(host, 2))).min()
    }
}

/// The caches that have to agree with this one, itself included.
fn hosts(cache: CacheId, plan: &Plan) -> impl Iterator<Item = CacheId> + use<> {
    let workers =
        if plan.training == Kind::Synchronous { 0..plan.workers } else { cache.worker..cache.worker + 1 };
    workers.map(move |worker| CacheId { worker, ..cache })
}
