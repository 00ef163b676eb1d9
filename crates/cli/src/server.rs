//! `embank server`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use embank_checkpoint::CheckpointRoots;
use embank_link::SecurityArgs;
use embank_node::host;
use embank_node::server::ServerConfig;

use crate::flags::{ListenArgs, seconds};
use crate::shutdown::{ShutdownArgs, print_ready};
use embank_wire::size;

/// Run a server, which holds shards
///
/// A server with a new data folder joins the cluster and is given its share. SIGTERM hands its shards over
/// before it stops; Ctrl-C stops it at once. To bring one back, start it on the same folder.
///
/// It does not start with a limit of under 48 open files, plus four for each copy of a shard, or two if it
/// has no peers. With few more it keeps fewer files open, and declines copies that do not fit, which `embank
/// status` shows.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank server --data ./cluster/server-2 --coordinator 127.0.0.1:7400
  embank server --data /var/lib/embank --coordinator a:7400,b:7400 --listen 0.0.0.0:7401 \\
      --token-file token --tls-ca ca.pem --tls-cert node.pem --tls-key node.key")]
pub(crate) struct Args {
    /// The folder for its identity, logs and extents
    #[arg(long, env = "EMBANK_DATA", value_name = "DIR")]
    data: PathBuf,
    /// Every coordinator's HOST:PORT, with commas
    #[arg(long, env = "EMBANK_COORDINATOR", value_name = "ADDRESS", value_delimiter = ',', required = true)]
    #[arg(value_parser = embank_link::parse_address)]
    coordinator: Vec<String>,
    /// What fails together with it, such as a rack or a zone: a shard's copies never share one. The folder remembers it
    /// [default: the host's name; on loopback, each server is a machine of its own]
    #[arg(long, env = "EMBANK_MACHINE", value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    machine: Option<String>,
    /// How long SIGTERM waits for other servers to take over, and for the changed rows to be written
    #[arg(long, env = "EMBANK_HANDOVER_TIMEOUT", default_value = "25", value_name = "SECONDS", value_parser = seconds)]
    handover_timeout: Duration,
    /// For tests: how long the caller of a checkpoint or a restore may be silent
    #[arg(long, hide = true, default_value = "60", value_parser = seconds)]
    transfer_timeout: Duration,
    /// Read all files back about this often, and write any damaged one anew
    #[arg(long, env = "EMBANK_SCRUB_PERIOD", default_value = "86400", value_name = "SECONDS", value_parser = seconds)]
    scrub_period: Duration,
    #[command(flatten)]
    resources: ResourceArgs,
    #[command(flatten)]
    listen: ListenArgs,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    shutdown: ShutdownArgs,
}

/// What a server may use.
#[derive(clap::Args)]
#[command(next_help_heading = "Resources of a server")]
pub(crate) struct ResourceArgs {
    /// Leave rows on disk rather than take more memory than this [default: 85% of the machine's or its container's, shared out]
    #[arg(long, env = "EMBANK_MEMORY", value_name = "SIZE", value_parser = size::parse)]
    memory: Option<u64>,
    /// Refuse writes rather than keep less than this share of the rows in memory. With 1, only a restore leaves rows on disk, until it ends. Give all servers the same
    #[arg(long, env = "EMBANK_MIN_IN_MEMORY", default_value = "0.02", value_name = "SHARE", value_parser = share)]
    pub min_in_memory: f64,
    /// Refuse writes while the disk has less than this free
    #[arg(long, env = "EMBANK_DISK_RESERVE", default_value = "256MiB", value_name = "SIZE", value_parser = size::parse)]
    pub disk_reserve: u64,
    /// The most of one shard to copy to another server each second. A copy slows down by itself for training
    #[arg(long, env = "EMBANK_COPY_RATE", default_value = "1GiB", value_name = "SIZE", value_parser = copy_rate)]
    pub copy_rate: u64,
    /// Write the changed rows each time that the log has grown by this share of the rows' size, or sooner if the disk lacks
    /// room. A larger share wears the disk less, and takes more of it
    #[arg(long, env = "EMBANK_LOG_SHARE", default_value = "1", value_name = "SHARE", value_parser = log_share)]
    pub log_share: f64,
    /// Write them sooner if a restart would otherwise replay a shard's log for longer than about this, on one core
    #[arg(long, env = "EMBANK_MAX_REPLAY", default_value = "300", value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub max_replay: u32,
    /// Threads that answer workers and peers [default: the machine's cores, shared out; at most 16]
    #[arg(long, env = "EMBANK_THREADS", value_name = "N")]
    threads: Option<NonZeroUsize>,
    // Off by default. Gain: all primaries write and read checkpoints at once, and no rows pass through the
    // caller. Not measured against relaying.
    // Why off: a server must not write wherever a caller says, and `embank up` should need no flag.
    // Turn on: for large clusters, with a folder or bucket that all servers and the caller share.
    // Journal: journal/design/checkpoints.md, "Who writes".
    /// Write and read checkpoints directly, and only under these shared folders or s3:// prefixes. With none,
    /// it uses no such files, and rows pass through whoever asks
    #[arg(long, env = "EMBANK_CHECKPOINT_ROOT", value_name = "URL", value_delimiter = ',')]
    pub checkpoint_root: Vec<String>,
}

impl ResourceArgs {
    /// The memory budget of each of `servers` servers on this machine.
    pub(crate) fn memory(&self, servers: u32) -> u64 {
        self.memory.unwrap_or_else(|| host::default_memory_budget() / u64::from(servers))
    }

    /// The threads of each of `servers` servers on this machine.
    pub(crate) fn threads(&self, servers: u32) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.threads.map_or((cores / servers as usize).clamp(1, 16), usize::from)
    }
}

fn share(text: &str) -> Result<f64, String> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    share.ok_or_else(|| "expected a number from 0 to 1, such as 0.25".into())
}

/// Below a kilobyte no shard would ever get its second copy back. Such a figure has lost its unit, or means "no limit".
fn copy_rate(text: &str) -> Result<u64, String> {
    Some(size::parse(text)?)
        .filter(|&rate| rate >= 1000)
        .ok_or_else(|| "expected at least 1kB, with a unit as in 100MiB; for no limit, give 1TiB".into())
}

fn log_share(text: &str) -> Result<f64, String> {
    let share = text.parse().ok().filter(|share| (0.01..=100.0).contains(share));
    share.ok_or_else(|| "expected a number from 0.01 to 100".into())
}

pub(crate) fn run(args: Args) -> Result<()> {
    let settings = ServerConfig {
        data: args.data,
        coordinators: args.coordinator,
        machine: args.machine,
        memory_budget_bytes: args.resources.memory(1),
        min_in_memory: args.resources.min_in_memory,
        disk_reserve_bytes: args.resources.disk_reserve,
        checkpoint_roots: CheckpointRoots::new(&args.resources.checkpoint_root)?,
        transfer_timeout: args.transfer_timeout,
        copy_bytes_per_s: args.resources.copy_rate,
        scrub_period: args.scrub_period,
        log_share: args.resources.log_share,
        max_replay: Duration::from_secs(args.resources.max_replay.into()),
        threads: args.resources.threads(1),
        handover_timeout: args.handover_timeout,
        addresses: args.listen.into(),
        security: args.security.load()?,
    };
    args.shutdown.run(async |run_state| embank_node::server::run(settings, run_state, print_ready).await)
}
