//! Asking coordinators whether a token is dead. Each reads a tenants file of its own, which may be a
//! copy of the one that was changed, or a mount that an editor has cut off from it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use reqwest::{Certificate, Client};
use tokio::time::{Instant, sleep};

/// A coordinator reads its file each second.
const PATIENCE: Duration = Duration::from_secs(10);
const PERIOD: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Coordinators {
    /// The API of every coordinator, separated by commas.
    #[arg(long, env = "SHARDPROOF_URL", value_delimiter = ',')]
    url: Vec<String>,
    /// A certificate in PEM to trust, beside the system's.
    #[arg(long, env = "SHARDPROOF_CA")]
    ca: Option<PathBuf>,
}

impl Coordinators {
    /// Returns their URLs, once each has said that it refuses the token with this hash.
    pub fn await_refusal(self, hash: &str) -> Result<Vec<String>> {
        if self.url.is_empty() {
            return Ok(self.url);
        }
        let pem = self.ca.map(std::fs::read).transpose().context("cannot read --ca")?;
        let authorities = Certificate::from_pem_bundle(&pem.unwrap_or_default())?;
        let http = Client::builder().tls_certs_merge(authorities).timeout(PATIENCE).build()?;
        let all = join_all(self.url.iter().map(|url| await_refusal(&http, url, hash)));
        let answers = tokio::runtime::Runtime::new()?.block_on(all).into_iter();
        let doubts = Vec::from_iter(answers.filter_map(Result::err).map(|it| format!("{it:#}")));
        ensure!(doubts.is_empty(), doubts.join("\n"));
        Ok(self.url)
    }
}

async fn await_refusal(http: &Client, url: &str, hash: &str) -> Result<()> {
    let (question, began) =
        (format!("{}/accepts/{hash}", url.trim_end_matches('/')), Instant::now());
    let ask = async || http.get(&question).send().await?.error_for_status()?.json::<bool>().await;
    let mut accepts = ask().await;
    while !matches!(accepts, Ok(false)) && began.elapsed() < PATIENCE {
        sleep(PERIOD).await;
        accepts = ask().await;
    }
    ensure!(
        !accepts.with_context(|| format!("cannot ask {url}"))?,
        "{url} still accepts it. Copy the file to that coordinator. If it has the file through a \
         mount or a hard link, make that anew: an editor may have replaced the file"
    );
    Ok(())
}
