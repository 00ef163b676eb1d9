"""After one loop, the prefetch of a list or of a plain loader cannot be pickled, nor can what holds it.

Cause: `_Loops._last` keeps a weak reference or a lambda for the last pass's iterator, even after its end.
Right: `torch.save` of a model that keeps its batches works after an epoch. `--control` runs no epoch.
"""

import io
import sys

import torch

import embank
import embank.torch

if __name__ == "__main__":
    with embank.local() as client:
        model = torch.nn.Sequential(embank.torch.Embedding(client.table("t", 4)))
        model.batches = embank.torch.prefetch([torch.tensor([1]), torch.tensor([2])], model)
        if "--control" not in sys.argv:
            for ids in model.batches:
                model(ids)
        try:
            torch.save(model, io.BytesIO())
        except (AttributeError, TypeError) as error:
            sys.exit(repr(error))
