//! A large round takes its rows through columns, and must leave each as a step on that row alone would.

use std::collections::BTreeMap;

use embank_rows::{Format, Init, Optimizer, RowId, Storage, TableId, TableSpec};
use embank_shard::{LogEntry, Preview};
use embank_wire::{
    Contents, Found, PushedRow, PushedRowsBuilder, Rates, Read, ReadKind, RowLease, Shape, Staleness, Step,
    TableInfo, WantedRowsBuilder,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{ADAGRAD, Logged, SGD, config};

const IDS: u64 = 150;
const HOSTS: u32 = 3;

/// Neighbours of one width share their rule or differ in it, and every third table is exact.
fn tables() -> Vec<TableInfo> {
    let kinds = [3, 16, 20, 64, 200].into_iter().flat_map(|dim| {
        [ADAGRAD, ADAGRAD, ADAGRAD, SGD, Optimizer::adam(0.1)].map(|it| TableSpec::new(dim, it, Init::Zeros))
    });
    let table = |(spec, number): (TableSpec, u32)| {
        let is_exact = number.is_multiple_of(3);
        let storage = if !is_exact && number.is_multiple_of(7) { Storage::Int16 } else { Storage::F32 };
        let staleness = Staleness { slack: Some(if is_exact { 0.0 } else { 5.0 }), ..Staleness::default() };
        TableInfo {
            staleness,
            ..TableInfo::new(TableId(number), format!("{number}"), TableSpec { storage, ..spec })
        }
    };
    kinds.zip(2..).map(table).collect()
}

/// The bits and the lease of each row that has been written.
fn rows(
    logged: &Logged,
    table: &TableInfo,
    kind: ReadKind,
    open: Option<&mut Preview>,
) -> BTreeMap<u64, (Vec<u32>, RowLease)> {
    let mut wanted = WantedRowsBuilder::default();
    wanted.begin_block(Shape::of(Format::F32, &table.spec));
    (0..IDS).for_each(|id| wanted.add_id(table.id, RowId(id)));
    let read = Read { kind, rows: wanted.finish(), ..Read::default() };
    let answer = logged.shard.read(&read, &Default::default(), open).unwrap();
    let (_, block) = answer.found.blocks(&read.rows).next().unwrap();
    let (mut reader, mut floats) = (block.reader(), vec![0.0; table.spec.dim]);
    let row = |(found, id)| {
        let Found::Row { lease, values, .. } = found else { return None };
        reader.decode(values, &Init::Zeros, RowId(id), &mut floats);
        Some((id, (floats.iter().map(|x| x.to_bits()).collect(), RowLease { is_previewed: false, ..lease })))
    };
    block.iter().zip(0..).filter_map(row).collect()
}

#[test]
fn each_row_of_a_large_round_of_many_tables_gets_the_step_and_the_lease_that_it_would_alone() {
    let (mut logged, mut rng) =
        (Logged::new(config(), SGD, Staleness::default()), SmallRng::seed_from_u64(0));
    let (tables, mut expected, mut longest) = (tables(), BTreeMap::new(), 0);
    logged.change_catalog(|catalog| catalog.tables.extend(tables.iter().cloned()));
    let writers = [(); HOSTS as usize].map(|()| logged.open());
    for step in 0..30 {
        // Large rounds and small ones take turns, so that the buffers grow and shrink.
        let (share, rate, mut sums) = ([0.5, 0.01, 0.1][step as usize % 3], rng.random(), BTreeMap::new());
        let parts = writers.map(|writer| {
            let mut builder = PushedRowsBuilder::default();
            let shape = |table: &TableInfo| Shape::of(Format::F32, &table.spec);
            for tables in tables.chunk_by(|a, b| shape(a) == shape(b)) {
                let contents = if rng.random() { Contents::OwnRates } else { Contents::Updates };
                builder.begin_block(shape(&tables[0]), contents, 0, &Default::default());
                for table in tables {
                    builder.begin_table(table.id, rate, 0);
                    for id in Vec::from_iter((0..IDS).filter(|_| rng.random_bool(share))) {
                        let gradient =
                            Vec::from_iter((0..table.spec.dim).map(|_| rng.random_range(-9.0..9.0)));
                        let sum = sums.entry((table.id, id)).or_insert_with(|| vec![0.0; gradient.len()]);
                        sum.iter_mut().zip(&gradient).for_each(|(sum, x): (&mut f32, _)| *sum += x);
                        let (updates, occurrences) = (rng.random_range(1..3), rng.random_range(2..20));
                        builder.add(PushedRow { id: RowId(id), updates, occurrences }, &gradient, 0);
                    }
                }
            }
            let mut part = logged.part(writer, None, vec![builder.finish()]);
            part.tag.as_mut().unwrap().rates = Rates::all(rate);
            part
        });

        // A preview steps one row at a time.
        let (mut preview, next) = (Preview::new(Some(Step(step)), HOSTS), Step(step + 1));
        parts.iter().for_each(|part| preview.add(&logged.shard, part));
        let peek = |table| rows(&logged, table, ReadKind::Peek { step: next }, Some(&mut preview));
        let peeked = Vec::from_iter(tables.iter().map(peek));
        logged.apply(LogEntry::Round(crate::round(Some(Step(step)), HOSTS, parts.into())));

        for (table, peeked) in tables.iter().zip(peeked) {
            let found = rows(&logged, table, ReadKind::Current { step: next }, None);
            assert!(found == peeked, "table {} in step {step}", table.id);
            longest = found.values().map(|row| row.1.due_in).fold(longest, u16::max);
            for (&key, sum) in
                sums.range((table.id, 0)..(table.id, IDS)).filter(|_| table.id.0.is_multiple_of(3))
            {
                let row = expected.entry(key).or_insert_with(|| vec![0.0; table.spec.row_floats()]);
                table.spec.optimizer.step(row, sum, rate);
                assert_eq!(found[&key.1].0, Vec::from_iter(row[..sum.len()].iter().map(|x| x.to_bits())));
            }
        }
    }
    assert!(longest > 2, "some rows have earned leases");
}
