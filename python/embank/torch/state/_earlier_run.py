"""Keeps a new model from training on the rows that an earlier run has left under its tables' names.

``convert`` and ``Rows`` cannot know whether the program will resume, so they only mark such tables. A resume,
a load or a restore takes the mark off. A step or a save that still finds one raises.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence

from embank.torch._errors import RowsMismatch, is_accepting
from embank.torch.ranks._job import membership_of
from embank.torch.ranks._members import members_of
from embank.torch.ranks._ranks import Ranks
from embank.torch.state._ownership import on_any_rank
from embank.torch.tensors._bank import Bank


def refuse_earlier_runs_rows(banks: Iterable[Bank]) -> list[Bank]:
    """Raises if a trainable table still has an earlier run's rows, and returns the frozen banks that do.

    Gradients play no part in that, since ranks differ in them.
    """
    marked = _update_marks(banks)
    trainable = (it for it in marked if it.weight().requires_grad)
    if names := [name for it in trainable for name in it.names if name in it.saved.of_earlier_run]:
        raise RowsMismatch(
            f"the tables {names} were trained before this model was made, and it has neither resumed nor "
            'loaded them. Give convert or Rows if_exists="replace" to start afresh, if_exists="keep" to go '
            "on with those rows, as a second worker should, or another prefix. Freeze tables that you only "
            "read."
        )
    return marked


def refuse_on_all_ranks(banks: Sequence[Bank], ranks: Ranks) -> None:
    if pool_marks(banks, ranks):
        ranks.on_all(lambda: refuse_earlier_runs_rows(banks))


def pool_marks(banks: Sequence[Bank], ranks: Ranks) -> bool:
    """One rank's load or restore counts for all. Returns whether any had a mark."""
    own = {name for it in _update_marks(banks) for name in it.saved.of_earlier_run}
    if marked := set(on_any_rank(own, ranks)):
        asked_for = set(on_any_rank({name for it in banks for name in it.names} & marked - own, ranks))
        for bank in banks:
            bank.saved.of_earlier_run -= asked_for
    return bool(marked)


def _update_marks(banks: Iterable[Bank]) -> list[Bank]:
    marked = [it for it in banks if it.saved.of_earlier_run]
    for bank in marked:
        is_told = is_accepting() or _may_have_come_late(bank)
        bank.saved.of_earlier_run -= {it for it in bank.names if is_told or bank.client._restores.latest(it)}
    return marked


def _may_have_come_late(bank: Bank) -> bool:
    """Whether the user has declared a job whose other hosts need not have waited for this one."""
    job = bank.tables[0].job
    if job is None or membership_of(job) or members_of(job):
        return False
    return job.term is not None or (job.hosts > 1 and not job.synchronous)
