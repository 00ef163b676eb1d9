"""An import in which many processes send rows at once."""

import operator
import os
from collections.abc import Iterable, Mapping, Sequence, Set
from contextlib import suppress
from dataclasses import dataclass, replace
from types import TracebackType
from typing import TYPE_CHECKING, Any, Literal, TypeGuard

import numpy as np
from numpy.typing import ArrayLike

from embank import _native
from embank._batch import Values, as_ids, as_weights
from embank._checkpoints import Url
from embank._config import TableInfo
from embank._errors import Error

if TYPE_CHECKING:
    from embank._client import Client

RowIds = ArrayLike | str | Literal[False] | None
Parts = Url | Iterable[Url] | None
State = Mapping[str, ArrayLike] | Literal[False] | None


@dataclass(frozen=True)
class Receipt:
    """What one process has added to an import. `Import.flush` gives it, and it can be pickled.

    Attributes:
        rows: How many it has added to each table.
    """

    rows: dict[str, int]
    _checksums: list[int]
    _ticket: str
    _parts: frozenset[tuple[str, int, int]]


class Import:
    """One process's part in an import. `Client.begin_import` and `Client.join_import` make one.

    Its tables stay hidden until `finish`. Leaving a `with` block by an exception cancels it for everybody.
    """

    def __init__(self, replacer: "Client | None", native: _native.Import) -> None:
        self._replacer, self._native = replacer, native
        self._tables = {name: (place, dim) for place, (name, dim) in enumerate(native.tables())}
        self._parts: set[tuple[str, int, int]] = set()

    @property
    def ticket(self) -> str:
        """What the other processes give to `Client.join_import`."""
        return self._native.ticket()

    def add(
        self,
        name: str,
        source: Url | ArrayLike,
        *,
        ids: RowIds = None,
        state: State = None,
        tensor: str | None = None,
        parts: Parts = None,
        part: tuple[int, int] = (0, 1),
    ) -> None:
        """Add rows to the table `name`. Each id may come only once, from all processes together.

        Rows wait until there are enough for one shard, in up to 256 MiB, so calls of any size will do.
        `source`, `ids`, `state`, `tensor` and `parts` are as for `Client.import_table`. With
        `part=(rank, ranks)` it reads only that share of the files.
        """
        if is_url(source):
            choice = choose_tensors(parts, tensor, ids, state)
            self._native.add_files(self._find(name)[0], os.fspath(source), choice, as_part(part))
            self._parts.add((name, *as_part(part)))
        elif as_part(part) != (0, 1) or parts is not None:
            raise ValueError("`parts` or `part` is for files; of a matrix, give each process its own rows")
        else:
            self._native.add([self._matrix(name, source, ids, state)])

    def flush(self) -> Receipt:
        """Wait until the shards have all that this process has added, and return the proof for `finish`."""
        added = self._native.flush()
        rows = {name: count for name, (count, _) in zip(self._tables, added, strict=True)}
        return Receipt(rows, [checksum for _, checksum in added], self.ticket, frozenset(self._parts))

    def finish(self, receipts: Iterable[Receipt] | None = None) -> dict[str, int]:
        """Make all the tables appear at once, and return how many rows each has. One process calls it.

        Args:
            receipts: The last receipt of every process, this one included. A lone process needs none.

        Raises:
            ValueError: An id came twice, or a receipt is missing. The import is then cancelled.
        """
        receipts = [self.flush()] if receipts is None else list(receipts)
        if not all(isinstance(it, Receipt) and it._ticket == self.ticket for it in receipts):
            raise ValueError("each receipt must be what flush() has returned for this import")
        parts = {part for it in receipts for part in it._parts}
        for name, number, count in parts:
            if (name, following := (number + 1) % count, count) not in parts:
                self.cancel()
                raise ValueError(
                    f"no receipt covers part {following} of {count} of {name!r}: give every process's last"
                )
        added = [list(zip(it.rows.values(), it._checksums, strict=True)) for it in receipts]
        rows = dict(zip(self._tables, self._native.finish(added), strict=True))
        if self._replacer is not None:
            self._replacer._note_replaced(list(rows))
        return rows

    def cancel(self) -> None:
        """Drop the rows of all processes, unless it is finished. So does the next import of these names."""
        self._native.cancel()

    def __enter__(self) -> "Import":
        return self

    def __exit__(
        self, _type: type[BaseException] | None, error: BaseException | None, _trace: TracebackType | None
    ) -> None:
        if error is not None:
            with suppress(Error):
                self.cancel()

    def _find(self, name: str) -> tuple[int, int]:
        if name not in self._tables:
            raise ValueError(f"this import has no table {name!r}, only {list(self._tables)}")
        return self._tables[name]

    def _matrix(self, name: str, source: Any, ids: RowIds = None, state: State = None) -> "_native._Matrix":
        (place, dim), weights = self._find(name), as_weights(source)
        if weights.shape[1] != dim:
            raise ValueError(f"the rows of {name!r} have {dim} values, not {weights.shape[1]}")
        if isinstance(ids, str):
            raise ValueError(f"only a file has a tensor {ids!r}; give a matrix one id for each row")
        if not (state is None or state is False or isinstance(state, Mapping)):
            raise TypeError(f"state must be a dict such as {{'sum': ...}}, not {type(state).__name__}")
        arrays = {key: _as_floats(it) for key, it in (state or {}).items()}
        if ids is None or ids is False:
            return place, 0, weights, arrays
        return place, as_row_ids(ids).reshape(-1), weights, arrays


