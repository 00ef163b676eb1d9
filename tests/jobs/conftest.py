from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import Any

import pytest
from trainers import EXACT_WIRE, Trainer, declare_job

import embank
from harness import Cluster


@pytest.fixture
def connect(cluster: Cluster) -> Iterator[Callable[..., embank.Client]]:
    """Connects another client, given its timeout and the fields of its `CacheConfig`."""
    with ExitStack() as stack:

        def connect(timeout: float = 60, **cache: Any) -> embank.Client:
            config = embank.CacheConfig(**EXACT_WIRE | cache)
            return stack.enter_context(embank.connect(cluster.address, timeout=timeout, cache=config))

        yield connect


@pytest.fixture
def join(connect: Callable[..., embank.Client], name: str) -> Callable[..., embank.Table]:
    """Adds a trainer in this process to the test's job, and returns its table."""
    return lambda timeout=60, cache=None, **place: declare_job(connect(timeout, **cache or {}), name, **place)


@pytest.fixture
def start(cluster: Cluster, name: str) -> Iterator[Callable[..., Trainer]]:
    """Adds a trainer in a process of its own to the test's job."""
    with ExitStack() as stack:
        yield lambda **options: stack.enter_context(Trainer(cluster.address, name, **options))
