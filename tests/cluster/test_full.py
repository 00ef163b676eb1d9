"""A server that runs out of memory or disk refuses writes, says why, and keeps what it has."""

import contextlib
import mmap
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, Load, Node, wait_until
from known_issues import expect, known_issue, within

pytestmark = pytest.mark.usefixtures("no_rows_on_disk")

ROWS, DIM = 1024, 64
ONES = np.ones((ROWS, DIM), np.float32)
STEADY = ("--failure-timeout", 10)


def open_table(client: embank.Client, name: str = "t") -> embank.Table:
    return client.table(name, dim=DIM, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())


def write_until_refused(table: embank.Table, cause: str) -> embank.Full:
    """Write new rows, and then check that exactly those that were not reported as refused are there."""
    written = 0
    with pytest.raises(embank.UpdatesLost, match=cause) as lost:
        while written < 1 << 20:
            table.update(np.arange(written, written + ROWS), -ONES)
            written += ROWS
            table.flush()
    refused = lost.value.refused
    assert lost.value.unknown == 0
    try:
        table.flush()
    except embank.UpdatesLost as more:
        refused += more.refused
    values, versions = table.read(np.arange(written))
    assert written > ROWS
    assert versions[:-ROWS].all()
    assert versions.sum() == written - refused
    assert (values == versions[:, None]).all()
    assert isinstance(lost.value.reason, embank.Full)
    return lost.value.reason


def wait_until_writable(cluster: Cluster, table: embank.Table) -> None:
    def takes_a_write() -> bool:
        with contextlib.suppress(embank.UpdatesLost):
            table.update(np.arange(ROWS), ONES)
            table.flush()
            return True
        return False

    wait_until(takes_a_write, "writes are taken again")
    assert all(server.running for server in cluster.servers)


def on_a_small_disk(server: Node, size: str, then: str = "true") -> None:
    """Give the server a file system of its own, in a mount namespace that ends with it."""
    server.data.mkdir()
    mount = f'mount -t tmpfs -o size={size} small "$0" && {then} && exec "$@"'
    server.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(server.data)]


def disk_of(server: Node) -> Path:
    return Path(f"/proc/{server.pid}/root{server.data}")


def test_the_memory_budget(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=2)
    cluster.servers[0].args += ["--memory", "32MiB"]
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        full = write_until_refused(open_table(client), "memory budget")
        assert (full.resource, full.server) == ("memory", cluster.id_of(cluster.servers[0]))
        wait_until(lambda: "is full" in cluster.run("status"), "the status says so")
        assert "FULL server" in cluster.run("status").splitlines()[0]
        assert (cluster.describe(cluster.servers[0]) or {})["usage"]["memory_bytes"] < 48 << 20
        cluster.run("tables drop", "t")
        wait_until_writable(cluster, open_table(client, "smaller"))


def test_a_server_that_refuses_a_large_push_short_of_its_budget_is_shown_as_full(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=["--memory", "32MiB"])
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table, server = open_table(client), cluster.servers[0]
        assert "is full" not in cluster.run("status")
        with pytest.raises(embank.UpdatesLost, match="memory budget"):
            for first in range(0, 1 << 20, 40 * ROWS):
                table.update(np.arange(first, first + 40 * ROWS), np.tile(ONES, (40, 1)))
                table.flush()
        with contextlib.suppress(embank.UpdatesLost):
            table.flush()
        usage = (cluster.describe(server) or {})["usage"]
        assert usage["memory_bytes"] < usage["memory_budget_bytes"]
        assert "is full" in cluster.run("status")
        assert "\nembank_full 1" in cluster.get(server, "/metrics")[1]


def test_writes_resume_on_a_server_out_of_memory_once_a_tenth_of_the_rows_have_gone(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=2, server_flags=["--memory", "64MiB"])
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = open_table(client)
        write_until_refused(table, "memory budget")
        rows, _ = client.table_stats("t")
        table.delete(np.arange(ROWS, rows, 10))
        wait_until_writable(cluster, table)


def test_all_that_a_server_holds_besides_its_rows_is_taken_off_their_budget(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=4, server_flags=["--memory", "8GiB"])
    with cluster, embank.connect(cluster.address) as client:
        client.import_table("t", np.ones((200_000, DIM), np.float32), optimizer=embank.Sgd(lr=1.0))
        server, empty_buffers = cluster.servers[0], 160 << 20

        def is_counted() -> bool:
            usage = (cluster.describe(server) or {})["usage"]
            free = usage["memory_budget_bytes"] - usage["memory_bytes"]
            resident = int(Path(f"/proc/{server.pid}/statm").read_text().split()[1]) * mmap.PAGESIZE
            return bool(abs((8 << 30) - free - resident - empty_buffers) < 4 << 20)

        wait_until(is_counted, "the server's count is the kernel's")


