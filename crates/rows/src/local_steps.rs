//! Local steps: a cache runs the real optimizer on its copy of a row, and sends the outcome later.
//!
//! Adding up the gradients would not do, because one Adagrad step on a sum is not the steps on its terms.
//! So a cache keeps, beside its copy, the one [`RowUpdate`] that takes the shard's row to where the copy is:
//!
//! | Optimizer | `gradient` | `state` |
//! |---|---|---|
//! | Any, for one step | The gradient | None |
//! | SGD | The sum of the gradients, each weighted by its learning rate | None |
//! | Both Adagrads | The one gradient that makes the same move | The squares that were added |
//! | Adam | How far the values moved | The moments that the steps would give a new row |
//!
//! No state travels that the steps did not make themselves, so a row that was removed meanwhile does not get its own back.
//!
//! A lossy wire gives all columns of a row about the same error. Element-wise Adagrad would divide that by each column's
//! own root, which may be zero, so there its steps travel as a move too: see [`HeldSteps::turn_into_move`].
//!
//! FTRL has no such form, so each of its steps is sent alone.

use crate::decay::Uses;
use crate::format::Format;
use crate::optimizer::{
    MAX_LR, MAX_PUSHED_GRADIENT, MAX_SQUARE, Optimizer, add_squares, next_moment, rowwise_step, square,
};
use crate::simd::{accumulate, mean_of, vectorised, vectorised_row};

/// One or more updates of a row, as a cache holds them and a push carries them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowUpdate<'a> {
    /// The learning rate.
    pub lr: f32,
    /// How many optimizer steps it stands for.
    pub steps: u16,
    /// A float for each of the row's values.
    pub gradient: &'a [f32],
    /// A float for each of the row's optimizer state, or none if this is a plain gradient.
    pub state: &'a [f32],
    /// The steps whose weight decay `gradient` lacks. It means nothing in a table without any.
    pub uses: Uses,
}

impl<'a> RowUpdate<'a> {
    /// One step's gradient.
    #[inline]
    pub fn plain(gradient: &'a [f32], lr: f32) -> Self {
        Self { lr, steps: 1, gradient, state: &[], uses: Uses::NOW }
    }
}

/// Describes the [`RowUpdate`] whose floats a cache keeps in a buffer of the row's own width.
#[derive(Clone, Copy, Debug, Default)]
pub struct HeldSteps {
    lr: f32,
    steps: u16,
    has_state: bool,
}

impl HeldSteps {
    /// How many steps are held. With 0, the buffer means nothing.
    #[inline]
    pub fn steps(self) -> u16 {
        self.steps
    }

    /// Whether the buffer holds more than a plain gradient.
    #[inline]
    pub fn has_state(self) -> bool {
        self.has_state
    }

