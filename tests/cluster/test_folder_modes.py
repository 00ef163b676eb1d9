"""No token guards a file, so a node keeps other users out of its folder."""

import os
import stat
from collections.abc import Iterator
from pathlib import Path

import pytest

import embank
from harness import Cluster


@pytest.fixture(autouse=True)
def usual_umask() -> Iterator[None]:
    before = os.umask(0o022)
    yield
    os.umask(before)


def mode(path: Path) -> int:
    return stat.S_IMODE(path.stat().st_mode)


def test_a_new_data_folder_is_its_users_alone_and_an_old_one_is_closed_to_others(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=1)
    (coordinator,), (new, shared) = cluster.coordinators, cluster.servers
    shared.data.mkdir()
    shared.data.chmod(0o775)
    with cluster, embank.local(tmp_path / "deep/local"):
        assert [mode(it) for it in (coordinator.data, new.data, tmp_path / "deep/local")] == [0o700] * 3
        assert (mode(shared.data), mode(shared.data / "shard-0")) == (0o770, 0o750)
        assert mode(tmp_path / "deep") == 0o755


@pytest.mark.parametrize("umask", [0o022, 0o007, 0o077], ids=oct)
def test_checkpoints_and_exports_follow_the_umask(tmp_path: Path, umask: int) -> None:
    """Other users restore and serve them, so it is for whoever writes them to say who may."""
    with embank.local(shards=2) as client:
        client.table("ads", dim=1).update([1, 2, 3], [[1.0]] * 3)
        os.umask(umask)
        client.checkpoint(tmp_path / "saved")
        client.export("ads", tmp_path / "exported")
    written = list(tmp_path.rglob("*"))
    assert len(written) > 4
    assert all(mode(it) == (0o777 if it.is_dir() else 0o666) & ~umask for it in written)
