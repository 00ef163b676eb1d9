//! How large an error the compact wire gives a row: its part in the trade between model quality and traffic.

use embank_rows::{Basis, Batch, Optimizer, Precision, RowUpdate, TableSpec, Version, mean_square};

use crate::budget::CopyTerms;
use crate::tuning::Tuning;
use crate::usage::RowUsage;

/// A step's typical gradient is judged from about this many of its rows.
const SAMPLED_ROWS: usize = 512;
/// Narrower rows are always sent finely: their ids cost more than their floats.
const MIN_COARSE_DIM: usize = 8;
/// Fitting directions to a row costs as much as encoding it several times, so at most one row in this many is used.
const BASIS_STRIDE: usize = 8;
/// A row counts as ordinary if its updates' mean square has been at least this share of the typical one.
const ORDINARY_SHARE: f32 = 0.25;

/// How finely a shard sends one table's rows.
#[derive(Clone, Copy, Debug)]
pub struct PullPrecision {
    /// Of a copy that serves one sample.
    error: f32,
    /// Of every copy that is kept, if the table has one cache. That never reads a row again while it has room.
    lone_error: Option<f32>,
}

impl PullPrecision {
    /// For a table that has so many `caches` now.
    pub fn new(tuning: &Tuning, spec: &TableSpec, caches: u32) -> Self {
        // SGD's steps never shrink, and with coarse rows its loss wandered.
        let is_coarse = spec.dim >= MIN_COARSE_DIM && !spec.optimizer.is_linear();
        let error = if is_coarse { tuning.compact_pull_error } else { 0.0 };
        Self { error, lone_error: (caches <= 1).then_some(tuning.compact_kept_error.min(error)) }
    }

    /// The precision of a copy on these `terms`. Its error harms every sample that it serves, so the best use of
    /// the bytes is to divide its square by their number.
    #[inline]
    pub fn of_row(self, usage: RowUsage, terms: CopyTerms, is_used_once: bool) -> Precision {
        let batches = if is_used_once { 1 } else { terms.hold.max(1) };
        let error = self.error / (usage.occurrences() * f32::from(batches)).sqrt();
        Precision::relative(self.lone_error.filter(|_| !is_used_once).unwrap_or(error))
    }
}

/// What a step's gradients are like.
#[derive(Clone, Debug, Default)]
pub struct TypicalGradient {
    /// The root mean square of the floats in a gradient that came from one sample. With 0, it is unknown, and
    /// every gradient is sent finely.
    size: f32,
    /// The directions that they mostly lie in.
    pub basis: Basis,
}

impl TypicalGradient {
    /// Measures one step's `gradients`. No earlier step counts, so a change in the loss's scale does no harm.
    pub fn of(batch: &Batch, gradients: &[&[f32]], dim: usize) -> Self {
        let rows = gradients.iter().zip(batch.counts());
        let sampled = rows.step_by(batch.counts().len().div_ceil(SAMPLED_ROWS).max(1));
        let singles = sampled.filter(|(_, samples)| **samples == 1);
        let (sum, count) =
            singles.fold((0.0, 0.0), |(sum, count), (row, _)| (sum + mean_square(row), count + 1.0));
        let size: f32 = (sum / count).sqrt();
        let stride = batch.counts().len().div_ceil(Basis::SAMPLE_ROWS).max(BASIS_STRIDE);
        let basis = Basis::fit(gradients.iter().copied().step_by(stride), dim);
        Self { size: if size.is_finite() { size } else { 0.0 }, basis }
    }

    /// The precision of an `update` to a row, of which the cache last saw this `version` and optimizer `state`.
    #[inline]
    pub fn push_precision(
        &self,
        tuning: &Tuning,
        spec: &TableSpec,
        update: &RowUpdate<'_>,
        (version, state): (Version, &[f32]),
    ) -> Precision {
        let is_one_step = update.steps == 1;
        let relative = match spec.optimizer {
            _ if spec.dim < MIN_COARSE_DIM => 0.0,
            // Its held steps travel as a move, which is not in a gradient's units.
            Optimizer::Adam { .. } if !update.state.is_empty() => 0.0,
            Optimizer::Adagrad { .. } | Optimizer::Adam { .. } => tuning.compact_column_error,
            Optimizer::Sgd { .. } if is_one_step => f32::INFINITY,
            // It scales a row's small gradients up again, but cannot make up for those that never came.
            Optimizer::RowwiseAdagrad { .. }
                if is_one_step
                    && state[0] >= ORDINARY_SHARE * self.size * self.size * (version.0 as f32 + 1.0) =>
            {
                f32::INFINITY
            }
            Optimizer::Sgd { .. } | Optimizer::RowwiseAdagrad { .. } => tuning.compact_max_error,
        };
        Precision { absolute: tuning.compact_push_error * self.size, relative }
    }
}
