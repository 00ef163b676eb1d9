//! The flags of `embank bench`, in the groups in which `--help` shows them.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use clap::{ArgGroup, Args, Parser, ValueEnum, value_parser};
use embank_cli::LogArgs;
use embank_client::CacheConfig;
use embank_link::SecurityArgs;
use embank_rows::{Init, Optimizer, Storage, TableSpec};
use embank_wire::{Retention, Staleness};
use serde::{Deserialize, Serialize};

use crate::units;
use crate::wire::Wire;
use crate::workload::Workload;

const EXAMPLES: &str = "\
Examples:
  embank bench --workload shop --servers 4 --workers 64 --hosts 8 --barrier --wire int8 --link-mbit 500
  embank bench --workload clicks --workers 64 --batch 128 --dim 16 --samples 64M --warmup 75%
  embank bench --trace clicks/ --workers 8 --no-cache --json

On many machines, against a running cluster:
  embank bench --workload standin --cluster coordinator:7070 --workers 880 --listen 0.0.0.0:7100 --fill
  embank bench --join collector:7100 --workers 20     # on each of 44 machines";

/// Everything that `embank bench` can be told.
#[derive(Parser)]
#[command(name = "embank bench", bin_name = "embank bench", max_term_width = 110, args_override_self = true)]
#[command(about = "Measure speed, traffic and model quality with real servers and workers", after_help = EXAMPLES)]
#[command(group = ArgGroup::new("rows_from").multiple(true))]
pub(crate) struct Options {
    // Off by default, since text is for people. Turn it on for scripts. Gain not measured. No journal entry.
    /// Print one JSON object in place of the summary
    #[arg(long)]
    pub(crate) json: bool,
    /// The words of the command that runs `embank`, one for each use of this flag
    #[arg(long, hide = true, allow_hyphen_values = true, default_value = "embank")]
    pub(crate) embank: Vec<OsString>,
    #[command(flatten)]
    pub(crate) workload: Workload,
    #[command(flatten)]
    pub(crate) training: TrainingArgs,
    #[command(flatten)]
    pub(crate) servers: ServerArgs,
    #[command(flatten)]
    pub(crate) table: TableArgs,
    #[command(flatten)]
    pub(crate) cache: CacheArgs,
    #[command(flatten)]
    pub(crate) faults: FaultArgs,
    #[command(flatten)]
    pub(crate) machines: MachineArgs,
    #[command(flatten)]
    pub(crate) security: SecurityArgs,
    #[command(flatten)]
    pub(crate) logs: LogArgs,
}

#[derive(Args, Clone, Debug, Serialize, Deserialize)]
#[command(next_help_heading = "Training")]
pub(crate) struct TrainingArgs {
    /// Worker processes
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    pub workers: u32,
    // Here caches are shared only on request. For what that saves, see `CacheConfig.shared` in
    // python/embank/_config.py.
    /// Deal the workers to this many hosts, in order. The workers of a host share one cache and step together
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub hosts: Option<u32>,
    /// Samples in one worker's step
    #[arg(long, value_name = "N", default_value_t = 512, value_parser = value_parser!(u32).range(1..=1 << 20))]
    pub batch: u32,
    /// Steps by each worker [default: 300, or one pass over a trace]
    #[arg(long, value_name = "N", group = "length", value_parser = units::count)]
    pub steps: Option<u64>,
    /// Samples by all workers together, in place of --steps
    #[arg(long, value_name = "N", group = "length", value_parser = units::count)]
    pub samples: Option<u64>,
    /// Run for this long, in place of --steps
    #[arg(long, group = "length", value_parser = embank_cli::seconds)]
    pub seconds: Option<Duration>,
    /// Leave the first N steps, or the first N% of the run, out of the figures
    #[arg(long, value_name = "N[%]", default_value = "0", value_parser = Warmup::parse)]
    pub warmup: Warmup,
    /// Sleep this long between lookup and update, as a model on an accelerator would
    #[arg(long, value_name = "MS", default_value = "0", value_parser = units::milliseconds)]
    pub step_ms: Duration,
    // Off by default here, unlike in Python. Turn it on to measure a job like DDP's. For both modes, see
    // `JobSpec` in crates/cache/src/config.rs.
    /// Meet the other workers in every step, as under DDP's all-reduce,
    /// and train as one synchronous job. Without it the hosts run freely
    #[arg(long)]
    pub barrier: bool,
    // Off by default, since it is a control and gains nothing. Turn it on to see what the model and the barrier alone
    // take. Journal: journal/design/long-rounds-gate.md.
    /// Use no servers: rows cost nothing and updates are dropped. The barrier is the same, with no hot rows
    #[arg(long, conflicts_with_all = ["peer", "fill", "kill_server"], group = "rows_from")]
    pub free_rows: bool,
    /// Samples to score a labelled workload on [default: 1M, fewer if they are wide, or all of a trace's]
    #[arg(long, value_name = "N", value_parser = units::count)]
    pub heldout: Option<u64>,
    /// Report the rows that each shard moved in each step
    #[arg(long)]
    pub per_step: bool,
    /// Zero each worker's first N gradients of every row: a control, which the loss should expose
    #[arg(long, value_name = "N", conflicts_with_all = ["peer", "no_labels"])]
    pub drop_cold_updates: Option<u32>,
}

