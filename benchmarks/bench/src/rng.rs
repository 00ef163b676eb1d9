//! Random numbers from SplitMix64, because a seed must give the same workload for ever, which `rand`'s
//! small generators do not promise.

use embank_rows::mix;

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// A seeded sequence of random numbers.
pub(crate) struct Rng(u64);

impl Rng {
    pub(crate) fn new(seed: u64) -> Self {
        Self(mix(seed))
    }

    pub(crate) fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN);
        mix(self.0)
    }

    /// Uniform in [0, 1).
    pub(crate) fn unit(&mut self) -> f32 {
        (self.bits() >> 40) as f32 / (1 << 24) as f32
    }
}
