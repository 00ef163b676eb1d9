"""Checkpoints in a folder: what they hold, what they share, and what bad input does."""

import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from trained import IDS, STALENESS, contents, files, open_table, train

import embank
from harness import NO_CACHE, Cluster, Etcd, run_embank

HOLDS_UPDATES = embank.CacheConfig(flush_interval=3600)
MODES = pytest.mark.parametrize("direct", [False, True], ids=["relayed", "direct"])


def cluster(folder: Path, servers: int, shards: int, root: Path | None) -> Cluster:
    flags = ["--checkpoint-root", root] if root else []
    return Cluster(folder, servers=servers, shards=shards, server_flags=flags)


@MODES
def test_training_goes_on_to_the_bit_after_a_restore_at_another_size(tmp_path: Path, direct: bool) -> None:
    url, root = tmp_path / "saved", tmp_path if direct else None
    with cluster(tmp_path / "old", 2, 3, root) as old, embank.connect(old.address, cache=NO_CACHE) as client:
        client.table("empty", dim=1)
        train(client, 1)
        client.checkpoint(url)
        train(client, 2, IDS[::3])
        saved, settings = client.checkpoint(url), client.tables()
        assert (saved.id, saved.tables, saved.shards) == (2, {"ads": len(IDS), "empty": 0}, 3)
        train(client, 3)
        expected = contents(client)

    for servers, shards in (3, 7), (1, 1):
        with cluster(tmp_path / f"new-{shards}", servers, shards, root) as new:
            assert "restored checkpoint 2" in new.run("restore", url)
            new.kill_all()
            new.start_all()
            with embank.connect(new.address, cache=NO_CACHE) as client:
                assert client.tables() == settings
                train(client, 3)
                assert contents(client) == expected


def test_later_checkpoints_hold_only_changes_and_survive_a_prune(tmp_path: Path) -> None:
    url = tmp_path / "saved"
    with embank.local(cache=NO_CACHE) as client:
        states = {}
        for step, (ids, full) in enumerate(
            [(IDS, False), (IDS[:9], True), (IDS[::100], False), (IDS[:0], False)]
        ):
            train(client, step, ids)
            states[client.checkpoint(url, full=full).id] = contents(client)
        first, full, changed, unchanged = embank.list_checkpoints(url)
        assert full.bytes == full.bytes_written == pytest.approx(first.bytes, rel=0.01)
        assert unchanged.bytes_written < 1000 < changed.bytes_written < 0.011 * full.bytes

        assert embank.prune_checkpoints(url, keep=2) == [1, 2]
        assert sum(map(len, files(url / "rows").values())) == unchanged.bytes
        for id in 3, 4:
            embank.verify_checkpoint(url, id)
            client.restore(url, checkpoint=id, overwrite=True)
            assert contents(client) == states[id]
        with pytest.raises(embank.Refused, match="no checkpoint 1 "):
            client.restore(url, checkpoint=1, overwrite=True)

        # Log positions mean nothing across histories, so nothing is shared with the old one.
        after = client.checkpoint(url)
        assert after.bytes_written == after.bytes
        listed = json.loads(run_embank("checkpoints", "list", url, "--json").stdout)
        assert [checkpoint["id"] for checkpoint in listed] == [3, 4, 5]


def test_a_restore_needs_a_flag_to_overwrite_and_then_cuts_off_the_old_workers(tmp_path: Path) -> None:
    url = tmp_path / "saved"
    with cluster(tmp_path, 2, 2, None) as running, embank.connect(running.address, cache=NO_CACHE) as client:
        train(client, 1)
        client.checkpoint(url)
        saved = contents(client)
        train(client, 2, name="newer")
        newer = contents(client, "newer")

        worker = embank.connect(running.address, cache=HOLDS_UPDATES)
        table = worker.table("ads", staleness=replace(STALENESS, adaptive=False))
        with pytest.raises(embank.Refused, match="overwrite"):
            client.restore(url)
        table.update(IDS[:5], np.ones_like(table.lookup(IDS[:5])))

        client.restore(url, overwrite=True)
        with pytest.raises(embank.HistoryChanged):
            table.read(IDS)
        with pytest.raises(embank.HistoryChanged):
            table.lookup(IDS[:5])
        try:
            worker.close()
        except embank.UpdatesLost as lost:
            assert lost.refused + lost.unknown <= 5
        assert (contents(client), contents(client, "newer")) == (saved, newer)


