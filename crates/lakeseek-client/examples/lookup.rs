//! Looks up one listener's plays in spring 2019.

use lakeseek_client::{Client, KeyText, LookupRequest};

#[tokio::main]
async fn main() -> lakeseek_client::Result<()> {
    let url = std::env::var("LAKESEEK_URL").unwrap_or("http://127.0.0.1:7480".into());
    let request = LookupRequest {
        key: Some(KeyText("7982734928498899980".into())),
        from: Some("2019-03-01".into()),
        to: Some("2019-06-01".into()),
        ..LookupRequest::default()
    };
    let client = Client::from_url(&url)?;
    let rows = client.get_rows("history", &request).await?;
    println!("{} rows in {:?}", rows.row_count(), rows.snapshot);
    Ok(())
}
