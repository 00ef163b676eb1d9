"""A table's gradient: a tensor of the weight's shape that holds only the rows in use.

Autograd stores and accumulates it like any other. On several ranks it is this rank's part, and stands for the
mean of all the parts.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from enum import Enum, auto
from functools import reduce
from itertools import accumulate, count, repeat
from typing import TYPE_CHECKING, Any, NamedTuple
from weakref import ref

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor

from embank import Batch, _packed
from embank._batch import Values
from embank._packed import Packed
from embank.torch import _device, _patches
from embank.torch._errors import LEAVE_IT_OUT, WeightError
from embank.torch._tracing import is_in_backward
from embank.torch.tensors._hollow import Hollow

if TYPE_CHECKING:
    from embank.torch.tensors._bank import Bank
    from embank.torch.tensors._kernels import Wanted

# Accumulation adds up this many passes' gradients at a time.
_MOST_TERMS = 8


class Stage(Enum):
    """How far a gradient has come in a step. Two optimizers may read it: the rows', and a dense one.

    Only a fresh gradient can be written to. Any other can be read, or cleared, which makes it fresh again.
    """

    FRESH = auto()
    SET_ASIDE = auto()
    """A separate dense optimizer has stepped on it, and the rows have yet to."""
    PUSHED = auto()
    """The rows have stepped on it. A dense optimizer that holds the table may follow."""
    SPENT = auto()
    """Both have stepped on it."""


class Reduction(NamedTuple):
    """The latest all-reduce of DDP that a gradient, or a term of it, has been through."""

    roll_call: Any
    """See ``Reducer``."""
    is_followed: bool = False
    """Whether the gradient has been scaled for the next one."""


class Sparse:
    """The value of ``Rows``: ``values`` in the rows of ``packed``, and elsewhere ``fill``.

    On the CPU a backward pass leaves its values as an array in the cache's memory, which nobody may write to
    and a step hands over in place. Sums of such arrays stay ``terms`` until they are needed. Any other use
    of the values makes them a tensor of their own.
    """

    stage = Stage.FRESH
    joint: Joint | None = None
    """The joint gradient of which this is a ``Part``, until its own values are used."""
    is_placeholder = False
    """Whether this rank has used none of the rows, and has a gradient only because other ranks may."""
    is_reduced = False
    """Whether DDP has averaged the dense gradients beside it, so that all ranks will ask for its norm."""
    reduction: Reduction | None = None
    _largest: Tensor | None = None
    told: tuple[Tensor, int] | None = None
    """Until ``largest`` is used: a vector that has it for several banks and never changes, and its place."""
    found_inf: Tensor | None = None
    """The verdict of a ``GradScaler`` that has checked it."""
    is_unscaled = False
    set_aside_as: ref[Sparse] | None = None
    """A weak reference to the bank's ``due`` that has its values, while it is ``SET_ASIDE``."""
    origin: tuple[Callable[[], Tensor | None], int] | None = None
    """A weak reference to the tensor that was assigned to ``.grad`` and copied here, and its version."""

    def __init__(
        self,
        bank: Bank,
        packed: Packed,
        values: Values | Tensor,
        fill: Any = 0,
        own_largest: float | None = None,
    ) -> None:
        self.bank, self.fill = bank, fill
        self.terms: list[tuple[Packed, Any]] = [(packed, values)]
        self.own_largest = own_largest
        """The largest number in the only term, if that is known."""

    @property
    def largest(self) -> Tensor | None:
        """From DDP: the mean over all ranks of the largest number in their parts."""
        if told := self.told:
            self.largest = told[0][told[1]].clone()
        return self._largest

    @largest.setter
    def largest(self, largest: Tensor | None) -> None:
        self._largest, self.told = largest, None

    @property
    def names(self) -> list[str]:
        return self.bank.names

    @property
    def has_rows(self) -> bool:
        return len(self.terms[0][1]) > 0 or any(len(values) for _, values in self.terms)

    @property
    def is_fresh(self) -> bool:
        return self.stage is Stage.FRESH

    @property
    def is_in_cache(self) -> bool:
        return type(self.terms[0][1]) is np.ndarray

    @property
    def packed(self) -> Packed:
        add_up_terms([self])
        return self.terms[0][0]

    @property
    def values(self) -> Tensor:
        if self.is_in_cache:
            self.set(self.packed, torch.from_numpy(self.terms[0][1].copy()))
        return self.terms[0][1]  # type: ignore[no-any-return]

    @values.setter
    def values(self, values: Tensor) -> None:
        self.set(self.packed, values)

    def set(self, packed: Packed, values: Tensor) -> None:
        self.terms, self.own_largest = [(packed, values)], None

    def packed_for(self, bank: Bank) -> Packed:
        """The same ids in the tables of another bank."""
        return (
            self.packed if bank is self.bank else Packed.of(bank.packer, self.packed.batches(), self.packed)
        )

    def twin(self) -> Sparse:
        """A new gradient with the same values."""
        twin = Sparse(self.bank, *self.terms[0], own_largest=self.own_largest)
        twin.terms = self.terms
        return twin.inherit([self])

    def add_term(self, other: Sparse) -> None:
        """Adds ``other`` without computing the sum yet. Both gradients must be in the cache's memory."""
        self.terms, self.own_largest = self.terms + other.terms, None
        self.inherit([self, other])
        if len(self.terms) >= _MOST_TERMS:
            add_up_terms([self])

    def largest_here(self) -> Tensor:
        add_up_terms([self])
        if self.own_largest is None:
            return largest_of([self.values])[0]
        return torch.tensor(self.own_largest, dtype=torch.float32, device="cpu")

    def by_table(self) -> list[tuple[Batch, Tensor]]:
        batches = self.packed.batches()
        return list(zip(batches, self.values.split_with_sizes([*map(len, batches)]), strict=True))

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
                "returns the norm. For a penalty on the table, give its optimizer a weight_decay of twice "
                f"the penalty's factor. {LEAVE_IT_OUT}"
            )

    def before_write(self) -> None:
        self.bank.before_gradient_changes(self)
        if self.stage in (Stage.PUSHED, Stage.SPENT) and self._was_cleared():
            self.stage = Stage.FRESH
        if self.stage is not Stage.FRESH or self.awaits_early_push():
            raise self.too_late()
        if self.found_inf is not None and is_in_backward() and self.found_inf:
            raise self.too_late()  # A GradScaler has skipped its step, and would skip all the later ones.

    def _was_cleared(self) -> bool:
        """Whether it has left ``.grad``, or a backward pass finds only the zeros that a clearing has left."""
        return not self._is_in_grad() or (is_in_backward() and not (self.has_rows or self.reduction))

    def _is_in_grad(self) -> bool:
        return getattr(getattr(self.bank.weight(), "grad", None), "source", None) is self

    def is_due(self) -> bool:
        """Whether the rows' next step will take the copy of it that was set aside."""
        return bool(self.bank.due and self.set_aside_as and self.set_aside_as() is self.bank.due)

    def awaits_early_push(self) -> bool:
        """Whether it counts as pushed, though ``in_backward`` holds its first step back."""
        return bool(self.bank.trainer and self.bank.trainer.is_push_held_back) and self._is_in_grad()

    def too_late(self) -> WeightError:
        trainer = self.bank.trainer
        if trainer and trainer.in_backward and trainer.is_between_pass_and_step:
            return WeightError(
                f"under in_backward=True every backward pass is a step for the rows of {self.names}, so it "
                "is too late to clip, scale or replace their gradient, or to add a second since step(). Turn "
                f"in_backward off for that. {LEAVE_IT_OUT}"
            )
        if is_in_backward():
            return WeightError(
                f"a step has already taken this gradient of the rows of {self.names}, so a backward pass "
                "cannot add to it. Call zero_grad() on embank.torch.Optimizer or on the model in every step."
            )
        return WeightError(
            f"a step has already taken this gradient of the rows of {self.names}, so it is too late to clip, "
            "scale or add to it. Do that between backward() and the first step(). To begin a new gradient, "
            f"call zero_grad() on embank.torch.Optimizer or on the model. {LEAVE_IT_OUT}"
        )

    def whole(self, like: Hollow, what: str) -> Tensor:
        self.need_all_of_it(what)
        bank = self.bank
        if not bank.is_small or (self.packed.batches()[0].distinct >= bank.height).any():
            raise too_large(what, bank)
        whole = self.values.new_full(bank.shape, self.fill).index_copy_(0, self._ids(), self.values)
        return whole.to(like.source_dtype())

    def store(self, whole: Tensor) -> None:
        self.bank.hold_expiry()
        in_use = whole.ne(0).any(1).index_fill_(0, self._ids(), True).nonzero().view(-1)
        packed = Packed.of(self.bank.packer, [Batch(in_use.cpu().numpy())], dated_as=self.packed)
        self.set(packed, whole[in_use].to(self.values.dtype))
        self.fill, self.largest = 0, None
        paddings = [it.padding_idx for it in self.bank.modules if it.padding_idx is not None]
        if not self.bank.trains_padding and whole[paddings].any():
            self.bank.trains_padding = True
            self.bank.rows_changed()

    def inherit(self, terms: Sequence[Sparse]) -> Sparse:
        """Makes this a new gradient, of which all is known that holds for each of its ``terms``."""
        first = terms[0]
        is_placeholder, is_reduced, is_unscaled = first.is_placeholder, first.is_reduced, first.is_unscaled
        reduction, found_inf, largest = None, first.found_inf, None
        told = first.told if len(terms) == 1 else None
        for it in terms:
            is_placeholder, is_reduced = is_placeholder and it.is_placeholder, is_reduced and it.is_reduced
            is_unscaled, reduction = is_unscaled and it.is_unscaled, reduction or it.reduction
            found_inf = None if it.found_inf is None else found_inf
            if not told and it.largest is not None:
                largest = it.largest.abs() if largest is None else largest + it.largest.abs()
        self.stage, self.is_placeholder, self.is_reduced = Stage.FRESH, is_placeholder, is_reduced
        self.is_unscaled, self.reduction = is_unscaled, reduction
        self.found_inf, self._largest, self.told = found_inf, largest, told
        return self

    def follow_scaler(self) -> None:
        """Marks the gradient as unscaled if a ``GradScaler`` has unscaled its bank's in this step.

        Otherwise a gradient that was replaced since would be unscaled twice.
        """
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
        return torch.from_numpy(self.packed.batches()[0].distinct.view(np.int64)).to(self.values.device)


