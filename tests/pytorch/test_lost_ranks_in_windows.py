"""A job that may train in windows ends as any other does, also when a rank is late or has gone."""

import subprocess
import sys
from datetime import timedelta
from functools import partial
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks

import embank
from embank.torch.ranks._all_reduce import Grid, Layout, _new_group
from harness import wait_until
from harness.process import PATIENCE_S

TWO_HOSTS = Layout((0, 1), True, False)
CPU = torch.device("cpu")

# The first rank exits amid a sum, which fails while Python finalizes. The second drops its grid and exits.
EXITING = """
import os, sys, time, torch, torch.distributed as dist, embank
from embank.torch.ranks._all_reduce import Grid, Layout

class Lingering:
    def __del__(self, mkdir=os.mkdir, sleep=time.sleep, sign=sys.argv[2] + "/finalizing"):
        mkdir(sign)
        sleep(1)

rank = int(sys.argv[1])
dist.init_process_group("gloo", f"file://{sys.argv[2]}/store", rank=rank, world_size=2)
grid = Grid("grid", Layout((0, 1), True, False), rank, torch.device("cpu"))
if rank == 0:
    sys.lingering = Lingering()
    try:
        grid.sum(torch.ones(4), "key", timeout=0.1)
    except embank.Unavailable:
        sys.exit(7)
while not os.path.exists(sys.argv[2] + "/finalizing"):
    time.sleep(0.01)
del grid
"""


def test_a_rank_exits_with_its_own_code_whatever_its_sum_is_doing(tmp_path):
    ranks = [subprocess.Popen([sys.executable, "-c", EXITING, it, tmp_path]) for it in "01"]
    try:
        assert [it.wait(2 * PATIENCE_S) for it in ranks] == [7, 0]
    finally:
        for it in ranks:
            it.kill()


def lose_a_rank(_table, rank):
    grid = Grid("grid", TWO_HOSTS, rank, CPU)
    if rank == 1:
        del grid
    else:
        with pytest.raises(embank.HostMissing, match="as when one has exited"):
            grid.sum(torch.ones(4), "key", timeout=PATIENCE_S)


def test_a_sum_that_can_never_succeed_is_no_timeout(shared_client, tmp_path):
    on_ranks(2, lose_a_rank, shared_client.table("unused", 1), tmp_path)


def be_slow(folder, _table, rank):
    grid, floats = Grid("grid", TWO_HOSTS, rank, CPU), torch.ones(4)
    if rank == 0:
        with pytest.raises(embank.HostMissing, match="still waits") as missing:
            grid.sum(floats, "key", timeout=PATIENCE_S, host_timeout=0.1)
        assert missing.value.hosts == [1]
        (folder / "missed").touch()
    wait_until((folder / "missed").exists, "the first host misses the second")
    grid.sum(floats, "key", timeout=PATIENCE_S)
    assert floats.tolist() == [2] * 4
    dist.barrier()


def test_a_slow_host_is_missing_after_the_host_timeout_and_can_catch_up(shared_client, tmp_path):
    on_ranks(2, partial(be_slow, tmp_path), shared_client.table("unused", 1), tmp_path)


def test_a_group_outwaits_a_client_with_a_long_timeout():
    assert _new_group(dist.HashStore(), 0, 1, is_nccl=False).options._timeout > timedelta(days=7)


def test_so_does_one_of_nccl_whose_watchdog_would_end_the_process(monkeypatch):
    class Nccl:
        Options = dist.ProcessGroupNCCL.Options if dist.is_nccl_available() else SimpleNamespace

        def __init__(self, _store, _rank, _size, options):
            self.options = options

    monkeypatch.setattr(dist, "ProcessGroupNCCL", Nccl, raising=False)
    assert _new_group(dist.HashStore(), 0, 1, is_nccl=True).options._timeout > timedelta(days=7)
