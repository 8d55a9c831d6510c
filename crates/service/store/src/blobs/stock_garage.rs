//! A stock Garage can lose a blob that it has acknowledged. That is too rare to be provoked, so it is
//! known by the words with which it refuses a request that has no signature.

use std::future::ready;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::timeout;

use super::Blobs;
use super::s3::{Node, S3};
use crate::Error;

const PATIENCE: Duration = Duration::from_secs(2);
/// For each further endpoint, so that a frozen one does not hold up a coordinator's start.
const GRACE: Duration = Duration::from_millis(300);

impl Blobs {
    /// Fails if any endpoint that answers is one.
    pub async fn refuse_stock_garage(&self) -> Result<(), Error> {
        let Some(s3) = self.s3() else { return Ok(()) };
        let asked = FuturesUnordered::from_iter(s3.nodes().map(|node| is_stock(s3, node)));
        let (mut answers, mut patience) = (asked.filter_map(ready), PATIENCE);
        while let Ok(Some(is_stock)) = timeout(patience, answers.next()).await {
            if is_stock {
                return Err(Error::Refused(
                    "this is a stock Garage, which can lose blobs; build it with deploy/garage.patch"
                        .into(),
                ));
            }
            patience = GRACE;
        }
        Ok(())
    }
}

async fn is_stock(s3: &S3, node: Node) -> Option<bool> {
    let url = S3::presign_get(&node, &"probe-unsigned".into(), None, 1, PATIENCE).await.ok()?;
    let words = s3.link.client.get(url.split('?').next()?).send().await.ok()?.text().await.ok()?;
    Some(words.contains("Garage does not support") && !words.contains("patched for Shardproof"))
}
