"""prefetch yields later values if a loader reuses a batch, or a part of one, that prefetch does not compare.

Cause: it compares only tensors, NumPy's arrays, lists and the entries that hold them, and of a large array
only a sample. Other changes look like a loader's own bookkeeping, which must not raise.
Right: the loader's own values, or an error before the first wrong batch. `--control` yields copies.
"""

import copy
import sys
from array import array
from collections import UserDict, deque
from dataclasses import dataclass
from datetime import date
from types import MappingProxyType

import numpy as np
import torch

import embank
import embank.torch


@dataclass(slots=True)
class Features:
    ids: torch.Tensor


@dataclass(slots=True)
class Batch(Features):
    labels: int


def put(part, value, place=0):
    part[place] = value
    return part


# For each kind: what is reused, how the loader puts a number into it, and how the loop reads that.
KINDS = {
    "numbers": ({}, put, lambda it: it[0]),
    "numbers inside": ({}, lambda it, n: (n, put(it, n)), lambda it: it[1][0]),
    "dates": ({}, lambda it, n: put(it, date(2000, 1, 1 + n)), lambda it: it[0].day - 1),
    "UserDict": (UserDict(), put, lambda it: it[0]),
    "new keys": ({}, lambda it, n: put(it, torch.ones(1), n), max),
    "bytearray": (bytearray(1), put, max),
    "array.array": (array("q", [0]), put, max),
    "deque": (deque(maxlen=3), lambda it, n: [it.append(torch.tensor(n)) or it], lambda it: it[0][-1]),
    "set": (set(), lambda it, n: [it.add(n) or it], lambda it: max(it[0])),
    "inherited slot": (torch.zeros(1), lambda it, n: Batch(it.fill_(n), n), lambda it: it.ids),
    "rebound slot": (Features(0), lambda it, n: setattr(it, "ids", torch.tensor(n)) or it, lambda it: it.ids),
    "proxy": ({}, lambda it, n: MappingProxyType(put(it, torch.tensor(n))), lambda it: it[0]),
    "objects": (np.array([[0], None], object), lambda it, n: put(it, put(it[0], n)), lambda it: it[0][0]),
    "large array": (np.zeros(1_000_000), lambda it, n: put(it, n, 1234), np.max),
    "large tensor": (torch.zeros(1_000_000), lambda it, n: put(it, n, 1234), torch.max),
}


def loader(part, fill):
    for number in range(6):
        yield fill(copy.deepcopy(part) if "--control" in sys.argv else part, number)


wrong = set()
with embank.local() as client:
    model = embank.torch.Embedding(client.table("t", 4))
    for kind, (part, fill, read) in KINDS.items():
        try:
            for number, batch in enumerate(embank.torch.prefetch(loader(part, fill), model)):
                if read(batch) != number:
                    wrong.add(kind)
        except RuntimeError:
            print("refused:", kind)
print("wrong:", sorted(wrong))
sys.exit(int(bool(wrong)))
