"""Open bugs in servers, coordinators and the commands that start them."""

import contextlib
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, free_port, run_embank, wait_until
from harness.wire_tap import WireTap
from known_issues import (
    IDS,
    add_one,
    expect,
    known_issue,
    ones,
    patiently,
    tried_thrice,
    within,
)


def states(cluster: Cluster) -> set[str]:
    return {shard["state"] for shard in cluster.status()["shards"]}


def counts(cluster: Cluster, name: str = "counts") -> set[float]:
    with embank.connect(cluster.address) as client:
        return set(client.table(name).read(IDS)[0].flat)


@known_issue("A shard stays lost after `rewrite-map`, if the power went just after a failover")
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
        expect(within(5, lambda: states(cluster) == {"healthy"}), states(cluster))
        assert counts(cluster) == {2}


@known_issue("A shard waits for ever if a server from before an accepted loss returns")
@tried_thrice
def test_a_shard_that_is_lost_again_recovers_from_a_holder_of_the_earlier_history(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=1, server_flags=["--copy-rate", "64KiB"]) as cluster:
        returning, old = cluster.servers

        def is_log_trimmed() -> bool:
            add_one(cluster.address, "large", dim=256, ids=np.arange(25_000))
            return not any((it.data / "shard-0/log-000000000000").exists() for it in cluster.servers)

        wait_until(is_log_trimmed, "a new backup would need a copy of the rows")
        old.pause()
        shutil.copytree(old.data, tmp_path / "backup")
        old.resume()
        add_one(cluster.address)
        add_one(cluster.address)
        returning.pause()
        old.destroy()
        returning.kill()
        (tmp_path / "backup").rename(old.data)
        for server in old, cluster.new_server():
            cluster.id_of(server.start())
        wait_until(lambda: run_embank("accept-loss", cluster.address, 0).returncode == 0, "it is accepted")
        wait_until(lambda: states(cluster) == {"rebuilding"}, "the shard serves again")
        old.destroy()
        wait_until(lambda: states(cluster) == {"lost"}, "it is lost again")
        cluster.id_of(returning.start())

        def serves() -> bool:
            run_embank("accept-loss", cluster.address, 0)
            return not states(cluster) & {"waiting", "lost"}

        expect(within(5, serves), states(cluster))
        assert min(counts(cluster, "large")) > 0


@known_issue("An empty server that starts first after a lost map is shut out")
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
        new.kill()
        new.spawn()
        expect(within(6, lambda: states(cluster) == {"healthy"}), states(cluster))
        assert counts(cluster) == {1}


@known_issue(
    "`accept-loss` takes holders behind a firewall that rejects connections for stopped, and they serve on"
)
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
        wait_until(lambda: states(cluster) == {"lost"}, "the shard is lost")
        if run_embank("accept-loss", cluster.address, 0).returncode == 0:
            with contextlib.suppress(embank.Error):
                table.update(IDS, np.ones((len(IDS), 1), np.float32))
                table.flush()
                expect(False, "an update of the old history was acknowledged")


@known_issue("A change that timed out can still land after a later call has confirmed the old setting")
@tried_thrice
def test_a_late_change_does_not_outlive_a_call_that_takes_it_back(tmp_path: Path) -> None:
    forever = embank.Retention()
    with Cluster(tmp_path, servers=1, shards=1) as cluster, WireTap(cluster.address) as tap:
        add_one(cluster.address)
        late = patiently(lambda: embank.connect(tap.address, timeout=1))
        with late, embank.connect(cluster.address) as client:
            info = client.tables()[0]
            tap.hold_next(b"counts", then_cuts=True)
            while not tap.is_holding():
                with contextlib.suppress(embank.Unavailable):
                    late._open_table(info, "counts", 1, retention=embank.Retention(ttl=3600))
            client.table("counts", retention=forever)
            tap.release()
            expect(client.tables()[0].retention == forever, "rows will expire")


@known_issue("A full disk can stay full after a table is dropped")
def test_dropping_a_table_makes_room_on_a_disk_with_no_byte_free(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=["--disk-reserve", "1MiB"])
    [server] = cluster.servers
    server.data.mkdir()
    mount = 'mount -t tmpfs -o size=96m small "$0" && exec "$@"'
    server.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(server.data)]
    with cluster, embank.connect(cluster.address) as client:
        client.import_table("t", ones(20_000, 64), optimizer=embank.Sgd(lr=1.0))
        disk = Path(f"/proc/{server.pid}/root{server.data}")
        with pytest.raises(OSError, match="No space"):
            (disk / "clutter").write_bytes(bytes(96 << 20))
        with ThreadPoolExecutor() as pool:
            dropped = pool.submit(client.drop_table, "t")
            has_room = within(3, lambda: shutil.disk_usage(disk).free > 1 << 20)
            (disk / "clutter").unlink()
            dropped.result()
    expect(has_room, "the table's 5 MB are still on the disk")
