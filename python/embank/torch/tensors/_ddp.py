"""Keeps DDP away from the tables, whose gradients the cluster adds up.

In place of each weight DDP averages a *signal*: a parameter of one number that only DDP knows. Its gradient
is the largest number in this rank's part of the rows' gradient. So all ranks learn of a NaN or an overflow in
one rank's rows from the all-reduce that they make anyway, and refuse or skip the step alike.
"""

from __future__ import annotations

import copy
from collections import defaultdict
from collections.abc import Iterable
from functools import partial
from typing import Any
from weakref import WeakSet, WeakValueDictionary, ref

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.nn.parallel import DistributedDataParallel
from torch.nn.parallel.distributed import _find_tensors

from embank.torch import _patches
from embank.torch._errors import WeightError, is_accepting
from embank.torch._tracing import after_backward, backward_pass
from embank.torch.ranks._reducer import REDUCERS, Reducer
from embank.torch.tensors._gradient import Reduction, Rows
from embank.torch.tensors._weight import Weight

SIGNAL_SCALE = 2.0**-30
"""So that the largest gradient that a table accepts survives an all-reduce in half precision."""


class _Ignored(set[str]):
    """The names that DDP leaves out. A deep copy has plain weights, and must average them."""

    tables: set[str]

    def __deepcopy__(self, _memo: dict[int, Any]) -> set[str]:
        return copy.copy(self) if is_accepting() else self - self.tables


def _on_wrapping(parallel: Any, name: str, model: nn.Module | None) -> None:
    """Hears of the model as DDP's constructor stores it, before anything is broadcast."""
    if not isinstance(parallel, DistributedDataParallel) or name != "module" or model is None:
        return
    named = [
        (f"{prefix}.{key}".removeprefix("."), it)
        for prefix, module in nn.Module.named_modules(model)
        for key, it in module._parameters.items()
        if it is not None
    ]
    if not (weights := {name: it for name, it in named if isinstance(it, Weight)}):
        return
    ignored = parallel.parameters_to_ignore = _Ignored(parallel.parameters_to_ignore)
    ignored.tables = {*weights, *(f".{it}" for it in weights)} - ignored
    ignored |= ignored.tables
    has_others = any(it.requires_grad and name not in parallel.parameters_to_ignore for name, it in named)
    banks, signals = list(dict.fromkeys(it.source.bank for it in weights.values())), {}
    reducer = Reducer(parallel)
    for number, bank in enumerate(banks):
        # A signal gets its gradient last, and holds back its bucket. Under `in_backward` ranks object.
        has_objections = has_others and bank.trainer and bank.trainer.in_backward
        weight, bank.signal, bank.reducer = bank.weight(), None, reducer
        if weight.requires_grad and not has_objections:
            signal = nn.Parameter(torch.zeros(1, dtype=torch.float32, device=weight.device))
            bank.signal = signals[f"embank_signal_{number}"] = signal
            reducer.signalled.append(ref(bank))
        for module in bank.modules:
            module._follow_weights()

    def make_reducer(parameters: list[Tensor], are_sparse: list[bool], *args: Any, **kwargs: Any) -> None:
        """The constructor has listed the parameters by now, so the model gives the signals up again."""
        del vars(parallel)["_ddp_init_helper"]
        for key in signals:
            del model._parameters[key]
        ours = set(signals.values())  # DDP takes all parameters of a module with `sparse=True` for sparse.
        are_sparse = [sparse and it not in ours for it, sparse in zip(parameters, are_sparse, strict=True)]
        parallel._ddp_init_helper(parameters, are_sparse, *args, **kwargs)  # type: ignore[no-untyped-call]

    follow = partial(_follow_signal, WeakSet(banks), WeakValueDictionary())
    for signal in signals.values():
        signal.register_post_accumulate_grad_hook(follow)  # type: ignore[no-untyped-call]
    model._parameters.update(signals)
    vars(parallel).update(_ddp_init_helper=make_reducer, _embank_banks=banks)
    vars(parallel)["_register_fused_optim"] = _refuse_fused_optimizer
    parallel.register_forward_hook(_after_forward)


