"""A data loader's wrapper that fetches rows while the steps before them compute."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, Generic, TypeVar

from embank.torch._table_module import MAX_PREFETCH_DEPTH, TableModule

T = TypeVar("T")
M = TypeVar("M", bound=TableModule)


def prefetch(
    loader: Iterable[T], inputs: Mapping[M, Callable[[T], Any]], *, depth: int = 1
) -> Prefetching[T]:
    """Yields ``loader``'s batches unchanged, having asked for the rows of the next ones.

    Args:
        loader: Any iterable. Its worker processes, if it has any, never touch the cluster.
        inputs: For each module, a function from a batch to that module's first argument. A wrong
            guess costs time, never correctness.
        depth: How many batches to look ahead. One is enough unless a step is shorter than a
            round trip; each adds a step of staleness, within the table's bounds.

    Example::

        for ids, labels in embank.torch.prefetch(loader, {model.bag: lambda batch: batch[0]}):
            ...
    """
    if not 0 <= depth <= MAX_PREFETCH_DEPTH:
        raise ValueError(f"depth must be from 0 to {MAX_PREFETCH_DEPTH}, not {depth}")
    if not isinstance(inputs, Mapping) or not all(isinstance(key, TableModule) for key in inputs):
        raise TypeError("inputs must be like {model.bag: lambda batch: batch[0]}")
    return Prefetching(loader, inputs if depth else {}, depth)


class Prefetching(Generic[T]):
    """Like the loader that it wraps, it has a length and can be iterated once for each epoch."""

    def __init__(self, loader: Iterable[T], inputs: Mapping[M, Callable[[T], Any]], depth: int) -> None:
        self.loader = loader
        self._inputs = inputs
        self._depth = depth

    def __iter__(self) -> Iterator[T]:
        ahead: deque[tuple[T, Callable[[], bool]]] = deque()
        for batch in self.loader:
            ahead.append((batch, self._prefetch(batch)))
            if len(ahead) > self._depth:
                oldest, is_intact = ahead.popleft()
                if not is_intact():
                    raise RuntimeError(
                        "the loader has overwritten a batch with a later one before it was used. To look "
                        "ahead, prefetch needs a loader that yields new tensors, or clones of its buffers."
                    )
                yield oldest
        yield from (batch for batch, _ in ahead)

    def __len__(self) -> int:
        return len(self.loader)  # type: ignore[arg-type]

    def _prefetch(self, batch: T) -> Callable[[], bool]:
        """Returns a check that the batch still holds the same ids."""
        selected = [(module, select(batch)) for module, select in self._inputs.items() if module.training]
        if not selected:
            return lambda: True
        calls = [module._expect(module._ids_by_table(input)) for module, input in selected]
        wanted = [(it.table, it.batch) for call in calls for it in call.lookups]
        wanted[0][0].client.prefetch_many(wanted)
        (module, input), call = selected[0], calls[0]
        return lambda: call.is_for(module._ids_by_table(input))
