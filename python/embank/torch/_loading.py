"""Takes a small converted table's rows for a state dict, and puts them back, as early stopping does."""

from __future__ import annotations

import hashlib
import sys
from collections import Counter, OrderedDict
from collections.abc import Callable
from contextlib import ExitStack
from types import FrameType
from weakref import WeakKeyDictionary, ref

import numpy as np
import torch
from torch import Tensor, nn

from embank import HistoryChanged, Job, Table, TableDropped
from embank._batch import as_weights
from embank._generations import _wait_for_other_jobs
from embank.torch import _anchor, _handed_out
from embank.torch._fingerprint import RowsMismatch
from embank.torch._fsdp import stepped_anchor
from embank.torch._job import Membership
from embank.torch._past import past_of
from embank.torch._sharded import is_sharded
from embank.torch._weight import Weight

_DISTRIBUTED_STATE_DICT = "torch.distributed.checkpoint.state_dict"
_LOAD_STATE_DICT = "load_state_dict", "torch.nn.modules.module"
_HOOK = -1  # PyTorch numbers its hooks from 0.
_LAST_LOADS: WeakKeyDictionary[Table, tuple[object, ref[Tensor]]] = WeakKeyDictionary()
_WRITERS: WeakKeyDictionary[Membership, tuple[object, dict[str | None, int]]] = WeakKeyDictionary()
"""The latest call of ``load_state_dict``, and the rank that has written each table during it."""


def fingerprint_as_weight(weight: Weight) -> Tensor:
    """Stands for a table that a weight cannot hold: a hash of it, spelled in NaN and infinity.

    No table takes such values, and they outlast any change of dtype.
    """
    table = weight.table
    values, counts = weight.snapshot.read()[0], table.client.table_stats(table.name)
    digest = hashlib.sha256(values.tobytes() + str(list(counts)).encode()).digest()
    bits = np.resize(np.unpackbits(np.frombuffer(digest, np.uint8)), values.shape)
    return torch.where(torch.from_numpy(bits == 1), torch.inf, torch.nan).to(weight.device, weight.dtype)


def is_called_by(function: str) -> bool:
    """Whether this function behind PyTorch's ``get_state_dict`` or ``set_state_dict`` is among the callers.

    They assume that a module's keys are the names of its parameters, and have no hook for one whose are not.
    """
    return _call_of(function) is not None


def is_being_gathered(weight: Weight) -> bool:
    """Whether ``get_state_dict`` is making copies of the dense weights that go with this one."""
    call = _call_of("_get_model_state_dict")
    is_full = call and getattr(call.f_locals.get("info"), "full_state_dict", True)
    return bool(is_full) and is_sharded(weight.owner().anchor)


def _call_of(function: str) -> FrameType | None:
    frame: FrameType | None = sys._getframe() if _DISTRIBUTED_STATE_DICT in sys.modules else None
    while frame:
        if frame.f_code.co_name == function and frame.f_globals.get("__name__") == _DISTRIBUTED_STATE_DICT:
            break
        frame = frame.f_back
    return frame


def load_rows(weight: Weight, given: Tensor, call: object) -> None:
    """Gives the weight's table these rows. In a job every rank calls it, and the first rank's count.

    ``call`` is the same object for all modules in one call of ``load_state_dict``.
    """
    table, gradients, rows = weight.table, weight.owner()._gradients, _handed_out.as_it_is(given)
    is_repeated, changes = _is_repeated(table, given, call), past_of(table).changes
    for owner in weight.owners:
        owner._calls.ready.clear()  # Rows that were fetched ahead are about to be out of date.
    # No host may still hold a gradient, which would land on the new rows, nor keep a copy of the old ones.
    if not is_repeated and is_restored_to(weight, rows):
        table.reopen()  # As for a fingerprint. Nothing is left to write, and the table's job is over.
        past_of(table).changes += 1
        written = 0
    elif gradients.membership and not gradients.membership.job.closed:
        # Another rank may have the table in fewer modules, and would not come to a second meeting.
        written = 0 if is_repeated else _load_on_ranks(weight, rows, gradients.membership, call)
    elif (
        (job := table.job)
        and job.hosts * job.trainers > 1
        and (gradients.has_optimizer or job._drained_at != job.next_step)
    ):
        written = 0 if is_repeated else _load_in_declared_job(weight, rows, job)
    else:
        written = _prepare(weight, rows)()
    past_of(table).note_load(table, written)
    past_of(table).note_move(table)
    # In a process group, another rank may have been first to write them.
    if past_of(table).changes != changes or torch.distributed.is_initialized():
        _anchor.note_load([weight.owner()], [stepped_anchor(weight.owner())])
    _handed_out.note_loaded(table, rows)
    weight.follow_padding()
    _handed_out.guard()


