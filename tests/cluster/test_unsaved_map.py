"""A server that could not save its map is not trusted with shards for one save that succeeds."""

import contextlib
import itertools
import subprocess
import time
from pathlib import Path

import embank
from harness import Cluster, wait_until
from harness.disk import FaultyDisk
from known_issues import IDS, STEADY, counting_table, in_own_process, ones, within

# The server needs room for 5 s to prove itself.
BRIEF_S = 4


def test_a_server_that_finds_an_inode_for_a_moment_stays_relieved(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=3, shards=1, coordinator_flags=STEADY)
    disks = {server: FaultyDisk(server) for server in cluster.servers}
    with cluster, embank.connect(cluster.address) as client:
        table = counting_table(client)
        server = cluster.holders()[0]
        disk, advice = disks[server], f"Server {cluster.id_of(server)} is stuck"

        def is_stuck() -> bool:
            return advice in cluster.run("status")

        disk.refuse_new_names("/map")
        for attempt in itertools.count():
            name = f"new-table-{attempt}"
            client.table(name, dim=1)
            wait_until(is_stuck, "it cannot save the table")
            began = time.monotonic()
            disk.make_room()
            wait_until(lambda name=name: name.encode() in (server.data / "map").read_bytes(), "it has")
            disk.refuse_new_names("/map")
            if time.monotonic() < began + BRIEF_S:
                break
            # That moment was not brief, so it must not count towards the next.
            disk.make_room()
            wait_until(lambda: not is_stuck(), "it has recovered")
            disk.refuse_new_names("/map")
        # Time for a report that says otherwise, which a slow machine can only hide.
        time.sleep(3)
        wait_until(is_stuck, "it is still named")
        table.update(IDS, -ones(len(IDS), 1))
        table.flush()

        disk.make_room()
        wait_until(lambda: not is_stuck(), "its saves have succeeded for a while")


@in_own_process("unshare", "--map-root-user", "--mount")
def test_a_server_with_a_few_free_inodes_stays_relieved(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=1, coordinator_flags=STEADY)
    server, disk = cluster.servers[0], tmp_path / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g,nr_inodes=400", "small", disk], check=True)
    (disk / server.data.name).mkdir()
    server.data.symlink_to(disk / server.data.name)
    with cluster, embank.connect(cluster.address) as client:
        advice = f"Server {cluster.id_of(server)} is stuck"

        def is_stuck() -> bool:
            # A save that was under way frees an inode again, and lets the table through.
            with contextlib.suppress(OSError):
                while True:
                    (disk / f"clutter-{time.monotonic_ns()}").touch()
            client.table(next(names), dim=1)
            return within(BRIEF_S, lambda: advice in cluster.run("status"))

        names = (f"new-{it}" for it in itertools.count())
        wait_until(is_stuck, "it cannot save a table")
        for file in list(disk.glob("clutter-*"))[:20]:
            file.unlink()
        # Time for its saves to prove it sound, which a slow machine can only hide.
        time.sleep(2 * BRIEF_S)
        wait_until(lambda: advice in cluster.run("status"), "it is still named")

        for file in disk.glob("clutter-*"):
            file.unlink()
        wait_until(lambda: advice not in cluster.run("status"), "it has inodes to spare")
