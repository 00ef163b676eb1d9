//! The exceptions in an answer: those of a host's tables that anything but its own job has changed since it last heard.
//!
//! A job that has the shard to itself gets none, and no table is looked at. Otherwise its hosts share one look.

use std::cell::RefCell;

use embank_planted::planted;
use embank_rows::TableId;
use embank_wire::{Author, Catalog, LogIndex, OpenTables, TableMap, TableNews, TableSet};

use crate::shard::Shard;
use crate::table::ShardTable;
use crate::writers::authors::LastWrites;

/// What a request says about its host's tables.
#[derive(Clone, Debug, Default)]
pub struct Listener {
    /// See [`embank_wire::Request::tables`].
    pub tables: OpenTables,
    /// See [`embank_wire::Request::heard`].
    pub heard: LogIndex,
}

impl Listener {
    /// Whether the host has opened a table that `catalog` has yet to hear of, or has other bounds of.
    pub fn is_ahead_of(&self, catalog: &Catalog) -> bool {
        let last = self.tables.ids.runs().last().map(|(ids, ())| *ids.end());
        self.tables.revision > catalog.revision || last > Some(catalog.last_table)
    }
}

/// When any table last had news. It is only in memory: a replica that loads its state takes all of that for news.
#[derive(Default)]
pub(crate) struct Newest {
    for_all: LogIndex,
    /// Of the writes that are news to all but their own authors.
    writes: LastWrites,
    pub drop: LogIndex,
    last_look: RefCell<Option<(Question, Vec<TableId>)>>,
}

/// The last entry applied, and who asks about which tables since when.
type Question = (LogIndex, Author, TableSet, LogIndex);

impl Newest {
    /// Notes an entry that may be news to anybody.
    pub fn note(&mut self, index: LogIndex) {
        self.for_all = index;
    }

    /// Notes a write. It is no news to the author whose `own` it is.
    pub fn note_write(&mut self, own: Option<Author>, index: LogIndex) {
        match own {
            Some(author) => self.writes.add(author, index),
            None => self.note(index),
        }
    }
}

impl Shard {
    /// See [`embank_wire::Rows::changed`].
    pub(super) fn exceptions(
        &self,
        listener: &Listener,
        unheard: &TableSet,
        author: Author,
    ) -> Vec<TableNews> {
        let mut ids = self.changed_tables(&listener.tables.ids, listener.heard, author);
        if !unheard.is_empty() {
            ids.extend(self.ids_given_out(unheard));
            ids.sort_unstable();
            ids.dedup();
        }
        ids.into_iter().map(|id| self.news_of(id, author)).collect()
    }

    /// See [`embank_wire::News::outside_writes`].
    pub fn outside_writes(&self, tables: &TableSet, heard: LogIndex, author: Author) -> TableMap<LogIndex> {
        let changed = self.changed_tables(tables, heard, author).into_iter();
        changed.map(|id| (id, self.outside_write(id, author))).filter(|&(_, write)| write > heard).collect()
    }

    fn changed_tables(&self, tables: &TableSet, heard: LogIndex, author: Author) -> Vec<TableId> {
        if self.news.for_all.max(self.news.writes.outside(author)) <= heard {
            return Vec::new();
        }
        let (question, mut last_look) =
            ((self.applied, author, tables.clone(), heard), self.news.last_look.borrow_mut());
        last_look.take_if(|(asked, _)| *asked != question);
        let has_changed = |id: &TableId| match self.tables.get(id) {
            Some(ShardTable { push_stats: stats, .. }) => {
                stats.news_at.max(stats.last_writes.outside(author)) > heard
            }
            None => true,
        };
        let look = || match self.news.drop > heard {
            true => Vec::from_iter(self.ids_given_out(tables).filter(has_changed)),
            false => Vec::from_iter(self.catalog.tables_in(tables).map(|(it, ())| it.id).filter(has_changed)),
        };
        let changed = last_look.get_or_insert_with(|| (question, look())).1.clone();
        planted!(Bug::OmitsException if heard > LogIndex(0), return changed.into_iter().skip(1).collect());
        changed
    }

    /// Those of `tables` that exist or have been dropped.
    fn ids_given_out(&self, tables: &TableSet) -> impl Iterator<Item = TableId> {
        tables.iter().map(|(id, ())| id).take_while(|&id| id <= self.catalog.last_table)
    }

    fn news_of(&self, id: TableId, author: Author) -> TableNews {
        let Some(table @ ShardTable { push_stats: stats, .. }) = self.tables.get(&id) else {
            return TableNews { table: id, is_dropped: true, ..TableNews::default() };
        };
        let first_version = stats.first_version;
        planted!(Bug::RemovedRowLosesVersion, let first_version = embank_rows::Version(0));
        TableNews {
            table: id,
            is_dropped: false,
            revision: table.revision,
            outside_clock: stats.clock - stats.own_rises.of(author),
            first_version,
            retention: table.retention,
            has_short_leases: self.histories.get(id).is_some_and(|history| history.has_short_leases),
            announced: stats.generations.announced,
            outside_write: stats.last_writes.outside(author),
        }
    }
}
