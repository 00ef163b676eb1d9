"""Two towers that share a table, each in a DDP of its own: one tower's ranks step on their own gradients.

Plain PyTorch trains this, and it is what `accelerator.prepare(user_tower, item_tower)` builds. Converted, the
first wrapper never all-reduces. The first step returns with no error, and leaves that tower's dense weights
different on each rank. The second `forward` raises DDP's "Expected to have finished reduction", which blames
unused parameters, though the model has none.

Cause: `_on_wrapping` in python/embank/torch/_ddp.py keeps one `bank.signal` and one `bank.reducer`. The second
wrapper replaces the first's signal, which then never gets a gradient, and holds back its bucket.
Right: plain PyTorch's weights, or an error of embank's before any weight has moved.
"""

from _rig import (
    CONTROL,
    DIM,
    ROWS,
    against_plain,
    batch,
    cluster,
    convert,
    main,
    nn,
    optimizer_of,
    torch,
    weights,
)


def script(client, rank):
    torch.manual_seed(0)
    items = nn.Embedding(ROWS, DIM)
    tables = items, nn.Embedding(ROWS, DIM) if CONTROL else items
    model = convert(nn.ModuleList(nn.Sequential(it, nn.Linear(DIM, DIM)) for it in tables), client)
    first = weights(model)
    try:
        left, right = map(nn.parallel.DistributedDataParallel, model)
        optimizer = optimizer_of(model, client)
        for step in range(6):
            ids, targets = batch(step, rank)
            optimizer.zero_grad()
            ((left(ids[:, 0]) * right(ids[:, 1])).sum(1) - targets).square().mean().backward()
            optimizer.step()
    except Exception as error:
        if not torch.equal(first, weights(model)):
            raise AssertionError(f"after weights had moved: {error!r}") from error
        raise
    return weights(model, optimizer)


def check():
    with cluster() as running:
        return against_plain(script, running.address, may_refuse=not CONTROL, ranks=2)


main(check)
