//! Shows readers the step that an open round will take, before it is logged. It works on copies, and changes no row.

use embank_planted::planted;
use embank_rows::{Rounding, RowId, TableId, Version};
use embank_store::Row;
use embank_wire::{LogIndex, Push, Rates, Step};

use crate::apply::histories::{Histories, RoundTerms};
use crate::apply::lease::RowUsage;
use crate::apply::rates::RoundRates;
use crate::apply::round::Round;
use crate::apply::steps::Stepper;
use crate::apply::sums::Sums;
use crate::shard::Shard;
use crate::table::{ShardTable, current_floats};

/// Some of an open round's parts, added up once for all readers.
pub struct Preview {
    terms: RoundTerms,
    named_rates: RoundRates,
    rates: Rates,
    /// `None` until the first part.
    sums: Option<Sums>,
    /// See [`embank_wire::Rows::is_forecast_broken`].
    pub(crate) is_forecast_broken: bool,
    /// They hold until the sums change, or the shard applies another entry.
    stepped: Option<SteppedRows>,
}

/// Every host asks for the hottest rows, so each is stepped for the first and kept for the rest.
struct SteppedRows {
    applied: LogIndex,
    /// With the round in them.
    histories: Histories,
    /// For each of the sums that has been stepped: where its floats begin, and its usage.
    rows: Vec<Option<(usize, RowUsage)>>,
    floats: Vec<f32>,
}

/// A [`Preview`] that is up to date with its shard.
pub(crate) struct OpenRows<'a> {
    pub histories: &'a Histories,
    terms: RoundTerms,
    sums: &'a Sums,
    rows: &'a mut [Option<(usize, RowUsage)>],
    floats: &'a mut Vec<f32>,
    scratch: Vec<f32>,
}

impl Preview {
    /// The preview of a round that has no parts yet.
    pub fn new(step: Option<Step>, hosts: u32) -> Self {
        let terms = RoundTerms {
            step,
            hosts,
            is_exact: true,
            rules: Round::RULES,
            trained_steps: 1,
            ..Default::default()
        };
        let (named_rates, rates) = (RoundRates::new(step), Rates::default());
        Self { terms, named_rates, rates, sums: None, is_forecast_broken: false, stepped: None }
    }

    /// Adds a part that `shard` has checked.
    pub fn add(&mut self, shard: &Shard, push: &Push) {
        self.terms.is_exact &= push.tag.as_ref().is_some_and(|tag| tag.is_exact);
        if let Some(tag) = &push.tag {
            self.named_rates.add(&tag.rates);
            self.rates = self.named_rates.means();
            self.is_forecast_broken |= tag.breaks_forecast;
        }
        let sums = self.sums.get_or_insert_with(|| Sums::borrow(shard.config.hash_seed));
        sums.mentions.count(&shard.tables, push, 0);
        sums.add_and_keep(push);
        self.stepped = None;
    }

    /// The memory of the rows that were stepped for readers.
    pub fn stepped_bytes(&self) -> usize {
        self.stepped.as_ref().map_or(0, |it| size_of_val(&it.floats[..]))
    }

    /// Whether the round has rows or a rate for `table`.
    pub fn trains(&self, table: TableId) -> bool {
        self.rates.contains(table) || self.sums.as_ref().is_some_and(|sums| sums.mentions.has_table(table))
    }

    pub(crate) fn open(&mut self, shard: &Shard) -> Option<OpenRows<'_>> {
        let sums = self.sums.as_ref()?;
        self.stepped.take_if(|it| it.applied != shard.applied);
        let SteppedRows { histories, rows, floats, .. } = self.stepped.get_or_insert_with(|| {
            let mut histories = shard.histories.clone();
            let default_rate = |id| Some((id, shard.tables.get(&id)?.spec.optimizer.lr()));
            histories.note_round(
                self.terms,
                &self.rates,
                sums.mentions.tables().iter().filter_map(|it| default_rate(it.id)),
            );
            SteppedRows {
                applied: shard.applied,
                histories,
                rows: vec![None; sums.mentions.distinct_rows()],
                floats: Vec::new(),
            }
        });
        Some(OpenRows { histories, terms: self.terms, sums, rows, floats, scratch: Vec::new() })
    }
}

impl Drop for Preview {
    fn drop(&mut self) {
        self.sums.take().into_iter().for_each(Sums::give_back);
    }
}

impl OpenRows<'_> {
    /// Whether the round has a gradient for a row.
    pub fn has(&self, table: &ShardTable, id: RowId) -> bool {
        self.sums.find(table.id, id, table.spec.dim).is_some()
    }

    /// The floats and usage that the round would leave row `id` with, if it has a gradient for it.
    #[inline]
    pub fn row(
        &mut self,
        table: &ShardTable,
        id: RowId,
        stored: Option<Row<'_>>,
    ) -> Option<(&[f32], RowUsage)> {
        let (number, sum, gradient) = self.sums.find(table.id, id, table.spec.dim)?;
        let (floats, width) = (&mut *self.floats, table.spec.row_floats());
        let (start, usage) = *self.rows[number].get_or_insert_with(|| {
            let start = floats.len();
            match stored {
                Some(row) => {
                    let reset_at = table.push_stats.state_reset_at;
                    floats.extend_from_slice(current_floats(&table.spec, reset_at, row, &mut self.scratch));
                }
                None => {
                    floats.resize(start + width, 0.0);
                    table.spec.create(id, &mut floats[start..]);
                }
            }
            let usage = stored.map_or(RowUsage::default(), |row| table.usage(row.header));
            let history = self.histories.get(table.id).expect("each table has one");
            let (stepper, floats) = (Stepper::new(table, history, self.terms), &mut floats[start..]);
            let usage = stepper.step(floats, usage, sum, gradient, &mut self.scratch);
            planted!(Bug::PeekIsNotRounded, return (start, usage));
            let version = stored.map_or(table.push_stats.first_version, |row| row.header.version);
            table.spec.round(floats, Rounding::Random(id, Version(version.0.saturating_add(1))));
            (start, usage)
        });
        Some((&floats[start..][..width], usage))
    }
}
