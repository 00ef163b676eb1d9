"""A model is never loaded or copied without its rows in silence."""

import copy
import io
import shutil
import warnings

import pytest
import safetensors.torch
import torch
from torch import nn

import embank
import embank.torch
from embank.torch import RowsMismatch, accept_current_rows, resume, save
from harness import Cluster

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

IDS = torch.arange(1, 257).view(-1, 2) * 2**40


def new_model(client, name="ads"):
    torch.manual_seed(0)
    table = client.table(name, 8, optimizer=embank.Adagrad(0.3), init=embank.Normal(0, 0.1, seed=1))
    return nn.Sequential(embank.torch.EmbeddingBag(table), nn.Linear(8, 1))


def train(model, target=1.0, ids=IDS):
    dense, sparse = torch.optim.SGD(model.parameters(), 0.1), embank.torch.Optimizer(model, rows_state="keep")
    for _ in range(5):
        dense.zero_grad()
        (model(ids) - target).square().mean().backward()
        dense.step()
        sparse.step()
    return model


@torch.no_grad()
def outputs(model):
    return model(IDS).tolist()


def snapshot(model):
    return copy.deepcopy(model.state_dict())


@pytest.fixture
def client():
    with embank.local() as client:
        yield client


@pytest.fixture
def other_cluster():
    with embank.local() as client:
        yield client


@pytest.fixture
def model(client):
    return train(new_model(client))


def through_a_file(state):
    torch.save(state, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=True)


def test_a_state_dict_loads_while_the_rows_are_the_ones_that_it_names(client, model):
    state = through_a_file(model.state_dict())
    with embank.connect(client.address) as later:
        loaded = new_model(later)
        loaded.load_state_dict(state)
        assert outputs(loaded) == outputs(model)


def test_safetensors_cannot_hold_a_moment(model):
    for state in model.state_dict(), snapshot(model):
        with pytest.raises(embank.torch.WeightError):
            safetensors.torch.save(state)


@pytest.mark.parametrize("strict", [True, False])
@pytest.mark.parametrize("ids", [IDS, IDS + 1], ids=["the same rows", "other rows"])
def test_a_state_dict_is_refused_once_the_rows_have_been_trained_on(model, ids, strict):
    best = snapshot(model)
    train(model, target=-1.0, ids=ids)
    with pytest.raises(RowsMismatch, match=r"'ads'.*1,280 updates.*2,560 updates.*embank\.torch\.save"):
        model.load_state_dict(best, strict=strict)
    with accept_current_rows():
        model.load_state_dict(best)
    assert torch.equal(model[1].weight, best["1.weight"])


def test_a_state_dict_is_refused_by_another_run_of_as_many_steps(model, other_cluster):
    other = new_model(other_cluster)
    for _ in range(2):
        with pytest.raises(RowsMismatch):
            other.load_state_dict(model.state_dict())
        train(other, target=-1.0)


def test_a_state_dict_loads_wherever_its_checkpoint_is_restored(client, model, other_cluster, tmp_path):
    state, expected = snapshot(model), outputs(model)
    client.checkpoint(tmp_path)
    for again in train(model, target=-1.0), new_model(other_cluster):
        again[0].table.client.restore(tmp_path, overwrite=True)
        again.state_dict()  # As a loader does first.
        again.load_state_dict(state)
        assert outputs(again) == expected


def test_rows_that_no_sample_covers_are_not_taken_on_trust(client, other_cluster):
    def imported(client, value):
        client.import_table(
            "ads", torch.full((1, 8), value), ids=[2**40], optimizer=embank.Sgd(1), init=embank.Zeros()
        )
        return embank.torch.Embedding(client.table("ads"))

    ours, theirs = imported(client, 1.0), imported(other_cluster, 2.0)
    ours.load_state_dict(ours.state_dict())
    with pytest.raises(RowsMismatch):
        theirs.load_state_dict(ours.state_dict())


def test_a_workers_token_is_enough_to_tell(tmp_path):
    tokens = {"EMBANK_TOKEN": "the operator's", "EMBANK_WORKER_TOKEN": "a worker's"}
    with (
        Cluster(tmp_path, 1, 2, env=tokens) as cluster,
        embank.connect(cluster.address, token="a worker's") as client,
    ):
        model = train(new_model(client))
        state = snapshot(model)
        model.load_state_dict(state)
        with pytest.raises(RowsMismatch):
            train(model).load_state_dict(state)


