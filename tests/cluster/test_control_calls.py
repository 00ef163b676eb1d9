"""What a command or a change of a table confirms is true, whatever befalls the call or one coordinator."""

import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, Etcd, Node, embank_command, free_port, run_embank, wait_until
from harness.certificates import Authority
from harness.disk import FaultyDisk
from harness.process import PATIENCE_S
from harness.wire_tap import WireTap
from known_issues import patiently, tried_thrice

IDS = np.arange(100)
FOREVER, AN_HOUR = embank.Retention(), embank.Retention(ttl=3600)


def open_table(
    client: embank.Client, dim: int = 1, retention: embank.Retention | None = None
) -> embank.Table:
    return client.table(
        "ads", dim=dim, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros(), retention=retention
    )


def add_one(address: str, ids: np.ndarray = IDS, dim: int = 1) -> None:
    with embank.connect(address, cache=NO_CACHE) as client:
        open_table(client, dim).update(ids, np.full((len(ids), dim), -1, np.float32))


def total(address: str) -> float:
    with embank.connect(address) as client:
        return float(client.table("ads").read(IDS)[0].sum())


def counts(cluster: Cluster) -> set[float]:
    with embank.connect(cluster.address) as client:
        return set(client.table("ads").read(IDS)[0].flat)


def states(cluster: Cluster) -> list[str]:
    return [shard["state"] for shard in cluster.status()["shards"]]


def rescue(folder: Path, orphan: Path, others: list[int]) -> float:
    """The total of the rows in `orphan`, got at as the runbook has it."""
    with Cluster(folder, servers=1, shards=1) as cluster:
        cluster.kill_all()
        (server,) = cluster.servers
        for node in cluster.coordinators[0], server:
            shutil.rmtree(node.data)
        shutil.copytree(orphan, server.data / "shard-0")
        for file in orphan.parent / "identity", orphan / "map":
            shutil.copy(file, server.data)
        cluster.coordinators[0].start()
        server.start()
        rewrite = ["rewrite-map", cluster.address, "--without", ",".join(map(str, others))]
        wait_until(lambda: run_embank(*rewrite).returncode == 0, "the map is written")
        cluster.id_of(cluster.new_server().start())
        for words in [["forget", cluster.address, other] for other in others]:
            wait_until(lambda words=words: run_embank(*words).returncode == 0, "a server is forgotten")
        wait_until(lambda: run_embank("accept-loss", cluster.address, 0).returncode == 0, "the copy is taken")
        return total(cluster.address)


@contextlib.contextmanager
def tapped(cluster: Cluster) -> Iterator[dict[Node, WireTap]]:
    """Runs the cluster, and gives each server's link to its coordinator."""
    with contextlib.ExitStack() as stack:
        links = {server: stack.enter_context(WireTap(cluster.address)) for server in cluster.servers}
        for server, link in links.items():
            server.args[server.args.index(cluster.address)] = link.address
        with cluster:
            yield links


def test_a_drain_does_not_end_when_its_server_falls_silent_in_mid_move(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=1) as cluster:
        add_one(cluster.address, np.arange(3000), dim=64)
        leaving = cluster.holders()[1]
        (spare,) = set(cluster.servers) - set(cluster.holders())
        # With nowhere to copy to, the server keeps the only second copy of the rows.
        spare.kill()
        spare.args += ["--memory", "1"]
        cluster.id_of(spare.start())
        command = [*embank_command(), "drain", cluster.address, str(cluster.id_of(leaving))]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as drain:
            try:
                wait_until(lambda: "draining" in cluster.run("status"), "the drain has begun")
                leaving.pause()
                wait_until(lambda: states(cluster) == ["degraded"], "the rows have nowhere to go")
                with pytest.raises(subprocess.TimeoutExpired):
                    drain.wait(1)
                cluster.run("forget", command[-1])
                wait_until(lambda: not cluster.describe(leaving), "the silent server is forgotten")
                with pytest.raises(subprocess.TimeoutExpired):
                    drain.wait(1)
                cluster.new_server().start()
                assert drain.wait(PATIENCE_S) == 0
            finally:
                drain.kill()


def test_a_drain_says_so_if_its_dead_server_starts_again_and_is_in_service(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=1) as cluster:
        add_one(cluster.address, np.arange(3000), dim=64)
        leaving = cluster.holders()[1]
        (spare,) = set(cluster.servers) - set(cluster.holders())
        spare.kill()
        spare.args += ["--memory", "1"]
        cluster.id_of(spare.start())
        number = cluster.id_of(leaving)
        leaving.kill()
        wait_until(lambda: states(cluster) == ["degraded"], "the rows have nowhere to go")
        command = [*embank_command(), "drain", cluster.address, str(number)]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as drain:
            try:
                wait_until(lambda: not cluster.describe(leaving), "the dead server is forgotten")
                cluster.id_of(leaving.start())
                assert "drain it again" in drain.communicate(timeout=30)[1] and drain.returncode == 1
            finally:
                drain.kill()


