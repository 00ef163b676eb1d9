use embank_rows::{
    Format, Init, Optimizer, Precision, RowId, TableId, TableSpec, Version, accumulate, mean_square, mix,
};

use super::*;
use crate::Shape;

const TABLE: TableId = TableId(1);
const NARROW: Shape = Shape { format: Format::F32, dim: 1, state_floats: 1 };

fn read_of(shape: Shape, rows: impl IntoIterator<Item = WantedRow>) -> WantedRows {
    let mut builder = WantedRowsBuilder::default();
    builder.begin_block(shape);
    rows.into_iter().for_each(|row| builder.add(row));
    builder.finish()
}

fn plain(id: u64) -> WantedRow {
    WantedRow { table: TABLE, id: RowId(id), held: None, with_state: false, is_kept: false }
}

fn rows_in(wanted: &WantedRows) -> Vec<WantedRow> {
    wanted.blocks().flat_map(|block| block.iter()).collect()
}

fn answer_to(wanted: &WantedRows) -> FoundRowsBuilder {
    let mut builder = FoundRowsBuilder::default();
    builder.begin_block(&wanted.blocks().next().unwrap());
    builder
}

#[test]
fn an_answer_stays_within_its_reads_bound_whatever_its_blocks() {
    for (format, dim, rows) in [Format::F32, Format::Int8, Format::Compact]
        .into_iter()
        .flat_map(|format| [1, 8, 64, 1024].map(|dim| (format, dim)))
        .flat_map(|(format, dim)| [1, 2, 33, 120].map(|rows| (format, dim, rows)))
    {
        let (shape, mut builder) = (Shape { format, dim, state_floats: 1 }, WantedRowsBuilder::default());
        for _ in 0..3 {
            builder.begin_block(shape);
            (0..rows).for_each(|id| builder.add_id(TableId(id as u32), RowId(id)));
        }
        let (wanted, mut found) = (builder.finish(), FoundRowsBuilder::default());
        let lease = RowLease { due_in: u16::MAX, max_occurrences: u32::MAX, ..RowLease::default() };
        for block in wanted.blocks() {
            found.begin_block(&block);
            for WantedRow { id, .. } in block.iter() {
                let (row, values) = ((&Init::Zeros, id, Version(u64::MAX)), normal_row(id.0, dim, 1.0));
                found.row(row, lease, &values, &[1.0], Precision::FINEST, mix(id.0));
            }
        }
        let found = found.finish();
        assert!(found.bytes() <= wanted.max_answer_bytes(), "{rows} rows of {shape:?}");
        assert_eq!(found.blocks(&wanted).flat_map(|(_, block)| block.iter()).count(), wanted.count());
    }
}

#[test]
fn wanted_rows_tell_version_zero_from_nothing_held() {
    let wanted = [(0, None, true), (u64::MAX, Some(0), false), (5, Some(u64::MAX), true)].map(
        |(id, held, with_state)| WantedRow {
            table: TableId(id as u32),
            id: RowId(id),
            held: held.map(Version),
            with_state,
            is_kept: id == 5,
        },
    );
    for wanted in [&wanted[..], &wanted[1..], &wanted[1..2]] {
        assert_eq!(rows_in(&read_of(NARROW, wanted.iter().copied())), wanted);
    }
}

#[test]
fn rows_that_are_all_wanted_alike_take_only_their_ids() {
    let wanted = |count| (0..count).map(|id| WantedRow { with_state: true, ..plain(id) });
    let (few, many) = (read_of(NARROW, wanted(2)), read_of(NARROW, wanted(12)));
    assert_eq!((many.bytes() - few.bytes(), rows_in(&many)), (80, wanted(12).collect()));
}

/// Sends `rows` in one answer, and returns them as they arrive, with the answer's size.
fn answer(format: Format, rows: &[Vec<f32>]) -> (Vec<Vec<f32>>, usize) {
    let spec = TableSpec::new(rows[0].len(), Optimizer::sgd(1.0), Init::Zeros);
    let wanted = read_of(Shape::of(format, &spec), (0..rows.len() as u64).map(plain));
    let mut builder = answer_to(&wanted);
    for (id, row) in (0..).zip(rows) {
        builder.row(
            (&spec.init, RowId(id), Version(1)),
            RowLease::default(),
            row,
            &[],
            Precision::FINEST,
            mix(id),
        );
    }
    let found = builder.finish();
    assert!(found.bytes() <= wanted.max_answer_bytes());
    let (_, block) = found.blocks(&wanted).next().unwrap();
    let mut reader = block.reader();
    let decode = |(id, found)| {
        let (Found::Row { values, .. }, mut row) = (found, vec![0.0; spec.dim]) else { unreachable!() };
        reader.decode(values, &spec.init, RowId(id), &mut row);
        row
    };
    ((0..).zip(block.iter()).map(decode).collect(), found.bytes())
}

