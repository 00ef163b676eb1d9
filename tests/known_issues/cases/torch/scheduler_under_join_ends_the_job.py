"""The guide's loop with its `schedule.step()`, inside the guide's `Join`, dies at the start of the second epoch.

A rank that has run out misses some steps of its scheduler, so afterwards the ranks' rates differ a little.
Plain PyTorch trains on. With two hosts, `step()` returns on both and the dense weights move, but each shard
refuses whichever host comes second. If that is always the same host, it is not told: it goes on into DDP's
all-reduce and hangs there, while the other waits out its timeout and gets "step 7 still waits for host 1. Every
trainer must call step() equally often", which they did. The rates are named only when the process exits.

Cause: `EmptySteps` in python/embank/torch/_join.py evens out the ranks' steps but not their rates. And a shard
that refuses a host's part for its rate leaves the round waiting for it, while that host's lookups do not raise.
Right: the job trains to its end, or else the first error that any rank gets names the rates and none hangs.
"""

import time

from _rig import (
    CONTROL,
    Clicks,
    Failed,
    batch,
    cluster,
    convert,
    loss_of,
    main,
    nn,
    on_ranks,
    optimizer_of,
    torch,
)
from torch.distributed.algorithms.join import Join


def script(client, rank):
    model = convert(Clicks(), client)
    parallel = nn.parallel.DistributedDataParallel(model)
    optimizer = optimizer_of(parallel, client)
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, T_max=100)
    for epoch in range(3):
        with Join([parallel, optimizer] if client else [parallel]):
            for step in range(4 if CONTROL else 4 + rank):
                optimizer.zero_grad()
                loss_of(parallel, batch(10 * epoch + step, rank)).backward()
                time.sleep(0.3 * rank)  # One host is the slower.
                optimizer.step()
                schedule.step()
        if client:
            optimizer.drain()


def check():
    with cluster() as running:
        assert on_ranks(script, None, ranks=2) == [None, None]
        found = on_ranks(script, running.address, ranks=2, hosts=2, timeout=10, limit=40)
    failed = [it for it in found if isinstance(it, Failed)]
    return any(
        "rate" not in it.text for it in failed
    ), f"the ranks ended with {found}" if failed else "trained"


main(check)
