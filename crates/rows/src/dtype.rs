//! How an export or a version stores a row's weights.
//!
//! A row is stored once and served many times, so it is rounded to the nearest value, and not at random as on the wire.

use std::fmt;
use std::str::FromStr;

use half::f16;
use half::slice::HalfFloatSliceExt;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::largest_magnitude;

/// Half floats are converted this many at a time, by way of a buffer that is aligned.
const HALVES: usize = 64;

/// The type of an export's weights.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Dtype {
    /// Exact.
    #[default]
    F32,
    /// IEEE half floats.
    F16,
    /// Integers from -127 to 127, which are multiplied by a scale for each row. A weight errs by up to 0.4% of the
    /// row's largest, or by 1.2e-38, since no scale is fine enough among subnormal numbers.
    Int8,
}

/// One row as it lies in a file.
#[derive(Clone, Copy, Debug)]
pub struct StoredRow<'a> {
    /// Little-endian, and perhaps not aligned.
    pub weights: &'a [u8],
    /// What `int8` weights are multiplied by. The other types ignore it.
    pub scale: f32,
}

impl Dtype {
    /// The size of one weight.
    pub fn bytes(self) -> usize {
        match self {
            Self::F32 => 4,
            Self::F16 => 2,
            Self::Int8 => 1,
        }
    }

    /// What safetensors calls it.
    pub fn tensor_type(self) -> &'static str {
        match self {
            Self::F32 => "F32",
            Self::F16 => "F16",
            Self::Int8 => "I8",
        }
    }

    /// Appends a row's `values` to `weights`, and returns its scale. One that is too large becomes infinite.
    pub fn encode(self, values: &[f32], weights: &mut Vec<u8>) -> f32 {
        match self {
            Self::F32 => weights.extend_from_slice(values.as_bytes()),
            Self::F16 => {
                for values in values.chunks(HALVES) {
                    let halves = &mut [f16::ZERO; HALVES][..values.len()];
                    halves.convert_from_f32_slice(values);
                    weights.extend_from_slice(halves.reinterpret_cast().as_bytes());
                }
            }
            Self::Int8 => {
                let scale = int8_scale(largest_magnitude(values));
                // Adding 1.5 * 2^23 rounds to a whole number and leaves it in the low bits. Unlike `round`, it is vectorised.
                weights.extend(values.iter().map(|value| (value / scale + 12_582_912.0).to_bits() as u8));
                return scale;
            }
        }
        1.0
    }

    /// Writes the `values` that `row` stands for.
    #[inline]
    pub fn decode(self, row: StoredRow<'_>, values: &mut [f32]) {
        match self {
            Self::F32 => values.as_mut_bytes().copy_from_slice(row.weights),
            Self::F16 => {
                for (values, stored) in values.chunks_mut(HALVES).zip(row.weights.chunks(2 * HALVES)) {
                    let halves = &mut [f16::ZERO; HALVES][..values.len()];
                    halves.reinterpret_cast_mut().as_mut_bytes().copy_from_slice(stored);
                    halves.convert_to_f32_slice(values);
                }
            }
            Self::Int8 if row.scale.to_bits() < f32::MIN_POSITIVE.to_bits() => {
                for (value, &code) in values.iter_mut().zip(row.weights) {
                    *value = times_subnormal(code as i8, row.scale);
                }
            }
            Self::Int8 => {
                for (value, &code) in values.iter_mut().zip(row.weights) {
                    *value = f32::from(code as i8) * row.scale;
                }
            }
        }
    }
}

/// A subnormal scale is coarse, so it is rounded up, which keeps the `largest` weight's code within 127.
fn int8_scale(largest: f32) -> f32 {
    let scale = largest / 127.0;
    let scale = if scale < f32::MIN_POSITIVE && scale * 127.0 < largest { scale.next_up() } else { scale };
    if scale > 0.0 { scale } else { f32::MIN_POSITIVE }
}

