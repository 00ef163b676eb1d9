"""A data loader's wrapper that fetches rows while the steps before them compute."""

from __future__ import annotations

import sys
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from copy import copy as shallow_copy
from dataclasses import dataclass, field
from functools import partial
from itertools import repeat
from typing import Any, Generic, Literal, TypeVar
from weakref import ref

import torch
from torch import nn
from torch.utils.data import DataLoader

from embank import Job
from embank.torch.modules._calls import MAX_BATCHES_AHEAD, Group, Watch, announce, new_calls
from embank.torch.modules._guess import Guesser
from embank.torch.modules._table_module import TableModule, job_of, table_modules
from embank.torch.prefetching._batch_copy import copy_of
from embank.torch.prefetching._position import Position, bytes_of
from embank.torch.prefetching._read_ahead import (
    AfterStop,
    Held,
    ReadAhead,
    default_after_stop,
    drop_read_ahead,
    known,
    may_be_ahead_unseen,
    state_dict_of,
)
from embank.torch.prefetching._tally import Loop, Program, Source, mark_of
from embank.torch.tensors._lookup import Call

T = TypeVar("T")
M = TypeVar("M", bound=TableModule)

_USUAL_DEPTH = 2
_MAX_DEPTH = 32  # Twice the longest stride.
_MOVED = (
    "the loader's position has changed inside a loop over prefetch, so the batches that were read ahead do "
    "not come next. Call load_state_dict() on the result of prefetch(). If its position changes by itself, "
    "give prefetch a generator over the loader."
)


# Prefetching is off unless the loader is wrapped in this. Gain: a converted DLRM's step took 1.01 times the
# original's in place of 1.06 with 26 tables, and 0.99 in place of 1.10 with 400
# (journal/design/performance-of-0.2.md; medians, on the CPU at efe876e).
# Why off: only the caller has the next batches.
# Turn on: in any training loop, and most of all with small batches, where the round trip weighs most.
# Journal: journal/design/pytorch-step.md, journal/design/convert.md.
def prefetch(
    loader: Iterable[T],
    inputs: nn.Module | Mapping[M, Callable[[T], Any]],
    *,
    depth: int | None = None,
    batches_per_step: int = 1,
    after_stop: Literal["restart", "continue"] | None = None,
    copy: bool = True,
) -> Iterable[T]:
    """Yields ``loader``'s batches in their order, having asked for the rows of the next ones.

    An exception of the loader's comes in its place among the batches, and the loop may go on after it.

    If the loader has a ``state_dict()``, the result's gives the position after the last batch that your loop
    has had. ``save`` stores that position, whether you give it the loader or the result. If ``resume`` is
    given the result, the next loops also pass over the batches that the rows have seen since the save. A loop
    that the old job had left by ``break`` then yields nothing. If the old job had gone on to another loader,
    the next loop over any loader that begins with the model in ``train()`` mode passes over the rest.

    Ids are found inside any tuples, lists, dictionaries and dataclasses, and among the features of a
    ``KeyedJaggedTensor``. Under ``torch.compile``, all tables share one exchange with each server only if
    their batches are prefetched.

    Args:
        loader: Any iterable. Its worker processes, if it has any, never touch the cluster. For a
            ``DataLoader`` the result is one too, so that Lightning and the like can set its sampler.
        inputs: The model. The first step then shows where a batch keeps each module's ids: in a tensor, or
            in a row or some columns of one, perhaps plus constants. If the model computes its ids in another
            way, give for each module a function from a batch to that module's first argument. A wrong
            guess costs time, never correctness.
        depth: How many steps to look ahead. The default is the job's ``steps_ahead``: twice the stride if
            it may train in windows, and otherwise 2. Less shortens its windows, or keeps it out of them.
            With 2, a job reads a step's rows while the step before it computes. With 1, a job of several
            hosts reads them between the two steps.
        batches_per_step: How many batches make one ``step()``, if gradients are accumulated. A wrong
            number only costs time.
        after_stop: What a new loop over the loader does after one has stopped early. With ``"restart"`` it
            begins a new pass, so the batches that were read ahead are dropped. With ``"continue"`` it goes
            on, as a file does, so they are yielded first. The default is ``"restart"`` for a sequence, a
            map-style ``DataLoader`` and one with workers. For any other loader, or your own subclass with an
            ``__iter__``, that new loop raises ``RuntimeError`` unless this is given.
        copy: Whether each batch is copied when it is read ahead, so that the loader may reuse its buffers.
            ``False`` promises that the loader never changes a batch that it has yielded. The batches of a
            list or tuple are never copied.

    Example::

        for ids, labels in embank.torch.prefetch(loader, model):
            ...
    """
    if depth is not None and not 0 <= depth <= _MAX_DEPTH:
        raise ValueError(f"depth must be from 0 to {_MAX_DEPTH}, not {depth}")
    if batches_per_step < 1:
        raise ValueError(f"batches_per_step must be at least 1, not {batches_per_step}")
    if after_stop not in (None, "restart", "continue"):
        raise ValueError(f'after_stop must be "restart" or "continue", not {after_stop!r}')
    settings = depth, batches_per_step, after_stop, copy
    if isinstance(inputs, nn.Module):
        return _wrap(loader, _Prefetcher[T](table_modules(inputs), {}, *settings))
    if not isinstance(inputs, Mapping) or not all(isinstance(key, TableModule) for key in inputs):
        raise TypeError("inputs must be the model, or like {model.bag: lambda batch: batch[0]}")
    return _wrap(loader, _Prefetcher(list(inputs), inputs, *settings))


