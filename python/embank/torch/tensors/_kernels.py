"""The arithmetic of lookups: from distinct rows to outputs, and from the outputs' gradients to the rows'.

On the CPU each pass is one native call for all tables, which reads and writes the cache's memory in place. On
a GPU it is a few of PyTorch's kernels for each width. All is computed in float32, since a popular row's
gradient has thousands of terms, and in a fixed order, so that it repeats to the bit.
"""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import cache, lru_cache
from itertools import accumulate, chain, compress, islice, pairwise
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from embank import _packed
from embank._batch import Values
from embank._packed import Packed
from embank.torch import _device
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._lookup import Ids

# A GPU adds up a bag in one thread for each column. A popular row's terms are added in chunks of this size.
_CHUNK = 64
_FLOAT = np.dtype(np.float32)


@dataclass(eq=False, slots=True)
class Form:
    """What a lookup makes of its rows: an output of ``shape``, with a vector for each bag of its ``ids``."""

    shape: tuple[int, ...]
    ids: int
    lengths: Ids | None = None
    """The length of each bag, unless each has one id."""
    mean: bool | NDArray[np.bool_] = False
    """Whether to take the mean, for all bags or for those of each feature."""
    weights: Tensor | None = None
    """One for each id, which gets no gradient."""
    columns: Ids | None = None
    """In a collection the bags go by feature and then by sample, and all its lookups share one output. These
    are each feature's first columns there."""
    offsets: bytes | None = None
    """The offsets that the module was given, if the ``lengths`` come from there."""
    is_regular: bool = False
    """Whether it comes from ``regular_form``, and so may recur in every step."""
    layout: Any = field(init=False)
    """Its bags, as the native calls take them."""

    def __post_init__(self) -> None:
        weights = self.weights.numpy() if self.weights is not None and self.weights.is_cpu else None
        self.layout = self.lengths, weights, self.mean, self.columns


@lru_cache(4096)
def regular_form(shape: tuple[int, ...], dim: int, length: int = 1, mean: bool = False) -> Form:
    """For bags of one ``length``. Equal forms are the same object."""
    bags = math.prod(shape)
    lengths = None if length == 1 else np.full(bags, length)
    return Form((*shape, dim), bags * length, lengths, mean, is_regular=True)


class Wanted(NamedTuple):
    """Lookups of one width. Each has a bank, a pack and a form, and all share one matrix of rows."""

    banks: Sequence[Bank]
    packs: Sequence[Packed]
    forms: Sequence[Form]
    packed: Packed
    """The packs, joined."""
    rows: Values

    @staticmethod
    def one(bank: Bank, packed: Packed, form: Form, rows: Values) -> Wanted:
        return Wanted((bank,), (packed,), (form,), packed, rows)

    def only(self, kept: Sequence[object]) -> list[Wanted]:
        """The lookups for which ``kept`` is true. They stay together only if that is all of them."""
        if all(kept) or not any(kept):
            return [self] if kept[0] else []
        apart = map(Wanted.one, self.banks, self.packs, self.forms, rows_by_part(self.packed, self.rows))
        return list(compress(apart, kept))


def rows_by_part(packed: Packed, rows: Any) -> list[Any]:
    """Views of a matrix with a joined pack's rows. Each of its parts has one table."""
    return [rows[first:end] for first, end in pairwise(accumulate(packed.sizes().tolist(), initial=0))]


Gradients = Sequence[Tensor | None]
"""For each lookup of all that were wanted, the gradient of its output."""
Sums = tuple[list[Wanted], Sequence[Values | Tensor], Any]
"""The lookups that have one, their rows' gradients, and each one's largest number if that is known."""


def _with_gradients(wanted: Sequence[Wanted], gradients: Gradients) -> list[Wanted]:
    has = iter([it is not None for it in gradients])
    return [kept for it in wanted for kept in it.only(list(islice(has, len(it.banks))))]


def kernels_for(wanted: Sequence[Wanted], device: torch.device) -> OnHost | OnDevice:
    return OnHost(wanted) if _device.is_host(device) else OnDevice(wanted, device)


@cache
def _keep_freed_memory() -> None:
    """Has glibc keep the pages of a step's outputs and their gradients for the next step.

    It returns free memory to the kernel beyond twice the largest block that it has seen freed. That block is
    often our output, and every step then faults several of its size in again. This one is never touched.
    """
    np.empty(31 << 20, np.uint8)


