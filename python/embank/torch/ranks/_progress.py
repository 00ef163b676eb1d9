"""Tells those who wait for a save or a restore that it gets further, so that their deadlines start anew.

No timeout could allow for tables of any size. One that is stuck tells them nothing, and they time out.
"""

from __future__ import annotations

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from embank import _native

_TELL_EVERY_S = 0.5


class _Heard(threading.local):
    """How often another save has advanced.

    Each thread counts for itself, or two that wait for each other would pass the same news back and forth for
    ever.
    """

    def __init__(self) -> None:
        self.count = [0]


_heard = _Heard()


def note_another_save_advanced() -> None:
    """Counts the progress of a save that this thread waits for as its own, since others wait for it."""
    _heard.count[0] += 1


@contextmanager
def reporting(tell: Callable[[], object]) -> Iterator[None]:
    """Calls ``tell`` on another thread whenever the block has got further, and never once it is over."""
    is_over, heard, own = threading.Event(), _heard.count, _native.Advances()

    def advances() -> int:
        return own.count() + heard[0]

    def report(before: int) -> None:
        with suppress(Exception):  # The block's own thread meets whatever is wrong.
            while not is_over.wait(_TELL_EVERY_S):
                if (now := advances()) != before:
                    before = now
                    tell()

    thread = threading.Thread(target=report, args=[advances()], name="embank-progress", daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()
