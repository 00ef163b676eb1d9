"""Learns where a batch keeps each module's ids, so that their rows can be fetched before the call.

One step is watched, and the ids of each call are searched for in the batch's tensors. What is found
is only ever a guess: a module uses rows that were fetched ahead only if it is then given the very
same ids, so a wrong guess costs time and nothing else. But a job repeats to the bit only
if it fetches the same rows ahead, so what is guessed for training is never learnt from an evaluation.
"""

from __future__ import annotations

import dataclasses
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import chain
from threading import get_ident
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from embank.torch._tracing import is_in_backward, refuse_capture
from embank.torch.modules._calls import Group, Request, Watch, announce, are_expected, new_calls
from embank.torch.modules._table_module import TableModule
from embank.torch.tensors._lookup import ID_TYPES, INT64, Asked, Ids

Path = tuple[Any, ...]
"""The keys that lead from a batch to one of its parts."""

# Runs of columns are searched for only in a tensor that is narrow enough to hold one column for each field.
_MAX_COLUMNS = 1024
_MAX_DEPTH = 32
_BUILT_IN = tuple, list, dict


@dataclass(frozen=True, eq=False)
class _Recipe:
    """A module's input is ``part[index] + offset``, of the batch's part at ``path``."""

    module: TableModule
    path: Path
    index: tuple[Any, ...] = ()
    offset: Ids | None = None
    bags: tuple[Path, tuple[Any, ...]] | None = None
    """Where the offsets of its bags are, likewise."""

    def ask(self, parts: _Parts) -> Asked | None:
        try:
            if not self.module._takes_tensor:
                return self.module._ask(parts.at(self.path))
            found = parts.array(self.path, self.index)
            found = found if self.offset is None else found + self.offset
            return [(found if found.ndim == 1 else found.reshape(-1), None)]
        except Exception:  # This batch is of another form.
            return None

    def offsets(self, parts: _Parts) -> Ids | None:
        try:
            return parts.array(*self.bags).reshape(-1) if self.bags else None
        except Exception:
            return None

    def gives(self, parts: _Parts, wanted: Asked) -> bool:
        return (asked := self.ask(parts)) is not None and _are_equal(asked, wanted)


def _are_equal(one: Asked, other: Asked) -> bool:
    pairs: Any = zip(chain(*one), chain(*other), strict=True)
    return all(np.array_equal(*it) for it in pairs)


class Guesser:
    """Guesses the calls that a batch will lead to, from the calls that earlier batches led to."""

    def __init__(self) -> None:
        self._recipes: list[_Recipe] = []
        self._misses = 0

    def guess(self, batch: Any) -> list[Request]:
        parts = _Parts(batch)
        return [
            (it.module, asked, it.bags and it.offsets(parts))
            for it in self._recipes
            if (asked := it.ask(parts)) is not None
        ]

    def learn(self, batch: Any, seen: list[Request]) -> None:
        """Learns from the calls that ``batch`` has led to, unless it would have guessed them."""
        if not seen:
            return
        guessed = self.guess(batch) if len(self._recipes) == len(seen) else []
        if len(guessed) == len(seen) and all(
            one[0] is other[0] and _are_equal(one[1], other[1])
            for one, other in zip(guessed, seen, strict=True)
        ):
            return
        self._misses += 1
        # Ids that the model computes are never found, so search less and less often.
        if self._misses.bit_count() == 1:
            parts = _Parts(batch)
            found = [(self._search(parts, module, asked), offsets) for module, asked, offsets in seen]
            self._recipes = [replace(it, bags=parts.find(offsets)) for it, offsets in found if it]

    def _search(self, parts: _Parts, module: TableModule, asked: Asked) -> _Recipe | None:
        known, ids = [recipe for recipe in self._recipes if recipe.module is module], asked[0][0]
        found = next((recipe for recipe in known if recipe.gives(parts, asked)), None)
        if found or not len(ids):
            return found
        if not module._takes_tensor:
            return next(
                (it for path in parts.paths if (it := _Recipe(module, path)).gives(parts, asked)), None
            )
        # Many models keep all their fields in one table, and add each field's first row.
        for is_shifted in False, True:
            for shape, places in parts.slices(len(ids), is_shifted).items():
                if place := places.get(_digest(its := ids.reshape(shape), is_shifted)):
                    shift = its[0] - parts.array(*place)[0] if is_shifted else None
                    return _Recipe(module, *place, shift)
        return None