def _wrap(loader: Iterable[T], prefetcher: _Prefetcher[T], lacks_batches: bool = False) -> Iterable[T]:
    """``lacks_batches`` is for the copy of a loader from which batches were held."""
    wrapped: Iterable[T]
    if issubclass(type(loader), DataLoader):
        wrapped = _view_as(_prefetching_subclass(loader, prefetcher), loader)
    else:
        wrapped = (_StatefulPrefetching if hasattr(loader, "state_dict") else Prefetching)(loader, prefetcher)
    ReadAhead.of(loader).is_missing |= lacks_batches
    return wrapped


def _prefetching_subclass(loader: Any, prefetcher: _Prefetcher[T]) -> type:
    """A subclass of the loader's class that prefetches.

    It holds the settings itself, since Lightning makes a new loader of the same class to set its sampler.
    """
    plain = type(loader)

    def own(self: Any) -> Any:
        """The loader that was wrapped, unless ``self`` has been made anew."""
        return loader if vars(self) is vars(loader) else self

    def iterate(self: Any) -> Iterator[T]:
        state_dict = partial(plain.state_dict, own(self)) if hasattr(plain, "state_dict") else None
        return prefetcher.iterate(own(self), partial(plain.__iter__, own(self)), state_dict)

    def state_dict(self: Any) -> Any:
        return ReadAhead.of(own(self)).state(partial(plain.state_dict, own(self)))

    def load_state_dict(self: Any, *args: Any, **options: Any) -> Any:
        result = plain.load_state_dict(own(self), *args, **options)
        drop_read_ahead(own(self))
        return result

    def delete(self: Any) -> None:
        if own(self) is self and hasattr(plain, "__del__"):  # The loader cleans up for itself.
            plain.__del__(self)

    def reduce(self: Any, _protocol: int = 0) -> tuple[Any, ...]:
        unwrapped = _view_as(plain, self) if own(self) is self else loader
        return _wrap, (unwrapped, prefetcher, ReadAhead.of(own(self)).is_ahead())

    members: dict[str, Any] = {"__iter__": iterate, "__reduce_ex__": reduce, "__del__": delete}
    members["_own_parts"] = lambda self: (ReadAhead.of(own(self)), prefetcher)
    members["__copy__"] = lambda self: _wrap_a_copy(*reduce(self)[1])
    members.update((it.__name__, it) for it in (state_dict, load_state_dict) if hasattr(plain, it.__name__))
    if not hasattr(loader, "loader"):
        members["loader"] = loader
    return type(plain.__name__, (plain,), members)


def _view_as(kind: type, loader: object) -> Any:
    """The same loader under another class. They share all state, such as workers and a saved position."""
    view: object = object.__new__(kind)
    object.__setattr__(view, "__dict__", vars(loader))
    return view


def _wrap_a_copy(loader: Iterable[T], prefetcher: _Prefetcher[T], lacks_batches: bool) -> Iterable[T]:
    return _wrap(shallow_copy(loader), prefetcher, lacks_batches)


