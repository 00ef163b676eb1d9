"""Under DDP, a model with one table inside a reentrant checkpoint and another outside dies in its second step.

Plain PyTorch trains it. Converted, every rank gets DDP's "Expected to mark a variable ready only once" in the
second backward pass, and with `static_graph=True`, which that message advises, "Your training graph has
changed". Neither names embank. Reentrant is what `checkpoint` did by default for years.

Cause: from the second step on, `FetchTogether._start` in python/embank/torch/_guess.py guesses that the
checkpointed module's call is a training call too, and `Group._fetch` in _calls.py gives all tables one autograd
node, with each one's DDP signal as an input. The call then comes under `no_grad` and leaves its output unused.
So that signal's hook runs twice in a pass: for the recomputation, and with no gradient for the shared node.
Right: plain PyTorch's weights.
"""

from _rig import (
    CONTROL,
    Clicks,
    against_plain,
    batch,
    cluster,
    convert,
    loss_of,
    main,
    nn,
    optimizer_of,
    weights,
)
from torch.utils.checkpoint import checkpoint


class Checkpointed(Clicks):
    def encode(self, query, history):
        return checkpoint(super().encode, query, history, use_reentrant=not CONTROL)


def script(client, rank):
    model = convert(Checkpointed(), client)
    parallel = nn.parallel.DistributedDataParallel(model)
    optimizer = optimizer_of(parallel, client)
    for step in range(6):
        optimizer.zero_grad()
        loss_of(parallel, batch(step, rank)).backward()
        optimizer.step()
    return weights(model, optimizer)


def check():
    with cluster() as running:
        return against_plain(script, running.address, ranks=2)


main(check)
