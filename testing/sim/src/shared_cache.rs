//! A worker that is a host: the real shared cache, and trainers that run free or meet in every step as under DDP.
//!
//! They sleep at any point, skip steps and die. On the counting table they all add to the host's column, so the
//! check that a lookup has each of the worker's own updates once also shows that their joint steps are exact.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::{Error, Lost};
use embank_host::{
    Flush, Gradients, Handle, Host, HostConfig, Lookup, Output, Read, Signal, Step, Threads, TrainerId,
};
use embank_rows::{Batch, ShardId, Version};
use embank_wire::{History, Reply, RequestBody, Time};
use rand::Rng;

use crate::env::Env;
use crate::promises::Served;
use crate::worker::{Training, WorkerRecord, draw_batch};

/// The only table that a host opens.
const TABLE: Handle = Handle(0);

pub(crate) struct SharedCache {
    host: Host,
    trainers: Vec<Trainer>,
    has_barrier: bool,
    /// How many updates all the trainers have had accepted, and how many of them were noted as lost.
    accepted: u64,
    noted: (u64, u64),
    now: Time,
}

struct Trainer {
    id: TrainerId,
    call: Call,
    /// The number of the step that it is in.
    step: u64,
    prefetched: Option<Arc<Batch>>,
    accepted: u64,
    /// How many updates of each of its lookup's rows the host had accepted when the call began.
    accepted_before: Vec<u64>,
    /// The true times at which its call began, and before which it does nothing.
    began: Time,
    sleeps_until: Time,
}

enum Call {
    None,
    Lookup(Arc<Batch>, Lookup),
    /// It has looked these rows up, and waits for the others to do so too.
    Barrier(Arc<Batch>),
    Update(Arc<Batch>, Step<'static>),
    Flush(Flush, bool),
    Read(Arc<Batch>, Read),
    Done,
}

impl Training for SharedCache {
    fn restart(&mut self, worker: &mut WorkerRecord, env: &mut Env) {
        self.note_losses(worker, env);
        let acknowledged = self.host.totals().map(|it| it.updates_acknowledged).sum::<u64>();
        let unknown = self.accepted - acknowledged - self.noted.0 - self.noted.1;
        worker.note(&Lost { refused: 0, unknown, reason: Error::Closed.into() }, env);
        *self = Self { now: self.now, ..Self::new(worker, env) };
        worker.forget_cache(env);
    }

    fn end_history(&mut self, now: Time) {
        self.host.handle_history(now, History(1));
    }

    fn reconnect(&mut self, now: Time, shard: ShardId) {
        self.host.handle_link(now, shard, true);
    }

    fn handle_reply(&mut self, now: Time, reply: Reply) {
        self.host.queue_reply(reply);
        self.host.advance(now);
    }

    fn handle_timer(&mut self, now: Time) {
        self.host.advance(now);
    }

    fn train(
        &mut self,
        now: Time,
        worker: &mut WorkerRecord,
        env: &mut Env,
    ) -> Vec<(ShardId, u32, RequestBody)> {
        self.now = now;
        let mut requests = Vec::new();
        loop {
            // Lookups first, so that each is checked before another update is accepted.
            let mut order = Vec::from_iter(0..self.trainers.len());
            order.sort_by_key(|&i| !matches!(self.trainers[i].call, Call::Lookup(..)));
            self.note_losses(worker, env);
            let restarts = worker.restarts;
            let has_got_on = order.into_iter().any(|i| self.go_on(i, worker, env));
            requests.retain(|_| worker.restarts == restarts);
            self.host.poll_requests(self.now, |to, _, request| requests.push((to.shard, to.handle, request)));
            if !(self.host.take_news() || has_got_on) {
                break;
            }
        }
        self.host.check_invariants();
        assert_eq!(self.host.inexact_steps(), 0, "a step was reported as inexact");
        requests
    }

    fn next_timer(&self) -> Option<Time> {
        self.host.next_timer()
    }

    fn thinks_until(&self) -> Option<Time> {
        self.trainers.iter().map(|trainer| trainer.sleeps_until).filter(|&until| until > Time(0)).min()
    }

