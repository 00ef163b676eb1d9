"""A straggler of one job stops expiry and eviction in a table that this job has never opened.

One host of a synchronous job on the table `other` waits for its peer, which is late. Meanwhile the table `ads`, which has
`adaptive=False` and a `ttl`, is given a `max_rows`. From then on `ads` loses no row, by either rule, for as long as the
unrelated round stays open. The status names nobody.

Cause: `Sweeper::await_open_rounds` (crates/replica/src/retention/sweeper.rs) goes by `Rounds::oldest`, of any job and
with no limit, and `needs_sweep` puts off expiry together with eviction.
Right: the rows of `ads` go on time.
"""

import time

from _rig import CONTROL, cluster, judge, on_hosts

TTL = 4


def check() -> tuple[bool, str]:
    import numpy as np

    import embank

    ids, gradients = np.arange(5000), np.ones((5000, 4), np.float32)
    with cluster() as running, embank.connect(running.address) as client:
        hosts = [embank.connect(running.address) for _ in range(2)]
        others = [it.table("other", 4) for it in hosts]
        jobs = [it.job("run", [others[host]], host=host, hosts=2) for host, it in enumerate(hosts)]

        def step(host: int) -> None:
            jobs[host].step([(others[host], ids, gradients)])

        step(0)
        if CONTROL:
            step(1)
        time.sleep(1)

        ads = client.table(
            "ads", 4, staleness=embank.Staleness(adaptive=False), retention=embank.Retention(ttl=TTL)
        )
        ads.update(ids, gradients)
        ads.flush()
        client.table("ads", retention=embank.Retention(ttl=TTL, max_rows=1000))
        deadline = time.monotonic() + 8 * TTL
        while (rows := client.table_stats("ads")[0]) and time.monotonic() < deadline:
            time.sleep(0.5)
        is_named = "expir" in running.run("status").lower()
        if not CONTROL:
            step(1)
        on_hosts(2, lambda host: hosts[host].close())
    return (
        not rows,
        f"{rows} rows are left after up to 8 times the ttl, with max_rows=1000; the status tells of it: {is_named}",
    )


judge(check)
