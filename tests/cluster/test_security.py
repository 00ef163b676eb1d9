"""A cluster with TLS and tokens turns everyone else away, while training carries on."""

import contextlib
import os
import pickle
import random
import resource
import select
import socket
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

import embank
from harness import Cluster, Load, Node, run_embank, wait_until
from harness.certificates import Authority
from harness.process import PATIENCE_S, free_port
from known_issues import STEADY, within

OPERATOR, WORKER, READER = "operator-secret", "worker-secret", "reader-secret"


@dataclass
class Secured:
    cluster: Cluster
    load: Load
    authority: Authority

    def node_env(self, **changes: str) -> dict[str, str]:
        return self.cluster.env | changes

    def as_worker(self) -> dict[str, str]:
        return {"EMBANK_TOKEN": WORKER, "EMBANK_TLS_CA": str(self.authority.certificate)}

    def doors(self) -> list[tuple[str, int]]:
        """Every port of the coordinator and of one server."""
        server = self.cluster.status()["servers"][0]
        addresses = self.cluster.address, server["address"], server["metrics"].split("/")[2]
        return [("127.0.0.1", int(address.split(":")[1])) for address in addresses]


@pytest.fixture
def secured(tmp_path: Path) -> Iterator[Secured]:
    authority = Authority(tmp_path / "authority")
    certificate, key = authority.issue("node")
    env = {"EMBANK_TOKEN": OPERATOR, "EMBANK_WORKER_TOKEN": WORKER, "EMBANK_LOG_LEVEL": "debug"}
    env |= {"EMBANK_TLS_CA": str(authority.certificate), "EMBANK_TLS_CERT": str(certificate)}
    env |= {"EMBANK_TLS_KEY": str(key), "EMBANK_READER_TOKEN": READER}
    with (
        Cluster(tmp_path, env=env) as cluster,
        Load(cluster.address, token=WORKER, tls_ca=authority.certificate) as load,
    ):
        yield Secured(cluster, load, authority)
        load.advance()
        assert len(cluster.wait_until_redundant()["servers"]) == 3
    for log in tmp_path.glob("*.log"):
        assert "secret" not in log.read_text().replace(str(tmp_path), "")


def test_a_wrong_or_missing_token_or_certificate(secured: Secured, tmp_path: Path) -> None:
    address, ca = secured.cluster.address, secured.authority.certificate
    stranger = Authority(tmp_path / "stranger")
    for settings, complaint in (
        ({"tls_ca": ca}, "needs a token"),
        ({"tls_ca": ca, "token": "guess"}, "token is wrong"),
        ({"token": WORKER}, "uses TLS"),
        ({"token": WORKER, "tls_ca": stranger.certificate}, "certificate"),
    ):
        with pytest.raises(embank.Denied, match=complaint):
            embank.connect(address, **settings)

    # Nor does a token go to an impostor, even one whose certificate is good for another host.
    for certificate, key in stranger.issue("impostor"), secured.authority.issue("elsewhere", "other.test"):
        env = secured.node_env(EMBANK_TLS_CERT=str(certificate), EMBANK_TLS_KEY=str(key))
        with (
            Node(tmp_path / "impostor", ["coordinator", "--data", tmp_path / "impostor"], env) as impostor,
            pytest.raises(embank.Denied, match="certificate"),
        ):
            embank.connect(impostor.address, token=WORKER, tls_ca=ca)


def test_a_workers_token_is_good_only_for_training(secured: Secured, tmp_path: Path) -> None:
    address = secured.cluster.address
    assert run_embank("status", address, env=secured.as_worker()).returncode == 0
    for command in ("tables", "drop", address, "oracle"), ("drain", address, 1), ("accept-loss", address, 0):
        assert "operator's token" in run_embank(*command, env=secured.as_worker()).stderr

    env = secured.node_env(EMBANK_TOKEN=WORKER, EMBANK_WORKER_TOKEN="another")
    posing = run_embank("server", "--data", tmp_path / "posing", "--coordinator", address, env=env)
    assert posing.returncode == 1
    assert "operator's token" in posing.stderr

    with secured.load.connect() as client:
        assert WORKER.encode() not in pickle.dumps(client.table("oracle"))
    for node in secured.cluster.servers + secured.cluster.coordinators:
        assert OPERATOR not in Path(f"/proc/{node.pid}/cmdline").read_text()


