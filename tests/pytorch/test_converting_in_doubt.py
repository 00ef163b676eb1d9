"""A table that `convert` cannot see at first is neither made anew nor taken for its own."""

import threading
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
import torch
from torch import nn

import embank
from embank.torch import Optimizer, RowsMismatch, convert
from harness import NO_CACHE, Cluster, wait_until
from harness.process import PATIENCE_S
from harness.wire_tap import WireTap

TRAINED, FRESH = 99.0, 7.0
Outcome = tuple[float, bool, bool]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path / "cluster", servers=2, shards=2) as cluster:
        yield cluster


def connect(address: str) -> embank.Client:
    return embank.connect(address, cache=NO_CACHE, timeout=PATIENCE_S)


def train(address: str, first: float | None, if_exists: str = "warn") -> Outcome:
    """Returns the value that it has found, whether `convert` warned, and whether a step raised."""
    ads = nn.Embedding(4, 2, device="meta" if first is None else "cpu")
    nn.init.constant_(ads.weight, first or 0)
    with connect(address) as client, warnings.catch_warnings(record=True) as told:
        warnings.simplefilter("always")
        model = convert(nn.ModuleDict({"ads": ads}), client, optimizer=embank.Sgd(1.0), if_exists=if_exists)
        optimizer, is_refused = Optimizer(model), True
        (rows := ads(torch.tensor([0]))).sum().backward()
        with suppress(RowsMismatch):
            optimizer.step()
            is_refused = False
    return rows[0, 0].item(), any("gets its rows" in str(it.message) for it in told), is_refused


def train_and_end_its_wait(
    cluster: Cluster, end: Callable[[], object], first: float | None, if_exists: str = "warn"
) -> Outcome:
    """Calls `end` once the trainer has asked more often than it would without waiting, or has finished."""
    replies = list[bytes]()
    with WireTap(cluster.address, lambda it: not replies.append(it)) as tap, ThreadPoolExecutor() as pool:
        training = pool.submit(train, tap.address, first, if_exists)
        try:
            wait_until(lambda: len(replies) > 30 or training.done(), "the trainer waits")
        finally:
            end()
        return training.result()


@pytest.mark.parametrize(
    "tables, first, if_exists",
    [(["ads"], FRESH, "keep"), (["ads"], None, "warn"), (["ads", "other"], FRESH, "warn")],
)
def test_it_waits_for_a_restore_and_checks_its_rows(
    cluster: Cluster, tmp_path: Path, tables: list[str], first: float | None, if_exists: str
) -> None:
    train(cluster.address, TRAINED + 1)
    is_staged, may_go = threading.Event(), threading.Event()
    with connect(cluster.address) as operator:
        operator.table("other", 2)
        operator.checkpoint(url := tmp_path / "saved", progress=False)
        for name in tables:
            operator.drop_table(name)

        def passes(_: bytes) -> bool:
            if any(it["loading"] for it in operator.status()["tables"]):
                is_staged.set()
                may_go.wait()
            return True

        with (
            WireTap(cluster.address, passes) as tap,
            connect(tap.address) as slow,
            ThreadPoolExecutor() as pool,
        ):
            restoring = pool.submit(slow.restore, url, tables=tables, progress=False)
            assert is_staged.wait(PATIENCE_S)
            outcome = train_and_end_its_wait(cluster, may_go.set, first, if_exists)
            restoring.result()
    assert outcome == (TRAINED, if_exists == "warn", if_exists == "warn")


def test_an_old_map_hides_no_trained_table(cluster: Cluster) -> None:
    (coordinator,) = cluster.coordinators
    backup = (path := coordinator.data / "cluster-map").read_bytes()
    train(cluster.address, TRAINED + 1)
    cluster.kill_all()
    path.write_bytes(backup)
    coordinator.start()

    def recover() -> None:
        for server in cluster.servers:
            server.start()
        wait_until(lambda: "rewrite-map" in (cluster.status()["trouble"] or ""), "the old map is noticed")
        cluster.run("rewrite-map")

    assert train_and_end_its_wait(cluster, recover, FRESH) == (TRAINED, True, True)
