//! Answers a read of one table's rows, with their leases.

use embank_planted::planted;
use embank_rows::{PullPrecision, mix};
use embank_store::Row;
use embank_wire::{FoundRows, FoundRowsBuilder, ReadKind, RowLease, Step, WantedRow, WantedRows};

use super::{ShardTable, current_floats};
use crate::apply::lease::{Calendar, RowUsage};
use crate::apply::preview::TablePreview;
use crate::apply::round::{RoundTerms, Stepper};
use crate::retention::ages::changed_at;

impl ShardTable {
    /// Answers a read. Rows that have a sum in the `open` round are sent as its step would leave them, under their
    /// committed versions. `has_pushed` says whether the reader is in that round, and `may_be_pushed` whether the row
    /// at some place may be in the next round's first parts.
    ///
    /// Nothing but the arguments and the log reaches the bytes, so a retry at any replica gets the same ones.
    pub fn read(
        &self,
        wanted: &WantedRows,
        kind: ReadKind,
        open: Option<(RoundTerms, &mut TablePreview)>,
        has_pushed: bool,
        may_be_pushed: impl Fn(usize) -> bool,
    ) -> FoundRows {
        let Self { spec, staleness, retention, push_stats, .. } = self;
        let mut open = open.map(|(terms, preview)| {
            (Stepper::begin(spec, staleness, retention, &mut push_stats.history.clone(), terms), preview)
        });
        let calendar = match &open {
            Some((stepper, _)) => stepper.calendar,
            None => Calendar::new(spec, staleness, &push_stats.history),
        };
        let first_version = push_stats.first_version;
        planted!(Bug::RemovedRowLosesVersion, let first_version = embank_rows::Version(0));
        let leased_for = self.leased_for(kind, has_pushed);
        let is_early = matches!(kind, ReadKind::Ahead { .. } | ReadKind::Free { steps_ahead: 1.. });
        let (precision, probe) = (PullPrecision::new(spec), self.rows.probe(wanted.ids()));
        let mut found = FoundRowsBuilder::new(wanted.format(), spec, wanted.ids().len());

        for (i, WantedRow { id, held, with_state, is_kept }) in wanted.iter().enumerate() {
            let stored = self.rows.find(&probe, i, id).map(|slot| self.rows.row(slot));
            let is_reset = stored.is_some_and(|row| changed_at(row.header) < push_stats.state_reset_at);
            let with_first_state;
            let stored = match stored {
                Some(row) if is_reset && (with_state || open.is_some()) => {
                    with_first_state = current_floats(spec, push_stats.state_reset_at, row);
                    Some(Row { floats: &with_first_state, ..row })
                }
                other => other,
            };
            let (version, mut usage, mut floats) = match stored {
                Some(Row { header, floats }) => (header.version, RowUsage::of(header), Some(floats)),
                None => (first_version, RowUsage::default(), None),
            };
            // A reset raises no version, so a copy that has the state may be from before it.
            let mut is_unchanged = held == Some(version) && !(is_reset && with_state);
            // Whether such a row takes its step is decided only when that is logged.
            let awaits_admission = stored.is_none() && self.retention.has_admission();
            if let Some((stepper, preview)) = open.as_mut().filter(|_| !awaits_admission)
                && let Some((stepped_floats, stepped_usage)) = preview.row((spec, stepper), id, stored)
            {
                (floats, is_unchanged) = (Some(stepped_floats), false);
                // A free-running round has only some of its occurrences yet, which would understate the row's pace.
                if let ReadKind::Peek { .. } = kind {
                    usage = stepped_usage;
                }
            }
            let mut lease = match leased_for {
                Some((step, lacked)) => calendar.lease(id, usage, step, lacked),
                None => RowLease { is_urgent: awaits_admission, ..RowLease::default() },
            };
            if let Some((step, _)) = leased_for
                && is_early
                && lease.is_urgent
                && !lease.is_lasting
            {
                if may_be_pushed(i) {
                    found.deferred();
                    continue;
                }
                // A peek would find just this.
                lease = calendar.lease(id, usage, step, 0);
            }
            match floats {
                None => found.unwritten(lease),
                Some(_) if is_unchanged => found.unchanged(lease),
                Some(floats) => {
                    let (values, state) = floats.split_at(spec.dim);
                    let precision = match kind {
                        ReadKind::Plain if is_kept => precision.kept(),
                        ReadKind::Plain => precision.serving(1.0),
                        _ => precision.serving(calendar.samples_served(usage, lease)),
                    };
                    let state = if with_state { state } else { &[] };
                    // Not the whole version: a restore does not keep the era in which new rows begin.
                    let noise = mix(id.0 ^ mix(version.age()));
                    found.row((id, version), lease, values, state, precision, noise);
                }
            }
        }
        let mut found = found.finish(first_version, self.retention);
        found.has_short_leases = push_stats.history.has_short_leases;
        found
    }

    /// The step that a read's leases begin with, and how many rounds before it the rows may lack.
    fn leased_for(&self, kind: ReadKind, has_pushed: bool) -> Option<(Step, u32)> {
        match kind {
            ReadKind::Plain => None,
            ReadKind::Current { step } | ReadKind::Peek { step } => Some((step, 0)),
            ReadKind::Ahead { step, .. } => Some((step, 1)),
            ReadKind::Free { steps_ahead } => {
                let lacked = steps_ahead.saturating_add(has_pushed.into());
                Some((Step(self.push_stats.history.next_step.0.wrapping_add(lacked.into())), lacked))
            }
        }
    }
}