def test_a_workers_token_is_enough_to_overwrite_rows(secured: Secured) -> None:
    with embank.connect(
        secured.cluster.address, token=WORKER, tls_ca=secured.as_worker()["EMBANK_TLS_CA"]
    ) as client:
        table = client.table("overwritten", 1)
        table.overwrite([7], [[3.0]])
        assert table.read([7])[0] == 3.0


def test_a_readers_token_reads_and_changes_nothing(secured: Secured, tmp_path: Path) -> None:
    def connect(token: str) -> embank.Client:
        return embank.connect(secured.cluster.address, token=token, tls_ca=secured.authority.certificate)

    def refused(change, complaint="may only read") -> None:
        with pytest.raises(embank.Error, match=complaint), connect(READER) as client:
            change(client)

    with connect(WORKER) as worker, connect(READER) as reader:
        worker.table("ads", 1).overwrite([7], [[3.0]])
        worker.flush()
        before = worker.tables(), worker.table_stats("ads")

        refused(lambda it: it.table("ads").update([7], [[1.0]]))
        refused(lambda it: it.table("ads").overwrite([7], [[1.0]]))
        refused(lambda it: it.table("ads").delete([7]))
        refused(lambda it: it.table("ads", staleness=embank.Staleness(read_bound=1)))
        refused(lambda it: it.table("new", 1), "no table")
        refused(lambda it: it.drop_table("ads"))
        refused(lambda it: it.checkpoint(tmp_path / "taken"))
        refused(lambda it: it.export("ads", tmp_path / "taken"))

        table = reader.table("ads", 1)
        assert table.read([7])[0] == table.lookup([7])[0] == 3.0
        assert (reader.tables(), reader.table_stats("ads")) == before


def test_random_bytes(secured: Secured) -> None:
    dice = random.Random(0)
    # The second looks like the header of a huge frame, and the third like the start of TLS.
    for start in b"", b"eb\x01\x00\xff\xff\xff\x03", b"\x16\x03\x01":
        for door in secured.doors():
            with socket.create_connection(door, PATIENCE_S) as stranger:
                with contextlib.suppress(ConnectionError):
                    stranger.sendall(start + dice.randbytes(100_000))
                wait_until_dropped(stranger)


def test_a_thousand_idle_connections(secured: Secured) -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with contextlib.ExitStack() as sockets:
        doors = secured.doors() * 1000
        idle = [sockets.enter_context(socket.create_connection(door, PATIENCE_S)) for door in doors]
        with secured.load.connect(cached=True) as newcomer:
            newcomer.table("oracle").lookup(secured.load.ids)
        assert secured.cluster.get(secured.cluster.servers[0], "/healthz")[0] == 200
        secured.load.advance()
        for stranger in idle:
            wait_until_dropped(stranger)


def wait_until_dropped(stranger: socket.socket) -> None:
    with contextlib.suppress(ConnectionError):
        while stranger.recv(4096):
            pass


def test_a_coordinator_sends_etcds_password_to_no_other_machine_without_tls(tmp_path: Path) -> None:
    # Calls to this address stay on this machine, though it is not a name of the loopback interface.
    with socket.create_server(("127.0.0.1", 0)) as etcd:
        etcd.settimeout(PATIENCE_S)
        flags = ["--etcd", f"0.0.0.0:{etcd.getsockname()[1]}", "--etcd-user", "embank"]
        env = {"EMBANK_ETCD_PASSWORD": "etcd-secret"}
        for command in ["coordinator"], ["up", "--data", tmp_path / "up"]:
            refused = run_embank(*command, *flags, env=env)
            assert refused.returncode == 1 and "--insecure" in refused.stderr
        assert not select.select([etcd], [], [], 0)[0]
        consenting = Node(tmp_path / "consenting", ["coordinator", *flags, "--insecure"], env).spawn()
        try:
            etcd.accept()[0].close()
        finally:
            consenting.kill()


def presenting(files: tuple[Path, Path]) -> dict[str, str]:
    return {"EMBANK_TLS_CERT": str(files[0]), "EMBANK_TLS_KEY": str(files[1])}


