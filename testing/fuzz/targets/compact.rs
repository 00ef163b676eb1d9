//! Any bytes are refused as a compact row or decode to harmless floats, and any finite floats can be sent.
#![no_main]

use embank_fuzz::values;
use embank_rows::{Format, MAX_PUSHED_GRADIENT, Precision, largest_magnitude};

fn decodes(mut bytes: &[u8], dim: usize, noise: u64) -> bool {
    let Some(row) = Format::Compact.take_row(&mut bytes, dim) else { return false };
    let mut floats = vec![f32::NAN; dim];
    Format::Compact.decode(row, noise, &mut floats);
    assert!(largest_magnitude(&floats) <= MAX_PUSHED_GRADIENT);
    bytes.is_empty()
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    for (dim, noise, bytes, unit, least_bits, may_skip) in values::<(u16, u64, Vec<u8>, f32, u8, bool)>(data)
    {
        decodes(&bytes, usize::from(dim % 1024) + 1, noise);

        let floats = bytes.as_chunks().0.iter().map(|&float| f32::from_le_bytes(float));
        let floats: Vec<_> = floats.filter(|float| float.is_finite()).collect();
        if !floats.is_empty() {
            let (precision, mut row) =
                (Precision::Variable { unit, least_bits: least_bits.into(), may_skip }, Vec::new());
            Format::Compact.encode(&floats, precision, noise, &mut row);
            assert!(
                row.len() <= Format::Compact.row_bytes(floats.len()) && decodes(&row, floats.len(), noise)
            );
        }
    }
});
