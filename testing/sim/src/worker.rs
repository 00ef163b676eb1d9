//! A worker: the real cache, and a training loop of prefetches, lookups, updates, flushes and reads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::{Cache, Error, ExactRead, Flush, Lookup, Lost, StepLoss};
use embank_placement::ClusterMap;
use embank_rows::{Batch, Format, RowId, ShardId, Version, mix};
use embank_wire::{
    Found, Read, Refusal, Reply, ReplyBody, Request, RequestBody, RequestId, TableInfo, Target, Time,
};
use rand::Rng;

use crate::env::{Clock, Env, Input, Message};
use crate::fault::Host;
use crate::promises::{Promises, Served};
use crate::server::host_of;

pub(crate) struct Worker {
    number: usize,
    clock: Clock,
    map: Arc<ClusterMap>,
    pub table: TableInfo,
    cache: Cache,
    promises: Promises,
    /// Counts the caches that it has had, so that answers to an earlier one are dropped.
    handle: u32,
    step: Step,
    prefetched: Option<Arc<Batch>>,
    /// Each read that was sent, with the true time when it first was.
    reads: BTreeMap<(ShardId, RequestId), (Time, Read)>,
    /// Updates that were reported lost, or that died with an earlier cache.
    pub lost: LostUpdates,
    /// It takes no more steps, and flushes.
    pub is_finishing: bool,
    /// The longest that a call has waited.
    pub longest_wait: Duration,
    pub steps: u64,
    /// The true time at which the current call began.
    began: Time,
}

enum Step {
    /// Until this true time.
    Thinking(Time),
    Lookup(Arc<Batch>, Lookup),
    Update(Arc<Batch>, Vec<f32>),
    Flush {
        flush: Flush,
        is_last: bool,
    },
    Read(Arc<Batch>, ExactRead),
    Done,
}

pub(crate) fn row(number: u64) -> RowId {
    RowId(mix(number))
}

impl Worker {
    pub fn start(number: usize, map: Arc<ClusterMap>, env: &mut Env) -> Self {
        let table = map.catalog.tables[usize::from(number % 3 == 2)].clone();
        env.wake(Host::Worker(number), Duration::ZERO);
        Self {
            number,
            clock: Clock::new(env),
            map,
            cache: new_cache(&table, env),
            promises: Promises::new(number, &table),
            table,
            handle: 0,
            step: Step::Thinking(env.now),
            prefetched: None,
            reads: BTreeMap::new(),
            lost: LostUpdates::default(),
            is_finishing: false,
            longest_wait: Duration::ZERO,
            steps: 0,
            began: env.now,
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.step, Step::Done)
    }

    /// Drops the cache with all that it holds, and starts a new one.
    pub fn restart(&mut self, env: &mut Env) {
        if let Err(lost) = self.cache.abandon() {
            self.note(&lost, env);
        }
        self.cache = new_cache(&self.table, env);
        self.promises = Promises::new(self.number, &self.table);
        self.handle += 1;
        (self.step, self.prefetched) = (Step::Thinking(env.now), None);
        self.reads.clear();
        env.wake(Host::Worker(self.number), Duration::ZERO);
    }

    pub fn handle(&mut self, input: Input, env: &mut Env) {
        let now = self.clock.read(env);
        match input {
            Input::Message(_, Message::Reply(reply)) if reply.target.handle == self.handle => {
                self.check_reply(&reply, env);
                self.cache.handle_reply(now, reply.target.shard, reply.body);
            }
            Input::Message(_, Message::Map(map))
                if map.cluster == self.map.cluster && map.revision > self.map.revision =>
            {
                let old = std::mem::replace(&mut self.map, map);
                if old.catalog.history != self.map.catalog.history {
                    self.cache.fail(Refusal::HistoryChanged);
                    self.restart(env);
                }
                self.reconnect(|map, shard| map.primary(shard) != old.primary(shard));
            }
            Input::Disconnected(server) => {
                self.reconnect(|map, shard| map.primary(shard).map(host_of) == Some(Host::Server(server)));
            }
            Input::Wake => self.cache.handle_timer(now),
            _ => return,
        }
        while self.take_step(now, env) {}
        self.send(now, env);
        self.cache.check_invariants();
        let host = Host::Worker(self.number);
        if let Some(timer) = self.cache.next_timer() {
            env.wake(host, self.clock.until(timer, env));
        }
        if let Step::Thinking(until) = self.step {
            env.wake(host, until - env.now);
        }
    }

