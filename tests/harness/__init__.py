"""Real clusters for tests: processes that can be killed, paused and wiped, and a load that counts."""

from harness.cluster import NO_CACHE, Cluster
from harness.etcd import Etcd
from harness.oracle import Load
from harness.process import Node, embank_command, free_port, frozen_threads, run_embank, wait_until
from harness.s3 import S3
from harness.training import age_all_rows, expire_all_rows, keep_training

__all__ = [
    "NO_CACHE",
    "S3",
    "Cluster",
    "Etcd",
    "Load",
    "Node",
    "age_all_rows",
    "embank_command",
    "expire_all_rows",
    "free_port",
    "frozen_threads",
    "keep_training",
    "run_embank",
    "wait_until",
]
