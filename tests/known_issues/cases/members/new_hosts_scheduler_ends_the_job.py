"""With a scheduler, a host that joins under torchft ends the job of hosts that were training, with `UpdatesLost`.

The loop is the guide's, plus a warm-up on the optimizer. Healing brings the new host the others' rate, but its
scheduler begins at 0 and sets another in its first step. A shard then refuses whichever part comes later, which may be
any host's. The loop of that host gets an exception, and its job cannot regroup.

Cause: crates/replica/src/rounds/mod.rs, `Rounds::stage`, refuses the later part if rates disagree, which ends its
host's job. python/embank/torch/_members.py neither makes the hosts agree on the rows' rate, nor turns the refusal into a
failed step. The guide's section on torchft does not mention schedulers.

Right: the hosts that were training go on. The new one joins, or gets a clear error.
"""

import itertools
import time

from _rig import CONTROL, happens, judge, loss_of, small_model, stage, steps_together, wait_for


def train(place, has_scheduler):
    import torch
    import with_torchft

    import embank.torch

    manager = place.manager()
    with embank.connect(place.address) as client:
        model = small_model(client)
        dense = torch.optim.SGD(model.parameters(), 0.02)
        optimizer = embank.torch.Optimizer(model, dense=dense, members=manager, host_timeout=5, average=True)
        scheduler = torch.optim.lr_scheduler.LambdaLR(
            optimizer, lambda it: min(1, (it + 1) / 1e4) if has_scheduler else 1
        )
        parallel = with_torchft.distribute(model, manager)
        for batch in itertools.count():
            optimizer.zero_grad()
            loss_of(parallel, place.host, batch).backward()
            time.sleep(0.02 if place.host < 2 else 0)  # The new host is a little quicker.
            optimizer.step()
            scheduler.step()
            place.tell(step=manager.current_step(), hosts=manager.num_participants())
            time.sleep(0.01)


def check():
    with stage() as running:
        running.start_lighthouse(least=2)
        for host in range(2):
            running.start(train, host, not CONTROL)
        wait_for(lambda: len(steps_together(running, 0, 2)) >= 50, "two hosts train")
        for new in range(2, 6):  # A launcher replaces a new host that fails.
            running.start(train, new, not CONTROL)
            wait_for(
                lambda: len(steps_together(running, new, 3)) > 30 or {0, 1, new} & running.errors().keys(),
                "it joins",
            )
            happens(lambda: {0, 1} <= running.errors().keys(), 8)
            if old := {host: error for host, error in running.errors().items() if host < 2}:
                return False, f"new host {new} has ended {len(old)} of the 2 hosts that were training: {old}"
            if new not in running.errors():
                break
        return True, f"the first two hosts train on. Errors: {running.errors()}"


if __name__ == "__main__":
    judge(check)
