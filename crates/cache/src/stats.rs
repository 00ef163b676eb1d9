//! What a cache did, and why. Each counter is declared here and nowhere else.
//!
//! Python's `Stats` class, its documentation and the workers' reports to the coordinators all follow
//! from the declarations. After adding a counter, run `make docs`.

use embank_wire::Histogram;

/// The declaration of one counter.
#[derive(Clone, Copy, Debug)]
pub struct Counter {
    /// The field's name.
    pub name: &'static str,
    /// The field's type, as written in Rust.
    pub type_name: &'static str,
    /// The field's doc comment, which Python's users read too.
    pub description: &'static str,
}

/// Counts that can be added to or subtracted from others of their kind.
pub trait Combine {
    /// Joins each count with `other`'s.
    fn combine(&self, other: &Self, join: &impl Fn(u64, u64) -> u64) -> Self;
}

impl Combine for u64 {
    fn combine(&self, other: &Self, join: &impl Fn(u64, u64) -> u64) -> Self {
        join(*self, *other)
    }
}

impl Combine for Vec<u64> {
    fn combine(&self, other: &Self, join: &impl Fn(u64, u64) -> u64) -> Self {
        let at = |counts: &Self, i: usize| counts.get(i).copied().unwrap_or(0);
        (0..self.len().max(other.len())).map(|i| join(at(self, i), at(other, i))).collect()
    }
}

impl Combine for Histogram {
    fn combine(&self, other: &Self, join: &impl Fn(u64, u64) -> u64) -> Self {
        let buckets = std::array::from_fn(|i| join(self.buckets[i], other.buckets[i]));
        Self { buckets, sum: join(self.sum, other.sum), max: self.max.max(other.max) }
    }
}

/// A measurement is not a count.
impl Combine for Option<f64> {
    fn combine(&self, other: &Self, _: &impl Fn(u64, u64) -> u64) -> Self {
        self.or(*other)
    }
}

