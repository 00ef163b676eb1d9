"""A reader of an export or a save, unlike one of a version, serves a row for `padding_idx`.

Cause: only `embank.torch.publish` writes down a module's padding.
Right: the reader gives what the model gives.
"""

import sys
import tempfile

import torch

import embank
import embank.serving
import embank.torch

with tempfile.TemporaryDirectory() as folder, embank.local() as client:
    expected = embank.torch.Embedding(client.table("ads", 4), padding_idx=0)(torch.tensor([0]))
    client.export("ads", f"{folder}/out")
    served = torch.tensor(embank.serving.Reader(f"{folder}/out").lookup([0]))
sys.exit(0 if torch.equal(served, expected) else 1)
