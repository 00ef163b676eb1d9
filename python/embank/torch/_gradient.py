"""A table's gradient: a tensor of the weight's shape that holds only the rows in use.

Autograd stores and accumulates it like any other. On several ranks it is this rank's part, and stands for the
mean of all the parts.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from enum import Enum, auto
from functools import reduce
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor
from torch.utils import _foreach_utils

from embank import Batch, _native
from embank.torch import _device
from embank.torch._errors import LEAVE_IT_OUT, WeightError
from embank.torch._hollow import Hollow
from embank.torch._tracing import is_in_backward

if TYPE_CHECKING:
    from embank.torch._bank import Bank

_NO_IDS = Batch(np.empty(0, np.int64))


class Stage(Enum):
    """How far a gradient has come in a step. Two optimizers may read it: the rows', and a dense one."""

    FRESH = auto()
    SET_ASIDE = auto()
    """The dense one has stepped, and the rows have yet to. It may not be changed."""
    PUSHED = auto()
    """The rows have stepped, and a dense one may follow. It may not be changed. The next pass drops it."""
    SPENT = auto()
    """Both have stepped. As in PyTorch, it stays until it is cleared."""
    PASSED_BY = auto()
    """It was spent, and the rows have taken another step without it."""
    USED_UP = auto()
    """The rows' step is over, and no dense optimizer would clear it. The next pass drops it."""


class Reduction(NamedTuple):
    """The latest all-reduce of DDP that a gradient, or a term of it, has been through."""

    roll_call: Any
    """See ``Reducer``."""
    is_followed: bool = False
    """Whether the gradient has been scaled for the next one."""


class Sparse:
    """The value of ``Rows``: ``values`` in the rows of each table's batch, and elsewhere ``fill``."""

    stage = Stage.FRESH
    is_placeholder = False
    """Whether this rank has used none of the rows, and has a gradient only because other ranks may."""
    is_reduced = False
    """Whether DDP has averaged the dense gradients beside it, so that all ranks will ask for its norm."""
    reduction: Reduction | None = None
    largest: Tensor | None = None
    """From DDP: the mean over all ranks of the largest number in their parts."""
    found_inf: Tensor | None = None
    """The verdict of a ``GradScaler`` that has checked it."""
    is_unscaled = False
    origin: tuple[Callable[[], Tensor | None], int] | None = None
    """A weak reference to the tensor that was assigned to ``.grad`` and copied here, and its version."""

    def __init__(self, bank: Bank, batches: Sequence[Batch], values: Tensor, fill: Any = 0) -> None:
        self.bank, self.batches, self.values, self.fill = bank, batches, values, fill

    @property
    def names(self) -> list[str]:
        return self.bank.names

    def by_table(self) -> list[tuple[Batch, Tensor]]:
        if len(self.batches) == 1:
            return [(self.batches[0], self.values)]
        return list(zip(self.batches, self.values.split_with_sizes([*map(len, self.batches)]), strict=True))

    def other_parts(self) -> str | None:
        """Who else has a part of the gradient. Until an optimizer says, any other rank may."""
        if self.bank.trainer:
            return self.bank.trainer.other_parts(self.bank)
        return "other ranks" if dist.is_initialized() and dist.get_world_size() > 1 else None

    def need_all_of_it(self, what: str) -> None:
        # Anomaly detection asks about what this rank has just computed.
        is_about_part = what in ("isnan", "_is_any_true") and torch.is_anomaly_enabled() and is_in_backward()
        if (others := self.other_parts()) and not is_about_part:
            raise WeightError(
                f"`{what}` needs the whole gradient of the rows of {self.names}, but {others} have parts of "
                "it. It can be scaled, added and zeroed. Clip with embank.torch.clip_grad_norm_, which also "
                f"returns the norm. {LEAVE_IT_OUT}"
            )

    def before_write(self) -> None:
        self.bank.before_gradient_changes(self)
        if self.stage in (Stage.SET_ASIDE, Stage.PUSHED):
            is_early = self.bank.trainer and self.bank.trainer.in_backward
            advice = "Turn in_backward off" if is_early else "Do that between backward() and the first step()"
            raise WeightError(
                f"a step has already taken this gradient of the rows of {self.names}, so it is too late to "
                f"clip, scale or add to it. {advice}. {LEAVE_IT_OUT}"
            )

    def whole(self, like: Hollow, what: str) -> Tensor:
        self.need_all_of_it(what)
        bank = self.bank
        if not bank.is_small or (self.batches[0].distinct >= bank.height).any():
            raise too_large(what, bank)
        whole = self.values.new_full(bank.shape, self.fill).index_copy_(0, self._ids(), self.values)
        return whole.to(like.source_dtype())

    def store(self, whole: Tensor) -> None:
        in_use = whole.ne(0).any(1).index_fill_(0, self._ids(), True).nonzero().view(-1)
        self.values = whole[in_use].to(self.values.dtype)
        self.batches, self.fill, self.largest = (Batch(in_use.cpu().numpy()),), 0, None
        paddings = [it.padding_idx for it in self.bank.modules if it.padding_idx is not None]
        if not self.bank.trains_padding and whole[paddings].any():
            self.bank.trains_padding = True
            self.bank.rows_changed()

    def inherit(self, terms: Sequence[Sparse]) -> Sparse:
        """Makes this a new gradient, of which all is known that holds for each of its ``terms``."""
        is_checked = all(it.found_inf is not None for it in terms)
        sizes = [it.largest.abs() for it in terms if it.largest is not None]
        self.stage, self.is_placeholder = Stage.FRESH, all(it.is_placeholder for it in terms)
        self.is_reduced = all(it.is_reduced for it in terms)
        self.reduction = next((it.reduction for it in terms if it.reduction), None)
        self.is_unscaled = all(it.is_unscaled for it in terms)
        self.found_inf = terms[0].found_inf if is_checked else None
        self.largest = reduce(torch.add, sizes) if sizes else None
        return self

    def follow_scaler(self) -> None:
        """Whatever has become of a gradient since it was unscaled, the same step must not do so again."""
        if self.bank.unscaled_with is not None and not self.is_unscaled:
            self.found_inf, self.is_unscaled = self.bank.unscaled_with, True

    def check_origin(self, *, will_change: bool) -> None:
        """In PyTorch a tensor that is assigned to ``.grad`` is the gradient, so the two must not part."""
        origin, version = (self.origin[0](), self.origin[1]) if self.origin else (None, 0)
        if origin is not None and (will_change or origin._version != version):
            raise WeightError(
                f"the gradient of the rows of {self.names} is a copy of the tensor that was assigned to "
                f".grad, and cannot share its memory as a view of a buffer would. {LEAVE_IT_OUT}"
            )

    def _ids(self) -> Tensor:
        return torch.from_numpy(self.batches[0].distinct.view(np.int64)).to(self.values.device)