def _refuse_fused_optimizer(*_args: Any, **_options: Any) -> None:
    raise WeightError(
        "an optimizer that is fused into DDP's all-reduce would never reach the tables. Use "
        "embank.torch.Optimizer(model, dense=..., in_backward=True)."
    )


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _after_forward(parallel: Any, _args: Any, output: Any) -> None:
    if torch.is_grad_enabled() and any(
        it.weight() is None and not it.is_copy for it in parallel._embank_banks
    ):
        raise WeightError(
            "DDP has wrapped this model before revert, and leaves its tables out. Wrap it again."
        )
    banks, is_synchronised = parallel._embank_banks, parallel.require_backward_grad_sync
    reducer = REDUCERS.get(parallel)
    awaits_all = torch.is_grad_enabled() and not parallel.find_unused_parameters
    for found in reducer.signalled if reducer and awaits_all else ():
        if (bank := found()) and bank.reducer is not reducer:
            raise WeightError(
                f"a later DistributedDataParallel has wrapped the tables {bank.names} too, and a table can "
                "train in only one. Wrap one module that holds all its users."
            )

    def before_pass(_gradient: Tensor) -> None:
        scaled = _follow_second_reduction(reducer, banks) if reducer else {}
        if is_synchronised:  # Twice queued, it runs after the callback in which DDP waits for its all-reduce.
            after_backward(lambda: after_backward(partial(_note_reduction, banks, scaled)))

    for it in _find_tensors(output):  # type: ignore[no-untyped-call]
        if it.grad_fn:
            it.register_hook(before_pass)


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _follow_second_reduction(reducer: Reducer, banks: Iterable[Any]) -> dict[Any, float]:
    """Without ``no_sync``, DDP reduces the earlier passes' gradient again. Returns the factors of that.

    That shrinks it if some ranks have run out of data and add zeros, and a hook that sums multiplies it.
    """
    factors: dict[Any, float] = {}
    if reducer.roll_call is None and not reducer.own_hook():
        return factors
    for bank in banks:
        source = getattr(getattr(bank.weight(), "grad", None), "source", None)
        if not (source and source.reduction and bank.trainer) or not source.is_fresh:
            continue
        if (ranks := reducer.ranks_in(reducer.roll_call)) < reducer.ranks_in(source.reduction.roll_call):
            raise WeightError(
                f"a rank has run out of data with its part of the gradient of the rows of {bank.names}, "
                "which DDP has averaged and this pass would add to. Under Join, make all but the last pass "
                "of a step inside no_sync(), and call zero_grad() after the step."
            )
        sums = reducer.own_hook() and not bank.trainer.average
        if (factor := ranks / (1 if sums else reducer.size())) != 1 and not source.reduction.is_followed:
            source.values, factors[bank] = source.values * factor, factor
            source.reduction = source.reduction._replace(is_followed=True)
    return factors


class _Arrived(list[tuple[Tensor, Tensor, int]]):
    """The signals that one pass has reached, with their gradients and versions. That pass keeps it alive."""

    def look(self, banks: Iterable[Any]) -> None:
        if any(
            (now := it.grad) is not None and (now is not own or own._version != at) for it, own, at in self
        ):
            _note_reduction(banks, {})


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _follow_signal(banks: Iterable[Any], by_pass: WeakValueDictionary[Any, _Arrived], signal: Any) -> None:
    """Notices DDP's all-reduce in a backward pass that does not go through DDP's output.

    That happens under Lightning's manual optimization, and under ``replicate``.
    """
    if (own := signal.grad) is None:  # Its table was fetched with the others, and not used.
        return
    if (arrived := by_pass.get(backward_pass())) is None:
        arrived = by_pass[backward_pass()] = _Arrived()
        after_backward(partial(after_backward, partial(arrived.look, banks)))
    arrived.append((signal, own, own._version))


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _note_reduction(banks: Iterable[Any], scaled: dict[Any, float]) -> None:
    """Notes that DDP has averaged the gradients.

    From here on every rank has a gradient for each table that any rank has used, and it stands for the mean.
    """
    by_device: dict[torch.device, dict[Any, Tensor]] = defaultdict(dict)
    for bank in banks:
        if bank.trainer and bank.trainer.has_stepped and not bank.trainer.in_backward:
            bank.trainer.begin_batch()  # This rank's pass has used no table.
        if bank in scaled and bank.signal.grad is None and type(unused := bank.weight().grad) is Rows:
            unused.source.values /= scaled[bank]  # DDP leaves a gradient alone that no rank has added to.
            unused.source.reduction = Reduction(bank.reducer.roll_call)
        if bank.signal is not None and (mean := bank.signal.grad) is not None and bank.weight() is not None:
            by_device[mean.device][bank], bank.signal.grad = mean, None
    for means in by_device.values():
        sizes = torch.cat([*means.values()]).detach() / SIGNAL_SCALE
        for place, bank in enumerate(means):
            if (gradient := (weight := bank.weight()).grad) is None and weight.requires_grad:
                weight.grad = gradient = Rows.constant(weight)
                gradient.source.is_placeholder = True
            if type(gradient) is Rows:
                source = gradient.source
                source.is_reduced, source.reduction = True, Reduction(bank.reducer.roll_call)
                if source.largest is None:
                    source.told = sizes, place
                else:
                    source.largest = sizes[place] + source.largest.abs()


def _broadcast_other_tensors(
    broadcast: Any, process_group: Any, tensors: Any, *args: Any, **kwargs: Any
) -> None:
    """Lightning sends all of a model's parameters in one buffer before an evaluation, and makes no DDP."""
    if others := [it for it in tensors if not isinstance(it, Weight)]:
        broadcast(process_group, others, *args, **kwargs)


if dist.is_available():
    _patches.BROADCAST.add(_broadcast_other_tensors)
nn.modules.module.register_module_module_registration_hook(_on_wrapping)
