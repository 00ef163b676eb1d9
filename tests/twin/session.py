"""The things that can happen in a training job, each done to both twins.

Every prediction is compared as it is made. The tables are compared only now and then, because that takes a
flush, and most bugs need updates that are still buffered when the next thing happens.
"""

import copy
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from torch import Tensor

import embank
import embank.torch
from harness import NO_CACHE, Cluster, Node
from twin.plain import PlainTable, PlainTrainer
from twin.plan import Batch, TablePlan, Traffic, draw_cache, draw_features, pick
from twin.remote import RemoteTrainer

# Values are about 0.5, and one step moves them by about 0.01.
TOLERANCE = 1e-4


class Mismatch(AssertionError):
    """The twins differ by more than rounding."""


@dataclass(frozen=True)
class Switches:
    caching: bool
    prefetch: bool
    optimizers: list[str]


ACTIONS: dict[Callable[["Session"], object], float] = {}


def action(weight: float):
    """Makes a method one of the things that can happen, with this relative frequency."""

    def register(method):
        ACTIONS[method] = weight
        return method

    return register


class Session:
    """One seed's run. It prints what it does, which pytest shows after a failure."""

    def __init__(self, seed: int, switches: Switches, cluster: Cluster, folder: Path) -> None:
        torch.set_num_threads(1)
        torch.manual_seed(seed)
        self.rng = rng = np.random.default_rng(seed)
        self.switches, self.cluster, self.folder = switches, cluster, folder
        rules = switches.optimizers
        others = [pick(rng, *rules) for _ in range(rng.integers(4))]
        self.features = draw_features(rng, [rules[seed % len(rules)], *others])
        self.traffic = Traffic(rng, self.features)
        self.remote = self._start_trainer()
        self.plans = list(self.remote.tables)
        print(*self.plans, *self.features, sep="\n")
        self.first_values = {plan: self._read(plan)[0] for plan in self.plans}
        self.plain = PlainTrainer(self.features, self.first_values)
        self.remote.head.load_state_dict(self.plain.head.state_dict())
        self.saved: PlainTrainer | None = None
        self.can_keep_going = False  # `resume` allows that only on the very tables that were saved.
        self.lost_server: Node | None = None
        self.done: Counter[str] = Counter()
        self.largest_gap = 0.0

    def run(self, actions: int) -> None:
        weights = np.array(list(ACTIONS.values()))
        for _ in range(actions):
            self.do(self.rng.choice(list(ACTIONS), p=weights / weights.sum()))
        self.do(Session.compare_weights)
        self.remote.client.close()
        print(f"the largest gap was {self.largest_gap:.1e}")

    def do(self, method: Callable[["Session"], object]) -> None:
        print(f"{self.done.total():3} {method.__name__}")
        self.done[method.__name__] += 1
        method(self)

    @action(10)
    def train(self, is_frozen: bool = False) -> None:
        """Some steps, perhaps with accumulation, clipping, or a rate that falls a little in each."""
        rng = self.rng
        steps, accumulated = pick(rng, 1, 3, 10, 30), pick(rng, 1, 1, 1, 3)
        max_norm, decay = pick(rng, None, None, 0.5), pick(rng, 1.0, 1.0, 0.97)
        batches = [self.traffic.batch(pick(rng, 1, 16, 64)) for _ in range(steps * accumulated)]
        # A loop that ends early leaves behind rows that were prefetched and never used.
        unused = [self.traffic.batch(16) for _ in range(rng.integers(3))]
        depth = pick(rng, 1, 1, 3) * self.switches.prefetch
        for count, batch in enumerate(self.remote.prefetching(batches + unused, depth, accumulated), 1):
            self._backward(batch, 1 / accumulated)
            if rng.random() < 0.03:
                self.do(pick(rng, Session.evaluate, Session.log_a_gradient, Session.evict, Session.flush))
            if count % accumulated == 0:
                if max_norm:
                    self._compare("the gradient's norm", *(it.clip(max_norm) for it in self._twins))
                self._step()
                for plan in self.plans:
                    self._set_lr(plan, self.plain.tables[plan].lr * decay)
                if rng.random() < 0.02 and not is_frozen:  # While the next batches' rows are on their way.
                    self.do(pick(rng, Session.save, Session.resume, Session.import_weights))
            if count == len(batches):
                break

    @action(1)
    def train_on_all_rows(self) -> None:
        """A few huge batches, which leave tens of thousands of buffered updates when the rate changes."""
        for step in range(4):
            if step == 3:
                self.change_the_rate()
            self._backward(self.traffic.batch(20_000, is_skewed=False), 10)
            self.remote.head.zero_grad()
            self.plain.head.zero_grad()
            self._step()

    @action(1)
    def train_with_a_frozen_table(self) -> None:
        collected = {it.table for it in self.features if it.module == "collection"}
        frozen = [plan for plan in self.plans if plan not in collected][:1]
        for is_frozen in True, False:
            for twin in self._twins:
                for plan in frozen:
                    twin.freeze(plan, is_frozen)
            self.train(is_frozen)

    @action(3)
    def change_the_rate(self) -> None:
        for plan in self.plans:
            self._set_lr(plan, plan.optimizer.lr * pick(self.rng, 0, 0.1, 0.95, 1, 1, 1.5))

    @action(1)
    def change_the_hot_rows(self) -> None:
        self.traffic.drift()

    @action(2)
    def evaluate(self) -> None:
        is_training, mode = pick(self.rng, False, True), pick(self.rng, torch.no_grad, torch.inference_mode)
        self.remote.model.train(is_training)
        with mode():
            self._predict(self.traffic.batch(256))
        self.remote.model.train()

    @action(1)
    def skip_a_batch(self) -> None:
        """Rows are looked up, and their gradient is either never computed or thrown away."""
        pick(self.rng, self._predict, self._backward)(self.traffic.batch(16))
        self.plain.zero_grad()
        pick(self.rng, self.remote.model, self.remote.dense).zero_grad()

    @action(1)
    def log_a_gradient(self) -> None:
        """`autograd.grad` must leave nothing behind for the next step."""
        _, prediction = self._predict(self.traffic.batch(16))
        dense = list(embank.torch.dense_parameters(self.remote.model))
        torch.autograd.grad(prediction.sum(), dense, allow_unused=True, retain_graph=True)
        trained = [it for it in self.remote.model.parameters() if it.requires_grad]
        with suppress(embank.torch.WeightError):  # Unless the batch has only frozen tables.
            torch.autograd.grad(prediction.sum(), trained, allow_unused=True)

    @action(1)
    def update_without_a_module(self) -> None:
        """Calls `Table.update` directly, a few times in a row, on rows that the model uses too."""
        plan = pick(self.rng, *self.plans)
        table, plain = self.remote.tables[plan], self.plain.tables[plan]
        for _ in range(3):
            numbers = torch.from_numpy(self.rng.integers(min(plan.rows, 50), size=8))
            ids, gradients = plan.ids(numbers).numpy(), 0.1 * torch.randn(8, plan.dim)
            if pick(self.rng, False, True):
                self._compare("the rows", plain.weight[numbers], torch.from_numpy(table.lookup(ids)))
            table.update(ids, gradients.numpy(), lr=plain.lr)
            torch.nn.functional.embedding(numbers, plain.weight, sparse=True).backward(gradients)
            plain.step()

    @action(2)
    def evict(self) -> None:
        """Other rows become more popular than the model's, and push them out of any small cache."""
        strangers = self.rng.integers(1, 2**62, size=3000)
        for table in self.remote.tables.values():
            for _ in range(3):
                table.lookup(strangers)

    @action(1)
    def flush(self) -> None:
        self.remote.sparse.flush()

    @action(2)
    def save(self) -> None:
        embank.torch.save(self.folder / "save", self.remote.state)
        self.saved, self.can_keep_going = copy.deepcopy(self.plain), True

    @action(1)
    def restart(self) -> None:
        """The script ends, and a new run of it resumes, with another size of cache."""
        if self.saved is None:
            self.do(Session.save)
        self.remote.client.close()
        self.remote = self._start_trainer()
        self.resume()

    @action(1)
    def resume(self) -> None:
        if self.saved is None:
            return self.do(Session.save)
        tables = pick(self.rng, "roll back", "keep going" if self.can_keep_going else "roll back")
        print(f"    {tables}")
        # A save cannot tell whose a table is that had yet to get its first gradient, once others had.
        is_known = len({bool(it.updates.any()) for it in self.saved.tables.values()}) == 1
        trains = None if is_known else [it.name for it in self.plans]
        embank.torch.resume(self.folder / "save", self.remote.state, tables=tables, trains=trains)
        live, self.plain = self.plain, copy.deepcopy(self.saved)
        if tables == "keep going":
            for plan, saved in self.plain.tables.items():
                live.set_lr(plan, saved.lr)
            self.plain.tables = live.tables
        self.can_keep_going = tables == "keep going"

    @action(1)
    def import_weights(self) -> None:
        """Replaces a table with new weights for half of its rows, or with its own export."""
        plan, client = pick(self.rng, *self.plans), self.remote.client
        table, old = self.remote.tables[plan], self.plain.tables[plan]
        if pick(self.rng, False, True):
            url = self.folder / f"export-{self.done.total()}"
            client.export(plan.name, url)
            client.import_table(plan.name, url, overwrite=True)
            weights, imported = old.weight.detach()[:-1], old.updates[:-1] > 0
        else:
            weights, imported = self.first_values[plan].clone(), torch.arange(plan.rows) % 2 == 0
            weights[imported] = 0.5 * torch.randn(int(imported.sum()), plan.dim)
            options = {"ids": plan.all_ids()[imported], "optimizer": plan.optimizer, "init": table.init}
            client.import_table(plan.name, weights[imported].numpy(), overwrite=True, **options)
        table.reopen()
        self.plain.tables[plan] = PlainTable(plan, weights, old.lr)
        self.plain.tables[plan].updates[:-1] = imported  # An imported row starts at version 1.
        self.can_keep_going = False

    @action(1)
    def lose_a_server(self) -> None:
        """Kills a server just after a step, perhaps with its disk. The next call brings it back."""
        if self.lost_server:
            self.lost_server.start()
            self.cluster.wait_until_redundant()
            self.lost_server = None
            return
        self.lost_server = pick(self.rng, *self.cluster.servers)
        self.train()
        pick(self.rng, self.lost_server.kill, self.lost_server.destroy)()
        self.train()

    @action(1)
    def compare_weights(self) -> None:
        self.remote.sparse.drain()
        for plan, table in self.plain.tables.items():
            values, versions = self._read(plan)
            self._compare(f"the rows of {plan.name}", table.weight[:-1], values)
            self._compare(f"the versions of {plan.name}", table.updates[:-1], versions)
        for ours, theirs in zip(self.plain.head.parameters(), self.remote.head.parameters(), strict=True):
            self._compare("the dense weights", ours, theirs)

    @property
    def _twins(self) -> tuple[PlainTrainer, RemoteTrainer]:
        return self.plain, self.remote

    def _start_trainer(self) -> RemoteTrainer:
        cache = draw_cache(self.rng)  # Drawn in any case, so that the switch leaves a seed's actions alone.
        cache = cache if self.switches.caching else NO_CACHE
        print(f"    {cache}")
        return RemoteTrainer(self.features, self.cluster.address, cache)

    def _predict(self, batch: Batch) -> list[Tensor]:
        predictions = [twin.predict(batch) for twin in self._twins]
        self._compare("the predictions", *predictions)
        return predictions

    def _backward(self, batch: Batch, scale: float = 1.0) -> None:
        for prediction in self._predict(batch):
            (scale * torch.nn.functional.mse_loss(prediction, batch.targets)).backward()

    def _step(self) -> None:
        for twin in self._twins:
            twin.step()

    def _set_lr(self, plan: TablePlan, lr: float) -> None:
        # Only a change is passed on, so that a rate that `resume` failed to bring back stays wrong.
        if lr != self.plain.tables[plan].lr:
            for twin in self._twins:
                twin.set_lr(plan, lr)

    def _read(self, plan: TablePlan) -> tuple[Tensor, Tensor]:
        values, versions = self.remote.tables[plan].read(plan.all_ids())
        return torch.from_numpy(values), torch.from_numpy(versions.astype(np.int64))

    def _compare(self, what: str, expected: Tensor, found: Tensor) -> None:
        gaps = (expected.detach() - found.detach()).abs()
        gap = float(gaps.max())
        if not gap <= TOLERANCE:
            wrong = (~(gaps <= TOLERANCE)).nonzero().tolist()
            raise Mismatch(f"{what} differ by up to {gap:.3g}, in {len(wrong)} places such as {wrong[:3]}")
        self.largest_gap = max(self.largest_gap, gap)
