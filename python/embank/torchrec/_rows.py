"""The public class."""

from __future__ import annotations

import os
import warnings
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial
from typing import Any, Literal

from torch import nn

import embank.torch
from embank import Client, Job, Retention, Save, Staleness, Table, TableInfo
from embank._config import Init, Storage
from embank._tuning import can_become, tunable
from embank.torch._errors import RowsMismatch, WeightError, is_accepting
from embank.torch.modules._uses import Use
from embank.torch.ranks._ranks import Ranks
from embank.torch.saves._cut import between_jobs
from embank.torch.saves._save_writer import sparing_the_last_save
from embank.torch.saves._table_checkpoint import banks_of
from embank.torch.saves._warm_start import WarmStart
from embank.torch.state._earlier_run import refuse_on_all_ranks
from embank.torch.tensors._moments import UNKNOWN, record_of
from embank.torchrec import _moving, _saves
from embank.torchrec._creating import Maker
from embank.torchrec._entries import Entries
from embank.torchrec._optimizer_state import TableState
from embank.torchrec._order import reordering_of
from embank.torchrec._sharded import Remote
from embank.torchrec._sharders import choosing, default_sharders
from embank.torchrec._steps import Steps
from embank.torchrec._tables import Moved


class Rows(nn.Module):
    """The tables of one TorchRec model that live on a cluster. See ``docs/guide/torchrec.md``.

    Each keeps the optimizer, rate and first values that the script gives TorchRec, and steps in each
    backward pass. It is named after its module, such as ``sparse.embedding_bags.users``. **Every rank must
    make the same calls,** of the model and of this object, as for TorchRec's own sharded tables.

    It is a module that holds those tables, so ``embank.torch`` takes it in place of a model.

    It supports ``EmbeddingBagCollection`` with sums, means or weights, ``EmbeddingCollection``, variable
    batches, ``gradient_clipping`` and ``output_dtype``. A feature may have tables both here and in TorchRec.
    For a table above 1 GiB, ``init_fn`` must be one normal, uniform or constant fill, unless you pass
    ``init``. An id out of range gets row 0 and a warning, or follows ``bounds_check_mode``. An id of -1
    raises.

    A schedule's learning rate counts from the fused optimizer's next ``step()`` or ``zero_grad()``. A step
    uses the rate at its backward pass. FBGEMM on a CPU uses the rate at its lookup, which differs if
    ``zero_grad()`` comes between the two.

    A pipeline's rows are fetched two batches ahead, from the ids that ``batch.to(device)`` sees on the host.

    Args:
        client: The cluster.
        include: Takes a table's config, and says whether it moves. By default all do.
        init: Replaces the configs' ``init_fn``.
        staleness: For all the tables, as in :meth:`embank.Client.table`.
        retention, storage: The same, or a function that takes a table's config and returns its own.
        prefix: Goes before each table's name, to tell models on one cluster apart.
        if_exists: What to do about a table that has been trained before: ``"keep"`` its rows, ``"replace"``
            them, or keep them and ``"warn"``. Training or saving rows that were trained before then raises
            ``RowsMismatch``, unless the script has restored, imported or loaded them.
        unbounded: Gives any 64-bit id a row of its own, whatever ``num_embeddings`` is.

    Example::

        rows = embank.torchrec.Rows(client, include=lambda table: table.num_embeddings > 1_000_000)
        model = DistributedModelParallel(model, sharders=rows.sharders())
    """

    def __init__(
        self,
        client: Client,
        include: Callable[[Any], bool] | None = None,
        *,
        init: Init | None = None,
        staleness: Staleness | None = None,
        retention: Retention | Callable[[Any], Retention | None] | None = None,
        # "int16" is off by default: see `Storage` in crates/rows/src/storage.rs.
        storage: Storage | Callable[[Any], Storage | None] | None = None,
        prefix: str = "",
        # "keep" and "replace" are off by default: see `convert` in torch/modules/_convert.py.
        if_exists: Literal["warn", "keep", "replace"] = "warn",
        # Off by default. Gain: ids need no hashing, so none share a row. Not measured. Why off: it is not
        # TorchRec's meaning, and TorchRec cannot take such tables back. Turn on: once you stop hashing ids.
        # Journal: journal/design/torchrec.md.
        unbounded: bool = False,
    ) -> None:
        if not isinstance(client, Client):
            raise TypeError(f"client must come from embank.connect or embank.local, but is {client!r}")
        if if_exists not in ("warn", "keep", "replace"):
            raise ValueError(f"if_exists must be 'warn', 'keep' or 'replace', not {if_exists!r}")
        super().__init__()
        self._include = include or (lambda _: True)
        self._maker = Maker(
            client, self._include, prefix, init, staleness, retention, storage, if_exists, unbounded
        )
        self.collections = nn.ModuleDict()
        self._awaits_optimizer = False
        self._restored: tuple[str, Callable[[Save], object]] | None = None
        """The place of the last restore, and how to repeat it with another save, until the rows are used."""
        self._import: Callable[[], None] = lambda: None
        """From the folder of the last restore."""
        self._remotes: dict[str, Remote] = {}
        self._steps, self._entries = Steps(self.collections), Entries()

    @property
    def tables(self) -> list[Table]:
        """Those that have moved so far."""
        return [it.table for it in self._by_key().values()]

    @property
    def job(self) -> Job | None:
        """The job that the ranks are in, if there are several, from the first batch on."""
        return self._steps.optimizer.job if self._steps.optimizer else None

    def sharders(self, sharders: Iterable[Any] | None = None, **options: Any) -> list[Any]:
        """The sharders for ``DistributedModelParallel``, and for the script's planner if it has one.

        Args:
            sharders: The script's own, which go on sharding the other tables. By default TorchRec's.
            options: For the default sharders of the two kinds of collection, such as ``fused_params``.
        """
        if sharders is not None and options:
            raise TypeError(f"give {sorted(options)} to your sharders themselves")
        return [choosing(it, self) for it in (default_sharders(**options) if sharders is None else sharders)]

    def drain(self) -> None:
        """Returns once every update so far is acknowledged. Evaluations, saves and exports do it too."""
        self._steps.drain()

    def save(self, folder: str | os.PathLike[str], **options: Any) -> Any:
        """Saves the rows and their optimizer state in ``folder/embank``.

        Call it before the script's own save of the same step. In a folder that is used again, the script's
        earlier checkpoint is in force until then, so its rows stay too: ``keep`` is 2 by default. The other
        ``options`` and the result are those of :func:`embank.torch.save`, but it always drains.
        """
        if not options.get("drain", True):
            raise ValueError(
                "rows.save must drain, or the model's state dict would name other rows than it has"
            )
        self._steps.finish()
        if not options.get("tables", True):  # Any other save drains by itself.
            self.drain()
        self._match_load()
        if not self._remotes:
            return None
        self._steps.ranks.on_first(lambda: _saves.warn_if_late(_inside(folder), self.tables))
        options = {"keep": 2} | options
        with sparing_the_last_save():
            return embank.torch.save(
                _inside(folder), {"rows": self}, group=self._steps.ranks.group, **options
            )

    def restore(
        self, folder: str | os.PathLike[str], *, optimizer_state: bool | None = None, **options: Any
    ) -> embank.torch.Saved | None:
        """Rolls the rows back to what :meth:`save` wrote, before or after the script's own load.

        It takes the folder's latest save. If the checkpoint that the script loads belongs with another save
        there, as after a kill between the two, the rows go back to that one before they are next used. With
        ``tables="skip ahead"``, load first unless ``torch.distributed.checkpoint`` has written to ``folder``
        itself, so that the steps are counted from that checkpoint.

        If ``folder`` holds a checkpoint of plain TorchRec, it imports the rows from there, and must come
        before the load. The ``options`` and the result are those of :func:`embank.torch.resume`.

        The rows get their ``optimizer_state`` back if the script calls the fused optimizer's
        ``load_state_dict``. If it trains on without that, it must say here whether it wants that state.
        """
        with self._steps.abandoning():
            return self._restore(folder, optimizer_state, options)

    def _restore(
        self, folder: str | os.PathLike[str], optimizer_state: bool | None, options: dict[str, Any]
    ) -> embank.torch.Saved | None:
        self._entries.imported.clear()
        self._restored = self._entries.importable = None
        if not self._remotes:
            return None
        options = {"tables": "roll back", "group": self._steps.ranks.group} | options
        with_state = [it for it in self.tables if not isinstance(it.optimizer, embank.Sgd)]

        def resume(source: str | Save) -> embank.torch.Saved | None:
            saved = embank.torch.resume(source, {"rows": self}, **options)
            if saved and optimizer_state is False:
                with between_jobs(banks_of(self)):
                    self._steps.ranks.on_first(lambda: list(map(Table.reset_state, with_state)))
                    for table in with_state:
                        table.reopen()
            return saved

        url, wanted = _inside(folder), set(self._entries.awaited.values()) - {UNKNOWN}
        found = self._steps.ranks.on_all(lambda: _saves.look_into(folder, self._by_key()))
        beside, named = found or (None, ())
        if (
            not wanted and options["tables"] != "roll back"
        ):  # The steps cannot be counted again after the load.
            wanted = set(filter(None, named))
        loaded = self._steps.ranks.on_first(lambda: _saves.naming(url, wanted) if wanted else None)
        self._import = partial(self.import_from, folder, optimizer_state=optimizer_state is not False)
        if saved := resume(loaded or url):
            self._entries.importable = beside if named == {None} else None
            may_spare = is_accepting() or any(record_of(it).is_spared for it in self.tables)
            if may_spare or options["tables"] != "roll back":
                self._import = _saves.refuse_import
            self._restored = url, _saves.refuse_recount if options["tables"] == "skip ahead" else resume
        else:
            self._import()
        self._entries.was_loaded = True
        self._awaits_optimizer = optimizer_state is None and bool(with_state)
        return saved

    def warm_start(
        self,
        folder: str | os.PathLike[str],
        *,
        skip: Collection[str] = (),
        resized: Collection[str] = (),
        optimizer_state: bool = False,
    ) -> None:
        """Takes the rows that another model's :meth:`save` wrote, as :func:`embank.torch.warm_start` does.

        Load that model's dense weights inside ``with embank.torch.accept_current_rows():``.
        """
        with self._steps.abandoning(), self._steps.ranks.in_step():
            start = WarmStart(self, "rows", skip, resized, self._steps.ranks)
            start.copy_rows(_inside(folder), optimizer_state, self._maker.init)
        self._restored = self._entries.importable = None
        tables = [it for it in self.tables if it.name in start.sources]
        for table in tables:
            self._entries.awaited.pop(table, None)
        self._entries.account_for(tables)
        self._entries.was_loaded = True
        self._load_from_state_dict(start.state, "")
        for remote in () if optimizer_state else self._remotes.values():
            remote.rates.set_optimizer_step(0)

    def import_from(
        self,
        source: Any,
        *,
        tables: Collection[str] | None = None,
        optimizer_state: bool = True,
        prefix: str | None = None,
        optimizer_prefix: str | None = None,
    ) -> None:
        """Replaces the tables by those that TorchRec has trained, all or none, in a namespace of your own.

        All ranks work at once, in pieces of 16 MiB. Until the next step, the model then loads
        TorchRec's state dict or checkpoint, for its other weights.

        Two kinds of optimizer state cannot be imported exactly. A data-parallel table has no fused state, so
        pass ``optimizer_state=False``. A table that was sharded by columns under row-wise Adagrad has a sum
        for each shard, and gets their mean.

        To move one more table to the cluster later, call ``rows.restore(folder, strict=False)`` and then
        ``rows.import_from(folder, tables=["its name"])``.

        Args:
            source: The model as TorchRec has sharded it. Or the folder, URL or ``FileSystemReader`` of what
                ``torch.distributed.checkpoint`` has saved of it, with any plan and any number of ranks.
            tables: The names of the configs to import. By default all.
            optimizer_state: Turn it off if the source has none, or that of another optimizer.
            prefix: Of the model's keys in the checkpoint, if that holds several models.
            optimizer_prefix: Of its optimizer's keys there, unless they are nested with that model's alone.

        Raises:
            RowsMismatch: The source lacks a table or its state, or has another shape. Nothing has changed.
        """
        ranks, chosen, banks = self._steps.ranks, self._by_key(tables), banks_of(self)
        theirs: _moving.Model | _moving.Checkpoint
        if isinstance(source, nn.Module):
            theirs = _moving.Model(source, ranks, banks[0].weight().device)
        else:
            theirs = _moving.Checkpoint(source, ranks, prefix, optimizer_prefix)
        pieces = {it.table: theirs.read(key, it, optimizer_state) for key, it in chosen.items()}
        self.drain()
        with between_jobs(banks):
            _import(self._maker.client, pieces, ranks)
            for table in pieces:
                table.reopen()
                record_of(table).note_step()
                self._entries.awaited.pop(table, None)
            for bank in banks:
                bank.rows_changed()
        self._entries.imported.update(pieces)
        self._entries.account_for(list(pieces))
        for path, remote in self._remotes.items():
            if all(it.table in pieces for it in remote.moved):
                remote.rates.set_optimizer_step(0)
                remote.reordering = reordering_of(theirs, path, remote.pooled)
        self._entries.was_loaded = True

    def export_to(
        self, model: nn.Module, *, tables: Collection[str] | None = None, optimizer_state: bool = True
    ) -> None:
        """Copies the rows and their state into a model that has these tables itself, sharded or not.

        Each rank reads its own shards. The other arguments are as for :meth:`import_from`.
        """
        self._before_export()
        theirs = _moving.Model(model, self._steps.ranks, banks_of(self)[0].weight().device)
        for write in [theirs.writer(key, it, optimizer_state) for key, it in self._by_key(tables).items()]:
            write()

    @contextmanager
    def exporting(self, column_shards: Mapping[str, int] | None = None) -> Iterator[None]:
        """Within this block, ``torch.distributed.checkpoint.save`` writes a checkpoint of plain TorchRec.

        The state dicts of the model and of its fused optimizer must be taken inside it. All ranks write the
        rows at once, piece by piece, up to each ``num_embeddings``.

        Args:
            column_shards: By config's name, into how many shards the loading script's plan splits a table's
                columns. Only row-wise Adagrad needs it, as TorchRec then keeps a sum for each shard.

        Example::

            with rows.exporting():
                dcp.save({"model": model, "optimizer": optimizer}, checkpoint_id=folder)
        """
        self._by_key(column_shards)
        self._before_export()
        exported = partial(
            _moving.Exported.tensor, ranks=self._steps.ranks, column_shards=column_shards or {}
        )
        self._entries.with_rows = partial(exported, name=_moving.WEIGHTS)
        with ExitStack() as undo:
            undo.callback(setattr, self._entries, "with_rows", None)
            for it, state in self._states().items():
                undo.callback(setattr, state, "exported", None)
                state.exported = {key: exported(it, name) for name, key in _moving.state_keys(it).items()}
            yield

    def __getstate__(self) -> Any:
        raise WeightError("a model whose tables are on a cluster cannot be copied. Use its state dict.")

    def _save_to_state_dict(self, destination: dict[str, Any], prefix: str, keep_vars: bool) -> None:
        for path, remote in self._remotes.items():
            destination.update(remote.give_notes(prefix + path.replace(".", "/")))

    def _load_from_state_dict(self, state: dict[str, Any], prefix: str, *_rest: Any) -> None:
        for path, remote in self._remotes.items():
            remote.take_notes(state, prefix + path.replace(".", "/"))

    def _take(self, collection: Any, path: str, env: Any, device: Any, fused_params: Any) -> Remote:
        if path in self._remotes or self._steps.optimizer:
            raise ValueError("these Rows already belong to a model. Make new ones for each that you shard.")
        if hasattr(env, "sharding_pg"):
            raise ValueError(
                "DMPCollection trains replicas of a table apart, but the cluster has one copy for all ranks. "
                "Use DistributedModelParallel."
            )
        ranks = self._steps.ranks = Ranks(env.process_group)
        moved = self._maker.make(collection, path, fused_params, ranks)
        remote = self._remotes[path] = Remote(self, collection, moved, device)
        if remote.rates.counts_steps:  # Until a save gives the exact count.
            moments = ranks.on_first(lambda: self._maker.client.moments([it.table.name for it in moved]))
            remote.rates.set_optimizer_step(max(it.steps for it in moments))
        for bank in remote.tables._banks:
            bank.saved.before_cut = self._before_cut
            bank.saved.of_earlier_run = self._entries.of_earlier_run
            bank.saved.of_earlier_run.update(filter(self._maker.used.get, bank.names))
        self.collections["/" + path.replace(".", "/")] = remote.tables
        return remote

    def _by_key(self, names: Collection[str] | None = None) -> dict[str, Moved]:
        """By their keys in the model's state dict."""
        found = {
            f"{path}.{it.key}".lstrip("."): it for path, its in self._remotes.items() for it in its.moved
        }
        if unknown := set(names or ()).difference(it.config.name for it in found.values()):
            raise ValueError(f"`tables` has {sorted(unknown)}, which are not among the tables on the cluster")
        return {key: it for key, it in found.items() if names is None or it.config.name in names}

    def _uses_of_tables(self) -> list[Use]:
        return [
            use | {"key": path} for path, it in self._remotes.items() for use in it.tables._uses_of_tables()
        ]

    def _states(self) -> dict[Moved, TableState]:
        return {it: state for remote in self._remotes.values() for it, state in remote.rates.states.items()}

    def _before_cut(self) -> None:
        self._steps.raise_failure()
        self._entries.check()

    def _before_export(self) -> None:
        if self._maker.unbounded:
            raise ValueError("TorchRec cannot hold the ids of unbounded tables. Use Client.export_parts.")
        self._before_use(is_training=False)

    def _match_load(self) -> None:
        """Makes sure that the rows are those which belong with the state dict that was loaded."""
        if self._entries.importable and UNKNOWN in self._entries.awaited.values():
            self._import()
        if self._entries.awaited:
            if self._restored and (wanted := self._entries.unresumed()):
                url, resume = self._restored
                if save := self._steps.ranks.on_first(lambda: _saves.naming(url, wanted)):
                    resume(save)
            self._entries.check()
        self._restored = self._entries.importable = None

    def _before_use(self, is_training: bool) -> None:
        self._match_load()
        self._entries.imported.clear()
        if not is_training:
            return self._steps.drain()
        self._steps.finish()
        if self._awaits_optimizer and not any(it.was_loaded for it in self._states().values()):
            raise RowsMismatch(
                "restore() has brought back the rows' optimizer state, but the fused optimizer has loaded "
                "none. Give it optimizer_state=False to start afresh, or optimizer_state=True to keep that."
            )
        self._awaits_optimizer = False
        self._expect_gradients()

    def _expect_gradients(self) -> None:
        if self._steps.optimizer is None:
            refuse_on_all_ranks(banks_of(self), self._steps.ranks)
            self._warn_of_other_rows()
            self._steps.begin_training()

    def _warn_of_other_rows(self) -> None:
        expected = {
            it.name for it in self.tables if it in self._entries.accounted_for or record_of(it).resumed
        }
        if trained := [it for it in self._maker.used if it not in expected]:
            warnings.warn(
                f"the tables {trained} were filled or trained before, and this model gets their rows. Pass "
                'if_exists="keep" if you mean that, "replace" to start afresh, or another prefix.',
                RuntimeWarning,
                stacklevel=2,
            )


