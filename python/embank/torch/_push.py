"""The rows' step: which gradients it takes, how they reach the client, and what becomes of them."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Sequence
from weakref import ref

import numpy as np
import torch

from embank import Batch, Client, Job, Table
from embank._client import TrackedUpdates
from embank.torch._bank import Bank
from embank.torch._dense import tables_in
from embank.torch._device import download
from embank.torch._gradient import Sparse, Stage, gradient_of, largest_of, total
from embank.torch._in_backward import UNSOUND
from embank.torch._table_module import TableModule, identity
from embank.torch._trainer import Trainer

# A little less than a table accepts, since DDP may reduce in half precision.
_LARGEST_GRADIENT = 0.9e12


class Pusher:
    """Pushes the gradients of some modules' tables, all in one native call."""

    before_push: Callable[[list[Bank]], None]
    """Hears which banks have gradients, and may refuse the step."""

    def __init__(
        self,
        modules: Sequence[TableModule],
        banks: Sequence[Bank],
        trainer: Trainer,
        dense: torch.optim.Optimizer | None,
    ) -> None:
        self._modules, self._banks, self._trainer, self._dense = modules, banks, trainer, dense
        self._weights = [it.weight() for it in banks]
        tables: dict[object, Table] = {}
        for table in (it for module in modules for it in module.tables):
            tables.setdefault(identity(table), table)
        self.tables, numbers = tuple(tables.values()), {key: number for number, key in enumerate(tables)}
        self.numbers = {it: [numbers[identity(table)] for table in it.tables] for it in banks}
        """Where each bank's tables are in ``tables``. Several banks may have one table."""
        self._clients = list(dict.fromkeys(it.client for it in banks))
        is_alone = len(self._clients) == 1 or trainer.ranks.size == 1
        counted = (it.tables[0] for it in banks if it.weight().requires_grad or not is_alone)
        self.client = _only_client(counted) or self._clients[0]
        """That of the tables that are trained."""
        self.has_pushed = self._has_agreed = False
        self._trained_clients = set[Client]()
        self._every_row: dict[tuple[int, int | None], Batch] = {}

    def pending(self, skipped: Collection[Bank] = ()) -> tuple[list[Sparse], list[Sparse]]:
        """The gradients that this step is to push, and those that the weights have now."""
        held = set(tables_in(self._dense.param_groups)) if self._dense else ()
        pending, present = [it.due for it in self._banks if it.due], []
        for weight in self._weights:
            if weight.source.bank not in skipped and (source := gradient_of(weight)):
                present.append(source)
                if source.stage is Stage.FRESH or (source.stage is Stage.SPENT and weight in held):
                    pending.append(source)
        return pending, present

    def by_table(self, sources: Sequence[Sparse]) -> dict[int, Sparse]:
        """Sums the gradients by table and row. Adagrad, Adam and norms are not linear, so they need that."""
        terms: dict[int, list[Sparse]] = {}
        for source in sources:
            for number, (batch, values) in zip(self.numbers[source.bank], source.by_table(), strict=True):
                if len(batch):
                    terms.setdefault(number, []).append(Sparse(source.bank, (batch,), values))
        return {number: total(terms[number]) for number in sorted(terms)}

    def is_sound(self, sources: list[Sparse]) -> bool:
        values = [it.values for it in self.by_table(sources).values()]
        sizes = [it.to(self._modules[0]._device) for it in largest_of(values)] if values else []
        return not sizes or bool(torch.stack(sizes).amax() <= self._limit())

    def skip(self, present: list[Sparse]) -> None:
        """Takes an empty step after an overflow. Other ranks may have had none, and would wait for it."""
        self._send([], present, Stage.USED_UP, [])

    def push(self, pending: list[Sparse], present: list[Sparse], rates: list[float]) -> None:
        for module in self._modules:
            module._follow_fsdp()
        if self._trainer.needs_vote() and not self._has_agreed:
            self._has_agreed = self._trainer.all_agree(self.is_sound(pending))
            if not self._has_agreed:
                raise ValueError(UNSOUND)
        # As in PyTorch, all rows also take a step on a gradient that `zero_grad` has left as zeros.
        stepped = dict.fromkeys(it.bank for it in pending if it.bank.steps_all_rows and not it.is_placeholder)
        self._send(pending + [self._zeros_for_all_rows(it) for it in stepped], present, Stage.PUSHED, rates)

    def _send(
        self, sources: list[Sparse], present: list[Sparse], stage: Stage, all_rates: list[float]
    ) -> None:
        """Takes the rows' step on ``sources``, which brings the ``present`` gradients to ``stage``."""
        by_table, divisor = self.by_table(sources), self._trainer.divisor()
        tables, rates = [self.tables[it] for it in by_table], [all_rates[it] for it in by_table]
        self.client = _only_client(tables) or self.client
        matrices = [it.values for it in by_table.values()]
        # What DDP has told all ranks about these gradients shares their copy from the device.
        if sizes := [it.largest.to(self._modules[0]._device) for it in sources if it.largest is not None]:
            matrices.append(torch.stack(sizes).view(-1, 1))
        arrays = download([it if it.dtype is torch.float32 else it.float() for it in matrices], divisor)
        if (
            sizes
            and not np.abs(arrays.pop()).max() * divisor <= self._limit()
            and not self._trainer.in_backward
        ):
            raise ValueError(UNSOUND)

        self.before_push(list(dict.fromkeys(it.bank for it in sources if len(it.values))))
        self._trained_clients.update(it.client for it in tables)
        for module in self._modules:
            module._calls.forget()
        batches = [it.batches[0] for it in by_table.values()]
        updates = TrackedUpdates(list(zip(tables, batches, arrays, strict=True)))
        stages = [(it, self._next_stage(it, stage)) for it in present]
        job = self.job_on(self.client)
        handovers = job._native.handovers() if job else 0
        try:
            if job and self._trainer.members:
                self._trainer.members.hand_over(lambda: job.step(updates, lr=rates))
            elif job:
                job.step(updates, lr=rates)
            elif updates:
                self.client.update_many(updates, lr=rates)
            self._note_push(stages)
        except BaseException:
            # A signal handler may raise after they were taken.
            if updates.receipts or (job and job._native.handovers() != handovers):
                self._note_push(stages)
            raise

    def _note_push(self, stages: list[tuple[Sparse, Stage]]) -> None:
        self.has_pushed, self._has_agreed = True, False
        for bank in self._banks:
            bank.due, bank.unscaled_with, bank.steps_missed = None, None, 0
            bank.era += bank.is_under_fsdp
            if bank.trainer:
                bank.trainer.has_stepped = True
        for source, stage in stages:
            source.stage = stage
            if stage is Stage.PUSHED and not (self._dense or self._trainer.in_backward):
                source.bank.pushed = ref(source)

    def _next_stage(self, source: Sparse, stage: Stage) -> Stage:
        if source.stage is Stage.SPENT:
            return stage if self._dense else Stage.PASSED_BY
        if source.stage is Stage.SET_ASIDE:
            return Stage.SPENT
        return stage if source.stage is Stage.FRESH else source.stage

    def _zeros_for_all_rows(self, bank: Bank) -> Sparse:
        """No rule moves a row of zeros that never has a gradient, so an unstored padding is left out."""
        key = bank.height, next((it.padding_idx for it in bank.modules if it._has_unstored_padding), None)
        if (batch := self._every_row.get(key)) is None:
            ids = np.arange(bank.height)
            batch = self._every_row[key] = Batch(ids[ids != key[1]])
        zeros = torch.zeros(len(batch), bank.shape[1], dtype=torch.float32, device=bank.weight().device)
        return Sparse(bank, (batch,), zeros)

    def _limit(self) -> float:
        return _LARGEST_GRADIENT / (1 if self._trainer.average else self._trainer.ranks.size)

    def job_on(self, client: Client) -> Job | None:
        if self._trainer.membership:
            return self._trainer.membership.open_job()
        return next((table.job for table in self.tables if table.client is client and table.job), None)

    def to_flush(self) -> list[Client]:
        """A closed client raises, so it comes last, and not at all if its tables were only read."""
        needed = self._trained_clients | {self.client}
        return sorted((it for it in self._clients if it in needed or not it.closed), key=lambda it: it.closed)


def _only_client(tables: Iterable[Table]) -> Client | None:
    clients = {table.client for table in tables}
    if len(clients) > 1:
        raise ValueError(
            "the model's tables belong to several clients, so a step that failed could have reached some and "
            "not the others. Open them all on one client, or make an Optimizer for each client's modules."
        )
    return next(iter(clients), None)
