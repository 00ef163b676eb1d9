"""Under torchft, a host of two ranks hangs at a change of members if one rank's batch uses no table in that step.

The model skips its table for a batch that has no ids, which DDP allows with the example's
`find_unused_parameters=True`. Such steps work while the members stay the same. When a host joins or is lost, the rank
that looks rows up waits in a gather, and the other in DDP's all-reduce, until the process group's timeout (30 minutes).

Cause: python/embank/torch/_members.py, `Members._join_term`, makes a collective call on the replica group's process
group, from the first lookup on one rank and from `should_commit` on the other.

Right: the host trains on.
"""

import itertools
import signal
import time

from _rig import CONTROL, happens, judge, loss_of, small_model, stage, steps_together, wait_for


def train(place, skips):
    import torch
    import with_torchft

    import embank.torch

    class Model(torch.nn.Sequential):
        has_ids = True

        def forward(self, ids):
            return self[1](self[0](ids) if self.has_ids else torch.zeros(len(ids), 4))

    manager = place.manager()
    with embank.connect(place.address, timeout=20) as client:
        model = Model(*small_model(client))
        dense = torch.optim.SGD(model.parameters(), 0.02)
        optimizer = embank.torch.Optimizer(model, dense=dense, members=manager, host_timeout=5, average=True)
        place.tell(agent=optimizer.tables[0].stats().agent.pid)
        parallel = with_torchft.distribute(model, manager)
        for batch in itertools.count():
            model.has_ids = not (skips and place.rank == 1 and place.is_set("no ids"))
            optimizer.zero_grad()
            loss_of(parallel, place.host, batch).backward()
            optimizer.step()
            place.tell(step=manager.current_step(), hosts=manager.num_participants())
            time.sleep(0.01)


def check():
    with stage() as running:
        running.start_lighthouse()
        for host in 0, 1:
            running.start(train, host, not CONTROL, ranks=2)
        wait_for(lambda: len(steps_together(running, 0, 2)) > 20, "both hosts train")
        running.set("no ids")
        step = running.last(0, "step")
        wait_for(
            lambda: running.last(0, "step") > step + 30, "such steps work while the members stay the same"
        )
        running.signal(1, signal.SIGKILL)
        step = running.last(0, "step")
        goes_on = happens(lambda: running.last(0, "step") > step + 30, 45)
        taken = running.last(0, "step") - step
        return (
            goes_on,
            f"the survivor took {taken} steps in the 45 s after the loss. Errors: {running.errors()}",
        )


if __name__ == "__main__":
    judge(check)
