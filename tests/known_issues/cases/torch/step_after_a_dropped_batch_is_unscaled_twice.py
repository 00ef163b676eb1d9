"""After `scaler.step(rows)` has raised `Unavailable` and the loop has dropped that batch, the next step is lost.

The rows have an optimizer of their own, beside a dense one of `dense_parameters`. The next step returns, and the
dense weights take it, but the rows' gradient is divided by the scale twice: they move 65,536 times too little.

Cause: `GradScaler` removes the `grad_scale` that it sets on an optimizer only if `step()` returns, and multiplies
the next one by any that it finds. `Optimizer.step` in python/embank/torch/_optimizer.py is meant to raise, and
leaves it there for `unscale_as_asked`.
Right: the weights of plain PyTorch without the dropped batch.
"""

import os
import signal
import time
from functools import partial

from _rig import (
    CONTROL,
    LR,
    TOLERANCE,
    Clicks,
    Failed,
    batch,
    cluster,
    convert,
    difference,
    embank,
    loss_of,
    main,
)
from _rig import on_ranks, torch, weights


def patiently(call):
    for _ in range(10):
        try:
            return call()
        except embank.Unavailable:
            time.sleep(0.5)
    return call()


def script(client, _rank, servers=(), dropped=()):
    model = convert(Clicks(), client, staleness=embank.Staleness(slack=0, write_bound=4))
    dense, scaler = torch.optim.SGD(embank.torch.dense_parameters(model), LR), torch.amp.GradScaler("cpu")
    optimizers, dropped = [embank.torch.Optimizer(model), dense] if client else [dense], list(dropped)
    for step in (it for it in range(16) if it not in dropped):
        model.zero_grad()
        scaler.scale(loss_of(model, batch(0))).backward()
        for server in servers if step == 3 else ():
            os.kill(server, signal.SIGSTOP)
        try:
            for optimizer in optimizers:
                scaler.step(optimizer)
        except embank.Unavailable:
            dropped.append(step)
            for server in servers:
                os.kill(server, signal.SIGCONT)
            patiently(optimizers[0].flush)
        scaler.update()
    return dropped, patiently(lambda: weights(model))


def check():
    with cluster() as running:
        servers = [] if CONTROL else [it.pid for it in running.servers]
        [found] = on_ranks(partial(script, servers=servers), running.address, timeout=6)
    assert not isinstance(found, Failed) and (found[0] or CONTROL), found
    [expected] = on_ranks(partial(script, dropped=found[0]), None)
    gap = difference([expected[1]], [found[1]])
    return (
        not gap <= TOLERANCE,
        f"with the steps {found[0]} dropped on both sides, the weights differ by {gap:.2g}",
    )


main(check)
