//! `lakeseek status`.

#[derive(clap::Args)]
pub struct Arguments {}

pub async fn run(_arguments: Arguments) -> anyhow::Result<()> {
    todo!()
}