class FetchTogether:
    """Hooks that fetch the rows of all of a model's modules at the start of its ``forward``.

    Otherwise modules that are called one after the other would each wait for the servers in turn.
    """

    _fresh_starts = 0
    """Those of its first module, when the model last trained."""

    def __init__(self, modules: Sequence[TableModule]) -> None:
        self._modules, self._guesser, self._evaluation_guesser = list(modules), Guesser(), Guesser()
        self._follow_modules()

    def _follow_modules(self) -> None:
        self._by_key: dict[int, TableModule] = {}
        # By thread, while it is in `forward`.
        self._guessed: dict[int, tuple[Guesser, Watch]] = {}

    def __setstate__(self, state: dict[str, Any]) -> None:
        """A deep copy of the model may have plain modules in place of the tables'."""
        vars(self).update(state, _modules=[it for it in state["_modules"] if isinstance(it, TableModule)])
        self._follow_modules()

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_by_key": {}, "_guessed": {}}

    @staticmethod
    def attach(model: nn.Module) -> None:
        """Adds the hooks to ``model``, if it has several tables and a ``forward``."""
        inside = [it for it in model.modules() if isinstance(it, TableModule)]
        if len(inside) > 1 and type(model).forward is not nn.Module.forward:
            hooks = FetchTogether(inside)
            model.register_forward_pre_hook(hooks._before, with_kwargs=True)
            model.register_forward_hook(hooks._after, with_kwargs=True, always_call=True)

    @staticmethod
    def attach_around_all(model: nn.Module, modules: Sequence[TableModule]) -> None:
        """Adds the hooks to the innermost part that calls all the ``modules``, unless ``convert`` has."""
        parts = [it for it in model.modules() if type(it).forward is not nn.Module.forward]
        inner = next((it for it in reversed(parts) if set(modules) <= set(it.modules())), model)
        owners = (getattr(it, "__self__", None) for it in inner._forward_pre_hooks.values())
        if not any(isinstance(it, FetchTogether) and len(it._modules) == len(modules) for it in owners):
            FetchTogether.attach(inner)

    @staticmethod
    def detach(model: nn.Module) -> None:
        for hooks in model._forward_pre_hooks, model._forward_hooks:
            for key, hook in list(hooks.items()):
                if isinstance(getattr(hook, "__self__", None), FetchTogether):
                    del hooks[key]

    def _before(self, _model: nn.Module, args: Any, kwargs: Any = None) -> None:
        """A quantiser copies these hooks to a module without our tables, where they get no ``kwargs``."""
        # This would break the graph, so there each table asks alone.
        if kwargs is not None and not torch.compiler.is_compiling():
            self._start(args, kwargs)

    def _after(self, _model: nn.Module, args: Any, kwargs: Any, _output: Any = None) -> None:
        if not torch.compiler.is_compiling():
            self._finish(args, kwargs)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _start(self, args: Any, kwargs: Any) -> None:
        by_key = self._by_key = self._by_key or {it._key: it for it in self._modules}
        # A module that repeats a call in the backward pass still has its rows. And `prefetch`, or an outer
        # model's hooks, may be fetching these modules' rows already.
        if is_in_backward() or are_expected(by_key.keys(), torch.is_grad_enabled()):
            return
        refuse_capture()
        trains = any(module._is_training_call() for module in self._modules)
        if trains and self._fresh_starts != self._modules[0]._fresh_starts:
            self._guesser, self._fresh_starts = Guesser(), self._modules[0]._fresh_starts
        guesser = self._guesser if trains else self._evaluation_guesser
        guesses = guesser.guess((args, kwargs))
        if not (guesses or trains):  # An evaluation needs guesses of its own only if training's are wrong.
            guesses = self._guesser.guess((args, kwargs))
        groups: list[Group] = []
        self._guessed[get_ident()] = guesser, Watch(self, by_key, groups)
        by_mode: dict[bool, list[Request]] = {True: [], False: []}
        for request in guesses:
            training = request[0]._is_training_call()
            if not request[0]._calls.is_ready_for(request[1], training):
                by_mode[training].append(request)
        for training, wanted in by_mode.items():
            if wanted:
                groups += self._group(wanted, training)

    @staticmethod
    def _group(wanted: list[Request], training: bool) -> list[Group]:
        found = [module._calls.take(asked, training) for module, asked, _ in wanted]
        made = iter(new_calls([it for it, call in zip(wanted, found, strict=True) if call is None]))
        calls, modules = [it or next(made) for it in found], [it[0] for it in wanted]
        if training and not all(it.is_announced for it in calls):
            # The rows then travel while the model computes whatever comes before its first table.
            announce(modules, calls, 0)
        return Group.all_of(modules, calls, training)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _finish(self, args: Any, kwargs: Any) -> None:
        if (found := self._guessed.pop(get_ident(), None)) is not None and not found[1].stop():
            found[0].learn((args, kwargs), found[1].calls)


