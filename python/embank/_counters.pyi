# Written by `make docs` from the declarations in crates/cache/src/stats.rs. Do not edit.

from dataclasses import dataclass

from embank._stats import Histogram

@dataclass(frozen=True)
class Counters:
    lookups: int
    """Ids looked up, duplicates included."""
    distinct_rows: int
    """Rows looked up, each counted once for its batch."""
    hits: int
    """Rows that the cache served without sending even their id."""
    misses_missing: int
    """Rows requested because the cache had no copy."""
    misses_announced: int
    """Rows requested because their shard's feed had invalidated the copy, or had lapsed."""
    misses_unwatched: int
    """Rows requested because their staleness budget is too small for the feed to cover them."""
    misses_late: int
    """Prefetched rows requested again just before use, because they tolerate no delay."""
    misses_expired: int
    """Rows requested again because their shard had last answered over `max_read_delay` ago."""
    rows_pulled: int
    """Rows that came back with new values."""
    rows_unwritten: int
    """Pulled rows that had never been updated, and so needed no payload."""
    rows_checked: int
    """Requested rows whose cached copy the shard found still valid."""
    probes: int
    """Pulled rows that were read only to measure what staleness costs."""
    ids_announced: int
    """Ids received on the shards' feeds of invalidations."""
    feed_lapses: int
    """How often a feed could not resume from where this worker had stopped reading it."""
    updates_accepted: int
    """Updates that `update` accepted: one for each distinct row of a call."""
    updates_acknowledged: int
    """Accepted updates that are saved."""
    updates_refused: int
    """Accepted updates that will never be applied."""
    updates_unknown: int
    """Accepted updates whose outcome will never be known."""
    rows_pushed: int
    """Rows sent, each with one or more updates. Retries do not count."""
    pushed_uncached: int
    """Gradients sent at once, because the row is not cached."""
    pushed_at_bound: int
    """Gradients sent because the row reached its staleness budget or the write bound."""
    pushed_aged: int
    """Gradients sent to keep `flush_interval`."""
    pushed_evicted: int
    """Gradients sent because the row was evicted."""
    pushed_flushed: int
    """Gradients sent by a flush, or because another worker joined."""
    staleness_cost: float | None
    """The share by which stale copies have lately raised the job's loss, over all its tables: 0.001 is 0.1%.
    It is missing unless the loss is passed with the updates. Budgets then stay at their tight start."""
    staleness_scale: float | None
    """The factor by which the rows' staleness budgets are scaled now, once a shard has said."""
    costly_steps: int
    """Steps in which that cost had been far above `max_cost` for long enough to hurt the model."""
    oscillation_steps: int
    """Steps after which the oscillation of the hottest rows was measured."""
    oscillation_hundredths: int
    """The sum of those measurements, in hundredths."""
    oscillating_steps: int
    """Steps in which the hottest rows had been oscillating for long enough to hurt the model."""
    rough_starts: int
    """Above 0 if workers that do not wait for each other started the table with no warm-up, and its hottest
    rows overshot so far that they will learn slowly."""
    requests: int
    """Requests sent, retries included."""
    retries: int
    """Requests sent again."""
    rows_moved: list[int]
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
    """How many of other workers' updates a copy lacked when it was replaced or checked. It lacked no more
    than that whenever it was served."""
    lookup_wait_us: Histogram
    """Microseconds that each lookup waited for its rows."""
    late_read_us: Histogram
    """Microseconds from sending each late read to its answer, which includes saving the hot rows' push."""
    frames_sent: int
    """Frames sent to servers, for all of the client's tables together."""
    frames_received: int
    """Frames received from servers, for all of the client's tables together."""
    bytes_sent: int
    """Bytes in the frames sent, without the overhead of TCP and TLS."""
    bytes_received: int
    """Bytes in the frames received, without the overhead of TCP and TLS."""
