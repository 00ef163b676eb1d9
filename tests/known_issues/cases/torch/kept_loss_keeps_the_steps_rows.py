"""`total += loss` makes a converted model keep every step's rows, until the trainer runs out of memory.

Many loops add up or collect their losses without `detach()`. In PyTorch `backward()` frees what the graph has
saved, so a kept loss costs a few kilobytes. With embank it holds all the rows that its step looked up: here
8 MB a step, and over 100 MB for 26 tables of 64 floats with 16,000 distinct ids each. Nothing bounds it, not
`CacheConfig.bytes` either, and nothing warns.

Cause: `_Lookup.forward` in python/embank/torch/_autograd.py keeps `wanted`, `calls` and `kernels` as an attribute
of `ctx`, and not as saved tensors, so they live as long as the node does. `backward` needs only the ids.
Right: after its backward pass, a kept loss holds no rows.
"""

import ctypes
import resource
from pathlib import Path

from _rig import CONTROL, Failed, cluster, convert, main, nn, on_ranks, optimizer_of, torch

ROWS, DIM, WARM_UP, STEPS = 16_000, 128, 30, 100
STEP_MB = ROWS * DIM * 4 / 1e6


def resident_mb():
    ctypes.CDLL(None).malloc_trim(0)  # So that only memory in use counts.
    return int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize() / 1e6


def script(client, _rank):
    torch.manual_seed(0)
    model = convert(nn.Sequential(nn.EmbeddingBag(ROWS, DIM), nn.Linear(DIM, 1)), client)
    optimizer, total = optimizer_of(model, client), 0
    for step in range(WARM_UP + STEPS):
        if step == WARM_UP:
            before = resident_mb()
        optimizer.zero_grad()
        loss = (model(torch.randint(ROWS, (1024, 60))) - torch.rand(1024, 1)).square().mean()
        loss.backward()
        optimizer.step()
        total += loss.detach() if CONTROL else loss
    return resident_mb() - before


def check():
    with cluster() as running:
        [plain], [converted] = on_ranks(script, None), on_ranks(script, running.address)
    assert not isinstance(plain, Failed) and not isinstance(converted, Failed), (plain, converted)
    seen = f"in {STEPS} steps the trainer grew by {converted:.0f} MB, and plain PyTorch's by {plain:.0f} MB"
    return converted - plain > STEPS * STEP_MB / 3, seen


main(check)
