"""With weight decay, a deleted row's values come back in the next row of that id.

A worker has trained a row and flushed, so it holds no gradient. The operator deletes the row. Well after
`max_read_delay`, the worker updates the id with a tiny gradient, and has not looked it up again. The new row
should be like any other new row. It also holds the deleted row times `-lr * weight_decay`, from which the deleted values can be
read off exactly.

Cause: a solo cache steps its copy in an update without asking how old its news is (crates/cache/src/lane/policy),
and pushes the difference as a merged update. The shard adds that to whatever row it has, although the copy was of an
earlier life of the row (crates/shard/src/apply/push.rs).
Right: the id ends with the same values as one that never had a row and got the same update.
"""

import time

from _rig import CONTROL, cluster, judge, need


def check() -> tuple[bool, str]:
    import numpy as np

    import embank

    secret, lr, decay = np.array([[3.0, -1.0, 4.0, 1.5]], np.float32), 0.1, 0.01
    with (
        cluster() as running,
        embank.connect(running.address) as worker,
        embank.connect(running.address) as operator,
    ):
        table = worker.table("users", 4, optimizer=embank.Sgd(lr, weight_decay=decay), init=embank.Zeros())
        table.update([7], -secret)
        table.flush()
        for _ in range(9):
            table.lookup([7])
            table.update([7], -secret)
        table.flush()
        deleted = table.lookup([7])[0]

        operator.table("users").delete([7])
        time.sleep(5 * worker.cache.max_read_delay)
        need(not operator.table("users").read([7])[0].any(), "the row is gone")
        if CONTROL:
            table.lookup([7])
        table.update([7, 8], np.full((2, 4), 1e-4, np.float32))
        table.flush()
        again, fresh = operator.table("users").read([7, 8])[0]
    trace = (again - fresh) / -(lr * decay) + 0
    return abs(
        trace
    ).max() < 0.01, f"the deleted row was {deleted}; over -lr * decay, the new row's surplus is {trace}"


judge(check)
