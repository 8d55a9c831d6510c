//! Hearing those who may remember more of the past than the stores do.
//!
//! After a cold start both stores may have been put back. So the leader shows nothing until the
//! workers that it knows have reported, and the other coordinators have looked at the
//! bucket. An observer that comes later still stops it.

use std::{collections::BTreeSet, time::Duration};

use shardproof_protocol::Address;
use shardproof_store::{DurableLog, Error, Service};
use tokio::time::{sleep, timeout};

use super::{Leader, Result, unavailable};

const HEARING: Duration = Duration::from_secs(3);

/// The workers that have yet to report, or `None` once the hearing is over.
pub(super) type Awaited = Option<BTreeSet<Address>>;

impl Leader {
    /// The service of this cell. It is `None` while an earlier version leads cell 0.
    pub fn service(&self) -> Option<Service> {
        match self.resources.cell {
            0 => Some(self.log.service()),
            _ => *self.resources.service.borrow(),
        }
    }

    /// What a worker or a client is to remember, and show when it returns.
    pub fn token(&self) -> String {
        let first = self.log.token(&self.resources.secret());
        self.service().iter().fold(first, |first, it| it.sign(&first, &self.resources.name))
    }

    /// Fails, and soon ends the term, if the token shows that the stores were put back, or that the
    /// service was founded again.
    pub async fn hear(&self, token: &str, worker: Option<Address>) -> Result<()> {
        self.log.hear(token, &self.resources.secret()).await.map_err(unavailable)?;
        if let Some(service) = self.service() {
            // Format 9 knew no other name than the receipt key.
            let names = [self.resources.name, self.resources.identity.secret()];
            self.log.hear_of_others(token, &service, &names).await.map_err(unavailable)?;
        }
        self.awaited.send_if_modified(|awaited| {
            awaited.as_mut().zip(worker).is_some_and(|(awaited, worker)| awaited.remove(&worker))
        });
        Ok(())
    }

    /// Nothing is shown from this call until the future has ended well. A term that is not cold
    /// awaits nobody. `standbys` ends once the other coordinators, if there can be any, have spoken.
    pub(crate) fn await_observers<'a, F: Future<Output = std::result::Result<(), Error>>>(
        &self,
        term: &'a DurableLog,
        workers: Awaited,
        standbys: Option<F>,
    ) -> impl Future<Output = std::result::Result<(), Error>> + use<'a, F> {
        let (awaited, standbys) = (self.awaited.clone(), standbys.filter(|_| workers.is_some()));
        awaited.send_replace(workers);
        async move {
            let mut left = awaited.subscribe();
            let have_reported = |left: &Awaited| left.as_ref().is_none_or(BTreeSet::is_empty);
            if let Some(standbys) = standbys {
                futures::join!(standbys, sleep(HEARING)).0?;
                // Another coordinator speaks by leaving an alarm in the bucket.
                term.check_owner().await?;
            } else {
                drop(timeout(HEARING, left.wait_for(have_reported)).await);
            }
            awaited.send_replace(None);
            Ok(())
        }
    }

    /// Returns once the hearing is over.
    pub async fn heard(&self) {
        if self.awaited.borrow().is_some() {
            drop(self.awaited.subscribe().wait_for(Option::is_none).await);
        }
    }
}

#[cfg(test)]
mod tests {
    use shardproof_protocol::Identity;
    use shardproof_store::{HighWaterMark, StoreConfig, Write};
    use tokio::time::Instant;

    use super::*;
    use crate::records::{key, put};
    use crate::{Node, Policy, Resources};

    /// How long a restarted coordinator shows nothing, if its stores have these records.
    async fn hearing_after(mut records: Vec<Write>) -> Duration {
        let (dir, mut waited) = (tempfile::tempdir().unwrap(), Duration::ZERO);
        for _ in 0..2 {
            let (metadata, blobs) = StoreConfig::embedded(dir.path()).open().await.unwrap();
            let resources = Resources::new(blobs.clone(), blobs, Identity::from_seed([1; 32]));
            let seen = HighWaterMark::load(&dir.path().join("seen-marks"), "bucket").founding(true);
            let node = Node::new(metadata, resources).remembering(seen);
            let records = std::mem::take(&mut records);
            let term = async {
                while node.leader().is_err() {
                    sleep(Duration::from_millis(1)).await;
                }
                let (leader, elected) = (node.leader().unwrap(), Instant::now());
                leader.heard().await;
                waited = elected.elapsed();
                leader.call(|core| core.commit(records)).await.provisional().unwrap();
            };
            node.run("", Policy::default(), term).await;
        }
        waited
    }

    #[tokio::test(start_paused = true)]
    async fn a_restart_waits_for_a_proven_worker_unless_it_is_banned() {
        let worker = Address([7; 20]);
        let proven = || put(key::proven(worker), &0u64);
        assert!(hearing_after(vec![proven()]).await > HEARING / 2);
        let verdict = put(key::verdict(0, worker), &());
        assert_eq!(hearing_after(vec![proven(), verdict]).await, Duration::ZERO);
    }
}
