"""A large step takes one optimizer step on each shard, or none."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank
from harness import Cluster, wait_until

EXACT = embank.Staleness(slack=0)
ONE_STEP = """
import sys
import embank, numpy as np

def most_reserved():
    with open("/proc/self/status") as lines:
        return next(int(it.split()[1]) for it in lines if it.startswith("VmPeak")) << 10

with embank.connect(sys.argv[1], cache=embank.CacheConfig(wire="f32")) as client:
    table = client.table("wide", 64, optimizer=embank.Sgd(1), init=embank.Zeros())
    job = client.job("many", [table], host=0, hosts=4096, synchronous=False)
    ids, before = np.arange(100_000), most_reserved()
    job.step([(table, ids, np.ones((len(ids), 64), np.float32))])
    job.drain()
    print(most_reserved() - before)
    assert (table.read(ids)[0] == -1).all()
    job.close()
"""


def test_the_pushes_of_a_large_step_do_not_each_reserve_room_for_all_its_rows():
    with embank.local(shards=1) as client:
        command = [sys.executable, "-c", ONE_STEP, client.address]
        reserved = int(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert reserved < 10 << 30, "its gradients have 26 MB"


def step_on_hosts(address, names, rows_by_host, wire="f32"):
    """Each host takes one step, in which it adds 1 to so many rows of each table. Returns their errors."""

    def train(host):
        with embank.connect(address, timeout=120, cache=embank.CacheConfig(wire=wire)) as client:
            tables, ids = [client.table(it) for it in names], np.arange(rows_by_host[host])
            try:
                with client.job("run", tables, host=host, hosts=len(rows_by_host)) as job:
                    job.step([(it, ids, -np.ones((len(ids), it.dim), np.float32)) for it in tables])
                    job.drain()
            except embank.Error as error:
                return error

    with ThreadPoolExecutor(len(rows_by_host)) as pool:
        return list(pool.map(train, range(len(rows_by_host))))


def new_table(client, name, dim=1024, staleness=EXACT):
    return client.table(name, dim, optimizer=embank.Sgd(1), init=embank.Zeros(), staleness=staleness)


@pytest.mark.parametrize(
    ("hosts", "dim", "wire", "rows"),
    [(2, 1024, "f32", 2250), (16, 1, "f32", 90_000), (16, 64, "int8", 15_000), (2, 4096, "compact", 9000)],
)
def test_a_large_step_of_leased_and_exact_tables_takes_one_optimizer_step(hosts, dim, wire, rows):
    with embank.local(shards=1) as local:
        leased = local.table("leased", dim)
        exact = new_table(local, "exact", dim)
        assert step_on_hosts(local.address, ["leased", "exact"], [rows] * hosts, wire) == [None] * hosts
        for table in leased, exact:
            assert (table.read(np.arange(rows))[1] == 1).all()
        np.testing.assert_allclose(exact.read(np.arange(rows))[0].mean(), hosts, rtol=0.01)


def test_a_round_of_many_frames_is_on_both_copies_and_in_their_logs(tmp_path):
    rows = 25_000  # One host has 100 MB, and the other has one row.
    with (
        Cluster(tmp_path, servers=2, shards=1) as cluster,
        embank.connect(cluster.address, timeout=120) as client,
    ):
        table = new_table(client, "wide")
        assert step_on_hosts(cluster.address, ["wide"], [rows, 1]) == [None, None]
        for server in cluster.holders():
            server.kill()
            server.start()
            cluster.wait_until_redundant()
            values, versions = table.read(np.arange(rows))
            assert (values[0] == 2).all() and (values[1:] == 1).all() and (versions == 1).all()


def test_a_third_copy_that_was_away_gets_a_round_of_many_frames(tmp_path):
    rows, flags = 20_000, ["--tolerate", 2, "--full-copies", 3]  # 80 MB.
    with (
        Cluster(tmp_path, servers=3, shards=1, init_flags=flags) as cluster,
        embank.connect(cluster.address, timeout=120) as client,
    ):

        def wait_for_three_copies():
            wait_until(lambda: cluster.status()["shards"][0]["tolerates_now"] == 2, "three copies")

        table = new_table(client, "wide")
        wait_for_three_copies()
        *others, third = cluster.holders()
        third.kill()
        assert step_on_hosts(cluster.address, ["wide"], [rows, 1]) == [None, None]
        third.start()
        wait_for_three_copies()
        for server in others:
            server.kill()
        cluster.new_server().start()  # A shard serves only on two machines.
        values, versions = table.read(np.arange(rows))
        assert (values[0] == 2).all() and (values[1:] == 1).all() and (versions == 1).all()


@pytest.mark.parametrize("staleness", [embank.Staleness(slack=0.05), EXACT], ids=["leased", "exact"])
def test_a_step_beyond_the_bound_is_refused_for_every_host_and_moves_no_row(staleness):
    rows_by_host = [31_000, 31_000, 1]  # 243 MiB.
    with embank.local(shards=1) as local:
        table = new_table(local, "wide", staleness=staleness)
        for error, rows in zip(
            step_on_hosts(local.address, ["wide"], rows_by_host), rows_by_host, strict=True
        ):
            assert isinstance(error, embank.UpdatesLost) and (error.refused, error.unknown) == (rows, 0)
            assert "244 MiB" in str(error) and "more shards" in str(error)
        assert not table.read(np.arange(31_000))[1].any()


@pytest.mark.parametrize("staleness", [embank.Staleness(), EXACT], ids=["default", "exact"])
def test_the_only_host_of_a_term_takes_large_steps_exactly(staleness):
    ids, dim = np.arange(9000), 1024  # 35 MiB, which takes three pushes.
    with embank.local(shards=1) as client:
        table = client.table("wide", dim, optimizer=embank.Sgd(1), init=embank.Zeros(), staleness=staleness)
        with client.job("alone", [table], host=0, hosts=1, term=1) as job:
            for _ in range(3):
                job.step([(table, ids, -1 - table.lookup(ids))])
            job.drain()
        values, versions = table.read(ids)
    assert (values == 7).all() and (versions == 3).all()
