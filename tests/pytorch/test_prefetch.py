"""`prefetch` gives the batches that its loader would, and leaves that loader within a trainer's reach."""

import pickle
from array import array
from collections import OrderedDict, UserDict, deque
from copy import deepcopy
from dataclasses import dataclass
from datetime import date
from types import MappingProxyType, SimpleNamespace
from typing import NamedTuple

import lightning
import numpy as np
import pytest
import torch
from lightning.pytorch.utilities.data import _update_dataloader
from torch.utils._pytree import register_pytree_node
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


@dataclass(slots=True)
class Features:
    ids: object


@dataclass(slots=True)
class Batch(Features):
    labels: int = 0


@dataclass(frozen=True)
class Frozen:
    ids: object


class Pair(NamedTuple):
    ids: object
    labels: object = None


class Opaque:
    def __init__(self, ids):
        self.ids = ids


class Registered(Opaque):
    pass


register_pytree_node(Registered, lambda it: ([it.ids], None), lambda parts, _: Registered(*parts))


def refill(buffer, number):
    (buffer.numpy() if isinstance(buffer, torch.Tensor) else buffer)[:] = number  # No version counts this.
    return buffer


def put(part, value, place=0):
    part[place] = value
    return part


def first(part):
    return part[0]


def first_id(batch):
    return batch.ids[0]


# For each kind: what is reused, how the loader puts a number into it, and how the loop reads that.
REFILLED = {
    "int32": (torch.zeros(4, dtype=torch.int32), refill, first),
    "labels": (torch.zeros(4), lambda it, n: {"y": [refill(it, n)]}, lambda it: it["y"][0][0]),
    "bfloat16": (torch.zeros(4).bfloat16(), torch.Tensor.fill_, first),
    "named tuple": (np.zeros(4), lambda it, n: Pair(refill(it, n)), first_id),
    "inherited slot": (torch.zeros(1), lambda it, n: Batch(refill(it, n)), first_id),
    "rebound slot": (Features(0), lambda it, n: setattr(it, "ids", [n]) or it, first_id),
    "frozen": (Frozen(np.zeros(1)), lambda it, n: (refill(it.ids, n), it)[1], first_id),
    "namespace": (SimpleNamespace(), lambda it, n: setattr(it, "ids", [n]) or it, first_id),
    "registered": (torch.zeros(1), lambda it, n: Registered(refill(it, n)), first_id),
    "list": ([0], put, first),
    "numbers": ({}, put, first),
    "numbers inside": ({}, lambda it, n: (n, put(it, n)), lambda it: it[1][0]),
    "dates": ({}, lambda it, n: put(it, date(2000, 1, 1 + n)), lambda it: it[0].day - 1),
    "UserDict": (UserDict(), put, first),
    "OrderedDict": (OrderedDict({0: [0]}), lambda it, n: put(it, put(it[0], n)), lambda it: it[0][0]),
    "new keys": ({}, lambda it, n: put(it, torch.ones(1), n), max),
    "bytearray": (bytearray(1), put, max),
    "array.array": (array("q", [0]), put, max),
    "deque": (deque(maxlen=3), lambda it, n: [it.append(torch.tensor(n)) or it], lambda it: it[0][-1]),
    "set": (set(), lambda it, n: [it.add(n) or it], lambda it: max(it[0])),
    "proxy": ({}, lambda it, n: MappingProxyType(put(it, torch.tensor(n))), first),
    "objects": (np.array([[0], None], object), lambda it, n: put(it, put(it[0], n)), lambda it: it[0][0]),
    "record": (np.zeros(1, [("id", int)]), lambda it, n: put(it, (n,))[0], first),
    "large array": (np.zeros(1_000_000), lambda it, n: put(it, n, 1234), np.max),
    "large tensor": (torch.zeros(1_000_000), lambda it, n: put(it, n, 1234), torch.max),
}


@pytest.mark.parametrize("depth", [1, 8])
@pytest.mark.parametrize("kind", REFILLED)
def test_a_loader_may_refill_anything(model, kind, depth):
    buffer, fill, read = deepcopy(REFILLED[kind])
    batches = prefetch((fill(buffer, number) for number in range(12)), model, depth=depth)
    assert [int(read(it)) for it in batches] == [*range(12)]


def test_a_batch_that_cannot_be_copied_is_refused_unless_it_is_promised_to_be_fresh(model):
    batches = [Opaque(torch.tensor([it])) for it in range(5)]
    with pytest.raises(RuntimeError, match=r"cannot copy a Opaque.*copy=False"):
        next(iter(prefetch(iter(batches), model)))
    assert list(prefetch(iter(batches), model, copy=False)) == batches


def test_a_copy_keeps_the_shape_of_its_batch_and_leaves_the_rest_of_a_storage(model):
    ids, learnt = torch.arange(1000)[:2], torch.ones(1, requires_grad=True)
    batch = {"ids": ids, "again": ids, "learnt": learnt, "pair": Pair(ids.shape, "name")}
    batch["itself"] = batch
    [found] = prefetch(iter([batch]), model)
    assert found["ids"] is found["again"] and found["itself"] is found and found["learnt"] is learnt
    assert found["ids"].untyped_storage().nbytes() == 16
    assert (type(found["pair"].ids), found["pair"].labels) == (torch.Size, "name")


def test_a_workers_batches_leave_shared_memory_so_that_they_hold_no_file_descriptors(model):
    loader = DataLoader(torch.arange(6), num_workers=1)
    assert next(iter(loader)).is_shared()
    assert [(it.item(), it.is_shared()) for it in prefetch(loader, model)] == [(n, False) for n in range(6)]


def test_a_loop_that_changes_a_waiting_batch_of_a_list_gets_the_rows_of_its_new_ids(model):
    expected = model(torch.arange(1, 6)).detach()
    batches = prefetch([torch.tensor([0])] * 5, {model: lambda ids: ids})
    assert torch.equal(torch.cat([model(ids.add_(1)) for ids in batches]), expected)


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


@pytest.mark.parametrize("kind", ["slices", "equal values", "the loop"])
def test_a_large_tensor_may_be_written_where_no_waiting_batch_changes(model, kind):
    whole, seen = torch.zeros(5, 100_000), []
    take = {"slices": lambda at: whole[at].fill_(1), "equal values": lambda _: whole.fill_(1)}
    loader = ([take.get(kind, lambda _: whole)(at)] for at in range(5))
    for batch in prefetch(loader, model, copy=kind != "the loop"):
        seen.append(batch[0].add_(kind == "the loop").max().item())
    assert seen == ([*range(1, 6)] if kind == "the loop" else [1] * 5)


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
