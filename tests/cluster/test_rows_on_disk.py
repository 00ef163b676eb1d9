"""Servers whose memory holds a small part of their rows."""

import functools
import hashlib
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embank
import embank.serving
from harness import NO_CACHE, Cluster, Load, Node, wait_until
from harness.disk import FaultyDisk
from harness.power import PowerDisk
from harness.process import PATIENCE_S
from known_issues import add_one, expect, known_issue, within

ROWS, DIM, BATCH = 100_000, 256, 5000
ROW_BYTES = 36 + 4 * (DIM + 1)
IDS = np.random.default_rng(0).permutation(np.arange(ROWS, dtype=np.uint64) * 0x9E3779B97F4A7C15)


def memory_for(share: float) -> list[str]:
    """With the index, and the eighth of it that a server keeps free."""
    return ["--memory", str(int(ROWS * (20 + share * ROW_BYTES) * 8 / 7))]


def connect(cluster: Cluster) -> embank.Client:
    return embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S)


def open_table(client: embank.Client, retention: embank.Retention | None = None) -> embank.Table:
    optimizer = embank.RowwiseAdagrad(lr=0.1)
    return client.table("t", dim=DIM, optimizer=optimizer, init=embank.Zeros(), retention=retention)


def fill(table: embank.Table) -> None:
    rng = np.random.default_rng(1)
    for ids in IDS.reshape(-1, BATCH):
        table.update(ids, rng.random((BATCH, DIM), np.float32))
        # A push has to fit in its shard's share of memory.
        table.flush()


def train(table: embank.Table, seed: int) -> None:
    """Each gradient depends on what was read, so one wrong answer changes the table."""
    rng = np.random.default_rng(seed)
    for _ in range(20):
        ids = rng.choice(IDS, 500, replace=False)
        table.update(ids, table.read(ids)[0] + 1)
        table.flush()


def digest(table: embank.Table) -> str:
    reads = (table.read(ids) for ids in IDS.reshape(-1, BATCH))
    return hashlib.sha256(b"".join(part.tobytes() for read in reads for part in read)).hexdigest()


def metric(cluster: Cluster, server: Node, name: str) -> float:
    page = cluster.get(server, "/metrics")[1]
    return sum(map(float, re.findall(rf"^embank_{name}(?:_total)?(?:{{.*}})? (\S+)$", page, re.MULTILINE)))


