"""Private hosts on one Linux machine: each with its own network stack, clock and disk.

A run first moves into namespaces of its own (`sandboxed`), so it needs no free port, touches none
of the machine's interfaces or mounts, and takes all its processes with it when it ends.
"""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

OPERATOR = "10.213.0.1"
"""The address of the run itself, which no partition cuts off."""

PATH = f"{os.environ['PATH']}:/usr/sbin:/sbin"
"""Where a sandbox looks for tools. Ordinary users often lack the last two."""

_START_S = 120.0
_PACKAGES = {"ip": "iproute2", "nft": "nftables", "etcd": "etcd-server"}


def sandboxed(command: Sequence[str], tools: Iterable[str] = _PACKAGES) -> list[str]:
    """`command`, as the first process of new network, mount and process namespaces."""
    for tool in tools:
        if not shutil.which(tool, path=PATH):
            raise RuntimeError(f"this needs `{tool}`: install {_PACKAGES[tool]}")
    as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
    own = ["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
    return ["unshare", *as_root, *own, *command]


class Network:
    """A switch that joins the hosts, and the rules that make it misbehave."""

    def __init__(self) -> None:
        assert os.getpid() == 1, "a network is built only inside the sandbox"
        self._hosts: list[Host] = []
        _run("mount -t tmpfs none /run")
        _batch(
            "ip -batch -",
            "link set lo up",
            "link add switch type bridge",
            f"address add {OPERATOR}/24 dev switch",
            "link set switch address 02:00:00:00:00:01 up",
        )

    def add_host(self, name: str) -> "Host":
        host = Host(name, len(self._hosts) + 2)
        self._hosts.append(host)
        return host


class Host:
    """A network namespace on the switch, whose monotonic clock agrees with no other's."""

    def __init__(self, name: str, number: int) -> None:
        self.name = name
        self.address = f"{OPERATOR.rpartition('.')[0]}.{number}"
        self._port = f"port{number}"
        self._clock_offset_s = 1000 * number
        self._rules: list[str] = []
        _batch(
            "ip -batch -",
            f"netns add {name}",
            f"link add port{number} type veth peer name eth0 netns {name}",
            f"link set port{number} master switch up",
        )
        _batch(
            f"ip -netns {name} -batch -",
            "link set lo up",
            f"address add {self.address}/24 dev eth0",
            "link set eth0 up",
        )

    def command(self, command: Sequence[str]) -> list[str]:
        """`command`, run on this host."""
        clock = ["unshare", "--time", f"--monotonic={self._clock_offset_s}"]
        return ["nsenter", f"--net=/run/netns/{self.name}", *clock, *command]

    def filter(self, senders: Iterable["Host"], action: str) -> str:
        """Applies an nftables `action` to what arrives from `senders`, until `unfilter`."""
        rule = f"ip saddr {{ {', '.join(host.address for host in senders)} }} {action}"
        self._rules.append(rule)
        self._load_rules()
        return rule

    def unfilter(self, rule: str) -> None:
        self._rules.remove(rule)
        self._load_rules()

    @contextmanager
    def throttled(self, mbit_s: int) -> Iterator[None]:
        limit = f"dev eth0 root tbf rate {mbit_s}mbit burst 32k latency 50ms"
        _run(f"tc -netns {self.name} qdisc add {limit}")
        yield
        _run(f"tc -netns {self.name} qdisc delete {limit}")

    def cap(self, mbit_s: int) -> None:
        """Limits its link in both directions. The bucket holds two of the kernel's 64 KiB super-packets."""
        limit = f"root tbf rate {mbit_s}mbit burst 160kb latency 100ms"
        _run(f"tc -netns {self.name} qdisc replace dev eth0 {limit}")
        _run(f"tc qdisc replace dev {self._port} {limit}")

    def bytes_received(self) -> int:
        """So far, which is what its port on the switch has sent."""
        lines = (line.split(":") for line in Path("/proc/self/net/dev").read_text().splitlines())
        counts = next(line[1].split() for line in lines if line[0].strip() == self._port)
        return int(counts[8])

    def _load_rules(self) -> None:
        _batch(
            f"nsenter --net=/run/netns/{self.name} nft -f -",
            "flush ruleset",
            "add table ip faults",
            "add chain ip faults arriving { type filter hook input priority 0; }",
            *(f"add rule ip faults arriving {rule}" for rule in self._rules),
        )


class ThisMachine(Host):
    """For a run on separate machines, which need no namespaces."""

    def __init__(self) -> None:
        self.name = self.address = "127.0.0.1"

    def command(self, command: Sequence[str]) -> list[str]:
        return list(command)


class Process:
    """A program on a host that can be started again and again, with one log for all its lives."""

    def __init__(self, name: str, host: Host, command: Sequence[str], logs: Path) -> None:
        self.name, self.host, self.log = name, host, logs / f"{name}.log"
        self._command = host.command(command)
        self.more_flags: list[str] = []
        """For its next lives."""
        self._child: subprocess.Popen[bytes] | None = None
        self._earlier_log_bytes = 0

    def start(self) -> None:
        assert self._child is None
        with self.log.open("ab") as log:
            command, self._earlier_log_bytes = [*self._command, *self.more_flags], log.tell()
            # In the session of the shell that began the run, a paused process would get SIGHUP when that
            # shell ends. Only in a sandbox is a process of another session sure to end with the run.
            self._child = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=os.getpid() == 1
            )

    def is_ready(self) -> bool:
        """Whether it has said so in this life."""
        return b"ready" in self.log.read_bytes()[self._earlier_log_bytes :]

    def send(self, number: int) -> None:
        if self._child:
            self._child.send_signal(number)

    def await_pause(self) -> None:
        assert self._child
        os.waitid(os.P_PID, self._child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def stop(self, number: int = signal.SIGKILL, patience_s: float = 100.0) -> int | None:
        """Signals the process and waits for its exit status. One that lingers is killed."""
        child, self._child = self._child, None
        if child is None:
            return None
        child.send_signal(number)
        try:
            return child.wait(patience_s)
        except subprocess.TimeoutExpired:
            child.kill()
            return child.wait()

    def obituary(self, status: int | None) -> str:
        last_words = self.log.read_text().strip().rpartition("\n")[2]
        return f"{self.name} with status {status}: {last_words}"

    def exit_status(self) -> int | None:
        """Not None if the process has stopped of its own accord."""
        return self._child.poll() if self._child else None


def await_ready(starting: Sequence[Process]) -> None:
    deadline = time.monotonic() + _START_S
    for process in starting:
        while not process.is_ready():
            if time.monotonic() > deadline or process.exit_status() is not None:
                raise RuntimeError(f"{process.name} did not start: see {process.log}")
            time.sleep(0.05)


class Disk:
    """A small file system in memory."""

    def __init__(self, path: Path, size: int) -> None:
        self._mount, self._size, self.data = path, size, path / "data"
        path.mkdir(parents=True)
        _run(f"mount -t tmpfs -o size={size} none {path}")

    def fill(self) -> None:
        """Leaves no room, not even what its server holds to spare and gives back on seeing that."""
        self._shrink()
        time.sleep(0.2)
        self._shrink()

    def _shrink(self) -> None:
        """Shrinks the disk to what it holds. It cannot shrink further, so growth means a retry."""
        for spare in (0, 1 << 16, 1 << 20, 1 << 24):
            size = shutil.disk_usage(self._mount).used + spare + 4096
            command = ["mount", "-o", f"remount,size={size}", str(self._mount)]
            if subprocess.run(command, capture_output=True, check=False).returncode == 0:
                return
        raise RuntimeError(f"could not shrink {self._mount}")

    def free_space(self) -> None:
        _run(f"mount -o remount,size={self._size} {self._mount}")


def _run(command: str) -> None:
    subprocess.run(command.split(), check=True)


def _batch(command: str, *lines: str) -> None:
    subprocess.run(command.split(), input="\n".join(lines) + "\n", text=True, check=True)
