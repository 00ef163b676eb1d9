"""A step that is too large for its round takes several optimizer steps, even with `slack=0`.

Cause: a round is one log entry, of which each host gets 32 MiB / hosts. The excess follows as a plain push
(cache/src/lane/writing.rs). The job is warned. An exact one also raises `JobEnded`, but only at its next step.
Right: one optimizer step on the sum, since a job of any size is exact with `slack=0` (promise 10).

`--control` has four shards, so that the same step fits.
"""

import sys
import traceback
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import embank

HOSTS, ROWS, DIM = 2, 4500, 1024  # Each host has 17.6 MiB for a share of 16.


def train(address: str, host: int) -> None:
    try:
        with embank.connect(address, timeout=45) as client:
            table = client.table("ads")
            with client.job("run", [table], host=host, hosts=HOSTS) as job:
                job.step([(table, np.arange(ROWS), np.ones((ROWS, DIM), np.float32))])
                job.drain()
    except embank.Error as error:
        print(f"host {host}: {error!r}")


def main() -> int:
    with embank.local(shards=4 if "--control" in sys.argv else 1) as local, ThreadPoolExecutor(HOSTS) as pool:
        table = local.table("ads", DIM, staleness=embank.Staleness(slack=0))
        list(pool.map(train, [local.address] * HOSTS, range(HOSTS)))
        versions = table.read(np.arange(ROWS))[1]
    print(f"after one step of the job, rows have taken {np.unique(versions)} optimizer steps")
    return int((versions != 1).any())


if __name__ == "__main__":
    try:
        status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
