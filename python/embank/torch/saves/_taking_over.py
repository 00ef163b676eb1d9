"""What a save records of its run's position, and how a restart goes on from the tables' own.

With ``"skip ahead"`` it first shuts out the run's earlier attempts, so that the position is final. Where
pushes tell none, or cannot be shut out, the tables' counts of steps and one fixed margin have to do.
"""

from __future__ import annotations

import math
import time
import uuid
from collections.abc import Collection, Mapping, Sequence
from dataclasses import asdict, replace
from typing import Any, NamedTuple
from weakref import ref

from embank import Client, Conflict
from embank.torch.modules._table_module import live_modules
from embank.torch.prefetching._prefetch import loaders_in
from embank.torch.prefetching._tally import Claim, Counts, Program, Skip, Tally, highest
from embank.torch.ranks._ranks import Ranks
from embank.torch.saves._saver import place_of
from embank.torch.state._ownership import on_any_rank
from embank.torch.tensors._bank import Bank

MARGIN = 2
"""A host that leaves its rounds may flush a step whose round is open, and one that was queued behind it.

In windows it is as many windows.
"""
# The survivors of a crashed job deliver what they hold in much less, unless the cluster is in trouble.
_PATIENCE_S = 3.0
_LONGEST_STRIDE = 16
_SLOTS = 255
# An attempt's lowest bits are random, so that of two restarts at once only one goes on.
_RANDOM_BITS = 16


class Found(NamedTuple):
    """What some tables know of a run."""

    attempt: int = 0
    is_unfenced: bool = False
    may_be_forgotten: bool = False
    slots: Sequence[Sequence[int]] = ()


def slot_of(ranks: Ranks, are_batches_equal: bool) -> int:
    return 0 if are_batches_equal else 1 + ranks.rank % _SLOTS


def record_position(
    banks: Sequence[Bank], state: Mapping[str, Any], url: str, ranks: Ranks
) -> dict[str, Any]:
    """For a save. Every rank calls it.

    A program's first save begins a run, unless it has resumed from this folder.
    """
    client, names = banks[0].client, on_any_rank((name for it in banks for name in it.names), ranks)
    program, loaders = Program.of(client), loaders_in(state)
    for source in loaders.values():
        source.is_saved = True
    program.count_batches(is_step=False)
    declared = [job for it in banks if not it.membership and (job := it.tables[0].job)]
    if is_unfenced := bool(declared):
        program.join(declared[0], names)
    known, new = program.over(names), uuid.uuid4().int >> 64
    if known and not is_unfenced and (last := known[-1]).resumed_at not in (None, place_of(url)):
        if not last.is_guest:
            former = replace(last, names={*last.names}, skip=Skip(), claim=None, in_step=None, is_former=True)
            program.tallies.insert(0, former)
        last.run, last.attempt, last.claim = ranks.from_first(new), 1, None
    run = ranks.from_first(known[-1].run if known else new)
    tally = known[-1] if known and known[-1].run == run else Tally(run, set())
    program.tallies = [it for it in program.tallies if it is not tally] + [tally]
    tally.names, tally.in_step, tally.resumed_at = tally.names.union(names), None, None
    program.tell(client)
    sources = [it.source for it in program.loops if it.is_counted or it.source.is_saved]
    tally.source = tally.source or next(map(ref, sources or loaders.values()), None)
    trainers = [it.trainer for it in banks if it.trainer]
    is_free = any(not it.is_synchronous for it in trainers)
    # A host that has joined late has not counted the steps since its resume.
    joined = ranks.on_first(lambda: _find(client, run, names).slots if is_unfenced else ())
    skips = {key: it.skip for key, it in loaders.items() if it.skip}
    skips |= {tally.skip_key: tally.skip} if tally.skip and tally.skip_key else {}
    is_in_loop = any(it.source.is_saved or it.is_counted for it in program.loops)
    own: dict[str, Any] = {"skips": {key: asdict(it) for key, it in skips.items()}, "is_in_loop": is_in_loop}
    everyone: list[dict[str, Any]] = ranks.gather(own | {"counts": tuple(tally.counts), "loops": tally.loops})
    if not is_free:  # They share a slot, and may have had different numbers of batches.
        tally.counts = highest([*joined, *(it["counts"] for it in everyone)])
        tally.loops = max(it["loops"] for it in everyone)
        everyone = [it | {"counts": tuple(tally.counts), "loops": tally.loops} for it in everyone]
    return {"run": run, "is_told": bool(trainers) and not is_unfenced, "is_free": is_free, "ranks": everyone}


