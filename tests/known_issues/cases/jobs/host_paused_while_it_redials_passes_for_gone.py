"""A host that is paused while it redials a stalled server is reported as missing.

Cause: a host hangs up on a server that has been silent for 4 s, and only then dials again. The server sees the
old connection end, and hears nothing on the new one.
Right: the other host's call times out, as it does for any paused host. With `--control` the host is paused
before it hangs up.
"""

import sys
import tempfile
import time
from pathlib import Path

import embank

from harness import Cluster

sys.path.append(str(Path(__file__).parents[3] / "jobs"))
from trainers import EXACT_WIRE, Trainer, declare_job, step


def is_taken_for_gone(cluster: Cluster) -> bool:
    with (
        Trainer(cluster.address, "a", host=1, hosts=2) as other,
        embank.connect(cluster.address, timeout=12, cache=embank.CacheConfig(**EXACT_WIRE)) as client,
    ):
        table = declare_job(client, "a", host=0, hosts=2)
        other.begin("[step(table) for _ in range(3)] and job.drain()")
        for _ in range(3):
            step(table)
        table.job.drain()
        other.result()
        stalled = cluster.servers + cluster.coordinators
        for node in stalled:
            node.pause()
        other.begin("table.lookup([1])")
        time.sleep(1 if "--control" in sys.argv else 8)
        other.pause()
        time.sleep(7 if "--control" in sys.argv else 0)
        for node in stalled:
            node.resume()
        try:
            while True:
                step(table)
        except embank.Unavailable as error:
            print(repr(error))
            other.kill()
            return isinstance(error, embank.HostMissing)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch), 2, 2) as cluster:
        is_wrong = is_taken_for_gone(cluster)
    sys.exit(is_wrong)
