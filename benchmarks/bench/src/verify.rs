//! After a run: do the updates add up, what are the final rows, and how good is the model?

use std::fmt;
use std::sync::Arc;

use anyhow::Result;
use embank_rows::{Batch, RowId, Version, mix};
use embank_wire::RetentionCounts;
use embank_wire::transfer::TableStats;
use indicatif::HumanCount;
use serde::Serialize;

use crate::collector::bar;
use crate::job::Job;
use crate::model::{Input, Model};
use crate::record::Record;
use crate::score::Score;
use crate::store::EmbankStore;
use crate::update_counts::Merging;
use crate::workload::Reader;

const DEFAULT_HELDOUT: u64 = 1_000_000;
/// Wide samples take long to read back, so fewer of them are scored by default.
const DEFAULT_HELDOUT_IDS: u64 = 50_000_000;
/// Large, so that the hot rows are read only a few times.
const IDS_PER_READ: usize = 1 << 20;

/// What the workers counted, beside what the servers hold.
#[derive(Default, Serialize)]
pub(crate) struct Check {
    pub updates_acknowledged: u64,
    /// Killed workers' updates, any number of which may have been applied.
    pub updates_in_doubt: u64,
    /// Those that were not admitted count too.
    pub updates_applied: u64,
    pub rows_in_table: Option<u64>,
    /// Ids that are counted, and have no row yet.
    pub candidates: u64,
    pub retention: RetentionCounts,
    /// The rows whose versions were also read back and compared with their own counts of updates.
    pub rows_read_back: u64,
    pub rows_wrong: u64,
}

impl Check {
    /// Compares the totals alone.
    pub(crate) fn of_totals(record: &Record, updates_applied: u64) -> Self {
        let Record { updates_acknowledged, updates_in_doubt, .. } = *record;
        Self { updates_acknowledged, updates_in_doubt, updates_applied, ..Self::default() }
    }

    /// Compares the totals, and the counted rows one by one.
    pub(crate) fn of_table(job: &Job, record: &Record, table: &mut EmbankStore) -> Result<Self> {
        let TableStats { rows, updates: updates_applied, candidates, retention, .. } = table.table_stats()?;
        let mut check = Self {
            rows_in_table: Some(rows),
            candidates,
            retention,
            ..Self::of_totals(record, updates_applied)
        };
        let merging = merging(job, record);
        // A row that was not admitted or was removed has had no step, and a later one counts from its own start.
        // The shards' own counts of those are no excuse in a table that should keep everything.
        let has_all_rows = job.table.retention().keeps_all() || retention == RetentionCounts::default();
        let allows = |id, version: Version| match has_all_rows {
            true => record.expected.allows(id, version.0, merging),
            false => version.age() == 0 || record.expected.allows(id, version.age(), Merging::UpTo(u32::MAX)),
        };
        for ids in record.expected.ids().chunks(IDS_PER_READ / 16) {
            let versions = table.read(&Arc::new(Batch::new(ids)))?.1;
            let wrong = ids.iter().zip(versions).filter(|&(&id, version)| !allows(id, version));
            check.rows_wrong += wrong.count() as u64;
            check.rows_read_back += ids.len() as u64;
        }
        Ok(check)
    }

    pub(crate) fn passed(&self) -> bool {
        let extra = self.updates_applied.checked_sub(self.updates_acknowledged);
        self.rows_wrong == 0 && extra.is_some_and(|extra| extra <= self.updates_in_doubt)
    }
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (applied, acknowledged) =
            (HumanCount(self.updates_applied), HumanCount(self.updates_acknowledged));
        write!(f, "{applied} updates applied for {acknowledged} acknowledged")?;
        if self.updates_in_doubt > 0 {
            write!(f, " and up to {} by killed workers", HumanCount(self.updates_in_doubt))?;
        }
        if self.retention.updates_not_admitted > 0 {
            write!(f, " ({} not admitted)", HumanCount(self.retention.updates_not_admitted))?;
        }
        if self.rows_read_back > 0 {
            write!(
                f,
                "; {} of {} rows read back are wrong",
                self.rows_wrong,
                HumanCount(self.rows_read_back)
            )?;
        }
        Ok(())
    }
}

/// A solo job takes one optimizer step for each training step, and so does a synchronous one without leases, unless
/// a worker dies in the middle of one.
fn merging(job: &Job, record: &Record) -> Merging {
    let ((spec, _), staleness) = (job.declaration(0), job.table.staleness());
    let is_exact =
        spec.hosts == 1 || (spec.is_synchronous && staleness.longest_lease(&job.spec().optimizer) == 0);
    if is_exact && record.updates_in_doubt == 0 {
        Merging::ByStep
    } else {
        Merging::UpTo(staleness.write_bound)
    }
}

/// A hash of every bit of these rows, in any order. They are the slice of the table whose updates were counted, which
/// depends on the ids alone and is the whole of a small table.
pub(crate) fn digest(ids: &[RowId], mut read: impl FnMut(&Arc<Batch>) -> Result<Vec<f32>>) -> Result<String> {
    let mut sum = 0u64;
    for ids in ids.chunks(IDS_PER_READ / 16) {
        let values = read(&Arc::new(Batch::new(ids)))?;
        for (id, row) in ids.iter().zip(values.chunks_exact(values.len() / ids.len())) {
            sum = sum.wrapping_add(
                row.iter().fold(mix(id.0), |hash, value| mix(hash ^ u64::from(value.to_bits()))),
            );
        }
    }
    Ok(format!("{sum:016x}"))
}

/// Scores the rows that `read` gives on held-out samples, drawn as at the end of the run. `None` if
/// the workload has no labels.
pub(crate) fn score(
    job: &Job,
    clock: u64,
    mut read: impl FnMut(&Arc<Batch>) -> Result<Vec<f32>>,
) -> Result<Option<Score>> {
    if !job.workload.open(Reader::Worker(0))?.is_labelled() {
        return Ok(None);
    }
    let mut stream = job.workload.open(Reader::HeldOut)?;
    let width = stream.take(0, clock)?.width;
    let default = DEFAULT_HELDOUT.min(DEFAULT_HELDOUT_IDS / width as u64);
    let wanted = job.training.heldout.or(stream.length()).unwrap_or(default);
    let wanted = wanted.min(stream.length().unwrap_or(u64::MAX)) as usize;
    let chunk = IDS_PER_READ.div_ceil(width);
    let (mut model, bar) = (Model::new(job.table.dim, 0), bar("scoring", wanted as u64));
    let mut predictions = Vec::with_capacity(wanted);
    while predictions.len() < wanted {
        let samples = stream.take(chunk.min(wanted - predictions.len()), clock)?;
        let batch = Arc::new(samples.batch());
        let logits =
            model.logits(Input { values: &read(&batch)?, inverse: batch.inverse(), width: samples.width });
        predictions.extend(logits.into_iter().zip(samples.labels));
        bar.set_position(predictions.len() as u64);
    }
    Ok(Some(Score::of(predictions)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_check_fails_on_a_lost_update_a_repeated_one_or_a_wrong_row() {
        let passes = |updates_applied, updates_in_doubt, rows_wrong| {
            Check {
                updates_acknowledged: 10,
                updates_applied,
                updates_in_doubt,
                rows_wrong,
                ..Check::default()
            }
            .passed()
        };
        assert!(passes(10, 0, 0) && passes(12, 2, 0));
        assert!(!passes(9, 2, 0) && !passes(11, 0, 0) && !passes(13, 2, 0) && !passes(10, 0, 1));
    }
}
