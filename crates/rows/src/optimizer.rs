//! The optimizers, which shards run on their rows and caches on their copies.
//!
//! No row can overflow. Gradients and rates are capped on the way in, squares and their sums saturate, and
//! any other sum of `f32` stops growing at 2^25 times its largest term, which the caps keep far below `f32::MAX`.

use serde::{Deserialize, Serialize};

use crate::invalid::Invalid;
use crate::require;
use crate::simd::{accumulate, largest_magnitude, mean_of, update, vectorised, vectorised_row};

/// The largest magnitude allowed in one update's gradient.
pub const MAX_GRADIENT: f32 = 1e12;
/// The largest magnitude allowed in a push, which may be a sum of any number of updates.
pub const MAX_PUSHED_GRADIENT: f32 = 1e20;
/// The largest learning rate allowed.
pub const MAX_LR: f32 = 1e6;

/// The most that one update adds to a sum of squares.
pub const MAX_SQUARE: f32 = 1e30;
const MAX_SUM: f32 = 1e37;
const MIN_EPS: f32 = 1e-20;

// `weight_decay` is off by default, at 0. Gain: it stands in for a penalty on the weights, which cannot reach
// the rows. Not measured against no decay. Why off: it changes the model, and PyTorch's default is 0 too.
// Turn on: if the model had such a penalty. Only rows in use decay, so tune it again: at the original's 1e-3,
// one model had 1% more log loss than the original.
// FTRL's `l1` and `l2` are off by default too, since they change the model. Turn on: `l1` for values that are
// exactly zero, and `l2` for smaller ones. Gain not measured.
// Journal: journal/design/weight-decay.md.
/// How a gradient changes a row. `lr` is the default rate; each push names its own. [`Self::decayed`] applies
/// `weight_decay`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are named as in PyTorch")]
pub enum Optimizer {
    /// As `torch.optim.SGD` without momentum.
    Sgd {
        lr: f32,
        #[serde(default)]
        weight_decay: f32,
    },
    /// As `torch.optim.Adagrad`: one sum of squares for each value.
    Adagrad {
        lr: f32,
        eps: f32,
        initial_accumulator: f32,
        #[serde(default)]
        weight_decay: f32,
    },
    /// Adagrad with one sum for the row, of the gradient's mean square.
    RowwiseAdagrad {
        lr: f32,
        eps: f32,
        initial_accumulator: f32,
        #[serde(default)]
        weight_decay: f32,
    },
    /// As `torch.optim.SparseAdam`, except that each row corrects its bias by its own count of steps.
    Adam {
        lr: f32,
        beta1: f32,
        beta2: f32,
        eps: f32,
        #[serde(default)]
        weight_decay: f32,
        // Off by default. Gain: rows move as under `torch.optim.Adam` when gradients are near `eps`. Not
        // measured.
        // Why off: lazy Adam follows `SparseAdam`, and old logs must replay to the same bits.
        // Turn on: to match `torch.optim.Adam`. `convert` does so for `step_all_rows`.
        // Journal: journal/bugs/torch/adam-over-all-rows.md.
        /// Adds `eps` after the squares' bias is corrected, as `torch.optim.Adam` does, and not before.
        #[serde(default)]
        corrects_eps: bool,
        // Off by default. Gain: with `betas=(0, 0)`, weights of 0.3 were 430 off PyTorch's without it.
        // Why off: lazy Adam follows `SparseAdam`, and existing tables keep their bits.
        // Turn on: never by hand. A new table gets it if it has `corrects_eps` and a `beta2` below 0.001.
        // Journal: journal/bugs/jobs/adam-with-a-second-beta-of-zero.md.
        /// Decays the moments and then adds the gradient's share, as `torch.optim.Adam` does. `SparseAdam` adds a share
        /// of the difference, which with a `beta2` near 0 loses a gradient that is much smaller than the last.
        #[serde(default)]
        decays_first: bool,
        // Off by default. Gain: with the correction in its rates, a trainer gets the Adam of FBGEMM, whose first
        // step for a rare row is three times as long. Why off: nobody else puts it there.
        // Turn on: `embank.torchrec` does. Journal: journal/design/torchrec.md.
        /// Leaves the correction of the moments' bias to whoever chooses the rates.
        #[serde(default)]
        skips_correction: bool,
    },
    /// FTRL-Proximal (McMahan and others, 2013): Adagrad with penalties, of which `l1` makes values exactly zero.
    Ftrl { lr: f32, l1: f32, l2: f32, beta: f32, initial_accumulator: f32 },
}

