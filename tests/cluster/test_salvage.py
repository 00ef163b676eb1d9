"""`embank salvage`, on the files that servers have left."""

import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

import embank
from harness import NO_CACHE, Cluster, run_embank, wait_until
from harness.process import PATIENCE_S

ROWS, DIM = 40_000, 256
IDS = np.arange(ROWS)
OPTIMIZER = embank.RowwiseAdagrad(lr=0.1)


def unflushed_gradients() -> np.ndarray:
    return np.random.default_rng(1).random((ROWS, DIM), np.float32)


@pytest.fixture(scope="module")
def left(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, np.ndarray]:
    """A killed server's folder, with rows in extents and later updates in the logs, and the rows' values."""
    # With so long a log, only the planned stop flushes it. So the kill never meets a flush that is half done.
    flags = ["--log-share", 10, "--handover-timeout", 100]
    cluster = Cluster(tmp_path_factory.mktemp("left"), servers=1, shards=2, server_flags=flags)
    [server], rng = cluster.servers, np.random.default_rng(0)
    with cluster, embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client:
        table = client.table("t", dim=DIM, optimizer=OPTIMIZER)
        for _ in range(8):
            table.update(IDS, rng.random((ROWS, DIM), np.float32))
            table.flush()
        assert server.stop() == 0 and not list(server.data.glob("shard-*/log-000000000000"))
        server.start()
        table.update(IDS, unflushed_gradients())
        table.flush()
        table.update(IDS[:100], np.ones((100, DIM), np.float32))
        table.flush()
        values = table.read(IDS)[0]
        client.close()
        server.kill()
    return server.data, values


def salvage(folder: Path, out: Path) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "embank", "salvage", folder, out]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)


@pytest.mark.parametrize("harm", ["none", "block", "extent", "log"])
def test_every_row_that_damage_has_spared_comes_out_exactly(left, tmp_path: Path, harm: str) -> None:
    data, values = left
    is_exact, said = np.zeros(ROWS, bool), ""
    for shard in "01":
        folder = shutil.copytree(data / f"shard-{shard}", tmp_path / f"orphan-{shard}")
        victim = min(folder.glob("log-*" if harm == "log" else "extent-*"))
        at = 5_000_000
        if shard == "1" and harm == "log":  # A record from before the flush would not be missed.
            logs = {it: it.read_bytes() for it in folder.glob("log-*")}
            rows = map(np.ndarray.tobytes, unflushed_gradients())
            victim, at = next((it, logs[it].find(row)) for row in rows for it in logs if row in logs[it])
        if shard == "1" and harm == "extent":
            victim.unlink()
        elif shard == "1" and harm != "none":
            content = bytearray(victim.read_bytes())
            content[at] ^= 1
            victim.write_bytes(content)
        done = salvage(folder, tmp_path / shard)
        assert done.returncode == 0, done.stderr
        said += done.stdout
        for file in map(load_file, (tmp_path / shard / "t").glob("*.safetensors")):
            is_exact[file["ids"]] = (file["weights"] == values[file["ids"]]).all(axis=1)
    assert (victim.name in said) == ("may be missing" in said) == (harm != "none"), said
    most_lost = {"none": 0, "block": 1100, "extent": 17_000, "log": 0.51 * ROWS}[harm]
    assert (harm != "none") <= (~is_exact).sum() <= most_lost
    if harm == "log":
        assert sum(int(line.split()[1]) for line in said.splitlines() if line.startswith("t: ")) == ROWS


def test_the_rows_can_be_imported_with_their_state(left, tmp_path: Path) -> None:
    data, values = left
    assert salvage(shutil.copytree(data / "shard-1", tmp_path / "copy"), tmp_path / "out").returncode == 0
    [file] = map(load_file, (tmp_path / "out" / "t").glob("*.safetensors"))
    [state] = (array for name, array in file.items() if name.startswith("state."))
    assert (state > 0).all()
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as client:
        cluster.run("import", "rescued", tmp_path / "out" / "t")  # The index has the table's settings.
        assert client.table("rescued").optimizer == OPTIMIZER
        assert (client.table("rescued").read(file["ids"])[0] == values[file["ids"]]).all()
    assert "name an empty folder" in salvage(tmp_path / "copy", tmp_path / "out").stderr


