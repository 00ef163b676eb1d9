"""The name of one state of a table's rows."""

import re
from dataclasses import dataclass, field

_FORM = re.compile(r"([0-9a-f]{16})-([0-9a-f]{16})-([0-9]+)-([0-9]+)(?:-([0-9]+))?")


@dataclass(frozen=True, repr=False)
class Moment:
    """Names one state of a table. `Client.moments` and `Checkpoint.moments` give them.

    Two are equal if the rows and their optimizer's state are the same, apart from expiry and eviction. Each
    update, overwrite, deletion and `reset_state` makes a new one, and only a restore brings an old one back.
    A restore that rounds the rows to `int16` gives a new one, which follows the saved one. Their model loads.
    `str` gives a short text, which `Moment.parse` reads.

    Attributes:
        updates: How many updates of rows the table had taken.
        steps: How many steps had trained it.
    """

    _name: int
    # A stretch of a table's life in which only training has moved it: see crates/checkpoint/src/moment.rs.
    _branch: int = field(compare=False)
    updates: int = field(compare=False)
    steps: int = field(compare=False)
    _edits: int = field(default=0, compare=False)  # Rises with each deletion and reset.
    # If the branch began with a restore: the one that was saved, and its updates and edits then.
    _restored_from: tuple[int, int, int] | None = field(default=None, compare=False)
    # Those of the rows which restores have rounded to these. Where there were none, they equal no other.
    _unrounded: "tuple[Moment, ...]" = field(default=(), compare=False)

    @staticmethod
    def parse(text: str) -> "Moment":
        """Read what `str` made of a moment."""
        if not (found := _FORM.fullmatch(text)):
            raise ValueError(f"{text!r} is not the moment of a table")
        return Moment(int(found[1], 16), int(found[2], 16), int(found[3]), int(found[4]), int(found[5] or 0))

    def follows(self, earlier: "Moment") -> bool:
        """Return whether the table is at `earlier`, or was trained on from there with no row overwritten.

        A moment from `Client.moments` also knows the checkpoint that its table was last restored from.
        """
        past = (self._branch, self.updates, self._edits), self._restored_from
        return earlier in (self, *self._unrounded) or any(
            it and it[0] == earlier._branch and it[1:] >= (earlier.updates, earlier._edits) for it in past
        )

    def __str__(self) -> str:
        edits = f"-{self._edits}" if self._edits else ""
        return f"{self._name:016x}-{self._branch:016x}-{self.updates}-{self.steps}{edits}"

    def __repr__(self) -> str:
        return f"Moment.parse({str(self)!r})"
