"""Once a table has a rate of its own, a scheduler on the dense optimizer misses the rows with no error.

A script has one optimizer, with a higher rate for its embeddings, and `StepLR` on it. Its owner wraps that
optimizer, and sets the tables' rate on embank's groups, as the documents say. The scheduler stays where it was.
The documents say that this raises. It does not: the dense weights' rate decays and the rows' never does. The
same holds if embank's optimizer has a warm-up, and the decay is on the dense one.

Cause: `Settings.check` in python/embank/torch/_settings.py passes over a table for good once it is in `_changed`
or `_scheduled`, though its rate stands still while that of the dense group which holds it moves.
Right: an error, or plain PyTorch's weights.
"""

from functools import partial

from _rig import CONTROL, LR, Clicks, against_plain, batch, cluster, convert, loss_of, main, optimizer_of
from _rig import torch, weights
from torch.optim.lr_scheduler import LinearLR, StepLR


def script(client, _rank, case):
    model, rate = convert(Clicks(), client), 0.5 if case == "own rate" else LR
    tables = [model.users.weight, model.items.weight, model.history.weight]
    others = [*model.encoder.parameters(), *model.top.parameters()]
    dense = torch.optim.SGD([{"params": others}, {"params": tables, "lr": rate}], LR)
    optimizer = optimizer_of(model, client, dense)
    for group in optimizer.param_groups:
        if "table" in group:
            group["lr"] = rate
    schedules = [LinearLR(optimizer, 0.1, total_iters=4)] if case == "warm-up" else []
    schedules.append(StepLR(optimizer if CONTROL else dense, 10, 0.1))
    for step in range(30):
        optimizer.zero_grad()
        loss_of(model, batch(step)).backward()
        optimizer.step()
        for schedule in schedules:
            schedule.step()
    return weights(model, optimizer)


def check():
    with cluster() as running:
        results = {
            it: against_plain(partial(script, case=it), running.address, may_refuse=not CONTROL)
            for it in ("own rate", "warm-up")
        }
    return any(it[0] for it in results.values()), "; ".join(
        f"{name}: {it[1]}" for name, it in results.items()
    )


main(check)
