"""The base of every module: its calls, its gradients, and what it does when it is saved or copied."""

from __future__ import annotations

import copy
import threading
import warnings
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from itertools import count
from typing import Any
from weakref import WeakValueDictionary, ref

import torch
from torch import Tensor, nn
from torch.nn.parallel import DistributedDataParallel

from embank import Batch, Table
from embank.torch import _anchor, _device, _fingerprint, _fsdp
from embank.torch._anchor import AnchorGradient, WeightError, is_in_backward
from embank.torch._gradients import PendingGradients
from embank.torch._lookup import Call, Ids, Key, deduplicate, fetch, key_of
from embank.torch._old_checkpoints import allow_old_anchors
from embank.torch._past import past_of
from embank.torch._pooling import Rows, prepare
from embank.torch._sharded import is_managed, is_sharded
from embank.torch._tracing import refuse_export
from embank.torch._uncopied import note_fingerprint, refuse_uncopied
from embank.torch._weight import cannot_write

MAX_BATCHES_AHEAD = 32
# Reentrant activation checkpointing runs its first pass without a graph that could keep the rows.
_CALLS_KEPT_WITHOUT_GRAPH = 8

_KEYS = count()

MODULES: WeakValueDictionary[int, TableModule] = WeakValueDictionary()
"""Every module by its ``_key``, since an operator's arguments can be numbers but not objects."""

_NOTED: ContextVar[list[TableModule] | None] = ContextVar("noted", default=None)


