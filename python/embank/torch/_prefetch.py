"""A data loader's wrapper that fetches rows while the steps before them compute."""

from __future__ import annotations

import sys
import warnings
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from copy import copy
from dataclasses import dataclass, field
from functools import partial
from itertools import repeat
from typing import Any, Generic, NoReturn, TypeVar
from weakref import ref

from torch import nn
from torch.utils.data import DataLoader
from torch.utils.data.dataloader import _BaseDataLoaderIter

from embank import Job
from embank.torch._calls import MAX_BATCHES_AHEAD, Group, Watch, announce, new_calls
from embank.torch._guess import Guesser
from embank.torch._lookup import Call
from embank.torch._streams import hides_stream, is_stream
from embank.torch._table_module import TableModule, job_of, table_modules
from embank.torch._untouched import Untouched

T = TypeVar("T")
M = TypeVar("M", bound=TableModule)

_MAX_DEPTH = 8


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
    depth: int = 2,
    batches_per_step: int = 1,
) -> Iterable[T]:
    """Yields ``loader``'s batches unchanged, having asked for the rows of the next ones.

    An exception of the loader's comes in its place among the batches, and the loop may go on after it.

    A loop that stops early leaves the loader ``depth`` steps ahead. If that is an iterator, such as a file or
    a generator, a second loop over the result then raises ``RuntimeError``. To go on where the first
    stopped, keep one ``iter()`` of the result. After a rewind, call this again. A loader that keeps such a
    stream behind its ``__iter__`` is not read ahead, with a warning, unless you pass ``iter(loader)``.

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
        depth: How many steps to look ahead. With 2, a job reads a step's rows while the step before it
            computes. With 1, a job of several hosts reads them between the two steps.
        batches_per_step: How many batches make one ``step()``, if gradients are accumulated. A wrong
            number only costs time.

    Example::

        for ids, labels in embank.torch.prefetch(loader, model):
            ...
    """
    if not 0 <= depth <= _MAX_DEPTH:
        raise ValueError(f"depth must be from 0 to {_MAX_DEPTH}, not {depth}")
    if batches_per_step < 1:
        raise ValueError(f"batches_per_step must be at least 1, not {batches_per_step}")
    if isinstance(inputs, nn.Module):
        return _wrap(loader, _Prefetcher[T](table_modules(inputs), {}, depth, batches_per_step))
    if not isinstance(inputs, Mapping) or not all(isinstance(key, TableModule) for key in inputs):
        raise TypeError("inputs must be the model, or like {model.bag: lambda batch: batch[0]}")
    return _wrap(loader, _Prefetcher(list(inputs), inputs, depth, batches_per_step))


def _wrap(loader: Iterable[T], prefetcher: _Prefetcher[T]) -> Iterable[T]:
    if not issubclass(plain := type(loader), DataLoader):
        return Prefetching(loader, prefetcher)

    loops = _Loops(prefetcher)

    def iterate(self: Any) -> Iterator[T]:
        return loops.begin(plain.__iter__(self), self, plain)

    def delete(self: Any) -> None:
        if vars(self) is not vars(loader) and hasattr(plain, "__del__"):  # The loader cleans up for itself.
            plain.__del__(self)

    def reduce(self: Any, _protocol: int) -> tuple[Any, ...]:
        return _wrap, (_view_as(plain, self), prefetcher)

    # The settings are on the class, because Lightning makes a loader of that class again with its sampler.
    members: dict[str, Any] = {"__iter__": iterate, "__reduce_ex__": reduce, "__del__": delete}
    members["__copy__"] = getattr(plain, "__copy__", _copy_of_view)
    if not hasattr(loader, "loader"):
        members["loader"] = loader
    wrapped: Iterable[T] = _view_as(type(plain.__name__, (plain,), members), loader)
    return wrapped


def _view_as(kind: type, loader: object) -> Any:
    """The same loader under another class. They share all state, such as workers and a saved position."""
    view: object = object.__new__(kind)
    object.__setattr__(view, "__dict__", vars(loader))
    return view


