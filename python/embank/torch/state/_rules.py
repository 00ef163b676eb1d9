"""What becomes of an operation on a table's weight or gradient. It has one of three fates:

1. A rule computes it on the rows in use.
2. Otherwise, if the table is small and this process has all of the value, PyTorch's own kernel computes it on
   the whole matrix.
3. Otherwise it raises ``WeightError``, and nothing has changed.

So a missing rule is an error, and never a wrong answer. A rule passes by returning ``NotImplemented``.
"""

from __future__ import annotations

import math
import os
import zlib
from collections.abc import Callable
from functools import cache, partial
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map_only

from embank.torch._errors import LEAVE_IT_OUT, WeightError
from embank.torch._tracing import is_in_backward
from embank.torch.state._loading import load_weight
from embank.torch.state._state_dict import blank_state, snapshot
from embank.torch.tensors._gradient import Rows, Sparse, aligned, total, unscale
from embank.torch.tensors._hollow import Hollow, View
from embank.torch.tensors._weight import Live, Weight

Options = dict[str, Any]
Rule = Callable[[Any, Any, Options], Any]

_ADD = torch.ops.aten.add.Tensor
_VIEW = torch.ops.aten.view.default


def dispatch(op: Any, args: Any, kwargs: Options) -> Any:
    if (
        args
        and type(args[0]) is Weight
        and (result := _average_with_itself(op, args, kwargs)) is not NotImplemented
    ):
        return result
    result = _rule_for(op)(op, args, kwargs)
    return _on_whole_matrices(op, args, kwargs) if result is NotImplemented else result


@cache
def _rule_for(op: Any) -> Rule:
    name = _name(op)
    if op in (_ADD, torch.ops.aten.add_.Tensor):
        return _add
    if name in _RULES:
        return _RULES[name]
    if name.startswith("_foreach_"):
        return _for_each
    if op.has_kernel_for_dispatch_key(torch._C.DispatchKey.CompositeImplicitAutograd):
        return lambda op, args, kwargs: op.decompose(*args, **kwargs)  # Only inference mode sends these here.
    if op.is_view and name != "_neg_view":
        return _view
    if torch.Tag.pointwise in op.tags and torch.Tag.nondeterministic_seeded not in op.tags:
        return _pointwise
    return _on_whole_matrices


def _name(op: Any) -> str:
    return str(op.overloadpacket.__name__)


def _by_name(op: Any, args: Any, kwargs: Options) -> Options:
    return dict(zip((it.name for it in op._schema.arguments), args, strict=False)) | kwargs


def _on_whole_matrices(op: Any, args: Any, kwargs: Options) -> Any:
    """Runs PyTorch's own kernel, and so is right for any operation. Raises first if it cannot."""
    # Only ATen's schemas can be trusted to say what is written, and when.
    if op.namespace != "aten" or op.is_view or torch.Tag.inplace_view in op.tags:
        raise WeightError(f"`{_name(op)}` needs the memory of a table's weight or gradient. {LEAVE_IT_OUT}")
    given, wholes = _by_name(op, args, kwargs), dict[Any, Tensor]()
    outputs = [given.get(it.name) for it in op._schema.arguments if it.alias_info and it.alias_info.is_write]
    written = {it.source for it in tree_leaves(outputs) if isinstance(it, Hollow)}
    for source in written:
        source.before_write()

    def unwrap(it: Hollow) -> Tensor:
        if type(it) is View and isinstance(it.source, Live) and it.source not in written:
            return it.plain()
        if it.source not in wholes:
            wholes[it.source] = it.source.whole(it, _name(op))
        return it.part_of(wholes[it.source])

    args, kwargs = tree_map_only(Hollow, unwrap, (args, kwargs))
    result = op(*args, **kwargs)
    for source in written:
        source.store(wholes[source])
    return result


