//! The messages between the parts, which are objects beside the index store.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lakeseek_storage::Storage;
use serde::Serialize;
use serde::de::DeserializeOwned;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct Exchange {
    storage: Storage,
    directory_url: String,
    timeout: Duration,
}

impl Exchange {
    /// Messages about another `table_uuid` are those of an earlier run.
    pub fn new(storage: &Storage, index_store: &str, table_uuid: &str, timeout: Duration) -> Self {
        let index_store = index_store.trim_end_matches('/');
        Self {
            storage: storage.clone(),
            directory_url: format!("{index_store}-synthesis/{table_uuid}"),
            timeout,
        }
    }

    pub async fn send_message(&self, name: &str, message: &impl Serialize) -> Result<()> {
        let url = format!("{}/{name}", self.directory_url);
        Ok((self.storage.put(&url, postcard::to_stdvec(message)?.into())).await?)
    }

    pub async fn receive_message<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let url = format!("{}/{name}", self.directory_url);
        let read = || async { Ok(self.storage.get(&url).await?) };
        Ok(postcard::from_bytes(
            &retry_until_timeout(self.timeout, name, read).await?,
        )?)
    }

    pub async fn delete_messages(&self) -> Result<()> {
        let objects = self.storage.list(&self.directory_url).await?;
        let deletions = objects.iter().map(|it| self.storage.delete(&it.url));
        Ok(futures::future::try_join_all(deletions).await.map(drop)?)
    }
}

/// `name` says what `attempt` needs in order to succeed.
pub async fn retry_until_timeout<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    name: &str,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt().await {
            Err(_) if start.elapsed() < timeout => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result.with_context(|| format!("waited {timeout:?} for {name}")),
        }
    }
}