/// Their product, by way of integers. A reader's CPU may be set to flush it to zero, which would fail the checksum.
fn times_subnormal(code: i8, scale: f32) -> f32 {
    // In units of the smallest float, 2^-149, which are also the bits of a subnormal one.
    let units = u32::from(code.unsigned_abs()) * scale.to_bits();
    let bits = if units < 1 << 23 { units } else { (units as f32).to_bits() - (149 << 23) };
    f32::from_bits(bits | (u32::from(code < 0) << 31))
}

impl fmt::Display for Dtype {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::F32 => "f32",
            Self::F16 => "f16",
            Self::Int8 => "int8",
        })
    }
}

impl FromStr for Dtype {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = [Self::F32, Self::F16, Self::Int8].into_iter().find(|it| it.to_string() == name);
        known.ok_or_else(|| format!("dtype must be f32, f16 or int8; got {name:?}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The largest error under `int8` in a row whose `largest` weight has these bits, as a share of that.
    fn int8_error(largest: u32) -> f64 {
        let share = |lane: i32| (f64::from(f32::from_bits(largest)) * f64::from(lane) / 1000.0) as f32;
        let values = Vec::from_iter((-1000..=1000).map(share));
        let (mut weights, mut decoded) = (Vec::new(), values.clone());
        let scale = Dtype::Int8.encode(&values, &mut weights);
        Dtype::Int8.decode(StoredRow { weights: &weights, scale }, &mut decoded);
        let errors = values.iter().zip(decoded).map(|(&value, it)| (f64::from(value) - f64::from(it)).abs());
        errors.fold(0.0, f64::max) / f64::from(f32::from_bits(largest))
    }

    #[test]
    fn int8_keeps_its_bound_in_rows_of_tiny_weights() {
        let large = (9_000..1e-30f32.to_bits()).step_by(99_991);
        for largest in (1..=127).chain(8_000..9_000).chain(large) {
            assert!(int8_error(largest) <= 0.004, "{:e}: {}", f32::from_bits(largest), int8_error(largest));
        }
    }

    #[test]
    fn int8_errs_by_at_most_the_smallest_float_more_where_no_scale_is_fine_enough() {
        for largest in 128..8_000 {
            // The bits of a subnormal number count smallest floats.
            let (error, bound) = (int8_error(largest) * f64::from(largest), 0.004 * f64::from(largest));
            assert!(error <= bound + 1.0, "{:e}: {error}", f32::from_bits(largest));
        }
    }

    #[test]
    fn a_product_by_way_of_integers_has_the_bits_of_the_plain_one() {
        for scale in (0..1 << 23).step_by(1009).chain([1, 1 << 22, (1 << 23) - 1]).map(f32::from_bits) {
            for code in i8::MIN..=i8::MAX {
                assert_eq!(times_subnormal(code, scale).to_bits(), (f32::from(code) * scale).to_bits());
            }
        }
    }

    #[test]
    fn every_type_gives_back_the_nearest_value_that_it_can_hold() {
        for size in [0.0, 1e-42, 1e-3, 1.0, 6e4] {
            let values: Vec<f32> = (0..HALVES + 7).map(|lane| size * (lane as f32).sin()).collect();
            let int8_step = (largest_magnitude(&values) / 127.0).max(f32::MIN_POSITIVE);
            let f16_step = (size / 1024.0).max(f16::MIN_POSITIVE_SUBNORMAL.to_f32());
            for (dtype, step) in [(Dtype::F32, 0.0), (Dtype::F16, f16_step), (Dtype::Int8, int8_step)] {
                let (mut weights, mut decoded) = (Vec::new(), vec![f32::NAN; values.len()]);
                let scale = dtype.encode(&values, &mut weights);
                assert_eq!(weights.len(), values.len() * dtype.bytes());
                dtype.decode(StoredRow { weights: &weights, scale }, &mut decoded);
                for (value, decoded) in values.iter().zip(decoded) {
                    assert!((value - decoded).abs() <= 0.501 * step, "{dtype}: {value} became {decoded}");
                }
            }
        }
    }
}
