"""A script that registers any state of its own with torchft, such as its scheduler's, loses the healing of its model.

The manager is made with `None, None`, as in the guide, since "embank's optimizer registers the model and itself". The
script adds `manager.register_state_dict_fn("scheduler", ...)`, which in torchft adds to what is registered. A new host
then gets the schedule and the step's number, but keeps its first dense weights for good, with no error or warning. Its
gradients go into the shared rows and the others' dense weights.

Cause: python/embank/torch/_members.py, `Members._on_start_quorum`, registers the default only if the manager has no
function at all, whatever those functions hold.

Right: the model and the optimizer are healed unless another function covers them. Or an error before any host trains.
"""

import itertools
import time

from _rig import CONTROL, compare_with_newcomer, dense_weights, judge, loss_of, small_model


def train(place, registers):
    import torch
    import with_torchft

    import embank.torch

    manager = place.manager()
    with embank.connect(place.address) as client:
        model = small_model(client)
        dense = torch.optim.SGD(model.parameters(), 0.02)
        optimizer = embank.torch.Optimizer(model, dense=dense, members=manager, host_timeout=5, average=True)
        scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1_000_000)
        if registers:
            manager.register_state_dict_fn("scheduler", scheduler.load_state_dict, scheduler.state_dict)
        parallel = with_torchft.distribute(model, manager)
        for batch in itertools.count():
            optimizer.zero_grad()
            loss_of(parallel, place.host, batch).backward()
            optimizer.step()
            scheduler.step()
            place.tell(
                step=manager.current_step(), hosts=manager.num_participants(), weights=dense_weights(model)
            )
            time.sleep(0.01)


if __name__ == "__main__":
    judge(lambda: compare_with_newcomer(train, not CONTROL))
