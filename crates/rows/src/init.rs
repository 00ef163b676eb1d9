//! A row's first value: a function of the table's seed and the id, so it never crosses the wire.

use serde::{Deserialize, Serialize};

use crate::ids::{RowId, mix};
use crate::invalid::Invalid;
use crate::require;
use crate::simd::{dot, random_bits, unit, vectorised_row};

/// How the rows of a table start.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are the usual parameters")]
pub enum Init {
    /// All zero.
    Zeros,
    /// Uniform between `low` and `high`.
    Uniform { low: f32, high: f32, seed: u64 },
    /// Normal, cut off at 3.7 standard deviations.
    Normal { mean: f32, std: f32, seed: u64 },
}

const MAX_PARAMETER: f32 = 1e12;

impl Init {
    /// The standard deviation of the default first values. Rows at zero never learn in a model that multiplies
    /// them, and ten times this much slows such a model down (`journal/design/defaults.md`).
    pub const DEFAULT_STD: f32 = 0.01;

    /// How the rows of the table called `name` start, unless the user says otherwise.
    pub fn default_for(name: &str) -> Self {
        Self::Normal { mean: 0.0, std: Self::DEFAULT_STD, seed: Self::default_seed(name) }
    }

    /// The seed of the table called `name`, unless the user gives one. It differs from table to table, and is the
    /// same for every worker and in every run. The table stores it, so a copy under another name keeps it.
    pub fn default_seed(name: &str) -> u64 {
        name.bytes().fold(0, |seed, byte| mix(seed ^ u64::from(byte)))
    }

    /// Writes the first values of row `id`.
    #[inline]
    pub fn fill(&self, id: RowId, values: &mut [f32]) {
        self.combine(id, values, |_, first| first);
    }

    /// If row `id` is still near its first values, writes its `change` since then, and returns the root mean square of
    /// its `values`.
    #[inline]
    pub fn change_of(&self, id: RowId, values: &[f32], change: &mut [f32]) -> Option<f32> {
        /// Taking the first values off a row with more than so many times their squares saves under a fifth of a bit a float.
        const MOST_GROWTH: f32 = 4.0;
        let first_square = match *self {
            Self::Zeros => return None,
            Self::Uniform { low, high, .. } => (low * low + low * high + high * high) / 3.0,
            Self::Normal { mean, std, .. } => mean * mean + std * std,
        };
        let mean_square = |floats: &[f32]| {
            vectorised_row!(floats.len(), |dim| { dot(&floats[..dim], &floats[..dim]) / dim as f32 })
        };
        let square = Some(mean_square(values)).filter(|&square| square < MOST_GROWTH * first_square)?;
        change.copy_from_slice(values);
        self.combine(id, change, |value, first| value - first);
        (mean_square(change) < square).then(|| square.sqrt())
    }

    /// Adds the first values of row `id` to `values`.
    #[inline]
    pub fn add_to(&self, id: RowId, values: &mut [f32]) {
        self.combine(id, values, |value, first| value + first);
    }

    #[inline(always)]
    fn combine(&self, id: RowId, values: &mut [f32], with: impl Fn(f32, f32) -> f32) {
        match *self {
            Self::Zeros => values.iter_mut().for_each(|value| *value = with(*value, 0.0)),
            Self::Uniform { low, high, seed } => {
                draw(id.salted(seed), values, with, move |bits| low + (high - low) * unit(bits));
            }
            Self::Normal { mean, std, seed } => {
                draw(id.salted(seed), values, with, move |bits| mean + std * normal_quantile(unit(bits)));
            }
        }
    }

    pub(crate) fn check(&self) -> Result<(), Invalid> {
        let (first, second, ordered) = match *self {
            Self::Zeros => return Ok(()),
            Self::Uniform { low, high, .. } => (low, high, low <= high),
            Self::Normal { mean, std, .. } => (mean, std, std >= 0.0),
        };
        require!(
            ordered && first.abs() <= MAX_PARAMETER && second.abs() <= MAX_PARAMETER,
            "an initialiser needs low <= high or std >= 0, each within {MAX_PARAMETER:e}; got {self:?}"
        );
        Ok(())
    }
}

