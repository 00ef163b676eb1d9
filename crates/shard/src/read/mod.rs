//! Answers a read: its rows with their leases, and what its host has yet to hear of its tables.

pub(crate) mod clocks;
pub(crate) mod news;
mod rows;
mod with_state;

use embank_rows::TableId;
use embank_wire::{InForecast, Overlap, Read, ReadKind, Refusal, RowMarks, Rows, Sequence, TableAge};

use self::news::Listener;
use crate::apply::preview::Preview;
use crate::shard::Shard;
use crate::writers::WriterState;

impl Shard {
    /// Answers a read at the last entry applied, with the step of an `open` round on top for the rows that it has.
    /// Holding the read for `after` and `confirm` is the caller's job.
    pub fn read(
        &self,
        read: &Read,
        listener: &Listener,
        open: Option<&mut Preview>,
    ) -> Result<Rows, Refusal> {
        assert!(self.is_consistent(), "a shard serves nothing while it replays over a fuzzy scan");
        read.rows.check()?;
        let applied = match read.writer.map(|writer| (writer, self.writer(writer))) {
            None => Sequence(0),
            Some((_, WriterState::Open { applied } | WriterState::Closed { applied })) => applied,
            Some((writer, WriterState::Unknown)) if self.disowns(writer) => return Err(Refusal::GoneBack),
            Some((writer, WriterState::Unknown)) => return Err(self.writers.refuse_unknown(writer)),
        };
        if listener.is_ahead_of(&self.catalog) {
            return Err(Refusal::Busy);
        }
        let forecast = if let ReadKind::Ahead { forecast, .. } = read.kind { forecast } else { None };
        let (overlap, place) = (self.overlap_of(forecast), forecast.map_or(0, |it| it.place as usize));
        let may_be_pushed = |i| overlap.is_none_or(|it| it.reads.has(place + i));
        let is_forecast_broken = open.as_ref().is_some_and(|preview| preview.is_forecast_broken);
        let open = open.and_then(|preview| preview.open(self));
        let (found, is_inexact, is_slack_suspended) =
            self.find_rows(read, open, read.after > applied, may_be_pushed)?;
        Ok(Rows {
            id: read.id,
            position: self.applied,
            applied,
            found,
            peeked: overlap.filter(|_| place == 0).map_or_else(RowMarks::default, |it| it.pushes.clone()),
            has_forgotten_forecast: forecast.is_some_and(|it| self.overlaps.has_forgotten(it.job)),
            rounds: self.job_rounds.of(read.author),
            changed: self.exceptions(listener, &read.unheard, read.author),
            may_lack_min_count: false,
            window: self.hot_lists.asked_by(read).map(|lists| self.window_answer(lists)),
            ages: if read.kind == ReadKind::Ages { self.table_ages(listener) } else { Vec::new() },
            is_forecast_broken: is_forecast_broken || is_inexact,
            is_slack_suspended,
        })
    }

    /// About the most that the reply to `read` can take. One with too many rows is refused.
    pub fn max_reply_bytes(&self, read: &Read) -> usize {
        let forecast = if let ReadKind::Ahead { forecast, .. } = read.kind { forecast } else { None };
        let marks_bytes =
            self.overlap_of(forecast.filter(|it| it.place == 0)).map_or(0, |it| it.pushes.bytes());
        let hot_bytes = self.hot_lists.asked_by(read).map_or(0, |lists| self.max_window_answer_bytes(lists));
        let ages = if read.kind == ReadKind::Ages { self.catalog.tables.len() } else { 0 };
        let ages_bytes = ages * size_of::<(TableId, TableAge)>();
        read.rows.max_answer_bytes().min(embank_wire::MAX_ROWS_BYTES) + marks_bytes + hot_bytes + ages_bytes
    }

    fn table_ages(&self, listener: &Listener) -> Vec<(TableId, TableAge)> {
        let open = self.catalog.tables_in(&listener.tables.ids);
        open.filter_map(|(table, ())| Some((table.id, self.histories.get(table.id)?.age()))).collect()
    }

    fn overlap_of(&self, forecast: Option<InForecast>) -> Option<&Overlap> {
        forecast.and_then(|it| self.overlaps.get(it.job, it.host))
    }
}