/// Refuses gradients that are not finite, or so large that they could overflow a row.
pub fn check_gradients(gradients: &[f32]) -> Result<(), Invalid> {
    let largest = largest_magnitude(gradients);
    require!(
        largest <= MAX_GRADIENT,
        "gradients must be finite and at most {MAX_GRADIENT:e} in magnitude, but one is {largest:e}: \
         clip them, or skip this step"
    );
    Ok(())
}

/// Copies `gradients`, and refuses them as [`check_gradients`] does, in one pass over memory.
pub fn copy_gradients(gradients: &[f32], copy: &mut [f32]) -> Result<(), Invalid> {
    const FLOATS_AT_ONCE: usize = 1024;
    gradients.chunks(FLOATS_AT_ONCE).zip(copy.chunks_mut(FLOATS_AT_ONCE)).try_for_each(|(gradients, copy)| {
        copy.copy_from_slice(gradients);
        check_gradients(gradients)
    })
}

/// Sets `sum` to a row's `earlier` sum, if it has one, plus its `gradients`, in that order.
///
/// They may lie in memory that another process can write, so a float that [`check_gradients`] refuses counts as zero.
#[inline]
pub fn sum_gradients<'a>(
    sum: &mut [f32],
    earlier: Option<&[f32]>,
    gradients: impl Iterator<Item = &'a [f32]>,
) {
    sum_scaled_gradients(sum, earlier, gradients.map(|gradient| (gradient, 1.0)));
}

/// The same, but each gradient comes with a factor for its floats.
#[inline]
pub fn sum_scaled_gradients<'a>(
    sum: &mut [f32],
    earlier: Option<&[f32]>,
    gradients: impl Iterator<Item = (&'a [f32], f32)>,
) {
    vectorised_row!(sum.len(), |dim| {
        let sum = &mut sum[..dim];
        match earlier {
            Some(earlier) => sum.copy_from_slice(&earlier[..dim]),
            None => sum.fill(-0.0),
        }
        for (gradient, scale) in gradients {
            update(sum, gradient, |sum, x| {
                sum + if (x * scale).abs() <= MAX_GRADIENT { x * scale } else { 0.0 }
            });
        }
    })
}

/// Refuses a learning rate that is negative, not finite or absurd.
pub fn check_lr(lr: f32) -> Result<(), Invalid> {
    require!((0.0..=MAX_LR).contains(&lr), "lr must be from 0 to {MAX_LR:e}; got {lr}");
    Ok(())
}

impl Optimizer {
    /// The default `eps` of both kinds of Adagrad. This and the next three are PyTorch's.
    pub const ADAGRAD_EPS: f32 = 1e-10;
    /// The default `initial_accumulator` of both kinds of Adagrad.
    pub const INITIAL_ACCUMULATOR: f32 = 0.0;
    /// Adam's default `beta1` and `beta2`.
    pub const ADAM_BETAS: [f32; 2] = [0.9, 0.999];
    /// Below this `beta2`, the two ways to work out Adam's moments differ by more than rounding.
    pub const ADAM_SMALL_BETA2: f32 = 1e-3;
    /// Adam's default `eps`.
    pub const ADAM_EPS: f32 = 1e-8;

    /// SGD without weight decay.
    pub const fn sgd(lr: f32) -> Self {
        Self::Sgd { lr, weight_decay: 0.0 }
    }

    /// Adagrad with the default settings.
    pub fn adagrad(lr: f32) -> Self {
        Self::Adagrad {
            lr,
            eps: Self::ADAGRAD_EPS,
            initial_accumulator: Self::INITIAL_ACCUMULATOR,
            weight_decay: 0.0,
        }
    }

    /// Row-wise Adagrad with the default settings.
    pub fn rowwise_adagrad(lr: f32) -> Self {
        Self::RowwiseAdagrad {
            lr,
            eps: Self::ADAGRAD_EPS,
            initial_accumulator: Self::INITIAL_ACCUMULATOR,
            weight_decay: 0.0,
        }
    }

