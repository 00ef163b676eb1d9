//! The values in an answer to a read.
//!
//! The compact format predicts them in two ways. A young row is sent as its change since its first values, which the
//! worker can compute. And the first rows of a large answer wait until the directions of all have been fitted to them.

use embank_rows::{Basis, BlockBuilder, BlockReader, Format, Init, Precision, RowId, accumulate};

use crate::block::Shape;

/// No directions pay in a smaller answer.
const MIN_ROWS_FOR_BASIS: usize = 100;
const SAMPLE_ROWS: usize = Basis::SAMPLE_ROWS / 2;
/// The most that is kept of a sample of very wide rows.
const KEPT_FLOATS: usize = 1 << 16;

/// Where one row's values lie in an answer, for [`ValuesReader`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FoundValues {
    pub(crate) row: usize,
    pub(crate) is_change: bool,
    /// Whether the next row is to be added.
    pub(crate) is_corrected: bool,
}

/// Decodes an answer's values in their order. Rows may be left out.
#[derive(Debug)]
pub struct ValuesReader<'a>(pub(super) BlockReader<'a>);

impl ValuesReader<'_> {
    /// Writes the `values` that were `found` for row `id`, of a table with this `init`.
    #[inline]
    pub fn decode(&mut self, found: FoundValues, init: &Init, id: RowId, values: &mut [f32]) {
        self.0.decode(found.row, values);
        if found.is_corrected {
            let mut correction = vec![0.0; values.len()];
            self.0.decode(found.row + 1, &mut correction);
            accumulate(values, &correction, 1.0);
        }
        if found.is_change {
            init.add_to(id, values);
        }
    }
}

/// Encodes one block after another, in the same buffers.
#[derive(Debug, Default)]
pub(crate) struct ValuesBuilder {
    /// Room for one row's change, if rows may be sent so.
    change: Vec<f32>,
    sample: Sample,
    /// `None` while the sample is collected.
    block: Option<BlockBuilder>,
}

/// The rows that wait for the basis.
#[derive(Debug, Default)]
struct Sample {
    dim: usize,
    rows_wanted: usize,
    floats: Vec<f32>,
    rounding: Vec<(Precision, u64)>,
}

impl ValuesBuilder {
    pub fn begin(&mut self, Shape { format, dim, .. }: Shape, rows_wanted: usize) {
        let (is_compact, sample) = (format == Format::Compact, &mut self.sample);
        self.change.resize(if is_compact { dim } else { 0 }, 0.0);
        (sample.dim, sample.rows_wanted) = (dim, rows_wanted);
        sample.floats.clear();
        sample.floats.shrink_to(KEPT_FLOATS);
        sample.rounding.clear();
        self.block = None;
        if !is_compact || rows_wanted < MIN_ROWS_FOR_BASIS {
            self.block =
                Some(BlockBuilder::new(format, dim, rows_wanted, &Basis::default()).bounding_each_error());
        }
    }

    /// Adds the first of the `rows_left` to answer for. Returns whether it is sent as a change.
    #[inline]
    pub fn add(
        &mut self,
        (init, id): (&Init, RowId),
        values: &[f32],
        precision: Precision,
        noise: u64,
        rows_left: usize,
    ) -> bool {
        let size = if self.change.is_empty() { None } else { init.change_of(id, values, &mut self.change) };
        let (floats, precision) =
            size.map_or((values, precision), |size| (&self.change, precision.as_for(size)));
        if let Some(block) = &mut self.block {
            add_corrected(block, floats, precision, noise);
            return size.is_some();
        }
        let sample = &mut self.sample;
        sample.floats.extend_from_slice(floats);
        sample.rounding.push((precision, noise));
        if sample.rounding.len() == SAMPLE_ROWS {
            let rows_seen = (sample.rows_wanted + 1 - rows_left).max(SAMPLE_ROWS);
            self.block = Some(sample.encode(sample.rows_wanted * SAMPLE_ROWS / rows_seen));
        }
        size.is_some()
    }

    pub fn finish(&mut self) -> Vec<u8> {
        self.block.take().unwrap_or_else(|| self.sample.encode(0)).finish()
    }
}

impl Sample {
    /// Starts a block that will have about so many `rows` with these.
    fn encode(&self, rows: usize) -> BlockBuilder {
        let sample = self.floats.chunks_exact(self.dim);
        let basis =
            if rows < MIN_ROWS_FOR_BASIS { Basis::default() } else { Basis::fit(sample.clone(), self.dim) };
        let mut block = BlockBuilder::new(Format::Compact, self.dim, rows, &basis).bounding_each_error();
        sample
            .zip(&self.rounding)
            .for_each(|(floats, &(precision, noise))| add_corrected(&mut block, floats, precision, noise));
        block
    }
}

#[inline]
fn add_corrected(block: &mut BlockBuilder, floats: &[f32], precision: Precision, noise: u64) {
    block.add(floats, precision, noise);
    block.correct(floats, noise);
}

#[cfg(test)]
mod tests {
    use embank_rows::{Block, mean_square, mix};

    use super::*;

    const INIT: Init = Init::Normal { mean: 0.0, std: 1.0, seed: 0 };

    /// Sends rows that have moved so far from their first values, all in one direction. Returns the bytes of each.
    fn send(rows: u64, moved: f32) -> usize {
        let shape = Shape { format: Format::Compact, dim: 64, state_floats: 0 };
        let first = |id| {
            let mut values = vec![0.0; 64];
            INIT.fill(RowId(id), &mut values);
            values
        };
        let (mut builder, mut sent) = (ValuesBuilder::default(), Vec::new());
        builder.begin(shape, rows as usize);
        for id in 0..rows {
            let mut values = first(id);
            accumulate(&mut values, &first(u64::MAX), moved);
            let is_change = builder.add(
                (&INIT, RowId(id)),
                &values,
                Precision::relative(0.09),
                mix(id),
                (rows - id) as usize,
            );
            sent.push((RowId(id), values, is_change));
        }
        let block = Block { format: Format::Compact, bytes: &builder.finish() };
        assert!(block.is_whole(sent.len(), 64));
        let mut reader = ValuesReader(block.reader(64));
        for (row, (id, values, is_change)) in sent.into_iter().enumerate() {
            let mut error = vec![0.0; 64];
            reader.decode(FoundValues { row, is_change, is_corrected: false }, &INIT, id, &mut error);
            accumulate(&mut error, &values, -1.0);
            assert!(mean_square(&error) < 0.04 * mean_square(&values));
        }
        block.bytes.len() / rows as usize
    }

    #[test]
    fn young_rows_and_rows_of_a_large_answer_take_fewer_bytes() {
        let (young, young_among_many, old, old_among_many) =
            (send(1, 0.2), send(1000, 0.2), send(1, 3.0), send(1000, 3.0));
        assert!(
            young + 10 < old && young_among_many < 4 && old_among_many < 22,
            "{young} {young_among_many} {old} {old_among_many}"
        );
    }
}
