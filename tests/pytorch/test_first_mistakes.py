"""What a new user gets wrong is refused in words that say what to do instead."""

import pytest
import torch
from torch import nn

import embank
from embank.torch import Optimizer, convert, resume, save
from harness import Cluster


def new_model(device=None):
    return nn.Sequential(nn.Embedding(10, 4, device=device), nn.Linear(4, 1))


def test_an_address_is_not_a_client():
    with pytest.raises(TypeError, match=r"embank\.connect"):
        convert(new_model(), "127.0.0.1:7400")


def test_a_class_is_not_a_dense_optimizer(client):
    with pytest.raises(TypeError, match=r"Adam\(model\.parameters\(\)\)"):
        Optimizer(convert(new_model(), client), dense=torch.optim.Adam)


def test_a_save_takes_the_model_itself_in_a_dictionary(client, tmp_path):
    model = convert(new_model(), client)
    with pytest.raises(TypeError, match="must be a dictionary"):
        save(tmp_path / "save", model)
    with pytest.raises(TypeError, match="must be a dictionary"):
        resume(tmp_path / "save", model, tables="roll back")
    with pytest.raises(ValueError, match=r"not its state_dict\(\)"):
        save(tmp_path / "save", {"model": model.state_dict()})
    assert embank.saves(tmp_path / "save") == []


def test_a_worker_is_told_what_needs_the_operators_token(tmp_path):
    tokens = {"EMBANK_TOKEN": "the operator's", "EMBANK_WORKER_TOKEN": "a worker's"}
    (root := tmp_path / "root").mkdir()
    with (
        Cluster(tmp_path, 1, 2, env=tokens, server_flags=["--checkpoint-root", root]) as cluster,
        embank.connect(cluster.address, token="a worker's") as client,
    ):
        with pytest.raises(embank.Denied, match=r"weights of '0'.*operator's token.*meta"):
            convert(new_model(), client)
        state = {"model": convert(new_model("meta"), client)}
        save(root / "save", state)
        with pytest.raises(embank.Denied, match=r"roll .* back.*operator's token.*skip ahead"):
            resume(root / "save", state, tables="roll back", trains=["0"])
        assert resume(root / "save", state, tables="skip ahead").steps_ahead == 0
