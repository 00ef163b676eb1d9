"""A machine that never returns from a power cut costs no update, no new history and no trainer."""

from pathlib import Path

from harness import Cluster, Load, run_embank, wait_until


def test_trainers_carry_on_once_the_missing_server_is_forgotten(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster, Load(cluster.address) as load:
        gone, *others = cluster.servers
        gone_id = cluster.id_of(gone)
        assert "is not dead" in run_embank("forget", cluster.address, gone_id).stderr

        cluster.kill_all()
        for node in cluster.coordinators + others:
            node.start()
        wait_until(
            lambda: f"embank forget {cluster.address} {gone_id}" in cluster.run("status"), "it is dead"
        )
        wait_until(lambda: any(it["state"] == "lost" for it in cluster.status()["shards"]), "its shards wait")

        assert cluster.run("forget", gone_id) == f"server {gone_id} is forgotten\n"
        load.advance()
        assert cluster.wait_until_redundant()["history"] == 0
        wait_until(lambda: len(cluster.status()["servers"]) == 2, "it has left the map")
