//! One life of a worker's cache, with all that its trainers share. A job that ends is followed by another attempt.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::{
    Call, Control, Handle, HostConfig, JobSpec, Outcome, PendingCall, Rank, Stats, Term, WindowOptions,
    Windows,
};
use embank_rows::{Batch, TableId};
use embank_wire::{Catalog, Cause, Claim, Error, Step, TableInfo, Time};
use rand::Rng;

use crate::cache::Cache;
use crate::env::Env;
use crate::launcher::{Membership, first_checked_step};
use crate::plan::{Plan, Training};
use crate::promises::AllPromises;
use crate::rules::{self, CacheId};
use crate::transcript::Caller;
use crate::workload::{Batches, Workload};

pub(crate) struct WorkerLife {
    pub worker: usize,
    /// The hosts of one attempt at a synchronous job have the same.
    pub number: u64,
    pub cache: Cache,
    pub is_job: bool,
    config: HostConfig,
    /// How many iterations of its script an earlier attempt has run.
    resumed_after: u64,
    /// Its trainers have drained for a save, from which the next attempt resumes.
    pub has_saved: bool,
    pub membership: Option<Membership>,
    /// The names of its tables, with those that can be used.
    pub tables: Vec<(String, Option<OpenTable>)>,
    /// The table of each handle that the cache has given out.
    handles: Vec<TableId>,
    /// The updates of the steps to which nobody objects.
    pub handed_over: BTreeMap<Handle, u64>,
    /// How many of those were [taken back](Self::taken_back) before the present term.
    taken_back_earlier: BTreeMap<TableId, u64>,
    pub promises: AllPromises,
    /// A trainer has found that a table was changed.
    pub must_reopen: bool,
    /// One of its trainers has left the job or heard that it is over, or a shard has refused a part in a way that ends it.
    pub may_have_ended: bool,
    /// Its cache has been told of a later history than the first.
    pub is_in_later_history: bool,
    /// Its trainers take no more steps, and close.
    pub is_finishing: bool,
    /// The step that its first trainer is in.
    pub first_trainers_step: u64,
    /// These two count earlier attempts too.
    pub steps: u64,
    pub longest_wait: Duration,
}

#[derive(Clone)]
pub(crate) struct OpenTable {
    pub handle: Handle,
    pub info: TableInfo,
}

impl WorkerLife {
    pub fn new(worker: usize, number: u64, env: &mut Env) -> Self {
        Self::start(worker, number, env.plan.clone(), env)
    }

    /// The attempt that goes on from this one's save.
    pub fn resume(&self, env: &mut Env) -> Self {
        env.count("hosts that resumed from a save", 1);
        let plan = Plan { first_step: self.first_trainers_step, ..env.plan.clone() };
        let resumed_after = plan.windows.and_then(|it| it.saves_after).expect("it has saved");
        Self { resumed_after, ..Self::start(self.worker, self.number + 1, plan, env) }
    }

    fn start(worker: usize, number: u64, plan: Plan, env: &mut Env) -> Self {
        let forever = Duration::from_secs(1 << 20);
        let (names, cache) = plan.tables_and_cache(worker, &mut env.rng);
        let job = |name, host: usize, hosts: usize| JobSpec {
            name,
            host: host as u32,
            hosts: hosts as u32,
            trainers: plan.trainers(worker),
            is_synchronous: plan.training != Training::FreeRunning,
            first_step: Step(plan.first_step),
            host_timeout: plan.host_timeout,
            term: None,
        };
        let term = env.launcher.as_ref().and_then(|launcher| launcher.term_of(worker));
        let job = match plan.training {
            Training::Undeclared => None,
            Training::OneHostJobs => Some(job(format!("{worker}.{number}"), 0, 1)),
            Training::Synchronous if let Some(Term { number, host, hosts, first_step }) = term => {
                Some(JobSpec {
                    term: Some(number),
                    first_step,
                    ..job("members".into(), host as _, hosts as _)
                })
            }
            // No result may depend on the job's name.
            Training::Synchronous => Some(job(format!("{}.{number}", plan.timing), worker, plan.workers)),
            Training::FreeRunning => Some(job("free".into(), worker, plan.workers)),
        };
        let patience = if plan.script.is_some() { forever } else { Duration::from_secs(1) };
        let (shards, seed) = (plan.settings.shards, env.rng.random());
        let config = HostConfig {
            cache,
            job,
            shards,
            leave_timeout: patience,
            full_timeout: patience,
            push_bytes: plan.push_bytes,
            seed,
        };
        Self {
            worker,
            number,
            cache: Cache::new(&config, env),
            is_job: config.job.is_some(),
            config,
            resumed_after: 0,
            has_saved: false,
            membership: term.map(|term| Membership { term, trainers_behind: 0, begun: term.number }),
            tables: names.into_iter().map(|name| (name, None)).collect(),
            handles: Vec::new(),
            handed_over: BTreeMap::new(),
            taken_back_earlier: BTreeMap::new(),
            promises: AllPromises::default(),
            must_reopen: false,
            may_have_ended: false,
            is_in_later_history: false,
            is_finishing: false,
            first_trainers_step: first_checked_step(term.map_or(0, |it| it.number), &plan),
            steps: 0,
            longest_wait: Duration::ZERO,
        }
    }