    /// Treats the connections to some shards as broken and made anew.
    pub fn reconnect(&mut self, is_broken: impl Fn(&ClusterMap, ShardId) -> bool) {
        for (shard, _) in self.map.placements().filter(|(shard, _)| is_broken(&self.map, *shard)) {
            self.cache.handle_reset(shard);
            self.cache.handle_connected(shard);
        }
    }

    fn send(&mut self, now: Time, env: &mut Env) {
        while let Some((shard, ask)) = self.cache.poll_request(now) {
            let target = Target { shard, table: self.table.id, handle: self.handle };
            match &ask {
                RequestBody::Push(push) => {
                    env.oracle.send(self.number, target, push, &self.table.spec);
                    self.promises.note_push(shard, push);
                }
                RequestBody::Read(read) => {
                    self.reads.entry((shard, read.id)).or_insert((env.now, read.clone()));
                }
                RequestBody::Open(_) | RequestBody::Close(_) => {}
            }
            if let Some(primary) = self.map.primary(shard) {
                let request = Request {
                    target,
                    cluster: self.map.cluster,
                    history: self.map.catalog.history,
                    body: ask,
                };
                env.send(Host::Worker(self.number), host_of(primary), Message::Request(request));
            }
        }
    }

    /// Whatever the cache makes of it, a shard's answer must hold all that was acknowledged before the question.
    fn check_reply(&mut self, reply: &Reply, env: &mut Env) {
        if let ReplyBody::Acknowledged { writer, applied } | ReplyBody::Closed { writer, applied } =
            reply.body
        {
            self.promises.note_applied(reply.target.shard, writer, applied);
        }
        let ReplyBody::Rows(rows) = &reply.body else { return };
        let Some((asked, read)) = self.reads.remove(&(reply.target.shard, rows.id)) else { return };
        if let Some(writer) = read.writer {
            self.promises.note_applied(reply.target.shard, writer, rows.applied);
        }
        let (table, dim) = (self.table.id, self.table.spec.dim);
        env.count("reads checked", 1);
        for (id, found) in read.rows.ids().zip(rows.rows.iter(read.rows.format(), &self.table.spec)) {
            let version = found.version();
            env.oracle.check_count(table, id, None, version.0, asked);
            if let Found::Row { values: line, .. } = found
                && self.counts()
            {
                let mut cells = vec![0.0; dim];
                Format::F32.decode(line, 0, &mut cells);
                env.oracle.check_cells(table, id, version, &cells, asked);
            }
        }
    }

    /// Whether its table is the counting one.
    pub fn counts(&self) -> bool {
        self.table.spec.optimizer.is_linear()
    }

