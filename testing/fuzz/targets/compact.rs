//! Any bytes are refused as a compact block or decode to harmless floats, and any finite floats can be sent.
#![no_main]

use embank_fuzz::values;
use embank_rows::{Basis, Block, BlockBuilder, Format, MAX_PUSHED_GRADIENT, Precision, largest_magnitude};

fn decode_all(bytes: &[u8], dim: usize) {
    let (block, mut floats) = (Block { format: Format::Compact, bytes }, vec![f32::NAN; dim]);
    let mut reader = block.reader(dim);
    for row in 0..block.rows(dim) {
        reader.decode(row, &mut floats);
        assert!(largest_magnitude(&floats) <= MAX_PUSHED_GRADIENT);
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((&dim, bytes)) = data.split_first_chunk() else { return };
    let dim = usize::from(u16::from_le_bytes(dim) % 1024) + 1;
    decode_all(bytes, dim);

    let Some((noise, absolute, relative)) = values::<(u64, f32, f32)>(bytes).next() else { return };
    let floats = bytes.as_chunks().0.iter().map(|&float| f32::from_le_bytes(float));
    let floats: Vec<_> = floats.filter(|float| float.is_finite()).collect();
    // Rows that overlap make a sample out of few floats.
    let rows = || floats.windows(dim).take(Basis::SAMPLE_ROWS);
    let mut builder = BlockBuilder::new(Format::Compact, dim, 1000, &Basis::fit(rows(), dim));
    rows().for_each(|row| builder.add(row, Precision { absolute, relative }, noise));
    let block = Block { format: Format::Compact, bytes: &builder.finish() };
    assert!(block.is_whole(rows().count(), dim));
    assert!(
        block.bytes.len() <= BlockBuilder::MAX_HEADER_BYTES + rows().count() * Format::Compact.row_bytes(dim)
    );
    decode_all(block.bytes, dim);
});