def _copy_of_view(original: Any) -> Any:
    """Takes no settings. A loader's own code sets attributes too, so that runs on the original."""
    kind = type(original)
    members = {
        "__getattribute__": lambda _, name: getattr(original, name),
        "__iter__": lambda _: iter(original),
        "__len__": lambda _: len(original),
        "__setattr__": lambda _, name, _value: _refuse_on_a_copy(name),
        "__delattr__": lambda _, name: _refuse_on_a_copy(name),
        "__del__": lambda _: None,
        "__new__": lambda _, *args, **kwargs: kind(*args, **kwargs),  # What Lightning makes again is no copy.
    }
    return _view_as(type(kind.__name__, (kind,), members), original)


def _refuse_on_a_copy(name: str) -> NoReturn:
    raise RuntimeError(
        f"a copy of a prefetch shares the original's loader, so changing `{name}` would change both. "
        "Make or copy a second loader, change that, and call prefetch() on it."
    )


class Prefetching(Generic[T]):
    """Like the loader that it wraps, it has a length and can be iterated once for each epoch."""

    _shares_its_loader = False

    def __init__(self, loader: Iterable[T], prefetcher: _Prefetcher[T]) -> None:
        self.loader, self._loops = loader, _Loops(prefetcher)

    def __iter__(self) -> Iterator[T]:
        return self._loops.begin(iter(self.loader), self.loader, type(self.loader))

    def __len__(self) -> int:
        return len(self.loader)  # type: ignore[arg-type]

    def __copy__(self) -> Prefetching[T]:
        """Shares the loader, whose own copy might lack the read-ahead, or close a file that both use."""
        twin = object.__new__(type(self))
        vars(twin).update(vars(self), _shares_its_loader=True)
        return twin

    def __getattr__(self, name: str) -> Any:
        """Trainers look for a loader's ``sampler`` or ``set_epoch``, and pass it by if it has none."""
        if _is_wrappers(name):
            raise AttributeError(name)
        return getattr(self.loader, name)

    def __setattr__(self, name: str, value: Any) -> None:
        """A setting such as ``epoch`` is the loader's. Only a label that a list cannot take stays here."""
        if name == "loader" and self._shares_its_loader and value is not self.loader:
            self._shares_its_loader, self._loops = False, copy(self._loops)
        if not _is_wrappers(name):
            if self._shares_its_loader:
                _refuse_on_a_copy(name)
            try:
                return setattr(self.loader, name, value)
            except AttributeError:
                if hasattr(self.loader, name):
                    raise
        super().__setattr__(name, value)

    def __delattr__(self, name: str) -> None:
        if name in vars(self):
            super().__delattr__(name)
        elif self._shares_its_loader:
            _refuse_on_a_copy(name)
        else:
            delattr(self.loader, name)


def _is_wrappers(attribute: str) -> bool:
    return attribute in ("loader", "_loops", "_shares_its_loader") or attribute.startswith("__")


class _Loops(Generic[T]):
    """The loops over one loader. Each is a new pass, unless the loader has no code that could begin one."""

    def __init__(self, prefetcher: _Prefetcher[T]) -> None:
        self._prefetcher = prefetcher
        self._stream: tuple[Iterator[T], _Epoch[T]] | None = None
        self._last: tuple[Callable[[], object], _Lead] | None = None
        """For any other loader, the iterator that it may hand out again. Its pass is not kept alive."""

    def begin(self, batches: Iterator[T], loader: object, kind: type) -> Iterator[T]:
        if self._stream and self._stream[0] is batches and (last := self._stream[1]).resume():
            return last
        # Persistent workers hand out one iterator again and again.
        is_reset = isinstance(batches, _BaseDataLoaderIter) and not batches._num_yielded
        if self._last and self._last[0]() is batches and not is_reset:
            self._last[1].refuse_new_loop()
        epoch = self._prefetcher.iterate(batches, loader, kind)
        if isinstance(epoch, _Epoch) and is_stream(kind, batches is loader):
            self._stream = batches, epoch
        elif isinstance(epoch, _Epoch) and is_stream(type(batches), True):
            self._last = _weak_if_possible(batches), epoch.lead
        return epoch


