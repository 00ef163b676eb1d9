//! Servers and coordinators as child processes, for `embank up` and for the benchmark.
//!
//! Each reads a pipe whose other end only this process holds, so all stop when it ends, even by SIGKILL.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use embank_link::SecurityArgs;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{ChildStdin, Command};
use tokio::time::{Instant, timeout_at};

use crate::Respawn;

/// How long the nodes get to sync their logs before they are killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

/// Part of a command line.
#[derive(Default)]
pub struct Flags(pub Vec<OsString>);

impl Flags {
    /// Adds `--name value`.
    pub fn with(self, name: &str, value: impl AsRef<OsStr>) -> Flags {
        self.with_any(name, [value])
    }

    /// Adds `--name value` for each of the values, of which there may be none.
    pub fn with_any(mut self, name: &str, values: impl IntoIterator<Item: AsRef<OsStr>>) -> Flags {
        self.0
            .extend(values.into_iter().flat_map(|value| [format!("--{name}").into(), value.as_ref().into()]));
        self
    }

    /// Passes on this process's security flags. Tokens that are in the environment reach a child that way.
    pub fn with_security(mut self, security: &SecurityArgs) -> Flags {
        self.0.extend(security.insecure.then(|| "--insecure".into()));
        self.with_any("token-file", &security.token_file)
            .with_any("worker-token-file", &security.worker_token_file)
            .with_any("reader-token-file", &security.reader_token_file)
            .with_any("tls-ca", &security.tls_ca)
            .with_any("tls-cert", &security.tls_cert)
            .with_any("tls-key", &security.tls_key)
    }
}

/// Running nodes, each with a log file. The methods need a Tokio runtime.
pub struct Children {
    respawn: Respawn,
    logs: PathBuf,
    common: Flags,
    running: Vec<Child>,
}

struct Child {
    role: &'static str,
    name: String,
    log: PathBuf,
    process: tokio::process::Child,
    stdin: Option<ChildStdin>,
}

impl Children {
    /// Every node will get the `common` flags, and a log in the folder `logs`.
    pub fn new(respawn: &Respawn, logs: PathBuf, common: Flags) -> Result<Children> {
        std::fs::create_dir_all(&logs).with_context(|| format!("cannot create {}", logs.display()))?;
        Ok(Children { respawn: respawn.clone(), logs, common, running: Vec::new() })
    }

    /// The command that runs a node in the given role: `server` or `coordinator`.
    pub fn command(&self, role: &str, flags: Flags) -> std::process::Command {
        let mut command = self.respawn.command();
        command.args([role, "--until-stdin-closes"]).args(flags.0.iter().chain(&self.common.0));
        command
    }

    /// Starts a node.
    pub fn spawn(&mut self, role: &'static str, name: &str, flags: Flags) -> Result<()> {
        self.spawn_command(role, name, self.command(role, flags))
    }

    /// Starts any command that acts like a node: it prints `ready ADDRESS`, and stops when its input ends.
    pub fn spawn_command(
        &mut self,
        role: &'static str,
        name: &str,
        command: std::process::Command,
    ) -> Result<()> {
        let log = self.logs.join(format!("{name}.log"));
        let mut process = Command::from(command)
            .env_remove("EMBANK_METRICS_LISTEN")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(&log)?)
            // Ctrl-C then reaches this process alone. And if it dies while a child is paused, the kernel
            // hangs up on that child's orphaned group.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        let stdin = process.stdin.take();
        self.running.push(Child { role, name: name.into(), log, process, stdin });
        Ok(())
    }

    /// Waits for the nodes spawned since the last call to say where they listen.
    pub async fn addresses(&mut self) -> Result<Vec<String>> {
        let mut addresses = Vec::new();
        for child in &mut self.running {
            let Some(output) = child.process.stdout.take() else { continue };
            let line = BufReader::new(output).lines().next_line().await?.unwrap_or_default();
            let Some(address) = line.strip_prefix("ready ") else {
                let status = child.process.wait().await?;
                bail!(child.describe_exit(status));
            };
            addresses.push(address.to_owned());
        }
        Ok(addresses)
    }

    /// The process ids of the nodes in one role, in the order in which they were started.
    pub fn pids(&self, role: &str) -> impl Iterator<Item = u32> {
        self.running.iter().filter(move |child| child.role == role).filter_map(|child| child.process.id())
    }

    /// Reaps a node that has ended, and says how it did.
    pub fn next_exit(&mut self) -> Option<String> {
        let mut children = self.running.iter_mut().enumerate();
        let (i, status) = children.find_map(|(i, child)| Some((i, child.process.try_wait().ok()??)))?;
        Some(self.running.remove(i).describe_exit(status))
    }

    /// Stops all at once, so that the coordinators do not begin to replace the servers.
    pub async fn stop(&mut self) {
        for child in &mut self.running {
            child.stdin.take();
            if let Some(pid) = child.process.id().and_then(|pid| Pid::from_raw(pid as i32)) {
                let _ = kill_process(pid, Signal::CONT);
            }
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for child in &mut self.running {
            if timeout_at(deadline, child.process.wait()).await.is_err() {
                tracing::warn!("{} does not stop, and is killed", child.name);
                let _ = child.process.kill().await;
            }
        }
    }
}

impl Child {
    fn describe_exit(&self, status: ExitStatus) -> String {
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        match log.lines().next_back().filter(|_| status.code() == Some(1)) {
            Some(error) => format!("{} stopped: {}", self.name, error.trim_start_matches("error: ")),
            None => format!("{} stopped ({status}); its log is {}", self.name, self.log.display()),
        }
    }
}