def new_table(name: str, dim: int, **settings: Any) -> TableInfo:
    """A table with the `settings` that are not None, and the defaults."""
    return replace(
        _native.default_table(name, dim), **{k: it for k, it in settings.items() if it is not None}
    )


def import_converted(client: "Client", tables: Sequence[tuple[TableInfo, Any]], overwrite: bool) -> None:
    """Make all of a converted model's `tables` from their weights, or none."""
    infos, transfers = [info for info, _ in tables], client._transfers(progress=False)
    native = _native.Import.begin(transfers, infos, overwrite, True)
    with Import(client if overwrite else None, native) as importing:
        importing._native.add([importing._matrix(info.name, weights) for info, weights in tables])
        receipt = importing.flush()
    importing.finish([receipt])


def is_url(source: object) -> TypeGuard[Url]:
    return isinstance(source, str | os.PathLike)


def choose_tensors(parts: Parts, tensor: str | None, ids: RowIds, state: State) -> "_native._Choice":
    if not (ids is None or ids is False or isinstance(ids, str)):
        raise ValueError("ids go with a matrix; a file has its own, so give the name of their tensor")
    if not (state is None or state is False):
        raise ValueError("a state goes with a matrix; a file has its own, in tensors such as 'state.sum'")
    if isinstance(parts, str | os.PathLike):
        parts = [parts]
    elif isinstance(parts, Set):
        raise TypeError("parts must be in the order of their rows, which a set is not")
    names = None if parts is None else [os.fspath(it) for it in parts]
    return names, tensor, ids if isinstance(ids, str) else None, ids is False, state is False


def as_row_ids(ids: Any) -> Any:
    """As `as_ids`, but quick for a long range, and also for a tensor on any device."""
    if isinstance(ids, range) and max(abs(ids.start), abs(ids.stop), abs(ids.step)) < 2**62:
        ids = np.arange(len(ids), dtype=np.int64) * ids.step + ids.start
    return as_ids(ids.cpu() if hasattr(ids, "cpu") else ids)


def as_part(part: tuple[int, int]) -> tuple[int, int]:
    number, count = map(operator.index, part)
    if not 0 <= number < count < 2**32:
        raise ValueError(f"part must be (number, count), with numbers from 0; got {part}")
    return number, count


def _as_floats(array: Any) -> Values:
    array = np.asarray(array.detach().cpu().float() if hasattr(array, "detach") else array)
    if array.dtype.kind not in "fiu":
        raise TypeError(f"a state must hold numbers, not {array.dtype}")
    return np.require(array, np.float32, ["C", "A"])