class Prefetching(Generic[T]):
    """Like the loader that it wraps, it has a length and can be iterated once for each epoch."""

    _read_ahead: ReadAhead

    def __init__(self, loader: Iterable[T], prefetcher: _Prefetcher[T]) -> None:
        self.loader, self._prefetcher = loader, prefetcher

    def __iter__(self) -> Iterator[T]:
        state_dict = getattr(self.loader, "state_dict", None)
        return self._prefetcher.iterate(self.loader, partial(iter, self.loader), state_dict)

    def __len__(self) -> int:
        return len(self.loader)  # type: ignore[arg-type]

    def __reduce__(self) -> tuple[Any, ...]:
        return _wrap, (self.loader, self._prefetcher, self._read_ahead.is_ahead()), self._labels() or None

    def __copy__(self) -> Iterable[T]:
        twin = _wrap_a_copy(self.loader, self._prefetcher, self._read_ahead.is_ahead())
        vars(twin).update(self._labels())
        return twin

    def _own_parts(self) -> tuple[ReadAhead, _Prefetcher[T]]:
        return self._read_ahead, self._prefetcher

    def _labels(self) -> dict[str, Any]:
        return {name: it for name, it in vars(self).items() if not _is_wrappers(name)}

    def __getattr__(self, name: str) -> Any:
        """Frameworks look for a loader's ``sampler`` or ``set_epoch``, and skip a loader that has none."""
        if _is_wrappers(name):
            raise AttributeError(name)
        return getattr(self.loader, name)

    def __setattr__(self, name: str, value: Any) -> None:
        """Sets the attribute on the loader. The wrapper keeps it only if the loader takes none, as a list."""
        if name == "loader":
            self._read_ahead = ReadAhead.of(value)
        elif not _is_wrappers(name):
            try:
                return setattr(self.loader, name, value)
            except AttributeError:
                if hasattr(self.loader, name):
                    raise
        super().__setattr__(name, value)

    def __delattr__(self, name: str) -> None:
        if name in vars(self):
            super().__delattr__(name)
        else:
            delattr(self.loader, name)


class _StatefulPrefetching(Prefetching[T]):
    """Frameworks save whatever has these two methods, so only a stateful loader's wrapper has them."""

    def state_dict(self) -> Any:
        return state_dict_of(self.loader)

    def load_state_dict(self, *args: Any, **options: Any) -> Any:
        result = self.loader.load_state_dict(*args, **options)  # type: ignore[attr-defined]
        drop_read_ahead(self.loader)
        return result


def is_loader(value: object) -> bool:
    """Such an object holds no tables, and its ``state_dict()`` may begin a pass."""
    nodes = sys.modules.get("torchdata.nodes")
    return isinstance(value, (DataLoader, Prefetching, nodes.Loader if nodes else ()))


def refuse_unseen_position(key: str, stateful: object) -> None:
    """Raises if this is a loader whose ``state_dict()`` may count batches that no loop has had yet."""
    if not isinstance(stateful, Iterable) or isinstance(stateful, nn.Module | Mapping):
        return
    if not _is_wrapper(stateful) and may_be_ahead_unseen(stateful):
        raise RuntimeError(
            f"the position of state[{key!r}] may be ahead of your loop, since prefetch reads ahead in "
            "something that may draw on it. Give prefetch the stateful loader itself, as in "
            "tqdm(prefetch(loader, model)). For a stateful sampler or data set, use torchdata's "
            f"StatefulDataLoader. If prefetch does not advance it, save prefetch(state[{key!r}], model)."
        )


def loaders_in(state: Mapping[str, Any], others: Collection[str] = ()) -> dict[str, Source]:
    """The results of ``prefetch``, the loaders that it has been given, and those under the ``others``."""
    found = {key: it._own_parts()[0] if _is_wrapper(it) else known(it) for key, it in state.items()}
    return {key: (it or ReadAhead.of(state[key])).source for key, it in found.items() if it or key in others}


def prefetches_in(state: Mapping[str, Any]) -> dict[str, int]:
    """The ``batches_per_step`` of each result of ``prefetch``."""
    return {key: it._own_parts()[1]._batches_per_step for key, it in state.items() if _is_wrapper(it)}