def test_no_loss_is_accepted_while_a_holder_reads_its_disk(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=4, shards=1)
    disks = {server: FaultyDisk(server, slow_sync_ms=600_000) for server in cluster.servers}
    with cluster:
        add_one(cluster.address)
        holders = cluster.holders()
        first_id = cluster.id_of(holders[0])
        cluster.kill_all()
        for node in cluster.coordinators + [it for it in cluster.servers if it not in holders]:
            node.start()
        wait_until(lambda: states(cluster) == ["lost"], "the shard is lost")

        # It reads its logs only once a coordinator has let it in.
        cluster.coordinators[0].pause()
        holders[0].start()
        disks[holders[0]].slow_down()
        cluster.coordinators[0].resume()
        wait_until(lambda: states(cluster) == ["waiting"], "the start is noticed", patience_s=30)
        for command, subject in ("accept-loss", 0), ("forget", first_id):
            assert "reading its disk" in run_embank(command, cluster.address, subject).stderr

        holders[0].kill()
        holders[0].data.with_suffix(".slow").unlink()
        for server in holders:
            server.start()
        assert cluster.wait_until_redundant()["history"] == 0
        assert total(cluster.address) == len(IDS)


def test_no_loss_is_accepted_while_its_holders_may_be_serving_unheard(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=5, shards=1) as cluster:
        holders = cluster.holders()
        ids = [cluster.id_of(server) for server in holders]
        for server in holders:
            server.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: states(cluster) == ["lost"], "the shard is lost")
        assert "switched off" in run_embank("accept-loss", cluster.address, 0).stderr
        assert cluster.status()["history"] == 0
        for server in ids:
            cluster.run("forget", server)
        assert "EMPTY" in cluster.run("accept-loss", 0)


@pytest.mark.parametrize("role", ["spare", "backup"])
def test_a_copy_that_turns_up_after_an_accepted_loss_is_set_aside(tmp_path: Path, role: str) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=1)
    with tapped(cluster) as links:
        add_one(cluster.address)
        (unheard, gone), (coordinator,) = cluster.servers, cluster.coordinators
        others, unheard_id = [cluster.id_of(gone)], cluster.id_of(unheard)
        cluster.kill_all()
        links[unheard].cut()
        new = [cluster.new_server(), cluster.new_server()]
        for node in coordinator, unheard, *new:
            node.start()
        others += map(cluster.id_of, new)
        wait_until(lambda: states(cluster) == ["lost"], "the shard is lost")
        accept = ["accept-loss", cluster.address, 0]
        refusal = f"pass --without {unheard_id}\n"
        wait_until(lambda: refusal in run_embank(*accept).stderr, "it is refused", patience_s=30)
        assert cluster.status()["history"] == 0
        wait_until(lambda: "EMPTY" in run_embank(*accept, "--without", unheard_id).stdout, "it is accepted")
        cluster.wait_until_redundant(without=[unheard])
        if role == "backup":
            new[0].kill()
        links[unheard].heal()
        orphan = unheard.data / "orphan-0"
        wait_until(orphan.exists, "the copy is set aside", patience_s=30)
        cluster.wait_until_redundant()
        add_one(cluster.address, IDS[:7])
        assert total(cluster.address) == 7

    assert rescue(tmp_path / "rescue", orphan, others) == len(IDS)


@pytest.mark.parametrize("catalog_is_in", ["the log", "the manifest"])
def test_a_copy_that_is_set_aside_after_a_restore_still_has_its_tables(
    tmp_path: Path, catalog_is_in: str
) -> None:
    with Cluster(tmp_path / "real", servers=2, shards=1) as cluster:
        add_one(cluster.address, dim=256)
        cluster.run("checkpoint", tmp_path / "saved")
        add_one(cluster.address, dim=256)
        late, gone = cluster.servers
        (log,) = (late.data / "shard-0").glob("log-*")

        def is_log_trimmed() -> bool:
            add_one(cluster.address, len(IDS) + np.arange(25_000), dim=256)
            return not log.exists()

        if catalog_is_in == "the manifest":
            wait_until(is_log_trimmed, "the first entries are gone")
        late_id, others = cluster.id_of(late), [cluster.id_of(gone)]
        late.kill()
        gone.destroy()
        others += [cluster.id_of(cluster.new_server().start()) for _ in range(2)]
        accept = ["accept-loss", cluster.address, 0, "--without", f"{late_id},{others[0]}"]
        wait_until(lambda: "EMPTY" in run_embank(*accept).stdout, "it is accepted")
        cluster.wait_until_redundant(without=[late, gone])
        cluster.run("restore", tmp_path / "saved", "--overwrite")
        late.start()
        orphan = late.data / "orphan-0"
        wait_until(orphan.exists, "the copy is set aside")
        if catalog_is_in == "the manifest":
            # As if the disk had been full.
            late.kill()
            (orphan / "map").unlink(missing_ok=True)
            late.start()
            wait_until((orphan / "map").exists, "the next start makes up for it")
    assert rescue(tmp_path / "rescue", orphan, others) == 2 * 256 * len(IDS)


