"""Publishing a version of a model: its tables and its dense weights at one step."""

from __future__ import annotations

import os
import time
from typing import Any, Literal, overload

import torch.distributed as dist
from torch import nn

from embank import Conflict, Unavailable, _native
from embank._versions import Dtype, checked_options
from embank.torch.modules._uses import uses_on_ranks
from embank.torch.ranks import _sharded
from embank.torch.ranks._members import Members, members_of
from embank.torch.ranks._ranks import Ranks
from embank.torch.saves._checkpoint import find_banks
from embank.torch.saves._cut import SnapshotPoint, tables_of
from embank.torch.saves._saving import Saving
from embank.torch.saves._served import dense_weights, special_ids
from embank.torch.state._ownership import on_any_rank, steps_taken, trained_here

_IN_BACKGROUND: dict[str, Saving[int]] = {}
# How long a background version lets the job wait for a coordinator, which training does not need.
_PATIENCE_S = 5
_CUTS = 4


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
        model: Any module that holds ``embank.torch`` modules. Tensors of bfloat16 become float32. If
            ranks have different parameters under one name, rank 1's is called ``rank1.NAME``, and so on.
        wait: Turn it off to hold the ranks only until the dense weights are copied and every shard has begun
            a snapshot. Such a version fails if a primary is lost meanwhile, and the next makes up for it.
        skip_if_busy: While the last version is still being written, only drain, and return what that
            call did. Otherwise this one waits for it. It needs ``wait=False``.
        drain: Turn it off to leave out the gradients that hosts hold back, which is quicker. A job with
            ``members`` must, and only one of its groups calls this. If the others leave that group behind
            meanwhile, some shards' rows may be of later steps.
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
    earlier, what = _IN_BACKGROUND.get(place), f"a version for {place}"
    outages: list[Unavailable] = []

    def is_busy() -> bool:
        while earlier and not earlier.done():
            if skip_if_busy:
                return True
            time.sleep(0.002)
        return False

    def hold_rows() -> None:
        """Has the shards hold this step's rows.

        Even a version that is waited for needs that, since this process may be paused while its job is
        started anew.
        """
        try:
            if not wait:
                client._connect().await_coordinator(_PATIENCE_S)
            cut.transfers = client._transfers(wait)
            cut.moments = cut.ask_shards(holds=True)
        except Unavailable as outage:
            outages.append(outage)

    def write(cuts_left: int = 0) -> int:
        if outages:
            raise outages.pop()
        # A job's `next_step` would count its drains' empty steps. Only the tables' counts outlive a program
        # that never saves.
        step = max(max(cut.moments[name].steps, steps[name]) for name in own or steps)
        try:
            number = cut.transfers.publish(place, cut.needed, dense, (*options, step), special)
        except Conflict:  # A shard that has lost the cut cannot make it again if others write its tables.
            if not cuts_left or (moments := cut.ask_shards(holds=True)) == cut.moments:
                raise
            runs_on = has_members or any(it.trainer and not it.trainer.is_synchronous for it in banks)
            if not runs_on and any(moments[it] != cut.moments[it] for it in own):
                raise
            cut.moments = moments
            return write(cuts_left - 1)
        finally:
            cut.transfers.end_cut()
        client._background.make_good(what)
        return number

    with ranks.in_step():
        is_skipped = ranks.on_first(is_busy)
        banks, states = find_banks({"model": model}, ranks)
        tables = tables_of(banks)
        client = tables[0].client
        members = [it for job in {table.job for table in tables} if (it := members_of(job))]
        if (has_members := bool(members)) and drain:
            raise ValueError(
                "a job with `members` cannot be drained: publish from one group, with drain=False"
            )
        if has_members:  # No later round can close without this group, unless the others leave it behind.
            ranks.on_all(lambda: list(map(Members.settle, members)), is_long=True)
        # A skipped version drains too, or the trained rows would depend on how quick the store is.
        cut = SnapshotPoint(banks, ranks, drain=None if has_members else drain, holds=True, asks=False)
        if is_skipped and earlier:
            return earlier
        unfrozen = (name for it in banks if it.weight().requires_grad for name in it.names)
        own = on_any_rank(trained_here(banks), ranks) or on_any_rank(unfrozen, ranks)
        steps, uses = steps_taken(banks, ranks), uses_on_ranks({"": model}, banks, ranks)
        special = special_ids(model, banks, uses, ranks)
        _sharded.align(states, ranks)
        dense = dense_weights(model, states["model"], uses, ranks)
        ranks.on_first(hold_rows)
        if wait:
            return ranks.on_first(lambda: write(_CUTS - 1))
        _IN_BACKGROUND[place] = Saving(write, what, client, ranks)
        return _IN_BACKGROUND[place]


os.register_at_fork(after_in_child=_IN_BACKGROUND.clear)
