//! A random rotation that spreads every column of a row over all the others.
//!
//! A row with one large column would otherwise spend all its quantisation levels on that column. The rotation
//! is random signs and then a Hadamard transform, which exists only for powers of two. Any other width takes
//! two such turns: on the longest power of two at the row's start, and on the same length at its end.

/// Floats that are transformed together in one vector register.
const LANES: usize = 8;

/// Rotates `floats`. The two lowest of each lane's `random` bits choose its signs.
#[inline(always)]
pub(super) fn rotate(floats: &mut [f32], random: &[u32]) {
    let (span, overhang) = spans(floats.len());
    flip_and_scale(&mut floats[..span], random, 0);
    hadamard(&mut floats[..span]);
    if overhang > 0 {
        flip_and_scale(&mut floats[overhang..], random, 1);
        hadamard(&mut floats[overhang..]);
    }
}

/// Undoes [`rotate`] with the same `random` bits.
#[inline(always)]
pub(super) fn rotate_back(floats: &mut [f32], random: &[u32]) {
    let (span, overhang) = spans(floats.len());
    if overhang > 0 {
        hadamard(&mut floats[overhang..]);
        flip_and_scale(&mut floats[overhang..], random, 1);
    }
    hadamard(&mut floats[..span]);
    flip_and_scale(&mut floats[..span], random, 0);
}

/// The longest power of two within `dim`, and what is left over.
#[inline(always)]
fn spans(dim: usize) -> (usize, usize) {
    let span = 1 << dim.ilog2();
    (span, dim - span)
}

/// Also divides by the factor by which [`hadamard`] lengthens a row.
#[inline(always)]
fn flip_and_scale(floats: &mut [f32], random: &[u32], sign_bit: u32) {
    let scale = (floats.len() as f32).sqrt().recip().to_bits();
    for (x, bits) in floats.iter_mut().zip(random) {
        *x *= f32::from_bits(scale | (bits >> sign_bit) << 31);
    }
}

/// The fast Walsh-Hadamard transform, without its scale.
#[inline(always)]
fn hadamard(floats: &mut [f32]) {
    let (groups, rest) = floats.as_chunks_mut::<LANES>();
    butterflies(rest, |a, b| (a + b, a - b));
    for group in &mut *groups {
        *group = butterfly_lanes::<4>(butterfly_lanes::<2>(butterfly_lanes::<1>(*group)));
    }
    butterflies(groups, |a, b| (std::array::from_fn(|i| a[i] + b[i]), std::array::from_fn(|i| a[i] - b[i])));
}

/// Combines the pairs of `items` that are 1 apart, then 2, then 4, and so on.
#[inline(always)]
fn butterflies<T: Copy>(items: &mut [T], sum_and_difference: impl Fn(T, T) -> (T, T)) {
    let mut distance = 1;
    while distance < items.len() {
        for pair in 0..items.len() / 2 {
            let low = pair + (pair & !(distance - 1));
            (items[low], items[low + distance]) = sum_and_difference(items[low], items[low + distance]);
        }
        distance *= 2;
    }
}

/// One stage within a group, written so that it compiles to a shuffle, a change of signs and an addition.
#[inline(always)]
fn butterfly_lanes<const DISTANCE: usize>(x: [f32; LANES]) -> [f32; LANES] {
    std::array::from_fn(|i| x[i ^ DISTANCE] + x[i] * if i & DISTANCE == 0 { 1.0 } else { -1.0 })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::{largest_magnitude, random_bits};

    #[test]
    fn at_every_width_one_column_is_spread_keeps_its_length_and_comes_back() {
        for dim in 1..=1024 {
            let random: Vec<_> = (0..dim).map(|lane| random_bits(dim as u64, lane)).collect();
            for column in [0, dim / 2, dim - 1] {
                let mut floats = vec![0.0; dim];
                floats[column] = 1.0;
                rotate(&mut floats, &random);
                assert!((floats.iter().map(|x| x * x).sum::<f32>() - 1.0).abs() < 1e-4, "{dim}");
                assert!(largest_magnitude(&floats) < 7.0 / (dim as f32).sqrt(), "{dim}");
                rotate_back(&mut floats, &random);
                floats[column] -= 1.0;
                assert!(largest_magnitude(&floats) < 1e-5, "{dim}");
            }
        }
    }
}
