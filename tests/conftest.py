import os
import uuid
import warnings
from collections.abc import Iterator

import pytest

from embank._closing import _open_connections
from harness import Cluster

# Where a test has two clients write one table, timing decides whether a close warns of that. So only tests
# that ask for this warning see it, and the programs that tests start do not print it.
_AT_CLOSE = "staleness may have hurt"
os.environ["PYTHONWARNINGS"] = ",".join(
    filter(None, [os.environ.get("PYTHONWARNINGS"), f"ignore:{_AT_CLOSE}"])
)


@pytest.fixture(autouse=True)
def no_warning_at_close() -> Iterator[None]:
    warnings.filterwarnings("ignore", _AT_CLOSE)
    yield
    for connection in list(
        _open_connections
    ):  # A client that is left over may be collected in any later test.
        connection.harms._trained.clear()
        connection.harms._updates.clear()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A replicated cluster that the tests share, and do no harm to."""
    with Cluster(tmp_path_factory.mktemp("cluster"), servers=2, shards=4) as cluster:
        yield cluster


@pytest.fixture
def name() -> str:
    """A name that no table or job has."""
    return f"t{uuid.uuid4().hex}"
