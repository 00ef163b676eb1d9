"""Resuming from a save: the dense state is loaded, and the tables are rolled back or taken as they are."""

from __future__ import annotations

import copy
import os
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cache
from pathlib import Path
from typing import Any, Literal

import torch
import torch.distributed as dist
from torch import nn

import embank
from embank import Save, _native
from embank._save_files import own_tables
from embank._save_order import Entry, Listing
from embank.torch._errors import RowsMismatch, is_accepting
from embank.torch.modules._table_module import live_modules
from embank.torch.prefetching._prefetch import prefetches_in
from embank.torch.prefetching._read_ahead import drop_read_ahead
from embank.torch.ranks import _sharded
from embank.torch.ranks._job import longest_stride, refuse_first_rank_alone
from embank.torch.ranks._ranks import Ranks
from embank.torch.saves import _per_rank
from embank.torch.saves._announcement import announce_at_first_step
from embank.torch.saves._checkpoint import banks_in, check_is_mapping, find_banks, models_in, without_guests
from embank.torch.saves._cut import between_jobs, tables_of
from embank.torch.saves._renamed import IF_RENAMED, refuse_other_uses, refuse_renamed, saved_uses
from embank.torch.saves._save_folder import SaveFolder, load_dense
from embank.torch.saves._save_writer import await_background_save
from embank.torch.saves._saved import SAY_WHO_SKIPS, Saved
from embank.torch.saves._saver import Saver
from embank.torch.saves._table_checkpoint import RollBack, find_checkpoint, go_on_from
from embank.torch.saves._taking_over import MARGIN, Restart
from embank.torch.state import _migration
from embank.torch.state._ownership import Notes, Ownership, on_any_rank
from embank.torch.state._runs import cluster_of, run_at
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._moments import describe, is_at, is_trained_on, moments_of
from embank.torch.tensors._visit import Visit, visiting

_ACCEPT = "resume inside `with embank.torch.accept_current_rows():`."


