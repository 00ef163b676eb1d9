//! The rows of a push, in columns.

use bytes::Bytes;
use embank_rows::{Format, MAX_PUSHED_GRADIENT, RowId, Version};
use serde::{Deserialize, Serialize};

use crate::columns::{self, MAX_ROWS_BYTES, ensure};
use crate::frame::Malformed;

/// What a push says about one row, besides its gradient.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PushedRow {
    /// Which row.
    pub id: RowId,
    /// How many updates the gradient is the sum of. At least 1.
    pub updates: u32,
    /// How many occurrences of the id those came from.
    pub samples: u32,
    /// The newest version that they were computed on, the worker's own previewed updates included.
    pub read_at: Version,
}

/// Gradients for distinct rows. Check them with [`Self::check`] before they reach a log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushedRows {
    format: Format,
    ids: Bytes,
    counts: Bytes,
    #[serde(with = "crate::zero_copy")]
    gradients: Bytes,
}

impl PushedRows {
    /// How the gradients are encoded.
    pub fn format(&self) -> Format {
        self.format
    }

    /// The size of the columns.
    pub fn bytes(&self) -> usize {
        self.ids.len() + self.counts.len() + self.gradients.len()
    }

    /// The ids alone, for counting and for probing an index ahead.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = RowId> + Clone + '_ {
        columns::ids(&self.ids)
    }

    /// Each row with its gradient's row, for [`Format::decode`]. Stops early where malformed.
    #[inline]
    pub fn iter(&self, dim: usize) -> impl Iterator<Item = (PushedRow, &[u8])> {
        let mut counts = &self.counts[..];
        self.ids().zip(self.gradients.chunks_exact(self.format.row_bytes(dim))).map_while(
            move |(id, gradient)| {
                let updates = columns::take(&mut counts)?.try_into().ok().filter(|&updates| updates > 0)?;
                let samples = columns::take(&mut counts)?.try_into().ok()?;
                Some((
                    PushedRow { id, updates, samples, read_at: Version(columns::take(&mut counts)?) },
                    gradient,
                ))
            },
        )
    }

    /// The gradient's row of the row at `i`.
    #[inline]
    pub fn gradient(&self, i: usize, dim: usize) -> &[u8] {
        let row_bytes = self.format.row_bytes(dim);
        &self.gradients[i * row_bytes..][..row_bytes]
    }

    /// Makes sure that the rows are whole, `dim` wide, and cannot overflow what they are applied to.
    pub fn check(&self, dim: usize) -> Result<(), Malformed> {
        let rows = self.ids().len();
        ensure(self.bytes() <= MAX_ROWS_BYTES, "the push is too large")?;
        ensure(self.gradients.len() == rows * self.format.row_bytes(dim), "gradients of the wrong width")?;
        ensure(self.ids.len() == rows * 8 && self.iter(dim).count() == rows, "the push is cut short")?;
        ensure(
            self.format.is_within(&self.gradients, dim, MAX_PUSHED_GRADIENT),
            "a gradient is too large or not finite",
        )
    }
}

/// Collects [`PushedRows`].
#[derive(Debug, Default)]
pub struct PushedRowsBuilder {
    format: Format,
    ids: Vec<u8>,
    counts: Vec<u8>,
    gradients: Vec<u8>,
}

impl PushedRowsBuilder {
    /// Sets aside room for about `rows` rows.
    pub fn new(format: Format, dim: usize, rows: usize) -> Self {
        Self {
            format,
            ids: Vec::with_capacity(rows * 8),
            counts: Vec::with_capacity(rows * 5),
            gradients: Vec::with_capacity(rows * format.row_bytes(dim)),
        }
    }

    /// The most rows that are sure to fit in one push.
    pub fn max_rows(format: Format, dim: usize) -> usize {
        MAX_ROWS_BYTES / (8 + 5 + 5 + 10 + format.row_bytes(dim))
    }

    /// Adds a row. `noise` is as for [`Format::encode`].
    #[inline]
    pub fn add(&mut self, row: PushedRow, gradient: &[f32], noise: u64) {
        self.ids.extend_from_slice(&row.id.0.to_le_bytes());
        for count in [row.updates.into(), row.samples.into(), row.read_at.0] {
            columns::put(&mut self.counts, count);
        }
        self.format.encode(gradient, noise, &mut self.gradients);
    }

    /// How many rows were added.
    pub fn rows(&self) -> usize {
        self.ids.len() / 8
    }

    /// The rows, ready to send.
    pub fn finish(self) -> PushedRows {
        let Self { format, ids, counts, gradients } = self;
        PushedRows { format, ids: ids.into(), counts: counts.into(), gradients: gradients.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROW: PushedRow =
        PushedRow { id: RowId(u64::MAX), updates: 3, samples: 300, read_at: Version(1 << 40) };

    fn push(row: PushedRow, gradient: &[f32]) -> PushedRows {
        let mut builder = PushedRowsBuilder::new(Format::F32, gradient.len(), 1);
        builder.add(row, gradient, 0);
        builder.finish()
    }

    #[test]
    fn rows_come_back_as_they_were_added() {
        let rows = push(ROW, &[1.0, -2.0]);
        rows.check(2).unwrap();
        let (row, encoded) = rows.iter(2).next().unwrap();
        let mut gradient = [0.0; 2];
        rows.format().decode(encoded, &mut gradient);
        assert_eq!((row, gradient), (ROW, [1.0, -2.0]));
    }

    #[test]
    fn pushes_that_would_harm_a_row_fail_the_check() {
        assert!(push(ROW, &[1.0, 2.0]).check(1).is_err());
        assert!(push(ROW, &[f32::NAN]).check(1).is_err());
        assert!(push(ROW, &[3e38]).check(1).is_err());
        assert!(push(PushedRow { updates: 0, ..ROW }, &[1.0]).check(1).is_err());
        assert!(PushedRows { counts: Bytes::new(), ..push(ROW, &[1.0]) }.check(1).is_err());
    }
}
