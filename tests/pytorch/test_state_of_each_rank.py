"""State that differs between ranks is kept for each, and never given to another in silence."""

from functools import partial

import pytest
import torch
from ranks import on_ranks
from torch import nn

from embank.torch import Embedding, resume, save


class Holder:
    def __init__(self, **state):
        self.state = state

    def state_dict(self):
        return self.state

    def load_state_dict(self, state):
        self.state = state


def state_of(table, rank):
    model = nn.Sequential(Embedding(table), nn.BatchNorm1d(1))
    model[1].running_mean.fill_(rank)
    return {
        "model": model,
        "stream": Holder(topic="clicks", offsets={rank: 1000 + rank}, seen=(7, [rank])),
        "random": Holder(state=torch.Generator().manual_seed(rank).get_state()),
        "average": Holder(weights=torch.full((2,), float(rank))),
        "settings": Holder(features={"user", "item", "hour"}),
    }


def contents(state):
    return repr([state["model"][1].running_mean, state["stream"].state, state["average"].state]), (
        state["random"].state["state"].tolist()
    )


def save_and_resume(folder, table, rank):
    save(folder, (first := state_of(table, rank)) | {"step": 3, "place": {"file": "a", "line": 10 * rank}})
    saved = resume(folder, later := state_of(table, 9), tables="roll back")
    assert contents(later) == contents(first)
    assert saved == {"step": 3, "place": {"file": "a", "line": 10 * rank}}
    with pytest.raises(ValueError, match=r"rank 1 saves \['of 1'\]"):
        save(folder, first | {f"of {rank}": 0})


def test_each_rank_gets_its_own_state_and_another_number_of_ranks_gets_none(client, tmp_path):
    table, folder = client.table("ads", 1), tmp_path / "run"
    on_ranks(2, partial(save_and_resume, folder), table, tmp_path)
    state = state_of(client.table("ads"), 9)
    before = contents(state), client.status()["tables"]
    for key in "stream", "random":
        with pytest.raises(ValueError, match=f"each of 2 ranks saved its own '{key}'"):
            resume(folder, {it: state[it] for it in ("model", key)}, tables="roll back")
    assert (contents(state), client.status()["tables"]) == before

    saved = resume(folder, {it: state[it] for it in ("model", "average", "settings")}, tables="roll back")
    assert state["model"][1].running_mean.item() == state["average"].state["weights"][0] == 0
    assert saved["step"] == 3 and [it["line"] for it in saved.by_rank["place"]] == [0, 10]
    for ask in saved.__getitem__, saved.get, saved.setdefault, saved.pop, lambda it: saved.pop(it, 0):
        with pytest.raises(ValueError, match="its own 'place'"):
            ask("place")
