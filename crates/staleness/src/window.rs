//! Windows: gradients that overlap in time make one optimizer step on their sum.
//!
//! Five hundred workers that read the same value all push the same correction. Stepped one by one,
//! Adagrad takes them for independent evidence and overshoots. So a row remembers how it stood when
//! its window opened, and each push that joins redoes that one step on a larger sum. Every push
//! still takes effect at once: nothing waits for a straggler.

use embank_rows::{MAX_SQUARE, Optimizer, RowUpdate, TableSpec, Version, accumulate};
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

/// Floats in a window: the row as it was at the opening, and the sum of the gradients since. Under the
/// Adagrads there follow the most steps in one push, and by how much the squares that the pushes added
/// exceed the squares of their gradients.
pub fn window_floats(spec: &TableSpec) -> usize {
    let extra = if spec.optimizer.is_adagrad() { 1 + spec.optimizer.state_floats(spec.dim) } else { 0 };
    spec.row_floats() + spec.dim + extra
}

/// Applies `update` to `row`, and fills `window` so that later pushes can join it.
#[inline]
pub fn open_window(optimizer: &Optimizer, row: &mut [f32], window: &mut [f32], update: RowUpdate<'_>) {
    let (opening, rest) = window.split_at_mut(row.len());
    let (sum, local_steps) = rest.split_at_mut(update.gradient.len());
    opening.copy_from_slice(row);
    sum.copy_from_slice(update.gradient);
    local_steps.fill(0.0);
    add_local_steps(optimizer, local_steps, update);
    optimizer.apply(row, update);
}

/// Redoes the window's step, at the window's `lr`, with `update` added.
#[inline]
pub fn join_window(
    optimizer: &Optimizer,
    row: &mut [f32],
    window: &mut [f32],
    update: RowUpdate<'_>,
    lr: f32,
) {
    let (opening, rest) = window.split_at_mut(row.len());
    let (sum, local_steps) = rest.split_at_mut(update.gradient.len());
    accumulate(sum, update.gradient, 1.0);
    add_local_steps(optimizer, local_steps, update);
    let Some((&most_steps @ 2.0.., excess)) = local_steps.split_first() else {
        row.copy_from_slice(opening);
        return optimizer.step(row, sum, lr);
    };
    // The row is about to be overwritten, so its state can serve as scratch space for the sum's squares.
    let squares = &mut row[sum.len()..];
    squares.fill(0.0);
    optimizer.add_squares_of(squares, sum, 1.0);
    // Cross terms may cancel what the pushes added. Without a floor, element-wise Adagrad then blows up.
    let added: SmallVec =
        squares.iter().zip(excess).map(|(all, excess)| (all + excess).max(all / most_steps)).collect();
    row.copy_from_slice(opening);
    optimizer.apply(row, RowUpdate { lr, steps: most_steps as u16, gradient: sum, state: &added });
}

/// Holds the state of a row of the usual width without allocating.
type SmallVec = smallvec::SmallVec<[f32; 64]>;

#[inline]
fn add_local_steps(optimizer: &Optimizer, local_steps: &mut [f32], update: RowUpdate<'_>) {
    if let Some((most_steps, excess)) = local_steps.split_first_mut()
        && !update.state.is_empty()
    {
        *most_steps = most_steps.max(update.steps.max(2).into());
        excess
            .iter_mut()
            .zip(update.state)
            .for_each(|(excess, added)| *excess += added.clamp(0.0, MAX_SQUARE));
        optimizer.add_squares_of(excess, update.gradient, -1.0);
    }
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
            open_window(&optimizer, &mut row, &mut window, RowUpdate::plain(&[1.0, 1.0], 0.1));
            join_window(&optimizer, &mut row, &mut window, RowUpdate::plain(&[2.0, -4.0], 0.1), 0.1);
            join_window(&optimizer, &mut row, &mut window, RowUpdate::plain(&[3.0, 2.0], 0.1), 0.1);
            assert_eq!(row, synchronous);
        }
    }

    #[test]
    fn local_steps_that_join_a_window_keep_their_own_squares_and_add_the_cross_terms() {
        let optimizer = Optimizer::Adagrad { lr: 1.0, eps: 1e-20, initial_accumulator: 0.0 };
        let spec = TableSpec { dim: 2, optimizer, init: Init::Zeros };
        let (mut row, mut window) = ([0.0; 4], vec![0.0; window_floats(&spec)]);
        let update = |gradient, state| RowUpdate { lr: 1.0, steps: 4, gradient, state };
        open_window(&optimizer, &mut row, &mut window, update(&[2.0, 8.0], &[5.0, 16.0]));
        join_window(&optimizer, &mut row, &mut window, update(&[1.0, -4.0], &[7.0, 4.0]), 1.0);
        // 5 + 7 + 2 x 2 x 1, and the floor of 4 x 4 / 4 where the cross term is -64.
        assert_eq!(row, [-0.75, -2.0, 16.0, 4.0]);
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
