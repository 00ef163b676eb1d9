use bytes::Bytes;
use embank_rows::{
    Basis, Format, Init, KeptGradient, Optimizer, Precision, RowId, RowUpdate, TableId, TableSpec, Uses, mix,
};
use proptest::prelude::*;

use super::*;
use crate::{Refusal, Shape, Verdict, frame};

const ROW: PushedRow = PushedRow { id: RowId(u64::MAX), updates: 3, occurrences: 300 };

fn spec(dim: usize) -> TableSpec {
    let optimizer = Optimizer::Adagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0, weight_decay: 0.0 };
    TableSpec::new(dim, optimizer, Init::Zeros)
}

fn builder(format: Format, spec: &TableSpec, contents: Contents) -> PushedRowsBuilder {
    let mut builder = PushedRowsBuilder::default();
    builder.begin_block(Shape::of(format, spec), contents, 1, &Basis::default());
    builder.begin_table(TableId(1), 0.1, 0);
    builder
}

fn push_as(contents: Contents, spec: &TableSpec, row: PushedRow, update: RowUpdate<'_>) -> PushedRows {
    let mut builder = builder(Format::F32, spec, contents);
    builder.add_update(row, update, Precision::FINEST, 0);
    builder.finish()
}

fn push(row: PushedRow, gradient: &[f32], state: &[f32], lr: f32) -> PushedRows {
    push_as(Contents::Updates, &spec(1), row, RowUpdate { steps: 3, state, ..RowUpdate::plain(gradient, lr) })
}

fn check(rows: &PushedRows, spec: &TableSpec) -> Result<(), Refusal> {
    rows.check(|_| Ok(spec))
}

fn only_block(rows: &PushedRows) -> PushedBlock<'_> {
    let [block] = Vec::from_iter(rows.blocks()).try_into().unwrap();
    block
}

/// Each row's table, counts, rate and floats.
fn decoded(rows: &PushedRows) -> Vec<(TableId, PushedRow, f32, Vec<f32>)> {
    let of_block = |block: PushedBlock<'_>| {
        let (mut reader, mut scratch) =
            (block.reader(), vec![0.0; block.shape.dim + block.shape.state_floats]);
        Vec::from_iter(block.iter().map(|(row, at)| {
            let update = reader.decode(at, &mut scratch);
            (at.table(), row, at.lr(), [update.gradient, update.state].concat())
        }))
    };
    rows.blocks().flat_map(of_block).collect()
}

/// Tables 0 to 3 have 16 floats, and the others 3.
fn mixed(format: Format, runs: &[(u32, u64)]) -> PushedRows {
    let mut builder = PushedRowsBuilder::default();
    for (is_wide, dim) in [(true, 16), (false, 3)] {
        builder.begin_block(Shape::of(format, &spec(dim)), Contents::Updates, 1, &Basis::default());
        for &(table, count) in runs.iter().filter(|run| (run.0 < 4) == is_wide) {
            builder.begin_table(TableId(table), table as f32, table % 2);
            for id in 0..count {
                let (gradient, state) =
                    (vec![(id + 1) as f32; dim], vec![table as f32; dim * (id as usize % 2)]);
                let update = RowUpdate { state: &state, ..RowUpdate::plain(&gradient, table as f32) };
                builder.add_update(
                    PushedRow { id: RowId(id), ..ROW },
                    update,
                    Precision::relative(0.1),
                    mix(id),
                );
            }
        }
    }
    builder.finish()
}

proptest! {
    #[test]
    fn striking_tables_out_leaves_the_bits_of_all_others(
        format in prop::sample::select(&[Format::F32, Format::Int8, Format::Compact][..]),
        runs in prop::collection::vec((0..8u32, 0..40u64), 0..12),
        struck: [u8; 2],
    ) {
        let specs = [spec(16), spec(3)];
        let mut rows = mixed(format, &runs);
        prop_assert_eq!(rows.count() as u64, runs.iter().map(|run| run.1).sum::<u64>());
        for struck in struck {
            let is_struck = |table: TableId| struck >> table.0 & 1 == 1;
            let mut expected = decoded(&rows);
            expected.retain(|row| !is_struck(row.0));
            rows = rows.without_tables(is_struck);
            prop_assert_eq!(rows.check(|run| Ok(&specs[run.table.0 as usize / 4])), Ok(()));
            prop_assert_eq!(decoded(&rows), expected);
            prop_assert!(rows.runs().all(|run| !is_struck(run.table) && run.new_steps == run.table.0 % 2));
        }
    }

    #[test]
    fn damaged_rows_fail_the_check_or_can_be_decoded(
        format in prop::sample::select(&[Format::F32, Format::Int8, Format::Compact][..]),
        damage in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        let (sound, specs) = (mixed(format, &[(0, 1), (2, 2), (5, 1), (7, 2)]), [spec(16), spec(3)]);
        let mut blocks = sound.blocks.to_vec();
        damage.into_iter().for_each(|(at, byte)| *at.get_mut(&mut blocks) = byte);
        let rows = PushedRows { blocks: blocks.into(), ..sound };
        if rows.check(|run| Ok(&specs[usize::from(run.table.0 >= 4)])).is_ok() {
            prop_assert_eq!(decoded(&rows).len(), rows.count());
        }
    }
}

