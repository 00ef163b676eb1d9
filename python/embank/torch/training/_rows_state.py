"""The rows' optimizer state, such as Adagrad's sums, belongs to their table.

Only steps, restores and a reset that the caller asks for change it. A model's first optimizer goes on from
that state. A later one would start with none in PyTorch, so it has to say which it wants.

Only a checkpoint carries the state, so an optimizer's state dict names its moment. That is checked at the
next step and not at the load, since ``torch.distributed.checkpoint`` loads the optimizer before the tables
can be restored.
"""

from __future__ import annotations

import warnings
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any
from weakref import WeakSet

import torch

from embank import Job, Sgd, Table
from embank.torch._errors import RowsMismatch, is_accepting
from embank.torch.ranks._members import members_of
from embank.torch.state import _migration
from embank.torch.state._earlier_run import pool_marks, refuse_earlier_runs_rows
from embank.torch.state._together import (
    change_in_declared_job,
    change_on_ranks,
    has_others,
    pool_stale_states,
)
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._moments import (
    UNKNOWN,
    TableRecord,
    describe,
    is_at,
    is_trained_on,
    is_untrained,
    moments_of,
    record_of,
)
from embank.torch.tensors._visit import current_visit, moments_to_save
from embank.torch.training._dense import tables_in
from embank.torch.training._groups import first_table_in

if TYPE_CHECKING:
    from embank.torch.training._optimizer import Optimizer

# A table's label in a state dict is its name, one of these words and its moment.
_TRAINED, _UNTRAINED, _TO_BE_RESET = "trained", "untrained", "reset"
_UNDECIDED = "undecided"  # A step would have asked whether to keep the state or to reset it.

NO_RESET_WITH_MEMBERS = (
    "with `members` the rows' state cannot be reset, since every host that joins later would do so again. "
    'Give embank.torch.Optimizer rows_state="keep", or call table.reset_state() before the job starts.'
)


