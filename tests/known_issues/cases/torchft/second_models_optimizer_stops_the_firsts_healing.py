"""With two embank optimizers on one torchft manager (two towers, each with its own table), only one tower is healed.

A new host keeps its first dense weights in the other tower for good, and trains the shared rows with them. No error.

Cause (read): `_on_start_quorum` in python/embank/torch/_members.py registers its default state only if the manager has none,
under the one key "embank". It is R23's line with another trigger: here the user registers nothing.

Right: the same dense weights on both hosts, or a refusal before any step. `--control` has one optimizer for both towers.
"""

import itertools
import time

from _members_rig import CONTROL, compare_with_newcomer, dense_weights, judge, loss_of


def train(place):
    import torch
    import with_torchft
    from torch import nn

    import embank.torch

    class Towers(nn.ModuleList):
        def forward(self, ids):
            return self[0](ids) + self[1](ids)

    manager = place.manager()
    with embank.connect(place.address) as client:
        torch.manual_seed(0)
        model = Towers(
            nn.Sequential(embank.torch.Embedding(client.table(it, 4)), nn.Linear(4, 1)) for it in "ab"
        )
        optimizers = [
            embank.torch.Optimizer(
                it,
                dense=torch.optim.SGD(it.parameters(), 0.02),
                members=manager,
                host_timeout=5,
                average=True,
            )
            for it in ([model] if CONTROL else model)
        ]
        parallel = with_torchft.distribute(model, manager)
        for batch in itertools.count():
            for optimizer in optimizers:
                optimizer.zero_grad()
            loss = loss_of(parallel, place.host, batch)
            time.sleep(0.03)
            loss.backward()
            for optimizer in optimizers:
                optimizer.step()
            place.tell(
                step=manager.current_step(), hosts=manager.num_participants(), weights=dense_weights(model)
            )


if __name__ == "__main__":
    judge(lambda: compare_with_newcomer(train))
