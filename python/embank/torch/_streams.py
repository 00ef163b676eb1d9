"""Streams: sources of batches that a new loop does not rewind, so that a lost read-ahead is missed."""

from __future__ import annotations

import dis
import inspect
import io
import multiprocessing.queues
import queue
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from types import CodeType, FunctionType, MemberDescriptorType
from typing import Any

from torch.utils.data import DataLoader, IterableDataset

_MAX_DEPTH = 8
_OF_DATA_LOADER = "dataset", "sampler", "batch_sampler", "_iterator"
_QUEUES = queue.Queue, queue.SimpleQueue, multiprocessing.queues.Queue, multiprocessing.queues.SimpleQueue


def is_stream(kind: type, is_own_iterator: bool) -> bool:
    """Whether ``__iter__`` does nothing but return an iterator that exists, as ``return self`` does."""
    if (code := getattr(getattr(kind, "__iter__", None), "__code__", None)) is None:
        return is_own_iterator
    return all(it.opname.startswith(("RESUME", "LOAD_", "RETURN_VALUE")) for it in dis.get_instructions(code))


def hides_stream(loader: object, kind: type, batches: object) -> bool:
    """Whether the pass ``batches`` may draw on a stream that outlives it, as ``yield from self.file`` does.

    It follows the attributes that ``kind.__iter__`` names, through methods and other iterables, and runs none
    of their code. A false yes costs only time.
    """
    calls: list[tuple[Any, type, str]] = [] if loader is batches else [(loader, kind, "__iter__")]
    seen = {(id(loader), "__iter__")}
    for _ in range(_MAX_DEPTH):
        uses, calls = [it for call in calls for it in _uses(*call)], []
        for value, name in uses:
            if value is batches or (id(value), name) in seen:
                continue
            seen.add((id(value), name))
            if _is_drawn_on(value, name):
                return True
            if not issubclass(type(value), Iterator):
                calls.append((value, type(value), name))
    return False


def _is_drawn_on(value: Any, name: str) -> bool:
    if issubclass(kind := type(value), _QUEUES):
        return name in ("get", "get_nowait", "__iter__")
    if issubclass(kind, io.IOBase):
        with suppress(ValueError):  # It is closed or detached.
            return name not in ("write", "flush") and value.readable()
        return False
    return issubclass(kind, Iterator) and is_stream(kind, True)


def _uses(owner: Any, kind: type, method: str) -> Iterator[tuple[Any, str]]:
    """The objects that a method names, each with what it asks of them. It may iterate any that it loads."""
    is_data_loader = issubclass(kind, DataLoader)
    if is_data_loader and method == "__iter__" and _attribute(owner, "num_workers") == 0:
        # Workers have their own copies, and read ahead themselves.
        is_iterable = issubclass(type(_attribute(owner, "dataset")), IterableDataset)
        for name in ["dataset"] if is_iterable else ["sampler", "batch_sampler"]:
            yield _attribute(owner, name), "__iter__"
    for function in _definitions(kind, method):
        code, variables = function.__code__, dict.fromkeys(function.__code__.co_varnames[:1], owner)
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            with suppress(ValueError):  # It is empty.
                variables[name] = cell.cell_contents
        for is_global, (root, *names) in _paths(code):
            value = (function.__globals__ if is_global else variables).get(root)
            if value is owner and (not names or (is_data_loader and names[0] in _OF_DATA_LOADER)):
                continue
            for name in (*names, "__iter__"):
                if value is not None:
                    yield value, name
                    value = _attribute(value, name)


def _definitions(kind: type, method: str) -> Iterator[FunctionType]:
    """That of a method or a property, and those that it reaches by ``super()``."""
    for found in (vars(it)[method] for it in kind.__mro__ if method in vars(it) and it is not DataLoader):
        if type(found := found.fget if type(found) is property else found) is not FunctionType:
            return
        if type(inner := inspect.unwrap(found)) is FunctionType:
            found = inner
        yield found
        if "super" not in found.__code__.co_names:
            return


@lru_cache(1024)
def _paths(code: CodeType) -> list[tuple[bool, list[str]]]:
    """Each expression like ``self.reader.file``, and whether it begins with a global."""
    paths = [path for it in code.co_consts if type(it) is CodeType for path in _paths(it)]
    path: list[str] = []
    for it in dis.get_instructions(code):
        if it.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            path.append(it.argval)
        elif "LOAD_FAST" in it.opname or it.opname in ("LOAD_DEREF", "LOAD_GLOBAL"):
            path = [it.argval[-1] if type(it.argval) is tuple else it.argval]
            paths.append((it.opname == "LOAD_GLOBAL", path))
        elif it.opname != "EXTENDED_ARG":
            path = []
    return paths


def _attribute(owner: object, name: str) -> Any:
    found = inspect.getattr_static(owner, name, None)
    if type(found) is MemberDescriptorType:  # One of `__slots__`.
        with suppress(AttributeError, TypeError):
            return found.__get__(owner)
    return found
