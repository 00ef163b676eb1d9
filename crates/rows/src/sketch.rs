//! One number that stands for a row's gradient, and one byte that stands for its step.
//!
//! Two vectors' projections on random signs have a product whose mean is the vectors' own product. So a byte for each row
//! is enough to tell, over thousands of rows, how much their gradients agree with their previous steps.

use crate::ids::mix;
use crate::simd::{dot, mean_of, vectorised_row};

/// A direction begins at one of so many places in [`SIGNS`], and repeats after as many floats.
const PLACES: usize = 256;
const SIGNS: [f32; 2 * PLACES] = {
    let (mut signs, mut i) = ([1.0; 2 * PLACES], 0);
    while i < signs.len() {
        signs[i] -= 2.0 * (mix(i as u64) >> 63) as f32;
        i += 1;
    }
    signs
};

/// A [`StepSketch`] has the top two bits of a float's mantissa, and the 32 exponents from that of 2^-24.
const DROPPED_BITS: u32 = 21;
const LEAST_MAGNITUDE: u32 = (127 - 24) << 2;
const SIGN: u8 = 0x80;

/// A `gradient` along the random direction with this number. Every processor gets the same bits.
#[inline]
pub fn project(gradient: &[f32], direction: u8) -> f32 {
    let signs = &SIGNS[direction.into()..];
    vectorised_row!(gradient.len(), |dim| {
        gradient[..dim].chunks(PLACES).fold(0.0, |sum, it| sum + dot(it, &signs[..it.len()]))
    })
}

/// About how far Adagrad moves a row of `dim` floats and these sums of `squares`, at rate 1 and along one direction,
/// for a gradient with this `projection` on it.
#[inline]
pub fn projected_step(projection: f32, squares: &[f32], dim: usize) -> f32 {
    let squares = if let [one] = squares { *one } else { mean_of(squares, |x| x) };
    projection / (squares + projection * projection / dim as f32 + f32::MIN_POSITIVE).sqrt()
}

/// A [`projected_step`], to within an eighth. The default stands for 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StepSketch(pub u8);

impl From<f32> for StepSketch {
    #[inline]
    fn from(step: f32) -> Self {
        let rounded = (step.abs().to_bits() + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS;
        let magnitude = rounded.saturating_sub(LEAST_MAGNITUDE).min((!SIGN).into()) as u8;
        Self(magnitude | if step < 0.0 { SIGN } else { 0 })
    }
}

impl From<StepSketch> for f32 {
    #[inline]
    fn from(StepSketch(byte): StepSketch) -> Self {
        let magnitude = match byte & !SIGN {
            0 => 0.0,
            it => f32::from_bits((u32::from(it) + LEAST_MAGNITUDE) << DROPPED_BITS),
        };
        if byte & SIGN == 0 { magnitude } else { -magnitude }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sketch_keeps_a_step_to_within_an_eighth() {
        for step in (0..2000).map(|i| 1e-7 * 1.0105f32.powi(i)).flat_map(|it| [it, -it]).chain([0.0]) {
            let kept = f32::from(StepSketch::from(step));
            assert!((kept - step).abs() <= step.abs() / 8.0, "{step} became {kept}");
        }
    }

    #[test]
    fn projections_have_the_product_of_their_vectors_on_average() {
        for dim in [1, 5, 16, 64, 300] {
            let [a, b] =
                [3, 5].map(|it| Vec::from_iter((0..dim).map(|i| (i % it + 1) as f32 / (i + 1) as f32)));
            let mean = (0..=u8::MAX).map(|it| project(&a, it) * project(&b, it)).sum::<f32>() / 256.0;
            assert!((mean / dot(&a, &b) - 1.0).abs() < 0.25, "{mean} at {dim} floats");
        }
    }

    #[test]
    fn no_gradient_gives_a_step_that_is_not_finite() {
        for (projection, squares) in [(0.0, 0.0), (1e-30, 0.0), (1e26, 0.0), (-1e26, 1e37)] {
            assert!(projected_step(projection, &[squares; 64], 64).abs() <= 8.0);
        }
    }
}
