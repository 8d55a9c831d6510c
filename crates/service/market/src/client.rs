//! Calling a market's HTTP counter. Its callers need not trust it: the coordinators check a ticket,
//! the contract checks a path, and a judge replays a bundle.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_primitives::{B256, U256};
use anyhow::{Context, Result, ensure};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shardproof_protocol::{Address, Id, Says, SignedNote, Ticket};
use shardproof_relay::Url;

use crate::Vote;
use crate::plea::{Holding, Pass, Plea, SEALED_BYTES};

const TIMEOUT: Duration = Duration::from_secs(20);
/// So many fit in one call.
const RUNS_AT_ONCE: usize = 400;

/// A payslip that the market's books may lack.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reminder {
    #[serde(flatten)]
    pub payslip: SignedNote,
    /// A note that accepts answers of the same run. It names the deployment, and a payslip only its history.
    pub accepted: Option<SignedNote>,
}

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

/// An answer that is no success, with its body.
#[derive(Debug)]
struct Refusal(StatusCode, String);

impl std::fmt::Display for Refusal {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(to, "the market says {}: {}", self.0, self.1)
    }
}

/// Whether the market runs, but its books are not ready.
pub(crate) fn is_behind(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Refusal(StatusCode::SERVICE_UNAVAILABLE, _)))
}

/// A client of `shardproof market`.
pub struct MarketClient {
    http: reqwest::Client,
    url: String,
}

impl MarketClient {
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

    /// Those of the `runs` that the market's books count for this worker, each with its cost if they know it.
    pub async fn counted(&self, worker: Address, runs: &[Id]) -> Result<BTreeMap<Id, Option<u64>>> {
        let mut all = BTreeMap::new();
        for runs in runs.chunks(RUNS_AT_ONCE) {
            let request = self.http.post(format!("{}/v1/runs/{worker}", self.url)).json(runs);
            all.append(&mut self.call(request).await?);
        }
        Ok(all)
    }

    /// Shows the market those of this worker's payslips that its books lack. If it counts any,
    /// returns how long it may take to post them.
    pub async fn remind(&self, worker: Address, notes: &[SignedNote]) -> Result<Option<Duration>> {
        let (mut payslips, mut accepted) = (Vec::new(), BTreeMap::new());
        for signed in notes.iter().filter(|it| it.note.worker == worker) {
            match &signed.note.says {
                Says::Payslip(payslip) => payslips.push((signed, payslip.earned())),
                Says::Accepted(_) => _ = accepted.insert(signed.note.job.run, signed),
                Says::Closed(_) => {}
            }
        }
        // Those with such a note vouch for the others of their history.
        payslips.sort_by_key(|(it, _)| !accepted.contains_key(&it.note.job.run));
        let runs = Vec::from_iter(payslips.iter().map(|(it, _)| it.note.job.run));
        let (counted, mut wait) = (self.counted(worker, &runs).await?, None);
        for (signed, earned) in payslips {
            if counted.get(&signed.note.job.run).unwrap_or(&Some(0)).is_some_and(|it| it < earned) {
                let accepted = accepted.get(&signed.note.job.run).map(|&it| it.clone());
                let reminder = Reminder { payslip: signed.clone(), accepted };
                let request = self.http.post(format!("{}/v1/payslips", self.url)).json(&reminder);
                wait = wait.or(self.call(request).await?);
            }
        }
        Ok(wait.map(Duration::from_secs))
    }

    /// The market keeps it in memory, so a judge repeats it until the worker is accused.
    pub async fn vote(&self, vote: &Vote) -> Result<()> {
        self.call(self.http.post(format!("{}/v1/votes", self.url)).json(vote)).await
    }

    pub(crate) async fn holdings(&self, pass: &Pass) -> Result<Vec<Holding>> {
        self.call(self.as_judge(pass, Method::GET, "holdings")?).await
    }

    /// Those that wait for this judge's answer.
    pub(crate) async fn pleas(&self, pass: &Pass) -> Result<Vec<Plea>> {
        self.call(self.as_judge(pass, Method::GET, "pleas")?).await
    }

    /// The sealed piece, or no bytes if it has yet to come.
    pub(crate) async fn plead(&self, pass: &Pass, plea: &Plea) -> Result<Vec<u8>> {
        Self::read(self.as_judge(pass, Method::POST, "pleas")?.json(plea)).await
    }

    pub(crate) async fn answer(&self, pass: &Pass, plea: &Plea, sealed: Vec<u8>) -> Result<()> {
        let path = format!("pleas/{}", plea.name());
        Self::read(self.as_judge(pass, Method::PUT, &path)?.body(sealed)).await.map(drop)
    }

    fn as_judge(&self, pass: &Pass, method: Method, path: &str) -> Result<RequestBuilder> {
        let request = self.http.request(method, format!("{}/v1/{path}", self.url));
        Ok(request.header(Pass::HEADER, serde_json::to_string(pass)?))
    }

    async fn call<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let body = Self::read(request).await?;
        serde_json::from_slice(&body).context("the answer is not a market's; check --market-url")
    }

    async fn read(request: RequestBuilder) -> Result<Vec<u8>> {
        let mut response = request.send().await.context("cannot reach the market")?;
        let mut body = Vec::new();
        while let Some(piece) = response.chunk().await? {
            body.extend(piece);
            ensure!(body.len() <= SEALED_BYTES, "the market's answer is far too long");
        }
        let (status, said) = (response.status(), String::from_utf8_lossy(&body));
        ensure!(status.is_success(), Refusal(status, format!("{said:.200?}")));
        Ok(body)
    }
}