class TableModule(nn.Module):
    """A module that looks rows up in tables.

    Its only parameter is the anchor, a few numbers that never reach the output. Through it the rows follow
    ``to()``, ``requires_grad_()``, ``zero_grad()`` and clipping, and DDP has something to synchronise.
    """

    _takes_tensor = False
    """Whether ``forward``'s first argument is simply a tensor of ids."""
    _pads_with_zeros = True
    """If not, ``padding_idx`` is looked up like any other id."""
    _follows_padding = False
    """Whether a lookup may change that, when a compiled graph is already running."""

    def __init__(
        self,
        tables: Sequence[Table],
        *,
        padding_idx: int | None,
        device: torch.device | str | None,
        dtype: torch.dtype | None,
    ) -> None:
        super().__init__()
        for table in tables:
            if not isinstance(table, Table):
                raise TypeError(
                    f"{type(self).__name__} takes an embank table, not {type(table).__name__}: "
                    "make one with client.table(name, dim=..., optimizer=..., init=...). "
                    "It needs no row count."
                )
        self.tables = tuple(tables)
        self.padding_idx = padding_idx
        self.register_parameter(_anchor.NAME, _anchor.new_anchor(device, dtype))
        self._value = _anchor.AnchorValue(self.tables)
        _anchor.put_back([self])
        self._gradients = PendingGradients([table.name for table in tables])
        self._calls = _Calls(len(tables))
        self._pickled_with: list[_fingerprint.Fingerprint] = []
        self._register()
        allow_old_anchors()

    @property
    def anchor(self) -> Tensor:
        """The parameter that stands in for the rows."""
        return self._parameters[_anchor.NAME]  # type: ignore[return-value]

    @property
    def weight(self) -> Tensor:
        raise AttributeError  # PyTorch then asks `__getattr__`, which says why.

    @weight.setter
    def weight(self, _value: object) -> None:
        raise cannot_write(self.tables[0].name)

    def prefetch(self, input: Any, steps_ahead: int = 1) -> None:
        """Announces a later ``forward(input)``, as :meth:`embank.Table.prefetch` does, and returns at once.

        Does nothing in evaluation mode, which leaves the cache alone.
        """
        if self.training:
            announce(expect_calls([(self, key_of(self._ids_by_table(input)))]), steps_ahead)

    def reset_parameters(self) -> None:
        """Does nothing to rows that still have the first values of their table's ``init``, or else raises."""
        if self._gradients.has_had_gradient:
            raise cannot_write(self.tables[0].name)

    def register_parameter(self, name: str, param: nn.Parameter | None) -> None:
        if name != "weight":
            super().register_parameter(name, param)
        elif param is None or param is not getattr(self, "weight", None):
            raise cannot_write(self.tables[0].name)

    def state_dict(self, *args: Any, **kwargs: Any) -> Any:
        allow_old_anchors()  # For a loader that was imported after this module was made.
        return super().state_dict(*args, **kwargs)

    def get_extra_state(self) -> Tensor:
        _note(self)
        if _fingerprint.current_check() and not _fingerprint.are_rows_saved_apart():
            _anchor.refuse_changes(self)
        return note_fingerprint(self.tables, _fingerprint.encode(self._fingerprints()))

    def set_extra_state(self, state: Tensor) -> None:
        _note(self)
        refuse_uncopied(self.tables, state)
        if check := _fingerprint.current_check():
            fingerprints = _fingerprint.decode(state, len(self.tables))
            for table, saved in zip(self.tables, fingerprints, strict=True):
                check(table, saved)
            self._calls.recent = [Batch(saved.sample) for saved in fingerprints]
            self._follow_rows()
        for table in self.tables:
            past_of(table).last_move = None
        self._pickled_with = []

    def _load_from_state_dict(self, state_dict: dict[str, Any], prefix: str, *args: Any) -> None:
        if f"{prefix}_extra_state" in state_dict or not _fingerprint.current_check():
            _fingerprint.note_settled(self.tables)
        # Without a fingerprint, `strict=False` would let the dense weights load without a word.
        keys = [key for key in state_dict if key.startswith(prefix)]
        if keys and f"{prefix}_extra_state" not in keys and _fingerprint.current_check():
            raise _fingerprint.RowsMismatch(
                f"the state dict has {keys[0]!r}, but does not say which rows {self._gradients.names} had. "
                "Bring an nn.Embedding's weights to the cluster with Client.import_table. To load the dense "
                "weights alone, pass strict=False inside `with embank.torch.accept_current_rows():`."
            )
        saved, anchor = state_dict.get(prefix + _anchor.NAME), self.anchor
        if isinstance(saved, Tensor) and saved.shape != anchor.shape:  # It was one number at first.
            like = torch.zeros_like(anchor) if is_sharded(anchor) else saved.new_zeros(anchor.shape)
            state_dict[prefix + _anchor.NAME] = like
        try:
            super()._load_from_state_dict(state_dict, prefix, *args)
        finally:
            _anchor.renew_hooks(self.anchor)
            _anchor.put_back([self])  # The fingerprint says whether the rows are the same.

    def _apply(self, fn: Callable[[Tensor], Tensor], recurse: bool = True) -> TableModule:
        """This is ``to()``, which converts the gradient too, and ``to_empty()``, which leaves any value."""
        _anchor.refuse_changes(self)
        is_watched = AnchorGradient.unwatch(self.anchor) is not None
        super()._apply(fn, recurse)  # type: ignore[no-untyped-call]
        _anchor.renew_hooks(self.anchor)
        if is_watched and self.anchor.grad is not None:
            AnchorGradient.watch(self.anchor.grad, self._gradients)
        _anchor.put_back([self])
        return self

    def __getattr__(self, name: str) -> Any:
        if name == "weight":
            raise AttributeError(
                f"{type(self).__name__} has no weight: its rows are on the cluster. Read them "
                "with table.read(ids), or choose their first values with client.table(init=...)."
            )
        return super().__getattr__(name)

    def __getstate__(self) -> dict[str, Any]:
        state: dict[str, Any] = super().__getstate__()  # type: ignore[no-untyped-call]
        return state | {"_pickled_with": self._pickled_with or self._fingerprints()}

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)  # type: ignore[no-untyped-call]
        if (anchor := self.anchor).shape == (1, 1):  # As it was at first.
            anchor.data = _anchor.new_anchor(anchor.device, anchor.dtype).data
            self._value.expected = _anchor.AnchorValue(self.tables).expected
            self._value.set_tag(0)
        elif not hasattr(self._value, "tag"):  # Nor had it a tag until later.
            self._value.set_tag(0)
        self._register()

    def __deepcopy__(self, memo: dict[int, Any]) -> TableModule:
        if _fingerprint.current_check():
            warnings.warn(
                f"this copy of the model shares the live rows of {self._gradients.names}, so it is neither "
                "a snapshot nor a moving average of them. Take a snapshot with embank.torch.save. If sharing "
                "is what you want, copy inside `with embank.torch.accept_current_rows():`.",
                RuntimeWarning,
                stacklevel=2,
            )
        twin = memo[id(self)] = type(self).__new__(type(self))
        state = super().__getstate__()  # type: ignore[no-untyped-call]
        twin.__setstate__(copy.deepcopy(state, memo))
        twin._value.is_checked = False  # Its owner knows that it shares the rows, and may average the rest.
        return twin

    def _follow_rows(self) -> None:
        """Called when the table may have got other rows than this module has seen."""

    def _register(self) -> None:
        self._key = next(_KEYS)
        MODULES[self._key] = self

    def _ids_by_table(self, input: Any) -> list[Ids]:
        """The flat ids that ``forward(input)`` looks up in each of ``self.tables``."""
        raise NotImplementedError

    def _pull(self, ids: list[Ids]) -> list[Rows]:
        """The rows of these ids, for each table."""
        refuse_export(*self._gradients.names)
        anchor, with_grad = self.anchor, torch.is_grad_enabled()
        has_graph = with_grad and anchor.requires_grad
        call = self._call_for(key_of(ids), self.training and with_grad, with_grad, has_graph)
        return [Rows(self, anchor, call, number) for number in range(len(ids))]

    def _call_for(self, key: Key, training: bool, with_grad: bool, has_graph: bool) -> Call:
        """The call with its rows, which are fetched unless they are at hand."""
        self._before_lookup(training)
        self._gradients.follow_bucket()
        if with_grad and self.anchor.requires_grad:  # A compiled lookup has no graph here, but gets one.
            self._refuse_smaller_group()
            self._gradients.expect_pass(self.anchor, is_managed(self))
            if is_managed(self):
                _fsdp.watch_reductions(self)
        calls = self._calls
        # Activation checkpointing repeats forward during backward. By then other workers may
        # have changed the rows, and the gradient must belong to the values that gave the loss.
        call = calls.find_earlier(key) if is_in_backward() else None
        if call is None:
            call = calls.take_ready(key, training)
            if call is None:
                [call] = begin_calls([(self, key)], training)
                self._fetch(call, training)
            elif call.wait:
                call.wait()
            calls.remember(call, self.training, has_graph)
            for watch in list(WATCHERS.by_id.values()):
                watch.note(self, call.key, training)
        return call

    def _fetch(self, call: Call, training: bool) -> None:
        fetch(self.tables[0].client, call.lookups, for_training=training)
        if len(call.lookups) > 1:
            prepare([self], [call])

    def _before_lookup(self, training: bool) -> None:
        """Raises if something was done to the anchor that was meant for the rows."""
        if self._pickled_with:
            self._check_unpickled()
        anchor, names = self.anchor, self._gradients.names
        if type(anchor) is Tensor:
            raise WeightError(
                f"the parameter that stands in for the rows of {names} was replaced by a tensor, as by "
                f"functional_call, but a lookup always gives the rows on the cluster. {_anchor.LEAVE_IT_OUT}"
            )
        if _device.is_in_host_memory(anchor) or not training:  # A GPU is waited for only before a step.
            _anchor.refuse_changes(self)
        if training:
            _anchor.refuse_hooks(self)

    def _refuse_smaller_group(self) -> None:
        """Is asked in ``forward``, since the optimizer may never have seen the model's wrapper."""
        membership = self._gradients.membership
        if not membership or not membership.assumes_all_ranks:
            return
        size = membership.ranks.size
        if ddp := DistributedDataParallel._active_ddp_module:
            size = ddp.process_group.size()
        elif is_managed(self) and (mesh := getattr(_fsdp.stepped_anchor(self), "device_mesh", None)):
            size = mesh.size()
        if size < membership.ranks.size:
            raise WeightError(
                f"DDP or FSDP averages this model's gradients over {size} of the {membership.ranks.size} "
                f"ranks, but those of {self._gradients.names} would be averaged over all. Give the same "
                "group to embank.torch.Optimizer, as `group`. If all ranks are meant to train these rows "
                "together, pass group=torch.distributed.group.WORLD."
            )

    def _is_training_call(self) -> bool:
        return self.training and torch.is_grad_enabled()

    def _fingerprints(self) -> list[_fingerprint.Fingerprint]:
        pairs = zip(self.tables, self._calls.recent, strict=True)
        return [_fingerprint.take_if_readable(table, recent) for table, recent in pairs]

    def _check_unpickled(self) -> None:
        """Only a warning, since a model that is sent to several workers is meant to share its rows."""
        fingerprints, self._pickled_with = self._pickled_with, []
        if _fingerprint.current_check() is None:
            return
        for table, saved in zip(self.tables, fingerprints, strict=True):
            now = _fingerprint.take_afresh(table, saved)
            if not _fingerprint.is_same(saved, now):
                warnings.warn(
                    f"a pickled model does not hold the rows of embank's tables. This one was pickled with "
                    f"{saved}, but finds other rows: {now}. Keep a model with embank.torch.save.",
                    RuntimeWarning,
                    stacklevel=2,
                )


