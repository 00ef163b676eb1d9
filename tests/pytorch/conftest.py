import os
import uuid
from collections.abc import Callable, Iterator

import pytest
import torch

import embank


@pytest.fixture(scope="session")
def shared_client() -> Iterator[embank.Client]:
    torch.set_num_threads(1)
    with embank.local() as client:
        yield client


@pytest.fixture
def make_table(shared_client: embank.Client) -> Callable[..., embank.Table]:
    """Makes new tables with random first values; uncached and under SGD unless told otherwise."""

    def make(**settings) -> embank.Table:
        defaults = {"dim": 8, "optimizer": embank.Sgd(0.1), "init": embank.Normal(0, 0.5), "cache_bytes": 0}
        return shared_client.table(f"t{uuid.uuid4().hex}", **defaults | settings)

    torch.manual_seed(0)
    return make


@pytest.fixture
def device() -> torch.device:
    """`make test-cuda` runs the same tests on a GPU."""
    return torch.device(os.environ.get("TEST_DEVICE", "cpu"))
