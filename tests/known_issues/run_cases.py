"""Runs the program of each case in docs/reference/known-issues.md. It exits with 1 while its bug is there."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).parent


@pytest.mark.xfail(raises=AssertionError)  # Not strict, since some of the bugs are races.
@pytest.mark.parametrize("case", sorted(HERE.glob("cases/*/[a-z]*.py")), ids=lambda it: it.stem)
def test_the_behaviour_is_right(case):
    env = os.environ | {"OMP_NUM_THREADS": "1", "PYTHONPATH": str(HERE.parent)}
    child = subprocess.Popen([sys.executable, case], cwd=HERE.parents[1], env=env, start_new_session=True)
    try:
        status = child.wait(400)
    except subprocess.TimeoutExpired:
        status = None
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
    if status not in (0, 1):
        pytest.fail("the case hung" if status is None else f"the case did not run through: status {status}")
    assert status == 0
