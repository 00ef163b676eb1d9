//! `embank serve`.

use std::fmt;
use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::sync::Arc;

use anyhow::{Context, Result};
use embank_link::SecurityArgs;
use embank_node::metrics::{MetricType, MetricsPage, Observable};
use embank_node::{RunState, host, http};
use embank_serving::TablePart;
use embank_serving::grpc::{Monitor, ServeConfig, serve};
use embank_wire::size;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::shutdown::{ShutdownArgs, print_ready};

/// Serve a model's versions over gRPC, in the Open Inference Protocol
///
/// It follows what embank.torch.publish writes to URL, and needs no cluster. The model "rows" takes a tensor of ids
/// for each table, named as the table is. The model "dense" gives the dense weights. Each answer is of one version.
/// A caller shows any token that this process has, in the header `authorization: Bearer TOKEN`.
/// With no token it answers only its own user and root.
///
/// ServerReady and gRPC's health check need no token, and say whether this reader holds a version. ModelReady
/// says whether all parts do. A model's metadata lists the versions on offer. A request may have up to
/// 262,144 ids and 4 MiB, and its answer up to 1 GiB. Calls get RESOURCE_EXHAUSTED while 2 GiB of answers are
/// under way, and UNAVAILABLE once a part has lacked their version for 2 s.
///
/// A reader that starts late, or falls behind by more versions than URL keeps, goes straight to the latest.
/// If one reader is slow, the others keep the versions that it has, and wait once they are six ahead or short
/// of memory. If it skips versions, so do they.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank serve ./served --listen 127.0.0.1:8001
  embank serve s3://models/ads --part 1/3 --peers a:8001,b:8001,c:8001 --listen 0.0.0.0:8001 \\
      --token-file reader-token --tls-ca ca.pem --tls-cert reader.pem --tls-key reader.key")]
pub(crate) struct Args {
    /// A folder, or s3://BUCKET/PREFIX
    url: String,
    /// Hold only this one of so many equal parts of each table, counted from 0
    #[arg(long, env = "EMBANK_PART", default_value = "0/1", value_name = "I/N")]
    part: TablePart,
    /// The readers of all parts in order, this one included, with commas. Without them it refuses other parts' ids
    #[arg(long, env = "EMBANK_PEERS", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(value_parser = embank_link::parse_address)]
    peers: Vec<String>,
    /// Where to listen. Port 0 takes any free one [default: its own address in --peers, or 127.0.0.1:0]
    #[arg(long, env = "EMBANK_LISTEN", value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Serve /metrics, /healthz and /readyz here, over plain HTTP
    #[arg(long, env = "EMBANK_METRICS_LISTEN", value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
    /// Serve only the version with this number. Unlike `embank pin`, this does not keep it from being pruned
    #[arg(long, env = "EMBANK_PIN", value_name = "NUMBER")]
    pin: Option<u64>,
    /// How many of the latest versions it answers for. Each older one takes memory for the rows that changed since
    #[arg(long, default_value = "2", value_name = "N", value_parser = clap::value_parser!(u8).range(1..=64))]
    versions: u8,
    /// If a version would take it past this, it gives up older ones, and if need be serves none until that is in
    /// [default: 85% of the machine's or its container's]
    #[arg(long, env = "EMBANK_MEMORY", value_name = "SIZE", value_parser = size::parse)]
    memory: Option<u64>,
    /// Threads that answer calls [default: the machine's cores]
    #[arg(long, env = "EMBANK_THREADS", value_name = "N")]
    threads: Option<NonZeroUsize>,
    // Off by default, since a reader needs no cluster. Turn it on where teams have tokens of their own. Gain not
    // measured. Journal: journal/design/teams.md.
    /// Also take the teams' tokens that may read --namespace, as these coordinators say: HOST:PORT, with commas
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',', requires = "namespace")]
    #[arg(value_parser = embank_link::parse_address)]
    cluster: Vec<String>,
    /// The namespace that the model belongs to
    #[arg(long, value_name = "NAMESPACE", requires = "cluster")]
    namespace: Option<embank_wire::Namespace>,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    shutdown: ShutdownArgs,
}

pub(crate) fn run(
    Args {
        url,
        part,
        peers,
        listen,
        metrics_listen,
        pin,
        versions,
        memory,
        threads,
        cluster,
        namespace,
        security,
        shutdown,
    }: Args,
) -> Result<()> {
    let config = ServeConfig {
        listen: listen.or(peers.get(part.number() as usize).cloned()).unwrap_or("127.0.0.1:0".into()),
        url,
        part,
        peers,
        versions: versions.into(),
        pin,
        memory_bytes: memory.unwrap_or_else(host::default_memory_budget),
        security: security.load()?.for_reading_only().in_namespace(namespace.unwrap_or_default()),
        coordinators: cluster,
    };
    let bind = |it: String| TcpListener::bind(&it).with_context(|| format!("cannot listen on {it}"));
    let for_metrics = metrics_listen.map(bind).transpose()?;
    let most_files = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files });
    let threads = threads.map_or_else(std::thread::available_parallelism, Ok)?;
    host::keep_freed_buffers(u64::MAX, 2 * threads.get());
    let callers =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads.get()).enable_all().build()?;
    let outcome = shutdown.run(async |mut run_state| {
        let stop = async move { drop(run_state.wait_for(|it| *it != RunState::Run).await) };
        let endpoints = for_metrics.map(|it| http::start(it, http::MAX_CALLERS)).transpose()?;
        let show = move |monitor| endpoints.unwrap_or_default().show(Arc::new(Metrics(monitor)));
        Ok(callers.spawn(serve(config, stop, show, print_ready)).await??)
    });
    callers.shutdown_background();
    outcome
}

/// Tables are not named, since anyone may read the metrics.
struct Metrics(Monitor);

impl Observable for Metrics {
    fn describe(&self, page: &mut MetricsPage) -> fmt::Result {
        let (held, calls) = (self.0.versions().held(), self.0.calls());
        page.gauge("embank_reader_versions", "The versions that it holds.", held.len())?;
        page.gauge("embank_reader_stale", "Whether its answers say is_stale.", self.0.is_stale())?;
        page.gauge("embank_reader_pinned", "Whether a pin is in force.", self.0.versions().pin().is_some())?;
        if let Some(newest) = held.last() {
            let (version, rows) = (&newest.version, newest.tables.iter().map(|it| it.count()).sum::<u64>());
            page.gauge("embank_reader_version", "The number of its newest version.", version.number)?;
            page.gauge("embank_reader_version_step", "That version's step.", version.step.unwrap_or(0))?;
            page.gauge("embank_reader_version_timestamp_seconds", "When it was published.", version.created)?;
            page.gauge("embank_reader_rows", "The rows of its part.", rows)?;
        }
        let about = ("embank_reader_calls", "Calls for rows or dense weights, by their gRPC status.");
        page.family(MetricType::Counter, about, "status", calls.by_status())?;
        page.counter("embank_reader_ids", "Ids that it has given rows for.", calls.ids)?;
        page.histogram("embank_reader_call_seconds", "How long those calls took.", &calls.microseconds, 1e6)
    }

    fn readiness(&self) -> Result<(), String> {
        if self.0.versions().held().is_empty() { Err("it holds no version yet".into()) } else { Ok(()) }
    }
}
