"""Ranks that stay up from one script to the next, since a script takes far less time than their start."""

import multiprocessing
import tempfile
import traceback
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from fsdp_on_cpu import allow_fsdp_on_cpu

from scenarios.judge import Verdict, judge


class RankPool:
    def __init__(self, size):
        self.size, self._ranks = size, []

    def judge(self, script, place) -> list[Verdict]:
        if not self._ranks:
            self._start()
        for _, pipe in self._ranks:
            pipe.send((script, place))
        return [pipe.recv() for _, pipe in self._ranks]

    def stop(self):
        """The next script gets new ranks."""
        for process, _ in self._ranks:
            process.kill()
            process.join()
        if self._ranks:
            self._folder.cleanup()
        self._ranks = []

    def _start(self):
        context = multiprocessing.get_context("forkserver")
        context.set_forkserver_preload(["embank.torch", "torch._dynamo", "torch.distributed.fsdp", "pytest"])
        self._folder = tempfile.TemporaryDirectory()
        for rank in range(self.size):
            ours, theirs = context.Pipe()
            process = context.Process(target=_serve, args=(rank, self.size, self._folder.name, theirs))
            process.start()
            theirs.close()
            self._ranks.append((process, ours))


def _serve(rank, size, folder, pipe):
    torch.set_num_threads(1)
    allow_fsdp_on_cpu()
    patience = timedelta(seconds=45)
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=size, timeout=patience)
    while True:
        script, place = pipe.recv()
        try:
            pipe.send(judge(script, place))
        except (Exception, pytest.fail.Exception):
            pipe.send(Verdict("cannot be judged", traceback.format_exc()))
