//! Windows: gradients that overlap in time make one optimizer step on their sum.
//!
//! Five hundred workers that read the same value all push the same correction. Stepped one by one,
//! Adagrad takes them for independent evidence and overshoots. So a row remembers how it stood when
//! its window opened, and each push that joins redoes that one step on a larger sum. Every push
//! still takes effect at once: nothing waits for a straggler.

use serde::{Deserialize, Serialize};

use crate::ids::Version;
use crate::lanes::accumulate;
use crate::table::TableSpec;

/// A scheduler may change the rate a little at every step, and free-running workers are never at
/// the same step. Only a larger share than this closes a window.
const RATE_TOLERANCE: f32 = 0.125;

/// A row's open window. Its floats, [`TableSpec::window_floats`] of them, are kept beside it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// The row's version before the first push of the window.
    pub opened: Version,
    /// The learning rate of the window's step.
    pub rate: f32,
}

/// How a push relates to the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlap {
    /// It missed no update: close any window, and take a plain step.
    Alone,
    /// It saw part of the open window, or there is none: [`TableSpec::open_window`].
    Opens,
    /// It saw nothing of the open window: [`TableSpec::join_window`].
    Joins,
}

impl Overlap {
    /// Judges a push at `rate` that read the row at `read_at`, when the row is at `version`.
    #[inline]
    pub fn of(read_at: Version, rate: f32, version: Version, window: Option<Window>) -> Self {
        match window {
            _ if read_at >= version => Self::Alone,
            Some(open)
                if read_at <= open.opened && (rate - open.rate).abs() <= RATE_TOLERANCE * open.rate =>
            {
                Self::Joins
            }
            _ => Self::Opens,
        }
    }
}

impl TableSpec {
    /// Floats in a window: the row as it was at the opening, then the sum of the gradients since.
    pub fn window_floats(&self) -> usize {
        self.row_floats() + self.dim
    }

    /// Steps `row`, and fills `window` so that later pushes can join the step.
    #[inline]
    pub fn open_window(&self, row: &mut [f32], window: &mut [f32], gradient: &[f32], rate: f32) {
        let (opening, sum) = window.split_at_mut(row.len());
        opening.copy_from_slice(row);
        sum.copy_from_slice(gradient);
        self.optimizer.step(row, gradient, rate);
    }

    /// Redoes the window's step, at the window's `rate`, with `gradient` added.
    #[inline]
    pub fn join_window(&self, row: &mut [f32], window: &mut [f32], gradient: &[f32], rate: f32) {
        let (opening, sum) = window.split_at_mut(row.len());
        accumulate(sum, gradient, 1.0);
        row.copy_from_slice(opening);
        self.optimizer.step(row, sum, rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Init, RowId};

    #[test]
    fn a_window_equals_one_synchronous_step() {
        for optimizer in crate::optimizer::tests::ALL {
            let spec = TableSpec { dim: 2, optimizer, init: Init::Uniform { low: -1.0, high: 1.0, seed: 3 } };
            let mut row = vec![0.0; spec.row_floats()];
            spec.create(RowId(9), &mut row);
            let mut synchronous = row.clone();
            optimizer.step(&mut synchronous, &[6.0, -1.0], 0.1);

            let mut window = vec![0.0; spec.window_floats()];
            spec.open_window(&mut row, &mut window, &[1.0, 1.0], 0.1);
            spec.join_window(&mut row, &mut window, &[2.0, -4.0], 0.1);
            spec.join_window(&mut row, &mut window, &[3.0, 2.0], 0.1);
            assert_eq!(row, synchronous);
        }
    }

    #[test]
    fn only_a_push_that_saw_none_of_the_window_joins_it() {
        let window = Some(Window { opened: Version(10), rate: 0.1 });
        let judge = |read_at, rate| Overlap::of(Version(read_at), rate, Version(15), window);
        assert_eq!(judge(10, 0.1), Overlap::Joins);
        assert_eq!(judge(3, 0.099), Overlap::Joins);
        assert_eq!(judge(10, 0.01), Overlap::Opens);
        assert_eq!(judge(11, 0.1), Overlap::Opens);
        assert_eq!(judge(15, 0.1), Overlap::Alone);
    }
}
