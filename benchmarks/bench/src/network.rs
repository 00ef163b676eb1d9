//! A private network for one run, so that its bytes can be counted and its links capped.
//!
//! The bench starts itself again inside new namespaces, which end with it: nothing is changed on the
//! host, nothing is left to clean up, and where user namespaces are allowed it needs no privileges.
//! With a cap, each server gets a namespace of its own, joined to a bridge by a shaped pair of devices.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};

const ISOLATED: &str = "EMBANK_BENCH_ISOLATED";
const BRIDGE: &str = "hub";

/// Replaces this process with `again` in namespaces of its own. Returns if it already is in them,
/// or if the system allows none.
pub(crate) fn isolate(again: &Command) -> Result<()> {
    if is_isolated() {
        return Ok(());
    }
    for flags in [&["--net", "--mount"][..], &["--net", "--mount", "--map-root-user"]] {
        let mut probe = Command::new("unshare");
        probe.args(flags).args(["ip", "link", "set", "lo", "up"]).env("PATH", path_with_sbin());
        if probe.stderr(Stdio::null()).status().is_ok_and(|status| status.success()) {
            let error = wrapped("unshare", flags, again).env(ISOLATED, "1").exec();
            return Err(error).context("cannot run unshare");
        }
    }
    Ok(())
}

/// How the processes of a run on one machine reach each other.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Network {
    /// The machine's own loopback, whose count includes other programs' traffic.
    Shared,
    /// A loopback that carries nothing else.
    Private,
    /// A bridge with one capped link for each server.
    Capped,
}

impl Network {
    pub(crate) fn build(servers: u32, link_mbit: Option<u32>) -> Result<Self> {
        match (is_isolated(), link_mbit) {
            (false, None) => Ok(Self::Shared),
            (false, Some(_)) => bail!("--link-mbit needs iproute2, and root or user namespaces for unshare"),
            (true, None) => shell("ip link set lo up").map(|()| Self::Private),
            (true, Some(mbit)) => shell(&capped_links_script(servers, mbit)).map(|()| Self::Capped),
        }
    }

    /// Where the coordinator, the collector and the workers live.
    pub(crate) fn hub_host(self) -> String {
        if self == Self::Capped { capped_host(0) } else { "127.0.0.1".to_owned() }
    }

    pub(crate) fn server_host(self, server: u32) -> String {
        if self == Self::Capped { capped_host(server + 1) } else { self.hub_host() }
    }

    /// The device of [`Self::server_host`] and of [`Self::hub_host`].
    pub(crate) fn device(self) -> &'static str {
        if self == Self::Capped { BRIDGE } else { "lo" }
    }

    /// Makes `command` run behind the given server's link.
    pub(crate) fn behind_link(self, server: u32, command: Command) -> Command {
        match self {
            Self::Capped => wrapped("ip", &["netns", "exec", &format!("server{server}")], &command),
            Self::Shared | Self::Private => command,
        }
    }

    /// Bytes sent so far by anyone, each counted once, with headers and replication.
    pub(crate) fn bytes_sent(self) -> Result<u64> {
        let mut total = 0;
        for line in std::fs::read_to_string("/proc/self/net/dev")?.lines() {
            let Some((device, columns)) = line.trim().split_once(':') else { continue };
            let column = match self {
                Self::Capped if device.starts_with("port") => 0, // received from a server
                _ if device == self.device() => 8,               // sent from the hub
                _ => continue,
            };
            total += columns.split_whitespace().nth(column).unwrap_or_default().parse::<u64>()?;
        }
        Ok(total)
    }

    pub(crate) fn describe(self) -> &'static str {
        match self {
            Self::Shared => "the machine's loopback, other programs included",
            Self::Private => "a private loopback",
            Self::Capped => "the capped links",
        }
    }
}

fn is_isolated() -> bool {
    std::env::var_os(ISOLATED).is_some()
}

fn capped_host(index: u32) -> String {
    format!("10.0.{}.{}", index / 250, index % 250 + 1)
}

/// The bucket holds two of the kernel's 64 KiB super-packets, so that it never has to cut them up.
fn capped_links_script(servers: u32, mbit: u32) -> String {
    let shape = format!("root tbf rate {mbit}mbit burst 160kb latency 100ms");
    let mut script = format!(
        "mount -t tmpfs none /run
         ip link set lo up
         ip link add name {BRIDGE} up type bridge
         ip address add {}/16 dev {BRIDGE}\n",
        capped_host(0)
    );
    for server in 0..servers {
        let (space, port, host) =
            (format!("server{server}"), format!("port{server}"), capped_host(server + 1));
        script += &format!(
            "ip netns add {space}
             ip link add name {port} up master {BRIDGE} type veth peer name {BRIDGE} netns {space}
             ip -n {space} address add {host}/16 dev {BRIDGE}
             ip -n {space} link set dev {BRIDGE} up
             ip -n {space} link set lo up
             tc qdisc add dev {port} {shape}
             tc -n {space} qdisc add dev {BRIDGE} {shape}\n"
        );
    }
    script
}

fn shell(script: &str) -> Result<()> {
    let output = Command::new("sh").args(["-ec", script]).env("PATH", path_with_sbin()).output()?;
    ensure!(
        output.status.success(),
        "cannot set up the network: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

fn wrapped(program: &str, flags: &[&str], inner: &Command) -> Command {
    let mut outer = Command::new(program);
    outer.args(flags).arg(inner.get_program()).args(inner.get_args()).env("PATH", path_with_sbin());
    outer.envs(inner.get_envs().filter_map(|(name, value)| Some((name, value?))));
    outer
}

/// Debian keeps `tc` off an ordinary user's path.
fn path_with_sbin() -> OsString {
    let mut path = std::env::var_os("PATH").unwrap_or_default();
    path.push(":/usr/sbin:/sbin");
    path
}
