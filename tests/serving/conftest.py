import pytest
from published import Model

import embank
from harness import NO_CACHE, Cluster


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", server_flags=["--checkpoint-root", tmp_path / "root"]) as cluster:
        yield cluster


@pytest.fixture
def model(cluster, tmp_path):
    with embank.connect(cluster.address, cache=NO_CACHE) as client:
        yield Model(client, tmp_path / "root" / "served")
