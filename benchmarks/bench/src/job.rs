//! What the collector tells every worker, and what each one works out from it.

use std::time::Duration;

use anyhow::{Result, ensure};
use embank_rows::TableSpec;
use serde::{Deserialize, Serialize};

use crate::options::{CacheArgs, FaultArgs, OptimizerKind, Options, Peer, TableArgs, TrainingArgs, Warmup};
use crate::wire::Wire;
use crate::workload::{Reader, Workload};

const DEFAULT_STEPS: u64 = 300;
const TRACE_RATE: f32 = 0.05;
const SLOW_SPEED: f64 = 0.1;

/// One run, as its workers need to know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// Where the servers are.
    pub address: String,
    pub(crate) table_name: String,
    pub(crate) workload: Workload,
    pub(crate) training: TrainingArgs,
    pub(crate) table: TableArgs,
    pub(crate) peer: Option<Peer>,
    lr: f32,
    pub(crate) cache: CacheArgs,
    pub(crate) faults: FaultArgs,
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
    steps: Option<u64>,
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
            table_name: format!("bench-{started}-{}", std::process::id()),
            workload: options.workload.clone(),
            training: options.training.clone(),
            table: options.table.clone(),
            peer: options.servers.peer,
            lr: options.table.lr.unwrap_or_else(|| default_rate(options, width)),
            cache: options.cache.clone(),
            faults: options.faults.clone(),
        };
        job.spec().check()?;
        job.table.staleness().check()?;
        let has_wire = job.wire() != Wire::F16 || job.peer == Some(Peer::TorchRpc);
        ensure!(has_wire, "only --peer torch-rpc has --wire f16");
        let is_compact = job.wire() == Wire::Embank(embank_rows::Format::Compact);
        ensure!(!(is_compact && job.peer == Some(Peer::TorchRpc)), "--peer torch-rpc has no --wire compact");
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
        self.cache.wire
    }

    /// With `--hosts`, the host of a worker. Each host has a run of consecutive workers.
    pub(crate) fn host_of(&self, worker: u32) -> Option<u32> {
        let TrainingArgs { hosts, workers, .. } = self.training;
        Some((u64::from(worker) * u64::from(hosts?) / u64::from(workers)) as u32)
    }

    /// The name of the cache that a worker shares with the others of its host, if it does.
    pub(crate) fn shared_cache(&self, worker: u32) -> Option<String> {
        let host = self.host_of(worker).filter(|_| (1..self.training.workers).contains(&self.caches()))?;
        Some(format!("{}-host-{host}", self.table_name))
    }

    /// How many caches the job has.
    pub(crate) fn caches(&self) -> u32 {
        let TrainingArgs { hosts, workers, .. } = self.training;
        let caches = hosts.filter(|_| !self.cache.separate_caches).unwrap_or(workers);
        if self.peer.is_some() || self.cache.settings().bytes == 0 { 0 } else { caches }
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
        let speeds = workers - self.workers_in(self.faults.slow_workers) as f64 * (1.0 - SLOW_SPEED);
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

    /// The last workers are killed, those before them paused, and those before them slow.
    pub(crate) fn fault(&self, index: u32) -> WorkerFault {
        let FaultArgs { kill_workers, pause_workers, slow_workers, .. } = self.faults;
        let mut first = self.training.workers;
        let shares = [
            (WorkerFault::Killed, kill_workers),
            (WorkerFault::Paused, pause_workers),
            (WorkerFault::Slow, slow_workers),
        ];
        for (fault, share) in shares {
            first = first.saturating_sub(self.workers_in(share));
            if index >= first {
                return fault;
            }
        }
        WorkerFault::Healthy
    }

    fn workers_in(&self, share: f64) -> u32 {
        (share * f64::from(self.training.workers)).round() as u32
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
    }
}
