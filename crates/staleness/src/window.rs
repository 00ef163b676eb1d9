//! Windows: gradients that overlap in time make one optimizer step on their sum.
//!
//! Five hundred workers that read the same value all push the same correction. Stepped one by one,
//! Adagrad takes them for independent evidence and overshoots. So a row remembers how it stood when
//! its window opened, and each push that joins redoes that one step on a larger sum. Every push
//! still takes effect at once: nothing waits for a straggler.

use embank_rows::{Optimizer, TableSpec, Version, accumulate};
use serde::{Deserialize, Serialize};

use crate::tuning::Tuning;

/// A row's open window. Its floats, [`window_floats`] of them, are kept beside it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// The row's version before the first push of the window.
    pub opened: Version,
    /// The learning rate of the window's step.
    pub lr: f32,
}

/// How a push relates to the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlap {
    /// It missed no update: close any window, and take a plain step.
    Alone,
    /// It saw part of the open window, or there is none: [`open_window`].
    Opens,
    /// It saw nothing of the open window: [`join_window`].
    Joins,
}

impl Overlap {
    /// Judges a push at `lr` that read the row at `read_at`, when the row is at `version`.
    #[inline]
    pub fn of(tuning: &Tuning, read_at: Version, lr: f32, version: Version, window: Option<Window>) -> Self {
        match window {
            _ if read_at >= version => Self::Alone,
            Some(open)
                if read_at <= open.opened && (lr - open.lr).abs() <= tuning.window_lr_tolerance * open.lr =>
            {
                Self::Joins
            }
            _ => Self::Opens,
        }
    }
}

/// Floats in a window: the row as it was at the opening, then the sum of the gradients since.
pub fn window_floats(spec: &TableSpec) -> usize {
    spec.row_floats() + spec.dim
}

/// Steps `row`, and fills `window` so that later pushes can join the step.
#[inline]
pub fn open_window(optimizer: &Optimizer, row: &mut [f32], window: &mut [f32], gradient: &[f32], lr: f32) {
    let (opening, sum) = window.split_at_mut(row.len());
    opening.copy_from_slice(row);
    sum.copy_from_slice(gradient);
    optimizer.step(row, gradient, lr);
}

/// Redoes the window's step, at the window's `lr`, with `gradient` added.
#[inline]
pub fn join_window(optimizer: &Optimizer, row: &mut [f32], window: &mut [f32], gradient: &[f32], lr: f32) {
    let (opening, sum) = window.split_at_mut(row.len());
    accumulate(sum, gradient, 1.0);
    row.copy_from_slice(opening);
    optimizer.step(row, sum, lr);
}

#[cfg(test)]
mod tests {
    use super::*;
    use embank_rows::{Init, RowId};

    #[test]
    fn a_window_equals_one_synchronous_step() {
        for optimizer in [
            Optimizer::Sgd { lr: 0.1 },
            Optimizer::Adagrad { lr: 0.1, eps: 1e-20, initial_accumulator: 0.0 },
            Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-20, initial_accumulator: 0.0 },
            Optimizer::Adam { lr: 0.1, beta1: 0.9, beta2: 0.999, eps: 1e-20 },
        ] {
            let spec = TableSpec { dim: 2, optimizer, init: Init::Uniform { low: -1.0, high: 1.0, seed: 3 } };
            let mut row = vec![0.0; spec.row_floats()];
            spec.create(RowId(9), &mut row);
            let mut synchronous = row.clone();
            optimizer.step(&mut synchronous, &[6.0, -1.0], 0.1);

            let mut window = vec![0.0; window_floats(&spec)];
            open_window(&optimizer, &mut row, &mut window, &[1.0, 1.0], 0.1);
            join_window(&optimizer, &mut row, &mut window, &[2.0, -4.0], 0.1);
            join_window(&optimizer, &mut row, &mut window, &[3.0, 2.0], 0.1);
            assert_eq!(row, synchronous);
        }
    }

    #[test]
    fn only_a_push_that_saw_none_of_the_window_joins_it() {
        let window = Some(Window { opened: Version(10), lr: 0.1 });
        let judge = |read_at, lr| Overlap::of(&Tuning::default(), Version(read_at), lr, Version(15), window);
        assert_eq!(judge(10, 0.1), Overlap::Joins);
        assert_eq!(judge(3, 0.099), Overlap::Joins);
        assert_eq!(judge(10, 0.01), Overlap::Opens);
        assert_eq!(judge(11, 0.1), Overlap::Opens);
        assert_eq!(judge(15, 0.1), Overlap::Alone);
    }
}
