"""Work that the first rank finishes on a thread of its own, and whose outcome every rank can ask for."""

from __future__ import annotations

import logging
import pickle
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, Generic, TypeVar

import torch.distributed as dist

from embank import Client
from embank.torch.ranks._ranks import Ranks, default_store

T = TypeVar("T")

_POLL_SECONDS = 0.1
# The first rank gives the others this long to read the outcome, since the store may end with its program.
_SECONDS_FOR_OTHERS = 10


class Saving(Generic[T]):
    """What is being written in the background. Any rank may ask about it, at any time and by itself.

    Closing the client waits for it, and so does the end of the program. A failure is logged at once.
    Unless :meth:`result` has raised it on the first rank, or a later one has made up for it, closing that
    rank's client does.
    """

    __module__ = "embank.torch"

    def __init__(self, work: Callable[[], T], what: str, client: Client, ranks: Ranks) -> None:
        self._future: Future[T] = Future()
        self._background, self._asking = client._background, threading.RLock()
        self._key = f"embank/saving/{uuid.uuid4().hex}"
        # Let go before the outcome is known, or a later process group would find the old store on its port.
        self._store = default_store() if dist.is_initialized() and ranks.size > 1 else None
        self._is_first = ranks.is_first

        def tell(result: T | None, error: BaseException | None) -> None:
            with suppress(RuntimeError):  # The other ranks may have gone, and the store with them.
                if self._store is not None:
                    self._store.set(self._key, pickle.dumps((result, error and ranks.portable(error))))
                    deadline = time.monotonic() + _SECONDS_FOR_OTHERS
                    while self._store.add(f"{self._key}/heard", 0) < ranks.size - 1:
                        if time.monotonic() > deadline:
                            break
                        time.sleep(_POLL_SECONDS / 10)
            self._settle(result, error)

        def run() -> None:
            try:
                result = work()
            except BaseException as error:
                logging.getLogger("embank").error("%s has failed: %s", what, error)
                tell(None, error)
            else:
                tell(result, None)

        if ranks.is_first:
            self._background.add(self._future, what)
            threading.Thread(target=run, name="embank-save", daemon=False).start()
        self._key = ranks.from_first(self._key)
        if not ranks.is_first and self._store is not None:
            threading.Thread(target=self._listen, name="embank-save", daemon=False).start()

    def done(self) -> bool:
        """Whether it has succeeded or failed."""
        with self._asking:
            if not self._is_first and self._store is not None and self._store.check([self._key]):
                outcome = pickle.loads(self._store.get(self._key))
                self._release_first()
                self._settle(*outcome)
        return self._future.done()

    def result(self, timeout: float | None = None) -> T:
        """Waits for it, and returns or raises what the call would have with ``wait=True``.

        Raises:
            TimeoutError: It goes on after ``timeout`` seconds.
        """
        began = time.monotonic()
        while not self.done():
            if timeout is not None and time.monotonic() - began >= timeout:
                raise TimeoutError(f"it is still being written after {timeout} s")
            time.sleep(min(0.005 + (time.monotonic() - began) / 20, _POLL_SECONDS))
        self._background.note_told(self._future)
        return self._future.result()

    def _listen(self) -> None:
        """Fetches the outcome while the store is still there, unless this rank's program ends first."""
        with suppress(RuntimeError):  # Whoever asks for the result meets that too.
            while not self.done() and threading.main_thread().is_alive():
                time.sleep(_POLL_SECONDS)
            self._release_first()

    def _release_first(self) -> None:
        with self._asking, suppress(RuntimeError):  # The store may end before it has answered.
            if self._store is not None:
                self._store.add(f"{self._key}/heard", 1)

    def _settle(self, result: Any, error: BaseException | None) -> None:
        self._store = None
        if error is None:
            self._future.set_result(result)
        else:
            self._future.set_exception(error)
