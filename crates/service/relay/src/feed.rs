//! Following the tenant's published proofs, through any outage.

use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use shardproof_client::{Client, Error, Follower};
use shardproof_protocol::api::{ErrorCode, ProofPage};
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_millis(500);

pub(crate) enum Read {
    Page(ProofPage),
    /// A restore has given up the next batch.
    Lost,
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
                    tracing::warn!("going on without batch {from}: {error}");
                    return Ok(Some((Read::Lost, (client.follow(from + 1), from + 1))));
                }
                Err(error) if is_passing(&error) => tracing::warn!("trying again: {error}"),
                Err(error) => return Err(error),
            }
            sleep(PAUSE).await;
        }
    };
    stream::try_unfold((client.follow(first), first), next).boxed()
}

fn is_passing(error: &Error) -> bool {
    matches!(error, Error::Unreachable(_)) || error.code().is_some_and(|it| it.is_transient())
}
