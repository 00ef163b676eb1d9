# Written by `make docs` from the declarations in crates/cache/src/stats.rs. Do not edit.

from dataclasses import dataclass

from embank._stats import Histogram

@dataclass(frozen=True)
class Counters:
    lookups: int
    """Ids looked up, duplicates included."""
    distinct_rows: int
    """Rows looked up, each counted once for its trainer's batch."""
    host_rows: int
    """Rows that got a gradient, each counted once for its step however many of the host's trainers had it.
    With no cache, so many rows would be pulled and so many pushed."""
    rows_requested: int
    """Ids sent in reads. A row that is peeked at counts twice."""
    rows_pulled: int
    """Rows that came back with new values."""
    rows_unwritten: int
    """Pulled rows that had never been updated, and so needed no payload."""
    rows_checked: int
    """Requested rows whose cached copy the shard found unchanged."""
    rows_peeked: int
    """Urgent rows that were requested between two steps, while the trainers waited."""
    rows_without_slack: int
    """Requested rows whose shard had suspended the default slack, because gradients showed that it harms the
    model."""
    updates_accepted: int
    """Updates that were accepted: one for each distinct row of a trainer's step."""
    updates_acknowledged: int
    """Accepted updates that are saved."""
    updates_refused: int
    """Accepted updates that will never be applied."""
    updates_unknown: int
    """Accepted updates whose outcome will never be known."""
    updates_overtaken: int
    """Updates that reached their shard so late that their rows may have expired or been evicted first. They
    are applied all the same."""
    rows_pushed: int
    """Rows sent, each with one or more updates. Retries do not count."""
    pushed_early: int
    """Rows sent before their lease ended, because they had turned hot or the cache was full."""
    rows_moved: list[int]
    """Rows pulled and pushed, for each shard, of all the cache's tables together."""
    cached_rows: int
    """Rows that the cache keeps now, besides those that only pass through it."""
    dirty_rows: int
    """Rows whose gradients it holds back now."""
    bytes: int
    """The memory set aside for the rows that it keeps now."""
    evictions: int
    """Rows dropped to make room for others."""
    foreign_writes: int
    """How often a shard said that someone outside this client or its job had written the table since it was
    read."""
    unrepeatable_events: int
    """Events after which a synchronous job no longer gives the same bits on every run: someone else's write,
    a flush, rows that were removed, leaving or regrouping without a drain, and a few rare ones that the page
    on rounds lists."""
    lookup_wait_us: Histogram
    """Microseconds that each lookup waited for its rows."""
    requests: int
    """Requests sent to servers, retries included."""
    retries: int
    """Requests sent again."""
    frames_sent: int
    """Frames sent to servers, for all of the client's tables together."""
    frames_received: int
    """Frames received from servers, for all of the client's tables together."""
    bytes_sent: int
    """Bytes in the frames sent, without the overhead of TCP and TLS."""
    bytes_received: int
    """Bytes in the frames received, without the overhead of TCP and TLS."""