def test_a_server_whose_certificate_does_not_name_it_does_not_start(tmp_path: Path) -> None:
    authority = Authority(tmp_path / "authority")
    env = {"EMBANK_TOKEN": OPERATOR, "EMBANK_TLS_CA": str(authority.certificate)}
    for certified, advertised, may_start in (
        ("other.test", "127.0.0.1", False),
        ("127.0.0.1", "localhost", False),
        ("*.embank.svc", "server-0.nodes.embank.svc", False),
        ("*.nodes.embank.svc", "server-0.nodes.embank.svc", True),
        ("box.test", "Box.Test.:7401", True),
        ("10.0.0.7", "10.0.0.7:7401", True),
        ("::1", "[::1]", True),
    ):
        flags = ["--data", tmp_path / "server", "--coordinator", "127.0.0.1:1", "--advertise", advertised]
        server = Node(
            tmp_path / "server", ["server", *flags], env | presenting(authority.issue("node", certified))
        )
        if may_start:
            server.start().kill()
        else:
            try:
                with pytest.raises(AssertionError, match="did not start"):
                    server.start()
                assert server.wait() == 1
            finally:
                server.kill()
            assert f'--tls-cert does not name "{advertised}"' in server.log.read_text()


def test_pings_do_not_excuse_a_backup_whose_certificate_is_refused(tmp_path: Path) -> None:
    ours, other = Authority(tmp_path / "ours"), Authority(tmp_path / "other")
    env = {"EMBANK_TOKEN": OPERATOR, "EMBANK_TLS_CA": str(ours.certificate)} | presenting(ours.issue("node"))
    # Pings would excuse it for 150 s.
    with Cluster(tmp_path, 2, 1, coordinator_flags=["--failure-timeout", 5], env=env) as cluster:
        primary, backup = cluster.holders()
        bad, good = cluster.new_server(), cluster.new_server()
        bad.env = env | presenting(other.issue("node"))
        cluster.id_of(bad.start())
        backup.kill()
        wait_until(lambda: "invalid peer certificate" in primary.log.read_text(), "it is tried as the backup")
        good.start()
        cluster.wait_until_redundant(without=[bad])


@contextlib.contextmanager
def passing_only_pings(outside: int, inside: int) -> Iterator[None]:
    """Stands for a firewall that opens a port for UDP alone. It serves one caller."""
    is_over = threading.Event()

    def relay() -> None:
        node = caller = ("127.0.0.1", inside)
        while not is_over.is_set():
            with contextlib.suppress(TimeoutError):
                datagram, sender = door.recvfrom(1024)
                caller = caller if sender == node else sender
                door.sendto(datagram, caller if sender == node else node)

    with socket.socket(type=socket.SOCK_DGRAM) as door:
        door.bind(("127.0.0.1", outside))
        door.settimeout(0.1)
        thread = threading.Thread(target=relay)
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()


def test_a_backup_whose_port_is_open_only_to_pings_is_soon_replaced(tmp_path: Path) -> None:
    outside, inside = free_port(), free_port()
    with (
        passing_only_pings(outside, inside),
        Cluster(tmp_path, 2, 1, coordinator_flags=STEADY) as cluster,
    ):
        primary, backup = cluster.holders()
        blocked, good = cluster.new_server(), cluster.new_server()
        blocked.args += ["--listen", f"127.0.0.1:{inside}", "--advertise", f"127.0.0.1:{outside}"]
        cluster.id_of(blocked.start())
        backup.kill()
        wait_until(lambda: f"127.0.0.1:{outside}" in primary.log.read_text(), "it is tried as the backup")
        wanted = cluster.id_of(good.start())
        assert within(20, lambda: wanted in cluster.status()["shards"][0]["in_sync"]), cluster.run("status")


def test_a_relative_token_file_still_reaches_an_agent_after_a_change_of_folder(
    secured: Secured, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "relative").write_text(WORKER)
    monkeypatch.chdir(tmp_path)
    options = {"token_file": "relative", "tls_ca": os.path.relpath(secured.authority.certificate)}
    with embank.connect(secured.cluster.address, **options) as client:
        table = client.table("ads", 1)
        monkeypatch.chdir("/")
        with client.job("job", [table], trainer=0, trainers=2):
            assert table.stats().agent
