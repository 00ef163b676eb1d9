"""Clipping that counts the rows' gradient, wherever its parts are."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.distributed.algorithms.join import Join

from embank.torch._anchor import WeightError
from embank.torch._dense import dense_parameters
from embank.torch._fsdp import stepped_anchor, with_reduced_gradients
from embank.torch._gradients import BackwardPass
from embank.torch._optimizer import Optimizer
from embank.torch._sharded import gather, is_sharded
from embank.torch._step_hooks import left_to_clip
from embank.torch._table_module import TableModule


@torch.compiler.disable  # type: ignore[untyped-decorator]
@torch.no_grad()
def clip_grad_norm_(model: nn.Module, sparse: Optimizer, max_norm: float) -> Tensor:
    """Clips the dense and the rows' gradients by their joint 2-norm, and returns that norm.

    ``nn.utils.clip_grad_norm_(model.parameters(), ...)`` does the same in one process, but raises if other
    ranks have parts of the rows' gradient. With a ``GradScaler``, unscale both optimizers first.

    Every rank must call this, or under ``Join`` every rank that still has data. All get the norm that one
    process would find on the joint batch. For that each rank sends its rows' gradients to the others once.
    Under ``Optimizer(synchronous=False)`` the ranks never meet, and each clips its own gradient.
    """
    if sparse._early:
        raise RuntimeError("in_backward=True pushes the rows' gradients before they can be clipped")
    ours = {it._gradients for it in sparse._owners}
    for module in model.modules():
        if isinstance(module, TableModule) and module.anchor.requires_grad and module._gradients not in ours:
            raise WeightError(
                f"the model has the tables {module._gradients.names}, which this optimizer does not, so "
                "their gradient would be neither counted nor clipped. Use one embank.torch.Optimizer for the "
                "whole model, clip only the optimizer's part of it, or freeze those tables."
            )
    clipped = left_to_clip(sparse._owners)
    for pending in (it._gradients for it in sparse._table_modules):
        if pending.is_reduced() and BackwardPass.holds(pending):
            raise WeightError(
                f"clip_grad_norm_ cannot reach the gradient of the rows of {pending.names} during a backward "
                "pass under DDP or FSDP. Clip after backward() has returned."
            )
        BackwardPass.catch_up(pending)
        pending.before_use()
    dense = [it for it in with_reduced_gradients(model, dense_parameters(model)) if it.grad is not None]
    # PyTorch's operations on lists of tensors refuse a mix of sharded and plain ones.
    sharded = [parameter for parameter in dense if is_sharded(parameter)]
    plain = [parameter for parameter in dense if not is_sharded(parameter)]
    device = sparse._table_modules[0].anchor.device

    def squared_norm(gradients: Sequence[Any]) -> Tensor:
        norm: Tensor = gather(nn.utils.get_total_norm(gradients), keep=True)
        return norm.to(device, torch.float32).square()

    rows = [(it.table, *merged) for it in sparse._by_table if (merged := it.merged())]
    if sparse._exchange:
        Join.notify_join_context(sparse)
        of_rows = sparse._exchange.squared_norm(rows, device, in_join=sparse._join_config.enable)
    else:
        of_rows = squared_norm([gradient for _, _, gradient in rows])
    if sparse._exchange or sparse._ranks.size == 1:
        of_rows = of_rows / sparse._divisor() ** 2
    norm = (of_rows + sum(squared_norm([it.grad for it in group]) for group in (sharded, plain))).sqrt()
    for group in sharded, plain:
        nn.utils.clip_grads_with_norm_(group, max_norm, norm)
    factor = (max_norm / (norm + 1e-6)).clamp(max=1.0)  # As PyTorch computes it.
    for gradient in (it for module in clipped for it in module._gradients.values()):
        gradient.mul_(factor.to(gradient.device))
    for module in clipped:
        module._gradients.scale_size(stepped_anchor(module).grad, lambda it: it.mul_(factor.to(it.device)))
    return norm
