"""Which of a file's tensors an import takes."""

from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

import embank
from harness import Cluster

VALUES = np.arange(1, 13, dtype=np.float32).reshape(3, 4)
KEYS = np.array([900, 7, -1])
SGD = embank.Sgd(1.0)


def test_no_other_matrix_is_taken_for_weights_that_cannot_be_read(tmp_path: Path) -> None:
    path, other = tmp_path / "model.safetensors", {"projection": np.zeros((3, 3), np.float32)}
    with embank.local(shards=1) as client:

        def imported(**tensors: np.ndarray) -> int:
            save_file(tensors | other, path)
            return client.import_table("ads", path, optimizer=embank.Sgd(1.0), overwrite=True)

        assert imported(positions=np.ones((1, 9), np.int64)) == 3
        assert imported(weights=np.ones((5, 3), np.float32)) == 5
        for tensors in (
            {"weights": np.ones((7, 3), np.float64)},
            {"weights": np.ones(7, np.float32)},
            {"embedding": np.ones((7, 3), np.float64)},
            {"packed": np.ones((7, 3), np.int32)},
            {"packed": np.ones((3, 3), np.int32)},
            {"stacked": np.ones((2, 7, 3), np.float32)},
        ):
            with pytest.raises(ValueError, match="has no float32"):
                imported(**tensors)
        assert client.table_stats("ads")[0] == 5


@pytest.mark.parametrize(
    "keys",
    [KEYS, KEYS.astype(np.uint64), KEYS.astype(np.int32), KEYS.astype(np.uint32), KEYS[:, None], KEYS[None]],
)
def test_ids_of_another_name_are_asked_about_and_then_used(
    cluster: Cluster, name: str, tmp_path: Path, keys: np.ndarray
) -> None:
    path = tmp_path / "ads.safetensors"
    save_file({"keys": keys, "values": VALUES}, path)
    with embank.connect(cluster.address) as client:
        with pytest.raises(ValueError, match='"keys", which may hold the ids'):
            client.import_table(name, path, optimizer=SGD)
        client.import_table(name, path, optimizer=SGD, ids="keys")
        assert (client.table(name).read(keys.ravel())[0] == VALUES).all()
        client.import_table(name, path, optimizer=SGD, ids=False, overwrite=True)
        assert (client.table(name).read([0, 1, 2])[0] == VALUES).all()


@pytest.mark.parametrize(("flags", "ids"), [(["--ids", "keys"], KEYS), (["--no-ids"], [0, 1, 2])])
def test_the_command_takes_the_same_choice(
    cluster: Cluster, name: str, tmp_path: Path, flags: list[str], ids: list[int]
) -> None:
    save_file({"keys": KEYS, "values": VALUES}, tmp_path / "ads.safetensors")
    cluster.run("import", name, tmp_path / "ads.safetensors", "--optimizer", "sgd", "--lr", 1, *flags)
    with embank.connect(cluster.address) as client:
        assert (client.table(name).read(ids)[0] == VALUES).all()


def test_a_file_that_cannot_be_read_rightly_names_the_cause(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    path, ones = tmp_path / "ads.safetensors", np.ones(3, np.float32)
    with embank.connect(cluster.address) as client:
        for tensors, ids, cause in (
            ({"keys": KEYS.astype(np.float64)}, None, "may hold the ids"),
            ({"keys": KEYS.astype(np.float64)}, "keys", '"keys" is F64'),
            ({"keys": np.ones((3, 2), np.int64)}, None, "may hold the ids"),
            ({"ids": KEYS[:2]}, None, "which has 3"),
            ({"keys": KEYS}, "key", 'no tensor "key"'),
            ({"weights": VALUES.astype(np.int8), "scales": ones, "zero_points": ones}, None, "no float32"),
        ):
            save_file({"weights": VALUES} | tensors, path)
            with pytest.raises(ValueError, match=cause):
                client.import_table(name, path, optimizer=SGD, ids=ids)
        np.save(tmp_path / "ads.npy", VALUES)
        with pytest.raises(embank.FileError, match=r"ends in \.safetensors"):
            client.import_table(name, tmp_path / "ads.npy", optimizer=SGD)

        save_file({"weights": VALUES, "bias": ones}, path)
        assert client.import_table(name, path, optimizer=SGD) == 3


def test_an_import_says_that_it_leaves_deltas_out(
    cluster: Cluster, name: str, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    with embank.connect(cluster.address) as client:
        client.import_table(name, VALUES, optimizer=SGD)
        client.export(name, tmp_path)
        client.export(name, tmp_path, since=tmp_path)
        client.import_table(name, tmp_path, overwrite=True)
    assert "are not imported" in caplog.text
