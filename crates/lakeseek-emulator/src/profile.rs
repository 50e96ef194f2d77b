//! Latency profiles: how long the emulated store takes to answer.

use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::EmulatorError;

const MAX_LATENCY_MS: f64 = 3_600_000.0;

/// A distribution of times in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Distribution {
    #[default]
    Zero,
    Uniform {
        min_ms: f64,
        max_ms: f64,
    },
    /// `offset_ms` plus a lognormal variable.
    Lognormal {
        #[serde(default)]
        offset_ms: f64,
        median_ms: f64,
        sigma: f64,
    },
}

impl Distribution {
    fn sample_ms(self, random: &mut impl Rng) -> f64 {
        match self {
            Self::Zero => 0.0,
            Self::Uniform { min_ms, max_ms } => min_ms + (max_ms - min_ms) * random.random::<f64>(),
            Self::Lognormal {
                offset_ms,
                median_ms,
                sigma,
            } => {
                let normal: f64 = random.sample(rand_distr::StandardNormal);
                offset_ms + median_ms * (sigma * normal).exp()
            }
        }
    }
}

/// Extra latency on every request for a fixed subset of the connections or objects.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Penalty {
    pub fraction: f64,
    pub extra_ms: f64,
}

impl Penalty {
    fn compute_extra_ms(self, identity: &[u8]) -> f64 {
        let is_affected = (xxh3_64(identity) as f64) < self.fraction * u64::MAX as f64;
        if is_affected { self.extra_ms } else { 0.0 }
    }
}

/// A different `slow_probability` during the last `duration_ms` of every `period_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    pub period_ms: u64,
    pub duration_ms: u64,
    pub slow_probability: f64,
}

impl Bursts {
    fn is_active(&self, uptime: Duration) -> bool {
        let phase_ms = (uptime.as_millis() as u64).checked_rem(self.period_ms);
        phase_ms.is_some_and(|phase_ms| self.period_ms - phase_ms <= self.duration_ms)
    }
}

/// A model of an object store's speed. The default adds no latency.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LatencyProfile {
    /// The time to the first byte of an ordinary request.
    pub latency: Distribution,
    /// The probability that a request takes `slow_latency` instead.
    pub slow_probability: f64,
    pub slow_latency: Distribution,
    pub slow_connections: Option<Penalty>,
    pub slow_objects: Option<Penalty>,
    pub bursts: Option<Bursts>,
    /// The speed of each request and response body.
    pub bytes_per_second: Option<NonZeroU64>,
    /// Reads of one directory above this rate get 503 `SlowDown`.
    pub max_gets_per_second_per_prefix: Option<NonZeroU32>,
}

impl LatencyProfile {
    pub const NAMES: [&str; 6] = [
        "brief",
        "lognormal",
        "correlated",
        "throttled",
        "cold-s3",
        "none",
    ];

    /// Returns the built-in profile `name`, one of [`Self::NAMES`].
    pub fn from_name(name: &str) -> Option<Self> {
        const STANDARD_NORMAL_P99: f64 = 2.326_348;
        let brief = Self {
            latency: Distribution::Uniform {
                min_ms: 15.0,
                max_ms: 40.0,
            },
            slow_probability: 0.01,
            slow_latency: Distribution::Uniform {
                min_ms: 200.0,
                max_ms: 1000.0,
            },
            bytes_per_second: NonZeroU64::new(80_000_000),
            ..Self::default()
        };
        Some(match name {
            "brief" => brief,
            "lognormal" => Self {
                latency: Distribution::Lognormal {
                    offset_ms: 15.0,
                    median_ms: 8.0,
                    sigma: 0.6,
                },
                ..brief
            },
            "correlated" => Self {
                slow_connections: Some(Penalty {
                    fraction: 0.01,
                    extra_ms: 100.0,
                }),
                slow_objects: Some(Penalty {
                    fraction: 0.001,
                    extra_ms: 150.0,
                }),
                bursts: Some(Bursts {
                    period_ms: 60_000,
                    duration_ms: 2_000,
                    slow_probability: 0.1,
                }),
                ..brief
            },
            "throttled" => Self {
                max_gets_per_second_per_prefix: NonZeroU32::new(5_500),
                ..brief
            },
            "cold-s3" => Self {
                latency: Distribution::Lognormal {
                    offset_ms: 0.0,
                    median_ms: 92.0,
                    sigma: (190.0_f64 / 92.0).ln() / STANDARD_NORMAL_P99,
                },
                slow_probability: 0.0,
                ..brief
            },
            "none" => Self::default(),
            _ => return None,
        })
    }

