//! Shows readers the step that an open round will take, before it is logged. It works on copies, and changes no row.

use std::collections::BTreeMap;

use embank_rows::{RowId, TableId, TableSpec};
use embank_store::Row;
use embank_wire::{LogIndex, Push, Step, TablePush};

use crate::apply::lease::RowUsage;
use crate::apply::round::{Mean, Round, RoundTerms, Stepper};
use crate::apply::sums::Sums;
use crate::shard::Shard;

/// Some of an open round's parts, added up once for all readers.
pub struct Preview {
    step: Option<Step>,
    hosts: u32,
    tables: BTreeMap<TableId, TablePreview>,
}

pub(crate) struct TablePreview {
    rate: Mean,
    sums: Sums,
    /// Every host asks for the hottest rows, so each is stepped for the first and kept for the rest.
    stepped: SteppedRows,
}

/// They hold until the sums change, or the shard applies another entry.
#[derive(Default)]
struct SteppedRows {
    applied: LogIndex,
    /// For each of the sums, which of these rows it has made, if any.
    numbers: Vec<Option<u32>>,
    usages: Vec<RowUsage>,
    floats: Vec<f32>,
}

impl Preview {
    /// Of a round that has no parts yet.
    pub fn new(step: Option<Step>, hosts: u32) -> Self {
        Self { step, hosts, tables: BTreeMap::new() }
    }

    /// Adds a part that `shard` has checked.
    pub fn add(&mut self, shard: &Shard, push: &Push) {
        for &(id, rate) in push.tag.iter().flat_map(|tag| &tag.rates) {
            if let Some((preview, _)) = self.change(shard, id) {
                preview.rate.add(rate);
            }
        }
        for TablePush { table, rows } in &push.tables {
            if let Some((preview, spec)) = self.change(shard, *table) {
                preview.sums.add(spec, rows);
            }
        }
    }

    /// The memory of the rows that were stepped for readers.
    pub fn stepped_bytes(&self) -> usize {
        self.tables.values().map(|it| size_of_val(&it.stepped.floats[..])).sum()
    }

    /// Whether the round has rows or a rate for `table`.
    pub fn trains(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    /// One table's part, for a shard that has `applied` the log up to there.
    pub(crate) fn of_table(
        &mut self,
        table: TableId,
        applied: LogIndex,
    ) -> Option<(RoundTerms, &mut TablePreview)> {
        let preview = self.tables.get_mut(&table)?;
        if preview.stepped.applied != applied {
            preview.stepped =
                SteppedRows { applied, numbers: vec![None; preview.sums.len()], ..Default::default() };
        }
        let (step, hosts, rate) = (self.step, self.hosts, preview.rate.get());
        Some((RoundTerms { step, hosts, rate, is_exact: false, rules: Round::RULES }, preview))
    }

    fn change<'a>(&mut self, shard: &'a Shard, id: TableId) -> Option<(&mut TablePreview, &'a TableSpec)> {
        let spec = &shard.tables.get(&id)?.spec;
        let preview = self.tables.entry(id).or_insert_with(|| TablePreview {
            rate: Mean::default(),
            sums: Sums::new(shard.config.hash_seed),
            stepped: SteppedRows::default(),
        });
        preview.stepped = SteppedRows::default();
        Some((preview, spec))
    }
}

impl TablePreview {
    /// The floats and usage that the round would leave row `id` with, if it has a gradient for it.
    #[inline]
    pub fn row(
        &mut self,
        (spec, stepper): (&TableSpec, &mut Stepper),
        id: RowId,
        stored: Option<Row<'_>>,
    ) -> Option<(&[f32], RowUsage)> {
        let (place, sum) = self.sums.find(id)?;
        let (SteppedRows { numbers, usages, floats, .. }, width) = (&mut self.stepped, spec.row_floats());
        let number = *numbers[place].get_or_insert_with(|| {
            let start = floats.len();
            match stored {
                Some(row) => floats.extend_from_slice(row.floats),
                None => {
                    floats.resize(start + width, 0.0);
                    spec.create(id, &mut floats[start..]);
                }
            }
            let usage = stored.map_or(RowUsage::default(), |row| RowUsage::of(row.header));
            usages.push(stepper.step(&mut floats[start..], usage, sum));
            usages.len() as u32 - 1
        }) as usize;
        Some((&floats[number * width..][..width], usages[number]))
    }
}
