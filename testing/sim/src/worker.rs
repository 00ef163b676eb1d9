//! A worker's machine: its connections, and the checks on what crosses them. It runs one trainer or several.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embank_cache::{CacheConfig, Lost};
use embank_placement::ClusterMap;
use embank_rows::{Batch, RowId, ShardId, mix};
use embank_wire::{Found, Read, Reply, ReplyBody, Request, RequestBody, RequestId, TableInfo, Target, Time};
use rand::Rng;

use crate::env::{Clock, Env, Input, Message};
use crate::fault::Host;
use crate::lone_trainer::LoneTrainer;
use crate::promises::Promises;
use crate::server::host_of;
use crate::shared_cache::SharedCache;

/// More than a cache's own requests are told apart by. The rest of a handle counts the worker's restarts.
const HANDLES: u32 = 64;

pub(crate) struct Worker {
    clock: Clock,
    map: Arc<ClusterMap>,
    training: Box<dyn Training>,
    pub record: WorkerRecord,
}

/// What is known of a worker, whichever way it trains.
pub(crate) struct WorkerRecord {
    pub number: usize,
    pub table: TableInfo,
    pub promises: Promises,
    /// Counts the caches that it has had, so that answers to an earlier one are dropped.
    pub restarts: u32,
    /// Each read that was sent, with the true time when it first was.
    reads: BTreeMap<(Target, RequestId), (Time, Read)>,
    /// Updates that were reported lost, or that died with an earlier cache.
    pub lost: LostUpdates,
    /// It takes no more steps, and flushes.
    pub is_finishing: bool,
    /// The longest that a call has waited.
    pub longest_wait: Duration,
    pub steps: u64,
}

/// A cache and the trainers that use it. Times are on the worker's clock, unless they are said to be true.
pub(crate) trait Training {
    /// Drops the cache with all that it holds, and starts a new one.
    fn restart(&mut self, worker: &mut WorkerRecord, env: &mut Env);
    fn end_history(&mut self, now: Time);
    /// Treats the connection to a shard as broken and made anew.
    fn reconnect(&mut self, now: Time, shard: ShardId);
    fn handle_reply(&mut self, now: Time, reply: Reply);
    fn handle_timer(&mut self, now: Time);
    /// Lets the trainers get as far as they can. Returns the requests to send, each with its handle.
    fn train(
        &mut self,
        now: Time,
        worker: &mut WorkerRecord,
        env: &mut Env,
    ) -> Vec<(ShardId, u32, RequestBody)>;
    fn next_timer(&self) -> Option<Time>;
    /// The true time at which a trainer next goes on by itself.
    fn thinks_until(&self) -> Option<Time>;
    fn is_done(&self) -> bool;
}

pub(crate) fn row(number: u64) -> RowId {
    RowId(mix(number))
}

impl Worker {
    pub fn start(number: usize, map: Arc<ClusterMap>, env: &mut Env) -> Self {
        let table = map.catalog.tables[usize::from(number % 3 == 2)].clone();
        env.wake(Host::Worker(number), Duration::ZERO);
        let record = WorkerRecord {
            number,
            promises: Promises::new(number, &table),
            table,
            restarts: 0,
            reads: BTreeMap::new(),
            lost: LostUpdates::default(),
            is_finishing: false,
            longest_wait: Duration::ZERO,
            steps: 0,
        };
        let clock = Clock::new(env);
        let training: Box<dyn Training> = match env.plan.shares_caches {
            true => Box::new(SharedCache::new(&record, env)),
            false => Box::new(LoneTrainer::new(&record, env)),
        };
        Self { clock, map, training, record }
    }

    pub fn is_done(&self) -> bool {
        self.training.is_done()
    }

    /// Drops the cache with all that it holds, and starts a new one.
    pub fn restart(&mut self, env: &mut Env) {
        self.training.restart(&mut self.record, env);
    }

    pub fn handle(&mut self, input: Input, env: &mut Env) {
        let now = self.clock.read(env);
        match input {
            Input::Message(_, Message::Reply(mut reply))
                if reply.target.handle / HANDLES == self.record.restarts =>
            {
                self.check_reply(&reply, env);
                reply.target.handle %= HANDLES;
                self.training.handle_reply(now, reply);
            }
            Input::Message(_, Message::Map(map))
                if map.cluster == self.map.cluster && map.revision > self.map.revision =>
            {
                let old = std::mem::replace(&mut self.map, map);
                if old.catalog.history != self.map.catalog.history {
                    self.training.end_history(now);
                    self.restart(env);
                }
                self.reconnect(env, |map, shard| map.primary(shard) != old.primary(shard));
            }
            Input::Disconnected(server) => {
                self.reconnect(env, |map, shard| {
                    map.primary(shard).map(host_of) == Some(Host::Server(server))
                });
            }
            Input::Wake => self.training.handle_timer(now),
            _ => return,
        }
        let requests = self.training.train(now, &mut self.record, env);
        self.send(requests, env);
        let host = Host::Worker(self.record.number);
        if let Some(timer) = self.training.next_timer() {
            env.wake(host, self.clock.until(timer, env));
        }
        if let Some(until) = self.training.thinks_until() {
            env.wake(host, until - env.now);
        }
    }

