"""A synchronous job on a table with `storage="int16"`."""

import model
import numpy as np
import pytest
from test_synchronous import LEASED, SEEDED, finish, optimizers, team_of

import embank
from harness import Cluster


@optimizers
def test_with_no_slack_peeks_show_what_is_stored_and_that_is_exact_to_rounding(cluster, name, optimizer):
    settings = {"optimizer": optimizer, "init": SEEDED, "staleness": embank.Staleness(slack=0)}
    results = []
    for source in "model.train(table, 1, 2)", "(model.train(table, 1), table.flush())[0]":
        with team_of([1, 1], cluster.address, name, storage="int16", **settings) as team:
            expected = model.reference(team.table.read(model.ALL_IDS)[0], optimizer, [1, 1], 40)[0]
            served = team.run(f"[{source} for _ in range(40)]")
            team.run("job.drain()")
            np.testing.assert_allclose(rows := team.table.read(model.ALL_IDS)[0], expected, atol=5e-4)
            results.append((served, rows.tobytes()))
            team.table.client.drop_table(name)
    assert results[0] == results[1]


@pytest.mark.parametrize("wire", ["f32", "compact"])
def test_a_restore_a_failover_and_a_restart_change_no_bit(tmp_path, wire):
    settings = {"optimizer": embank.RowwiseAdagrad(0.03), "staleness": LEASED, "storage": "int16"}
    url, source = tmp_path / "checkpoints", "model.train(table, 100, 2, 0.01)"
    with Cluster(tmp_path, servers=3, shards=4) as cluster:
        job = [2, 1], cluster.address, "t", {"wire": wire}
        with team_of(*job, **settings) as team:
            team.run("model.train(table, 200), job.drain()")
            [next_step] = set(team.run("job.next_step"))
            team.table.client.checkpoint(url, progress=False)
            calm = finish(team, [team.run(source), team.run(source)])
        cluster.run("restore", url)
        with team_of(*job, first_step=next_step, **settings) as team:
            victim = cluster.holders()[0]
            served = [team.run_with_a_fault(source, victim.kill)]
            victim.start()
            cluster.wait_until_redundant()
            served.append(team.run_with_a_fault(source, lambda: (cluster.kill_all(), cluster.start_all())))
            team.run("job.drain()")
            assert (served, *(it.tobytes() for it in team.table.read(model.ALL_IDS))) == calm
