"""A model's tables are opened in one call to the coordinator."""

import pytest

import embank
from harness.wire_tap import WireTap

EXACT = embank.Staleness(slack=0)


def settings(count):
    return {
        f"t{it}": {"dim": 1 + it % 3, "optimizer": embank.Sgd(1), "staleness": EXACT} for it in range(count)
    }


def test_tables_that_exist_take_one_connection():
    with embank.local(shards=2) as first, WireTap(first.address) as tap:
        made = first.table_many(settings(30))
        with embank.connect(tap.address) as client:
            before = tap.connections()
            tables = client.table_many(settings(30))
            assert tap.connections() == before + 1
            assert [it.info for it in tables] == [it.info for it in made]
            tables[3].update([7], [[1.0]])
        assert made[3].read([7])[1] % 2**36 == 1


def test_other_settings_are_stored_or_refused_as_by_table():
    with embank.local(shards=2) as client:
        client.table_many(settings(3))
        looser = embank.Staleness(slack=0.5)
        client.table_many({"t0": {"staleness": looser}, "t1": {}, "new": {"dim": 5}})
        listed = {it.name: it for it in client.tables()}
        assert (listed["t0"].staleness, listed["t1"].staleness, listed["new"].dim) == (looser, EXACT, 5)
        with pytest.raises(ValueError, match="dim"):
            client.table_many({"t0": {}, "t1": {"dim": 9}})
        with pytest.raises(ValueError, match="there is no table called"):
            client.table_many({"t0": {}, "absent": {}})
