//! The news that a primary adds to each reply. It is read from the applied state, so a retry or a new primary gives it too.

use std::time::Duration;

use embank_shard::Shard;
use embank_wire::{Author, Landmark, LogIndex, News, PerTable, Progress, Subject, TableSet, WriterId};

use crate::retention::watermarks::Watermarks;

/// What the news for one reply depends on.
#[derive(Debug, Default)]
pub(crate) struct Recipient {
    pub seen: Landmark,
    pub heard: LogIndex,
    pub author: Author,
    /// What a refusal of the request would name.
    pub subject: Option<Subject>,
    /// The writer that the reply is about.
    pub writer: Option<WriterId>,
}

impl Recipient {
    pub fn news(self, shard: &Shard, watermarks: Option<&Watermarks>) -> News {
        let mut news = News::default();
        if self.seen.position <= shard.applied() && !shard.vouches_for(self.seen) {
            news.unvouched = Some(self.seen.position);
        }
        // A host that has no writer yet may have looked rows up for its first step.
        news.evictions =
            shard.eviction_cutoffs().filter_map(|cutoff| (cutoff > self.seen.position).then_some(cutoff));
        let Some(writer) = self.writer else { return news };
        let unknown = Progress::default();
        let progress = watermarks.and_then(|all| all.of(writer)).unwrap_or(&unknown);
        add_cutoffs(&mut news, shard, progress);
        // An answer has them in its exceptions, and a request to open or close names no author.
        if let Some(Subject::Push(..)) = self.subject {
            // A writer may have no report, as when it is being closed, and its pushes are still acknowledged.
            let all = TableSet::all(());
            let trained = if progress.trained.is_empty() { &all } else { &progress.trained };
            news.outside_writes = shard.outside_writes(trained, self.heard, self.author);
        }
        news
    }
}

/// The cutoffs cover every table, whichever the writer trains, so that no stale report can hide one.
fn add_cutoffs(news: &mut News, shard: &Shard, progress: &Progress) {
    let watermark = progress.lowest_watermark().unwrap_or_default();
    if shard.highest_cutoff() <= watermark {
        news.cutoffs = PerTable::all(shard.highest_cutoff());
        let ttls_ms = shard.ttls_ms().zip(&progress.trained, |ttl_ms, trained| trained.and(ttl_ms));
        news.ttls_ms = PerTable::with_exceptions(0, ttls_ms);
        return;
    }
    let cutoffs = || shard.expiring_tables().iter().map(|&table| (table, shard.logged_cutoff(table)));
    news.cutoffs = PerTable::new(LogIndex(0), cutoffs().map(|(table, cutoff)| (table, cutoff.position)));
    let ttls = cutoffs().filter_map(|(table, cutoff)| {
        let ttl = match cutoff.position > progress.watermark_of(table).unwrap_or(watermark) {
            true => shard.time_to_live(table).unwrap_or(Duration::MAX).min(cutoff.ttl),
            false => progress.watermark_of(table).and(shard.time_to_live(table))?,
        };
        Some((table, ttl.as_millis().try_into().unwrap_or(u64::MAX)))
    });
    news.ttls_ms = PerTable::new(0, ttls);
}