def resume(
    folder: str | os.PathLike[str] | Save,
    state: Mapping[str, Any],
    *,
    tables: Literal["roll back", "skip ahead", "keep going"],
    trains: Collection[str] | None = None,
    strict: bool = True,
    new_tables: Collection[str] = (),
    resized: Collection[str] = (),
    skips: Collection[str] | None = None,
    group: dist.ProcessGroup | None = None,
) -> Saved | None:
    """Loads what :func:`save` wrote, with any number of ranks. Every rank must call it.

    After a roll-back, a synchronous job on the same hosts and shards gives the same bits as the job that
    saved and went on, provided that its dense part does.

    If the number of ranks has changed, models and optimizers get rank 0's state, and so does any other object
    that differed between the ranks only in float tensors. A restored table keeps the ``staleness``,
    ``retention``, ``storage`` and learning rate that your script names, and gets its other settings from the
    save. An optimizer in ``state`` brings back its saved rates, as in PyTorch, so to change one set its
    group's ``lr`` afterwards.

    PyTorch's optimizers need the parameters that they were saved with. So with ``strict=False``, make the
    dense optimizer from :func:`dense_parameters`, or leave it out of ``state``.

    A roll-back restores the tables that the job has trained, before the save or since, unless they are frozen
    now. If any other has changed, it asks for ``trains``. An object in ``state`` may hold a frozen model on
    another cluster, such as a teacher. Its rows are checked, but not saved.

    Declare a job of your own only after a roll-back.

    Args:
        folder: As given to :func:`save`, for its latest save, or one of :func:`embank.saves`. After a
            roll-back to an earlier save, that one counts as the latest. On another cluster than that of the
            folder's latest save, it does so only once this program has saved there, and in another
            namespace never. Only rank 0 reads it.
        state: The objects to load into, under the keys that they were saved with.
        tables: After a crash the cluster is ahead of the dense model, and you must choose.
            ``"roll back"`` restores the tables that the job trains, so that no step counts twice. Any other
            worker of those tables, such as a survivor of the old job, gets an error.
            It takes the last save that has the tables, and the other two take the very last.
            ``"skip ahead"`` leaves the tables as they are, which is instant, and has the job go on after all
            steps that may have reached them. Any survivor of the old job gets an error, once this program
            has an optimizer. Other jobs on those tables go on. A result of :func:`prefetch` in ``state``
            passes over the batches of those ``steps_ahead``. Skip them in any other data yourself, or they
            reach the rows a second time. ``"keep going"`` does the same, but shuts nobody out, as suits an
            evaluator or a worker that joins. It numbers the job's steps from the save's.
        trains: The names of the tables that this job trains, as for :func:`restore_tables`.
        strict: Turn it off if the model has gained or lost tables since the save. Tables then go by their
            names, those that the save lacks stay as they are, and modules load with ``strict=False``.
        new_tables: With ``strict=False``, the names of the tables that take a saved table's place in the
            model on purpose, and so go without the rows that the dense weights were trained on.
        resized: The names of the tables, with ``*`` for any text, whose use has changed on purpose: their
            ``num_embeddings``, padding, pooling, weighting, or features and their order. Their ids must mean
            the same. That is so if a vocabulary has grown, and not if ids are hashed modulo its size.
        skips: The keys in ``state`` of the results of :func:`prefetch` that pass over ``steps_ahead``, or
            ``[]`` if your program does. It is needed if ``state`` has several, or has one and you read
            ``steps_ahead`` or the number of ranks has changed. Fewer ranks skip more, in proportion, which
            is right only for a loader that deals its samples to the ranks in turn.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Returns:
        The plain values that were saved, or ``None`` if the folder holds no save.

    Raises:
        RowsMismatch: The save lacks one of the model's tables, or without a roll-back the cluster holds
            other rows than those that were saved or trained on from there. Or it was saved with another
            optimizer or initialiser than the script names. Or ``trains``, ``new_tables`` or ``resized`` is
            needed. The cluster is as it was.
        Conflict: Two programs have trained on from the folder's saves, and the latest may be of a job that
            was given up for dead. Or the last save with rows has been replaced by one without. Pass the
            save that you want. An optimizer that is made after ``"skip ahead"`` raises it too, if the old job
            has trained on meanwhile.
        ValueError: An object's state differed between the ranks, and their number has changed. Or
            ``skips`` is needed.
        FileDamaged: The dense state fails its checksums.

    Example::

        saved = embank.torch.resume("runs/ads", {"model": model, "dense": dense}, tables="roll back")
        step = saved["step"] if saved else 0
    """
    check_is_mapping(state)
    if tables not in ("roll back", "skip ahead", "keep going"):
        raise ValueError(f"tables must be 'roll back' or 'keep going' or 'skip ahead', not {tables!r}")
    place, number = (folder.url, folder.id) if isinstance(folder, Save) else (os.fspath(folder), None)
    ranks, url = Ranks(group, "resume()"), _native.absolute_url(place)
    targets = {key: it for key, it in state.items() if hasattr(it, "load_state_dict")}
    skipping = _who_skips(targets, skips, tables == "roll back")
    _sharded.refuse_unsupported(models_in(targets))
    refuse_first_rank_alone(banks_in(models_in(targets)), ranks, "resume()")
    with ranks.in_step():
        ranks.on_first(lambda: await_background_save(url, to_end=True))
        if isinstance(folder, Save):
            ranks.on_first(lambda: SaveFolder(url).check_is_not_replaced(folder))
        cluster = _cluster_if_it_matters(url, targets, ranks)
        source = _Source(url)
        found = ranks.on_first(lambda: source.read(number, tables == "roll back", cluster))
        if found is None:
            for client in _possible_clients(targets) if ranks.is_first else ():
                source.note_empty_folder(client)
            return None
        number, contents = found
        saved = load_dense(contents)
        for key in targets:
            if key not in saved["stateful"]:
                raise ValueError(f"the save in {url} holds no {key!r}, only {list(saved['stateful'])}")
        skips_unasked = skips is None and bool(skipping)
        if skips_unasked and saved.get("ranks", ranks.size) != ranks.size:
            raise ValueError(
                f"{saved['ranks']} ranks saved, so the batches that the rows have seen since then may not be "
                f"the next ones of these {ranks.size}. {SAY_WHO_SKIPS}"
            )
        plain = _take_own_part(saved, targets, ranks)
        resuming = _Resuming(url, saved, targets, trains, strict, new_tables, resized, ranks)
        if tables == "roll back":
            resuming.roll_back(source)
        else:
            plain.steps_ahead = resuming.keep_going(skips=tables == "skip ahead")
            ranks.on_first(lambda: source.note_going_on(resuming.client, resuming.names, plain.steps_ahead))
        resuming.restart.finish(resuming._banks(), targets, skipping)
        plain._is_skipped_unasked = skips_unasked
        run_at(resuming.client, url).last_save = number
        return plain


