"""A backup that is behind: what the status says of it, and what it has to be sent."""

import re
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embank
from harness import Cluster, Load, wait_until


def fill(cluster: Cluster) -> None:
    """Import 29 MB of rows, which take over seven seconds to copy at 4 MB a second."""
    with embank.connect(cluster.address) as client:
        client.import_table("bulk", np.ones((100_000, 64), np.float32), optimizer=embank.Sgd(lr=1.0))


def shard_of(cluster: Cluster) -> dict[str, Any]:
    return dict(cluster.status()["shards"][0])


def copied_bytes(cluster: Cluster) -> float:
    """The rows that the shard's two holders have sent to new replicas."""
    metrics = "".join(cluster.get(holder, "/metrics")[1] for holder in cluster.holders())
    one, other = re.findall(r"^embank_copied_bytes\S* (\S+)$", metrics, re.MULTILINE)
    return float(one) + float(other)


def test_the_status_shows_how_far_a_rebuild_has_come_and_how_long_it_will_take(tmp_path: Path) -> None:
    with Cluster(tmp_path, shards=1, server_flags=["--copy-rate", "4MB"]) as cluster:
        fill(cluster)
        seen: list[dict[str, Any]] = []

        def has_ended() -> bool:
            [shard] = cluster.status()["shards"]
            if shard["rebuild"] and shard["rebuild"]["phase"] == "copying":
                assert shard["state"] == "rebuilding"
                seen.append(shard["rebuild"])
            return bool(seen) and shard["state"] == "healthy"

        with Load(cluster.address, rows=2000):
            cluster.holders()[1].destroy()
            wait_until(has_ended, "the copy has begun and ended")
        percents = [rebuild["percent"] for rebuild in seen]
        assert percents == sorted(percents) and percents[0] < percents[-1] <= 100
        assert any(rebuild["seconds_left"] for rebuild in seen)
        assert copied_bytes(cluster) > 29e6


@pytest.mark.parametrize("tolerate", [1, 2])
def test_a_copy_whose_receiver_is_paused_goes_on_where_it_stopped(tmp_path: Path, tolerate: int) -> None:
    flags = {"server_flags": ["--copy-rate", "4MB"], "init_flags": ["--tolerate", tolerate]}
    with Cluster(tmp_path, servers=tolerate + 3, shards=1, **flags) as cluster:
        fill(cluster)
        primary, *followers = cluster.holders()
        lost = next(
            (it for it in followers if cluster.id_of(it) == shard_of(cluster)["archive"]), followers[0]
        )
        strangers = [it for it in cluster.servers if it is not primary and it not in followers]

        def count(name: str) -> float:
            return float(
                re.findall(rf"^embank_{name}\S* (\S+)$", cluster.get(primary, "/metrics")[1], re.M)[0]
            )

        with Load(cluster.address, rows=2000, pause_s=0.05) as load:
            lost.destroy()
            wait_until(lambda: count("copied_bytes") > 15e6, "half of the rows are sent")
            [receiver] = [it for it in strangers if (it.data / "shard-0").exists()]
            [successor] = [it for it in strangers if it is not receiver]
            receiver.pause()
            wait_until((successor.data / "shard-0").exists, "another server takes its place")
            receiver.resume()
            cluster.wait_until_redundant()
            load.advance()
            assert receiver in cluster.holders() and count("resumed_copies") == 1
            # Only the rows that came in two parts are left.
            for holder in cluster.holders():
                if holder is not receiver:
                    holder.destroy()
                    cluster.new_server().start()
            load.advance()
        with embank.connect(cluster.address) as client:
            assert (client.table("bulk").read(np.arange(100_000))[0] == 1).all()


def test_a_backup_that_crashes_and_returns_with_its_disk_is_sent_only_the_log(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=1) as cluster:
        fill(cluster)
        with Load(cluster.address, rows=2000) as load:
            backup = cluster.holders()[1]
            load.advance()
            backup.kill()
            backup.start()
            load.advance()
            cluster.wait_until_redundant()
        assert copied_bytes(cluster) == 0