class Rows(Hollow):
    """A table's ``.grad``, and whatever is computed from it row by row."""

    source: Sparse

    @staticmethod
    def constant(like: Hollow, fill: Any = 0, dtype: Any = None, device: Any = None) -> Rows:
        bank, dtype, device = like.source.bank, dtype or like.dtype, device or like.device
        values = torch.empty(0, bank.shape[1], dtype=_held_as(dtype), device=device)
        return Rows.of(Sparse(bank, (_NO_IDS,) * len(bank.tables), values, fill), like.shape, dtype, device)

    def fits(self, other: Rows) -> bool:
        """Whether the two can be combined row by row."""
        ours, theirs = self.source.bank, other.source.bank
        return (self.shape, ours.shape, len(ours.tables)) == (other.shape, theirs.shape, len(theirs.tables))

    def copy(self, dtype: torch.dtype, device: torch.device) -> Any:
        if dtype != self.dtype and not dtype.is_floating_point:
            return NotImplemented
        old = self.source
        rounded = old.values.to(device, old.values.dtype if dtype == self.dtype else dtype, copy=True)
        new = Sparse(old.bank, old.batches, rounded.to(_held_as(dtype)), old.fill).inherit([old])
        new.largest = None if new.largest is None else new.largest.to(device)
        return Rows.of(new, self.shape, dtype, rounded.device)

    def assign(self, given: Tensor) -> Any:
        if type(given) is not Rows or not self.fits(given):
            return NotImplemented
        ours, theirs = self.source, given.source
        if ours is not theirs:
            ours.before_write()
            ours.batches, ours.fill = theirs.batches, theirs.fill
            ours.values = theirs.values.to(ours.values, copy=True)
            ours.inherit([theirs])
        return self

    def clear(self) -> Rows:
        """The rule for ``zero_``, which is never too late."""
        source = self.source
        source.bank.before_gradient_changes(source)
        source.reduction = None
        source.batches, source.fill = (_NO_IDS,) * len(source.batches), 0
        source.values = source.values.new_empty(0, source.values.shape[1])
        source.largest, source.found_inf, source.is_unscaled = None, None, False
        source.stage = Stage.FRESH
        if getattr(getattr(source.bank.weight(), "grad", None), "source", None) is source:
            source.bank.drop_signal()
        return self

    def _set_data(self, value: Tensor) -> None:
        """As in PyTorch, earlier aliases keep the old value."""
        self.source.before_write()
        self.source = as_rows(self, value.detach()).source

    def __deepcopy__(self, _memo: dict[int, Any]) -> Tensor:
        return self.detach().clone()

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self.plain().__reduce_ex__(protocol)  # type: ignore[no-untyped-call]


def gradient_of(weight: Hollow) -> Sparse | None:
    """The value of ``weight.grad``, whatever a hook has made of that."""
    if (gradient := weight.grad) is None:
        return None
    if (rows := as_rows(weight, gradient)) is not gradient:
        weight.grad = rows
    rows.source.check_origin(will_change=False)
    rows.source.follow_scaler()
    if rows.source.fill:
        rows.source.store(rows.source.whole(rows, "a gradient for every row"))
    return rows.source


