"""From a module's ids to their distinct rows, in host memory."""

from __future__ import annotations

from collections.abc import Sequence
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch._subclasses import FakeTensor

from embank import Client, _packed
from embank._batch import Values
from embank._packed import Packed
from embank.torch._tracing import cannot_export, profiled, refuse_capture
from embank.torch.ranks._job import flush_before_read

Ids = NDArray[np.int64]
Asked = Sequence[tuple[Ids, Ids | None]]
"""For each of a module's banks: the ids of one table after the other's, and where each ends if several."""

ID_TYPES = torch.int64, torch.int32, torch.uint64
INT64 = np.dtype(np.int64)


class Call:
    """One call of a module. It has copies of the ids, since a loader may reuse its buffer.

    Only ``forward`` copies anything to a GPU, and it keeps no copy here. So a prefetch cannot race with the
    model's kernels, and a remembered call takes no GPU memory.
    """

    __slots__ = (
        "__weakref__",
        "form",
        "group",
        "is_announced",
        "packs",
        "padding",
        "prepared",
        "rows",
    )

    def __init__(self, packs: Sequence[Packed], padding: int | None) -> None:
        self.packs, self.is_announced = packs, False
        self.padding = padding
        """The padding's id as it was when the ids were packed.

        A load may change it before the call is made.
        """
        self.rows: Sequence[Values] = ()
        """For each bank, a row for each distinct id."""
        self.group: Any = None
        """The ``Group`` with whose other calls it is to be fetched."""
        self.form: Any = None
        """The ``Form`` of its bags, if their offsets have been guessed too."""
        self.prepared: tuple[object, object, Tensor] | None = None
        """The form and place in which the module is expected to want its output, and that output."""

    def is_for(self, asked: Asked) -> bool:
        if len(asked) == 1:
            return self.packs[0].matches(*asked[0])
        return all(packed.matches(*it) for packed, it in zip(self.packs, asked, strict=True))


def fetch(bank: Any, packs: Sequence[Packed], for_training: bool) -> list[Values]:
    """Fetches the packs' rows in one native call, with one exchange with each server.

    ``bank`` is that of any of the packs.
    """
    with profiled("embank::wait_for_rows"):
        if trainer := bank.trainer:
            trainer.refuse_before_step("look rows up")
        if trainer and trainer.members:
            rows: list[Values] = trainer.members.look_up(partial(_fetch, packs), for_training)
            return rows
        return _fetch(packs, for_training)


def seconds_to_keep(client: Client) -> float:
    """How long rows may be served after their shards have vouched for them.

    As in the cache, that allows for a clock that runs slow.
    """
    return client.cache.max_read_delay * 15 / 16


def _fetch(packs: Sequence[Packed], for_training: bool) -> list[Values]:
    if not for_training:
        flush_before_read([table for it in packs for table in it.tables.tables])
    return _packed.fetch(packs, for_training, torch.get_num_threads())


def host_ids(input: Tensor) -> Ids:
    """``input`` as flat 64-bit ids in host memory. Ids on a GPU cost a synchronisation."""
    refuse_capture()
    if not isinstance(input, Tensor) or input.dtype not in ID_TYPES:
        given = input.dtype if isinstance(input, Tensor) else type(input).__name__
        raise TypeError(f"ids must be a tensor of int32, int64 or uint64, not {given}")
    if type(input) is FakeTensor:  # A strict export of 2.6 may call a module without having traced it.
        raise cannot_export()
    ids = input.numpy(force=True)
    ids = ids if ids.ndim == 1 else ids.reshape(-1)
    return ids if ids.dtype is INT64 else ids.astype(INT64, copy=False)