    /// The update in `buffer`, of a row with `dim` values. Its steps have had their weight decay.
    #[inline]
    pub fn update(self, buffer: &[f32], dim: usize) -> RowUpdate<'_> {
        let (gradient, state) = buffer.split_at(dim);
        RowUpdate {
            lr: self.lr,
            steps: self.steps,
            gradient,
            state: if self.has_state { state } else { &[] },
            uses: Uses::default(),
        }
    }

    /// Holds `gradient` as the first step, or adds it to the plain gradients before it, weighted by its rate.
    #[inline]
    pub fn add_gradient(&mut self, buffer: &mut [f32], gradient: &[f32], lr: f32) {
        debug_assert!(!self.has_state);
        let sum = &mut buffer[..gradient.len()];
        if self.steps == 0 {
            vectorised!({
                sum.iter_mut().zip(gradient).for_each(|(sum, g)| *sum = g.clamp(-MAX_HELD, MAX_HELD))
            });
            self.lr = lr;
        } else {
            let (earlier, newest) = self.adopt_lr(lr);
            vectorised!({ blend(sum, earlier, gradient, newest) });
        }
        self.steps += 1;
    }

    /// Takes a step on `row`, a copy that has the held steps in it, and holds that step too.
    #[inline]
    pub fn step(
        &mut self,
        optimizer: &Optimizer,
        row: &mut [f32],
        buffer: &mut [f32],
        gradient: &[f32],
        lr: f32,
    ) {
        if self.steps == 0 || optimizer.is_linear() {
            optimizer.step(row, gradient, lr);
            return self.add_gradient(buffer, gradient, lr);
        }
        assert!(optimizer.has_local_steps(), "each step of FTRL is pushed before the next");
        let dim = gradient.len();
        let (held, held_state) = buffer.split_at_mut(dim);
        if let Optimizer::Adam { .. } = optimizer {
            if !self.has_state {
                held_state.fill(0.0);
                optimizer.add_moments_of(held_state, held);
                held.fill(0.0);
                optimizer.adam_move(held, &row[dim..], self.lr);
            }
            optimizer.step(row, gradient, lr);
            optimizer.adam_move(held, &row[dim..], lr);
            optimizer.add_moments_of(held_state, gradient);
        } else {
            if !self.has_state {
                held_state.fill(0.0);
                optimizer.add_squares_of(held_state, held, 1.0);
            }
            // The move so far is lr x held / divisor. It must stay the same while both of those change.
            let (earlier, newest) = self.adopt_lr(lr);
            if let Optimizer::RowwiseAdagrad { eps, .. } = *optimizer {
                let (values, state) = row.split_at_mut(dim);
                vectorised_row!(dim, |dim| {
                    let (gradient, before) = (&gradient[..dim], state[0].sqrt() + eps);
                    held_state[0] += rowwise_step(&mut values[..dim], &mut state[0], gradient, lr, eps);
                    blend(&mut held[..dim], earlier * ((state[0].sqrt() + eps) / before), gradient, newest);
                });
                (self.has_state, self.steps) = (true, self.steps + 1);
                return;
            }
            optimizer.with_divisors(held, gradient, &row[dim..], |held, _, divisor| earlier * held / divisor);
            optimizer.step(row, gradient, lr);
            optimizer
                .with_divisors(held, gradient, &row[dim..], |held, g, divisor| held * divisor + newest * g);
            optimizer.add_squares_of(held_state, gradient, 1.0);
        }
        vectorised!({ held.iter_mut().for_each(|x| *x = x.clamp(-MAX_HELD, MAX_HELD)) });
        self.has_state = true;
        self.steps += 1;
    }

    /// Under the Adagrads: replaces the gradient in `buffer`, which has state, by how far it has moved `row`, the copy.
    /// The update is then for [`Optimizer::apply_move`], as Adam's always is, and no more steps can be added to it.
    #[inline]
    pub fn turn_into_move(self, optimizer: &Optimizer, row: &[f32], buffer: &mut [f32], dim: usize) {
        debug_assert!(self.has_state);
        if !optimizer.is_adagrad() {
            return;
        }
        let (values, state) = row.split_at(dim);
        optimizer.with_divisors(&mut buffer[..dim], values, state, |held, _, divisor| {
            -self.lr * (held / divisor).clamp(-MAX_LR, MAX_LR)
        });
    }

    /// Keeps the larger rate, so that nothing is divided by zero or grows. Returns the weights that the
    /// earlier gradients and the newest one need to keep their own rates.
    #[inline]
    fn adopt_lr(&mut self, lr: f32) -> (f32, f32) {
        let earlier = self.lr;
        self.lr = earlier.max(lr);
        if earlier == lr { (1.0, 1.0) } else { (earlier / self.lr, lr / self.lr) }
    }
}

/// The mean of two learning rates that stand for so many updates each. That of equal rates is exactly that rate.
#[inline]
pub fn mean_rate((earlier, earlier_updates): (f32, u32), (newest, updates): (f32, u32)) -> f32 {
    if earlier_updates == 0 || earlier == newest {
        return newest;
    }
    let weights = [earlier_updates, updates].map(f64::from);
    ((f64::from(earlier) * weights[0] + f64::from(newest) * weights[1]) / (weights[0] + weights[1])) as f32
}