class Joint:
    """The gradients of separate banks in one matrix, as a backward pass has left them.

    A step pushes it whole if all its parts are due and untouched, at the cost of one table.
    """

    def __init__(self, wanted: Wanted, values: Values | Tensor, sizes: Sequence[float] | None) -> None:
        """The ``sizes`` are each part's largest number, if those are known."""
        self.banks, self.packs, self.packed, self.values = wanted.banks, wanted.packs, wanted.packed, values
        self.ends = [*accumulate(wanted.packed.sizes().tolist(), initial=0)]
        self.sizes = sizes

    def parts(self) -> list[Sparse]:
        return list(map(Part, self.banks, repeat(self), count(), self.sizes or repeat(None)))

    def as_gradient_of(self, bank: Bank) -> Sparse:
        """The whole matrix as one gradient of ``bank``, which must have the tables of all the parts."""
        return Sparse(bank, self.packed, self.values, own_largest=largest_among(self.sizes or [None]))


class Part(Sparse):
    """One bank's share of a ``Joint``. It leaves that when anything looks at its terms, or sets them."""

    fill = 0

    def __init__(self, bank: Bank, joint: Joint, place: int, own_largest: float | None) -> None:
        self.bank, self.joint, self._place, self.own_largest = bank, joint, place, own_largest

    @property
    def terms(self) -> list[tuple[Packed, Any]]:
        if joint := self.joint:
            first, end = joint.ends[self._place : self._place + 2]
            self.terms = [(joint.packs[self._place], joint.values[first:end])]
        return self._terms

    @terms.setter
    def terms(self, terms: list[tuple[Packed, Any]]) -> None:
        self._terms, self.joint = terms, None

    @property
    def has_rows(self) -> bool:
        if joint := self.joint:
            return bool(joint.ends[self._place] < joint.ends[self._place + 1])
        return super().has_rows

    def twin(self) -> Sparse:
        if joint := self.joint:  # A separate dense optimizer sets one aside in every step.
            return Part(self.bank, joint, self._place, self.own_largest).inherit([self])
        return super().twin()


