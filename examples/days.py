"""A loader of daily files, with which any number of ranks train on every sample once, through any restarts.

A day is a file, or a folder of files. Its samples are counted first, by all ranks side by side, and then
dealt in equal stretches. So a rank reads only its own, and all take the same number of steps. The place in a
day is how many samples each rank has had. Another number of ranks deals the rest anew.

A day must appear whole. Write it under a name that begins with a dot or an underscore, and then rename it.
Days go by their names. One that changes later is refused, since its new samples cannot be told apart.
A day is read for its checksum when it is opened, and again only if its files' times change, as in a copy.

Before its first step, all of a day's samples are decoded. So a bad line can be mended while nothing is
trained, and a finished day that has been renamed or packed anew is recognised and passed over.
"""

import json
import os
import re
import sys
import time
import zlib
from bisect import bisect
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from itertools import accumulate, chain, islice, pairwise, repeat
from pathlib import Path
from typing import Any, NamedTuple

import clicks
import criteo
import numpy as np
from criteo import BadData

POLL_SECONDS = 1
END_BYTES = 16384
BLOCK_BYTES = 16 << 20

Stamp = Sequence[int]
"""A day's size and checksums of its files' ends, of their times and of all their bytes.

Any copy of the day differs only in the times. Earlier saves have just the first two.
"""


class Day(NamedTuple):
    """As a look at its folder finds it."""

    name: str
    path: Path
    files: list[tuple[Path, int]]  # With their sizes.
    stamp: Stamp  # Without its last number.
    settled: float  # From this time on, any write changes its files' times.
    changed: int  # The last time at which one of its files changed, in nanoseconds.


class Finished(NamedTuple):
    """What is kept of a day. Earlier saves have only the first two."""

    stamp: Stamp
    path: str
    changed: int = 0
    samples: int | None = None  # Their checksum, however they are stored.


