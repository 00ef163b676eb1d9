"""A job may destroy only what it trains. This says which of a model's tables a roll-back may touch."""

from __future__ import annotations

import json
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import asdict, dataclass, replace
from typing import Any, TypeVar

from embank import Client, Moment
from embank.torch import _migration
from embank.torch._bank import Bank
from embank.torch._errors import RowsMismatch, is_accepting
from embank.torch._moments import UNKNOWN, is_untrained, record_of
from embank.torch._ranks import Ranks

_NOTES = "; notes "

Name = TypeVar("Name", bound=str | tuple[Any, ...])


@dataclass(frozen=True)
class Notes:
    """What a save says about its job's tables, beyond what their checkpoint does."""

    moments: dict[str, str]
    aliases: list[str]
    """The moments that state dicts had named since the last step, as Lightning's do before the drain."""
    trained: list[str]
    to_be_trained: list[str]
    """Those that nobody had trained, and whose optimizer had yet to take a step."""
    cluster: int | None

    @staticmethod
    def take(
        banks: Sequence[Bank], moments: Mapping[str, Moment], cluster: int | None, ranks: Ranks
    ) -> Notes:
        tables = [table for it in banks for table in it.tables]
        to_be_trained = (
            table.name
            for bank in banks
            if bank.weight().requires_grad and not bank.saved.state
            for table in bank.tables
            if record_of(table).is_own is None and (bank.trainer or not moments[table.name].updates)
        )
        aliases = (it for table in tables for it in record_of(table).named - {UNKNOWN})
        own = (it.name for it in tables), aliases, trained_here(banks), to_be_trained
        found = on_any_rank(((kind, it) for kind, its in enumerate(own) for it in its), ranks)
        names, named, trained, untrained = (
            [it for at, it in found if at == kind] for kind in range(len(own))
        )

        def ask_shards() -> list[str]:
            return [it for it in untrained if is_untrained(tables[0].client, it, str(moments[it]))]

        untrained = (untrained and ranks.on_first(ask_shards)) or []
        return Notes({name: str(moments[name]) for name in names}, named, trained, untrained, cluster)

    @staticmethod
    def read(saved: Mapping[str, Any], banks: Sequence[Bank], ranks: Ranks) -> Notes:
        """An earlier release's save has none. It is taken to have trained the tables that are not frozen."""
        if text := saved["details"].partition(_NOTES)[2]:
            return Notes(**json.loads(text))
        optimized = [it for it in banks if it.trainer] or banks
        names = on_any_rank(
            (name for it in optimized if it.weight().requires_grad for name in it.names), ranks
        )
        return Notes({}, _migration.aliases_in(saved["details"]), [], names, None)

    def __str__(self) -> str:
        return _NOTES + json.dumps(asdict(self), separators=(",", ":"))

    def after_training(self, names: set[str]) -> Notes:
        """These tables have moved on since the save. If the job was to train one, it is taken to have."""
        begun = names.intersection(self.to_be_trained)
        waiting = [it for it in self.to_be_trained if it not in begun]
        return replace(self, trained=sorted(begun.union(self.trained)), to_be_trained=waiting)

    def own(self, banks: Sequence[Bank], trains: Collection[str] | None, ranks: Ranks) -> set[str]:
        """The tables that the job is known to train, unless the caller has said which it ``trains``."""
        if trains is None:
            return {*self.trained, *self.to_be_trained, *on_any_rank(trained_here(banks), ranks)}
        own = set(on_any_rank([trains] if isinstance(trains, str) else trains, ranks))
        if unknown := own.difference(on_any_rank((name for it in banks for name in it.names), ranks)):
            raise ValueError(f"`trains` has {sorted(unknown)}, which are not among the model's tables")
        return own


def to_roll_back(
    client: Client, saved: Mapping[str, Moment], own: set[str], cluster: int | None, is_told: bool
) -> list[str]:
    """The job's ``own`` tables, and any other whose ``saved`` rows would take the place of nobody's work."""
    status = client.status()
    others = sorted({it["name"] for it in status["tables"] if not it["loading"]} & saved.keys() - own)
    is_elsewhere, spared = cluster not in (None, status["cluster"]), set()
    for name, now in zip(others, client.moments(others) if others else (), strict=True):
        if now != saved[name] and not now.updates and (is_elsewhere or not client.table_stats(name)[0]):
            continue
        # An old checkpoint cannot name an imported table's moment. The model's fingerprint is checked later.
        is_same = now == saved[name] or (cluster is None and now.updates == saved[name].updates)
        if not (is_same or is_told or is_accepting()):
            raise RowsMismatch(
                f"the table {name!r} has changed since the save, and this job is not known to train it, so "
                "rolling it back could destroy another job's work. Name the tables that this job trains, as "
                f"in trains={sorted(own & saved.keys())}. The others stay as they are."
            )
        spared.add(name)
    return sorted(saved.keys() - spared)


def trained_here(banks: Sequence[Bank]) -> list[str]:
    """By an optimizer or a load, or by the script's own calls of ``update``."""
    return [
        table.name
        for bank in banks
        for table in bank.tables
        if record_of(table).is_own
        or (bank.weight().requires_grad and table._opened and table._opened.generation() is not None)
    ]


def on_any_rank(names: Iterable[Name], ranks: Ranks) -> list[Name]:
    """Ranks mostly have the same, so each sends only what the first one lacks."""
    own = set(names)
    first = ranks.from_first(own)
    return sorted(first.union(*ranks.gather(own - first)))
