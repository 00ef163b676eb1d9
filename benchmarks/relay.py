"""`python relay.py PORT SERVER_PORT MS` passes bytes to a server on loopback and back, each way MS later.

The kernel's own `netem` is missing from many machines. The relay ends when its input does.
"""

import contextlib
import queue
import socket
import sys
import threading
import time


def in_thread(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def serve(listener, server_port, delay_s):
    while True:
        caller, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", server_port))
        except OSError:
            caller.close()
            continue
        for source, target in (caller, server), (server, caller):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            on_the_way = queue.SimpleQueue()
            in_thread(take, source, on_the_way, delay_s)
            in_thread(deliver, on_the_way, target)


def take(source, on_the_way, delay_s):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 18):
            on_the_way.put((time.monotonic() + delay_s, data))
    on_the_way.put(None)


def deliver(on_the_way, target):
    with contextlib.suppress(OSError):
        for due, data in iter(on_the_way.get, None):
            time.sleep(max(0, due - time.monotonic()))
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


if __name__ == "__main__":
    port, server_port, delay_ms = sys.argv[1:]
    in_thread(serve, socket.create_server(("127.0.0.1", int(port))), int(server_port), float(delay_ms) / 1e3)
    print("ready", flush=True)
    sys.stdin.read()
