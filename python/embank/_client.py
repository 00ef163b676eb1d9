"""The connection to a cluster."""

import json
import operator
import os
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from types import TracebackType
from typing import Any, Literal

from numpy.typing import ArrayLike

from embank import _checkpoints, _holders, _imports, _native, _tuning
from embank._background import Background
from embank._batch import Ids, Values, Versions, as_weights
from embank._checkpoints import Checkpoint, Url
from embank._closing import Connection
from embank._config import (
    DEFAULTS,
    Adam,
    CacheConfig,
    Init,
    Normal,
    Optimizer,
    Retention,
    Staleness,
    Storage,
    TableInfo,
    Uniform,
)
from embank._errors import Denied, Error, HostMissing, TableNotFound
from embank._generations import AnnouncedLoad
from embank._harms import Harms
from embank._imports import Import
from embank._job import AllReduce, Job, TrainerSeat, Updates
from embank._moment import Moment
from embank._restores import Restores
from embank._saves import Save
from embank._stats import parse_shard_stats
from embank._table import Table

_Path = str | os.PathLike[str]


def connect(
    address: str | Sequence[str],
    *,
    timeout: float = DEFAULTS["timeout"],
    cache: CacheConfig | None = None,
    # A token and TLS are off by default: see `SecurityArgs` in crates/link/src/security.rs.
    token: str | None = None,
    token_file: _Path | None = None,
    tls_ca: _Path | None = None,
    namespace: str | None = None,
) -> "Client":
    """Connect to a cluster. Use the result in a `with` block, which flushes when it is left.

    Args:
        address: `host:port` of a coordinator; or several, in a list or joined by commas.
        timeout: The seconds that any one call waits, without progress, before it raises `Unavailable`.
        cache: How this client caches all of its tables. By default `CacheConfig()`.
        token: The cluster's token. By default the contents of `token_file`, or else `EMBANK_TOKEN`.
        token_file: A file that holds the token. By default `EMBANK_TOKEN_FILE`. Setting both is an error.
        tls_ca: The PEM file of the authority that signed the nodes' certificates. Giving it turns
            TLS on. By default `EMBANK_TLS_CA`; `""` overrides that.
        namespace: Gives the client table and job names of its own, as in `"exp/1234"`. A team's token
            holds only in its namespaces. See `docs/guide/teams.md`.

    Raises:
        Unavailable: No coordinator answered within the timeout.
        Denied: The token, a certificate or the protocol version is wrong.
    """
    joined = address if isinstance(address, str) else ",".join(address)
    client = Client(
        joined,
        timeout=timeout,
        cache=cache,
        token=token,
        token_file=token_file,
        tls_ca=tls_ca,
        namespace=namespace,
    )
    client._connect()
    return client


