"""Starting a model from another's save. Unlike a resume, it takes only what was learned."""

from __future__ import annotations

import copy
import glob
import io
import os
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn

from embank import Checkpoint, CheckpointNotFound, FileMissing, Save, Table, UpdatesLost, _native
from embank._config import Init
from embank._save_files import own_tables
from embank.torch._errors import RowsMismatch, discarding_updates, is_replacing
from embank.torch.modules._uses import IF_MEANT, differences, is_named, key_of, uses_on_ranks
from embank.torch.ranks import _sharded
from embank.torch.ranks._job import end_jobs_of_other_models, refuse_declared_jobs, refuse_first_rank_alone
from embank.torch.ranks._ranks import Ranks
from embank.torch.saves import _per_rank
from embank.torch.saves._cut import between_jobs, tables_of
from embank.torch.saves._renamed import features_in, features_of, saved_uses
from embank.torch.saves._save_folder import SaveFolder
from embank.torch.saves._table_checkpoint import banks_of, find_checkpoint, fits_init
from embank.torch.state._loading import has_only_own_steps
from embank.torch.state._ownership import Notes, on_any_rank, trainable
from embank.torch.tensors._moment_tensor import MomentTensor
from embank.torch.tensors._moments import REPLACED, is_untrained, record_of
from embank.torch.tensors._weight import Weight

_MOST_SAVES_TRIED = 20


def warm_start(
    save: str | os.PathLike[str] | Save,
    model: nn.Module,
    *,
    skip: Collection[str] = (),
    resized: Collection[str] = (),
    optimizer_state: bool = False,
    key: str = "model",
    group: dist.ProcessGroup | None = None,
) -> None:
    """Gives ``model`` the dense weights and the rows of another model's save. Every rank must call it.

    The rows replace those of the model's own tables, which keep their names, optimizers, rates, staleness,
    retention and storage. An id without a row gives what it gave the saved model. Tables go by their keys in
    the state dict, so the two may differ in namespace, prefix and cluster. It needs no right to write in the
    save's folder. If it has that, it marks the rows there while it copies them, so that they are not pruned.

    Args:
        save: A folder of :func:`save`, for its latest save with rows, or one of :func:`embank.saves`.
        model: The converted model, wrapped as the saved one was.
        skip: What to leave out, on either side: keys of the state dict or names of tables, with ``*`` for any
            text. What the model skips stays as it is.
        resized: The tables, named likewise, whose use differs on purpose, as for :func:`resume`. If the
            number of ranks has changed, also the weights that differed between them. All get rank 0's.
        optimizer_state: Copies the rows' optimizer state too. The optimizers must be of the same kinds.
        key: The model's key in the ``state`` that was saved.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Raises:
        RowsMismatch: It names all that only one side has, or that has another shape or use, or another
            ``init`` than the script names, and is not in ``skip``. Or another program has trained a table
            that is frozen here, or has trained the saved table itself since the save. Nothing has changed.
        FileMissing: The rows were deleted while they were copied. Given a folder, it has then tried the
            latest save again, up to 20 times. Nothing has changed. Have the source keep more saves.

    Example::

        if not embank.torch.resume(own_folder, state, tables="roll back"):
            embank.torch.warm_start("s3://models/prod/ads", model, skip=["new_head.*"])
    """
    ranks = Ranks(group, "warm_start()")
    _sharded.refuse_unsupported(model)
    refuse_first_rank_alone(banks_of(model), ranks, "warm_start()")
    with ranks.in_step():
        present = model.state_dict()
        dense = (
            WarmStart(model, key, skip, resized, ranks)
            .copy_rows(save, optimizer_state, present=present)
            .dense
        )
        ranks.on_all(lambda: model.load_state_dict(_sharded.shard_for(model, dense, present), strict=False))