#[test]
fn a_row_of_another_table_takes_a_byte_more() {
    let bytes = |runs: &[(u32, u64)]| {
        let mut builder = builder(Format::F32, &spec(1), Contents::Updates);
        for &(table, count) in runs {
            builder.begin_table(TableId(table), 0.1, 0);
            (0..count).for_each(|_| builder.add(ROW, &[1.0], 0));
        }
        builder.finish().bytes()
    };
    assert!(bytes(&Vec::from_iter((0..100).map(|i| (i * 30, 1)))) <= bytes(&[(0, 100)]) + 100);
}

#[test]
fn verdicts_go_by_place_through_all_blocks_and_survive_the_log() {
    let (mut rows, kept) = (mixed(Format::F32, &[(0, 3), (5, 4)]), KeptGradient(9));
    let place = rows.runs().last().unwrap().place;
    rows.set_verdicts(vec![(place + 1, Verdict::Count(KeptGradient(0))), (1, Verdict::Admit(kept))]);
    let mut bytes = Vec::new();
    frame::serialize(&rows, &mut bytes);
    let verdicts = Vec::from_iter(frame::deserialize::<PushedRows>(&bytes).unwrap().verdicts().take(7));
    let mut expected = [Verdict::Apply; 7];
    (expected[1], expected[4]) = (Verdict::Admit(kept), Verdict::Count(KeptGradient(0)));
    assert_eq!(verdicts, expected);
}

#[test]
fn rows_come_back_as_they_were_added() {
    let local_steps =
        RowUpdate { lr: 0.5, steps: 3, gradient: &[3.0, 4.0], state: &[5.0, 6.0], uses: Uses::default() };
    let updates = [
        RowUpdate::plain(&[1.0, -2.0], 0.1),
        local_steps,
        RowUpdate { uses: Uses(u64::MAX), ..RowUpdate::plain(&[7.0, 8.0], 0.0) },
        local_steps,
    ];
    let mut builder = builder(Format::F32, &spec(2), Contents::Updates);
    let added = updates.map(|update| (ROW, builder.add_update(ROW, update, Precision::FINEST, 0)));
    let rows = builder.finish();
    check(&rows, &spec(2)).unwrap();
    assert_eq!(only_block(&rows).iter().collect::<Vec<_>>(), added);
    for ((_, at), update) in added.into_iter().zip(updates) {
        assert_eq!(only_block(&rows).reader().decode(at, &mut [0.0; 4]), update);
    }
}

#[test]
fn one_trainers_gradient_needs_only_its_occurrences() {
    for (occurrences, bytes) in [(1, 1), (63, 1), (64, 2), (u32::MAX, 5)] {
        let (row, mut builder) =
            (PushedRow { updates: 1, occurrences, ..ROW }, builder(Format::F32, &spec(1), Contents::Updates));
        builder.add(row, &[1.0], 0);
        let rows = builder.finish();
        assert_eq!(
            (only_block(&rows).iter().next().unwrap().0, only_block(&rows).counts.len()),
            (row, bytes)
        );
    }
}