class Client:
    """One worker's connections to a cluster, made by `connect` or `local`.

    It flushes when it is closed. At the latest that happens when nothing refers to it or to its tables any
    more, or when the program exits. A failure that late is printed, and makes the exit status 120; use a
    `with` block to get it as an exception. It cannot be used in a forked child. It pickles as its address
    and settings: the copy takes its token from `token_file` or the environment, and connects when it is
    first used.
    """

    def __init__(
        self,
        address: str,
        *,
        timeout: float,
        cache: CacheConfig | None = None,
        token: str | None = None,
        token_file: _Path | None = None,
        tls_ca: _Path | None = None,
        namespace: str | None = None,
        on_close: Callable[[], None] | None = None,
    ) -> None:
        self._address = address
        self._options: dict[str, Any] = {
            "timeout": timeout,
            "cache": CacheConfig() if cache is None else cache,
            # The program may change its working folder.
            "token_file": token_file and os.path.abspath(token_file),
            "tls_ca": tls_ca and os.path.abspath(tls_ca),
            "namespace": None if namespace == "/" else namespace,
        }
        self._token = token
        self._on_close = on_close
        self._on_agent: Callable[[int], None] | None = None
        self._connection: Connection | None = None
        self._connecting = threading.Lock()
        self._closed, self._connected_at = False, time.time()
        self._jobs: dict[str, Job] = {}  # By the names of their tables.
        self._seats: list[TrainerSeat] = []  # Its latest ones in jobs that have had other trainers.
        self._named: dict[str, dict[str, Any]] = {}  # For each table, the settings that callers have given.
        self._harms = Harms()
        # Those of its tables' modules, if there are any: see `embank.torch.modules._paddings`.
        self._paddings: Callable[[Client], Sequence[tuple[str, tuple[int, bool] | None]]] = lambda _: []
        self._last_paddings: dict[str, int | None] = {}  # By table, that of its newest module.
        # By table, the first id for which its TorchRec model takes row 0. Readers of its files do the same.
        self._num_embeddings: dict[str, int] = {}
        self._background = Background()
        self._before_close: set[Callable[[Client], None]] = set()  # They may still read.
        self._announced_loads: dict[str, AnnouncedLoad] = {}
        self._restores = Restores()
        self._replacements: Counter[str] = Counter()  # How often it has restored or imported each table.
        self._listings: dict[int, _native.Listing] = {}  # By thread.
        self._last_write = object()  # A new one after each write outside a job's steps.
        self._last_reopening = object()  # A new one whenever a handle moves to another table.

    @property
    def address(self) -> str:
        """The coordinators' addresses, joined by commas."""
        return self._address

    @property
    def namespace(self) -> str | None:
        """As given to `connect`."""
        namespace: str | None = self._options["namespace"]
        return namespace

    @property
    def _place(self) -> tuple[str, str | None]:
        """Equal for clients that mean the same table by the same name."""
        return self._address, self.namespace

    @property
    def closed(self) -> bool:
        """Whether `close` has been called."""
        return self._closed

    @property
    def cache(self) -> CacheConfig:
        """How this client caches its tables."""
        cache: CacheConfig = self._options["cache"]
        return cache

    def table(
        self,
        name: str,
        dim: int | None = None,
        *,
        optimizer: Optimizer | None = None,
        init: Init | None = None,
        staleness: Staleness | None = None,
        # Off by default: see `Retention` in crates/wire/src/retention.rs.
        retention: Retention | None = None,
        # "int16" is off by default: see `Storage` in crates/rows/src/storage.rs.
        storage: Storage | None = None,
    ) -> Table:
        """Open a table, creating it if need be. Every worker may make the same call.

        If the table exists, the arguments that are left out keep their values, and so do the optimizer's
        `eps` and `weight_decay`. Those two and `staleness` can change between training runs, and `retention`
        at any time. Another `lr` becomes the default rate of this handle's updates. Nothing else can change.
        Opening a table again on the same client gives the same cache.

        Args:
            name: Up to 128 bytes of letters, digits, `_`, `-` and `.`, not beginning with the last two.
            dim: The floats in a row. Needed for a new table.
            optimizer: What the shards do with a gradient. By default `RowwiseAdagrad` with
                `lr=0.125 / sqrt(dim)`, which suits click models with ten or more ids in a sample.
            init: The values of a row that was never updated. By default `Normal(std=0.01)`.
            staleness: How stale cached rows may get. By default `Staleness()`.
            retention: Which rows the table keeps. By default all of them, for ever. Once it has been trained
                or imported, a new or lower `ttl` or `max_rows` needs the operator's token.
            storage: How the servers keep the values: `"f32"`, the default, or `"int16"`, which halves their
                size and rounds each by at most a 16,000th of its row's largest. `restore` can change it.

        Raises:
            ValueError: The settings are impossible, or differ from those that cannot change.
        """
        return self._open_table(
            self._existing(name), name, dim, optimizer, init, staleness, retention, storage
        )

    def table_many(self, settings: Mapping[str, Mapping[str, Any]]) -> list[Table]:
        """Do `table(name, **its)` for each name and its settings, as in `{"ads": {"dim": 16}, "users": {}}`.

        All tables that exist with those settings are opened in one call to a coordinator. Any other takes
        calls of its own, so in a large job have one trainer make the tables first.
        """
        with self._opening_together():
            return [self.table(name, **its) for name, its in settings.items()]

    @contextmanager
    def _opening_together(self) -> Iterator[None]:
        """In this block the thread opens and reopens tables as they were at its start. It must drop none."""
        try:
            self._listings[threading.get_ident()] = self._connect().listing()
            yield
        finally:
            self._listings.pop(threading.get_ident(), None)

    def _listing(self) -> _native.Listing | None:
        return self._listings.get(threading.get_ident())

    def _open_table(
        self,
        info: TableInfo | None,
        name: str,
        dim: int | None,
        optimizer: Optimizer | None = None,
        init: Init | None = None,
        staleness: Staleness | None = None,
        retention: Retention | None = None,
        storage: Storage | None = None,
    ) -> Table:
        """`table`, for a caller who has listed the tables already, and found this `info` or none."""
        if info is not None:
            with suppress(TableNotFound):  # It has been dropped since, and its settings with it.
                return self._open_as(info, name, dim, optimizer, init, staleness, retention, storage)
        return self._open_as(None, name, dim, optimizer, init, staleness, retention, storage)

    def _open_as(
        self,
        info: TableInfo | None,
        name: str,
        dim: int | None,
        optimizer: Optimizer | None,
        init: Init | None,
        staleness: Staleness | None,
        retention: Retention | None,
        storage: Storage | None,
    ) -> Table:
        must_exist, asked = info is not None, optimizer
        lr, named = (
            None,
            {
                "optimizer": optimizer,
                "init": init,
                "staleness": staleness,
                "retention": retention,
                "storage": storage,
            },
        )
        if info is None:
            self._named.get(name, {}).clear()
        if info and isinstance(optimizer, Adam) and getattr(info.optimizer, "corrects_eps", False):
            optimizer = replace(optimizer, corrects_eps=True)  # `convert` has set it, and not the caller.
        wanted = optimizer
        if info and optimizer and _tuning.can_become(info.optimizer, optimizer):
            optimizer, lr = info.optimizer, optimizer.lr
            _native.check_lr(lr)
        if info is None:
            if dim is None:
                raise ValueError(f"there is no table called {name!r}; to create it, give its dim")
            info = _native.default_table(name, dim)
        if isinstance(init, Normal | Uniform) and init.seed is None:
            init = replace(init, seed=getattr(info.init, "seed", None))
        settings = named | {"dim": dim, "optimizer": optimizer, "init": init}
        given: dict[str, Any] = {key: it for key, it in settings.items() if it is not None}
        opened = self._connect().table(
            replace(info, **given),
            set_staleness=staleness is not None,
            set_retention=retention is not None,
            must_exist=must_exist,
            listing=self._listing(),
        )
        applied = {key: it for key, it in named.items() if it is not None and key != "optimizer"}
        table = Table(self, opened.info(), lr, applied)
        table._opened = opened
        if wanted and lr is not None:
            _tuning.tune(table, wanted)
        if asked:  # Only now, since `tune` may refuse it.
            _tuning.note_named(table, asked)
        return table

    def job(
        self,
        name: str,
        tables: Sequence[Table],
        *,
        host: int = 0,
        hosts: int = 1,
        trainer: int = 0,
        trainers: int = 1,
        # Running freely is off by default: see `JobSpec` in crates/cache/src/config.rs.
        synchronous: bool = True,
        first_step: int = 0,
        term: int | None = None,
        host_timeout: float | None = None,
        all_reduce: AllReduce | None = None,
        # Skipping the ramp is off by default: see `WindowOptions` in crates/cache/src/windows/machine.rs.
        skip_ramp: bool = False,
    ) -> Job:
        """Take part in a job: trainers that train the same tables together. See `docs/guide/jobs.md`.

        A *host* is one cache, with the trainers on one machine that share it and step together. Every trainer
        makes this call, which does not wait for the others. Until the job is closed, all calls on its tables
        use the host's cache, and their gradients count only once `Job.step` has handed them over.

        If this raises, as after a timeout or Ctrl-C, the trainer has not joined, and may make the call again.

        If the host has several trainers, the first one starts an *agent*, a process that holds the cache and
        uses that trainer's token. The others find it by the cluster's id, the job's name and the host's
        number. A cluster that was started from a copy of another's folders has the same id, so on one machine
        their jobs need different names. One call through an agent takes at most 2 GiB of rows.

        The agent outlives the trainer that started it, though not that trainer's container. It ignores
        SIGTERM and SIGINT, so that trainers can flush when a scheduler stops the job. It exits after the last
        trainer, and leaves no file behind. If its trainers die while the cluster is down, it tries for 15
        minutes to deliver their updates. It reports any that it could not deliver in `embank-agent-PID.log`
        in the temporary folder, with a random suffix if that name is taken.

        Args:
            name: The same for all trainers, and new for each attempt, restarts included.
            tables: The tables to train. Each can be in only one of this client's open jobs.
            host: The number of this trainer's host, from 0.
            hosts: How many hosts the job has.
            trainer: This trainer's number on its host, from 0.
            trainers: How many trainers this host has. Hosts may differ in size.
            synchronous: Whether the hosts wait for each other in every step. Otherwise they run freely.
            first_step: The number of the first step. To resume a job, give its `next_step`.
            term: In a job whose members change, the term in which this host joins. See `Job.regroup`.
            host_timeout: The seconds after which waiting for a silent or slow host raises `HostMissing`. By
                default only `timeout` ends that wait. A host whose process has ended is given up after 5 s.
            all_reduce: Replaces a float32 array, in place, with its sum over all trainers of all hosts, and
                gives them all the same bits. With it, the job trains in windows if its tables set a `stride`.
                Either all trainers give one, or none.
            skip_ramp: Enter windows after the first step, however young the tables are. That can harm the
                model, so it is only for tests and timing.

        Raises:
            ValueError: The numbers are impossible, or another trainer of this host has declared other ones.
            CannotShare: The host has several trainers, and no process could be started to hold their cache.
        """
        job = Job(
            self,
            name,
            tables,
            host=host,
            hosts=hosts,
            trainer=trainer,
            trainers=trainers,
            synchronous=synchronous,
            first_step=first_step,
            term=term,
            host_timeout=host_timeout,
            all_reduce=all_reduce,
            skip_ramp=skip_ramp,
        )
        by_table = {table.name: job for table in job.tables}
        self._restores.catch_up(job.tables)
        try:
            job._declare(first_step)
            job._connection.open_steps += [job._step]
            self._jobs |= by_table
            _holders.note_declared(job)
            job._note_seat()
            if self._on_agent and trainers > 1 and (agent := job.tables[0].stats().agent):
                self._on_agent(agent.pid)
            job._native.is_confirmed = True  # No signal handler runs between this and the return.
        except BaseException as error:
            job._withdraw(error)
            raise
        return job

    def tables(self) -> list[TableInfo]:
        """Return the settings of its namespace's tables. It waits while etcd is down, or the map is lost."""
        return self._connect().tables(None)

    def _tables_among(self, names: Iterable[str]) -> dict[str, TableInfo]:
        """The tables among ``names`` that exist. If all do, this needs no etcd."""
        return {it.name: it for it in self._connect().tables(list(names))}

    def status(self) -> dict[str, Any]:
        """Return what `embank status --json` prints."""
        status: dict[str, Any] = json.loads(self._connect().status())
        return status

    def table_stats(self, name: str) -> tuple[int, int]:
        """Return a table's rows, and the updates that it has taken."""
        stats = parse_shard_stats(self._connect().table_stats(name))
        return stats.rows, stats.updates

    def moments(self, names: Sequence[str]) -> list[Moment]:
        """Return the moment that each of these tables is at. Buffered updates do not count."""
        found = self._connect().moments(names)
        return [
            replace(Moment.parse(text), _restored_from=past, _unrounded=tuple(map(Moment.parse, unrounded)))
            for text, unrounded, past in found
        ]

    def drop_table(self, name: str) -> None:
        """Delete a table and all its rows. This needs the operator's token, or one that owns the namespace.

        If a shard is silent, and so may still be serving the table, it raises `Unavailable` at the
        `timeout`. The drop may be stored all the same.
        """
        self._connect().drop_table(name)
        self._last_paddings.pop(name, None)
        self._num_embeddings.pop(name, None)

    def drop_namespace(self) -> None:
        """Delete all tables of this client's namespace, and of those below it, in one change.

        Its saves stay. It needs the same token as `drop_table`, and raises `ValueError` without a namespace.
        """
        self._connect().drop_namespace()
        self._last_paddings.clear()
        self._num_embeddings.clear()

    # `full` is off by default: see `SaveOptions` in crates/admin/src/save.rs.
    def checkpoint(self, url: Url, *, full: bool = False, progress: bool = True) -> Checkpoint:
        """Flush this client, then save all tables in and below its namespace while training goes on.

        The checkpoint holds every update acknowledged before the call. Like restoring, exporting and
        importing, it needs the operator's token or one that owns the namespace, and draws a bar on a terminal
        if `progress` is true.

        Args:
            url: A folder, or `s3://bucket/prefix` with the usual `AWS_` variables set.
            full: Write every row, instead of those changed since the latest checkpoint there.

        Raises:
            Conflict: `url` has another namespace's checkpoints.
            Refused: A file could not be written. Earlier checkpoints are as they were.
        """
        self.flush()
        return _checkpoints.parse(self._transfers(progress).checkpoint(os.fspath(url), full, None, None))

    def restore(
        self,
        url: Url | Save,
        *,
        checkpoint: int | None = None,
        # These three are off by default: see `RestoreOptions` in crates/admin/src/restore.rs.
        tables: Sequence[str] | Mapping[str, str] | None = None,
        overwrite: bool = False,
        min_updates: int = 0,
        storage: Storage | None = None,
        progress: bool = True,
    ) -> Checkpoint:
        """Load a checkpoint, by default each table's latest, or a `Save`'s rows, from a cluster of any size.

        This starts a new history: open tables, this client's too, raise `HistoryChanged` until they are
        opened again. Tables that the checkpoint lacks keep their rows.

        Given the names of some `tables`, it loads only those. Then, in a namespace or with a team's token, it
        starts no new history. Old handles raise `TableDropped`, and other tables' workers go on.
        Every rank of a job may make the same call. With `tables={"ads": "trial.ads"}` a table gets another
        name. `min_updates` leaves out the rows that have taken fewer optimizer steps. A checkpoint
        that was taken in another namespace needs `tables`.

        It changes everything or nothing. With `overwrite`, live tables serve until the restored ones take
        their place, so the servers need room for both.

        Until this client trains a table that it has restored, it follows another's restore of the same
        checkpoint by itself. The tables get the `storage` given here, or else keep the one that they had.

        The ranks may restore in turn or at once. A client also stops following once it declares a job.
        `embank.torch.restore_tables` follows in the same way, but after `embank.torch.resume` any other
        restore shuts the job out.

        Raises:
            Refused: A file is missing or damaged, the rows would not fit, or one of the tables exists and
                `overwrite` is false. The cluster is as it was. So it is after any other error, unless
                that says that the new tables are in place, or may be.
        """
        if not 0 <= operator.index(min_updates) < 2**64:
            raise ValueError(f"min_updates is negative or too large: {min_updates}")
        if isinstance(url, Save):
            url, checkpoint = url._rows()
        return self._restore(url, checkpoint, tables, (overwrite, min_updates), (storage, {}), progress)

    def _roll_back(
        self, url: str, checkpoint: int, tables: Sequence[str], storage_of: dict[str, Storage] | None = None
    ) -> None:
        """Restore these tables. All ranks must then `reopen` them."""
        try:
            self._restore(url, checkpoint, tables, (True, 0), (None, storage_of or {}), progress=True)
        except Denied as error:
            advice = """The workers' token can resume with tables="skip ahead"."""
            raise Denied(f"cannot roll the tables back: {error}. {advice}") from None

    def _restore(
        self,
        url: Url,
        checkpoint: int | None,
        tables: Sequence[str] | Mapping[str, str] | None,
        extent: tuple[bool, int],
        storages: tuple[Storage | None, dict[str, Storage]],
        progress: bool,
    ) -> Checkpoint:
        if isinstance(tables, str):
            raise TypeError(f"tables must be a list of names, such as [{tables!r}]")
        names = tables if tables is None or isinstance(tables, Mapping) else {it: it for it in tables}
        pairs = None if names is None else list(names.items())
        summary, identity = self._transfers(progress).restore(
            os.fspath(url), _checkpoints.check_id(checkpoint), pairs, extent, storages
        )
        restored = _checkpoints.parse(summary)
        self._restores.note(restored.tables, identity)
        for job in self._jobs.values() if tables is None else ():
            job._step.is_undone_on_purpose = True
        self._note_replaced(list(restored.tables))
        return restored

    def export(
        self,
        name: str,
        url: Url,
        *,
        # Deltas and smaller types are off by default: see `ExportOptions` in crates/admin/src/export.rs.
        since: Url | None = None,
        dtype: Literal["f32", "f16", "int8"] | None = None,
        progress: bool = True,
    ) -> int:
        """Flush this client, write a table's ids and weights as safetensors, and return how many rows.

        Args:
            name: The table's name.
            url: A folder, or `s3://bucket/prefix`. For a full export it must hold none yet.
            since: Write a delta, with only the rows that changed after an earlier export and the ids
                that were removed. Give that export's index, or a folder for the latest one in it.
            dtype: How the weights are stored. A delta has the type of the export that it follows, and
                the default is `f32`.

        Raises:
            CursorExpired: No delta can follow `since` any more. Take a full export.
        """
        self.flush()
        cursor = None if since is None else os.fspath(since)
        return self._transfers(progress).export(name, os.fspath(url), cursor, dtype)

    def export_parts(
        self, name: str, url: Url, *, part: tuple[int, int] = (0, 1), progress: bool = True
    ) -> int:
        """Flush this client, write a table with its optimizer's state as safetensors, and count the rows.

        The files have the tensors `ids`, `weights` and `state.NAME`. `import_table` reads their folder. With
        `part=(rank, ranks)` all ranks write at once, each its own shards' rows. Drain the job first.
        """
        self.flush()
        return self._transfers(progress).export_part(name, os.fspath(url), _imports.as_part(part))

    def read_rows(self, name: str, ids: ArrayLike) -> tuple[Values, dict[str, Values]]:
        """Return the weights and the optimizer's state of these rows, as `import_table` takes them.

        An id that was never updated has a new row's. Updates that any worker still buffers are not included.
        """
        return self._transfers(progress=False).read_rows(name, _imports.as_row_ids(ids).reshape(-1))

    def begin_import(self, tables: Sequence[TableInfo], *, overwrite: bool = False) -> Import:
        """Start an import of these tables, for any number of processes. See `docs/guide/moving.md`.

        With `overwrite` they replace live tables at the end. Until then the servers hold both.

        `embank tables list` shows an unfinished import as `NAME (loading ...)`. If a killed process leaves
        one behind, the next import of that name removes it.
        """
        return Import(self, _native.Import.begin(self._transfers(progress=False), tables, overwrite, False))

    def join_import(self, ticket: str) -> Import:
        """Take part in the import that has this `Import.ticket`. That needs the operator's token too."""
        return Import(self, _native.Import.join(self._transfers(progress=False), ticket))

    def import_table(
        self,
        name: str,
        source: Url | ArrayLike,
        *,
        ids: ArrayLike | str | Literal[False] | None = None,
        state: Mapping[str, ArrayLike] | Literal[False] | None = None,
        tensor: str | None = None,
        parts: Url | Iterable[Url] | None = None,
        optimizer: Optimizer | None = None,
        init: Init | None = None,
        storage: Storage | None = None,
        # Off by default: see `ImportOptions` in crates/admin/src/import/files.rs.
        overwrite: bool = False,
        progress: bool = True,
    ) -> int:
        """Make a table from weights, and return how many rows it has. Open it with `table(name)`.

        It reads one file, the files of an index, or the `parts` that you list. A file's matrix may be
        float32, float16 or bfloat16. An export has the table's settings and checksums. One that was made for
        serving has no optimizer state, and its deltas are not imported.

        Args:
            name: The new table's name.
            source: The URL of an export, of a `.safetensors` file, of a folder with Hugging Face's index,
                or of the folder of the `parts`. Or a matrix, such as the `weight` of an `nn.Embedding`.
            ids: One for each row of a matrix, or the name of a file's tensor of ids, or `False` for 0, 1, 2
                and so on. That is the default too, unless a file has a tensor `ids`. If another of its
                tensors could hold the ids, you have to say which you mean.
            state: A matrix's optimizer state: `sum` for both Adagrads, or `exp_avg`, `exp_avg_sq` and `step`
                for Adam. Files have theirs in tensors such as `state.sum`, which `False` leaves out. Without
                one the optimizer starts afresh.
            tensor: Which tensor of a file holds the weights. By default `weights`, or the only matrix
                if no other tensor is larger or of its shape.
            parts: The files to read from a folder with no index, such as `"part-{00..63}.safetensors"` or a
                list of names. Rows without ids are numbered through the files in this order, unless PyTorch
                has noted each file's first row in its header. Wildcards are refused.
            optimizer: How the table will be trained. Needed unless the source is an export.
            init: The values of all other rows. By default as in the export, or as for `table`.
            storage: As for `table`. By default as in the export, or `"f32"`.
            overwrite: Replace a table of this name.
        """
        if _imports.is_url(source):
            choice, settings = (
                _imports.choose_tensors(parts, tensor, ids, state),
                (optimizer, init, storage, overwrite),
            )
            rows = self._transfers(progress).import_files(name, os.fspath(source), choice, settings)
            self._note_replaced([name])
            return rows
        if parts is not None:
            raise ValueError("`parts` is for files: give the URL of their folder, and not a matrix")
        weights = as_weights(source)
        if optimizer is None:
            raise ValueError("name an optimizer: the weights do not say how they are trained")
        table = _imports.new_table(name, weights.shape[1], optimizer=optimizer, init=init, storage=storage)
        with Import(
            self, _native.Import.begin(self._transfers(progress), [table], overwrite, False)
        ) as importing:
            importing.add(name, weights, ids=ids, state=state)
            receipt = importing.flush()
        return importing.finish([receipt])[name]

    # `out`, here and in `read_many`, is off by default: see `Table.lookup` in _table.py.
    def lookup_many(
        self, wanted: Iterable[tuple[Table, Ids]], *, out: Sequence[Values | None] | None = None
    ) -> list[Values]:
        """Do `table.lookup(ids, out=...)` for each pair, in one exchange with each server."""
        wanted = list(wanted)
        return self._restores.following(wanted, lambda: _native.fetch(wanted, out, False, False))[0]

    def read_many(
        self, wanted: Iterable[tuple[Table, Ids]], *, out: Sequence[Values | None] | None = None
    ) -> list[tuple[Values, Versions]]:
        """Do `table.read(ids)` for each pair, in one exchange with each server. `out` takes the values."""
        wanted = list(wanted)
        try:
            found = self._restores.following(wanted, lambda: _native.fetch(wanted, out, True, True))
        except HostMissing:
            for job in {table.job for table, _ in wanted if table.job}:
                if job._on_host_missing is None:
                    raise
                job._on_host_missing()
            found = _native.fetch(wanted, out, True, True)
        return list(zip(*found, strict=True))

    def update_many(self, updates: Updates, *, lr: Sequence[float | None] | None = None) -> None:
        """Do `table.update(ids, gradients, lr)` for each triple: for all or, if this raises, for none.

        The tables must be different ones of one client, and all in the same job or all in none. Their pushes
        share frames, but each shard applies each table's push on its own.
        """
        receipts = getattr(updates, "receipts", [])
        updates, lr = list(updates), None if lr is None else list(lr)
        job = next((table.job for table, _, _ in updates if table.job), None)
        for table, _, _ in updates:
            if table._takes_any_id is not table._open():
                table._take_any_id()
        if job:
            return job._add(updates, lr)
        tables = [table for table, _, _ in updates]
        owner = tables[0].client if tables else self
        prepared = owner._prepare(tables, lambda: _native.Updates(updates, lr))
        self._update(prepared, receipts)

    def prefetch_many(self, wanted: Iterable[tuple[Table, Ids]], steps_ahead: int = 1) -> None:
        """Do `table.prefetch(ids, steps_ahead)` for each pair, in one exchange with each server."""
        if not 0 <= operator.index(steps_ahead) < 2**32:
            raise ValueError(f"steps_ahead is negative or too large: {steps_ahead}")
        wanted = list(wanted)
        self._restores.following(wanted, lambda: _native.prefetch(wanted, steps_ahead))

    def flush(self, tables: Sequence[Table] | None = None) -> None:
        """Flush `tables` together: by default, every table that this client has opened.

        Raises:
            Unavailable: Some updates are still waiting after the timeout. They go on being retried.
            UpdatesLost: Some will never be acknowledged, perhaps because their table was dropped or
                their history is over. Each is reported once.
        """
        if tables is None:
            self._connect().flush()
        else:
            _native.flush([table._open() for table in tables])

    def close(self) -> None:
        """Leave every job, flush, then disconnect. Closing again does nothing.

        An update that another thread makes meanwhile is either flushed too, or raises and is not accepted.
        If another thread is closing the client or one of its jobs, this waits for it. What a signal's handler
        raises meanwhile is raised after the flush. Only Ctrl-C ends that early.

        Raises:
            UpdatesLost: The flush failed. It counts the updates refused and of unknown outcome.
            HistoryChanged: As for `Job.close`.
            Error: A save or version has failed in the background, and its `result()` has not raised that.
        """
        self._close(None)

    def __enter__(self) -> "Client":
        return self

    def __exit__(
        self, _type: type[BaseException] | None, error: BaseException | None, _trace: TracebackType | None
    ) -> None:
        self._close(error)

    def __reduce__(self) -> tuple[Any, ...]:
        return partial(Client, **self._options), (self._address,)

    def __repr__(self) -> str:
        namespace = f", namespace={self.namespace!r}" if self.namespace else ""
        return f"Client({self._address!r}{namespace})"

    def _note_replaced(self, names: list[str]) -> None:
        self._replacements.update(names)
        self._connect().note_replaced(names)

    def _prepare(self, tables: Iterable[Table], make: Callable[[], _native.Updates]) -> _native.Updates:
        """Return the updates of these `tables` that `make` returns, having noted that they are trained."""
        updates = make()
        if self._restores.are_any():
            reopening = self._last_reopening
            for table in tables:
                self._restores.note_training(table)
            updates = updates if reopening is self._last_reopening else make()
        self._harms.note_updates(updates)  # Before they are accepted: a filter may make a warning an error.
        return updates

    def _update(self, updates: _native.Updates, receipts: list[None]) -> None:
        try:
            # Python runs no signal handler between a call that `map` makes and the noting of its result.
            receipts.extend(map(_native.update, [updates]))
        finally:
            self._last_write = object()

    def _transfers(self, progress: bool, *, saves_model: bool = False) -> _native.Transfers:
        return _native.Transfers(
            self._connect(), progress, self._paddings(self), saves_model, self._num_embeddings.copy()
        )

    def _existing(self, name: str) -> TableInfo | None:
        try:
            return self._connect().find_table(name, self._listing())
        except TableNotFound:
            return None

    def _forget(self, job: Job) -> None:
        self._jobs = {table: other for table, other in self._jobs.items() if other is not job}

    def _close(self, cause: BaseException | None) -> None:
        try:
            while self._before_close and cause is None and self._connection:
                self._before_close.pop()(self)
            if connection := self._connection:
                connection.await_background(cause)  # While a save can still make calls.
            self._disconnect(cause)
        except BaseException as error:
            # A signal's handler may raise before the flush has begun, and no exit handler need follow.
            if self._connection and not (self._closed and isinstance(error, Error)):
                self._disconnect(error)
            raise

    def _disconnect(self, cause: BaseException | None) -> None:
        self._closed = True
        if (connection := self._connection) is None:
            return
        try:
            connection.close(cause)
        finally:
            if connection.is_closed:
                jobs, self._connection, self._jobs = set(self._jobs.values()), None, {}
                for job in () if connection.native.is_forked() else jobs:
                    _holders.note_left(job)
        if not connection.native.is_forked():
            self._harms.check_after_close(may_raise=cause is None)

    def _connect(self) -> _native.Client:
        return self._connected().native

    def _connected(self) -> Connection:
        if (connection := self._connection) is None:
            with self._connecting:
                if (connection := self._connection) is None and not self._closed:
                    _check_shared(self.cache)
                    native = _native.Client(
                        self._address, token=self._token, command=_command(), **self._options
                    )
                    connection = self._connection = Connection(
                        native, self, self._harms, self._background, self._on_close, self._options["timeout"]
                    )
                    if self._closed:  # By another thread, which found nothing to close.
                        self._close(None)
        if connection is None or self._closed:
            raise Error("the client is closed")
        return connection


def _command() -> list[str]:
    """The `embank` command, with which the first trainer of a host starts its agent."""
    return [sys.executable, "-S", os.path.join(os.path.dirname(__file__), "__main__.py")]


def _check_shared(cache: CacheConfig) -> None:
    shared = getattr(cache, "shared", False)  # The native module says what is wrong with other objects.
    if shared is not None and shared is not False and not isinstance(shared, str):
        raise TypeError(f"shared must be None, False or a name, not {shared!r}")
