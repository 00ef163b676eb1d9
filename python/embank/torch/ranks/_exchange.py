"""The norm of a gradient of which every rank has a part.

Ranks that use the same row must add up their gradients before those are squared. So each row has an owner,
chosen by its id, to which the others send theirs. A rank sends its gradients once and receives about as many,
however many ranks there are.
"""

from __future__ import annotations

import math
import uuid
import zlib
from collections.abc import Sequence
from datetime import timedelta
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor

from embank import Batch, Table
from embank.torch._errors import WeightError
from embank.torch.ranks._gloo import new_gloo_group
from embank.torch.ranks._ranks import Ranks, default_store

Part = tuple[str, Batch, Tensor]
"""A table's name, and a gradient for each distinct row of a batch."""

_KEY_WIDTH = 4  # In front of a row's gradient go its table's number and its id, as four int32.
_HOST = torch.device("cpu")


class Exchange:
    """Every rank must make it at the same point, and take part in every norm.

    Under ``Join`` a rank that has run out of data cannot tell which of the others' batches end in a norm. So
    those norms go through a group of their own, and are announced in the store, where a thread looks.
    """

    def __init__(self, tables: Sequence[Table], ranks: Ranks, *, in_backward: bool) -> None:
        everyone = ranks.gather((uuid.uuid4().hex, [(it.name, it.dim) for it in tables], in_backward))
        if any(it[2] != in_backward for it in everyone):
            raise ValueError("all ranks must give their optimizers the same in_backward")
        known = sorted({table for _, theirs, _ in everyone for table in theirs})
        self._ranks, self._client, self.name = ranks, tables[0].client, f"embank-{everyone[0][0]}"
        self.numbers = {name: number for number, (name, _) in enumerate(known)}
        """A number for each table that any rank has."""
        self._dims = sorted({dim for _, dim in known})
        self._groups: dict[str, Any] = {}
        self._announced = 0

    def timeout(self) -> float:
        return float(self._client._options["timeout"])

    def powers(self, parts: Sequence[Part], order: float, group: Any, device: torch.device) -> Tensor:
        """For each table, by its number: the norm of the sum of all ranks' ``parts``, before its root."""
        packed = [
            self._pack([it for it in parts if it[2].shape[1] == dim], dim, device) for dim in self._dims
        ]
        to_send = np.stack([counts for _, counts in packed], axis=1)
        to_receive = torch.empty(to_send.shape, dtype=torch.int64, device=device)
        dist.all_to_all_single(to_receive, torch.from_numpy(to_send).to(device), group=group)
        totals, is_max = torch.zeros(len(self.numbers), dtype=torch.float64, device=device), order == math.inf
        for (rows, sent), counts in zip(packed, to_receive.T.tolist(), strict=True):
            received = rows.new_empty(sum(counts), rows.shape[1])
            dist.all_to_all_single(received, rows, counts, sent.tolist(), group=group)
            numbers, sums = self._add_up(received)
            by_row = sums.abs().amax(1) if is_max else sums.abs().pow(order).sum(1)
            totals.scatter_reduce_(0, numbers, by_row.double(), "amax" if is_max else "sum")
        dist.all_reduce(totals, dist.ReduceOp.MAX if is_max else dist.ReduceOp.SUM, group=group)
        return totals

    def powers_in_join(self, parts: Sequence[Part], order: float) -> Tensor:
        self.announce(order)
        return self.powers(parts, order, self.own_group(), _HOST)

    def meet(self, purpose: str) -> Any:
        """Returns a group once all ranks have come for one purpose, and otherwise raises.

        It is for PyTorch's own functions, which a program may well call on one rank alone. In the model's
        group that rank's collective would meet DDP's all-reduce.
        """
        tag = zlib.crc32(purpose.encode())
        found = torch.tensor([tag, -tag], device=_HOST)
        try:
            group = self._group("meeting", timedelta(seconds=self.timeout()))
            group.allreduce(found, dist.ReduceOp.MAX).wait()
        except RuntimeError as error:
            raise WeightError(f"every rank must take part in {purpose}, and some did not") from error
        if found[0] != -found[1]:
            raise WeightError(f"this rank has come for {purpose}, and another rank for something else")
        return group

    def answer(self) -> None:
        """For a rank that has run out of data: takes part in a norm, if the others are waiting with one."""
        if (order := self.awaited()) is not None:
            self.powers_in_join([], order)

    def announce(self, order: float) -> None:
        """Tells the ranks that have run out of data that they are needed in :meth:`own_group`."""
        self._announced += 1
        default_store().set(self.name, f"{self._announced} {order}")

    def awaited(self) -> float | None:
        """The order that the other ranks have announced, if this one has yet to answer."""
        store = default_store()
        number, order = store.get(self.name).split() if store.check([self.name]) else (b"0", b"0")
        return float(order) if int(number) > self._announced else None

    def own_group(self) -> Any:
        return self._group("group", dist.default_pg_timeout)

    def _group(self, name: str, timeout: timedelta) -> Any:
        """The first call waits for all ranks."""
        if name not in self._groups:
            store = default_store()
            apart = torch._C._distributed_c10d.PrefixStore(f"{self.name}-{name}", store)
            self._groups[name] = new_gloo_group(apart, self._ranks.rank, self._ranks.size, timeout)
        return self._groups[name]

    def _pack(self, parts: Sequence[Part], dim: int, device: torch.device) -> tuple[Tensor, Any]:
        """The rows in the order of their owners, and how many each owner gets."""
        keys = [np.empty((0, 2), np.uint64)]
        values = [torch.empty(0, dim, dtype=torch.float32, device=device)]
        for name, batch, gradient in parts:
            number = np.full(len(batch), self.numbers[name], np.uint64)
            keys.append(np.stack([number, batch.distinct.view(np.uint64)], axis=1))
            values.append(gradient.to(device, torch.float32))
        joined = np.concatenate(keys)
        mixed = joined.sum(axis=1) * np.uint64(0x9E37_79B9_7F4A_7C15) >> np.uint64(32)
        owners = mixed.astype(np.int64) % self._ranks.size
        columns = [torch.from_numpy(joined.view(np.int32)).to(device), torch.cat(values).view(torch.int32)]
        order = torch.from_numpy(np.argsort(owners, kind="stable")).to(device)
        return torch.cat(columns, dim=1)[order], np.bincount(owners, minlength=self._ranks.size)

    def _add_up(self, received: Tensor) -> tuple[Tensor, Tensor]:
        """Each distinct row's table, and the sum of its gradients."""
        numbers, ids = received[:, :_KEY_WIDTH].cpu().numpy().copy().view(np.int64).T.copy()
        rows = Batch(Batch(ids).inverse * len(self.numbers) + numbers)
        values = received.view(torch.float32)[:, _KEY_WIDTH:]
        indices = torch.from_numpy(rows.inverse).to(values.device)
        tables = torch.from_numpy(rows.distinct.view(np.int64) % len(self.numbers)).to(values.device)
        return tables, values.new_zeros(len(rows), values.shape[1]).index_add_(0, indices, values)