class Rows(Hollow):
    """A table's ``.grad``, and whatever is computed from it row by row."""

    source: Sparse

    @staticmethod
    def constant(like: Hollow, fill: Any = 0, dtype: Any = None, device: Any = None) -> Rows:
        bank, dtype, device = like.source.bank, dtype or like.dtype, device or like.device
        values = torch.empty(0, bank.shape[1], dtype=_held_as(dtype), device=device)
        return Rows.of(Sparse(bank, bank.no_ids, values, fill), like.shape, dtype, device)

    def fits(self, other: Rows) -> bool:
        """Whether the two can be combined row by row."""
        ours, theirs = self.source.bank, other.source.bank
        return (self.shape, ours.shape, len(ours.tables)) == (other.shape, theirs.shape, len(theirs.tables))

    def copy(self, dtype: torch.dtype, device: torch.device) -> Any:
        if dtype != self.dtype and not dtype.is_floating_point:
            return NotImplemented
        old = self.source
        rounded = old.values.to(device, old.values.dtype if dtype == self.dtype else dtype, copy=True)
        new = Sparse(old.bank, old.packed, rounded.to(_held_as(dtype)), old.fill).inherit([old])
        new.largest = None if new.largest is None else new.largest.to(device)
        return Rows.of(new, self.shape, dtype, rounded.device)

    def assign(self, given: Tensor) -> Any:
        if type(given) is not Rows or not self.fits(given):
            return NotImplemented
        ours, theirs = self.source, given.source
        if ours is not theirs:
            ours.before_write()
            ours.set(theirs.packed_for(ours.bank), theirs.values.to(ours.values, copy=True))
            ours.fill = theirs.fill
            ours.inherit([theirs])
        return self

    def clear(self) -> Rows:
        """The rule for ``zero_``, which is never too late."""
        source = self.source
        source.bank.before_gradient_changes(source)
        source.reduction = None
        if source._is_in_grad():
            note_clearing(source.bank, source)
        old, source.fill = source.terms[0][1][:0], 0
        source.set(source.bank.no_ids, old.copy() if source.is_in_cache else old.clone())
        source.largest, source.found_inf, source.is_unscaled = None, None, False
        source.stage = Stage.FRESH
        return self

    def _set_data(self, value: Tensor) -> None:
        """As in PyTorch, earlier aliases keep the old value."""
        self.source.before_write()
        self.source = as_rows(self, value.detach()).source

    def __deepcopy__(self, _memo: dict[int, Any]) -> Tensor:
        return self.detach().clone()

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self.plain().__reduce_ex__(protocol)  # type: ignore[no-untyped-call]