class Watch:
    """The calls that one thread makes to some modules, from when this is made until it is stopped."""

    def __init__(self, owner: object, modules: Sequence[TableModule], *, only_training: bool = False) -> None:
        """It takes the place of any that `owner` has on this thread."""
        self._modules, self._only_training = {it._key: it for it in modules}, only_training
        self._watchers, self._owner = WATCHERS.by_id, id(owner)
        self.calls: list[Request] = []
        self.in_train_mode: set[TableModule] = set()
        """The modules that were so at the first of the calls."""
        self._watchers[self._owner] = self

    def note(self, module: TableModule, key: Key, training: bool) -> None:
        if module._key in self._modules and (training or not self._only_training):
            if not self.calls:
                self.in_train_mode = {it for it in self._modules.values() if it.training}
            self.calls.append((module, key))

    def stop(self) -> None:
        self._watchers.pop(self._owner, None)


class _Watchers(threading.local):
    """Those who are learning to guess this thread's calls."""

    def __init__(self) -> None:
        self.by_id: dict[int, Watch] = {}


WATCHERS = _Watchers()


class _Calls(threading.local):
    """The calls of one module that have been guessed, and those that a backward pass may repeat.

    Each thread has its own attributes, for the ``forward`` that it is in. All threads share the slots.
    """

    __slots__ = ("_earlier", "_expected", "_lock", "_without_graph", "recent")

    def __init__(self, tables: int) -> None:
        self.ready: list[Call] = []
        """Calls whose rows were asked for at the start of the model's ``forward``."""
        self.expanded_to: tuple[int, ...] | None = None
        """If the latest call gave a row for each id, on the CPU: the shape of those ids."""
        if hasattr(self, "_lock"):  # `threading.local` calls this again in each thread.
            return
        self._lock = threading.Lock()
        self.recent: list[Batch | None] = [None] * tables
        """For each table, ids that are in use, for its fingerprint."""
        self._expected: deque[Call] = deque(maxlen=MAX_BATCHES_AHEAD + 1)
        self._earlier: list[ref[Call]] = []
        self._without_graph: deque[Call] = deque(maxlen=_CALLS_KEPT_WITHOUT_GRAPH)

    def expect(self, call: Call) -> None:
        with self._lock:
            self._expected.append(call)

    def forget_upcoming(self) -> None:
        self.ready.clear()
        with self._lock:
            self._expected.clear()

    def take_expected(self, key: Key) -> Call | None:
        with self._lock:
            for call in self._expected:
                if call.key == key:
                    # Anything older belongs to a batch that the training loop skipped.
                    while self._expected.popleft() is not call:
                        pass
                    return call
        return None

    def take_ready(self, key: Key, for_training: bool) -> Call | None:
        for call in self.ready:
            if call.is_for_training == for_training and call.key == key:
                self.ready.remove(call)
                return call
        return None

    def remember(self, call: Call, is_training: bool, has_graph: bool) -> None:
        """A call is remembered for as long as its autograd graph lives."""
        with self._lock:
            self._earlier[:] = [it for it in self._earlier if it()]
            self._earlier.append(ref(call))
        if is_training and not has_graph:
            self._without_graph.append(call)
        for index, lookup in enumerate(call.lookups):
            if lookup.size and (is_training or self.recent[index] is None):
                self.recent[index] = lookup.batch

    def forget(self) -> None:
        """After a step. Rows that were fetched ahead, or for an earlier pass, would lack it."""
        self.ready.clear()
        with self._lock:
            self._earlier.clear()
            self._without_graph.clear()

    def find_earlier(self, key: Key) -> Call | None:
        with self._lock:
            return next((call for it in reversed(self._earlier) if (call := it()) and call.key == key), None)

    def __reduce__(self) -> tuple[Any, ...]:
        return _Calls, (len(self.recent),)


