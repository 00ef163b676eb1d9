"""Only steps that have gradients for a table make its rows age."""

import time

import pytest
import torch

import embank
import embank.torch

IDS = torch.arange(100)


@pytest.mark.filterwarnings("ignore:.*not being trained")
@pytest.mark.parametrize("stage", ["no steps", "another table", "skipped batches"])
def test_backward_passes_whose_gradients_are_discarded_age_no_row(stage):
    with embank.local() as client:
        tables = [client.table("ads", 4, retention=embank.Retention(ttl=4)), client.table("other", 4)]
        ads, other = model = torch.nn.ModuleList(map(embank.torch.Embedding, tables))
        optimizer = embank.torch.Optimizer(model)
        (ads(IDS) + other(IDS)).sum().backward()
        optimizer.step()
        optimizer.drain()
        for _ in range(80):
            model.zero_grad()
            (other if stage == "another table" else ads)(IDS).sum().backward()
            if stage == "skipped batches":
                optimizer.zero_grad()
                optimizer.step()
            time.sleep(0.1)
        assert client.table_stats("ads")[0] == len(IDS)
