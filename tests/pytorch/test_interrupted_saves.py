"""Wherever a signal meets a save or a resume, all ranks raise, and can go on together."""

import itertools
import signal
from functools import partial
from unittest.mock import patch

import torch
import torch.distributed as dist
from ranks import on_ranks

import embank
from embank.torch import Embedding, Optimizer, resume, save

HALF = "all_gather_single" if hasattr(dist.distributed_c10d, "all_gather_single") else "all_gather"


class Preempted(Exception):
    """As torchrun's own, it cannot be unpickled."""

    def __init__(self, message, number):
        super().__init__(message)


def preempt(number, _frame):
    raise Preempted("preempted", number)


def signal_in_turn(folder, table, rank):
    """One rank gets the signal between the halves of a gather. Returns how many gathers each call has."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGUSR1, preempt)
    model = Embedding(table)
    optimizer, all_gather = Optimizer(model), getattr(dist.distributed_c10d, HALF)
    calls = [
        partial(save, folder, {"model": model}),
        partial(resume, folder, {"model": model}, tables="roll back"),
    ]
    calls[0]()
    counts = []
    for call in calls:
        for turn in itertools.count():
            halves, (target, kind) = itertools.count(), divmod(turn % 4, 2)

            def gather(*arguments, turn=turn, halves=halves, target=target, kind=kind, **options):
                if next(halves) == 2 * turn + 1 and rank == target:
                    signal.raise_signal([signal.SIGINT, signal.SIGUSR1][kind])
                return all_gather(*arguments, **options)

            optimizer.zero_grad()
            model(torch.tensor([rank])).sum().backward()
            optimizer.step()
            raised = None
            with patch.object(dist.distributed_c10d, HALF, gather):
                try:
                    call()
                except (KeyboardInterrupt, Preempted, RuntimeError) as error:
                    raised = repr(error)
            dist.all_gather_object(everywhere := [None, None], raised)
            if not any(everywhere):
                break
            # A signal in the very last gather comes too late for the others, who have finished.
            # On PyTorch 2.6, `gather_object` adds a lone half, so the signal may be in that gather's first.
            is_last = next(halves) <= 2 * turn + 2 + (HALF == "all_gather")
            for it in [everywhere[target]] if is_last else everywhere:
                assert ["KeyboardInterrupt", "Preempted"][kind] in it, (turn, everywhere)
        counts.append(turn)
    optimizer.step()
    optimizer.drain()
    assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
    return counts


def test_a_signal_in_any_collective_leaves_the_ranks_in_step(tmp_path):
    with embank.local(shards=1) as client:
        counts = on_ranks(2, partial(signal_in_turn, tmp_path / "saved"), client.table("ads", 2), tmp_path)
    assert counts[0] == counts[1] and min(counts[0]) > 10
