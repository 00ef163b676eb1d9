"""What ``embank.torch.resume`` returns."""

from __future__ import annotations

from typing import Any


class Saved(dict[str, Any]):
    """The plain values of a save, by their keys. Each rank gets those that it gave to :func:`save`.

    If the ranks gave different values for a key, and their number has changed since, asking for that key
    raises ``ValueError``.

    Attributes:
        steps_ahead: How many steps the rows have taken since the save. They have seen
            those steps' labels, so skip that much data, unless it is a result of ``prefetch`` in the
            state, which does so by itself. After a roll-back it is 0.
        by_rank: For each key whose plain values differed, those of all the ranks that saved.
    """

    __module__ = "embank.torch"

    def __init__(self, values: dict[str, Any], by_rank: dict[str, list[Any]]) -> None:
        super().__init__(values)
        self.by_rank, self.steps_ahead = by_rank, 0
        self._without_rank = by_rank.keys() - values.keys()

    def __bool__(self) -> bool:
        """A save with no plain values must not pass for no save in ``if saved:``."""
        return True

    def __missing__(self, key: str) -> Any:
        if key not in self._without_rank:
            raise KeyError(key)
        raise ValueError(
            f"each of {len(self.by_rank[key])} ranks saved its own {key!r}, and this job has another number "
            f"of ranks. Choose from `by_rank[{key!r}]`."
        )

    def get(self, key: str, default: Any = None) -> Any:
        """As for any dictionary, but a value that has no rank to go to does not pass for a missing one."""
        return self[key] if key in self or key in self._without_rank else default

    def pop(self, key: str, /, *default: Any) -> Any:
        """As for any dictionary, but it raises where :meth:`get` does."""
        self.get(key)
        return super().pop(key, *default)

    def setdefault(self, key: str, default: Any = None, /) -> Any:
        """As for any dictionary, but it raises where :meth:`get` does."""
        return super().setdefault(key, self.get(key, default))
