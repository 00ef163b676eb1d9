"""Exports and imports, against the safetensors library and PyTorch."""

import json
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.torch import load_file, save_file
from trained import DIM, IDS, open_table, train

import embank
from harness import NO_CACHE, Cluster

SGD = embank.Sgd(lr=0.5)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster"), servers=2, shards=3) as running:
        yield running


@pytest.fixture
def client(cluster: Cluster) -> Iterator[embank.Client]:
    with embank.connect(cluster.address, cache=NO_CACHE) as connected:
        yield connected
        for table in connected.tables():
            connected.drop_table(table.name)
        assert not connected.status()["tables"], "a failed import left a hidden table behind"


def test_an_export_is_read_by_safetensors_and_imports_as_it_was(
    client: embank.Client, tmp_path: Path
) -> None:
    train(client, 1)
    assert client.export("ads", tmp_path) == len(IDS)
    parts = [
        load_file(tmp_path / part["name"])
        for part in json.loads((tmp_path / "index.json").read_text())["parts"]
    ]
    ids, weights = (torch.cat([part[name] for part in parts]).numpy() for name in ("ids", "weights"))
    assert sorted(ids.view(np.uint64)) == sorted(IDS)
    assert (open_table(client).read(ids)[0] == weights).all()

    assert client.import_table("copy", tmp_path) == len(IDS)
    with_unwritten = np.append(IDS, np.uint64(12345))
    assert (client.table("copy").read(with_unwritten)[0] == open_table(client).read(with_unwritten)[0]).all()
    with pytest.raises(embank.Refused, match="already has"):
        client.export("ads", tmp_path)


def test_an_empty_table_exports_and_imports(client: embank.Client, tmp_path: Path) -> None:
    open_table(client)
    assert client.export("ads", tmp_path) == client.import_table("copy", tmp_path) == 0
    assert client.table("copy").dim == DIM


def test_a_table_that_is_reopened_after_an_import_forgets_the_updates_to_its_old_rows(
    cluster: Cluster,
) -> None:
    with embank.connect(cluster.address) as client:
        table = client.table("items", dim=1, optimizer=SGD, staleness=embank.Staleness(adaptive=False))
        for _ in range(5):
            table.lookup([0])
            table.update([0], [[1]])
        assert table.stats().dirty_rows == 1
        client.import_table("items", [[3.0]], optimizer=SGD, overwrite=True)
        table.reopen()
        client.flush()
        assert table.lookup([0]).tolist() == [[3]]
        client.drop_table("items")


def test_an_embedding_is_imported_and_trains_on(client: embank.Client) -> None:
    weight = torch.nn.Embedding(1000, 5).weight
    client.import_table("items", weight, optimizer=SGD)
    table = client.table("items")
    table.update([7], np.ones((1, 5), np.float32))
    table.flush()
    expected = weight.detach().clone()
    expected[7] -= 0.5
    assert (table.read(np.arange(1000))[0] == expected.numpy()).all()


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16])
def test_one_matrix_of_a_model_is_imported(
    cluster: Cluster, client: embank.Client, tmp_path: Path, dtype: torch.dtype
) -> None:
    weight, path = torch.randn(300, 7).to(dtype), tmp_path / "model.safetensors"
    save_file({"dense.weight": torch.randn(3, 3), "items.weight": weight}, path)
    with pytest.raises(ValueError, match=r"items\.weight"):
        client.import_table("items", path, optimizer=SGD)
    cluster.run("import", "items", path, "--tensor", "items.weight", "--optimizer", "adagrad", "--lr", 0.1)
    table = client.table("items", optimizer=embank.Adagrad(lr=0.1))
    assert (table.read(np.arange(300))[0] == weight.float().numpy()).all()


@pytest.mark.parametrize(
    ("flags", "expected"),
    [
        ("sgd --weight-decay 0.25", embank.Sgd(0.5, weight_decay=0.25)),
        ("adagrad --weight-decay 0.25", embank.Adagrad(0.5, weight_decay=0.25)),
        ("rowwise-adagrad --weight-decay 0.25", embank.RowwiseAdagrad(0.5, weight_decay=0.25)),
        ("adam --weight-decay 0.25", embank.Adam(0.5, weight_decay=0.25)),
        ("ftrl --l1 0.25 --l2 2", embank.Ftrl(0.5, l1=0.25, l2=2.0)),
    ],
)
def test_an_import_takes_its_optimizers_penalties_and_refuses_anothers(
    cluster: Cluster, client: embank.Client, tmp_path: Path, name: str, flags: str, expected: object
) -> None:
    save_file({"weights": torch.ones(3, 2)}, path := tmp_path / "rows.safetensors")
    command = ["import", name, path, "--lr", 0.5, "--optimizer", *flags.split()]
    with pytest.raises(AssertionError, match="FTRL"):
        cluster.run(*command, "--weight-decay" if "ftrl" in flags else "--l1", 1)
    cluster.run(*command)
    assert client.table(name).optimizer == expected


def test_a_bad_import_says_why_and_leaves_the_live_table(client: embank.Client, tmp_path: Path) -> None:
    train(client, 1)
    client.export("ads", tmp_path)
    before, ones = client.table_stats("ads"), np.ones((3, 2), np.float32)
    for why, source, settings in [
        ("distinct", ones, {"ids": [1, 2, 1], "optimizer": SGD}),
        ("2 ids for 3 rows", ones, {"ids": [1, 2], "optimizer": SGD}),
        ("not finite", ones * np.inf, {"optimizer": SGD}),
        ("shape", ones[0], {"optimizer": SGD}),
        ("optimizer", ones, {}),
    ]:
        with pytest.raises(ValueError, match=why):
            client.import_table("ads", source, overwrite=True, **settings)
    with pytest.raises(embank.Refused, match="overwrite"):
        client.import_table("ads", tmp_path)

    part = min(tmp_path.glob("part-*"))
    whole = part.read_bytes()
    for why, damaged in ("corrupt", whole[:-1] + bytes([whole[-1] ^ 1])), ("truncated", whole[:-1]):
        part.write_bytes(damaged)
        with pytest.raises(embank.Refused, match=f"{part.name}.*{why}"):
            client.import_table("ads", tmp_path, overwrite=True)
    assert client.table_stats("ads") == before
