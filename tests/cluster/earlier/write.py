"""Writes a fixture for test_earlier_format.py. Run it with the Python of the release that is to be pinned:

    path/to/release/.venv/bin/python tests/cluster/earlier/write.py tests/cluster/earlier/COMMIT.tar.xz

The archive has what that release stored, and in `expected.npz` what it made of those files itself:

    cluster/      Two servers that were killed. Their extents have the first rows, and their logs have rounds,
                  expiry, eviction, deletions, overwrites and a state dict's load. From format 7 on, they also
                  have compact rounds of several widths, with enough rows for a basis.
    checkpoints/  A full checkpoint, and one that builds on it.
    exports/      For each type of weights a full export, and a delta that also removes rows.

From format 8 on, the cluster has an `int16` table and rows on disk, and its logs have a roll-back. Also:

    saves/        Three saves of a PyTorch job: one that waited, one in the background and one without rows.
    versions/     Two versions of that job's model. The second also removes rows.

From format 10 on, the logs also have a job in windows, and one with leases that is old enough to be measured.
"""

import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np

import embank
import embank.serving

IDS = np.arange(40)
DIM = 4
DTYPES = "f32", "f16", "int8"
COUNTS = "rows", "candidates", "updates", "rows_admitted", "rows_expired", "rows_evicted", "rows_deleted"
TABLES = {
    "sgd": {"optimizer": embank.Sgd(0.1, weight_decay=0.01)},
    "adagrad": {"optimizer": embank.Adagrad(0.1)},
    "rowwise": {"optimizer": embank.RowwiseAdagrad(0.1)},
    "adam": {"optimizer": embank.Adam(0.1)},
    "ftrl": {"optimizer": embank.Ftrl(0.1)},
    "admitting": {"retention": embank.Retention(min_count=6)},
    "expiring": {"retention": embank.Retention(ttl=86400)},
    "evicting": {},
}
WIDTHS = {"wide": 64, "wide-too": 64, "odd": 19}
NAMES = *TABLES, "loaded"
COLD_ROWS, COLD_DIM, LITTLE_MEMORY = 4000, 1024, ["--memory", "14MB"]
HAS_FORMAT_8, HAS_FORMAT_10 = hasattr(embank, "saves"), hasattr(embank.Staleness(), "stride")

Arrays = dict[str, np.ndarray]


def observe_tables(client: embank.Client) -> Arrays:
    """The rows and counts of all tables. The rows after one more step show their optimizers' state too."""
    seen = {}
    for table in (client.table(it.name) for it in client.tables()):
        if table.name == "cold":
            parts = np.array_split(np.arange(COLD_ROWS), 40)
            seen["cold.sums"] = np.concatenate([table.read(it)[0].sum(1) for it in parts])
        counts = table.stats(shards=True).shards
        seen[f"{table.name}.counts"] = np.array([getattr(counts, it) for it in COUNTS])
        seen[f"{table.name}.values"], seen[f"{table.name}.versions"] = table.read(IDS)
        table.update(IDS, np.ones((len(IDS), table.dim), np.float32))
        table.flush()
        seen[f"{table.name}.stepped"] = table.read(IDS)[0]
    return seen


def observe_export(folder: Path) -> Arrays:
    reader = embank.serving.Reader(folder)
    return {"values": reader.lookup(IDS), "stored": reader.contains(IDS)}


def observe_versions(folder: Path) -> Arrays:
    reader = embank.serving.Reader(folder)
    return {"values": reader.lookup(IDS), "stored": reader.contains(IDS), **reader.dense()}


def observe_saves(client: embank.Client, folder: Path) -> Arrays:
    """The model's outputs after each save is resumed, and after one more step."""
    seen, state = {}, new_job(client)
    for number, save in enumerate(embank.saves(folder)):
        # A roll-back removes the saves that have no rows.
        copy = embank.saves(shutil.copytree(folder, f"{folder}-{number}"))[number]
        values = embank.torch.resume(copy, state, tables="roll back" if save.checkpoint else "skip ahead")
        assert values == save.values
        seen[f"step-{save.values['step']}"] = np.stack([take_step(state), take_step(state)])
    return seen


def new_job(client: embank.Client) -> dict[str, Any]:
    import torch

    table = client.table("narrow", DIM, optimizer=embank.Adagrad(0.1), storage="int16")
    model = torch.nn.Sequential(embank.torch.Embedding(table), torch.nn.Linear(DIM, 1))
    dense = torch.optim.SGD(model.parameters(), 0.01, momentum=0.9)
    return {"model": model, "optimizer": embank.torch.Optimizer(model, dense=dense)}


def take_step(state: dict[str, Any], ids: np.ndarray = IDS) -> np.ndarray:
    import torch

    state["optimizer"].zero_grad()
    ((outputs := state["model"](torch.from_numpy(ids))) - 1).square().mean().backward()
    state["optimizer"].step()
    state["optimizer"].drain()
    return np.array(outputs.tolist())


