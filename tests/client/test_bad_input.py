"""Bad arguments raise an error that says what is wrong, and change nothing."""

import numpy as np
import pytest

import embank

ONES = np.ones((2, 2), np.float32)


def with_last(value):
    return np.array([[1, 1], [1, value]])


@pytest.mark.parametrize(
    ("arguments", "error", "says"),
    [
        (([1, 2], np.ones((2, 3), np.float32)), ValueError, r"shape \(2, 2\)"),
        (([1, 2], np.ones(4, np.float32)), ValueError, "shape"),
        ((embank.Batch([1, 1]), ONES), ValueError, r"shape \(1, 2\)"),
        (([1, 2], ONES.astype(int)), TypeError, "floats"),
        (([1, 2], ONES.astype(complex)), TypeError, "floats"),
        (([1, 2], None), TypeError, "floats"),
        (([1, 2], with_last(np.nan)), ValueError, "finite"),
        (([1, 1], with_last(-np.inf)), ValueError, "finite"),
        (([1, 2], with_last(3e38)), ValueError, "clip"),
        (([1, 2], with_last(1e300)), ValueError, "finite"),
        ((np.array([1.0, 2.0]), ONES), TypeError, "integers"),
        (([1, 2.5], ONES), TypeError, "integers"),
        ((["a", "b"], ONES), TypeError, "integers"),
        (([True, False], ONES), TypeError, "integers"),
        (([1, 2**64], ONES), ValueError, "64 bits"),
        (([1, 2], ONES, -0.1), ValueError, "lr"),
        (([1, 2], ONES, float("nan")), ValueError, "lr"),
        (([1, 2], ONES, "fast"), TypeError, "real number"),
    ],
)
def test_a_bad_update_accepts_none_of_its_rows(client, new_table, arguments, error, says):
    table = new_table()
    with pytest.raises(error, match=says):
        table.update(*arguments)
    table.flush()
    assert client.table_stats(table.name) == (0, 0)
    table.update([1], [[1, 1]])
    assert table.lookup([1, 2]).tolist() == [[-1, -1], [0, 0]]


@pytest.mark.parametrize(
    ("settings", "error", "says"),
    [
        ({"dim": None}, ValueError, "give its dim"),
        ({"dim": 0}, ValueError, "dim"),
        ({"dim": -1}, ValueError, "dim"),
        ({"dim": 2**40}, ValueError, "dim"),
        ({"dim": 2.5}, TypeError, "dim"),
        ({"optimizer": "sgd"}, TypeError, "embank.Sgd"),
        ({"optimizer": embank.Sgd}, TypeError, "embank.Sgd"),
        ({"optimizer": embank.Sgd(lr=-1)}, ValueError, "lr"),
        ({"optimizer": embank.Adagrad(lr=0.1, eps=0)}, ValueError, "eps"),
        ({"optimizer": embank.Adam(betas=(0.9, 1.0))}, ValueError, "beta"),
        ({"init": embank.Uniform(1, -1)}, ValueError, "low"),
        ({"init": embank.Normal(0, float("inf"))}, ValueError, "std"),
        ({"init": 0}, TypeError, "embank.Zeros"),
        ({"staleness": embank.Staleness(read_bound=-1)}, ValueError, "read_bound"),
        ({"staleness": embank.Staleness(write_bound=0)}, ValueError, "write_bound"),
        ({"staleness": embank.Staleness(stride=3)}, ValueError, "stride must be 0, 2, 4, 8 or 16"),
        ({"staleness": embank.Staleness(slack=-0.1)}, ValueError, "slack"),
        ({"staleness": embank.Staleness(slack=float("nan"))}, ValueError, "slack"),
        ({"staleness": embank.Staleness(slack="some")}, TypeError, "slack"),
        ({"staleness": {"read_bound": 1}}, TypeError, "embank.Staleness"),
    ],
)
def test_impossible_settings_create_no_table(client, new_table, name, settings, error, says):
    with pytest.raises(error, match=says):
        new_table(**settings)
    assert name not in [table.name for table in client.tables()]


@pytest.mark.parametrize(
    ("cache", "says"),
    [
        ({"max_read_delay": -1}, "max_read_delay"),
        ({"flush_interval": float("nan")}, "flush_interval"),
        ({"bytes": -1}, "bytes"),
        ({"bytes": "8 gigs"}, "8GiB"),
        ({"bytes": 10}, "cannot hold one row"),
        ({"bytes": "0.01KiB"}, "=10 cannot hold one row"),
        ({"wire": "f16"}, "int8"),
    ],
)
def test_an_impossible_cache_creates_no_table(client, connect, new_table, name, cache, says):
    with pytest.raises(ValueError, match=says):
        new_table(connect(**cache))
    assert name not in [table.name for table in client.tables()]


@pytest.mark.parametrize("bad", ["", "..", "../escape", "a/b", "a b", "a\0b", "x" * 1000])
def test_a_name_cannot_be_a_path(client, bad):
    with pytest.raises(ValueError, match="name"):
        client.table(bad, dim=2)


@pytest.mark.parametrize(
    "other",
    [{"dim": 3}, {"optimizer": embank.Adam()}, {"init": embank.Normal()}],
)
def test_a_table_cannot_be_reopened_as_another(client, new_table, name, other):
    before = new_table().info
    with pytest.raises(ValueError, match=name):
        new_table(**other, staleness=embank.Staleness(read_bound=5))
    assert client.table(name).info == before


@pytest.mark.parametrize(
    ("out", "error"),
    [
        (np.zeros((2, 2)), TypeError),
        (np.zeros((3, 2), np.float32), ValueError),
        (np.zeros((2, 4), np.float32)[:, ::2], ValueError),
        (np.frombuffer(bytes(16), np.float32).reshape(2, 2), ValueError),
    ],
)
def test_an_output_that_cannot_be_filled_is_refused(new_table, out, error):
    with pytest.raises(error, match="out must be"):
        new_table().lookup([1, 2], out=out)


@pytest.mark.parametrize(
    "optimizer", [embank.Sgd(1e6), embank.Adagrad(1e6), embank.RowwiseAdagrad(1e6), embank.Adam(1e6)]
)
@pytest.mark.parametrize("wire", ["f32", "int8", "compact"])
def test_the_largest_gradients_allowed_poison_no_row(connect, new_table, optimizer, wire):
    table = new_table(connect(wire=wire), optimizer=optimizer)
    for _ in range(100):
        table.update([1], [[1e12, 1e-40]])
        assert np.isfinite(table.lookup([1])).all()
    table.flush()
    assert np.isfinite(table.read([1])[0]).all()


@pytest.mark.parametrize(
    ("arguments", "says"),
    [
        ({"address": "localhost"}, "HOST:PORT"),
        ({"address": "http://localhost:1"}, "HOST:PORT"),
        ({"address": []}, "HOST:PORT"),
        ({"timeout": 0}, "timeout"),
        ({"token": ""}, "token"),
        ({"token_file": "/no/such/file"}, "/no/such/file"),
        ({"tls_ca": __file__}, "no PEM certificate"),
    ],
)
def test_connecting_with_bad_settings_fails_at_once(arguments, says):
    with pytest.raises(ValueError, match=says):
        embank.connect(**{"address": "127.0.0.1:1", **arguments})
