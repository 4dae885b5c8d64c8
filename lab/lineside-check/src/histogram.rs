//! Latencies in buckets 3% wide, with room for the infinite ones.
//!
//! `hdrhistogram` has the same layout, but a subscriber here counts straight into a flat array of its own, and a
//! thousand subscribers send a hundred histograms each, so these hold only the buckets in use.

use lineside_workload::Nanos;
use serde::{Deserialize, Serialize};

/// The narrowest bucket is 2^10 ns, about a microsecond.
const UNIT_BITS: u32 = 10;
/// Each doubling is cut into 2^5 buckets.
const STEP_BITS: u32 = 5;
/// Enough for two minutes. The last bucket takes anything longer.
pub(crate) const BUCKETS: usize = 23 << STEP_BITS;

#[inline]
pub(crate) fn bucket_of(latency: Nanos) -> usize {
    let units = latency as u64 >> UNIT_BITS;
    let shift = (units | 1 << STEP_BITS).ilog2() - STEP_BITS;
    (((shift as usize) << STEP_BITS) + (units >> shift) as usize).min(BUCKETS - 1)
}

fn least_in(bucket: usize) -> Nanos {
    let shift = (bucket >> STEP_BITS).saturating_sub(1);
    ((bucket - (shift << STEP_BITS)) as Nanos) << shift << UNIT_BITS
}

/// Latencies, with `WIDTH` buckets counted as one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Histogram<const WIDTH: usize = 1> {
    first: usize,
    counts: Vec<u64>,
    pub(crate) greatest: Nanos,
    pub(crate) lost: u64,
}

/// Good enough for a plot, at a quarter of the size.
pub(crate) type Sketch = Histogram<4>;

impl<const WIDTH: usize> Histogram<WIDTH> {
    /// Adds counts that are indexed by [`bucket_of`].
    pub(crate) fn add_buckets(&mut self, counts: &[u32], greatest: Nanos) {
        for (bucket, &count) in counts.iter().enumerate().filter(|&(_, &count)| count > 0) {
            self.add(bucket / WIDTH, count.into());
        }
        self.greatest = self.greatest.max(greatest);
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        (other.first..).zip(&other.counts).for_each(|(index, &count)| self.add(index, count));
        self.greatest = self.greatest.max(other.greatest);
        self.lost += other.lost;
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.counts.capacity() * size_of::<u64>()
    }

    pub(crate) fn pairs(&self) -> u64 {
        self.counts.iter().sum::<u64>() + self.lost
    }

    /// The latency in milliseconds that this fraction of the pairs do not exceed. Exact for 1.
    /// None if it is infinite, or there are no pairs.
    pub(crate) fn quantile_ms(&self, fraction: f64) -> Option<f64> {
        let mut rank = ((fraction * self.pairs() as f64).ceil() as u64).max(1);
        for (index, &count) in (self.first..).zip(&self.counts) {
            if rank <= count {
                let is_top = index + 1 == self.first + self.counts.len();
                let least = least_in(index * WIDTH);
                let most = if is_top { self.greatest } else { least_in((index + 1) * WIDTH) };
                let latency = least as f64 + (most - least) as f64 * rank as f64 / count as f64;
                return Some((latency / 100.0).round() / 1e4);
            }
            rank -= count;
        }
        None
    }

    fn add(&mut self, index: usize, count: u64) {
        if self.counts.is_empty() {
            self.first = index;
        } else if index < self.first {
            self.counts.splice(..0, std::iter::repeat_n(0, self.first - index));
            self.first = index;
        }
        if index - self.first >= self.counts.len() {
            self.counts.resize(index - self.first + 1, 0);
        }
        self.counts[index - self.first] += count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(latencies: impl Iterator<Item = Nanos> + Clone) -> Histogram {
        let (mut counts, mut histogram) = ([0; BUCKETS], Histogram::default());
        latencies.clone().for_each(|latency| counts[bucket_of(latency)] += 1);
        histogram.add_buckets(&counts, latencies.max().unwrap());
        histogram
    }

    #[test]
    fn buckets_meet_edge_to_edge() {
        for bucket in 1..BUCKETS {
            assert_eq!((bucket_of(least_in(bucket) - 1), bucket_of(least_in(bucket))), (bucket - 1, bucket));
        }
    }

    #[test]
    fn merged_quantiles_are_close_and_lost_pairs_are_infinite() {
        let mut histogram = of((5_001..=10_000).map(|us| us * 1_000));
        histogram.merge(&of((1..=5_000).map(|us| us * 1_000)));
        for fraction in [0.1, 0.5, 0.99, 0.999] {
            assert!((histogram.quantile_ms(fraction).unwrap() - 10.0 * fraction).abs() < 0.003);
        }
        assert_eq!(histogram.quantile_ms(1.0), Some(10.0));
        histogram.lost = 11;
        assert!(histogram.quantile_ms(0.99).is_some());
        assert_eq!([histogram.quantile_ms(0.999), histogram.quantile_ms(1.0)], [None, None]);
    }
}