    /// Adam with the default settings.
    pub fn adam(lr: f32) -> Self {
        let [beta1, beta2] = Self::ADAM_BETAS;
        Self::Adam {
            lr,
            beta1,
            beta2,
            eps: Self::ADAM_EPS,
            weight_decay: 0.0,
            corrects_eps: false,
            decays_first: false,
            skips_correction: false,
        }
    }

    /// The optimizer of a table with rows of `dim`, unless the user says otherwise.
    ///
    /// Row-wise Adagrad's first step moves a row by `lr * sqrt(dim)`. That length, and not the rate, had one best
    /// value at all widths from 4 to 128 in click models (`journal/design/defaults.md`).
    pub fn default_for(dim: usize) -> Self {
        const FIRST_STEP_LENGTH: f32 = 0.125;
        Self::rowwise_adagrad(FIRST_STEP_LENGTH / (dim as f32).sqrt())
    }

    /// The table's default learning rate.
    pub fn lr(&self) -> f32 {
        let (Self::Sgd { lr, .. }
        | Self::Adagrad { lr, .. }
        | Self::RowwiseAdagrad { lr, .. }
        | Self::Adam { lr, .. }
        | Self::Ftrl { lr, .. }) = *self;
        lr
    }

    /// What a row's values are multiplied by and added to its gradient, in each step that uses it.
    #[inline]
    pub fn weight_decay(&self) -> f32 {
        match *self {
            Self::Sgd { weight_decay, .. }
            | Self::Adagrad { weight_decay, .. }
            | Self::RowwiseAdagrad { weight_decay, .. }
            | Self::Adam { weight_decay, .. } => weight_decay,
            Self::Ftrl { .. } => 0.0,
        }
    }

    /// Whether it has any weight decay.
    #[inline]
    pub fn decays(&self) -> bool {
        self.weight_decay() > 0.0
    }

    /// Whether two steps equal one step on the sum of their gradients, with any weight decay counted in those.
    pub fn is_linear(&self) -> bool {
        matches!(self, Self::Sgd { .. })
    }

    /// Whether a cache can send many steps as one update, and follow the rounding of what it sends. A step of FTRL
    /// that ends at zero forgets where it began, so it can do neither.
    pub fn has_local_steps(&self) -> bool {
        !matches!(self, Self::Ftrl { .. })
    }

    /// Whether the state is a sum of squared gradients.
    pub fn is_adagrad(&self) -> bool {
        matches!(self, Self::Adagrad { .. } | Self::RowwiseAdagrad { .. })
    }

    /// Floats of state that follow a row's `dim` values.
    pub fn state_floats(&self, dim: usize) -> usize {
        match self {
            Self::Sgd { .. } => 0,
            Self::Adagrad { .. } => dim,
            Self::RowwiseAdagrad { .. } => 1,
            // One minus each beta to the power of the step count, then both moments.
            Self::Adam { .. } => 2 + 2 * dim,
            // The sums of squares, then the L1 penalty's subgradients.
            Self::Ftrl { .. } => 2 * dim,
        }
    }

    /// Writes the state of a row that has taken no step.
    #[inline]
    pub fn reset(&self, state: &mut [f32]) {
        state.fill(self.first_squares());
        if let Self::Ftrl { .. } = self {
            let sums = state.len() / 2;
            state[sums..].fill(0.0);
        }
    }

    /// Whether `state` is what [`Self::reset`] writes.
    #[inline]
    pub fn is_first_state(&self, state: &[f32]) -> bool {
        let sums = if let Self::Ftrl { .. } = self { state.len() / 2 } else { state.len() };
        let (sums, rest) = state.split_at(sums);
        sums.iter().all(|&it| it == self.first_squares()) && rest.iter().all(|&it| it == 0.0)
    }

    /// Whether steps can have left this `state`. From any other, such as a negative sum of squares, they may give NaN.
    pub fn is_sound_state(&self, state: &[f32]) -> bool {
        let within = |floats: &[f32], least, most| floats.iter().all(|x| (least..=most).contains(x));
        match *self {
            Self::Sgd { .. } | Self::Adagrad { .. } | Self::RowwiseAdagrad { .. } => {
                within(state, 0.0, MAX_SUM)
            }
            Self::Adam { .. } => {
                let (corrections, moments) = state.split_at(2);
                let (means, squares) = moments.split_at(moments.len() / 2);
                within(corrections, 0.0, 1.0)
                    && within(means, -MAX_PUSHED_GRADIENT, MAX_PUSHED_GRADIENT)
                    && within(squares, 0.0, MAX_SQUARE)
            }
            Self::Ftrl { l1, .. } => {
                let (sums, subgradients) = state.split_at(state.len() / 2);
                within(sums, 0.0, MAX_SUM) && within(subgradients, -l1, l1)
            }
        }
    }

