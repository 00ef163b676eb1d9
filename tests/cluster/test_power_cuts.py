"""Real processes on a disk that loses whatever was not synced, or fails to sync, or has no byte free."""

import itertools
import mmap
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, wait_until
from harness.power import PowerDisk
from harness.process import PATIENCE_S

IDS, ONES = np.arange(100), np.ones((100, 4), np.float32)

TRAIN = """
import sys, numpy as np, embank
with embank.local(sys.argv[1]) as client:
    table = client.table("t", dim=4, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
    table.update(np.arange(100), -np.ones((100, 4), np.float32))
    table.flush()
    for url in sys.argv[2:]:
        client.checkpoint(url, full=True)
"""


def run_on(disk: PowerDisk, source: str, *args: Path) -> None:
    command = [sys.executable, "-c", source, *map(str, args)]
    subprocess.run(command, env=os.environ | disk.env, check=True, timeout=PATIENCE_S)


def connect(cluster: Cluster) -> embank.Client:
    return embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S / 2)


def open_table(client: embank.Client) -> embank.Table:
    return client.table("t", dim=4, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())


@pytest.mark.parametrize("is_made_by_the_user", [False, True])
def test_a_data_folder_whose_parents_are_new_too_survives(tmp_path: Path, is_made_by_the_user: bool) -> None:
    disk, folder = PowerDisk(tmp_path / "disk"), "runs/today/tables"
    if is_made_by_the_user:
        (disk.path / folder).mkdir(parents=True)
    run_on(disk, TRAIN, disk.path / folder)
    with embank.local(disk.after_a_power_cut() / folder) as client:
        assert (open_table(client).read(IDS)[0] == 1).all()


def test_a_checkpoint_in_a_folder_that_the_user_has_just_made_survives(tmp_path: Path) -> None:
    disk, folder = PowerDisk(tmp_path / "disk"), "runs/today/checkpoints"
    (disk.path / folder).mkdir(parents=True)
    run_on(disk, TRAIN, tmp_path / "tables", disk.path / folder)
    assert embank.verify_checkpoint(disk.after_a_power_cut() / folder).id == 1


def test_so_does_a_save_whose_rows_are_elsewhere(tmp_path: Path) -> None:
    disk, folder = PowerDisk(tmp_path / "disk"), "runs/ads"
    saving = """if True:
        import sys, embank, embank.torch
        with embank.local() as client:
            state = {"model": embank.torch.Embedding(client.table("t", 4)), "step": 7}
            embank.torch.save(sys.argv[1], state, tables_url=sys.argv[2])"""
    run_on(disk, saving, disk.path / folder, tmp_path / "tables")
    dense, left = (disk.path / folder / "save-000001.pt").read_bytes(), disk.after_a_power_cut() / folder
    assert [it.values for it in embank.saves(left)] == [{"step": 7}]
    assert (left / "save-000001.pt").read_bytes() == dense


def test_a_pruned_checkpoint_does_not_come_back_without_its_rows(tmp_path: Path) -> None:
    disk = PowerDisk(tmp_path / "disk")
    url = disk.path / "checkpoints"
    run_on(disk, TRAIN, tmp_path / "tables", url, url)
    run_on(disk, "import sys, embank; embank.prune_checkpoints(sys.argv[1], keep=1)", url)
    disk.write_out(url / "rows")
    left = disk.after_a_power_cut() / "checkpoints"
    assert [embank.verify_checkpoint(left, it.id).id for it in embank.list_checkpoints(left)] == [2]


def test_a_failed_sync_stops_the_server_without_a_panic_and_costs_no_update(tmp_path: Path) -> None:
    disk = PowerDisk(tmp_path / "disk")
    cluster = Cluster(disk.path, servers=1, shards=1)
    [server] = cluster.servers
    server.env |= disk.env
    with cluster, connect(cluster) as first, connect(cluster) as second:
        tables = [open_table(first), open_table(second)]
        for table in tables:
            table.update(IDS, -ONES)
            table.flush()
        disk.fail_syncs_of("*/log-*")
        tables[0].update(IDS, -ONES)
        wait_until(lambda: "the disk failed" in server.log.read_text(), "the server notices")
        # This gives the dying server more to write. If it comes too late, the test passes all the same.
        tables[1].update(IDS, -ONES)
        time.sleep(0.5)
        disk.mend()
        assert server.wait() == 1 and "panicked" not in server.log.read_text()

        server.start()
        for table in tables:
            table.flush()
        server.kill()
        server.args[server.args.index("--data") + 1] = str(disk.after_a_power_cut() / server.data.name)
        server.start()
        assert (tables[0].read(IDS)[0] == 4).all()


def test_a_server_opens_its_log_on_a_disk_with_no_room_for_the_seal(tmp_path: Path) -> None:
    seal_bytes = 48
    with Cluster(tmp_path, servers=1, shards=1) as cluster, connect(cluster) as client:
        [server], table = cluster.servers, open_table(client)
        for steps in itertools.count(1):  # noqa: B007 (read after the loop)
            table.update(IDS[:1], -ONES[:1])
            table.flush()
            [log] = server.data.glob("shard-0/log-*")
            if 0 < log.stat().st_size % mmap.PAGESIZE <= seal_bytes:
                break
        server.kill()
        # As a power cut would. The next seal then needs a page of its own.
        os.truncate(log, log.stat().st_size - seal_bytes)
        files = server.data.rename(tmp_path / "files")
        (files / "room").unlink(missing_ok=True)
        server.data.mkdir()
        fill = f'mount -t tmpfs -o size=1m full "$0" && cp -r {files}/. "$0" && ! cat /dev/zero >"$0/.filler"'
        server.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", f'{fill} && exec "$@"']
        server.launcher.append(str(server.data))
        server.start()
        wait_until(lambda: server.log.read_text().count("opened a replica") == 2, "the log is open")
        Path(f"/proc/{server.pid}/root{server.data}/.filler").unlink()
        assert (table.read(IDS[:1])[0] == steps).all()


def test_a_log_that_was_cut_short_after_a_clean_stop_is_not_served(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        [server] = cluster.servers
        with connect(cluster) as client:
            table = open_table(client)
            for _ in range(10):
                table.update(IDS, -ONES)
                table.flush()
        assert server.stop(signal.SIGINT) == 0
        [log] = server.data.glob("shard-0/log-*")
        whole = log.read_bytes()
        os.truncate(log, len(whole) // 2)
        server.start()
        reports = re.compile("opened a replica|is damaged.*")
        [report] = wait_until(lambda: reports.findall(server.log.read_text())[1:], "the log is open")
        assert "put it back from a copy" in report
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "the status says so")

        server.kill()
        log.write_bytes(whole)
        server.start()
        with connect(cluster) as client:
            assert (open_table(client).read(IDS)[0] == 10).all()
