"""A module's calls: those that are expected, those that are fetched together, and those that may recur."""

from __future__ import annotations

import threading
import time
from collections import defaultdict, deque
from collections.abc import Sequence, Set
from itertools import chain, compress, islice
from operator import attrgetter
from typing import TYPE_CHECKING, Any
from weakref import ref

import numpy as np
import torch

from embank import _packed
from embank.torch import _device
from embank.torch.modules._stacks import Stack, split_by, stacks_of
from embank.torch.tensors._autograd import attach
from embank.torch.tensors._kernels import Form, Wanted, rows_by_part
from embank.torch.tensors._lookup import Asked, Call, fetch, seconds_to_keep
from embank.torch.tensors._pooling import form_of_offsets
from embank.torch.tensors._trainer import Trainer

if TYPE_CHECKING:
    from embank.torch.modules._table_module import TableModule

Request = tuple["TableModule", Asked, Any]
"""A module, its ids, and the offsets of its bags if they are known: as an array, or as its bytes."""

MAX_BATCHES_AHEAD = 32
# Reentrant activation checkpointing runs its first pass without a graph that could keep the rows.
_CALLS_KEPT_WITHOUT_GRAPH = 8
_DEAD_CALLS_KEPT = 64
# Several optimizers may step on one batch. After more steps than this, a watch's loop was left unfinished.
_STEPS_WATCHED = 16
_CLIENT = attrgetter("_bank.client")
_OWNERS = attrgetter("_bank.client", "_bank.trainer", "_bank.reducer")


class Watch:
    """The calls that one thread makes to some modules, from when this is made until it is stopped."""

    def __init__(
        self,
        owner: object,
        modules: dict[int, TableModule],
        groups: Sequence[Group],
        only_training: bool = False,
    ) -> None:
        """Replaces any watch that ``owner`` has on this thread. ``groups`` has the expected calls."""
        self._modules, self.groups, self._only_training = modules, groups, only_training
        self._watchers, self._owner = WATCHERS.by_id, id(owner)
        self._last_step, self._with_grad = Trainer.steps + _STEPS_WATCHED, torch.is_grad_enabled()
        self.calls: list[Request] = []
        self.in_train_mode: set[TableModule] = set()
        """The modules that were in train mode at the first of the calls."""
        self._watchers[self._owner] = self

    def note(self, request: Request, training: bool, with_grad: bool) -> None:
        # A reentrant checkpoint's call must stay out of the others' node, or DDP would hear of it twice.
        if Trainer.steps > self._last_step or (self._with_grad and not with_grad):
            return
        if request[0]._key in self._modules and (training or not self._only_training):
            if not self.calls:
                self.in_train_mode = {it for it in self._modules.values() if it.training}
            self.calls.append(request)

    def stop(self) -> bool:
        """Says whether the calls were just those that were expected.

        The garbage collector may call this in the middle of a lookup. So it takes no lock, and lookups allow
        for a watch that goes, or a call that leaves its group, at any time.
        """
        self._watchers.pop(self._owner, None)
        was_right = sum(it.taken for it in self.groups) == len(self.calls)
        return all([it.end() for it in self.groups]) and was_right


class _Watchers(threading.local):
    """This thread's open watches, by their owners."""

    def __init__(self) -> None:
        self.by_id: dict[int, Watch] = {}


WATCHERS = _Watchers()


def are_expected(keys: Set[int], with_grad: bool) -> bool:
    """Whether calls of all these modules are waiting in one group."""
    groups = (group for it in [*WATCHERS.by_id.values()] for group in it.groups)
    return any(keys <= it.keys and not it.taken and with_grad >= it.is_for_training for it in groups)