/// How much of a run goes unmeasured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Warmup {
    Steps(u64),
    Share(f64),
}

impl Warmup {
    fn parse(text: &str) -> Result<Self, String> {
        let percent = text.strip_suffix('%').and_then(|digits| digits.parse().ok());
        match (percent, text.parse()) {
            (Some(percent @ 0.0..100.0), _) => Ok(Self::Share(percent / 100.0)),
            (_, Ok(steps)) => Ok(Self::Steps(steps)),
            _ => Err("expected a number of steps, or a share of the run such as 75%".to_owned()),
        }
    }
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Servers")]
pub(crate) struct ServerArgs {
    /// Server processes. Two or more are replicated
    #[arg(long = "servers", value_name = "N", default_value_t = 2, value_parser = value_parser!(u32).range(1..))]
    pub count: u32,
    /// Shards [default: one for each of a server's threads, up to four]
    #[arg(long, value_name = "N")]
    pub shards: Option<u32>,
    /// Threads in each server [default: the cores, shared out]
    #[arg(long, value_name = "N")]
    pub threads: Option<u32>,
    // `memory` is off by default: see `Durability::Memory` in crates/placement/src/map/settings.rs.
    /// What two servers must hold an update in before it is acknowledged
    #[arg(long, default_value = "disk", value_parser = ["disk", "memory"])]
    pub durability: String,
    /// How many servers may be lost at once: 1, or 2 with archives. Unlike `embank init`, it is 1 at any size,
    /// so that runs are comparable. With --cluster, that cluster's own setting counts
    #[arg(long, env = "EMBANK_TOLERATE", value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=2))]
    pub tolerate: u32,
    /// Keep the servers' files in a new folder under DIR, until the run ends [default: $TMPDIR]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Cap every server's link in both directions, and with --hosts every host's too
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub link_mbit: Option<u32>,
    /// Another cap for the hosts' links
    #[arg(long, value_name = "N", requires_all = ["link_mbit", "hosts"], value_parser = value_parser!(u32).range(1..))]
    pub host_link_mbit: Option<u32>,
    /// Run something else on the same batches, for comparison
    #[arg(long, conflicts_with_all = ["cluster", "listen", "kill_server", "fill"])]
    pub peer: Option<Peer>,
    /// Start even if the run is not expected to fit in memory
    #[arg(long)]
    pub no_memory_check: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
pub(crate) enum Peer {
    /// A parameter server on PyTorch's RPC, with no cache, no replica and no log
    TorchRpc,
    /// One process that takes one optimizer step on all the workers' batches together
    Synchronous,
}

#[derive(Args, Clone, Debug, Serialize, Deserialize)]
#[command(next_help_heading = "Table")]
pub(crate) struct TableArgs {
    /// Floats in a row
    #[arg(long, value_name = "N", default_value_t = 64)]
    pub dim: usize,
    /// Write every row of the workload once before the run
    #[arg(long, conflicts_with = "trace")]
    pub fill: bool,
    /// How the shards apply gradients
    #[arg(long, default_value = "rowwise-adagrad")]
    pub optimizer: OptimizerKind,
    /// The learning rate, on a loss that is summed over the batch [default: the workload's best for
    /// synchronous training; 0.05 for a trace]
    #[arg(long, value_name = "X")]
    pub lr: Option<f32>,
    /// Raise the learning rate evenly over so many first steps
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub lr_warmup: u64,
    /// Lower the learning rate evenly to zero over the run
    #[arg(long, conflicts_with = "seconds")]
    pub lr_decay: bool,
    /// Adagrad's first sum of squares
    #[arg(long, value_name = "X", default_value_t = 0.1)]
    pub initial_accumulator: f32,
    /// R: how many optimizer steps a served row may lack
    #[arg(long, value_name = "R", default_value_t = Staleness::default().read_bound)]
    pub read_bound: u32,
    /// S: how many of a worker's updates to a row may be unacknowledged
    #[arg(long, value_name = "S", default_value_t = Staleness::default().write_bound)]
    pub write_bound: u32,
    // For the modes that are off by default, see `Staleness` in crates/wire/src/staleness.rs.
    /// How long rows may be leased to hosts. 0 is exact [default: the optimizer's]
    #[arg(long, value_name = "X")]
    pub slack: Option<f32>,
    // Off by default: see `Staleness::adaptive` in crates/wire/src/staleness.rs.
    /// Give every row the longest lease that R and S allow, from the start
    #[arg(long)]
    pub no_adaptive: bool,
    // Off by default: see `Staleness::stride` in crates/wire/src/staleness.rs.
    /// Train in windows of up to so many steps, as the table's age allows: 2, 4, 8 or 16, or 0 for none. Batches are
    /// then announced at least 2N steps ahead
    #[arg(long, value_name = "N", requires = "barrier", conflicts_with = "peer")]
    pub stride: Option<u32>,
    // Off by default, since a young table loses quality in windows. Turn it on to time windows in a short run.
    // Journal: journal/design/long-rounds-gate.md.
    /// Take the full stride at once, however young the table. This is for timing only, and spoils the loss
    #[arg(long, requires = "stride")]
    pub no_ramp: bool,
    // `int16` is off by default: see `Storage` in crates/rows/src/storage.rs.
    /// How the servers keep the values: f32 or int16. The synchronous reference keeps f32
    #[arg(long, value_name = "TYPE", default_value_t, conflicts_with = "peer")]
    pub storage: Storage,
    // This and the next two are off by default: see `Retention` in crates/wire/src/retention.rs.
    /// Store a row only once its id has occurred this often
    #[arg(long, value_name = "N", conflicts_with_all = ["peer", "fill"])]
    pub min_count: Option<u32>,
    /// Remove a row that has had no update for this long
    #[arg(long, value_name = "SECONDS", conflicts_with = "peer")]
    pub ttl: Option<f64>,
    /// Evict the least useful rows when there are more than this
    #[arg(long, value_name = "N", value_parser = units::count, conflicts_with = "peer")]
    pub max_rows: Option<u64>,
}

#[derive(Clone, Copy, Debug, ValueEnum, Serialize, Deserialize)]
pub(crate) enum OptimizerKind {
    Sgd,
    Adagrad,
    RowwiseAdagrad,
    Adam,
}

impl TableArgs {
    pub(crate) fn spec(&self, seed: u64, lr: f32) -> TableSpec {
        /// A standard deviation of 0.01.
        const SPREAD: f32 = 0.0173;
        let (eps, initial_accumulator) = (1e-8, self.initial_accumulator);
        let optimizer = match self.optimizer {
            OptimizerKind::Sgd => Optimizer::sgd(lr),
            OptimizerKind::Adagrad => Optimizer::Adagrad { lr, eps, initial_accumulator, weight_decay: 0.0 },
            OptimizerKind::RowwiseAdagrad => {
                Optimizer::RowwiseAdagrad { lr, eps, initial_accumulator, weight_decay: 0.0 }
            }
            OptimizerKind::Adam => Optimizer::Adam {
                lr,
                beta1: 0.9,
                beta2: 0.999,
                eps,
                weight_decay: 0.0,
                corrects_eps: false,
                decays_first: false,
                skips_correction: false,
            },
        };
        let init = Init::Uniform { low: -SPREAD, high: SPREAD, seed };
        TableSpec { dim: self.dim, optimizer, init, storage: self.storage }
    }

