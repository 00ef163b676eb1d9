//! What workers and their collector say to each other. A connection serves one run.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::Result;
use embank_link::{Security, SecurityArgs};
use serde::{Deserialize, Serialize};

use crate::handover::Handover;
use crate::job::Job;
use crate::network;
use crate::score::Score;
use crate::update_counts::UpdateCounts;

/// A store's counts by name, all of which only rise.
pub type Counters = BTreeMap<String, u64>;

/// The one counter that covers the warm-up too, since an event there changes the final rows as well.
pub(crate) const UNREPEATABLE_EVENTS: &str = "unrepeatable_events";

/// What guards the link to the collector at `address`. One that listens only to its own machine has
/// no certificate, and tells nothing secret.
pub(crate) fn security_for(address: &str, cluster: &Security) -> Result<Security> {
    if network::is_isolated() {
        return Ok(SecurityArgs { insecure: true, ..SecurityArgs::default() }.load()?);
    }
    Ok(if is_local(address) { Security::default() } else { cluster.clone() })
}

pub(crate) fn is_local(address: &str) -> bool {
    network::is_isolated() || address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
}

/// From the collector.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToWorker {
    Assign {
        job: Box<Job>,
        index: u32,
    },
    /// Answers [`FromWorker::Listening`], with the address of every worker.
    Peers(Vec<SocketAddr>),
    /// Answers [`FromWorker::Ready`], with the most steps that any worker takes which this one is in step with.
    Start {
        steps: Option<u64>,
    },
    /// Answers [`FromWorker::Waiting`], with the share that is done. Workers that meet in a timed run all get the same.
    Go {
        share_done: f64,
    },
    /// The run is over, with the workload at this clock. Only the job's examiner hears it.
    Examine {
        clock: u64,
    },
}

/// From a worker.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FromWorker {
    /// A worker's first message.
    Joined {
        host: String,
    },
    /// Where the worker waits for its peers in the all-reduce, if the job has one.
    Listening(SocketAddr),
    /// So many more rows of the table have been written.
    Filled(u64),
    /// With the number of steps for which the worker has samples, unless the clock decides.
    Ready {
        steps: Option<u64>,
    },
    Progress(Progress),
    /// At a barrier, or slow and ahead of its time. The share of its part done, this step included.
    Waiting(f64),
    /// The worker has taken its last step, and is about to drain.
    Draining,
    /// The worker has finished, or is about to be killed.
    Done(Outcome),
    Examined(Examination),
    Failed(String),
}

/// What the peer's servers hold after a run.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Examination {
    pub updates_applied: u64,
    pub digest: String,
    pub score: Option<Score>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// Those since the last message.
    pub steps: Vec<Step>,
    pub share_done: f64,
    pub is_warm: bool,
    pub cpu: Cpu,
}

/// Processor time since the start of the run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cpu {
    pub process_s: f64,
    /// The part of it spent on making samples and gradients.
    pub model_s: f64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Step {
    pub samples: u32,
    /// The loss that was differentiated, summed over the samples. `None` without labels.
    pub loss: Option<f64>,
    /// The time in prefetch, lookup, update and the barrier: all that the step was held up for.
    pub wait_us: u32,
    /// The part of it in lookup.
    pub lookup_us: u32,
    /// From the previous step's update to the end of this one's lookup.
    pub handover: Option<Handover>,
    pub is_measured: bool,
    /// With `--per-step`.
    pub moved: Option<RowsMoved>,
}

/// Rows that crossed the network.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowsMoved {
    /// From all shards.
    pub pulled: u64,
    /// Pulled and pushed, for each shard.
    pub by_shard: Vec<u64>,
}

impl RowsMoved {
    /// Applies `operation` to each pair of figures.
    pub(crate) fn combine(mut self, other: &Self, operation: fn(u64, u64) -> u64) -> Self {
        self.pulled = operation(self.pulled, other.pulled);
        self.by_shard.resize(other.by_shard.len(), 0);
        self.by_shard.iter_mut().zip(&other.by_shard).for_each(|(own, &other)| *own = operation(*own, other));
        self
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Outcome {
    /// Since the warm-up.
    pub counters: Counters,
    /// In the whole run and the fill.
    pub updates: u64,
    /// False for a worker that is killed, whose last updates may or may not have been applied.
    pub flushed: bool,
    pub update_counts: UpdateCounts,
    pub peak_memory_bytes: u64,
}
