"""Tells the cluster its tables' special ids. Training needs no coordinator, so only closing waits for one."""

import threading
import time
from collections.abc import Mapping
from contextlib import suppress

from embank import _native
from embank._errors import Denied, Error, Unavailable

Special = tuple[int | None, int | None]
"""A table's padding, and the first id that gets row 0."""

_PAUSE_S = 1.0


class SpecialIds:
    """It refers to no `Client`, so that one which is dropped is still closed."""

    def __init__(self, native: _native.Client) -> None:
        self._native, self._lock, self._is_closing = native, threading.RLock(), threading.Event()
        self._due: dict[int, Special] = {}
        self._retrying: threading.Thread | None = None

    def declare(self, by_id: Mapping[int, Special]) -> None:
        """In an outage it returns after a few seconds, and goes on in the background."""
        with self._lock:
            self._due.update(by_id)
            if not self._send() and not self._retrying:
                self._retrying = threading.Thread(target=self._retry, name="embank-special-ids", daemon=True)
                self._retrying.start()

    def finish(self, timeout: float) -> None:
        """Raise, once, unless the cluster has them all within the `timeout`."""
        self._is_closing.set()
        deadline = time.monotonic() + timeout
        due: dict[int, Special] = {}
        with self._lock, suppress(Denied):  # The readers' token trains nothing.
            while timeout and not self._send() and time.monotonic() < deadline:
                time.sleep(_PAUSE_S / 10)
            due, self._due = self._due, {}
        if due:
            raise Unavailable(
                f"no coordinator has stored the padding_idx or num_embeddings of {len(due)} tables, so other "
                "programs' exports and checkpoints would give other rows for those ids than the model. Its "
                "updates are not affected. Once the cluster is back, make the model's optimizer again."
            )

    def _send(self) -> bool:
        """Return whether nothing is due any more."""
        try:
            if self._due:
                self._native.set_special_ids([(table, *ids) for table, ids in self._due.items()])
        except Unavailable:
            return False
        except Denied:
            self._due.clear()
            raise
        self._due.clear()
        return True

    def _retry(self) -> None:
        while not self._is_closing.wait(_PAUSE_S):
            with self._lock:
                with suppress(Error):  # What stays due is tried again, at last by `finish`.
                    self._send()
                if not self._due:
                    self._retrying = None
                    return