def connect(address: str) -> embank.Client:
    return embank.connect(address, cache=embank.CacheConfig(bytes=0, wire="f32"))


@contextmanager
def cluster_until_killed(folder: Path, *flags: str) -> Iterator[embank.Client]:
    command = [sys.executable, "-m", "embank", "up", "--data", folder, "--servers", "2", "--shards", "2"]
    with subprocess.Popen([*command, *flags], stdout=subprocess.PIPE, text=True) as up:
        try:
            with connect(next(it for it in up.stdout if it.startswith("ready")).split()[1]) as client:
                yield client
        finally:
            lists = Path(f"/proc/{up.pid}/task").glob("*/children")
            pids = [up.pid, *(int(pid) for it in lists for pid in it.read_text().split())]
            for how in signal.SIGSTOP, signal.SIGKILL:  # So that none sees another die.
                for pid in pids:
                    os.kill(pid, how)


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def train(address: str, job_name: str, hosts: int, *, wire: str = "f32", synchronous: bool = True) -> None:
    def run(host: int) -> None:
        random = np.random.default_rng([host, *job_name.encode()])
        with embank.connect(address, cache=embank.CacheConfig(wire=wire)) as client:
            tables = [client.table(name) for name in TABLES]
            with client.job(job_name, tables, host=host, hosts=hosts, synchronous=synchronous) as job:
                for step in range(3):
                    for table in tables:
                        ids = random.choice(IDS, 8)
                        table.update(ids, table.lookup(ids) + random.integers(1, 4), lr=0.1 / (1 + step))
                    job.step()
                job.drain()

    with ThreadPoolExecutor(hosts) as pool:
        list(pool.map(run, range(hosts)))


def train_wide_tables(address: str, hosts: int) -> None:
    def run(host: int) -> None:
        random, ids = np.random.default_rng([host, hosts]), np.arange(140)
        with embank.connect(address, cache=embank.CacheConfig(wire="compact")) as client:
            tables = [client.table(name, dim) for name, dim in WIDTHS.items()]
            with client.job(f"wide-{hosts}", tables, host=host, hosts=hosts) as job:
                for _ in range(3):
                    for table in tables:
                        gradients = random.normal(size=(len(ids), 1)) * np.cos(np.arange(table.dim))
                        table.update(ids, (gradients + table.lookup(ids)).astype(np.float32))
                    job.step()
                job.drain()

    with ThreadPoolExecutor(hosts) as pool:
        list(pool.map(run, range(hosts)))


def train_in_windows(address: str, name: str, stride: int = 4) -> None:
    barrier, given = threading.Barrier(2, timeout=180), [np.zeros(0)] * 2

    def run(host: int) -> None:
        def all_reduce(floats: np.ndarray) -> None:
            given[host] = floats.copy()
            barrier.wait()
            floats[:] = sum(given)
            barrier.wait()

        batches = (np.random.default_rng(host).random((220, 32)) ** 6 * len(IDS)).astype(np.int64)
        with embank.connect(address) as client:
            staleness = embank.Staleness(stride=stride)
            table = client.table(name, DIM, optimizer=embank.RowwiseAdagrad(0.05), staleness=staleness)
            with client.job(name, [table], host=host, hosts=2, all_reduce=all_reduce, skip_ramp=True) as job:
                for step, ids in enumerate(batches[:200]):
                    for ahead in range(8 if step else 1, 9):
                        table.prefetch(batches[step + ahead], ahead)
                    job.step([(table, ids, table.lookup(ids) - np.float32(step % 3))])
                job.drain()
                assert (job.stats().steps_in_windows > 100) == (stride > 0), job.stats()

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(run, range(2)))


def push_rows_into_extents(client: embank.Client, folder: Path) -> None:
    """A replica saves its rows once its log is long. These zeros take no room in the archive."""
    filler = client.table("filler", dim=1024, optimizer=embank.Sgd(1.0), init=embank.Zeros())

    def push() -> bool:
        filler.update(np.arange(256), np.zeros((256, 1024), np.float32))
        filler.flush()
        return not any(folder.glob("server-*/shard-*/log-000000000000"))

    wait_until(push)
    client.drop_table("filler")


def remove_rows(client: embank.Client) -> None:
    """Afterwards no more rows go, so that the test can take its time."""
    expiring = client.table("expiring", retention=embank.Retention(ttl=2))

    def keep_ten() -> bool:
        expiring.update(IDS[:10], np.ones((10, DIM), np.float32))
        time.sleep(0.3)
        return expiring.stats(shards=True).shards.rows == 10

    wait_until(keep_ten)
    client.table("expiring", retention=embank.Retention(ttl=86400))
    evicting = client.table("evicting", retention=embank.Retention(max_rows=20))
    wait_until(lambda: evicting.stats(shards=True).shards.rows <= 20)
    client.table("evicting", retention=embank.Retention(max_rows=1000))
    for table in map(client.table, TABLES):
        table.delete(IDS[:3])
        table.overwrite(IDS[2:5], np.full((3, DIM), 0.5, np.float32))


