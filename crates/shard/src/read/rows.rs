//! Finds the rows of a read, of all its tables in one pass, with their leases.
//!
//! Nothing but the read and the log reaches the bytes, so a retry at any replica gets the same ones.

use std::cell::RefCell;

use embank_planted::planted;
use embank_rows::{PullPrecision, mix};
use embank_store::Row;
use embank_wire::{
    FoundRows, FoundRowsBuilder, Malformed, Read, ReadKind, Refusal, RowLease, Step, WantedRow,
};
use smallvec::SmallVec;

use crate::apply::lease::{Calendar, RowUsage};
use crate::apply::preview::OpenRows;
use crate::retention::ages::changed_at;
use crate::shard::Shard;
use crate::table::{RowBatch, ShardTable, current_floats};

thread_local! {
    /// An answer may have only a dozen rows, and new buffers would cost more than those.
    static BUFFERS: RefCell<(FoundRowsBuilder, RowBatch, Vec<f32>)> = RefCell::default();
}

/// What is the same for all rows of one table in a read.
struct TableReader<'a> {
    table: &'a ShardTable,
    kind: ReadKind,
    calendar: Calendar,
    precision: PullPrecision,
    /// The step that the leases begin with, and how many rounds before it the rows may lack.
    leased_for: Option<(Step, u32)>,
}

impl Shard {
    /// Rows that have a sum in the `open` round are sent as its step would leave them, under their committed versions.
    /// `has_pushed` says whether the reader is in that round, and `may_be_pushed` whether the row at some place may be in
    /// the next round's first parts.
    ///
    /// Also returns whether a row of an exact table may lack that step, and whether any table's slack is suspended.
    pub(super) fn find_rows(
        &self,
        read: &Read,
        mut open: Option<OpenRows<'_>>,
        has_pushed: bool,
        may_be_pushed: impl Fn(usize) -> bool,
    ) -> Result<(FoundRows, bool, bool), Refusal> {
        if read.rows.count() == 0 {
            return Ok(Default::default());
        }
        let tables = self.tables_of_runs(read)?;
        tables.iter().flatten().for_each(|table| table.prefetch());
        let (mut numbers, mut is_inexact, mut is_suspended) = (0.., false, false);
        BUFFERS.with_borrow_mut(|(found, batch, decoded)| {
            let runs = read.rows.runs().zip(&tables).filter_map(|(run, &table)| Some((run, table?)));
            batch.for_reading(runs.flat_map(|(run, table)| run.ids().map(move |id| (table, id))));
            let mut tables = tables.iter();
            for block in read.rows.blocks() {
                found.begin_block(&block);
                let mut rows = block.iter();
                for (run, table) in block.runs().zip(&mut tables) {
                    let rows = rows.by_ref().take(run.count());
                    let Some(table) = table else {
                        rows.for_each(|_| found.deferred());
                        continue;
                    };
                    let reader = self.table_reader(table, read.kind, open.as_ref(), has_pushed);
                    is_suspended |= reader.calendar.is_suspended();
                    for ((wanted, place), i) in rows.zip(run.place..).zip(&mut numbers) {
                        let stored = table.find(batch.at(i, wanted.id)).map(|(_, row)| row);
                        is_inexact |= reader.add(
                            wanted,
                            stored,
                            open.as_mut(),
                            || may_be_pushed(place),
                            found,
                            decoded,
                        );
                    }
                }
            }
            Ok((found.finish(), is_inexact, is_suspended))
        })
    }

    /// The table of each run, unless it has been dropped.
    fn tables_of_runs(&self, read: &Read) -> Result<SmallVec<[Option<&ShardTable>; 32]>, Refusal> {
        let mut tables = SmallVec::with_capacity(read.rows.count().min(2 * self.catalog.tables.len()));
        for block in read.rows.blocks() {
            for run in block.runs() {
                tables.push(match self.table(run.table) {
                    Ok(table) if block.shape.fits(&table.spec) => Some(table),
                    Ok(_) => return Err(Malformed::Content("rows of the wrong width").into()),
                    Err(Refusal::Dropped(_)) => None,
                    Err(refusal) => return Err(refusal),
                });
            }
        }
        Ok(tables)
    }

    #[inline]
    fn table_reader<'a>(
        &self,
        table: &'a ShardTable,
        kind: ReadKind,
        open: Option<&OpenRows<'_>>,
        has_pushed: bool,
    ) -> TableReader<'a> {
        let history = open.map_or(&self.histories, |open| open.histories).get(table.id);
        let leased_for = match kind {
            ReadKind::Plain | ReadKind::Ages => None,
            ReadKind::Window { turn, is_ahead, .. } => Some((turn, is_ahead.into())),
            ReadKind::Current { step } | ReadKind::Peek { step } => Some((step, 0)),
            ReadKind::Ahead { step, .. } => Some((step, 1)),
            ReadKind::Free { steps_ahead } => {
                let lacked = steps_ahead.saturating_add(has_pushed.into());
                let next = self.histories.get(table.id).map_or(0, |committed| committed.next_step.0);
                Some((Step(next.wrapping_add(lacked.into())), lacked))
            }
        };
        let stride = if let ReadKind::Window { stride, .. } = kind { Some(stride) } else { None };
        let calendar =
            Calendar::new(&table.spec, &table.staleness, history.expect("each table has one"), stride);
        TableReader { table, kind, calendar, precision: PullPrecision::new(&table.spec), leased_for }
    }
}