def test_other_folders_are_refused_and_left_alone(left, tmp_path: Path) -> None:
    refusals = {left[0] / "shard-0": "may be using it", tmp_path: "no log", tmp_path / "none": "No such file"}
    for folder, why in refusals.items():
        done = salvage(folder, tmp_path / "out")
        assert done.returncode == 1 and why in done.stderr
    assert not list(tmp_path.iterdir())


def test_a_copy_that_came_by_a_move_is_salvaged(tmp_path: Path) -> None:
    def train() -> None:
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client:
            table = client.table("t", 4, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
            table.update(IDS[:1000], -np.ones((1000, 4), np.float32))

    with Cluster(tmp_path / "cluster", servers=2, shards=3) as cluster:
        train()
        for node in cluster.coordinators + cluster.servers:  # That writes the rows out.
            node.process.terminate()
        for node in cluster.coordinators + cluster.servers:
            node.wait()
        cluster.start_all()
        server = cluster.new_server().start()
        wait_until(lambda: any(server in cluster.holders(it) for it in range(3)), "it has a copy")
        shard = next(it for it in range(3) if server in cluster.holders(it))
        cluster.wait_until_redundant()
        train()
    done = salvage(shutil.copytree(server.data / f"shard-{shard}", tmp_path / "copy"), tmp_path / "out")
    assert done.returncode == 0, done.stderr
    [rows] = map(load_file, (tmp_path / "out" / "t").glob("*.safetensors"))
    assert len(rows["ids"]) > 250 and (rows["weights"] == 2).all()


def test_two_damaged_copies_together_give_every_row_its_latest_value(tmp_path: Path) -> None:
    def train(ids: np.ndarray) -> None:
        table.update(ids, rng.random((len(ids), DIM), np.float32))
        table.flush()

    def has_outlived(logs: list[Path]) -> bool:
        train(IDS[-5000:])
        return not any(it.exists() for it in logs)

    rng, victims = np.random.default_rng(0), IDS[[0, ROWS // 2]]
    with Cluster(tmp_path / "cluster", servers=2, shards=1, server_flags=["--max-replay", 1]) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client:
            table = client.table("t", dim=DIM, optimizer=OPTIMIZER)
            train(IDS)
            logs = [log for it in cluster.servers for log in it.data.glob("shard-0/log-*")]
            wait_until(lambda: has_outlived(logs), "only extents have the rows")
            train(victims + 1)  # Only the log has this, and only one copy what it starts from.
            table.delete(victims + 2)
            values = table.read(IDS)[0]
        cluster.kill_all()
        for server, row in zip(cluster.servers, map(np.ndarray.tobytes, values[victims]), strict=True):
            extents = [it for it in server.data.glob("shard-0/extent-*") if row in it.read_bytes()]
            assert extents
            for extent in extents:
                extent.write_bytes(extent.read_bytes().replace(row, b"????" + row[4:]))
        for node in cluster.coordinators + cluster.servers:
            node.start()
        wait_until(lambda: all("is damaged" in it.log.read_text() for it in cluster.servers), "both know")
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "the operator is told")
        cluster.run("accept-loss", 0)
        cluster.wait_until_redundant()

        first, second = (it.data / "orphan-0" for it in cluster.servers)
        done = run_embank("salvage", first, tmp_path / "out", "--with", second)
        assert f"t: {ROWS - 2} rows" in done.stdout, done.stderr
        assert f"in {first}, " in done.stdout and f"in {second}, " in done.stdout
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client:
            for file in map(load_file, (tmp_path / "out" / "t").glob("*.safetensors")):
                client.table("t").overwrite(file["ids"], file["weights"])
            client.table("t").flush()
            assert (client.table("t").read(IDS)[0] == values).all()


def test_copies_of_different_shards_are_not_merged(left, tmp_path: Path) -> None:
    first, second = (shutil.copytree(left[0] / f"shard-{it}", tmp_path / it) for it in "01")
    done = run_embank("salvage", first, tmp_path / "out", "--with", second)
    assert done.returncode == 1 and "cannot salvage" in done.stderr and not (tmp_path / "out").exists()
