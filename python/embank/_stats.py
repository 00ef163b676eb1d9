"""What a worker's cache did, and why."""

import json
import math
from dataclasses import dataclass, field
from itertools import accumulate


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
class Stats:
    """One worker's counts for one table, since it was opened. `print` it for a summary."""

    lookups: int
    """Ids looked up, duplicates included."""
    distinct_rows: int
    """Rows looked up, each counted once for its batch."""
    hits: int
    """Of those, the ones for which not even the id was sent."""

    misses_absent: int
    """Rows asked for because no copy was held."""
    misses_announced: int
    """Rows asked for because their shard announced that they had moved on."""
    misses_unwatched: int
    """Rows asked for because they are too young to be left unchecked."""
    misses_late: int
    """Prefetched rows asked for again because they tolerate no delay."""
    misses_expired: int
    """Rows asked for again because the news about them was older than `max_read_delay`."""

    rows_pulled: int
    """Rows that came back new."""
    rows_unwritten: int
    """Of those, the ones that were never written, and so had no payload."""
    rows_checked: int
    """Rows whose copy the shard found still good."""
    ids_announced: int
    """Ids heard on the shards' feeds."""
    feed_lapses: int
    """How often a feed could not go on from where it had stopped."""

    updates_accepted: int
    """Updates that `update` took: one for each distinct row of a call."""
    updates_acknowledged: int
    """Of those, the ones that are saved."""
    updates_refused: int
    """Of those, the ones that will never be applied."""
    updates_unknown: int
    """Of those, the ones whose outcome will never be known."""

    rows_pushed: int
    """Gradients sent, each the sum of one or more updates. Retries do not count."""
    pushed_uncached: int
    """Of those, the ones sent at once because the row is not cached."""
    pushed_at_bound: int
    """Those sent because the row's budget or the write bound was reached."""
    pushed_aged: int
    """Those sent to keep `flush_interval`."""
    pushed_evicted: int
    """Those sent because the row was evicted."""
    pushed_flushed: int
    """Those sent by a flush, or before a large change of rate."""

    oscillation_steps: int
    """Steps after which `oscillation` was measured."""
    oscillation_hundredths: int
    """The sum of those measures, in hundredths."""
    oscillating_steps: int
    """Of those steps, the ones in which staleness had been shaking the hot rows for long enough to hurt."""

    requests: int
    """Requests sent, retries included."""
    retries: int
    """Requests sent again."""
    rows_moved: list[int] = field(repr=False)
    """Rows pulled and pushed, for each shard."""

    cached_rows: int
    """Rows in the cache now."""
    dirty_rows: int
    """Rows that have a buffered gradient now."""
    bytes: int
    """Memory in use now."""
    evictions: int
    """Rows dropped to make room for others."""

    staleness: Histogram
    """How many of other workers' updates a copy lacked by the time it was replaced or checked."""
    lookup_wait_us: Histogram
    """Microseconds from the start of each lookup to its rows."""

    frames_sent: int
    """Frames to servers. This and the next three are the client's, for all its tables together."""
    frames_received: int
    """Frames from servers."""
    bytes_sent: int
    """Bytes to servers, without TCP's and TLS's own."""
    bytes_received: int
    """Bytes from servers."""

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
            f"oscillation {self.oscillation:.1f}, harmful in {self.oscillating_steps:,} steps\n"
            f"cache    {self.cached_rows:,} rows, {self.dirty_rows:,} dirty, {self.bytes / 2**20:,.1f} MiB"
        )


def parse_stats(text: str) -> Stats:
    """Read what the native module reports."""
    counts, traffic = json.loads(text)
    histograms = {name: Histogram(**value) for name, value in counts.items() if isinstance(value, dict)}
    return Stats(**(counts | histograms | traffic))
