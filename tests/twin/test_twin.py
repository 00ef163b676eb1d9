"""Runs the twins for a few seeds. `make twin` runs many, and `make twin SEEDS=7` repeats one."""

import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

import embank
from harness import Cluster
from twin.plan import OPTIMIZERS
from twin.session import Session, Switches

SWITCHES = Switches(
    caching=os.environ.get("TWIN_CACHING", "on") == "on",
    prefetch=os.environ.get("TWIN_PREFETCH", "on") == "on",
    optimizers=os.environ.get("TWIN_OPTIMIZERS", ",".join(OPTIMIZERS)).split(","),
)
ACTIONS_IN_A_RUN = 60
PLANTED = Path(__file__).parents[2] / "target" / "planted"

# Nothing that the twins do is a mistake, so none of it may bring one of embank's warnings about gradients.
pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning", "ignore:Sparse invariant checks")


def seeds(default: str = "0-11") -> range:
    """`TWIN_SEEDS` is one seed, or the first and the last, as in `0-999`."""
    first, _, last = os.environ.get("TWIN_SEEDS", default).partition("-")
    return range(int(first), int(last or first) + 1)


@pytest.mark.parametrize("seed", seeds())
def test_embank_ends_with_the_weights_of_plain_pytorch(seed, tmp_path):
    with Cluster(tmp_path / "cluster", servers=3, shards=4) as cluster:
        session = Session(seed, SWITCHES, cluster, tmp_path)
        try:
            session.run(ACTIONS_IN_A_RUN)
        finally:
            with suppress(embank.Error):  # After a failure, while there is still a cluster to flush to.
                session.remote.client.close()


@pytest.mark.parametrize("bug", ["acknowledged-but-dropped", "half-applied-push", "checkpoint-misses-rows"])
def test_the_twins_catch_a_planted_bug(bug):
    assert PLANTED.exists(), "run `make planted` first"
    command = [sys.executable, "-m", "pytest", "--tb=line", __file__, "-k", "not planted"]
    environment = {**os.environ, "PYTHONPATH": str(PLANTED), "EMBANK_PLANTED": bug}
    # Under some seeds embank notices the damage itself first, and that does not count.
    runs = (
        subprocess.run(command, env=environment | {"TWIN_SEEDS": str(seed)}, capture_output=True, text=True)
        for seed in seeds()
    )
    assert any("twin.session.Mismatch: " in run.stdout for run in runs)