class Restart:
    """One rank's way from a save to where its tables are."""

    def __init__(self, saved: Mapping[str, Any], url: str, ranks: Ranks) -> None:
        """A save of 0.5 or earlier begins a run that all of its restarts agree on."""
        skips = {key: {"batches": it} for key, it in saved.get("unskipped", {}).items()}
        start = {"counts": (), "loops": 0, "is_in_loop": False, "skips": skips}
        run = int(saved["token"][:16], 16) if "token" in saved else uuid.uuid4().int >> 64
        position = saved.get("position") or {"run": ranks.from_first(run), "is_told": False, "ranks": [start]}
        self.run, self.is_told, self._ranks = position["run"], position["is_told"], ranks
        self._is_free = position.get("is_free", False)
        self._is_same_size = len(position["ranks"]) == ranks.size
        slowest = min(position["ranks"], key=lambda it: it["counts"])
        self._own = position["ranks"][ranks.rank] if self._is_same_size else slowest
        self._saved_ranks: int = saved.get("ranks", ranks.size)
        self._then = self._now = Counts(*self._own["counts"])
        self._attempt: int = 1
        self._url, self._is_guest = url, False
        self._claim: Claim | None = None
        self.steps_taken = 0
        """Those of ``steps_ahead`` that are known to have been taken."""

    @property
    def steps_ahead(self) -> int:
        return self._now.steps - self._then.steps

    def deliver(self, banks: Sequence[Bank]) -> None:
        """If this very process has trained since the save, its steps reach the rows too, and must count."""
        own, client = [table for it in banks for table in it.tables], banks[0].client
        if held := [it for it in dict.fromkeys(own) if it.stats().updates_pending]:
            client.flush(held)
        for table in (table for module in live_modules() for it in module._banks for table in it.tables):
            if (
                table.client is not client
                and table.client._place == client._place
                and not table.client.closed
            ):
                runs = [it.run for it in Program.of(table.client).over([table.name])]
                if self.run in runs and table.stats().updates_pending:
                    table._open().deliver()

    def roll_back(self, banks: Sequence[Bank], gained: Collection[str]) -> None:
        """The tables that the job has ``gained`` since the save stay, but forget its later steps."""
        native, attempt = banks[0].client._connect, self._next_attempt(banks)
        if gained:
            ids = self._ranks.on_first(lambda: native().table_ids([*gained]))
            self._ranks.on_first(lambda: native().supersede(ids, self.run, attempt, True))
            self._attempt = attempt

    def _next_attempt(self, banks: Sequence[Bank]) -> int:
        """Joins the latest in any table, since a frozen one may be trained later, and returns the next."""
        names, ranks = on_any_rank((name for it in banks for name in it.names), self._ranks), self._ranks
        self._attempt = ranks.on_first(lambda: _find(banks[0].client, self.run, names).attempt) or 1
        low: int = ranks.from_first(uuid.uuid4().int % 2**_RANDOM_BITS)
        return (self._attempt >> _RANDOM_BITS) + 1 << _RANDOM_BITS | low

    def go_on(
        self, banks: Sequence[Bank], own: Collection[str], takes: Collection[str], counted: int, margin: int
    ) -> None:
        """The ``own`` tables have ``counted`` so many steps since the save, and may lack a ``margin``.

        The restart ``takes`` some from the old job, each as soon as an optimizer may train it.
        """
        client, ranks, attempt = banks[0].client, self._ranks, self._next_attempt(banks)
        ready = (name for it in banks if it.trainer and it.weight().requires_grad for name in it.names)
        if trained := [it for it in on_any_rank(ready, ranks) if it in takes]:
            ranks.on_first(lambda: _shut_out(client, self.run, attempt, trained))
        later = sorted(set(takes).difference(trained))
        slots, found = ranks.on_first(
            lambda: (_find(client, self.run, later).slots, _find(client, self.run, own))
        )
        self._attempt, self._is_guest = attempt if takes else self._attempt, not trained
        self._claim = Claim(later, slots) if later else None
        mine = (0, slot_of(ranks, False)) if self._is_same_size else range(len(found.slots))
        now = highest([self._then, *(it for slot, it in enumerate(found.slots) if slot in mine)])
        if not self._is_free:  # Under `Join` its ranks have had different batches, but in the same steps.
            now = Counts(*highest([now, *found.slots])[:2], *now[2:])
        self.steps_taken = ahead = now.steps - self._then.steps
        if is_unknown := self.is_told and not found.slots:  # Whoever has trained since had not resumed.
            margin = margin and MARGIN * _LONGEST_STRIDE
        if found.is_unfenced or found.may_be_forgotten or is_unknown or not (ahead or self.is_told):
            self.steps_taken = max(ahead, counted)
            more = self.steps_taken + margin - ahead
            per_step = math.ceil((now.batches - self._then.batches) / ahead) if ahead else 0
            now = now._replace(
                steps=now.steps + more,
                rank_steps=now.rank_steps + more * self._saved_ranks,
                batches=now.batches + more * per_step,
            )
        self._now = now

    def finish(self, banks: Sequence[Bank], state: Mapping[str, Any], per_step: Mapping[str, int]) -> None:
        """Has the loaders skip. ``per_step`` has the keys of those that pass over the steps ahead."""
        client, then, now, size = banks[0].client, self._then, self._now, self._ranks.size
        names = set(on_any_rank((name for it in banks for name in it.names), self._ranks))
        (program := Program.of(client)).count_batches(is_step=False)
        tally = Tally(self.run, names, self._attempt, loops=self._own["loops"], claim=self._claim)
        tally.resumed_at, tally.is_guest = place_of(self._url), self._is_guest
        steps, batches = self.steps_ahead, now.batches - then.batches
        if len(per_step) > 1 and batches > steps * max(per_step.values()):
            raise ValueError(
                f"the {steps} steps since the save have had {batches} batches. For several results of "
                "prefetch to skip, give each its batches_per_step."
            )
        # Fewer ranks take more steps over the same data. More ranks may have smaller batches.
        scale = max(1, (now.rank_steps - then.rank_steps) / (steps * size)) if steps else 1
        for loop in (it for it in program.loops if not it.names.isdisjoint(names)):
            loop.uncounted, loop.is_counted = 0, False  # To leave it now is no break.
            loop.is_trained_on = False
        loaders = loaders_in(state, self._own["skips"]).items()
        for key, source in sorted(loaders, key=lambda it: it[0] in per_step):  # Two keys may have one loader.
            skip = source.skip = _scaled(Skip(**self._own["skips"].get(key, {})), self._saved_ranks / size)
            source.is_saved, skip.is_in_loop = True, self._own["is_in_loop"]
            if key in per_step and not (batches and len(per_step) == 1):
                skip.batches += math.ceil(steps * scale) * per_step[key]
                now = now._replace(batches=max(now.batches, then.batches + steps * per_step[key]))
            elif key in per_step:
                self._add_batches(skip, scale)
            if key in per_step or skip:
                tally.source = ref(source)
            if skip.may_move:
                tally.skip, tally.skip_key = skip, key
        tally.counts = now._replace(rank_steps=max(now.rank_steps, then.rank_steps + steps * size))
        for earlier in program.over(names):
            tally.seat, earlier.seat = tally.seat or earlier.seat, None
            earlier.names -= names
        program.tallies = [it for it in program.tallies if it.names] + [tally]
        program.tell(client)

    def _add_batches(self, skip: Skip, scale: float) -> None:
        then, now, since = self._then, self._now, self._then.batches
        if now.loops_at_break > max(then.loops_at_break, self._own["loops"]):
            skip.loops, since = now.loops_at_break - self._own["loops"], max(now.batches_at_break, since)
            skip.in_loops += skip.batches + math.ceil((since - then.batches) * scale)
            skip.batches, skip.mark = 0, now.mark
        skip.batches += math.ceil((now.batches - since) * scale)
        skip.may_move |= now.loaders > then.loaders


