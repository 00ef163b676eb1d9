"""A model whose dense state says what its rows must hold.

Its ids come in *groups*, which lie on all shards. A step adds 1 to a rank's count, and a tag to its sum, in
all rows of a few groups. The dense state is the *ledger* of those totals. So a save or a version is of one
step only if its rows equal its own ledger. Each attempt draws other groups and tags, so a row that has
survived a roll-back cannot pass for one that was trained again.
"""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import embank
from testing.audit import oracle

RANKS = 2
COLUMNS = 2 * RANKS
"""A row repeats them to fill its width."""
GROUPS = 512
GROUP_ROWS = 128
WRITE_BOUND = 6
KEEP = 3

_HOT_GROUPS = 8
_FILLING_STEPS = 32

Groups = NDArray[np.int64]
Values = NDArray[np.float32]


@dataclass(frozen=True)
class Model:
    """Its names and places."""

    folder: Path

    @property
    def name(self) -> str:
        return self.folder.name

    @property
    def tables(self) -> list[str]:
        return [f"{self.name}.f32", f"{self.name}.int16"]

    @property
    def versions(self) -> Path:
        return self.folder / "versions"

    def saves(self, drained: bool = True) -> Path:
        return self.folder / ("saves" if drained else "undrained")

    def open(self, client: embank.Client) -> list[embank.Table]:
        """All totals are whole numbers below 16,000, which rows of 16 bits hold exactly."""
        held = embank.Staleness(read_bound=64, write_bound=WRITE_BOUND, adaptive=False)
        sgd, zeros, (wide, narrow) = embank.Sgd(1.0), embank.Zeros(), self.tables
        return [
            client.table(wide, 8 * COLUMNS, optimizer=sgd, init=zeros, staleness=held),
            client.table(narrow, COLUMNS, optimizer=sgd, init=zeros, staleness=held, storage="int16"),
        ]


def ids(groups: Groups) -> NDArray[np.int64]:
    return oracle.ids((groups[:, None] * GROUP_ROWS + np.arange(GROUP_ROWS)).ravel()).view(np.int64)


def entry(attempt: int, step: int, rank: int) -> tuple[Groups, Values]:
    """The groups that a rank trains in a step, and what it adds to each. Some have had no rows so far."""
    draw, half = np.random.default_rng([attempt, step, rank]), GROUPS // 2
    chosen = [*draw.integers(_HOT_GROUPS, size=2), draw.integers(half), half + step // 4 % half]
    groups = np.unique([*chosen, *(range(step, half, _FILLING_STEPS) if step < _FILLING_STEPS else [])])
    added = np.zeros((len(groups), COLUMNS), np.float32)
    added[:, rank], added[:, RANKS + rank] = 1, draw.integers(1, 8, len(groups))
    return groups, added


def extremes(rows: Values) -> Values:
    """The least and the most that each group's rows hold in each column, which should be the same."""
    by_group = rows.reshape(len(rows) // GROUP_ROWS, -1, COLUMNS).transpose(0, 2, 1).copy()
    return np.stack([by_group.min(axis=2), by_group.max(axis=2)])


def read_all(client: embank.Client, table: str) -> Values:
    return extremes(client.table(table).read(ids(np.arange(GROUPS)))[0])
