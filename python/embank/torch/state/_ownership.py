"""A job may destroy only what it trains. This says which of a model's tables a roll-back may touch."""

from __future__ import annotations

import json
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import asdict, dataclass, field
from typing import Any, TypeVar

from embank import Checkpoint, Client, Moment, Table
from embank.torch._errors import RowsMismatch, is_accepting
from embank.torch.ranks._ranks import Ranks
from embank.torch.state import _migration
from embank.torch.state._runs import cluster_of, join_run, note_save, noted_tables, run_at, run_on
from embank.torch.tensors import _fingerprints
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._moments import UNKNOWN, has_been_updated, is_untrained, record_of

_NOTES = "; notes "

Name = TypeVar("Name", bound=str | tuple[Any, ...])


@dataclass(frozen=True)
class Notes:
    """What a save says about its job's tables, beyond what their checkpoint does."""

    moments: dict[str, str]
    aliases: list[str]
    """The moments that state dicts had named since the last step, as Lightning's do before the drain."""
    trained: list[str]
    cluster: int | None
    run: str | None = None
    """Names the files that list the tables which the job has begun to train since: see ``_runs``."""
    elsewhere: int | None = None
    """The cluster of the program that has read these notes, unless that is the save's."""
    steps: dict[str, int] = field(default_factory=dict)
    """See ``steps_taken``. Version 0.4 did not note them."""

    @staticmethod
    def take(
        banks: Sequence[Bank], moments: Mapping[str, Moment], cluster: int | None, url: str, ranks: Ranks
    ) -> Notes:
        tables = [table for it in banks for table in it.tables]
        aliases = (it for table in tables for it in _aliases_of(table, ranks))
        run = run_at(tables[0].client, url)
        own = (it.name for it in tables), aliases, {*trained_here(banks), *run.trained}
        found = on_any_rank(((kind, it) for kind, its in enumerate(own) for it in its), ranks)
        names, named, trained = ([it for at, it in found if at == kind] for kind in range(len(own)))
        run = join_run(tables, url, run.id, trained, ranks)
        note_save(tables, run)
        saved, steps = {name: str(moments[name]) for name in names}, steps_taken(banks, ranks)
        steps = {name: max(it, moments[name].steps) for name, it in steps.items()}
        return Notes(saved, named, trained, cluster, run.id, steps=steps)

    @staticmethod
    def read(saved: Mapping[str, Any], url: str, banks: Sequence[Bank], ranks: Ranks) -> Notes:
        """``trained`` includes the tables that the job has begun to train since this save at ``url``.

        A save of 0.2 has no notes. It is taken to have trained the tables that are not frozen.
        """
        if not (text := saved["details"].partition(_NOTES)[2]):
            return Notes({}, _migration.aliases_in(saved["details"]), trainable(banks, ranks), None)
        fields = json.loads(text)
        trained, run = set(fields["trained"]), fields.get("run")
        here = ranks.on_first(lambda: cluster_of(banks[0].client))
        elsewhere = None if fields["cluster"] in (None, here) else here
        if run and not trained.issuperset(fields["moments"]):
            runs = {run, run_on(elsewhere, run)}
            trained.update(*ranks.on_first(lambda: [noted_tables(url, it) for it in runs]))
        moments, steps = fields["moments"], fields.get("steps", {})
        return Notes(moments, fields["aliases"], sorted(trained), fields["cluster"], run, elsewhere, steps)

    def __str__(self) -> str:
        fields = {key: it for key, it in asdict(self).items() if key != "elsewhere"}
        return _NOTES + json.dumps(fields, separators=(",", ":"))


