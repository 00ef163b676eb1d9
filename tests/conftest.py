import os
import socket
import uuid
from collections.abc import Iterator

import pytest

from embank._closing import _open_connections
from harness import Cluster

# Without these, a test that names an S3 URL and sets up no store would ask the cloud for credentials.
_NO_STORE = socket.socket()
_NO_STORE.bind(("127.0.0.1", 0))
os.environ.update(
    AWS_ENDPOINT=f"http://127.0.0.1:{_NO_STORE.getsockname()[1]}",
    AWS_ACCESS_KEY_ID="tester",
    AWS_SECRET_ACCESS_KEY="not-a-secret",
)
# Set before any thread starts: adding a variable can crash a thread that is reading another.
os.environ["GLOO_SOCKET_IFNAME"] = "lo"
# PyTorch's threads spin while they wait for each other, which on busy cores makes small operations crawl.
os.environ.setdefault("OMP_NUM_THREADS", "1")


@pytest.fixture(autouse=True)
def no_warning_from_an_earlier_test() -> Iterator[None]:
    """A client that is left over may be collected in any later test, and would warn there as it closes."""
    yield
    for connection in list(_open_connections):
        connection.harms._trained.clear()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A replicated cluster that the tests share, and do no harm to."""
    with Cluster(tmp_path_factory.mktemp("cluster"), servers=2, shards=4) as cluster:
        yield cluster


@pytest.fixture
def name() -> str:
    """A name that no table or job has."""
    return f"t{uuid.uuid4().hex}"


@pytest.fixture
def no_rows_on_disk(monkeypatch: pytest.MonkeyPatch) -> None:
    """The test's servers refuse writes as soon as their rows fill their memory."""
    monkeypatch.setenv("EMBANK_MIN_IN_MEMORY", "1")
