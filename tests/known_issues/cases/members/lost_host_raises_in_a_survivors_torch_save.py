"""Under torchft, a lost host takes a survivor with it if that one reads a weight between two steps.

Host 0 writes `torch.save(model.state_dict())` after a step, for a converted model with a small table. The other host has
died after that step's all-reduce, before its part reached the shards. The read waits for the round, and `HostMissing`
reaches the training loop. Evaluating the model at the same point works.

Cause: python/embank/torch/_members.py catches `HostMissing` only around lookups, steps and flushes. `Bank.read` in
_bank.py, which every copy or use of a weight goes through, calls `Table.read` directly.

Right: the survivor trains on.
"""

import itertools
import os
import signal

from _rig import CONTROL, happens, judge, loss_of, stage, steps_together, wait_for


def train(place, saves):
    import torch
    import with_torchft

    import embank.torch

    manager = place.manager()
    with embank.connect(place.address) as client:
        torch.manual_seed(0)
        model = torch.nn.Sequential(torch.nn.Embedding(200, 4), torch.nn.Linear(4, 1))
        embank.torch.convert(model, client, if_exists="keep")
        dense = torch.optim.SGD(model.parameters(), 0.02)
        optimizer = embank.torch.Optimizer(model, dense=dense, members=manager, host_timeout=5, average=True)
        parallel = with_torchft.distribute(model, manager)
        for batch in itertools.count():
            optimizer.zero_grad()
            loss_of(parallel, place.host, batch).backward()
            if place.host == 1 and place.is_set("die"):
                happens(lambda: False, 1)
                os.kill(os.getpid(), signal.SIGKILL)
            optimizer.step()
            place.tell(step=manager.current_step(), hosts=manager.num_participants())
            if place.host == 0 and saves:
                torch.save(model.state_dict(), place.folder / "model.pt")
            elif place.host == 0:
                with torch.no_grad():
                    loss_of(model, 0, 0)


def check():
    with stage() as running:
        running.start_lighthouse()
        running.start(train, 0, not CONTROL)
        wait_for(lambda: running.told(0, "step"), "the first host trains")
        running.start(train, 1, not CONTROL)
        wait_for(lambda: len(steps_together(running, 0, 2)) > 20, "both hosts train")
        running.set("die")
        wait_for(lambda: not running.hosts[1][0].is_alive(), "the second host dies")
        step = running.last(0, "step")
        happens(lambda: running.last(0, "step") > step + 30 or running.errors(), 40)
        taken = running.last(0, "step") - step
        return taken > 30, f"the survivor took {taken} more steps. Errors: {running.errors()}"


if __name__ == "__main__":
    judge(check)
