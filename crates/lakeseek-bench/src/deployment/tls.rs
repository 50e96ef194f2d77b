//! The certificate and the JWT of a run with `--tls`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use lakeseek_client::ClientConfig;
use rcgen::{CertificateParams, KeyPair};
use serde_json::json;

use super::{DeploymentSpec, INDEX_NAME, OTHER_INDEX_NAME};

const CERTIFICATE_FILE: &str = "tls.crt";
const TOKEN_FILE: &str = "token";
const ISSUER: &str = "lakeseek-bench";
const AUDIENCE: &str = "lakeseek";
const LISTENER_AUDIENCE: &str = "lakeseek-listener";
/// Enough for the hot keys, whose callers would reuse their tokens.
const CACHED_TOKEN_COUNT: usize = 10_000;
const TOKEN_LIFETIME_SECONDS: i64 = 30 * 86_400;

/// One self-signed certificate for the emulator and all nodes, and a token for all keys.
#[derive(Clone, Debug)]
pub struct TlsCredentials {
    issuer_key: EncodingKey,
    pub certificate_pem: String,
    pub certificate_path: PathBuf,
    pub private_key_path: PathBuf,
    jwks_path: PathBuf,
    pub token: String,
}

/// Issues for each listener a JWT that permits only its key.
pub struct ListenerTokens {
    issuer_key: EncodingKey,
    tokens_by_key: quick_cache::sync::Cache<String, Arc<str>>,
}

impl ListenerTokens {
    pub fn get_token(&self, key: &str) -> Result<Arc<str>> {
        let sign = || Ok(sign_token(&self.issuer_key, LISTENER_AUDIENCE, key)?.into());
        self.tokens_by_key.get_or_insert_with(key, sign)
    }
}

fn sign_token(issuer_key: &EncodingKey, audience: &str, subject: &str) -> Result<String> {
    let expiry = chrono::Utc::now().timestamp() + TOKEN_LIFETIME_SECONDS;
    let claims = json!({"iss": ISSUER, "aud": audience, "sub": subject, "exp": expiry});
    Ok(jsonwebtoken::encode(
        &Header::new(Algorithm::ES256),
        &claims,
        issuer_key,
    )?)
}

impl TlsCredentials {
    /// Writes the credentials to `directory`. The certificate is valid for each of `host_names`.
    pub fn generate(directory: &Path, host_names: &[String]) -> Result<Self> {
        let generate_key = || KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256);
        let server_key = generate_key()?;
        let certificate = CertificateParams::new(host_names)?.self_signed(&server_key)?;
        let issuer_key = EncodingKey::from_ec_der(&generate_key()?.serialize_der());
        let credentials = Self {
            certificate_pem: certificate.pem(),
            certificate_path: directory.join(CERTIFICATE_FILE),
            private_key_path: directory.join("tls.key"),
            jwks_path: directory.join("jwks.json"),
            token: sign_token(&issuer_key, AUDIENCE, "load")?,
            issuer_key: issuer_key.clone(),
        };
        let key_set = json!({"keys": [Jwk::from_encoding_key(&issuer_key, Algorithm::ES256)?]});
        fs_err::write(&credentials.jwks_path, key_set.to_string())?;
        fs_err::write(&credentials.certificate_path, &credentials.certificate_pem)?;
        fs_err::write(&credentials.private_key_path, server_key.serialize_pem())?;
        fs_err::write(directory.join(TOKEN_FILE), &credentials.token)?;
        Ok(credentials)
    }

    /// Adds the certificate and the token that [`Self::generate`] wrote to `directory`.
    pub fn load_client_credentials(directory: &Path, config: ClientConfig) -> Result<ClientConfig> {
        Ok(ClientConfig {
            bearer_token: Some(fs_err::read_to_string(directory.join(TOKEN_FILE))?),
            ca_certificates_pem: Some(fs_err::read(directory.join(CERTIFICATE_FILE))?),
            ..config
        })
    }

    pub fn create_listener_tokens(&self) -> ListenerTokens {
        ListenerTokens {
            issuer_key: self.issuer_key.clone(),
            tokens_by_key: quick_cache::sync::Cache::new(CACHED_TOKEN_COUNT),
        }
    }

    /// Returns the node settings for HTTPS to the store at `http_endpoint`, and from clients.
    pub fn build_settings(&self, http_endpoint: &str, spec: &DeploymentSpec) -> toml::Table {
        let endpoint = http_endpoint.replacen("http", "https", 1);
        let mut indexes = vec![INDEX_NAME];
        indexes.extend(spec.has_other_index.then_some(OTHER_INDEX_NAME));
        let [certificate_file, private_key_file, jwks_file] = [
            &self.certificate_path,
            &self.private_key_path,
            &self.jwks_path,
        ]
        .map(|path| path.display().to_string());
        let listener_jwks_file = jwks_file.clone();
        let mut settings = toml::toml! {
            [storage]
            endpoint = endpoint

            [tls]
            certificate_file = certificate_file
            private_key_file = private_key_file

            [[auth.jwt]]
            issuer = ISSUER
            audience = AUDIENCE
            jwks_file = jwks_file
            indexes = indexes
            all_keys = true
            monitor = true
        };
        if spec.uses_listener_tokens
            && let Some(sections) = settings["auth"]["jwt"].as_array_mut()
        {
            let section = toml::toml! {
                issuer = ISSUER
                audience = LISTENER_AUDIENCE
                jwks_file = listener_jwks_file
                indexes = [INDEX_NAME]
                key_claim = "sub"
                key_columns = ["listener_id"]
            };
            sections.insert(0, section.into());
        }
        settings
    }
}
