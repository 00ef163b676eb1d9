"""The all-reduce of a job in windows gives all ranks the same sum, and loses no flag."""

import math
from functools import partial
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks

from embank.torch.ranks._all_reduce import Grid, Layout, _new_group, add_up

CPU = torch.device("cpu")


def floats_of(rank, length):
    return torch.randn(length, generator=torch.Generator().manual_seed(rank))


def sum_in_each_layout(layouts, _table, rank):
    for number, layout in enumerate(layouts):
        grid = Grid(f"grid-{number}", layout, rank, CPU)
        for length in 1, 7, 10_001, 100_003:
            grid.sum(ours := floats_of(rank, length), length, timeout=60)
            exact = sum(floats_of(it, length).double() for it in range(6))
            assert (ours - exact).abs().max() < (1e-5 if layout.is_exact else 0.1)
            assert torch.equal(ours, ours.bfloat16().float()) != layout.is_exact
            dist.all_gather_object(everyones := [None] * 6, ours)
            assert all(torch.equal(it, ours) for it in everyones)


def test_all_ranks_get_the_same_sum_however_they_are_spread_over_hosts(shared_client, tmp_path):
    hosts = (0, 1, 2, 0, 1, 2), (0, 0, 0, 0, 1, 1), (0, 0, 0, 1, 1, 2), (0, 1, 2, 3, 4, 5)
    layouts = [Layout(it, is_exact, False) for it in hosts for is_exact in (True, False)]
    on_ranks(6, partial(sum_in_each_layout, layouts), shared_client.table("unused", 1), tmp_path)


def test_a_sum_over_2000_ranks_keeps_a_lone_flag_and_does_not_stall():
    """It plays the first rank, which adds up the first floats. All others give 1 and 0, and that 1 and 1."""

    class Axis:
        def __init__(self, size, ranks_before):
            self.size, self.others = lambda: size, [ranks_before]

        def alltoall_base(self, received, slices, *_):
            received.copy_(slices[0].expand_as(received))
            if self.others:
                received[1:, 0], received[1:, 1] = self.others.pop(), 0
            return SimpleNamespace(wait=bool)

    sizes = Layout(tuple(it // 8 for it in range(2000)), False, False).axes()
    assert sizes == [8, 5, 5, 5, 2]
    axes = [Axis(size, math.prod(sizes[:at])) for at, size in enumerate(sizes)]
    assert add_up(torch.ones(100_000), axes, torch.bfloat16, CPU)[:2].tolist() == [2000, 1]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_the_sum_comes_back_from_the_models_device(device, dtype):
    group = _new_group(dist.HashStore(), 0, 1, is_nccl=device.type == "cuda")
    summed = add_up(floats := floats_of(0, 1001), [group, group], dtype, device)
    assert summed.device == CPU and torch.equal(summed, floats.to(dtype))
