"""An all-reduce for the jobs that train in windows, and the rule that they do get there."""

import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from testing.audit.history import History
from testing.audit.verdict import Verdict


class TrainerMissing(Exception):
    """The all-reduce has timed out. That is no error of embank's."""


class FileAllReduce:
    """Sums through files in a `folder`, so it goes on through every fault but a trainer's pause or death."""

    def __init__(self, folder: Path, rank: int, ranks: int, timeout: float, batch: Callable[[], int]) -> None:
        self._folder, self._rank, self._ranks, self._timeout, self._batch = (
            folder,
            rank,
            ranks,
            timeout,
            batch,
        )
        self._given: list[Path] = []

    def __call__(self, floats: NDArray[np.float32]) -> None:
        """A step that is repeated waits on for the same sum."""
        paths = [self._folder / f"{self._batch()}-{rank}" for rank in range(self._ranks)]
        own, deadline = paths[self._rank], time.monotonic() + self._timeout
        if own not in self._given:
            self._folder.mkdir(exist_ok=True)
            floats.tofile(own.with_suffix(".draft"))
            self._given.append(own.with_suffix(".draft").rename(own))
        for rank, path in enumerate(paths):
            while not path.exists():
                if time.monotonic() > deadline:
                    raise TrainerMissing(f"rank {rank}")
                time.sleep(0.002)
        floats[:] = np.sum([np.fromfile(path, np.float32) for path in paths], axis=0)
        while len(self._given) > 1:  # All have read the earlier sums.
            self._given.pop(0).unlink()


def check(history: History, verdict: Verdict) -> None:
    for call in history.of("finish"):
        steps, in_windows = call.data["batches"], call.data["steps_in_windows"]
        why = f"{in_windows} of {steps} were: {call.data['why_out']}"
        claim = "a job that announces its batches takes most steps in windows"
        verdict.calls("10", claim, 2 * in_windows < steps, call, why=why)
