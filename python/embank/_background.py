"""The saves and versions that a client writes in the background, and the failures that nobody has heard."""

from concurrent.futures import Future
from typing import Any


class Background:
    """It refers to no `Client`, so that one which is dropped is still closed."""

    def __init__(self) -> None:
        self._untold: dict[Future[Any], str] = {}

    def add(self, future: Future[Any], what: str) -> None:
        for earlier in list(self._untold):
            if earlier.done() and not earlier.exception():
                self.note_told(earlier)
        self._untold[future] = what

    def note_told(self, future: Future[Any]) -> None:
        self._untold.pop(future, None)

    def make_good(self, what: str) -> None:
        """Forget the failures to write `what`, since a later attempt has succeeded."""
        for future, its in list(self._untold.items()):
            if its == what and future.done():
                self.note_told(future)

    def is_busy(self) -> bool:
        return not all(future.done() for future in list(self._untold))

    def wait(self) -> None:
        """An exit that a signal's handler asks for meanwhile waits too."""
        try:
            for future in list(self._untold):
                future.exception()
        except SystemExit:
            self.wait()
            raise

    def raise_failure(self) -> None:
        """Raise the latest of them, once. The log has them all."""
        untold, self._untold = self._untold, {}
        for future in reversed(untold):
            if future.done():
                future.result()
