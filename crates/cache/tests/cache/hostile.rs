//! The promises, checked at every call, on a network that loses, repeats and reorders.
//!
//! The simulator does the same across real failovers. This one has no replication to wait for, so
//! it reaches far more of the cache's own corners in a second.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::{CacheConfig, Error, ExactRead, Lookup, StepLoss, share_bytes};
use embank_planted::Bug;
use embank_rows::{Batch, RowId, ShardId, Version, mix};
use embank_staleness::{Staleness, Tuning};
use embank_wire::{Full, Refusal, RequestBody, Time};
use rand::prelude::*;

use crate::rig::{DIM, Message, Rig, SGD, SHARDS, Served, batch, tally};

const ROWS: usize = 40;
const EVENTS: usize = 20_000;
/// From this seed on, the budgets are steered up and down by made-up costs.
const STEERED_FROM: u64 = 1 << 32;

#[test]
fn every_call_keeps_the_promises() {
    let seeds = std::env::var("EMBANK_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    let mut lookups = 0;
    for seed in (0..seeds).chain(STEERED_FROM..STEERED_FROM + seeds) {
        lookups += World::new(seed).run().unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
    assert!(lookups > 200 * seeds, "only {lookups} lookups finished");
}

#[test]
fn each_planted_bug_breaks_its_promise() {
    for (bug, promise) in [
        (Bug::SkippedAnnouncement, "read bound"),
        (Bug::StaleAfterReadDelay, "read bound"),
        (Bug::InFlightUncounted, "write bound"),
        (Bug::OwnGradientTwice, "own updates"),
        (Bug::VersionFalls, "version"),
        (Bug::CopyOutlivesBudget, "budget"),
    ] {
        let first = if bug == Bug::CopyOutlivesBudget { STEERED_FROM } else { 0 };
        let mut broken = (first..first + 150)
            .filter_map(|seed| embank_planted::with(bug, || World::new(seed).run().err()));
        assert!(broken.any(|broken| broken.starts_with(promise)), "{bug:?} was not caught");
    }
}

struct World {
    rig: Rig,
    rng: StdRng,
    trainers: Vec<Trainer>,
    /// When each row reached each of its versions.
    versions: Vec<Vec<(Time, Version)>>,
    /// Each change of each row's version or budget.
    budgets: Vec<Vec<(Time, (Version, u32))>>,
    /// Whether updates can be refused or forgotten, which blurs what a worker's own column must be.
    loses_updates: bool,
    lookups: u64,
}

struct Trainer {
    max_read_delay: Duration,
    call: Option<Call>,
    prefetched: VecDeque<Arc<Batch>>,
    last_served: Option<Arc<Batch>>,
    accepted: [u64; ROWS],
    seen: [Version; ROWS],
    reported: u64,
}

enum Call {
    Lookup(Arc<Batch>, Lookup, Time),
    Update(Arc<Batch>),
    Read(Arc<Batch>, ExactRead, Time),
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let staleness = Staleness {
            read_bound: *[0, 3, 9, 30, 1000].choose(&mut rng).unwrap(),
            write_bound: *[1, 2, 5, 64].choose(&mut rng).unwrap(),
            adaptive: rng.random(),
            staleness_scale: (seed < STEERED_FROM).then_some(4.0),
            tuning: Tuning {
                constant_lr_scale: 4.0,
                steering_min_memory: 4,
                steering_memory_share: 0.0,
                steering_fall: 9.0,
                steering_rise: 9.0,
                steering_noise_floor: 0.0,
                ..Tuning::default()
            },
            ..Staleness::default()
        };
        let config = [(); DIM].map(|()| CacheConfig {
            max_read_delay: Duration::from_millis(*[0, 5, 100, 1000].choose(&mut rng).unwrap()),
            flush_interval: Duration::from_millis(*[0, 50, 30_000].choose(&mut rng).unwrap()),
            bytes: *[0, 2_000, 1 << 20, 1 << 20].choose(&mut rng).unwrap(),
            feed: rng.random_bool(0.9),
            ..CacheConfig::default()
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
            rig: Rig::new(SGD, staleness, &config),
            trainers: config.iter().map(trainer).collect(),
            versions: vec![vec![(Time(0), Version(0))]; ROWS],
            budgets: vec![vec![(Time(0), (Version(0), 0))]; ROWS],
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
            // The steered seeds also shrink and grow the caches under their calls.
            if self.rig.table.staleness.staleness_scale.is_none() && self.rng.random_bool(0.01) {
                share_bytes(self.rng.random_range(0..8000), &mut [&mut self.rig.workers[worker]]);
            }
            self.rig.workers[worker].handle_timer(self.rig.now);
            self.rig.collect();
            self.rig.workers[worker].check_invariants();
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
            _ => {
                // What is already in the network may still arrive.
                self.rig.workers[worker].handle_reset(shard);
                self.rig.workers[worker].handle_connected(shard);
            }
        }
    }

    /// Delivers, repeats or loses one message: mostly the oldest.
    fn carry(&mut self) {
        let network = &self.rig.network;
        let skipped = if self.rng.random_bool(0.8) { 0 } else { self.rng.random_range(0..=network.len()) };
        let Some(i) = (skipped..network.len()).find(|&i| self.rig.can_deliver(&network[i])) else {
            return;
        };
        let packet = self.rig.network.remove(i).unwrap();
        match self.rng.random_range(0..500) {
            0 => return,
            1..5 => self.rig.network.push_back(packet.clone()),
            _ => {}
        }
        let pushed = match &packet.message {
            Message::Request(RequestBody::Push(push)) => push.rows.ids().collect(),
            _ => Vec::new(),
        };
        self.rig.deliver(packet);
        for id in pushed {
            self.versions[id.0 as usize].push((self.rig.now, self.rig.truth(id).1));
        }
        for (id, budgets) in (0..).map(RowId).zip(&mut self.budgets) {
            let now = self.rig.budget_of(id);
            if budgets.last().unwrap().1 != now {
                budgets.push((self.rig.now, now));
            }
        }
    }

    /// Starts a call, goes on with one, or gives up on it.
    fn act(&mut self, worker: usize) -> Result<(), String> {
        let Some(call) = self.trainers[worker].call.take().or_else(|| self.begin(worker)) else {
            return Ok(());
        };
        let (cache, now) = (&mut self.rig.workers[worker], self.rig.now);
        let gives_up = self.rng.random_bool(0.02);
        self.trainers[worker].call = match call {
            Call::Lookup(batch, mut lookup, began) => {
                let mut served = Served::blank(&batch);
                match cache.poll_lookup(now, &mut lookup, &mut served.values, Some(&mut served.versions)) {
                    Poll::Pending if gives_up => {
                        cache.end_lookup(lookup);
                        None
                    }
                    Poll::Pending => Some(Call::Lookup(batch, lookup, began)),
                    Poll::Ready(result) => {
                        return self.check_lookup(worker, batch, began, &result.map(|()| served).unwrap());
                    }
                }
            }
            Call::Read(batch, read, began) => {
                let mut served = Served::blank(&batch);
                match cache.poll_read(&read, &mut served.values, Some(&mut served.versions)) {
                    Poll::Pending if gives_up => {
                        cache.cancel_read(read);
                        None
                    }
                    Poll::Pending => Some(Call::Read(batch, read, began)),
                    Poll::Ready(result) => {
                        return self.check_versions(
                            worker,
                            &batch,
                            &result.map(|()| served).unwrap(),
                            began,
                            0,
                        );
                    }
                }
            }
            Call::Update(batch) => match cache.poll_admit(now, &batch, &tally(worker, &batch), None) {
                Poll::Pending => (!gives_up).then_some(Call::Update(batch)),
                Poll::Ready(Ok(())) => {
                    let job_cost = (mix(now.0) % 100) as f64 / 1e3;
                    cache.accept(
                        now,
                        &batch,
                        &Vec::from_iter(tally(worker, &batch).chunks(DIM)),
                        None,
                        Some(StepLoss { loss: 1.0, job_cost }),
                    );
                    return self.check_update(worker, &batch);
                }
                Poll::Ready(Err(Error::UpdatesLost(lost))) => {
                    self.trainers[worker].reported += lost.refused + lost.unknown;
                    None
                }
                Poll::Ready(Err(error)) => return Err(error.to_string()),
            },
        };
        Ok(())
    }

    fn begin(&mut self, worker: usize) -> Option<Call> {
        let skewed = |rng: &mut StdRng| (rng.random::<f64>().powi(3) * ROWS as f64) as u64;
        let new = batch((0..self.rng.random_range(0..6)).map(|_| skewed(&mut self.rng)));
        let (trainer, cache, now) = (&mut self.trainers[worker], &mut self.rig.workers[worker], self.rig.now);
        match self.rng.random_range(0..40) {
            0 => Some(Call::Read(new.clone(), cache.begin_read(now, &new), now)),
            1 => {
                let _ = cache.begin_flush(now);
                None
            }
            2..10 if trainer.prefetched.len() < 3 => {
                cache.prefetch(now, &new).unwrap();
                trainer.prefetched.push_back(new);
                None
            }
            2..24 => {
                let batch = trainer.prefetched.pop_front().unwrap_or(new);
                Some(Call::Lookup(batch.clone(), cache.begin_lookup(now, &batch), now))
            }
            _ => Some(Call::Update(trainer.last_served.take().unwrap_or(new))),
        }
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
        let stats = self.rig.workers[worker].stats();
        for ((id, values), version) in
            batch.distinct().iter().zip(served.values.chunks(DIM)).zip(&served.versions)
        {
            let (own, accepted) = (values[worker] as u64, self.trainers[worker].accepted[id.0 as usize]);
            if own > accepted || own + stats.updates_refused + stats.updates_unknown < accepted {
                return Err(format!("own updates: worker {worker} sees {own} of its {accepted} in row {id}"));
            }
            let others = values.iter().sum::<f32>() as u64 - own;
            if !(others..=others + own).contains(&version.0) {
                return Err(format!("version {version} of row {id} does not fit its values {values:?}"));
            }
            let budgets = &self.budgets[id.0 as usize];
            let since_horizon = &budgets[budgets.partition_point(|&(at, _)| at <= horizon) - 1..];
            if !since_horizon.iter().any(|(_, (truth, budget))| truth.0 <= others + own + u64::from(*budget))
            {
                return Err(format!(
                    "budget: worker {worker} got {values:?} of row {id}, which was at {since_horizon:?}"
                ));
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
        let stats = self.rig.workers[worker].stats();
        for &id in batch.distinct() {
            let accepted = &mut self.trainers[worker].accepted[id.0 as usize];
            *accepted += 1;
            let unsaved = *accepted - self.rig.truth(id).0[worker] as u64;
            if unsaved
                > u64::from(self.rig.table.staleness.write_bound)
                    + stats.updates_refused
                    + stats.updates_unknown
            {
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
        self.rig.workers.iter_mut().for_each(|cache| cache.close(self.rig.now));
        self.rig.wait(Duration::from_secs(3600));
        for (worker, trainer) in self.trainers.iter().enumerate() {
            let applied: u64 = (0..ROWS as u64).map(|id| self.rig.truth(RowId(id)).0[worker] as u64).sum();
            let cache = &mut self.rig.workers[worker];
            let is_closed = cache.is_closed();
            let reported =
                trainer.reported + cache.abandon().err().map_or(0, |lost| lost.refused + lost.unknown);
            let stats = cache.stats();
            let (acknowledged, accepted) = (stats.updates_acknowledged, trainer.accepted.iter().sum::<u64>());
            let adds_up = acknowledged + reported == accepted
                && (acknowledged..=acknowledged + stats.updates_unknown).contains(&applied);
            if !is_closed || !adds_up || (reported > 0 && !self.loses_updates) {
                return Err(format!(
                    "worker {worker}: {applied} of {accepted} applied, {reported} reported; {stats:?}"
                ));
            }
        }
        Ok(())
    }
}
