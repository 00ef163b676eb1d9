"""What a worker's cache did, and why."""

import json
import math
from dataclasses import dataclass, field
from itertools import accumulate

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
class AgentStats:
    """The process that holds the cache of a host with several trainers.

    Attributes:
        pid: Its process id.
        trainers: How many trainers its job has on this host.
        cpu_us: The processor time that it has used, in microseconds.
    """

    pid: int
    trainers: int
    cpu_us: int


@dataclass(frozen=True)
class JobStats:
    """What a job has done in windows, where a step waits for no server. See `docs/guide/jobs.md`.

    Attributes:
        stride: How many steps a window has now, or 0 if the job is not in windows.
        steps_in_windows: How many calls of `step` were in windows.
        hot_rows: How many rows the trainers step by themselves now.
        entries: How often the job has entered windows.
        floats_summed: The length of all arrays that `all_reduce` has summed.
        why_out: Why the job last left windows, or stayed out of them.
        lag_percent: How much the lookups of its latest stay in windows missed of short-lived rows, in
            percent of what is allowed. A job that stays above 100 leaves them.
    """

    stride: int
    steps_in_windows: int
    hot_rows: int
    entries: int
    floats_summed: int
    why_out: str | None
    lag_percent: int


@dataclass(frozen=True)
class ShardStats:
    """What a table's shards hold, and what all workers together have done to it. A restore keeps the counts.

    `embank tables describe` and `embank top` show these counts too. The servers' metrics are
    `embank_rows_admitted`, `embank_updates_not_admitted`, `embank_rows_expired`, `embank_rows_evicted` and
    `embank_rows_deleted`.

    Attributes:
        rows: The rows that are stored now.
        candidates: The ids that have been seen, but not yet `min_count` times.
        updates: The updates that the shards have acknowledged, each either applied or not admitted.
        updates_not_admitted: Those that made no row, because their id had not reached `min_count`.
        rows_admitted: The rows that were stored on reaching a `min_count` above 1.
        rows_expired: The rows that were removed after `ttl` without an update.
        rows_evicted: The rows that were removed to keep `max_rows`.
        rows_deleted: The rows that `Table.delete` has removed.
    """

    rows: int
    candidates: int
    updates: int
    updates_not_admitted: int
    rows_admitted: int
    rows_expired: int
    rows_evicted: int
    rows_deleted: int

    def __str__(self) -> str:
        return (
            f"shards   {self.rows:,} rows, {self.rows_admitted:,} admitted, "
            f"{self.updates_not_admitted:,} updates not admitted, {self.rows_expired:,} expired, "
            f"{self.rows_evicted:,} evicted, {self.rows_deleted:,} deleted"
        )


@dataclass(frozen=True)
class Stats(Counters):
    """What a client's caches have done with one table, since it was opened. `print` it for a summary.

    A job's counts are those of the whole host, so all of a host's trainers see the same numbers. To get
    a job's totals, add up one trainer of each host.

    Attributes:
        agent: The process that holds the cache, if several trainers share it.
        shards: The table as its shards see it, if `Table.stats` was asked for that.
    """

    agent: AgentStats | None = field(default=None, kw_only=True)
    shards: ShardStats | None = field(default=None, kw_only=True)

    @property
    def updates_pending(self) -> int:
        """Updates that are buffered or in flight now."""
        return self.updates_accepted - self.updates_acknowledged - self.updates_refused - self.updates_unknown

    @property
    def local_share(self) -> float:
        """The share of ids looked up for which no row had to be pulled."""
        return max(1 - self.rows_pulled / self.lookups, 0.0) if self.lookups else 0.0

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
        text = (
            f"lookups  {self.lookups:,} ids, {self.distinct_rows:,} distinct rows, "
            f"{self.rows_checked:,} checked, {self.rows_pulled:,} pulled ({self.local_share:.1%} local)\n"
            f"updates  {self.updates_accepted:,} accepted, {self.updates_pending:,} pending, "
            f"{self.updates_refused + self.updates_unknown:,} lost, {self.rows_pushed:,} rows pushed\n"
            f"wait     mean {wait.mean / 1e3:.2f} ms, p99 at most {wait.quantile(0.99) / 1e3:.2f} ms, "
            f"longest {wait.max / 1e3:.2f} ms\n"
            f"cache    {self.cached_rows:,} rows, {self.dirty_rows:,} dirty, {self.bytes / 2**20:,.1f} MiB"
        ) + (f", shared by {self.agent.trainers} trainers" if self.agent else "")
        return f"{text}\n{self.shards}" if self.shards else text


def parse_stats(text: str) -> Stats:
    """Read what the native module reports."""
    told = json.loads(text)
    counts = told["table"] | told["traffic"]
    counts |= {name: Histogram(**value) for name, value in counts.items() if isinstance(value, dict)}
    return Stats(**counts, agent=told["agent"] and AgentStats(**told["agent"]))


def parse_shard_stats(text: str) -> ShardStats:
    """Read what the shards report."""
    told = json.loads(text)
    return ShardStats(told["rows"], told["candidates"], told["updates"], **told["retention"])
