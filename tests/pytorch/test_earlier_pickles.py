"""Pickles name classes and functions by their paths, so those have to outlast the layout of the files."""

import pickletools
import zipfile
from pathlib import Path

import pytest
import torch
from earlier_pickles import Pickler, outputs, train, write
from earlier_saves import IDS
from torch.testing import assert_close

import embank


@pytest.fixture
def client_of_0_4(tmp_path, monkeypatch):
    with zipfile.ZipFile(Path(__file__).with_name("pickles-of-0.4.zip")) as archive:
        archive.extractall(tmp_path)
    monkeypatch.chdir(tmp_path)
    Path("cluster/address").write_text("")  # Any port will do.
    with embank.local("cluster") as client:
        yield client


def modules_named_in(file):
    with zipfile.ZipFile(file) as archive:
        [data] = (archive.read(it) for it in archive.namelist() if it.endswith("data.pkl"))
    modules = {argument.split()[0] for it, argument, _ in pickletools.genops(data) if it.name == "GLOBAL"}
    return {it for it in modules if it.startswith("embank.torch")}


def test_a_model_and_a_state_dict_that_release_0_4_pickled_load_and_train_on(client_of_0_4):
    assert modules_named_in("state.pt") == {"embank.torch._state_dict"}
    model, _ = torch.load("model.pt", pickle_module=Pickler(client_of_0_4), weights_only=False)
    assert_close(outputs(model), saved := torch.load("outputs.pt"))
    model.top.bias.data += 1
    model.load_state_dict(torch.load("state.pt", weights_only=True))
    assert_close(outputs(model), saved)
    rows = model.hashed_bag.tables[0].read([0])[0]
    with embank.torch.accept_current_rows():
        train(model)
    assert (model.hashed_bag.tables[0].read([0])[0] != rows).all()


def test_so_does_a_model_that_holds_loaders_from_prefetch(client_of_0_4):
    model = torch.load("loaders.pt", pickle_module=Pickler(client_of_0_4), weights_only=False)
    assert len(model.loaders) == 2
    for loader in model.loaders:
        assert_close(torch.cat([model.bag(ids[:, None]) for ids in loader]), model.bag(IDS[:, None]))


@pytest.mark.filterwarnings("ignore:the table")
def test_new_pickles_name_no_private_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with embank.local(shards=1) as client:
        write(client)
    for file in "state.pt", "model.pt", "loaders.pt":
        assert modules_named_in(file) == {"embank.torch.serialization"}
    assert torch.load("state.pt", weights_only=True)["hashed.weight"].source.names == ["hashed"]
