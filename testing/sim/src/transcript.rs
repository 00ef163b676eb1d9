//! All that the trainers of a scripted job gave and got, and the two things that it is held against: the same job in a
//! calm cluster, and one plain process that trains on the joint batch.

use std::collections::BTreeMap;

use embank_cache::Rank;
use embank_rows::{Rounding, RowId, TableId, Version, accumulate};
use embank_wire::{TableInfo, Time};

use crate::windows::HotRecord;

#[derive(Default)]
pub(crate) struct Transcript {
    /// By step, worker and rank, and in the order of that trainer's calls.
    pub calls: BTreeMap<(u64, usize, Rank), Vec<(Kind, Rows)>>,
    /// Each table as the shards have it in the end.
    pub tables: Vec<Rows>,
    pub hot: HotRecord,
    /// An operator has started a new history, so the job did not reach its end.
    pub is_cut: bool,
}

/// Who makes a call, in which step, and since what true time.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub rank: Rank,
    pub step: u64,
    pub began: Time,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    Lookup,
    Read,
    Gradients { lr: f32 },
}

/// A vector for each of some rows of one table.
#[derive(Debug)]
pub(crate) struct Rows {
    pub table: TableId,
    pub ids: Vec<RowId>,
    pub values: Vec<f32>,
    /// Gradients have none.
    pub versions: Vec<Version>,
}

impl Rows {
    pub fn iter(&self) -> impl Iterator<Item = (RowId, Version, &[f32])> {
        let versions = self.versions.iter().copied().chain(std::iter::repeat(Version(0)));
        let rows = self.ids.iter().zip(versions).zip(self.values.chunks(self.values.len() / self.ids.len()));
        rows.map(|((&id, version), values)| (id, version, values))
    }

    fn assert_same_bits(&self, calm: &Self, what: std::fmt::Arguments) {
        for (own, calm) in self.iter().zip(calm.iter()) {
            let is_same = own.2.iter().map(|it| it.to_bits()).eq(calm.2.iter().map(|it| it.to_bits()));
            assert!(
                is_same && (own.0, own.1) == (calm.0, calm.1),
                "unrepeatable: {what}, table {} has {own:?}, but {calm:?} in a calm run",
                self.table
            );
        }
    }
}

impl Transcript {
    /// Panics unless every value and version has the bits that it had in the `calm` run.
    pub fn compare(&self, calm: &Self) {
        for (key @ (step, worker, rank), calls) in &self.calls {
            for ((kind, rows), (_, calm)) in calls.iter().zip(&calm.calls[key]) {
                rows.assert_same_bits(
                    calm,
                    format_args!("in step {step}'s {kind:?} of worker {worker}, trainer {rank}"),
                );
            }
        }
        if !self.is_cut {
            assert!(self.calls.keys().eq(calm.calls.keys()), "unrepeatable: the runs took other steps");
            for (rows, calm) in self.tables.iter().zip(&calm.tables) {
                rows.assert_same_bits(calm, format_args!("in the end"));
            }
        }
    }

    /// Panics unless every lookup of a table, and its end, are equal to those of plain synchronous training.
    pub fn compare_with_plain_training(&self, table: &TableInfo) {
        let (mut plain, mut versions) = (PlainTable { table, rows: BTreeMap::new() }, BTreeMap::new());
        let calls = self.calls.iter().flat_map(|(key, calls)| calls.iter().map(move |call| (key, call)));
        let calls = Vec::from_iter(calls.filter(|(_, (_, rows))| rows.table == table.id));
        for of_one_step in calls.chunk_by(|a, b| a.0.0 == b.0.0) {
            let (mut sums, mut rate) = (BTreeMap::new(), 0.0);
            for of_one_host in of_one_step.chunk_by(|a, b| a.0.1 == b.0.1) {
                let mut host_sums = BTreeMap::new();
                for ((step, ..), (kind, rows)) in of_one_host {
                    match *kind {
                        Kind::Lookup => plain.check(rows, format_args!("in step {step}")),
                        Kind::Read => {}
                        Kind::Gradients { lr } => {
                            rows.iter().for_each(|(id, _, gradient)| add(&mut host_sums, id, gradient));
                            rate = lr;
                        }
                    }
                }
                host_sums.iter().for_each(|(&id, sum)| add(&mut sums, id, sum));
            }
            for (id, mut sum) in sums {
                let (optimizer, row) = (table.spec.optimizer, plain.row(id));
                if optimizer.decays() {
                    sum.iter_mut()
                        .zip(&*row)
                        .for_each(|(sum, value)| *sum += optimizer.weight_decay() * value);
                }
                optimizer.step(row, &sum, rate);
                let version: &mut Version = versions.entry(id).or_default();
                *version = version.next();
                table.spec.round(row, Rounding::Random(id, *version));
            }
        }
        for rows in self.tables.iter().filter(|rows| rows.table == table.id && !self.is_cut) {
            plain.check(rows, format_args!("in the end"));
        }
    }
}

struct PlainTable<'a> {
    table: &'a TableInfo,
    /// Values, and then the optimizer's state.
    rows: BTreeMap<RowId, Vec<f32>>,
}

impl PlainTable<'_> {
    fn row(&mut self, id: RowId) -> &mut [f32] {
        self.rows.entry(id).or_insert_with(|| {
            let mut floats = vec![0.0; self.table.spec.row_floats()];
            self.table.spec.create(id, &mut floats);
            floats
        })
    }

    fn check(&mut self, rows: &Rows, when: std::fmt::Arguments) {
        for (id, _, values) in rows.iter() {
            let plain = &self.row(id)[..values.len()];
            assert!(
                values == plain,
                "inexact: {when} row {id} of table {} is {values:?}, and not {plain:?}",
                rows.table
            );
        }
    }
}

fn add(sums: &mut BTreeMap<RowId, Vec<f32>>, id: RowId, term: &[f32]) {
    sums.entry(id).and_modify(|sum| accumulate(sum, term, 1.0)).or_insert_with(|| term.to_vec());
}
