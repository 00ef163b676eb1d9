"""In a job, a row expires although `update` was given its gradient in time, and nobody is told.

A trainer calls `table.update` when the row is 0.6 of its `ttl` old, and `job.step` less than one `ttl` later, as after
an evaluation or a stall between the two. It stays connected throughout. The row expires in between, and the update
trains a fresh one, with no warning and `updates_overtaken` at 0. Without a job the same calls keep the row.

Cause: the gradients of an open step stay in Python (`Job._add`, python/embank/_job.py), and are dated only by
`Dates::begin` (crates/cache/src/group/dates.rs) when `step` hands them over.
Right: the update finds its row, or the trainer is told that it may not have.
"""

import time
import warnings

from _rig import CONTROL, cluster, judge, need

TTL = 20


def check() -> tuple[bool, str]:
    import numpy as np

    import embank

    one = np.ones((1, 4), np.float32)
    with cluster(shards=1) as running, warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        with embank.connect(running.address) as client:
            settings = {
                "optimizer": embank.Sgd(1.0),
                "init": embank.Zeros(),
                "retention": embank.Retention(ttl=TTL),
            }
            table = client.table("ads", 4, **settings)
            job = None if CONTROL else client.job("run", [table])

            def finish_step() -> None:
                if job:
                    job.step()
                table.flush()

            table.update([7], -100 * one)
            finish_step()
            time.sleep(TTL * 0.6)
            need(table.lookup([7])[0, 0] == 100, "the row is there when its update is made")
            table.update([7], -one)
            time.sleep(TTL * 0.9)
            finish_step()
            value, overtaken = table.read([7])[0][0, 0], table.stats().updates_overtaken
    told = sum(issubclass(it.category, embank.StalenessWarning) for it in caught)
    return bool(
        value == 101 or told
    ), f"the row is {value:.0f} for 101, with {told} warnings and {overtaken} overtaken"


judge(check)