def _is_wrapper(value: object) -> bool:
    return getattr(getattr(type(value), "__iter__", None), "__module__", None) == __name__


def _is_wrappers(attribute: str) -> bool:
    return attribute in ("loader", "_prefetcher", "_read_ahead") or attribute.startswith("__")


class _Prefetcher(Generic[T]):
    # The pickles of release 0.4 lack these two.
    _after_stop: AfterStop | None = None
    _copies = True
    _follows_job = False
    """Whether no depth was given. Earlier pickles lack it too."""
    _fresh_starts = 0
    """Those of its first module, when it last read ahead."""

    def __init__(
        self,
        modules: list[TableModule],
        inputs: Mapping[M, Callable[[T], Any]],
        depth: int | None,
        batches_per_step: int,
        after_stop: AfterStop | None,
        copies: bool,
    ) -> None:
        self._modules, self._inputs, self._guesser = modules, inputs, Guesser()
        self._follows_job, depth = depth is None, _USUAL_DEPTH if depth is None else depth
        self._batches_ahead = depth * batches_per_step
        self._batches_per_step, self._after_stop, self._copies = batches_per_step, after_stop, copies

    def iterate(
        self, loader: object, begin: Callable[[], Iterator[T]], state_dict: Callable[[], Any] | None
    ) -> Iterator[T]:
        held = ReadAhead.of(loader).begin(loader, self._after_stop or default_after_stop(loader), state_dict)
        # A loader may be its own iterator, and `iter` of that could rewind it, or lead back here.
        batches = map(next, repeat(begin()))
        if self._batches_ahead or held.batches or held.raised:
            return _Epoch(self, batches, loader, held, state_dict)
        return _Counted(self, batches, loader, state_dict)

    def _wanted_ahead(self) -> int:
        """How many batches to hold. Windows need all those of two windows, however many make a step."""
        job = job_of(self._modules)
        if job is None or (steps := job.steps_ahead) == _USUAL_DEPTH:
            return min(self._batches_ahead, MAX_BATCHES_AHEAD)
        return steps * self._batches_per_step if self._follows_job else self._batches_ahead

    def _find_ids(self, batches: Iterable[_Ahead[T]], place: _Place) -> None:
        """Finds the ids in the batches that have no calls yet.

        Batches that were taken before the first step have to wait, since only that step shows where a batch
        keeps its ids.
        """
        if self._modules and self._fresh_starts != self._modules[0]._fresh_starts:
            self._guesser, self._fresh_starts = Guesser(), self._modules[0]._fresh_starts
            for ahead in batches:
                ahead.calls, ahead.announced_for = [], None
        # An evaluation may leave modules in `eval()` mode until the next step begins. So their present modes
        # count only if the last batch was not trained on. In a job the first batch is not announced anyway.
        if place.job is None and job_of(self._modules):
            return
        wanted = place.training or {it for it in self._modules if it._is_training_call()}
        for ahead in (it for it in batches if not (it.calls or it.is_unreadable)):
            ahead.is_unreadable = True  # If one of the user's functions raises, it does so once.
            inputs = ((module, select) for module, select in self._inputs.items() if module in wanted)
            given = [(module, module._ask(select(ahead.batch)), None) for module, select in inputs]
            guessed = given or self._guesser.guess(ahead.batch)
            ahead.is_unreadable = False
            if found := [it for it in guessed if it[0] in wanted]:
                ahead.modules, ahead.calls = [it[0] for it in found], new_calls(found)

    def _announce(self, batches: deque[_Ahead[T]], place: _Place) -> None:
        """Tells the cache which step will use each batch. The first of them is about to be used."""
        job = job_of(self._modules)
        if place.advance(job):
            return
        step = job._native.next_own_step() if job else 0
        for distance, ahead in enumerate(batches):
            steps_ahead = (place.batches % self._batches_per_step + distance) // self._batches_per_step
            # A drain, or a step that a GradScaler skips, moves a batch to another step than was announced.
            wanted = (job.name, job.term, step + steps_ahead) if job else ("", None, 0)
            if ahead.calls and ahead.announced_for != wanted:
                announce(ahead.modules, ahead.calls, steps_ahead)
                ahead.announced_for = wanted

    def _use(self, ahead: _Ahead[T], place: _Place) -> Iterator[T]:
        groups = Group.all_of(ahead.modules, ahead.calls, training=True) if ahead.announced_for else []
        watch = Watch(place, place.modules, groups, only_training=True)
        try:
            yield ahead.batch
        finally:
            was_right = watch.stop()  # Nothing else belongs here: the garbage collector may run it.
        place.training = watch.in_train_mode
        if place.job is None and place.training:  # TorchRec's tables declare theirs in its first batch.
            place.job, place.step = job_of(self._modules), -1
        if groups and not any(it.taken for it in groups):  # Another wrapper may be looking ahead too.
            for module, call in zip(ahead.modules, ahead.calls, strict=True):
                module._calls.expect(call)
        if not (was_right or self._inputs):
            self._guesser.learn(ahead.batch, watch.calls)


