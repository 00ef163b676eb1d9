"""Open bugs in what a worker, another user or a stranger can do, and in the handling of secrets."""

import contextlib
import os
import resource
import selectors
import signal
import socket
import subprocess
from pathlib import Path

import numpy as np

import embank
from harness import NO_CACHE, Cluster, embank_command, wait_until
from harness.process import PATIENCE_S, is_running
from known_issues import (
    OWN_NETWORK,
    begin,
    counting_table,
    ends_within,
    expect,
    in_own_process,
    known_issue,
    ones,
    running,
    within,
)
from known_issues.wire import RawWorker

ROOT = Path(__file__).parents[2]


@known_issue("Workers' connections can use up a server's open files, and it then exits")
@in_own_process()
def test_a_server_keeps_descriptors_for_its_own_files(tmp_path: Path) -> None:
    limit = 256
    cluster = Cluster(tmp_path, servers=1, shards=1)
    (server,) = cluster.servers
    server.launcher = ["prlimit", f"--nofile={limit}:{limit}"]
    with cluster:
        table = counting_table(embank.connect(cluster.address, cache=NO_CACHE), dim=256)

        def write(times: int) -> None:
            for _ in range(times):
                table.update(np.arange(4096), ones(4096, 256))
                table.flush()

        write(1)
        workers = [begin(lambda: RawWorker(server.address)) for _ in range(limit + 50)]
        within(40, lambda: len(os.listdir(f"/proc/{server.pid}/fd")) == limit or not server.running)
        writing = begin(lambda: write(100))  # Several log files.
        wait_until(lambda: writing.done() or not server.running, "it has written or stopped")
        expect(server.running, f"it stopped beside {len(workers)} workers: {server.log.read_text()[-300:]}")
        writing.result()


@known_issue("Another user of a host can hang a trainer whose agent has died, or show it a file")
@in_own_process()
def test_a_fifo_in_place_of_the_agents_note_does_not_hang_its_trainer(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        os.environ["TMPDIR"] = str(tmp_path)
        client = embank.connect(cluster.address)
        table = counting_table(client)
        client.job("shared", [table], trainers=2)
        agent = table.stats().agent.pid
        os.mkfifo(tmp_path / f"embank-agent-{agent}.log")
        os.kill(agent, signal.SIGKILL)
        wait_until(lambda: not is_running(agent), "the agent is dead")
        lookup = begin(lambda: table.lookup([1]))
        expect(ends_within(4, lookup), "the lookup hangs")
        assert isinstance(lookup.exception(), embank.Error)


@known_issue("A stranger's idle connections can keep a restarted server out")
@in_own_process(*OWN_NETWORK)
def test_a_server_joins_among_idle_connections(tmp_path: Path) -> None:
    idle = 4200  # The kernel queues 4,096, and the coordinator shakes hands with 256.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    connections = selectors.DefaultSelector()

    def keep_idle_connections(host: str, port: str) -> None:
        while True:
            while len(connections.get_map()) < idle:
                connection = socket.socket()
                connection.setblocking(False)
                connection.connect_ex((host, int(port)))
                connections.register(connection, selectors.EVENT_READ)
            for key, _ in connections.select():
                with contextlib.suppress(OSError):
                    if key.fileobj.recv(4096):
                        continue
                connections.unregister(key.fileobj).fileobj.close()

    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        (server,) = cluster.servers

        def rejoins() -> bool:
            server.kill()
            joins = server.log.read_text().count(" serving ")
            assert joins and not stranger.done()
            server.spawn()
            return within(9, lambda: server.log.read_text().count(" serving ") > joins)

        stranger = begin(lambda: keep_idle_connections(*cluster.address.split(":")))
        wait_until(lambda: len(connections.get_map()) > idle - 300 or stranger.done(), "they are open")
        # The server slips in if the stranger is kept from running for a second.
        expect(all(rejoins() for _ in range(10)), "it is still out after 9 s")


@known_issue("etcd's password crosses the network in the clear, unless etcd has TLS")
@in_own_process(*OWN_NETWORK)
def test_a_coordinator_sends_no_password_to_another_machine_without_tls(tmp_path: Path) -> None:
    elsewhere, password = "192.0.2.1", "etcd-secret"
    subprocess.run(["ip", "address", "add", f"{elsewhere}/32", "dev", "lo"], check=True)
    command = [*embank_command(), "coordinator", "--etcd", f"{elsewhere}:2379", "--etcd-user", "embank"]

    def overhear() -> bool:
        seen, connection = b"", etcd.accept()[0]
        while password.encode() not in seen and (more := connection.recv(4096)):
            seen += more
        return password.encode() in seen

    with (
        socket.create_server((elsewhere, 2379)) as etcd,
        running(
            *command, env=os.environ | {"EMBANK_ETCD_PASSWORD": password}, stderr=subprocess.PIPE
        ) as node,
    ):
        heard = begin(overhear)
        wait_until(lambda: heard.done() or node.poll() is not None, "it logs in or refuses to")
        expect(not (heard.done() and heard.result()), "the password was overheard")
        assert heard.done() or "--insecure" in node.communicate(timeout=PATIENCE_S)[1]


@known_issue("The workers' token can empty any table, by giving it a retention")
def test_a_worker_removes_no_rows_unless_the_roles_say_so(tmp_path: Path) -> None:
    tokens = {"EMBANK_TOKEN": "operator-secret", "EMBANK_WORKER_TOKEN": "worker-secret"}
    guide = (ROOT / "docs/security.md").read_text().splitlines()
    (role,) = [line for line in guide if line.startswith("| The workers' token")]
    with (
        Cluster(tmp_path, servers=1, shards=1, env=tokens) as cluster,
        embank.connect(cluster.address, token="operator-secret") as operator,
        embank.connect(cluster.address, token="worker-secret") as worker,
    ):
        operator.import_table("ads", ones(100, 4), optimizer=embank.Sgd(1.0))
        with contextlib.suppress(embank.Denied):
            worker.table("ads", retention=embank.Retention(ttl=0.1))
            wait_until(lambda: operator.table_stats("ads")[0] == 0, "the rows have expired")
            expect("retention" in role, "a worker has removed every row")


@known_issue("Renewing certificates without `ca.key` in the folder makes a new, useless one")
def test_a_renewal_makes_no_new_key_for_the_old_authority(tmp_path: Path) -> None:
    script, folder = ROOT / "deploy/make-credentials", tmp_path / "credentials"
    subprocess.run([script, folder, "first"], check=True)
    (folder / "ca.key").rename(tmp_path / "kept-elsewhere.key")
    subprocess.run([script, folder, "first", "second"], check=False)
    expect(not (folder / "ca.key").exists(), "there is a new ca.key")
