"""What the environment says about the distributed job that this process may be a rank of."""

import os
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple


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


def job_on_this_host() -> str | None:
    """A name that only this job's ranks have, if there may be several of them on this host."""
    local_ranks = os.environ.get("LOCAL_WORLD_SIZE", "")
    if local_ranks.isdigit():
        # Two jobs cannot meet at one port. Restarted ranks do not wait for the old ones' cache.
        names = "MASTER_ADDR", "MASTER_PORT", "TORCHELASTIC_RUN_ID", "TORCHELASTIC_RESTART_COUNT"
        is_known = int(local_ranks) > 1 and "MASTER_PORT" in os.environ
        return repr([os.environ.get(name) for name in names]) if is_known else None
    ray = sys.modules.get("ray")
    if ray and ray.is_initialized() and (context := ray.get_runtime_context()).worker.mode == ray.WORKER_MODE:
        return repr([context.get_node_id(), context.get_job_id()])
    return None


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