class OnHost:
    def __init__(self, wanted: Sequence[Wanted]) -> None:
        _keep_freed_memory()
        self._wanted = wanted

    def forward(self) -> list[Tensor]:
        outputs: list[Values] = []
        work = []
        for _, _, forms, packed, rows in self._wanted:
            if forms[0].columns is None or not outputs:
                outputs += (own := [np.empty(it.shape, _FLOAT) for it in forms])
            work.append((packed, rows, [it.layout for it in forms], _as_matrices(own)))
        _packed.gather(work, torch.get_num_threads())
        return list(map(torch.from_numpy, outputs))

    def backward(self, gradients: Gradients) -> Sums:
        wanted = _with_gradients(self._wanted, gradients)
        given = iter(_as_matrices([it.numpy(force=True) for it in gradients if it is not None]))
        work = [
            (it.packed, [form.layout for form in it.forms], [*islice(given, len(it.forms))]) for it in wanted
        ]
        return wanted, *_packed.sum_by_row(work, torch.get_num_threads())


def _as_matrices(arrays: list[Values]) -> list[Values]:
    return [it if it.ndim == 2 else it.reshape(-1, it.shape[-1]) for it in arrays]


class OnDevice:
    def __init__(self, wanted: Sequence[Wanted], device: torch.device) -> None:
        by_width: dict[int, tuple[list[Wanted], list[int]]] = {}
        self._count = 0
        for it in wanted:
            own, places = by_width.setdefault(it.banks[0].shape[1], ([], []))
            own.append(it)
            places += range(self._count, self._count + len(it.banks))
            self._count += len(it.banks)
        self._wanted, self._device = wanted, device
        self._widths = [_OneWidth(*it) for it in by_width.values()]

    def send(self, with_rows: bool = True) -> None:
        arrays = [array for it in self._widths for array in it.arrays(with_rows)]
        sent = iter(_device.upload(arrays, self._wanted[0].banks[0].client, self._device))
        for width in self._widths:
            width.receive(sent, with_rows)

    def forward(self) -> list[Tensor]:
        self.send()
        if (first := self._wanted[0].forms[0]).columns is not None:
            output = torch.empty(first.shape, dtype=torch.float32, device=self._device)
            for width in self._widths:
                width.write_columns(output)
            return [output]
        found = {place: output for it in self._widths for place, output in it.outputs()}
        return [found[place] for place in range(self._count)]

    def backward(self, gradients: Gradients) -> Sums:
        if self._widths[0].indices is None:
            self.send(with_rows=False)
        found = {place: sums for it in self._widths for place, sums in it.backward(gradients)}
        return _with_gradients(self._wanted, gradients), [found[it] for it in sorted(found)], None