/// Declares a struct of counters that can list its own fields.
///
/// `name: u64 => field` also adds the counter to `field` of the `Activity` that workers report, from
/// which the coordinators make their metrics.
#[macro_export]
macro_rules! counters {
    (
        $(#[$attribute:meta])*
        pub struct $struct:ident {
            $($(#[doc = $doc:literal])+ $name:ident: $type:ty $(=> $reported:ident)?,)*
        }
    ) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
        pub struct $struct {
            $($(#[doc = $doc])+ pub $name: $type,)*
        }

        impl $crate::Combine for $struct {
            fn combine(&self, other: &Self, join: &impl Fn(u64, u64) -> u64) -> Self {
                Self { $($name: $crate::Combine::combine(&self.$name, &other.$name, join),)* }
            }
        }

        impl $struct {
            /// The fields, in order.
            pub const COUNTERS: &[$crate::Counter] = &[$($crate::Counter {
                name: stringify!($name),
                type_name: stringify!($type),
                description: concat!($($doc),+),
            }),*];

            /// `total` with the reported counters added to it.
            pub fn add_to(&self, total: embank_wire::activity::Activity) -> embank_wire::activity::Activity {
                use embank_wire::activity::Activity;
                total $($(.plus(&Activity { $reported: self.$name.clone(), ..Activity::default() }))?)*
            }
        }
    };
}

/// Why a gradient is pushed.
#[derive(Clone, Copy)]
pub(crate) enum PushCause {
    Uncached,
    AtBound,
    Aged,
    Evicted,
    Flushed,
}

counters! {
    /// One worker's counts for one table, since it was opened.
    pub struct Stats {
        /// Ids looked up, duplicates included.
        lookups: u64 => lookups,
        /// Rows looked up, each counted once for its batch.
        distinct_rows: u64,
        /// Rows that the cache served without sending even their id.
        hits: u64,

        /// Rows requested because the cache had no copy.
        misses_missing: u64,
        /// Rows requested because their shard's feed had invalidated the copy, or had lapsed.
        misses_announced: u64,
        /// Rows requested because their staleness budget is too small for the feed to cover them.
        misses_unwatched: u64,
        /// Prefetched rows requested again just before use, because they tolerate no delay.
        misses_late: u64,
        /// Rows requested again because their shard had last answered over `max_read_delay` ago.
        misses_expired: u64,

        /// Rows that came back with new values.
        rows_pulled: u64 => rows_pulled,
        /// Pulled rows that had never been updated, and so needed no payload.
        rows_unwritten: u64,
        /// Requested rows whose cached copy the shard found still valid.
        rows_checked: u64,
        /// Pulled rows that were read only to measure what staleness costs.
        probes: u64,
        /// Ids received on the shards' feeds of invalidations.
        ids_announced: u64,
        /// How often a feed could not resume from where this worker had stopped reading it.
        feed_lapses: u64,

        /// Updates that `update` accepted: one for each distinct row of a call.
        updates_accepted: u64 => updates,
        /// Accepted updates that are saved.
        updates_acknowledged: u64,
        /// Accepted updates that will never be applied.
        updates_refused: u64 => updates_lost,
        /// Accepted updates whose outcome will never be known.
        updates_unknown: u64 => updates_lost,

        /// Rows sent, each with one or more updates. Retries do not count.
        rows_pushed: u64 => rows_pushed,
        /// Gradients sent at once, because the row is not cached.
        pushed_uncached: u64,
        /// Gradients sent because the row reached its staleness budget or the write bound.
        pushed_at_bound: u64,
        /// Gradients sent to keep `flush_interval`.
        pushed_aged: u64,
        /// Gradients sent because the row was evicted.
        pushed_evicted: u64,
        /// Gradients sent by a flush, or because another worker joined.
        pushed_flushed: u64,

        /// The share by which stale copies have lately raised the job's loss, over all its tables: 0.001 is 0.1%.
        /// It is missing unless the loss is passed with the updates. Budgets then stay at their tight start.
        staleness_cost: Option<f64>,
        /// The factor by which the rows' staleness budgets are scaled now, once a shard has said.
        staleness_scale: Option<f64>,
        /// Steps in which that cost had been far above `max_cost` for long enough to hurt the model.
        costly_steps: u64 => costly_steps,

        /// Steps after which the oscillation of the hottest rows was measured.
        oscillation_steps: u64,
        /// The sum of those measurements, in hundredths.
        oscillation_hundredths: u64,
        /// Steps in which the hottest rows had been oscillating for long enough to hurt the model.
        oscillating_steps: u64 => oscillating_steps,
        /// Above 0 if workers that do not wait for each other started the table with no warm-up, and its hottest rows
        /// overshot so far that they will learn slowly.
        rough_starts: u64 => oscillating_steps,

        /// Requests sent, retries included.
        requests: u64,
        /// Requests sent again.
        retries: u64 => retries,
        /// Rows pulled and pushed, for each shard.
        rows_moved: Vec<u64> => rows_moved,

        /// Rows in the cache now.
        cached_rows: u64,
        /// Rows that have a buffered gradient now.
        dirty_rows: u64,
        /// Memory in use now.
        bytes: u64,
        /// Rows dropped to make room for others.
        evictions: u64,

        /// How many of other workers' updates a copy lacked when it was replaced or checked. It lacked
        /// no more than that whenever it was served.
        staleness: Histogram => staleness,
        /// Microseconds that each lookup waited for its rows.
        lookup_wait_us: Histogram => wait_us,
        /// Microseconds from sending each late read to its answer, which includes saving the hot rows' push.
        late_read_us: Histogram,
    }
}

impl Stats {
    /// Updates that are buffered or in flight now.
    pub fn updates_pending(&self) -> u64 {
        self.updates_accepted - self.updates_acknowledged - self.updates_refused - self.updates_unknown
    }
}
