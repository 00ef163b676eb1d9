"""With `strict=False`, a model resumes that has gained or lost tables since its save."""

import pytest
import torch
from torch import nn
from torch.testing import assert_close
from twins import weight_of

import embank
from embank.torch import EmbeddingBagCollection, Optimizer, RowsMismatch, dense_parameters, resume, save


def job_of(tables):
    model = nn.ModuleList([EmbeddingBagCollection({it.name: it for it in tables}), nn.Linear(1, 1)])
    return {"model": model, "optimizer": Optimizer(model, dense=torch.optim.Adam(dense_parameters(model)))}


def step(job):
    """No table's gradient depends on another table."""
    (bags, top), optimizer = job.values()
    optimizer.zero_grad()
    pooled = bags({it.name: torch.arange(4) for it in bags.tables})
    (pooled.values().sin().sum() + top(torch.ones(1)).square().sum()).backward()
    optimizer.step()
    optimizer.drain()


@pytest.mark.parametrize("way", ["roll back", "keep going", "skip ahead"])
def test_the_tables_that_stay_go_on_with_their_state_and_rate(make_table, tmp_path, way):
    lost, kept, gained, wider = (make_table(dim=it, optimizer=embank.Adagrad(0.1)) for it in (8, 8, 8, 16))
    step(first := job_of([lost, kept]))
    first["optimizer"].param_groups[-1]["lr"] = 0.3
    save(tmp_path, first)
    step(first)
    expected = weight_of(kept), first["model"][1].weight.clone()
    if way != "roll back":
        resume(tmp_path, first, tables="roll back")
    untouched = list(map(weight_of, (lost, gained, wider)))

    second = job_of([wider, kept, gained])
    with pytest.raises(RowsMismatch, match="strict=False"):
        resume(tmp_path, second, tables=way)
    resume(tmp_path, second, tables=way, strict=False)
    assert_close(list(map(weight_of, (lost, gained, wider))), untouched)
    step(second)
    assert_close((weight_of(kept), second["model"][1].weight), expected)
    assert not torch.equal(weight_of(gained), untouched[1])


def forked(client, prefix):
    model = nn.Sequential(nn.EmbeddingBag(2**40, 8, device="meta"), nn.Linear(8, 1))
    embank.torch.convert(model, client, optimizer=embank.Adagrad(0.1), prefix=prefix, if_exists="keep")
    return {"model": model, "optimizer": Optimizer(model, dense=torch.optim.Adam(dense_parameters(model)))}


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("way", ["roll back", "keep going", "skip ahead"])
def test_a_model_under_a_new_prefix_is_told_how_to_get_the_saved_rows(client, tmp_path, way):
    live, ids = forked(client, "live."), torch.arange(4).view(-1, 1)
    live["model"](ids).sum().backward()
    live["optimizer"].step()
    saved = save(tmp_path, live)

    with pytest.raises(RowsMismatch, match=r"client\.restore"):
        resume(tmp_path, forked(client, "wrong."), tables=way)
    with pytest.warns(RuntimeWarning, match=r"\['wrong\.0'\] where the save has \['live\.0'\]"):
        resume(tmp_path, forked(client, "wrong."), tables=way, strict=False)

    client.restore(saved, tables={"live.0": "trial.0"}, progress=False)
    resume(tmp_path, trial := forked(client, "trial."), tables=way, strict=False)
    with torch.no_grad():
        assert_close(trial["model"](ids), live["model"](ids))
