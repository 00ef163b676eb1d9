"""Every acknowledged update is applied exactly once, whatever befalls the processes and their disks.

Each test runs under `Load`, which fails it if a worker sees an error or the counts are off by one.
"""

import shutil
import signal
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, Load, Node, frozen_threads, run_embank, wait_until


def states(cluster: Cluster) -> list[str]:
    return [shard["state"] for shard in cluster.status()["shards"]]


def prove_it_holds_everything(cluster: Cluster, load: Load, survivor: Node) -> None:
    """In a cluster of two, replace the other server by an empty one, so that all comes from `survivor`."""
    cluster.wait_until_redundant()
    (other,) = (server for server in cluster.servers if server is not survivor)
    other.destroy()
    other.start()
    load.advance()
    cluster.wait_until_redundant()


@pytest.mark.parametrize("role", [0, 1], ids=["primary", "backup"])
def test_killing_one_holder_after_another(tmp_path: Path, role: int) -> None:
    with Cluster(tmp_path, servers=4, shards=1) as cluster, Load(cluster.address) as load:
        for _ in range(2):
            cluster.holders()[role].kill()
            load.advance()
            cluster.wait_until_redundant()


def test_a_primary_whose_data_threads_hang_is_replaced(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=1) as cluster, Load(cluster.address) as load:
        primary = cluster.holders()[0]
        with frozen_threads(primary.pid, "data"):
            load.advance()
            cluster.wait_until_redundant(without=[primary])


def test_a_crash_is_noticed_without_waiting_for_the_failure_timeout(tmp_path: Path) -> None:
    # The timeout is longer than a test waits for anything.
    with Cluster(tmp_path, servers=3, shards=1, coordinator_flags=["--failure-timeout", 150]) as cluster:
        backup = cluster.holders()[1]
        server = cluster.id_of(backup)
        backup.kill()
        wait_until(lambda: server not in cluster.status()["shards"][0]["in_sync"], "the backup is given up")


def test_killing_a_primary_that_gathers_the_pushes_of_many_workers(tmp_path: Path) -> None:
    with Cluster(tmp_path, shards=2) as cluster, Load(cluster.address, 48, batch=16, pause_s=0.02) as load:
        cluster.holders()[0].kill()
        load.advance()


def test_killing_a_primary_whose_replies_wait_to_share_a_frame(tmp_path: Path) -> None:
    with Cluster(tmp_path, shards=2) as cluster, Load(cluster.address, 80, batch=16, pause_s=0.04) as load:
        cluster.holders()[0].kill()
        load.advance()


