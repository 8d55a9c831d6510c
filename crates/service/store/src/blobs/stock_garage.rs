//! A stock Garage can lose a blob that it has acknowledged. That is too rare to be provoked, so it is
//! known by the words with which it refuses a request that has no signature.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;

use super::Blobs;
use super::s3::{Node, S3};
use crate::Error;

const PATIENCE: Duration = Duration::from_secs(2);

impl Blobs {
    /// Fails if any endpoint that answers is one.
    pub(crate) async fn refuse_stock_garage(&self) -> Result<(), Error> {
        let Some(s3) = self.s3() else { return Ok(()) };
        let asked = Vec::from_iter(s3.nodes().map(|node| timeout(PATIENCE, is_stock(s3, node))));
        if join_all(asked).await.contains(&Ok(Some(true))) {
            return Err(Error::Refused(
                "this is a stock Garage, which can lose blobs; build it with deploy/garage.patch"
                    .into(),
            ));
        }
        Ok(())
    }
}

async fn is_stock(s3: &S3, node: Node) -> Option<bool> {
    let url = S3::presign_get(&node, &"probe".into(), None, 1, PATIENCE).await.ok()?;
    let words = s3.link.0.get(url.split('?').next()?).send().await.ok()?.text().await.ok()?;
    Some(words.contains("Garage does not support") && !words.contains("patched for Shardproof"))
}
