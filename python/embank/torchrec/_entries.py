"""The entries of the cluster's tables in a model's state dict. They have TorchRec's keys and shapes.

An entry names its table's moment. A load takes note of that, and the tables' next use checks it. So the rows
may be restored before the load or after, but a script that forgets them cannot train on.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Any, NoReturn

import torch
from torch import Tensor, nn
from torch.distributed.checkpoint.metadata import ChunkStorageMetadata
from torchrec.distributed import model_parallel

from embank import Table
from embank.torch import _patches
from embank.torch._errors import RowsMismatch, WeightError, is_accepting
from embank.torch.state._state_dict import expect_distributed_checkpoints
from embank.torch.tensors._hollow import Hollow
from embank.torch.tensors._moment_tensor import MomentTensor, Named
from embank.torch.tensors._moments import UNKNOWN, describe, is_at, moments_of, record_of
from embank.torch.tensors._visit import current_visit, moments_to_save
from embank.torchrec._moving import Checkpoint
from embank.torchrec._rules import refusal
from embank.torchrec._saves import being_loaded
from embank.torchrec._tables import Moved

if TYPE_CHECKING:
    from embank.torchrec._sharded import Remote


class Entries:
    def __init__(self) -> None:
        self.awaited: dict[Table, str] = {}
        self.was_loaded = False
        self.accounted_for: set[Table] = set()
        """The tables for which a load has said which rows the script expects."""
        self.of_earlier_run: set[str] = set()
        """All the model's banks share this."""
        self.imported: set[Table] = set()
        """The tables that have just got their rows from TorchRec, whose own entries for them then load."""
        self.importable: Checkpoint | None = None
        """TorchRec's own, beside the save that was just restored. Loading it asks for its rows instead."""
        self.with_rows: Callable[[Moved], Tensor] | None = None
        """Makes the entries during an export."""

    def give(self, remote: Remote, prefix: str) -> dict[str, Tensor]:
        expect_distributed_checkpoints()
        make = self.with_rows or partial(self._entry, remote.device)
        entries = {prefix + it.key: make(it) for it in remote.moved}
        if visit := current_visit():  # It is `embank.torch.save` or `resume`, which then covers the rows.
            visit.banks.update(dict.fromkeys(remote.tables._banks))
            return {key: it.clone() for key, it in entries.items()}
        return entries

    def take(self, remote: Remote, state: dict[str, Any], prefix: str) -> list[str]:
        """Removes the entries from ``state``, and returns the keys that it lacks."""
        missing = [prefix + it.key for it in remote.moved if prefix + it.key not in state]
        for it in remote.moved:
            if (given := state.pop(prefix + it.key, None)) is not None:
                self.load(it.table, given)
        return missing

    def load(self, table: Table, given: Any) -> None:
        source = given.source if isinstance(given, MomentTensor) else None
        if is_accepting():
            self.awaited.pop(table, None)
            self.account_for([table])
        elif source is None and table not in self.imported:
            raise _not_a_tensor(table)
        elif source is not None and getattr(source, "table", None) is not table:
            [self.awaited[table]] = source.moments.values()
            if self.awaited[table] not in record_of(table).named:  # Or it is the model's own entry again.
                self.account_for([table])
        self.was_loaded = True

    def account_for(self, tables: list[Table]) -> None:
        self.accounted_for.update(tables)
        self.of_earlier_run.difference_update(it.name for it in tables)

    def plan_load(self, table: Table) -> bool:
        """Returns whether ``torch.distributed.checkpoint`` is to read the table's entry."""
        if is_accepting():
            return False
        if not (table in self.imported or self.importable) or not (found := being_loaded()):
            return table not in self.imported
        checkpoint, moments = found
        if table in self.imported:
            return moments != {None}
        if is_importable := self.importable and checkpoint.is_same_as(self.importable):
            self.awaited[table] = UNKNOWN
        return not is_importable

    def unresumed(self) -> set[str]:
        """The awaited moments that are not those of the save which was resumed."""
        return {saved for table, saved in self.awaited.items() if not record_of(table).has_resumed(saved)}

    def check(self) -> None:
        for (table, saved), now in zip(self.awaited.items(), moments_of(list(self.awaited)), strict=True):
            record = record_of(table)
            if not (is_at(table, saved, now) or record.has_resumed(saved) or record.is_spared):
                raise RowsMismatch(
                    f"the state dict that was loaded belongs with {describe(saved)} in the table "
                    f"{table.name!r}, which has {describe(now, saved)}. Call rows.save(folder) beside "
                    "each save, and rows.restore(folder) beside each load. To go on with the rows as they "
                    "are, load inside `with embank.torch.accept_current_rows():`."
                )
        self.awaited.clear()

    def _entry(self, device: torch.device, moved: Moved) -> Tensor:
        """It is on the model's device, so that ``cpu()`` copies it whenever it copies the other entries."""
        shape = moved.config.num_embeddings, moved.config.embedding_dim
        return _Entry.of(_Present(self, moved.table), shape, torch.float32, device)


