//! The form in which a shard keeps a row, in memory and in its extents.
//!
//! ```text
//! f32     values: f32 | state: f32
//! int16   levels: i16 | exponent: i16 | zero, up to a whole word | state: f32
//! ```
//!
//! Under `int16` a value is its level times the row's *grid*: the smallest power of two that fits its largest value. So every
//! stored value is an exact `f32`, and encoding a decoded row changes no value. Checkpoints and exports rely on that.

use std::fmt::{self, Display};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use zerocopy::{transmute_mut, transmute_ref};

use crate::ids::{RowId, Version};
use crate::invalid::Invalid;
use crate::simd::{ROUNDER, VECTOR, largest_of, one_by_one, update, vector, vectorised_row};
use crate::table::TableSpec;

/// Makes this rounding independent of that of a row on the wire, which also follows from its id and age.
const SALT: u64 = 0x696e_7431_3600_0000;

/// How many bits a table's values are kept in. The optimizer's state is always `f32`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Storage {
    /// As they are worked out.
    #[default]
    F32,
    // Off by default. Gain: 38% less memory for rows of 64 under row-wise Adagrad.
    // Why off: the weights are then PyTorch's only to rounding.
    // Turn on: when memory decides how many servers a table needs.
    // Journal: journal/design/int16-rows.md.
    /// As 16-bit integers, with one scale for the row.
    Int16,
}

/// How values that lie between two levels choose one.
#[derive(Clone, Copy, Debug)]
pub enum Rounding {
    /// For values that are given, so that setting the same ones twice gives the same row.
    Nearest,
    /// For a row that a step has brought to this version. It is right on average, so steps finer than the grid add up.
    Random(RowId, Version),
}

impl TableSpec {
    /// The words of four bytes in a stored row. They are never more than [`Self::row_floats`].
    pub fn stored_words(&self) -> usize {
        match self.storage {
            Storage::F32 => self.row_floats(),
            Storage::Int16 => level_words(self.dim) + self.state_floats(),
        }
    }

    /// Reads a stored row's values and state.
    #[inline]
    pub fn decode(&self, words: &[u32], floats: &mut [f32]) {
        if self.storage == Storage::F32 {
            return floats.copy_from_slice(transmute_ref!(words));
        }
        vectorised_row!(self.dim, |dim| {
            let ((levels, state), (values, state_out)) =
                (words.split_at(level_words(dim)), floats.split_at_mut(dim));
            let levels: &[i16] = transmute_ref!(levels);
            let grid = power_of_two(levels[dim].into());
            update(values, levels, |_, level| f32::from(level) * grid);
            copy_state(state, transmute_mut!(state_out));
        })
    }

    /// Stores a row's values and state, which must be finite.
    #[inline]
    pub fn encode(&self, floats: &[f32], rounding: Rounding, words: &mut [u32]) {
        if self.storage == Storage::F32 {
            return words.copy_from_slice(transmute_ref!(floats));
        }
        vectorised_row!(self.dim, |dim| {
            let ((values, state), (levels, state_out)) =
                (floats.split_at(dim), words.split_at_mut(level_words(dim)));
            let (levels, grid): (&mut [i16], _) =
                (transmute_mut!(levels), Grid::new(values, i16::BITS, rounding));
            let ((whole, rest), (out, out_rest)) =
                (values.as_chunks::<VECTOR>(), levels[..dim].as_chunks_mut::<VECTOR>());
            for i in one_by_one(0..whole.len()) {
                out[i] = vector(|lane| grid.level(whole[i][lane], i * VECTOR + lane));
            }
            for (lane, (out, &value)) in out_rest.iter_mut().zip(rest).enumerate() {
                *out = grid.level(value, whole.len() * VECTOR + lane);
            }
            levels[dim] = grid.exponent as i16;
            levels[dim + 1..].fill(0);
            copy_state(transmute_ref!(state), state_out);
        })
    }

    /// Leaves a row as encoding and decoding it would.
    #[inline]
    pub fn round(&self, floats: &mut [f32], rounding: Rounding) {
        if self.storage == Storage::Int16 {
            round_to_bits(&mut floats[..self.dim], i16::BITS, rounding);
        }
    }
}

