"""`prefetch` gives the batches that its loader would, and leaves that loader within a trainer's reach."""

import pickle
from array import array
from collections import deque
from dataclasses import dataclass
from types import SimpleNamespace

import lightning
import numpy as np
import pytest
import torch
from lightning.pytorch.utilities.data import _update_dataloader
from torch.utils.data import DataLoader, DistributedSampler

from embank.torch import Embedding, Optimizer, prefetch


@pytest.fixture
def model(make_table):
    return Embedding(make_table())


class Counting(DataLoader):
    epochs = 0

    def __iter__(self):
        self.epochs += 1
        return super().__iter__()


def test_lightning_gives_a_prefetching_loader_its_ranks_share_and_a_new_order_in_each_epoch(model):
    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.model, self.seen = model, []

        def training_step(self, ids, _number):
            self.seen.append(ids.tolist())
            return self.model(ids).sum()

        def configure_optimizers(self):
            return Optimizer(self)

    def samples(loader):
        quiet = "logger", "enable_progress_bar", "enable_model_summary", "enable_checkpointing"
        trainer = lightning.Trainer(accelerator="cpu", max_epochs=2, **dict.fromkeys(quiet, False))
        # That is what Lightning does on several ranks, to whatever is a `DataLoader`.
        trainer.fit(module := Module(), _update_dataloader(loader, DistributedSampler(loader.dataset, 2, 1)))
        return module.seen

    loader = DataLoader(range(32), 4)
    expected = samples(loader)
    assert samples(prefetch(loader, model)) == expected
    assert len(expected) == 8 and expected[:4] != expected[4:]


def test_a_loader_that_is_made_again_or_pickled_still_looks_ahead_and_the_original_does_not(model):
    class Data(list):
        def __getitem__(self, index):
            taken.append(index)
            return index

    loader = DataLoader(Data(range(8)))
    wrapped = prefetch(loader, model, depth=3)
    for it, expected in (wrapped, 4), (type(wrapped)(loader.dataset), 4), (loader, 1):
        taken = []
        next(iter(it))
        assert (len(taken), len(it)) == (expected, 8)
    assert pickle.loads(pickle.dumps(prefetch(DataLoader(range(4), 2), {}))).batch_size == 2


def test_a_loader_keeps_its_state_and_its_attributes(model):
    loader = Counting(range(4))
    list(prefetch(loader, model))
    assert loader.epochs == 1
    assert prefetch(SimpleNamespace(sampler="its own"), model).sampler == "its own"


@dataclass
class Batch:
    values: object


def refill(buffer, number):
    (buffer.numpy() if isinstance(buffer, torch.Tensor) else buffer)[:] = number  # No version counts this.
    return buffer


REFILLED = {
    "int32": (torch.zeros(4, dtype=torch.int32), refill),
    "labels": (torch.zeros(4), lambda it, number: {"ids": torch.tensor([number]), "y": refill(it, number)}),
    "images": (torch.zeros(64, 64, 64), lambda it, number: [refill(it, number)]),
    "an object": (np.zeros(4), lambda it, number: Batch(refill(it, number))),
    "a dictionary": ({}, lambda it, number: it.update(ids=torch.tensor([number])) or it),
    "a list": ([0], lambda it, number: it.__setitem__(0, number) or it),
}


@pytest.mark.parametrize("kind", REFILLED)
def test_a_loader_that_refills_anything_is_refused_before_a_wrong_batch(model, kind):
    buffer, fill = REFILLED[kind]
    with pytest.raises(RuntimeError, match="overwritten"):
        next(iter(prefetch((fill(buffer, number) for number in range(5)), model)))


def test_batches_may_share_what_does_not_change(model):
    offsets, progress = torch.arange(4), {"batches": 0}

    def loader():
        for number in range(5):
            progress["batches"] += 1
            yield (
                torch.tensor([number]),
                offsets,
                progress,
                torch.ones(2).bfloat16(),
                torch.eye(2).to_sparse(),
            )

    assert [it[0].item() for it in prefetch(loader(), model)] == [0, 1, 2, 3, 4]


def test_a_batch_may_fill_its_caches_and_get_equal_numbers(model):
    def loader():
        for number in range(5):
            yield (batch := SimpleNamespace(cache=None, size=1000 + number, weight=float("nan")))
            batch.cache, batch.size = number, 1000 + number

    assert [it.size for it in prefetch(loader(), model)] == [*range(1000, 1005)]