    /// Takes one step on `row`, which holds as many values as `gradient` and then the state.
    #[inline]
    pub fn step(&self, row: &mut [f32], gradient: &[f32], lr: f32) {
        let (values, state) = row.split_at_mut(gradient.len());
        match *self {
            Self::Sgd { .. } => accumulate(values, gradient, -lr),
            Self::Adagrad { eps, .. } => vectorised_row!(gradient.len(), |dim| {
                adagrad_step(&mut values[..dim], &mut state[..dim], &gradient[..dim], lr, eps)
            }),
            Self::RowwiseAdagrad { eps, .. } => vectorised_row!(gradient.len(), |dim| {
                rowwise_step(&mut values[..dim], &mut state[0], &gradient[..dim], lr, eps);
            }),
            Self::Adam { beta1, beta2, decays_first, .. } => vectorised!({
                let (corrections, moments) = state.split_at_mut(2);
                corrections[0] = next_correction(corrections[0], beta1);
                corrections[1] = next_correction(corrections[1], beta2);
                let (scale, eps) = self.adam_terms(corrections, lr);
                let (means, squares) = moments.split_at_mut(gradient.len());
                for (((value, mean), squares), &g) in values.iter_mut().zip(means).zip(squares).zip(gradient)
                {
                    *mean = next_moment(*mean, g, beta1, decays_first);
                    *squares = next_moment(*squares, square(g), beta2, decays_first);
                    *value -= scale * (*mean / (squares.sqrt() + eps)).clamp(-MAX_LR, MAX_LR);
                }
            }),
            Self::Ftrl { l1, l2, beta, .. } => {
                vectorised!({ ftrl_step(values, state, gradient, lr, [l1, l2, beta]) })
            }
        }
    }

    fn first_squares(&self) -> f32 {
        match *self {
            Self::Adagrad { initial_accumulator, .. }
            | Self::RowwiseAdagrad { initial_accumulator, .. }
            | Self::Ftrl { initial_accumulator, .. } => initial_accumulator,
            Self::Sgd { .. } | Self::Adam { .. } => 0.0,
        }
    }

    /// Under Adam: moves `values` as a step at `lr` does that leaves `state` behind.
    #[inline(always)]
    pub(crate) fn adam_move(&self, values: &mut [f32], state: &[f32], lr: f32) {
        let (scale, eps) = self.adam_terms(state, lr);
        let (means, squares) = state[2..].split_at(values.len());
        vectorised!({
            for ((value, mean), squares) in values.iter_mut().zip(means).zip(squares) {
                *value -= scale * (mean / (squares.sqrt() + eps)).clamp(-MAX_LR, MAX_LR);
            }
        })
    }

    /// Whether this is Adam with a setting that follows `torch.optim.Adam`, which earlier releases do not know.
    pub fn is_exact_adam(&self) -> bool {
        matches!(self, Self::Adam { corrects_eps: true, .. } | Self::Adam { decays_first: true, .. })
    }

    /// Adam moves a value by `scale * mean / (squares.sqrt() + eps)`. These are that `scale` and that `eps`.
    #[inline(always)]
    fn adam_terms(&self, corrections: &[f32], lr: f32) -> (f32, f32) {
        let Self::Adam { eps, corrects_eps, skips_correction, .. } = *self else {
            unreachable!("only Adam has moments")
        };
        if skips_correction {
            return (lr, eps);
        }
        let root = corrections[1].sqrt();
        (lr * root / corrections[0], if corrects_eps { (eps * root).max(MIN_EPS) } else { eps })
    }

