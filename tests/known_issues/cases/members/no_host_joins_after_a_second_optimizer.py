"""Under torchft, once a script has made its second optimizer, a new host cannot join, or ends the others' job.

The script trains in two stages, and makes a new optimizer when the manager's step reaches 30. That works for the hosts
that are there. A host that comes later is healed past that step, and so makes its second optimizer then. That one tries
to reset the rows' state, and drains in a round in which the others take a step. Whichever part comes later is refused.

Cause: python/embank/torch/_rows_state.py, `RowsState._take_over_together`, takes a job with `members` for one that the
user has declared. `change_in_declared_job` in _together.py needs all replicas to meet, and is not refused as a full save
is.

Right: both hosts train on. Or the second optimizer is refused with a clear error on the first hosts.
"""

import itertools
import time

from _rig import (
    CONTROL,
    REFUSALS,
    happens,
    judge,
    loss_of,
    need,
    small_model,
    stage,
    steps_together,
    wait_for,
)


def train(place, has_stages):
    import torch
    import with_torchft

    import embank.torch

    def make_optimizer(rate):
        dense = torch.optim.Adam(model.parameters(), rate)
        return embank.torch.Optimizer(model, dense=dense, members=manager, host_timeout=5, average=True)

    def load(state):
        model.load_state_dict(state[0])
        optimizer.load_state_dict(state[1])

    manager = place.manager()
    manager.register_state_dict_fn("all", load, lambda: [model.state_dict(), optimizer.state_dict()])
    with embank.connect(place.address) as client:
        model = small_model(client)
        optimizer, parallel = make_optimizer(0.01), with_torchft.distribute(model, manager)
        for batch in itertools.count():
            if has_stages and manager.current_step() >= 30:
                optimizer, has_stages = make_optimizer(0.001), False
            optimizer.zero_grad()
            loss_of(parallel, place.host, batch).backward()
            time.sleep(0 if place.host else 0.02)  # The new host is a little quicker.
            optimizer.step()
            place.tell(step=manager.current_step(), hosts=manager.num_participants())


def check():
    with stage() as running:
        running.start_lighthouse()
        running.start(train, 0, not CONTROL)
        wait_for(
            lambda: running.last(0, "step", 0) > 60 or running.errors(),
            "the first host is in the second stage",
        )
        if error := running.errors().get(0):
            need(error.startswith((*REFUSALS, "RowsMismatch")), error)
            return True, f"refused: {error}"
        running.start(train, 1, not CONTROL)
        happens(lambda: len(steps_together(running, 1, 2)) > 30 or running.errors(), 40)
        happens(lambda: len(running.errors()) == 2, 8)
        together = len(steps_together(running, 1, 2))
        return (
            together > 30 and not running.errors(),
            f"{together} steps together. Errors: {running.errors()}",
        )


if __name__ == "__main__":
    judge(check)
