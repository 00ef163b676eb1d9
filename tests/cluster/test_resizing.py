"""Servers join, are drained and are restarted under load, and no worker sees an error."""

import signal
from collections.abc import Sequence
from pathlib import Path

from harness import Cluster, Load, Node, run_embank, wait_until


def wait_until_even(cluster: Cluster, servers: Sequence[Node]) -> None:
    def is_even() -> bool:
        status = cluster.wait_until_redundant()
        entries = [cluster.describe(server, status) or {} for server in servers]
        spreads = [[entry[share] for entry in entries] for share in ("primaries", "replicas")]
        shards = len(status["shards"])
        return list(map(sum, spreads)) == [shards, 2 * shards] and all(max(s) - min(s) <= 1 for s in spreads)

    wait_until(is_even, "shards and primaries are spread evenly")


def test_from_four_servers_to_eight_to_three(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=4, shards=16) as cluster, Load(cluster.address) as load:
        for server in [cluster.new_server().spawn() for _ in range(4)]:
            server.wait_until_ready()
        wait_until_even(cluster, cluster.servers)
        load.advance()

        # All of the first four go, so that every row has had to move.
        leaving, staying = cluster.servers[:5], cluster.servers[5:]
        for server in leaving:
            assert "drained" in cluster.run("drain", cluster.id_of(server))
            server.destroy()
            assert cluster.status()["redundant"]
        wait_until_even(cluster, staying)
        wait_until(lambda: len(cluster.status()["servers"]) == 3, "the drained servers are forgotten")
        load.advance()


def test_a_drain_frees_the_disk_and_can_be_undone(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster, Load(cluster.address):
        first, second, _ = cluster.servers
        cluster.run("drain", cluster.id_of(first))
        wait_until(lambda: not list(first.data.glob("*-*")), "its replicas are deleted")
        refused = run_embank("drain", cluster.address, cluster.id_of(second))
        assert "fewer than two machines" in refused.stderr
        cluster.run("drain", cluster.id_of(first), "--undo")
        wait_until_even(cluster, cluster.servers)


def test_a_drained_server_is_still_drained_after_a_pause(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        drained = cluster.servers[0]
        cluster.run("drain", cluster.id_of(drained))
        drained.pause()
        wait_until(lambda: not cluster.describe(drained), "it is forgotten")
        drained.resume()
        assert wait_until(lambda: cluster.describe(drained), "it is back")["state"] == "drained"


def test_a_rolling_restart_hands_every_shard_over_before_each_exit(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=4, shards=8) as cluster, Load(cluster.address) as load:
        for server in cluster.servers:
            assert server.stop(signal.SIGTERM) == 0
            assert (cluster.describe(server) or {})["replicas"] == 0
            assert "before the handover has ended" not in server.log.read_text()
            load.advance()
            server.start()
            wait_until(lambda server=server: cluster.get(server, "/readyz")[0] == 200, "it is ready")


def test_a_rolling_restart_of_two_servers(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=4) as cluster, Load(cluster.address) as load:
        for server in cluster.servers:
            assert server.stop(signal.SIGTERM) == 0
            server.start()
            wait_until(lambda server=server: cluster.get(server, "/readyz")[0] == 200, "it is ready")
            load.advance()
        wait_until_even(cluster, cluster.servers)