def damage_extents(server: Node) -> None:
    for extent in server.data.glob("shard-0/extent-*"):
        with extent.open("r+b") as file:
            file.seek(extent.stat().st_size // 2)
            file.write(bytes(100))


def test_one_digest_with_any_share_in_memory_through_kills_and_power_cuts(tmp_path: Path) -> None:
    def run(cluster: Cluster, faults: list[Callable[[], object]]) -> str:
        with connect(cluster) as client:
            fill(table := open_table(client))
            for seed, fault in enumerate(faults):
                train(table, seed)
                fault()
                cluster.wait_until_redundant()
            return digest(table)

    with Cluster(tmp_path / "ample", servers=1, shards=1) as cluster:
        expected = run(cluster, [lambda: None] * 4)
        assert metric(cluster, cluster.servers[0], "disk_reads") == 0

    disk = PowerDisk(tmp_path / "disk")
    cluster = Cluster(disk.path, servers=2, shards=1)
    small, larger = cluster.servers
    for server, share in (small, 0.05), (larger, 0.25):
        server.args += memory_for(share)
    small.env |= disk.env

    def restart(server: Node) -> None:
        server.kill()
        server.start()

    def cut_power() -> None:
        small.kill()
        small.args[small.args.index("--data") + 1] = str(disk.after_a_power_cut() / small.data.name)
        small.start()

    def lose_rows() -> None:
        larger.kill()
        (larger.data / "shard-0" / "manifest").unlink()
        larger.start()

    with cluster:
        assert (
            run(cluster, [lambda: restart(small), lambda: restart(larger), cut_power, lose_rows]) == expected
        )
        for server, share in (small, 0.05), (larger, 0.25):
            usage = lambda: (cluster.describe(server) or {})["usage"]  # noqa: B023, E731
            wait_until(lambda: usage()["rows_on_disk"] > ROWS * (0.95 - share), "most rows are on disk")  # noqa: B023
        assert "rows on disk" in cluster.run("status")


def test_a_checkpoint_under_load_restores_rows_that_were_on_disk(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=2, server_flags=memory_for(0.15))
    with cluster, connect(cluster) as client:
        fill(table := open_table(client))
        with Load(cluster.address, workers=2, dim=64):
            client.checkpoint(tmp_path / "checkpoints")
            train(table, 0)
            client.checkpoint(tmp_path / "checkpoints")
        values, _ = table.read(IDS)
        train(table, 1)
        client.restore(tmp_path / "checkpoints", overwrite=True)
        assert (open_table(client).read(IDS)[0] == values).all()
        assert all(metric(cluster, server, "shard_rows_on_disk") > ROWS / 2 for server in cluster.servers)


def test_a_published_version_has_the_changed_rows_that_have_left_memory_since(tmp_path: Path) -> None:
    cluster, url = Cluster(tmp_path, servers=1, shards=2, server_flags=memory_for(0.1)), tmp_path / "served"
    with cluster, connect(cluster) as client:
        fill(table := open_table(client))
        for step in 1, 2:
            train(table, step)
            embank.serving.publish(url, [table], {}, step=step, dtype="f32")
        assert (embank.serving.Reader(url).lookup(IDS, table="t") == table.read(IDS)[0]).all()


def test_an_eviction_takes_the_oldest_rows_though_they_are_on_disk(tmp_path: Path) -> None:
    with (
        Cluster(tmp_path, servers=2, shards=1, server_flags=memory_for(0.1)) as cluster,
        connect(cluster) as client,
    ):
        fill(open_table(client))
        table = open_table(client, embank.Retention(max_rows=ROWS // 2))
        wait_until(lambda: client.table_stats("t")[0] <= ROWS // 2, "the table is within its limit")
        # The sweep goes on to a sixteenth below the limit, in no order of age. No other follows it.
        wait_until(lambda: not table.read(IDS[: ROWS * 2 // 5])[0].any(), "the oldest rows have gone")
        assert table.read(IDS[ROWS * 3 // 5 :])[0].any(axis=1).all()


def test_a_row_that_cannot_be_read_comes_from_the_other_copy(tmp_path: Path) -> None:
    with (
        Cluster(tmp_path, servers=2, shards=1, server_flags=memory_for(0.1)) as cluster,
        connect(cluster) as client,
    ):
        fill(table := open_table(client))
        expected, (primary, backup) = digest(table), cluster.holders()
        damage_extents(primary)
        assert digest(table) == expected
        assert metric(cluster, primary, "unreadable_rows") == 1
        assert "a row cannot be read" in primary.log.read_text()
        cluster.wait_until_redundant()
        backup.kill()
        backup.start()
        assert digest(table) == expected


@pytest.mark.parametrize("first_use", ["read", "update"])
def test_two_copies_with_different_bad_pages_mend_each_other(tmp_path: Path, first_use: str) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=1, server_flags=memory_for(0.1))
    with cluster, connect(cluster) as client:
        table = client.table("t", dim=DIM, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        ids, values = IDS[: ROWS // 2], np.random.default_rng(1).random((ROWS // 2, DIM), np.float32)
        for part in np.arange(len(ids)).reshape(-1, BATCH):
            table.update(ids[part], -values[part])
            table.flush()
        holders, damaged = cluster.holders(), []
        for server, row in zip(holders, (values[0].tobytes(), values[3 * BATCH].tobytes()), strict=True):

            def copies(server: Node = server, row: bytes = row) -> list[Path]:
                return [it for it in server.data.glob("shard-0/extent-*") if row in it.read_bytes()]

            wait_until(copies, "the row is on disk")
            for extent in copies():
                damaged.append(extent)
                with extent.open("r+b") as file:
                    file.seek(file.read().index(row))
                    file.write(b"????")
        if first_use == "update":
            table.update(ids[:1], values[:1])
            table.flush()
            values[0] = 0

        def is_whole() -> bool:
            parts = np.arange(len(ids)).reshape(-1, BATCH)
            return all((table.read(ids[part])[0] == values[part]).all() for part in parts)

        assert is_whole()
        wait_until(lambda: not any(it.exists() for it in damaged), "the damaged files are replaced")
        for server in holders:
            cluster.wait_until_redundant()
            server.kill()
            server.start()
            assert is_whole()


@pytest.mark.parametrize("servers", [1, 2])
def test_damaged_copies_remember_it_though_nobody_needs_the_row(tmp_path: Path, servers: int) -> None:
    def swap(old: bytes, new: bytes, server: Node) -> bool:
        extents = [it for it in server.data.glob("shard-0/extent-*") if old in it.read_bytes()]
        for extent in extents:
            with extent.open("r+b") as file:
                file.seek(file.read().index(old))
                file.write(new)
        return bool(extents)

    def warnings() -> int:
        return sum("cannot read a row" in it for it in cluster.status()["warnings"])

    values = np.random.default_rng(1).random((ROWS // 2, DIM), np.float32)
    sound, spoilt = values[0].tobytes(), (-values[0]).tobytes()
    with Cluster(tmp_path, servers=servers, shards=1, server_flags=memory_for(0.1)) as cluster:
        with connect(cluster) as client:
            table = client.table("t", dim=DIM, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
            for part in np.arange(len(values)).reshape(-1, BATCH):
                table.update(part, -values[part])
                table.flush()
        for server in cluster.servers:
            wait_until(functools.partial(swap, sound, spoilt, server), "the row is on disk")

        def all_have_failed() -> bool:
            with suppress(embank.Unavailable), embank.connect(cluster.address, timeout=2) as impatient:
                impatient.table("t").read([0])
            return warnings() == servers

        wait_until(all_have_failed, "all holders have met the row")
        assert not within(8, lambda: warnings() == 0)
        swap(spoilt, sound, cluster.servers[0])
        if servers == 2:
            wait_until(lambda: warnings() == 0, "the drive that has recovered makes up for the other")
        with connect(cluster) as client:
            assert (client.table("t").read([0])[0] == values[0]).all()
        wait_until(lambda: warnings() == 0, "the warning has gone")


def test_the_status_tells_of_a_row_with_no_readable_copy_and_a_checkpoint_mends_it(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=memory_for(0.1))
    with cluster, connect(cluster) as client, ThreadPoolExecutor(1) as pool:
        fill(table := open_table(client))
        expected = digest(table)
        client.checkpoint(tmp_path / "checkpoints")
        damage_extents(cluster.servers[0])
        reading = pool.submit(digest, table)
        wait_until(lambda: "cannot read a row" in cluster.run("status"), "the operator is told")
        cluster.run("tables drop", "t")
        assert isinstance(reading.exception(), embank.TableDropped)
        client.restore(tmp_path / "checkpoints")
        assert digest(open_table(client)) == expected
        wait_until(lambda: "cannot read a row" not in cluster.run("status"), "the warning has gone")


def test_writes_are_refused_once_too_few_rows_would_be_in_memory(tmp_path: Path) -> None:
    flags = [*memory_for(0.1), "--min-in-memory", "0.25"]
    with (
        Cluster(tmp_path, servers=1, shards=1, server_flags=flags) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE, timeout=4) as client,
    ):
        table, written = open_table(client), 0
        with pytest.raises(embank.UpdatesLost, match="memory budget"):
            for ids in IDS.reshape(-1, 500):
                table.update(ids, np.ones((500, DIM), np.float32))
                table.flush()
                written += len(ids)
        assert ROWS * 0.3 < written < ROWS * 0.6
        assert (table.read(IDS)[1] == (np.arange(ROWS) < written)).all()


def test_servers_that_are_full_under_the_default_share_keep_their_rows_through_kills(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=1, server_flags=["--memory", "8MiB"])
    batches, written = np.arange(1_000_000).reshape(-1, 2000), 0
    with cluster:
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=8) as client:
            table = client.table("t", dim=16, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
            with pytest.raises(embank.UpdatesLost, match="memory budget"):
                for ids in batches:
                    table.update(ids, np.ones((len(ids), 16), np.float32))
                    table.flush()
                    written += len(ids)
        assert written * 16 * 4 > 8 << 20, "their values alone are larger than the memory"
        for server in cluster.holders():
            server.kill()
            server.start()
            cluster.wait_until_redundant()
        with connect(cluster) as client:
            for ids in batches[: written // 2000 + 1]:
                values, versions = client.table("t").read(ids)
                assert (versions == (ids < written)).all() and (versions == -values.T).all()
            client.drop_table("t")
            wait_until(
                lambda: not any(metric(cluster, it, "full") for it in cluster.servers), "there is room"
            )
            train(open_table(client), 0)


def test_a_full_disk_stops_writes_but_no_read_and_a_drop_makes_room(tmp_path: Path) -> None:
    cluster = Cluster(
        tmp_path, servers=1, shards=2, server_flags=[*memory_for(0.1), "--disk-reserve", "32MiB"]
    )
    [server] = cluster.servers
    server.data.mkdir()
    mount = 'mount -t tmpfs -o size=128m small "$0" && exec "$@"'
    server.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(server.data)]
    with cluster, embank.connect(cluster.address, cache=NO_CACHE, timeout=8) as client:
        table, written = open_table(client), 0
        with pytest.raises(embank.UpdatesLost, match="disk") as lost:
            for ids in IDS.reshape(-1, 200):
                table.update(ids, np.ones((200, DIM), np.float32))
                table.flush()
                written += len(ids)
        assert metric(cluster, server, "shard_rows_on_disk") > written / 2
        versions = np.concatenate([table.read(ids)[1] for ids in IDS.reshape(-1, 1000)])
        # One shard may have taken its part of the last batch.
        assert (versions[:written] == 1).all() and not versions[written + 200 :].any()
        assert versions.sum() == written + 200 - lost.value.refused
        assert metric(cluster, server, "memory_bytes") < metric(cluster, server, "memory_budget_bytes") * 1.2
        cluster.run("tables drop", "t")
        wait_until(lambda: not metric(cluster, server, "full"), "there is room again")
        train(open_table(client), 0)


def test_many_tables_of_many_widths_share_the_memory(tmp_path: Path) -> None:
    cluster, ids = Cluster(tmp_path, servers=1, shards=2, server_flags=memory_for(0.15)), IDS[:2000]
    with cluster, connect(cluster) as client:
        tables = [
            client.table(f"t{dim}", dim=dim, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
            for dim in range(1, 300, 4)
        ]
        for sign in -1, -1, 1:
            for table in tables:
                table.update(ids, np.full((len(ids), table.dim), sign * table.dim, np.float32))
                table.flush()
            cluster.servers[0].kill()
            cluster.servers[0].start()
        assert all((table.read(ids)[0] == table.dim).all() for table in tables)
        budget = metric(cluster, cluster.servers[0], "memory_budget_bytes")
        wait_until(
            lambda: metric(cluster, cluster.servers[0], "memory_bytes") < budget, "it is within its budget"
        )


@pytest.mark.parametrize("hosts", [0, 4], ids=["pushes", "rounds"])
def test_rows_leave_memory_for_a_write_that_is_larger_than_what_is_free(tmp_path: Path, hosts: int) -> None:
    """Each write adds 80 MB."""
    steps = np.arange(400_000).reshape(4, hosts or 1, -1)
    cluster = Cluster(tmp_path, servers=2, shards=1, server_flags=["--memory", "256MiB"])

    def write(host: int) -> None:
        cache = embank.CacheConfig(wire="int8")
        with embank.connect(cluster.address, cache=cache, timeout=PATIENCE_S) as client:
            table = client.table("t", dim=64, optimizer=embank.Adam())
            job = client.job("j", [table], host=host, hosts=hosts) if hosts else None
            for ids in steps[:, host]:
                table.update(ids, np.ones((len(ids), 64), np.float32))
                job.step() if job else table.flush()
            if job:
                job.drain()

    with cluster, ThreadPoolExecutor(4) as pool, connect(cluster) as client:
        list(pool.map(write, range(hosts or 1)))
        assert client.table_stats("t") == (steps.size, steps.size)


def test_without_a_queue_for_reads_rows_come_one_at_a_time(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=memory_for(0.1))
    FaultyDisk(server := cluster.servers[0], queues_reads=False)
    with cluster, connect(cluster) as client:
        table = open_table(client)
        for number, ids in enumerate(IDS.reshape(-1, BATCH)):
            table.overwrite(ids, np.full((BATCH, DIM), number, np.float32))
        assert (np.arange(0, ROWS, 50) // BATCH == table.read(IDS[::50])[0].T).all()
        assert "one at a time" in server.log.read_text()


def flip_a_bit(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    with path.open("r+b") as file:
        file.write(content)


@pytest.mark.parametrize("accepts_loss", [False, True], ids=["the drive recovers", "the loss is accepted"])
def test_an_only_copy_with_an_unreadable_row_keeps_its_files(tmp_path: Path, accepts_loss: bool) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=[*memory_for(0.1), "--max-replay", 1])
    [server] = cluster.servers
    with cluster, connect(cluster) as client:
        fill(table := open_table(client))
        fill(table)
        expected = digest(table)
        server.stop()
        extents = sorted(server.data.glob("shard-0/extent-*"))
        damaged = extents[0]
        flip_a_bit(damaged)
        server.start()
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "the operator is told")
        assert f'damage="{damaged.name}' in server.log.read_text()
        if accepts_loss:
            listed = {it.name: it.read_bytes() for it in extents if it.exists()}
            cluster.run("accept-loss", 0)
            cluster.wait_until_redundant()
            assert damaged.name in listed
            assert all((server.data / "orphan-0" / name).read_bytes() == it for name, it in listed.items())
        else:
            server.stop()
            flip_a_bit(damaged)
            server.start()
            assert digest(table) == expected


@known_issue("One damaged block of a shard's only copy takes the whole shard down at a restart")
def test_a_restart_keeps_the_tables_that_damage_has_spared(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=[*memory_for(0.1), "--max-replay", 1])
    [server] = cluster.servers
    with cluster, connect(cluster) as client:
        fill(table := open_table(client))
        fill(table)
        add_one(cluster.address, "spared")
        server.stop()
        flip_a_bit(damaged := min(server.data.glob("shard-0/extent-*")))
        server.start()
        wait_until(lambda: f'damage="{damaged.name}' in server.log.read_text(), "the damage is found")

        def state() -> str:
            return cluster.status()["shards"][0]["state"]

        wait_until(lambda: state() in ("lost", "healthy"), "the shard's fate is known")
        expect(state() == "healthy", "the whole shard is lost")
        assert client.table("spared").read([0])[0] == 1


def test_an_extent_is_written_anew_once_its_unreadable_rows_are_dropped(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1, server_flags=memory_for(0.2)) as cluster:
        server, batches = cluster.servers[0], IDS.reshape(-1, BATCH // 2)
        with connect(cluster) as client:
            rule = embank.Sgd(lr=1.0)
            tables = [client.table(name, dim=DIM, optimizer=rule, init=embank.Zeros()) for name in "ab"]
            for ids in batches:
                for value, table in enumerate(tables, 1):
                    table.update(ids, np.full((len(ids), DIM), -value, np.float32))
                    table.flush()
        extent = sorted(server.data.glob("shard-0/extent-*"))[1]
        contents, (a, b) = extent.read_bytes(), (np.full(DIM, it, np.float32).tobytes() for it in (1, 2))
        assert b in contents, "the extent has rows of both tables"
        places = range(8192, len(contents), 4096)
        with extent.open("r+b") as file:
            file.seek(next(at for at in places if contents.count(a, at - 8192, at + 8192) >= 14))
            file.write(b"????")
        impatient = embank.connect(cluster.address, cache=NO_CACHE, timeout=10)
        with impatient, pytest.raises(embank.Unavailable):
            digest(impatient.table("a"))

        cluster.run("tables drop", "a")
        wait_until(lambda: not extent.exists(), "the extent is replaced")
        server.stop()
        server.start()
        with connect(cluster) as client:
            assert all((client.table("b").read(ids)[0] == 2).all() for ids in batches)


def test_a_restart_takes_little_more_memory_than_the_budget(tmp_path: Path) -> None:
    """A budget of 435 MiB is the default in a container of 512."""
    with Cluster(tmp_path, servers=1, shards=4, server_flags=["--memory", "435MiB"]) as cluster:
        server = cluster.servers[0]
        with connect(cluster) as client:
            table = client.table("t", dim=DIM, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
            for ids in (np.arange(800_000) % 550_000).reshape(-1, BATCH):
                table.update(ids, np.full((BATCH, DIM), -1, np.float32))
                table.flush()
            server.kill()
            server.start()
            assert (table.read(np.arange(1000))[0] == 2).all()
        [peak_kib] = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{server.pid}/status").read_text())
        assert int(peak_kib) <= 512 << 10


def test_removed_ids_do_not_fill_a_server_whose_table_is_limited(tmp_path: Path) -> None:
    """About 1.5 million rows fit."""
    with (
        Cluster(tmp_path, servers=1, shards=1, server_flags=["--memory", "32MiB"]) as cluster,
        connect(cluster) as client,
    ):
        limit = 1_200_000
        table = client.table(
            "t", dim=16, optimizer=embank.Sgd(lr=1.0), retention=embank.Retention(max_rows=limit)
        )

        def row_count() -> int:
            shards = table.stats(shards=True).shards
            assert shards
            return shards.rows

        for ids in np.arange(2 * limit).reshape(-1, BATCH):
            table.update(ids, np.ones((BATCH, 16), np.float32))
            table.flush()
            wait_until(lambda: row_count() <= limit, "the eviction has caught up")