Request = tuple[TableModule, Key]
"""A module, and its ids for each of its tables."""


def new_calls(requests: Sequence[Request]) -> list[Call]:
    return deduplicate(
        [(it.tables, key, it.padding_idx if it._pads_with_zeros else None) for it, key in requests]
    )


def begin_calls(requests: Sequence[Request], training: bool) -> list[Call]:
    """The call of each request, which has no rows yet. In training it is the prefetched one, if any."""
    found = [module._calls.take_expected(key) if training else None for module, key in requests]
    missing = [request for request, call in zip(requests, found, strict=True) if call is None]
    made = iter(new_calls(missing) if missing else ())
    return [call or next(made) for call in found]


def expect_calls(requests: Sequence[Request]) -> list[Call]:
    """Makes calls ahead of time. Each module keeps its own until it is given those ids."""
    calls = new_calls(requests)
    for (module, _), call in zip(requests, calls, strict=True):
        module._calls.expect(call)
        call.was_prefetched = True
    return calls


def announce(calls: Sequence[Call], steps_ahead: int) -> None:
    if wanted := [(it.table, it.batch) for call in calls for it in call.lookups]:
        wanted[0][0].client.prefetch_many(wanted, steps_ahead=steps_ahead)


def table_modules(model: nn.Module) -> list[TableModule]:
    """Every module in ``model`` that uses a table; an error if there is none."""
    if not isinstance(model, nn.Module):
        raise TypeError(f"pass the model itself, not {type(model).__name__}")
    modules = [module for module in model.modules() if isinstance(module, TableModule)]
    if not modules:
        raise ValueError(f"{type(model).__name__} holds no embank.torch module")
    return modules


@contextmanager
def adding_modules_to(models: nn.ModuleList) -> Iterator[None]:
    """Finds those that ``models`` lacks, and whose fingerprints the block takes or loads."""
    token = _NOTED.set(noted := list[TableModule]())
    try:
        yield
    finally:
        _NOTED.reset(token)
    known = set(models.modules())
    models.extend(it for it in dict.fromkeys(noted) if it not in known)


def _note(module: TableModule) -> None:
    if (noted := _NOTED.get()) is not None:
        noted.append(module)


def live_modules() -> list[TableModule]:
    """Every module of this process. Another thread may be making one meanwhile."""
    return [module for it in MODULES.valuerefs() if (module := it()) is not None]


def identity(table: Table) -> tuple[object, str]:
    """Equal for two handles that share one cache, as those of two calls to ``client.table(name)`` do."""
    return table.client, table.name
