import uuid
from collections.abc import Iterator

import pytest

from harness import Cluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A replicated cluster that the tests share, and do no harm to."""
    with Cluster(tmp_path_factory.mktemp("cluster"), servers=2, shards=4) as cluster:
        yield cluster


@pytest.fixture
def name() -> str:
    """A name that no table or job has."""
    return f"t{uuid.uuid4().hex}"
