"""The rows' optimizer state, such as Adagrad's sums, belongs to the optimizer that made it.

A program that opens a table gets that state with the rows, and its first optimizer goes on from there. A
later one resets it, as a new optimizer in PyTorch has none. Only a checkpoint carries it, so an optimizer's
state dict names its moment. That is checked at the next step and not at the load, since
``torch.distributed.checkpoint`` loads the optimizer before the tables can be restored.
"""

from __future__ import annotations

import warnings
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any
from weakref import WeakKeyDictionary, WeakSet

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

from embank import Job, Sgd, Table
from embank.torch import _emptied, _migration
from embank.torch._bank import Bank
from embank.torch._dense import tables_in
from embank.torch._earlier_run import pool_marks, refuse_earlier_runs_rows
from embank.torch._errors import RowsMismatch, is_accepting
from embank.torch._groups import first_table_in
from embank.torch._members import members_of
from embank.torch._moments import (
    UNKNOWN,
    TableRecord,
    describe,
    has_only_taken_updates,
    is_at,
    is_trained_on,
    is_untrained,
    moments_of,
    record_of,
)
from embank.torch._state_dict import current_visit, moments_to_save
from embank.torch._together import change_in_declared_job, change_on_ranks, has_others

if TYPE_CHECKING:
    from embank.torch._optimizer import Optimizer

# A table's label in a state dict is its name, one of these words and its moment.
_TRAINED, _UNTRAINED, _TO_BE_RESET = "trained", "untrained", "reset"
# Trained, and the dense state has been emptied since. Only the next step shows whether that is put back.
_CLEARED = "cleared"

# An attribute of the dense optimizers that step beside tables: whether their last step or load left a state.
_HAD_STATE = "_embank_had_state"

_STATES_OF_DENSE: WeakKeyDictionary[object, dict[Bank, object]] = WeakKeyDictionary()
"""In PyTorch the dense optimizer would hold the rows' state, so all that wrap the same one share it."""