class RowsState:
    """One optimizer's claim to the state of its tables, and its state dict."""

    def __init__(self, optimizer: Optimizer, choice: str | None) -> None:
        """``choice`` is its ``rows_state``."""
        self._banks, self._membership, self._dense = optimizer._banks, optimizer._membership, optimizer.dense
        self._records = {bank: [record_of(it) for it in bank.tables] for bank in self._banks}
        self._noted_at: dict[Bank, int] = {}
        self._unnamed_at = -1
        self._choice = choice or ("keep" if is_accepting() else None)
        self._choices = {table.name: self._choice for it in self._banks for table in it.tables}
        """What each table's first step is to do with its state. A load replaces that by what was saved."""
        self._states: dict[Bank, object] = {}
        """Each bank's ``state`` at this optimizer's last step."""
        self._unclaimed = list(self._banks)
        """The banks that this optimizer has yet to step."""
        self._awaited: dict[Table, tuple[str, str]] = {}
        """The kind and the moment of each table's state, from the labels that were loaded since the last
        step.
        """
        self._found: dict[Table, object] = {}
        """The tables that had the awaited state at the load, each with its record's ``resumed`` of that time.

        A restore replaces that, and so has them checked again.
        """
        self._had_entries: WeakSet[torch.optim.Optimizer] = WeakSet()
        """The dense optimizers whose state was not empty after a step or a load."""
        self._holders: WeakSet[torch.optim.Optimizer] = WeakSet()
        """The separate dense optimizers that have stepped beside this one."""
        self._held: set[Bank] = set()
        """The banks that those separate optimizers have stepped on."""
        self._holders_state: object = None
        """The latest dense optimizer's ``state``, which a load replaces."""
        self._has_begun = self._has_loaded = False
        self._of_earlier_run = self._banks if pool_marks(self._banks, optimizer._ranks) else []
        if self._membership:
            pool_stale_states(self._banks, optimizer._ranks)
            optimizer._ranks.on_all(self._begin_training)
        else:
            self._begin_training()

    def before_push(self, banks: Sequence[Bank]) -> None:
        """Makes the state of these banks, which have gradients, this optimizer's own, or raises."""
        self._refuse_earlier_runs_rows()
        if self._awaited:
            self._require_awaited()
        if (dense := self._dense) is not None:
            self._refuse_emptied(dense)
            if dense.state is not self._holders_state:
                held = set(tables_in(dense.param_groups))
                self._refuse_dense_state_alone(dense, [it for it in banks if it.weight() in held])
        if self._unclaimed:
            self._claim(banks)
        if not self._has_begun:
            self._has_begun = True
            _warn_of_dense_state(dense, self._banks)
        for bank in banks:
            if self._states.get(bank) is not bank.saved.state:
                self._refuse_lost_state(bank)
            bank.saved.was_loaded &= dense is None
            if bank.saved.array:
                bank.saved.warn_of_array(bank)
            if self._noted_at.get(bank) != TableRecord.visits:
                for record in self._records[bank]:
                    record.forget_moments()
                self._noted_at[bank] = TableRecord.visits
        if self._unnamed_at != TableRecord.visits:  # Another rank may have gradients for the other banks.
            self._unnamed_at = TableRecord.visits
            for record in (it for its in self._records.values() for it in its):
                record.named.clear()

    def before_dense_step(self, dense: torch.optim.Optimizer, banks: Sequence[Bank]) -> None:
        """Raises what the rows' step would, before a separate optimizer that holds them moves its weights."""
        self._refuse_earlier_runs_rows()
        if self._awaited:
            self._require_awaited()
        self._refuse_emptied(dense)
        self._refuse_dense_state_alone(dense, banks)
        if self._unclaimed:
            self._refuse_undecided(banks)
        for bank in banks:
            self._refuse_lost_state(bank)
        if dense not in self._holders:
            if (tables := _with_state(self._held.intersection(banks))) and not _has_state(dense):
                raise _fresh_dense_state(f"a new {type(dense).__name__} holds the table {tables[0].name!r}")
            self._holders.add(dense)
            _warn_of_dense_state(dense, banks)
        self._held.update(banks)

    def note_dense_states(self) -> None:
        """Notes which dense optimizers have a state, after a step or a load."""
        holders = self._holders if self._dense is None else (self._dense, *self._holders)
        self._had_entries.update(filter(_has_entries, holders))

    def reset(self) -> None:
        """Resets the trained tables' state.

        A frozen table may be another job's, so its reset waits for its first step.
        """
        self._refuse_earlier_runs_rows()
        trained = [it for it in self._banks if it.weight().requires_grad]
        self._reset([table for it in trained for table in it.tables])
        self._forget_claims()
        self._choices = dict.fromkeys(self._choices, "reset")
        self._choices |= {name: "keep" for it in trained for name in it.names}

    def state_dict(self, optimizer: Optimizer) -> dict[str, Any]:
        for hook in optimizer._optimizer_state_dict_pre_hooks.values():
            hook(optimizer)
        state = {"state": {}} if optimizer.dense is None else optimizer.dense.state_dict()
        groups = list(state.get("param_groups", ()))
        first = sum(len(group["params"]) for group in groups)
        labelled = zip(optimizer._groups.tables, self._labels(optimizer.tables), strict=True)
        for place, (group, label) in enumerate(labelled, optimizer._groups.first_table):
            numbers = list(range(first, first := first + len(group["params"])))
            groups.insert(place, group | {"params": numbers, "table": label})
        state = state | {"param_groups": groups}
        for after in optimizer._optimizer_state_dict_post_hooks.values():
            state = after(optimizer, state) or state
        return state

    def load_state_dict(self, optimizer: Optimizer, state: dict[str, Any]) -> None:
        state = dict(state)
        for hook in optimizer._optimizer_load_state_dict_pre_hooks.values():
            state = hook(optimizer, state) or state
        saved = [group for group in state["param_groups"] if "table" in group]
        others = [group for group in state["param_groups"] if "table" not in group]
        is_by_name = (visit := current_visit()) is not None and not visit.is_strict
        if not (is_by_name or len(saved) == len(optimizer.tables)) or (optimizer.dense is None and others):
            raise ValueError(
                "the state dict's parameter groups are not those of this optimizer of "
                f"{len(optimizer.tables)} tables"
            )
        if optimizer.dense is not None:
            place = first_table_in(state.pop("param_groups"))
            optimizer.dense.load_state_dict(state | {"param_groups": others} if others else state)
            optimizer._adopt(optimizer.dense)
            if others:  # A scheduler's saved state goes by places.
                optimizer._groups.first_table = place
        by_name, labels = {it["table"].partition(" ")[0]: it for it in saved}, {}
        for place, (table, ours) in enumerate(zip(optimizer.tables, optimizer._groups.tables, strict=True)):
            if theirs := by_name.get(table.name) if is_by_name else saved[place]:
                ours.update({key: value for key, value in theirs.items() if key not in ("params", "table")})
                labels[table] = theirs["table"]
        self._await(labels)
        self.note_dense_states()
        for after in optimizer._optimizer_load_state_dict_post_hooks.values():
            after(optimizer)

    def _labels(self, tables: Sequence[Table]) -> list[str]:
        """A label for each table's group, with its name and its state's moment.

        Under a key of their own, the moments would make ``torch.distributed.checkpoint`` refuse earlier
        files.
        """
        is_emptied = self._dense is not None and self._is_emptied(self._dense)
        labels, undecided = [], {it.name for it in self._undecided(self._banks)}
        for table, moment in zip(tables, moments_to_save(tables), strict=True):
            if self._choices[table.name] == "reset":
                kind = _TO_BE_RESET
            elif table.name in undecided or is_emptied:
                kind = _UNDECIDED
            elif table in self._awaited and not self._is_known_to_fit(table):
                kind, moment = self._awaited[table]
            else:
                is_blank = isinstance(table.optimizer, Sgd) or is_untrained(table.client, table.name, moment)
                kind = _UNTRAINED if is_blank else _TRAINED
            labels.append(f"{table.name} {kind} {moment}")
        return labels

    def _forget_claims(self) -> None:
        self._states, self._unclaimed, self._awaited, self._found = {}, list(self._banks), {}, {}
        self._had_entries.clear()
        self._held.clear()

    def _await(self, labels: dict[Table, str]) -> None:
        self._forget_claims()
        self._has_loaded = True
        for table, label in labels.items():
            kind, _, moment = (_migration.upgrade_label(label) or label).partition(" ")[2].partition(" ")
            self._choices[table.name] = "keep"
            if is_accepting():
                continue
            if kind == _TO_BE_RESET:
                self._choices[table.name] = "reset"
            elif kind == _UNDECIDED:
                self._choices[table.name] = self._choice or _UNDECIDED
            elif not isinstance(table.optimizer, Sgd):
                self._awaited[table] = kind, moment
        # It has a trained state as if it had stepped, so a later optimizer is asked what to do with that.
        for bank in (it for it in self._banks if it.weight().requires_grad):
            if any(self._awaited[it][0] != _UNTRAINED for it in bank.tables if it in self._awaited):
                self._choices |= {name: self._choices[name] or "keep" for name in bank.names}
                bank.saved.state = bank.saved.state or object()
        # Other workers may step before this one does, so what fits now is not asked about again.
        misfits = self._misfits(self._awaited).keys()
        self._found = {it: record_of(it).resumed for it in self._awaited.keys() - misfits}

    def _refuse_earlier_runs_rows(self) -> None:
        if self._of_earlier_run:
            self._of_earlier_run = refuse_earlier_runs_rows(self._of_earlier_run)

    def _require_awaited(self) -> None:
        trained = {name for it in self._banks if it.weight().requires_grad for name in it.names}
        tables = [it for it in self._awaited if it.name in trained]
        for table, now in self._misfits(tables).items():
            _, saved = self._awaited[table]
            raise RowsMismatch(
                f"the optimizer's state dict does not hold the {_rule(table)} state of the table "
                f"{table.name!r}, which is on the cluster. It belongs with "
                f"{describe(saved)}, but the table has {describe(now, saved)}, so training would "
                "not go on from where it was saved. Resume with embank.torch.save and resume, with this "
                "table's model in `state`, or with save_tables and restore_tables, which Lightning takes in "
                "on_save_checkpoint and on_load_checkpoint. To go on with the state that the rows have now, "
                "load the optimizer inside `with embank.torch.accept_current_rows():`. To start afresh, call "
                "its reset_state()."
            )
        for table in tables:
            del self._awaited[table]

    def _misfits(self, tables: Iterable[Table]) -> dict[Table, str]:
        """The tables that lack the state which was loaded, with their present moments."""
        unsure, visit = [it for it in tables if not self._is_known_to_fit(it)], current_visit()
        may_be_ahead = visit and visit.may_be_ahead

        def fits(table: Table, now: str) -> bool:
            kind, saved = self._awaited[table]
            if kind == _UNTRAINED and is_untrained(table.client, table.name, now):
                return True
            if may_be_ahead:
                return is_trained_on(table, saved)
            return is_at(table, saved, now)

        # `resume` answers for the tables that it knows.
        resumed = {(it.client, name) for it in (visit.banks if visit else ()) for name in it.names}
        pending = {it: UNKNOWN for it in unsure if (it.client, it.name) in resumed}
        asked = [it for it in unsure if it not in pending]
        return pending | {
            it: now for it, now in zip(asked, moments_of(asked), strict=True) if not fits(it, now)
        }

    def _is_known_to_fit(self, table: Table) -> bool:
        record, (_, moment) = record_of(table), self._awaited[table]
        return self._found.get(table) is record.resumed or record.has_resumed(moment)

    def _begin_training(self) -> None:
        """A new optimizer trains on from whatever rows the tables have, even after another's load."""
        for bank in (it for it in self._banks if not it.client.closed):
            for table in bank.tables:
                if bank.is_small:  # What a load has read must not make another rank's pass for a stranger's.
                    table._rejoin()
                else:
                    table._open().set_generation(None)
            for record in self._records[bank]:
                record.is_only_read = record.is_only_read is not False and not bank.weight().requires_grad
            if bank.weight().requires_grad:
                bank.saved.was_trainable = True
                _enforce_load(bank)

    def _claim(self, with_gradients: Sequence[Bank]) -> None:
        """Trainers that step together must act alike, so they claim all that is not frozen at once."""
        if self._joint_job():
            banks = [it for it in self._unclaimed if it.weight().requires_grad or it in with_gradients]
        else:
            banks = [it for it in with_gradients if it not in self._states]
        if not banks:
            return
        self._refuse_undecided(banks)
        for bank in banks:
            _enforce_load(bank)
        if tables := [table for it in banks for table in it.tables if self._choices[table.name] == "reset"]:
            self._reset(tables)
        for bank in banks:
            self._choices |= dict.fromkeys(bank.names, "keep")
            self._states[bank] = bank.saved.state = bank.saved.state or object()
            bank.saved.has_stale_state = False
            for record in self._records[bank]:
                record.is_only_read = False
        self._unclaimed = [it for it in self._unclaimed if it not in self._states]

    def _joint_job(self) -> Job | None:
        """The job, if other trainers may take part in it."""
        if self._membership:
            job: Job | None = self._membership.open_job()
        else:
            job = next(filter(None, (it.tables[0].job for it in self._banks)), None)
        return job if job and (has_others(job) or members_of(job)) else None

    def _reset(self, tables: Sequence[Table]) -> None:
        by_name = {it.name: it for it in tables if not isinstance(it.optimizer, Sgd)}
        resets, job = {it: it.reset_state for it in by_name.values()}, self._joint_job()
        if job is None:
            for reset in resets.values():
                reset()
        elif self._membership:  # Another rank's tables may have a state, even if these have none.
            change_on_ranks(resets, self._membership, self._membership.members_by_store)
        elif resets and members_of(job):
            raise RowsMismatch(NO_RESET_WITH_MEMBERS)
        elif resets:
            change_in_declared_job(resets, job, "the rows' state has been reset")
        for bank in (it for it in self._banks if not by_name.keys().isdisjoint(it.names)):
            bank.saved.state, bank.saved.has_stale_state = object(), False
            bank.saved.was_loaded = False
            for record in self._records[bank]:
                record.forget_moments()

    def _undecided(self, banks: Iterable[Bank]) -> list[Table]:
        """The tables with a state that PyTorch's optimizer would not have, and no word on what to do."""
        return [
            table
            for it in banks
            for table in _with_state([it])
            if (choice := self._choices[table.name]) == _UNDECIDED
            or (choice is None and (it.saved.state or it.saved.has_stale_state))
        ]

    def _refuse_undecided(self, banks: Iterable[Bank]) -> None:
        for table in self._undecided(banks):
            raise RowsMismatch(
                f"the table {table.name!r} has {_rule(table)} state from training before this optimizer, "
                'and a new optimizer in PyTorch would have none. Give embank.torch.Optimizer rows_state="'
                'reset" to start afresh, or rows_state="keep" to go on with that state.'
            )

    def _is_emptied(self, dense: torch.optim.Optimizer) -> bool:
        if dense not in self._had_entries or _has_entries(dense):
            return False
        return bool(_with_state(it for it in self._banks if it.weight().requires_grad))

    def _refuse_emptied(self, dense: torch.optim.Optimizer) -> None:
        if self._is_emptied(dense):
            raise _fresh_dense_state(f"the state of the {type(dense).__name__} has been emptied")

    def _refuse_dense_state_alone(self, dense: torch.optim.Optimizer, banks: Sequence[Bank]) -> None:
        """In PyTorch, loading the model and the optimizer that holds it would bring back the rows' state."""
        tables = _with_state(it for it in banks if it.saved.was_loaded)
        is_alone = dense.state is not self._holders_state and not (self._has_loaded or self._choice)
        is_kept = dense.state is dense.state  # A wrapper may make it anew each time.
        if tables and is_alone and is_kept and _has_state(dense):
            raise RowsMismatch(
                f"the table {tables[0].name!r} was loaded, but the state of the {type(dense).__name__} that "
                f"holds it lacks the rows' {_rule(tables[0])} state. Resume with embank.torch.save and "
                "resume. To go on with the state that the rows have now, give embank.torch.Optimizer "
                'rows_state="keep".'
            )
        self._holders_state, self._has_loaded = dense.state, False
        for bank in banks:
            bank.saved.was_loaded = False

    def _refuse_lost_state(self, bank: Bank) -> None:
        if self._states.get(bank) not in (None, bank.saved.state) and (tables := _with_state([bank])):
            raise RowsMismatch(
                f"another optimizer has reset this one's {_rule(tables[0])} state of {bank.names}, since a "
                "table has only one. Use one optimizer for it. To let two share that state, give the later "
                'one rows_state="keep".'
            )


