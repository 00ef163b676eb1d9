"""After each drain, and so at every default save, all hosts fetch all their hot rows again in one step.

Cause: a drain takes empty steps until every lease has ended (`Job::deliver_all`, client/src/job.rs), and renews none. So all
copies on all hosts are due in the next step. A resume has the same burst, from empty caches. Nothing is lost or wrong.
Right: copies outlive a drain or are renewed at a spread pace, so that no step pulls several times the median.

All settings are the defaults. The rows first earn their leases in 3,000 steps. `--control` leaves the drain out.
"""

import multiprocessing
import sys
import tempfile
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, "tests")
HOSTS, HOT, WARM, MORE = 4, 2000, 3000, 70


def train(address, host):
    import numpy as np

    import embank

    ids, rng, pulled = np.arange(HOT), np.random.default_rng(host), []
    with embank.connect(address) as client:
        table = client.table("ads", 4)
        with client.job("run", [table], host=host, hosts=HOSTS) as job:
            for step in range(WARM + MORE):
                if step == WARM and "--control" not in sys.argv:
                    job.drain()
                before = table.stats().rows_pulled
                rows = table.lookup(ids)
                job.step([(table, ids, rng.standard_normal(rows.shape, np.float32))])
                pulled.append(table.stats().rows_pulled - before)
            job.drain()
    return pulled


def main():
    import numpy as np
    from harness.cluster import Cluster

    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), 3, 2) as cluster:
        with multiprocessing.get_context("spawn").Pool(HOSTS) as pool:
            pulled = np.sum(
                pool.starmap_async(train, [(cluster.address, it) for it in range(HOSTS)], 1).get(115), 0
            )
    usual, most = np.median(pulled[WARM - MORE : WARM]), pulled[WARM:].max()
    assert 0 < usual < HOSTS * HOT / 4, f"the rows have earned no leases: {usual} pulls a step"
    print(
        f"{usual:.0f} rows pulled in the median step, then {most} in one ({most / usual:.1f} times), of {HOSTS * HOT} cached"
    )
    return int(most > 3 * usual)


if __name__ == "__main__":
    try:
        status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
