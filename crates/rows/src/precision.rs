//! How large an error the compact wire gives a row: its part in the trade between model quality and traffic.
//!
//! `journal/design/predicted-rows.md` and `journal/design/leases.md` have the runs behind the constants.
//! Errors are root mean squares.
//!
//! Rows of under 64 floats are sent more finely, and so is a row that will serve many samples during its lease.

use crate::compact::{Basis, Precision};
use crate::ids::Version;
use crate::optimizer::{Optimizer, sum_gradients};
use crate::simd::mean_square;
use crate::table::TableSpec;

/// A gradient's error, as a share of a typical one-sample gradient. One that the optimizer may scale up also gets no
/// more than this share of its own size.
const PUSH_ERROR: f32 = 0.1;
/// The error of a row that is pulled for one sample, as a share of its own size.
const PULL_ERROR: f32 = 0.09;
/// Those two are for rows of at least this many floats. See [`narrowing`].
const WIDE_DIM: usize = 64;
/// The error of a row that a solo cache keeps, and never reads again while it has room.
const KEPT_ERROR: f32 = 0.03;
/// A row counts as ordinary if its gradients' mean square has been at least this share of the typical one.
const ORDINARY_SHARE: f32 = 0.25;

/// A step's typical gradient is judged from about this many of its rows.
const SAMPLED_ROWS: usize = 512;
/// Narrower rows are always sent finely: their ids cost more than their floats.
const MIN_COARSE_DIM: usize = 8;
/// Fitting directions to a row costs as much as encoding it several times, so at most one row in this many is used.
const BASIS_STRIDE: usize = 8;

/// How finely a shard sends one table's rows.
#[derive(Clone, Copy, Debug)]
pub struct PullPrecision {
    /// Of a copy that serves one sample.
    error: f32,
}

impl PullPrecision {
    /// For a table of this kind.
    pub fn new(spec: &TableSpec) -> Self {
        // SGD's steps never shrink, and with coarse rows its loss wandered.
        let is_coarse = spec.dim >= MIN_COARSE_DIM && !spec.optimizer.is_linear();
        Self { error: if is_coarse { PULL_ERROR * narrowing(spec.dim) } else { 0.0 } }
    }

    /// For a copy that will serve about so many `samples`. Its error harms each of them, so the best use of the
    /// bytes is to divide its square by their number.
    #[inline]
    pub fn serving(self, samples: f32) -> Precision {
        Precision::relative(self.error / samples.max(1.0).sqrt())
    }

    /// For a copy that a solo cache keeps.
    #[inline]
    pub fn kept(self) -> Precision {
        Precision::relative(self.error.min(KEPT_ERROR))
    }
}

/// What a step's gradients are like. The default knows nothing, and has every gradient sent finely.
#[derive(Clone, Debug, Default)]
pub struct TypicalGradient {
    /// The root mean square of the floats in a gradient that came from one sample.
    size: f32,
    /// The directions that they mostly lie in.
    pub basis: Basis,
}

impl TypicalGradient {
    /// Measures the `gradients` of rows that occurred so many `counts` in one batch. No earlier step is
    /// considered, so a change in the loss's scale does no harm.
    pub fn of(counts: &[u32], gradients: &[f32], dim: usize) -> Self {
        let rows = || gradients.chunks_exact(dim);
        let sampled = rows().zip(counts).step_by(counts.len().div_ceil(SAMPLED_ROWS).max(1));
        let singles = sampled.filter(|(_, samples)| **samples == 1);
        let (sum, count) =
            singles.fold((0.0, 0.0), |(sum, count), (row, _)| (sum + mean_square(row), count + 1.0));
        let size: f32 = (sum / count).sqrt();
        let stride = counts.len().div_ceil(Basis::SAMPLE_ROWS).max(BASIS_STRIDE);
        let mut sample = vec![0.0; rows().step_by(stride).len() * dim];
        for (copy, row) in sample.chunks_exact_mut(dim).zip(rows().step_by(stride)) {
            sum_gradients(copy, None, std::iter::once(row));
        }
        Self {
            size: if size.is_finite() { size } else { 0.0 },
            basis: Basis::fit(sample.chunks_exact(dim), dim),
        }
    }

    /// What the gradients are like once they are multiplied by `scale`.
    #[must_use]
    pub fn scaled(self, scale: f32) -> Self {
        Self { size: self.size * scale, ..self }
    }

    /// The precision of an update that stands for so many optimizer `steps`, to a row of which the cache last saw
    /// this `version` and optimizer `state`. The state may be empty if it is not known.
    #[inline]
    pub fn push_precision(&self, spec: &TableSpec, steps: u16, version: Version, state: &[f32]) -> Precision {
        let is_ordinary = || {
            let least = ORDINARY_SHARE * self.size * self.size * (version.age() as f32 + 1.0);
            state.first().is_some_and(|&squares| squares >= least)
        };
        let error = PUSH_ERROR * narrowing(spec.dim);
        let relative = match spec.optimizer {
            _ if spec.dim < MIN_COARSE_DIM => 0.0,
            // Their held steps travel as a move, which is not in a gradient's units.
            Optimizer::Adam { .. } | Optimizer::Adagrad { .. } if steps > 1 => 0.0,
            Optimizer::Sgd { .. } if steps == 1 => f32::INFINITY,
            // It scales a row's small gradients up again, but cannot make up for those that never came.
            Optimizer::RowwiseAdagrad { .. } if steps == 1 && is_ordinary() => f32::INFINITY,
            _ => error,
        };
        Precision { absolute: error * self.size, relative }
    }
}

/// What the errors of a narrower row are multiplied by. A model adds up a row's floats, so their errors cancel the
/// better the more there are. DeepFM on 16 floats missed the quality gate even with half of a wide row's errors.
#[inline]
fn narrowing(dim: usize) -> f32 {
    dim.min(WIDE_DIM) as f32 / WIDE_DIM as f32
}
