"""The anchor: the tiny parameter that takes the place of a table's weight in ``model.parameters()``.

Code that handles "every parameter" gets the anchor, and means the rows. Whatever it does must therefore reach
the rows, or raise. A parameter can be handled in four ways, and each is watched in one place:

- Its value is written. :func:`refuse_changes` sees that at the next lookup, step or save.
- It is copied or averaged into a plain model's weight. Its shape fits no table's, so PyTorch raises.
- Its value enters the loss. That leaves a gradient which no lookup gave, for :func:`is_foreign` to find.
- Its gradient is read or written. :class:`AnchorGradient` passes that on to the rows' gradient.
- An optimizer has settings for it. ``_dense.py`` compares those with the table's.
"""

from __future__ import annotations

import inspect
import math
import threading
import traceback
import zlib
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache
from typing import Any, Literal, Protocol, cast
from weakref import ref

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn.utils import clip_grad

import embank
from embank.torch._device import to_device
from embank.torch._sharded import is_managed, is_sharded

NAME = "anchor_weight"
"""Much code picks the weights out of ``named_parameters()`` by this word, or by their two dimensions."""

LEAVE_IT_OUT = "To handle only the other weights, take them from embank.torch.dense_parameters(model)."
MOVE_THE_PENALTY = (
    "In place of a penalty of c * weight.square().sum(), give the rows' optimizer a weight_decay of 2 * c, "
    "as in embank.Adagrad(lr, weight_decay=...), which decays the rows in use. To decay them all, as the "
    "penalty did, also pass step_all_rows=True to convert."
)

# Each row of an anchor has these values: large and small ones of both signs, and zero. So a decay, a bound, a
# threshold or a penalty meets one that it does not leave alone. Every dtype holds them exactly.
_FIRST_VALUE = 64.0
_TAG_UNITS = [-_FIRST_VALUE, 2.0**-10, -(2.0**-10)]
WIDTH = 2 + len(_TAG_UNITS)
# Each digit of a tag makes a value of between one and two units, in as many bits as bfloat16 has.
_BASE = 128
_TAGS = _BASE ** len(_TAG_UNITS)
_TAG_STRIDE = 1_296_111  # It is odd, so every tag comes in turn, and it changes every digit.
_LOADS_AHEAD = 64
_CLUSTERS: dict[str, int] = {}
"""Numbers them by address, so that a tag does not depend on a port and every run has the same."""
_HEIGHT = 2
# Ranks may average their equal anchors, as in local SGD, and that rounds.
_ROUNDING = 15 * 2.0**-23
# The anchor's gradient is minus this: too small to matter, but unlike zero it shows a later `zero_()`.
_GRADIENT = 2.0**-60


class WeightError(embank.Error, RuntimeError):
    """What was done to a table's weight cannot reach its rows. The message says what to do instead."""

    __module__ = "embank.torch"


def new_anchor(device: torch.device | str | None, dtype: torch.dtype | None, rows: int = 0) -> nn.Parameter:
    """Its shape does not broadcast to that of a weight with so many ``rows``."""
    values = [[_FIRST_VALUE, *_spell(0)]] * (_HEIGHT + (rows == _HEIGHT))
    return nn.Parameter(torch.tensor(values, device=device, dtype=dtype))