class Days:
    """Each pass yields the rest of the day that `open_next` has opened. Every rank must make the same calls.

    Args:
        paths: Files, each of which is a day, and folders, in which each entry is one. Those go by name.
        size: The samples in a batch. A day's last batches may be short, or empty.
        gather: Returns the values that all ranks have given it.
        accepts_new_ids: Whether a job that release 0.5 began may go on with ids whose rows have moved.
    """

    def __init__(
        self,
        paths: Sequence[Path],
        size: int,
        rank: int = 0,
        gather: Callable[[Any], list[Any]] = lambda it: [it],
        accepts_new_ids: bool = False,
    ) -> None:
        self.paths, self.size, self.rank, self.gather = paths, size, rank, gather
        self.accepts_new_ids = accepts_new_ids
        # `done` has each `Finished` day by its name, as JSON, which `prefetch` copies quickly.
        # `deals` has, for each number of ranks that the day has had, that and the samples that each took.
        self.place: dict[str, Any] = {"done": "{}", "day": None, "stamp": [], "batch": 0, "deals": []}
        # `lost` has the steps that are yet to be passed over, each time with their ranks and batch.
        self.place |= {"samples": None, "has_new_ids": True, "lost": []}
        self._batches: Iterator[clicks.Clicks] = iter(())

    def state_dict(self) -> dict[str, Any]:
        """It is the same on all ranks."""
        return self.place

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.place, self._batches = {"samples": None, "has_new_ids": False, "lost": []} | state, iter(())

    def __iter__(self) -> Iterator[clicks.Clicks]:
        return self._batches

    def pass_over(self, steps: int, ranks: int) -> None:
        """Leaves out the steps that a crashed job of so many ranks has taken since it saved this place.

        Such a job saves after each `open_next`, so they go beyond the open day only if later saves were lost.
        """
        if steps:
            self.place["lost"] = [*self.place["lost"], (steps, ranks, self.place["batch"] or self.size)]

    def open_next(self, may_wait: Callable[[], bool] | None = None) -> bool:
        """Opens the unfinished day, or else the first that is new. Returns whether there was one."""
        while True:
            if found := self._look():
                if self._open(*found):
                    return True
            elif may_wait is None and self.place["done"] == "{}":
                raise BadData(f"{self.paths[0]} is empty: it has no days")
            elif may_wait is None or not may_wait():
                return False
            else:
                time.sleep(POLL_SECONDS)

    def _open(self, day: Day, pieces: Sequence[criteo.Piece]) -> bool:
        """Returns False for a day that was trained on under another name."""
        ranks = len(self.gather(None))
        name, path, known = day.name, day.path, self.place["stamp"] if day.name == self.place["day"] else []
        stamp = known if known[:3] == day.stamp else self._read_stamp(day)
        if known and not _is_same(stamp, known):
            raise _has_changed(path)
        if not sum(counts := self._count(pieces)):
            raise BadData(f"{path} is empty: it has no samples")
        if not known or self.place["samples"] is None:
            self.place["samples"] = self._check(pieces, counts)
        finished = Finished(stamp, str(path), day.changed, self.place["samples"])
        # To name a file twice is to ask for it twice.
        if not known and sum(it.absolute() == path for it in self.paths) < 2:
            twins = (other for other, it in self._done().items() if it.samples == finished.samples)
            if twin := next(twins, None):
                if not self.rank:
                    print(
                        f"warning: {path} is passed over, since it has the samples of {twin}", file=sys.stderr
                    )
                self._finish(name, finished)
                return False

        deals, lost = self.place["deals"] if name == self.place["day"] else [], []
        for steps, their_ranks, size in self.place["lost"]:
            earlier, taken, shares = _deal_anew(deals, their_ranks, sum(counts))
            here = min(steps, len(range(taken, max(sum(map(len, it)) for it in shares), size)))
            deals = [*earlier, (their_ranks, taken + here * size)]
            lost += [(steps - here, their_ranks, size)] if steps > here else []
        earlier, taken, shares = _deal_anew(deals, ranks, sum(counts))
        self.place |= {"day": name, "stamp": stamp, "batch": self.size, "lost": lost}
        self.place["deals"] = [*earlier, (ranks, taken)]
        own = _chunks(pieces, counts, _part(shares[self.rank], taken, sys.maxsize))
        batches, first = chain(clicks.batches(own, self.size), repeat(clicks.NO_CLICKS)), []
        # Reaching its place in a gzipped file takes one rank longer than another, and the job must not wait.
        self._on_all(lambda: first.append(next(batches)))
        longest = max(sum(map(len, it)) for it in shares)

        def rest() -> Iterator[clicks.Clicks]:
            for at, batch in zip(range(taken, longest, self.size), chain(first, batches), strict=False):
                self.place["deals"] = [*earlier, (ranks, at + self.size)]
                yield batch
            now = day if self.rank else _day(name, path)
            if now.stamp != day.stamp and not _is_same([*now.stamp, _checksum(now)], stamp):
                raise _has_changed(path)
            self._finish(name, finished)

        self._batches = rest()
        return True

    def _count(self, pieces: Sequence[criteo.Piece]) -> list[int]:
        ranks = len(self.gather(None))
        counted = self._on_all(lambda: [criteo.count(it) for it in pieces[self.rank :: ranks]])
        return [counted[at % ranks][at // ranks] for at in range(len(pieces))]

    def _check(self, pieces: Sequence[criteo.Piece], counts: Sequence[int]) -> int:
        """Decodes all samples, and returns their checksum."""
        self.place["has_new_ids"] |= self.accepts_new_ids

        def check(chunk: criteo.Chunk) -> int:
            checksum = _checksum_of_samples(*criteo.decode(chunk))
            if not self.place["has_new_ids"] and (column := criteo.respelt_column(chunk)):
                raise _has_new_ids(chunk.piece.path, column)
            return checksum

        share = _deal([range(sum(counts))], len(self.gather(None)))[self.rank]
        return sum(self._on_all(lambda: sum(map(check, _chunks(pieces, counts, share))))) % 2**64

    def _done(self) -> dict[str, Finished]:
        return {name: Finished(*it) for name, it in json.loads(self.place["done"]).items()}

    def _finish(self, name: str, day: Finished) -> None:
        self.place |= {"done": json.dumps(self._done() | {name: day}), "day": None, "deals": []}

    def _look(self) -> tuple[Day, list[criteo.Piece]] | None:
        """Checks the finished days, and finds the next."""
        touched, found = self._on_all(lambda: None if self.rank else self._find_next())[0]
        done = self._done() if touched else {}
        for day in touched:
            stamp, then = self._read_stamp(day), done[day.name]
            if not (_is_same(stamp, then.stamp) or self._has_samples(day, then.samples)):
                raise _is_another(day.path)
            done[day.name] = then._replace(stamp=stamp, path=str(day.path), changed=day.changed)
            self.place["done"] = json.dumps(done)
        if self.place["day"] and not (found and found[0].name == self.place["day"]):
            # It may come back under another name.
            gone = Finished(self.place["stamp"], "", 0, self.place["samples"])
            self._finish(f"the unfinished {self.place['day']}", gone)
            self.place["lost"] = []
        return found  # type: ignore[no-any-return]

    def _has_samples(self, day: Day, checksum: int | None) -> bool:
        with suppress(BadData):
            pieces = self._on_all(lambda: None if self.rank else _pieces(day))[0]
            return self._check(pieces, self._count(pieces)) == checksum
        return False

    def _find_next(self) -> tuple[list[Day], tuple[Day, list[criteo.Piece]] | None]:
        """First come the finished days that have to be read again."""
        days, seen, done = dict[str, Path](), Counter[str](), self._done()
        for path in (it for given in self.paths for it in (_entries(given) if given.is_dir() else [given])):
            days[f"{path.name}#{seen[path.name]}" if seen[path.name] else path.name] = path
            seen[path.name] += 1
        touched = [day for it in days if it in done and (day := _if_touched(it, days[it], done[it]))]
        if (name := self.place["day"]) not in days:
            if name:
                print(f"warning: the rest of {name} is not trained on, since it has gone", file=sys.stderr)
            if (name := next((it for it in days if it not in done), None)) is None:
                return touched, None
        if not (day := _day(name, days[name])).files:
            raise BadData(f"{day.path} is empty: it has no files")
        pieces = _pieces(day)
        if name == self.place["day"]:  # It can no longer be given a line break.
            pieces = [it._replace(needs_last_break=False) for it in pieces]
        return touched, (day, pieces)

    def _read_stamp(self, day: Day) -> Stamp:
        ranks = len(self.gather(None))
        return [*day.stamp, sum(self._on_all(lambda: _checksum(day, self.rank, ranks)))]

    def _on_all(self, work: Callable[[], Any]) -> list[Any]:
        """All ranks' results. If one finds bad data, all raise."""
        try:
            result = work()
        except (BadData, OSError) as error:
            result = BadData(str(error))
        for it in (results := self.gather(result)):
            if isinstance(it, BadData):
                raise it
        return results


def _if_touched(name: str, path: Path, then: Finished) -> Day | None:
    """A finished day may have been moved, or be a folder that is being deleted, and so has no newer file."""
    with suppress(FileNotFoundError):
        day = _day(name, path)
        has_shrunk = day.stamp[0] < then.stamp[0] and day.path == Path(then.path) and path.is_dir()
        if not ((has_shrunk and day.changed <= then.changed) or day.stamp == then.stamp[:3]):
            return day
    return None


def _pieces(day: Day) -> list[criteo.Piece]:
    return [it for file, _ in day.files for it in criteo.pieces(file)]


def _is_same(now: Stamp, then: Stamp) -> bool:
    return now[:2] == then[:2] and then[3:] in ([], now[3:])


def _has_changed(day: Path) -> BadData:
    return BadData(
        f"{day} has changed since training on it began. Put it back as it was, and give new samples a day "
        "of their own. Or take it away, to leave the rest of it out"
    )


def _has_new_ids(file: Path, column: int) -> BadData:
    return BadData(
        f"{file}: column {column} has numbers or gaps whose rows are not those that they had under release "
        "0.5, which began this job. Train anew with another --table and --checkpoints, or pass "
        "--accept-new-ids to go on without what those ids have learnt"
    )


def _is_another(day: Path) -> BadData:
    return BadData(
        f"{day} is not the day of that name that was trained on: its contents differ. "
        "Move what is new to a day with a new name, or take this one away"
    )


def _entries(folder: Path) -> list[Path]:
    """In the order of their names, with day_2 before day_10. A link to one of them is left out."""
    visible = [it for it in folder.iterdir() if not it.name.startswith((".", "_"))]
    names = {folder.resolve() / it.name for it in visible}
    visible = [it for it in visible if not (it.is_symlink() and _leads_into(it, names))]
    return sorted(visible, key=lambda it: (re.sub(r"\d+", lambda at: at[0].zfill(20), it.name), it.name))


def _leads_into(link: Path, entries: set[Path]) -> bool:
    target = Path(os.path.normpath(link.parent.resolve() / link.readlink()))
    return not entries.isdisjoint([target, *target.parents, link.resolve(), *link.resolve().parents])


def _files(day: Path) -> list[Path]:
    return [it for entry in _entries(day) for it in _files(entry)] if day.is_dir() else [day]


def _day(name: str, path: Path) -> Day:
    """A program can set the time of a file's last write back, but not that of its last change."""
    found = {it: it.stat() for it in _files(path)}
    ends = sum(_checksum_of_ends(file, it.st_size, it.st_ctime_ns) for file, it in found.items())
    times = zlib.crc32(repr([(it.st_mtime_ns, it.st_ctime_ns) for it in found.values()]).encode())
    # Some file systems count whole seconds, and the others the kernel's ticks.
    settled = max((it.st_ctime + (0.02 if it.st_ctime % 1 else 2) for it in found.values()), default=0)
    files = [(file, it.st_size) for file, it in found.items()]
    changed = max((it.st_ctime_ns for it in found.values()), default=0)
    return Day(name, path.absolute(), files, [sum(it for _, it in files), ends, times], settled, changed)


def _checksum_of_samples(labels: np.ndarray, counts: np.ndarray, ids: np.ndarray) -> int:
    """A sum, which is the same for any order of the samples and any number of ranks."""
    hashes = labels.astype(np.uint64)
    for column in *counts.view(np.uint64).T, *ids.view(np.uint64).T:
        hashes = (hashes + column + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
        hashes ^= hashes >> np.uint64(32)
    return int(hashes.sum())


def _checksum(day: Day, rank: int = 0, ranks: int = 1) -> int:
    """This rank's part of a sum that is the same for any number of ranks."""
    time.sleep(min(max(day.settled - time.time(), 0), 2))
    blocks, total = [(file, at) for file, size in day.files for at in range(0, size, BLOCK_BYTES)], 0
    for number, (file, at) in islice(enumerate(blocks), rank, None, ranks):
        with file.open("rb") as opened:
            opened.seek(at)
            total += zlib.crc32(opened.read(BLOCK_BYTES), number)
    return total


@cache
def _checksum_of_ends(file: Path, size: int, _changed: int) -> int:
    with file.open("rb") as opened:
        start = opened.read(END_BYTES)
        opened.seek(max(size - END_BYTES, 0))
        return zlib.crc32(start + opened.read(END_BYTES))


def _part(stretches: Sequence[range], first: int, end: int) -> list[range]:
    """Their samples from the `first` to the `end`, as if they lay in a row."""
    starts = accumulate(map(len, stretches), initial=0)
    parts = (it[max(0, first - at) : max(0, end - at)] for it, at in zip(stretches, starts, strict=False))
    return [it for it in parts if it]


def _deal(stretches: Sequence[range], ranks: int) -> list[list[range]]:
    """Into shares that differ by one sample at most."""
    starts, shares = [*accumulate(map(len, stretches), initial=0)], []
    for first, end in pairwise(starts[-1] * it // ranks for it in range(ranks + 1)):
        at = bisect(starts, first) - 1
        shares.append(_part(stretches[at : bisect(starts, end)], first - starts[at], end - starts[at]))
    return shares


def _deal_anew(deals: list[Any], ranks: int, samples: int) -> tuple[list[Any], int, list[list[range]]]:
    """The deals before that of so many `ranks`, what each of those has taken, and their shares."""
    *earlier, (_, taken) = deals if deals and deals[-1][0] == ranks else [*deals, (ranks, 0)]
    left = [range(samples)]
    for their_ranks, theirs in earlier:
        left = [it for share in _deal(left, their_ranks) for it in _part(share, theirs, sys.maxsize)]
    return earlier, taken, _deal(left, ranks)


def _chunks(
    pieces: Sequence[criteo.Piece], counts: Sequence[int], stretches: Sequence[range]
) -> Iterator[criteo.Chunk]:
    for wanted in stretches:
        for piece, at, count in zip(pieces, accumulate(counts, initial=0), counts, strict=False):
            if own := range(count)[max(0, wanted.start - at) : max(0, wanted.stop - at)]:
                yield from criteo.chunks(piece, own.start, own.stop)