def is_restored_to(weight: Weight, rows: Tensor) -> bool:
    """Whether the weight's table has been replaced, as by a restore, with one that has these ``rows``.

    Raises if that has others, or a survivor of a roll-back could write its rows over those of the new job.
    """
    try:
        weight.table.read([0])
    except (HistoryChanged, TableDropped):
        with weight.table._as_if_reopened():
            if not len(differing_ids(weight, rows)):
                return True
        raise
    return False


def _is_repeated(table: Table, given: Tensor, call: object) -> bool:
    """Whether this ``call`` has just given the table the same rows, as for a tied weight."""
    earlier_call, earlier = _LAST_LOADS.get(table, (None, None))
    _LAST_LOADS[table] = call, ref(given)
    rows = earlier() if earlier and earlier_call is call else None
    return rows is not None and torch.equal(
        _handed_out.as_it_is(rows), _handed_out.as_it_is(given).to(rows.device)
    )


def _load_on_ranks(weight: Weight, rows: Tensor, membership: Membership, call: object) -> int:
    table, job = weight.table, membership.job
    if not membership.is_shared(table):
        # The other ranks have other tables, and perhaps not as many, so they cannot be met for each.
        if job.hosts * job.trainers == 1:
            job.drain()
        table.flush()
        return _prepare(weight, rows)()
    if not membership.shares_evenly:
        _stay_until_all_have_loaded(membership, call)
    return _meet(membership, call, weight, rows) or 0


def _stay_until_all_have_loaded(membership: Membership, call: object) -> None:
    """Has this rank come to the others' meetings at the end of the ``call``, when it has no table left."""
    frame = loading_frame()
    if not frame or frame.f_locals.get("error_msgs") is not call:
        membership.roll_call.call_off()
        raise _refusal("the call is not that of an nn.Module")
    frame.f_locals["self"]._load_state_dict_post_hooks[_HOOK] = _attend_the_rest


def _attend_the_rest(model: nn.Module, _keys: object) -> None:
    hooks = model._load_state_dict_post_hooks  # PyTorch is going through them, so they must not change.
    model._load_state_dict_post_hooks = OrderedDict(it for it in hooks.items() if it[0] != _HOOK)
    # A call that raised has left this hook behind, perhaps on what is now only a part of the model.
    if (frame := loading_frame()) and frame.f_locals["self"] is model:
        for membership, (call, _) in list(_WRITERS.items()):
            if call is frame.f_locals.get("error_msgs") and not membership.shares_evenly:
                while _meet(membership, call) is not None:
                    pass
        _handed_out.guard()


def loading_frame() -> FrameType | None:
    """PyTorch tells no module on which one ``load_state_dict`` was called."""
    frame: FrameType | None = sys._getframe()
    while frame and (frame.f_code.co_name, frame.f_globals.get("__name__")) != _LOAD_STATE_DICT:
        frame = frame.f_back
    return frame


def _refusal(reason: str) -> ValueError:
    return ValueError(
        f"the ranks share different numbers of tables, and cannot meet in load_state_dict(): {reason}. "
        "Load before making embank.torch.Optimizer, or use embank.torch.save and resume."
    )


def _meet(
    membership: Membership, call: object, weight: Weight | None = None, rows: Tensor | None = None
) -> int | None:
    """Each rank brings a table to load, or none. Counts the rows written to it. None if no rank has one."""
    ranks, own = membership.members, weight.table.name if weight is not None else None
    timeout = membership.tables[0].client._options["timeout"]
    if not membership.shares_evenly and not membership.roll_call.all_come(timeout):
        raise _refusal(
            "in this load or an earlier one, not all came within the client's timeout. Each must load all of "
            "its tables in one call. Some tables may have been loaded"
        )
    # Ranks may come to their tables in different orders, so others of this rank's may be written now too.
    names = ranks.gather(own)
    if all(name is None for name in names):
        return None
    # A job that a restore has just declared holds nothing, and must go on from the step that was saved.
    job = membership.job
    is_new = job._drained_at == job.next_step and all(
        past_of(it).is_just_restored for it in membership.tables
    )
    if not all(ranks.gather(is_new)):
        ranks.on_all(job.drain)
    tables = [weight.table] if weight is not None else []
    others = [it for it in membership.tables if it.name in names and it.name != own]
    is_first = _writers(membership, call, names).get(own) == ranks.rank
    writes: list[Callable[[], int]] = []
    written = [0]

    def prepare() -> None:
        if weight is not None and rows is not None:
            _handed_out.catch_up(rows.untyped_storage(), may_differ=False)
            if is_first:
                writes.append(_prepare(weight, rows))

    def write() -> None:
        if writes:
            written[0] = writes[0]()

    def drop_copies() -> None:
        for it in tables + others:
            it.overwrite([], [])

    ranks.on_all(prepare)
    with ExitStack() as stack:
        for it in tables + others:
            stack.callback(it._rejoin)
        ranks.on_all(write)
    ranks.on_all(drop_copies)
    counts = Counter[str | None]()
    for name, count in ranks.gather((own, written[0])):
        counts[name] += count
    for other in others:
        past_of(other).note_load(other, counts[other.name])
    return counts[own]


