//! The positions that a table's applied pushes have carried, and the fence between the attempts of a run.
//!
//! [`embank_wire::Position`] says what they are for. A table hears only of the pushes that have rows of it.

use embank_rows::TableId;
use embank_wire::{Attempt, Push, Refusal, RunId, TrainingRun, TrainingRuns};

use crate::shard::Shard;

impl Shard {
    /// The runs that have last trained a table, if it is here.
    pub fn runs(&self, table: TableId) -> Option<&TrainingRuns> {
        self.tables.get(&table).map(|table| &table.push_stats.runs)
    }

    /// What these `tables` together know of a run, and whether any may have forgotten it.
    pub fn run(&self, tables: &[TableId], id: RunId) -> Result<(TrainingRun, bool), Refusal> {
        let (mut all, mut may_be_forgotten) = (TrainingRun { id, ..TrainingRun::default() }, false);
        for &table in tables {
            let missing =
                if table > self.catalog.last_table { Refusal::Busy } else { Refusal::Dropped(table) };
            let runs = self.runs(table).ok_or(missing)?;
            runs.get(id).inspect(|run| all.merge(run));
            may_be_forgotten |= runs.is_full() && runs.get(id).is_none_or(|run| run.slots.is_empty());
        }
        Ok((all, may_be_forgotten))
    }

    /// Refuses a push that has rows of a table in which a later attempt of its run has taken over.
    pub(crate) fn check_attempts(&self, push: &Push) -> Result<(), Refusal> {
        for position in push.positions.iter().filter(|it| it.attempt != Attempt(0)) {
            for table in push.rows.runs().map(|it| it.table) {
                let run = self.runs(table).and_then(|runs| runs.get(position.run));
                if let Some(run) = run.filter(|it| position.attempt < it.attempt) {
                    return Err(Refusal::Superseded { table, run: run.id, attempt: run.attempt });
                }
            }
        }
        Ok(())
    }

    pub(crate) fn supersede(&mut self, tables: &[TableId], run: RunId, attempt: Attempt, forgets: bool) {
        for id in tables {
            let Some(table) = self.tables.get_mut(id) else { continue };
            table.push_stats.runs.supersede(run, attempt, forgets);
        }
    }
}