    /// Opens its tables as the `catalog` describes them. A job keeps to those that it began with.
    pub fn open_tables(&mut self, now: Time, catalog: &Catalog, env: &mut Env) {
        let is_fixed = self.is_job && !self.handles.is_empty();
        for (name, open) in &mut self.tables {
            let is_the_same = |info: &&TableInfo| open.as_ref().is_some_and(|open| open.info.id == info.id);
            let Some(info) = catalog.named(name).filter(|info| !is_fixed || is_the_same(info)) else {
                *open = None;
                continue;
            };
            let call = Call::Control(Control::Open { table: info.clone(), history: catalog.history });
            match self.cache.group.poll(now, &mut PendingCall::new(now, Rank(0), call)) {
                Poll::Ready(Ok(Outcome::Opened(handle))) => {
                    self.handles.extend((handle.0 as usize == self.handles.len()).then_some(info.id));
                    self.promises.open(self.worker, info, env);
                    *open = Some(OpenTable { handle, info: info.clone() });
                }
                // A shard has been quicker than the map.
                Poll::Ready(Err(Error::HistoryChanged | Error::Refused(Cause::TableDropped { .. }))) => {}
                other => panic!("worker {} cannot open {name}: {other:?}", self.worker),
            }
        }
        if !is_fixed && env.plan.training == Training::Synchronous {
            let open = self.tables.iter().flat_map(|(_, open)| open);
            let longest = open.map(|it| it.info.staleness.longest_lease(&it.info.spec.optimizer)).max();
            env.declared_leases.entry(self.number).or_default().extend(longest);
        }
        let is_one_missing = self.tables.iter().any(|(_, open)| open.is_none());
        self.must_reopen = self.has_no_table() || (is_one_missing && !self.is_job);
        self.cache.pass_on(env);
    }

    /// Hosts that train together have the same: that of their term, or else of their attempt.
    pub fn company(&self) -> u64 {
        self.membership.as_ref().map_or(self.number, |it| it.term.number)
    }

    pub fn workload(&self, rank: Rank, env: &Env) -> Workload {
        let company = if self.resumed_after > 0 { 0 } else { self.company() };
        Workload::new(&env.plan, self.worker, rank.0, company, self.tables.len())
            .in_term(self.membership.as_ref().map(|it| it.term))
            .after(self.resumed_after)
    }

    /// A trainer's side of the job's windows, if the plan has any.
    ///
    /// A real job has none once it has a term. This one has them in every term, so that it regroups amid them again and again.
    pub fn windows(&self, rank: Rank, env: &Env) -> Option<Windows> {
        let options = WindowOptions { skips_ramp: env.plan.windows?.skips_ramp };
        let mut job = JobSpec { term: None, ..self.config.job.clone()? };
        if let Some(Membership { term, .. }) = self.membership {
            (job.host, job.hosts, job.first_step) = (term.host, term.hosts, term.first_step);
        }
        Some(Windows::new(&job, rank, self.config.shards, self.config.cache, options))
    }

    /// The workers that are the hosts of a `company`.
    pub fn workers_in(&self, company: u64, env: &Env) -> Vec<usize> {
        env.launcher
            .as_ref()
            .map_or_else(|| (0..env.plan.workers).collect(), |it| it.workers_in(company).to_vec())
    }

