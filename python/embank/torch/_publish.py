"""Publishing a version of a model: its tables and its dense weights at one step."""

from __future__ import annotations

import os
import time
from contextlib import ExitStack
from typing import Any, Literal, overload

import torch
import torch.distributed as dist
from torch import Tensor, nn

from embank import _native
from embank._versions import Dtype, checked_options, to_safetensors
from embank.torch import _sharded
from embank.torch._checkpoint import find_banks
from embank.torch._cut import Cut, tables_of
from embank.torch._hollow import Hollow
from embank.torch._members import members_of
from embank.torch._ranks import Ranks
from embank.torch._saving import Saving

_IN_BACKGROUND: dict[str, Saving[int]] = {}


@overload
def publish(
    url: str | os.PathLike[str], model: nn.Module, *, wait: Literal[True] = True, **options: Any
) -> int: ...
@overload
def publish(
    url: str | os.PathLike[str], model: nn.Module, *, wait: Literal[False], **options: Any
) -> Saving[int]: ...
def publish(  # type: ignore[misc]
    url: str | os.PathLike[str],
    model: nn.Module,
    *,
    wait: bool = True,
    # Off by default, since a call would then not always publish its own step. Turn it on if a slow store must
    # never hold training up. Gain not measured. Journal: journal/design/versions.md.
    skip_if_busy: bool = False,
    drain: bool = True,
    dtype: Dtype = "int8",
    keep: int = 10,
    # Off by default: see `PublishOptions` in crates/admin/src/publish.rs.
    full: bool = False,
    group: dist.ProcessGroup | None = None,
) -> int | Saving[int]:
    """Adds a version of ``model`` to ``url``, for ``embank serve`` and readers. Every rank must call it.

    It has the model's tables and the other tensors of its state dict, as of the same step. Only the rows that
    have changed are written. If it fails, the version before stays the latest.

    A shard writes all of its rows again once its changes outweigh them, so one version needs at most three
    times the size of the rows.

    Args:
        url: A folder, or ``s3://bucket/prefix``, that no other job publishes to. The servers write the rows
            if it is under their ``--checkpoint-root``. If they have none, the rows pass through rank 0, which
            needs the operator's token.
        model: Any module that holds ``embank.torch`` modules. Tensors of bfloat16 become float32.
        wait: Turn it off to hold the ranks only until the dense weights are copied and every shard has begun
            a snapshot. Such a version fails if a primary is lost meanwhile, and the next makes up for it.
        skip_if_busy: While the last version is still being written, publish nothing and return what that
            call did. Otherwise this one waits for it. It needs ``wait=False``.
        drain: Turn it off to leave out the gradients that hosts hold back, which is quicker. A job with
            ``members`` must: one of its groups calls this, and some shards' rows may be of the step before.
        dtype: How the rows are stored.
        keep: How many versions stay there. A reader that falls further behind skips to the latest.
        full: Write every row, so that the version needs no older file.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Returns:
        The version's number, or with ``wait=False`` a :class:`Saving` whose result it is.
    """
    options, ranks, place = (
        checked_options(dtype, keep, full),
        Ranks(group, "publish()"),
        _native.absolute_url(os.fspath(url)),
    )
    if skip_if_busy and wait:
        raise ValueError("skip_if_busy needs wait=False")
    earlier, dense = _IN_BACKGROUND.get(place), list[bytes]()

    def is_busy() -> bool:
        while earlier and not earlier.done():
            if skip_if_busy:
                return True
            time.sleep(0.002)
        return False

    def write() -> int:
        # The job's own count has the empty steps of its drains in it.
        step = max(it.steps for it in cut.moments.values())
        with stack:
            number = cut.transfers.publish(place, cut.needed, dense.pop(), (*options, step))
        tables[0].client._background.make_good(what)
        return number

    what = f"a version for {place}"
    with ranks.in_step(), ExitStack() as unless_begun:
        if ranks.on_first(is_busy) and earlier:
            return earlier
        banks, states = find_banks({"model": model}, ranks)
        tables = tables_of(banks)
        if (has_members := any(members_of(it.job) for it in tables)) and drain:
            raise ValueError(
                "a job with `members` cannot be drained: publish from one group, with drain=False"
            )
        cut = Cut(banks, ranks, drain=None if has_members else drain, holds=not wait)
        if ranks.is_first:
            unless_begun.callback(cut.transfers.end_cut)
        _sharded.align(states, ranks)
        whole = _sharded.gather(states["model"], keep=ranks.is_first)
        ranks.on_first(lambda: dense.append(_dense_weights(whole)))
        stack = unless_begun.pop_all()
        if wait:
            return ranks.on_first(write) or 0
        _IN_BACKGROUND[place] = Saving(write, what, tables[0].client, ranks)
        return _IN_BACKGROUND[place]


def _dense_weights(state: dict[str, Any]) -> bytes:
    tensors = {
        name: it for name, it in state.items() if isinstance(it, Tensor) and not isinstance(it, Hollow)
    }
    widened = {name: it.float() if it.dtype == torch.bfloat16 else it for name, it in tensors.items()}
    return to_safetensors({name: it.numpy(force=True) for name, it in widened.items()})


os.register_at_fork(after_in_child=_IN_BACKGROUND.clear)
