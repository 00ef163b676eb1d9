"""Pushes the rows' gradients during the backward pass, so that the cache works beside DDP's all-reduce."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from weakref import WeakMethod

import torch
from torch import nn

from embank import Error
from embank.torch._dense import dense_parameters
from embank.torch._table_module import TableModule


class EarlyPush:
    """Calls the method ``push`` once a backward pass has computed all the modules' gradients."""

    def __init__(self, model: nn.Module, modules: Sequence[TableModule], push: Callable[[], None]) -> None:
        self._push = WeakMethod(push)
        self._gradients = [module._gradients for module in modules]
        self._has_pushed = False
        self.has_stepped_dense = False
        """Whether the dense weights have taken a step that was then refused, and will be tried again."""
        self._error: Exception | None = None
        self._weights, self._has_refused = list(dense_parameters(model)), False
        anchors = list({id(module.anchor): module.anchor for module in modules}.values())
        # A frozen module may be trained later, and only a tensor that requires a gradient takes a hook.
        frozen = [anchor.requires_grad_() for anchor in anchors if not anchor.requires_grad]
        hook = torch.autograd.graph.register_multi_grad_hook(anchors, self._on_computed)
        for anchor in frozen:
            anchor.requires_grad_(False)
        for module in modules:
            module._gradients.early_push = hook
        _keep_out_of_ddp(model, modules)

    def end_step(self, is_scaled: bool) -> bool:
        """Says whether the step's gradients have been pushed, or raises the reason why not."""
        has_pushed, error = self._has_pushed, self._error
        self._has_pushed, self._error = False, None
        if is_scaled:
            raise RuntimeError("in_backward=True pushes gradients before a GradScaler can unscale them")
        if error:
            self._has_refused = True
            raise error
        late = [it.names for it in self._gradients if it.is_waiting]
        if has_pushed and late:
            raise RuntimeError(
                f"the gradients of {late[0]} came after the push in the backward pass, probably because "
                "their module's parameter was replaced. With in_backward=True, make the optimizer after that."
            )
        return has_pushed

    def finds_nan(self) -> bool:
        """Whether DDP has brought another rank's NaN. It leaves the anchors out, so all weights tell."""
        was_refused, self._has_refused = self._has_refused, False
        return not was_refused and not self.has_finite_gradients()

    def has_finite_gradients(self) -> bool:
        """Of the dense weights, so that under DDP all ranks agree."""
        gradients = [it.grad for it in self._weights if type(it.grad) is torch.Tensor]
        sums = [it.sum(dtype=torch.float32).to(gradients[0].device) for it in gradients]
        return not sums or bool(torch.stack(sums).isfinite().all())

    def refuse_step(self, has_pushed: bool) -> None:
        """The step will be tried again, and must not then count twice."""
        self._has_pushed, self._has_refused = has_pushed, True

    def _on_computed(self, _gradients: object) -> None:
        if not (push := self._push()):
            return
        if self._has_pushed:
            raise RuntimeError(
                "under in_backward=True every backward pass is a step for the rows, but this is the second "
                "since step(). Turn it off to accumulate gradients, or for reentrant checkpointing."
            )
        self._has_pushed, self.has_stepped_dense = True, False
        try:
            push()
        except (
            Error,
            ValueError,
            RuntimeError,
        ) as error:  # Raising here would leave DDP's all-reduce unfinished.
            self._error = error


def _keep_out_of_ddp(model: nn.Module, modules: Sequence[TableModule]) -> None:
    """An anchor gets its gradient last, and would hold back the bucket that it is in.

    Without a ``GradScaler`` there is no overflow for it to tell the other ranks of.
    """
    anchors = {id(module.anchor) for module in modules}
    trained = {name: id(it) in anchors for name, it in model.named_parameters() if it.requires_grad}
    if not all(trained.values()):  # DDP refuses a model that leaves it nothing.
        ignored = [*getattr(model, "_ddp_params_and_buffers_to_ignore", ())]
        ignored += [name for name, is_anchor in trained.items() if is_anchor]
        vars(model)["_ddp_params_and_buffers_to_ignore"] = ignored
