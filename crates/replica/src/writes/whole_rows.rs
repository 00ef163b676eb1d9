//! Whether a lone writer's whole rows may be logged. They replace what is stored, so nobody else may have written since
//! their host read them, not even in an entry that is still to be applied.

use std::collections::BTreeMap;

use embank_planted::planted;
use embank_rows::TableId;
use embank_shard::{LastWrites, LogEntry, Shard};
use embank_wire::{Author, LogIndex, PerTable, Push, Refusal};

/// Each table's writes since the log was last applied to its end.
#[derive(Default)]
pub(crate) struct RecentWrites(BTreeMap<TableId, LastWrites>);

impl RecentWrites {
    /// Notes an entry that is about to be logged at `index`.
    pub fn note(&mut self, index: LogIndex, entry: &LogEntry, shard: &Shard) {
        if shard.applied().next() == index {
            self.0.clear();
        }
        planted!(Bug::TakesRowsOverForeignWrite, return);
        for push in entry.pushes() {
            for block in push.tables.iter().filter(|block| block.rows.ids().len() > 0) {
                self.0.entry(block.table).or_default().add(push.author, index);
            }
        }
        for (table, ..) in entry.removals() {
            self.0.entry(table).or_default().add(Author(0), index);
        }
    }

    pub fn check(&self, push: &Push, alone_since: &PerTable<LogIndex>, shard: &Shard) -> Result<(), Refusal> {
        for block in push.tables.iter().filter(|block| block.rows.has_whole_rows()) {
            let (table, since) = (block.table, alone_since.get(block.table));
            let is_overtaken = self.0.get(&table).is_some_and(|writes| writes.outside(push.author) > since);
            if is_overtaken || !shard.is_alone(table, push.author, since) {
                return Err(Refusal::NotAlone(table));
            }
        }
        Ok(())
    }
}
