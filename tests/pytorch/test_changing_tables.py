"""With `strict=False`, a model resumes that has gained or lost tables since its save."""

import pytest
import torch
from torch import nn
from torch.testing import assert_close
from twins import weight_of

import embank
from embank.torch import EmbeddingBagCollection, Optimizer, RowsMismatch, dense_parameters, resume, save


def job_of(tables, **features):
    model = nn.ModuleList(
        [EmbeddingBagCollection({it.name: it for it in tables} | features), nn.Linear(1, 1)]
    )
    return {"model": model, "optimizer": Optimizer(model, dense=torch.optim.Adam(dense_parameters(model)))}


def step(job):
    """No table's gradient depends on another table."""
    (bags, top), optimizer = job.values()
    optimizer.zero_grad()
    pooled = bags({it: torch.arange(4) for it in bags.modes})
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


@pytest.mark.parametrize("way", ["roll back", "keep going", "skip ahead"])
def test_a_model_under_a_new_prefix_is_told_how_to_get_the_saved_rows(client, tmp_path, way):
    live, ids = forked(client, "live."), torch.arange(4).view(-1, 1)
    live["model"](ids).sum().backward()
    live["optimizer"].step()
    saved = save(tmp_path, live)

    with pytest.raises(RowsMismatch, match=r"client\.restore"):
        resume(tmp_path, forked(client, "wrong."), tables=way)
    with pytest.raises(RowsMismatch, match=r"\['wrong\.0'\] where the save has \['live\.0'\]"):
        resume(tmp_path, forked(client, "wrong."), tables=way, strict=False)
    resume(tmp_path, anew := forked(client, "anew."), tables=way, strict=False, new_tables=["anew.0"])
    assert_close(anew["model"][1].weight, live["model"][1].weight)

    client.restore(saved, tables={"live.0": "trial.0"}, progress=False)
    resume(tmp_path, trial := forked(client, "trial."), tables=way, strict=False)
    with torch.no_grad():
        assert_close(trial["model"](ids), live["model"](ids))


@pytest.mark.parametrize("way", ["roll back", "keep going", "skip ahead"])
def test_so_is_a_collection_with_one_renamed_table(client, tmp_path, way):
    ads, users, trial, gained = (client.table(it, 8) for it in ("ads", "users", "trial", "gained"))
    step(live := job_of([users], ad=ads))
    saved = save(tmp_path, live)
    step(live)
    rows = weight_of(users)

    with pytest.raises(
        RowsMismatch, match=r"\['trial'\] where the save has \['ads'\].*new_tables=\['trial'\]"
    ):
        resume(tmp_path, job_of([gained, users], ad=trial), tables=way, strict=False)
    assert torch.equal(weight_of(users), rows)
    resume(tmp_path, job_of([gained, users], ad=trial), tables=way, strict=False, new_tables=["trial"])

    client.restore(saved, tables={"ads": "fork"}, progress=False)
    assert resume(tmp_path, job_of([users], ad=client.table("fork")), tables=way, strict=False)


def test_and_one_whose_features_were_renamed_with_all_its_tables(client, tmp_path):
    step(live := job_of([client.table(f"live.{it}", 8) for it in "ab"]))
    save(tmp_path, live)
    with pytest.raises(RowsMismatch, match="new_tables"):
        resume(
            tmp_path,
            job_of([client.table(f"trial.{it}", 8) for it in "ab"]),
            tables="keep going",
            strict=False,
        )