def test_a_disk_that_the_log_fills(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=2)
    small = cluster.servers[0]
    small.args += ["--disk-reserve", "64MiB"]
    on_a_small_disk(small, "96m")
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        clutter = disk_of(small) / "clutter"
        clutter.write_bytes(bytes(24 << 20))
        table = open_table(client)
        full = write_until_refused(table, "disk of server . is full")
        assert (full.resource, full.server) == ("disk", cluster.id_of(small))
        clutter.unlink()
        wait_until_writable(cluster, table)


def test_a_disk_that_something_else_fills_to_the_last_byte(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=2)
    small = cluster.servers[0]
    # With no reserve, the log's own writes are the first to find out.
    small.args += ["--disk-reserve", "0"]
    on_a_small_disk(small, "64m")
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        with Load(cluster.address) as load:
            pass
        table, clutter = open_table(client), disk_of(small) / "clutter"
        # So that the server holds no spare room, which it would give back in time for the write.
        fill(small)
        os.truncate(clutter, clutter.stat().st_size - (2 << 20))
        wait_until_writable(cluster, table)
        with pytest.raises(OSError, match="No space"), clutter.open("ab") as file:
            file.write(bytes(64 << 20))
        table.update(np.arange(ROWS) + ROWS, -ONES)
        wait_until(lambda: "is full" in cluster.run("status"), "the status says so")
        load.check()

        clutter.unlink()
        try:
            table.flush()
            refused = 0
        except embank.UpdatesLost as lost:
            refused = lost.refused
        assert table.read(np.arange(ROWS) + ROWS)[1].sum() == ROWS - refused
        wait_until_writable(cluster, table)


def test_reads_go_on_while_a_log_waits_for_room_that_no_other_server_has(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=2)
    small = cluster.servers[0]
    small.args += ["--disk-reserve", "0"]
    on_a_small_disk(small, "64m")
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        with Load(cluster.address) as load:
            pass
        table, clutter = open_table(client), disk_of(small) / "clutter"
        fill(small)
        # Less than the update takes, so the server accepts what it cannot write.
        os.truncate(clutter, clutter.stat().st_size - (2 << 20))
        wait_until_writable(cluster, table)
        table.update(np.arange(32 * ROWS), np.tile(ONES, (32, 1)))
        wait_until(lambda: "is full" in cluster.run("status"), "the status says so")
        # Past both the 2 s after which a full disk is relieved, and the 8 s after which a stalled one is.
        until = time.monotonic() + 10
        while time.monotonic() < until:
            load.check()
            time.sleep(0.5)
        clutter.unlink()
        with contextlib.suppress(embank.UpdatesLost):
            table.flush()
        wait_until_writable(cluster, table)


def test_a_log_is_trimmed_on_a_disk_with_no_room_for_the_rows_again(tmp_path: Path) -> None:
    """The rows take 175 MB of a disk of 400, and the log of four updates to each would take 700."""
    cluster = Cluster(tmp_path, servers=1, shards=1)
    cluster.servers[0].args += ["--disk-reserve", "100MiB"]
    on_a_small_disk(cluster.servers[0], "400m")
    batches = [np.arange(first, first + 10 * ROWS) for first in range(0, 600_000, 10 * ROWS)]
    ones, applied = np.ones((10 * ROWS, DIM), np.float32), 0
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = open_table(client)
        for ids in batches * 4:

            def is_taken(ids: np.ndarray = ids) -> bool:
                nonlocal applied
                applied += len(ids)
                try:
                    table.update(ids, -ones)
                    table.flush()
                except embank.UpdatesLost as lost:
                    applied -= lost.refused
                    return False
                return True

            wait_until(is_taken, "a trim makes room")
        values, versions = table.read(np.concatenate(batches))
        assert versions.min() >= 4
        assert versions.sum() == applied
        assert (values == versions[:, None]).all()


def fill(server: Node) -> None:
    """Take every byte of the disk, and whatever comes free in the next moments."""
    with (disk_of(server) / "clutter").open("ab", buffering=0) as clutter:
        for _ in range(5):
            with pytest.raises(OSError, match="No space"):
                while True:
                    clutter.write(bytes(1 << 20))
            time.sleep(0.1)


