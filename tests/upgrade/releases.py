"""Runs programs with this checkout's package, or with that of the built checkout which `EARLIER` names."""

import os
import re
import subprocess
import sys
from pathlib import Path

NOW, EARLIER = Path(__file__).parents[2], Path(os.environ["EARLIER"]).resolve()
TORCHRUN = "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1", "--nproc-per-node=2"


def using(release: Path) -> dict[str, str]:
    folders = release / "python", NOW / "benchmarks/python", NOW / "tests"
    return {"PYTHONPATH": os.pathsep.join(map(str, folders)), "no_proxy": "127.0.0.1"}


def python(release: Path, *arguments: object, cwd: Path, check: bool = True) -> str:
    """Returns all that it has printed."""
    command, env = [sys.executable, *map(str, arguments)], os.environ | using(release)
    done = subprocess.run(
        command, cwd=cwd, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=500
    )
    assert (done.returncode == 0) == check, done.stdout
    return done.stdout


def program_of(page: Path) -> str:
    return "\n".join(re.findall(r"^```python\n(.*?)^```", page.read_text(), re.DOTALL | re.MULTILINE))