class _Counted(Generic[T]):
    """A loop that reads nothing ahead. It only skips what a crashed job has had, and counts its batches."""

    def __init__(
        self,
        prefetcher: _Prefetcher[T],
        batches: Iterator[T],
        loader: object,
        state_dict: Callable[[], Any] | None,
    ) -> None:
        self._state_dict = state_dict
        self._prefetcher, self._batches, self._read_ahead = prefetcher, batches, ReadAhead.of(loader)
        continues = prefetcher._after_stop == "continue" or isinstance(loader, Iterator)
        banks = [bank for it in prefetcher._modules for bank in it._banks]
        names = frozenset(name for it in banks for name in it.names)
        self._loop, self._has_begun = Loop(self._read_ahead.source, names, ref(self), continues), False
        trained = [it.client for it in banks if it.trainer] or [it.client for it in banks]
        self._program = Program.of(trained[0]) if trained else Program()

    def __iter__(self) -> Iterator[T]:
        return self

    def __next__(self) -> T:
        if is_first := not self._has_begun:
            self._has_begun, modules = True, self._prefetcher._modules
            self._may_skip = torch.is_grad_enabled() or any(it.training for it in modules)
            self._program.begin_loop(self._loop, any(it._is_training_call() for it in modules))
        try:
            batch = self._next()
        except StopIteration:
            self._loop.has_met_end = True
            raise
        if is_first and self._may_skip and (self._program.tallies or self._state_dict):
            self._loop.mark = self._mark(batch, self._read_ahead.yielded)
        self._loop.uncounted, self._loop.had = self._loop.uncounted + 1, self._loop.had + 1
        return batch

    def _next(self) -> T:
        self._skip()
        return next(self._batches)

    def _skip(self) -> None:
        """An evaluation over the training data was not counted, and so leaves the skip to the next loop."""
        if self._may_skip:
            skip = self._read_ahead.source.skip
            skip.pass_over(
                self._batches, self._loop, self._mark, skip.loops and self._prefetcher._wanted_ahead()
            )

    def _mark(self, batch: T, position: Position | None = None) -> int:
        position = position or self._position()
        return mark_of(bytes_of(batch), position.as_bytes() if position else b"")

    def _position(self) -> Position | None:
        return Position(self._state_dict) if self._state_dict else None


