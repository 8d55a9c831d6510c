//! Several nodes of one chain. Reads go to one that is furthest ahead, and transactions to all.

use std::cell::Cell;
use std::time::Duration;

use alloy_provider::{Provider, RootProvider};
use alloy_rpc_client::ClientBuilder;
use alloy_transport::layers::RetryBackoffLayer;
use anyhow::{Context, Result, bail};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout_at};

use crate::Url;

const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A call that a node refuses as one too many is repeated so often.
const RETRIES: u32 = 10;
/// Hosted nodes count calls by the second. One may ask for another pause.
const RETRY_PAUSE_MS: u64 = 1000;
/// A node that answers, and no longer follows the chain, is left after so long.
const SURVEY_EVERY: Duration = Duration::from_secs(30);
/// Once one node has answered, the others have so long.
const GRACE: Duration = Duration::from_secs(2);

/// A client of a JSON-RPC endpoint, whose calls time out. Each waits out a rate limit by itself, so
/// that one refusal costs no other call its answer.
pub fn connect(url: &Url) -> Result<RootProvider> {
    // HTTP/2 would send every call over one connection, even one that has gone silent.
    let http = reqwest::Client::builder().http1_only().timeout(CALL_TIMEOUT).build()?;
    let retries = RetryBackoffLayer::new(RETRIES, RETRY_PAUSE_MS, u64::MAX);
    Ok(RootProvider::new(
        ClientBuilder::default().layer(retries).http_with_client(http, url.clone()),
    ))
}

/// What the latest survey found of a node.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Found {
    Away,
    OnChain(u64),
}

struct Node {
    provider: RootProvider,
    url: Url,
    found: Cell<Found>,
}

pub(crate) struct Nodes {
    all: Vec<Node>,
    /// The one that is read.
    present: Cell<usize>,
    /// As it was given, or else as the first node that answered has it.
    chain_id: Cell<Option<u64>>,
    surveyed: Cell<Option<Instant>>,
    has_failed: Cell<bool>,
}

impl Nodes {
    pub(crate) fn new(urls: &[Url], chain_id: Option<u64>) -> Result<Self> {
        let node = |url: &Url| {
            Ok(Node { provider: connect(url)?, url: url.clone(), found: Cell::new(Found::Away) })
        };
        let all = urls.iter().map(node).collect::<Result<_>>()?;
        let (present, surveyed, has_failed) = Default::default();
        Ok(Self { all, present, chain_id: Cell::new(chain_id), surveyed, has_failed })
    }

    pub(crate) fn present(&self) -> &RootProvider {
        &self.all[self.present.get()].provider
    }

    pub(crate) fn chain_id(&self) -> Result<u64> {
        self.chain_id.get().context("no node has named its chain")
    }

    pub(crate) fn are_several(&self) -> bool {
        self.all.len() > 1
    }

    /// For each node, whether it answered the latest survey, on the right chain.
    pub(crate) fn are_up(&self) -> Vec<bool> {
        self.all.iter().map(|it| self.is_up(it)).collect()
    }

    fn is_up(&self, node: &Node) -> bool {
        self.chain_id.get().is_some_and(|it| node.found.get() == Found::OnChain(it))
    }

    /// The present node may be the cause, so the next survey comes at once, and prefers another.
    pub(crate) fn note_failure(&self) {
        self.has_failed.set(true);
    }

    /// If that is due, asks each node for its chain and its height, and chooses one.
    pub(crate) async fn survey(&self) -> Result<()> {
        let has_failed = self.has_failed.take();
        if !has_failed && self.surveyed.get().is_some_and(|it| it.elapsed() < SURVEY_EVERY) {
            return Ok(());
        }
        self.surveyed.set(None);
        let answers = ask(self.all.iter().enumerate(), async |node| {
            let chain = node.get_chain_id().await?;
            Ok((chain, if self.are_several() { node.get_block_number().await? } else { 0 }))
        });
        let (mut heights, mut failure) = (vec![None; self.all.len()], None);
        let mut found = vec![Found::Away; self.all.len()];
        for (at, answer) in answers.await {
            match answer {
                Ok((chain, height)) => {
                    self.chain_id.set(self.chain_id.get().or(Some(chain)));
                    found[at] = Found::OnChain(chain);
                    heights[at] = (self.chain_id.get() == Some(chain)).then_some(height);
                }
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        for (number, (node, now)) in (1..).zip(self.all.iter().zip(found)) {
            if node.found.replace(now) != now && !self.is_up(node) && self.are_several() {
                tracing::warn!("node {number} is away or on another chain, and is not used");
            }
        }
        let Some(highest) = heights.iter().copied().flatten().max() else {
            self.check_chains()?;
            return Err(failure.expect("a node that is not on a chain has failed"));
        };
        let in_turn =
            (0..self.all.len()).cycle().skip(self.present.get() + usize::from(has_failed));
        let chosen = in_turn.into_iter().find(|&at| heights[at] == Some(highest));
        self.present.set(chosen.expect("one is highest"));
        self.surveyed.set(Some(Instant::now()));
        Ok(())
    }

    /// Fails if the latest survey found a node on another chain.
    pub(crate) fn check_chains(&self) -> Result<()> {
        for (number, node) in (1..).zip(&self.all) {
            if let (Found::OnChain(other), Some(own)) = (node.found.get(), self.chain_id.get())
                && other != own
            {
                bail!(
                    "node {number} is on chain {other}, and not on chain {own}; check --rpc-url \
                     and --chain-id"
                );
            }
        }
        Ok(())
    }

    /// The answers of the nodes that are up, in their order. There is at least one.
    pub(crate) async fn ask_all<T>(
        &self,
        call: impl AsyncFn(&RootProvider) -> Result<T>,
    ) -> Vec<Result<T>> {
        let is_used = |&(at, node): &(usize, &Node)| at == self.present.get() || self.is_up(node);
        let answers = ask(self.all.iter().enumerate().filter(is_used), call).await;
        answers.into_iter().map(|it| it.1).collect()
    }

    /// The text without the nodes' URLs, which for a hosted node are credentials.
    pub(crate) fn hide_urls(&self, text: String) -> String {
        let mut nodes = Vec::from_iter((1..).zip(&self.all));
        // One may begin with another.
        nodes.sort_by_key(|it| std::cmp::Reverse(it.1.url.as_str().len()));
        nodes.into_iter().fold(text, |text, (number, node): (usize, _)| {
            let name =
                if self.are_several() { format!("node {number}") } else { "the node".into() };
            text.replace(node.url.as_str(), &name)
        })
    }
}

/// A node that is silent holds up no other's answer for long, and is left out.
async fn ask<'a, T>(
    nodes: impl Iterator<Item = (usize, &'a Node)>,
    call: impl AsyncFn(&RootProvider) -> Result<T>,
) -> Vec<(usize, Result<T>)> {
    let call = &call;
    let calls = nodes.map(|(at, node)| async move { (at, call(&node.provider).await) });
    let (mut calls, mut answers, mut end) = (FuturesUnordered::from_iter(calls), Vec::new(), None);
    while let Some(answer) = match end {
        Some(end) => timeout_at(end, calls.next()).await.ok().flatten(),
        None => calls.next().await,
    } {
        end = end.or(answer.1.is_ok().then(|| Instant::now() + GRACE));
        answers.push(answer);
    }
    answers.sort_by_key(|it| it.0);
    answers
}
