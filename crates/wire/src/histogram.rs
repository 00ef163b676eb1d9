//! A histogram that is small enough to send, and can be added to others.

use serde::{Deserialize, Serialize};

/// Counts of values by their power of two: cheap enough to record one for each row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Bucket 0 counts zeroes, and bucket `n` the values from 2^(n-1) to 2^n - 1. The last takes the rest.
    pub buckets: [u64; 32],
    /// The sum of all values.
    pub sum: u64,
    /// The largest value.
    pub max: u64,
}

impl Histogram {
    /// Counts one value.
    #[inline]
    pub fn record(&mut self, value: u64) {
        let bits = (u64::BITS - value.leading_zeros()) as usize;
        self.buckets[bits.min(self.buckets.len() - 1)] += 1;
        self.sum = self.sum.saturating_add(value);
        self.max = self.max.max(value);
    }

    /// How many values were counted.
    pub fn count(&self) -> u64 {
        self.buckets.iter().fold(0, |sum, &count| sum.saturating_add(count))
    }

    /// Their mean, or 0 for none.
    pub fn mean(&self) -> f64 {
        self.sum as f64 / self.count().max(1) as f64
    }

    /// A value that at least `share` of them do not exceed, at most twice the least such value.
    pub fn quantile(&self, share: f64) -> u64 {
        let wanted = (share * self.count() as f64).ceil() as u64;
        let mut counted = 0u64;
        let bounded = &self.buckets[..self.buckets.len() - 1];
        let bucket = bounded.iter().position(|count| {
            counted = counted.saturating_add(*count);
            counted >= wanted
        });
        bucket.map_or(self.max, |bits| self.max.min((1 << bits) - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_is_the_top_of_its_bucket_but_never_above_the_largest_value() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.quantile(0.5), 0);
        (0..100).for_each(|value| histogram.record(value));
        assert_eq!([0.01, 0.5, 0.99].map(|share| histogram.quantile(share)), [0, 63, 99]);
        histogram.record(u64::MAX);
        assert_eq!(histogram.quantile(1.0), u64::MAX);
    }
}