def note_clearing(bank: Bank, source: Sparse | None) -> None:
    """Hears that the weight's gradient, which is ``source``, is about to be cleared."""
    if source is not None and (source.stage is Stage.PUSHED or source.awaits_early_push()):
        bank.is_cleared_too_soon = True
    bank.drop_signal()


def gradient_of(weight: Hollow) -> Sparse | None:
    """The value of ``weight.grad``, whatever a hook has made of that."""
    if (gradient := weight.grad) is None:
        return None
    if type(rows := gradient) is not Rows or (source := rows.source).bank is not weight.source.bank:
        weight.grad = rows = as_rows(weight, gradient)
        source = rows.source
    if source.stage is Stage.SET_ASIDE and not source.is_due():
        source.stage = Stage.SPENT  # It was out of `.grad` when the rows' step came.
    if source.origin:
        source.check_origin(will_change=False)
    if source.bank.unscaled_with is not None:
        source.follow_scaler()
    if source.fill:
        source.store(source.whole(rows, "a gradient for every row"))
    return source


def as_rows(weight: Hollow, gradient: Tensor) -> Rows:
    """The gradient as ``Rows``, also if it has come through the whole weight, as a penalty's does."""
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
    if all(it.is_in_cache and it.bank is terms[0].bank for it in terms):
        found = terms[0].twin()
        for it in terms[1:]:
            found.add_term(it)
        return found
    packed, values = aligned(terms, terms[0].bank)
    return Sparse(terms[0].bank, packed, reduce(lambda a, b: a + b.to(a.device), values)).inherit(terms)


def add_up_terms(sources: Sequence[Sparse]) -> None:
    """Adds up each gradient's terms, so that it has only one."""
    if several := [it for it in sources if len(it.terms) > 1]:
        sums, largest = _packed.add_up([it.terms for it in several], torch.get_num_threads())
        for source, term, size in zip(several, sums, largest.tolist(), strict=True):
            source.terms, source.own_largest = [term], size


def aligned(sources: Sequence[Sparse], bank: Bank) -> tuple[Packed, list[Tensor]]:
    """The rows that any of them uses, as those of ``bank``, and each one's values in those rows."""
    if all(it.packed is sources[0].packed for it in sources):
        return sources[0].packed_for(bank), [it.values for it in sources]
    joint, places = _packed.merge([it.packed_for(bank) for it in sources])
    values = []
    for it, its in zip(sources, places, strict=True):
        at = _device.to_device(torch.from_numpy(its), it.values.device)
        values.append(it.values.new_full((len(joint), bank.shape[1]), it.fill).index_copy_(0, at, it.values))
    return joint, values


def largest_of(values: Sequence[Tensor]) -> list[Tensor]:
    """The largest magnitude in each, or NaN. On a GPU it takes one kernel for all."""
    filled = [it if it.numel() else it.new_zeros(1) for it in values]
    if all(_device.is_host(it.device) for it in filled):  # There that kernel is not vectorised.
        return [it.abs().amax() for it in filled]
    return list(torch._foreach_norm(filled, torch.inf))


def signals_of(sources: Sequence[Sparse]) -> list[Tensor]:
    """Vectors with the ``largest`` of all that have one. Usually that is just the one that DDP has left."""
    if sources and (told := sources[0].told) and len(sources) == len(vector := told[0]):
        places = {it.told[1] for it in sources if it.told and it.told[0] is vector}
        if len(places) == len(sources):
            return [vector]
    return [it.largest.view(1) for it in sources if it.largest is not None]


def largest_among(sizes: Sequence[Any]) -> float | None:
    """The largest of the sizes. It is NaN if any is, and ``None`` if any is unknown."""
    return None if None in sizes else math.nan if math.isnan(sum(sizes)) else max(sizes, default=0.0)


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
        if trainer and trainer.has_dense:
            trainer.note_scalers_verdict(found_inf)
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


_patches.allow_in_foreach_operations(Rows)