    /// Notes that a trainer has begun a term. When the first does, all earlier steps have had their verdicts.
    pub fn note_regroup(&mut self) {
        let membership = self.membership.as_mut().expect("it has a launcher");
        membership.trainers_behind -= 1;
        if std::mem::replace(&mut membership.begun, membership.term.number) != membership.begun {
            self.taken_back_earlier = self.taken_back().collect();
        }
    }

    pub fn id(&self) -> CacheId {
        CacheId { worker: self.worker, attempt: self.number }
    }

    /// Checks what the cache has counted, perhaps after a `flush` of all tables.
    pub fn check_stats(&self, flush: Option<Caller>, env: &Env) {
        self.stats().for_each(|(table, stats)| rules::check_stats(self.id(), table, &stats, flush, env));
    }

    pub fn has_no_table(&self) -> bool {
        self.handles.is_empty()
    }

    /// Those of the batches whose tables are open.
    pub fn usable(&self, batches: &Batches) -> Vec<(OpenTable, Arc<Batch>)> {
        batches.iter().filter_map(|(i, batch)| Some((self.tables[*i].1.clone()?, batch.clone()))).collect()
    }

    /// The cache's counts, with their tables. A table has one for each history.
    pub fn stats(&self) -> impl Iterator<Item = (TableId, Stats)> {
        self.handles.iter().copied().zip(self.cache.group.all_stats())
    }

    /// How many updates the cache has given up on.
    pub fn lost(&self) -> u64 {
        self.stats().map(|(_, stats)| stats.updates_refused + stats.updates_unknown).sum()
    }

    /// For each table, the updates of a step that the host took back because it left its rounds without a verdict.
    pub fn taken_back(&self) -> impl Iterator<Item = (TableId, u64)> {
        self.handed_over.iter().filter_map(|(&handle, &count)| {
            let (table, stats) = (self.handles[handle.0 as usize], self.cache.group.stats(handle)?);
            // A step that awaits its verdict counts as accepted, and would hide those.
            let earlier = self.taken_back_earlier.get(&table).copied().unwrap_or(0);
            Some((table, count.saturating_sub(stats.updates_accepted).max(earlier)))
        })
    }

    /// Whether it counts updates as lost because an expiry has overtaken them.
    pub fn has_lost_rows(&self) -> bool {
        self.stats().any(|(_, stats)| stats.updates_overtaken > 0 && stats.updates_unknown > 0)
    }

    /// Whether a trainer has taken a generation of every table.
    pub fn has_taken_generations(&self, rank: Rank) -> bool {
        let mut handles = (0..).map(Handle).take(self.handles.len());
        handles.all(|handle| matches!(self.cache.group.claim(rank, handle), Claim::Settled(_)))
    }

    /// Tells the checks of those.
    pub fn note_losses(&mut self) {
        self.promises.all().for_each(|promises| promises.lost = 0);
        for (&table, stats) in self.handles.iter().zip(self.cache.group.all_stats()) {
            self.promises.of(table).lost += stats.updates_refused + stats.updates_unknown;
        }
        for (table, count) in Vec::from_iter(self.taken_back()) {
            self.promises.of(table).lost += count;
        }
    }

    /// Notes that this host takes no more steps, of which the launcher of a synchronous job then knows.
    pub fn end_job(&mut self, env: &mut Env) {
        self.may_have_ended = true;
        if env.plan.script.is_none() || env.transcript.is_cut {
            env.next_attempt = env.next_attempt.max(self.number + 1);
        }
    }

    /// Whether this is `why` a shard rightly refuses hosts that have declared their job before and after a table changed.
    pub fn is_declared_differently(&self, why: &str, env: &Env) -> bool {
        why.contains("drains in") && env.declared_leases.get(&self.number).is_some_and(|it| it.len() > 1)
    }

    /// Whether waiting any longer for the other hosts is in vain.
    pub fn has_lost_a_host(&self, env: &Env) -> bool {
        let is_replaced = env.next_attempt > self.number && !env.plan.has_launcher;
        let is_over = is_replaced || (self.is_finishing && env.plan.script.is_none());
        env.plan.training == Training::Synchronous && is_over
    }
}