class Group:
    """Calls that are expected to follow each other, of one client. The first that comes fetches for all.

    It also gathers for all, in one autograd node, as each module has wanted its rows the last time. The calls
    of a ``Stack`` share one pack and one matrix of rows.
    """

    def __init__(self, modules: Sequence[TableModule], calls: Sequence[Call], training: bool) -> None:
        self._modules, self._calls, self.is_for_training = modules, calls, training
        self.keys, self.taken = {it._key for it in modules}, 0
        self._table, self._fetched_in, self._expiry = modules[0].tables[0], None, 0.0
        for module, call in zip(modules, calls, strict=True):
            call.group = self
            module._calls.ready.append(call)

    @staticmethod
    def all_of(modules: Sequence[TableModule], calls: Sequence[Call], training: bool) -> list[Group]:
        """One for each client, optimizer and DDP. A pass through a node runs all its weights' hooks."""
        return [Group(*it, training) for it in split_by(_OWNERS, modules, calls)]

    def serve(self, call: Call) -> None:
        """Gives the call its rows, unless they were fetched before a write that they would lack.

        Rows that have grown old are looked up again. If they are the same, the call keeps its output, since
        timing must not decide in which order gradients are added up.
        """
        if self._fetched_in is None:
            if seconds_to_keep(self._table.client):  # Otherwise each call has to ask for itself.
                self._fetch()
        elif self._fetched_in != self._state():
            call.rows, call.prepared = (), None
        elif time.monotonic() >= self._expiry:
            rows = fetch(self._modules[0]._bank, call.packs, self.is_for_training)
            if not (call.rows and all(map(np.array_equal, rows, call.rows))):
                call.rows, call.prepared = rows, None
        call.group, self.taken = None, self.taken + 1

    def end(self) -> bool:
        """Says whether all its calls were made."""
        if self.taken == len(self._calls):
            return True
        for module, call in zip(self._modules, self._calls, strict=True):
            if call.group is self:  # Its output refers back to it.
                call.group, call.prepared, call.rows = None, None, ()
                module._calls.ready[:] = [it for it in module._calls.ready if it is not call]
        return False

    def _state(self) -> object:
        client = self._table.client
        job = self._table.job if client._jobs else None
        return client._last_write, job, job and job.next_step

    def _fetch(self) -> None:
        are_own = [it.group is self for it in self._calls]
        modules, calls = list(compress(self._modules, are_own)), list(compress(self._calls, are_own))
        if not calls:
            return
        stacks = stacks_of(modules)
        packs = [it.packs(calls) for it in stacks]
        rows = iter(fetch(modules[0]._bank, [*chain.from_iterable(packs)], self.is_for_training))
        self._fetched_in = self._state()  # type: ignore[assignment]
        self._expiry = time.monotonic() - packs[0][0].age + seconds_to_keep(self._table.client)
        # A pass through a shared node reaches all its tables' signals. To a static graph, one that the first
        # step left out would be a change.
        may_share = not ((reducer := modules[0]._bank.reducer) and reducer.has_static_graph())
        by_device: dict[object, tuple[list[Call], list[Wanted]]] = defaultdict(lambda: ([], []))
        for (places, tables), its_packs in zip(stacks, packs, strict=True):
            its_modules, its_calls = [modules[it] for it in places], [calls[it] for it in places]
            its_rows = tuple(islice(rows, len(its_packs)))
            each = zip(rows_by_part(its_packs[0], its_rows[0])) if tables else [its_rows]
            for call, found in zip(its_calls, each, strict=True):
                call.rows = found
            forms: list[Any] = list(map(_expected_form, its_modules, its_calls))
            if may_share and any(forms):
                banks, parts = [it._bank for it in its_modules], [it.packs[0] for it in its_calls]
                prepared, wanted = by_device[its_modules[0]._device]
                prepared += compress(its_calls, forms)
                wanted += Wanted(banks, parts, forms, its_packs[0], its_rows[0]).only(forms)
        for device, (prepared, wanted) in by_device.items():
            place, forms = _device.place_of(device), [form for it in wanted for form in it.forms]
            for call, form, output in zip(prepared, forms, attach(wanted, prepared, device), strict=True):
                call.prepared = form, place, output


def _expected_form(module: TableModule, call: Call) -> Form | None:
    """The form of the module's latest output, if that fits this call's ids."""
    last = module._calls.form
    form = last and (call.form if last.offsets else last)
    return form if form and form.ids == call.packs[0].ids else None


