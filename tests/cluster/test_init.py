"""Only `embank init` creates a cluster, and never over one that exists."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

import embank
from harness import Cluster, Etcd, run_embank, wait_until
from known_issues import IDS, add_one


def refusal(cluster: Cluster, *flags: object) -> str:
    done = run_embank("init", cluster.address, *flags)
    assert done.returncode == 1, done.stdout
    return done.stderr


def counts(cluster: Cluster) -> set[float]:
    with embank.connect(cluster.address) as client:
        return set(client.table("counts").read(IDS)[0].ravel())


def test_until_then_callers_are_told_why_nothing_is_served(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=3)
    with cluster.coordinators[0], cluster.servers[0], cluster.servers[1]:
        for server in cluster.servers:
            cluster.id_of(server)
        with (
            embank.connect(cluster.address, timeout=2) as client,
            pytest.raises(embank.Unavailable, match="embank init"),
        ):
            client.table("ads", dim=1)
        assert f"embank init {cluster.address}" in cluster.run("status")
        assert not cluster.status()["initialized"]
        assert cluster.get(cluster.servers[0], "/readyz")[0] == 503

        assert "shards: 3; servers: 2" in cluster.run("init")
        status = cluster.status()
        assert status["initialized"] and status["redundant"]
        add_one(cluster.address)
        assert "exists already" in refusal(cluster)
        assert counts(cluster) == {1}


def test_it_waits_for_the_coordinator_and_the_servers_as_a_trainer_waits_for_it(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=3, shards=3)
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        stack.push(cluster)
        init, trainer = pool.submit(cluster.run, "init"), pool.submit(add_one, cluster.address)
        cluster.coordinators[0].start()
        for server in cluster.servers:
            assert not cluster.status()["initialized"]
            cluster.id_of(server.start())
        assert "servers: 3" in init.result()
        trainer.result()
        assert counts(cluster) == {1}


def test_one_that_timed_out_creates_nothing_later(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=2)
    first, late = cluster.servers
    with cluster.coordinators[0], first:
        cluster.id_of(first)
        assert "1 of the 2 servers" in refusal(cluster, "--timeout", 2)
        with late:
            wait_until(lambda: (cluster.describe(late) or {}).get("reachable"), "it has been dialled")
            assert not cluster.status()["initialized"]


def test_a_wrong_number_of_servers_can_be_put_right_before_it(tmp_path: Path) -> None:
    with Etcd(tmp_path / "etcd") as etcd, ExitStack() as stack:
        cluster = Cluster(tmp_path, servers=3, shards=6, etcd=etcd, coordinators=2)
        stack.push(cluster)
        del cluster.servers[2]
        for node in cluster.coordinators + cluster.servers:
            node.start()
        for server in cluster.servers:
            cluster.id_of(server)
        changed = cluster.coordinators[1]
        changed.stop()
        changed.args[changed.args.index("--servers") + 1] = "2"
        changed.start()
        for server in cluster.servers:
            assert server.wait() == 1 and "start this server again" in server.log.read_text()
            server.start()
        assert "servers: 2" in cluster.run("init")


def test_it_is_refused_once_a_server_has_brought_the_lost_map(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        add_one(cluster.address)
        cluster.kill_all()
        (coordinator,), (first, second) = cluster.coordinators, cluster.servers
        shutil.rmtree(coordinator.data)
        coordinator.start()
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(refusal, cluster)
            wait_until(lambda: "Init" in coordinator.log.read_text(), "the call has arrived")
            first.start()
            assert "exists already" in waiting.result()
        assert "rewrite-map" in refusal(cluster)
        second.start()
        wait_until(lambda: run_embank("rewrite-map", cluster.address).returncode == 0, "the map is back")
        assert counts(cluster) == {1}
