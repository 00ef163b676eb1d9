"""A host that has given up on a silent server, and has yet to reach it again, has not gone."""

import time

import pytest
from trainers import EXACT_WIRE, Trainer, declare_job, step

import embank
from harness import Cluster


def test_a_host_that_is_paused_while_it_redials_a_stalled_server_is_not_missing(tmp_path):
    with (
        Cluster(tmp_path, 2, 2) as cluster,
        Trainer(cluster.address, "a", host=1, hosts=2) as other,
        embank.connect(cluster.address, timeout=12, cache=embank.CacheConfig(**EXACT_WIRE)) as client,
    ):
        table = declare_job(client, "a", host=0, hosts=2)
        other.begin("[step(table) for _ in range(3)] and job.drain()")
        for _ in range(3):
            step(table)
        table.job.drain()
        other.result()
        stalled = cluster.servers + cluster.coordinators
        for node in stalled:
            node.pause()
        other.begin("table.lookup([1])")
        time.sleep(8)
        other.pause()
        for node in stalled:
            node.resume()
        with pytest.raises(embank.Unavailable) as raised:
            for _ in range(100):
                step(table)
        other.kill()
        assert not isinstance(raised.value, embank.HostMissing)