/// Rounds `values` to integers of 2 to 16 `bits` on one grid. Tables use 16, and fewer show what harm would look like.
#[inline]
pub fn round_to_bits(values: &mut [f32], bits: u32, rounding: Rounding) {
    vectorised_row!(values.len(), |dim| {
        let grid = Grid::new(&values[..dim], bits, rounding);
        for (column, value) in values[..dim].iter_mut().enumerate() {
            *value = f32::from(grid.level(*value, column)) * power_of_two(grid.exponent);
        }
    })
}

/// Rounds one row's values.
#[derive(Clone, Copy)]
struct Grid {
    exponent: i32,
    top_level: f32,
    noise: u64,
    /// Turns the noise into less than half a level either way, or into nothing.
    noise_scale: f32,
}

impl Grid {
    #[inline(always)]
    fn new(values: &[f32], bits: u32, rounding: Rounding) -> Self {
        let top_level = ((1 << (bits - 1)) - 1) as f32;
        // Doubling a float adds 2^23 to its bits.
        let excess = largest_of(values).to_bits().cast_signed() - top_level.to_bits().cast_signed();
        // The grid is never subnormal, and the top level never overflows.
        let exponent = (((excess - 1) >> 23) + 1).max(-126).min(129 - bits.cast_signed());
        let (noise, noise_scale) = match rounding {
            Rounding::Nearest => (0, 0.0),
            // Not the whole version: its era depends on timing, and a restore does not keep it.
            Rounding::Random(id, version) => (id.salted(SALT ^ version.age()), power_of_two(-17)),
        };
        Self { exponent, top_level, noise, noise_scale }
    }

    #[inline(always)]
    fn level(self, value: f32, column: usize) -> i16 {
        let bits = (self.noise as u32).wrapping_add((column as u32).wrapping_mul(0x9e37_79b9));
        let bits = (bits ^ (bits >> 16) ^ (self.noise >> 32) as u32).wrapping_mul(0x7feb_352d);
        let dither = (bits.cast_signed() >> 15 | 1) as f32 * self.noise_scale;
        let exact = value * power_of_two(-self.exponent);
        let exact = if exact < self.top_level { exact } else { self.top_level };
        let exact = if exact > -self.top_level { exact } else { -self.top_level };
        // The dither is added to the fraction alone. The whole would round it, and could then move a value that is on the grid.
        let nearest = exact + ROUNDER;
        (nearest + (exact - (nearest - ROUNDER) + dither)).to_bits() as i16
    }
}

/// The words that hold the levels and the exponent.
#[inline(always)]
fn level_words(dim: usize) -> usize {
    dim / 2 + 1
}

#[inline(always)]
fn power_of_two(exponent: i32) -> f32 {
    f32::from_bits(((exponent + 127) << 23).cast_unsigned())
}

/// The usual state is one float, for which a call of `memcpy` would cost as much as the values do.
#[inline(always)]
fn copy_state(from: &[u32], to: &mut [u32]) {
    match (from, to) {
        ([from], [to]) => *to = *from,
        (from, to) => to.copy_from_slice(from),
    }
}

impl Display for Storage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::F32 => "f32",
            Self::Int16 => "int16",
        })
    }
}

impl FromStr for Storage {
    type Err = Invalid;

