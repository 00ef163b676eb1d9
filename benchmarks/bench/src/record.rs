//! The raw figures of a run, as the workers' messages come in.
//!
//! There are two measuring windows, which differ only as much as the workers' paces do. Rows and waits
//! are counted by each worker from the end of its own warm-up. Time, bytes and CPU belong to no one
//! worker, so they and their samples are counted from the moment when half of the workers are warm.
//! That window closes with the last step, since a drain is paid for once in a job however long. Rows include
//! those that the drain sends.

use std::time::Instant;

use anyhow::Result;
use hdrhistogram::Histogram;

use crate::cluster::Cluster;
use crate::handover::Handovers;
use crate::network::ByteCounts;
use crate::protocol::{Counters, Cpu, Examination, Outcome, RowsMoved, Step};
use crate::update_counts::ExpectedVersions;

pub(crate) struct Record {
    started: Instant,
    pub opening: Totals,
    pub closing: Totals,
    pub drained: Totals,
    /// In the whole run.
    pub samples: u64,
    cpu: Vec<Cpu>,
    steps_done: Vec<usize>,
    pub waits_us: Histogram<u64>,
    pub lookups_us: Histogram<u64>,
    handovers: Handovers,
    pub handovers_us: Histogram<u64>,
    /// The training loss summed over the measured steps, and their samples.
    pub loss: (f64, u64),
    pub timeline: Vec<Second>,
    /// With `--per-step`: for each step, the rows that all workers moved.
    pub rows_by_step: Vec<RowsMoved>,
    pub counters: Counters,
    pub server_killed_at_s: Option<f64>,
    pub worker_peak_memory_bytes: u64,
    pub updates_acknowledged: u64,
    /// Those of killed workers.
    pub updates_in_doubt: u64,
    pub expected: ExpectedVersions,
    /// Only for the PyTorch RPC peer.
    pub examination: Option<Examination>,
}

/// The running totals at one moment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub seconds: f64,
    pub samples: u64,
    pub workers: Cpu,
    pub server_cpu_s: Option<f64>,
    pub disk_bytes: Option<u64>,
    pub bytes: Option<ByteCounts>,
}

/// The steps that were reported during one second of the run, warm-up included.
pub(crate) struct Second {
    pub samples: u64,
    pub waits_us: Histogram<u64>,
}

impl Totals {
    /// The part that does not come from the workers.
    pub(crate) fn of(cluster: Option<&Cluster>) -> Result<Self> {
        let bytes = cluster.map(|cluster| cluster.network.bytes_sent()).transpose()?;
        Ok(Self {
            server_cpu_s: cluster.map(Cluster::cpu_s),
            disk_bytes: cluster.map(Cluster::written_bytes),
            bytes,
            ..Self::default()
        })
    }
}

impl Record {
    /// Takes each worker's host.
    pub(crate) fn new(hosts: &[u32], opening: Totals) -> Self {
        let workers = hosts.len();
        Self {
            started: Instant::now(),
            opening,
            closing: opening,
            drained: opening,
            samples: 0,
            cpu: vec![Cpu::default(); workers],
            steps_done: vec![0; workers],
            waits_us: histogram(3),
            lookups_us: histogram(3),
            handovers: Handovers::new(hosts),
            handovers_us: histogram(3),
            loss: (0.0, 0),
            timeline: Vec::new(),
            rows_by_step: Vec::new(),
            counters: Counters::new(),
            server_killed_at_s: None,
            worker_peak_memory_bytes: 0,
            updates_acknowledged: 0,
            updates_in_doubt: 0,
            examination: None,
            expected: ExpectedVersions::default(),
        }
    }

    pub(crate) fn add_steps(&mut self, worker: usize, is_healthy: bool, steps: &[Step], cpu: Cpu) {
        self.cpu[worker] = cpu;
        let now = self.started.elapsed().as_secs() as usize;
        self.timeline.resize_with(now + 1, || Second { samples: 0, waits_us: histogram(2) });
        for step in steps {
            self.samples += u64::from(step.samples);
            self.timeline[now].samples += u64::from(step.samples);
            if is_healthy {
                self.timeline[now].waits_us += u64::from(step.wait_us);
            }
            if is_healthy && step.is_measured {
                self.waits_us += u64::from(step.wait_us);
                self.lookups_us += u64::from(step.lookup_us);
            }
            let path = step.handover.and_then(|own| self.handovers.add(worker, self.steps_done[worker], own));
            if let Some(path) = path.filter(|_| is_healthy && step.is_measured) {
                self.handovers_us += path.as_micros() as u64;
            }
            if let Some(loss) = step.loss.filter(|_| step.is_measured) {
                self.loss = (self.loss.0 + loss, self.loss.1 + u64::from(step.samples));
            }
            if let Some(moved) = &step.moved {
                self.add_moved(self.steps_done[worker], moved);
            }
            self.steps_done[worker] += 1;
        }
    }

    pub(crate) fn add_outcome(&mut self, outcome: &Outcome) {
        for (name, count) in &outcome.counters {
            *self.counters.entry(name.clone()).or_default() += count;
        }
        *(if outcome.flushed { &mut self.updates_acknowledged } else { &mut self.updates_in_doubt }) +=
            outcome.updates;
        self.expected.add(&outcome.update_counts, outcome.flushed);
        self.worker_peak_memory_bytes = self.worker_peak_memory_bytes.max(outcome.peak_memory_bytes);
    }

    pub(crate) fn open_window(&mut self, totals: Totals) {
        self.opening = self.completed(totals);
    }

    pub(crate) fn close_window(&mut self, totals: Totals) {
        self.closing = self.completed(totals);
        self.drained = self.closing;
    }

    pub(crate) fn end_drain(&mut self, totals: Totals) {
        self.drained = self.completed(totals);
    }

    pub(crate) fn mark_server_killed(&mut self) {
        self.server_killed_at_s = Some(self.started.elapsed().as_secs_f64());
    }

    /// Samples in the last whole second.
    pub(crate) fn latest_rate(&self) -> u64 {
        self.timeline.iter().nth_back(1).map_or(0, |second| second.samples)
    }

    fn add_moved(&mut self, step: usize, moved: &RowsMoved) {
        self.rows_by_step.resize(self.rows_by_step.len().max(step + 1), RowsMoved::default());
        let total = &mut self.rows_by_step[step];
        *total = std::mem::take(total).combine(moved, u64::saturating_add);
    }

    fn completed(&self, totals: Totals) -> Totals {
        let workers = Cpu {
            process_s: self.cpu.iter().map(|cpu| cpu.process_s).sum(),
            model_s: self.cpu.iter().map(|cpu| cpu.model_s).sum(),
        };
        Totals { seconds: self.started.elapsed().as_secs_f64(), samples: self.samples, workers, ..totals }
    }
}

fn histogram(digits: u8) -> Histogram<u64> {
    Histogram::new(digits).expect("up to five digits are allowed")
}
