//! Whether a lone writer's whole rows may be logged. They replace what is stored, so nobody else may have written since
//! their host read them, not even in an entry that is still to be applied.

use std::collections::{BTreeMap, VecDeque};

use embank_planted::planted;
use embank_rows::TableId;
use embank_shard::{LastWrites, LogEntry, Shard};
use embank_wire::{Author, Contents, LogIndex, PerTable, Push, Refusal};

/// The writes since the log was last applied to its end.
#[derive(Default)]
pub(crate) struct RecentWrites {
    tables: BTreeMap<TableId, LastWrites>,
    /// Most shards that get rounds get no whole rows, so these are looked at only when some come.
    rounds: VecDeque<(LogIndex, Vec<Push>)>,
}

impl RecentWrites {
    /// Notes an entry that has just been logged at `index`.
    pub fn note(&mut self, index: LogIndex, entry: LogEntry, shard: &Shard) {
        if shard.applied().next() == index {
            self.tables.clear();
        }
        planted!(Bug::TakesRowsOverForeignWrite, return);
        for (table, ..) in entry.removals() {
            self.tables.entry(table).or_default().add(Author(0), index);
        }
        match entry {
            LogEntry::Round(round) => self.rounds.push_back((index, round.pushes)),
            LogEntry::Push(push) => {
                for run in push.rows.runs().filter(|run| run.count() > 0) {
                    self.tables.entry(run.table).or_default().add(push.author, index);
                }
            }
            _ => {}
        }
    }

    pub fn forget_through(&mut self, applied: LogIndex) {
        while self.rounds.pop_front_if(|(index, _)| *index <= applied).is_some() {}
    }

    pub fn check(&self, push: &Push, alone_since: &PerTable<LogIndex>, shard: &Shard) -> Result<(), Refusal> {
        let whole = push.rows.blocks().filter(|block| block.contents == Contents::WholeRows);
        let mut in_rounds = None;
        for table in whole.flat_map(|block| block.runs()).map(|run| run.table) {
            let in_round =
                in_rounds.get_or_insert_with(|| self.written_in_rounds(push.author)).get(&table).copied();
            let in_push = self.tables.get(&table).map(|writes| writes.outside(push.author));
            let since = alone_since.get(table);
            if in_round.max(in_push) > Some(since) || !shard.is_alone(table, push.author, since) {
                return Err(Refusal::NotAlone(table));
            }
        }
        Ok(())
    }

    /// The latest round in which anybody but this `author` has rows of each table.
    fn written_in_rounds(&self, author: Author) -> BTreeMap<TableId, LogIndex> {
        let mut written = BTreeMap::new();
        for (index, pushes) in &self.rounds {
            let runs = pushes.iter().filter(|push| push.author != author).flat_map(|push| push.rows.runs());
            written.extend(runs.map(|run| (run.table, *index)));
        }
        written
    }
}
