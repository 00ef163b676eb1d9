"""Random training loops, with the rows outside the dense optimizer, and random uses of a loader.

Each does as in plain PyTorch, or is refused before anything has changed.
"""

import copy
import csv
from itertools import islice

import numpy as np
import pytest
import torch

import embank
import embank.torch
from twin.habits import LR, ROWS, TOLERANCE, Model
from twin.plan import pick
from twin.test_twin import seeds

CLEARINGS = "model", "rows", "by hand"
OTHER_CALLS = "backward", "backward", "only the top", "dense", "move", "halve", "step", "step", "momentum"


@pytest.fixture(scope="module")
def client():
    with embank.local() as client:
        yield client


class Loop:
    def __init__(self, model, client=None, prefix=""):
        self.model, self.dense = model, torch.optim.SGD(model.top.parameters(), LR)
        self.rows = torch.optim.SGD([model.users.weight, model.items.weight], LR)
        if client:
            embank.torch.convert(model, client, optimizer=embank.Sgd(LR), prefix=prefix)
            self.rows = embank.torch.Optimizer(model)

    def do(self, call, ids, choice):
        model = self.model
        if call == "backward":
            (model(ids) - 1).square().mean().backward()
        elif call == "only the top":
            model.top(model.users(ids).detach()).square().mean().backward()
        elif call in ("model", "rows", "dense"):
            getattr(self, call).zero_grad(choice)
        elif call == "move":
            model.top.bias.data += 0.01
        elif call in ("by hand", "halve"):
            for it in model.parameters():
                it.grad = None if call == "by hand" or it.grad is None else it.grad / 2
        else:
            for optimizer in (self.rows, self.dense)[:: 1 if choice else -1]:
                optimizer.step()

    def weights(self):
        return torch.cat([it.detach().clone().flatten() for it in self.model.parameters()])


@pytest.mark.parametrize("seed", seeds())
def test_a_loop_trains_alike_or_is_refused_before_any_weight_moves(client, name, seed):
    rng = np.random.default_rng(seed)
    torch.manual_seed(seed)
    model = Model()
    plain, ours = Loop(copy.deepcopy(model)), Loop(model, client, name)
    is_pushed = False
    for _ in range(300):
        call = pick(rng, *OTHER_CALLS, pick(rng, *CLEARINGS))
        arguments = torch.randint(ROWS, (16, 5)), pick(rng, False, True)
        print(call, arguments[1])
        has_gradient = (gradient := plain.model.users.weight.grad) is not None and gradient.any()
        if call == "momentum":
            if is_pushed or not has_gradient:
                continue  # Only a table that steps is refused.
            with pytest.MonkeyPatch.context() as patch, pytest.raises(embank.torch.WeightError):
                patch.setitem(ours.rows.param_groups[0], "momentum", 0.9)
                ours.rows.step()
        elif is_pushed and call in ("backward", "step"):
            with pytest.raises(embank.torch.WeightError, match="zero_grad"):
                ours.do(call, arguments[0], True)
            is_pushed = False
            for loop in ours, plain:
                loop.do("model", *arguments)
        else:
            for loop in ours, plain:
                loop.do(call, *arguments)
            if call == "step":
                is_pushed = has_gradient
            elif call in (*CLEARINGS, "halve"):
                is_pushed = False
        torch.testing.assert_close(ours.weights(), plain.weights(), rtol=0, atol=TOLERANCE)


def parse(row):
    if int(row[0]) % 7 == 6:
        raise OSError(row[0])
    return torch.tensor([int(row[0])])


def outcomes(loader, count):
    found = []
    try:
        found.extend(it.item() for it in islice(loader, count))
    except OSError as error:
        found.append(repr(error))
    return found


@pytest.mark.parametrize("seed", seeds())
def test_prefetch_gives_what_a_file_does_or_raises(client, name, tmp_path, seed):
    rng, module = np.random.default_rng(seed), embank.torch.Embedding(client.table(name, 2))
    (path := tmp_path / "ids").write_text("".join(f"{it}\n" for it in range(pick(rng, 3, 10, 16))))
    with path.open() as theirs, path.open() as ours:
        plain, reader = (map(parse, csv.reader(it)) for it in (theirs, ours))
        loader = None
        for _ in range(200):
            if loader is None or pick(rng, False, True):
                has_header = pick(rng, False, True)
                for file in theirs, ours:
                    file.seek(0)
                    list(islice(file, int(has_header)))
            if loader is None:
                iter(embank.torch.prefetch(reader, module, after_stop="restart"))  # It has been rewound.
                loader = embank.torch.prefetch(reader, module, depth=pick(rng, 1, 2, 4))
            try:
                found = outcomes(loader, count := pick(rng, 1, 3, 20))
            except RuntimeError:
                loader = None
            else:
                assert found == outcomes(plain, count)