class _Present(Named):
    """It follows training, as TorchRec's entries do."""

    def __init__(self, entries: Entries, table: Table) -> None:
        self.entries, self.table = entries, table

    @property
    def names(self) -> list[str]:
        return [self.table.name]

    @property
    def moments(self) -> dict[str, str]:  # type: ignore[override]
        return {self.table.name: self.entries.awaited.get(self.table) or moments_to_save([self.table])[0]}

    def whole(self, *_args: Any) -> NoReturn:
        raise _not_a_tensor(self.table)

    before_write = whole

    def __deepcopy__(self, _memo: dict[int, Any]) -> Named:
        return Named(self.moments)


class _Entry(MomentTensor):
    source: _Present

    def copy(self, dtype: torch.dtype, device: torch.device) -> MomentTensor:
        return MomentTensor.of(Named(self.source.moments), self.shape, dtype, device)

    def assign(self, given: Tensor) -> Any:
        self.source.entries.load(self.source.table, given)
        return self

    def may_be_absent(self, key: str, is_strict: bool) -> bool:
        """From a ``torch.distributed.checkpoint``. It holds no rows, so restored ones lack nothing."""
        entries, table = self.source.entries, self.source.table
        if is_strict and not (record_of(table).resumed or table in entries.imported or is_accepting()):
            raise RowsMismatch(
                f"the checkpoint lacks {key!r}, and the rows of {table.name!r} have not been restored. A "
                "table on the cluster is no ShardedTensor, so a script that sorts its state dict by that "
                "class saves this entry with the dense weights. Call rows.restore(folder) before this load."
            )
        return True

    def __create_chunk_list__(self) -> list[ChunkStorageMetadata]:
        """What ``torch.distributed.checkpoint`` is to read."""
        is_wanted = self.source.entries.plan_load(self.source.table)
        return [ChunkStorageMetadata(torch.Size([0, 0]), self.shape)] * is_wanted


class StandIn(nn.Module):
    """Has a moved table's place among a sharded collection's modules. ``Entries`` does its state dict.

    Its weight is empty, as TorchRec's is on a rank that has no shard. A write raises, since it would be lost.
    """

    def __init__(self, table: Table, optimizer: Any) -> None:
        super().__init__()
        weight = Hollow.of(_Absent({table.name: ""}), (0, table.dim), torch.float32)
        vars(weight).update(_is_param=True, _in_backward_optimizers=[optimizer])
        self.weight = weight

    def _apply(self, *_args: Any, **_options: Any) -> Any:
        return self

    _save_to_state_dict = _load_from_state_dict = _apply


class _Absent(Named):
    def whole(self, like: Tensor, *_args: Any) -> Any:
        return torch.empty(like.shape)

    def before_write(self, *_args: Any) -> NoReturn:
        raise WeightError(
            f"the rows of {self.names} are on the cluster, and cannot be set through this parameter. Give "
            "their config an init_fn, and leave them out with in_backward_optimizer_filter."
        )


def _refuse_delta_tracker(find: Any, tracker: Any) -> Any:
    """A tracker would leave these tables out of its deltas, and asks no module about them."""
    for path, module in (
        () if getattr(tracker, "_fqn_to_feature_map", None) else tracker._model.named_modules()
    ):
        if isinstance(module, StandIn) and set(path.split(".")).isdisjoint(tracker._fqns_to_skip or ()):
            advice = "Name it in fqns_to_skip and export its deltas from the cluster"
            raise refusal(path.rpartition(".")[2], "its ids tracked by TorchRec", advice)
    return find(tracker)


# Earlier releases of TorchRec have the second name, or no tracker.
if _kind := vars(model_parallel).get("ModelDeltaTrackerTrec") or vars(model_parallel).get(
    "ModelDeltaTracker"
):
    _patches.torchrec_tracker_search(_kind).add(_refuse_delta_tracker)


def _not_a_tensor(table: Table) -> RowsMismatch:
    return RowsMismatch(
        f"the rows of {table.name!r} are on the cluster, and not in the state dict. To bring TorchRec's "
        "there, call rows.import_from(model or checkpoint) first. To take them out, see rows.exporting()."
    )