def load_a_state_dict(address: str) -> None:
    import torch

    import embank.torch

    model = torch.nn.ModuleDict({"loaded": torch.nn.Embedding(len(IDS), DIM)})
    saved = {"loaded.weight": torch.randn(len(IDS), DIM)}
    with embank.connect(address) as client:
        optimizer = embank.torch.Optimizer(embank.torch.convert(model, client, optimizer=embank.Adagrad(0.1)))
        for step in range(4):
            if step == 2:
                model.load_state_dict(saved)
            optimizer.zero_grad()
            model["loaded"](torch.arange(step, 20)).sum().backward()
            optimizer.step()


def fill_beyond_memory(client: embank.Client) -> None:
    rows = np.zeros((COLD_ROWS, COLD_DIM), np.float32)
    rows[:, 0] = np.arange(COLD_ROWS)
    client.import_table("cold", rows, optimizer=embank.Sgd(1.0))
    wait_until(lambda: all(it["usage"]["rows_on_disk"] for it in client.status()["servers"]))


def save_roll_back_and_publish(state: dict[str, Any], out: Path, scratch: Path) -> None:
    embank.torch.save(out / "saves", state | {"step": 1})
    embank.torch.publish(out / "versions", state["model"])
    take_step(state, IDS[10:35])
    embank.torch.save(out / "saves", state | {"step": 2}, wait=False, keep=2).result()
    embank.torch.save(out / "saves", state | {"step": 3}, tables=False)
    take_step(state, IDS[20:])
    embank.torch.resume(shutil.copytree(out / "saves", scratch / "rolled-back"), state, tables="roll back")
    take_step(state, IDS[15:25])
    state["model"][0].table.delete(IDS[:3])
    embank.torch.publish(out / "versions", state["model"])


def use_everything(client: embank.Client, out: Path, scratch: Path) -> None:
    """The servers' folders must be in `out / "cluster"`."""

    def save(*, is_delta: bool) -> None:
        client.checkpoint(out / "checkpoints")
        for dtype in DTYPES:
            folder = out / "exports" / dtype
            client.export("adam", folder, dtype=dtype, since=folder if is_delta else None)

    for name, settings in TABLES.items():
        client.table(name, DIM, **settings)
    train(client.address, "first", hosts=2)
    if HAS_FORMAT_8:
        take_step(state := new_job(client), IDS[:30])
    push_rows_into_extents(client, out / "cluster")
    save(is_delta=False)
    for wire in "f32", "int8", "compact":
        train(client.address, f"solo-{wire}", hosts=1, wire=wire)
    train(client.address, "free", hosts=2, synchronous=False)
    remove_rows(client)
    load_a_state_dict(client.address)
    train(client.address, "last", hosts=2, wire="compact")
    if HAS_FORMAT_8:
        save_roll_back_and_publish(state, out, scratch)
    save(is_delta=True)
    if HAS_FORMAT_8:
        fill_beyond_memory(client)
    for hosts in 1, 2:
        train_wide_tables(client.address, hosts)
    if HAS_FORMAT_10:
        train_in_windows(client.address, "windows")
        train_in_windows(client.address, "leases", stride=0)


def write(out: Path, scratch: Path) -> None:
    with cluster_until_killed(out / "cluster", *LITTLE_MEMORY * HAS_FORMAT_8) as client:
        use_everything(client, out, scratch)
        served = {name: client.table(name).read(IDS)[0] for name in NAMES}

    expected = {dtype: observe_export(out / "exports" / dtype) for dtype in DTYPES}
    with cluster_until_killed(shutil.copytree(out / "cluster", scratch / "restarted")) as client:
        expected["cluster"] = observe_tables(client)
    with cluster_until_killed(scratch / "restored") as client:
        client.restore(shutil.copytree(out / "checkpoints", scratch / "checkpoints"))
        expected["checkpoints"] = observe_tables(client)
    if HAS_FORMAT_8:
        expected["versions"] = observe_versions(out / "versions")
        with cluster_until_killed(scratch / "resumed") as client:
            expected["saves"] = observe_saves(client, shutil.copytree(out / "saves", scratch / "saves"))
    for seen in expected["cluster"], expected["checkpoints"]:
        assert all((seen[f"{name}.values"] == served[name]).all() for name in NAMES)
    np.savez(out / "expected", **{f"{of}/{key}": it[key] for of, it in expected.items() for key in it})
    shutil.rmtree(out / "cluster/logs")
    for spare in sorted(out.glob("cluster/*/*/spare-*.draft"))[1:]:  # Used-up logs, of 32 MB each.
        spare.unlink()


def without_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        write(Path(folder, "out"), Path(folder))
        with tarfile.open(sys.argv[1], "w:xz", preset=9) as archive:
            archive.add(Path(folder, "out"), ".", filter=without_owner)