def _who_skips(targets: Mapping[str, Any], given: Collection[str] | None, rolls_back: bool) -> dict[str, int]:
    able = [*(per_step := prefetches_in(targets))]
    if given is not None and (isinstance(given, str) or not set(given) <= set(able)):
        raise ValueError(
            f"skips must list keys of state that hold a result of prefetch, {able}, not {given!r}"
        )
    if rolls_back:
        return {}
    if given is None and len(able) > 1:
        raise ValueError(f"state has several results of prefetch, {able}. {SAY_WHO_SKIPS}")
    return per_step if given is None else {key: per_step[key] for key in given}


def _possible_clients(targets: Mapping[str, Any]) -> list[embank.Client]:
    """The clients that may go on to save to a folder that is still empty.

    Only its state dict shows which model an object holds, and it may have none before its first load.
    """
    banks = banks_in(models_in(targets))[:1] or [bank for it in live_modules() for bank in it._banks]
    return list(dict.fromkeys(it.client for it in banks if not it.client.closed))


def _cluster_if_it_matters(url: str, targets: Mapping[str, Any], ranks: Ranks) -> int | None:
    """The cluster's id, if the order of the folder's saves depends on it.

    Finding it asks the objects for their state dicts, which they may lack before their first load.
    """
    if not ranks.on_first(lambda: SaveFolder(url).depends_on_cluster()):
        return None
    client = without_guests(find_banks(targets, ranks)[0], targets)[0].client
    return ranks.on_first(lambda: int(client.status()["cluster"]))


class _Source:
    """The first rank's view of the folder, as it was when the save was chosen."""

    _listing: Listing
    _save: Entry | None

    def __init__(self, url: str) -> None:
        self._url = url

    def read(self, number: int | None, needs_rows: bool, cluster: int | None) -> tuple[int, bytes] | None:
        self._listing, self._save, contents = SaveFolder(self._url).read(number, needs_rows, cluster)
        if self._save is None and self._listing.complete:
            raise RowsMismatch(
                f"the save in {self._url} was made with tables=False, so there are no rows to roll back to. "
                'Resume with tables="skip ahead".'
            )
        return (self._save.number, contents) if self._save else None

    def note_empty_folder(self, client: embank.Client) -> None:
        announce_at_first_step(client, self._saver(client, 0), None, self._listing, None)

    def note_going_on(self, client: embank.Client, names: Collection[str], steps_ahead: int) -> None:
        assert self._save is not None
        cluster, saver = self._cluster(client), self._saver(client, steps_ahead)
        SaveFolder(self._url).note_move(self._listing, self._save, cluster, saver)
        announce_at_first_step(client, saver, cluster, self._listing, names)

    def note_roll_back(
        self, client: embank.Client, names: Collection[str], has_tables: bool, elsewhere: int | None
    ) -> None:
        assert self._save is not None
        cluster, saver = self._cluster(client), self._saver(client, 0)
        SaveFolder(self._url).note_roll_back(
            self._save, cluster, saver, has_tables=has_tables, elsewhere=elsewhere
        )
        announce_at_first_step(client, saver, cluster, self._listing, names)

    def _cluster(self, client: embank.Client) -> int:
        """A copy of the disks of the cluster that saves here has that one's id, but counts as another."""
        transfers, theirs = client._transfers(False), self._listing.complete[-1].about.get("coordinators")
        cluster, ours = cluster_of(client, transfers), transfers.coordinators()
        return -cluster if ours and theirs and set(ours).isdisjoint(theirs) else cluster

    def _saver(self, client: embank.Client, steps_ahead: int) -> Saver:
        return Saver.after_resume(client, self._url, self._listing, self._save, steps_ahead)


