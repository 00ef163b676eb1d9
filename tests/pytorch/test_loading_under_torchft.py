"""One replica group's load neither takes back the rows that all of them train, nor shuts the others out."""

import pytest
import torch
from counters import counters, counts, program
from ranks import spawn
from test_torchft import lighthouse, start_replica

import embank


def load_after_the_optimizer(_process, address, lighthouse, folder):
    manager = start_replica(0, folder, lighthouse)
    with embank.connect(address) as client:
        optimizer = embank.torch.Optimizer(model := counters(client, "ads"), members=manager)
        with pytest.raises(embank.torch.RowsMismatch, match="`members`"):
            model.load_state_dict({"ads.weight": torch.full((10, 1), 1.0)})
        model.load_state_dict({"ads.weight": torch.full((10, 1), 3.0)})
        optimizer.drain()
    manager.shutdown(wait=False)


def test_a_restarted_hosts_checkpoint_leaves_the_live_rows_and_their_trainers_alone(client, tmp_path):
    with program(client, "ads") as job, lighthouse(1) as address:
        job.train("ads", steps=3)
        spawn(load_after_the_optimizer, (client.address, address, tmp_path), 1)
        job.train("ads")
    assert counts(client, "ads") == [4]
