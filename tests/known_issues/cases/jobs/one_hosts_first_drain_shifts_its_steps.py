"""If only one host of an exact job drains before a term's first step, its steps then pair with the peer's next ones: other rows.

Promise: a program of 0.3 still works (there this drain did nothing). The docs do say "Every trainer calls it".
Cause: that drain's empty step is an ordinary one, so the peer's first real step completes it. Only the last drain raises.
Right: the row is 1.40625, or the first drain raises. With `--control` both hosts drain.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import embank


def train(host):
    with embank.connect(local.address, timeout=10) as client:
        table = client.table("t")
        job = client.job("run", [table], host=host, hosts=2, term=1)
        try:
            if host == 0 or "--control" in sys.argv:
                job.drain()  # As before a first checkpoint.
            for _ in range(4):
                job.step([(table, [1], [[float(table.lookup([1])[0, 0]) - 1 - host]])])
            job.drain()
        except embank.Error as error:
            return print("host", host, repr(error)[:70])
        return True


with embank.local() as local, ThreadPoolExecutor(2) as pool:
    exact = local.table(
        "t", 1, optimizer=embank.Sgd(0.25), init=embank.Zeros(), staleness=embank.Staleness(slack=0)
    )
    print(
        "ended well:", ended_well := list(pool.map(train, range(2))), "row:", row := exact.read([1])[0][0, 0]
    )
sys.exit(int(any(ended_well) and row != 1.40625))
