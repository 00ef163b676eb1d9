"""What the environment says about the distributed job that this process may be a rank of."""

import os
import socket
import subprocess
import sys
import uuid
from pathlib import Path
from typing import NamedTuple

from embank._config import CacheConfig


class Torchrun(NamedTuple):
    """The `torchrun` process that started this one. It stays the same when it restarts its ranks."""

    pid: int
    run_id: str
    is_on_one_host: bool


def find_torchrun() -> Torchrun | None:
    run_id = os.environ.get("TORCHELASTIC_RUN_ID")
    if run_id is None:
        return None
    # It starts each rank in a new session, whose leader may be a wrapper script and not this process.
    pid = _parent_of(os.getsid(0))
    return Torchrun(pid, run_id, os.environ.get("LOCAL_WORLD_SIZE") == os.environ.get("WORLD_SIZE"))


def cache_identity(cache: CacheConfig) -> str:
    """A string that is equal for the ranks of a job that should share a cache.

    Trainers reach their agent through a socket that belongs to one kernel, network namespace and user.
    The agent ends with the PID namespace that it was started in, so ranks in another must not depend on it.
    """
    if cache.shared is False or sys.platform != "linux":
        return uuid.uuid4().hex
    try:
        kernel = Path("/proc/sys/kernel/random/boot_id").read_text()
        namespaces = [os.readlink(f"/proc/self/ns/{kind}") for kind in ("net", "pid")]
    except OSError:
        kernel, namespaces = socket.gethostname(), []
    return repr([kernel.strip(), namespaces, os.geteuid(), cache.shared])


def rank() -> int:
    """This process's rank under any launcher, as far as can be told by now. A lone process is rank 0."""
    distributed = sys.modules.get("torch.distributed")
    if distributed and distributed.is_available() and distributed.is_initialized():
        return int(distributed.get_rank())
    given = os.environ.get("RANK") or os.environ.get("LOCAL_RANK") or ""
    return int(given) if given.isdigit() and "WORLD_SIZE" in os.environ else 0


def _parent_of(pid: int) -> int:
    if pid == os.getpid():
        return os.getppid()
    if sys.platform == "linux":  # Small containers have no `ps`.
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
    return int(subprocess.check_output(["ps", "-o", "ppid=", "-p", str(pid)]))
