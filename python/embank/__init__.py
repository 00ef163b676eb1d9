"""A parameter server for huge embedding tables, with a bounded cache on every worker.

>>> import embank, numpy as np
>>> with embank.local() as client:
...     table = client.table("ads", dim=2, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
...     table.update([7], np.array([[1.0, 2.0]], dtype=np.float32))
...     table.lookup([7, 8]).tolist()
[[-1.0, -2.0], [0.0, 0.0]]

The PyTorch modules are in `embank.torch`, and the reader of exports is in `embank.serving`. Each is imported
when it is first used.
"""

import importlib
from types import ModuleType

from embank import _losses as _losses  # The native module calls it.
from embank._batch import Batch
from embank._checkpoints import Checkpoint, list_checkpoints, prune_checkpoints, verify_checkpoint
from embank._client import Client, connect
from embank._config import (
    Adagrad,
    Adam,
    CacheConfig,
    Ftrl,
    Normal,
    Retention,
    RowwiseAdagrad,
    Sgd,
    Staleness,
    TableInfo,
    Uniform,
    Zeros,
)
from embank._errors import (
    AgentLost,
    CannotShare,
    CheckpointLocked,
    CheckpointNotFound,
    ClusterReplaced,
    Conflict,
    CursorExpired,
    DeltaMismatch,
    Denied,
    Error,
    FileDamaged,
    FileError,
    FileMissing,
    Full,
    HistoryChanged,
    HostMissing,
    InternalError,
    JobEnded,
    Refused,
    StalenessChanged,
    StalenessWarning,
    TableDropped,
    TableExists,
    TableMismatch,
    TableNotFound,
    Unavailable,
    UpdatesLost,
)
from embank._hashing import hash_ids
from embank._imports import Import, Receipt
from embank._job import Job
from embank._local import local
from embank._moment import Moment
from embank._native import __version__
from embank._saves import Save, saves
from embank._stats import AgentStats, Histogram, JobStats, ShardStats, Stats
from embank._table import Table

__all__ = [
    "Adagrad",
    "Adam",
    "AgentLost",
    "AgentStats",
    "Batch",
    "CacheConfig",
    "CannotShare",
    "Checkpoint",
    "CheckpointLocked",
    "CheckpointNotFound",
    "Client",
    "ClusterReplaced",
    "Conflict",
    "CursorExpired",
    "DeltaMismatch",
    "Denied",
    "Error",
    "FileDamaged",
    "FileError",
    "FileMissing",
    "Ftrl",
    "Full",
    "Histogram",
    "HistoryChanged",
    "HostMissing",
    "Import",
    "InternalError",
    "Job",
    "JobEnded",
    "JobStats",
    "Moment",
    "Normal",
    "Receipt",
    "Refused",
    "Retention",
    "RowwiseAdagrad",
    "Save",
    "Sgd",
    "ShardStats",
    "Staleness",
    "StalenessChanged",
    "StalenessWarning",
    "Stats",
    "Table",
    "TableDropped",
    "TableExists",
    "TableInfo",
    "TableMismatch",
    "TableNotFound",
    "Unavailable",
    "Uniform",
    "UpdatesLost",
    "Zeros",
    "__version__",
    "connect",
    "hash_ids",
    "list_checkpoints",
    "local",
    "prune_checkpoints",
    "saves",
    "verify_checkpoint",
]


def __getattr__(name: str) -> ModuleType:
    if name in ("serving", "torch", "torchrec"):
        return importlib.import_module(f"embank.{name}")
    raise AttributeError(f"module 'embank' has no attribute {name!r}")
