"""`write_bound=2`, `read_bound=0` and `max_read_delay=0` each "imply `slack=0`", but such a job is not exact.

Symptom: two hosts take 20 steps under SGD, with all other settings at their defaults. With an explicit `slack=0` (the
control) the rows equal the sum of the gradients. With any of the three they are off by several percent, with no warning.

Cause: the default wire (crates/cache) goes by `slack` as it was given, and not by what the bounds make of it.

Right: such a job equals synchronous training, unless the caller has chosen a lossy wire.
"""

from concurrent.futures import ThreadPoolExecutor

from _rig import *

HOST = """
address, name, host = sys.argv[1:]
cache = embank.CacheConfig(max_read_delay=0) if name == "max_read_delay" else None
with embank.connect(address, cache=cache) as client:
    table, ids = client.table(name), np.arange(100)
    with client.job(name, [table], host=int(host), hosts=2) as job:
        for gradients in np.random.default_rng(int(host)).standard_normal((20, 100, 64), np.float32):
            table.lookup(ids)
            job.step([(table, ids, gradients)])
        job.drain()
"""


def check(folder):
    wanted = -sum(
        np.random.default_rng(it).standard_normal((20, 100, 64), np.float32).sum(0) for it in range(2)
    )
    errors = {}
    with (
        Cluster(folder, 1, 2) as cluster,
        embank.connect(cluster.address) as client,
        ThreadPoolExecutor(2) as pool,
    ):
        for name, bounds in {
            "write_bound": {"write_bound": 2},
            "read_bound": {"read_bound": 0},
            "max_read_delay": {},
        }.items():
            table = counters(
                client, name, 64, staleness=embank.Staleness(**bounds, **{"slack": 0} if CONTROL else {})
            )
            list(pool.map(lambda host: python(HOST, cluster.address, name, host), range(2)))
            errors[name] = float(
                np.linalg.norm(table.read(np.arange(100))[0] - wanted) / np.linalg.norm(wanted)
            )
    return max(errors.values()) < 1e-5, "the rows' relative errors: " + ", ".join(
        f"{k} {v:.1e}" for k, v in errors.items()
    )


run(check)
