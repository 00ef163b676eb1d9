"""A deletion that the network delivers late removes no later update, and one from before a restore no row."""

import contextlib
import socket
import threading

import numpy as np
import pytest

import embank
from harness import Cluster, free_port

IDS = np.random.default_rng(0).integers(1 << 62, size=100)


class Proxy:
    """Passes connections on to `port`. Once armed, it holds back the next request as large as `IDS`."""

    def __init__(self, port):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.is_armed, self.may_pass, self.is_answered = (threading.Event() for _ in range(3))
        self._held, self.is_cut = None, False
        threading.Thread(target=self._accept, args=[port], daemon=True).start()

    def _accept(self, port):
        while self.listener.fileno() >= 0:
            with contextlib.suppress(OSError):
                caller, server = self.listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                for ends in (caller, server, True), (server, caller, False):
                    threading.Thread(target=self._pump, args=ends, daemon=True).start()

    def _pump(self, source, sink, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if is_request and len(data) >= IDS.nbytes and self.is_armed.is_set() and not self._held:
                    self._held = sink
                    self.may_pass.wait()
                elif source is self._held:
                    self.is_answered.set()
                if not self.is_cut:
                    sink.sendall(data)


@pytest.mark.parametrize("retried_by", ["the client", "its user"])
def test_a_copy_of_a_deletion_that_comes_after_its_retry_removes_nothing(tmp_path, retried_by):
    port = free_port()
    proxy = Proxy(port)
    flags = ["--listen", f"127.0.0.1:{port}", "--advertise", f"127.0.0.1:{proxy.listener.getsockname()[1]}"]
    with (
        proxy.listener,
        Cluster(tmp_path, servers=1, shards=1, server_flags=flags) as cluster,
        embank.connect(cluster.address, timeout=60 if retried_by == "the client" else 5) as client,
    ):
        table = client.table("ads", dim=2, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        table.update(IDS, np.ones((len(IDS), 2), np.float32))
        table.flush()
        proxy.is_armed.set()
        if retried_by == "its user":
            with pytest.raises(embank.Unavailable):
                table.delete(IDS)
        table.delete(IDS)
        table.update(IDS, np.full((len(IDS), 2), 5, np.float32))
        table.flush()

        proxy.may_pass.set()
        assert proxy.is_answered.wait(60)
        np.testing.assert_array_equal(table.read(IDS)[0], np.full((len(IDS), 2), -5))


def test_a_worker_that_has_not_heard_of_a_restore_deletes_no_row(tmp_path):
    """A restored table has a new id. One that the checkpoint lacks keeps its own."""
    with embank.local() as operator:
        proxy, ones = Proxy(int(operator.address.rpartition(":")[2])), np.ones((len(IDS), 2), np.float32)
        with proxy.listener, embank.connect(f"127.0.0.1:{proxy.listener.getsockname()[1]}") as worker:
            tables = []
            for name in "restored", "spared":
                tables.append(worker.table(name, dim=2, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros()))
                tables[-1].update(IDS, ones)
                if name == "restored":
                    worker.checkpoint(tmp_path, progress=False)
                tables[-1].delete([0])
            proxy.is_cut = True
            operator.restore(tmp_path, overwrite=True, progress=False)
            for table in tables:
                with pytest.raises((embank.HistoryChanged, embank.TableDropped)):
                    table.delete(IDS)
                np.testing.assert_array_equal(operator.table(table.name).read(IDS)[0], -ones)
