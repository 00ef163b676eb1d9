"""What a worker's cache did, and why."""

import json
import math
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Any

from embank._config import Staleness
from embank._counters import Counters


@dataclass(frozen=True)
class Histogram:
    """Counts of values by their power of two.

    Attributes:
        buckets: Bucket 0 counts zeroes, and bucket `n` the values from `2**(n-1)` to `2**n - 1`.
            The last takes all the rest.
    """

    buckets: list[int] = field(repr=False)
    sum: int
    max: int

    @property
    def count(self) -> int:
        """How many values there were."""
        return sum(self.buckets)

    @property
    def mean(self) -> float:
        """Their mean, or 0 if there were none."""
        return self.sum / max(self.count, 1)

    def quantile(self, share: float) -> int:
        """Return a value that `share` of them do not exceed, at most twice the least such value."""
        wanted = math.ceil(share * self.count)
        bounded = enumerate(accumulate(self.buckets[:-1]))
        return next(
            (min((1 << bits) - 1, self.max) for bits, counted in bounded if counted >= wanted), self.max
        )


@dataclass(frozen=True)
class Stats(Counters):
    """One worker's counts for one table, since it was opened. `print` it for a summary.

    With a shared cache, `lookups`, `distinct_rows`, `lookup_wait_us` and the `updates_` counts are this
    worker's own. What the cache holds now is the whole host's. The other counts are this worker's share of
    the host's, so that they add up over a job.

    Attributes:
        host: The counts of the whole cache, if it is shared.
    """

    host: "HostStats | None" = field(default=None, kw_only=True)

    @property
    def updates_pending(self) -> int:
        """Updates that are buffered or in flight now."""
        return self.updates_accepted - self.updates_acknowledged - self.updates_refused - self.updates_unknown

    @property
    def local_share(self) -> float:
        """The share of ids looked up for which no row had to be pulled."""
        return max(1 - self.rows_pulled / self.lookups, 0.0) if self.lookups else 0.0

    @property
    def oscillation(self) -> float:
        """How far the hottest rows have moved, against how far noise alone would take them, on average.

        About 1 or 2 in healthy training, and 0 if no row is hot. See `docs/tuning.md`.
        """
        return self.oscillation_hundredths / 100 / max(self.oscillation_steps, 1)

    @property
    def wait_seconds(self) -> float:
        """The time that lookups have waited for rows, in all."""
        return self.lookup_wait_us.sum / 1e6

    @property
    def longest_wait_seconds(self) -> float:
        """The longest that one lookup has waited."""
        return self.lookup_wait_us.max / 1e6

    def __str__(self) -> str:
        wait = self.lookup_wait_us
        return (
            f"lookups  {self.lookups:,} ids, {self.distinct_rows:,} distinct rows, {self.hits:,} hits, "
            f"{self.rows_checked:,} checked, {self.rows_pulled:,} pulled ({self.local_share:.1%} local)\n"
            f"updates  {self.updates_accepted:,} accepted, {self.updates_pending:,} pending, "
            f"{self.updates_refused + self.updates_unknown:,} lost, {self.rows_pushed:,} rows pushed\n"
            f"wait     mean {wait.mean / 1e3:.2f} ms, p99 at most {wait.quantile(0.99) / 1e3:.2f} ms, "
            f"longest {wait.max / 1e3:.2f} ms\n"
            f"stale    mean {self.staleness.mean:.1f} updates, most {self.staleness.max:,}; "
            f"oscillation {self.oscillation:.1f}\n"
            f"cost     {self._describe_cost()}\n"
            f"cache    {self.cached_rows:,} rows, {self.dirty_rows:,} dirty, {self.bytes / 2**20:,.1f} MiB"
        ) + (f", shared by {self.host.trainers} workers" if self.host else "")

    def _describe_cost(self) -> str:
        if self.staleness_cost is None:
            cost = "unknown, so budgets stay tight: pass loss= with each step"
        else:
            cost = f"{self.staleness_cost:.3%} of the loss"
        scale = "" if self.staleness_scale is None else f"; scale {self.staleness_scale:.2f}"
        harmed = max(self.costly_steps, self.oscillating_steps, self.rough_starts)
        return cost + scale + (f"; staleness hurt {harmed:,} steps" if harmed else "")


@dataclass(frozen=True)
class HostStats(Stats):
    """The counts of all the workers that share a cache, for one table.

    Attributes:
        pid: The process that holds the cache.
        trainers: How many workers use it now.
        overdue_steps: Joint steps that were taken without a worker, which took over half the timeout to
            hand over its gradients.
        inexact_steps: Joint steps that differed from one step on the workers' joint batch, because a worker
            handed over its gradients after the others had gone on, or with another learning rate.
    """

    pid: int
    trainers: int
    overdue_steps: int
    inexact_steps: int


def describe_harm(stats: Stats, staleness: Staleness) -> str | None:
    """Say how staleness has hurt training and which setting to change, or return `None` if it has not."""
    if stats.costly_steps:
        cost = stats.staleness_cost or 0
        harm = f"stale rows add {cost:.2%} to the loss, where `max_cost` is {staleness.max_cost:.2%}"
    elif stats.oscillating_steps:
        harm = "its hottest rows keep overshooting"
    elif stats.rough_starts:
        harm = "its hottest rows overshot while it was new, and will learn slowly"
    else:
        return None
    if not staleness.adaptive:
        return f"{harm}. Set `adaptive=True`."
    if staleness.window_rows == 0:
        return f"{harm}. Leave `window_rows` at its default."
    if stats.rough_starts:
        return f"{harm}. Start again with `warmup_rounds=60`, or with a barrier in each step."
    if staleness.staleness_scale is not None:
        return f"{harm}. Leave `staleness_scale` unset, so that it is steered, or lower it."
    if staleness.max_cost > Staleness.max_cost and not stats.costly_steps:
        return f"{harm}. Lower `max_cost`."
    return f"{harm}. Lower `lr`, set `warmup_rounds`, or prefetch fewer batches."


def parse_stats(text: str) -> Stats:
    """Read what the native module reports."""
    told = json.loads(text)
    if host := told["host"]:
        host = HostStats(
            **_fields(host),
            **{name: host[name] for name in ("pid", "trainers", "overdue_steps", "inexact_steps")},
        )
    return Stats(**_fields(told), host=host)


def _fields(told: dict[str, Any]) -> dict[str, Any]:
    counts: dict[str, Any] = told["table"] | told["traffic"]
    return {name: Histogram(**value) if isinstance(value, dict) else value for name, value in counts.items()}
