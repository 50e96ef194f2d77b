//! The `[auth]` and `[tls]` sections.

use std::collections::HashSet;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use lakeseek_storage::Secret;
use serde::Deserialize;
use url::{Host, Url};

/// In a list of indexes, every index.
pub const ALL_INDEXES: &str = "*";

/// The certificate of the HTTP API. Both files are reloaded when they change.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// A PEM chain, with the node's certificate first.
    pub certificate_file: PathBuf,
    pub private_key_file: PathBuf,
}

/// Who may call the HTTP API. With no token and no JWT issuer, anyone may.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AuthConfig {
    pub tokens: Vec<TokenConfig>,
    pub jwt: Vec<JwtConfig>,
    /// Serves `/metrics` without a token.
    pub public_metrics: bool,
    /// The host names, besides its own, under which a node without authentication answers.
    pub allowed_hosts: Vec<String>,
}

/// One caller with a fixed bearer token.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenConfig {
    /// Identifies the caller in metrics.
    pub name: String,
    pub token: Option<Secret>,
    /// The token's SHA-256 digest in hexadecimal.
    pub token_sha256: Option<Secret>,
    /// The environment variable that holds the token.
    pub token_env: Option<String>,
    /// A file with one token per line, reloaded when it changes.
    pub token_file: Option<PathBuf>,
    /// The indexes that the caller may read.
    #[serde(default)]
    pub indexes: Vec<String>,
    /// Allows `/metrics` and the status of every index, but no rows.
    #[serde(default)]
    pub monitor: bool,
    pub max_lookups_per_second: Option<NonZeroU32>,
}

/// One kind of JSON Web Token.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JwtConfig {
    pub issuer: String,
    pub audience: String,
    pub jwks_url: Option<String>,
    pub jwks_file: Option<PathBuf>,
    #[serde(default = "default_jwks_refresh_interval", with = "humantime_serde")]
    pub jwks_refresh_interval: Duration,
    /// The tolerance on the `exp` and `nbf` claims.
    #[serde(default = "default_clock_skew", with = "humantime_serde")]
    pub clock_skew: Duration,
    /// A value that the `scope` or `scp` claim must list.
    pub required_scope: Option<String>,
    pub indexes: Vec<String>,
    /// The claim that holds the only key that the caller may read.
    pub key_claim: Option<String>,
    /// Allows every key. It is explicit, so that omitting `key_claim` grants nothing.
    #[serde(default)]
    pub all_keys: bool,
    #[serde(default)]
    pub monitor: bool,
    /// Applies to each key, or with `all_keys` to each `sub`.
    pub max_lookups_per_second: Option<NonZeroU32>,
}

fn default_jwks_refresh_interval() -> Duration {
    Duration::from_mins(5)
}

fn default_clock_skew() -> Duration {
    Duration::from_secs(30)
}

impl AuthConfig {
    pub fn is_enabled(&self) -> bool {
        !self.tokens.is_empty() || !self.jwt.is_empty()
    }

    pub(super) fn validate(&self, index_names: &HashSet<&String>) -> anyhow::Result<()> {
        let mut names = HashSet::new();
        for token in &self.tokens {
            let name = &token.name;
            ensure!(names.insert(name), "two tokens are named {name:?}");
            (token.validate(index_names)).with_context(|| format!("token {name:?}"))?;
        }
        for jwt in &self.jwt {
            (jwt.validate(index_names)).with_context(|| format!("JWT issuer {:?}", jwt.issuer))?;
        }
        Ok(())
    }
}

impl TokenConfig {
    fn validate(&self, index_names: &HashSet<&String>) -> anyhow::Result<()> {
        let sources = [
            self.token.is_some(),
            self.token_sha256.is_some(),
            self.token_env.is_some(),
            self.token_file.is_some(),
        ];
        ensure!(
            sources.into_iter().filter(|is_set| *is_set).count() == 1,
            "set exactly one of token, token_sha256, token_env and token_file"
        );
        validate_scope(&self.indexes, self.monitor, index_names)
    }
}

impl JwtConfig {
    fn validate(&self, index_names: &HashSet<&String>) -> anyhow::Result<()> {
        ensure!(
            !self.issuer.is_empty() && !self.audience.is_empty(),
            "issuer and audience must not be empty"
        );
        ensure!(
            !self.jwks_refresh_interval.is_zero(),
            "jwks_refresh_interval must be greater than 0"
        );
        ensure!(
            self.clock_skew <= Duration::from_hours(1),
            "clock_skew is {:?}; the maximum is 1h",
            self.clock_skew
        );
        match (&self.jwks_url, &self.jwks_file) {
            (Some(url), None) => validate_jwks_url(url)?,
            (None, Some(_)) => {}
            _ => bail!("set either jwks_url or jwks_file"),
        }
        ensure!(
            self.key_claim.is_some() != self.all_keys,
            "set either key_claim, which limits a token to one key, or all_keys = true"
        );
        if self.key_claim.is_some() {
            ensure!(!self.monitor, "monitor cannot be combined with key_claim");
            ensure!(
                self.indexes.iter().all(|name| name != ALL_INDEXES),
                "with key_claim, list the indexes by name: in an index on another column, the same \
                 key selects other people's rows"
            );
        }
        validate_scope(&self.indexes, self.monitor, index_names)
    }
}

fn validate_scope(
    indexes: &[String],
    monitor: bool,
    index_names: &HashSet<&String>,
) -> anyhow::Result<()> {
    ensure!(
        monitor || !indexes.is_empty(),
        "it allows nothing; set indexes = [\"NAME\"], indexes = [\"*\"] or monitor = true"
    );
    for name in indexes {
        ensure!(
            name == ALL_INDEXES || index_names.contains(name),
            "indexes lists {name:?}, which is not the name of an index"
        );
    }
    Ok(())
}

/// Whoever can alter the key set in transit can forge tokens.
fn validate_jwks_url(text: &str) -> anyhow::Result<()> {
    let url = Url::parse(text).context("jwks_url is not a URL")?;
    let is_loopback = match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    };
    ensure!(
        url.scheme() == "https" || (url.scheme() == "http" && is_loopback),
        "jwks_url must be an https URL, unless its host is a loopback address"
    );
    Ok(())
}