def _fresh_dense_state(what: str) -> RowsMismatch:
    return RowsMismatch(
        f"{what}, but the rows' state belongs to their table and is still there. To start the rows afresh "
        "too, call reset_state() on embank.torch.Optimizer, on every rank. To keep their state, make a new "
        'one with rows_state="keep".'
    )


def _enforce_load(bank: Bank) -> None:
    """Shuts out the tables' other trainers, now that this program trains after a load.

    A load that changed no row has spared them, since it might have been an evaluator's.
    """
    if not all([it._enforce_load() for it in bank.tables]) and not is_accepting():
        raise RowsMismatch(
            f"another worker has trained {bank.names} since this model loaded its state dict. Load it again "
            "now, or make the optimizer inside `with embank.torch.accept_current_rows():`."
        )


def _warn_of_dense_state(dense: torch.optim.Optimizer | None, banks: Sequence[Bank]) -> None:
    for bank in banks:
        entry = getattr(dense, "state", {}).get(bank.weight())
        values = entry.values() if isinstance(entry, dict) and float(entry.get("step", 1)) else ()
        if any(type(it) is torch.Tensor and it.shape == bank.shape for it in values):
            warnings.warn(
                f"the dense optimizer has a state for the weight of {bank.names} from before convert, which "
                "does not reach the cluster. The rows go on from their table's own state.",
                RuntimeWarning,
                stacklevel=2,
            )


def _with_state(banks: Iterable[Bank]) -> list[Table]:
    return [table for it in banks for table in it.tables if not isinstance(table.optimizer, Sgd)]


def _rule(table: Table) -> str:
    return type(table.optimizer).__name__


def _has_state(dense: torch.optim.Optimizer | None) -> bool:
    """Whether it has stepped, or loaded the state of one that had. Adagrad has entries from the start."""
    entries = (it for it in getattr(dense, "state", {}).values() if isinstance(it, dict) and it)
    return any(float(it.get("step", 1)) for it in entries)


def _has_entries(dense: torch.optim.Optimizer) -> bool:
    return any(isinstance(it, dict) and it for it in getattr(dense, "state", {}).values())
