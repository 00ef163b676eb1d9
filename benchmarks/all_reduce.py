"""An all-reduce for DDP that takes four exchanges, where Gloo's ring takes two for each rank.

A slow all-reduce would hide the time that rows take, and so flatter whoever is slowest at them.
"""

from concurrent.futures import ThreadPoolExecutor

import torch
import torch.distributed as dist
from torch import nn


def host_and_rail(ranks_on_host):
    """This rank's host, and its rail: the ranks at the same place on every host. All ranks must call it."""
    ranks = torch.arange(dist.get_world_size()).view(-1, ranks_on_host)
    return [dist.new_subgroups_by_enumeration(teams.tolist())[0] for teams in (ranks, ranks.T)]


def direct_hook(ranks_on_host, dtype):
    """A communication hook. Gradients travel as `dtype`, and are added in 32 bits.

    Each rank averages one slice over its host, and then a slice of that over its rail. Two more exchanges
    hand the results back. A host's link carries no more bytes than in a ring.
    """
    groups, thread = host_and_rail(ranks_on_host), ThreadPoolExecutor(1)

    def exchange(slices, group):
        received = torch.empty_like(slices)
        dist.all_to_all_single(received, slices, group=group)
        return received

    def average(gradients, done):
        try:
            part = nn.functional.pad(gradients, (0, -len(gradients) % dist.get_world_size())).to(dtype)
            for group in groups:
                part = exchange(part.view(group.size(), -1), group).float().mean(0).to(dtype)
            for group in reversed(groups):
                part = exchange(part.repeat(group.size(), 1), group).flatten()
            done.set_result(gradients.copy_(part[: len(gradients)]))
        except Exception as error:
            done.set_exception(error)

    def hook(_state, bucket):
        done = torch.futures.Future()
        thread.submit(average, bucket.buffer(), done)
        return done

    return hook