/// Leaves room for a lossy format to round up.
const MAX_HELD: f32 = MAX_PUSHED_GRADIENT / 2.0;

/// Makes `held` a weighted sum of itself and `gradient`.
#[inline(always)]
fn blend(held: &mut [f32], earlier: f32, gradient: &[f32], newest: f32) {
    for (held, g) in held.iter_mut().zip(gradient) {
        *held = (earlier * *held + newest * g).clamp(-MAX_HELD, MAX_HELD);
    }
}

#[inline(always)]
fn add_held_squares(sums: &mut [f32], added: &[f32], values: &[f32]) {
    for ((sum, added), &value) in sums.iter_mut().zip(added).zip(values) {
        *sum = add_squares(*sum, added.clamp(0.0, MAX_SQUARE), value);
    }
}

/// `beta` to the power of `steps`, with the same bits on every machine.
#[inline]
fn power(beta: f32, steps: u16) -> f64 {
    let bits = (0..u16::BITS - steps.leading_zeros()).rev();
    bits.fold(1.0, |power, bit| power * power * if steps >> bit & 1 == 1 { f64::from(beta) } else { 1.0 })
}

/// Decays Adam's `state` as the `update`'s steps do, and adds what they bring. So the errors of rounding decay too.
#[inline]
fn add_held_moments(state: &mut [f32], betas: [f32; 2], update: RowUpdate<'_>) {
    let (dim, (corrections, moments)) = (update.gradient.len(), state.split_at_mut(2));
    let ranges = [(-MAX_PUSHED_GRADIENT, MAX_PUSHED_GRADIENT), (0.0, MAX_SQUARE)];
    let halves = moments.chunks_mut(dim).zip(update.state[2..].chunks(dim)).zip(ranges);
    for ((correction, beta), ((moments, added), (least, most))) in
        corrections.iter_mut().zip(betas).zip(halves)
    {
        let kept = power(beta, update.steps);
        let exact = 1.0 - kept * (1.0 - f64::from(*correction));
        *correction = (exact as f32).max(correction.next_up()).min(1.0);
        for (moment, added) in moments.iter_mut().zip(added) {
            *moment = ((kept * f64::from(*moment) + f64::from(*added)) as f32).clamp(least, most);
        }
    }
}

impl Optimizer {
    /// Whether local steps that have state cross a wire of this `format` for [`Self::apply_move`].
    #[inline]
    pub fn sends_moves(&self, format: Format) -> bool {
        match self {
            Self::Adam { .. } => true,
            Self::Adagrad { .. } => format != Format::F32,
            Self::Sgd { .. } | Self::RowwiseAdagrad { .. } | Self::Ftrl { .. } => false,
        }
    }

    /// Applies local steps whose `gradient` is how far the values moved, and whose `state` adds to the row's.
    #[inline]
    pub fn apply_move(&self, row: &mut [f32], update: RowUpdate<'_>) {
        let (values, state) = row.split_at_mut(update.gradient.len());
        match *self {
            Self::Adagrad { .. } | Self::RowwiseAdagrad { .. } => {
                add_held_squares(state, update.state, values)
            }
            Self::Adam { beta1, beta2, .. } => add_held_moments(state, [beta1, beta2], update),
            Self::Sgd { .. } | Self::Ftrl { .. } => {}
        }
        accumulate(values, update.gradient, 1.0);
    }

    /// Under Adam: takes `gradient` into the moments of `state`, as a step does.
    #[inline]
    fn add_moments_of(&self, state: &mut [f32], gradient: &[f32]) {
        let Self::Adam { beta1, beta2, decays_first, .. } = *self else {
            unreachable!("only Adam has moments")
        };
        let (means, squares) = state[2..].split_at_mut(gradient.len());
        vectorised!({
            for ((mean, squares), &g) in means.iter_mut().zip(squares).zip(gradient) {
                *mean = next_moment(*mean, g, beta1, decays_first);
                *squares = next_moment(*squares, square(g), beta2, decays_first);
            }
        })
    }