    pub(crate) fn check(&self) -> Result<(), Invalid> {
        check_lr(self.lr())?;
        let decay = self.weight_decay();
        require!((0.0..=MAX_LR).contains(&decay), "weight_decay must be from 0 to {MAX_LR:e}; got {decay}");
        if let Self::Adagrad { eps, .. } | Self::RowwiseAdagrad { eps, .. } | Self::Adam { eps, .. } = *self {
            require!((MIN_EPS..=1.0).contains(&eps), "eps must be from {MIN_EPS:e} to 1; got {eps}");
        }
        if let Self::Adam { beta1, beta2, .. } = *self {
            require!(
                [beta1, beta2].iter().all(|beta| (0.0..1.0).contains(beta)),
                "betas must be at least 0 and below 1; got ({beta1}, {beta2})"
            );
        }
        if let Self::Ftrl { l1, l2, beta, .. } = *self {
            require!(
                [l1, l2].iter().all(|penalty| (0.0..=MAX_LR).contains(penalty)),
                "l1 and l2 must be from 0 to {MAX_LR:e}; got {l1} and {l2}"
            );
            require!(
                (MIN_EPS..=MAX_LR).contains(&beta),
                "beta must be from {MIN_EPS:e} to {MAX_LR:e}; got {beta}"
            );
        }
        let first = self.first_squares();
        require!(
            (0.0..=MAX_SQUARE).contains(&first),
            "initial_accumulator must be from 0 to {MAX_SQUARE:e}; got {first}"
        );
        Ok(())
    }
}

#[inline(always)]
fn adagrad_step(values: &mut [f32], sums: &mut [f32], gradient: &[f32], lr: f32, eps: f32) {
    for ((value, sum), &g) in values.iter_mut().zip(sums).zip(gradient) {
        *sum = add_squares(*sum, square(g), *value);
        *value -= lr * (g / (sum.sqrt() + eps));
    }
}

/// The paper keeps a sum `z`, of which a value is a function. This keeps the one part of `z` that does not follow from
/// the value: the L1 penalty's subgradient. So a row can start from any values, and the rate can change or be zero.
#[inline(always)]
fn ftrl_step(values: &mut [f32], state: &mut [f32], gradient: &[f32], lr: f32, [l1, l2, beta]: [f32; 3]) {
    let (sums, subgradients) = state.split_at_mut(gradient.len());
    for (((value, sum), subgradient), &g) in values.iter_mut().zip(sums).zip(subgradients).zip(gradient) {
        *sum = add_squares(*sum, square(g), *value);
        let divisor = sum.sqrt() + beta + lr * l2;
        let minus_z = *subgradient - g + if *value == 0.0 { 0.0 } else { *value / lr * divisor };
        let earlier = std::mem::replace(subgradient, minus_z.clamp(-l1, l1));
        let moved = *value - lr * ((g + (*subgradient - earlier)) / divisor);
        *value = if minus_z.abs() > l1 { moved } else { 0.0 };
    }
}

/// Takes a step of row-wise Adagrad, and returns the gradient's mean square.
#[inline(always)]
pub(crate) fn rowwise_step(values: &mut [f32], sum: &mut f32, gradient: &[f32], lr: f32, eps: f32) -> f32 {
    let squares = mean_of(gradient, square);
    *sum = add_squares(*sum, squares, values[0]);
    let scale = rowwise_scale(*sum, lr, eps);
    update(values, gradient, |value, g| value - scale * g);
    squares
}

/// What row-wise Adagrad multiplies a gradient by, once its squares are in the `sum`.
#[inline(always)]
pub(crate) fn rowwise_scale(sum: f32, lr: f32, eps: f32) -> f32 {
    lr / (sum.sqrt() + eps)
}

/// Adds `squares` to one of Adagrad's sums, in such a way that the sum never stops growing.
///
/// Plain `f32` addition drops a term that is below 2^-25 of the sum, as every term of a hot row is in the end.
/// So a small term is rounded stochastically instead, which is right on average. The noise is a hash of the
/// arguments, so that all replicas agree. `salt` is any of the row's values: without it, a gradient that
/// repeats to the bit would be rounded down for ever.
#[inline(always)]
pub(crate) fn add_squares(sum: f32, squares: f32, salt: f32) -> f32 {
    /// Larger terms are added as PyTorch adds them, and lose at most 2^-12 of themselves.
    const SMALL_TERM: f32 = 1.0 / 4096.0;
    let hash = (squares.to_bits() ^ salt.to_bits().rotate_left(16)).wrapping_mul(0x9e37_79b1);
    let hash = (hash ^ (hash >> 15) ^ sum.to_bits()).wrapping_mul(0x85eb_ca6b);
    let noise = f32::from_bits(1f32.to_bits() | (hash >> 9)) - 1.5;
    let last_place = f32::from_bits(sum.to_bits() & f32::INFINITY.to_bits()) * f32::EPSILON;
    let dither = if squares < sum * SMALL_TERM { noise * last_place } else { 0.0 };
    let term = squares + dither;
    let total = sum + if term > 0.0 { term } else { 0.0 };
    if total < MAX_SUM { total } else { MAX_SUM }
}