class AnchorValue:
    """The value that an anchor should have, which changes whenever its rows do.

    The first column counts steps. The others spell a tag, which tells one table from another and the rows
    before a load from those after it. So a value from earlier or from another model differs, as do averages.
    """

    stepping_thread = 0
    is_broadcast = False
    """Whether DDP may have given the anchor another rank's tag since it was last checked."""
    unfinished_step: Literal["rows", "dense"] | None = None
    """The step after which the anchor is yet to be put back. A signal or an error may cut it short."""

    def __init__(self, tables: Sequence[embank.Table]) -> None:
        self.expected = _FIRST_VALUE
        self.is_checked = True
        # Ranks must agree, and may know one cluster by different addresses.
        is_rank = torch.distributed.is_initialized()
        addresses = [] if is_rank else [it.client.address for it in tables]
        clusters = [_CLUSTERS.setdefault(it, len(_CLUSTERS)) for it in addresses]
        names = [it.name for it in tables], sum(clusters)
        self.set_tag(zlib.crc32(repr(names).encode()))

    def set_tag(self, tag: int) -> None:
        self.tag, self.others = tag % _TAGS, _spell(tag)

    def note_earlier_tables(self, count: int) -> None:
        """So many tables have had this one's name, and their anchors' values must not pass for its own."""
        if count:
            self.set_tag(zlib.crc32(repr((self.tag, count)).encode()))

    def advance(self, dtype: torch.dtype) -> None:
        """The rows have taken a step."""
        self.before_step("rows")
        self.expected += _spacing(dtype)
        if self.expected >= 2 * _FIRST_VALUE:
            self.expected = _FIRST_VALUE
            self.set_tag(self.tag + _TAG_STRIDE)

    def adopt(self, anchor: Tensor) -> None:
        """DDP has copied another rank's anchor over this one, and that rank may have taken more steps."""
        if type(anchor) is nn.Parameter and _FIRST_VALUE <= (found := anchor[0, 0].item()) < 2 * _FIRST_VALUE:
            self.expected = found
            if (tag := _tag_in(anchor[0].tolist())) is not None:
                self.set_tag(tag)

    def follow_other_ranks(self, found: list[list[float]]) -> None:
        """Takes a tag that was broadcast. Without DDP it must be this table's, after another rank's loads."""
        is_broadcast, self.is_broadcast = self.is_broadcast, False
        if found[0][1:] == self.others or (tag := _tag_in(found[0])) is None:
            return
        if is_broadcast or (torch.distributed.is_initialized() and self.is_behind(tag)):
            self.set_tag(tag)

    def is_behind(self, tag: int) -> bool:
        """Whether a few loads would lead to that tag."""
        return tag in ((self.tag + it * _TAG_STRIDE) % _TAGS for it in range(1, _LOADS_AHEAD))

    def before_step(self, kind: Literal["rows", "dense"]) -> None:
        self.stepping_thread, self.unfinished_step = threading.get_ident(), kind

    def is_left_by_a_step(self, row: list[float]) -> bool:
        """A dense step moves an anchor a little. An initialiser goes further, and a copy has a whole tag."""
        if self.unfinished_step != "dense":
            return self.unfinished_step == "rows"
        is_copy = (tag := _tag_in(row)) is not None and row[1:] == _spell(tag)
        return not is_copy and abs(row[0] - self.expected) < _FIRST_VALUE / 4

    def may_be_in_a_step(self) -> bool:
        """Whether another thread steps the anchor, which changes it for a moment, and checks it too."""
        others = (it.ident for it in threading.enumerate() if it.ident != threading.get_ident())
        return self.stepping_thread in others

    def is_changed(self, found: list[list[float]], dtype: torch.dtype, is_gathered: bool) -> bool:
        """An anchor that FSDP has gathered has rows from several ranks, each with its own tag."""
        if not self.is_checked or found.count([self.expected, *self.others]) == len(found):
            return False
        first = torch.tensor(self.expected, dtype=dtype, device="cpu").item()
        tags = [_tag_in(row) if is_gathered else None for row in found]
        expected = [[first, *(self.others if tag is None else _spell(tag))] for tag in tags]
        tolerance = _ROUNDING if torch.distributed.is_initialized() else 0
        return not np.allclose(found, expected, rtol=tolerance, atol=0)


def put_back(modules: Sequence[Any], anchors: Sequence[Any] | None = None) -> None:
    """Gives these modules' ``anchors`` the values that they should have."""
    groups: dict[tuple[torch.dtype, torch.device], list[tuple[Tensor, AnchorValue]]] = {}
    with torch.no_grad():
        for module, anchor in zip(modules, anchors or [it.anchor for it in modules], strict=True):
            if is_sharded(anchor):
                anchor = anchor._local_tensor
            if anchor.numel():
                groups.setdefault((anchor.dtype, anchor.device), []).append((anchor, module._value))
        for (dtype, device), group in groups.items():  # One copy to a GPU, and one kernel there.
            heights = [anchor.shape[0] for anchor, _ in group]
            rows = np.array([[it.expected, *it.others] for _, it in group]).repeat(heights, axis=0)
            values = to_device(torch.from_numpy(rows).to(dtype), device)
            torch._foreach_copy_([anchor for anchor, _ in group], values.split_with_sizes(heights))
    for module in modules:
        module._value.unfinished_step = None


