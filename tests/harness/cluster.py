"""A cluster of separate processes on loopback, each server posing as a machine of its own."""

import json
import signal
import urllib.error
import urllib.request
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import embank
from harness.etcd import Etcd
from harness.process import PATIENCE_S, Node, free_port, run_embank, wait_until

NO_CACHE = embank.CacheConfig(bytes=0)


class Cluster:
    """Starts on entering a `with` block, and is killed on leaving it.

    `env` is for every node and command, which is how tokens and certificates are given.
    """

    def __init__(
        self,
        folder: Path,
        servers: int = 3,
        shards: int = 6,
        *,
        etcd: Etcd | Sequence[Etcd] = (),
        coordinators: int = 1,
        coordinator_flags: Sequence[object] = (),
        server_flags: Sequence[object] = (),
        init_flags: Sequence[object] = (),
        env: Mapping[str, str] | None = None,
    ) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.folder = folder
        self.env = dict(env or {})
        self._server_flags, self._init_flags = server_flags, init_flags
        addresses = [f"127.0.0.1:{free_port()}" for _ in range(coordinators)]
        self.address = ",".join(addresses)
        urls = ",".join(member.url for member in ([etcd] if isinstance(etcd, Etcd) else etcd))
        self.coordinators: list[Node] = []
        for number, address in enumerate(addresses):
            data = folder / f"coordinator-{number}"
            store = ["--etcd", urls] if urls else ["--data", data]
            args = ["coordinator", *store, "--listen", address, "--shards", shards, "--servers", servers]
            self.coordinators.append(Node(data, [*args, *coordinator_flags], self.env))
        self.servers: list[Node] = []
        for _ in range(servers):
            self.new_server()

    def __enter__(self) -> "Cluster":
        try:
            self.start_all()
        except BaseException:
            self.kill_all()
            raise
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        self.kill_all()
        if failure:
            for node in self._started():
                print(f"---- {node.log}", *node.log.read_text().splitlines()[-25:], sep="\n")

    def new_server(self) -> Node:
        """Add a server, not yet started."""
        data = self.folder / f"server-{len(self.servers)}"
        args = ["server", "--data", data, "--coordinator", self.address, "--machine", data.name]
        self.servers.append(Node(data, [*args, "--threads", 2, *self._server_flags], self.env))
        return self.servers[-1]

    def start_all(self) -> None:
        """Start every node and, if no server has run before, create the cluster."""
        is_new = not any((server.data / "identity").exists() for server in self.servers)
        for node in [node.spawn() for node in self.coordinators + self.servers]:
            node.wait_until_ready()
        if is_new:
            self.run("init", *self._init_flags)
        self.wait_until_redundant()

    def kill_all(self) -> None:
        """SIGKILL every process, with none given the time to notice the others' end."""
        for node in self._started():
            node.process.send_signal(signal.SIGKILL)
        for node in self._started():
            node.wait()

    def run(self, command: str, *args: object) -> str:
        """Run an operator's command on this cluster, such as `run("tables drop", "ads")`."""
        done = run_embank(*command.split(), self.address, *args, env=self.env)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run("status", "--json"))
        return status

    def describe(self, server: Node, status: dict[str, Any] | None = None) -> dict[str, Any] | None:
        """What the status says of this very process."""
        entries = (status or self.status())["servers"]
        return next((entry for entry in entries if entry["pid"] == server.pid), None)

    def id_of(self, server: Node) -> int:
        return int(wait_until(lambda: self.describe(server), f"{server.data.name} joins")["id"])

    def holders(self, shard: int = 0, status: dict[str, Any] | None = None) -> list[Node]:
        """The servers that are in sync for `shard`, with its primary first."""
        status = status or self.status()
        placement = status["shards"][shard]
        folders = {entry["id"]: Path(entry["data"]).name for entry in status["servers"]}
        ids = sorted(placement["in_sync"], key=lambda server: server != placement["primary"])
        return [next(node for node in self.servers if node.data.name == folders[server]) for server in ids]

    def wait_until_redundant(self, without: Sequence[Node] = ()) -> dict[str, Any]:
        """Wait until every shard serves with all its copies on running servers, and none is moving."""

        def redundant() -> dict[str, Any] | None:
            status = self.status()
            running = [node for node in self.servers if node.running and node not in without]
            entries = [self.describe(node, status) for node in running]
            ids = {entry["id"] for entry in entries if entry and entry["state"] != "dead"}
            sound = all(
                shard["state"] == "healthy"
                and shard["primary"] in ids
                and len(ids.intersection(shard["in_sync"]))
                == min(status.get("tolerate", 1) + 1, len(self.servers))
                for shard in status["shards"]
            )
            return status if sound and len(ids) == len(running) else None

        return wait_until(redundant, "every shard has all its copies")

    def get(self, server: Node, path: str) -> tuple[int, str]:
        """The HTTP status and text of a server's `/metrics`, `/healthz` or `/readyz`."""
        entry = wait_until(lambda: self.describe(server), f"{server.data.name} joins")
        return http_get(entry["metrics"].removesuffix("/metrics") + path)

    def _started(self) -> list[Node]:
        return [node for node in self.coordinators + self.servers if hasattr(node, "process")]


def http_get(url: str) -> tuple[int, str]:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(url, timeout=PATIENCE_S) as page:
            return page.status, page.read().decode()
    except urllib.error.HTTPError as page:
        return page.code, page.read().decode()