    fn is_done(&self) -> bool {
        let is_delivered = self.host.totals().all(|stats| stats.updates_pending() == 0);
        is_delivered && self.trainers.iter().all(|trainer| matches!(trainer.call, Call::Done))
    }
}

impl SharedCache {
    pub fn new(worker: &WorkerRecord, env: &mut Env) -> Self {
        // No step is ever taken without a trainer that is alive, so all are exact.
        let (step_timeout, full_timeout) = (Duration::from_secs(1 << 20), Duration::from_secs(1));
        let config = HostConfig { cache: worker.draw_cache_config(env), step_timeout, full_timeout };
        let mut threads = Threads::new(env.rng.random_range(1..=3));
        threads.rows_a_partition = 1;
        let mut host = Host::new(config, env.plan.settings.shards, Arc::new(threads), env.rng.random());
        (0..env.plan.settings.shards).for_each(|shard| host.handle_link(Time(0), ShardId(shard), true));
        let has_barrier = env.chance(0.7);
        let trainers = Vec::from_iter((0..env.rng.random_range(1..=4)).map(|_| {
            let id = host.join();
            assert_eq!(host.open(Time(0), id, &worker.table, History(0)), Ok(TABLE));
            if has_barrier {
                host.signal(Time(0), id, Signal::Join(String::new()));
            }
            // Not drawn, so that every seed keeps its workload.
            if worker.number % 2 == 1 {
                host.signal(Time(0), id, Signal::LookAhead);
            }
            Trainer {
                id,
                call: Call::None,
                step: 0,
                prefetched: None,
                accepted: 0,
                accepted_before: Vec::new(),
                began: env.now,
                sleeps_until: Time(0),
            }
        }));
        Self { host, trainers, has_barrier, accepted: 0, noted: (0, 0), now: Time(0) }
    }

    /// Returns whether the trainer got on.
    fn go_on(&mut self, i: usize, worker: &mut WorkerRecord, env: &mut Env) -> bool {
        if env.now < self.trainers[i].sleeps_until {
            return false;
        }
        self.trainers[i].sleeps_until = Time(0);
        if self.trainers.len() > 1 && !worker.is_finishing && env.chance(0.0002) {
            self.kill(i, env);
            return true;
        }
        let step = self.trainers[i].step;
        let is_behind = |it: &Trainer| match it.call {
            Call::Done => false,
            Call::Barrier(_) | Call::Update(..) => it.step < step,
            _ => it.step <= step,
        };
        let is_held_up = self.has_barrier && self.trainers.iter().any(is_behind);
        let (host, now, trainer) = (&mut self.host, self.now, &mut self.trainers[i]);
        let (me, lost) = (trainer.id.0 as usize, worker.lost.refused + worker.lost.unknown);
        let dim = worker.table.spec.dim;
        let polled = match &mut trainer.call {
            Call::Done => return false,
            Call::Barrier(_) if is_held_up => return false,
            Call::None | Call::Barrier(_) => Poll::Ready(Ok(())),
            Call::Lookup(batch, lookup) => fetch(batch, dim, |output| host.poll_lookup(now, lookup, output))
                .map_ok(|(values, versions)| {
                    let served = Served { ids: batch.distinct(), values: &values, versions: &versions };
                    // Free-running trainers' updates during the call may be in some partitions' rows and not in others'.
                    let earlier = (!self.has_barrier).then_some(&trainer.accepted_before[..]);
                    worker.promises.check_lookup(me, &served, trainer.began, earlier, lost, env);
                }),
            Call::Update(batch, step) => host.poll_update(now, trainer.id, step).map_ok(|()| {
                worker.promises.check_update(me, batch.distinct(), lost);
                env.oracle.accept(worker.number, worker.table.id, batch.distinct());
                env.count("numbered steps", self.has_barrier.into());
                trainer.accepted += batch.distinct().len() as u64;
                self.accepted += batch.distinct().len() as u64;
                (worker.steps, trainer.step) = (worker.steps + 1, trainer.step + 1);
            }),
            Call::Flush(flush, _) => host.poll_flush(now, flush),
            Call::Read(batch, read) => {
                fetch(batch, dim, |output| host.poll_read(read, output)).map_ok(|(_, versions)| {
                    worker.promises.check_rising(me, batch.distinct(), &versions, env);
                })
            }
        };
        let Poll::Ready(result) = polled else { return false };
        // What a trainer would report if its agent died now.
        let (in_doubt, pending) =
            (trainer.accepted - host.updates_settled(trainer.id, TABLE), worker.promises.pending(me));
        assert!(
            in_doubt + lost >= pending,
            "in doubt: trainer {me} counts {in_doubt} of its {pending} pending updates"
        );
        match result {
            Ok(()) => self.begin_next_call(i, worker, env),
            // The call accepted nothing, and is made again. The cache's own count of the loss is the exact one.
            Err(Error::UpdatesLost(_)) => {}
            Err(Error::HistoryChanged) => self.restart(worker, env),
            Err(error) => panic!("worker {} failed: {error}", worker.number),
        }
        true
    }