def test_a_state_dict_from_after_closing_cannot_vouch_for_any_rows(client):
    with embank.connect(client.address) as worker:
        model = train(new_model(worker))
    with pytest.raises(RowsMismatch, match="could not be read"):
        new_model(client).load_state_dict(model.state_dict())


def test_the_weights_of_a_plain_embedding_are_not_skipped(model):
    plain = nn.Sequential(nn.EmbeddingBag(10, 8), nn.Linear(8, 1))
    with pytest.raises(RowsMismatch, match="import_table"):
        model.load_state_dict(plain.state_dict(), strict=False)


def test_an_average_of_state_dicts_is_refused(model):
    first, second = snapshot(model), snapshot(train(model))
    with pytest.raises(embank.torch.WeightError, match="does not hold them"):
        model.load_state_dict({key: (first[key].float() + second[key]) / 2 for key in first})


@pytest.mark.parametrize("make_copy", [copy.deepcopy, torch.optim.swa_utils.AveragedModel])
def test_a_copy_shares_the_live_rows_only_if_asked_to(model, make_copy):
    with pytest.raises(embank.torch.WeightError, match=r"'ads'.*accept_current_rows"):
        make_copy(model)
    with accept_current_rows():
        assert outputs(make_copy(model)) == outputs(model)


def test_a_pickled_model_trains_the_rows_of_the_original(model, client):
    warnings.filterwarnings("ignore", ".*someone else is writing it too", embank.StalenessWarning)
    torch.save(model, file := io.BytesIO())
    unpickled = torch.load(io.BytesIO(file.getvalue()), weights_only=False)
    with unpickled[0].table.client:
        train(unpickled)
    train(twin := new_model(client, "twin"))
    with accept_current_rows():  # The unpickled one has opened the table, and so goes on with its state.
        train(twin)[0].table.flush()
    torch.testing.assert_close(*(it[0].table.read(IDS)[0] for it in (model, twin)))


def test_a_pickled_model_says_if_its_rows_have_changed(model):
    torch.save(model, file := io.BytesIO())
    loaded = [torch.load(io.BytesIO(file.getvalue()), weights_only=False) for _ in range(2)]
    with loaded[0][0].table.client, loaded[1][0].table.client:
        assert outputs(loaded[0]) == outputs(model)
        train(model)[0].table.flush()
        with pytest.warns(RuntimeWarning, match="finds other rows"):
            outputs(loaded[1])


def test_keeping_going_needs_the_saved_rows_or_their_successors(model, other_cluster, tmp_path):
    save(tmp_path, {"model": model})
    expected = outputs(model)
    assert resume(tmp_path, {"model": train(model)}, tables="keep going") == {}

    other = new_model(other_cluster)
    for _ in range(3):  # Empty, then trained as long, and then longer.
        with pytest.raises(RowsMismatch, match="roll back"):
            resume(tmp_path, {"model": other}, tables="keep going")
        train(other, target=-1.0)
    for tables in "roll back", "keep going":
        resume(tmp_path, {"model": other}, tables=tables)
        assert outputs(other) == expected
    assert resume(tmp_path, {"model": train(other)}, tables="keep going") == {}


def test_a_save_still_fits_a_table_that_loses_rows(model, tmp_path):
    table = model[0].table
    table.delete(IDS[0].numpy())
    state = copy.deepcopy(model.state_dict())
    save(tmp_path, {"model": model})
    resume(tmp_path, {"model": train(model)}, tables="roll back")
    model.load_state_dict(state)
    table.delete(IDS.numpy())
    assert resume(tmp_path, {"model": model}, tables="keep going") == {}
    with pytest.raises(RowsMismatch):
        model.load_state_dict(state)


def test_rolling_back_refuses_a_table_that_the_save_lacks(client, model, tmp_path):
    save(tmp_path, {"model": model})
    history = client.status()["history"]
    with pytest.raises(RowsMismatch, match=r"'ads_v2'.*'ads'"):
        resume(tmp_path, {"model": new_model(client, "ads_v2")}, tables="roll back")
    assert client.status()["history"] == history


def test_rolling_back_refuses_a_later_checkpoint_that_has_the_same_number(client, model, tmp_path):
    url = tmp_path / "tables"
    save(tmp_path / "run", {"model": model}, tables_url=str(url))
    shutil.rmtree(url)
    train(model, ids=IDS + 1)
    client.checkpoint(url)
    with pytest.raises(RowsMismatch, match="replaced"):
        resume(tmp_path / "run", {"model": model}, tables="roll back")
