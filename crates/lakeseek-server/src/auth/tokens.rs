//! Fixed bearer tokens.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use arc_swap::ArcSwap;
use parking_lot::Mutex;

use super::{Caller, TokenDigest, compute_digest};
use crate::config::TokenConfig;
use crate::reload::spawn_reloads;

const MIN_TOKEN_LENGTH: usize = 16;

#[derive(Default)]
pub struct TokenTable {
    callers: ArcSwap<HashMap<TokenDigest, Arc<Caller>>>,
    update_lock: Mutex<()>,
}

impl TokenTable {
    /// A token file that cannot be reloaded keeps its previous tokens; an empty one has none.
    pub(super) fn start(
        configs: &[TokenConfig],
        default_rate: Option<NonZeroU32>,
    ) -> anyhow::Result<Arc<Self>> {
        let table = Arc::new(Self::default());
        for config in configs {
            let rate = config.max_lookups_per_second.or(default_rate);
            let caller = Arc::new(Caller::new(
                &config.name,
                &config.indexes,
                config.monitor,
                rate,
            ));
            let load_tokens = {
                let (table, config) = (table.clone(), config.clone());
                move || table.replace_tokens(&caller, &load_digests(&config)?)
            };
            load_tokens().with_context(|| format!("token {:?}", config.name))?;
            if config.token_file.is_some() {
                spawn_reloads(format!("token:{}", config.name), load_tokens);
            }
        }
        Ok(table)
    }

    pub(super) fn find_caller(&self, digest: &TokenDigest) -> Option<Arc<Caller>> {
        self.callers.load().get(digest).cloned()
    }

    fn replace_tokens(&self, caller: &Arc<Caller>, digests: &[TokenDigest]) -> anyhow::Result<()> {
        let _guard = self.update_lock.lock();
        let mut callers = HashMap::clone(&self.callers.load());
        callers.retain(|_, other| !Arc::ptr_eq(other, caller));
        ensure!(
            !digests.iter().any(|digest| callers.contains_key(digest)),
            "another [[auth.tokens]] section has the same token"
        );
        callers.extend(digests.iter().map(|digest| (*digest, caller.clone())));
        self.callers.store(Arc::new(callers));
        Ok(())
    }
}

fn load_digests(config: &TokenConfig) -> anyhow::Result<Vec<TokenDigest>> {
    if let Some(path) = &config.token_file {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read token_file {}", path.display()))?;
        let lines = text.lines().filter(|line| !line.trim().is_empty());
        return lines.map(hash_valid_token).collect();
    }
    let digest = match (&config.token, &config.token_env, &config.token_sha256) {
        (Some(token), ..) => hash_valid_token(token.expose())?,
        (_, Some(name), _) => match std::env::var(name) {
            Ok(token) => hash_valid_token(&token)?,
            // The name is omitted: a common mistake is to put the token itself there.
            Err(_) => bail!("the environment variable that token_env names is not set"),
        },
        (.., text) => (text.as_ref())
            .and_then(|text| hex::decode(text.expose()).ok()?.try_into().ok())
            .context("token_sha256 must be 64 hexadecimal digits")?,
    };
    Ok(vec![digest])
}

fn hash_valid_token(token: &str) -> anyhow::Result<TokenDigest> {
    let token = token.trim();
    ensure!(
        token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "a token must have at least {MIN_TOKEN_LENGTH} printable ASCII characters and no spaces; \
         `openssl rand -hex 32` generates one"
    );
    Ok(compute_digest(token))
}
