//! What the collector tells every worker, and what each one works out from it.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use embank_client::{JobSpec, Rank};
use embank_rows::{Format, TableSpec};
use serde::{Deserialize, Serialize};

use crate::host_barrier::HostBarrier;
use crate::options::{CacheArgs, FaultArgs, OptimizerKind, Options, Peer, TableArgs, TrainingArgs, Warmup};
use crate::wire::Wire;
use crate::workload::{Reader, Workload};

/// The random rounding of a lossy wire is seeded by the table's name, so a run is repeatable only with a fixed one.
const TABLE_NAME: &str = "embank-bench";
const DEFAULT_STEPS: u64 = 300;
const TRACE_RATE: f32 = 0.05;
const SLOW_SPEED: f64 = 0.1;

/// One run, as its workers need to know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// Where the servers are.
    pub address: String,
    /// New for each run.
    pub(crate) name: String,
    pub(crate) table_name: String,
    pub(crate) workload: Workload,
    pub(crate) training: TrainingArgs,
    pub(crate) table: TableArgs,
    pub(crate) peer: Option<Peer>,
    lr: f32,
    pub(crate) cache: CacheArgs,
    pub(crate) faults: FaultArgs,
    /// Whether a host's workers meet each other before they meet the other hosts.
    meets_by_host: bool,
}

/// The fault that a worker is to suffer. Only healthy workers' waits are reported.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum WorkerFault {
    Healthy,
    Slow,
    Paused,
    Killed,
}

/// One worker's part in a job.
pub(crate) struct Schedule {
    pub fault: WorkerFault,
    /// `None` if the clock ends the run.
    pub steps: Option<u64>,
    seconds: Option<Duration>,
    warmup: Warmup,
    /// The samples that the whole job sees during one of this worker's steps.
    job_samples_per_step: f64,
}

impl Job {
    /// Refuses flags that make no run. The address is filled in once there are servers.
    pub(crate) fn new(options: &Options) -> Result<Self> {
        let started = std::time::UNIX_EPOCH.elapsed()?.as_millis();
        let mut stream = options.workload.open(Reader::Worker(0))?;
        let width = stream.take(0, 0)?.width;
        let job = Self {
            address: String::new(),
            name: format!("bench-{started}-{}", std::process::id()),
            table_name: TABLE_NAME.to_owned(),
            workload: options.workload.clone(),
            training: options.training.clone(),
            table: options.table.clone(),
            peer: options.servers.peer,
            lr: options.table.lr.unwrap_or_else(|| default_rate(options, width)),
            cache: CacheArgs {
                prefetch: options.cache.prefetch.max(2 * options.table.stride.unwrap_or(0) as usize),
                ..options.cache.clone()
            },
            faults: options.faults.clone(),
            meets_by_host: options.machines.listen.is_some()
                && options.training.barrier
                && options.training.steps.is_some(),
        };
        job.spec().check()?;
        job.table.staleness().check()?;
        let has_wire = job.wire() != Wire::F16 || job.peer == Some(Peer::TorchRpc);
        ensure!(has_wire, "only --peer torch-rpc has --wire f16");
        let is_compact = job.wire() == Wire::Embank(Format::Compact);
        ensure!(!(is_compact && job.peer == Some(Peer::TorchRpc)), "--peer torch-rpc has no --wire compact");
        let has_schedule = job.table.lr_warmup > 0 || job.table.lr_decay;
        ensure!(
            !(has_schedule && job.peer == Some(Peer::TorchRpc)),
            "--peer torch-rpc has a constant learning rate"
        );
        ensure!(job.training.hosts <= Some(job.training.workers), "there are more --hosts than --workers");
        ensure!(job.fault(0) == WorkerFault::Healthy, "some workers must be neither slow, paused nor killed");
        ensure!(!job.faults.kill_server || options.servers.count >= 3, "--kill-server needs three servers");
        if let (Warmup::Steps(warmup), Some(steps)) = (job.training.warmup, job.steps(stream.length())) {
            ensure!(warmup < steps, "--warmup {warmup} leaves none of the {steps} steps to measure");
        }
        if job.workload.trace.is_some() && options.machines.listen.is_none() {
            (1..job.training.workers)
                .try_for_each(|index| job.workload.open(Reader::Worker(index)).map(drop))?;
        }
        if stream.is_labelled() {
            job.workload.open(Reader::HeldOut)?;
        }
        Ok(job)
    }

    /// The table that the job trains.
    pub fn spec(&self) -> TableSpec {
        self.table.spec(self.workload.seed, self.lr)
    }

    /// The format in which rows and gradients are sent.
    pub fn wire(&self) -> Wire {
        let is_exact = self.peer.is_some() || self.caches() == 1 || self.table.slack == Some(0.0);
        self.cache.wire.unwrap_or(if is_exact { Wire::F32 } else { Wire::Embank(Format::Compact) })
    }

