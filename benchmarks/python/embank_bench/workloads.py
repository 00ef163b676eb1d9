"""The generated workloads of `embank bench`, for training loops written in Python."""

from __future__ import annotations

import numpy as np
import numpy.typing as npt

from embank_bench import _native


class Stream:
    """An endless, repeatable stream of samples: the ones that `embank bench` gives to a worker.

    Args:
        name: `clicks`, `visits`, `shop`, `standin`, `longtail` or `storm`. See `embank bench --help`.
        seed: Draws the ids, the hidden model and the samples.
        worker: Whose samples these are. `None` gives the held-out ones.

    >>> ids, labels = Stream("clicks", worker=0).take(512)
    >>> ids.shape, labels.shape
    ((512, 26), (512,))
    """

    def __init__(self, name: str, *, seed: int = 0, worker: int | None = 0) -> None:
        self._stream = _native.Stream(name, seed, worker)

    def take(self, count: int, *, clock: int = 0) -> tuple[npt.NDArray[np.uint64], npt.NDArray[np.float32]]:
        """The next `count` samples' ids, and their labels.

        `clock` is how many samples the whole job has seen. Only `visits` depends on it: it drifts.
        """
        ids, labels, width = self._stream.take(count, clock)
        return ids.reshape(count, width), labels
