"""The optimizer that pushes a step's gradients, and clipping that counts them."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn

from embank import Table
from embank.torch._gradients import pending_gradient
from embank.torch._table_module import table_modules


class Optimizer(torch.optim.Optimizer):
    """Pushes the gradients of every table in ``model``. Use it beside the dense optimizer.

    The rule (SGD, Adagrad, ...) and its state belong to the table and run on the shards. Here each
    table has a parameter group whose ``lr`` goes out with every push, so schedulers work.

    Args:
        model: Any module that holds ``embank.torch`` modules, wrapped in DDP or compiled or not.
        lr: Replaces the rates that the tables were created with.
        average: Divides gradients by the number of ranks, as DDP does with the dense ones. Turn
            it off if the loss is already divided by the global batch size.
        group: The ranks that train together. By default, all of ``torch.distributed``.
    """

    # GradScaler then calls step() after an overflow too, which lets it drop the bad gradients
    # even in a loop that relies on model.zero_grad().
    _step_supports_amp_scaling = True

    def __init__(
        self,
        model: nn.Module,
        *,
        lr: float | None = None,
        average: bool = True,
        group: dist.ProcessGroup | None = None,
    ) -> None:
        if lr is not None and not lr >= 0:
            raise ValueError(f"lr must not be negative, but is {lr}")
        parameters: dict[Table, list[Tensor]] = {}
        for module in table_modules(model):
            for table in module.tables:
                parameters.setdefault(table, [pending_gradient(table).holder])
            parameters[module.tables[0]].append(module.anchor)
        groups = [
            {"params": params, "table": table.name, "lr": table.optimizer.lr if lr is None else lr}
            for table, params in parameters.items()
        ]
        super().__init__(groups, {})
        self.tables = tuple(parameters)
        self._average = average
        self._group = group

    @torch.no_grad()
    def step(self, closure: Callable[[], Any] | None = None) -> Any:
        """Hands the pending gradients to their tables, which send them in the background.

        A gradient is pushed once and then forgotten. If this raises, those not yet accepted are
        kept: call it again, or drop them with :meth:`zero_grad`. After Ctrl-C, drop them: it may
        strike between a gradient's being accepted and forgotten.
        """
        loss = None
        if closure is not None:
            with torch.enable_grad():
                loss = closure()
        # GradScaler sets these two attributes for the length of the call.
        if getattr(self, "found_inf", 0):
            self.zero_grad()
            return loss
        grad_scale = getattr(self, "grad_scale", None)
        divisor = self._divisor() * (1.0 if grad_scale is None else float(grad_scale))
        for table, group in zip(self.tables, self.param_groups, strict=True):
            pending = pending_gradient(table)
            if pending.batch is not None and (gradient := pending.holder.grad) is not None:
                scaled = gradient if divisor == 1 else gradient / divisor
                table.update(pending.batch, _to_host(scaled).numpy(), lr=float(group["lr"]))
            pending.clear()
        return loss

    def zero_grad(self, set_to_none: bool = True) -> None:
        """Drops the gradients that have not been pushed. ``model.zero_grad()`` does not."""
        for table in self.tables:
            pending_gradient(table).clear()
        super().zero_grad(set_to_none)

    def flush(self) -> None:
        """Returns once every update that this worker has pushed is acknowledged."""
        self.tables[0].client.flush(self.tables)

    def _ranks(self) -> int:
        return dist.get_world_size(self._group) if dist.is_initialized() else 1

    def _divisor(self) -> int:
        return self._ranks() if self._average else 1


@torch.no_grad()
def clip_grad_norm_(model: nn.Module, sparse: Optimizer, max_norm: float) -> Tensor:
    """Clips the dense and the rows' gradients by their joint 2-norm, and returns that norm.

    ``nn.utils.clip_grad_norm_(model.parameters(), ...)`` cannot see the rows. With a
    ``GradScaler``, unscale both optimizers first.

    Every rank must call this, and all get the same factor. A row that several ranks use counts
    once for each, because adding their gradients first would mean exchanging them.
    """
    dense = [parameter for parameter in model.parameters() if parameter.grad is not None]
    holders = [pending_gradient(table).holder for table in sparse.tables]
    device = table_modules(model)[0].anchor.device

    def squared_norm(tensors: Sequence[Tensor]) -> Tensor:
        gradients = [tensor.grad for tensor in tensors if tensor.grad is not None]
        return nn.utils.get_total_norm(gradients).to(device, torch.float32).square()

    of_rows = squared_norm(holders) / sparse._divisor() ** 2
    if sparse._ranks() > 1:
        dist.all_reduce(of_rows, group=sparse._group)
    norm = (squared_norm(dense) + of_rows).sqrt()
    nn.utils.clip_grads_with_norm_([*dense, *holders], max_norm, norm)
    return norm


def _to_host(tensor: Tensor) -> Tensor:
    if not tensor.is_cuda:
        return tensor.cpu()
    return torch.empty_like(tensor, device="cpu", pin_memory=True).copy_(tensor)
