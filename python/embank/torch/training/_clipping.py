"""Clipping that counts the rows' gradient, wherever its parts are."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.distributed.algorithms.join import Join

from embank.torch._errors import WeightError
from embank.torch._tracing import is_in_backward
from embank.torch.ranks._fsdp import groups_in
from embank.torch.ranks._sharded import gather, is_sharded
from embank.torch.tensors._gradient import gradient_of
from embank.torch.tensors._weight import Weight
from embank.torch.training._dense import dense_parameters
from embank.torch.training._optimizer import Optimizer


@torch.compiler.disable  # type: ignore[untyped-decorator]
@torch.no_grad()
def clip_grad_norm_(model: nn.Module, sparse: Optimizer, max_norm: float) -> Tensor:
    """Clips the dense and the rows' gradients by their joint 2-norm, and returns that norm.

    ``nn.utils.clip_grad_norm_(model.parameters(), ...)`` does the same in one process and under DDP, but
    raises under FSDP2. With a ``GradScaler``, unscale both optimizers first.

    Every rank must call this, or under ``Join`` every rank that still has data. All get the norm that one
    process would find on the joint batch. For that each rank sends its rows' gradients to the others once.
    Under ``Optimizer(synchronous=False)`` the ranks never meet, and each clips its own gradient.
    """
    if not isinstance(sparse, Optimizer):
        raise TypeError(f"pass the embank.torch.Optimizer itself, not a {type(sparse).__name__}")
    if sparse._early:
        raise RuntimeError("in_backward=True pushes the rows' gradients before they can be clipped")
    if sparse._trainer.members:
        raise WeightError(
            "with `members` no rank can know the norm of the rows' gradient, whose other parts are on other "
            "replicas. Clip embank.torch.dense_parameters(model) alone."
        )
    trainer, device = sparse._trainer, sparse.join_device
    for weight in set(model.parameters()).difference(sparse._weights):
        if isinstance(weight, Weight) and weight.requires_grad:
            raise WeightError(
                f"the model has the tables {weight.source.names}, which this optimizer does not, so "
                "their gradient would be neither counted nor clipped. Use one embank.torch.Optimizer for the "
                "whole model, clip only the optimizer's part of it, or freeze those tables."
            )
    if is_in_backward() and any(it.signal is not None or it.is_under_fsdp for it in sparse._banks):
        raise WeightError(
            "during a backward pass, DDP or FSDP may have yet to average the gradients that go into the "
            "norm. Clip after backward() has returned."
        )
    sources = [it for it in map(gradient_of, sparse._weights) if it]
    for source in sources:
        source.before_write()
    if due := [it.names for it in sparse._banks if it.due]:
        raise WeightError(f"a step has already taken the gradient of {due[0]}. Clip before the first step().")
    dense = [it for it in _with_reduced_gradients(model, dense_parameters(model)) if it.grad is not None]
    # PyTorch's operations on lists of tensors refuse a mix of sharded and plain ones.
    sharded = [parameter for parameter in dense if is_sharded(parameter)]
    plain = [parameter for parameter in dense if not is_sharded(parameter)]

    def squared_norm(gradients: Sequence[Any]) -> Tensor:
        norm: Tensor = gather(nn.utils.get_total_norm(gradients), keep=True)
        return norm.to(device, torch.float32).square()

    merged = sparse._pusher.merged(sources)
    if exchange := trainer.exchange:
        rows = [(name, *part) for it in merged for name, part in zip(it.names, it.by_table(), strict=True)]
        Join.notify_join_context(sparse)
        if trainer.is_in_join():
            powers = exchange.powers_in_join(rows, 2)
        else:
            powers = exchange.powers(rows, 2, trainer.ranks.group, device)
        of_rows = powers.sum().to(device, torch.float32)
    else:
        of_rows = squared_norm([it.values for it in merged])
    if exchange or trainer.ranks.size == 1:
        of_rows = of_rows / trainer.divisor() ** 2
    norm = (of_rows + sum(squared_norm([it.grad for it in group]) for group in (sharded, plain))).sqrt()
    for group in sharded, [*plain, *sparse._weights]:
        nn.utils.clip_grads_with_norm_(group, max_norm, norm)
    return norm


def _with_reduced_gradients(model: nn.Module, parameters: Iterable[Tensor]) -> list[Tensor]:
    """A parameter that FSDP has left gathered has no gradient once that is reduced. Its sharded one has."""
    states = [it._get_fsdp_state() for it in model.modules() if hasattr(type(it), "_get_fsdp_state")]  # type: ignore[operator]
    sharded = {
        getattr(it._module_info.module, it._module_info.param_name, None): it.sharded_param
        for group in groups_in(states)
        for it in group.fsdp_params
    }
    return [sharded.get(it, it) if it.grad is None else it for it in parameters]
