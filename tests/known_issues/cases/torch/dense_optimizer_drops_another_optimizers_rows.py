"""A table that one optimizer's `dense` holds, and another embank optimizer trains, never moves, in silence.

Two towers have one dense optimizer and an `embank.torch.Optimizer` each, of which the first has `dense=`. The
loop steps and clears each in turn. The second tower's rows take no step in the whole run, and nothing warns.
With the dense optimizer stepped by itself, the same loop is right: its step sets the gradient aside.

Cause: `Gate` in python/embank/torch/_dense.py hides every table from the dense rule, but under `dense=` the
`Step` of `Optimizer._step_eagerly` takes only its own tables' gradients. `_take_for_the_rows` never sees the others.
Right: plain PyTorch's weights, or an error.
"""

from _rig import (
    CONTROL,
    LR,
    Clicks,
    against_plain,
    batch,
    cluster,
    convert,
    embank,
    loss_of,
    main,
    nn,
    torch,
    weights,
)


def script(client, _rank):
    towers = convert(nn.ModuleList([Clicks(), Clicks()]), client)
    dense = torch.optim.SGD(towers.parameters(), LR)
    optimizers = [dense]
    if client and CONTROL:
        optimizers += map(embank.torch.Optimizer, towers)
    elif client:
        optimizers = [embank.torch.Optimizer(towers[0], dense=dense), embank.torch.Optimizer(towers[1])]
    for step in range(50):
        (loss_of(towers[0], batch(step)) + loss_of(towers[1], batch(step, 1))).backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    return weights(towers)


def check():
    with cluster() as running:
        return against_plain(script, running.address, may_refuse=not CONTROL)


main(check)
