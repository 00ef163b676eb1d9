"""Learns where a batch keeps each module's ids, so that their rows can be fetched before the call.

One step is watched, and the ids of each call are searched for in the batch's tensors. What is found
is only ever a guess: a module uses rows that were fetched ahead only if it is then given the very
same ids, so a wrong guess costs time and nothing else. But a job of several hosts repeats to the bit only
if it fetches the same rows ahead, so what is guessed for training is never learnt from an evaluation.
"""

from __future__ import annotations

import dataclasses
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from threading import get_ident
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from embank.torch._calls import Request, Watch, begin_calls
from embank.torch._lookup import ID_TYPES, Ids, batches_of, fetch, ids_of, key_of
from embank.torch._table_module import TableModule, prepare
from embank.torch._tracing import is_in_backward, refuse_capture

Path = tuple[Any, ...]
"""The keys that lead from a batch to one of its parts."""

# Runs of columns are searched for only in a tensor that is narrow enough to hold one column for each field.
_MAX_COLUMNS = 1024
_MAX_DEPTH = 32


@dataclass(frozen=True, eq=False)
class _Recipe:
    """A module's input is ``part[index] + offset``, of the batch's part at ``path``."""

    module: TableModule
    path: Path
    index: tuple[Any, ...] = ()
    offset: Ids | None = None

    def ids(self, parts: _Parts) -> list[Ids] | None:
        try:
            if not self.module._takes_tensor:
                return self.module._ids_by_table(parts.all[self.path])
            found = parts.array(self.path)[self.index]
            return [(found if self.offset is None else found + self.offset).reshape(-1)]
        except Exception:  # This batch is of another form.
            return None

    def gives(self, parts: _Parts, wanted: list[Ids]) -> bool:
        ids = self.ids(parts)
        return ids is not None and key_of(ids) == key_of(wanted)


class Guesser:
    """Guesses the calls that a batch will lead to, from the calls that earlier batches led to."""

    def __init__(self, modules: Sequence[TableModule]) -> None:
        self._modules = list(modules)
        self._recipes: list[_Recipe] = []
        self._misses = 0

    def guess(self, batch: Any) -> list[tuple[TableModule, list[Ids]]]:
        parts = _Parts(batch)
        return [(it.module, ids) for it in self._recipes if (ids := it.ids(parts)) is not None]

    def learn(self, batch: Any, seen: list[Request], guessed: list[Request]) -> None:
        """Learns from the calls that ``batch`` has led to, unless they were as ``guessed``."""
        if not seen or seen == guessed:
            return
        self._misses += 1
        # Ids that the model computes are never found, so search less and less often.
        if self._misses.bit_count() == 1:
            parts = _Parts(batch)
            searches = (self._search(parts, module, ids_of(key)) for module, key in seen)
            self._recipes = [found for found in searches if found]

    def _search(self, parts: _Parts, module: TableModule, ids: list[Ids]) -> _Recipe | None:
        known = [recipe for recipe in self._recipes if recipe.module is module]
        found = next((recipe for recipe in known if recipe.gives(parts, ids)), None)
        if found or not len(ids[0]):
            return found
        if not module._takes_tensor:
            return next((it for path in parts.all if (it := _Recipe(module, path)).gives(parts, ids)), None)
        shifted = None
        for path in parts.id_tensors():
            for index in _slices(parts.array(path).shape, len(ids[0])):
                candidate = parts.array(path)[index]
                difference = np.atleast_1d(ids[0].reshape(np.shape(candidate)) - candidate)
                if not difference.any():
                    return _Recipe(module, path, index)
                # Many models keep all their fields in one table, and add each field's first row.
                if shifted is None and len(difference) > 1 and (difference == difference[0]).all():
                    shifted = _Recipe(module, path, index, difference[0])
        return shifted