    /// The learning rate at a step, counted from 0, of a run that has so many.
    pub(crate) fn lr_at(&self, step: u64, steps: Option<u64>) -> f32 {
        let warmed = ((step + 1) as f32 / self.table.lr_warmup.max(1) as f32).min(1.0);
        let left =
            steps.filter(|_| self.table.lr_decay).map_or(1.0, |steps| 1.0 - step as f32 / steps as f32);
        self.lr * warmed * left
    }

    /// With `--hosts`, the host of a worker. Each host has a run of consecutive workers.
    pub(crate) fn host_of(&self, worker: u32) -> Option<u32> {
        let TrainingArgs { hosts, workers, .. } = self.training;
        Some((u64::from(worker) * u64::from(hosts?) / u64::from(workers)) as u32)
    }

    /// How many caches the job has. To the client, each of them is a host.
    pub(crate) fn caches(&self) -> u32 {
        let TrainingArgs { hosts, workers, .. } = self.training;
        hosts.filter(|_| !self.cache.separate_caches && self.peer.is_none()).unwrap_or(workers)
    }

    /// The number of a worker's cache, and all the workers that share it.
    fn cache_of(&self, worker: u32) -> (u32, Range<u32>) {
        let (caches, workers) = (u64::from(self.caches()), u64::from(self.training.workers));
        let cache = u64::from(worker) * caches / workers;
        let first_of = |cache: u64| (cache * workers).div_ceil(caches) as u32;
        (cache as u32, first_of(cache)..first_of(cache + 1))
    }

    /// The workers that must take as many steps as this one, itself included.
    pub(crate) fn in_step_with(&self, worker: u32) -> Range<u32> {
        if self.training.barrier { 0..self.training.workers } else { self.cache_of(worker).1 }
    }

    /// Whether a worker meets those that it is in step with at the collector, in every step. Where the clock ends
    /// the run, that is how they agree on their last.
    pub(crate) fn meets_others(&self, worker: u32) -> bool {
        self.training.barrier || (self.training.seconds.is_some() && self.in_step_with(worker).len() > 1)
    }

    /// Whether the collector hears from this worker at a barrier, or only from the first of its host.
    pub(crate) fn speaks_at_barrier(&self, worker: u32) -> bool {
        !self.meets_by_host || self.cache_of(worker).1.start == worker
    }

    pub(crate) fn host_barrier(&self, worker: u32) -> Result<Option<HostBarrier>> {
        let (host, workers) = self.cache_of(worker);
        let name = format!("{}-barrier-{host}", self.name);
        self.meets_by_host
            .then(|| HostBarrier::new(&name, self.speaks_at_barrier(worker), workers.len()))
            .transpose()
    }

    /// Whether the workers are joined by an all-reduce, which a job needs to train in windows.
    pub(crate) fn has_all_reduce(&self) -> bool {
        self.table.stride.is_some_and(|stride| stride > 0)
    }

    /// The workers of each cache.
    pub(crate) fn workers_by_cache(&self) -> Vec<Range<u32>> {
        let mut caches = Vec::from_iter((0..self.training.workers).map(|worker| self.cache_of(worker).1));
        caches.dedup();
        caches
    }

    /// What a worker declares to its client.
    pub(crate) fn declaration(&self, worker: u32) -> (JobSpec, Rank) {
        let (host, sharing) = self.cache_of(worker);
        let spec = JobSpec {
            name: self.name.clone(),
            host,
            hosts: self.caches(),
            trainers: sharing.len() as u32,
            is_synchronous: self.training.barrier,
            first_step: embank_wire::Step(0),
            host_timeout: None,
            term: None,
        };
        (spec, Rank(worker - sharing.start))
    }

    /// The job of its own, with no cache, in which a worker fills its share of the table.
    pub(crate) fn for_filling(&self, worker: u32) -> Self {
        let mut job = Self { name: format!("{}-fill-{worker}", self.name), ..self.clone() };
        (job.training.workers, job.training.hosts) = (1, None);
        (job.cache.no_cache, job.cache.wire) = (true, Some(self.wire()));
        job
    }

    /// The peer's servers can be reached only from within its RPC group, so its first worker examines them.
    pub(crate) fn is_examiner(&self, worker: u32) -> bool {
        self.peer == Some(Peer::TorchRpc) && worker == 0
    }

    /// A worker's steps if all go at one speed, given the length of its trace. `None` if time decides.
    pub(crate) fn steps(&self, trace_samples: Option<u64>) -> Option<u64> {
        let TrainingArgs { workers, batch, steps, samples, seconds, .. } = self.training;
        let own_samples = samples.map(|samples| samples.div_ceil(workers.into())).or(trace_samples);
        let steps = steps.or(own_samples.map(|samples| samples.div_ceil(batch.into())));
        seconds.is_none().then(|| steps.unwrap_or(DEFAULT_STEPS))
    }

