"""Makes a test of each function that takes `run`."""

import os
from functools import partial
from inspect import signature

import pytest

from scenarios.judge import judge
from scenarios.rank_pool import RankPool
from scenarios.run import Place


def pytest_configure(config):
    config.addinivalue_line("markers", "outcome(what, if_large): how a script differs from PyTorch")
    config.addinivalue_line("markers", "several_ranks: a script for the ranks of a process group")


def pytest_generate_tests(metafunc):
    if "run" in metafunc.fixturenames:
        layouts = {"small": (1, False), "large": (1, True)}
        if metafunc.definition.get_closest_marker("several_ranks"):
            layouts = {"two ranks, small": (2, False), "three hosts, large": (3, True)}
        metafunc.parametrize("run", layouts.values(), ids=list(layouts), indirect=True)


@pytest.fixture(scope="module")
def rank_pools():
    pools = {size: RankPool(size) for size in (2, 3)}
    yield pools
    for pool in pools.values():
        pool.stop()


@pytest.fixture
def run(request, shared_client, rank_pools, name, tmp_path, monkeypatch):
    """Where the script is to run. `pytest_pyfunc_call` gives it a `Run` in place of this."""
    ranks, has_large_tables = request.param
    device = os.environ.get("TEST_DEVICE", "cpu") if request.node.get_closest_marker("on_device") else "cpu"
    if (device := device.rpartition(",")[2]) == "cpu-as-gpu":
        monkeypatch.setattr("embank.torch._device.is_host", lambda _: False)
    options = {"shares_cache": ranks < 3, "device": device.removesuffix("-as-gpu")}
    place = Place(shared_client.address, f"{name}.", str(tmp_path), has_large_tables, **options)
    yield place, rank_pools.get(ranks)
    for table in shared_client.tables():
        if table.name.startswith(place.prefix):
            shared_client.drop_table(table.name)


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if "run" not in pyfuncitem.funcargs:
        return None
    arguments = {name: pyfuncitem.funcargs[name] for name in signature(pyfuncitem.obj).parameters}
    place, pool = arguments.pop("run")
    script = partial(pyfuncitem.obj, **arguments)
    pinned = {mark.kwargs["if_large"]: mark.args[0] for mark in pyfuncitem.iter_markers("outcome")}
    expected = pinned.get(place.has_large_tables) or pinned.get(False, "matches")
    try:
        for rank, verdict in enumerate(pool.judge(script, place) if pool else [judge(script, place)]):
            if verdict.outcome != expected:
                problem = f"rank {rank}: {verdict.outcome}, in place of: {expected}"
                pytest.fail(f"{problem}\n{verdict.details}", pytrace=False)
    except BaseException:
        if pool:
            pool.stop()  # Its ranks may be out of step.
        raise
    return True
