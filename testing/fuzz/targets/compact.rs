//! Any bytes are refused as a compact block or decode to harmless floats, and any finite floats can be sent. Both give
//! the same bits with every set of kernels that this processor has.
#![no_main]

use embank_fuzz::values;
use embank_rows::{Basis, Block, BlockBuilder, Format, MAX_PUSHED_GRADIENT, Precision, largest_magnitude};

fn both_ways<T: PartialEq>(work: impl Fn() -> T) -> T {
    #[cfg(fuzzing)]
    let work = || embank_rows::with_each_codec(&work);
    work()
}

fn decode_all(bytes: &[u8], dim: usize) {
    both_ways(|| {
        let (block, mut floats) = (Block { format: Format::Compact, bytes }, vec![f32::NAN; dim]);
        let (mut reader, mut bits) = (block.reader(dim), Vec::new());
        for row in 0..block.rows(dim) {
            reader.decode(row, &mut floats);
            assert!(largest_magnitude(&floats) <= MAX_PUSHED_GRADIENT);
            bits.extend(floats.iter().map(|float| float.to_bits()));
        }
        bits
    });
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
    let basis = Basis::fit(rows(), dim);
    let bytes = both_ways(|| {
        let mut builder = BlockBuilder::new(Format::Compact, dim, 1000, &basis);
        if noise >> 63 == 1 {
            builder = builder.bounding_each_error();
        }
        rows().for_each(|row| builder.add(row, Precision { absolute, relative }, noise));
        builder.finish()
    });
    let block = Block { format: Format::Compact, bytes: &bytes };
    assert!(block.is_whole(rows().count(), dim));
    assert!(
        block.bytes.len() <= BlockBuilder::MAX_HEADER_BYTES + rows().count() * Format::Compact.row_bytes(dim)
    );
    decode_all(block.bytes, dim);
});