    /// Slow workers take fewer steps and the others more, so that all end together on as many samples.
    pub(crate) fn schedule(&self, index: u32, trace_samples: Option<u64>) -> Schedule {
        let fault = self.fault(index);
        let workers = f64::from(self.training.workers);
        let slow = (0..self.training.workers).filter(|&worker| self.fault(worker) == WorkerFault::Slow);
        let speeds = workers - slow.count() as f64 * (1.0 - SLOW_SPEED);
        let pace = if fault == WorkerFault::Slow { SLOW_SPEED } else { 1.0 } * workers / speeds;
        let scaled = |steps: u64| (steps as f64 * pace).round() as u64;
        Schedule {
            fault,
            steps: self.steps(trace_samples).map(|steps| scaled(steps).max(1)),
            seconds: self.training.seconds,
            warmup: match self.training.warmup {
                Warmup::Steps(steps) => Warmup::Steps(scaled(steps)),
                share => share,
            },
            job_samples_per_step: workers * f64::from(self.training.batch) / pace,
        }
    }

    /// The workload's clock at the end of a run that trained on so many samples. It does not depend
    /// on faults, so that runs with and without them are scored on the same held-out samples.
    pub(crate) fn final_clock(&self, samples: u64) -> u64 {
        let round = u64::from(self.training.workers) * u64::from(self.training.batch);
        self.steps(None).map_or(samples, |steps| steps * round)
    }

    /// The workers of the last caches are killed, those before them paused, and those before them slow.
    pub(crate) fn fault(&self, index: u32) -> WorkerFault {
        let FaultArgs { kill_workers, pause_workers, slow_workers, .. } = self.faults;
        let mut first = self.caches();
        let shares = [
            (WorkerFault::Killed, kill_workers),
            (WorkerFault::Paused, pause_workers),
            (WorkerFault::Slow, slow_workers),
        ];
        for (fault, share) in shares {
            first = first.saturating_sub((share * f64::from(self.caches())).round() as u32);
            if self.cache_of(index).0 >= first {
                return fault;
            }
        }
        WorkerFault::Healthy
    }
}

/// Only row-wise Adagrad's rates were measured for each workload. The others' are safe places to start.
fn default_rate(Options { workload, training, table, .. }: &Options, width: usize) -> f32 {
    let adagrad = workload.best_rate(table.dim).unwrap_or(TRACE_RATE);
    match table.optimizer {
        OptimizerKind::Adagrad | OptimizerKind::RowwiseAdagrad => adagrad,
        OptimizerKind::Adam => adagrad / 15.0,
        // A hot row's gradient is a sum over all the workers' batches, and SGD does not normalise it.
        OptimizerKind::Sgd => 4.0 / (training.workers as f32 * training.batch as f32 * width as f32),
    }
}

impl Schedule {
    /// How much of its part a worker has done: 1 or more at the end.
    pub(crate) fn progress(&self, steps: u64, elapsed: Duration) -> f64 {
        match self.steps {
            Some(all) => steps as f64 / all as f64,
            None => elapsed.div_duration_f64(self.seconds.unwrap_or_default()),
        }
    }

    pub(crate) fn is_warm(&self, steps: u64, progress: f64) -> bool {
        match self.warmup {
            Warmup::Steps(warmup) => steps >= warmup,
            Warmup::Share(share) => progress >= share,
        }
    }

    /// Whether a batch drawn for this step, counted from 0, could ever be used.
    pub(crate) fn has_step(&self, step: u64) -> bool {
        self.steps.is_none_or(|all| step < all)
    }

    /// The workload's clock at this worker's step.
    pub(crate) fn clock(&self, step: u64) -> u64 {
        (step as f64 * self.job_samples_per_step) as u64
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[test]
    fn workers_are_dealt_to_hosts_in_order_and_evenly() {
        let job =
            Job::new(&Options::parse_from("bench --workload shop --workers 7 --hosts 3".split(' '))).unwrap();
        let hosts: Vec<_> = (0..7).filter_map(|worker| job.host_of(worker)).collect();
        assert_eq!(hosts, [0, 0, 0, 1, 1, 2, 2]);
        let places =
            (0..7).map(|worker| job.declaration(worker)).map(|(it, rank)| (it.host, rank.0, it.trainers));
        assert_eq!(
            Vec::from_iter(places),
            [(0, 0, 3), (0, 1, 3), (0, 2, 3), (1, 0, 2), (1, 1, 2), (2, 0, 2), (2, 1, 2)]
        );
    }
}
