//! Counter-based random numbers (SplitMix64).
//!
//! The generator is seeded once per row, so seeding must cost a few nanoseconds, and stored base
//! files depend on its output, so it must not change with a library version or a platform.

const INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;
const FIRST_MULTIPLIER: u64 = 0xbf58_476d_1ce4_e5b9;
const SECOND_MULTIPLIER: u64 = 0x94d0_49bb_1331_11eb;

/// A bijective 64-bit hash.
#[inline]
pub fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(FIRST_MULTIPLIER);
    value = (value ^ (value >> 27)).wrapping_mul(SECOND_MULTIPLIER);
    value ^ (value >> 31)
}

/// Separates the independent uses of one seed.
#[derive(Clone, Copy, Debug)]
pub enum Stream {
    ListenerId = 1,
    BaseSeries,
    Row,
    Track,
    Commit,
    SnapshotId,
    Traffic,
}

/// A deterministic random number generator.
#[derive(Clone, Debug)]
pub struct Random(u64);

impl Random {
    /// Returns the generator for item `index` of `stream`.
    #[inline]
    pub fn new(seed: u64, stream: Stream, index: u64) -> Self {
        let stream_seed = mix_bits(seed.wrapping_add(INCREMENT.wrapping_mul(stream as u64)));
        Self(mix_bits(stream_seed ^ index))
    }

    /// For a fixed seed and stream, the first value is a bijection of the index.
    #[inline]
    pub fn sample_bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(INCREMENT);
        mix_bits(self.0)
    }

    /// Samples uniformly from `0..bound`; returns 0 if `bound` is 0.
    #[inline]
    pub fn sample_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.sample_bits()) * u128::from(bound)) >> 64) as u64
    }

    /// Samples uniformly from `[0, 1)`.
    #[inline]
    pub fn sample_fraction(&mut self) -> f64 {
        (self.sample_bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns true with a probability of `percent` in 100.
    #[inline]
    pub fn sample_percent(&mut self, percent: u64) -> bool {
        self.sample_below(100) < percent
    }

    /// Samples from `0..bound`, with low values more likely.
    #[inline]
    pub fn sample_skewed(&mut self, bound: usize) -> usize {
        let fraction = self.sample_fraction();
        (fraction * fraction * bound as f64) as usize
    }

    /// Samples the exponential distribution with mean 1.
    pub fn sample_exponential(&mut self) -> f64 {
        -libm::log(1.0 - self.sample_fraction())
    }

    /// Samples the standard normal distribution (Box-Muller transform).
    pub fn sample_normal(&mut self) -> f64 {
        let radius = (2.0 * self.sample_exponential()).sqrt();
        radius * libm::cos(std::f64::consts::TAU * self.sample_fraction())
    }
}
