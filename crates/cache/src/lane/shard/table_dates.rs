//! The dates that hold back only some tables' expiry: those of gradients that a trainer has kept for long.

use embank_rows::TableId;
use embank_wire::{LogIndex, TableMap};

use crate::command::{LingeringCalls, Ticket};
use crate::date::Date;

#[derive(Default)]
pub(super) struct TableDates {
    /// The dates of the calls that a later step may name, in order of ticket.
    calls: Vec<(Ticket, Date)>,
    /// The earliest of each table whose gradients are still kept.
    kept: Vec<(TableId, Date)>,
    /// Those that steps have taken, and that may not be acknowledged yet. Each comes with the date of its step.
    stepped: Vec<(TableId, Date, Date)>,
}

impl TableDates {
    /// Takes what a step says. It has a `step_date` if it may have updates for the shard. `shared_calls` are those
    /// that hold back all tables.
    pub fn note_step(
        &mut self,
        told: &LingeringCalls,
        step_date: Option<Date>,
        shared_calls: &[(Ticket, Date)],
    ) {
        if self.calls.is_empty() && told.kept.is_empty() && told.stepped.is_empty() {
            return;
        }
        let calls = &mut self.calls;
        calls.extend(shared_calls);
        calls.sort_by_key(|it| it.0);
        calls.dedup_by_key(|it| it.0);
        let dated = |&(table, call): &(TableId, Ticket)| {
            Some((table, calls.get(calls.partition_point(|it| it.0 < call))?.1))
        };
        self.kept = told.kept.iter().filter_map(dated).collect();
        let stepped = told.stepped.iter().filter_map(dated);
        self.stepped.extend(stepped.filter_map(|(table, date)| Some((table, date, step_date?))));
        calls.retain(|(call, _)| told.calls.iter().any(|it| it.contains(call)));
    }

    /// When an update of a `table` may have been made that is pushed under this `date`.
    pub fn earliest(&self, table: TableId, date: Date) -> Date {
        let inherited = self.stepped.iter().filter(|&&(own, _, step_date)| own == table && date <= step_date);
        inherited.map(|it| it.1).fold(date, Date::min)
    }

    /// The tables' own watermarks, if `oldest` is the date of the host's oldest unacknowledged step.
    pub fn watermarks(&mut self, oldest: Option<Date>) -> TableMap<LogIndex> {
        self.stepped.retain(|&(.., step_date)| oldest.is_some_and(|oldest| oldest <= step_date));
        let stepped = self.stepped.iter().map(|&(table, date, _)| (table, date));
        let mut dates = Vec::from_iter(stepped.chain(self.kept.iter().copied()));
        dates.sort();
        dates.into_iter().map(|(table, date)| (table, date.position)).collect()
    }
}