impl TableReader<'_> {
    /// Answers for one row. Returns whether that is of an exact table, and may lack the open round's step.
    #[inline(always)]
    fn add(
        &self,
        WantedRow { id, held, with_state, is_kept, .. }: WantedRow,
        stored: Option<Row<'_>>,
        open: Option<&mut OpenRows<'_>>,
        may_be_pushed: impl Fn() -> bool,
        found: &mut FoundRowsBuilder,
        decoded: &mut Vec<f32>,
    ) -> bool {
        let (Self { kind, calendar, .. }, table @ ShardTable { spec, push_stats, .. }) = (self, self.table);
        let first_version = push_stats.first_version;
        planted!(Bug::RemovedRowLosesVersion, let first_version = embank_rows::Version(0));
        let (version, mut usage) = match stored {
            Some(Row { header, .. }) => (header.version, table.usage(header)),
            None => (first_version, RowUsage::default()),
        };
        // A reset raises no version, so a copy that has the state may be from before it.
        let mut is_unchanged = held == Some(version)
            && !(with_state && stored.is_some_and(|row| self.may_be_reset(row, decoded)));
        // Whether such a row takes its step is decided only when that is logged.
        let awaits_admission = stored.is_none() && table.retention.has_admission();
        let is_inexact =
            awaits_admission && calendar.is_exact() && open.as_ref().is_some_and(|it| it.has(table, id));
        let (mut stepped, mut is_previewed) = (None, false);
        if let Some(open) = open.filter(|_| !awaits_admission)
            && let Some((stepped_floats, stepped_usage)) = open.row(table, id, stored)
        {
            (stepped, is_unchanged) = (Some(stepped_floats), false);
            // A free-running round has only some of its occurrences yet, which would understate the row's pace.
            if let ReadKind::Peek { .. } = kind {
                (usage, is_previewed) = (stepped_usage, calendar.is_exact());
            }
        }
        let lease = self.lease(id, usage, awaits_admission, may_be_pushed);
        let sent = stored.filter(|_| lease.is_some() && !is_unchanged);
        let floats =
            stepped.or_else(|| Some(current_floats(spec, push_stats.state_reset_at, sent?, decoded)));
        match (lease, floats) {
            (None, _) => found.deferred(),
            (Some(lease), None) if stored.is_some() => found.unchanged(lease),
            (Some(lease), None) => found.unwritten(version, lease),
            (Some(lease), Some(floats)) => {
                let (values, state) = floats.split_at(spec.dim);
                let precision = match kind {
                    ReadKind::Plain if is_kept => self.precision.kept(),
                    ReadKind::Plain => self.precision.serving(1.0),
                    _ => self.precision.serving(calendar.samples_served(usage, lease)),
                };
                let state = if with_state { state } else { &[] };
                // Not the whole version: a restore does not keep the era in which new rows begin.
                let noise = mix(id.0 ^ mix(version.age()));
                found.row(
                    (&spec.init, id, version),
                    RowLease { is_previewed, ..lease },
                    values,
                    state,
                    precision,
                    noise,
                );
            }
        }
        is_inexact
    }

    /// Whether the row's state may have been reset since its last step.
    ///
    /// A row that is sent again under a lease is rounded anew. A restored table does not know of the reset, and must
    /// still send the same rows as the original. So under a lease the state itself decides.
    #[inline(always)]
    fn may_be_reset(&self, row: Row<'_>, decoded: &mut Vec<f32>) -> bool {
        let ShardTable { spec, push_stats, .. } = self.table;
        if self.leased_for.is_none() {
            return changed_at(row.header) < push_stats.state_reset_at;
        }
        let state = &current_floats(spec, push_stats.state_reset_at, row, decoded)[spec.dim..];
        !state.is_empty() && spec.optimizer.is_first_state(state)
    }

    /// `None` if the row is deferred.
    #[inline(always)]
    fn lease(
        &self,
        id: embank_rows::RowId,
        usage: RowUsage,
        awaits_admission: bool,
        may_be_pushed: impl Fn() -> bool,
    ) -> Option<RowLease> {
        let Some((step, lacked)) = self.leased_for else {
            return Some(RowLease { is_urgent: awaits_admission, ..RowLease::default() });
        };
        let lease = self.calendar.lease(id, usage, step, lacked);
        let would_be_late = match self.kind {
            ReadKind::Ahead { .. } if self.calendar.is_exact() => true,
            ReadKind::Ahead { .. } | ReadKind::Free { steps_ahead: 1.. } => {
                lease.is_urgent && !lease.is_lasting
            }
            _ => false,
        };
        match would_be_late {
            false => Some(lease),
            true if may_be_pushed() => None,
            // A peek would find just this.
            true => Some(self.calendar.lease(id, usage, step, 0)),
        }
    }
}