    /// Returns the built-in profile `name_or_file`, or reads the TOML file of that name.
    pub fn load(name_or_file: &str) -> Result<Self, EmulatorError> {
        if let Some(profile) = Self::from_name(name_or_file) {
            return Ok(profile);
        }
        let to_error = |reason| EmulatorError::InvalidProfile {
            name_or_file: name_or_file.to_owned(),
            reason,
        };
        let text = std::fs::read_to_string(name_or_file).map_err(|error| {
            to_error(format!(
                "expected a TOML file or one of {}: {error}",
                Self::NAMES.join(", ")
            ))
        })?;
        toml::from_str(&text).map_err(|error| to_error(error.to_string()))
    }

    /// Draws the time to the first byte of one request.
    pub(crate) fn sample_latency(
        &self,
        random: &mut impl Rng,
        path: &str,
        connection_id: u64,
        uptime: Duration,
    ) -> Duration {
        let burst = self.bursts.filter(|bursts| bursts.is_active(uptime));
        let slow_probability = burst.map_or(self.slow_probability, |burst| burst.slow_probability);
        let is_slow = random.random::<f64>() < slow_probability;
        let distribution = if is_slow {
            self.slow_latency
        } else {
            self.latency
        };
        let latency_ms = distribution.sample_ms(random)
            + self.slow_connections.map_or(0.0, |penalty| {
                penalty.compute_extra_ms(&connection_id.to_le_bytes())
            })
            + self
                .slow_objects
                .map_or(0.0, |penalty| penalty.compute_extra_ms(path.as_bytes()));
        Duration::try_from_secs_f64(latency_ms.clamp(0.0, MAX_LATENCY_MS) / 1000.0)
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// Returns 100,000 sorted latencies in milliseconds, each on its own connection and object.
    fn sample_profile(name: &str, uptime_seconds: u64) -> Vec<f64> {
        let profile = LatencyProfile::from_name(name).unwrap();
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let uptime = Duration::from_secs(uptime_seconds);
        let mut samples: Vec<f64> = (0..100_000)
            .map(|id| {
                profile
                    .sample_latency(&mut random, &format!("lake/{id}"), id, uptime)
                    .as_secs_f64()
                    * 1000.0
            })
            .collect();
        samples.sort_by(f64::total_cmp);
        samples
    }

    fn count_between(samples: &[f64], min_ms: f64, max_ms: f64) -> usize {
        samples
            .iter()
            .filter(|sample| (min_ms..=max_ms).contains(sample))
            .count()
    }

    #[test]
    fn built_in_profiles_have_their_stated_quantiles() {
        for (name, rank, expected_ms) in [
            ("brief", 49_500, 27.5),
            ("brief", 0, 15.0),
            ("brief", 99_999, 1000.0),
            ("lognormal", 49_500, 23.0),
            ("cold-s3", 50_000, 92.0),
            ("cold-s3", 99_000, 190.0),
            ("none", 99_999, 0.0),
        ] {
            let actual_ms = sample_profile(name, 0)[rank];
            assert!(
                (actual_ms - expected_ms).abs() <= expected_ms * 0.02,
                "{name} at rank {rank}: {actual_ms}"
            );
        }
    }

    #[test]
    fn correlated_profile_adds_penalties_and_bursts() {
        let samples = sample_profile("correlated", 0);
        assert!((900..1100).contains(&count_between(&samples, 115.0, 140.0)));
        assert!((60..140).contains(&count_between(&samples, 165.0, 190.0)));
        assert!((900..1100).contains(&count_between(&samples, 200.0, 1250.0)));
        assert!((9500..10_500).contains(&count_between(
            &sample_profile("correlated", 119),
            200.0,
            1250.0
        )));
    }

    #[test]
    fn loads_a_profile_file_and_rejects_unknown_keys() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let path = file.path().to_str().unwrap();
        for profile in LatencyProfile::NAMES.map(|name| LatencyProfile::load(name).unwrap()) {
            std::fs::write(path, toml::to_string(&profile).unwrap()).unwrap();
            assert_eq!(LatencyProfile::load(path).unwrap(), profile);
        }
        std::fs::write(path, "latancy = 1").unwrap();
        assert!(
            LatencyProfile::load(path)
                .unwrap_err()
                .to_string()
                .contains("latancy")
        );
    }
}
