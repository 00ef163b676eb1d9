//! A worker with one trainer: the real cache, and a loop of prefetches, lookups, updates, flushes and reads.

use std::sync::Arc;
use std::task::Poll;

use embank_cache::{Cache, Error, ExactRead, Flush, Lookup, Scope, StepLoss};
use embank_rows::{Batch, ShardId, Version, mix};
use embank_wire::{Refusal, Reply, RequestBody, Time};
use rand::Rng;

use crate::env::Env;
use crate::promises::Served;
use crate::worker::{Training, WorkerRecord, draw_batch};

pub(crate) struct LoneTrainer {
    cache: Cache,
    step: Step,
    prefetched: Option<Arc<Batch>>,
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

impl Training for LoneTrainer {
    fn restart(&mut self, worker: &mut WorkerRecord, env: &mut Env) {
        if let Err(lost) = self.cache.abandon() {
            worker.note(&lost, env);
        }
        *self = Self { began: self.began, ..Self::new(worker, env) };
        worker.forget_cache(env);
    }

    fn end_history(&mut self, _: Time) {
        self.cache.fail(Refusal::HistoryChanged);
    }

    fn reconnect(&mut self, _: Time, shard: ShardId) {
        self.cache.handle_reset(shard);
        self.cache.handle_connected(shard);
    }

    fn handle_reply(&mut self, now: Time, reply: Reply) {
        self.cache.handle_reply(now, reply.target.shard, reply.body);
    }

    fn handle_timer(&mut self, now: Time) {
        self.cache.handle_timer(now);
    }

    fn train(
        &mut self,
        now: Time,
        worker: &mut WorkerRecord,
        env: &mut Env,
    ) -> Vec<(ShardId, u32, RequestBody)> {
        while self.take_step(now, worker, env) {}
        let requests = self.cache.poll_requests(now, Scope::All);
        self.cache.check_invariants();
        requests.into_iter().map(|(shard, request)| (shard, 0, request)).collect()
    }

    fn next_timer(&self) -> Option<Time> {
        self.cache.next_timer()
    }

    fn thinks_until(&self) -> Option<Time> {
        if let Step::Thinking(until) = self.step { Some(until) } else { None }
    }

    fn is_done(&self) -> bool {
        matches!(self.step, Step::Done)
    }
}

impl LoneTrainer {
    pub fn new(worker: &WorkerRecord, env: &mut Env) -> Self {
        let config = worker.draw_cache_config(env);
        let cache = Cache::new(&worker.table, env.plan.settings.shards, config, env.rng.random());
        Self {
            cache: cache.expect("the plan is valid"),
            step: Step::Thinking(env.now),
            prefetched: None,
            began: env.now,
        }
    }

    /// Returns whether the worker got on, and might get further.
    fn take_step(&mut self, now: Time, worker: &mut WorkerRecord, env: &mut Env) -> bool {
        let dim = worker.table.spec.dim;
        let outputs = |batch: &Batch| {
            (vec![0.0; batch.distinct().len() * dim], vec![Version(0); batch.distinct().len()])
        };
        let polled = match &mut self.step {
            Step::Done => return false,
            Step::Thinking(until) if env.now < *until => return false,
            Step::Thinking(_) => {
                self.began = env.now;
                self.step = self.begin_call(now, worker, env);
                return true;
            }
            Step::Lookup(batch, lookup) => {
                let (mut values, mut versions) = outputs(batch);
                self.cache.poll_lookup(now, lookup, &mut values, Some(&mut versions)).map_ok(|()| {
                    let served = Served { ids: batch.distinct(), values: &values, versions: &versions };
                    let lost = worker.lost.refused + worker.lost.unknown + updates_given_up(&self.cache);
                    worker.promises.check_lookup(0, &served, self.began, None, lost, env);
                })
            }
            Step::Update(batch, gradients) => {
                self.cache.poll_admit(now, batch, gradients, None).map_ok(|()| {
                    // A made-up cost, so that the budgets are steered up and down.
                    let loss = StepLoss { loss: 1.0, job_cost: (mix(now.0) % 100) as f64 / 1e3 };
                    self.cache.accept(
                        now,
                        batch,
                        &Vec::from_iter(gradients.chunks(worker.table.spec.dim)),
                        None,
                        Some(loss),
                    );
                })
            }
            Step::Flush { flush, .. } => self.cache.poll_flush(flush),
            Step::Read(batch, read) => {
                let (mut values, mut versions) = outputs(batch);
                let polled = self.cache.poll_read(read, &mut values, Some(&mut versions));
                polled.map_ok(|()| worker.promises.check_rising(0, batch.distinct(), &versions, env))
            }
        };
        let Poll::Ready(result) = polled else { return false };
        worker.longest_wait = worker.longest_wait.max(env.now - self.began);
        self.began = env.now;
        let rest = Step::Thinking(env.now + env.up_to(env.plan.think * 2));
        match (std::mem::replace(&mut self.step, rest), result) {
            (Step::Lookup(batch, _), Ok(())) => {
                self.step = Step::Update(batch.clone(), worker.gradients(&batch, env))
            }
            (Step::Update(batch, _), Ok(())) => {
                worker.steps += 1;
                worker.promises.check_update(0, batch.distinct(), updates_given_up(&self.cache));
                env.oracle.accept(worker.number, worker.table.id, batch.distinct());
            }
            (Step::Flush { is_last: true, .. }, Ok(())) => self.step = Step::Done,
            (_, Ok(())) => {}
            (_, Err(Error::UpdatesLost(lost))) => worker.note(&lost, env),
            (_, Err(Error::HistoryChanged)) => {
                let rest = std::mem::replace(&mut self.step, Step::Done);
                self.restart(worker, env);
                self.step = rest;
            }
            (_, Err(error)) => panic!("worker {} failed: {error}", worker.number),
        }
        true
    }

    fn begin_call(&mut self, now: Time, worker: &mut WorkerRecord, env: &mut Env) -> Step {
        if worker.is_finishing || env.chance(0.03) {
            return Step::Flush { flush: self.cache.begin_flush(now), is_last: worker.is_finishing };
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
}

/// How many updates a cache has given up on, whether or not it has reported them yet.
fn updates_given_up(cache: &Cache) -> u64 {
    let stats = cache.stats();
    stats.updates_refused + stats.updates_unknown
}
