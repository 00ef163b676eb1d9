"""Plain PyTorch twins of embank's modules, over the ids from 0 to ROWS."""

import numpy as np
import torch
from torch import Tensor, nn

import embank
from embank import _packed

ROWS = 50


def weight_of(table: embank.Table) -> Tensor:
    table.flush()
    return torch.from_numpy(table.read(np.arange(ROWS))[0])


def versions_of(table: embank.Table) -> list[int]:
    table.flush()
    return table.read(np.arange(ROWS))[1].tolist()


def plain_embedding(table: embank.Table, **options) -> nn.Embedding:
    return nn.Embedding.from_pretrained(weight_of(table), freeze=False, **options)


def plain_bag(table: embank.Table, **options) -> nn.EmbeddingBag:
    return nn.EmbeddingBag.from_pretrained(weight_of(table), freeze=False, **options)


def spy_on(monkeypatch, call: str, for_training: bool = True) -> list[list[list[int]]]:
    """Each table's distinct ids in each `fetch` or `announce` from now on, as a list that goes on growing."""
    calls, original = [], getattr(_packed, call)

    def spy(packs, option, *more):
        if call != "fetch" or option == for_training:
            calls.append([sorted(batch.distinct.tolist()) for it in packs for batch in it.batches()])
        return original(packs, option, *more)

    monkeypatch.setattr(_packed, call, spy)
    return calls


def random_ids(*shape: int) -> Tensor:
    return torch.randint(ROWS, shape)


def loss_of(output: Tensor) -> Tensor:
    """A mean, as in real training, whose gradient depends on both the values and their positions."""
    target = torch.arange(output.numel(), device=output.device).view(output.shape).sin()
    return (output.float() - target).square().mean()


def assert_close(actual: Tensor, expected: Tensor) -> None:
    torch.testing.assert_close(actual.detach().cpu(), expected.detach().cpu(), rtol=1e-5, atol=1e-5)


def assert_same_weights(converted: nn.Module, plain: nn.Module) -> None:
    """Compares every table's rows, and every dense weight."""
    for name, expected in plain.named_parameters():
        module = converted.get_submodule(name.rpartition(".")[0])
        if isinstance(module, embank.torch.Embedding | embank.torch.EmbeddingBag):
            module.table.flush()
            assert_close(torch.from_numpy(module.table.read(np.arange(len(expected)))[0]), expected)
        else:
            assert_close(converted.get_parameter(name), expected)