class Books:
    __slots__ = "by_file", "last", "recent"

    def __init__(self):
        self.by_file, self.last, self.recent = array("q", [0]), [], deque(maxlen=2)

    def note(self, number):
        self.by_file[0] += 1
        self.last = [number]
        self.recent.append(torch.tensor([number]))


class Source(Books):
    __slots__ = "ids", "refer"

    def __iter__(self):
        for number in range(5):
            self.ids = torch.tensor([number])
            yield (batch := SimpleNamespace(ids=self.ids, source=self.refer(self), is_done=False))
            batch.is_done = True
            self.note(number)


@pytest.mark.parametrize("kind", ["nothing", "the loader", "its books", "a dictionary"])
def test_a_loader_may_keep_books_that_its_new_batches_refer_to(model, kind):
    loader, books = Source(), Books()
    counts = {"by_file": loader.by_file, "recent": loader.recent}
    loader.refer = {
        "nothing": lambda _: None,
        "the loader": lambda it: it,
        "its books": lambda _: books.note(0) or books,
        "a dictionary": lambda _: counts,
    }[kind]
    assert [it.ids.item() for it in prefetch(loader, model)] == [*range(5)]


@pytest.mark.parametrize("kind", ["slices", "equal values", "the loop"])
def test_a_large_tensor_may_be_written_where_no_waiting_batch_changes(model, kind):
    whole, seen = torch.zeros(5, 100_000), []
    take = {"slices": lambda at: whole[at].fill_(1), "equal values": lambda _: whole.fill_(1)}
    for batch in prefetch((deque([take.get(kind, lambda _: whole)(at)]) for at in range(5)), model):
        seen.append(batch[0].add_(kind == "the loop").max().item())
    for batch in prefetch(([take.get(kind, lambda _: whole)(at)] for at in range(5)), model):
        seen.append(batch[0].add_(kind == "the loop").max().item())
    assert seen == ([*range(1, 11)] if kind == "the loop" else [1] * 10)


def test_a_loader_may_note_a_number_in_a_batch_that_it_replays(model):
    def loader():
        stored = [{"ids": torch.tensor([number]), "replays": 0} for number in range(2)]
        for batch in stored * 3:
            batch["replays"] += 1
            yield batch

    assert [it["ids"].item() for it in prefetch(loader(), model)] == [0, 1] * 3


def test_the_training_loop_may_add_a_key_to_an_earlier_batch_that_comes_again(model):
    seen = []
    for batch in prefetch([{"ids": torch.tensor([number])} for number in range(2)] * 3, model):
        if seen:
            seen[-1]["note"] = len(seen)
        seen.append(batch)
    assert [it["ids"].item() for it in seen] == [0, 1] * 3


def test_the_training_loop_may_count_and_resize_in_a_batch_that_comes_again(model):
    for batch in prefetch([{"uses": 0, "bytes": bytearray()}] * 5, model):
        batch["uses"] += 1
        batch["bytes"].append(0)
    assert batch == {"uses": 5, "bytes": bytes(5)}


def test_the_training_loop_may_change_a_batch_that_comes_again(model):
    seen = []
    for batch in prefetch([{"count": torch.zeros(1), "labels": torch.ones(2)}] * 5, model):
        batch["labels"] = batch["labels"].clone()
        seen.append(batch["count"].add_(1).item())
    assert seen == [1, 2, 3, 4, 5]


def test_a_data_loader_may_be_its_own_iterator(make_table):
    class Resumable(torch.utils.data.DataLoader):
        def __iter__(self):
            self.batches = super().__iter__()
            return self

        def __next__(self):
            return next(self.batches)

    loader = Resumable(torch.arange(6), batch_size=2)
    prefetching = prefetch(loader, Embedding(make_table()))
    assert [it.tolist() for it in prefetching] == [[0, 1], [2, 3], [4, 5]]
    assert prefetching.loader is loader


def test_a_part_that_all_batches_share_does_not_hide_an_overwritten_one(make_table):
    def batches(shared, buffer):
        yield shared, torch.zeros(1)
        yield shared, buffer.fill_(1)
        yield shared, buffer.fill_(2)

    model = Embedding(make_table())
    with pytest.raises(RuntimeError, match="overwritten"):
        list(prefetch(batches(torch.ones(1), torch.zeros(1)), model))