    /// Returns whether the worker got on, and might get further.
    fn take_step(&mut self, now: Time, env: &mut Env) -> bool {
        let dim = self.table.spec.dim;
        let outputs = |batch: &Batch| {
            (vec![0.0; batch.distinct().len() * dim], vec![Version(0); batch.distinct().len()])
        };
        let polled = match &mut self.step {
            Step::Done => return false,
            Step::Thinking(until) if env.now < *until => return false,
            Step::Thinking(_) => {
                self.began = env.now;
                self.step = self.begin_call(now, env);
                return true;
            }
            Step::Lookup(batch, lookup) => {
                let (mut values, mut versions) = outputs(batch);
                self.cache.poll_lookup(now, lookup, &mut values, Some(&mut versions)).map_ok(|()| {
                    let served = Served { ids: batch.distinct(), values: &values, versions: &versions };
                    let lost = self.lost.refused + self.lost.unknown + updates_given_up(&self.cache);
                    self.promises.check_lookup(&served, self.began, lost, env);
                })
            }
            Step::Update(batch, gradients) => {
                self.cache.poll_admit(now, batch, gradients, None).map_ok(|()| {
                    // A made-up cost, so that the budgets are steered up and down.
                    let loss = StepLoss { loss: 1.0, job_cost: (mix(now.0) % 100) as f64 / 1e3 };
                    self.cache.accept(now, batch, gradients, None, Some(loss));
                })
            }
            Step::Flush { flush, .. } => self.cache.poll_flush(flush),
            Step::Read(batch, read) => {
                let (mut values, mut versions) = outputs(batch);
                let polled = self.cache.poll_read(read, &mut values, Some(&mut versions));
                polled.map_ok(|()| self.promises.check_rising(batch.distinct(), &versions, env))
            }
        };
        let Poll::Ready(result) = polled else { return false };
        self.longest_wait = self.longest_wait.max(env.now - self.began);
        self.began = env.now;
        let rest = Step::Thinking(env.now + env.up_to(env.plan.think * 2));
        match (std::mem::replace(&mut self.step, rest), result) {
            (Step::Lookup(batch, _), Ok(())) => {
                self.step = Step::Update(batch.clone(), self.gradients(&batch, env))
            }
            (Step::Update(batch, _), Ok(())) => {
                self.steps += 1;
                self.promises.check_update(batch.distinct(), updates_given_up(&self.cache));
                env.oracle.accept(self.number, self.table.id, batch.distinct());
            }
            (Step::Flush { is_last: true, .. }, Ok(())) => self.step = Step::Done,
            (_, Ok(())) => {}
            (_, Err(Error::UpdatesLost(lost))) => self.note(&lost, env),
            (_, Err(Error::HistoryChanged)) => {
                let rest = std::mem::replace(&mut self.step, Step::Done);
                self.restart(env);
                self.step = rest;
            }
            (_, Err(error)) => panic!("worker {} failed: {error}", self.number),
        }
        true
    }

    fn begin_call(&mut self, now: Time, env: &mut Env) -> Step {
        if self.is_finishing || env.chance(0.03) {
            return Step::Flush { flush: self.cache.begin_flush(now), is_last: self.is_finishing };
        }
        if env.chance(0.05) {
            let batch = draw_batch(env);
            return Step::Read(batch.clone(), self.cache.begin_read(now, &batch));
        }
        let batch = self.prefetched.take().unwrap_or_else(|| draw_batch(env));
        let lookup = self.cache.begin_lookup(now, &batch);
        if env.chance(0.5) {
            self.prefetched = Some(draw_batch(env)).filter(|next| self.cache.prefetch(now, next).is_ok());
        }
        Step::Lookup(batch, lookup)
    }

    fn gradients(&self, batch: &Batch, env: &mut Env) -> Vec<f32> {
        let dim = self.table.spec.dim;
        let mut cell = |column| match self.counts() {
            true if column == self.number => -1.0,
            true => 0.0,
            false => env.rng.random_range(-1.0..1.0),
        };
        (0..batch.distinct().len() * dim).map(|at| cell(at % dim)).collect()
    }

    fn note(&mut self, lost: &Lost, env: &mut Env) {
        env.trace(format_args!("worker {}: {lost}", self.number));
        self.lost.refused += lost.refused;
        self.lost.unknown += lost.unknown;
    }
}

/// The sum of the losses that a worker was told of.
#[derive(Default)]
pub(crate) struct LostUpdates {
    pub refused: u64,
    pub unknown: u64,
}

fn new_cache(table: &TableInfo, env: &mut Env) -> Cache {
    let mut settings = env.plan.cache;
    if !table.spec.optimizer.is_linear() && env.chance(0.5) {
        settings.wire = Format::Int8;
    }
    Cache::new(table, env.plan.settings.shards, settings, env.rng.random()).expect("the plan is valid")
}

/// How many updates a cache has given up on, whether or not it has reported them yet.
fn updates_given_up(cache: &Cache) -> u64 {
    let stats = cache.stats();
    stats.updates_refused + stats.updates_unknown
}

/// A few rows, the low-numbered ones far more often.
fn draw_batch(env: &mut Env) -> Arc<Batch> {
    let count = env.rng.random_range(1..6);
    let ids: Vec<RowId> =
        (0..count).map(|_| row((env.rng.random::<f64>().powi(3) * env.plan.rows as f64) as u64)).collect();
    Arc::new(Batch::new(&ids))
}