def _writers(membership: Membership, call: object, names: list[str | None]) -> dict[str | None, int]:
    """The first rank that has come to each table in this ``call``, with those at ``names`` now."""
    earlier_call, writers = _WRITERS.get(membership, (None, {}))
    writers = writers if earlier_call is call else {}
    for rank, name in enumerate(names):
        writers[name] = min(rank, writers.get(name, rank))
    _WRITERS[membership] = call, writers
    return writers


def _load_in_declared_job(weight: Weight, rows: Tensor, job: Job) -> int:
    """Its trainers have no process group, so they meet in empty steps."""
    if job.hosts > 1 and not job.synchronous:
        raise ValueError(
            f"the hosts of the job {job.name!r} run freely, so gradients that they hold would land on the "
            f"rows that load_state_dict() gives {weight.table.name!r}. Load before any of them has "
            "declared the job, or after all have closed it."
        )

    def meet() -> None:
        job.step()
        job.drain()

    job.drain()
    meet()
    try:
        write, count = _prepare(weight, rows), len(differing_ids(weight, rows))
    finally:
        meet()  # Nobody writes before all have looked.
    with ExitStack() as stack:
        stack.callback(weight.table._rejoin)
        try:
            if job.host == job.trainer == 0:
                write()
        finally:
            meet()
    weight.table.overwrite([], [])
    return count


def _prepare(weight: Weight, rows: Tensor) -> Callable[[], int]:
    """Raises if ``rows`` must not be loaded. The result writes those that differ, and counts them.

    So loading a table's own state changes nothing: it raises no version, stores no row that was never
    updated, and does not round the table to the dtype of the model.
    """
    table = weight.table
    _wait_for_other_jobs(table)
    ids = differing_ids(weight, rows)
    if len(ids) and not weight.owner()._value.is_checked:
        raise RowsMismatch(
            f"this copy of a model shares the live rows of {table.name!r}, so loading other rows would "
            "change the original too. Load them into the original, or into a model that is not converted."
        )
    _handed_out.catch_up(rows.untyped_storage(), may_differ=False)

    def differences() -> tuple[np.ndarray, np.ndarray]:
        changed = differing_ids(weight, rows)
        return changed.numpy(), as_weights(rows[changed])

    def write() -> int:
        if weight.owner()._value.is_checked:
            return table._load(differences, trains=weight.owner()._gradients.has_optimizer)
        table.overwrite([], [])
        return 0

    return write


def differing_ids(weight: Weight, rows: Tensor) -> Tensor:
    """The ids at which the table is not as in ``rows``. Raises if setting those would not be enough."""
    table, (now, has_rows_beyond) = weight.table, weight.read_and_look_beyond()
    if rows.numel() and not rows.isfinite().any():
        if has_rows_beyond and torch.equal(rows.isnan().cpu(), fingerprint_as_weight(weight).isnan().cpu()):
            return torch.zeros(0, dtype=torch.int64)
        raise RowsMismatch(
            f"the state dict has no finite rows for {table.name!r}. If the table had ids beyond "
            "num_embeddings, get_state_dict() gave a fingerprint in their place, and the table has other "
            "rows now. Call restore_tables first. To load the dense weights alone, do it inside "
            "`with embank.torch.accept_current_rows():`."
        )
    ids = torch.nonzero((rows.to(now) != now).any(dim=1)).flatten().cpu()
    if has_rows_beyond and (len(ids) or not past_of(table).is_just_restored):
        raise RowsMismatch(
            f"the table {table.name!r} has rows beyond the state dict's {len(rows):,}, which loading would "
            "leave as they are now. Keep such a model with embank.torch.save and resume. To set these rows "
            "and keep the others, use table.overwrite, and load the dense weights inside "
            "`with embank.torch.accept_current_rows():`."
        )
    return ids