def test_no_old_worker_is_served_once_a_restore_has_returned(tmp_path: Path) -> None:
    """A second coordinator hears of a new map only when it next reads etcd."""
    uncached = embank.CacheConfig(bytes=0, max_read_delay=0.0)
    with (
        Etcd(tmp_path / "etcd") as etcd,
        Cluster(tmp_path / "cluster", servers=4, shards=8, etcd=etcd, coordinators=2) as running,
        embank.connect(running.address) as operator,
        ThreadPoolExecutor() as pool,
    ):
        operator.table("ads", dim=1).update([1], np.ones((1, 1), np.float32))
        operator.checkpoint(tmp_path / "saved", progress=False)
        for turn in range(24):
            with embank.connect(running.address.split(",")[turn % 2], cache=uncached) as old:
                table = old.table("ads")
                table.lookup(np.arange(64))
                late, restoring = (
                    running.servers[turn // 2 % 4],
                    pool.submit(operator.restore, tmp_path / "saved", overwrite=True, progress=False),
                )
                while not restoring.done():
                    late.pause()
                    wait([restoring], timeout=0.03)
                    late.resume()
                    wait([restoring], timeout=0.002)
                restoring.result()
                with pytest.raises(embank.HistoryChanged):
                    table.lookup([turn])


def test_a_clients_flush_owns_up_to_the_updates_that_a_restore_cut_off(tmp_path: Path) -> None:
    with (
        embank.local(cache=NO_CACHE) as client,
        embank.connect(client.address, cache=HOLDS_UPDATES) as worker,
    ):
        train(client, 1)
        client.checkpoint(tmp_path)
        table = worker.table("ads", staleness=replace(STALENESS, adaptive=False))
        for _ in range(3):
            table.update(IDS[:5], np.ones_like(table.lookup(IDS[:5])))
        client.restore(tmp_path, overwrite=True)
        worker.table("ads")  # By now it knows of the new history.
        with pytest.raises(embank.UpdatesLost) as lost:
            worker.flush()
        assert lost.value.refused + lost.value.unknown + table.stats().updates_acknowledged == 15
        worker.flush()


def flip(path: Path, offset: int) -> None:
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


@MODES
def test_a_damaged_checkpoint_is_named_and_changes_nothing(tmp_path: Path, direct: bool) -> None:
    with (
        cluster(tmp_path, 2, 2, tmp_path if direct else None) as running,
        embank.connect(running.address, cache=NO_CACHE) as client,
    ):
        train(client, 1)
        client.checkpoint(tmp_path / "sound")
        train(client, 2)
        live, table = contents(client), open_table(client)
        damages = [
            ("rows/*", "truncated", lambda path: os.truncate(path, path.stat().st_size - 1)),
            ("rows/*", "missing", Path.unlink),
            ("rows/*", "corrupt", lambda path: flip(path, -1)),
            ("rows/*", "corrupt", lambda path: flip(path, 16)),
            ("*.json", "truncated", lambda path: os.truncate(path, 200)),
            ("*.json", "corrupt", lambda path: flip(path, path.read_bytes().index(b"77"))),
        ]
        for number, (pattern, cause, damage) in enumerate(damages):
            url = Path(shutil.copytree(tmp_path / "sound", tmp_path / f"damaged-{number}"))
            victim = max(url.glob(pattern))
            damage(victim)
            with pytest.raises(embank.Refused, match=f"{victim.name}.*{cause}"):
                embank.verify_checkpoint(url)
            with pytest.raises(embank.Refused, match=f"{victim.name}.*{cause}"):
                client.restore(url, overwrite=True)
        with pytest.raises(embank.Refused, match="no checkpoint in"):
            client.restore(tmp_path / "nowhere", overwrite=True)

        table.read(IDS[:1])
        assert contents(client) == live
        assert [table["name"] for table in running.status()["tables"]] == ["ads"]


def test_a_checkpoint_whose_base_has_lost_a_file_is_whole_by_itself(tmp_path: Path) -> None:
    with embank.local(cache=NO_CACHE) as client:
        train(client, 1)
        client.checkpoint(tmp_path)
        next(tmp_path.glob("rows/*")).unlink()
        with pytest.raises(embank.Refused, match="nothing was pruned"):
            embank.prune_checkpoints(tmp_path, keep=1)
        assert client.checkpoint(tmp_path) == embank.verify_checkpoint(tmp_path)


def test_a_destination_that_fills_up_is_named_and_keeps_its_earlier_checkpoints(tmp_path: Path) -> None:
    url = tmp_path / "saved"
    with cluster(tmp_path, 2, 2, None) as running, embank.connect(running.address, cache=NO_CACHE) as client:
        train(client, 1)
        client.checkpoint(url)
        before = files(url)
        # A limit on the size of files fails a write as a full disk does, and needs no privilege.
        failed = run_embank(
            "checkpoint", running.address, url, "--full", launcher=["prlimit", "--fsize=100000"]
        )
        assert failed.returncode == 1
        assert "cannot write" in failed.stderr and "File too large" in failed.stderr
        assert files(url) == before


def test_servers_use_files_only_under_their_roots(tmp_path: Path) -> None:
    allowed, outside = tmp_path / "allowed", tmp_path / "outside"
    outside.mkdir()
    (allowed / "linked").mkdir(parents=True)
    (allowed / "link").symlink_to(outside)
    (allowed / "linked/rows").symlink_to(outside)
    with (
        cluster(tmp_path, 2, 2, allowed) as running,
        embank.connect(running.address, cache=NO_CACHE) as client,
    ):
        train(client, 1)
        for url in outside, allowed / "../outside", allowed / "link", allowed / "linked", "s3://models/ads":
            with pytest.raises(embank.Refused, match="outside the server's --checkpoint-root"):
                client.checkpoint(url)
        client.checkpoint(allowed / "fine")
        assert not files(outside)

        shutil.move(allowed / "fine/rows", outside / "rows")
        (allowed / "fine/rows").symlink_to(outside / "rows")
        with pytest.raises(embank.Refused, match="outside the server's --checkpoint-root"):
            client.restore(allowed / "fine", overwrite=True)


@pytest.mark.parametrize(
    "url", ["", "gs://bucket/x", "s3://", "s3://key:secret@bucket/x", "s3://bucket/../x"]
)
def test_a_url_that_cannot_be_used_is_a_value_error(url: str) -> None:
    with pytest.raises(ValueError) as raised:
        embank.list_checkpoints(url)
    assert "secret" not in str(raised.value)


@pytest.mark.parametrize(
    "place", ["gs://models/ads", Path("s3://models/ads"), Path("runs") / "s3://models/ads"]
)
def test_a_url_that_is_not_understood_becomes_no_local_folder(
    cluster: Cluster, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, place: str | Path
) -> None:
    monkeypatch.chdir(tmp_path)
    with embank.connect(cluster.address) as client:
        client.table(name, dim=1)
        for write in client.checkpoint, lambda url: client.export(name, url):
            with pytest.raises(ValueError, match="s3://BUCKET/PREFIX"):
                write(place)
    assert not any(tmp_path.iterdir())