class WarmStart:
    """Pairs a model with a save, and copies the rows. The dense state is left to the caller."""

    def __init__(
        self, model: nn.Module, key: str, skip: Collection[str], resized: Collection[str], ranks: Ranks
    ) -> None:
        self._model, self._key, self._banks, self._ranks = model, key, banks_of(model), ranks
        self._skip, self._resized = ([it] if isinstance(it, str) else list(it) for it in (skip, resized))
        self.state: dict[str, Any] = {}
        """The saved model's."""
        self.dense: dict[str, Any] = {}
        """Its entries to load."""
        self.sources: dict[str, str] = {}
        """The saved table of each of the model's that gets one."""

    def copy_rows(
        self,
        save: str | os.PathLike[str] | Save,
        with_state: bool,
        init: Init | None = None,
        present: Mapping[str, Any] | None = None,
    ) -> WarmStart:
        """``init`` is one that the script has named for all tables. ``present`` is the model's state dict."""
        gone: list[object] = []
        with discarding_updates() as losses:
            while True:
                self._open(save)
                try:
                    self._pair_tables()
                    self.dense = {} if present is None else self._pair_dense(present)
                    self._copy(with_state, init, losses)
                    return self
                except (CheckpointNotFound, FileMissing):  # A later save may have replaced this one.
                    if isinstance(save, Save) or self._rows in gone or len(gone) + 1 == _MOST_SAVES_TRIED:
                        raise
                    gone.append(self._rows)

    def _open(self, save: str | os.PathLike[str] | Save) -> None:
        self._url = _native.absolute_url(save.url if isinstance(save, Save) else os.fspath(save))
        contents = self._ranks.on_first(lambda: self._read(save)) or b""
        saved = torch.load(io.BytesIO(contents), map_location="cpu", weights_only=True)
        if self._key not in saved["stateful"]:
            raise ValueError(
                f"the save in {self._url} holds no {self._key!r}, only {list(saved['stateful'])}"
            )
        self._rows = saved["tables"] | {"url": saved["tables"]["url"] or own_tables(self._url)}
        self.sources, self._misfits = {}, list[str]()
        place, is_old = (self._rows["url"], self._rows["checkpoint"]), "uses" not in saved
        heights = self._ranks.on_first(lambda: _native.checkpoint_heights(*place)) if is_old else []
        self._uses = saved_uses(saved, dict(heights))
        self.state = self._own_part(saved["stateful"][self._key], saved.get("by_rank", {}).get(self._key, []))

    def _own_part(self, first: Any, by_rank: list[_per_rank.Differences]) -> Any:
        """With another number of ranks, all take the ``first`` one's buffers, as under DDP."""
        if len(by_rank) == self._ranks.size:
            return _per_rank.with_differences(first, by_rank[self._ranks.rank])
        learned = {key_of(name) for name, _ in self._model.named_parameters(remove_duplicate=False)}
        for key in {str(path[0]) if path else self._key for its in by_rank for path, _ in its}:
            if (key_of(key) in learned or key == self._key) and not is_named(
                [key], self._skip + self._resized
            ):
                self._misfits.append(f"each of {len(by_rank)} ranks saved its own {key!r}")
        return first

    def _pair_dense(self, present: Mapping[str, Any]) -> dict[str, Any]:
        """The saved entries to load into a model with the ``present`` state dict."""
        ours, theirs = (
            {
                key: it
                for key, it in side.items()
                if not (isinstance(it, Weight | MomentTensor) or self._skips(key))
            }
            for side in (present, self.state)
        )
        self._misfits += [f"the save lacks {key!r}" for key in ours if key not in theirs]
        self._misfits += [f"the model lacks {key!r}" for key in theirs if key not in ours]
        for key, it in ours.items():
            if (
                isinstance(it, Tensor)
                and isinstance(saved := theirs.get(key), Tensor)
                and it.shape != saved.shape
            ):
                self._misfits.append(f"{key!r} has the shape {list(it.shape)}, saved as {list(saved.shape)}")
        dense = copy.copy(self.state)  # With the versions of its modules.
        for key in self.state.keys() - theirs.keys():
            del dense[key]
        return dense

    def _copy(self, with_state: bool, init: Init | None, losses: list[Exception]) -> None:
        ranks, client = self._ranks, self._banks[0].client
        tables = [it for it in tables_of(self._banks) if it.name in self.sources]
        saved, checkpoint = ranks.on_first(lambda: find_checkpoint(self._rows))
        for table in tables:
            # The table takes the saved one, so the script could neither restart nor roll back.
            named, theirs = table._named.get("init", init), saved.get(self.sources[table.name])
            if named and theirs and not fits_init(table, named, theirs.init):
                self._misfits.append(
                    f"the table {table.name!r} was opened with init={named}, saved with {theirs.init}"
                )
        if misfits := on_any_rank(self._misfits, ranks):
            raise RowsMismatch(
                f"the save in {self._url} does not fit the model: {'; '.join(misfits)}. Name in `skip` what "
                f"is to be left out. {IF_MEANT}"
            )
        ranks.on_all(lambda: refuse_declared_jobs(tables))
        pairs = self._pairs_to_copy(tables, checkpoint)
        tables = [it for it in tables if (self.sources[it.name], it.name) in pairs]

        def flush() -> None:
            try:
                with suppress(*REPLACED):
                    client.flush(tables)
            except UpdatesLost as lost:
                losses.append(lost)

        def restore() -> None:
            if pairs:
                url, checkpoint = self._rows["url"], self._rows["checkpoint"]
                client._transfers(True).warm_start(url, checkpoint, pairs, with_state)

        def reopen() -> None:
            client._note_replaced([it.name for it in tables])
            with client._opening_together():
                for table in tables:
                    table.reopen()
            for table in tables:
                record_of(table).note_step()
            for bank in self._banks:
                bank.saved.of_earlier_run.difference_update(self.sources)
                bank.rows_changed()

        with between_jobs(self._banks):
            ranks.on_all(flush, is_long=True)
            ranks.on_first(restore)
            end_jobs_of_other_models(tables, ranks)
            ranks.on_all(reopen)

    def _pairs_to_copy(self, tables: Sequence[Table], checkpoint: Checkpoint) -> list[tuple[str, str]]:
        """Raises if a copy would discard another program's steps. A frozen table with the saved rows stays.

        A table that the model may train counts as its own, since the fork may have crashed before its first
        save. The saved table itself does not, while the job that saved trains on.
        """
        ranks, client = self._ranks, self._banks[0].client
        pairs = on_any_rank(((saved, own) for own, saved in self.sources.items()), ranks)
        unfrozen, notes = trainable(self._banks, ranks), Notes.read(self._rows, self._url, self._banks, ranks)
        ours = on_any_rank(ranks.on_all(lambda: [it.name for it in tables if _is_ours(it)]), ranks)

        def choose() -> Iterator[tuple[str, str]]:
            served = {it["name"] for it in client.status()["tables"] if not it["loading"]}
            names = [own for _, own in pairs if own in served and own not in ours]
            moments = dict(zip(names, client.moments(names) if names else (), strict=True))
            for saved, own in pairs:
                now, then = moments.get(own), checkpoint.moments[saved]
                is_source = notes.elsewhere is None and own == saved
                if now is None:
                    is_anothers = False
                elif own in unfrozen:
                    is_anothers = is_source and now != then and now.follows(then) and not is_replacing()
                elif now == then and client.table_stats(own)[0] >= checkpoint.tables[saved]:
                    continue
                else:
                    # As an earlier attempt has left it, with the optimizer's state of another save.
                    is_copy = not is_source and (it := now._restored_from) and it[1] == now.updates
                    is_anothers = not (is_copy or is_untrained(client, own, str(now)))
                if is_anothers:
                    raise RowsMismatch(
                        f"another program has trained the table {own!r}, and warm_start would discard its "
                        "steps for good. Name it in `skip` to use it as it is, or give the model a table of "
                        "its own, as by a namespace or a prefix. If the table is yours, call this before "
                        "you freeze it, inside `with embank.torch.replace_current_rows():`."
                    )
                yield saved, own

        return ranks.on_first(lambda: list(choose()))

    def _read(self, save: str | os.PathLike[str] | Save) -> bytes:
        folder, number = SaveFolder(self._url), None
        if isinstance(save, Save):
            folder.check_is_not_replaced(save)
            number = save.id
        _, found, contents = folder.read(number, True, None)
        if found is None:
            raise CheckpointNotFound(f"{self._url} holds no save with rows")
        return contents

    def _skips(self, *names: str) -> bool:
        return is_named(names, self._skip)

    def _pair_tables(self) -> None:
        """By their keys. A collection's tables share a key, and go by their features, or else their names."""
        saved = {key: it.source.names for key, it in self.state.items() if isinstance(it, MomentTensor)}
        ours, theirs, taken = features_of(self._banks), features_in(self._uses), set[str]()
        for key, weight in self._model.state_dict().items():
            for own in (names := weight.source.bank.names if isinstance(weight, Weight) else ()):
                found = saved.get(key, [])
                if own in ours and any(it in theirs for it in found):
                    found = [it for it in found if set(ours[own]) & set(theirs.get(it, ()))]
                elif len(names) > 1 or len(found) > 1:  # Release 0.4 saved no features.
                    if found and own not in found and not self._skips(key, own):
                        self._misfits.append("the save names no features, so resume it and save it anew")
                    found = [it for it in found if it == own]
                taken.update(found)
                if self._skips(key, own, *found):
                    continue
                if len(found) != 1 or self.sources.setdefault(own, found[0]) != found[0]:
                    self._misfits.append(f"the save lacks the table {own!r}")
                elif is_named([key], self._resized):
                    self._resized.append(glob.escape(own))
        taken = set(on_any_rank(taken, self._ranks))
        for key, its in saved.items():
            unused = (it for it in its if it not in taken and not self._skips(key, it))
            self._misfits += [f"the model lacks the table {it!r}" for it in unused]
        uses = uses_on_ranks({self._key: self._model}, self._banks, self._ranks)
        self._misfits += differences(uses, self._uses, self._resized, sources=self.sources)


def _is_ours(table: Table) -> bool:
    with suppress(*REPLACED):
        return has_only_own_steps(table)
    return False