def note_load(modules: Sequence[Any], anchors: Sequence[Any] | None = None) -> None:
    """The rows have been replaced, so the values that their ``anchors`` had no longer stand for them."""
    for value in {module._value for module in modules}:
        value.set_tag(value.tag + _TAG_STRIDE)
    put_back(modules, anchors)


def agree_on_tags(modules: Sequence[Any], anchors: Sequence[Any], gather: Callable[[Any], list[Any]]) -> None:
    """One rank alone may have loaded a table. The others take its tag, so that their anchors are equal."""
    untouched = []
    for module, anchor in zip(modules, anchors, strict=True):
        if (
            rows := []
            if anchor.is_meta
            else (anchor._local_tensor if is_sharded(anchor) else anchor).tolist()
        ):
            module._value.follow_other_ranks(rows)
        # A write must stay, for the next check to find.
        if not (rows and module._value.is_changed(rows, anchor.dtype, is_gathered=False)):
            untouched.append((module, anchor))
    by_rank = gather({tuple(it._gradients.names): it._value.tag for it in modules})
    for module, anchor in untouched:
        for tags in by_rank:
            if module._value.is_behind(tag := tags.get(tuple(module._gradients.names), -1)):
                module._value.set_tag(tag)
                put_back([module], [anchor])


def refuse_changes(module: Any, found: list[list[float]] | None = None) -> None:
    """Raises, once, if the anchor was written to. Unless its values were ``found``, this waits for a GPU."""
    anchor, is_part = module.anchor, is_sharded(module.anchor)
    if found is None and (anchor.is_meta or not (is_part or type(anchor) is nn.Parameter)):
        return
    if not (rows := found or (anchor._local_tensor if is_part else anchor).tolist()):
        return
    if not (is_gathered := is_managed(module) and not is_part):  # Its first row is another rank's.
        module._value.follow_other_ranks(rows)
    if module._value.is_changed(rows, anchor.dtype, is_gathered):
        if found is None and module._value.may_be_in_a_step():
            return
        is_excused = module._value.is_left_by_a_step(rows[0]) and not _is_asked_by_a_step()
        put_back([module])
        if is_excused:
            return
        names = module._gradients.names
        raise WeightError(
            f"something has written to the parameter that stands in for the rows of {names}, such as an "
            "initialiser, a decay, a constraint, or a copy of model.parameters() from earlier, from another "
            "model or from another rank. The rows are on the cluster, and have not changed. Set their first "
            "values before convert, or with the table's `init`. Copy or average those of a small converted "
            "table through state_dict() and load_state_dict(), and keep any with embank.torch.save. "
            f"{LEAVE_IT_OUT}"
        )
    if module._value.unfinished_step and not module._value.may_be_in_a_step():
        module._value.unfinished_step = None  # It must not excuse a later write.


def _is_asked_by_a_step() -> bool:
    """Whether a step under way looks rows up or takes an inner step, and so has not been cut short."""
    frames = [it for it, _ in traceback.walk_stack(inspect.currentframe())]
    names = {it.f_code.co_name for it in frames}
    steps = sum(
        it.f_code.co_name == "wrapper"
        and it.f_globals["__name__"] == "torch.optim.optimizer"
        and not hasattr(it.f_locals.get("self"), "_table_modules")
        for it in frames
    )
    return steps > 1 if "_hand_over" in names else steps > 0 and "_call_for" in names


def refuse_hooks(module: Any) -> None:
    """Raises if the user has put a gradient hook on the anchor."""
    anchor, pending = module.anchor, module._gradients
    before, after = anchor._backward_hooks, anchor._post_accumulate_grad_hooks
    if (before and len(before) > bool(pending.early_push)) or (
        after and not all(hasattr(it, "is_embanks") for it in after.values())
    ):
        raise WeightError(
            f"a hook on the parameter that stands in for the rows of {pending.names} would never see their "
            f"gradient. Register it on the module's output. {LEAVE_IT_OUT}"
        )


def renew_hooks(anchor: Any) -> None:
    """A parameter that ``swap_tensors`` has given new contents still lists its hooks, but runs none."""
    if type(anchor) is nn.Parameter and (hooks := anchor._post_accumulate_grad_hooks):
        anchor._post_accumulate_grad_hooks = hooks


def own_hook(hook: Any) -> Any:
    """Marks a hook as not the user's, as for :func:`refuse_hooks`."""
    hook.is_embanks = True
    return hook


