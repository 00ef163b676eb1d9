//! The promises, checked at every call, on a network that loses, repeats and reorders.
//!
//! The simulator does the same across real failovers. This has no replication to wait for, so it reaches far more of
//! the cache's own corners in a second.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::{CacheConfig, Call, Control, Outcome, PendingCall, Rank};
use embank_planted::Bug;
use embank_rows::{Batch, RowId, ShardId, Version};
use embank_wire::{Error, Full, Refusal, RequestBody, Staleness, Time};
use rand::prelude::*;

use crate::rig::{DIM, Message, Rig, SGD, SHARDS, Served, TABLE, batch};

const ROWS: usize = 40;
const EVENTS: usize = 20_000;
const SEEDS: u64 = 120;

#[test]
fn every_call_keeps_the_promises() {
    let run = |seed| World::new(seed).run().unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    let lookups: u64 = (0..SEEDS).map(run).sum();
    assert!(lookups > 100 * SEEDS, "only {lookups} lookups finished");
}

#[test]
fn each_planted_bug_breaks_its_promise() {
    for (bug, promise) in [
        (Bug::IgnoresClock, "read bound"),
        (Bug::StaleAfterReadDelay, "read bound"),
        (Bug::ServesEarlyRows, "read bound"),
        (Bug::InFlightUncounted, "write bound"),
        (Bug::OwnGradientTwice, "own updates"),
        (Bug::VersionFalls, "version"),
    ] {
        let mut broken =
            (0..150).filter_map(|seed| embank_planted::with(bug, || World::new(seed).run().err()));
        assert!(broken.any(|broken| broken.starts_with(promise)), "{bug:?} was not caught");
    }
}

struct World {
    rig: Rig,
    rng: StdRng,
    trainers: Vec<Trainer>,
    /// When each row reached each of its versions.
    versions: Vec<Vec<(Time, Version)>>,
    /// Whether updates can be refused or forgotten, which blurs what a worker's own column must be.
    loses_updates: bool,
    lookups: u64,
}

struct Trainer {
    max_read_delay: Duration,
    call: Option<Calling>,
    prefetched: VecDeque<Arc<Batch>>,
    last_served: Option<Arc<Batch>>,
    accepted: [u64; ROWS],
    seen: [Version; ROWS],
    reported: u64,
}