def test_an_accepted_loss_overwrites_no_damaged_copy(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        (server,) = cluster.servers
        for _ in range(5):
            add_one(cluster.address)
        server.stop()
        (log,) = (server.data / "shard-0").glob("log-*")
        damaged = bytearray(log.read_bytes())
        damaged[0] ^= 1
        log.write_bytes(damaged)
        server.start()
        wait_until(lambda: "EMPTY" in run_embank("accept-loss", cluster.address, 0).stdout, "it is accepted")
        add_one(cluster.address)
        assert total(cluster.address) == len(IDS)
        assert (server.data / "orphan-0" / log.name).read_bytes() == damaged


def test_an_accepted_loss_whose_answer_is_lost_is_still_reported(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=1) as cluster:
        for server in cluster.servers:
            server.pause()
        for server in cluster.servers:
            server.destroy()
        for server in cluster.servers:
            cluster.id_of(server.start())
        wait_until(lambda: states(cluster) == ["lost"], "the shard is lost")
        lost: list[bytes] = []

        def passes(reply: bytes) -> bool:
            if lost or "history=1" not in cluster.coordinators[0].log.read_text():
                return True
            lost.append(reply)
            return False

        with WireTap(cluster.address, passes) as tap:
            done = run_embank("accept-loss", tap.address, 0)
        assert lost
        assert (done.returncode, "EMPTY" in done.stdout) == (0, True), done.stderr
        assert cluster.status()["history"] == 1


def test_a_rewritten_map_whose_answer_is_lost_is_still_reported(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        (coordinator,) = cluster.coordinators
        add_one(cluster.address)
        coordinator.destroy()
        coordinator.start()
        wait_until(lambda: "rewrite-map" in (cluster.status()["trouble"] or ""), "the loss is noticed")
        blank = (coordinator.data / "cluster-map").read_bytes()
        lost: list[bytes] = []

        def passes(reply: bytes) -> bool:
            if lost or (coordinator.data / "cluster-map").read_bytes() == blank:
                return True
            lost.append(reply)
            return False

        with WireTap(cluster.address, passes) as tap:
            assert "wrote" in run_embank("rewrite-map", tap.address).stdout
        assert lost


@pytest.mark.parametrize("later", ["lifted", "dropped"])
def test_an_attempt_that_arrives_late_undoes_no_later_change(tmp_path: Path, later: str) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster, WireTap(cluster.address) as tap:
        add_one(cluster.address)
        with embank.connect(tap.address) as client:
            info = client.tables()[0]
            tap.hold_next(b"ads")
            client._open_table(info, "ads", 1, retention=AN_HOUR)
            if later == "lifted":
                client.table("ads", retention=FOREVER)
            else:
                client.drop_table("ads")
            tables = client.tables()
            tap.release()
            assert client.tables() == tables


def test_updates_after_min_count_is_lifted_are_kept(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=2)
    disks = [FaultyDisk(server, slow_sync_ms=100) for server in cluster.servers]
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = open_table(client, retention=embank.Retention(min_count=2))
        table.update(IDS + 1000, np.ones((len(IDS), 1), np.float32))
        table.flush()
        for disk in disks:
            disk.slow_down()
        client.table("ads", retention=FOREVER)
        table.update(IDS, np.full((len(IDS), 1), -1, np.float32))
        table.flush()
        assert total(cluster.address) == len(IDS)


def test_a_change_of_retention_waits_for_a_silent_shard_but_not_for_one_that_is_down(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=1) as cluster:
        add_one(cluster.address)
        for server in cluster.servers:
            server.pause()
        with pytest.raises(embank.Unavailable), embank.connect(cluster.address, timeout=2) as client:
            client.table("ads", retention=AN_HOUR)
        for server in cluster.servers:
            server.resume()
        cluster.wait_until_redundant()
        for server in cluster.servers:
            server.kill()
        with embank.connect(cluster.address) as client:
            client.table("ads", retention=FOREVER)


def test_a_change_of_retention_waits_for_a_primary_that_has_lost_its_backup(tmp_path: Path) -> None:
    """It commits nothing, but what it logs under the old retention would be committed later."""
    cluster = Cluster(tmp_path, servers=2, shards=1)
    with tapped(cluster) as links, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = open_table(client, retention=embank.Retention(min_count=2))
        table.update(IDS + 1000, np.ones((len(IDS), 1), np.float32))
        table.flush()
        primary, backup = cluster.holders()
        links[primary].cut()
        backup.kill()
        with pytest.raises(embank.Unavailable), embank.connect(cluster.address, timeout=2) as impatient:
            impatient.table("ads", retention=FOREVER)
        links[primary].heal()
        client.table("ads", retention=FOREVER)
        table.update(IDS, np.full((len(IDS), 1), -1, np.float32))
        backup.start()
        table.flush()
        assert total(cluster.address) == len(IDS)


def test_a_dropped_table_takes_no_more_updates(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1)
    disk = FaultyDisk(cluster.servers[0], slow_sync_ms=100)
    with cluster, embank.connect(cluster.address) as client, embank.connect(cluster.address) as operator:
        table = open_table(client)
        table.read(IDS)
        disk.slow_down()
        operator.drop_table("ads")
        with pytest.raises(embank.TableDropped):
            table.read(IDS)


@pytest.fixture
def split(tmp_path: Path) -> Iterator[tuple[Cluster, WireTap]]:
    """A cluster with a table, and the link from its first coordinator to etcd."""
    with Etcd(tmp_path / "etcd") as etcd, WireTap(etcd.url) as link:
        cluster = Cluster(tmp_path, servers=2, shards=2, etcd=etcd, coordinators=2)
        args = cluster.coordinators[0].args
        args[args.index("--etcd") + 1] = f"http://{link.address}"
        with cluster:
            add_one(cluster.address)
            yield cluster, link


def test_new_tables_work_if_the_only_coordinator_dies_at_once(tmp_path: Path) -> None:
    with Cluster(tmp_path, 2, 2) as cluster, embank.connect(cluster.address, timeout=PATIENCE_S) as client:
        old = client.table("old", dim=1, init=embank.Zeros())
        assert not old.lookup(IDS).any()
        # The longer a series of tables is, the longer the coordinator holds it back.
        new = [client.table(f"new-{it}", dim=1, init=embank.Zeros()) for it in range(20)]
        cluster.coordinators[0].kill()
        for table in new[-1], new[0], old:
            assert not table.lookup(IDS).any()


def test_a_coordinator_that_has_lost_etcd_lists_no_tables(split: tuple[Cluster, WireTap]) -> None:
    cluster, link = split
    cut_off, well = (coordinator.address for coordinator in cluster.coordinators)
    with embank.connect(well) as truth, patiently(lambda: embank.connect(cut_off, timeout=3)) as alone:
        patiently(alone.tables)
        link.cut()
        truth.table("new", dim=1)
        with pytest.raises(embank.Unavailable):
            alone.tables()


def test_a_coordinator_that_has_lost_etcd_gives_no_wrong_answer(split: tuple[Cluster, WireTap]) -> None:
    cluster, link = split
    cut_off, well = (coordinator.address for coordinator in cluster.coordinators)
    with embank.connect(well) as truth, embank.connect(cut_off) as alone:
        wait_until(alone.tables, "both know the table")
        link.cut()
        wait_until(lambda: alone.status()["trouble"], "the cut is noticed")
        truth.table("new", dim=1)
        # Each client begins with either coordinator.
        for _ in range(6):
            truth.import_table("ads", [[1.0]], optimizer=embank.Sgd(lr=1.0), overwrite=True, progress=False)
            truth.table("ads", retention=AN_HOUR)
            with embank.connect(cluster.address) as client:
                assert client.tables() == truth.tables()
                client.table("new")
                client.table("ads", retention=FOREVER).read([0])
            assert truth.table("ads").info.retention == FOREVER
            cluster.run("tables drop", "ads")
            assert [table.name for table in truth.tables()] == ["new"]

        # With no other to ask, it confirms what the servers vouch for, and nothing else.
        truth.table("new", retention=AN_HOUR)
        cluster.coordinators[1].kill()
        with pytest.raises(embank.Unavailable), embank.connect(cut_off, timeout=2) as impatient:
            impatient.table("new", retention=FOREVER)
    with embank.connect(cluster.address) as client:
        client.table("new", retention=AN_HOUR).read([0])


def test_a_coordinator_that_waited_for_etcd_replays_no_old_call(split: tuple[Cluster, WireTap]) -> None:
    cluster, link = split
    waiting, well = cluster.coordinators
    cluster.id_of(cluster.new_server().start())
    waiting.kill()
    link.cut()
    waiting.spawn()
    wait_until(lambda: "waiting for etcd" in waiting.log.read_text(), "it waits for etcd")
    assert run_embank("drain", waiting.address, 1, "--no-wait", "--timeout", 1).returncode == 1
    link.heal()
    waiting.wait_until_ready()
    for address in waiting.address, well.address:
        with embank.connect(address) as client:
            client.table(f"through-{address.split(':')[1]}", dim=1)
            assert {server["state"] for server in client.status()["servers"]}.isdisjoint(
                {"draining", "drained"}
            )


@pytest.mark.parametrize("restarts", [False, True])
def test_every_coordinator_says_so_when_etcd_is_too_full_for_a_failover(
    tmp_path: Path, restarts: bool
) -> None:
    etcd = Etcd(tmp_path / "etcd")
    etcd._command.append(f"--quota-backend-bytes={4 << 20}")
    with etcd, Cluster(tmp_path, servers=3, shards=3, etcd=etcd, coordinators=2) as cluster:
        wait_until(
            lambda: b"space" in etcd.ctl("put", "other", stdin=b"x" * 500_000, check=False).stderr,
            "it is full",
        )
        cluster.servers[0].kill()
        if restarts:
            cluster.servers[0].start()

        def always_warns(coordinator: Node) -> None:
            with embank.connect(coordinator.address) as client:
                wait_until(lambda: not client.status()["redundant"], "the server is missed", patience_s=30)
                wait_until(lambda: "space" in (client.status()["trouble"] or ""), "the cause is found")
                assert all(client.status()["trouble"] for _ in range(20))

        with ThreadPoolExecutor() as threads:
            list(threads.map(always_warns, cluster.coordinators))


def test_every_coordinator_says_that_etcd_is_full_before_a_server_fails_and_logs_it_once(
    tmp_path: Path,
) -> None:
    etcd = Etcd(tmp_path / "etcd")
    etcd._command.append(f"--quota-backend-bytes={4 << 20}")
    with etcd, Cluster(tmp_path, servers=2, shards=1, etcd=etcd, coordinators=2) as cluster:
        wait_until(
            lambda: b"space" in etcd.ctl("put", "other", stdin=b"x" * 500_000, check=False).stderr,
            "it is full",
        )
        for coordinator in cluster.coordinators:
            with embank.connect(coordinator.address) as client:
                wait_until(lambda: "space" in (client.status()["trouble"] or ""), "the cause is found")
                client.tables()  # This reads the map, which works and must not pass for the end of it.
            assert (
                "can change the map again" not in coordinator.log.read_text().partition("space exceeded")[2]
            )
        assert "Failover cannot happen" in cluster.run("status")


def test_one_coordinator_with_a_bad_certificate_shuts_nobody_out(tmp_path: Path) -> None:
    def node_env(authority: Authority) -> dict[str, str]:
        certificate, key = authority.issue("node")
        files = {
            "EMBANK_TLS_CA": authority.certificate,
            "EMBANK_TLS_CERT": certificate,
            "EMBANK_TLS_KEY": key,
        }
        return {"EMBANK_TOKEN": "secret"} | {name: str(path) for name, path in files.items()}

    ours, other = Authority(tmp_path / "ours"), Authority(tmp_path / "other")
    flags = ["coordinator", "--data", tmp_path / "bad", "--listen", f"127.0.0.1:{free_port()}"]
    with (
        Cluster(tmp_path / "cluster", servers=1, shards=1, env=node_env(ours)) as cluster,
        Node(tmp_path / "bad", flags, node_env(other)) as bad,
    ):
        both, (server,) = f"{bad.address},{cluster.address}", cluster.servers
        for _ in range(12):
            embank.connect(both, token="secret", tls_ca=ours.certificate).close()
        server.kill()
        server.args[server.args.index(cluster.address)] = both
        cluster.id_of(server.start())
        for address in both, f"127.0.0.1:{free_port()},{cluster.address}":
            with pytest.raises(embank.Denied):
                embank.connect(address, token="wrong", tls_ca=ours.certificate)


@tried_thrice
def test_rewrite_map_mends_a_shard_whose_last_epoch_no_server_had_saved(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=1) as cluster:
        add_one(cluster.address)
        drafts = [server.data / "map.new" for server in cluster.servers]

        def stalls(draft: Path) -> bool:
            with contextlib.suppress(FileExistsError):
                os.mkfifo(draft)  # The next save of the map waits here until the power goes.
            return draft.is_fifo()

        wait_until(lambda: all(map(stalls, drafts)), "no server can save a map")
        cluster.holders()[0].kill()
        add_one(cluster.address)
        cluster.kill_all()
        for draft in drafts:
            draft.unlink()
        shutil.rmtree(cluster.coordinators[0].data)
        for node in [node.spawn() for node in cluster.coordinators + cluster.servers]:
            node.wait_until_ready()
        wait_until(lambda: run_embank("rewrite-map", cluster.address).returncode == 0, "the map is rewritten")
        wait_until(lambda: all(map(cluster.describe, cluster.servers)), "every server has reported")
        wait_until(lambda: set(states(cluster)) == {"healthy"}, "the shards serve", patience_s=5)
        assert counts(cluster) == {2}
        assert cluster.status()["history"] == 0


@tried_thrice
def test_an_empty_server_joins_though_it_started_under_a_blank_map(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        add_one(cluster.address)
        (coordinator,), (old, new) = cluster.coordinators, cluster.servers
        gone = cluster.id_of(new)
        cluster.kill_all()
        for node in coordinator, new:
            shutil.rmtree(node.data)
            node.start()
        wait_until((new.data / "identity").exists, "the new server has been given an id")
        cluster.id_of(new)
        old.start()
        for command in ["rewrite-map", "--without", gone], ["forget", gone]:
            words = [command[0], cluster.address, *command[1:]]
            wait_until(lambda words=words: run_embank(*words).returncode == 0, f"{command[0]} succeeds")
        wait_until(lambda: not new.running, "it has found that its cluster is no more")
        assert "start this server again" in new.log.read_text()
        new.wait()
        new.start()
        wait_until(lambda: set(states(cluster)) == {"healthy"}, "the shards serve", patience_s=6)
        assert counts(cluster) == {1}


@tried_thrice
def test_a_shard_that_is_lost_again_recovers_from_a_holder_of_the_earlier_history(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=1, server_flags=["--copy-rate", "64KiB"]) as cluster:
        returning, old = cluster.servers

        def is_log_trimmed() -> bool:
            add_one(cluster.address, np.arange(25_000), dim=256)
            return not any((it.data / "shard-0/log-000000000000").exists() for it in cluster.servers)

        wait_until(is_log_trimmed, "a new backup would need a copy of the rows")
        old.pause()
        shutil.copytree(old.data, tmp_path / "backup")
        old.resume()
        for _ in range(2):
            add_one(cluster.address, dim=256)
        (steps,) = counts(cluster)
        returning.pause()
        old.destroy()
        returning.kill()
        (tmp_path / "backup").rename(old.data)
        for server in old, cluster.new_server():
            cluster.id_of(server.start())
        wait_until(lambda: run_embank("accept-loss", cluster.address, 0).returncode == 0, "it is accepted")
        wait_until(lambda: states(cluster) == ["rebuilding"], "the shard serves again")
        old.destroy()
        wait_until(lambda: states(cluster) == ["lost"], "it is lost again")
        cluster.id_of(returning.start())

        def serves() -> bool:
            run_embank("accept-loss", cluster.address, 0)
            return states(cluster)[0] not in ("waiting", "lost")

        wait_until(serves, "the shards serve", patience_s=5)
        assert counts(cluster) == {steps}


def test_no_update_is_acknowledged_behind_a_rejecting_firewall_after_an_accepted_loss(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=1)
    with contextlib.ExitStack() as stack:
        way_out, ways_in = stack.enter_context(WireTap(cluster.address)), []
        for server in cluster.servers:
            listen = f"127.0.0.1:{free_port()}"
            ways_in.append(stack.enter_context(WireTap(listen)))
            server.args[server.args.index(cluster.address)] = way_out.address
            server.args += ["--listen", listen, "--advertise", ways_in[-1].address]
        stack.enter_context(cluster)
        client = stack.enter_context(embank.connect(way_out.address, cache=NO_CACHE))
        table = client.table("counts", dim=1)
        table.read(IDS)
        for way_in in ways_in:
            way_in.reject_new_connections()
        way_out.cut()
        for _ in range(2):
            cluster.id_of(cluster.new_server().start())
        wait_until(lambda: states(cluster) == ["lost"], "the shard is lost")

        def is_refused() -> bool:
            done = run_embank("accept-loss", cluster.address, 0)
            assert done.returncode != 0
            return "--without" in done.stderr

        wait_until(is_refused, "the holders are named")
        table.update(IDS, np.ones((len(IDS), 1), np.float32))
        table.flush()
        with pytest.raises(embank.Unavailable), embank.connect(cluster.address, timeout=2) as impatient:
            impatient.table("counts", retention=AN_HOUR)

        client.close()
        for server in cluster.servers[:2]:
            server.kill()
        assert "EMPTY" in cluster.run("accept-loss", 0)


@tried_thrice
def test_a_late_change_does_not_outlive_a_call_that_takes_it_back(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster, WireTap(cluster.address) as tap:
        add_one(cluster.address)

        def connects() -> embank.Client | None:
            with contextlib.suppress(embank.Unavailable):
                return embank.connect(tap.address, timeout=1)
            return None

        with wait_until(connects, "it is connected") as late, embank.connect(cluster.address) as client:
            info = client.tables()[0]
            tap.hold_next(b"ads", then_cuts=True)
            while not tap.is_holding():
                with contextlib.suppress(embank.Unavailable):
                    late._open_table(info, "ads", 1, retention=AN_HOUR)
            client.table("ads", retention=FOREVER)
            tap.release()
            assert client.tables()[0].retention == FOREVER


@pytest.mark.parametrize("call", ["read", "first update", "later update"])
def test_a_trainer_that_is_newer_than_the_disks_notices_that_they_were_put_back(
    tmp_path: Path, call: str
) -> None:
    cluster = Cluster(tmp_path / "cluster", servers=1, shards=1)
    cluster.servers[0].args += ["--listen", f"127.0.0.1:{free_port()}"]
    with cluster:
        nodes = cluster.coordinators + cluster.servers
        add_one(cluster.address)
        cluster.kill_all()
        for number, node in enumerate(nodes):
            shutil.copytree(node.data, tmp_path / f"snapshot-{number}")
            node.start()
        add_one(cluster.address)
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            table = client.table("ads")
            ones = np.ones((len(IDS), 1), np.float32)
            if call == "later update":
                table.update(IDS + 2000, ones)
                table.flush()
            assert (table.read(IDS)[0] == 2).all()
            cluster.kill_all()
            if call == "later update":  # Now, since a trainer's heartbeats would soon tell it of the loss.
                table.update(IDS, ones)
            for number, node in enumerate(nodes):
                shutil.rmtree(node.data)
                (tmp_path / f"snapshot-{number}").rename(node.data)
                node.start()
            # The log grows past all that the trainer has seen.
            for _ in range(10):
                add_one(cluster.address, IDS + 1000)
            if call == "later update":
                with pytest.raises(embank.Error, match="lost updates that it had acknowledged"):
                    table.flush()
            else:  # A first update asks the shard for its generation, so it is refused before it is accepted.
                with pytest.raises(embank.Refused, match="lost updates that it had acknowledged"):
                    table.read(IDS) if call == "read" else table.update(IDS, ones)
            with pytest.raises(embank.UpdatesLost) if call == "later update" else contextlib.nullcontext():
                client.close()
            assert counts(cluster) == {1}


@tried_thrice
def test_a_checkpoint_follows_the_failover_of_a_paused_primary(tmp_path: Path) -> None:
    """The timeout is shorter than the 10 s for which a handshake or a call would wait by itself."""
    with Cluster(tmp_path, servers=3, shards=1, coordinator_flags=["--failure-timeout", 3]) as cluster:
        add_one(cluster.address, np.arange(1000))
        with patiently(lambda: embank.connect(cluster.address, timeout=8)) as operator:
            cluster.holders()[0].pause()
            operator.checkpoint(tmp_path / "saved")


def test_so_does_a_call_on_a_connection_that_was_open_already(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=1, coordinator_flags=["--failure-timeout", 3]) as cluster:
        with embank.connect(cluster.address) as client:
            open_table(client).update(IDS, np.ones((len(IDS), 1), np.float32))
        with patiently(lambda: embank.connect(cluster.address, timeout=8)) as operator:
            patiently(lambda: operator.table_stats("ads"))
            cluster.holders()[0].pause()
            assert operator.table_stats("ads") == (len(IDS), len(IDS))


def test_a_call_that_times_out_names_the_silent_primary_and_no_coordinator(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1, coordinator_flags=["--failure-timeout", 600]) as cluster:
        with embank.connect(cluster.address) as client:
            open_table(client)
        (server,) = cluster.servers
        server.pause()

        def names_the_server() -> bool:
            said = run_embank("tables", "describe", cluster.address, "ads", "--timeout", 2).stderr
            return server.address in said and cluster.address not in said

        # On a busy machine the coordinator may be the one that is late.
        wait_until(names_the_server, "the error names the server", 30)


@pytest.mark.parametrize("call", ["accept-loss", "drop"])
def test_no_pair_that_is_cut_off_serves_on_after_a_call_has_ended_its_table(
    tmp_path: Path, call: str
) -> None:
    cluster = Cluster(tmp_path, servers=4, shards=2)
    with tapped(cluster) as links:
        add_one(cluster.address)
        cluster.wait_until_redundant()
        lost, unheard = cluster.holders(0), cluster.holders(1)
        assert not set(lost) & set(unheard)
        ids = sorted(map(cluster.id_of, unheard))
        for server in unheard:
            server.pause()
        for server in unheard:
            links[server].cut()
        if call == "drop":
            wait_until(lambda: states(cluster)[1] == "lost", "the shard is lost")
            for server in unheard:
                server.resume()
            with patiently(lambda: embank.connect(cluster.address, timeout=2)) as client:
                while patiently(client.tables):
                    with pytest.raises(embank.Unavailable):
                        client.drop_table("ads")
            return
        for server in lost:
            server.pause()
        for server in lost:
            server.destroy()
        for server in lost:
            cluster.id_of(server.start())
        wait_until(lambda: states(cluster) == ["lost", "lost"], "both shards are lost")
        for server in unheard:
            server.resume()

        def is_refused() -> bool:
            done = run_embank("accept-loss", cluster.address, 0)
            assert done.returncode != 0
            return done.stderr.endswith(f"pass --without {ids[0]},{ids[1]}\n")

        wait_until(is_refused, "the other pair is named")
        assert cluster.status()["history"] == 0
        for server in unheard:
            server.pause()
        assert "EMPTY" in cluster.run("accept-loss", 0, "--without", f"{ids[0]},{ids[1]}")


@pytest.mark.parametrize("fate", ["copied", "lost", "lost after a restart", "lost while it is away"])
def test_a_stale_backup_keeps_its_old_rows_until_the_new_ones_are_whole(tmp_path: Path, fate: str) -> None:
    flags = [] if fate == "copied" else ["--copy-rate", "64KiB"]
    with Cluster(tmp_path, servers=3, shards=1, server_flags=flags) as cluster:
        add_one(cluster.address, dim=256)
        stale = cluster.holders()[1]
        stale_id = cluster.id_of(stale)
        stale.kill()
        cluster.wait_until_redundant(without=[stale])
        (log,) = (stale.data / "shard-0").glob("log-*")
        old_rows = log.read_bytes()[: len(IDS) * 256 * 4]
        primary, backup = cluster.holders()

        def is_log_trimmed() -> bool:
            add_one(cluster.address, np.arange(25_000), dim=256)
            return not (primary.data / "shard-0" / log.name).exists()

        wait_until(is_log_trimmed, "the old copy could not catch up")
        backup.destroy()
        stale.start()
        wait_until(lambda: "keeping a replica's old rows" in stale.log.read_text(), "a copy has begun")
        if fate == "copied":
            cluster.wait_until_redundant(without=[backup])
            wait_until(lambda: [it.name for it in stale.data.glob("*-0")] == ["shard-0"], "the old rows go")
            return
        wait_until(lambda: states(cluster) == ["rebuilding"], "the shard serves again")
        primary.destroy()
        if fate != "lost":
            stale.kill()
        if fate == "lost after a restart":
            stale.start()
        for server in primary, backup:
            cluster.id_of(server.start())
        answer = wait_until(lambda: run_embank("accept-loss", cluster.address, 0).stdout, "it is accepted")
        if fate != "lost while it is away":
            assert f"from the copy on server {stale_id}," in answer
            add_one(cluster.address, dim=256)
            assert counts(cluster) == {2}
            assert sorted(it.name for it in stale.data.glob("*-0*")) == ["orphan-0", "shard-0"]
            return
        assert "EMPTY" in answer
        stale.start()
        wait_until(lambda: not (stale.data / "former-0").exists(), "the old rows are set aside")
        assert any(it.read_bytes().startswith(old_rows) for it in stale.data.glob(f"orphan-0*/{log.name}"))


def test_a_stale_backups_old_rows_go_before_its_disk_is_full(tmp_path: Path) -> None:
    flags = ["--copy-rate", "64KiB", "--disk-reserve", "16MiB"]
    cluster = Cluster(tmp_path, servers=2, shards=1, server_flags=flags)
    primary, stale = cluster.servers
    stale.data.mkdir()
    mount = 'mount -t tmpfs -o size=160m small "$0" && exec "$@"'
    stale.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(stale.data)]
    with cluster:
        add_one(cluster.address, dim=256)
        stale.pause()
        backup = cluster.new_server().start()
        cluster.wait_until_redundant(without=[stale])

        def is_log_trimmed() -> bool:
            add_one(cluster.address, np.arange(25_000), dim=256)
            return not (primary.data / "shard-0/log-000000000000").exists()

        wait_until(is_log_trimmed, "the old copy could not catch up")
        backup.destroy()
        stale.resume()
        disk = Path(f"/proc/{stale.pid}/root{stale.data}")
        wait_until((disk / "former-0").exists, "the old rows are kept")
        (disk / "clutter").write_bytes(bytes(shutil.disk_usage(disk).free - (28 << 20)))
        wait_until(lambda: [it.name for it in disk.glob("*-0")] == ["shard-0"], "the old rows go")
        add_one(cluster.address, dim=256)


@pytest.mark.parametrize("crash", ["in mid-copy", "before the new folder is made"])
def test_a_loss_of_long_ago_does_not_make_a_stale_backups_old_rows_stay(tmp_path: Path, crash: str) -> None:
    with Cluster(tmp_path, servers=3, shards=1, server_flags=["--copy-rate", "64KiB"]) as cluster:
        holders = cluster.holders()
        for step in Node.pause, Node.destroy, Node.start:
            for server in holders:
                step(server)
        wait_until(lambda: all(map(cluster.describe, holders)), "they have joined")
        wait_until(lambda: "EMPTY" in run_embank("accept-loss", cluster.address, 0).stdout, "it is accepted")
        add_one(cluster.address, dim=256)
        cluster.wait_until_redundant()
        stale = cluster.holders()[1]
        stale.kill()
        cluster.wait_until_redundant(without=[stale])
        primary, backup = cluster.holders()
        logs = [*(primary.data / "shard-0").glob("log-*")]

        def is_log_trimmed() -> bool:
            add_one(cluster.address, np.arange(25_000), dim=256)
            return not any(map(Path.exists, logs))

        wait_until(is_log_trimmed, "the old copy could not catch up")
        backup.destroy()
        stale.start()
        wait_until(lambda: "keeping a replica's old rows" in stale.log.read_text(), "a copy has begun")
        stale.kill()
        if crash == "before the new folder is made":
            shutil.rmtree(stale.data / "shard-0")
        stale.start()
        add_one(cluster.address, dim=256)
        assert sorted(it.name for it in stale.data.glob("*-0*")) == ["former-0", "shard-0"]

        # Nor are they set aside for that loss when the next one starts from them.
        primary.destroy()
        for server in primary, backup:
            cluster.id_of(server.start())
        wait_until(lambda: run_embank("accept-loss", cluster.address, 0).stdout, "it is accepted")
        assert counts(cluster) == {1}


def test_accept_loss_asks_for_all_that_it_was_given_and_more(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=1) as cluster:
        add_one(cluster.address)
        one, other = map(cluster.id_of, cluster.servers)
        for server in cluster.servers:
            server.pause()
        for _ in range(2):
            cluster.id_of(cluster.new_server().start())

        def is_refused() -> str:
            done = run_embank("accept-loss", cluster.address, 0, "--without", one)
            return done.stderr if "pass --without" in done.stderr else ""

        assert wait_until(is_refused, "the other is named").endswith(f"pass --without {one},{other}\n")
        assert "EMPTY" in cluster.run("accept-loss", 0, "--without", f"{one},{other}")


def test_a_table_opens_without_etcd_though_a_change_of_it_was_given_up(tmp_path: Path) -> None:
    with (
        Etcd(tmp_path / "etcd") as etcd,
        Cluster(tmp_path, servers=2, shards=1, etcd=etcd) as cluster,
        WireTap(cluster.address) as tap,
    ):
        add_one(cluster.address)
        with patiently(lambda: embank.connect(tap.address, timeout=1)) as late:
            (info,) = patiently(late.tables)
            tap.hold_next(b"ads", then_cuts=True)
            while not tap.is_holding():
                with contextlib.suppress(embank.Unavailable):
                    late._open_table(info, "ads", 1, retention=AN_HOUR)
        before = cluster.status()["revision"]
        tap.release()
        assert cluster.status()["revision"] > before
        etcd.kill()
        wait_until(lambda: cluster.status()["trouble"], "the outage is noticed")
        assert total(cluster.address) == len(IDS)
        add_one(cluster.address)
        with patiently(lambda: embank.connect(cluster.address, timeout=3)) as client:
            open_table(client, retention=FOREVER)


def test_a_drop_in_an_outage_is_stored_and_names_the_server_that_it_waits_for(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=1) as cluster:
        add_one(cluster.address)
        primary = cluster.holders()[0]
        silent = cluster.id_of(primary)
        primary.pause()

        def names_it() -> bool:
            with patiently(lambda: embank.connect(cluster.address, timeout=2)) as client:
                patiently(lambda: client.table("other", dim=1))
                with pytest.raises(embank.Unavailable) as raised:
                    client.drop_table("other")
            return f"server {silent} may only be cut off" in str(raised.value)

        wait_until(names_it, "the error names the server")
        primary.resume()
        with embank.connect(cluster.address) as client:
            assert [table.name for table in client.tables()] == ["ads"]
        assert counts(cluster) == {1}
