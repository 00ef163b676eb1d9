import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import Any

import pytest
from trainers import Trainer

import embank
from harness import Cluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A replicated cluster that the tests share, and do no harm to."""
    with Cluster(tmp_path_factory.mktemp("cluster"), servers=2, shards=4) as cluster:
        yield cluster


@pytest.fixture
def name() -> str:
    """For the test's table, and for its shared cache."""
    return f"t{uuid.uuid4().hex}"


@pytest.fixture
def connect(cluster: Cluster, name: str) -> Iterator[Callable[..., embank.Client]]:
    """Connects another client of the test's shared cache, in this process."""
    with ExitStack() as stack:

        def connect(timeout: float = 60, **cache: Any) -> embank.Client:
            config = embank.CacheConfig(**{"shared": name} | cache)
            return stack.enter_context(embank.connect(cluster.address, timeout=timeout, cache=config))

        yield connect


@pytest.fixture
def start(cluster: Cluster, name: str) -> Iterator[Callable[..., Trainer]]:
    """Starts another trainer of the test's shared cache, in a process of its own."""
    with ExitStack() as stack:
        yield lambda **options: stack.enter_context(Trainer(cluster.address, name, **options))
