"""With the guide's `distribute`, the ranks of one host have different dense weights for good if two hosts start together.

At step 0 torchft heals all replicas from one, and picks another one for each rank. The example's hook averages over a
host first, and over the hosts then, where a healing replica adds zeros. So rank 0 steps on one host's batch and rank 1
on the other's. Nothing brings them together again, and saves and versions take rank 0's. The gap is one step's worth.

Cause: examples/with_torchft.py. `make_manager` leaves `init_sync` on, and `distribute` reduces within the host before
`manager.allreduce` and not after. The project's test of two ranks passes `init_sync=False`.

Right: all ranks have the same dense weights after each step.
"""

import itertools
import time

from _rig import CONTROL, dense_weights, judge, loss_of, small_model, stage, wait_for

STEP = 100


def train(place, options):
    import torch
    import with_torchft

    import embank.torch

    manager = place.manager(**options)
    with embank.connect(place.address) as client:
        model = small_model(client)
        dense = torch.optim.Adam(model.parameters(), 1e-3)
        optimizer = embank.torch.Optimizer(model, dense=dense, members=manager, host_timeout=5, average=True)
        place.tell(agent=optimizer.tables[0].stats().agent.pid)
        parallel = with_torchft.distribute(model, manager)
        for batch in itertools.count():
            optimizer.zero_grad()
            loss_of(parallel, 2 * place.host + place.rank, batch).backward()
            optimizer.step()
            if manager.current_step() == STEP:
                place.tell(weights=dense_weights(model))
            time.sleep(0.01)


def check():
    with stage() as running:
        running.start_lighthouse(least=2)
        for host in 0, 1:
            running.start(train, host, {"init_sync": False} if CONTROL else {}, ranks=2)
        first, second = (
            wait_for(lambda: running.last(0, "weights", rank=rank), "both hosts train") for rank in (0, 1)
        )
        gap = max(abs(a - b) for a, b in zip(first, second, strict=True))
        return (
            gap < 1e-6,
            f"after {STEP} steps at a rate of 0.001, the weights of one host's two ranks are {gap:.2g} apart",
        )


if __name__ == "__main__":
    judge(check)
