"""All that differs between this version of embank and `9f143e4`, which the same scripts also measure.

That commit has no declared jobs and no `slack`. It steers staleness by the loss, and numbers a host's steps
by counting collective operations. Delete this file once nobody compares with it.
"""

import inspect

import torch
import torch.distributed as dist

import embank
import embank.torch

HAS_SLACK = hasattr(embank.Staleness, "slack")
_STEERS_BY_LOSS = "loss" in inspect.signature(embank.torch.Optimizer.step).parameters


def staleness(slack):
    """A table's settings for this `slack`, where `None` is the default."""
    return embank.Staleness() if slack is None else embank.Staleness(slack=slack)


def step(sparse, loss):
    if not _STEERS_BY_LOSS:
        return sparse.step()
    # A step counts only if it has a collective of all ranks, which the direct all-reduce lacks.
    if dist.is_initialized():
        dist.broadcast(torch.zeros(1), 0, async_op=True)
    sparse.step(loss=loss)


def drain(sparse):
    """Returns once this rank's updates are acknowledged. Every rank calls it."""
    sparse.drain() if hasattr(sparse, "drain") else sparse.flush()


def updates_applied(client, table):
    """How many updates the servers have applied. An update is one rank's gradient for a row in one step."""
    return client.table_stats(table.name)[1]