@dataclass(frozen=True)
class Ownership:
    """What a program that takes up a save can prove about its model's tables. All ranks have the same."""

    own: frozenset[str]
    """The tables that the caller has named, or that this program has trained or goes on training."""
    trainable: frozenset[str]
    """The tables that the program may come to train, which does not prove that they are its own."""
    made_here: frozenset[tuple[str, int]]
    """The tables that the program's ``convert`` has made since its last save, with their ids."""
    left_at: frozenset[tuple[str, str]]
    """The tables that the program's loads have changed, each with the moment after the load."""
    is_told: bool

    @staticmethod
    def find(
        notes: Notes,
        banks: Sequence[Bank],
        trains: Collection[str] | None,
        ranks: Ranks,
        may_train: bool = True,
    ) -> Ownership:
        records = {table.name: record_of(table) for it in banks for table in it.tables}
        if trains is None:
            unfrozen = set(trainable(banks, ranks) if may_train else ())
            here = trained_here([it for it in banks if it.weight().requires_grad])
            own = unfrozen.intersection(notes.trained).union(on_any_rank(here, ranks))
        else:
            own = unfrozen = set(on_any_rank([trains] if isinstance(trains, str) else trains, ranks))
            if unknown := own.difference(on_any_rank(records, ranks)):
                raise ValueError(f"`trains` has {sorted(unknown)}, which are not among the model's tables")
        new = (table for it in banks for table in it.tables if records[table.name].was_made_here)
        made = on_any_rank(((it.name, it._open().identity()[0]) for it in new), ranks)
        left = on_any_rank(((name, str(it.left_at)) for name, it in records.items() if it.left_at), ranks)
        return Ownership(
            frozenset(own), frozenset(unfrozen), frozenset(made), frozenset(left), trains is not None
        )

    def to_roll_back(
        self, client: Client, names: Collection[str], saved: Checkpoint, notes: Notes
    ) -> list[str]:
        """The job's own tables, and any other whose ``saved`` rows would take the place of nobody's work."""
        listed = client.status()["tables"]
        present = {it["name"]: it["id"] for it in listed}
        served = {it["name"] for it in listed if not it["loading"]}
        chosen = {it for it in names if it in self.own or it not in present}
        others = sorted(served.intersection(names) - chosen)
        changes = dict.fromkeys(sorted(set(names) - served - chosen), "is being restored")
        for name, now in zip(others, client.moments(others) if others else (), strict=True):
            then, rows = saved.moments[name], client.table_stats(name)[0]
            is_at_save = then in (now, *now._unrounded)
            # An old checkpoint cannot name an imported table's moment. Its fingerprint is checked later.
            is_same = is_at_save or (notes.cluster is None and now.updates == then.updates)
            is_blank = not now.updates and ((name, present[name]) in self.made_here or not rows)
            is_own_load = (name, str(now)) in self.left_at and not self.is_told
            if not is_at_save and (is_blank or is_own_load):
                chosen.add(name)
            elif not is_same:
                changes[name] = "has changed since the save"
            elif rows < saved.tables[name]:  # Expiry and eviction make no new moment.
                changes[name] = "has lost rows since the save"
            elif name in self.trainable and is_untrained(client, name, str(now)):
                chosen.add(name)  # That shuts out an earlier attempt whose first step is still to come.
        for name, change in () if self.is_told or is_accepting() else changes.items():
            own = sorted(self.own.intersection(names))
            raise RowsMismatch(
                f"the table {name!r} {change}, and this job is not known to train it, so rolling it back "
                f"could destroy another job's work. Name the tables that this job trains: trains={own} "
                f"leaves it as it is, and trains={sorted([*own, name])} rolls it back."
            )
        return sorted(chosen)


def _aliases_of(table: Table, ranks: Ranks) -> set[str]:
    """Only a provisional moment lacks steps of a synchronous job, and it may lack nothing else."""
    named, is_whole = (
        record_of(table).named - {UNKNOWN},
        table.job.synchronous if table.job else ranks.size == 1,
    )
    heard = record_of(table).foreign_writes
    drained = {it for it in named if it in heard and heard[it] == table.stats().foreign_writes}
    return {it for it in named if not is_whole or it in drained or _fingerprints.is_old(it)}


def trained_here(banks: Sequence[Bank]) -> list[str]:
    """The tables that this program has trained, by an optimizer or by its own calls of ``update``."""
    return [
        table.name
        for bank in banks
        for table in bank.tables
        if record_of(table).is_own or (bank.weight().requires_grad and has_been_updated(table))
    ]


def steps_taken(banks: Sequence[Bank], ranks: Ranks) -> dict[str, int]:
    """How many steps each table's optimizers have taken.

    The table's own count leaves out the steps that had no gradient for it.
    """
    return dict(on_any_rank(((name, it.steps) for it in banks for name in it.names), ranks))  # The highest.


def trainable(banks: Sequence[Bank], ranks: Ranks) -> list[str]:
    """The tables that are neither frozen nor left out by the model's optimizers, if it has any yet."""
    optimized = [it for it in banks if it.trainer] or banks
    return on_any_rank((name for it in optimized if it.weight().requires_grad for name in it.names), ranks)


def on_any_rank(names: Iterable[Name], ranks: Ranks) -> list[Name]:
    """The union of all ranks' ``names``, sorted. Each rank sends only those that the first one lacks."""
    own = set(names)
    first = ranks.from_first(own)
    return sorted(first.union(*ranks.gather(own - first)))