    /// Treats the connections to some shards as broken and made anew.
    pub fn reconnect(&mut self, env: &Env, is_broken: impl Fn(&ClusterMap, ShardId) -> bool) {
        for (shard, _) in self.map.placements().filter(|(shard, _)| is_broken(&self.map, *shard)) {
            self.training.reconnect(self.clock.read(env), shard);
        }
    }

    fn send(&mut self, requests: Vec<(ShardId, u32, RequestBody)>, env: &mut Env) {
        for (shard, handle, ask) in requests {
            let target = Target {
                shard,
                table: self.record.table.id,
                handle: self.record.restarts * HANDLES + handle,
            };
            match &ask {
                RequestBody::Push(push) => {
                    env.oracle.send(self.record.number, target, push, &self.record.table.spec);
                    self.record.promises.note_push(shard, push);
                }
                RequestBody::Read(read) => {
                    self.record.reads.entry((target, read.id)).or_insert((env.now, read.clone()));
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
                env.send(Host::Worker(self.record.number), host_of(primary), Message::Request(request));
            }
        }
    }

    /// Whatever the cache makes of it, a shard's answer must hold all that was acknowledged before the question.
    fn check_reply(&mut self, reply: &Reply, env: &mut Env) {
        if let ReplyBody::Acknowledged { writer, applied } | ReplyBody::Closed { writer, applied } =
            reply.body
        {
            self.record.promises.note_applied(reply.target.shard, writer, applied);
        }
        let ReplyBody::Rows(rows) = &reply.body else { return };
        let Some((asked, read)) = self.record.reads.remove(&(reply.target, rows.id)) else { return };
        if let Some(writer) = read.writer {
            self.record.promises.note_applied(reply.target.shard, writer, rows.applied);
        }
        let (table, dim) = (self.record.table.id, self.record.table.spec.dim);
        env.count("reads checked", 1);
        for (id, found) in read.rows.ids().zip(rows.rows.iter(read.rows.format(), &self.record.table.spec)) {
            let version = found.version();
            env.oracle.check_count(table, id, None, version.0, asked);
            if let Found::Row { values: line, .. } = found
                && self.record.counts()
            {
                let mut cells = vec![0.0; dim];
                line.decode(&self.record.table.spec.init, id, &mut cells);
                env.oracle.check_cells(table, id, version, &cells, asked);
            }
        }
    }
}

impl WorkerRecord {
    /// Whether its table is the counting one.
    pub fn counts(&self) -> bool {
        self.table.spec.optimizer.is_linear()
    }

    pub fn gradients(&self, batch: &Batch, env: &mut Env) -> Vec<f32> {
        let dim = self.table.spec.dim;
        let mut cell = |column| match self.counts() {
            true if column == self.number => -1.0,
            true => 0.0,
            false => env.rng.random_range(-1.0..1.0),
        };
        (0..batch.distinct().len() * dim).map(|at| cell(at % dim)).collect()
    }

    pub fn note(&mut self, lost: &Lost, env: &mut Env) {
        env.trace(format_args!("worker {}: {lost}", self.number));
        self.lost.refused += lost.refused;
        self.lost.unknown += lost.unknown;
    }

    /// Forgets what the last cache has sent and shown.
    pub fn forget_cache(&mut self, env: &mut Env) {
        self.promises = Promises::new(self.number, &self.table);
        self.restarts += 1;
        self.reads.clear();
        env.wake(Host::Worker(self.number), Duration::ZERO);
    }

    pub fn draw_cache_config(&self, env: &mut Env) -> CacheConfig {
        let mut settings = env.plan.cache;
        if !self.table.spec.optimizer.is_linear() && env.chance(0.5) {
            settings.wire = env.plan.lossy_wire;
        }
        settings
    }
}

/// The sum of the losses that a worker was told of.
#[derive(Default)]
pub(crate) struct LostUpdates {
    pub refused: u64,
    pub unknown: u64,
}

/// A few rows, the low-numbered ones far more often.
pub(crate) fn draw_batch(env: &mut Env) -> Arc<Batch> {
    let count = env.rng.random_range(1..6);
    let ids: Vec<RowId> =
        (0..count).map(|_| row((env.rng.random::<f64>().powi(3) * env.plan.rows as f64) as u64)).collect();
    Arc::new(Batch::new(&ids))
}