def test_dropping_a_table_makes_room_on_a_disk_with_no_byte_free(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=["--disk-reserve", "1MiB"])
    [server] = cluster.servers
    on_a_small_disk(server, "96m")
    with cluster, embank.connect(cluster.address) as client:
        client.import_table("t", np.ones((20_000, DIM), np.float32), optimizer=embank.Sgd(lr=1.0))
        wait_until(lambda: held_bytes(server) > 5 << 20, "it holds room for the rows")
        fill(server)
        wait_until(lambda: "is full" in cluster.run("status"), "the status says so")
        client.drop_table("t")
        wait_until(lambda: shutil.disk_usage(disk_of(server)).free > 1 << 20, "there is room", 3)
        wait_until(lambda: not (disk_of(server) / "shard-0/log-000000000000").exists(), "its log goes")
        wait_until_writable(cluster, open_table(client))


@pytest.mark.parametrize(("servers", "shards"), [(1, 1), (2, 4)])
def test_and_though_another_tables_new_rows_in_the_log_outgrow_the_reserve(
    tmp_path: Path, servers: int, shards: int
) -> None:
    """The dropped table is smaller than the reserve, so writes resume only if the log goes."""
    flags = ["--disk-reserve", "16MiB"]
    cluster = Cluster(tmp_path, servers=servers, shards=shards, server_flags=flags, coordinator_flags=STEADY)
    small = cluster.servers[0]
    on_a_small_disk(small, "200m")
    rows = np.random.default_rng(0).random((70_000, DIM), np.float32)
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        # The second time, the server must have taken its room again.
        for turn in range(2):
            client.import_table(f"kept-{turn}", rows, optimizer=embank.Sgd(lr=1.0))
            client.import_table("dropped", rows[:30_000], optimizer=embank.Sgd(lr=1.0))
            wait_until(lambda: held_bytes(small) > 100_000 * (36 + 4 * DIM), "it holds room for the new rows")
            fill(small)
            wait_until(lambda: "is full" in cluster.run("status"), "the status says so")
            client.drop_table("dropped")
            wait_until_writable(cluster, open_table(client))
            (disk_of(small) / "clutter").unlink()
            # Until then it would save the next import's rows at once, and need no room for them.
            wait_until(
                lambda: cluster.describe(small)["usage"]["disk_free_bytes"] > 100 << 20,
                "it sees the free disk",
            )
        for turn in range(2):
            assert (client.table(f"kept-{turn}").read(np.arange(len(rows)))[0] == rows).all()


def test_and_though_the_disk_fills_again_while_an_earlier_drop_is_being_cleared(tmp_path: Path) -> None:
    """After the first drop the other table is saved at a gentle pace, which takes most of a second."""
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=["--disk-reserve", "4MiB"])
    [server] = cluster.servers
    on_a_small_disk(server, "96m")
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        for name, rows in ("first", 10), ("second", 40_000):
            client.import_table(name, np.ones((rows, DIM), np.float32), optimizer=embank.Sgd(lr=1.0))
        table = open_table(client)
        wait_until(lambda: held_bytes(server) > 12 << 20, "it holds room for the rows")
        fill(server)
        wait_until(lambda: "is full" in cluster.run("status"), "the status says so")
        (disk_of(server) / "clutter").unlink()
        wait_until_writable(cluster, table)
        client.drop_table("first")
        time.sleep(0.2)  # The server looks at its disk every 50 ms.
        fill(server)
        wait_until(lambda: held_bytes(server) > 1 << 20, "it is seen to have kept its room", 10)
        client.drop_table("second")
        wait_until_writable(cluster, table)


def test_so_does_a_limit_on_its_rows(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=["--disk-reserve", "4MiB"])
    [server] = cluster.servers
    on_a_small_disk(server, "96m")
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        client.import_table("large", np.ones((40_000, DIM), np.float32), optimizer=embank.Sgd(lr=1.0))
        wait_until(lambda: held_bytes(server) > 10 << 20, "it holds room for the rows")
        fill(server)
        wait_until(lambda: "is full" in cluster.run("status"), "the status says so")
        client.table("large", retention=embank.Retention(max_rows=1000))
        wait_until_writable(cluster, open_table(client))


