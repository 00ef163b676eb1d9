"""A cluster tolerates the loss of one machine or of two, as its operator chooses."""

from pathlib import Path

import numpy as np
import pytest

import embank
from harness import Cluster, Load, Node, free_port, run_embank, wait_until

THREE_COPIES = "--tolerate", 2, "--full-copies", 3


def copies_on_disk(cluster: Cluster) -> int:
    return sum(len(list(server.data.glob("shard-*"))) for server in cluster.servers)


def memory_bytes(cluster: Cluster, server: Node) -> int:
    return int((cluster.describe(server) or {})["usage"]["memory_bytes"])


def test_a_running_cluster_comes_to_tolerate_two_losses_and_goes_back(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=4, shards=4) as cluster, Load(cluster.address) as load:
        assert "losses tolerated: 1;" in cluster.run("status")
        assert "any two machines" in cluster.run("tolerate", 2, "--full-copies", 3)
        status = cluster.wait_until_redundant()
        assert (status["tolerate"], status["tolerates_now"], status["third_holder"]) == (2, 2, "copy")
        load.advance()

        cluster.run("tolerate", 2)
        assert "(archive)" in cluster.run("status")
        load.advance()

        assert "any one machine" in cluster.run("tolerate", 1)
        wait_until(lambda: copies_on_disk(cluster) == 8, "the third copies are deleted")
        load.advance()


def test_an_archive_needs_no_memory_for_rows_and_gives_them_back_after_two_losses(tmp_path: Path) -> None:
    ids, rows = np.arange(50_000), np.random.default_rng(0).standard_normal((50_000, 64), np.float32)
    with Cluster(tmp_path, servers=4, shards=1) as cluster, embank.connect(cluster.address) as client:
        table = client.table("t", dim=64, optimizer=embank.Sgd(1.0), init=embank.Zeros())
        table.update(ids, -rows)
        table.flush()
        cluster.run("tolerate", 2)
        # So the first update is in the archive's base, and this one in its log.
        table.update(ids, -rows)
        table.flush()

        archive = cluster.holders()[2]
        archive.kill()
        archive.start()
        wait_until(lambda: (cluster.describe(archive) or {}).get("usage"), "the server is back")
        status = cluster.wait_until_redundant()
        primary, backup, archive = cluster.holders(0, status)
        entry = cluster.describe(archive, status) or {}
        assert entry["id"] == status["shards"][0]["archive"]
        wait_until(
            lambda: memory_bytes(cluster, archive) == 0 < memory_bytes(cluster, backup), "it has no rows"
        )
        assert "(archive)" in cluster.run("status")

        primary.pause()
        backup.destroy()
        primary.destroy()
        assert table.read(ids)[0].tobytes() == (rows + rows).tobytes()


def test_three_machines_go_on_with_two_and_say_so(tmp_path: Path) -> None:
    with Cluster(tmp_path, shards=2, init_flags=THREE_COPIES) as cluster, Load(cluster.address) as load:
        refused = run_embank("drain", cluster.address, cluster.id_of(cluster.servers[0]))
        assert "fewer than three machines" in refused.stderr
        cluster.servers[0].destroy()
        wait_until(lambda: "Shard 0, 1 has two holders" in cluster.run("status"), "the status warns")
        status = cluster.status()
        assert (status["tolerate"], status["tolerates_now"], status["redundant"]) == (2, 1, False)
        load.advance()

        cluster.new_server().start()
        assert cluster.wait_until_redundant()["tolerates_now"] == 2


@pytest.mark.parametrize(
    ("servers", "flags", "third_holder"),
    [(11, [], None), (12, [], "archive"), (12, ["--tolerate", 1], None)],
)
def test_a_new_cluster_on_twelve_machines_tolerates_two_losses(
    tmp_path: Path, servers: int, flags: list[object], third_holder: str | None
) -> None:
    with Cluster(tmp_path, servers=servers, shards=2, init_flags=flags) as cluster:
        assert cluster.status()["third_holder"] == third_holder


def test_up_keeps_three_copies_from_one_run_to_the_next(tmp_path: Path) -> None:
    up = ["up", "--data", tmp_path / "cluster", "--listen", f"127.0.0.1:{free_port()}", "--servers", 3]
    for value, flags in enumerate([THREE_COPIES, ()], start=1):
        with (
            Node(tmp_path / "up", [*up, "--shards", 2, *flags]) as node,
            embank.connect(node.address) as client,
        ):
            assert "losses tolerated: 2;" in run_embank("status", node.address).stdout
            table = client.table("t", dim=1, optimizer=embank.Sgd(1.0), init=embank.Zeros())
            table.update([7], [[-1.0]])
            table.flush()
            assert table.read([7])[0].item() == value
    for other in ("--tolerate", 1), ("--full-copies", 2):
        assert "change that with `embank tolerate`" in run_embank(*up, *other).stderr


def test_up_chooses_by_size_only_for_a_new_cluster(tmp_path: Path) -> None:
    for folder, flags, losses in ("new", [], 2), ("old", ["--tolerate", 1], 1), ("old", [], 1):
        up = ["up", "--data", tmp_path / folder, "--servers", 12, "--shards", 2, *flags]
        with Node(tmp_path / "up", up) as node, embank.connect(node.address) as client:
            assert client.status()["tolerate"] == losses


@pytest.mark.parametrize(
    ("flags", "remedy"),
    [
        (["--servers", 3, "--tolerate", 1, "--full-copies", 3], "leave --full-copies out"),
        (["--servers", 2, *THREE_COPIES], "--servers 3 or more"),
    ],
)
def test_a_tolerance_that_cannot_be_had_is_refused(tmp_path: Path, flags: list[object], remedy: str) -> None:
    refused = run_embank("up", "--data", tmp_path, *flags)
    assert refused.returncode != 0 and remedy in refused.stderr
