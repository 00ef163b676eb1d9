"""With a small `write_bound`, `max_rows` evicts popular rows and keeps those that were seen once.

A hundred rows have occurred 2,000 times each. Two seconds later a thousand ids occur once, and two seconds after that
the table passes its limit. By the documented order, idle time over occurrences, a popular row is a thousand times
more useful than any of those. Under `write_bound=1` all the popular rows go. The default bound of 64 caps their
advantage likewise, at 64.

Cause: `uselessness` (crates/shard/src/retention/sweep.rs) divides by `min(occurrences, write_bound)`.
Right: the popular rows stay.
"""

import time

from _rig import CONTROL, cluster, judge, need


def check() -> tuple[bool, str]:
    import numpy as np

    import embank

    popular, once, newest = np.arange(100), np.arange(1000, 2000), np.arange(2000, 2200)
    with cluster(shards=1) as running, embank.connect(running.address) as client:
        bounds = embank.Staleness() if CONTROL else embank.Staleness(write_bound=1)
        table = client.table("ads", 4, staleness=bounds, retention=embank.Retention(max_rows=1200))

        def train(ids: np.ndarray) -> None:
            table.update(ids, np.ones((len(ids), 4), np.float32))
            table.flush()

        for _ in range(200):
            train(np.repeat(popular, 10))
        for ids in once, newest:
            time.sleep(2)
            train(ids)
        deadline = time.monotonic() + 30
        while client.table_stats("ads")[0] > 1200:
            need(time.monotonic() < deadline, "rows are evicted")
            time.sleep(0.2)
        kept = [int((table.read(it)[1] % 2**36 > 0).sum()) for it in (popular, once)]
    return kept[0] == len(
        popular
    ), f"{kept[0]} of 100 popular rows are left, and {kept[1]} of 1000 that were seen once"


judge(check)