struct Calling {
    pending: PendingCall,
    batch: Arc<Batch>,
    began: Time,
    is_exact_read: bool,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let staleness = Staleness {
            read_bound: *[0, 3, 9, 30, 1000].choose(&mut rng).unwrap(),
            write_bound: *[1, 2, 5, 64].choose(&mut rng).unwrap(),
            adaptive: rng.random(),
            stride: None,
            slack: None,
        };
        let configs = [(); DIM].map(|()| CacheConfig {
            max_read_delay: Duration::from_millis(*[0, 5, 100, 1000].choose(&mut rng).unwrap()),
            flush_interval: Duration::from_millis(*[0, 50, 30_000].choose(&mut rng).unwrap()),
            bytes: *[0, 2_000, 1 << 20, 1 << 20].choose(&mut rng).unwrap(),
            wire: None,
        });
        let trainer = |config: &CacheConfig| Trainer {
            max_read_delay: config.max_read_delay,
            call: None,
            prefetched: VecDeque::new(),
            last_served: None,
            accepted: [0; ROWS],
            seen: [Version(0); ROWS],
            reported: 0,
        };
        Self {
            rig: Rig::new(SGD, staleness, &configs),
            trainers: configs.iter().map(trainer).collect(),
            versions: vec![vec![(Time(0), Version(0))]; ROWS],
            loses_updates: rng.random_bool(0.25),
            lookups: 0,
            rng,
        }
    }

    /// Returns how many lookups finished, or the first broken promise.
    fn run(mut self) -> Result<u64, String> {
        for _ in 0..EVENTS {
            self.rig.now = self.rig.now + Duration::from_micros(100);
            let worker = self.rng.random_range(0..DIM);
            match self.rng.random_range(0..1000) {
                0..3 => self.fault(worker),
                3..350 => self.act(worker)?,
                _ => self.carry(),
            }
            self.rig.collect();
            self.rig.sent.clear();
        }
        self.check_totals()?;
        Ok(self.lookups)
    }

    fn fault(&mut self, worker: usize) {
        let shard = ShardId(self.rng.random_range(0..SHARDS));
        match self.rng.random_range(0..5) {
            0 => self.rig.now = self.rig.now + Duration::from_millis(self.rng.random_range(0..3000)),
            1 => self.rig.holds_pushes = self.rng.random_bool(0.3),
            2 if self.loses_updates => {
                self.rig.refusal = self.rng.random_bool(0.3).then_some(Refusal::Full(Full::Rows));
                self.rig.expire_writers(shard);
            }
            2 => self.rig.refusal = self.rng.random_bool(0.2).then_some(Refusal::NotPrimary),
            // What is already in the network may still arrive.
            _ => self.rig.workers[worker].lane.handle_link(shard, true),
        }
    }

    /// Delivers, repeats or loses one message: mostly the oldest.
    fn carry(&mut self) {
        let network = &self.rig.network;
        let skipped = if self.rng.random_bool(0.8) { 0 } else { self.rng.random_range(0..=network.len()) };
        let Some(i) = (skipped..network.len()).find(|&i| self.rig.can_deliver(&network[i])) else { return };
        let packet = self.rig.network.remove(i).unwrap();
        match self.rng.random_range(0..500) {
            0 => return,
            1..5 => self.rig.network.push_back(packet.clone()),
            _ => {}
        }
        let pushed = match &packet.message {
            Message::Request(RequestBody::Push(push, _)) => {
                push.rows.runs().flat_map(|run| run.ids()).collect()
            }
            _ => Vec::new(),
        };
        self.rig.deliver(packet);
        for id in pushed {
            self.versions[id.0 as usize].push((self.rig.now, self.rig.truth(id).1));
        }
    }

    /// Starts a call, goes on with one, or gives up on it.
    fn act(&mut self, worker: usize) -> Result<(), String> {
        let mut call = self.trainers[worker].call.take().unwrap_or_else(|| self.begin(worker));
        let group = &mut self.rig.workers[worker].group;
        match group.poll(self.rig.now, &mut call.pending) {
            Poll::Pending if self.rng.random_bool(0.02) => drop(group.cancel(call.pending)),
            Poll::Pending => self.trainers[worker].call = Some(call),
            Poll::Ready(Ok(rows @ Outcome::Rows(_))) => {
                let served = Served::of(&call.batch, rows);
                return match call.is_exact_read {
                    true => self.check_versions(worker, &call.batch, &served, call.began, 0),
                    false => self.check_lookup(worker, call.batch, call.began, &served),
                };
            }
            Poll::Ready(Ok(Outcome::Accepted { .. })) => return self.check_update(worker, &call.batch),
            Poll::Ready(Ok(_)) => {}
            Poll::Ready(Err(Error::UpdatesLost(lost))) => {
                self.trainers[worker].reported += lost.refused + lost.unknown
            }
            Poll::Ready(Err(error)) => return Err(error.to_string()),
        }
        Ok(())
    }

    fn begin(&mut self, worker: usize) -> Calling {
        let skewed = |rng: &mut StdRng| (rng.random::<f64>().powi(3) * ROWS as f64) as u64;
        let mut rows = batch((0..self.rng.random_range(0..6)).map(|_| skewed(&mut self.rng)));
        let (trainer, now) = (&mut self.trainers[worker], self.rig.now);
        let call = match self.rng.random_range(0..40) {
            0 => Call::Read(vec![(TABLE, rows.clone())]),
            1 => Call::Control(Control::Flush(None)),
            2..10 if trainer.prefetched.len() < 3 => {
                trainer.prefetched.push_back(rows.clone());
                Call::Prefetch { batches: vec![(TABLE, rows.clone())], steps_ahead: 1 }
            }
            2..24 => {
                rows = trainer.prefetched.pop_front().unwrap_or(rows);
                Call::Lookup(vec![(TABLE, rows.clone())])
            }
            _ => {
                rows = trainer.last_served.take().unwrap_or(rows);
                self.rig.tally_step(worker, &rows)
            }
        };
        let is_exact_read = matches!(call, Call::Read(_));
        Calling { pending: PendingCall::new(now, Rank(0), call), batch: rows, began: now, is_exact_read }
    }

    fn check_lookup(
        &mut self,
        worker: usize,
        batch: Arc<Batch>,
        began: Time,
        served: &Served,
    ) -> Result<(), String> {
        let horizon = Time(began.0 - self.trainers[worker].max_read_delay.as_nanos() as u64);
        self.check_versions(worker, &batch, served, horizon, self.rig.table.staleness.read_bound)?;
        let rows = batch.distinct().iter().zip(served.values.chunks(DIM)).zip(&served.versions);
        for ((id, values), version) in rows {
            let (own, accepted) = (values[worker] as u64, self.trainers[worker].accepted[id.0 as usize]);
            if own > accepted || own + self.lost(worker) < accepted {
                return Err(format!("own updates: worker {worker} sees {own} of its {accepted} in row {id}"));
            }
            let others = values.iter().sum::<f32>() as u64 - own;
            if !(others..=others + own).contains(&version.0) {
                return Err(format!("version {version} of row {id} does not fit its values {values:?}"));
            }
        }
        self.lookups += 1;
        self.trainers[worker].last_served = Some(batch);
        Ok(())
    }

    fn check_versions(
        &mut self,
        worker: usize,
        batch: &Batch,
        served: &Served,
        horizon: Time,
        bound: u32,
    ) -> Result<(), String> {
        for (id, &version) in batch.distinct().iter().zip(&served.versions) {
            let versions = &self.versions[id.0 as usize];
            let saved = versions[versions.partition_point(|&(at, _)| at <= horizon) - 1].1;
            if version.0 + u64::from(bound) < saved.0 {
                return Err(format!(
                    "read bound: worker {worker} got row {id} at {version}, long after {saved}"
                ));
            }
            let seen = std::mem::replace(&mut self.trainers[worker].seen[id.0 as usize], version);
            if version < seen {
                return Err(format!("version fell: worker {worker} got row {id} at {version} after {seen}"));
            }
        }
        Ok(())
    }

    fn check_update(&mut self, worker: usize, batch: &Batch) -> Result<(), String> {
        let most = u64::from(self.rig.table.staleness.write_bound) + self.lost(worker);
        for &id in batch.distinct() {
            let accepted = &mut self.trainers[worker].accepted[id.0 as usize];
            *accepted += 1;
            let unsaved = *accepted - self.rig.truth(id).0[worker] as u64;
            if unsaved > most {
                return Err(format!(
                    "write bound: worker {worker} has {unsaved} updates of row {id} unsaved"
                ));
            }
        }
        Ok(())
    }

    /// Once the faults end, every update must be in the table once, or have been reported.
    fn check_totals(&mut self) -> Result<(), String> {
        (self.rig.holds_pushes, self.rig.refusal) = (false, None);
        for (trainer, worker) in self.trainers.iter_mut().zip(&mut self.rig.workers) {
            trainer.call.take().map(|call| worker.group.cancel(call.pending));
        }
        self.rig.wait(Duration::from_secs(3600));
        for (worker, trainer) in self.trainers.iter().enumerate() {
            let reported = match self.rig.call(worker, Call::Control(Control::Leave)) {
                Some(Ok(_)) => trainer.reported,
                Some(Err(Error::UpdatesLost(lost))) => trainer.reported + lost.refused + lost.unknown,
                other => return Err(format!("worker {worker} cannot leave: {other:?}")),
            };
            let applied: u64 = (0..ROWS as u64).map(|id| self.rig.truth(RowId(id)).0[worker] as u64).sum();
            let stats = self.rig.workers[worker].stats();
            let (acknowledged, accepted) = (stats.updates_acknowledged, trainer.accepted.iter().sum::<u64>());
            let adds_up = acknowledged + reported == accepted
                && (acknowledged..=acknowledged + stats.updates_unknown).contains(&applied);
            if !adds_up || (reported > 0 && !self.loses_updates) {
                return Err(format!(
                    "worker {worker}: {applied} of {accepted} applied, {reported} reported; {stats:?}"
                ));
            }
        }
        Ok(())
    }

    fn lost(&self, worker: usize) -> u64 {
        let stats = self.rig.workers[worker].stats();
        stats.updates_refused + stats.updates_unknown
    }
}
