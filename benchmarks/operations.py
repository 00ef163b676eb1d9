"""Each plain operation on small and large tables, beside the least that its bytes cost this machine."""

import os
import socket
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
from runner import ROOT, Options, print_table, save

import embank
import embank.serving

sys.path.append(str(ROOT / "tests"))
from harness import Cluster


class Shape(NamedTuple):
    rows: int
    dim: int
    batch: int  # Distinct ids in one call.


SHAPES = {"tiny": Shape(300, 3, 7), "wide": Shape(300_000, 520, 5000), "long": Shape(15_000_000, 12, 300_000)}


def operations() -> None:
    """Lookups, updates, imports, checkpoints and serving, on three servers and tables of odd shapes.

    One process makes the calls, with default settings and random 63-bit ids, and checks each answer.
    A floor is what one thread takes to gather the rows, to send them over loopback, or to write them and
    sync, as far as the operation needs each. So an operation on many threads may beat it.
    """
    parser = Options(operations)
    parser.add("--data", None, "where the servers keep their files")
    options, table = parser.parse(SHAPES), {}
    for name in options.names:
        with (
            tempfile.TemporaryDirectory(dir=options.data) as folder,
            Cluster(Path(folder), 3, 12, server_flags=["--checkpoint-root", folder]) as cluster,
            embank.connect(cluster.address) as client,
        ):
            for operation, ms, floor_ms in measure(SHAPES[name], client, Path(folder)):
                save("operations", {"shape": name, "operation": operation, "ms": ms, "floor_ms": floor_ms})
                cell = f"{ms:.4g}/{floor_ms:.3g}"
                table.setdefault(operation, {"Operation": operation})[f"{name}: ms/floor"] = cell
    print_table(list(table.values()))


def measure(shape: Shape, client: embank.Client, folder: Path) -> Iterator[tuple[str, float, float]]:
    random = np.random.default_rng()
    ids, weights = random.integers(1 << 63, size=shape.rows), random.random(shape[:2], np.float32)
    batches = list(random.permutation(shape.rows)[: 20 * shape.batch].reshape(20, -1))
    gradients = np.ones((shape.batch, shape.dim), np.float32)
    gather_ms = each_ms(lambda at: weights.take(at, axis=0), batches)
    send_ms = loopback_ms(gradients)
    sync_ms = each_ms(lambda _: write(folder, gradients), batches)
    write_ms, copy_ms = timed(lambda: write(folder, weights)), timed(weights.copy)

    quiet, rule = {"progress": False}, embank.Sgd(lr=1.0)
    imported = timed(lambda: client.import_table("t", weights, ids=ids, optimizer=rule, **quiet))
    yield "import", imported, 2 * write_ms
    table = client.table("t")

    def lookups_ms(lookup: Callable[[np.ndarray], np.ndarray]) -> float:
        keys, answers = [ids[at] for at in batches], []
        ms = each_ms(lambda it: answers.append(lookup(it)), keys)
        assert all(np.array_equal(it, weights[at]) for it, at in zip(answers, batches, strict=True))
        return ms

    yield "lookup", lookups_ms(table.lookup), gather_ms + send_ms
    saves, versions = str(folder / "saves"), str(folder / "versions")
    yield "checkpoint", timed(lambda: client.checkpoint(saves, **quiet)), write_ms

    def update(keys: np.ndarray) -> None:
        table.update(keys, gradients[: len(keys)])
        table.flush()

    yield "update", each_ms(update, [ids[at] for at in batches]), gather_ms + 2 * send_ms + sync_ms
    weights[np.concatenate(batches)] -= 1
    client.checkpoint(saves, **quiet)
    update(ids[:1])
    weights[0] -= 1
    one_row_ms = timed(lambda: write(folder, weights[0]))
    yield "checkpoint-1", timed(lambda: client.checkpoint(saves, **quiet)), one_row_ms
    yield "export", timed(lambda: client.export("t", str(folder / "export"), **quiet)), write_ms
    yield "publish", timed(lambda: embank.serving.publish(versions, [table], {}, dtype="f32")), write_ms
    began = time.perf_counter()
    reader = embank.serving.Reader(versions)
    yield "load", 1e3 * (time.perf_counter() - began), copy_ms
    yield "serve", lookups_ms(lambda keys: reader.lookup(keys, table="t")), gather_ms
    yield "restore", timed(lambda: client.restore(saves, overwrite=True, **quiet)), 2 * write_ms
    table.reopen()
    lookups_ms(table.lookup)


def timed(call: Callable[[], object]) -> float:
    began = time.perf_counter()
    call()
    return 1e3 * (time.perf_counter() - began)


def each_ms(call: Callable[[np.ndarray], object], inputs: list[np.ndarray]) -> float:
    return statistics.median(timed(lambda it=it: call(it)) for it in inputs)


def write(folder: Path, values: np.ndarray) -> None:
    with tempfile.TemporaryFile(dir=folder) as file:
        file.write(values.data)
        file.flush()
        os.fdatasync(file.fileno())


def loopback_ms(values: np.ndarray, times: int = 20) -> float:
    """One byte asks, and `values` answers."""

    def answer() -> None:
        with listener.accept()[0] as far:
            while far.recv(1):
                far.sendall(values.data)

    def ask(room: np.ndarray) -> None:
        near.send(b"?")
        near.recv_into(room.data, flags=socket.MSG_WAITALL)

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as pool:
        pool.submit(answer)
        with socket.create_connection(listener.getsockname()) as near:
            return each_ms(ask, [values.copy()] * times)
