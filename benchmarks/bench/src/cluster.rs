//! The servers that a run starts on this machine: embank's or the peer's. None outlives the run.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use embank_admin::{Operator, Options};
use embank_cli::{Children, Flags, Respawn};
use embank_link::SecurityArgs;
use embank_wire::ThirdRole;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::network::{Machine, Network};
use crate::options::ServerArgs;
use crate::processes::Processes;
use crate::usage;

/// The module that holds both sides of the PyTorch RPC peer.
const PEER_MODULE: &str = "embank_bench.torch_rpc";
/// Removes the folder `$0` when its input ends, which it does however the bench dies. It waits a
/// little first, for the servers to stop writing.
const CLEANUP_SCRIPT: &str = r#"trap "" INT TERM HUP; read -r _; sleep 3; rm -rf -- "$0""#;

/// Servers, and the folder that holds their files. Dropping it kills them and removes it.
pub(crate) struct Cluster {
    pub address: String,
    pub network: Network,
    nodes: Children,
    runtime: Runtime,
    folder: TempDir,
    _cleanup: Processes,
}

impl Cluster {
    /// A cluster with no nodes yet.
    pub(crate) fn new(
        options: &ServerArgs,
        network: Network,
        embank: &Respawn,
        security: &SecurityArgs,
    ) -> Result<Self> {
        let parent = options.data.clone().unwrap_or_else(std::env::temp_dir);
        let folder = std::fs::create_dir_all(&parent)
            .and_then(|()| TempDir::with_prefix_in("embank-bench-", &parent))
            .with_context(|| format!("cannot make a folder in {}", parent.display()))?;
        let mut cleanup = Command::new("sh");
        cleanup.args(["-c", CLEANUP_SCRIPT]).arg(folder.path()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut _cleanup = Processes::default();
        _cleanup.spawn(&mut cleanup)?;

        // The nodes listen only on this machine, though not always on its loopback.
        let common = Flags::default().with_security(&SecurityArgs { insecure: true, ..security.clone() });
        let nodes = Children::new(embank, folder.path().to_owned(), common)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self { address: String::new(), network, nodes, runtime, folder, _cleanup })
    }

    /// Starts a coordinator and servers, each of which counts as a machine.
    pub(crate) fn start_embank(&mut self, options: &ServerArgs, security: &SecurityArgs) -> Result<()> {
        ensure!(options.tolerate == 1 || options.count >= 3, "--tolerate 2 needs --servers 3 or more");
        let Self { address, network, nodes, runtime, folder, .. } = self;
        let flags = |name: &str, host: String| {
            Flags::default().with("listen", format!("{host}:0")).with("data", folder.path().join(name))
        };
        let cores = std::thread::available_parallelism()?.get() as u32;
        let threads = options.threads.unwrap_or((cores / options.count).clamp(1, 16));
        // A shard keeps at most one core busy.
        let shards = options.shards.unwrap_or(options.count * threads.min(4));

        runtime.block_on(async {
            let coordinator = flags("coordinator", network.hub_address())
                .with("durability", &options.durability)
                .with("servers", options.count.to_string())
                .with("shards", shards.to_string());
            nodes.spawn("coordinator", "coordinator", coordinator)?;
            *address = nodes.addresses().await?.remove(0);

            for server in 0..options.count {
                let name = format!("server-{server}");
                let flags = flags(&name, network.address_of(Machine::Server(server)))
                    .with("coordinator", &*address)
                    .with("machine", &name)
                    .with("threads", threads.to_string());
                let command = network.run_on(Machine::Server(server), nodes.command("server", flags));
                nodes.spawn_command("server", &name, command)?;
            }
            nodes.addresses().await.map(drop)
        })?;
        let third_holder = (options.tolerate == 2).then_some(ThirdRole::Archive);
        let options = Options { security: security.load()?, ..Options::default() };
        Ok(Operator::new(address, options)?.init(third_holder)?)
    }

    /// Starts the PyTorch RPC peer's servers, which serve only once its workers have come too.
    pub(crate) fn start_torch_rpc(
        &mut self,
        options: &ServerArgs,
        workers: u32,
        python: &Path,
    ) -> Result<()> {
        let Self { address, network, nodes, runtime, .. } = self;
        let port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
        *address = format!("{}:{port}/{}/{workers}", network.address_of(Machine::Server(0)), options.count);
        runtime.block_on(async {
            for server in 0..options.count {
                let mut command = peer_command(python, *network);
                command.args(["server", address, &server.to_string()]);
                nodes.spawn_command(
                    "server",
                    &format!("server-{server}"),
                    network.run_on(Machine::Server(server), command),
                )?;
            }
            nodes.addresses().await.map(drop)
        })
    }

    /// The processor time of all the servers and the coordinator so far.
    pub(crate) fn cpu_s(&self) -> f64 {
        self.pids().filter_map(usage::child_cpu_s).sum()
    }

    /// What they have written to disks so far.
    pub(crate) fn written_bytes(&self) -> u64 {
        self.pids().filter_map(usage::child_written_bytes).sum()
    }

    /// The most memory that any one server has held.
    pub(crate) fn peak_memory_bytes(&self) -> u64 {
        self.nodes.pids("server").map(|pid| usage::peak_memory(&pid.to_string())).max().unwrap_or(0)
    }

    /// Kills the last server, and leaves it a zombie so that its processor time still counts.
    pub(crate) fn kill_one(&self) -> Result<()> {
        kill(self.nodes.pids("server").last().context("there is no server to kill")?)
    }

    /// How each node that has died did so, for when a run fails.
    pub(crate) fn exits(&mut self) -> String {
        std::iter::from_fn(|| self.nodes.next_exit()).map(|exit| format!("\n{exit}")).collect()
    }

    fn pids(&self) -> impl Iterator<Item = u32> {
        self.nodes.pids("server").chain(self.nodes.pids("coordinator"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // An error means that the node has already gone.
        self.pids().for_each(|pid| drop(kill(pid)));
        self.runtime.block_on(self.nodes.stop());
    }
}

/// The start of a command for one of the peer's processes.
pub(crate) fn peer_command(python: &Path, network: Network) -> Command {
    let mut command = Command::new(python);
    command.args(["-W", "ignore", "-m", PEER_MODULE]).env("TORCH_CPP_LOG_LEVEL", "ERROR");
    command.envs(["TP_SOCKET_IFNAME", "GLOO_SOCKET_IFNAME"].map(|name| (name, network.device())));
    // Keeps large tensors' memory in the process between calls.
    command.envs(["MALLOC_MMAP_THRESHOLD_", "MALLOC_TRIM_THRESHOLD_"].map(|name| (name, "1073741824")));
    command
}

fn kill(pid: u32) -> Result<()> {
    Ok(kill_process(Pid::from_raw(pid as i32).context("a process id is never zero")?, Signal::KILL)?)
}