def take_over(client: Client, names: Collection[str], *, may_raise: bool = True) -> None:
    """Shuts the old job out of these tables, if the resume could not know yet that they would be trained."""
    for tally in Program.of(client).over(names):
        if tally.claim and (trained := [it for it in tally.claim.names if it in names]):
            (pending, slots), rest = tally.claim, [it for it in tally.claim.names if it not in names]
            for is_fenced in False, True:
                found = _find(client, tally.run, pending)
                if may_raise and found.slots != slots and not found.is_unfenced:
                    raise Conflict(
                        "the job that saved has trained on since this program resumed, so steps_ahead is too "
                        "low. Resume again, after making the optimizer and unfreezing its tables."
                    )
                if not is_fenced:
                    _shut_out(client, tally.run, tally.attempt, trained)
            tally.claim = Claim(rest, _find(client, tally.run, rest).slots) if rest else None
            tally.is_guest = False


def _find(client: Client, run: int, names: Collection[str]) -> Found:
    native = client._connect()
    return Found(*native.run(native.table_ids([*names]), run)) if names else Found()


def _shut_out(client: Client, run: int, attempt: int, names: Collection[str]) -> None:
    """The old job's survivors first get a moment to deliver the gradients that they hold."""
    ids, deadline = (native := client._connect()).table_ids([*names]), time.monotonic() + _PATIENCE_S
    while any(not is_dead for *_, is_dead in native.gradient_holders(ids)) and time.monotonic() < deadline:
        time.sleep(0.05)
    native.supersede(ids, run, attempt, False)


def _scaled(skip: Skip, scale: float) -> Skip:
    batches, in_loops = (math.ceil(it * max(scale, 1)) for it in (skip.batches, skip.in_loops))
    return replace(skip, batches=batches, in_loops=in_loops)
