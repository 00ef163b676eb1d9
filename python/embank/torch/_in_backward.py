"""Pushes the rows' gradients during the backward pass, so that the cache works beside DDP's all-reduce."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from weakref import WeakMethod

import torch
from torch import nn

from embank import Error
from embank.torch._dense import dense_parameters
from embank.torch._gradient import Stage, gradient_of
from embank.torch._tracing import after_backward
from embank.torch._vote import Vote
from embank.torch._weight import Weight

# The pass goes on if the other ranks are later than this, and the push then follows DDP's all-reduce.
_VOTE_IN_PASS_S = 0.02
# After that they are hardly ever late. If they are, they may be waiting for this rank, so step() pushes.
_VOTE_AFTER_PASS_S = 1.0

UNSOUND = (
    "gradients must be finite and well below 1e12, but this rank or another has one that is not. "
    "To skip this step, have every rank call zero_grad() and then step() again."
)
ROWS_HAVE_STEPPED = (
    " Under in_backward=True the rows have taken it already, as their own gradients were sound."
)


class EarlyPush:
    """Calls the method ``push`` once a backward pass has computed all the weights' gradients.

    With a ``vote``, every rank must first have called ``cast`` and found nothing wrong.
    """

    def __init__(
        self,
        model: nn.Module,
        weights: Sequence[Weight],
        push: Callable[[], None],
        cast: Callable[[bool], None],
    ) -> None:
        self._push, self._cast = WeakMethod(push), WeakMethod(cast)
        self._tables = weights
        self.vote: Vote | None = None
        self.has_agreed = False
        """Whether the ranks have voted for the step under way, which a retry must not do again."""
        self._has_pushed = self._awaits_vote = False
        self._error: Exception | None = None
        self._weights, self._has_refused = list(dense_parameters(model)), False
        self._pass, self._awaited = -1, 0
        # A frozen table may be trained later, and only a tensor that requires a gradient has a node.
        frozen = [it.requires_grad_() for it in weights if not it.requires_grad]
        self._nodes = [torch.autograd.graph.get_gradient_edge(it).node for it in weights]
        for weight in frozen:
            weight.requires_grad_(False)
        hook = WeakMethod(self._on_accumulated)
        self._hooks = [it.register_hook(lambda *_: (found := hook()) and found()) for it in self._nodes]

    def stop(self) -> None:
        """A later optimizer has taken over."""
        for hook in self._hooks:
            hook.remove()

    def end_step(self, is_scaled: bool, timeout: float) -> bool:
        """Says whether the step's gradients have been pushed, or raises the reason why not."""
        if self.vote:
            if not (self.vote.is_open or self.has_agreed or self._error):
                self._cast_vote()
            if self.vote.is_open and not self._follow_vote(timeout):
                raise self.vote.not_complete()
        has_pushed, error = self._has_pushed, self._error
        self._has_pushed, self._error = False, None
        if is_scaled:
            raise RuntimeError("in_backward=True pushes gradients before a GradScaler can unscale them")
        if error:
            self._has_refused = True
            raise error
        late = [
            it.names
            for it in map(gradient_of, self._tables)
            if it and it.stage is Stage.FRESH and it.has_rows
        ]
        if has_pushed and late:
            raise RuntimeError(
                f"the gradients of {late[0]} came after the push in the backward pass, as when .grad is "
                "assigned. Turn in_backward off for that, and make the optimizer after any call of to()."
            )
        return has_pushed

    def finds_nan(self) -> bool:
        """Whether DDP has brought another rank's NaN. It leaves the tables out, so the other weights tell."""
        was_refused, self._has_refused = self._has_refused, False
        return not was_refused and not self._has_finite_gradients()

    def _has_finite_gradients(self) -> bool:
        """Of the dense weights, so that under DDP all ranks agree."""
        gradients = [it.grad for it in self._weights if type(it.grad) is torch.Tensor]
        sums = [it.sum(dtype=torch.float32).to(gradients[0].device) for it in gradients]
        return not sums or bool(torch.stack(sums).isfinite().all())

    def refuse_step(self, has_pushed: bool) -> None:
        """The step will be tried again, and must not then count twice."""
        self._has_pushed, self._has_refused = has_pushed, True

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _on_accumulated(self) -> None:
        """Autograd has stored one table's gradient. The last one that this pass reaches sets off the push."""
        if self._pass != (now := torch._C._current_graph_task_id()):
            self._pass, self._awaited = now, sum(map(torch._C._will_engine_execute_node, self._nodes))
        self._awaited -= 1
        if self._awaited:
            return
        if self._has_pushed:
            raise RuntimeError(
                "under in_backward=True every backward pass is a step for the rows, but this is the second "
                "since step(). Turn it off to accumulate gradients, or for reentrant checkpointing."
            )
        self._has_pushed = True
        if not self.vote:
            return self._try_to_push()
        self._awaits_vote, self._has_refused = True, False
        self._cast_vote()
        if not self._follow_vote(_VOTE_IN_PASS_S):
            after_backward(lambda: self._awaits_vote and self._follow_vote(_VOTE_AFTER_PASS_S))

    def _cast_vote(self) -> None:
        """After a refusal the dense gradients may be another optimizer's to clear."""
        if cast := self._cast():
            cast(self._has_refused or self._has_finite_gradients())

    def _follow_vote(self, seconds: float) -> bool:
        """Pushes or refuses, and says so, if all ranks vote within this time."""
        assert self.vote
        if (outcome := self.vote.outcome(seconds)) is None:
            return False
        self.has_agreed, is_due, self._awaits_vote = outcome, self._awaits_vote, False
        if not outcome:
            self._error = ValueError(UNSOUND)
        elif is_due:
            self._try_to_push()
        return True

    def _try_to_push(self) -> None:
        try:
            if push := self._push():
                push()
        except (
            Error,
            ValueError,
            RuntimeError,
        ) as error:  # Raising here would leave DDP's all-reduce unfinished.
            self._error = error
