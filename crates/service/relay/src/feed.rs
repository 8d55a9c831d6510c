//! Following the tenant's published proofs, through any outage.

use std::ops::Range;
use std::time::Duration;

use alloy_primitives::U256;
use futures::stream::{self, BoxStream, StreamExt};
use shardproof_client::{Client, Error, Follower};
use shardproof_protocol::api::{ErrorCode, ProofPage};
use tokio::time::{sleep, timeout};

use crate::queue::Batch;

const PAUSE: Duration = Duration::from_millis(500);
/// A feed that gives no page for so long is taken to have ended.
const SILENCE: Duration = Duration::from_secs(5);

pub(crate) enum Read {
    Page(ProofPage),
    /// A restore has given up the next batch.
    Lost,
    /// These numbers are the next, and are deleted.
    Deleted(Range<u64>),
}

/// Where to go on, if the error says that `number` is deleted.
fn first_kept(error: &Error, number: u64) -> Option<u64> {
    let Error::Api(error) = error else { return None };
    error.next.filter(|&next| error.code == ErrorCode::Deleted && next > number)
}

/// Every published proof, from batch `first` on.
pub(crate) fn pages(client: &Client, first: u64) -> BoxStream<'_, Result<Read, Error>> {
    let next = move |(mut follower, from): (Follower, u64)| async move {
        loop {
            match follower.next_page().await {
                Ok(page @ ProofPage { next, .. }) => {
                    return Ok(Some((Read::Page(page), (follower, next))));
                }
                Err(error) if error.code() == Some(ErrorCode::Conflict) => {
                    tracing::warn!("going on without {} {from}: {error}", client.noun());
                    return Ok(Some((Read::Lost, (client.follow(from + 1), from + 1))));
                }
                Err(error) if let Some(next) = first_kept(&error, from) => {
                    tracing::info!(
                        "going on from {} {next}, since those before are deleted",
                        client.noun()
                    );
                    return Ok(Some((Read::Deleted(from..next), (client.follow(next), next))));
                }
                Err(error) if is_passing(&error) => tracing::warn!("trying again: {error}"),
                Err(error) => return Err(error),
            }
            sleep(PAUSE).await;
        }
    };
    stream::try_unfold((client.follow(first), first), next).boxed()
}

/// Shows each published batch before number `end` that can still be read.
pub(crate) async fn each_before(
    client: &Client,
    end: u64,
    mut see: impl FnMut(&Batch),
) -> Result<(), Error> {
    let mut next = 0;
    while next < end {
        match client.proofs(next).await {
            Ok(page) => {
                next = page.next;
                let earlier = page.proofs.into_iter().filter(|it| it.batch < end);
                earlier.flat_map(Batch::new).for_each(|batch| see(&batch));
            }
            Err(error @ Error::Unreachable(_)) => return Err(error),
            Err(error) if let Some(kept) = first_kept(&error, next) => next = kept,
            Err(error) => {
                tracing::warn!("going on without {} {next}: {error}", client.noun());
                next += 1;
            }
        }
    }
    Ok(())
}

/// The first batch from number `first` on that leads from `root` to another, if one is published.
pub(crate) async fn starting_at(client: &Client, first: u64, root: U256) -> Option<Batch> {
    let mut pages = pages(client, first);
    loop {
        if let Read::Page(page) = timeout(SILENCE, pages.next()).await.ok()??.ok()? {
            let mut all = page.proofs.into_iter().filter_map(|it| Batch::new(it).ok());
            let leads_on =
                |it: &Batch| it.roots().is_ok_and(|(old, new)| old == root && new != root);
            if let Some(batch) = all.find(leads_on) {
                return Some(batch);
            }
        }
    }
}

pub(crate) fn is_passing(error: &Error) -> bool {
    matches!(error, Error::Unreachable(_)) || error.code().is_some_and(|it| it.is_transient())
}
