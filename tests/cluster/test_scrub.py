"""Files that rot on both holders of an idle shard are written anew before a restart needs them."""

from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, wait_until


def flip_a_byte(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(1000)
        byte = file.read(1)[0]
        file.seek(1000)
        file.write(bytes([byte ^ 1]))


def wait_until_gone(files: list[Path]) -> None:
    wait_until(lambda: not any(map(Path.exists, files)), "the damaged files have gone")


def test_a_damaged_log_and_then_a_damaged_extent_are_replaced_on_both_servers(tmp_path: Path) -> None:
    ids, values = np.arange(1000), np.random.default_rng(0).random((1000, 8), np.float32)
    cluster = Cluster(tmp_path, servers=2, shards=1, server_flags=["--scrub-period", 1])
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = client.table("t", dim=8, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        table.update(ids, -values)
        table.flush()
        for kind in "log", "extent":
            files = [min(server.data.glob(f"shard-*/{kind}-*")) for server in cluster.servers]
            for path in files:
                flip_a_byte(path)
            wait_until_gone(files)
        assert all("a file is damaged" in server.log.read_text() for server in cluster.servers)

        cluster.kill_all()
        cluster.start_all()
        np.testing.assert_array_equal(table.read(ids)[0], values)


@pytest.mark.parametrize("kind", ["extent-*", "manifest", "log-*"])
def test_damage_that_a_restart_finds_is_counted(tmp_path: Path, kind: str) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=1, server_flags=["--max-replay", 1])
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table, backup = client.table("t", dim=64, optimizer=embank.Sgd(lr=1.0)), cluster.holders()[1]

        def has_saved_rows() -> bool:
            table.update(np.arange(100_000), np.ones((100_000, 64), np.float32))
            table.flush()
            return (backup.data / "shard-0/manifest").exists()

        wait_until(has_saved_rows, "the backup saves its rows")
        backup.stop()
        for path in backup.data.glob(f"shard-0/{kind}"):
            data = bytearray(path.read_bytes())
            data[len(data) // 2 if kind == "extent-*" else 10] ^= 1
            path.write_bytes(data)
        backup.start()
        cluster.wait_until_redundant()
        assert 'embank_damaged_files_total{shard="0"} 1' in cluster.get(backup, "/metrics")[1]
