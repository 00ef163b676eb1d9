//! What encoding and decoding a row costs: `cargo bench -p embank-rows`.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "a benchmark needs the clock")]

use std::hint::black_box;
use std::time::Instant;

use embank_rows::{Basis, Block, BlockBuilder, Format, Init, Precision, RowId, accumulate, mix};

const ROWS: usize = 1000;

/// The least of many short timings, so that a busy machine matters little.
fn nanoseconds_a_row(mut all_rows: impl FnMut(u64)) -> f64 {
    let time = |round| {
        let began = Instant::now();
        all_rows(round);
        began.elapsed()
    };
    (0..500).map(time).min().unwrap_or_default().as_secs_f64() * 1e9 / ROWS as f64
}

/// Like a click model's gradients: of all sizes, and mostly in two directions.
fn gradients(dim: usize) -> Vec<f32> {
    let normal = |id: usize, count| {
        let mut floats = vec![0.0; count];
        Init::Normal { mean: 0.0, std: 1.0, seed: 0 }.fill(RowId(id as u64), &mut floats);
        floats
    };
    let mut floats = vec![0.0; ROWS * dim];
    for (i, (row, draws)) in floats.chunks_mut(dim).zip(normal(ROWS, 2 * ROWS).chunks(2)).enumerate() {
        accumulate(row, &normal(i, dim), 0.35 * draws[0]);
        accumulate(row, &normal(ROWS + 1, dim), 0.9 * draws[0]);
        accumulate(row, &normal(ROWS + 2, dim), 0.3 * draws[0] * draws[1]);
    }
    floats
}

fn main() {
    let (push, pull) = (Precision { absolute: 0.15, relative: f32::INFINITY }, Precision::relative(0.03));
    for dim in [16, 64, 100, 256] {
        let floats = gradients(dim);
        let sample = || floats.chunks(dim).take(Basis::SAMPLE_ROWS);
        let fit = nanoseconds_a_row(|_| drop(black_box(Basis::fit(sample(), dim)))) * ROWS as f64 / 1e3;
        println!("{dim:4} floats: fitting the directions takes {fit:.1} us");
        let basis = Basis::fit(sample(), dim);
        for (name, format, precision) in [
            ("int8", Format::Int8, push),
            ("compact push", Format::Compact, push),
            ("compact pull", Format::Compact, pull),
        ] {
            // Each round has its own bytes, so that the processor cannot learn their branches.
            let (mut blocks, mut decoded) = (Vec::new(), vec![0.0; dim]);
            let encode = nanoseconds_a_row(|round| {
                let mut builder = BlockBuilder::new(format, dim, ROWS, &basis);
                (0..)
                    .zip(floats.chunks(dim))
                    .for_each(|(i, row)| builder.add(row, precision, mix(round << 32 | i)));
                blocks.truncate(15);
                blocks.insert(0, builder.finish());
            });
            let decode = nanoseconds_a_row(|round| {
                let block = Block { format, bytes: &blocks[round as usize % blocks.len()] };
                let mut reader = block.reader(dim);
                (0..block.rows(dim)).for_each(|row| reader.decode(row, black_box(&mut decoded)));
            });
            let bytes = blocks[0].len() as f64 / ROWS as f64;
            println!("     {name:12} {bytes:5.1} bytes, encode {encode:6.1} ns, decode {decode:6.1} ns");
        }
    }
}