_Places = dict[tuple[int, ...], dict[int, tuple[Path, tuple[Any, ...]]]]
"""Paths and indices, by the shape and the digest of their ids."""


class _Parts:
    """The tensors and containers in a batch, by their paths."""

    def __init__(self, batch: Any) -> None:
        self._batch, self._arrays = batch, dict[int, Ids]()
        self._found: dict[Path, Any] = {(): batch}
        self._tensors: list[Tensor] = []  # So that no other takes the `id` of one.
        self._places: dict[tuple[int, bool], _Places] = {}

    def at(self, path: Path) -> Any:
        if path not in self._found:
            parent = self.at(path[:-1])
            if isinstance(parent, list | tuple | Mapping):
                self._found[path] = (
                    parent[path[-1]] if not hasattr(parent, "__missing__") else dict(parent)[path[-1]]
                )
            else:
                self._found.update(((*path[:-1], key), it) for key, it in _children(parent) or ())
        return self._found[path]

    @cached_property
    def paths(self) -> list[Path]:
        paths: list[Path] = []
        self._add(self._found[()], (), set(), paths)
        return paths

    def find(self, offsets: bytes | None) -> tuple[Path, tuple[Any, ...]] | None:
        """Where the batch has these ``offsets``, if anywhere."""
        for path in self.id_tensors if offsets else ():
            array = self.array(path)
            for index in _slices(array.shape, len(offsets or ()) // array.itemsize):
                if array[index].tobytes() == offsets:
                    return path, index
        return None

    def slices(self, size: int, is_shifted: bool) -> _Places:
        """The first place of each run of ``size`` ids. Hundreds of modules may search the same ones."""
        if (size, is_shifted) not in self._places:
            found = self._places[size, is_shifted] = {}
            for path in self.id_tensors:
                for index in _slices(self.array(path).shape, size):
                    ids = np.atleast_1d(self.array(path)[index])
                    if not is_shifted or len(ids) > 1:
                        found.setdefault(ids.shape, {}).setdefault(_digest(ids, is_shifted), (path, index))
        return self._places[size, is_shifted]

    @cached_property
    def id_tensors(self) -> list[Path]:
        return [path for path in self.paths if self._holds_ids(path)]

    def array(self, path: Path, index: tuple[Any, ...] = ()) -> Ids:
        """A tensor on a GPU is copied only once, however many modules take their ids from it."""
        part = self._batch
        for key in path:
            if type(part) not in _BUILT_IN:
                part = self.at(path)
                break
            part = part[key]
        if not isinstance(part, Tensor) or part.dtype not in ID_TYPES:
            raise TypeError("not ids")
        if (ids := self._arrays.get(id(part))) is None:
            ids = self._arrays[id(part)] = part.numpy(force=True).astype(INT64, copy=False)
            self._tensors.append(part)
        return ids[index] if index else ids

    def _add(self, part: Any, path: Path, containers: set[int], paths: list[Path]) -> None:
        self._found[path] = part
        if isinstance(part, Tensor):
            paths.append(path)
        elif id(part) not in containers and len(path) < _MAX_DEPTH:
            with suppress(Exception):  # The model may never look at what cannot be read.
                if (children := _children(part)) is not None:
                    paths.append(path)
                    containers.add(id(part))
                    for key, child in children:
                        self._add(child, (*path, key), containers, paths)

    def _holds_ids(self, path: Path) -> bool:
        with suppress(Exception):  # NumPy has no form for a sparse or nested tensor, or one without values.
            return self.array(path) is not None
        return False


def _digest(ids: Ids, ignores_shift: bool) -> int:
    return hash((ids - ids[0] if ignores_shift else ids).tobytes())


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
