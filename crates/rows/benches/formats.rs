//! What encoding and decoding a row costs: `cargo bench -p embank-rows`.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "a benchmark needs the clock")]

use std::hint::black_box;
use std::time::Instant;

use embank_rows::{Format, Init, Precision, RowId, mix};

const ROWS: usize = 200;

/// The least of many short timings, so that a busy machine matters little.
fn nanoseconds_a_row(mut all_rows: impl FnMut()) -> f64 {
    let time = |_| {
        let began = Instant::now();
        all_rows();
        began.elapsed()
    };
    (0..2000).map(time).min().unwrap_or_default().as_secs_f64() * 1e9 / ROWS as f64
}

fn main() {
    let precision = Precision::Variable { unit: 0.15, least_bits: 2, may_skip: true };
    for dim in [16, 64, 100, 256] {
        let mut floats = vec![0.0; ROWS * dim];
        Init::Normal { mean: 0.0, std: 1.0, seed: 0 }.fill(RowId(0), &mut floats);
        for format in [Format::Int8, Format::Compact] {
            let (mut bytes, mut decoded) = (Vec::new(), vec![0.0; dim]);
            let encode = nanoseconds_a_row(|| {
                bytes.clear();
                (0..)
                    .zip(floats.chunks(dim))
                    .for_each(|(i, row)| format.encode(row, precision, mix(i), &mut bytes));
            });
            let decode = nanoseconds_a_row(|| {
                let mut rest = &bytes[..];
                for (i, row) in (0..).zip(std::iter::from_fn(|| format.take_row(&mut rest, dim))) {
                    format.decode(row, mix(i), black_box(&mut decoded));
                }
            });
            println!("{dim:4} floats, {format:8} encode {encode:6.1} ns, decode {decode:6.1} ns");
        }
    }
}
