//! A private network for one run, so that its bytes can be counted and its links capped.
//!
//! The bench starts itself again inside new namespaces, which end with it: nothing is changed on the
//! host, nothing is left to clean up, and where user namespaces are allowed it needs no privileges.
//! With a cap, each server and each host of workers gets a namespace of its own, joined to a bridge by a
//! shaped pair of devices. The coordinator, the collector and any workers without a host sit on the bridge.

use std::ffi::OsString;
use std::fmt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::options::ServerArgs;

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
    /// A bridge with one capped link for each server and each host.
    Capped { servers: u32, hosts: u32 },
}

/// What a capped link leads to.
#[derive(Clone, Copy)]
pub(crate) enum Machine {
    Server(u32),
    Host(u32),
}

/// Bytes so far, with headers and replication.
#[derive(Clone, Copy, Default)]
pub(crate) struct ByteCounts {
    /// Sent by anyone, and counted once.
    pub all: u64,
    /// Through the servers' links, if those are capped.
    pub into_servers: u64,
    pub out_of_servers: u64,
}

impl Network {
    pub(crate) fn build(options: &ServerArgs, hosts: Option<u32>) -> Result<Self> {
        let Some(server_mbit) = options.link_mbit else {
            return if is_isolated() {
                shell("ip link set lo up").map(|()| Self::Private)
            } else {
                Ok(Self::Shared)
            };
        };
        ensure!(is_isolated(), "--link-mbit needs iproute2, and root or user namespaces for unshare");
        let network = Self::Capped { servers: options.count, hosts: hosts.unwrap_or(0) };
        let mut script = format!(
            "mount -t tmpfs none /run
             ip link set lo up
             ip link add name {BRIDGE} up type bridge
             ip address add {}/16 dev {BRIDGE}\n",
            network.hub_address()
        );
        for machine in network.machines() {
            let mbit = match machine {
                Machine::Server(_) => server_mbit,
                Machine::Host(_) => options.host_link_mbit.unwrap_or(server_mbit),
            };
            script += &capped_link_script(machine, &network.address_of(machine), mbit);
        }
        shell(&script).map(|()| network)
    }

    /// Lets the table be read back at full speed, once the run is over.
    pub(crate) fn lift_caps(self) -> Result<()> {
        let lift = |machine| {
            format!("tc qdisc del dev {machine} root; tc -n {machine} qdisc del dev {BRIDGE} root\n")
        };
        shell(&self.machines().map(lift).collect::<String>())
    }

    /// Where the coordinator and the collector listen.
    pub(crate) fn hub_address(self) -> String {
        self.nth_address(0)
    }

    pub(crate) fn address_of(self, machine: Machine) -> String {
        match (self, machine) {
            (Self::Capped { servers, .. }, Machine::Host(host)) => self.nth_address(1 + servers + host),
            (_, Machine::Server(number) | Machine::Host(number)) => self.nth_address(1 + number),
        }
    }

    /// The device that has a process's address, wherever it runs.
    pub(crate) fn device(self) -> &'static str {
        if self.is_capped() { BRIDGE } else { "lo" }
    }

    /// Makes `command` run behind the given machine's link.
    pub(crate) fn run_on(self, machine: Machine, command: Command) -> Command {
        if self.is_capped() {
            wrapped("ip", &["netns", "exec", &machine.to_string()], &command)
        } else {
            command
        }
    }

    pub(crate) fn bytes_sent(self) -> Result<ByteCounts> {
        let mut counts = ByteCounts::default();
        for line in std::fs::read_to_string("/proc/self/net/dev")?.lines() {
            let Some((device, columns)) = line.trim().split_once(':') else { continue };
            let column = |i| columns.split_whitespace().nth(i).unwrap_or_default().parse::<u64>();
            let (received, sent) = (column(0)?, column(8)?);
            // The bridge's end of a link is named after its machine, and receives what that sends.
            if device == self.device() {
                counts.all += sent;
            } else if self.is_capped() && device != "lo" {
                counts.all += received;
                if device.starts_with("server") {
                    counts.into_servers += sent;
                    counts.out_of_servers += received;
                }
            }
        }
        Ok(counts)
    }

    pub(crate) fn describe(self) -> &'static str {
        match self {
            Self::Shared => "the machine's loopback, other programs included",
            Self::Private => "a private loopback",
            Self::Capped { .. } => "the capped links",
        }
    }

    fn is_capped(self) -> bool {
        matches!(self, Self::Capped { .. })
    }

    fn machines(self) -> impl Iterator<Item = Machine> {
        let (servers, hosts) =
            if let Self::Capped { servers, hosts } = self { (servers, hosts) } else { (0, 0) };
        (0..servers).map(Machine::Server).chain((0..hosts).map(Machine::Host))
    }

    fn nth_address(self, n: u32) -> String {
        if self.is_capped() { format!("10.0.{}.{}", n / 250, n % 250 + 1) } else { "127.0.0.1".to_owned() }
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(number) => write!(f, "server{number}"),
            // Padded, so that the names sort in the order of the numbers.
            Self::Host(number) => write!(f, "host{number:05}"),
        }
    }
}

/// Whether this process is in a run's own namespaces, which nobody else can reach.
pub(crate) fn is_isolated() -> bool {
    std::env::var_os(ISOLATED).is_some()
}

/// The bucket holds two of the kernel's 64 KiB super-packets, so that it never has to cut them up.
fn capped_link_script(machine: Machine, address: &str, mbit: u32) -> String {
    let shape = format!("root tbf rate {mbit}mbit burst 160kb latency 100ms");
    format!(
        "ip netns add {machine}
         ip link add name {machine} up master {BRIDGE} type veth peer name {BRIDGE} netns {machine}
         ip -n {machine} address add {address}/16 dev {BRIDGE}
         ip -n {machine} link set dev {BRIDGE} up
         ip -n {machine} link set lo up
         tc qdisc add dev {machine} {shape}
         tc -n {machine} qdisc add dev {BRIDGE} {shape}\n"
    )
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
