"""Tables with `storage="int16"`, outside of jobs."""

import json
import pickle
from dataclasses import replace

import numpy as np
import pytest

import embank
import embank.serving

IDS = np.arange(50)
OPTIMIZERS = [
    embank.Sgd(0.1, weight_decay=0.01),
    embank.Adagrad(0.1),
    embank.RowwiseAdagrad(0.1),
    embank.Adam(0.1),
    embank.Ftrl(0.1, l1=0.5),
]


def matrix(dim, seed=0):
    return np.random.default_rng(seed).normal(size=(len(IDS), dim)).astype(np.float32)


def grid(rows):
    return 2 ** np.ceil(np.log2(np.abs(rows).max(axis=1, keepdims=True).astype(float).clip(1e-30) / 32767))


def rounded(rows):
    return (np.rint(rows / grid(rows)) * grid(rows)).astype(np.float32)


@pytest.mark.parametrize("cache", [{"bytes": 0}, {}, {"wire": "compact"}], ids=["plain", "solo", "compact"])
@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda it: type(it).__name__)
def test_every_optimizer_trains_as_in_f32_to_rounding(client, connect, name, optimizer, cache):
    rows = {}
    for storage in "f32", "int16":
        table = connect(**cache).table(name, 19, optimizer=optimizer, storage=storage)
        for step in range(20):
            table.lookup(IDS)
            table.update(IDS, matrix(19, step))
            if step % 4 == 3:
                table.flush()
        rows[storage] = client.table(name).read(IDS)[0]
        client.drop_table(name)
    assert (rows["int16"] == rounded(rows["int16"])).all() and (rows["f32"] != rounded(rows["f32"])).any()
    if "wire" in cache:  # Its own rounding differs between two clients.
        assert np.std(rows["int16"] - rows["f32"]) < 0.1 * np.std(rows["f32"])
    else:
        assert (abs(rows["int16"] - rows["f32"]) <= 20 * grid(rows["f32"])).all()


def test_steps_far_finer_than_the_grid_add_up(connect, new_table):
    table, level = new_table(connect(bytes=0), dim=64, storage="int16"), 2.0**-14
    table.overwrite(IDS, np.ones((len(IDS), 64), np.float32))
    for _ in range(100):
        table.update(IDS, np.full((len(IDS), 64), -level / 16, np.float32))
        table.flush()
    assert (table.read(IDS)[0] - 1).mean() == pytest.approx(100 * level / 16, rel=0.03)


@pytest.mark.parametrize("dim", [1, 2, 7, 64, 1000])
def test_values_that_are_set_or_imported_go_to_the_nearest_level(client, new_table, name, dim):
    table, values = new_table(dim=dim, storage="int16"), matrix(dim)
    table.overwrite(IDS, values)
    table.flush()
    assert (table.read(IDS)[0] == rounded(values)).all() and (table.lookup(IDS) == rounded(values)).all()
    client.import_table(name, 3 * values, optimizer=embank.Adam(0.1), storage="int16", overwrite=True)
    assert (client.table(name).read(IDS)[0] == rounded(3 * values)).all()


def test_the_largest_floats_stay_finite(client, name):
    values = np.finfo(np.float32).max * np.float32([[1, -1, 0]])
    client.import_table(name, values, optimizer=embank.Sgd(0.1), storage="int16")
    np.testing.assert_allclose(client.table(name).read([0])[0], values, rtol=1e-4)


def test_opening_keeps_the_storage_and_refuses_another(client, new_table, name):
    with pytest.raises(ValueError, match='storage must be "f32" or "int16"; got "bf16"'):
        new_table(storage="bf16")
    table = new_table(storage="int16")
    assert client.table(name).storage == pickle.loads(pickle.dumps(table)).storage == "int16"
    for open_it in lambda it: client.table(name, **it), lambda it: client.table_many({name: it}):
        with pytest.raises(ValueError, match="storage='int16'"):
            open_it({"storage": "f32"})


def test_a_restore_keeps_the_storage_or_changes_it_with_the_optimizers_state(cluster, name, tmp_path):
    def step(table):
        table.update(IDS, matrix(8, seed=1))
        table.flush()
        return table.read(IDS)[0]

    with embank.connect(cluster.address, cache=embank.CacheConfig(bytes=0)) as client:
        table = client.table(name, 8, optimizer=embank.Adam(0.1))
        table.update(IDS, matrix(8))
        saved, info = step(table), table.info
        client.checkpoint(tmp_path)
        went_on = step(table)

        cluster.run("restore", tmp_path, "--table", name, "--overwrite", "--storage", "int16")
        table = client.table(name)
        assert table.info == replace(info, storage="int16")
        assert (table.read(IDS)[0] == rounded(saved)).all()
        client.checkpoint(tmp_path)
        np.testing.assert_allclose(went_on_rounded := step(table), went_on, atol=1e-4)

        client.restore(tmp_path, tables=[name], overwrite=True)
        assert (step(client.table(name, storage="int16")) == went_on_rounded).all()
        client.restore(tmp_path, tables=[name], overwrite=True, storage="f32")
        assert (client.table(name, storage="f32").read(IDS)[0] == rounded(saved)).all()


def test_an_export_has_the_very_values_and_an_import_keeps_the_storage(cluster, name, tmp_path):
    with embank.connect(cluster.address) as client:
        table = client.table(name, 8, storage="int16")
        table.overwrite(IDS, matrix(8))
        client.export(name, tmp_path)
        for flags, storage in ((), "int16"), (("--storage", "f32"), "f32"):
            imported = json.loads(cluster.run("import", f"{name}-{storage}", tmp_path, "--json", *flags))
            assert imported["rows"] == len(IDS)
            assert (
                client.table(f"{name}-{storage}", storage=storage).read(IDS)[0] == rounded(matrix(8))
            ).all()
        table.update(IDS[::2], matrix(8)[::2])
        client.export(name, tmp_path, since=tmp_path)
    with embank.connect(cluster.address) as other:
        assert (embank.serving.Reader(tmp_path).lookup(IDS) == other.table(name).read(IDS)[0]).all()