def anchor_gradient(of_rows: Tensor, dtype: torch.dtype, height: int) -> Tensor:
    """Next to nothing, or NaN after an overflow. The last column tells how large the rows' gradient is.

    DDP averages it with the dense gradients, so every rank's ``GradScaler`` sees an overflow that only
    this rank's rows had. Otherwise the ranks' scales would part, and their dense weights with them.
    """
    return _gradients_for(torch.stack(_largest_of([of_rows])), dtype, height)[0]


def anchor_gradients(of_rows: list[Tensor], anchors: list[Tensor]) -> Sequence[Tensor]:
    """:func:`anchor_gradient` of each table, in a few kernels for all of them. They have one dtype."""
    heights = [it.shape[0] for it in anchors]
    tallest = _gradients_for(torch.stack(_largest_of(of_rows)), anchors[0].dtype, max(heights)).unbind()
    return [it if it.shape[0] == height else it[:height] for it, height in zip(tallest, heights, strict=True)]


def finite_anchor_gradient(anchor: Tensor, largest: float) -> Tensor:
    """:func:`anchor_gradient` on the CPU, if there was no overflow."""
    gradient = np.full(anchor.shape, -_next_to_nothing(anchor.dtype), np.float32)
    gradient[:, -1] = -_GRADIENT * largest
    return torch.from_numpy(gradient)


def size_column(gradient: Any) -> Tensor:
    """The part of an anchor's ``gradient`` that is scaled along with the rows'. Writes go unseen."""
    with torch._C.DisableTorchFunctionSubclass():
        column: Tensor = (gradient._local_tensor if is_sharded(gradient) else gradient).data[:, -1:]
    return column


def size_in(value: float) -> float:
    """From a value of :func:`size_column`: no number of the rows' gradient is larger."""
    return abs(value) / _GRADIENT


def is_foreign(gradient: list[list[float]], dtype: torch.dtype) -> bool:
    """Whether no number of lookups in this ``dtype`` add up to this gradient of an anchor."""
    least = -_largest_sum(dtype)
    return any(value > 0 or value < least for row in gradient for value in row[:-1])


def _largest_of(of_rows: list[Tensor]) -> list[Tensor]:
    return list(torch._foreach_norm([it if it.numel() else it.new_zeros(1) for it in of_rows], math.inf))


def _gradients_for(largest: Tensor, dtype: torch.dtype, height: int) -> Tensor:
    gradients = (largest * 0).sub_(_next_to_nothing(dtype)).view(-1, 1, 1).repeat(1, height, WIDTH)
    gradients[:, :, -1] = largest.mul_(-_GRADIENT).view(-1, 1)
    return gradients


