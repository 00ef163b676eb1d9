"""Moves tables and their optimizer state between TorchRec and the cluster, in pieces and on all ranks."""

from __future__ import annotations

import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import pairwise, takewhile
from typing import Any, NoReturn

import torch
import torch.distributed as dist
from torch import Tensor
from torch._subclasses.fake_tensor import FakeTensorMode
from torch.distributed.checkpoint._storage_utils import _storage_setup
from torch.distributed.checkpoint.metadata import ChunkStorageMetadata, MetadataIndex, TensorProperties
from torch.distributed.checkpoint.planner import TensorWriteData, WriteItem, WriteItemType
from torchrec.distributed import DistributedModelParallel

import embank
from embank.torch._errors import RowsMismatch, WeightError
from embank.torch.ranks._ranks import Ranks
from embank.torch.ranks._sharded import local_parts
from embank.torch.tensors._hollow import Hollow
from embank.torch.tensors._moment_tensor import MomentTensor
from embank.torchrec._tables import Moved

_PIECE_BYTES = 16 << 20
# For each rule, FBGEMM's name and embank's for each tensor of its state.
_STATES: dict[type, dict[str, str]] = {
    embank.Adagrad: {"momentum1": "sum"},
    embank.RowwiseAdagrad: {"momentum1": "sum"},
    embank.Adam: {"momentum1": "exp_avg", "exp_avg_sq": "exp_avg_sq"},
}
WEIGHTS = "weights"

Piece = tuple[range, dict[str, Tensor]]
"""Some rows, with their `WEIGHTS` and their state by embank's names."""


def state_keys(moved: Moved) -> dict[str, str]:
    """What each tensor of the state is called in the fused optimizer's entry for the table."""
    names = _STATES.get(type(moved.table.optimizer), {})
    return {ours: f"{moved.config.name}.{theirs}" for theirs, ours in names.items()}


