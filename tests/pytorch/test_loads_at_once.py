"""Ranks that share a cache but have no optimizer load a state dict without taking turns."""

from copy import deepcopy
from unittest.mock import patch

import torch
import torch.distributed as dist
from ranks import on_ranks

import embank
from embank import _generations
from embank.torch import Optimizer, convert, replace_current_rows

IDS = torch.arange(8)


def make(client):
    model = torch.nn.Sequential(torch.nn.Embedding(len(IDS), 4))
    return convert(model, client, optimizer=embank.Adagrad(0.1), if_exists="keep")


def load_and_be_overtaken(model, state_dict):
    overwrite, refusals = embank.Table.overwrite, []

    def late_overwrite(*args):
        embank.Table.overwrite = overwrite
        dist.barrier()  # The other load begins,
        dist.barrier()  # and has shut this one out.
        try:
            overwrite(*args)
        except embank.UpdatesLost as refusal:
            refusals.append(refusal)
            raise
        finally:
            dist.barrier()

    with patch.object(embank.Table, "overwrite", late_overwrite):
        model.load_state_dict(state_dict)
    assert len(refusals) == 1


def load_and_overtake(model, state_dict):
    write = _generations._write

    def late_write(*args):
        _generations._write = write
        dist.barrier()  # The other load writes,
        dist.barrier()  # and has been refused.
        return write(*args)

    dist.barrier()
    with patch.object(_generations, "_write", late_write):
        model.load_state_dict(state_dict)


def train_and_load(table, rank):
    model = make(table.client)
    first, rows, optimizer = deepcopy(model.state_dict()), model(IDS).detach(), Optimizer(model)
    model(IDS).sum().backward()
    optimizer.step()
    optimizer.drain()
    assert not torch.equal(model(IDS), rows)
    model, optimizer = make(table.client), None
    with replace_current_rows():
        (load_and_be_overtaken, load_and_overtake)[rank](model, first)
    return torch.equal(model(IDS), rows)


def test_the_later_load_is_not_told_that_the_earlier_ones_write_was_refused(client, tmp_path):
    make(client)
    assert on_ranks(2, train_and_load, client.table("unused", 1), tmp_path) == [True, True]