def _spell(tag: int) -> list[float]:
    """An anchor's values after its first."""
    return [unit * (1 + tag // _BASE**it % _BASE / _BASE) for it, unit in enumerate(_TAG_UNITS)] + [0.0]


def _tag_in(row: list[float]) -> int | None:
    digits = [(value / unit - 1) * _BASE for value, unit in zip(row[1:], _TAG_UNITS, strict=False)]
    if all(it.is_integer() and 0 <= it < _BASE for it in digits):
        return sum(int(digit) * _BASE**it for it, digit in enumerate(digits))
    return None


@cache
def _spacing(dtype: torch.dtype) -> float:
    """From one value that an anchor of this ``dtype`` can have to the next."""
    return _FIRST_VALUE * max(torch.finfo(dtype).eps, 4 * _ROUNDING)


@cache
def _next_to_nothing(dtype: torch.dtype) -> float:
    return max(_GRADIENT, torch.finfo(dtype).tiny)


@cache
def _largest_sum(dtype: torch.dtype) -> float:
    """A sum of equal terms stops growing once they are lost in its rounding."""
    return 4 * _next_to_nothing(dtype) / torch.finfo(dtype).eps


def is_in_backward() -> bool:
    return bool(torch._C._current_graph_task_id() != -1)


def name_of(function: Callable[..., Any]) -> str:
    """For ``__torch_function__``: a function's or an attribute's name. Setting ``grad`` is ``grad=``."""
    name: str = function.__name__
    if name in ("__get__", "__set__"):
        name = getattr(function.__self__, "__name__", "") + "=" * (name == "__set__")  # type: ignore[attr-defined]
    return name


def is_about_layout(name: str) -> bool:
    """Whether the function of this name tells something about a tensor without reading its values."""
    return name in _LAYOUT or (name.startswith(("is_", "_is_")) and name != "is_nonzero")


_LAYOUT = {
    *("shape", "size", "dim", "ndim", "ndimension", "numel", "nelement", "__len__", "element_size", "nbytes"),
    *("dtype", "device", "get_device", "layout", "names", "stride", "storage_offset", "untyped_storage"),
    *("data_ptr", "requires_grad", "grad_fn", "retains_grad", "_base", "_version", "__hash__", "__dir__"),
}


class Past:
    """Gets a gradient of the rows when that is pushed or dropped, for the ``.grad`` that stood for it."""

    def __init__(self) -> None:
        self.values: list[Tensor] | None = []
        """None once its step is over, since rows may take much memory."""
        self.passes = 0
        """How many backward passes had ended by then."""
        self.awaits_dense = False
        """Whether it was pushed, and an optimizer that holds the anchor may have yet to take that step."""
        self.was_changed = False
        """Whether it was scaled or clamped meanwhile."""


class Rows(Protocol):
    """What :class:`AnchorGradient` needs of the gradients that it stands for."""

    names: list[str]
    is_under_ddp: bool
    is_divided: Callable[[], bool]

    def is_alone(self) -> bool: ...

    def tensors(self, action: str, *, whole: bool, only_reads: bool = False) -> list[Tensor]: ...

    def past_of(self, gradient: AnchorGradient) -> Past | None: ...

    def is_stale(self, gradient: AnchorGradient) -> bool: ...

    def unscale(self, found_inf: Tensor, inverse_scale: Tensor) -> None: ...

    def scale_size(self, gradient: Tensor | None, scale: Callable[[Tensor], object]) -> None: ...


class AnchorGradient(Tensor):
    """The class of an anchor's ``grad``, from when a backward pass has added to it until a step.

    Its norm is that of the rows' gradient, and scaling or clamping it scales or clamps theirs. So PyTorch's
    own clipping and ``GradScaler`` work unchanged. Any other use of its value raises. Once the rows' gradient
    is pushed or dropped, it stands for what that was, and never for a later one.
    """

    _rows: ref[Rows]
    _plain_class: type[Tensor] = Tensor
    past: Past | None = None
    was_zeroed = False
    """Whether that has happened since the last backward pass."""
    was_dropped = False
    """Whether the rows' gradient was dropped when this was taken from its anchor, and is lacking from it."""
    is_in_step = False
    """Whether this is given to the user's code inside a dense optimizer's step."""
    is_spent = False
    """Whether that step has moved the weights, so that clipping this changes none."""
    alias_of: Tensor | None = None

    @staticmethod
    def watch(gradient: Tensor, rows: Rows) -> None:
        if not isinstance(gradient, AnchorGradient):
            gradient.__class__ = watched_class(AnchorGradient, type(gradient))
        gradient._rows = ref(rows)  # type: ignore[attr-defined]

    @staticmethod
    def unwatch(anchor: Tensor) -> Tensor | None:
        """Makes the anchor's gradient a plain tensor, and returns it, if it was watched."""
        if not isinstance(gradient := anchor.grad, AnchorGradient):
            return None
        gradient.__class__ = gradient._plain_class  # type: ignore[assignment]
        return gradient

    @staticmethod
    def alias_in_step(unwatched: Any, is_spent: bool) -> Tensor:
        alias = unwatched.detach()
        plain: Any = type(unwatched)
        alias.__class__ = watched_class(AnchorGradient, plain)
        vars(alias).update(vars(unwatched), is_in_step=True, is_spent=is_spent, alias_of=unwatched)
        return alias  # type: ignore[no-any-return]

    @classmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __torch_function__(cls, function: Any, _types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name = name_of(function)
        answer = _in_backward if is_in_backward() and not name.endswith("zero_") else _strictly
        return answer(function, name, args, kwargs or {})


class InHook(AnchorGradient):
    """In a hook before a dense optimizer's step."""

    is_in_step = True

    @classmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __torch_function__(cls, function: Any, _types: Any, args: Any = (), kwargs: Any = None) -> Any:
        return _leniently(function, name_of(function), args, kwargs or {})


class FromBackward(AnchorGradient):
    """An alias that a hook or callback of the backward pass has made under DDP or FSDP, and may keep."""

    @classmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __torch_function__(cls, function: Any, _types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name = name_of(function)
        answer = _in_backward if is_in_backward() and not name.endswith("zero_") else _leniently
        return answer(function, name, args, kwargs or {})


def _strictly(function: Any, name: str, args: Any, kwargs: dict[str, Any]) -> Any:
    if name.startswith("_foreach_") and hasattr(Tensor, method := name.removeprefix("_foreach_")):
        lists = [it if isinstance(it, list | tuple) else [it] * len(args[0]) for it in args]
        kwargs = {"p" if key == "ord" else key: it for key, it in kwargs.items()}  # As `Tensor.norm` has it.
        return [getattr(first, method)(*rest, **kwargs) for first, *rest in zip(*lists, strict=True)]
    if name == "zero_":
        for it in args[0], _itself(args[0]):
            it.was_zeroed, it.was_dropped = True, False
    with torch._C.DisableTorchFunctionSubclass():
        if name in _ANSWERED_BY_THE_ANCHOR or is_about_layout(name):
            return function(*args, **kwargs)
        if name == "_amp_foreach_non_finite_check_and_unscale_":
            return _unscale(*args)
        if args and isinstance(args[0], AnchorGradient) and (rows := args[0]._rows()):
            result = _pass_on(rows, function, name, args, kwargs)
            if result is not None:
                return result
    watched = [it for it in torch.utils._pytree.tree_leaves((args, kwargs)) if isinstance(it, AnchorGradient)]
    names = [name for it in watched if (rows := it._rows()) for name in rows.names]
    raise WeightError(
        f"`{name}` cannot reach the gradient of the rows of {names}, which is not a tensor of the "
        "weight's shape. It can be scaled or clamped in place, zeroed, and asked for its norm, and "
        f"only embank.torch.Optimizer applies it. {LEAVE_IT_OUT}"
    )


def _leniently(function: Any, name: str, args: Any, kwargs: dict[str, Any]) -> Any:
    """What only reads the gradient is not refused, since hooks log."""
    if isinstance(out := kwargs.get("out"), AnchorGradient):
        if not (args and _itself(args[0]) is _itself(out) and hasattr(Tensor, name + "_")):
            return _strictly(function, name, args, kwargs)
        return getattr(out, name + "_")(*args[1:], **{key: it for key, it in kwargs.items() if key != "out"})
    is_passed_on = name.removeprefix("_foreach_") in _SCALING | _CLAMPING | {"zero_"}
    if _writes(name) and any(is_passed_on or not _is_over(it) for it in _targets(args)):
        return _strictly(function, name, args, kwargs)
    if name in _COPYING or (name == "detach" and args and args[0]._plain_class is Tensor):
        with torch._C.DisableTorchFunctionSubclass():
            plain = args[0].detach()
        if name != "detach":
            return plain.clone() if name == "__deepcopy__" else plain.__reduce_ex__(*args[1:])
        if not is_in_backward():  # It may be kept for a log, and read once the hook is over.
            return _as_alias(plain, args[0])
    if name in _READING or name == "_foreach_norm":
        try:
            return _strictly(function, name, args, kwargs)
        except WeightError:
            if is_clipping():
                raise
    with torch._C.DisableTorchFunctionSubclass():
        result = function(*args, **kwargs)
    gradient = args[0] if args else None
    rows = gradient._rows() if isinstance(gradient, AnchorGradient) else None
    if rows and name in _RESHAPING and _is_view(result, args[0]):
        return _as_alias(result, args[0])
    is_plain = type(result) is Tensor and not result.requires_grad
    if rows and rows.is_alone() and is_plain and _squares(name, args) and "out" not in kwargs:
        with suppress(WeightError):  # Their sum is then that of the rows, as for a norm by hand.
            result.fill_(_strictly(Tensor.norm, "norm", args[:1], {}).square() / result.numel())
    return result


def _is_view(result: Any, gradient: Any) -> bool:
    """Whether the ``result`` of reshaping or detaching a ``gradient`` is a new tensor with its numbers."""
    if type(result) is not gradient._plain_class or result.requires_grad or result.dtype != gradient.dtype:
        return False
    if is_sharded(result):
        result, gradient = result._local_tensor, gradient._local_tensor
    return bool(result.data_ptr() == gradient.data_ptr())


def _is_over(gradient: AnchorGradient) -> bool:
    """Whether it was kept from an earlier step, so that a log may add to it."""
    rows, past = gradient._rows(), gradient.past
    return bool(rows and past and rows.is_stale(gradient) and not past.awaits_dense)


def _as_alias(view: Any, gradient: AnchorGradient, kind: type[AnchorGradient] = InHook) -> Any:
    """Has a ``view`` of the whole ``gradient`` stand for the rows too."""
    plain: Any = type(view)
    view.__class__ = watched_class(kind, plain)
    vars(view).update(vars(gradient), is_in_step=gradient.is_in_step, alias_of=_itself(gradient))
    return view


def _itself(gradient: Any) -> Any:
    original = getattr(gradient, "alias_of", None)
    return gradient if original is None else original


def _squares(name: str, args: Any) -> bool:
    if len(args) != 2:
        return name == "square"
    if name in ("pow", "__pow__"):
        return isinstance(args[1], int | float) and args[1] == 2
    return name in ("mul", "__mul__") and _itself(args[1]) is _itself(args[0])


def _in_backward(function: Any, name: str, args: Any, kwargs: dict[str, Any]) -> Any:
    """DDP, FSDP and ranks that average by hand move gradients about then, which is not meant for the rows."""
    targets = [(it, rows) for it in _targets(args) if (rows := it._rows())]
    if name in _COPYING or (targets and all(rows.is_alone() for _, rows in targets)):
        return _leniently(function, name, args, kwargs)
    in_place = name.removeprefix("_foreach_")
    if outputs := [(it, rows) for it in _targets([kwargs.get("out")]) if (rows := it._rows())]:
        targets, in_place = outputs, name + "_"
    reduced = [
        (it, rows) for it, rows in targets if (rows.is_under_ddp or is_sharded(it)) and not rows.is_stale(it)
    ]
    if reduced and in_place in _SCALING | _CLAMPING:
        raise WeightError(
            f"`{name}` cannot reach the gradient of the rows of {reduced[0][1].names} during a backward pass "
            f"under DDP or FSDP. Scale or clip after backward() has returned. {LEAVE_IT_OUT}"
        )
    with torch._C.DisableTorchFunctionSubclass():
        result = function(*args, **kwargs)
        if reduced and name in _RESHAPING | {"data", "detach"} and _is_view(result, args[0]):
            return _as_alias(result, args[0], FromBackward)
    return result


def _targets(args: Any) -> list[AnchorGradient]:
    """The watched gradients that a function's first argument is, or lists."""
    first = args[0] if args and isinstance(args[0], list | tuple) else args[:1]
    return [it for it in first if isinstance(it, AnchorGradient)]


def _writes(name: str) -> bool:
    """A step refuses a NaN in the rows' gradient, so ``nan_to_num_`` cannot miss one in silence."""
    is_in_place = name.endswith("_") and not name.endswith("__") and name != "nan_to_num_"
    return is_in_place or name in _SCALING or name in ("data=", "__setitem__", "__iadd__", "__isub__")


def is_clipping() -> bool:
    """Whether one of PyTorch's functions for that is among the callers."""
    callers = (it for it, _ in traceback.walk_stack(inspect.currentframe()))
    return any(it.f_globals is vars(clip_grad) and "clip_" in it.f_code.co_name for it in callers)


def too_late(names: list[str]) -> WeightError:
    return WeightError(
        f"the dense optimizer's step, or a hook of it, clips or changes the gradient of the rows of {names}, "
        "but they had already taken this one step with all of it. Clip or scale between backward() and the "
        f"first step(), and turn it off in the optimizer. {LEAVE_IT_OUT}"
    )


@cache
def watched_class(kind: Any, plain: Any) -> type[AnchorGradient]:
    """Under FSDP the gradient is a ``DTensor``, and has to stay one."""
    if plain is Tensor:
        return cast(type[AnchorGradient], kind)
    return type("AnchorGradient", (kind, plain), {"_plain_class": plain})


# The anchor's gradient is NaN if the rows' is not finite, and zeroing it drops theirs.
_ANSWERED_BY_THE_ANCHOR = {"zero_", "isnan", "isinf", "isfinite", "requires_grad_", "grad", "__repr__"}
_SCALING = {"mul_", "div_", "true_divide_", "__imul__", "__idiv__", "__itruediv__"}
_CLAMPING = {"clamp_", "clip_", "clamp_min_", "clamp_max_"}
_COPYING = {"__deepcopy__", "__reduce_ex__"}
_RESHAPING = {"view", "reshape", "flatten", "ravel"}
_READING = {"data", "detach", "to", "float", "cpu", "contiguous", "norm", "linalg_vector_norm"}
# Clipping a second time to the same norm scales by a little less than 1.
_SAME = 1e-3


def _pass_on(rows: Rows, function: Any, name: str, args: Any, kwargs: dict[str, Any]) -> Tensor | None:
    """Does to the rows' gradient what was asked of ``args[0]``, or else returns ``None``."""
    gradient: AnchorGradient = args[0]
    others = [*args[1:], *kwargs.values()]
    if name in ("data", "detach") or (name == "data=" and _itself(args[1]) is _itself(gradient)):
        return gradient
    if name in ("to", "float", "cpu", "contiguous"):
        is_same = function(*args, **kwargs) is gradient
        return gradient if is_same else None
    if any(isinstance(it, Tensor) and (it.numel() != 1 or isinstance(it, AnchorGradient)) for it in others):
        return None
    if name in _SCALING or name in _CLAMPING:
        if gradient.is_spent:
            return gradient
        args = (gradient, *(_plain_on_one_rank(rows, gradient, it) for it in args[1:]))
        tensors = rows.tensors(name, whole=name in _CLAMPING)
        if past := rows.past_of(gradient):  # The client was given that memory, so it is left alone.
            old = past.values or []
            new = [function(it.clone(), *args[1:], **kwargs) for it in old]
            pairs = zip(new, old, strict=True)
            if past.awaits_dense and not all(torch.allclose(*it, rtol=_SAME, atol=0) for it in pairs):
                if gradient.is_in_step:
                    raise too_late(rows.names)
                past.was_changed = True
            past.values = past.values and new
        for tensor in () if past else tensors:
            function(tensor, *args[1:], **kwargs)
        if name in _SCALING and not rows.is_stale(gradient):
            rows.scale_size(_itself(gradient), lambda it: function(it, *args[1:], **kwargs))
        return gradient
    if name in ("norm", "linalg_vector_norm") and len(args) <= 2 and kwargs.get("dim") is None:
        tensors = rows.tensors(name, whole=True, only_reads=True)
        if past := rows.past_of(gradient):
            if past.values is None and rows.is_stale(gradient):
                raise WeightError(
                    f"this .grad was kept past a step, but the gradient of the rows of {rows.names} is "
                    f"forgotten once they have taken it. Take its norm before step(). {LEAVE_IT_OUT}"
                )
            tensors = past.values or []
        parts = [it.flatten() for it in tensors]
        values = torch.cat([torch.zeros(1, dtype=torch.float32, device=gradient.device), *parts])
        norm: Tensor = function(values, *args[1:], **kwargs)
        return norm.to(kwargs.get("dtype") or gradient.dtype)
    return None


def _plain_on_one_rank(rows: Rows, gradient: Tensor, factor: Any) -> Any:
    """Under FSDP, PyTorch's clipping scales by a ``DTensor``, and the rows' gradient is a plain tensor."""
    if not is_sharded(factor) or factor.device_mesh.size() > 1:
        return factor
    if isinstance(gradient, InHook) and not is_clipping():
        raise WeightError(
            f"under FSDP a norm that a hook takes by hand may lack the rows of {rows.names}. "
            "Clip with embank.torch.clip_grad_norm_."
        )
    if rows.is_divided():
        raise WeightError(
            f"the norm of the gradient of the rows of {rows.names} lacks the factor of "
            "set_gradient_divide_factor. Clip with embank.torch.clip_grad_norm_."
        )
    return factor.to_local()


def _unscale(gradients: list[Tensor], found_inf: Tensor, inverse_scale: Tensor) -> None:
    """``GradScaler``'s one operation. An anchor's own gradient is checked, and only its size scaled."""
    watched = [it for it in gradients if isinstance(it, AnchorGradient)]
    for it in watched:
        if rows := it._rows():
            rows.unscale(found_inf, inverse_scale)
            rows.scale_size(it, lambda size: size.mul_(inverse_scale))
    unscale = torch._amp_foreach_non_finite_check_and_unscale_
    unscale(list(watched), found_inf, torch.ones_like(inverse_scale))
    if plain := [it for it in gradients if not isinstance(it, AnchorGradient)]:
        unscale(plain, found_inf, inverse_scale)