#[test]
fn compact_rows_of_any_length_come_back_and_their_block_must_be_whole() {
    let (spec, mut builder) = (spec(16), builder(Format::Compact, &spec(16), Contents::Updates));
    let (precision, sizes) = (Precision { absolute: 0.01, relative: 1.0 }, [1.0, 0.0, 0.03, 1.0]);
    let added =
        sizes.map(|size| (ROW, builder.add_update(ROW, RowUpdate::plain(&[size; 16], 0.1), precision, 7)));
    let rows = builder.finish();
    check(&rows, &spec).unwrap();
    let block = only_block(&rows);
    assert_eq!(block.iter().collect::<Vec<_>>(), added);
    let mut reader = block.reader();
    let decoded = added.map(|(_, at)| reader.decode(at, &mut [0.0; 32]).gradient.to_vec());
    assert!(decoded.iter().zip(sizes).all(|(row, size)| row.iter().all(|x| (x - size).abs() < 0.05)));
    assert_ne!(decoded[0], decoded[3], "each row has noise of its own");

    for gradients in [&block.gradients[..block.gradients.len() - 1], &[block.gradients, &[0]].concat()] {
        assert!(check(&rows_of(PushedBlock { gradients, ..block }), &spec).is_err());
    }
}

fn rows_of(block: PushedBlock<'_>) -> PushedRows {
    let (mut ids, mut blocks) = Default::default();
    block.put(&mut ids, &mut blocks);
    PushedRows { ids: ids.into(), blocks: blocks.into(), verdicts: None }
}

#[test]
fn whole_rows_pass_only_with_a_state_that_steps_can_leave() {
    let passes = |optimizer, value, state: &[f32]| {
        let (spec, values) = (TableSpec { optimizer, ..spec(1) }, [value]);
        let update = RowUpdate { steps: 3, state, ..RowUpdate::plain(&values, 0.1) };
        check(&push_as(Contents::WholeRows, &spec, ROW, update), &spec).is_ok()
    };
    let (lr, eps, weight_decay, corrects_eps, decays_first) = (0.1, 1e-8, 0.0, true, false);
    let adam = Optimizer::Adam {
        lr,
        beta1: 0.9,
        beta2: 0.99,
        eps,
        weight_decay,
        corrects_eps,
        decays_first,
        skips_correction: false,
    };
    let adagrad = spec(1).optimizer;
    assert!(passes(adagrad, -1.0, &[2.0]) && passes(adam, -1.0, &[0.1, 1.0, -3.0, 9.0]));
    assert!(!passes(adagrad, 1.0, &[-2.0]) && !passes(adagrad, 1.0, &[]) && !passes(adagrad, 3e38, &[2.0]));
    for state in [[-0.1, 0.5, 1.0, 1.0], [0.5, 2.0, 1.0, 1.0], [0.5, 0.5, 3e38, 1.0], [0.5, 0.5, 1.0, -1.0]] {
        assert!(!passes(adam, 1.0, &state), "{state:?}");
    }
}

#[test]
fn pushes_that_would_harm_a_row_fail_the_check() {
    let sound = push(ROW, &[1.0], &[1.0], 0.5);
    check(&sound, &spec(1)).unwrap();
    assert!(check(&sound, &TableSpec { optimizer: Optimizer::sgd(1.0), ..spec(1) }).is_err());
    for harmful in [
        push(ROW, &[1.0, 2.0], &[], 0.1),
        push(ROW, &[f32::NAN], &[], 0.1),
        push(ROW, &[3e38], &[], 0.1),
        push(ROW, &[1.0], &[f32::INFINITY], 0.1),
        push(ROW, &[1.0], &[1.0, 1.0], 0.1),
        push(ROW, &[1.0], &[], -1.0),
        push(PushedRow { updates: 0, ..ROW }, &[1.0], &[], 0.1),
        push(ROW, &[1.0], &[], f32::NAN),
        rows_of(PushedBlock { counts: &[], ..only_block(&sound) }),
        rows_of(PushedBlock { runs: &[], ..only_block(&sound) }),
        PushedRows { ids: Bytes::new(), ..sound.clone() },
        PushedRows { blocks: Bytes::new(), ..sound.clone() },
    ] {
        assert!(check(&harmful, &spec(1)).is_err(), "{harmful:?}");
    }
}

#[test]
fn the_dates_that_format_5_logged_with_pushed_rows_are_skipped() {
    let dated: [&[u8]; 3] = [
        b"\x0b\x83\x01\x08\x03\x10\x04\x84\x01\x88\x01\x05\x0c",
        b"\x0b\x68\x01\x70\x02\x78\x03\x90\x01\x07\x0c",
        b"\x0b\x98\x01\x07\x0c",
    ];
    for bytes in dated {
        assert_eq!(
            frame::deserialize::<earlier::EarlierRows>(bytes).unwrap(),
            frame::deserialize(b"").unwrap()
        );
        assert!(frame::deserialize::<earlier::EarlierRows>(&bytes[..bytes.len() - 2]).is_err());
    }
}
