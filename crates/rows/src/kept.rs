//! What an id that has no row yet keeps of its gradients, in eight bytes whatever the width of the rows.
//!
//! It keeps their largest values: six of 16 floats, or four of 64. `journal/design/retention.md` compares other ways.

use crate::optimizer::MAX_PUSHED_GRADIENT;
use crate::simd::largest_magnitude;

/// The low bits hold the values. Each is a column's number, and a multiple of the scale from `-LEVELS` to `LEVELS`.
const VALUES_BITS: u32 = 48;
const LEVEL_BITS: u32 = 4;
const LEVELS: f32 = 7.0;

/// The high 16 bits are those of the scale as an `f32`. So the high 32, as an `f32`, are finite and not negative.
/// All zero is a gradient of zeroes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeptGradient(pub u64);

impl KeptGradient {
    /// Takes the largest values out of `gradient`.
    pub fn take_from(gradient: &mut [f32]) -> Self {
        let scale_bits = u64::from((largest_magnitude(gradient) / LEVELS).to_bits() >> 16);
        let mut kept = Self(scale_bits << VALUES_BITS);
        let bits = value_bits(gradient);
        for shift in (0..VALUES_BITS / bits).map(|i| i * bits) {
            let largest = largest_magnitude(gradient);
            if largest == 0.0 {
                break;
            }
            let column = gradient.iter().position(|value| value.abs() == largest).unwrap_or(0);
            let level = (std::mem::take(&mut gradient[column]) / kept.scale()).round().clamp(-LEVELS, LEVELS);
            kept.0 |= ((column as u64) << LEVEL_BITS | (level as i8 as u64 % (1 << LEVEL_BITS))) << shift;
        }
        kept
    }

    /// Adds it to a `gradient` of the same width, which stays within what a push may bring.
    pub fn add_to(self, gradient: &mut [f32]) {
        let bits = value_bits(gradient);
        for shift in (0..VALUES_BITS / bits).map(|i| i * bits) {
            let value = (self.0 >> shift) % (1 << bits);
            let level = ((value as i8) << LEVEL_BITS) >> LEVEL_BITS;
            if let Some(sum) = gradient.get_mut((value >> LEVEL_BITS) as usize).filter(|_| level != 0) {
                let term = f32::from(level) * self.scale();
                *sum = (*sum + term).clamp(-MAX_PUSHED_GRADIENT, MAX_PUSHED_GRADIENT);
            }
        }
    }

    /// Even if the bits are damaged, it is a number.
    fn scale(self) -> f32 {
        // Without their signs, floats sort as their bits do. ARM's `min` of floats would let a signalling NaN through.
        let bits = ((self.0 >> VALUES_BITS) as u32) << 16 & i32::MAX.cast_unsigned();
        f32::from_bits(bits.min(MAX_PUSHED_GRADIENT.to_bits()))
    }
}

fn value_bits(gradient: &[f32]) -> u32 {
    gradient.len().next_power_of_two().ilog2() + LEVEL_BITS
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_DIM;

    fn after_keeping(gradient: &[f32]) -> Vec<f32> {
        let mut sum = vec![0.0; gradient.len()];
        KeptGradient::take_from(&mut gradient.to_vec()).add_to(&mut sum);
        sum
    }

    #[test]
    fn the_largest_values_stay_to_a_fourteenth_of_the_first() {
        for (dim, values) in [(1, 1), (5, 5), (16, 6), (64, 4), (MAX_DIM, 2)] {
            let mut gradient = vec![0.01; dim];
            let last = [-1.0, 0.9, 0.6, -0.5, 0.3, -0.2, 0.1];
            gradient.iter_mut().rev().zip(last).for_each(|(value, given)| *value = given);
            let kept = after_keeping(&gradient);
            let (rest, largest) = kept.split_at(dim - values);
            assert!(rest.iter().all(|&value| value == 0.0), "{dim}");
            assert!(largest.iter().rev().zip(last).all(|(kept, given)| (kept - given).abs() < 1.0 / 14.0));
        }
    }

    #[test]
    fn no_gradient_and_no_bits_take_a_sum_beyond_a_push() {
        assert_eq!(KeptGradient::take_from(&mut [0.0, -0.0, 0.0]), KeptGradient::default());
        assert_eq!(after_keeping(&[1e-44, 0.0]), [0.0; 2]);
        let largest = KeptGradient::take_from(&mut [MAX_PUSHED_GRADIENT; 3]);
        for kept in (0..10_000).map(|n| KeptGradient(crate::mix(n))).chain([largest]) {
            let mut sum = [MAX_PUSHED_GRADIENT; 3];
            kept.add_to(&mut sum);
            assert!(sum.iter().all(|value| value.abs() <= MAX_PUSHED_GRADIENT), "{kept:?}");
        }
    }
}
