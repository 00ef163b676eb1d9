"""A new program whose table names exist already trains on the earlier rows, with only a warning.

Cause: `convert` cannot yet know whether the program will resume, and no later step checks that it has.
Right: it raises before the first step, unless the program has asked for those rows. `--control` gives a prefix.
"""

import sys
import tempfile

import torch

import embank
import embank.torch

IDS = torch.arange(4)


def train(client, **options):
    model = torch.nn.Sequential(torch.nn.Embedding(4, 2))
    embank.torch.convert(model, client, optimizer=embank.Sgd(1.0), **options)
    optimizer = embank.torch.Optimizer(model)
    model(IDS).sum().backward()
    optimizer.step()
    optimizer.drain()


with tempfile.TemporaryDirectory() as folder:
    with embank.local(folder) as client:
        train(client)
        [name] = [it.name for it in client.tables()]
        before = client.moments([name])
    with embank.local(folder) as client:
        try:
            train(client, **({"prefix": "second."} if "--control" in sys.argv else {}))
        except (embank.Error, ValueError) as error:
            print("refused:", error)
        after = client.moments([name])
print(before, after)
sys.exit(int(before != after))
