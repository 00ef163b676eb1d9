//! What a cache did, and why. All counts are since it was opened.

use embank_wire::Histogram;
use serde::{Deserialize, Serialize};

/// Why a gradient is pushed.
#[derive(Clone, Copy)]
pub(crate) enum PushCause {
    Uncached,
    AtBound,
    Aged,
    Evicted,
    Flushed,
}

/// Where lookups were served, why rows moved, how stale they got and how long steps waited.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Ids looked up, duplicates included.
    pub lookups: u64,
    /// Rows looked up, each counted once for its batch.
    pub distinct_rows: u64,
    /// Of those, the ones for which not even the id was sent.
    pub hits: u64,

    /// Rows asked for because no copy was held.
    pub misses_absent: u64,
    /// Rows asked for because the feed announced them, or lapsed.
    pub misses_announced: u64,
    /// Rows asked for because their budget is too small for the feed to watch them.
    pub misses_unwatched: u64,
    /// Prefetched rows asked for again because they tolerate no delay.
    pub misses_late: u64,
    /// Rows asked for again because the news about them was older than `max_read_delay` at their use.
    pub misses_expired: u64,

    /// Rows that came back new.
    pub rows_pulled: u64,
    /// Of those, the ones that were never written, and so had no payload.
    pub rows_unwritten: u64,
    /// Rows whose copy the shard found still good.
    pub rows_checked: u64,
    /// Ids heard on the feeds.
    pub ids_announced: u64,
    /// How often a feed could not go on from its cursor.
    pub feed_lapses: u64,

    /// Updates that calls handed in.
    pub updates_accepted: u64,
    /// Of those, the ones that are saved.
    pub updates_acknowledged: u64,
    /// Of those, the ones that will never be applied.
    pub updates_refused: u64,
    /// Of those, the ones whose outcome will never be known.
    pub updates_unknown: u64,

    /// Gradients sent, each the sum of one or more updates. Retries do not count.
    pub rows_pushed: u64,
    /// Of those, the ones sent at once because the row is not cached.
    pub pushed_uncached: u64,
    /// Those sent because the row's budget or the write bound was reached.
    pub pushed_at_bound: u64,
    /// Those sent to keep `flush_interval`.
    pub pushed_aged: u64,
    /// Those sent because the row was evicted.
    pub pushed_evicted: u64,
    /// Those sent by a flush, or before a large change of rate.
    pub pushed_flushed: u64,

    /// Steps after which oscillation was measured: how far the hottest rows move, against how far noise alone
    /// would take them. Near 1 in healthy training.
    pub oscillation_steps: u64,
    /// The sum of those measures, in hundredths.
    pub oscillation_hundredths: u64,
    /// Of those steps, the ones in which the rows had been swinging for long enough to hurt the model.
    pub oscillating_steps: u64,

    /// Requests sent, retries included.
    pub requests: u64,
    /// Requests sent again.
    pub retries: u64,
    /// Rows pulled and pushed, for each shard.
    pub rows_moved: Vec<u64>,

    /// Rows in the cache now.
    pub cached_rows: u64,
    /// Rows that have a buffered gradient now.
    pub dirty_rows: u64,
    /// Memory in use now.
    pub bytes: u64,
    /// Rows dropped to make room for others.
    pub evictions: u64,

    /// How many of other workers' updates a copy lacked when it was replaced or checked. It lacked
    /// no more than that whenever it was served.
    pub staleness: Histogram,
    /// Microseconds from the start of a lookup to its rows.
    pub lookup_wait_us: Histogram,
}
