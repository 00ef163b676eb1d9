//! Weight decay, for the rows in use.
//!
//! As in PyTorch's SGD, Adagrad and Adam, `weight_decay` times a row's values is added to its gradient. A row gets
//! that once for each step in which it has a gradient, however many samples, trainers or hosts that came from.
//!
//! | The update | Who adds the decay | Its [`Uses`] |
//! |---|---|---|
//! | One step's gradient | The shard | That step |
//! | A solo host's local steps | The host, in each step, from its copy | None |
//! | Gradients that a free-running host added up under a lease | The shard, once for each step in which any host used the row | Those steps |

use std::ops::BitOrAssign;

use crate::optimizer::{MAX_PUSHED_GRADIENT, Optimizer};
use crate::simd::vectorised;

/// The steps for which an update has yet to be given its weight decay. Bit `k` is for `k` steps before its push.
///
/// A count would not do, since hosts that use a row in the same step must decay it only once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Uses(pub u64);

impl Uses {
    /// Only the step of the push.
    pub const NOW: Self = Self(1);
    /// How many steps it can tell apart, and so the longest lease of a row that decays.
    pub const MAX_STEPS: u32 = u64::BITS;

    /// The same uses, as seen so many `steps` later.
    #[inline]
    #[must_use]
    pub fn after(self, steps: u64) -> Self {
        Self(self.0.rotate_left(steps as u32))
    }

    /// Undoes [`Self::after`]. Steps count modulo [`Self::MAX_STEPS`], so this loses nothing.
    #[inline]
    #[must_use]
    pub fn before(self, steps: u64) -> Self {
        Self(self.0.rotate_right(steps as u32))
    }
}

impl BitOrAssign for Uses {
    #[inline]
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl Optimizer {
    /// The `gradient` of `row`, with the weight decay of these `uses` in it. Pass that to [`Self::step`].
    #[inline]
    pub fn decayed<'a>(
        &self,
        gradient: &'a [f32],
        row: &[f32],
        uses: Uses,
        scratch: &'a mut Vec<f32>,
    ) -> &'a [f32] {
        if !self.decays() || uses == Uses::default() {
            return gradient;
        }
        let weight = self.weight_decay() * uses.0.count_ones() as f32;
        scratch.resize(gradient.len(), 0.0);
        vectorised!({
            for ((sum, g), value) in scratch.iter_mut().zip(gradient).zip(row) {
                *sum = (g + weight * value).clamp(-MAX_PUSHED_GRADIENT, MAX_PUSHED_GRADIENT);
            }
        });
        scratch
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::optimizer::MAX_LR;

    #[test]
    fn a_row_decays_once_for_each_step_in_which_anybody_used_it() {
        let (optimizer, mut uses) = (Optimizer::Sgd { lr: 1.0, weight_decay: 0.25 }, Uses::NOW.after(63));
        for other in [Uses::NOW, Uses::NOW.after(63), Uses(0b101)] {
            uses |= other;
        }
        assert_eq!(optimizer.decayed(&[1.0, 0.0], &[4.0, -8.0], uses, &mut Vec::new()), [4.0, -6.0]);
    }

    #[test]
    fn a_decay_that_overshoots_leaves_the_row_finite() {
        let (optimizer, mut row) = (Optimizer::Sgd { lr: MAX_LR, weight_decay: MAX_LR }, [1.0]);
        for _ in 0..100 {
            let gradient = optimizer.decayed(&[0.0], &row, Uses(u64::MAX), &mut Vec::new()).to_vec();
            optimizer.step(&mut row, &gradient, MAX_LR);
        }
        assert!(row[0].is_finite());
    }
}
