"""Data folders, checkpoints and exports that earlier releases wrote give the bits that they gave then.

Commit 5dff9c7 wrote format 4, ab2880d4 format 5, e2620a9d format 6, a2aadd4d format 7, 9d726184 format 8,
6778d184 format 9, fa3f4db3 format 10 and 30054382 format 11. `earlier/write.py` made their archives, and says
what those hold.

`format-4.zip` was copied from a running `embank.local` of commit 5dff9c7, with the rows that it served. It
has a table for each optimizer and one with a retention. Solo jobs on each wire, a synchronous job and a
free-running one trained them at a falling rate, and some rows were deleted or overwritten. All of that is
still in the logs.
"""

import re
import tarfile
import zipfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
from earlier.write import (
    COLD_ROWS,
    COUNTS,
    DTYPES,
    IDS,
    LITTLE_MEMORY,
    NAMES,
    Arrays,
    connect,
    observe_export,
    observe_saves,
    observe_tables,
    observe_versions,
)

import embank
from harness import Node, free_port, run_embank, wait_until

EARLIER = Path(__file__).with_name("earlier")
WITH_SAVES = ["9d726184", "6778d184", "fa3f4db3", "30054382"]


@pytest.fixture(params=["5dff9c7", "ab2880d4", "e2620a9d", "a2aadd4d", *WITH_SAVES])
def stored(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    with tarfile.open(EARLIER / f"{request.param}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path


@pytest.fixture(scope="module")
def newest_format(tmp_path_factory: pytest.TempPathFactory) -> int:
    with embank.local(folder := tmp_path_factory.mktemp("new"), shards=1):
        return format_of(folder)


def format_of(cluster: Path) -> int:
    return int(re.findall(r'"format":(\d+)', (cluster / "server-0/identity").read_text())[0])


@contextmanager
def started(folder: Path, *more: str) -> Iterator[embank.Client]:
    flags = "--data", folder, "--listen", f"127.0.0.1:{free_port()}", "--servers", 2, "--shards", 2
    with Node(folder, ["up", *flags, *more]) as up, connect(up.address) as client:
        yield client


def expected(stored: Path, part: str) -> Arrays:
    with np.load(stored / "expected.npz") as arrays:
        return {key.removeprefix(f"{part}/"): it for key, it in arrays.items() if key.startswith(f"{part}/")}


def bits(arrays: Arrays) -> dict[str, bytes]:
    return {key: it.tobytes() for key, it in arrays.items()}


def assert_has_taken_the_step(client: embank.Client, wanted: Arrays) -> None:
    for name in NAMES:
        assert client.table(name).read(IDS)[0].tobytes() == wanted[f"{name}.stepped"].tobytes(), name


def test_an_upgraded_cluster_takes_on_third_holders(stored: Path) -> None:
    flags = "--data", stored / "cluster", "--listen", f"127.0.0.1:{free_port()}", "--servers", 3
    with Node(stored / "cluster", ["up", *flags]) as up, connect(up.address) as client:
        assert "losses tolerated: 1;" in run_embank("status", up.address).stdout
        changed = run_embank("tolerate", up.address, 2, "--full-copies", 3)
        assert "tolerates the loss of any two machines" in changed.stdout, changed.stderr
        assert bits(observe_tables(client)) == bits(expected(stored, "cluster"))


def test_a_killed_folder_opens_whole_and_adds_to_its_checkpoints_and_exports(
    stored: Path, newest_format: int
) -> None:
    wanted = expected(stored, "cluster")
    totals = dict(zip(COUNTS, sum(wanted[f"{name}.counts"] for name in NAMES), strict=True))
    assert all(totals.values()), "the folder has seen every kind of admission and removal"
    with started(stored / "cluster") as client:
        assert bits(observe_tables(client)) == bits(wanted)
    assert format_of(stored / "cluster") == newest_format

    with started(stored / "cluster") as client:
        assert_has_taken_the_step(client, wanted)
        client.export("adam", stored / "exports/f32", since=stored / "exports/f32")
        assert (observe_export(stored / "exports/f32")["values"] == wanted["adam.stepped"]).all()
        client.checkpoint(stored / "checkpoints")
        client.restore(stored / "checkpoints", overwrite=True)
        assert_has_taken_the_step(client, wanted)


def test_checkpoints_restore_whole(stored: Path) -> None:
    assert [embank.verify_checkpoint(stored / "checkpoints", it).id for it in (1, 2)] == [1, 2]
    with started(stored / "new") as client:
        moments = client.restore(stored / "checkpoints").moments
        assert client.moments(list(moments)) == list(moments.values())
        assert embank.list_checkpoints(stored / "checkpoints")[0].moments["adam"] != moments["adam"]
        assert bits(observe_tables(client)) == bits(expected(stored, "checkpoints"))


def test_exports_serve_and_import_whole(stored: Path) -> None:
    with embank.local() as client:
        for dtype in DTYPES:
            folder = stored / "exports" / dtype
            assert bits(observe_export(folder)) == bits(expected(stored, dtype))
            (folder / "delta-000001.json").unlink()
            client.import_table(dtype, folder)
            assert (client.table(dtype).read(IDS)[0] == observe_export(folder)["values"]).all()


@pytest.mark.parametrize("stored", WITH_SAVES, indirect=True)
def test_so_do_rows_on_disk_versions_and_saves(stored: Path) -> None:
    has_heir = format_of(stored / "cluster") == 8  # Later releases roll a table back by loading a copy.
    with started(stored / "cluster", *LITTLE_MEMORY) as client:
        seen = observe_tables(client)
        assert bits(seen) == bits(expected(stored, "cluster"))
        assert seen["cold.sums"].tolist() == list(range(COLD_ROWS))
        assert client.table("narrow").storage == "int16"
        assert any(it["inherits"] for it in client.status()["tables"]) == has_heir
        wait_until(lambda: client.status()["servers"][0]["usage"]["rows_on_disk"], "rows are on disk")
        assert bits(observe_versions(stored / "versions")) == bits(expected(stored, "versions"))
        seen, wanted = observe_saves(client, stored / "saves"), expected(stored, "saves")
    assert list(seen) == list(wanted) == ["step-1", "step-2", "step-3"]
    for key in wanted:  # The dense layer's last bits may differ between processors.
        np.testing.assert_allclose(seen[key], wanted[key], atol=1e-4)


def test_a_folder_of_format_4_has_its_rows_and_trains_on(tmp_path: Path, newest_format: int) -> None:
    zipfile.ZipFile(EARLIER / "format-4.zip").extractall(tmp_path)
    (tmp_path / "cluster/address").touch()
    rows = np.load(tmp_path / "rows.npz")
    names = {key.partition(".")[0] for key in rows}
    assert len(names) == 6
    trained = {}
    with embank.local(tmp_path / "cluster", shards=2) as client:
        for name in names:
            table = client.table(name)
            values, versions = table.read(IDS)
            assert values.tobytes() == rows[f"{name}.values"].tobytes(), name
            assert (versions == rows[f"{name}.versions"]).all(), name
            table.update(IDS, np.ones((len(IDS), 4), np.float32))
            table.flush()
            trained[name] = table.read(IDS)[0]
            assert (trained[name] != values).any()

    assert format_of(tmp_path / "cluster") == newest_format, "the old release refuses it"
    with embank.local(tmp_path / "cluster", shards=2) as client:
        assert all((client.table(name).read(IDS)[0] == trained[name]).all() for name in names)