/// One of Adam's moments, a step later.
#[inline(always)]
pub(crate) fn next_moment(moment: f32, term: f32, beta: f32, decays_first: bool) -> f32 {
    if decays_first { beta * moment + (1.0 - beta) * term } else { moment + (1.0 - beta) * (term - moment) }
}

/// One of Adam's bias corrections, a step later. Rounding alone would leave it short of 1 for ever.
#[inline(always)]
fn next_correction(correction: f32, beta: f32) -> f32 {
    (correction + (1.0 - beta) * (1.0 - correction)).max(correction.next_up()).min(1.0)
}

#[inline(always)]
pub(crate) fn square(x: f32) -> f32 {
    let square = x * x;
    if square < MAX_SQUARE { square } else { MAX_SQUARE }
}

#[cfg(test)]
pub(crate) mod tests {
    use proptest::prelude::*;

    use super::*;

    pub(crate) const ALL: [Optimizer; 5] = [
        Optimizer::sgd(0.1),
        Optimizer::Adagrad { lr: 0.1, eps: MIN_EPS, initial_accumulator: 0.0, weight_decay: 0.0 },
        Optimizer::RowwiseAdagrad { lr: 0.1, eps: MIN_EPS, initial_accumulator: 0.0, weight_decay: 0.0 },
        Optimizer::Adam {
            lr: 0.1,
            beta1: 0.9,
            beta2: 0.999,
            eps: MIN_EPS,
            weight_decay: 0.0,
            corrects_eps: false,
            decays_first: false,
            skips_correction: false,
        },
        Optimizer::Ftrl { lr: 0.1, l1: 1.5, l2: 2.0, beta: MIN_EPS, initial_accumulator: 0.0 },
    ];

    /// The textbook formulas, in double precision.
    fn reference(optimizer: Optimizer, gradients: &[Vec<f32>], i: usize) -> f64 {
        let (mut value, mut mean, mut squares, mut z) = (0.0, 0.0, 0.0, 0.0);
        for (gradient, step) in gradients.iter().zip(1..) {
            let g = f64::from(gradient[i]);
            let direction = match optimizer {
                Optimizer::Sgd { .. } => g,
                Optimizer::Adagrad { .. } => {
                    squares += g * g;
                    g / squares.sqrt()
                }
                Optimizer::RowwiseAdagrad { .. } => {
                    squares +=
                        gradient.iter().map(|&g| f64::from(g * g)).sum::<f64>() / gradient.len() as f64;
                    g / squares.sqrt()
                }
                Optimizer::Adam { .. } => {
                    (mean, squares) = (0.9 * mean + 0.1 * g, 0.999 * squares + 0.001 * g * g);
                    mean / (1.0 - 0.9f64.powi(step)) / (squares / (1.0 - 0.999f64.powi(step))).sqrt()
                }
                Optimizer::Ftrl { .. } => {
                    z += g - (f64::sqrt(squares + g * g) - f64::sqrt(squares)) / 0.1 * value;
                    squares += g * g;
                    value = (f64::clamp(z, -1.5, 1.5) - z) / (squares.sqrt() / 0.1 + 2.0);
                    continue;
                }
            };
            value -= 0.1 * direction;
        }
        value
    }

    proptest! {
        #[test]
        fn steps_follow_the_textbook(
            gradients in prop::collection::vec(prop::collection::vec(-2.0..2.0f32, 11), 1..50),
        ) {
            for optimizer in ALL {
                let mut row = vec![0.0; 11 + optimizer.state_floats(11)];
                gradients.iter().for_each(|gradient| optimizer.step(&mut row, gradient, 0.1));
                for (i, &value) in row[..11].iter().enumerate() {
                    prop_assert!((f64::from(value) - reference(optimizer, &gradients, i)).abs() < 1e-4);
                }
            }
        }

        #[test]
        fn no_allowed_push_poisons_a_row(
            sizes in prop::collection::vec(
                prop::sample::select(vec![0.0, 1e-44, 1e-23, 1.0, MAX_PUSHED_GRADIENT, -MAX_PUSHED_GRADIENT]),
                1..40,
            ),
        ) {
            for optimizer in ALL {
                let mut row = vec![0.0; 2 + optimizer.state_floats(2)];
                sizes.iter().for_each(|&size| optimizer.step(&mut row, &[size, 0.0], MAX_LR));
                prop_assert!(row.iter().all(|x| x.is_finite()), "{optimizer:?}: {row:?}");
            }
        }
    }

