//! URLs for readers that are not trusted with the store's bandwidth.
//!
//! Only the store can limit how often a URL is used, and S3 has no way to ask for that. Our Garage
//! does it. So such a reader gets a URL only of an endpoint that has been seen to refuse one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::s3::{Node, S3};
use super::{Blobs, parse, split_key};

/// Each node behind one address counts for itself.
const TRIES: usize = 16;
const PATIENCE: Duration = Duration::from_secs(5);
const AFTER_SILENCE: Duration = Duration::from_secs(1);
/// An endpoint that does not count may be upgraded.
const AFTER_AN_ANSWER: Duration = Duration::from_secs(60);
/// As `deploy/garage.patch` says it.
const USED_UP: &str = "This URL is used up";

impl Blobs {
    /// As [`Self::presign_get`], if [`Self::find_rations`] has found an endpoint that serves a URL
    /// only a few times.
    #[crate::boxed]
    pub async fn presign_rationed_get(&self, key: &str, ttl: Duration) -> Option<String> {
        let (s3, (blob, range)) = (self.s3()?, split_key(key));
        let node = {
            let (best, rationing) = (s3.best(), s3.rationing.borrow());
            let rationing = rationing.as_ref()?;
            rationing.iter().find(|node| Arc::ptr_eq(node, &best)).or(rationing.first())?.clone()
        };
        S3::presign_get(&node, &parse(blob).ok()?, range, super::URL_USES, ttl).await.ok()
    }

    /// Asks each endpoint until it is seen to limit a URL's uses.
    #[crate::boxed]
    pub async fn find_rations(&self) {
        let Some(s3) = self.s3() else { return };
        let ask = async |node: &Node| {
            let counts = timeout(PATIENCE, counts_uses(s3, node)).await.ok().flatten();
            if counts == Some(true) {
                s3.rationing.send_modify(|all| all.get_or_insert_default().push(node.clone()));
            }
            counts
        };
        let mut nodes = Vec::from_iter(s3.nodes());
        while !nodes.is_empty() {
            let answers = join_all(Vec::from_iter(nodes.iter().map(&ask))).await;
            s3.rationing.send_modify(|all| _ = all.get_or_insert_default());
            let mut each = answers.iter();
            nodes.retain(|_| each.next() != Some(&Some(true)));
            sleep(if answers.contains(&None) { AFTER_SILENCE } else { AFTER_AN_ANSWER }).await;
        }
    }

    /// Returns once that has found an endpoint, or has asked them all.
    #[crate::boxed]
    pub async fn first_rations(&self) {
        if let Some(s3) = self.s3() {
            let _ = s3.rationing.subscribe().wait_for(Option::is_some).await;
        }
    }
}

/// `None` if the endpoint does not answer.
async fn counts_uses(s3: &S3, node: &Node) -> Option<bool> {
    let url = S3::presign_get(node, &"probe".into(), None, 1, AFTER_AN_ANSWER).await.ok()?;
    for _ in 0..TRIES {
        let reply = s3.link.client.get(&url).send().await.ok()?;
        let is_an_answer = reply.status().is_success() || reply.status() == 404;
        if reply.text().await.ok()?.contains(USED_UP) {
            return Some(true);
        }
        is_an_answer.then_some(())?;
    }
    Some(false)
}
