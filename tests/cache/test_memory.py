"""What a cache really takes of its process's memory."""

import multiprocessing
from contextlib import ExitStack
from pathlib import Path

import numpy as np

import embank

MIB = 1 << 20
COUNTING = {"optimizer": embank.Sgd(lr=1.0), "init": embank.Zeros()}


def resident_mib():
    lines = Path("/proc/self/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmRSS")) / 1024


def in_new_process(function, *arguments):
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        return pool.apply(function, arguments)


def growth_with_many_announced_batches(address, name, limit_mib):
    random = np.random.default_rng(0)
    with embank.connect(address, cache=embank.CacheConfig(bytes=limit_mib * MIB)) as client:
        table = client.table(name, 64)

        def step(fields):
            wanted = [(table, ids) for ids in random.integers(2**40, size=(fields, 8000 // fields))]
            client.prefetch_many(wanted)
            client.lookup_many(wanted)

        for _ in range(20):
            step(32)
        before = resident_mib()
        for _ in range(40):
            step(200)
        return resident_mib() - before


def test_many_announced_batches_of_one_table_stay_within_the_caches_bytes(cluster, name):
    assert in_new_process(growth_with_many_announced_batches, cluster.address, name, 16) < 16


def growth_with_many_widths(address, limit_mib):
    rows, tables = 10_000, []
    with embank.connect(address, cache=embank.CacheConfig(bytes=limit_mib * MIB)) as client:
        before = resident_mib()
        for dim in range(256, 288, 4):
            tables.append(table := client.table(f"t{dim}", dim, **COUNTING))
            for ids in np.split(np.arange(rows), 40):
                for step in range(3):
                    assert (table.lookup(ids) == step * ids[:, None]).all()
                    table.update(ids, np.broadcast_to(-ids[:, None].astype(np.float32), (len(ids), dim)))
                # A few rows of each width stay in use.
                client.lookup_many([(it, np.arange(0, rows, 500)) for it in tables])
        grown = resident_mib() - before
        client.flush()
        for table in tables:
            assert (table.lookup(np.arange(rows)) == 3 * np.arange(rows)[:, None]).all()
        return grown


def test_tables_of_many_widths_share_the_caches_bytes():
    with embank.local(shards=2) as client:
        assert in_new_process(growth_with_many_widths, client.address, 32) < 2 * 32


def test_wide_rows_leave_room_for_the_slots_that_narrow_ones_have_left_behind(cluster, name):
    def fill(client, dim, rows):
        table = client.table(f"{name}-{dim}", dim)
        for ids in np.split(np.arange(rows), 100):
            for _ in range(2):
                table.lookup(ids)
        return table.stats().bytes

    config = embank.CacheConfig(bytes=4 * MIB)
    with embank.connect(cluster.address, cache=config) as client:
        alone = fill(client, 256, 10_000)
    with embank.connect(cluster.address, cache=config) as client:
        fill(client, 1, 100_000)
        assert 0.4 * alone < fill(client, 256, 10_000) < 0.75 * alone


def test_rows_that_were_read_for_a_later_step_survive_a_change_of_widths(cluster, name):
    config, ids = embank.CacheConfig(bytes="256KiB", wire="f32"), np.arange(2000)
    dims = list(range(32, 128, 4))  # One for each step.
    with ExitStack() as stack:
        clients = [stack.enter_context(embank.connect(cluster.address, cache=config)) for _ in range(2)]
        hosts = [{dim: client.table(f"{name}-{dim}", dim) for dim in dims} for client in clients]
        rows = {dim: np.arange(len(ids) * dim, dtype=np.float32).reshape(-1, dim) for dim in dims}
        for dim, table in hosts[0].items():
            table.overwrite(ids, rows[dim])
        jobs = [
            it.job(name, list(hosts[host].values()), host=host, hosts=2) for host, it in enumerate(clients)
        ]

        def wanted(host, step):
            """Many rows of a new width, and a few of each earlier one, whose pools have gaps by then."""
            own = np.split(ids, 2)[host]
            few = [(hosts[host][dim], own[step::50]) for dim in dims[:step]]
            return few + [(hosts[host][dim], own) for dim in dims[step : step + 1]]

        for step in range(len(dims)):
            for host, (client, job) in enumerate(zip(clients, jobs, strict=True)):
                batches = wanted(host, step)
                for (table, own), served in zip(batches, client.lookup_many(batches), strict=True):
                    assert (served == rows[table.dim][own]).all()
                client.prefetch_many(wanted(host, step + 2), steps_ahead=2)
                job.step()