class _Resuming:
    """The tables are checked first and changed last, so that a save which does not fit leaves them alone."""

    def __init__(
        self,
        url: str,
        saved: dict[str, Any],
        targets: Mapping[str, Any],
        trains: Collection[str] | None,
        strict: bool,
        new_tables: Collection[str],
        resized: Collection[str],
        ranks: Ranks,
    ) -> None:
        self._url, self._saved, self._targets = url, saved, targets
        self._trains, self._ranks = trains, ranks
        self._new_tables = [new_tables] if isinstance(new_tables, str) else list(new_tables)
        banks, present = find_banks(targets, ranks)
        self._visit = Visit(is_resuming=True, is_strict=strict, banks=dict.fromkeys(banks))
        self._resized = resized
        self._check_uses()
        self._reference = saved["tables"] | {"url": saved["tables"]["url"] or own_tables(url)}
        self._notes = Notes.read(self._reference, url, self._banks(), ranks)
        if "id" in saved:  # An earlier release's optimizers name their save by that.
            self._notes = replace(self._notes, aliases=[*self._notes.aliases, saved["id"]])
        self._copies = {
            key: its
            for key in targets
            if (its := _migration.make_room_for_copies(saved["stateful"][key], present.get(key)))
        }
        _sharded.shard_states_at_next_steps(saved["stateful"], saved.get("sharded", []))
        self._states = {
            key: _sharded.shard_for(it, saved["stateful"][key], present.get(key))
            for key, it in targets.items()
        }
        self._wanting_rows = list(self._copies)
        self.restart = Restart(saved, url, ranks)

    @property
    def client(self) -> embank.Client:
        return self._banks()[0].client

    @property
    def names(self) -> Collection[str]:
        """The names of the save's tables."""
        return self._notes.moments.keys()

    def roll_back(self, source: _Source) -> None:
        def plan() -> RollBack:
            return RollBack(
                self._banks(),
                self._reference,
                self._notes,
                self._ownership(),
                self._ranks,
                self._visit.is_strict,
            )

        roll_back, known = plan(), self._banks()
        self._load_all()
        if any(self._ranks.gather(self._banks() != known)):  # An object may make its model only in its load.
            roll_back = plan()
        if not self._notes.moments and self._trains is None:
            self._ranks.on_first(lambda: self._check_old_fingerprints(roll_back.names))
        roll_back.run(self._url)
        self._ranks.on_first(
            lambda: source.note_roll_back(
                self.client, self.names, bool(roll_back.names), self._notes.elsewhere
            )
        )
        gained = self._ownership().trainable.difference(self._notes.moments, roll_back.names)
        self.restart.roll_back(self._banks(), gained if self._notes.moments else ())
        self._finish()

    def keep_going(self, *, skips: bool) -> int:
        """Returns how many steps the rows are ahead."""
        self._visit.may_be_ahead, loaded, restart = True, self._visit.loaded, self.restart
        models = banks_in(models_in(self._targets))
        self._ranks.on_all(self._deliver_held_steps, is_long=True)
        counts = self._counts_ahead(models)
        self._load_all()
        # An object may accept its model's rows, or leave out a frozen model that it makes anew each time.
        inside = [
            it for it in self._banks() if it not in models and loaded.get(it, it.weight().requires_grad)
        ]
        counts |= self._counts_ahead(inside)
        ownership = self._ownership()
        own = {*ownership.own, *(self._notes.trained if self._trains is None else ())}
        counted = [
            counts[it]
            for it in (own | ownership.trainable if skips and self._is_unnoted() else own)
            if it in counts
        ]
        stride = max(
            1, self._saved.get("stride", 0), *self._ranks.gather(longest_stride(tables_of(self._banks())))
        )
        margin = MARGIN * stride if skips and counted else 0
        with between_jobs(banks := self._banks()):
            go_on_from(banks, self._reference, self._url, self._notes, ownership, self._ranks)
            names = set(on_any_rank((name for it in banks for name in it.names), self._ranks))
            takes = (names if self._trains is None else own) if skips else ()
            steps = max(counted, default=0) + self._old_gaps()
            restart.go_on(banks, names & (own | ownership.trainable), takes, steps, margin)
            ahead = max(self._ranks.gather(restart.steps_ahead))
            for bank in banks:
                bank.first_step += ahead if skips else 0
        for bank in banks:  # The caller has asked for the current rows, also of tables that the save lacks.
            bank.saved.of_earlier_run.difference_update(bank.names)
            bank.steps += restart.steps_taken
        self._finish()
        return restart.steps_ahead

    def _is_unnoted(self) -> bool:
        """Whether it had yet to take a step, or is of a release that did not note the tables it trained."""
        return not (self._notes.trained and self._notes.run)

    def _deliver_held_steps(self) -> None:
        for trainer in filter(None, (it.trainer for it in self._banks())):
            trainer.refuse_before_step("resume without a roll-back")
        self.restart.deliver(self._banks())

    def _is_of_another_log(self) -> bool:
        """Whether the save was made on a copy of this cluster that has gone its own way."""
        if not (saved := self._saved.get("marks")):
            return False
        found = self._banks()[0].client._transfers(False).marks([position for position, _ in saved])
        return any(now not in (None, then) for (_, now), (_, then) in zip(found, saved, strict=True))

    def _old_gaps(self) -> int:
        if "position" in self._saved or not (token := self._saved.get("token")):
            return 0
        return self._ranks.on_first(lambda: SaveFolder(self._url).read_gaps(token, self._notes.elsewhere))

    def _ownership(self) -> Ownership:
        return Ownership.find(self._notes, self._banks(), self._trains, self._ranks)

    def _banks(self) -> list[Bank]:
        return without_guests(self._visit.banks, self._targets)

    def _check_uses(self) -> None:
        strict = self._visit.is_strict
        refuse_other_uses(self._saved, self._targets, self._banks(), self._resized, strict, self._ranks)

    def _load_all(self) -> None:
        self._ranks.on_all(lambda: self._load(self._targets))
        self._check_uses()  # An object may make its model only in its load.
        if not self._visit.is_strict:
            loaded = {it: self._visit.loaded.get(it) or {} for it in self._banks()}
            refuse_renamed(
                loaded, self._notes.moments, saved_uses(self._saved), self._new_tables, self._ranks
            )

    def _load(self, keys: Iterable[str]) -> None:
        with visiting(self._visit) as visit:
            for key in list(keys):
                visit.wants_rows = False
                is_lax = not visit.is_strict and isinstance(self._targets[key], nn.Module)
                self._targets[key].load_state_dict(self._states[key], **({"strict": False} if is_lax else {}))
                drop_read_ahead(self._targets[key])
                self._wanting_rows += [key] * visit.wants_rows
                self._check_loaded()

    def _finish(self) -> None:
        """Loads again each object that copied or set rows in its first load, as one that keeps the best model
        does. The rows are back only now.
        """
        for bank in self._visit.banks:
            bank.saved.awaited = bank.saved.check = None
        self._visit.moment_of = None

        def load_again() -> None:
            for weight, name in (it for its in self._copies.values() for it in its):
                weight.copy_(
                    torch.from_numpy(self._banks()[0].client.table(name).read(range(len(weight)))[0])
                )
            self._load(self._wanting_rows)

        self._ranks.on_all(load_again)

    def _check_loaded(self) -> None:
        """Raises if a model was given the state of other tables than it is about to get."""
        own, notes = set(self._banks()), self._notes
        known = {*notes.moments.values(), *notes.aliases}
        for bank, moments in self._visit.loaded.items():
            saved = moments or {}
            by_name = ((it, (it.name, saved[it.name])) for it in bank.tables if it.name in saved)
            by_place = zip(bank.tables, saved.items(), strict=False)
            for table, (name, moment) in by_place if self._visit.is_strict else by_name:
                if bank not in own:
                    self._check_guest(table, moment)
                elif not self._ranks.is_first:  # It may have been given the first rank's state.
                    continue
                elif name != table.name:
                    raise RowsMismatch(
                        f"the model has the table {table.name!r} where the save has {name!r}. Open the table "
                        f"as it was saved, or {_ACCEPT}"
                    )
                elif (notes.moments or "cluster" in self._saved) and known.isdisjoint(
                    _migration.aliases(moment)
                ):
                    raise RowsMismatch(
                        f"the save lacks the rows of {name!r}, which was on another cluster. Resume it "
                        "together with the model that was saved, and keep the two on different clusters."
                    )

    def _check_old_fingerprints(self, restored: Collection[str]) -> None:
        """Checks the tables that a roll-back to a save of format 4 or 5 leaves as they are."""
        for bank in self._banks():
            for name, saved in (self._visit.loaded.get(bank) or {}).items():
                if name not in restored and not _migration.has_same_rows(bank.client, name, saved):
                    raise RowsMismatch(
                        f"the frozen table {name!r} has other rows than were saved. Name the tables to roll "
                        f"back, as in trains={sorted([*restored, name])}. The others stay as they are."
                    )

    def _check_guest(self, table: embank.Table, saved: str) -> None:
        [now] = moments_of([table])
        fits = is_trained_on(table, saved) if self._visit.may_be_ahead else is_at(table, saved, now)
        if not fits and self._trains is None:
            raise RowsMismatch(
                f"the save belongs with {describe(saved)} in the table {table.name!r}, which has "
                f"{describe(now, saved)}. That is on another cluster than the save's, and so is not rolled "
                f"back. Bring its rows back first. To take them as they are, {_ACCEPT}"
            )

    def _counts_ahead(self, banks: Sequence[Bank]) -> dict[str, int]:
        """The steps that each of these tables has counted since the save, if it has been trained since.

        Raises unless they are at the save, or have only been trained since.
        """
        client, saved = self._banks()[0].client, self._notes.moments
        own = {*self._ownership().own, *(self._notes.trained if self._trains is None else ())}
        names = on_any_rank((name for it in banks for name in it.names), self._ranks)
        names = [it for it in names if self._trains is None or it in own]
        if saved and not self._visit.is_strict:
            names = [it for it in names if it in saved]

        def compare() -> dict[str, int]:
            ahead, has_forked = {}, cache(self._is_of_another_log)
            for name, now in zip(names, client.moments(names) if names else (), strict=True):
                then = embank.Moment.parse(saved[name]) if name in saved else None
                is_trained_on_in_place = then and now != then and now._branch == then._branch
                if then and now.follows(then) and not (is_trained_on_in_place and has_forked()):
                    # The gradients that were held at the save are of steps that it has counted.
                    is_held = self.restart.is_told and now.steps <= self._notes.steps[name]
                    if (now.steps, now.updates) != (then.steps, then.updates) and not is_held:
                        ahead[name] = max(now.steps - then.steps, 0)
                elif is_accepting() or (not saved and self._continues_old_save(client, name, now)):
                    continue
                elif saved and name not in saved:
                    raise RowsMismatch(
                        f"the save lacks the table {name!r}. If it is new, pass strict=False. {IF_RENAMED}"
                    )
                else:
                    raise RowsMismatch(
                        f"the save belongs with {describe(saved.get(name, _migration.UNNAMED))} in the table "
                        f"{name!r}. That has {describe(str(now))}, which are older, or another run's, or "
                        "which load_state_dict() or overwrite() has set since. Resume with "
                        'tables="roll back" to bring the saved rows back. If these rows do continue the '
                        f"saved ones, {_ACCEPT}"
                    )
            return ahead

        return self._ranks.on_first(compare)

    def _continues_old_save(self, client: embank.Client, name: str, now: embank.Moment) -> bool:
        if _migration.continues_save(client, name, self._saved, Path(self._url)):
            return True
        with suppress(embank.CheckpointNotFound, KeyError):  # It may have been rolled back to that save.
            return now.follows(find_checkpoint(self._reference)[1].moments[name])
        return False


def _take_own_part(saved: dict[str, Any], targets: Mapping[str, Any], ranks: Ranks) -> Saved:
    """Makes the state dicts in ``saved`` this rank's, and returns its plain values."""
    plain, stateful, of_all = saved["plain"], saved["stateful"], {}
    for key, by_rank in saved.get("by_rank", {}).items():
        if key in plain:
            first = plain.pop(key)
            of_all[key] = [_per_rank.with_differences(copy.deepcopy(first), it) for it in by_rank]
            if len(by_rank) == ranks.size:
                plain[key] = of_all[key][ranks.rank]
        elif len(by_rank) == ranks.size:
            stateful[key] = _per_rank.with_differences(stateful[key], by_rank[ranks.rank])
        elif key in targets:
            is_replica = isinstance(targets[key], nn.Module | torch.optim.Optimizer)
            if not (is_replica or _per_rank.are_only_weights(by_rank)):
                raise ValueError(
                    f"each of {len(by_rank)} ranks saved its own {key!r}, which cannot be divided among "
                    f"{ranks.size}. Resume with {len(by_rank)} ranks, or leave {key!r} out of `state`."
                )
    return Saved(plain, of_all)