    pub(crate) fn staleness(&self) -> Staleness {
        let Self { slack, read_bound, write_bound, stride, .. } = *self;
        Staleness { slack, read_bound, write_bound, adaptive: !self.no_adaptive, stride }
    }

    pub(crate) fn retention(&self) -> Retention {
        Retention { min_count: self.min_count, ttl: self.ttl, max_rows: self.max_rows }
    }
}

#[derive(Args, Clone, Debug, Serialize, Deserialize)]
#[command(next_help_heading = "Each worker's client")]
pub(crate) struct CacheArgs {
    // Off by default, since it is a control and has no gain of its own. Turn it on to measure what the cache
    // saves. Journal: journal/design/client.md has such runs.
    /// Cache nothing, with the same deduplication, prefetch and wire format
    #[arg(long, conflicts_with = "cache_bytes")]
    pub no_cache: bool,
    // Off by default: see `CacheConfig.shared` in python/embank/_config.py.
    /// Give each worker a cache of its own, even with --hosts
    #[arg(long)]
    pub separate_caches: bool,
    /// The size of each cache
    #[arg(long, value_name = "SIZE", default_value_t = CacheConfig::default().bytes, value_parser = embank_wire::size::parse)]
    pub cache_bytes: u64,
    // For the wires that are off by default, see `CacheConfig` in crates/cache/src/config.rs.
    /// How rows and gradients are sent: f32, int8 or compact, or f16 for the PyTorch RPC peer
    /// [default: compact; f32 for one host, for --slack 0 and for the peers]
    #[arg(long, value_name = "FORMAT")]
    pub wire: Option<Wire>,
    /// Threads in each cache [default: the client's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub cache_threads: Option<u32>,
    /// How many batches ahead to fetch [default: 2; for the PyTorch RPC peer 4, which fills its links]
    #[arg(long, value_name = "N", default_value_t = 2, hide_default_value = true)]
    #[arg(default_value_if("peer", "torch-rpc", "4"))]
    pub prefetch: usize,
    /// D: how old a worker's news of a shard may be [default: the client's]
    #[arg(long, value_name = "SECONDS", value_parser = embank_cli::seconds)]
    pub max_read_delay: Option<Duration>,
    /// How long a gradient may be held [default: the client's]
    #[arg(long, value_name = "SECONDS", value_parser = embank_cli::seconds)]
    pub flush_interval: Option<Duration>,
}

impl CacheArgs {
    pub(crate) fn settings(&self) -> CacheConfig {
        let mut settings = CacheConfig::default();
        settings.bytes = if self.no_cache { 0 } else { self.cache_bytes };
        settings.max_read_delay = self.max_read_delay.unwrap_or(settings.max_read_delay);
        settings.flush_interval = self.flush_interval.unwrap_or(settings.flush_interval);
        if let Some(Wire::Embank(format)) = self.wire {
            settings.wire = Some(format);
        }
        settings
    }
}

#[derive(Args, Clone, Debug, Serialize, Deserialize)]
#[command(next_help_heading = "Faults, which strike the workers of a host together")]
pub(crate) struct FaultArgs {
    /// This share of the workers runs at a tenth of the others' speed
    #[arg(long, value_name = "SHARE", default_value = "0", value_parser = units::share, conflicts_with_all = ["barrier", "seconds"])]
    pub slow_workers: f64,
    /// Stop this share of the workers with SIGSTOP, for --pause-seconds
    #[arg(long, value_name = "SHARE", default_value = "0", value_parser = units::share)]
    pub pause_workers: f64,
    /// How long they stay stopped
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = embank_cli::seconds)]
    pub pause_seconds: Duration,
    /// End this share of the workers with SIGKILL, while they hold gradients
    #[arg(long, value_name = "SHARE", default_value = "0", value_parser = units::share, conflicts_with = "barrier")]
    pub kill_workers: f64,
    /// End one server with SIGKILL
    #[arg(long)]
    pub kill_server: bool,
    /// How far into the run the pauses and kills come
    #[arg(long, value_name = "SHARE", default_value = "0.5", value_parser = units::share)]
    pub faults_at: f64,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Many machines")]
pub(crate) struct MachineArgs {
    /// Use a new table in this running cluster, and start no servers
    #[arg(long, value_name = "ADDRESS", group = "rows_from", conflicts_with_all = ["count", "shards", "threads", "durability", "data", "link_mbit", "kill_server"])]
    pub cluster: Option<String>,
    /// Start no workers, but wait here for --workers of them to join
    #[arg(long, value_name = "HOST:PORT", requires = "rows_from")]
    pub listen: Option<String>,
    /// Start --workers workers for the run that listens there, which decides all their settings
    #[arg(long, value_name = "HOST:PORT", conflicts_with_all = ["kind", "trace", "cluster"])]
    pub join: Option<String>,
}