class _OneWidth:
    """The lookups of one width as one. Their rows are one matrix, and its height is the padding's index."""

    indices: Any = None

    def __init__(self, wanted: list[Wanted], places: list[int]) -> None:
        """The ``places`` are the positions of its lookups among those of all widths."""
        self._wanted, self._places, self._dim = wanted, places, wanted[0].banks[0].shape[1]
        self._forms = tuple(chain.from_iterable(it.forms for it in wanted))
        is_regular = all([it.is_regular for it in self._forms])
        self._layout = (_regular_layout if is_regular else _layout_of)(self._forms)
        self._bags, self._is_pooled = self._layout.bags, self._layout.offsets is not None

    def arrays(self, with_rows: bool) -> list[list[NDArray[Any]]]:
        """What the device needs: the rows, each id's row, and the bags' ends, factors and columns."""
        *_, packs, rows = zip(*self._wanted, strict=True)
        indices, self._sizes, self._has_padding = _packed.stack_indices(packs)
        _, offsets, is_mean, factors = self._layout
        if factors is not None and self._has_padding:
            real_ids = np.concatenate([[0], np.cumsum(indices != sum(self._sizes))])
            factors = _factors(np.diff(real_ids[offsets]), is_mean)
        if (columns := self._forms[0].columns) is not None:
            columns = (columns[:, None] + np.arange(self._dim)).reshape(-1)
        matrices = [_packed.adjoin(rows, self._dim) or [rows[0]]] if with_rows else []
        return matrices + [[it] for it in (indices, offsets, factors, columns) if it is not None]

    def receive(self, sent: Iterator[Tensor], with_rows: bool) -> None:
        self._rows: Any = next(sent) if with_rows else None
        self.indices = next(sent)
        self._offsets: Any = next(sent) if self._is_pooled else None
        self._factors = None if self._layout.factors is None else next(sent).unsqueeze(1)
        self._columns: Any = None if self._forms[0].columns is None else next(sent)
        self._weights = self._forms[0].weights  # Lookups that are gathered together have none.

    def _vectors(self) -> Tensor:
        rows, self._rows = self._rows, None
        if self._has_padding or not len(rows):
            rows = functional.pad(rows, (0, 0, 0, 1))
        if not self._is_pooled:
            return rows.index_select(0, self.indices)  # type: ignore[no-any-return]
        sums = _sum_bags(rows, self.indices, self._offsets, self._weights)
        return sums if self._factors is None else sums.mul_(self._factors)

    def outputs(self) -> list[tuple[int, Tensor]]:
        # Neither this split nor `data` makes views, so the model may change each output in place.
        vectors = self._vectors().unsafe_split_with_sizes(self._bags)
        parts = zip(self._places, vectors, self._forms, strict=True)
        return [(at, part if len(it.shape) == 2 else part.view(it.shape).data) for at, part, it in parts]

    def write_columns(self, output: Tensor) -> None:
        features, samples = len(self._columns) // self._dim, len(output)
        by_sample = self._vectors().view(features, samples, self._dim).transpose(0, 1)
        output.index_copy_(1, self._columns, by_sample.reshape(samples, len(self._columns)))

    @torch.no_grad()
    def backward(self, gradients: Gradients) -> list[tuple[int, Tensor]]:
        """The sums for each ``Wanted`` that has gradients, with the place of its first lookup."""
        given = [gradients[it] for it in self._places]
        if (some := next((it for it in given if it is not None), None)) is None:
            return []
        if self._columns is None:
            parts = [
                some.new_zeros(bags, self._dim)
                if it is None
                else it
                if it.ndim == 2
                else it.reshape(bags, self._dim)
                for it, bags in zip(given, self._bags, strict=True)
            ]
            of_bags = parts[0] if len(parts) == 1 else torch.cat(parts)
        else:
            shape = len(some), len(self._columns) // self._dim, self._dim
            of_bags = some.index_select(1, self._columns).view(shape).transpose(0, 1).flatten(0, 1)
        sums = self._sum_by_row(of_bags if self._factors is None else of_bags * self._factors)
        starts = [*accumulate(self._sizes, initial=0)]
        have, found = (at for at, it in enumerate(given) if it is not None), []
        for wanted in _with_gradients(self._wanted, given):
            own = [*islice(have, len(wanted.banks))]
            found.append((self._places[own[0]], sums[starts[own[0]] : starts[own[-1] + 1]]))
        return found

    def _sum_by_row(self, of_bags: Tensor) -> Tensor:
        """Sorts the ids by row, and adds each row's terms as a bag. Atomic additions have no order."""
        rows, device = sum(self._sizes), of_bags.device
        if not rows:
            return of_bags.new_empty(0, self._dim)
        in_order, order = self.indices.sort(stable=True)
        # The padding's terms come last, and make a row that is dropped.
        starts = torch.searchsorted(in_order, torch.arange(rows + 2, dtype=torch.int32, device=device))
        bags = torch.searchsorted(self._offsets[1:], order.int(), right=True) if self._is_pooled else order
        chunks = torch.cat([starts, torch.arange(0, len(order), _CHUNK, device=device)]).sort().values
        of_chunks = _sum_bags(of_bags, bags, chunks, None if self._weights is None else self._weights[order])
        firsts = torch.searchsorted(chunks, starts)
        firsts[-1:].fill_(len(of_chunks))
        return _sum_bags(of_chunks, torch.arange(len(of_chunks), device=device), firsts, None)[:rows]


def _sum_bags(vectors: Tensor, indices: Tensor, offsets: Tensor, weights: Tensor | None) -> Tensor:
    """The ``offsets`` end with the number of ``indices``."""
    return functional.embedding_bag(
        indices,
        vectors.contiguous(),
        offsets,
        mode="sum",
        per_sample_weights=weights,
        include_last_offset=True,
    )


class _Layout(NamedTuple):
    """The bags of several forms, one form's after another."""

    bags: list[int]
    """How many each form has."""
    offsets: Any
    """Where each bag starts and where the last one ends, unless each is one id as it is."""
    is_mean: Any
    factors: Values | None
    """What each bag's sum is multiplied by if no id is padding, unless none is a mean."""


def _layout_of(forms: tuple[Form, ...]) -> _Layout:
    bags = [it.ids if it.lengths is None else len(it.lengths) for it in forms]
    if all(it.lengths is None and it.weights is None for it in forms):
        return _Layout(bags, None, None, None)
    pairs = list(zip(forms, bags, strict=True))
    lengths = np.concatenate([np.ones(n, np.int64) if it.lengths is None else it.lengths for it, n in pairs])
    offsets = np.concatenate([[0], lengths]).cumsum(dtype=np.int32)
    if not any(it.mean is not False and np.any(it.mean) for it in forms):
        return _Layout(bags, offsets, None, None)
    is_mean = np.concatenate([np.repeat(it.mean, n // np.size(it.mean)) for it, n in pairs])
    return _Layout(bags, offsets, is_mean, _factors(lengths, is_mean))


_regular_layout = lru_cache(16)(_layout_of)


def _factors(lengths: Ids, is_mean: NDArray[np.bool_]) -> Values:
    return (1 / np.where(is_mean, np.maximum(lengths, 1), 1)).astype(np.float32)
