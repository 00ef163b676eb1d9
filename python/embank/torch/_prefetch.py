"""A data loader's wrapper that fetches rows while the steps before them compute."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from torch import nn

from embank.torch._guess import Guesser
from embank.torch._lookup import Ids, key_of
from embank.torch._table_module import MAX_PREFETCH_DEPTH, Request, TableModule, prefetch_calls, table_modules

T = TypeVar("T")
M = TypeVar("M", bound=TableModule)


def prefetch(
    loader: Iterable[T], inputs: nn.Module | Mapping[M, Callable[[T], Any]], *, depth: int = 1
) -> Prefetching[T]:
    """Yields ``loader``'s batches unchanged, having asked for the rows of the next ones.

    Args:
        loader: Any iterable. Its worker processes, if it has any, never touch the cluster.
        inputs: The model. The first step then shows where a batch keeps each module's ids: in a tensor, or
            in a row or some columns of one, perhaps plus constants. If the model computes its ids in another
            way, give for each module a function from a batch to that module's first argument. A wrong
            guess costs time, never correctness.
        depth: How many batches to look ahead. One is enough unless a step is shorter than a
            round trip; each adds a step of staleness, within the table's bounds.

    Example::

        for ids, labels in embank.torch.prefetch(loader, model):
            ...
    """
    if not 0 <= depth <= MAX_PREFETCH_DEPTH:
        raise ValueError(f"depth must be from 0 to {MAX_PREFETCH_DEPTH}, not {depth}")
    if isinstance(inputs, nn.Module):
        return Prefetching(loader, {}, Guesser(table_modules(inputs)), depth)
    if not isinstance(inputs, Mapping) or not all(isinstance(key, TableModule) for key in inputs):
        raise TypeError("inputs must be the model, or like {model.bag: lambda batch: batch[0]}")
    return Prefetching(loader, inputs, Guesser([]), depth)


class Prefetching(Generic[T]):
    """Like the loader that it wraps, it has a length and can be iterated once for each epoch."""

    def __init__(
        self, loader: Iterable[T], inputs: Mapping[M, Callable[[T], Any]], guesser: Guesser, depth: int
    ) -> None:
        self.loader = loader
        self._inputs, self._guesser, self._depth = inputs, guesser, depth

    def __iter__(self) -> Iterator[T]:
        if not self._depth:
            yield from self.loader
            return
        ahead: deque[_Ahead[T]] = deque()
        for batch in self.loader:
            ahead.append(self._prefetch(batch))
            if len(ahead) > self._depth:
                yield from self._use(ahead.popleft())
        for rest in ahead:
            yield from self._use(rest)

    def __len__(self) -> int:
        return len(self.loader)  # type: ignore[arg-type]

    def _prefetch(self, batch: T) -> _Ahead[T]:
        given = [(it, it._ids_by_table(select(batch))) for it, select in self._inputs.items() if it.training]
        requests = [(module, ids) for module, ids in given or self._guesser.guess(batch) if module.training]
        copies = [(module, key_of(ids)) for module, ids in requests]
        prefetch_calls(copies)
        return _Ahead(batch, copies, requests[0][1][0] if requests else None)

    def _use(self, ahead: _Ahead[T]) -> Iterator[T]:
        if ahead.first_ids is not None and ahead.first_ids.tobytes() != ahead.requests[0][1][0]:
            raise RuntimeError(
                "the loader has overwritten a batch with a later one before it was used. To look "
                "ahead, prefetch needs a loader that yields new tensors, or clones of its buffers."
            )
        self._guesser.start_watching()
        try:
            yield ahead.batch
        finally:
            self._guesser.stop_watching(ahead.batch, ahead.requests)


@dataclass
class _Ahead(Generic[T]):
    """A batch that has been taken from the loader early."""

    batch: T
    requests: list[Request]
    """Copies of the ids that were prefetched for it."""
    first_ids: Ids | None
    """The first of those in the batch's own memory, where they are contiguous."""
