"""The norm of a gradient of which every rank has a part.

Ranks that use the same row must add up their gradients before those are squared. So each row has an owner,
chosen by its id, to which the others send theirs. A rank sends its gradients once and receives about as many,
however many ranks there are.
"""

from __future__ import annotations

import uuid
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor

from embank import Batch, Table
from embank.torch._ranks import Ranks

Part = tuple[Table, Batch, Tensor]

_KEY_WIDTH = 4  # In front of a row's gradient go its table's number and its id, as four int32.
_HOST = torch.device("cpu")


class Exchange:
    """Every rank must make it at the same point, and take part in every norm.

    Under ``Join`` a rank that has run out of data cannot tell which of the others' batches end in a norm. So
    those norms go through a group of their own, and are announced in the store, where a thread looks. Under
    ``in_backward``, which allows no clipping, the ranks' votes go the same way.
    """

    def __init__(self, tables: Sequence[Table], ranks: Ranks, *, in_backward: bool) -> None:
        everyone = ranks.gather((uuid.uuid4().hex, [(it.name, it.dim) for it in tables], in_backward))
        if any(it[2] != in_backward for it in everyone):
            raise ValueError("all ranks must give their optimizers the same in_backward")
        known = sorted({table for _, theirs, _ in everyone for table in theirs})
        self._ranks, self.name = ranks, f"embank-{everyone[0][0]}"
        self._numbers = {name: number for number, (name, _) in enumerate(known)}
        self._dims = sorted({dim for _, dim in known})
        self._own_group: Any = None
        self._announced = 0

    def squared_norm(self, parts: Sequence[Part], device: torch.device, *, in_join: bool) -> Tensor:
        """Of the sum of all ranks' ``parts``, which have one gradient for each distinct row of a table."""
        if not in_join:
            return self._exchange(parts, self._ranks.group, device)
        self.announce()
        return self._exchange(parts, self.own_group(), _HOST).to(device)

    def answer(self) -> None:
        """For a rank that has run out of data: takes part in a norm, if the others are waiting with one."""
        if self.is_called():
            self.squared_norm([], _HOST, in_join=True)

    def announce(self) -> None:
        """Tells the ranks that have run out of data that they are needed in :meth:`own_group`."""
        self._announced += 1
        dist.distributed_c10d._get_default_store().set(self.name, str(self._announced))

    def is_called(self) -> bool:
        store = dist.distributed_c10d._get_default_store()
        return store.check([self.name]) and int(store.get(self.name)) > self._announced

    def own_group(self) -> Any:
        """The first call waits for all ranks."""
        if self._own_group is None:
            store = dist.distributed_c10d._get_default_store()
            apart = torch._C._distributed_c10d.PrefixStore(f"{self.name}-group", store)
            self._own_group = dist.ProcessGroupGloo(
                apart, self._ranks.rank, self._ranks.size, dist.default_pg_timeout
            )
        return self._own_group

    def _exchange(self, parts: Sequence[Part], group: Any, device: torch.device) -> Tensor:
        packed = [self._pack([it for it in parts if it[0].dim == dim], dim, device) for dim in self._dims]
        to_send = np.stack([counts for _, counts in packed], axis=1)
        to_receive = torch.empty(to_send.shape, dtype=torch.int64, device=device)
        dist.all_to_all_single(to_receive, torch.from_numpy(to_send).to(device), group=group)
        total = torch.zeros((), dtype=torch.float32, device=device)
        for (rows, sent), counts in zip(packed, to_receive.T.tolist(), strict=True):
            received = rows.new_empty(sum(counts), rows.shape[1])
            dist.all_to_all_single(received, rows, counts, sent.tolist(), group=group)
            if len(received):
                total += self._add_up(received).square().sum()
        dist.all_reduce(total, group=group)
        return total

    def _pack(self, parts: Sequence[Part], dim: int, device: torch.device) -> tuple[Tensor, Any]:
        """The rows in the order of their owners, and how many each owner gets."""
        keys = [np.empty((0, 2), np.uint64)]
        values = [torch.empty(0, dim, dtype=torch.float32, device=device)]
        for table, batch, gradient in parts:
            number = np.full(len(batch), self._numbers[table.name], np.uint64)
            keys.append(np.stack([number, batch.distinct.view(np.uint64)], axis=1))
            values.append(gradient.to(device))
        joined = np.concatenate(keys)
        mixed = joined.sum(axis=1) * np.uint64(0x9E37_79B9_7F4A_7C15) >> np.uint64(32)
        owners = mixed.astype(np.int64) % self._ranks.size
        columns = [torch.from_numpy(joined.view(np.int32)).to(device), torch.cat(values).view(torch.int32)]
        order = torch.from_numpy(np.argsort(owners, kind="stable")).to(device)
        return torch.cat(columns, dim=1)[order], np.bincount(owners, minlength=self._ranks.size)

    def _add_up(self, received: Tensor) -> Tensor:
        numbers, ids = received[:, :_KEY_WIDTH].cpu().numpy().copy().view(np.int64).T.copy()
        rows = Batch(Batch(ids).inverse * len(self._numbers) + numbers)
        values = received.view(torch.float32)[:, _KEY_WIDTH:]
        indices = torch.from_numpy(rows.inverse).to(values.device)
        return values.new_zeros(len(rows), values.shape[1]).index_add_(0, indices, values)
