//! Random numbers that no other process draws too, for tokens, names of files, seeds and pauses.
//!
//! Each comes from the operating system. A generator in memory would be copied by a fork, and all the children would
//! then draw the same numbers. That is why the workspace builds `rand` without its `rand::random`.

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::distr::{Distribution, StandardUniform};
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};

/// Any value of its type.
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    OsRng.unwrap_err().random()
}

/// A value in `range`, which must not be empty.
pub fn random_range<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    OsRng.unwrap_err().random_range(range)
}
