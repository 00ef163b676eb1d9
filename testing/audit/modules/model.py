"""A converted model that records what its second module gives, until it is killed."""

import random
import time
from contextlib import suppress

import numpy as np
import torch
from torch import Tensor, nn

import embank
from testing.audit.modules.rules import DELAY_S, ROWS
from testing.audit.record import Recorder


class Model(nn.Module):
    """It trains its first table, and only reads the second, which is small enough to be kept whole."""

    def __init__(self, recorder: Recorder, table: str, trains: bool) -> None:
        super().__init__()
        self.first, self.watched = nn.Embedding(ROWS, 1, device="meta"), nn.Embedding(ROWS, 1, device="meta")
        self.watched.requires_grad_(False)
        self._recorder, self._table, self._trains = recorder, table, trains

    def forward(self, ids: Tensor) -> Tensor:
        first: Tensor = self.first(ids)
        time.sleep(random.uniform(0, 2 * DELAY_S))
        self._watch(ids, "late in a forward pass")
        return first

    def run(self, address: str) -> None:
        client = embank.connect(address, cache=embank.CacheConfig(max_read_delay=DELAY_S))
        for part, prefix in ("watched", ""), ("first", f"{int(self._trains)}."):
            embank.torch.convert(
                self,
                client,
                include=lambda name, _, part=part: name == part,
                prefix=self._table.removesuffix("watched") + prefix,
                if_exists="keep",
            )
        optimizer, ids = embank.torch.Optimizer(self), torch.arange(ROWS)
        print("ready", flush=True)
        while True:
            with suppress(embank.Unavailable):
                if self._trains:
                    optimizer.zero_grad()
                    self(ids).sum().backward()
                    optimizer.step()
                else:
                    with torch.no_grad():
                        self.watched.weight.sum()  # So it is the read of all rows that meets a fault.
                        self._watch(ids, "in an evaluation")
                    time.sleep(0.01)

    def _watch(self, ids: Tensor, how: str) -> None:
        with self._recorder.call("module's call", name=how, watched=self._table) as got:
            got["served"] = np.packbits(self.watched(ids).detach().numpy()[:, 0] == 1)
