"""A pytest plugin that gives the mark `timed` to each test whose verdict may depend on real time.

`make test` runs those tests a few at a time, so that each has cores to spare. A test is timed if it reads a
clock, sleeps or passes a short timeout, by itself or through a function or fixture of its own file. Put
`pytest.mark.timed` on any other test that needs a quiet machine. The mark changes only when a test runs.
"""

import ast
import functools
from collections.abc import Iterator
from pathlib import Path

import pytest

SHORT_TIMEOUT_S = 5
_CLOCKS = {"sleep", "monotonic", "perf_counter", "process_time", "time", "Timer", "within", "ends_within"}


@pytest.hookimpl(tryfirst=True)  # Before `-m` selects by marks.
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    for item in items:
        if isinstance(item, pytest.Function) and item.originalname in _timed_names_in(item.path):
            item.add_marker("timed")


@functools.cache
def _timed_names_in(file: Path) -> set[str]:
    return timed_names(file.read_text())


def timed_names(source: str) -> set[str]:
    """The names of a module's functions and classes that depend on time, or use one that does."""
    definitions = [it for it in ast.parse(source).body if isinstance(it, ast.FunctionDef | ast.ClassDef)]
    timed = {it.name for it in definitions if any(map(_depends_on_time, ast.walk(it)))}
    used = {it.name: set(_names_used_by(it)) for it in definitions}
    while users := {name for name, names in used.items() if names & timed} - timed:
        timed |= users
    return timed


def _depends_on_time(node: ast.AST) -> bool:
    match node:
        case ast.Call(func=ast.Name(id=name) | ast.Attribute(attr=name)):
            return name in _CLOCKS
        case ast.keyword(arg=str(name), value=ast.Constant(value=int(seconds) | float(seconds))):
            return "timeout" in name and seconds <= SHORT_TIMEOUT_S
    return False


def _names_used_by(definition: ast.AST) -> Iterator[str]:
    """Parameters count too, since they name a test's fixtures."""
    for node in ast.walk(definition):
        match node:
            case ast.Name(id=name) | ast.arg(arg=name):
                yield name