class RowsState:
    """One optimizer's claim to the state of its tables, and its state dict."""

    def __init__(self, optimizer: Optimizer) -> None:
        self._dense = optimizer.dense
        self._banks, self._membership, dense = optimizer._banks, optimizer._membership, optimizer.dense
        self._records = {bank: [record_of(it) for it in bank.tables] for bank in self._banks}
        self._noted_at: dict[Bank, int] = {}
        self._states = {} if dense is None else _STATES_OF_DENSE.setdefault(dense, {})
        """Each bank's ``state`` at this optimizer's last step."""
        self._goes_on = self._was_accepting = is_accepting()
        self._awaited: dict[Table, tuple[str, str]] = {}
        """From the labels that were loaded since the last step."""
        self._found: dict[Table, object] = {}
        """Those that had that state at the load, with their ``resumed`` then, which a restore replaces."""
        self._to_reset: set[str] = set()
        """The tables for which a state from before the first step was loaded."""
        self._holders: WeakSet[object] | None = None
        """The separate dense optimizers that have stepped beside this one."""
        self._loaded_as: dict[Table, str] = {}
        """The words of the last load's labels, until one of those optimizers has stepped."""
        self._fresh_labels: list[tuple[str, tuple[Job, int]]] = []
        """Those that it has made between two steps of several hosts, with the job and its next step."""
        self._holders_state: object = dense.state if dense is not None and self._states else None
        """The latest dense optimizer's ``state``, which a load replaces."""
        self._has_begun = self._was_loaded = False
        self._of_earlier_run = self._banks if pool_marks(self._banks, optimizer._ranks) else []
        if self._membership:
            self._membership.may_reset = any(optimizer._ranks.gather(bool(self._inherited(self._banks))))
            optimizer._ranks.on_all(self._begin_training)
        else:
            self._begin_training()

    def before_push(self, banks: Sequence[Bank]) -> None:
        """Makes the state of these banks, which have gradients, this optimizer's own, or raises."""
        self._refuse_earlier_runs_rows()
        if self._awaited:
            self._require_awaited()
        if self._dense is not None and _was_cleared(self._dense):
            vars(self._dense)[_HAD_STATE] = False
            self._states.clear()
            self._goes_on = self._has_begun = False
        if (dense := self._dense) is not None and dense.state is not self._holders_state:
            held = set(tables_in(dense.param_groups))
            self._refuse_dense_state_alone(dense, [it for it in banks if it.weight() in held])
        if not self._has_begun:
            self._begin_steps()
        for bank in banks:
            bank.saved.was_loaded &= dense is None
            if self._states.get(bank) is not bank.saved.state or not bank.saved.has_had_gradient:
                self._take_over(bank)
            if bank.saved.array:
                bank.saved.warn_of_array(bank)
            if self._noted_at.get(bank) != TableRecord.visits:
                for record in self._records[bank]:
                    record.forget_moments()
                self._noted_at[bank] = TableRecord.visits

    def before_dense_step(self, dense: torch.optim.Optimizer, banks: Sequence[Bank]) -> None:
        """Raises what the rows' step would, before a separate optimizer that holds them moves its weights."""
        self._refuse_earlier_runs_rows()
        if self._awaited:
            self._require_awaited()
        for bank in banks:
            if self._states.get(bank) is not bank.saved.state:
                self._refuse_lost_state(bank)
        self._refuse_dense_state_alone(dense, banks)
        is_cleared = _was_cleared(dense)
        if self._holders is None:
            stale = [it for it in _with_state(banks) if self._was_loaded_and_emptied(it, dense)]
        else:
            is_new = dense not in self._holders
            is_blank = (is_cleared or is_new) and not _has_state(dense)
            stale = _with_state(banks) if is_blank or (_emptied.has_restarted(dense) and not is_new) else []
        if stale and not self._was_accepting:
            raise RowsMismatch(
                f"a new or cleared {type(dense).__name__} holds the table {stale[0].name!r}, whose "
                f"{_rule(stale[0])} state belongs to the earlier embank.torch.Optimizer. To start "
                "afresh, make a new one of those too. To keep that state, make the dense optimizer from "
                "embank.torch.dense_parameters(model)."
            )
        if self._holders is None:
            _warn_of_dense_state(dense, banks)
            self._holders, self._loaded_as = WeakSet(), {}
        self._holders.add(dense)
        _emptied.forget_restart(dense)

    def _was_loaded_and_emptied(self, table: Table, dense: torch.optim.Optimizer) -> bool:
        kind = self._loaded_as.get(table)
        if kind == _CLEARED and not _emptied.has_entries(dense):
            return True
        return kind in (_TRAINED, _CLEARED) and _emptied.was_emptied(dense)

    def _with_emptied_holder(self) -> set[Table]:
        """The tables for which a separate dense optimizer's next step would be refused."""
        if self._dense is not None or self._was_accepting:
            return set()
        pairs = ((table, dense) for it in self._banks if (dense := it.holder()) for table in it.tables)
        if self._holders is None:
            return {table for table, dense in pairs if self._was_loaded_and_emptied(table, dense)}
        known = ((table, dense) for table, dense in pairs if dense in self._holders)
        return {table for table, dense in known if _emptied.was_emptied(dense) or _was_cleared(dense)}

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
            vars(optimizer.dense)[_HAD_STATE] = _emptied.has_entries(optimizer.dense)
            if others:  # A scheduler's saved state goes by places.
                optimizer._groups.first_table = place
        by_name, labels = {it["table"].partition(" ")[0]: it for it in saved}, {}
        for place, (table, ours) in enumerate(zip(optimizer.tables, optimizer._groups.tables, strict=True)):
            if theirs := by_name.get(table.name) if is_by_name else saved[place]:
                ours.update({key: value for key, value in theirs.items() if key not in ("params", "table")})
                labels[table] = theirs["table"]
        self._await(labels)
        for after in optimizer._optimizer_load_state_dict_post_hooks.values():
            after(optimizer)

    def _labels(self, tables: Sequence[Table]) -> list[str]:
        """With a key of their own, ``torch.distributed.checkpoint`` would refuse earlier files."""
        to_reset = {it.name for it in self._inherited(filter(_was_trained, self._banks))}
        is_cleared = self._dense is not None and _HAD_STATE in vars(self._dense) and _was_cleared(self._dense)
        labels, emptied = [], self._with_emptied_holder()
        for table, moment in zip(tables, moments_to_save(tables), strict=True):
            step = None
            if table.name in to_reset | self._to_reset:
                kind = _TO_BE_RESET
            elif table in self._awaited and not self._is_known_to_fit(table):
                kind, moment = self._awaited[table]
            else:
                is_blank = isinstance(table.optimizer, Sgd) or is_untrained(table.client, table.name, moment)
                kind, step = _UNTRAINED if is_blank else _TRAINED, _joint_step(table)
            if kind == _TRAINED and (is_cleared or table in emptied):
                kind = _CLEARED
            labels.append(f"{table.name} {kind} {moment}")
            if step:
                self._fresh_labels.append((labels[-1], step))
        self._fresh_labels = [it for it in self._fresh_labels if _is_next(*it[1])]
        return labels

    def _is_fresh(self, table: Table, label: str, moment: str) -> bool:
        """Whether only the rest of this trainer's last step has reached the table since it made the label.

        A label of the step before may have the same text, so this goes by identity, which copies keep.
        """
        step = _joint_step(table)
        is_ours = any(it is label and made_at == step for it, made_at in self._fresh_labels)
        return is_ours and has_only_taken_updates(moment, *moments_of([table]))

    def _await(self, labels: dict[Table, str]) -> None:
        self._states.clear()
        self._was_loaded = True
        self._awaited, self._found, self._to_reset, self._loaded_as = {}, {}, set(), {}
        self._goes_on, self._has_begun, self._holders = True, False, None
        stepped = {name for it in self._banks if _was_trained(it) for name in it.names}
        fresh = set()
        for table, label in () if is_accepting() else labels.items():
            kind, _, moment = (_migration.upgrade_label(label) or label).partition(" ")[2].partition(" ")
            if isinstance(table.optimizer, Sgd):
                continue
            if self._is_fresh(table, label, moment):
                fresh.add(table)
                kind = _TRAINED if kind == _UNTRAINED and table.name in stepped else kind
            self._loaded_as[table] = kind
            if kind == _CLEARED:
                kind = _TRAINED
                if self._dense is not None:
                    vars(self._dense)[_HAD_STATE] = True
            is_resumed = current_visit() or record_of(table).has_resumed(moment)
            if kind == _TO_BE_RESET or (kind == _UNTRAINED and table.name in stepped and not is_resumed):
                self._to_reset.add(table.name)
            else:
                self._awaited[table] = kind, moment
        # It owns a trained state as if it had stepped, so a later optimizer resets that.
        for bank in (it for it in self._banks if it.weight().requires_grad):
            if any(self._awaited[it][0] == _TRAINED for it in bank.tables if it in self._awaited):
                self._states[bank] = bank.saved.state = bank.saved.state or object()
                bank.saved.has_had_gradient = True
        # Other workers may step before this one does, so what fits now is not asked about again.
        misfits = self._misfits([it for it in self._awaited if it not in fresh])
        self._found = {it: record_of(it).resumed for it in self._awaited.keys() - misfits}

    def _refuse_earlier_runs_rows(self) -> None:
        if self._of_earlier_run:
            self._of_earlier_run = refuse_earlier_runs_rows(self._of_earlier_run)

    def _require_awaited(self) -> None:
        trained = {name for it in self._banks if it.weight().requires_grad for name in it.names}
        tables = [it for it in self._awaited if it.name in trained]
        for table, now in self._misfits(tables).items():
            raise RowsMismatch(
                f"the optimizer's state dict does not hold the {_rule(table)} state of the table "
                f"{table.name!r}, which is on the cluster. It belongs with "
                f"{describe(self._awaited[table][1])}, but the table has {describe(now)}, so training would "
                "not go on from where it was saved. Resume with embank.torch.save and resume, with this "
                "table's model in `state`, or with save_tables and restore_tables, which Lightning takes in "
                "on_save_checkpoint and on_load_checkpoint. To go on with the state that the rows have now, "
                "load the optimizer inside `with embank.torch.accept_current_rows():`."
            )
        for table in tables:
            del self._awaited[table]

    def _misfits(self, tables: Iterable[Table]) -> dict[Table, str]:
        """Those that lack the state which was loaded, with their present moments."""
        unsure, visit = [it for it in tables if not self._is_known_to_fit(it)], current_visit()

        def fits(table: Table, now: str) -> bool:
            kind, saved = self._awaited[table]
            if kind == _UNTRAINED and is_untrained(table.client, table.name, now):
                return True
            return is_trained_on(table, saved) if visit and visit.may_be_ahead else is_at(table, saved, now)

        # `resume` answers for the tables that it knows.
        resumed = {(it.client, name) for it in (visit.banks if visit else ()) for name in it.names}
        pending = {it: UNKNOWN for it in unsure if (it.client, it.name) in resumed}
        asked = [it for it in unsure if it not in pending]
        return pending | {
            it: now for it, now in zip(asked, moments_of(asked), strict=True) if not fits(it, now)
        }

    def _is_known_to_fit(self, table: Table) -> bool:
        record = record_of(table)
        return self._found.get(table) is record.resumed or record.has_resumed(self._awaited[table][1])

    def _begin_training(self) -> None:
        """A new optimizer trains on from whatever rows the tables have, even after another's load."""
        for bank in (it for it in self._banks if not it.client.closed):
            for table in bank.tables:
                if bank.is_small:  # What a load has read must not make another rank's pass for a stranger's.
                    table._rejoin()
                else:
                    table._open().set_generation(None)
            if bank.weight().requires_grad:
                bank.saved.was_trainable = True
                _enforce_load(bank)

    def _begin_steps(self) -> None:
        """Trainers that step together reset all their tables now. One alone waits for each gradient."""
        _warn_of_dense_state(self._dense, self._banks)
        self._goes_on, self._has_begun = self._keeps_state(), True
        membership = self._membership
        job = membership.open_job() if membership else next((it.job for it in _with_state(self._banks)), None)
        try:
            if job and (has_others(job) or members_of(job)):
                self._take_over_together(job)
            for bank in self._banks:
                bank.saved.state = bank.saved.state or object()
                if self._to_reset.intersection(bank.names):
                    self._take_over(bank)
        except BaseException:
            self._has_begun = False
            raise

    def _take_over_together(self, job: Job) -> None:
        membership, inherited = self._membership, self._inherited(self._banks)
        if not membership and (
            loaded := self._inherited(it for it in self._banks if it.saved.has_stale_state)
        ):
            raise RowsMismatch(
                f"load_state_dict() has given the table {loaded[0].name!r} other rows, but they keep the "
                f"{_rule(loaded[0])} state of earlier training, and this job's other trainers do not know. "
                "Make the optimizer inside `with embank.torch.accept_current_rows():`. To start afresh, also "
                "call table.reset_state() before the job is declared."
            )
        if inherited or self._to_reset or (membership and membership.may_reset):
            stale = self._inherited(filter(_is_known_trained if membership else _was_trained, self._banks))
            stale += [it for it in _with_state(self._banks) if it.name in self._to_reset]
            resets = {it: it.reset_state for it in stale}
            if membership:
                change_on_ranks(resets, membership, membership.members_by_store)
                membership.may_reset = False
            elif not members_of(job):
                change_in_declared_job(resets, job, "a new optimizer has reset the rows' state")
            elif stale:
                raise RowsMismatch(
                    f"a new optimizer would reset the {_rule(stale[0])} state of the table "
                    f"{stale[0].name!r}, and with `members` every host that joins later would do so again. "
                    "Make it inside `with embank.torch.accept_current_rows():`, which keeps that state."
                )
            for bank in self._banks:
                bank.saved.state = None
        self._to_reset = set()
        for bank in self._banks:
            self._states[bank] = bank.saved.state = bank.saved.state or object()
            bank.saved.has_stale_state = False

    def _take_over(self, bank: Bank) -> None:
        self._refuse_lost_state(bank)
        _enforce_load(bank)
        stale = self._inherited([bank]) if _is_known_trained(bank) else []
        for table in (it for it in bank.tables if it in stale or it.name in self._to_reset):
            table.reset_state()
            self._to_reset.discard(table.name)
            bank.saved.state = object()
        self._states[bank] = bank.saved.state
        bank.saved.has_had_gradient, bank.saved.has_stale_state = True, False

    def _inherited(self, banks: Iterable[Bank]) -> list[Table]:
        """The tables whose state is that of an earlier optimizer, and is not meant for this one."""
        used = (it for it in banks if it.saved.state or it.saved.has_stale_state)
        return [] if self._keeps_state() else _with_state(it for it in used if it not in self._states)

    def _keeps_state(self) -> bool:
        return self._goes_on or (not self._has_begun and not self._states and _has_state(self._dense))

    def _refuse_dense_state_alone(self, dense: torch.optim.Optimizer, banks: Sequence[Bank]) -> None:
        """In PyTorch, loading the model and the optimizer that holds it would bring back the rows' state."""
        tables = _with_state(it for it in banks if it.saved.was_loaded)
        is_alone = dense.state is not self._holders_state and not (self._was_loaded or self._was_accepting)
        is_kept = dense.state is dense.state  # A wrapper may make it anew each time.
        if tables and is_alone and is_kept and _has_state(dense):
            raise RowsMismatch(
                f"the table {tables[0].name!r} was loaded, but the state of the {type(dense).__name__} that "
                f"holds it lacks the rows' {_rule(tables[0])} state. Resume with embank.torch.save and "
                "resume. To go on with the state that the rows have now, make embank.torch.Optimizer inside "
                "`with embank.torch.accept_current_rows():`."
            )
        self._holders_state, self._was_loaded = dense.state, False
        for bank in banks:
            bank.saved.was_loaded = False

    def _refuse_lost_state(self, bank: Bank) -> None:
        if self._states.get(bank) not in (None, bank.saved.state) and (tables := _with_state([bank])):
            raise RowsMismatch(
                f"a later optimizer has reset this one's {_rule(tables[0])} state of {bank.names}, since a "
                "table has only one. Use one optimizer for it. To let two share that state, make the later "
                "one inside `with embank.torch.accept_current_rows():`."
            )