def test_and_though_it_fills_again_after_a_drop_that_freed_too_little(tmp_path: Path) -> None:
    """Each filling waits for the last drop's flush, or it could take the blocks which that borrows."""
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=["--disk-reserve", "8MiB"])
    [server] = cluster.servers
    on_a_small_disk(server, "96m")
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        for name, rows in ("first", 10), ("second", 10), ("third", 10), ("last", 60_000):
            client.import_table(name, np.ones((rows, DIM), np.float32), optimizer=embank.Sgd(lr=1.0))
        wait_until(lambda: held_bytes(server) > 18 << 20, "it holds room for the rows")
        # The first drop frees the log with the last table's rows, and the next two free next to nothing.
        for name in "first", "second", "third", "last":
            [log] = disk_of(server).glob("shard-0/log-*")
            fill(server)
            wait_until(lambda: "is full" in cluster.run("status"), "the status says so")
            client.drop_table(name)
            wait_until(lambda log=log: not log.exists(), "its log goes")
            if name == "first":
                wait_until(lambda: "is full" not in cluster.run("status"), "its room is free")
        wait_until_writable(cluster, open_table(client))


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGINT], ids=["killed", "stopped"])
def test_and_so_does_a_drop_after_the_server_was_down_while_its_disk_filled(tmp_path: Path, how: int) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=["--disk-reserve", "1MiB"])
    [server] = cluster.servers
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        for name, rows in ("kept", 2000), ("dropped", 20_000):
            client.import_table(name, np.ones((rows, DIM), np.float32), optimizer=embank.Sgd(lr=1.0))
        wait_until(lambda: held_bytes(server) > 6 << 20, "it holds room for the rows")
        server.stop(how)
        files = server.data.rename(tmp_path / "files")
        on_a_small_disk(
            server, "96m", f'cp -r --sparse=never {files}/. "$0" && ! cat /dev/zero >"$0/clutter"'
        )
        server.start()
        wait_until(lambda: server.log.read_text().count("opened a replica") == 2, "the log is open")
        fill(server)
        assert client.table("kept").read(np.arange(2000))[0].all()
        client.drop_table("dropped")
        wait_until(lambda: shutil.disk_usage(disk_of(server)).free > 1 << 20, "there is room")
        wait_until_writable(cluster, open_table(client))


@pytest.mark.parametrize(("servers", "shards"), [(2, 1), (2, 4), (3, 4)])
def test_and_a_drop_when_no_holder_has_a_byte_free(tmp_path: Path, servers: int, shards: int) -> None:
    """Nothing is being written, so no log has had to wait."""
    cluster = Cluster(tmp_path, servers=servers, shards=shards, server_flags=["--disk-reserve", "4MiB"])
    for server in cluster.servers:
        on_a_small_disk(server, "96m")
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        for name, rows in ("kept", 2000), ("dropped", 60_000):
            client.import_table(name, np.ones((rows, DIM), np.float32), optimizer=embank.Sgd(lr=1.0))
        wait_until(lambda: min(map(held_bytes, cluster.servers)) > 5 << 20, "all hold room for the rows")
        with ThreadPoolExecutor() as pool:
            list(pool.map(fill, cluster.servers))
        time.sleep(2.5)  # Past the 2 s after which the coordinator tries to relieve a full disk.
        client.drop_table("dropped")
        wait_until_writable(cluster, open_table(client))
        assert client.table("kept").read(np.arange(2000))[0].all()


@known_issue("A drop makes no room on a disk with no byte free, if the server holds none")
def test_and_a_drop_on_a_server_that_holds_no_room(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=["--disk-reserve", "1MiB"])
    [server] = cluster.servers
    with cluster, embank.connect(cluster.address) as client:
        for name, rows in ("kept", 2000), ("dropped", 20_000):
            client.import_table(name, np.ones((rows, DIM), np.float32), optimizer=embank.Sgd(lr=1.0))
        server.kill()
        files = server.data.rename(tmp_path / "files")
        (files / "room").unlink(missing_ok=True)
        on_a_small_disk(server, "96m", f'cp -r {files}/. "$0" && ! cat /dev/zero >"$0/clutter"')
        server.start()
        wait_until(lambda: server.log.read_text().count("opened a replica") == 2, "the log is open")
        fill(server)
        with ThreadPoolExecutor() as pool:
            dropped = pool.submit(client.drop_table, "dropped")
            has_room = within(3, lambda: shutil.disk_usage(disk_of(server)).free > 1 << 20)
            (disk_of(server) / "clutter").unlink()
            dropped.result()
    expect(has_room, "the table's 5 MB are still on the disk")


def held_bytes(server: Node) -> int:
    with contextlib.suppress(FileNotFoundError):
        return (disk_of(server) / "room").stat().st_blocks * 512
    return 0


def test_no_more_new_rows_are_taken_than_the_disk_can_save(tmp_path: Path) -> None:
    """With Adam's state, the rows take three times what their log does."""
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=["--disk-reserve", "8MiB"])
    on_a_small_disk(cluster.servers[0], "64m")
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        client.import_table("dropped", np.ones((40_000, DIM), np.float32), optimizer=embank.Sgd(lr=1.0))
        table = client.table("kept", dim=DIM, optimizer=embank.Adam(lr=1.0), init=embank.Zeros())
        with pytest.raises(embank.UpdatesLost, match="is full"):
            for first in range(0, 1 << 20, ROWS):
                table.update(np.arange(first, first + ROWS), ONES)
                table.flush()
                time.sleep(0.02)  # So small a reserve has to last until the server next looks.
        client.drop_table("dropped")
        wait_until_writable(cluster, table)
