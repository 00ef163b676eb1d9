//! The processes that a run starts on this machine. None outlives it.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail};
use tempfile::TempDir;

use crate::network::Network;
use crate::options::ServerArgs;
use crate::usage;

/// The module that holds both sides of the PyTorch RPC peer.
const PEER_MODULE: &str = "embank._torch_rpc";
const IS_CHILD: &str = "EMBANK_BENCH_CHILD";
/// Removes the folder `$0` when its input ends, which it does however the bench dies. It waits a
/// little first, for the servers to stop writing.
const CLEANUP_SCRIPT: &str = r#"trap "" INT TERM HUP; read -r _; sleep 3; rm -rf -- "$0""#;

/// Processes that are killed when this is dropped. If the bench itself is killed, they see their
/// standard input close.
#[derive(Default)]
pub(crate) struct Children(pub Vec<Child>);

impl Children {
    pub(crate) fn spawn(&mut self, command: &mut Command) -> Result<&mut Child> {
        let child = command.stdin(Stdio::piped()).env(IS_CHILD, "1").spawn();
        Ok(self.0.push_mut(child.with_context(|| format!("cannot run {:?}", command.get_program()))?))
    }
}

/// In a worker that is one of [`Children`], ends the process with its parent. It would otherwise wait
/// out its client's timeouts, for servers that have gone too.
pub(crate) fn end_with_parent() {
    if std::env::var_os(IS_CHILD).is_some() {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(1);
        });
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        // Errors mean that the child has already gone.
        self.0.iter_mut().for_each(|child| drop(child.kill()));
        self.0.iter_mut().for_each(|child| drop(child.wait()));
    }
}

/// Servers, ours or a peer's.
pub(crate) struct Cluster {
    pub address: String,
    pub network: Network,
    servers: Children,
    coordinator: Children,
    folder: TempDir,
    _cleanup: Children,
}

impl Cluster {
    /// Starts a coordinator and servers, each of which counts as a machine.
    pub(crate) fn of_embank(
        options: &ServerArgs,
        network: Network,
        embank: &dyn Fn(&str) -> Command,
    ) -> Result<Self> {
        let mut cluster = Self::empty(options, network)?;
        let folder = cluster.folder.path();
        let node = |kind: &str, name: &str, host: String| {
            let mut command = embank(kind);
            command.args(["--until-stdin-closes", "--insecure", "--listen", &format!("{host}:0")]);
            command.arg("--data").arg(folder.join(name));
            command
        };

        let cores = std::thread::available_parallelism()?.get() as u32;
        let threads = options.threads.unwrap_or((cores / options.count).clamp(1, 16));
        // A shard keeps at most one core busy.
        let shards = options.shards.unwrap_or(options.count * threads.min(4));

        let mut command = node("coordinator", "coordinator", network.hub_host());
        command.args(["--durability", &options.durability, "--servers", &options.count.to_string()]);
        command.args(["--shards", &shards.to_string()]);
        let child = cluster.coordinator.spawn(logged(&mut command, folder, "coordinator")?)?;
        cluster.address = hear(child, "ready", folder, "coordinator")?;

        for server in 0..options.count {
            let name = server_name(server as usize);
            let mut command = node("server", &name, network.server_host(server));
            command.args(["--coordinator", &cluster.address, "--machine", &name]);
            command.args(["--threads", &threads.to_string()]);
            cluster.servers.spawn(logged(&mut network.behind_link(server, command), folder, &name)?)?;
        }
        cluster.hear_servers("ready")?;
        Ok(cluster)
    }

    /// Starts the PyTorch RPC peer's servers, which are ready only once its workers have come too.
    pub(crate) fn of_torch_rpc(
        options: &ServerArgs,
        network: Network,
        workers: u32,
        python: &Path,
    ) -> Result<Self> {
        let mut cluster = Self::empty(options, network)?;
        let port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
        cluster.address = format!("{}:{port}/{}/{workers}", network.server_host(0), options.count);
        for server in 0..options.count {
            let mut command = peer_command(python, network);
            command.args(["server", &cluster.address, &server.to_string()]);
            let mut command = network.behind_link(server, command);
            cluster.servers.spawn(logged(
                &mut command,
                cluster.folder.path(),
                &server_name(server as usize),
            )?)?;
        }
        cluster.hear_servers("starting")?;
        Ok(cluster)
    }

