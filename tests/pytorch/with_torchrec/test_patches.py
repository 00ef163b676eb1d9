"""embank replaces other libraries' functions only through `_patches.py`."""

import subprocess
import sys
from pathlib import Path
from types import FunctionType

import embank.torch
import embank.torchrec
from embank.torch import _patches


def test_a_hook_is_added_once_and_reaches_subclasses_that_come_later(monkeypatch):
    class Base:
        @staticmethod
        def count(start):
            return start

    def add_one(count, start):
        return count(start) + 1

    monkeypatch.setitem(globals(), "Base", Base)
    patch = _patches.Patch(f"{__name__}:Base", "newer_name", "count", in_subclasses=True)
    patch.add(add_one)
    inheriting, overriding = type("A", (Base,), {}), type("B", (Base,), {"count": lambda start: -start})
    patch.add(add_one)
    assert (Base().count(start=5), inheriting.count(5), overriding.count(5)) == (6, 6, -4)


def files_with_functions_in_libraries():
    modules = [it for name, it in sys.modules.copy().items() if name.split(".")[0] in ("torch", "torchrec")]
    values = [value for it in modules for value in vars(it).values()]
    values += [value for it in values if issubclass(type(it), type) for value in vars(it).values()]
    values = [it.__func__ if type(it) in (staticmethod, classmethod) else it for it in values]
    files = {Path(it.__code__.co_filename) for it in values if type(it) is FunctionType}
    return {it.name for it in files if Path(embank.__file__).parent in it.parents}


def test_importing_embank_patches_pytorch_and_torchrec_through_one_file():
    """In a new process, so that no other test's imports count."""
    printed = subprocess.check_output([sys.executable, __file__], text=True)
    assert printed.splitlines()[-1] == "_patches.py"


if __name__ == "__main__":
    print(*files_with_functions_in_libraries())