@dataclass
class _Lead:
    """Whether a pass has taken more from its loader than it has yielded."""

    is_ahead: bool = False

    def refuse_new_loop(self) -> None:
        if self.is_ahead:
            raise RuntimeError(
                "an earlier loop over this iterator stopped after prefetch had taken more batches from it, "
                "and prefetch cannot know whether they still come next. To go on where a loop stopped, make "
                "`batches = iter(prefetch(...))` once, and loop over that. To start again, rewind the "
                "iterator and call prefetch() again."
            )


def _weak_if_possible(value: object) -> Callable[[], object]:
    try:
        return ref(value)
    except TypeError:
        return lambda: value


class _Prefetcher(Generic[T]):
    def __init__(
        self,
        modules: list[TableModule],
        inputs: Mapping[M, Callable[[T], Any]],
        depth: int,
        batches_per_step: int,
    ) -> None:
        self._modules, self._inputs, self._guesser = modules, inputs, Guesser()
        self._batches_ahead = min(depth * batches_per_step, MAX_BATCHES_AHEAD)
        self._batches_per_step = batches_per_step

    def iterate(self, batches: Iterator[T], loader: object, kind: type) -> Iterator[T]:
        # A loader may be its own iterator, and `iter` of that could rewind it, or lead back here.
        taken = map(next, repeat(batches))
        is_shared = partial(hides_stream, loader, kind, batches)
        return _Epoch(self, taken, loader, is_shared) if self._batches_ahead else taken

    def _find_ids(self, batches: Iterable[_Ahead[T]], place: _Place) -> None:
        """Batches that were taken before the first step have to wait for what that shows."""
        # An evaluation may leave modules in `eval()` mode until the next step begins. So their present modes
        # count only if the last batch was not trained on. In a job the first batch is not announced anyway.
        if place.job is None and job_of(self._modules):
            return
        wanted = place.training or {it for it in self._modules if it._is_training_call()}
        for ahead in (it for it in batches if not (it.calls or it.is_unreadable)):
            ahead.is_unreadable = True  # If one of the user's functions raises, it does so once.
            inputs = ((module, select) for module, select in self._inputs.items() if module in wanted)
            given = [(module, module._ask(select(ahead.batch)), None) for module, select in inputs]
            guessed = given or self._guesser.guess(ahead.batch, ahead.is_untouched.arrays)
            ahead.is_unreadable = False
            if found := [it for it in guessed if it[0] in wanted]:
                ahead.modules, ahead.calls = [it[0] for it in found], new_calls(found)

    def _announce(self, batches: deque[_Ahead[T]], place: _Place) -> None:
        """Tells the cache which step will use each batch. The first of them is about to be used."""
        job = job_of(self._modules)
        is_new_job = place.advance(job)
        # In its first step a job that resumes has yet to learn where a batch keeps its ids. The job that
        # saved knows that, but must read its rows at the same moments and in the same groups, or they differ.
        if is_new_job:
            if job and job.hosts > 1:
                self._guesser = Guesser()
                for ahead in batches:
                    ahead.calls, ahead.announced_for = [], None
            return
        for distance, ahead in enumerate(batches):
            steps_ahead = (place.batches % self._batches_per_step + distance) // self._batches_per_step
            # A drain, or a step that a GradScaler skips, moves a batch to another step than was announced.
            wanted = (job.name, job.term, job.next_step + steps_ahead) if job else ("", None, 0)
            if ahead.calls and ahead.announced_for != wanted:
                announce(ahead.modules, ahead.calls, steps_ahead)
                ahead.announced_for = wanted

    def _use(self, ahead: _Ahead[T], later: Iterable[_Ahead[T]], place: _Place) -> Iterator[T]:
        sharing = [it for it in later if it.is_untouched.shares_a_part_with(ahead.is_untouched)]
        if not all(it.is_untouched for it in (ahead, *sharing)):
            raise RuntimeError(
                "the loader, or other code, has overwritten a batch before it was used. To look ahead, "
                "prefetch needs a loader that yields new tensors, or clones of its buffers and views."
            )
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
        # What the training loop has done to a part that later batches have too, it would do without us.
        for it in sharing:
            it.is_untouched = Untouched(it.batch)


