"""examples/train.py under torchrun, with the real ramp."""

import os
import signal
import uuid

import launch
import numpy as np
import train
from test_examples import processes_with

import embank
from harness import Cluster, wait_until

STEPS, SAVED_AT = 1300, 1100
SETTINGS = (
    f"--batch 32 --dim 4 --stride 4 --no-sharing --device cpu --heldout-samples 2048 --save-every {SAVED_AT}"
)


def arguments(cluster, folder, steps):
    ours = ["--steps", str(steps), "--checkpoints", str(folder / "run"), "--on-restart", "roll back"]
    return [cluster.address, *SETTINGS.split(), *ours]


def finish(cluster, folder, ids):
    """Returns the report, the rows and their versions, and how many updates they have had."""
    with launch.Job(2, arguments(cluster, folder, STEPS)) as job:
        report = job.report()
    with embank.connect(cluster.address) as client:
        return report, client.table("clicks").read(ids), client.table_stats("clicks")[1]


def test_a_save_a_servers_death_and_a_resume_change_no_bit(tmp_path, monkeypatch):
    monkeypatch.setenv("MARK", mark := uuid.uuid4().hex)
    with Cluster(tmp_path / "calm", servers=2, shards=4) as cluster:
        options = train.parse(arguments(cluster, tmp_path, STEPS))
        batches = [
            [embank.Batch(it.ids).distinct for it in train.training_data(options, rank)] for rank in (0, 1)
        ]
        rows = embank.Batch(np.concatenate(batches[0] + batches[1]))
        calm = finish(cluster, tmp_path / "calm", rows.distinct)
    # It enters at step 512, and again at the first vote after the save.
    assert (calm[0]["stride"], calm[0]["steps_in_windows"]) == (4, STEPS - 512 - 128)

    def await_step(step):
        probe = np.intersect1d(batches[0][step], rows.distinct[rows.counts == 1])
        wait_until(lambda: table.read(probe)[1].any(), f"step {step}", 600)

    with Cluster(tmp_path / "troubled", servers=3, shards=4) as cluster:
        endless = arguments(cluster, tmp_path / "troubled", 2 * SAVED_AT - 1)
        with embank.connect(cluster.address) as client, launch.Job(2, endless):
            table = train.open_table(client, options)
            await_step(1030)
            cluster.holders()[0].kill()
            await_step(1250)
            for rank in set(processes_with(f"MARK={mark}")) & set(processes_with("LOCAL_RANK=1")):
                os.kill(rank, signal.SIGKILL)
        troubled = finish(cluster, tmp_path / "troubled", rows.distinct)
    assert troubled[0]["steps_in_windows"] == STEPS - SAVED_AT - 128
    assert troubled[0]["log_loss"] == calm[0]["log_loss"]
    np.testing.assert_equal(troubled[1], calm[1])
    assert troubled[2] == calm[2] == rows.counts.sum()