def _joint_step(table: Table) -> tuple[Job, int] | None:
    """The table's job and its next step, if other hosts take part in each step and none without this one.

    After a drain, nothing of theirs is on its way.
    """
    job = table.job
    if job and job.synchronous and job.hosts > 1 and not (members_of(job) or current_visit()):
        return (job, job.next_step) if job._drained_at != job.next_step else None
    return None


def _is_next(job: Job, step: int) -> bool:
    return not job.closed and job.next_step == step


def _is_known_trained(bank: Bank) -> bool:
    is_anothers = all(record_of(it).is_own is False for it in bank.tables)
    return not is_anothers and (bank.saved.has_had_gradient or bank.saved.has_stale_state)


def _was_trained(bank: Bank) -> bool:
    """Trainers that step together must agree on that, though only some may have had a gradient."""
    is_shared = has_others(bank.tables[0].job) and bank.weight().requires_grad
    return _is_known_trained(bank) or bool(is_shared and bank.saved.state)


def _enforce_load(bank: Bank) -> None:
    """A load that changed no row has spared the table's other trainers, since it might be an evaluator's."""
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


def _was_cleared(dense: torch.optim.Optimizer) -> bool:
    """``state.clear()`` is another way to start afresh."""
    return bool(vars(dense).setdefault(_HAD_STATE, False)) and not dense.state


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _after_any_step(optimizer: torch.optim.Optimizer, *_args: Any) -> None:
    if _HAD_STATE in vars(optimizer):
        vars(optimizer)[_HAD_STATE] = _emptied.has_entries(optimizer)
    _emptied.after_step(optimizer)


register_optimizer_step_post_hook(_after_any_step)
