"""What ``embank.torch.resume`` returns."""

from __future__ import annotations

from typing import Any

SAY_WHO_SKIPS = (
    "Give resume skips=[KEY] to have the prefetch at state[KEY] pass over the steps that the rows have seen, "
    "or skips=[] if your program skips steps_ahead itself."
)


class Saved(dict[str, Any]):
    """The plain values of a save, by their keys. Each rank gets those that it gave to :func:`save`.

    If the ranks gave different values for a key, and their number has changed since, asking for that key
    raises ``ValueError``.

    Attributes:
        steps_ahead: How many steps the rows have taken since the save. They have seen
            those steps' labels, so skip that much data. After a roll-back it is 0. Ranks that run freely each
            get their own. A result of ``prefetch`` in the state skips by itself, so reading this then raises
            ``ValueError``, unless ``resume`` was given ``skips``.
        by_rank: For each key whose plain values differed, those of all the ranks that saved.
    """

    __module__ = "embank.torch"
    _is_skipped_unasked = False

    def __init__(self, values: dict[str, Any], by_rank: dict[str, list[Any]]) -> None:
        super().__init__(values)
        self.by_rank, self.steps_ahead = by_rank, 0
        self._without_rank = by_rank.keys() - values.keys()

    @property
    def steps_ahead(self) -> int:
        if self._is_skipped_unasked:
            raise ValueError(f"the prefetch in the state skips steps_ahead already. {SAY_WHO_SKIPS}")
        return self._steps_ahead

    @steps_ahead.setter
    def steps_ahead(self, steps: int) -> None:
        self._steps_ahead = steps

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
