"""The judge notices each way in which a converted model can go wrong."""

import warnings

import pytest

from scenarios.judge import judge
from scenarios.run import DIM, Place


def move_a_row(run):
    run.model.items.table.update([3], [[0.01] * DIM])


def move_a_dense_weight(run):
    run.model.top.bias.data += 0.001


def fail(_run):
    raise KeyError


def warn(_run):
    warnings.warn("planted", RuntimeWarning, stacklevel=1)


@pytest.mark.parametrize(
    ("planted", "outcome"),
    [
        ([], "matches"),
        ([move_a_row], "differs"),
        ([move_a_dense_weight], "differs"),
        ([lambda _: 1], "differs"),
        ([move_a_row, warn], "differs and warns"),
        ([fail], "raises KeyError"),
        ([move_a_row, fail], "raises KeyError late"),
        ([move_a_dense_weight, fail], "raises KeyError late"),
    ],
)
def test_a_planted_fault_is_caught(shared_client, name, tmp_path, planted, outcome):
    def script(run):
        run.start(order=None)
        return sum(fault(run) or 0 for fault in planted if run.is_converted)

    place = Place(shared_client.address, name, str(tmp_path), has_large_tables=False)
    assert judge(script, place).outcome == outcome
