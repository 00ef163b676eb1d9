"""Synchronous jobs give the bits that they gave before, on every wire.

The `f32` and `int8` digests in pinned_digests.json must not change. Those of several hosts are the ones of
the release ab2880d4, in which a job of one host did not yet repeat, apart from `adagrad`, which decays.
Those of `compact` depend on which rows share a block, so a new layout of blocks may change them. To write
them again, run pinned.py.
"""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from pinned import CASES, SERVERS, SHARDS, Case, digests

from harness import Cluster

PINNED = json.loads(Path(__file__).with_name("pinned_digests.json").read_text())


@pytest.fixture(scope="module")
def address(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with Cluster(tmp_path_factory.mktemp("pinned"), servers=SERVERS, shards=SHARDS) as cluster:
        yield cluster.address


@pytest.mark.parametrize("case", CASES, ids=str)
def test_a_job_on_many_unlike_tables_gives_its_pinned_bits(address: str, case: Case) -> None:
    assert digests(address, case) == PINNED[str(case)]


@pytest.mark.parametrize("wire", ["f32", "int8"])
@pytest.mark.parametrize(("servers", "shards"), [(1, 1), (2, 17)])
def test_those_bits_do_not_depend_on_the_cluster(
    tmp_path: Path, wire: str, servers: int, shards: int
) -> None:
    case = Case(wire, "2+3+1", 2)
    with Cluster(tmp_path, servers=servers, shards=shards) as cluster:
        assert digests(cluster.address, case) == PINNED[str(case)]
