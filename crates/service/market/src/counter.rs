//! Calling a market's HTTP counter. Nothing on it is secret, and its callers need not trust it: the
//! coordinators check a ticket, and the contract checks a path.

use std::time::Duration;

use alloy_primitives::{B256, U256};
use anyhow::{Context, Result, ensure};
use reqwest::RequestBuilder;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shardproof_protocol::{Address, Ticket};
use shardproof_relay::Url;

use crate::Vote;

const TIMEOUT: Duration = Duration::from_secs(20);
/// No call or answer comes near it.
pub(crate) const MAX_BODY_BYTES: usize = 16 << 10;

/// One worker's pay, in wei.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pay {
    /// By all the receipts that the market has read.
    pub earned: U256,
    /// The part that is under the contract's latest root.
    pub posted: U256,
    /// From that leaf to that root.
    pub path: Vec<B256>,
}

/// A client of `shardproof market`.
pub struct Counter {
    http: reqwest::Client,
    url: String,
}

impl Counter {
    /// It connects to nothing yet.
    pub fn new(url: &Url) -> Result<Self> {
        ensure!(url.scheme().starts_with("http"), "write the market's address as http://HOST:PORT");
        let http = reqwest::Client::builder().http1_only().timeout(TIMEOUT);
        let http = http.redirect(reqwest::redirect::Policy::none()).build()?;
        Ok(Self { http, url: url.as_str().trim_end_matches('/').into() })
    }

    /// A new ticket, if the contract admits this worker.
    pub async fn ticket(&self, worker: Address) -> Result<Ticket> {
        self.call(self.http.get(format!("{}/v1/tickets/{worker}", self.url))).await
    }

    /// What the market's books say of this worker.
    pub async fn pay(&self, worker: Address) -> Result<Pay> {
        self.call(self.http.get(format!("{}/v1/pay/{worker}", self.url))).await
    }

    /// The market keeps it in memory, so a judge repeats it until the worker is accused.
    pub async fn vote(&self, vote: &Vote) -> Result<()> {
        self.call(self.http.post(format!("{}/v1/votes", self.url)).json(vote)).await
    }

    async fn call<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let mut response = request.send().await.context("cannot reach the market")?;
        let mut body = Vec::new();
        while let Some(piece) = response.chunk().await? {
            body.extend(piece);
            ensure!(body.len() <= MAX_BODY_BYTES, "the market's answer is far too long");
        }
        let (status, said) = (response.status(), String::from_utf8_lossy(&body));
        ensure!(status.is_success(), "the market says {status}: {said:.200?}");
        serde_json::from_slice(&body).context("the answer is not a market's; check --market-url")
    }
}
