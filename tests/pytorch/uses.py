"""Gives a trained model's save and version to another model, in each way that there is."""

import uuid

import pytest
import torch

import embank
from embank.torch import RowsMismatch, export, load_version


def by_programs(model, example, url):
    exported, reader = export(model, example), embank.serving.Reader(url)

    def score(*inputs):
        wanted = zip(exported.tables, exported.ids.module()(inputs), strict=True)
        rows = [torch.from_numpy(reader.lookup(ids, table=name)) for name, ids in wanted]
        return exported.program.module()(inputs, rows)

    return score


def loaders(new, namespace, address, folder, example=None):
    """`new(client)` makes the other model, and `new(None)` its scorer. Each loader returns what scores."""

    def resume(stack, tables, **options):
        client = stack.enter_context(embank.connect(address, namespace=namespace))
        embank.torch.resume(folder / "save", {"model": (model := new(client))}, tables=tables, **options)
        return model.eval()

    def fork(stack, **options):
        client = stack.enter_context(embank.connect(address, namespace=f"fork{uuid.uuid4().hex}"))
        embank.torch.warm_start(folder / "save", model := new(client), **options)
        return model.eval()

    def scorer(_stack, **options):
        load_version(folder / "served", model := new(None), **options)
        return model

    found = {
        "keep going": lambda stack, **options: resume(stack, "keep going", **options),
        "roll back": lambda stack, **options: resume(stack, "roll back", **options),
        "warm_start": fork,
        "load_version": scorer,
    }
    if example:
        found["export"] = lambda stack, **it: by_programs(scorer(stack, **it), example, folder / "served")
    return found


def assert_same_or_refused(load, inputs, expected, *, refusal):
    """`refusal` is a pattern of the error, if the loader cannot apply the difference."""
    if refusal:
        with pytest.raises(RowsMismatch, match=refusal):
            load()
        load(resized=["*"])
    else:
        with torch.no_grad():
            torch.testing.assert_close(load()(*inputs), expected, atol=1e-5, rtol=1e-5)
