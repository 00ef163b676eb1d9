"""The rows' step: which gradients it takes, how they reach the client, and what becomes of them."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial
from typing import Any
from weakref import ref

import numpy as np
import torch

from embank import Batch, Client, Job, JobEnded, Table, _packed
from embank._packed import Packed
from embank.torch import _device
from embank.torch._errors import WeightError
from embank.torch._tracing import profiled
from embank.torch.modules._table_module import TableModule, identity
from embank.torch.prefetching._tally import Program
from embank.torch.ranks._fsdp import is_fsdp_in_use
from embank.torch.saves._announcement import announce_step
from embank.torch.saves._saver import count_step
from embank.torch.saves._taking_over import slot_of
from embank.torch.state._runs import Claims
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._gradient import (
    Sparse,
    Stage,
    add_up_terms,
    gradient_of,
    largest_among,
    largest_of,
    signals_of,
    total,
)
from embank.torch.tensors._trainer import Trainer
from embank.torch.training._dense import tables_in
from embank.torch.training._in_backward import UNSOUND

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
        """The client of the tables that are trained."""
        self.has_pushed = False
        self._claims = Claims(banks)
        self.names = frozenset(it.name for it in self.tables)
        self._latest: list[ref[Sparse]] = []
        self._trained_clients = set[Client]()
        self._every_row: dict[tuple[Bank, int | None], Packed] = {}
        self._alone: dict[int, Bank] = {}
        """A bank of each table that several have."""
        self._joint: dict[tuple[Bank, ...], Bank] = {}
        """A bank with the tables of those whose gradients have come as one."""
        self._places = {bank: np.array(its) if len(its) > 1 else its[0] for bank, its in self.numbers.items()}

    def pending(self, skipped: Collection[Bank] = ()) -> tuple[list[Sparse], list[Sparse]]:
        """The gradients that this step is to push, and those that the weights have now."""
        pending, present = [it.due for it in self._banks if it.due], []
        held: set[Any] | None = None
        for bank, weight in zip(self._banks, self._weights, strict=True):
            if bank not in skipped and (source := gradient_of(weight)):
                present.append(source)
                if source.stage is Stage.FRESH:
                    pending.append(source)
                elif source.stage is Stage.SPENT and self._dense:
                    held = held or set(tables_in(self._dense.param_groups))
                    pending += [source] * (weight in held)
        return pending, present

    def merged(self, sources: Sequence[Sparse]) -> list[Sparse]:
        """Sums the gradients by table and row. Adagrad, Adam and norms are not linear, so they need that."""
        terms: dict[Bank, list[Sparse]] = {}
        for source in self._rejoined(sources):
            for term in self._apart(source) if source.bank in self._trainer.sharing else (source,):
                if term.has_rows:
                    terms.setdefault(term.bank, []).append(term)
        add_up_terms(sums := [total(it) if len(it) > 1 else it[0] for it in terms.values()])
        return sums

    def _rejoined(self, sources: Sequence[Sparse]) -> Sequence[Sparse]:
        """The ``sources``, with one gradient in place of all the parts of a ``Joint``.

        They stay apart if any has to be added to another.
        """
        parts = Counter([it.joint for it in sources])
        joints = [it for it, count in parts.items() if it and count == len(it.banks)]
        if not joints or self._trainer.sharing or len({it.bank for it in sources}) < len(sources):
            return sources
        whole = [it.as_gradient_of(self._bank_for(tuple(it.banks))) for it in joints]
        return whole + [it for it in sources if it.joint not in joints]

    def _bank_for(self, banks: tuple[Bank, ...]) -> Bank:
        if (joint := self._joint.get(banks)) is None:
            joint = self._joint[banks] = Bank([it.tables[0] for it in banks])
            self._places[joint] = np.array([self._places[it] for it in banks])
        return joint

    def _apart(self, source: Sparse) -> list[Sparse]:
        """A gradient for each of its tables, since other banks have some of them too."""
        parts = []
        for number, (batch, values) in zip(self.numbers[source.bank], source.by_table(), strict=True):
            if (bank := self._alone.get(number)) is None:
                bank = self._alone[number] = Bank([self.tables[number]])
                self._places[bank] = number
            parts.append(Sparse(bank, Packed.of(bank.packer, [batch], dated_as=source.packed), values))
        return parts

    def is_sound(self, sources: list[Sparse]) -> bool:
        merged, limit = self.merged(sources), self._limit()
        unknown = [it.values for it in merged if it.own_largest is None]
        sizes = [it.to(self._modules[0]._device) for it in largest_of(unknown)] if unknown else []
        is_sound = all(it.own_largest is None or it.own_largest <= limit for it in merged)
        return is_sound and (not sizes or bool(torch.stack(sizes).amax() <= limit))

    def vote(self) -> None:
        """Before torchft's commit, which is final. FSDP2 tells no other rank of a NaN in this one's rows."""
        for module in self._modules if is_fsdp_in_use() else ():
            module._follow_fsdp()
        members = self._trainer.members
        if members and self._trainer.fsdp_units and not members.all_agree(self.is_sound(self.pending()[0])):
            raise ValueError(UNSOUND)

    def skip(self, present: list[Sparse]) -> None:
        """Takes an empty step after an overflow. Other ranks may have had none, and would wait for it."""
        self._send([], present, None)

    def push(
        self, pending: list[Sparse], present: list[Sparse], rates: Any, objects: bool, is_tentative: bool
    ) -> None:
        """Pushes the ``pending`` gradients.

        Where ranks may object to a step, this one does so if ``objects`` is set, or if its rows' gradients
        are not sound.
        """
        for module in self._modules if is_fsdp_in_use() else ():
            module._follow_fsdp()
        if self._trainer.needs_vote() and not self._trainer.has_agreed:
            self._trainer.has_agreed = self._trainer.all_agree(self.is_sound(pending))
            if not self._trainer.has_agreed:
                self.count_step()
                raise ValueError(UNSOUND)
        # As in PyTorch, all rows also take a step on a gradient that `zero_grad` has left as zeros.
        stepped = dict.fromkeys(it.bank for it in pending if it.bank.steps_all_rows and not it.is_placeholder)
        sources = pending + [self._zeros_for_all_rows(it) for it in stepped]
        self._send(sources, present, rates, objects, is_tentative)

    def is_void(self, refusal: Exception | None) -> bool:
        """Waits to hear whether any rank has objected to the latest step. Its gradients are then kept.

        It confirms a tentative step. With a ``refusal`` it withdraws that, which ends the job, and raises.
        """
        if self._trainer.is_step_tentative:
            self._forget_calls()
        job, self._trainer.is_step_tentative = self.job_on(self.client), False
        try:
            with profiled("embank::wait_for_verdict"):
                is_void = job is not None and _packed.verdict(job, confirms=refusal is None)
        except JobEnded as error:
            if refusal:
                raise refusal from error
            raise
        if is_void:
            for source in filter(None, (it() for it in self._latest)):
                source.stage = Stage.FRESH
        return is_void

    def _send(
        self,
        sources: list[Sparse],
        present: list[Sparse],
        rates: Any,
        objects: bool = False,
        is_tentative: bool = False,
    ) -> None:
        """Takes the rows' step on ``sources``, which makes the ``present`` gradients read-only."""
        merged, divisor = self.merged(sources), self._trainer.divisor()
        if len(self._clients) > 1:
            self.client = _only_client(it.bank.tables[0] for it in merged) or self.client
            self._trained_clients.update(it.bank.client for it in merged)
        signals = [] if self._trainer.in_backward else signals_of(sources)
        arrays, largest, largest_of_all = self._in_host_memory(merged, signals)
        if not largest_of_all <= self._limit():
            self.count_step()
            raise ValueError(UNSOUND)
        objection = None
        if self._trainer.may_object:
            objection = objects or not (
                self.is_sound(merged) if largest is None else largest <= self._limit()
            )
            self._latest = list(map(ref, sources))

        self.before_push([it.bank for it in sources if it.has_rows])
        self._claims.before_push(merged)
        self.count_step()
        if not is_tentative:  # Otherwise the rest of the backward pass may yet repeat a lookup.
            self._forget_calls()
        updates = [
            (it.terms[0][0], array, rates[self._places[it.bank]])
            for it, array in zip(merged, arrays, strict=True)
        ]
        stages = [(it, Stage.SPENT if it.stage is Stage.SET_ASIDE else Stage.PUSHED) for it in present]
        job, receipts = self.job_on(self.client), list[None]()
        handovers = job._native.handovers() if job else 0
        try:
            if job or updates:
                with profiled("embank::push"):
                    push = partial(
                        _packed.push,
                        self.client,
                        job,
                        updates,
                        divisor=divisor,
                        largest=largest,
                        objection=objection,
                        is_tentative=is_tentative,
                        receipts=receipts,
                    )
                    members.hand_over(push) if (members := self._trainer.members) else push()
            self._note_push(stages, is_tentative)
        except BaseException as error:
            # A signal handler may raise after they were taken.
            if receipts or (job and job._native.handovers() != handovers):
                self._note_push(stages, is_tentative)
            is_of_job = "the same rate" in str(error) or "the same gradients" in str(error)
            if type(error) is ValueError and self._trainer.exchange and is_of_job:
                # A loop that skips NaNs would skip on this rank alone.
                raise WeightError(str(error)) from None
            raise

    def count_step(self) -> None:
        """Call it before the step is handed over, and also for one that fails or is left out."""
        trainer, client, program = self._trainer, self.client, Program.of(self.client)
        job = None if trainer.membership else self.job_on(client)
        if is_unfenced := job is not None:
            program.join(job, self.names)
        program.count_batches(is_step=True)
        has_marks = any(it.counts.mark for it in program.tallies)  # Each rank has its own.
        is_even = trainer.is_synchronous and not (has_marks or trainer.is_in_join())
        seat = slot_of(trainer.ranks, is_even), is_unfenced
        for _ in range(1 + trainer.skipped_steps):
            program.count_step(self.names, trainer.ranks.size, seat)
            count_step(client)
        trainer.skipped_steps, trainer.scalers_verdict = 0, None
        program.tell(client)
        announce_step(client, self.tables)

    def _in_host_memory(
        self, sources: list[Sparse], signals: list[Any]
    ) -> tuple[list[Any], float | None, float]:
        """The gradients' values in host memory, their largest number if that is known, and the largest that
        DDP's signals show for any rank.
        """
        arrays, sizes = [it.terms[0][1] for it in sources], [it.own_largest for it in sources]
        on_device = []
        for place, values in enumerate(arrays):
            if type(values) is not np.ndarray:
                arrays[place] = values = values if values.dtype is torch.float32 else values.float()
                if _device.is_host(values.device):
                    arrays[place] = values.contiguous().numpy()
                else:
                    on_device.append(place)
        device = self._modules[0]._device
        told: Any = torch.cat([it.to(device) for it in signals]).abs().amax() if signals else 0.0
        if on_device:  # The sizes share the gradients' copy.
            matrices = [arrays[it] for it in on_device]
            own = [it.to(device) for it in largest_of(matrices)]
            matrices.append(torch.stack([*own, *[told] * bool(signals)]).view(-1, 1))
            with profiled("embank::wait_for_gradients"):
                *found, last = _device.download(matrices, sources[0].bank.packer)
            for place, array, size in zip(on_device, found, last[:, 0].tolist(), strict=False):
                arrays[place], sizes[place] = array, size
            told = last[-1, 0] if signals else 0.0
        return arrays, largest_among(sizes), float(told if on_device or not signals else told.tolist())

    def _forget_calls(self) -> None:
        for module in self._modules:
            module._calls.forget()

    def _note_push(self, stages: list[tuple[Sparse, Stage]], is_tentative: bool) -> None:
        self.has_pushed, self._trainer.has_agreed, self._trainer.is_step_tentative = True, False, is_tentative
        for bank in self._banks:
            bank.due, bank.unscaled_with, bank.steps_missed = None, None, 0
            bank.is_cleared_too_soon = False
            bank.era += bank.is_under_fsdp
            if bank.trainer:
                bank.trainer.has_stepped = True
        for source, stage in stages:
            source.stage = stage
            if stage is Stage.PUSHED and not (self._dense or self._trainer.in_backward):
                source.bank.pushed = ref(source)

    def _zeros_for_all_rows(self, bank: Bank) -> Sparse:
        """No rule moves a row of zeros that never has a gradient, so an unstored padding is left out."""
        key = bank, next((it.padding_idx for it in bank.modules if it._has_unstored_padding), None)
        if (packed := self._every_row.get(key)) is None:
            ids = np.arange(bank.height)
            packed = self._every_row[key] = Packed.of(bank.packer, [Batch(ids[ids != key[1]])])
        zeros = torch.zeros(len(packed), bank.shape[1], dtype=torch.float32, device=bank.weight().device)
        return Sparse(bank, packed, zeros)

    def _limit(self) -> float:
        return _LARGEST_GRADIENT / (1 if self._trainer.average else self._trainer.ranks.size)

    def job_on(self, client: Client) -> Job | None:
        if self._trainer.membership:
            return self._trainer.membership.open_job()
        if not client._jobs:
            return None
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
