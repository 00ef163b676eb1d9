//! Refusing a step of an exact job that cannot fit in its host's share of a round.
//!
//! It counts only what the step is sure to push, so it refuses none that fits. The size of compact gradients, and which
//! leased rows fall due, show only when a lane encodes the step. That then [reports](crate::command::Report::Inexact) it.

use std::sync::Arc;

use embank_rows::ShardId;
use embank_wire::{Cause, Error, Lost, PushedRowsBuilder, Rates, Result, Shape, Time};

use super::Group;
use super::by_table::ByTable;
use crate::batch::Pack;
use crate::command::Objection;
use crate::config::Mode;
use crate::lane::room::Room;

impl Group {
    /// Ends the job if the last trainer's `packs` make the step too large. None of the host's gradients is then sent,
    /// and those that its other trainers have handed over are reported as refused.
    pub(super) fn check_share(&mut self, now: Time, packs: &[Arc<Pack>], objection: Objection) -> Result<()> {
        let is_in_round = self.config.mode() == Mode::Synchronous && !self.terms.has_left;
        let is_void = objection.max(self.steps.objection) == Objection::Raised;
        // A lone host's row takes one step, whether in the round or after it.
        let Some(job) = self.config.job.as_ref().filter(|job| is_in_round && !is_void && job.hosts > 1)
        else {
            return Ok(());
        };
        let packs = Vec::from_iter(self.steps.packs().chain(packs));
        let share = Room::share_of_round(job.hosts, 2, &Rates::default());
        let Some(shard) = self.overfull_shard(&packs, share) else { return Ok(()) };
        let detail = format!(
            "in step {} host {} has more gradients for shard {shard} than its share of a round, so that step could not \
             be exact, and none of them is applied. Use more shards, smaller batches or a smaller wire format",
            self.steps.next, job.host
        );
        let reason = Error::from(Cause::JobEnded { job: job.name.clone(), detail });
        for (table, refused) in self.steps.discard_gradients().into_iter().filter(|it| it.1 > 0) {
            self.tables.lose(table, Lost { refused, unknown: 0, reason: reason.clone().into() });
        }
        self.end_job_with(now, reason.clone());
        Err(reason)
    }

    fn overfull_shard(&self, packs: &[&Arc<Pack>], share: Room) -> Option<ShardId> {
        let (mut shapes, mut all_rows, mut widest) = (ByTable::<Option<Shape>>::default(), 0, 0);
        for section in packs.iter().flat_map(|pack| &pack.sections) {
            if let Some(table) =
                self.tables.for_writing(section.table).ok().filter(|it| it.longest_lease == 0)
            {
                let shape = Shape::of(table.format, table.spec());
                shapes[section.table] = Some(shape);
                all_rows += section.batch.distinct().len();
                widest = widest.max(PushedRowsBuilder::min_row_bytes(shape, 1));
            }
        }
        // A push takes a row only while it has room for a block besides.
        let fits = |rows, bytes| rows == 0 || share.holds(rows, bytes + PushedRowsBuilder::MAX_BLOCK_BYTES);
        if fits(all_rows, all_rows * widest) {
            return None;
        }
        (0..self.config.shards).map(ShardId).find(|&shard| {
            let count = packs.iter().map(|pack| pack.rows_of(shard).len()).sum();
            if fits(count, count * widest) {
                return false;
            }
            let rows = packs.iter().flat_map(|pack| pack.rows_of(shard));
            let exact = rows.filter(|row| shapes[row.table].is_some());
            let mut keys = Vec::from_iter(exact.map(|row| (row.table, row.id)));
            let bytes_of =
                |table, updates| shapes[table].map_or(0, |it| PushedRowsBuilder::min_row_bytes(it, updates));
            if fits(keys.len(), keys.iter().map(|key| bytes_of(key.0, 1)).sum()) {
                return false;
            }
            // A row that several trainers have is pushed once.
            keys.sort();
            let distinct = keys.chunk_by(|a, b| a == b);
            !fits(distinct.clone().count(), distinct.map(|same| bytes_of(same[0].0, same.len())).sum())
        })
    }
}
