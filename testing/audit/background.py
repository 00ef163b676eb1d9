"""Many small workers in one process, since servers batch differently when they have many.

They push to a table of their own and record nothing. They are there so that the recording workers'
calls take the paths that they would take in a large job.
"""

import time
from contextlib import suppress

import numpy as np

import embank

_ROUND_S = 0.1


def run(address: str, size: int) -> None:
    """Runs until it is killed, or the history changes."""
    clients = [embank.connect(address, timeout=60.0, cache=embank.CacheConfig(bytes=0)) for _ in range(size)]
    optimizer = embank.Sgd(lr=1.0)
    tables = [client.table("background", dim=4, optimizer=optimizer) for client in clients]
    print("ready", flush=True)
    draw = np.random.default_rng(0)
    with suppress(embank.HistoryChanged):
        while True:
            for table in tables:
                ids = draw.integers(1 << 14, size=32)
                with suppress(embank.Unavailable, embank.UpdatesLost):
                    table.update(ids, np.ones((len(ids), 4), np.float32))
                    table.prefetch(ids)
                time.sleep(_ROUND_S / size)
