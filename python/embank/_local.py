"""A cluster of one server that lives as long as its client: for laptops, notebooks and tests."""

import os
import shutil
import subprocess
import sys
import tempfile

from embank._client import Client
from embank._config import DEFAULTS, CacheConfig
from embank._errors import Error

# A shell that is set up for production must not lead a local cluster there.
_FOR_REAL_CLUSTERS = ("EMBANK_ETCD", "EMBANK_TLS_", "EMBANK_LISTEN", "EMBANK_WORKER_TOKEN")


def local(
    path: str | os.PathLike[str] | None = None,
    *,
    shards: int = 4,
    timeout: float = DEFAULTS["timeout"],
    cache: CacheConfig | None = None,
) -> Client:
    """Start a cluster on this machine and connect to it. Closing the client stops the cluster.

    It is the real thing with one server, so it keeps one copy of each row. It listens on loopback,
    where other processes can reach it at `client.address`, and it never outlives this process.

    Args:
        path: The folder that keeps the tables from one run to the next. Without one they are
            kept in a temporary folder, and are gone when the client is closed.
        shards: How many shards a new cluster has.
        timeout, cache: As for `connect`.
    """
    cluster = _LocalCluster(path, shards)
    try:
        client = Client(cluster.address(), timeout=timeout, cache=cache, tls_ca="", on_close=cluster.stop)
        client._connect()
    except BaseException:
        cluster.stop()
        raise
    return client


class _LocalCluster:
    def __init__(self, path: str | os.PathLike[str] | None, shards: int) -> None:
        # Not a TemporaryDirectory, which a forked child would delete as it exits.
        self._temporary = tempfile.mkdtemp(prefix="embank-") if path is None else None
        data = self._temporary or os.fspath(path or ".")
        self._log = tempfile.TemporaryFile("w+")  # noqa: SIM115 (closed by `stop`)
        command = ["up", "--servers", "1", "--shards", str(shards), "--data", data, "--until-stdin-closes"]
        self._process = subprocess.Popen(
            [sys.executable, "-S", os.path.join(os.path.dirname(__file__), "__main__.py"), *command],
            env={name: it for name, it in os.environ.items() if not name.startswith(_FOR_REAL_CLUSTERS)},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._log,
            text=True,
            # Ctrl-C is for the trainer, which will still need the cluster in order to flush.
            start_new_session=True,
        )

    def address(self) -> str:
        assert self._process.stdout is not None
        for line in self._process.stdout:
            if line.startswith("ready "):
                return str(line.split()[1])
        self._process.wait()
        self._log.seek(0)
        raise Error(f"the local cluster did not start: {self._log.read()[-2000:].strip()}")

    def stop(self) -> None:
        # Closing its input would not be enough: a forked child may hold that pipe open too.
        self._process.terminate()
        self._process.communicate()
        self._log.close()
        if self._temporary:
            shutil.rmtree(self._temporary)