def _inside(folder: str | os.PathLike[str]) -> str:
    return f"{os.fspath(folder).rstrip('/')}/embank"


def _up_to_date(opened: TableInfo, now: TableInfo) -> TableInfo:
    """A handle's settings date from its opening. Takes all that can change from the table as it is now."""
    tuned = tunable(now.optimizer) if can_become(opened.optimizer, now.optimizer) else {}
    optimizer = replace(opened.optimizer, **tuned)
    return replace(opened, optimizer=optimizer, staleness=now.staleness, retention=now.retention)


def _import(client: Client, pieces: dict[Table, Iterator[_moving.Piece]], ranks: Ranks) -> None:
    imports, receipts = list[Any](), list[Any]()

    def begin() -> str:
        now = {it.name: it for it in client.tables()}
        infos = [_up_to_date(it.info, now.get(it.name, it.info)) for it in pieces]
        imports.append(undo.enter_context(client.begin_import(infos, overwrite=True)))
        return str(imports[0].ticket)

    def send() -> None:
        remaining = ((table, *piece) for table, its in pieces.items() for piece in its)
        try:
            own = imports[0] if imports else client.join_import(ticket)
            for table, rows, piece in remaining:
                weights = piece.pop(_moving.WEIGHTS)
                steps = {"step": 1} if "exp_avg" in piece else {}  # Such a table does not count them.
                own.add(table.name, weights, ids=rows, state=piece | steps or None)
            receipts.append(own.flush())
        finally:
            for _ in remaining:  # The other ranks need this one's columns.
                pass

    with ExitStack() as undo:
        ticket = ranks.on_first(begin)
        ranks.on_all(send)
        of_all = ranks.gather(receipts[0])
        ranks.on_first(lambda: imports[0].finish(of_all))
