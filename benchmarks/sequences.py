"""The scoreboard's job with long histories: its samples and its model.

A sample is five events of `longtail` in a row, and has the last one's label. None of its 1,000 ids is pooled.
"""

import torch
from torch import nn

EVENTS, IDS_OF_AN_EVENT = 5, 200


def histories(stream, samples):
    ids, labels = stream.take(EVENTS * samples)
    return ids.reshape(samples, -1), labels[EVENTS - 1 :: EVENTS]


class Attention(nn.Module):
    """The last event attends to all the rows, as a candidate does in DIN. It costs a CPU little."""

    def __init__(self, embedding, dim, _fields):
        super().__init__()
        self.embedding = embedding
        self.tower = nn.Sequential(nn.Linear(2 * dim, 64), nn.ReLU(), nn.Linear(64, 1))

    def forward(self, _numbers, ids):
        rows = self.embedding(ids)
        last = rows[:, -IDS_OF_AN_EVENT:].mean(1, keepdim=True)
        attended = (last @ rows.mT).softmax(2) @ rows
        return self.tower(torch.cat([last, attended], 2)).flatten()