    /// Ends the peer's servers, which answer with the updates that they have applied.
    pub(crate) fn stop_torch_rpc(&mut self) -> Result<u64> {
        self.servers.0.iter_mut().for_each(|server| drop(server.stdin.take()));
        self.hear_servers("applied")?.iter().map(|updates| Ok(updates.parse::<u64>()?)).sum()
    }

    /// The processor time of all the servers and the coordinator so far.
    pub(crate) fn cpu_s(&self) -> f64 {
        self.servers
            .0
            .iter()
            .chain(&self.coordinator.0)
            .filter_map(|child| usage::child_cpu_s(child.id()))
            .sum()
    }

    /// The most memory that any one server has held.
    pub(crate) fn peak_memory_bytes(&self) -> u64 {
        self.servers.0.iter().map(|server| usage::peak_memory(&server.id().to_string())).max().unwrap_or(0)
    }

    /// Kills the last server, and leaves it a zombie so that its processor time still counts.
    pub(crate) fn kill_one(&mut self) -> Result<()> {
        Ok(self.servers.0.last_mut().context("there is no server to kill")?.kill()?)
    }

    /// The last words of each server that has died, for when a run fails.
    pub(crate) fn deaths(&mut self) -> String {
        let mut deaths = String::new();
        for (index, server) in self.servers.0.iter_mut().enumerate() {
            if let Ok(Some(status)) = server.try_wait() {
                let name = server_name(index);
                deaths +=
                    &format!("\n{name} ended with {status}:\n{}", last_words(self.folder.path(), &name));
            }
        }
        deaths
    }

    fn empty(options: &ServerArgs, network: Network) -> Result<Self> {
        let parent = options.data.clone().unwrap_or_else(std::env::temp_dir);
        let folder = std::fs::create_dir_all(&parent)
            .and_then(|()| TempDir::with_prefix_in("embank-bench-", &parent))
            .with_context(|| format!("cannot make a folder in {}", parent.display()))?;
        let [servers, coordinator, mut _cleanup] = <[Children; 3]>::default();
        _cleanup.spawn(
            Command::new("sh")
                .args(["-c", CLEANUP_SCRIPT])
                .arg(folder.path())
                .stdout(Stdio::null())
                .stderr(Stdio::null()),
        )?;
        Ok(Self { address: String::new(), network, servers, coordinator, folder, _cleanup })
    }

    fn hear_servers(&mut self, word: &str) -> Result<Vec<String>> {
        let servers = self.servers.0.iter_mut().enumerate();
        servers.map(|(index, server)| hear(server, word, self.folder.path(), &server_name(index))).collect()
    }
}

/// The start of a command for one of the peer's processes.
pub(crate) fn peer_command(python: &Path, network: Network) -> Command {
    let mut command = Command::new(python);
    command.args(["-W", "ignore", "-m", PEER_MODULE]).env("TORCH_CPP_LOG_LEVEL", "ERROR");
    command.envs(["TP_SOCKET_IFNAME", "GLOO_SOCKET_IFNAME"].map(|name| (name, network.device())));
    // Keeps large tensors' memory in the process between calls, and the table on huge pages.
    command.envs(["MALLOC_MMAP_THRESHOLD_", "MALLOC_TRIM_THRESHOLD_"].map(|name| (name, "1073741824")));
    command.env("THP_MEM_ALLOC_ENABLE", "1");
    command
}

fn server_name(index: usize) -> String {
    format!("server-{index}")
}

fn logged<'a>(command: &'a mut Command, folder: &Path, name: &str) -> Result<&'a mut Command> {
    Ok(command.stdout(Stdio::piped()).stderr(File::create(folder.join(format!("{name}.log")))?))
}

/// Reads a child's next line, which must start with `word`, and returns the rest.
fn hear(child: &mut Child, word: &str, folder: &Path, name: &str) -> Result<String> {
    let mut line = String::new();
    BufReader::with_capacity(1, child.stdout.as_mut().context("its output is piped")?)
        .read_line(&mut line)?;
    match line.strip_prefix(word) {
        Some(rest) => Ok(rest.trim().to_owned()),
        None => bail!("{name} failed:\n{}", last_words(folder, name)),
    }
}

fn last_words(folder: &Path, name: &str) -> String {
    let log = std::fs::read_to_string(folder.join(format!("{name}.log"))).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(8)..].join("\n")
}