class FetchTogether:
    """Hooks that fetch the rows of all of a model's modules at the start of its ``forward``.

    Otherwise modules that are called one after the other would each wait for the servers in turn.
    """

    _job: str | None = None
    """The latest job of several hosts in which the model has trained."""

    def __init__(self, modules: Sequence[TableModule]) -> None:
        self._modules, self._guesser, self._evaluation_guesser = (
            list(modules),
            Guesser(modules),
            Guesser(modules),
        )
        # By thread, while it is in `forward`.
        self._guessed: dict[int, tuple[Guesser, list[Request], Watch]] = {}

    def __setstate__(self, state: dict[str, Any]) -> None:
        """A deep copy of the model may have plain modules in place of the tables'."""
        vars(self).update(state, _modules=[it for it in state["_modules"] if isinstance(it, TableModule)])

    def attach(self, model: nn.Module) -> None:
        model.register_forward_pre_hook(self._before, with_kwargs=True)
        model.register_forward_hook(self._after, with_kwargs=True, always_call=True)

    @staticmethod
    def detach(model: nn.Module) -> None:
        for hooks in model._forward_pre_hooks, model._forward_hooks:
            for key, hook in list(hooks.items()):
                if isinstance(getattr(hook, "__self__", None), FetchTogether):
                    del hooks[key]

    def _before(self, _model: nn.Module, args: Any, kwargs: Any) -> None:
        if not torch.compiler.is_compiling():  # This would break the graph, so there each table asks alone.
            self._start(args, kwargs)

    def _after(self, _model: nn.Module, args: Any, kwargs: Any, _output: Any) -> None:
        if not torch.compiler.is_compiling():
            self._finish(args, kwargs)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _start(self, args: Any, kwargs: Any) -> None:
        # Modules that repeat a call have its rows, and so have those that an outer model's hook has served.
        if is_in_backward() or all(module._calls.ready for module in self._modules):
            return
        refuse_capture()
        trains = any(module._is_training_call() for module in self._modules)
        if trains:
            self._forget_in_a_new_job()
        guesser = self._guesser if trains else self._evaluation_guesser
        guesses = guesser.guess((args, kwargs))
        if not (guesses or trains):  # An evaluation needs guesses of its own only if training's are wrong.
            guesses = self._guesser.guess((args, kwargs))
        guessed = [(module, key_of(ids)) for module, ids in guesses]
        self._guessed[get_ident()] = guesser, guessed, Watch(self, self._modules)
        by_mode: dict[bool, list[Request]] = {True: [], False: []}
        for request in guessed:
            if not request[0]._calls.ready:
                by_mode[request[0]._is_training_call()].append(request)
        for training, wanted in by_mode.items():
            if wanted:
                self._fetch(wanted, training)

    def _forget_in_a_new_job(self) -> None:
        """A job that resumes has learnt nothing yet, and the one that saved must read its rows alike."""
        job = next((job for module in self._modules if (job := module.tables[0].job)), None)
        if job and job.hosts > 1 and job.name != self._job:
            self._guesser, self._job = Guesser(self._modules), job.name

    def _fetch(self, wanted: list[Request], training: bool) -> None:
        calls, modules = begin_calls(wanted, training), [module for module, _ in wanted]
        client, lookups = modules[0].tables[0].client, [it for call in calls for it in call.lookups]

        def wait() -> None:
            fetch(lookups, for_training=training)
            for call in calls:
                call.wait = None
            prepare(modules, calls)

        for module, call in zip(modules, calls, strict=True):
            call.fetched_by, call.is_for_training, call.wait = id(self), training, wait
            module._calls.ready.append(call)
        if training and not all(call.was_prefetched for call in calls):
            # The rows then travel while the model computes whatever comes before its first table.
            client.prefetch_many(batches_of(lookups), steps_ahead=0)
        else:
            wait()

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _finish(self, args: Any, kwargs: Any) -> None:
        for module in self._modules:
            if ready := module._calls.ready:
                for call in [it for it in ready if it.fetched_by == id(self)]:
                    call.forget_prepared()  # Its output and its `wait` refer back to it.
                    ready.remove(call)
        if (found := self._guessed.pop(get_ident(), None)) is not None:
            guesser, guessed, watch = found
            watch.stop()
            guesser.learn((args, kwargs), watch.calls, guessed)


class _Parts:
    """Every tensor and container in a batch, by its path."""

    def __init__(self, batch: Any) -> None:
        self.all: dict[Path, Any] = {}
        self._add(batch, (), set())
        self._arrays: dict[Path, Ids] = {}

    def id_tensors(self) -> list[Path]:
        return [path for path in self.all if self._holds_ids(path)]

    def array(self, path: Path) -> Ids:
        """A tensor on a GPU is copied only once, however many modules take their ids from it."""
        if path not in self._arrays:
            tensor = self.all[path]
            if not isinstance(tensor, Tensor) or tensor.dtype not in ID_TYPES:
                raise TypeError("not ids")
            self._arrays[path] = tensor.cpu().numpy().astype(np.int64, copy=False)
        return self._arrays[path]

    def _add(self, part: Any, path: Path, containers: set[int]) -> None:
        if isinstance(part, Tensor):
            self.all[path] = part
        elif id(part) not in containers and len(path) < _MAX_DEPTH:
            with suppress(Exception):  # The model may never look at what cannot be read.
                if (children := _children(part)) is not None:
                    self.all[path] = part
                    containers.add(id(part))
                    for key, child in children:
                        self._add(child, (*path, key), containers)

    def _holds_ids(self, path: Path) -> bool:
        with suppress(Exception):  # NumPy has no form for a sparse or nested tensor, or one without values.
            return self.array(path) is not None
        return False


def _children(part: Any) -> Iterable[tuple[Any, Any]] | None:
    if isinstance(part, Mapping):
        return part.items()
    if isinstance(part, list | tuple):
        # A long list of numbers or strings holds no tensors.
        return enumerate(part) if len(part) <= _MAX_COLUMNS else ()
    if hasattr(part, "weights_or_none") and hasattr(part, "to_dict"):  # TorchRec's KeyedJaggedTensor.
        return ((name, feature.values()) for name, feature in part.to_dict().items())
    if dataclasses.is_dataclass(part):
        return ((field.name, getattr(part, field.name, None)) for field in dataclasses.fields(part))
    return None


def _slices(shape: tuple[int, ...], size: int) -> Iterator[tuple[Any, ...]]:
    """The indices that take ``size`` ids from a tensor: all of it, a row, or one or more columns."""
    total = int(np.prod(shape))
    if total == size:
        yield ()
    elif len(shape) >= 2 and total:
        if total == size * shape[0] and shape[0] <= _MAX_COLUMNS:
            yield from ((row,) for row in range(shape[0]))
        width, rest = divmod(size * shape[1], total)
        if not rest and shape[1] <= _MAX_COLUMNS:
            yield from (np.s_[:, first : first + width] for first in range(shape[1] - width + 1))
