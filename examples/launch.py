"""Starts a throwaway cluster and train.py's workers on this machine, and leaves nothing running."""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

EMBANK = [sys.executable, "-m", "embank"]

# torchrun, less the traceback that it prints when it is told to stop.
_QUIET_TORCHRUN = """
from torch.distributed import elastic, run
try:
    run.main()
except elastic.multiprocessing.SignalException:
    raise SystemExit(1)
"""


@contextmanager
def cluster(servers: int, shards: int, *flags: str) -> Iterator[str]:
    """Runs `embank up` in a temporary folder, and gives its address."""
    with (
        tempfile.TemporaryDirectory(prefix="embank-") as data,
        running("up", "--servers", servers, "--shards", shards, "--data", data, *flags) as address,
    ):
        yield address


@contextmanager
def running(*arguments: object) -> Iterator[str]:
    """Runs one of the commands that listen, and gives its address."""
    # With the last flag it ends when we do, even if we are killed. In a session of its own it
    # does not hear Ctrl-C, so the workers can still flush.
    with subprocess.Popen(
        [*EMBANK, *map(str, arguments), "--log-level", "error", "--until-stdin-closes"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as process:
        assert process.stdout is not None
        ready = process.stdout.readline()
        if not ready.startswith("ready "):
            sys.exit(f"embank {arguments[0]} did not start")
        try:
            yield ready.split()[1]
        finally:
            process.terminate()


class Job:
    """train.py under torchrun. Leaving its `with` block stops it."""

    def __init__(self, workers: int, arguments: Sequence[str]) -> None:
        self._folder = tempfile.TemporaryDirectory(prefix="embank-")
        self._report = Path(self._folder.name) / "report.json"
        torchrun = [sys.executable, "-c", _QUIET_TORCHRUN, "--nproc-per-node", str(workers)]
        # --standalone would need the host's name to resolve, which on a laptop it may not.
        here = ["--rdzv-backend", "c10d", "--rdzv-endpoint", "127.0.0.1:0", "--local-addr", "127.0.0.1"]
        script = [str(Path(__file__).with_name("train.py")), *arguments, "--report", str(self._report)]
        environment = {"OMP_NUM_THREADS": "1", **os.environ}
        # Only we may signal it: a second signal would interrupt it while it stops its workers.
        command = [*torchrun, *here, "--", *script]
        self.process = subprocess.Popen(command, env=environment, start_new_session=True)

    def report(self) -> dict[str, Any]:
        """Waits for the end of training."""
        if self.process.wait() != 0:
            sys.exit("training failed")
        return dict(json.loads(self._report.read_text()))

    def __enter__(self) -> "Job":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.terminate()
        self.process.wait()
        self._folder.cleanup()


def total(report: dict[str, Any], count: str) -> float:
    """One of the caches' counts in a report, summed over the hosts."""
    return float(sum(host[count] for host in report["hosts"]))
