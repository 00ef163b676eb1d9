"""A new host never gets the dense weights if the loop runs its forward pass before `zero_grad()`. Nothing says so.

The loop is PyTorch's usual one (forward, `zero_grad`, backward, `step`), with embank's optimizer wrapped in
`torchft.Optimizer`, as the API allows. The new host counts as healed, keeps its first weights for good, and its
gradients go into the shared rows and the others' dense weights. With a plain `nn.Embedding` the same loop heals
(`--plain`). If the new host comes between another's two quorums instead, neither commits another step.

Cause: python/embank/torch/_members.py. `Members.look_up` asks for a quorum of its own, in which torchft fetches the
state and takes over the step's number. The wrapper's `zero_grad` then asks again, and `_on_start_quorum` passes that on
though the step is already `JOINED`. torchft clears its flag for healing, so `should_commit` never applies the state.

Right: one quorum for each step, so that the hosts have the same dense weights. Or an error before the new host trains.
"""

import itertools
import sys
import time

from _rig import CONTROL, compare_with_newcomer, dense_weights, judge, loss_of, small_model


def train(place, zeroes_first, is_plain):
    import torch
    import torchft
    import with_torchft

    import embank.torch

    manager = place.manager()
    with embank.connect(place.address) as client:
        model = small_model(client)
        if is_plain:
            model[0] = torch.nn.Embedding(200, 4)
        inner = torch.optim.SGD(model.parameters(), 0.02)
        if is_plain:
            manager.register_state_dict_fn("model", model.load_state_dict, model.state_dict)
        else:
            inner = embank.torch.Optimizer(model, dense=inner, members=manager, host_timeout=5, average=True)
        optimizer, parallel = torchft.Optimizer(manager, inner), with_torchft.distribute(model, manager)
        for batch in itertools.count():
            if zeroes_first:
                optimizer.zero_grad()
            loss = loss_of(parallel, place.host, batch)
            if not zeroes_first:
                optimizer.zero_grad()
            loss.backward()
            optimizer.step()
            place.tell(
                step=manager.current_step(), hosts=manager.num_participants(), weights=dense_weights(model)
            )
            time.sleep(0.01)


if __name__ == "__main__":
    judge(lambda: compare_with_newcomer(train, CONTROL, "--plain" in sys.argv))