def _average_with_itself(op: Any, args: Any, kwargs: Options) -> Any:
    """Lets a moving average of the model, such as ``AveragedModel``, pass over a table that it shares.

    Such a copy is meant to show the live rows, while it averages the other weights.
    """
    first, other = args[0], args[1] if len(args) > 1 else None
    bank, name = first.source.bank, _name(op)
    adds_nothing = name == "add" and type(other) is Rows and not (other.source.has_rows or other.source.fill)
    if bank.is_copy and (adds_nothing or name.endswith("_")):
        return first.alias(first.shape) if adds_nothing else first
    if name == "sub" and type(other) is Weight and other.source.bank.is_copy and not kwargs:
        return Rows.constant(first) if other.source.bank.tables == bank.tables else NotImplemented
    return NotImplemented


def _view(op: Any, args: Any, kwargs: Options) -> Any:
    base, *rest = args
    empty = torch.empty(0, dtype=base.dtype, device="meta")
    made = op(empty.as_strided(base.shape, base.stride(), base.storage_offset()), *rest, **kwargs)

    def view(like: Tensor, number: int | None = None) -> Any:
        is_all = like.numel() == base.numel() and like.is_contiguous() and like.dtype == base.dtype
        if is_all and type(base) is not View:
            alias = base.alias(like.shape)
            alias.is_from_view = op is _VIEW
            return alias

        def select(whole: Tensor) -> Any:
            found = op(base.part_of(whole), *rest, **kwargs)
            return found if number is None else found[number]

        return View.over(base, like, select)

    return view(made) if isinstance(made, Tensor) else [view(it, number) for number, it in enumerate(made)]


def _pointwise(op: Any, args: Any, kwargs: Options) -> Any:
    """Any operation that PyTorch tags as pointwise: on the rows in use, and once on the fill."""
    name, rows = _name(op), [it for it in args if type(it) is Rows]
    target = kwargs.get("out", args[0] if name.endswith("_") else None)
    if not rows or not all(map(rows[0].fits, rows)) or (op._schema.is_mutable and type(target) is not Rows):
        return NotImplemented
    first, sources = rows[0], [it.source for it in rows]
    for it in (*args, *kwargs.values()):
        is_other = isinstance(it, Tensor) and not any(it is known for known in rows)
        if is_other and (it.numel() != 1 or it.dim() > first.dim() or isinstance(it, Hollow)):
            return NotImplemented

    # Only these commute with the mean over ranks. As in a sparse tensor, they leave unused rows at zero.
    kind = name.rstrip("_")
    scales = len(rows) == 1 and (kind in ("mul", "neg") or (kind == "div" and first is args[0]))
    adds = len(rows) == 2 and kind in ("add", "sub")
    is_linear = (scales or adds) and not kwargs.get("rounding_mode") and not any(it.fill for it in sources)
    for source in () if is_linear else sources:
        source.need_all_of_it(name)
    if target is not None:
        target.source.before_write()

    def call(values: list[Tensor]) -> Any:
        by_id = dict(zip(map(id, rows), values, strict=True))

        def swap(it: Any) -> Any:
            if id(it) in by_id or not isinstance(it, Tensor):
                return by_id.get(id(it), it)
            return it.cpu().view(()) if values[0].is_cpu else it.view(())

        return op(*map(swap, args), **{key: swap(it) for key, it in kwargs.items()})

    fill = 0
    if not is_linear:
        fill = call([torch.full((1,), it.fill, dtype=it.values.dtype, device="cpu") for it in sources]).item()
    held_as = first.source.values.dtype
    bank = (first if target is None else target).source.bank
    packed, values = aligned(sources, bank)
    result = call(values)
    new = Sparse(bank, packed, result) if target is None else target.source
    new.set(packed, result)
    new.fill = fill
    if target is None or adds:
        new.inherit(sources)
    if new.largest is not None and not adds:
        new.largest = call([new.largest]) if is_linear else None
    if target is not None:
        return target
    return Rows.of(new, first.shape, first.dtype if result.dtype == held_as else result.dtype, first.device)


