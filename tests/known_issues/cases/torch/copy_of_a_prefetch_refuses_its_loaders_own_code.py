"""A copy of a DataLoader's prefetch raises in programs that set nothing on it themselves.

Cause: `_copy_of_view` runs only ordinary methods, `__iter__` and `__len__` on the original. `__next__`,
`__enter__` and `__call__` get the copy as `self`, which refuses settings.
It also refuses the `worker_init_fn` that Lightning sets to seed workers.
Right: each gives the loader's batches. `--control` makes no copy.
"""

import copy
import sys

import lightning
from torch.utils.data import DataLoader

import embank
import embank.torch


class Endless(DataLoader):
    def __init__(self, dataset):
        super().__init__(dataset)
        self.batches = super().__iter__()

    def __iter__(self):
        return self

    def __next__(self):
        try:
            return next(self.batches)
        except StopIteration:
            self.batches = super().__iter__()
            return next(self.batches)


def endless(wrap):
    batches = wrap(Endless([1, 2]))
    return [int(next(batches)) for _ in range(5)]


def seeded(wrap):
    lightning.seed_everything(1, workers=True, verbose=False)
    return [int(it) for it in lightning.Fabric(accelerator="cpu").setup_dataloaders(wrap(DataLoader([1, 2])))]


def wrap(loader):
    batches = embank.torch.prefetch(loader, model)
    return batches if "--control" in sys.argv else copy.copy(batches)


if __name__ == "__main__":
    failures = 0
    with embank.local() as client:
        model = embank.torch.Embedding(client.table("t", 4))
        for program in endless, seeded:
            try:
                print(program.__name__, program(wrap))
            except RuntimeError as error:
                print(program.__name__, error)
                failures += 1
    sys.exit(int(failures > 0))
