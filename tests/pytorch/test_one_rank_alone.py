"""`if rank == 0:` is a habit from `torch.save`. Around a call that needs every rank, it is told as such."""

from datetime import timedelta

import pytest
import torch.distributed as dist
from ranks import on_ranks

import embank.torch
from embank.torch.ranks import _ranks


def call_on_the_first_rank(table, rank):
    _ranks._ALONE_AFTER_S = 0.1
    model, folder = embank.torch.Embedding(table), "never-written"
    calls = {
        "save": lambda it: embank.torch.save(folder, {"model": model}, group=it),
        "resume": lambda it: embank.torch.resume(folder, {"model": model}, tables="roll back", group=it),
        "publish": lambda it: embank.torch.publish(folder, model, group=it),
        "save_tables": lambda it: embank.torch.save_tables(model, folder, group=it),
    }
    for name, call in calls.items():
        dist.barrier()
        group = dist.new_group(timeout=timedelta(seconds=20))  # PyTorch 2.6 cannot shorten it afterwards.
        dist.distributed_c10d._set_pg_timeout(timedelta(seconds=1), group)
        if rank == 0:
            with (
                pytest.warns(RuntimeWarning, match=rf"^{name}\(\) has waited .* every rank must call it"),
                pytest.raises(RuntimeError, match=rf"^{name}\(\) did not meet .* every rank must call it"),
            ):
                call(group)


def test_a_call_on_one_rank_alone_warns_while_it_waits_and_says_why_it_failed(client, tmp_path):
    on_ranks(2, call_on_the_first_rank, client.table("ads", 4), tmp_path)