def _add(op: Any, args: Any, kwargs: Options) -> Any:
    """Autograd's sum of two passes' gradients, or of two lookups', costs nothing until it is needed."""
    one, other = args[:2]
    if not (type(one) is type(other) is Rows and len(args) == 2 and not kwargs and one.dtype == other.dtype):
        return _pointwise(op, args, kwargs)
    ours, theirs = one.source, other.source
    if not (
        ours.is_in_cache and theirs.is_in_cache and ours.bank is theirs.bank and one.shape == other.shape
    ):
        return _pointwise(op, args, kwargs)
    if op is _ADD:
        return Rows.of(total([ours, theirs]), one.shape, one.dtype, one.device)
    ours.before_write()
    ours.add_term(theirs)
    return one


def _reduce(op: Any, args: Any, kwargs: Options) -> Any:
    """Reductions over all numbers, to which the rows that are not in use add nothing, or one ``fill``."""
    rows, name, given = args[0], _name(op), _by_name(op, args, kwargs)
    has_others = any(isinstance(it, Tensor) for key, it in given.items() if key != "self")
    if type(rows) is not Rows or has_others or given.get("dim") not in (None, []) or given.get("keepdim"):
        return NotImplemented
    source = rows.source
    source.need_all_of_it(name)
    if name not in _EXTREMES and (source.fill or (given.get("ord", given.get("p")) or 0) < 0):
        return NotImplemented
    values = source.values.reshape(-1)
    if len(values) != rows.numel():
        values = torch.cat([values, values.new_full((1,), source.fill)])
    result = op(values, *args[1:], **kwargs)
    if name == "mean":
        result *= len(values) / rows.numel()
    return result.to(rows.dtype) if result.dtype == values.dtype and not given.get("dtype") else result


def _for_each(op: Any, args: Any, kwargs: Options) -> Any:
    """One kernel for all tables where clipping needs it, and otherwise the operation on each."""
    name, tensors = _name(op).removeprefix("_foreach_"), args[0]
    has_lists = any(isinstance(it, list | tuple | Hollow) for it in args[1:])
    ours = [it for it in tensors if isinstance(it, Hollow)]
    if not has_lists and all(type(it) is Rows and not it.source.fill for it in ours):
        values = [it.source.values if type(it) is Rows else it for it in tensors]
        if name in ("mul_", "div_"):
            for it in ours:
                it.source.before_write()
            sizes = [it.source.largest for it in ours if it.source.largest is not None]
            return op(values + sizes, *args[1:], **kwargs)
        if name == "norm" and (order := args[1] if len(args) > 1 else 2) > 0:
            joint = _joint_norms(tensors, order)
            own = op([it if it.numel() else it.new_zeros(1) for it in values], order, **kwargs)
            norms = [joint.get(place, it) for place, it in enumerate(own)]
            pairs = zip(norms, tensors, strict=True)
            return [norm.to(it.device, kwargs.get("dtype") or it.dtype) for norm, it in pairs]
    if not hasattr(Tensor, name) or name.rstrip("_") in ("norm", "addcmul", "addcdiv"):
        return NotImplemented
    lists = [it if isinstance(it, list | tuple) else [it] * len(tensors) for it in args]
    # Tables come first, so that one which raises leaves the plain tensors as they are.
    calls = sorted(enumerate(zip(*lists, strict=True)), key=lambda it: not isinstance(it[1][0], Hollow))
    results = {place: getattr(first, name)(*rest, **kwargs) for place, (first, *rest) in calls}
    return None if name.endswith("_") else [results[place] for place in range(len(calls))]


def _joint_norms(tensors: list[Any], order: float) -> dict[int, Tensor]:
    """The norms of the gradients that are spread over the ranks, by their positions.

    PyTorch's ``clip_grad_norm_`` asks for them in this way, on all ranks, once DDP has averaged the dense
    gradients.
    """
    if any(type(it) is Rows and it.source.bank.is_under_fsdp for it in tensors):
        raise WeightError(
            "PyTorch cannot take one norm of gradients that FSDP2 has sharded and of a table's, of which "
            f"other ranks may have parts. Clip with embank.torch.clip_grad_norm_. {LEAVE_IT_OUT}"
        )
    parts = {at: it.source for at, it in enumerate(tensors) if type(it) is Rows and it.source.other_parts()}
    if not parts:
        return {}
    trainer = next(iter(parts.values())).bank.trainer
    for it in parts.values():
        can_ask = trainer and it.bank.trainer is trainer and trainer.can_find_norm(it.bank)
        if not (can_ask and it.is_reduced) or is_in_backward():
            it.need_all_of_it("norm")
    assert trainer
    return dict(zip(parts, trainer.norms(list(parts.values()), order), strict=True))