    fn begin_next_call(&mut self, i: usize, worker: &WorkerRecord, env: &mut Env) {
        let (host, now, trainer) = (&mut self.host, self.now, &mut self.trainers[i]);
        trainer.began = env.now;
        let mut sleeps = true;
        trainer.call = match std::mem::replace(&mut trainer.call, Call::None) {
            Call::None => {
                sleeps = false;
                trainer.begin_step(host, now, worker, env)
            }
            Call::Lookup(batch, _) => Call::Barrier(batch),
            Call::Barrier(batch) => {
                let batch = if env.chance(0.05) { Arc::default() } else { batch };
                let values = worker.gradients(&batch, env).into();
                let gradients = Gradients { table: TABLE, batch: batch.clone(), values, lr: None };
                let gradients = Vec::from_iter(Some(gradients).filter(|it| !it.values.is_empty()));
                let step = Step::new(
                    gradients,
                    Some(1.0),
                    self.has_barrier.then_some(trainer.step),
                    &Threads::new(1),
                );
                Call::Update(batch, step.expect("the gradients are valid"))
            }
            Call::Read(_, read) => {
                host.cancel_read(read);
                Call::None
            }
            Call::Flush(_, true) | Call::Done => Call::Done,
            Call::Flush(..) | Call::Update(..) => Call::None,
        };
        if let Call::Lookup(batch, _) = &trainer.call {
            let accepted = |&id| env.oracle.accepted(worker.table.id, id, Some(worker.number));
            trainer.accepted_before = batch.distinct().iter().map(accepted).collect();
        }
        if sleeps && env.chance(0.5) {
            // Mostly short enough for the host to join the trainers' calls.
            let longest = if env.chance(0.15) { env.plan.think * 8 } else { Duration::from_millis(5) };
            trainer.sleeps_until = env.now + env.up_to(longest);
        }
    }

    fn kill(&mut self, i: usize, env: &mut Env) {
        env.count("trainers killed", 1);
        let Trainer { id, call, .. } = self.trainers.remove(i);
        match call {
            Call::Lookup(_, lookup) => self.host.cancel_lookup(lookup),
            Call::Read(_, read) => self.host.cancel_read(read),
            _ => {}
        }
        self.host.leave(self.now, id);
    }

    fn note_losses(&mut self, worker: &mut WorkerRecord, env: &mut Env) {
        let total = self.host.total(TABLE).expect("the table is open");
        let before = std::mem::replace(&mut self.noted, (total.updates_refused, total.updates_unknown));
        if before != self.noted {
            let (refused, unknown) = (self.noted.0 - before.0, self.noted.1 - before.1);
            worker.note(&Lost { refused, unknown, reason: Error::Closed.into() }, env);
        }
    }
}

impl Trainer {
    fn begin_step(&mut self, host: &mut Host, now: Time, worker: &WorkerRecord, env: &mut Env) -> Call {
        if worker.is_finishing || env.chance(0.02) {
            return Call::Flush(Flush::new(self.id, vec![TABLE]), worker.is_finishing);
        }
        if env.chance(0.05) {
            let batch = self.prefetched.clone().unwrap_or_else(|| draw_batch(env));
            if let Ok(read) = host.begin_read(now, self.id, &[(TABLE, batch.clone())]) {
                return Call::Read(batch, read);
            }
        }
        let batch = self.prefetched.take().unwrap_or_else(|| draw_batch(env));
        if env.chance(0.9) {
            let next = draw_batch(env);
            self.prefetched = host.prefetch(now, self.id, &[(TABLE, next.clone())]).is_ok().then_some(next);
        }
        Call::Lookup(batch.clone(), Lookup::new(now, self.id, vec![(TABLE, batch)]))
    }
}

type Fetched = (Vec<f32>, Vec<Version>);

/// Polls a lookup or a read of `batch`, and returns its values and versions.
fn fetch(
    batch: &Batch,
    dim: usize,
    poll: impl FnOnce(&mut [Output<'_>]) -> Poll<Result<(), Error>>,
) -> Poll<Result<Fetched, Error>> {
    let count = batch.distinct().len();
    let (mut values, mut versions) = (vec![0.0; count * dim], vec![Version(0); count]);
    poll(&mut [Output { values: &mut values, versions: Some(&mut versions) }]).map_ok(|()| (values, versions))
}
