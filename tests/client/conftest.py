from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import Any

import pytest

import embank


@pytest.fixture(scope="session")
def client() -> Iterator[embank.Client]:
    """A local cluster that the tests share. Each makes its own tables."""
    with embank.local() as client:
        yield client


@pytest.fixture
def connect(client: embank.Client) -> Iterator[Callable[..., embank.Client]]:
    """Connects another client to that cluster, given the fields of its `CacheConfig`."""
    with ExitStack() as stack:
        yield lambda **cache: stack.enter_context(
            embank.connect(client.address, cache=embank.CacheConfig(**cache))
        )


@pytest.fixture
def new_table(client: embank.Client, name: str) -> Callable[..., embank.Table]:
    """Opens the test's table: by default two floats wide, under SGD at rate 1 from zeros."""

    def new_table(client: embank.Client = client, **settings: Any) -> embank.Table:
        usual = {"dim": 2, "optimizer": embank.Sgd(lr=1.0), "init": embank.Zeros()}
        return client.table(name, **usual | settings)

    return new_table