def _unscale(op: Any, args: Any, _kwargs: Options) -> None:
    tensors, found_inf, inverse_scale = args
    if plain := [it for it in tensors if type(it) is not Rows]:
        _on_whole_matrices(op, (plain, found_inf, inverse_scale), {})
    unscale([it.source for it in tensors if type(it) is Rows], found_inf, inverse_scale)


def _all_reduce(op: Any, args: Any, kwargs: Options) -> Any:
    """For ranks that average gradients by hand. A part stands for the mean, and so for a share of the sum."""
    tensors, group = args[0], dist.ProcessGroup.unbox(args[1])
    refusal = WeightError(f"the ranks share {tensors} through the cluster, not by all_reduce. {LEAVE_IT_OUT}")
    for it in tensors:
        if not (type(it) is Rows and (trainer := it.source.bank.trainer) and trainer.averages_over(group)):
            raise refusal
    # In 2.6 only its result tells which reduction was asked for.
    probe, size = torch.tensor([1.0, group.rank() == 0], device=tensors[0].device), group.size()
    if work := dist.Work.unbox(op([probe], *args[1:], **kwargs)[1]):
        work.wait()
    factor, share = probe.tolist()
    if not math.isclose(factor, share * size, rel_tol=1e-3):  # It is neither a sum nor a mean.
        raise refusal
    for it in tensors:
        it.mul_(round(factor)).source.is_reduced = True
    return _finished(tensors)


def _broadcast(_op: Any, args: Any, _kwargs: Options) -> Any:
    """Ranks that have the same table have the same weight already, so only its name is sent."""
    tensors = args[0]
    if any(type(it) is not Weight for it in tensors):
        return NotImplemented
    ours = zlib.crc32(repr([it.source.names for it in tensors]).encode())
    theirs = torch.tensor(ours, device=tensors[0].device)
    if work := dist.ProcessGroup.unbox(args[1]).broadcast(theirs, args[2]):
        work.wait()
    return _finished(tensors) if theirs == ours else NotImplemented


def _finished(tensors: list[Tensor]) -> Any:
    done: Any = torch.futures.Future()
    done.set_result(tensors)
    return tensors, torch._C._distributed_c10d._create_work_from_future(done).boxed()


def _copy(_op: Any, args: Any, kwargs: Options) -> Any:
    it = args[0]
    dtype, device = kwargs.get("dtype") or it.dtype, kwargs.get("device") or it.device
    if type(it) is not Weight:
        return it.copy(dtype, device)
    if (parameter := it.source.bank.weight()) is not None:
        parameter.expect_dense_gradient()
    whole: Any = it.alias(it.source.bank.shape)
    return snapshot(whole).view(it.shape).to(device, dtype)


def _copy_into(_op: Any, args: Any, _kwargs: Options) -> Any:
    target, given = args[:2]
    if not isinstance(target, Hollow):
        return NotImplemented
    if type(target) is not Weight:
        return NotImplemented if target.assign(given) is NotImplemented else target
    if target.shape != target.source.bank.shape:
        return NotImplemented
    if target.is_from_view:
        # Refused like any write to a view. `nn.init.orthogonal_` copies in this way, and then scales the
        # weight in place, so it would otherwise raise only after it had set the rows.
        target.source.before_write()
    load_weight(target, given)
    return target


def _equal(_op: Any, args: Any, _kwargs: Options) -> Any:
    """Lightning finds a parameter in an optimizer by value. Two large tables are taken to differ."""
    one, other = args
    if one.shape != other.shape:
        return False
    if type(one) is type(other) is Weight and not one.source.bank.is_small:
        return one.source.bank is other.source.bank
    return NotImplemented