#[inline(always)]
fn draw(key: u64, values: &mut [f32], with: impl Fn(f32, f32) -> f32, shape: impl Fn(u32) -> f32) {
    vectorised_row!(values.len(), |dim| {
        // Copies, because the loop is not vectorised if its floats might overwrite the originals.
        let (key, shape) = (key, shape);
        values[..dim]
            .iter_mut()
            .enumerate()
            .for_each(|(lane, value)| *value = with(*value, shape(random_bits(key, lane))))
    })
}

/// The standard normal's quantile at `share`, to within 0.002, with one part in 4,097 cut off its two tails.
///
/// Half of all lookups can be of rows that were never written. So this takes only sums and products, which are
/// vectorised and give the same bits everywhere. Both polynomials are least-squares fits.
#[inline(always)]
fn normal_quantile(share: f32) -> f32 {
    let x = (share - 0.5) * (2.0 * 4096.0 / 4097.0);
    let bits = (1.0 - x * x).to_bits();
    let fraction = f32::from_bits(1f32.to_bits() | (bits & 0x7f_ffff)) - 1.0;
    let log2 = ((bits >> 23) as i32 - 127) as f32
        + fraction * (1.0 + (1.0 - fraction) * (0.4209 - 0.1564 * fraction));
    x * (1.25181 + log2 * (-0.230572 + log2 * (0.00662349 + log2 * (0.00114512 + log2 * 0.0000413372))))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moments(init: Init) -> [f64; 3] {
        let mut values = vec![0.0; 640_000];
        values.chunks_mut(64).zip(0..).for_each(|(row, id)| init.fill(RowId(id), row));
        [1, 2, 4].map(|power| values.iter().map(|&x| f64::from(x).powi(power)).sum::<f64>() / 640_000.0)
    }

    #[test]
    fn draws_have_the_moments_of_their_distribution() {
        for (init, expected) in [
            (Init::Normal { mean: 0.0, std: 1.0, seed: 1 }, [0.0, 1.0, 3.0]),
            (Init::Uniform { low: -1.0, high: 1.0, seed: 1 }, [0.0, 1.0 / 3.0, 0.2]),
        ] {
            for (found, expected) in moments(init).into_iter().zip(expected) {
                assert!((found - expected).abs() < 0.005 + 0.02 * expected, "{init:?}: {found}");
            }
        }
    }

    #[test]
    fn the_quantiles_are_those_of_a_normal_distribution() {
        let share_below = |x: f32| libm::erfc(-f64::from(x) / std::f64::consts::SQRT_2) / 2.0;
        for share in (0..1 << 16).map(|i| unit(i << 16)) {
            let (x, wanted) = (normal_quantile(share), (f64::from(share) * 4096.0 + 0.5) / 4097.0);
            assert!((share_below(x - 0.002)..share_below(x + 0.002)).contains(&wanted), "{share}: {x}");
        }
    }

    #[test]
    fn default_seeds_tell_similar_names_apart() {
        let seeds = ["a", "b", "ab", "ba", "aa", "aaa"].map(Init::default_seed);
        assert_eq!(std::collections::BTreeSet::from(seeds).len(), seeds.len());
    }

    #[test]
    fn a_row_depends_on_its_id_and_the_seed_alone() {
        let row = |seed, id| {
            let mut values = [0.0; 5];
            Init::Normal { mean: 0.0, std: 1.0, seed }.fill(RowId(id), &mut values);
            values
        };
        assert_eq!(row(1, 2), row(1, 2));
        assert_ne!(row(1, 2), row(1, 3));
        assert_ne!(row(1, 2), row(2, 1));
    }
}