    /// As [`Self::amend`], for a move.
    #[inline]
    pub fn amend_move(row: &mut [f32], update: RowUpdate<'_>, rounded: &[f32]) {
        vectorised!({
            row.iter_mut()
                .zip(rounded.iter().zip(update.gradient))
                .for_each(|(x, (new, old))| *x += new - old)
        });
    }

    /// Applies `update` to `row`. Any finite floats leave the row finite, whoever made them.
    #[inline]
    pub fn apply(&self, row: &mut [f32], update: RowUpdate<'_>) {
        let RowUpdate { lr, gradient, .. } = update;
        if update.state.is_empty() || !self.has_local_steps() {
            return self.step(row, gradient, lr);
        }
        let (values, state) = row.split_at_mut(gradient.len());
        if let Self::Adam { .. } = self {
            // Only an earlier release's log has these, with the whole state.
            accumulate(values, gradient, 1.0);
            for (i, (new, &given)) in state.iter_mut().zip(update.state).enumerate() {
                *new = match i {
                    0..2 => given.clamp(0.0, 1.0),
                    _ if i < 2 + gradient.len() => given.clamp(-MAX_PUSHED_GRADIENT, MAX_PUSHED_GRADIENT),
                    _ => given.clamp(0.0, MAX_SQUARE),
                };
            }
        } else {
            add_held_squares(state, update.state, values);
            self.with_divisors(values, gradient, state, |value, g, divisor| {
                value - lr * (g / divisor).clamp(-MAX_LR, MAX_LR)
            });
        }
    }

    /// Changes a `row` that has just had `update`, as if that had had the `rounded` gradient.
    ///
    /// A cache does this to its copy when it sends an update coarsely. The copy then stays with the shard's row,
    /// so training sees the rounding errors and corrects them, instead of letting them add up unseen.
    #[inline]
    pub fn amend(&self, row: &mut [f32], update: RowUpdate<'_>, rounded: &[f32]) {
        let RowUpdate { lr, gradient, .. } = update;
        let (values, state) = row.split_at_mut(gradient.len());
        let weight = match self {
            Self::Sgd { .. } => -lr,
            Self::Adam { beta1, beta2, .. } if update.state.is_empty() => {
                self.adam_move(values, state, -lr);
                let (means, squares) = state[2..].split_at_mut(gradient.len());
                for ((mean, squares), (&new, &old)) in
                    means.iter_mut().zip(squares).zip(rounded.iter().zip(gradient))
                {
                    *mean += (1.0 - beta1) * (new - old);
                    *squares = (*squares + (1.0 - beta2) * (square(new) - square(old))).max(0.0);
                }
                return self.adam_move(values, state, lr);
            }
            Self::Adam { .. } => 1.0,
            Self::Ftrl { .. } => unreachable!("a copy is stepped under FTRL only on an exact wire"),
            Self::Adagrad { .. } | Self::RowwiseAdagrad { .. } => {
                let share = |g: f32, divisor: f32| lr * (g / divisor).clamp(-MAX_LR, MAX_LR);
                self.with_divisors(values, gradient, state, |value, g, divisor| value + share(g, divisor));
                if update.state.is_empty() {
                    self.add_squares_of(state, gradient, -1.0);
                    state.iter_mut().for_each(|sum| *sum = sum.max(0.0));
                    return self.step(row, rounded, lr);
                }
                return self
                    .with_divisors(values, rounded, state, |value, g, divisor| value - share(g, divisor));
            }
        };
        vectorised!({
            values
                .iter_mut()
                .zip(rounded.iter().zip(gradient))
                .for_each(|(x, (new, old))| *x += weight * (new - old))
        });
    }

