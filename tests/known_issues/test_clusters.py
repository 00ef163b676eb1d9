"""Open bugs in servers, coordinators and the commands that start them."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import embank
from harness import Cluster
from known_issues import (
    expect,
    known_issue,
    ones,
    within,
)


@known_issue("A full disk can stay full after a table is dropped")
def test_dropping_a_table_makes_room_on_a_disk_with_no_byte_free(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=["--disk-reserve", "1MiB"])
    [server] = cluster.servers
    server.data.mkdir()
    mount = 'mount -t tmpfs -o size=96m small "$0" && exec "$@"'
    server.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(server.data)]
    with cluster, embank.connect(cluster.address) as client:
        client.import_table("t", ones(20_000, 64), optimizer=embank.Sgd(lr=1.0))
        disk = Path(f"/proc/{server.pid}/root{server.data}")
        with pytest.raises(OSError, match="No space"):
            (disk / "clutter").write_bytes(bytes(96 << 20))
        with ThreadPoolExecutor() as pool:
            dropped = pool.submit(client.drop_table, "t")
            has_room = within(3, lambda: shutil.disk_usage(disk).free > 1 << 20)
            (disk / "clutter").unlink()
            dropped.result()
    expect(has_room, "the table's 5 MB are still on the disk")