fn normal_row(id: u64, dim: usize, std: f32) -> Vec<f32> {
    let mut row = vec![0.0; dim];
    Init::Normal { mean: 0.0, std, seed: 0 }.fill(RowId(id), &mut row);
    row
}

#[test]
fn a_row_arrives_within_about_a_hundredth_of_its_length_however_far_one_column_stands_out() {
    for format in [Format::Int8, Format::Compact] {
        for dim in [16, 64, 1000, 4096] {
            let row = |id: u64| {
                let size = [1e-9, 1.0, 1e9][id as usize % 3];
                let mut row = normal_row(id, dim, size * 0.95f32.powi(id as i32));
                row[id as usize % dim] = size;
                row
            };
            let sent = Vec::from_iter((0..200).map(row));
            let (arrived, _) = answer(format, &sent);
            assert_eq!(arrived.len(), sent.len());
            for (mut error, sent) in arrived.into_iter().zip(sent) {
                accumulate(&mut error, &sent, -1.0);
                let share = (mean_square(&error) / mean_square(&sent)).sqrt();
                assert!(share < 0.016, "{format} errs by {share} with {dim} floats");
            }
        }
    }
}

#[test]
fn zeros_and_the_smallest_and_largest_floats_leave_their_neighbours_in_place() {
    let sizes = [0.0, -0.0, 1e-45, -1e-39, 1e-37, -1e-33, 1.0, -1e14, 1e38, f32::MAX, f32::MIN];
    for (format, narrowest) in [(Format::Int8, 1), (Format::Compact, 1025)] {
        for dim in [narrowest, narrowest + 63, embank_rows::MAX_DIM] {
            let row = |(&size, rest): (&f32, f32)| {
                Vec::from_iter((0..dim).map(|column| if column == 0 { size } else { size * rest }))
            };
            let shapes = sizes.iter().flat_map(|size| [0.0, 0.004, 1.0].map(|rest| (size, rest)));
            let sent = Vec::from_iter(shapes.map(row));
            let (arrived, _) = answer(format, &sent);
            assert_eq!(arrived.len(), sent.len());
            for (arrived, sent) in arrived.iter().zip(&sent).filter(|(_, sent)| sent[0].abs() <= 1e38) {
                let most = sent[0].abs() / 100.0 + 2.0 * f32::MIN_POSITIVE;
                let is_near = arrived.iter().zip(sent).all(|(a, b)| (a - b).abs() <= most);
                assert!(is_near, "{format}, {dim} floats of {}: {}", sent[0], arrived[0]);
            }
        }
    }
}

#[test]
fn corrections_have_no_bias_and_ordinary_rows_need_few() {
    let mut row = vec![0.003; 64];
    row[0] = 1.0;
    let (arrived, _) = answer(Format::Int8, &vec![row.clone(); 10_000]);
    for (column, &sent) in row.iter().enumerate() {
        let mean = arrived.iter().map(|it| f64::from(it[column])).sum::<f64>() / 1e4;
        assert!((mean - f64::from(sent)).abs() < 2e-6, "{mean} for {sent}");
    }
    let ordinary = Vec::from_iter((0..1000).map(|id| normal_row(id, 64, 1.0)));
    assert!(answer(Format::Int8, &ordinary).1 < 1000 * (2 + 66 + 3));
}

#[test]
fn only_the_floats_that_are_sent_take_room() {
    let lease = RowLease {
        due_in: u16::MAX,
        is_lasting: true,
        is_urgent: true,
        max_occurrences: u32::MAX,
        is_previewed: false,
    };
    let (version, none) = (Version::new(2, 300), RowLease::default());
    let (wanted, row) = (read_of(NARROW, (0..6).map(plain)), (&Init::Zeros, RowId(7), version));
    let mut builder = answer_to(&wanted);
    builder.unwritten(Version(0), none);
    builder.unwritten(Version::new(3, 0), lease);
    builder.row(row, lease, &[1.0], &[2.5], Precision::FINEST, 0);
    builder.deferred();
    builder.row(row, none, &[3.0], &[], Precision::FINEST, 0);
    builder.unchanged(lease);
    let found = builder.finish();
    assert!(found.0.ends_with(&[&[8][..], &1f32.to_le_bytes(), &3f32.to_le_bytes()].concat()));
    let values = |row| FoundValues { row, is_change: false, is_corrected: false };
    assert_eq!(
        found.blocks(&wanted).flat_map(|(_, block)| block.iter()).collect::<Vec<_>>(),
        [
            Found::Unwritten { version: Version(0), lease: none },
            Found::Unwritten { version: Version::new(3, 0), lease },
            Found::Row { version, lease, values: values(0), state: &2.5f32.to_le_bytes() },
            Found::Deferred,
            Found::Row { version, lease: none, values: values(1), state: &[] },
            Found::Unchanged { lease },
        ]
    );
}