    fn from_str(name: &str) -> Result<Self, Invalid> {
        let known = [Self::F32, Self::Int16].into_iter().find(|it| it.to_string() == name);
        known.ok_or_else(|| Invalid(format!("storage must be \"f32\" or \"int16\"; got {name:?}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::{ARCH, random_bits, unit};
    use crate::{Init, Optimizer, mix};

    fn spec(dim: usize) -> TableSpec {
        TableSpec { storage: Storage::Int16, ..TableSpec::new(dim, Optimizer::adam(0.1), Init::Zeros) }
    }

    fn random(seed: u64) -> Rounding {
        Rounding::Random(RowId(7), Version(seed))
    }

    fn stored(spec: &TableSpec, row: &[f32], rounding: Rounding) -> Vec<f32> {
        let (mut words, mut floats) = (vec![!0; spec.stored_words()], vec![f32::NAN; row.len()]);
        spec.encode(row, rounding, &mut words);
        spec.decode(&words, &mut floats);
        floats
    }

    fn bits(floats: &[f32]) -> Vec<u32> {
        floats.iter().map(|it| it.to_bits()).collect()
    }

    /// Rows of every width and magnitude, whose largest values lie around the edge of a grid.
    fn rows() -> impl Iterator<Item = (TableSpec, Vec<f32>, u64)> {
        let edge = 32767f32.to_bits() & 0x7f_ffff;
        let fractions = [0, 1, edge - 600, edge - 1, edge, edge + 1, 0x7f_ffff];
        let largest =
            (0..255).flat_map(move |exponent| fractions.map(|it| f32::from_bits(exponent << 23 | it)));
        largest.flat_map(|it| [1, 2, 3, 16, 37, 64].map(|dim| (it, spec(dim)))).zip(0..).map(
            |((largest, spec), seed)| {
                let value = |i| (2.0 * unit(random_bits(mix(seed), i)) - 1.0) * largest;
                let mut row = Vec::from_iter((0..spec.row_floats()).map(value));
                row[mix(seed) as usize % spec.dim] = largest.copysign(value(0));
                (spec, row, seed)
            },
        )
    }

    #[test]
    fn values_stay_within_a_level_and_the_state_is_exact() {
        for (spec, row, seed) in rows() {
            let level = (largest_of(&row[..spec.dim]) / 16383.5).max(f32::MIN_POSITIVE);
            for (rounding, limit) in [(random(seed), level), (Rounding::Nearest, level / 2.0)] {
                let stored = stored(&spec, &row, rounding);
                assert!(
                    row.iter().zip(&stored).all(|(given, kept)| (given - kept).abs() <= limit),
                    "{row:?}"
                );
                assert_eq!(bits(&stored[spec.dim..]), bits(&row[spec.dim..]));
            }
            assert!(spec.stored_words() <= spec.row_floats());
        }
    }

    #[test]
    fn a_stored_row_is_stored_again_unchanged_and_rounding_in_place_agrees() {
        for (spec, mut row, seed) in rows() {
            let once = stored(&spec, &row, random(seed));
            spec.round(&mut row, random(seed));
            assert_eq!(bits(&row), bits(&once));
            for rounding in [Rounding::Nearest, random(seed + 1)] {
                assert_eq!(bits(&stored(&spec, &once, rounding)), bits(&once));
            }
        }
    }

    #[test]
    fn steps_finer_than_the_grid_add_up_and_columns_round_independently() {
        let (level, steps, mut row) = (power_of_two(-14), 100_000, [0.0; 64]);
        let mut squares = 0.0;
        row[0] = 1.0;
        for age in 0..steps {
            let before: f32 = row.iter().sum();
            row[1..].iter_mut().for_each(|value| *value += 0.02 * level);
            round_to_bits(&mut row, 16, random(age));
            squares += f64::from((row.iter().sum::<f32>() - before) / level - 63.0 * 0.02).powi(2);
        }
        assert!(row[1..].iter().all(|value| (value / level - 2000.0).abs() < 200.0), "{row:?}");
        let variance = squares / steps as f64 / (63.0 * 0.02 * 0.98);
        assert!((0.9..1.1).contains(&variance), "{variance}");
    }

    #[test]
    fn the_era_of_a_version_changes_nothing() {
        let (spec, row, _) = rows().nth(5003).unwrap();
        let [first, later] = [0, 9].map(|era| stored(&spec, &row, random(Version::new(era, 3).0)));
        assert_eq!(first, later);
        assert_ne!(first, stored(&spec, &row, random(4)));
    }

    /// Extents hold these words, and logs must replay to them.
    #[test]
    fn the_stored_words_never_change_and_are_the_same_at_every_vector_width() {
        for arch in crate::simd::all_widths() {
            ARCH.set(arch);
            let digest = rows().fold(0, |digest, (spec, row, seed)| {
                let mut words = vec![0; spec.stored_words()];
                spec.encode(&row, random(seed), &mut words);
                words.extend(bits(&stored(&spec, &row, Rounding::Nearest)));
                words.into_iter().fold(digest, |digest, word| mix(digest ^ u64::from(word)))
            });
            assert_eq!(digest, 14_324_697_939_291_000_146, "{arch:?}");
        }
    }
}
