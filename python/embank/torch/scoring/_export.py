"""A loaded model as two graphs with no rows: one gives the ids to look up, and one takes their rows."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.export import Dim, ExportedProgram, ShapesCollection
from torch.utils._pytree import tree_leaves, tree_map_only

from embank.torch.scoring._loading import LoadedVersion
from embank.torch.scoring._modules import RowsOf, Served


@dataclass(frozen=True)
class Exported:
    """What :func:`export` returns. ``inputs`` is the tuple of the model's arguments.

    Attributes:
        tables: The names of the tables that the model reads.
        ids: The program ``ids(inputs)``. It gives a list with a flat tensor of ids for each of ``tables``.
        program: The program ``program(inputs, rows)``, with the model's result. ``rows`` is a list with the
            float32 rows of each of those tensors, as a reader gives them.
        version: The number of the version whose dense weights it has. Name that in the lookups.
    """

    __module__ = "embank.torch"

    tables: list[str]
    ids: ExportedProgram
    program: ExportedProgram
    version: int


def export(model: nn.Module, example: Any) -> Exported:
    """Makes ``torch.export`` programs of a model that has a version, for runtimes such as ONNX's.

    The rows are inputs, so one call of ``embank serve`` fetches those of all tables. The dense weights are
    part of the program, so export each version that you deploy. Other threads' calls of this model wait
    meanwhile. They must call no other module, since PyTorch traces the calls of the whole process.

    Args:
        model: One that has been given to :func:`load_version`.
        example: The tuple of its arguments, or its only one. Every size may vary later, unless the model
            fixes it or it is 0 or 1 here.

    Raises:
        ValueError: The model computes ids from rows, which would take a second round of lookups.

    Example::

        exported = embank.torch.export(model, (numbers, ids))
        torch.onnx.export(exported.program, f="model.onnx")
    """
    found = (getattr(it.rows_of, "__self__", None) for it in model.modules() if isinstance(it, Served))
    if not isinstance(loaded := next(found, None), LoadedVersion):
        raise ValueError("publish the model, and export a new one that load_version has given that version")
    # PyTorch would take a tensor that occurs twice for one input.
    inputs = tree_map_only(Tensor, torch.clone, example if type(example) is tuple else (example,))
    loaded._refuse_if_held("export")
    # Tracing swaps the model's weights for fakes.
    with loaded._refreshing, loaded._alone(), _calls_kept_from_tracer(loaded), torch.no_grad():
        asked = _Ids(model, loaded).record(inputs, loaded._look_up)
        ids = _export(_Ids(model, loaded), inputs)
        # The example's own rows may be as good as the zeros that this program has in their place.
        others = [_Ids(model, loaded).record(inputs, partial(_noise, it)) for it in (100.0, -100.0)]
        found = ids.module()(inputs)
        if not all(all(map(torch.equal, found, it.values())) for it in (asked, *others)):
            raise ValueError("the model computes some ids from other rows. Export the two parts apart.")
        rows = [loaded._look_up(table, loaded._by_name[table].dim, it) for table, it in asked.items()]
        return Exported([*asked], ids, _export(_Scores(model, loaded), inputs, rows), loaded.number)


@contextmanager
def _calls_kept_from_tracer(loaded: LoadedVersion) -> Iterator[None]:
    """The tracer replaces ``nn.Module.__call__``, which runs before the ``forward`` where a call waits."""
    model, kind = loaded._model, type(loaded._model)

    def call(self: nn.Module, /, *args: Any, **options: Any) -> Any:
        if loaded._thread.holds:
            return kind.__call__(self, *args, **options)
        with loaded.held():
            pass
        return self(*args, **options)  # Another export may have begun.

    model.__class__ = type(kind.__name__, (kind,), {"__call__": call, "__module__": kind.__module__})
    try:
        yield
    finally:
        model.__class__ = kind


def _noise(scale: float, _table: str, dim: int, ids: Tensor) -> Tensor:
    return scale * torch.rand(*ids.shape, dim, generator=torch.Generator().manual_seed(0))


def _export(module: nn.Module, *arguments: Any) -> ExportedProgram:
    sizes: Any = ShapesCollection()  # type: ignore[no-untyped-call]
    for tensor in (it for it in tree_leaves(arguments) if isinstance(it, Tensor)):
        sizes[tensor] = [Dim.AUTO] * tensor.dim()
    program = torch.export.export(module.eval(), arguments, dynamic_shapes=sizes, strict=False)
    for tensors in program.state_dict, program.constants:  # The model's own will take its next version.
        for name, it in tensors.items():
            if isinstance(it, Tensor):
                tensors[name] = nn.Parameter(it, False) if isinstance(it, nn.Parameter) else it.detach()
    program.graph.eliminate_dead_code()
    program.graph_module.recompile()
    return program


class _Fed(nn.Module):
    def __init__(self, model: nn.Module, loaded: LoadedVersion) -> None:
        super().__init__()
        self.model, self._thread = model, loaded._thread

    def run(self, inputs: tuple[Any, ...], rows_of: RowsOf) -> Any:
        self._thread.rows_of = rows_of
        try:
            return self.model(*tree_map_only(Tensor, torch.clone, inputs))  # It may change them.
        finally:
            self._thread.rows_of = None


class _Ids(_Fed):
    def forward(self, inputs: tuple[Any, ...]) -> list[Tensor]:
        return [*self.record(inputs, lambda _, dim, ids: torch.zeros(*ids.shape, dim)).values()]

    def record(self, inputs: tuple[Any, ...], rows_of: RowsOf) -> dict[str, Tensor]:
        """The ids of each table, in the order of their lookups."""
        asked: dict[str, list[Tensor]] = {}

        def note(table: str, dim: int, ids: Tensor) -> Tensor:
            asked.setdefault(table, []).append(ids.flatten().long().clone())
            return rows_of(table, dim, ids)

        self.run(inputs, note)
        return {table: torch.cat(it) for table, it in asked.items()}


class _Scores(_Fed):
    def forward(self, inputs: tuple[Any, ...], rows: list[Tensor]) -> Any:
        used: dict[str, Any] = {}

        def take(table: str, dim: int, ids: Tensor) -> Tensor:
            start = used.setdefault(table, 0)
            used[table] = start + ids.numel()
            # A slice would have the program demand two samples at least.
            places = torch.arange(ids.numel()) + start
            return rows[[*used].index(table)].index_select(0, places).reshape(*ids.shape, dim)

        return self.run(inputs, take)
