"""Workers that serve the two counter tables from their deltas, as `docs/guide/exports.md` describes.

Each runs an `embank export --follow`, which it kills now and then, and records what its reader holds.
"""

import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import numpy as np

import embank
from embank.serving import Reader
from testing.audit import fleeting, oracle, workers
from testing.audit.operations import EMBANK

ROLES = {"server-of-deltas": workers.Role("serve"), "fleeting-server-of-deltas": fleeting.Role("serve")}

_ROWS_A_TURN = 240
_EXPORTERS_LIFE_S = 10.0


class Worker(workers.Worker):
    def __init__(self, folder: Path, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._folder = folder

    def run(self, address: str, bounds: oracle.Bounds) -> None:
        super().run(address, bounds)
        self._exporter.kill()
        self._exporter.wait()
        shutil.rmtree(self._folder)

    def serve(self) -> None:
        if (status := self._exporter.poll()) is not None:
            self._recorder.note("exit", name=f"an exporter with status {status}", excused=False)
        if status is not None or time.monotonic() > self._exporter_dies:
            self._exporter.kill()
            self._exporter.wait()
            self._start_exporter()
        if self._reader.refresh():
            turn = self._random.integers(oracle.COUNTER_ROWS) + np.arange(_ROWS_A_TURN)
            rows = np.union1d(np.arange(oracle.HOT_ROWS), turn % oracle.COUNTER_ROWS)
            # A delta has no versions.
            with self._recorder.call("serve", rows=rows, versions=0 * rows) as got:
                got["values"] = self._reader.lookup(oracle.ids(rows))
                got["age_s"] = time.time() - self._reader.as_of.timestamp()

    def _open_table(self, bounds: oracle.Bounds) -> embank.Table:
        table = workers.open_counter(self._client, bounds, getattr(self._role, "table", "counter"))
        shutil.rmtree(self._folder, ignore_errors=True)
        self._client.export(table.name, self._folder, progress=False)
        self._reader = Reader(self._folder)
        self._command = [*EMBANK, "export", self._client.address, table.name, str(self._folder), "--follow"]
        self._start_exporter()
        return table

    def _start_exporter(self) -> None:
        self._exporter = subprocess.Popen([*self._command, "--every", "0.3"], stdout=subprocess.DEVNULL)
        self._exporter_dies = time.monotonic() + self._random.uniform(0, 2 * _EXPORTERS_LIFE_S)
