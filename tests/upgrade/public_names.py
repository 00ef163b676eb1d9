"""Writes the package's public names and parameters, and the command's flags, to the file that it is given."""

import importlib
import inspect
import re
import subprocess
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path


def flags(*command: str) -> Iterator[str]:
    text = subprocess.check_output([sys.executable, "-m", "embank", *command, "--help"], text=True)
    for flag, variable in re.findall(r"^ +(?:-\w, )?(--[\w-]+)|env:\s+(\w+)", text, re.MULTILINE):
        yield " ".join([*command, flag or variable])
    if listed := re.search(r"^Commands:\n(.*?)\n\n", text, re.DOTALL | re.MULTILINE):
        for word in set(re.findall(r"^  (\S+)", listed[1], re.MULTILINE)) - {"help"}:
            yield from flags(*command, word)


def names(prefix: str, value: object) -> Iterator[str]:
    yield prefix
    with suppress(TypeError, ValueError):
        yield from [f"{prefix}({it}" for it in inspect.signature(value).parameters]
    for owner in value.__mro__ if inspect.isclass(value) else ():
        for name in {*vars(owner), *inspect.get_annotations(owner)}:
            if owner.__module__.startswith("embank") and not name.startswith("_"):
                yield from names(f"{prefix}.{name}", getattr(value, name, None))


if __name__ == "__main__":
    found = list(flags())
    for package in "embank", "embank.serving", "embank.torch", "embank.torchrec":
        module = importlib.import_module(package)
        found += [it for name in module.__all__ for it in names(f"{package}.{name}", getattr(module, name))]
    Path(sys.argv[1]).write_text("\n".join(found))