def _constant(fill: Any, _op: Any, args: Any, kwargs: Options) -> Any:
    if type(args[0]) not in (Rows, Weight):
        return NotImplemented
    return Rows.constant(args[0], fill, kwargs.get("dtype"), kwargs.get("device"))


def _index(_op: Any, args: Any, _kwargs: Options) -> Any:
    """``weight[ids]`` reads only those rows."""
    weight, (ids, *rest) = args
    is_simple = type(weight) is Weight and type(ids) is Tensor and ids.dtype == torch.int64 and not rest
    if not is_simple or weight.shape != weight.source.bank.shape or ((ids < 0) | (ids >= len(weight))).any():
        return NotImplemented
    return weight.source.whole(weight, "index", ids.cpu().numpy().ravel()).view(*ids.shape, weight.shape[1])


def _index_put(_op: Any, args: Any, kwargs: Options) -> Any:
    """``grad[mask] = number``, which only the newest versions of PyTorch turn into ``masked_fill_``."""
    rows, (mask, *rest), value, *adds = args
    is_mask = type(rows) is type(mask) is Rows and mask.dtype == torch.bool and not rest
    is_number = type(value) is Tensor and value.numel() == 1 and not (any(adds) or kwargs)
    return rows.masked_fill_(mask, value.item()) if is_mask and is_number else NotImplemented


def _new(op: Any, args: Any, kwargs: Options) -> Any:
    """These take only a dtype and a device. Autograd makes its copy of a gradient in this way too."""
    like, size = args[:2]
    if type(like) is Rows and tuple(size) == like.shape and _name(op).startswith("new_empty"):
        return _constant(0, op, args, kwargs)
    # `async_save` copies a tensor without memory by this call, and by a deep copy of its `source`.
    if _name(op) == "new_empty" and tuple(size) == like.shape and not isinstance(like.source, Sparse):
        return like.detach().to(
            kwargs.get("device") or like.device, kwargs.get("dtype") or like.dtype, copy=True
        )
    if math.prod(size) * like.dtype.itemsize > os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"):
        raise WeightError(
            f"{_name(op)} would allocate a table's {list(size)} values in this process, as FSDP2's replicate "
            "does. Give replicate ignored_params=set(model.parameters()) - "
            f"set(embank.torch.dense_parameters(model)). {LEAVE_IT_OUT}"
        )
    return op(torch.empty(0, dtype=like.dtype, device=like.device), *args[1:], **kwargs)


def _full_like(op: Any, args: Any, kwargs: Options) -> Any:
    """``torch.optim.Adagrad`` makes a state for every parameter at once."""
    return blank_state(args[0]) if type(args[0]) is Weight else _constant(args[1], op, args, kwargs)


_EXTREMES = "any", "all", "max", "min", "amax", "amin", "_is_any_true", "_is_all_true"
_RULES: dict[str, Rule] = {
    **dict.fromkeys(("linalg_vector_norm", "norm", "sum", "mean", "count_nonzero", *_EXTREMES), _reduce),
    **dict.fromkeys(("fill_", "masked_fill", "masked_fill_"), _pointwise),
    **dict.fromkeys(("clone", "_to_copy"), _copy),
    **dict.fromkeys(("zeros_like", "empty_like"), partial(_constant, 0)),
    **dict.fromkeys(("new_zeros", "new_ones", "new_full", "new_empty", "new_empty_strided"), _new),
    "ones_like": partial(_constant, 1),
    "full_like": _full_like,
    "is_pinned": lambda *_: False,
    "copy_": _copy_into,
    "zero_": lambda _op, args, _kwargs: args[0].clear() if type(args[0]) is Rows else NotImplemented,
    "equal": _equal,
    "index": _index,
    "index_put_": _index_put,
    "_amp_foreach_non_finite_check_and_unscale_": _unscale,
    "allreduce_": _all_reduce,
    "broadcast_": _broadcast,
}

Hollow.dispatch = staticmethod(dispatch)
