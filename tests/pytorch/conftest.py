import os
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest
import torch

import embank


def pytest_itemcollected(item: pytest.Item) -> None:
    if "device" in getattr(item, "fixturenames", ()):
        item.add_marker("on_device")


@pytest.fixture(scope="session")
def shared_client() -> Iterator[embank.Client]:
    torch.set_num_threads(1)
    with embank.local(cache=embank.CacheConfig(bytes=0)) as client:
        yield client


@pytest.fixture
def make_table(shared_client: embank.Client) -> Iterator[Callable[..., embank.Table]]:
    """Makes new tables with random first values; uncached and under SGD unless told otherwise."""

    def make(cache: embank.CacheConfig | None = None, **settings) -> embank.Table:
        client = (
            stack.enter_context(embank.connect(shared_client.address, cache=cache))
            if cache
            else shared_client
        )
        defaults = {"dim": 8, "optimizer": embank.Sgd(0.1), "init": embank.Normal(0, 0.5, seed=0)}
        return client.table(f"t{uuid.uuid4().hex}", **defaults | settings)

    torch.manual_seed(0)
    with ExitStack() as stack:
        yield make


@pytest.fixture(params=os.environ.get("TEST_DEVICE", "cpu,cpu-as-gpu").split(","))
def device(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> torch.device:
    """The CPU, with its native code and then with a GPU's kernels and copies. `make test-cuda` has a GPU."""
    if request.param == "cpu-as-gpu":
        monkeypatch.setattr("embank.torch._device.is_host", lambda _: False)
    return torch.device(request.param.removesuffix("-as-gpu"))


@pytest.fixture
def client() -> Iterator[embank.Client]:
    """A cluster of the test's own, without a cache, for tables that are named after their modules."""
    torch.set_num_threads(1)
    torch.manual_seed(0)
    with embank.local(cache=embank.CacheConfig(bytes=0)) as client:
        yield client
