//! Keeps the links clear while late reads are on their way.
//!
//! A step waits for one round trip: the hot rows' pushes, their commit, and the late read. The cold rows' pushes
//! and the prefetch are about ten times as large, and nothing needs them for a whole step. Sent together, they
//! would make that round trip ten times as long, and the links would then stand idle while the model computes.
//! So they leave once the late reads are answered.

use std::collections::BTreeSet;
use std::time::Duration;

use embank_cache::{Cache, Scope};
use embank_wire::Time;

use crate::Handle;
use crate::partitions::Recipe;
use crate::table::Table;

/// A late read that takes longer than this has a slow shard, for which the others' requests should not wait.
const LONGEST: Duration = Duration::from_millis(500);

pub(crate) struct RightOfWay {
    longest: Duration,
    /// When the requests that give way go regardless, if there are any.
    until: Option<Time>,
    /// The tables whose late reads have the right of way, and those whose other requests are giving it.
    late: BTreeSet<Handle>,
    waiting: BTreeSet<Handle>,
}

impl RightOfWay {
    pub fn new(flush_interval: Duration) -> Self {
        Self {
            longest: LONGEST.min(flush_interval / 16),
            until: None,
            late: BTreeSet::new(),
            waiting: BTreeSet::new(),
        }
    }

    /// What the `touched` tables may send now, in order. Tables that need wait no longer are added to them.
    pub fn scopes(&mut self, now: Time, all: &[Table], touched: &mut BTreeSet<Handle>) -> &'static [Scope] {
        let caches = |handle: &Handle| caches(all, *handle);
        if self.until.is_none() && Self::is_wanted(all, touched) {
            self.until = Some(now + self.longest);
        }
        let Some(until) = self.until else { return &[Scope::All] };
        for handle in touched.iter() {
            match caches(handle).flat_map(Cache::late_reads).next() {
                Some(_) => self.late.insert(*handle),
                None => self.late.remove(handle),
            };
        }
        if now < until && !self.late.is_empty() {
            self.waiting.extend(touched.iter());
            return &[Scope::Urgent];
        }
        self.until = None;
        self.late.clear();
        touched.append(&mut self.waiting);
        // The prefetched rows then come in while the pushes go out.
        &[Scope::Reads, Scope::All]
    }

    /// Whether the `touched` tables have a late read to send, and enough cold rows that would delay it.
    pub fn is_wanted(all: &[Table], touched: &BTreeSet<Handle>) -> bool {
        let caches = |handle: &Handle| caches(all, *handle);
        let late = touched.iter().find(|it| caches(it).flat_map(Cache::late_reads).any(|was_sent| !was_sent));
        late.is_some_and(|late| {
            let Recipe { table, shards, .. } = &all[late.0 as usize].partitions.recipe;
            let cold_rows: usize = touched.iter().flat_map(caches).map(Cache::cold_rows).sum();
            cold_rows / *shards as usize >= table.staleness.tuning.cold_push_rows as usize
        })
    }

    pub fn deadline(&self) -> Option<Time> {
        self.until
    }
}

fn caches(all: &[Table], handle: Handle) -> impl Iterator<Item = &Cache> {
    all[handle.0 as usize].partitions.all.iter().map(|partition| &partition.cache)
}