    #[test]
    fn the_sum_of_a_hot_row_keeps_growing() {
        // As after about 2^27 steps: each square is far below half of the sum's last place.
        let (first, steps) = (1.5 * 2f32.powi(27), 1 << 20);
        let noisy = |n: u64| (crate::mix(n) >> 40) as f32 / (1 << 23) as f32 - 1.0;
        let one_size = |n: u64| noisy(n).signum();
        // Gradients of one size repeat the hash's arguments often, so their sum grows too slowly. But it grows.
        for (gradients, share) in [(&noisy as &dyn Fn(u64) -> f32, 0.95..1.05), (&one_size, 0.01..1.05)] {
            for optimizer in &ALL[1..3] {
                let (mut row, mut exact) = ([0.0, first], 0.0);
                for g in (0..steps).map(gradients) {
                    optimizer.step(&mut row, &[g], 0.1);
                    exact += f64::from(g * g);
                }
                let grown = f64::from(row[1] - first);
                assert!(share.contains(&(grown / exact)), "{optimizer:?} added {grown} of {exact}");
            }
        }
    }

    #[test]
    fn a_sum_of_squares_never_falls_or_overflows() {
        for salt in (0..10_000).map(|n| n as f32) {
            assert_eq!([0.0, 1.0, 3.0].map(|sum| add_squares(sum, 0.0, salt)), [0.0, 1.0, 3.0]);
            assert_eq!(add_squares(MAX_SUM, MAX_SQUARE, salt), MAX_SUM);
        }
    }

    #[test]
    fn ftrl_keeps_a_rows_first_values_and_stands_still_at_a_rate_of_zero() {
        for (lr, l1) in [(0.0, 1.0), (0.1, 0.0)] {
            let optimizer = Optimizer::Ftrl { lr, l1, l2: 1.0, beta: MIN_EPS, initial_accumulator: 0.0 };
            let mut row = [0.5, 0.0, -1e-44, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0];
            optimizer.step(&mut row, &[if lr == 0.0 { 9.0 } else { 0.0 }; 3], lr);
            assert_eq!(row[..3], [0.5, 0.0, -1e-44]);
            assert!(row.iter().all(|x| x.is_finite()));
        }
    }

    #[test]
    fn adams_bias_corrections_reach_one() {
        let optimizer = Optimizer::Adam {
            lr: 0.1,
            beta1: 0.9,
            beta2: 0.9999,
            eps: 1e-8,
            weight_decay: 0.0,
            corrects_eps: false,
            decays_first: false,
            skips_correction: false,
        };
        let mut row = [0.0; 5];
        (0..300_000).for_each(|_| optimizer.step(&mut row, &[1.0], 0.1));
        assert_eq!(row[1..3], [1.0, 1.0]);
    }

    #[test]
    fn adam_adds_eps_before_or_after_its_correction() {
        // The first step on a gradient as small as eps, under `SparseAdam` and under `Adam`.
        for (corrects_eps, share) in [(false, 1.0 / 11.0), (true, 0.5)] {
            let adam = Optimizer::Adam {
                lr: 1.0,
                beta1: 0.9,
                beta2: 0.99,
                eps: 1e-8,
                weight_decay: 0.0,
                corrects_eps,
                decays_first: false,
                skips_correction: false,
            };
            let (mut row, mut moved) = ([0.0; 5], [0.0]);
            adam.step(&mut row, &[1e-8], 1.0);
            adam.adam_move(&mut moved, &row[1..], 1.0);
            assert!((row[0] + share).abs() < 1e-5 && moved[0] == row[0], "{row:?} {moved:?}");
        }
    }

    #[test]
    fn gradients_that_are_not_finite_or_too_large_are_refused() {
        for bad in [f32::NAN, -f32::NAN, f32::NEG_INFINITY, 3e38] {
            assert!(check_gradients(&[0.0, bad, 1.0]).is_err());
        }
        assert!(check_gradients(&[-MAX_GRADIENT]).is_ok());
    }
}
