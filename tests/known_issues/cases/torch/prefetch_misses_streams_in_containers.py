"""After an early stop `prefetch` loses batches, unwarned, if the loader's stream is in a list or dictionary.

Cause: `hides_stream` looks into no container, and follows no local variable.
Right: the second loop goes on where the first stopped. `--control` leaves `prefetch` out.
"""

import io
import sys

import torch
from torch.utils.data import ChainDataset, DataLoader, IterableDataset

import embank
from embank.torch import Embedding, prefetch


class Lines(IterableDataset):
    def __init__(self):
        self.file = io.StringIO("\n".join(map(str, range(50))))

    def __iter__(self):
        for line in self.file:
            yield torch.tensor([int(line)])


class Tasks:
    def __init__(self):
        self.streams = {"clicks": iter(Lines())}

    def __iter__(self):
        while True:
            yield next(self.streams["clicks"])


seen = {}
with embank.local() as client:
    model = Embedding(client.table("ads", 1))
    for name, loader in {"chain": DataLoader(ChainDataset([Lines(), Lines()])), "dict": Tasks()}.items():
        batches = loader if "--control" in sys.argv else prefetch(loader, model)
        seen[name] = [int(it) for _ in range(2) for _, it in zip(range(3), batches, strict=False)]
print(seen)
sys.exit(int(any(it != list(range(6)) for it in seen.values())))