def as_rows(weight: Hollow, gradient: Tensor) -> Rows:
    """Also for a gradient that has come through the whole weight, as that of a penalty does."""
    if type(gradient) is Rows and gradient.source.bank is weight.source.bank:
        return gradient
    if gradient.requires_grad:
        raise not_differentiable()
    rows = Rows.constant(weight)
    rows.copy_(gradient.to_dense())
    return rows


def total(terms: Sequence[Sparse]) -> Sparse:
    """The sum of gradients of the same tables, none of which has a ``fill``."""
    if len(terms) == 1:
        return terms[0]
    batches, values = aligned(terms)
    return Sparse(terms[0].bank, batches, reduce(lambda a, b: a + b.to(a.device), values)).inherit(terms)


def aligned(sources: Sequence[Sparse]) -> tuple[Sequence[Batch], list[Tensor]]:
    """Each table's rows that any of them uses, and each one's values in those rows."""
    first = sources[0]
    if all(it.batches is first.batches for it in sources):
        return first.batches, [it.values for it in sources]
    joint, start = [], 0
    places: list[list[Any]] = [[] for _ in sources]
    for batches in zip(*(it.batches for it in sources), strict=True):
        # The counts are kept, because a row's lease depends on its samples.
        counts = np.concatenate([it.counts for it in batches]).astype(np.uint32)
        union = _native.Batch.counted(np.concatenate([it.distinct for it in batches]), counts)
        joint.append(Batch._of(union, counts.shape))
        ends = np.cumsum([len(it) for it in batches])
        for found, part in zip(places, np.split(union.inverse() + start, ends[:-1]), strict=True):
            found.append(part)
        start += len(union)
    values = []
    for it, parts in zip(sources, places, strict=True):
        at = _device.to_device(torch.from_numpy(np.concatenate(parts)), it.values.device)
        values.append(it.values.new_full((start, it.values.shape[1]), it.fill).index_copy_(0, at, it.values))
    return tuple(joint), values


def largest_of(values: Sequence[Tensor]) -> list[Tensor]:
    """The largest magnitude in each, or NaN. On a GPU it takes one kernel for all."""
    filled = [it if it.numel() else it.new_zeros(1) for it in values]
    if all(map(_device.is_in_host_memory, filled)):  # There that kernel is not vectorised.
        return [it.abs().amax() for it in filled]
    return list(torch._foreach_norm(filled, torch.inf))


def unscale(sources: Sequence[Sparse], found_inf: Tensor, inverse_scale: Tensor) -> None:
    """``GradScaler``'s operation. It may find a table in two optimizers, and unscales it only once.

    With an ``inverse_scale`` of 1 it only looks for an overflow, and leaves the unscaling to the step.
    """
    for source in sources:
        source.follow_scaler()
    scaled, unscales = [it for it in sources if not it.is_unscaled], bool(inverse_scale != 1)
    for source in scaled if unscales else ():
        source.before_write()
    if tensors := [it for source in scaled for it in (source.values, source.largest) if it is not None]:
        torch._amp_foreach_non_finite_check_and_unscale_(tensors, found_inf, inverse_scale)
    for earlier in {it.found_inf for it in sources if it.found_inf is not None}:
        found_inf.copy_(found_inf.maximum(earlier))
    for trainer in dict.fromkeys(it.bank.trainer for it in sources if it.found_inf is None):
        if trainer and trainer.needs_vote():
            found_inf.fill_(not trainer.all_agree(not found_inf))
    for source in scaled:
        source.found_inf, source.is_unscaled = found_inf, unscales
        if unscales and source.bank.trainer and not source.bank.trainer.has_dense:
            source.bank.unscaled_with = found_inf


def unscale_as_asked(optimizer: object, sources: Sequence[Sparse]) -> None:
    """A ``GradScaler`` leaves unscaling to ours and to fused optimizers, and tells them by two attributes."""
    if (scale := getattr(optimizer, "grad_scale", None)) is not None:
        for device in {it.values.device for it in sources}:
            found_inf = torch.as_tensor(vars(optimizer)["found_inf"], dtype=torch.float32, device=device)
            here = [it for it in sources if it.values.device == device]
            unscale(here, found_inf.clone(), scale.to(device, torch.float32).reciprocal())


def too_large(what: str, bank: Bank) -> WeightError:
    return WeightError(
        f"`{what}` needs all rows of {bank.names} as one tensor, but that table is too large, or has ids "
        "beyond num_embeddings. Call the module with the ids that you need, or use table.read(ids). For a "
        f"converted table you can also raise `small_table_bytes`. {LEAVE_IT_OUT}"
    )


def not_differentiable() -> WeightError:
    return WeightError(
        "the rows' gradient cannot be differentiated again. Ask for the gradient of the module's output. "
        f"{LEAVE_IT_OUT}"
    )


def _held_as(dtype: torch.dtype) -> torch.dtype:
    """A popular row's gradient has thousands of terms, so it is never held in 16 bits."""
    return torch.promote_types(dtype, torch.float32) if dtype.is_floating_point else dtype


# As DTensor does. PyTorch's clipping then asks for all the norms in one call, which can be a collective.
_foreach_utils._foreach_supported_types.append(Rows)
