//! The counting table. A worker's gradient is -1 in its own column, so a cell tells how many of its updates a row holds.

use embank_rows::{Init, Optimizer, TableSpec};

/// Only Adagrad may train in windows. From so large an accumulator and at so low a rate it is SGD: the accumulator
/// stands still, and damping is lost in rounding. Both are powers of two, so that the sums are exact.
const ACCUMULATOR_ROOT: f32 = (1u64 << 40) as f32;
const RATE: f32 = 1.0 / (1u64 << 40) as f32;
const LINEAR_ADAGRAD: Optimizer = Optimizer::Adagrad {
    lr: RATE,
    eps: 1e-10,
    initial_accumulator: ACCUMULATOR_ROOT * ACCUMULATOR_ROOT,
    weight_decay: 0.0,
};

pub(crate) fn spec(workers: usize, is_for_windows: bool) -> TableSpec {
    TableSpec::new(workers, if is_for_windows { LINEAR_ADAGRAD } else { Optimizer::sgd(1.0) }, Init::Zeros)
}

pub(crate) fn is_counting(spec: &TableSpec) -> bool {
    spec.optimizer.is_linear() || spec.optimizer == LINEAR_ADAGRAD
}

/// The counts that these `values` stand for, if their table counts.
pub(crate) fn cells(spec: &TableSpec, values: &[f32]) -> Option<Vec<u64>> {
    let count = |&value: &f32| match spec.optimizer.is_linear() {
        true => value as u64,
        false => (value * ACCUMULATOR_ROOT / RATE).round() as u64,
    };
    is_counting(spec).then(|| values.iter().map(count).collect())
}