class _Epoch(_Counted[T]):
    """One loop over a loader. An exception would end a generator, and lose the batches that it has taken."""

    def __init__(
        self,
        prefetcher: _Prefetcher[T],
        batches: Iterator[T],
        loader: object,
        held: Held,
        state_dict: Callable[[], Any] | None,
    ) -> None:
        super().__init__(prefetcher, batches, loader, state_dict)
        # What is known of a loader's sources goes with it, so the loop keeps it.
        self.held, self._loader = held, loader
        # A list runs no code that could refill a batch, and a loop may change its batches for the next epoch.
        self._copies = prefetcher._copies and type(loader) not in (list, tuple)
        self._may_follow_loader = default_after_stop(loader) != "restart"
        self._read_ahead.loops.add(self)
        for ahead in held.batches:  # An earlier loop may have had other modules.
            ahead.calls, ahead.announced_for = [], None
        self._place = _Place({it._key: it for it in prefetcher._modules})
        self._in_use: Iterator[T] = iter(())
        self._accelerate = getattr(loader, "gradient_state", None)
        if self._accelerate is None and (module := sys.modules.get("accelerate.state")):
            self._accelerate = module.GradientState()  # Its loader may be inside another wrapper.
        self._ending: Any = None
        """Accelerate's loader, if its last batch is among those that are ahead."""

    def _next(self) -> T:
        prefetcher, place, read_ahead = self._prefetcher, self._place, self._read_ahead
        ahead, raised = self.held.batches, self.held.raised
        next(self._in_use, None)
        self._loop.is_trained_on |= bool(place.training)
        position = self._position()
        # Past its end or an error, a pass cannot be asked whether it follows its loader's position.
        if ahead and raised and position and self._may_follow_loader and read_ahead.has_moved(position):
            raise RuntimeError(_MOVED)
        if not (ahead or raised):
            read_ahead.yielded, self._ending = position, None
        wanted = prefetcher._wanted_ahead()
        while len(ahead) <= wanted and not raised and self._ending is None:
            position = self._take_after(position)
        read_ahead.is_beyond_loop = len(ahead) + len(raised) > 1
        if not ahead:
            read_ahead.yielded = None
            if isinstance(raised[0], StopIteration):
                read_ahead.end()
            raise raised.pop()
        prefetcher._find_ids(ahead, place)
        prefetcher._announce(ahead, place)
        first = ahead.popleft()
        read_ahead.yielded = first.position if ahead or raised else None
        self._in_use = prefetcher._use(first, place)
        if self._ending is not None and not ahead:
            self._ending.end_of_dataloader, self._ending = True, None
        return next(self._in_use)

    def close(self) -> None:
        """Ends the loop early, as for a generator."""
        self._read_ahead.loops.discard(self)
        self._loop.iterator = self._loader = None
        self._in_use, self._batches, self._ending = iter(()), iter(()), None
        self.held, self._read_ahead, self._state_dict = Held(), ReadAhead(), None

    def _take_after(self, before: Position | None) -> Position | None:
        """Takes a batch, and returns the loader's new position."""
        read_ahead = self._read_ahead
        was_moved = bool(before and self.held.batches and read_ahead.has_moved(before))
        self._take()
        if before and read_ahead.taken and (changed := before.differences(read_ahead.taken)):
            read_ahead.moving |= changed
            if was_moved:  # A pass that ignores its loader's position would have changed nothing.
                raise RuntimeError(_MOVED)
        return read_ahead.taken

    def _take(self) -> None:
        outer = self._loader_at_its_end()
        try:
            self._skip()
            batch = copy_of(next(self._batches)) if self._copies else next(self._batches)
        except StopIteration as end:  # Its traceback would keep this loop alive after a `break`.
            return self.held.raised.append(StopIteration(*end.args))
        except Exception as error:
            return self.held.raised.append(error)
        finally:
            self._read_ahead.taken = self._position()
        self.held.batches.append(_Ahead(batch, self._read_ahead.taken))
        if (ending := self._loader_at_its_end()) is not None and ending is not outer:
            ending.end_of_dataloader, self._ending = False, ending

    def _loader_at_its_end(self) -> Any:
        """Accelerate cuts off padding and ends an accumulation by this flag, so it waits for its batch."""
        loader = getattr(self._accelerate, "active_dataloader", self._accelerate)
        return loader if getattr(loader, "end_of_dataloader", False) else None


@dataclass
class _Ahead(Generic[T]):
    """A batch that has been taken from the loader early."""

    batch: T
    position: Position | None
    """The loader's position just after it gave this batch."""
    modules: list[TableModule] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    """The calls that the batch is expected to lead to, one for each of ``modules``."""
    is_unreadable: bool = False
    announced_for: tuple[str, int | None, int] | None = None
    """The job's name and term, and the step. Without a job, a batch is announced just once."""


@dataclass
class _Place:
    """Where the training loop is in its job."""

    modules: dict[int, TableModule]
    """By their keys."""
    job: Job | None = None
    step: int = 0
    batches: int = 0
    """How many batches the step has had before this one."""
    training: set[TableModule] = field(default_factory=set)
    """The modules that were in train mode while the last batch was trained on, if it was."""

    def advance(self, job: Job | None) -> bool:
        """Moves on to the next batch, and says whether that is the first in this job."""
        is_new_job, step = job is not None and job is not self.job, job.next_step if job else 0
        self.batches = 0 if is_new_job or step != self.step else self.batches + 1
        self.job, self.step = job, step
        return is_new_job
