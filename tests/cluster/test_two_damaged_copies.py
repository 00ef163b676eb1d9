"""The limit of two holders: copies that are both damaged at a restart stay down until a salvage.

The guarantees also say that nothing is deleted meanwhile, and that no wrong row is served.
"""

import shutil
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

import embank
from harness import NO_CACHE, Cluster, run_embank, wait_until
from harness.process import PATIENCE_S

ROWS, DIM = 40_000, 256
IDS = np.arange(ROWS)


def salvaged(folder: Path, out: Path) -> dict[int, bytes]:
    """All rows that one copy has, in its extents or its log."""
    assert run_embank("salvage", folder, out).returncode == 0
    files = map(load_file, out.glob("t/*.safetensors"))
    rows = {int(id): row.tobytes() for it in files for id, row in zip(it["ids"], it["weights"], strict=True)}
    shutil.rmtree(out)
    return rows


def train_and_kill(cluster: Cluster) -> np.ndarray:
    """Leave most rows only in extents, and the last updates only in the logs. Returns all values."""
    rng = np.random.default_rng(0)
    with embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client:
        table = client.table("t", dim=DIM, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())

        def train(ids: np.ndarray) -> None:
            table.update(ids, rng.random((len(ids), DIM), np.float32))
            table.flush()

        def has_outlived_the_logs() -> bool:
            train(IDS[-5000:])
            return not any(map(Path.exists, logs))

        train(IDS)
        logs = [log for it in cluster.servers for log in it.data.glob("shard-0/log-*")]
        wait_until(has_outlived_the_logs, "only extents have the rows")
        train(IDS[1:100])
        values = table.read(IDS)[0]
    cluster.kill_all()
    return values


def test_they_stay_down_lose_no_file_serve_no_row_and_a_salvage_brings_every_row_back(tmp_path: Path) -> None:
    def start_and_find_it_lost(times: int) -> None:
        for node in cluster.coordinators + cluster.servers:
            node.start()
        logs = [it.log for it in cluster.servers]
        wait_until(lambda: all(it.read_text().count("is damaged") >= times for it in logs), "both know")
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "the operator is told")

    with Cluster(tmp_path / "cluster", servers=2, shards=1, server_flags=["--max-replay", 1]) as cluster:
        values, victims = train_and_kill(cluster), [0, ROWS // 2]
        for server, row in zip(cluster.servers, map(np.ndarray.tobytes, values[victims]), strict=True):
            extents = [it for it in server.data.glob("shard-0/extent-*") if row in it.read_bytes()]
            assert extents
            for extent in extents:
                extent.write_bytes(extent.read_bytes().replace(row, b"????" + row[4:]))
        before = [shutil.copytree(it.data / "shard-0", tmp_path / it.data.name) for it in cluster.servers]

        # Down, with no row served: neither a damaged one, nor a sound one, nor a new one in its place.
        start_and_find_it_lost(1)
        for id in [*victims, ROWS - 1, ROWS]:
            with pytest.raises(embank.Unavailable), embank.connect(cluster.address, timeout=1) as client:
                client.table("t").read([id])

        # Another restart changes nothing, and neither does the accepted loss.
        cluster.kill_all()
        start_and_find_it_lost(2)
        cluster.run("accept-loss", 0)
        cluster.wait_until_redundant()
        orphans = [it.data / "orphan-0" for it in cluster.servers]
        for orphan, copy in zip(orphans, before, strict=True):
            # A restart removes only extents that no manifest has listed, which no salvage reads either.
            for file in [orphan / "manifest", *orphan.glob("extent-*")]:
                assert file.read_bytes() == (copy / file.name).read_bytes()
            rows = salvaged(orphan, tmp_path / "alone")
            assert len(rows) > ROWS * 0.9 and rows == salvaged(copy, tmp_path / "alone")

        out = tmp_path / "together"
        done = run_embank("salvage", orphans[0], out, "--with", orphans[1])
        assert f"t: {ROWS} rows" in done.stdout, done.stderr
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client:
            for file in map(load_file, out.glob("t/*.safetensors")):
                client.table("t").overwrite(file["ids"], file["weights"])
            client.flush()
            assert (client.table("t").read(IDS)[0] == values).all()
