"""`embank.local(path)` opens whatever an earlier cluster has left there, or says why not."""

import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Node, run_embank, wait_until
from harness.process import PATIENCE_S
from known_issues import begin, ends_within, in_own_process

IDS = np.arange(1000)


def add_one(address: str) -> None:
    with embank.connect(address, cache=NO_CACHE) as client:
        table = client.table("counts", dim=1, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        table.update(IDS, -np.ones((len(IDS), 1), np.float32))


@pytest.mark.parametrize("loses_map", [False, True])
def test_a_folder_keeps_its_number_of_shards(tmp_path: Path, loses_map: bool) -> None:
    with embank.local(tmp_path, shards=8) as client:
        add_one(client.address)
    for given in {}, {"shards": 2}:
        if loses_map:
            shutil.rmtree(tmp_path / "coordinator")
        with embank.local(tmp_path, **given) as client:
            assert (client.table("counts").read(IDS)[0] == 1).all()
            assert len(client.status()["shards"]) == 8


def make_damaged(folder: Path) -> None:
    with embank.local(folder) as client:
        for _ in range(5):
            add_one(client.address)
    (log,) = (folder / "server-0/shard-0").glob("log-*")
    damaged = bytearray(log.read_bytes())
    damaged[len(damaged) // 3] ^= 1
    log.write_bytes(damaged)


@in_own_process()
def test_local_returns_or_raises_soon_on_a_damaged_folder(tmp_path: Path) -> None:
    make_damaged(tmp_path / "tables")
    assert ends_within(8, begin(lambda: embank.local(tmp_path / "tables", timeout=2))), "it hangs"


def test_a_damaged_shard_is_named_and_its_loss_can_be_accepted(tmp_path: Path) -> None:
    make_damaged(tmp_path)
    with pytest.warns(RuntimeWarning, match=r"shards \[0\]"):
        client = embank.local(tmp_path, timeout=PATIENCE_S)
    with client:
        with pytest.raises(embank.Unavailable), embank.connect(client.address, timeout=1) as hasty:
            hasty.table("counts").read(IDS)
        wait_until(lambda: run_embank("accept-loss", client.address, 0).returncode == 0, "it is accepted")
        with embank.connect(client.address, timeout=PATIENCE_S) as later:
            assert (later.table("counts").read(IDS)[0] == 5).mean() > 0.7


def test_a_folder_that_has_lost_its_identity_does_not_hang(tmp_path: Path) -> None:
    with embank.local(tmp_path) as client:
        add_one(client.address)
    (tmp_path / "server-0/identity").unlink()
    with pytest.warns(RuntimeWarning, match="cannot serve"):
        embank.local(tmp_path, timeout=PATIENCE_S).close()


def test_nor_does_one_whose_cluster_has_grown_by_a_server_that_is_away(tmp_path: Path) -> None:
    with embank.local(tmp_path / "own", shards=2) as client:
        add_one(client.address)
        more = Node(
            tmp_path / "more", ["server", "--data", tmp_path / "more", "--coordinator", client.address]
        )
        more.start()
        wait_until(lambda: all(len(it["in_sync"]) == 2 for it in client.status()["shards"]), "it has grown")
    more.stop(signal.SIGINT)
    with pytest.warns(RuntimeWarning, match="cannot serve"):
        embank.local(tmp_path / "own", timeout=PATIENCE_S).close()


def test_programs_with_equal_process_ids_in_two_containers_share_no_cluster(tmp_path):
    source = f"import embank; client = embank.local({str(tmp_path)!r}); print('open', flush=True); input()"
    command = [
        "unshare",
        "--map-current-user",
        "--pid",
        "--fork",
        "--kill-child",
        sys.executable,
        "-c",
        source,
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as first:
        assert first.stdout.readline() == "open\n"
        second = subprocess.run(command, input="\n", capture_output=True, text=True)
        first.communicate("\n")
    assert not second.stdout and "the local cluster did not start" in second.stderr
