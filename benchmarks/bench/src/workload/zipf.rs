//! Zipf-distributed ranks in a few nanoseconds each, from a table of the inverse distribution.

const BIN_BITS: u32 = 10;
const BINS: usize = 1 << BIN_BITS;

/// Draws rank `k`, counted from 0, with probability proportional to `(k + 1) ^ -exponent`.
///
/// A rank's mass is taken as the integral of the power law over its unit interval, which is within
/// 2.5% for the second rank and closer after it; the first rank's interval is trimmed to be exact.
/// Between the table's edges the density is flat, which is within 1.2% even at 30 billion rows.
pub(super) struct Zipf {
    /// The real-valued rank at each 1/1024 of the probability.
    edges: Box<[f64; BINS + 1]>,
    last: u64,
}

impl Zipf {
    /// `exponent` must not be 1.
    pub(super) fn new(rows: u64, exponent: f64) -> Self {
        let power = 1.0 - exponent;
        let integral = |rank: f64| rank.powf(power) / power;
        let (low, high) = (integral(1.5) - 1.0, integral(rows as f64 + 0.5));
        let edge = |bin| ((low + (high - low) * bin as f64 / BINS as f64) * power).powf(1.0 / power) - 0.5;
        Self { edges: Box::new(std::array::from_fn(edge)), last: rows - 1 }
    }

    /// The rank that 64 random bits stand for.
    pub(super) fn rank(&self, bits: u64) -> u64 {
        let bin = (bits >> (64 - BIN_BITS)) as usize;
        let within = f64::from(bits as u32) / (1u64 << 32) as f64;
        let (low, high) = (self.edges[bin], self.edges[bin + 1]);
        ((low + (high - low) * within) as i64 as u64).min(self.last)
    }

    /// The expected number of different ranks among so many draws.
    pub(super) fn expected_rows(&self, draws: f64) -> f64 {
        let widths = self.edges.windows(2).map(|edges| edges[1] - edges[0]);
        widths.map(|rows| -rows * (-draws / BINS as f64 / rows).exp_m1()).sum()
    }
}