class _Epoch(Generic[T]):
    """One pass over a loader. An exception would end a generator, and lose the batches that it has taken."""

    _is_closed = False

    def __init__(
        self, prefetcher: _Prefetcher[T], batches: Iterator[T], loader: object, is_shared: Callable[[], bool]
    ) -> None:
        self._prefetcher, self._batches, self._most_ahead = prefetcher, batches, prefetcher._batches_ahead
        self._is_shared: Callable[[], bool] | None = is_shared
        """Whether later passes read the same stream. The first batch may open that, so this waits."""
        self.lead = _Lead()
        self._ahead: deque[_Ahead[T]] = deque()
        self._place = _Place({it._key: it for it in prefetcher._modules})
        self._in_use: Iterator[T] = iter(())
        self._raised: list[Exception] = []
        """What the loader has raised after the batches that are ahead, be it only ``StopIteration``."""
        self._accelerate = getattr(loader, "gradient_state", None)
        if self._accelerate is None and (module := sys.modules.get("accelerate.state")):
            self._accelerate = module.GradientState()  # Its loader may be inside another wrapper.
        self._ending: Any = None
        """Accelerate's loader, if its last batch is among those that are ahead."""

    def __iter__(self) -> Iterator[T]:
        return self

    def __next__(self) -> T:
        try:
            return self._next()
        finally:
            has_error = any(not isinstance(it, StopIteration) for it in self._raised)
            self.lead.is_ahead = bool(self._ahead) or has_error or (self._is_closed and self.lead.is_ahead)

    def _next(self) -> T:
        prefetcher, ahead, place = self._prefetcher, self._ahead, self._place
        next(self._in_use, None)
        while len(ahead) <= self._most_ahead and not self._raised and self._ending is None:
            self._take()
        if not ahead:
            raise self._raised.pop()
        prefetcher._find_ids(ahead, place)
        prefetcher._announce(ahead, place)
        self._in_use = prefetcher._use(ahead.popleft(), ahead, place)
        if self._ending is not None and not ahead:
            self._ending.end_of_dataloader, self._ending = True, None
        return next(self._in_use)

    def resume(self) -> bool:
        """For another loop over a stream, which may have been rewound. Says whether this can serve it."""
        self.lead.refuse_new_loop()
        self._raised.clear()
        return not self._is_closed

    def close(self) -> None:
        """Ends the pass early, as for a generator."""
        self._is_closed, self._is_shared = True, None
        self._in_use, self._batches, self._raised, self._ending = iter(()), iter(()), [], None
        self._ahead.clear()

    def _take(self) -> None:
        outer = self._loader_at_its_end()
        try:
            batch = next(self._batches)
        except StopIteration as end:  # Its traceback would keep this pass alive after a `break`.
            return self._raised.append(StopIteration(*end.args))
        except Exception as error:
            return self._raised.append(error)
        self._ahead.append(_Ahead(batch, Untouched(batch)))
        if (ending := self._loader_at_its_end()) is not None and ending is not outer:
            ending.end_of_dataloader, self._ending = False, ending
        is_shared, self._is_shared = self._is_shared, None
        if is_shared and is_shared():
            self._most_ahead = 0
            warnings.warn(
                "prefetch does not read ahead in this loader: it keeps an open file, an iterator or a queue, "
                "so a loop that stopped early would lose batches. To read ahead, call "
                "`prefetch(iter(loader), ...)` for each pass.",
                RuntimeWarning,
                stacklevel=4,
            )

    def _loader_at_its_end(self) -> Any:
        """Accelerate cuts off padding and ends an accumulation by this flag, so it waits for its batch."""
        loader = getattr(self._accelerate, "active_dataloader", self._accelerate)
        return loader if getattr(loader, "end_of_dataloader", False) else None


@dataclass
class _Ahead(Generic[T]):
    """A batch that has been taken from the loader early."""

    batch: T
    is_untouched: Untouched
    modules: list[TableModule] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    """Those that it is expected to lead to, with their ``modules``."""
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
