"""Tells in which of PyTorch's modes the code runs, and refuses those that would replay it on old rows."""

from __future__ import annotations

import sys
from collections.abc import Callable

import torch
from torch._guards import CompileContext

from embank.torch._errors import WeightError

_PROXY = torch._C._TorchDispatchModeKey.PROXY

profiled = torch._C._profiler._RecordFunctionFast
"""A named range in PyTorch's profiler. It costs under a microsecond while none is running."""


def is_in_backward() -> bool:
    return bool(torch._C._current_graph_task_id() != -1)


def backward_pass() -> int | None:
    """The number of the one that is running."""
    return None if (number := torch._C._current_graph_task_id()) == -1 else number


def after_backward(callback: Callable[[], object]) -> None:
    torch.autograd.Variable._execution_engine.queue_callback(callback)  # type: ignore[arg-type]


def refuse_capture() -> None:
    if torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing():  # type: ignore[no-untyped-call]
        raise WeightError(
            "a CUDA graph cannot capture a lookup: each replay would give the same rows, without asking the "
            "cluster. Look the rows up outside the graph, and capture the rest of the model."
        )


def refuse_compiled_autograd() -> None:
    if getattr(sys.modules.get("torch._dynamo.compiled_autograd"), "in_compiled_autograd_region", False):
        raise WeightError(
            "compiled autograd replays a backward pass without its graph, which the rows' gradient needs. "
            "Turn torch._dynamo.config.compiled_autograd off. torch.compile itself works."
        )


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator]
def refuse_export() -> None:
    """A program that is written to a file would hold no rows, or only those of its example's ids.

    The compiler calls this, and does not trace it. In 2.11 it would take ``is_exporting()`` for always true,
    and lose the error's message.
    """
    if _is_exporting() or _is_tracing():
        raise cannot_export()


def cannot_export() -> WeightError:
    return WeightError(
        "an exported or traced program would not hold the rows of embank's tables. If all their "
        "num_embeddings rows fit in memory, call embank.torch.revert first. Otherwise publish the model, "
        "and use embank.torch.load_version and embank.torch.export."
    )


def may_be_traced() -> bool:
    """Outside the compiler: a quick no, for the usual case that no mode of any kind is active."""
    modes = torch._C._len_torch_dispatch_stack() + torch._C._len_torch_function_stack()
    return bool(modes or torch._C._is_tracing())


def _is_exporting() -> bool:
    """2.6 has no ``is_exporting()``. There a strict export is the compiler's, and any other is a trace."""
    if getattr(torch.compiler, "is_exporting", lambda: False)():
        return True
    if CompileContext.try_get() is None:
        return False
    tracer = getattr(sys.modules["torch._dynamo.symbolic_convert"].tls, "current_tx", None)
    return bool(tracer and tracer.export)


def _is_tracing() -> bool:
    """By ``torch.jit.trace`` or ``make_fx``. The compiler uses the latter too, but after autograd."""
    if torch.jit.is_tracing() or torch._ops._get_dispatch_mode_pre_dispatch(_PROXY) is not None:  # type: ignore[attr-defined,no-untyped-call]
        return True
    return CompileContext.try_get() is None and torch._C._get_dispatch_mode(_PROXY) is not None
