"""A table with optimizer state, and ways to compare it across clusters. Its clients cache nothing."""

from pathlib import Path

import numpy as np

import embank

IDS = np.concatenate(
    [
        np.array([0, 2**63, 2**64 - 1], np.uint64),
        np.random.default_rng(0).integers(2**64, size=30_000, dtype=np.uint64),
    ]
)
DIM = 24
STALENESS = embank.Staleness(read_bound=77, slack=0.25)


def open_table(client: embank.Client, name: str = "ads") -> embank.Table:
    settings = {"optimizer": embank.Adam(lr=0.01), "init": embank.Normal(seed=3)}
    return client.table(name, dim=DIM, staleness=STALENESS, **settings)


def train(client: embank.Client, seed: int, ids: np.ndarray = IDS, name: str = "ads") -> None:
    table = open_table(client, name)
    table.update(ids, np.random.default_rng(seed).standard_normal((len(ids), DIM), np.float32))
    table.flush()


def contents(client: embank.Client, name: str = "ads") -> tuple[bytes, bytes]:
    """Every bit of the values and the versions, for comparing with `==`."""
    values, versions = client.table(name).read(IDS)
    return values.tobytes(), versions.tobytes()


def files(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
