"""A TCP link on loopback that can be cut, and can lose what comes back or hold up what is sent."""

import contextlib
import math
import selectors
import socket
import threading
import time
from collections.abc import Callable

from harness.process import free_port


class WireTap:
    """Passes connections to its `address` on to `target`, from entering a `with` block to leaving it.

    `passes_reply` sees each piece that comes back, and may end the connection in its place.
    """

    bytes_a_second = math.inf
    """Of what each connection sends."""

    def __init__(self, target: str, passes_reply: Callable[[bytes], bool] = lambda _: True) -> None:
        host, port = target.removeprefix("http://").rsplit(":", 1)
        self._target, self._passes_reply = (host, int(port)), passes_reply
        self._listener = socket.create_server(("127.0.0.1", free_port()))
        self._sockets: list[socket.socket] = []
        self._lock = threading.Lock()
        self._is_cut = self._then_cuts = False
        self._marker: bytes | None = None
        self._held: list[tuple[socket.socket, bytes]] = []
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"

    def __enter__(self) -> "WireTap":
        threading.Thread(target=self._accept, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.cut()
        _hang_up(self._listener)
        for it in self._listener, *self._sockets:
            it.close()

    def connections(self) -> int:
        """How many it has passed on."""
        return len(self._sockets) // 2

    def cut(self) -> None:
        with self._lock:
            self._is_cut = True
            _hang_up(*self._sockets)

    def reject_new_connections(self) -> None:
        """As a firewall does that answers with a reset. Those that are open go on."""
        _hang_up(self._listener)

    def heal(self) -> None:
        self._is_cut = False

    def hold_next(self, marker: bytes, then_cuts: bool = False) -> None:
        """Keep back the next piece that has `marker` in it. Only its sender sees the connection end.

        With `then_cuts`, no new connection gets through afterwards.
        """
        self._marker, self._then_cuts = marker, then_cuts

    def is_holding(self) -> bool:
        return bool(self._held)

    def release(self) -> None:
        """Deliver what was kept back, and wait until it is answered."""
        ((far, data),) = self._held
        far.sendall(data)
        assert far.recv(1)

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                near, _ = self._listener.accept()
                with self._lock, contextlib.suppress(OSError):
                    self._sockets.append(near)
                    if not self._is_cut:
                        self._sockets.append(far := socket.create_connection(self._target))
                        threading.Thread(target=self._pump, args=(near, far), daemon=True).start()
                        continue
                _hang_up(near)

    def _pump(self, near: socket.socket, far: socket.socket) -> None:
        with contextlib.suppress(OSError, ValueError), selectors.DefaultSelector() as selector:
            for it in near, far:
                it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                selector.register(it, selectors.EVENT_READ)
            while True:
                ready, is_slow = [it.fileobj for it, _ in selector.select()], self.bytes_a_second < math.inf
                is_reply = far in ready if is_slow else ready[0] is far  # Or a slow link would hold those up.
                source, sink = (far, near) if is_reply else (near, far)
                data = source.recv(1 << 16)
                if not data or (source is far and not self._passes_reply(data)):
                    break
                if source is near and self._marker and self._marker in data:
                    self._marker = None
                    self._is_cut |= self._then_cuts
                    self._held.append((far, data))
                    return _hang_up(near)
                if is_slow and not is_reply:
                    time.sleep(len(data) / self.bytes_a_second)
                sink.sendall(data)
        _hang_up(near, far)


def _hang_up(*sockets: socket.socket) -> None:
    for it in sockets:
        with contextlib.suppress(OSError):
            it.shutdown(socket.SHUT_RDWR)
