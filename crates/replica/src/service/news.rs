//! The news that a primary adds to each reply. It is read from the applied state, so a retry or a new primary gives it too.

use std::time::Duration;

use embank_rows::TableId;
use embank_shard::Shard;
use embank_wire::{Author, Landmark, LogIndex, News, PerTable, Subject, WriterId};

use crate::retention::watermarks::Watermarks;

/// What the news for one reply depends on.
#[derive(Debug, Default)]
pub(crate) struct Recipient {
    pub seen: Landmark,
    pub author: Author,
    /// What a refusal of the request would name.
    pub subject: Option<Subject>,
    /// The writer that the reply is about.
    pub writer: Option<WriterId>,
    pub tables_read: Vec<TableId>,
}

impl Recipient {
    pub fn news(self, shard: &Shard, watermarks: Option<&Watermarks>) -> News {
        let mut news = News::default();
        if self.seen.position <= shard.applied() && !shard.vouches_for(self.seen) {
            news.unvouched = Some(self.seen.position);
        }
        let mut tables = self.tables_read;
        if let Some(writer) = self.writer {
            let unknown = PerTable::default();
            let watermarks = watermarks.and_then(|all| all.of(writer)).unwrap_or(&unknown);
            add_cuts(&mut news, shard, watermarks);
            // A request to open or close names no author.
            if tables.is_empty() && self.author != Author(0) {
                tables = trained_tables(shard, watermarks);
            }
        }
        let outside_writes = tables.into_iter().map(|table| (table, shard.outside_write(table, self.author)));
        News { outside_writes: PerTable::new(LogIndex(0), outside_writes), ..news }
    }
}

/// The cuts cover every table, whichever the `watermarks` name, so that no stale report can hide one.
fn add_cuts(news: &mut News, shard: &Shard, watermarks: &PerTable<Option<LogIndex>>) {
    let cuts = || shard.expiring_tables().iter().map(|&table| (table, shard.logged_cut(table)));
    let lowest_watermark = watermarks.values().flatten().min().unwrap_or_default();
    let highest_cut = cuts().map(|(_, cut)| cut.position).max().unwrap_or_default();
    news.cuts = match highest_cut <= lowest_watermark {
        true => PerTable::all(highest_cut),
        false => PerTable::new(LogIndex(0), cuts().map(|(table, cut)| (table, cut.position))),
    };
    let ttls = cuts().filter_map(|(table, cut)| {
        let ttl = match cut.position > lowest_watermark {
            true => shard.time_to_live(table).unwrap_or(Duration::MAX).min(cut.ttl),
            false => watermarks.get(table).and(shard.time_to_live(table))?,
        };
        Some((table, ttl.as_millis().try_into().unwrap_or(u64::MAX)))
    });
    news.ttls_ms = PerTable::new(0, ttls);
}

fn trained_tables(shard: &Shard, watermarks: &PerTable<Option<LogIndex>>) -> Vec<TableId> {
    let (span, listed) = (watermarks.span(), &shard.catalog().tables);
    let ids = listed[listed.partition_point(|table| table.id < *span.start())..].iter().map(|table| table.id);
    ids.take_while(|id| span.contains(id)).filter(|&id| watermarks.get(id).is_some()).collect()
}