def pieces_of(moved: Moved, cuts: Sequence[int] = ()) -> Iterator[range]:
    step = max(1, _PIECE_BYTES // (4 * moved.table.dim))
    for first, end in pairwise(sorted({0, *cuts, moved.config.num_embeddings})):
        yield from (range(at, min(at + step, end)) for at in range(first, end, step))


class Model:
    """A TorchRec model that has the tables itself."""

    def __init__(self, model: Any, ranks: Ranks, device: torch.device) -> None:
        self._weights, self._ranks, self._device = model.state_dict(), ranks, device
        self.root = model.module if isinstance(model, DistributedModelParallel) else model
        self._states = (
            model.fused_optimizer.state_dict()["state"] if hasattr(model, "fused_optimizer") else {}
        )

    def read(self, key: str, moved: Moved, with_state: bool) -> Iterator[Piece]:
        """This rank's pieces. It checks at once, and all ranks must then iterate together."""
        own, places = self._survey(key, moved, with_state)
        return self._pieces(moved, own, places)

    def writer(self, key: str, moved: Moved, with_state: bool) -> Callable[[], None]:
        """It checks at once, and all ranks must then call the result."""
        own, _ = self._survey(key, moved, with_state)

        def fill() -> None:
            for rows in pieces_of(moved):
                if overlaps := [it for name in own for it in _overlaps(name, own[name], rows)]:
                    found = read_rows(moved, rows)
                    for name, part, place in overlaps:
                        part.copy_(found[name][place])

        return lambda: self._ranks.on_all(fill)

    def _survey(self, key: str, moved: Moved, with_state: bool) -> tuple[dict[str, Any], list[Any]]:
        """This rank's parts of each tensor, and for every rank the first rows and shapes of its weights."""
        _check_shape(key, moved, self._weights[key].size() if key in self._weights else None)
        tensors = {WEIGHTS: self._weights[key]}
        for name, theirs in state_keys(moved).items() if with_state else ():
            tensors[name] = self._states.get(key, {}).get(theirs)
        height = moved.config.num_embeddings  # The row-wise states of a row's parts follow each other.
        own = {
            name: [((at[0] % height, *at[1:]), part.detach()) for at, part in local_parts(it) if part.numel()]
            for name, it in tensors.items()
        }
        is_of_other_rule = any(it.dim() != len(_shape(moved, name, 0)) for name in own for _, it in own[name])
        if any(self._ranks.gather(is_of_other_rule or (bool(own[WEIGHTS]) and not all(own.values())))):
            raise _lacks_state(key, moved)
        return own, self._ranks.gather([(at[0], *part.shape) for at, part in own[WEIGHTS]])

    def _pieces(self, moved: Moved, own: dict[str, Any], places: list[Any]) -> Iterator[Piece]:
        ranks = self._ranks
        for number, rows in enumerate(pieces_of(moved, [it[0] for its in places for it in its])):
            holders = [
                (rank, width)
                for rank, its in enumerate(places)
                for first, height, width in its
                if first <= rows.start < first + height
            ]
            owner, width = holders[number % len(holders)]
            overlaps = [it for name in own for it in _overlaps(name, own[name], rows)]
            if width == moved.table.dim:
                piece = {name: part for name, part, _ in overlaps}
            else:
                piece = _assemble(moved, rows, own, overlaps, len(holders), self._device)
                for it in piece.values():
                    dist.reduce(it, group=ranks.group, group_dst=owner)
            if owner == ranks.rank:
                yield rows, piece


class Checkpoint:
    """What ``torch.distributed.checkpoint`` has written. Its own reader takes each shard whole."""

    def __init__(self, place: Any, ranks: Ranks, prefix: str | None, optimizer_prefix: str | None) -> None:
        setup: Any = _storage_setup
        self._reader = place if hasattr(place, "read_metadata") else setup(None, place, reader=True)
        self._metadata = self._reader.read_metadata()
        self._tensors, self._ranks, self._prefix = self._metadata.state_dict_metadata, ranks, prefix
        self._optimizer_prefix = optimizer_prefix
        self._turn, self._starts = 0, dict[MetadataIndex, int]()

    def read(self, key: str, moved: Moved, with_state: bool) -> Iterator[Piece]:
        """As for a model."""
        keys = {WEIGHTS: self._find(key if self._prefix is None else self._prefix + key)}
        _check_shape(key, moved, self._tensors[keys[WEIGHTS]].size if keys[WEIGHTS] else None)
        self._start_of(keys[WEIGHTS], self._tensors[keys[WEIGHTS]].chunks[0])
        for name, theirs in state_keys(moved).items() if with_state else ():
            keys[name] = self._find_state(key, keys[WEIGHTS], theirs)
            if not keys[name] or len(self._tensors[keys[name]].size) != len(_shape(moved, name, 0)):
                raise _lacks_state(key, moved)
        return self._pieces(moved, keys)

    def moment_of(self, key: str) -> str | None:
        """What a weight's entry names, or ``None`` if it holds the rows."""
        found = self._find(key)
        saved = self._header(found, self._tensors[found].chunks[0])
        return next(iter(saved.source.moments.values())) if isinstance(saved, MomentTensor) else None

    def is_same_as(self, other: Checkpoint) -> bool:
        ours, theirs = self._metadata, other._metadata
        ids = [getattr(it.storage_meta, "save_id", None) for it in (ours, theirs)]
        return bool(ids[0] == ids[1] and ours.storage_data == theirs.storage_data)

    def writers_of(self, key: str) -> list[int]:
        """The rank that wrote each shard of a weight."""
        found = self._find((self._prefix or "") + key)
        places = (it for index, it in self._metadata.storage_data.items() if index.fqn == found)
        return sorted(map(_writer, places))

    def has_one_writer(self) -> bool:
        return not any(map(_writer, self._metadata.storage_data.values()))

    def _ending_with(self, ending: str) -> list[str]:
        return [it for it in self._tensors if f".{it}".endswith(f".{ending}")]

    def _find_state(self, key: str, weights: str, name: str) -> str:
        """Among several models, a state is one's own only if it is nested with no other's weights."""
        found = self._ending_with(f"{key}.{name}")
        if self._optimizer_prefix is None:
            others = [it for it in self._ending_with(key) if it != weights]
            own = [it for it in found if all(_shared(it, weights) > _shared(it, other) for other in others)]
        else:
            own = [it for it in found if it.startswith(self._optimizer_prefix)]
        if found and len(own) != 1:
            raise RowsMismatch(
                f"the checkpoint has {found}. Say which is the state of {weights}, as in "
                "optimizer_prefix='optimizer.'. If none is, pass optimizer_state=False."
            )
        return own[0] if own else ""

    def _find(self, ending: str) -> str:
        found = self._ending_with(ending)
        if len(found) > 1 and ending not in found:
            raise ValueError(f"the checkpoint has {found}. Say which is the model's, as in prefix='model.'.")
        return min(found, key=len, default="")

    def _pieces(self, moved: Moved, keys: dict[str, str]) -> Iterator[Piece]:
        height = moved.config.num_embeddings
        parts = {
            name: [
                ((it.offsets[0] % height, *it.offsets[1:]), _Stored(it.sizes, self._reading(key, it)))
                for it in self._tensors[key].chunks
            ]
            for name, key in keys.items()
        }
        for rows in pieces_of(moved, [at[0] for at, _ in parts[WEIGHTS]]):
            self._turn += 1
            if self._turn % self._ranks.size == self._ranks.rank:
                overlaps = [it for name in parts for it in _overlaps(name, parts[name], rows)]
                if len(overlaps) == len(parts):
                    yield rows, {name: part for name, part, _ in overlaps}
                else:
                    shards = sum(name == WEIGHTS for name, _, _ in overlaps)
                    yield rows, _assemble(moved, rows, parts, overlaps, shards, torch.device("cpu"))

    def _reading(self, key: str, chunk: Any) -> Callable[[slice], Tensor]:
        def read(rows: slice) -> Tensor:
            found = torch.empty(
                rows.stop - rows.start, *chunk.sizes[1:], dtype=self._tensors[key].properties.dtype
            )
            start = self._start_of(key, chunk) + rows.start * found[0].nbytes
            with self._open(key, chunk) as file:
                file.seek(start)
                if file.readinto(found.view(-1).view(torch.uint8).numpy()) != found.nbytes:
                    raise EOFError(f"a file of {self._reader.path} ends within {key}")
            return found

        return read

    def _start_of(self, key: str, chunk: Any) -> int:
        """Where a shard's numbers begin in its file."""
        if (index := MetadataIndex(key, chunk.offsets)) not in self._starts:
            where = self._metadata.storage_data[index]
            if isinstance(saved := self._header(key, chunk), Hollow):
                raise RowsMismatch(
                    f"{self._reader.path} only names the rows of {key}, and lacks rows.save()'s part"
                )
            if not saved.is_contiguous() or saved.storage_offset():
                raise ValueError(
                    f"{key} is not stored by rows. Load it with TorchRec, and import that model."
                )
            self._starts[index] = where.offset + saved.untyped_storage()._checkpoint_offset
        return self._starts[index]

    def _header(self, key: str, chunk: Any) -> Any:
        """A shard without its numbers."""
        where = self._metadata.storage_data[MetadataIndex(key, chunk.offsets)]
        if getattr(where, "transform_descriptors", None):
            raise ValueError("this checkpoint is compressed. Load it with TorchRec, and import that model.")
        with self._open(key, chunk) as file, FakeTensorMode():
            return torch.load(self._reader._slice_file(file, where), weights_only=True)

    def _open(self, key: str, chunk: Any) -> Any:
        files, where = self._reader.fs, self._metadata.storage_data[MetadataIndex(key, chunk.offsets)]
        return files.create_stream(files.concat_path(self._reader.path, where.relative_path), "rb")


def _shared(one: str, other: str) -> int:
    """How many of their first parts two keys have in common."""
    return sum(takewhile(bool, map(str.__eq__, one.split("."), other.split("."))))


def _writer(place: Any) -> int:
    """A file is called ``__RANK_NUMBER.distcp``."""
    return int(place.relative_path.split("_")[-2])


class _Stored:
    """A shard in a file. A slice of its rows is a tensor."""

    def __init__(self, shape: torch.Size, read: Callable[[slice], Tensor]) -> None:
        self.shape, self._read = shape, read

    def __getitem__(self, rows: slice) -> Tensor:
        return self._read(rows)


class Exported(Hollow):
    """A table's weights or state, of which ``torch.distributed.checkpoint`` has each rank write pieces."""

    source: _Outgoing

    @staticmethod
    def tensor(moved: Moved, name: str, ranks: Ranks, column_shards: Mapping[str, int]) -> Exported:
        # Row-wise sums are stored once for each column shard, one after the other.
        copies = column_shards.get(moved.config.name, 1) if len(_shape(moved, name, 0)) == 1 else 1
        shape = _shape(moved, name, copies * moved.config.num_embeddings)
        return Exported.of(_Outgoing(moved, name, ranks, copies), shape, torch.float32)

    def __create_write_items__(self, key: str, _self: object) -> list[WriteItem]:
        items = []
        for start, rows in self.source.pieces.items():
            at = torch.Size([start, 0][: self.dim()])
            chunk = ChunkStorageMetadata(at, torch.Size([len(rows), *self.shape[1:]]))
            data = TensorWriteData(chunk, TensorProperties(self.dtype), self.shape)
            items.append(WriteItem(MetadataIndex(key, at), WriteItemType.SHARD, tensor_data=data))
        return items

    def __get_tensor_shard__(self, index: Any) -> Tensor:
        return read_rows(self.source.moved, self.source.pieces[index.offset[0]])[self.source.name]

    def __create_chunk_list__(self) -> NoReturn:
        self.source.whole()


class _Outgoing:
    def __init__(self, moved: Moved, name: str, ranks: Ranks, copies: int) -> None:
        self.moved, self.name, self.names = moved, name, [moved.table.name]
        first = (ranks.rank + sum(moved.table.name.encode())) % ranks.size  # A small table is one piece.
        own, height = list(pieces_of(moved))[first :: ranks.size], moved.config.num_embeddings
        self.pieces = {copy * height + it.start: it for copy in range(copies) for it in own}

    def whole(self, *_args: Any) -> NoReturn:
        raise WeightError("a state dict from rows.exporting() is only for torch.distributed.checkpoint.save")

    before_write = whole


def read_rows(moved: Moved, rows: range) -> dict[str, Tensor]:
    weights, state = moved.table.client.read_rows(moved.table.name, rows)
    found = {WEIGHTS: weights} | {name: state[name] for name in state_keys(moved)}
    return {name: torch.from_numpy(it).contiguous() for name, it in found.items()}


def _overlaps(name: str, parts: Sequence[Any], rows: range) -> Iterator[tuple[str, Tensor, Any]]:
    """What each part has of these rows, and its place in a tensor of them."""
    for at, part in parts:
        if (first := max(rows.start, at[0])) < (end := min(rows.stop, at[0] + part.shape[0])):
            columns = [slice(it, it + part.shape[1]) for it in at[1:]]
            place = slice(first - rows.start, end - rows.start), *columns
            yield name, part[first - at[0] : end - at[0]], place


def _assemble(
    moved: Moved,
    rows: range,
    names: Mapping[str, Any],
    overlaps: list[Any],
    shards: int,
    device: torch.device,
) -> dict[str, Tensor]:
    """Whole rows from some of their ``shards``, which divide the columns."""
    piece = {name: torch.zeros(_shape(moved, name, len(rows)), device=device) for name in names}
    for name, part, place in overlaps:
        piece[name][place] += part.to(device) / (shards if part.dim() == 1 else 1)
    if shards > 1 and any(it.dim() == 1 for it in piece.values()):
        warnings.warn(
            f"TorchRec has kept a row-wise sum for each column shard of {moved.config.name!r}. A row on the "
            "cluster has only one, which starts as their mean.",
            RuntimeWarning,
            stacklevel=2,
        )
    return piece


def _shape(moved: Moved, name: str, rows: int) -> tuple[int, ...]:
    is_by_row = name != WEIGHTS and isinstance(moved.table.optimizer, embank.RowwiseAdagrad)
    return (rows,) if is_by_row else (rows, moved.table.dim)


def _check_shape(key: str, moved: Moved, found: Sequence[int] | None) -> None:
    if found is None:
        raise RowsMismatch(f"TorchRec's side has no {key}. To move only some tables, name them in `tables`.")
    if tuple(found) != (shape := _shape(moved, WEIGHTS, moved.config.num_embeddings)):
        raise RowsMismatch(
            f"{key} has the shape {tuple(found)} on TorchRec's side, and {shape} in this model"
        )


def _lacks_state(key: str, moved: Moved) -> RowsMismatch:
    return RowsMismatch(
        f"TorchRec's side has no fused {type(moved.table.optimizer).__name__} state for {key}. To move the "
        "weights alone, pass optimizer_state=False."
    )
