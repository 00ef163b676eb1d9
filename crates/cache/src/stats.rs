//! What a cache did, and why. Each counter is declared here and nowhere else.
//!
//! Python's `Stats` class, its documentation and the workers' reports to the coordinators all follow
//! from the declarations. After adding a counter, run `make docs`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use embank_wire::Histogram;
use embank_wire::activity::Activity;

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

/// A count that others of its kind can be added to. Numbers wrap, so a change in a level may be negative.
pub trait Count {
    /// Adds `other`.
    fn add(&mut self, other: &Self);
}

impl Count for u64 {
    fn add(&mut self, other: &Self) {
        *self = self.wrapping_add(*other);
    }
}

impl Count for Vec<u64> {
    fn add(&mut self, other: &Self) {
        self.resize(self.len().max(other.len()), 0);
        self.iter_mut().zip(other).for_each(|(count, other)| count.add(other));
    }
}

impl Count for Histogram {
    fn add(&mut self, other: &Self) {
        self.buckets.iter_mut().zip(&other.buckets).for_each(|(count, other)| count.add(other));
        (self.sum, self.max) = (self.sum.saturating_add(other.sum), self.max.max(other.max));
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

        impl $crate::Count for $struct {
            fn add(&mut self, other: &Self) {
                $($crate::Count::add(&mut self.$name, &other.$name);)*
            }
        }

        impl $struct {
            /// The fields, in order.
            pub const COUNTERS: &[$crate::Counter] = &[$($crate::Counter {
                name: stringify!($name),
                type_name: stringify!($type),
                description: concat!($($doc),+),
            }),*];

            /// Adds the reported counters to `total`.
            pub fn add_to(&self, total: &mut Activity) {
                $($($crate::Count::add(&mut total.$reported, &self.$name);)?)*
            }
        }
    };
}

counters! {
    /// One cache's counts for one table, since it was opened. They cover all the trainers that share the cache.
    pub struct Stats {
        /// Ids looked up, duplicates included.
        lookups: u64 => lookups,
        /// Rows looked up, each counted once for its trainer's batch.
        distinct_rows: u64,
        /// Rows that got a gradient, each counted once for its step however many of the host's trainers had it. With
        /// no cache, so many rows would be pulled and so many pushed.
        host_rows: u64,
        /// Ids sent in reads. A row that is peeked at counts twice.
        rows_requested: u64,
        /// Rows that came back with new values.
        rows_pulled: u64 => rows_pulled,
        /// Pulled rows that had never been updated, and so needed no payload.
        rows_unwritten: u64,
        /// Requested rows whose cached copy the shard found unchanged.
        rows_checked: u64,
        /// Urgent rows that were requested between two steps, while the trainers waited.
        rows_peeked: u64,
        /// Requested rows whose shard had suspended the default slack, because gradients showed that it harms the model.
        rows_without_slack: u64,

        /// Updates that were accepted: one for each distinct row of a trainer's step.
        updates_accepted: u64 => updates,
        /// Accepted updates that are saved.
        updates_acknowledged: u64,
        /// Accepted updates that will never be applied.
        updates_refused: u64 => updates_lost,
        /// Accepted updates whose outcome will never be known.
        updates_unknown: u64 => updates_lost,
        /// Updates that reached their shard so late that their rows may have expired or been evicted first. They are applied all the same.
        updates_overtaken: u64,
        /// Rows sent, each with one or more updates. Retries do not count.
        rows_pushed: u64 => rows_pushed,
        /// Rows sent before their lease ended, because they had turned hot or the cache was full.
        pushed_early: u64,
        /// Rows pulled and pushed, for each shard, of all the cache's tables together.
        rows_moved: Vec<u64> => rows_moved,

        /// Rows that the cache keeps now, besides those that only pass through it.
        cached_rows: u64,
        /// Rows whose gradients it holds back now.
        dirty_rows: u64,
        /// The memory set aside for the rows that it keeps now.
        bytes: u64,
        /// Rows dropped to make room for others.
        evictions: u64,

        /// How often a shard said that someone outside this client or its job had written the table since it was read.
        foreign_writes: u64,
        /// Events after which a synchronous job no longer gives the same bits on every run: someone else's write,
        /// a flush, rows that were removed, leaving or regrouping without a drain, and
        /// a few rare ones that the page on rounds lists.
        unrepeatable_events: u64,
        /// Microseconds that each lookup waited for its rows.
        lookup_wait_us: Histogram => wait_us,
    }
}

impl Stats {
    /// Updates that are held or in flight now.
    pub fn updates_pending(&self) -> u64 {
        self.updates_accepted - self.updates_acknowledged - self.updates_refused - self.updates_unknown
    }
}

/// A count that one thread changes and any may read. It wraps, so a lane's share of a level may be negative.
#[derive(Debug, Default)]
pub(crate) struct Tally(AtomicU64);

impl Tally {
    #[inline]
    pub fn add(&self, more: u64) {
        self.0.store(self.0.load(Relaxed).wrapping_add(more), Relaxed);
    }

    #[inline]
    pub fn sub(&self, less: u64) {
        self.add(less.wrapping_neg());
    }
}

macro_rules! lane_counts {
    ($($name:ident),*) => {
        /// One lane's share of a table's [`Stats`]. It is read only when somebody asks, so a step reports nothing by table.
        #[derive(Debug, Default)]
        pub(crate) struct LaneCounts {
            $(pub $name: Tally,)*
        }

        impl LaneCounts {
            pub fn add_to(&self, stats: &mut Stats) {
                $(stats.$name.add(&self.$name.0.load(Relaxed));)*
            }
        }
    };
}

lane_counts! {
    host_rows, rows_requested, rows_pulled, rows_unwritten, rows_checked, rows_peeked, rows_without_slack,
    updates_acknowledged,
    rows_pushed, pushed_early, cached_rows, dirty_rows, bytes, evictions, foreign_writes,
    unrepeatable_events
}
