//! `embank serve`.

use std::num::NonZeroUsize;

use anyhow::Result;
use embank_link::SecurityArgs;
use embank_node::{RunState, host};
use embank_serving::TablePart;
use embank_serving::grpc::{ServeConfig, serve};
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
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    shutdown: ShutdownArgs,
}

pub(crate) fn run(
    Args { url, part, peers, listen, versions, memory, threads, security, shutdown }: Args,
) -> Result<()> {
    let config = ServeConfig {
        listen: listen.or(peers.get(part.number() as usize).cloned()).unwrap_or("127.0.0.1:0".into()),
        url,
        part,
        peers,
        versions: versions.into(),
        memory_bytes: memory.unwrap_or_else(host::default_memory_budget),
        security: security.load()?.for_reading_only(),
    };
    let most_files = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files });
    let threads = threads.map_or_else(std::thread::available_parallelism, Ok)?;
    host::keep_freed_buffers(u64::MAX, 2 * threads.get());
    let callers =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads.get()).enable_all().build()?;
    let outcome = shutdown.run(async |mut run_state| {
        let stop = async move { drop(run_state.wait_for(|it| *it != RunState::Run).await) };
        Ok(callers.spawn(serve(config, stop, print_ready)).await??)
    });
    callers.shutdown_background();
    outcome
}