    /// Under the Adagrads: adds `sign` times the squares of `gradient` to `sums`, which are shaped as the state.
    #[inline]
    pub fn add_squares_of(&self, sums: &mut [f32], gradient: &[f32], sign: f32) {
        vectorised!({
            match self {
                Self::RowwiseAdagrad { .. } => sums[0] += sign * mean_of(gradient, square),
                _ => sums.iter_mut().zip(gradient).for_each(|(sum, &g)| *sum += sign * square(g)),
            }
        })
    }

    /// Under the Adagrads: replaces each of `floats` by a function of it, its gradient and what `state` divides by.
    #[inline(always)]
    fn with_divisors(
        &self,
        floats: &mut [f32],
        gradient: &[f32],
        state: &[f32],
        new: impl Fn(f32, f32, f32) -> f32,
    ) {
        let pairs = floats.iter_mut().zip(gradient);
        match *self {
            Self::Adagrad { eps, .. } => vectorised!({
                pairs.zip(state).for_each(|((x, &g), squares)| *x = new(*x, g, squares.sqrt() + eps));
            }),
            Self::RowwiseAdagrad { eps, .. } => vectorised!({
                let divisor = state[0].sqrt() + eps;
                pairs.for_each(|(x, &g)| *x = new(*x, g, divisor));
            }),
            Self::Sgd { .. } | Self::Adam { .. } | Self::Ftrl { .. } => {
                unreachable!("only the Adagrads have divisors")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::optimizer::tests::ALL;

    const DIM: usize = 11;

    /// As a shard applies what came over an exact wire.
    fn apply(optimizer: &Optimizer, row: &mut [f32], update: RowUpdate<'_>) {
        match optimizer.sends_moves(Format::F32) && !update.state.is_empty() {
            true => optimizer.apply_move(row, update),
            false => optimizer.apply(row, update),
        }
    }

    #[test]
    fn adams_held_steps_keep_the_shards_state_with_the_copys_over_a_long_run() {
        let optimizer = Optimizer::adam(0.001);
        for steps in [2, 7, 100] {
            let mut shard = vec![0.0; 1 + optimizer.state_floats(1)];
            let (mut copy, mut buffer) = (shard.clone(), shard.clone());
            for push in 0..40_000 / steps {
                let mut held = HeldSteps::default();
                for step in 0..steps {
                    let gradient = (2.0 + ((push + step) as f32).sin()) / (1 + push) as f32;
                    held.step(&optimizer, &mut copy, &mut buffer, &[gradient], 0.001);
                }
                optimizer.apply_move(&mut shard, held.update(&buffer, 1));
                for (found, wanted) in shard.iter().zip(&copy).skip(1) {
                    assert!((found / wanted - 1.0).abs() < 1e-4, "{shard:?} and {copy:?}");
                }
            }
            assert_eq!(shard[1..3], [1.0; 2]);
        }
    }

    proptest! {
        #[test]
        fn held_steps_take_the_shards_row_to_where_the_copy_is_whatever_their_rates(
            steps in prop::collection::vec(
                (prop::collection::vec(-2.0..2.0f32, DIM), prop::sample::select(vec![0.0, 0.001, 0.1]), any::<bool>()),
                1..40,
            ),
        ) {
            for optimizer in ALL.into_iter().filter(Optimizer::has_local_steps) {
                let mut shard = vec![0.0; DIM + optimizer.state_floats(DIM)];
                let (mut copy, mut plain, mut buffer) = (shard.clone(), shard.clone(), shard.clone());
                let mut held = HeldSteps::default();
                for (i, (gradient, lr, is_pushed)) in steps.iter().enumerate() {
                    optimizer.step(&mut plain, gradient, *lr);
                    held.step(&optimizer, &mut copy, &mut buffer, gradient, *lr);
                    if (*is_pushed && i % 4 == 0) || i + 1 == steps.len() {
                        apply(&optimizer, &mut shard, std::mem::take(&mut held).update(&buffer, DIM));
                    }
                }
                prop_assert_eq!(&copy, &plain);
                for (found, wanted) in shard.iter().zip(&plain) {
                    prop_assert!((found - wanted).abs() <= 1e-5 * wanted.abs().max(1.0), "{optimizer:?}");
                }
            }
        }

        #[test]
        fn an_amended_copy_is_where_the_rounded_update_takes_the_shards_row(
            gradients in prop::collection::vec(prop::collection::vec(-2.0..2.0f32, DIM), 1..4),
            rounded in prop::collection::vec(-2.0..2.0f32, DIM),
        ) {
            for optimizer in ALL.into_iter().filter(Optimizer::has_local_steps) {
                let mut shard = vec![0.0; DIM + optimizer.state_floats(DIM)];
                optimizer.step(&mut shard, &[0.5; DIM], 0.1);
                let (mut copy, mut buffer, mut held) = (shard.clone(), shard.clone(), HeldSteps::default());
                gradients.iter().for_each(|gradient| held.step(&optimizer, &mut copy, &mut buffer, gradient, 0.1));
                let update = held.update(&buffer, DIM);
                optimizer.amend(&mut copy, update, &rounded);
                apply(&optimizer, &mut shard, RowUpdate { gradient: &rounded, ..update });
                for (found, wanted) in copy.iter().zip(&shard) {
                    prop_assert!((found - wanted).abs() <= 1e-4, "{optimizer:?}");
                }
            }
        }

        #[test]
        fn a_rounded_move_takes_the_shards_row_to_the_amended_copy_and_errs_by_no_more_than_its_rounding(
            gradients in prop::collection::vec(prop::collection::vec(-2.0..2.0f32, DIM - 1), 2..9),
            errors in prop::collection::vec(-0.01..0.01f32, DIM),
        ) {
            let optimizer = Optimizer::adagrad(0.1);
            let mut shard = vec![0.0; 2 * DIM];
            let (mut copy, mut buffer, mut held) = (shard.clone(), shard.clone(), HeldSteps::default());
            for gradient in gradients {
                // The last column has never had a gradient.
                held.step(&optimizer, &mut copy, &mut buffer, &[&gradient[..], &[0.0]].concat(), 0.1);
            }
            let exact = copy.clone();
            held.turn_into_move(&optimizer, &copy, &mut buffer, DIM);
            let update = held.update(&buffer, DIM);
            let rounded = Vec::from_iter(update.gradient.iter().zip(errors).map(|(x, error)| x + error));
            Optimizer::amend_move(&mut copy, update, &rounded);
            optimizer.apply_move(&mut shard, RowUpdate { gradient: &rounded, ..update });
            for ((found, copy), exact) in shard.iter().zip(copy).zip(exact) {
                prop_assert!((found - copy).abs() <= 1e-4 && (found - exact).abs() <= 0.0101);
            }
        }

        #[test]
        fn no_finite_update_poisons_a_row(
            updates in prop::collection::vec(
                prop::collection::vec(prop::sample::select(vec![0.0, 1e-44, 1.0, -1.0, 1e20, -1e20]), 8),
                1..20,
            ),
        ) {
            for optimizer in ALL {
                let mut row = vec![0.0; 2 + optimizer.state_floats(2)];
                for floats in &updates {
                    let state: Vec<_> = floats[2..row.len()].iter().map(|x| x * 1e18).collect();
                    let update = RowUpdate { steps: 2, state: &state, ..RowUpdate::plain(&floats[..2], MAX_LR) };
                    optimizer.apply(&mut row, update);
                    optimizer.apply_move(&mut row, update);
                    optimizer.step(&mut row, &floats[..2], MAX_LR);
                }
                prop_assert!(row.iter().all(|x| x.is_finite()), "{optimizer:?}: {row:?}");
            }
        }
    }
}
