"""If a table with leases makes a step too large for its round, a table with `slack=0` takes several optimizer steps.

Cause: a round is one log entry, of which each host gets 32 MiB / hosts. The excess follows as a plain push
(cache/src/lane/writing.rs). The job is warned. An exact one also raises `JobEnded`, but only at its next step.
The check that refuses a step beforehand (cache/src/group/share.rs) knows neither which leased rows fall due, nor the
size of compact gradients.
Right: one optimizer step on the sum, since a job of any size is exact with `slack=0` (promise 10).

`--control` has four shards, so that the same step fits.
"""

import sys
import traceback
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import embank

HOSTS, ROWS, DIM = 2, 2250, 1024  # In both tables, each host has 17.6 MiB for a share of 16.


def train(address: str, host: int) -> None:
    try:
        with embank.connect(address, timeout=45, cache=embank.CacheConfig(wire="f32")) as client:
            tables = [client.table("leased"), client.table("ads")]
            with client.job("run", tables, host=host, hosts=HOSTS) as job:
                job.step([(it, np.arange(ROWS), np.ones((ROWS, DIM), np.float32)) for it in tables])
                job.drain()
    except embank.Error as error:
        print(f"host {host}: {error!r}")


def main() -> int:
    with embank.local(shards=4 if "--control" in sys.argv else 1) as local, ThreadPoolExecutor(HOSTS) as pool:
        local.table("leased", DIM)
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
