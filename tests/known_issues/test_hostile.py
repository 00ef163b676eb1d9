"""Open bugs in what a worker, another user or a stranger can do, and in the handling of secrets."""

import contextlib
import os
import resource
import selectors
import socket
import struct
import subprocess
import time
from pathlib import Path

import numpy as np

import embank
from harness import NO_CACHE, Cluster, embank_command, wait_until
from harness.process import PATIENCE_S
from known_issues import (
    IDS,
    OWN_NETWORK,
    begin,
    counting_table,
    ends_within,
    expect,
    in_own_process,
    known_issue,
    memory_mib,
    ones,
    running,
    within,
)
from known_issues.wire import RawWorker, Variant

ROOT = Path(__file__).parents[2]


@known_issue("A few trainers on a slow link block other jobs' pushes")
@in_own_process()
def test_frames_that_arrive_slowly_do_not_hold_up_another_push(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1, server_flags=["--memory", "8GiB"]) as cluster:
        table = counting_table(embank.connect(cluster.address, cache=NO_CACHE), dim=64)

        def push() -> None:
            table.update(IDS, ones(len(IDS), 64))
            table.flush()

        def push_15_mb_slowly() -> None:
            while True:
                with contextlib.suppress(OSError):
                    worker = RawWorker(cluster.servers[0].address)
                    worker.socket.sendall(worker.header(15_000_000))
                    for _ in range(3000):
                        worker.socket.sendall(bytes(5000))
                        time.sleep(0.1)

        push()
        for _ in range(5):
            begin(push_15_mb_slowly)
        expect(not within(40, lambda: not ends_within(5, begin(push))), "a push of 256 kB waits")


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


@known_issue("A worker can take a server to several times its `--memory`")
def test_open_rounds_share_the_memory_budget(tmp_path: Path) -> None:
    budget_mib, rows, jobs = 512, 40_000, 12
    opened = 1  # The field of that reply.
    with Cluster(tmp_path, servers=1, shards=1, server_flags=["--memory", f"{budget_mib}MiB"]) as cluster:
        with embank.connect(cluster.address) as client:
            counting_table(client, dim=1024).read([1])
        status, (server,) = cluster.status(), cluster.servers
        (table,), worker = status["tables"], RawWorker(server.address)

        def ask(*requests: Variant) -> None:
            worker.send([(0, status["cluster"], status["history"], it) for it in requests])

        def open_writer(number: int) -> int:
            ask(Variant(0, number))
            while opened not in (reply := worker.receive()[1][2]):
                pass
            return reply[opened][2]

        # On the compact wire, a header with no directions and then groups of four rows of zeros.
        zeros = bytes(7) + struct.pack("<I", 4 << 26) * (rows // 4)
        pushed = (2, 0.1, np.arange(rows, dtype=np.uint64).tobytes(), b"\x02" * rows, zeros, b"")
        wanted = [(table["id"], table["revision"], (0, bytes(8)))]
        with worker.socket:
            writers = [open_writer(job) for job in range(1, jobs + 1)]
            for job, writer in enumerate(writers, 1):
                first_part = (job, 0, 0, 1, 0)
                ask(Variant(1, (writer, 1, [first_part], [(table["id"], pushed)])))
            peek = Variant(3, (0,))
            ask(*[Variant(3, (1, [writer], 1, False, peek, wanted)) for writer in writers])
            has_burst = within(60, lambda: memory_mib("VmHWM", server.pid) > budget_mib + 1024)
    expect(not has_burst, "it is over its budget by more than 1 GiB")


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