class Calls(threading.local):
    """The calls of one module that have been guessed, and those that a backward pass may repeat.

    Each thread has its own attributes, for the ``forward`` that it is in. All threads share the slots.
    """

    __slots__ = ("_earlier", "_expected", "_lock", "_without_graph", "plans")

    def __init__(self) -> None:
        self.ready: list[Call] = []
        """The calls that are in a group, and wait for their ``forward``."""
        self.form: Form | None = None
        """The form of the latest call's output, unless that call had weights or was a collection's."""
        if hasattr(self, "_lock"):  # `threading.local` calls this again in each thread.
            return
        self._lock = threading.Lock()
        self.plans: dict[object, list[Stack]] = {}
        """For the sequences of modules that begin with this one: see ``stacks_of``."""
        self._expected: deque[Call] = deque(maxlen=MAX_BATCHES_AHEAD + 1)
        self._earlier: list[ref[Call]] = []
        self._without_graph: deque[Call] = deque(maxlen=_CALLS_KEPT_WITHOUT_GRAPH)

    def expect(self, call: Call) -> None:
        with self._lock:
            self._expected.append(call)

    def is_ready_for(self, asked: Asked, training: bool) -> Call | None:
        for call in self.ready:
            if (group := call.group) and group.is_for_training == training and call.is_for(asked):
                return call
        return None

    def take(self, asked: Asked, training: bool) -> Call | None:
        """The call that was made for these ids ahead of time."""
        if found := self.is_ready_for(asked, training):
            try:  # noqa: SIM105 (that takes a microsecond)
                self.ready.remove(found)
            except ValueError:  # Its group has just ended.
                pass
            return found
        if training and self._expected:
            with self._lock:
                for call in self._expected:
                    if call.is_for(asked):
                        # Anything older belongs to a batch that the training loop skipped.
                        while self._expected.popleft() is not call:
                            pass
                        return call
        return None

    def remember(self, call: Call, is_training: bool, has_graph: bool) -> None:
        """A call is remembered for as long as its autograd graph lives."""
        self._earlier.append(ref(call))
        if not len(self._earlier) % _DEAD_CALLS_KEPT:
            with self._lock:
                count = len(self._earlier)  # Another thread may be adding one.
                self._earlier[:count] = [it for it in self._earlier[:count] if it()]
        if is_training and not has_graph:
            self._without_graph.append(call)

    def forget(self) -> None:
        """Forgets the remembered calls after a step, since their rows lack that step."""
        self._earlier.clear()
        self._without_graph.clear()

    def find_earlier(self, asked: Asked) -> Call | None:
        return next((call for it in self._earlier[::-1] if (call := it()) and call.is_for(asked)), None)


def new_calls(requests: Sequence[Request]) -> list[Call]:
    """Makes a call for each request, and returns at once. Another thread removes the duplicate ids."""
    paddings, wanted = [], []
    for module, asked, _ in requests:
        paddings.append(padding := None if module.padding_idx is None else module._padding())
        for bank, (ids, ends) in zip(module._banks, asked, strict=False):
            wanted.append((bank.packer, ids, ends, padding))
    packs = iter(_packed.pack(wanted))
    # The garbage collector soon forgets a tuple of these. Lists would bring a full collection nearer.
    each = (
        zip(packs) if len(wanted) == len(requests) else (tuple(islice(packs, len(it[1]))) for it in requests)
    )
    calls = list(map(Call, each, paddings))
    for (module, asked, offsets), call in zip(requests, calls, strict=True):
        if offsets is not None:
            try:  # noqa: SIM105 (that takes a microsecond)
                call.form = form_of_offsets(module, len(asked[0][0]), offsets)
            except ValueError:  # The guess is wrong, or the module will raise.
                pass
    return calls


def announce(modules: Sequence[TableModule], calls: Sequence[Call], steps_ahead: int) -> None:
    for call in calls:
        call.is_announced = True
    for its_modules, its_calls in split_by(_CLIENT, modules, calls):
        _packed.announce([pack for it in stacks_of(its_modules) for pack in it.packs(its_calls)], steps_ahead)