def test_killing_everything_at_once(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster, Load(cluster.address) as load:
        for _ in range(3):
            cluster.kill_all()
            cluster.start_all()
            load.advance()


def test_a_paused_primary_comes_back(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster, Load(cluster.address) as load:
        for _ in range(2):
            primary = cluster.holders()[0]
            primary.pause()
            load.advance()
            assert cluster.holders()[0] is not primary
            primary.resume()
            load.advance()
            cluster.wait_until_redundant()


def test_a_wiped_disk(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=4) as cluster, Load(cluster.address) as load:
        wiped = cluster.servers[0]
        wiped.destroy()
        wiped.start()
        load.advance()
        prove_it_holds_everything(cluster, load, wiped)


@pytest.mark.parametrize("damage", ["rolled back", "replicas deleted", "bits flipped"])
def test_a_server_that_keeps_its_name_on_a_bad_disk(tmp_path: Path, damage: str) -> None:
    with Cluster(tmp_path, servers=2, shards=4) as cluster, Load(cluster.address) as load:
        victim = cluster.servers[0]
        old_copy = copy_of(victim)
        load.advance()
        victim.kill()
        if damage == "rolled back":
            roll_back(victim, old_copy)
        for replica in list(victim.data.glob("shard-*")):
            if damage == "replicas deleted":
                shutil.rmtree(replica)
            elif damage == "bits flipped":
                largest = max(replica.iterdir(), key=lambda file: file.stat().st_size)
                contents = bytearray(largest.read_bytes())
                contents[len(contents.rstrip(b"\0")) // 2] ^= 1
                largest.write_bytes(contents)
        victim.start()
        load.advance()
        prove_it_holds_everything(cluster, load, victim)


def test_a_flipped_bit_in_a_file_that_no_peer_has(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster, Load(cluster.address) as load:
        cluster.kill_all()
        for file in cluster.servers[0].data / "identity", cluster.coordinators[0].data / "cluster-map":
            contents = bytearray(file.read_bytes())
            contents[40] ^= 1
            file.write_bytes(contents)
        cluster.start_all()
        load.advance()


@pytest.mark.parametrize("fate", ["deleted", "emptied"])
def test_a_server_that_has_lost_its_identity_joins_as_a_new_one(tmp_path: Path, fate: str) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster, Load(cluster.address) as load:
        victim = cluster.servers[0]
        victim.kill()
        (victim.data / "identity").unlink()
        if fate == "emptied":
            (victim.data / "identity").touch()
        victim.start()
        load.advance()
        assert (cluster.id_of(victim), len(list(victim.data.glob("orphan-*")))) == (3, 2)
        prove_it_holds_everything(cluster, load, victim)


def test_an_old_disk_is_not_believed_even_if_it_comes_back_first(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=4) as cluster, Load(cluster.address) as load:
        stale, whole = cluster.servers
        old_copy = copy_of(stale)
        load.advance()
        cluster.kill_all()
        roll_back(stale, old_copy)
        for node in *cluster.coordinators, stale, cluster.new_server():
            node.start()
        wait_until(lambda: set(states(cluster)) == {"lost"}, "the shards are known to be down")
        whole.start()
        load.advance()
        cluster.wait_until_redundant()


def test_a_primary_destroyed_while_its_paused_backup_is_being_replaced(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=1) as cluster, Load(cluster.address, dim=512) as load:
        # A restart makes a primary the backup. This leaves as primary a server whose copies never end.
        primary, backup = cluster.holders()
        primary.args += ["--copy-rate", "1KiB"]
        for server in primary, backup:
            server.kill()
            server.start()
            cluster.wait_until_redundant()
        assert cluster.holders() == [primary, backup]

        cluster.new_server().start()
        backup.pause()
        wait_until(lambda: states(cluster) == ["rebuilding"], "the backup is being replaced")
        load.advance()  # Of those who survive, only the new backup's log has these updates.
        assert states(cluster) == ["rebuilding"]
        primary.destroy()
        backup.resume()
        load.advance()
        cluster.wait_until_redundant()


def test_training_outlives_the_coordinator_and_failover_waits_for_it(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster, Load(cluster.address) as load:
        primary, (coordinator,) = cluster.holders()[0], cluster.coordinators
        coordinator.kill()
        load.advance_for(seconds=2.5)
        primary.kill()
        coordinator.start()
        load.advance()
        cluster.wait_until_redundant()


def test_a_disk_that_fails_a_write_stops_its_server(tmp_path: Path) -> None:
    with Cluster(tmp_path, shards=3) as cluster, Load(cluster.address) as load:
        sick = cluster.new_server()
        sick.launcher = ["sh", "-c", 'trap "" XFSZ; ulimit -f 4096; exec "$@"', "sh"]
        sick.start()
        cluster.servers[0].kill()
        cluster.servers[1].stop()
        assert sick.wait() == 1
        assert "the disk failed" in sick.log.read_text()
        cluster.servers[1].start()
        load.advance()
        cluster.wait_until_redundant()


def test_a_shard_that_loses_both_copies_stays_down_until_the_loss_is_accepted(tmp_path: Path) -> None:
    ids = np.arange(64)
    with Cluster(tmp_path, servers=4, shards=4) as cluster:
        client = embank.connect(cluster.address, cache=NO_CACHE)
        table = client.table("t", dim=1, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        table.update(ids, np.full((64, 1), -1, np.float32))
        table.flush()
        assert "not lost" in run_embank("accept-loss", cluster.address, 0).stderr

        holders = cluster.holders(0)
        for server in holders:
            server.pause()
        for server in holders:
            server.destroy()
        for server in holders:
            server.start()
        wait_until(lambda: set(states(cluster)) == {"lost", "healthy"}, "the other shards are whole")
        lost = [shard for shard, state in enumerate(states(cluster)) if state == "lost"]
        assert 0 in lost
        assert f"embank accept-loss {cluster.address} 0" in cluster.run("status")
        with embank.connect(cluster.address, timeout=1) as impatient, pytest.raises(embank.Unavailable):
            impatient.table("t").lookup(ids)

        cluster.run("accept-loss", *lost)
        cluster.wait_until_redundant()
        with pytest.raises(embank.HistoryChanged), client:
            table.lookup(ids)
        with embank.connect(cluster.address) as successor:
            values, versions = successor.table("t").read(ids)
        assert set(versions) == {0, 1}
        assert (values[:, 0] == versions).all()


def test_durability_in_memory_survives_a_clean_stop_and_owns_up_to_a_crash(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=2, coordinator_flags=["--durability", "memory"]) as cluster:
        with Load(cluster.address) as load:
            for node in cluster.coordinators + cluster.servers:
                assert node.stop(signal.SIGINT) == 0
            cluster.start_all()
            load.advance()
        cluster.kill_all()
        for node in cluster.coordinators + cluster.servers:
            node.start()
        wait_until(lambda: states(cluster) == ["lost", "lost"], "the shards are known to be down")


def test_a_clean_stop_does_not_cover_up_the_crash_before_it(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=2, coordinator_flags=["--durability", "memory"]) as cluster:
        for ending in signal.SIGKILL, signal.SIGINT:
            for node in cluster.coordinators + cluster.servers:
                node.stop(ending)
            for node in cluster.coordinators + cluster.servers:
                node.start()
            for server in cluster.servers:
                cluster.id_of(server)
            assert wait_until(lambda: set(states(cluster)) - {"waiting"}, "it is decided") == {"lost"}


def copy_of(server: Node) -> Path:
    """A snapshot of a running server's disk."""
    server.pause()
    copy = Path(shutil.copytree(server.data, server.data.with_suffix(".old")))
    server.resume()
    return copy


def roll_back(server: Node, old_copy: Path) -> None:
    shutil.rmtree(server.data)
    old_copy.rename(server.data)
