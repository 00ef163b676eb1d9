"""Tells what is tracing a model. PyTorch's public answers differ from one version to the next."""

from __future__ import annotations

import sys
import traceback

import torch
from torch._guards import CompileContext

from embank.torch._anchor import WeightError

_PROXY = torch._C._TorchDispatchModeKey.PROXY


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator]
def refuse_export(*tables: str) -> None:
    """A program that is written to a file would hold no rows, or only those of its example's ids.

    The compiler calls this, and does not trace it. In 2.11 it would take ``is_exporting()`` for always true,
    and lose the error's message.
    """
    if _is_exporting() or _is_tracing():
        raise WeightError(
            f"an exported or traced program would not hold the rows of {list(tables)}. Give the model "
            "PyTorch's own modules back with embank.torch.revert first, or serve the rows from Client.export."
        )


def is_asked_by_the_compiler() -> bool:
    """In older versions ``is_compiling()`` is true in the code that is traced, but not in the compiler's."""
    return CompileContext.try_get() is not None


def _is_compiling() -> bool:
    return torch.compiler.is_compiling() or is_asked_by_the_compiler()


def _is_exporting() -> bool:
    """2.6 has no ``is_exporting()``, so there only the callers tell."""
    if getattr(torch.compiler, "is_exporting", lambda: False)():
        return True
    return _is_compiling() and any(
        frame.f_globals.get("__name__") == "torch.export._trace"
        for frame, _ in traceback.walk_stack(sys._getframe())
    )


def _is_tracing() -> bool:
    """By ``torch.jit.trace`` or ``make_fx``. The compiler uses the latter too."""
    return torch.jit.is_tracing() or (  # type: ignore[attr-defined,no-untyped-call]
        not _is_compiling()
        and (
            torch._C._get_dispatch_mode(_PROXY) is not None
            or torch._ops._get_dispatch_mode_pre_dispatch(_PROXY) is not None  # type: ignore[no-untyped-call]
        )
    )
