//! Checking all that is stored for a circuit, and putting back what is at hand.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use shardproof_coordinator::{Resources, keys::key_source, registrations::store_cut_key};
use shardproof_digest::Digest;
use shardproof_protocol::Source;
use shardproof_prover::CutKey;
use shardproof_slicing::blocking;
use shardproof_store::Error;

use super::{Memory, sources};

const READS_AT_ONCE: usize = 8;

/// Tenants who have the same circuit share its checks. One counts only for those who asked before
/// it began, so each call finds any damage that is older than itself.
#[derive(Default)]
pub struct KeyChecks(Mutex<BTreeMap<Digest, Weak<Latest>>>);

/// The digest of the cut key that was last found whole, and when that check began.
type Latest = tokio::sync::Mutex<Option<(Digest, Instant)>>;

/// One call's claim to a check of a circuit.
pub struct KeyCheck {
    circuit: Digest,
    asked: Instant,
    latest: Arc<Latest>,
}

impl KeyChecks {
    pub fn ask(&self, circuit: Digest) -> KeyCheck {
        let mut all = self.0.lock().expect("no holder panics");
        all.retain(|_, latest| latest.strong_count() > 0);
        let latest = all.get(&circuit).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(circuit, Arc::downgrade(&latest));
        KeyCheck { circuit, asked: Instant::now(), latest }
    }
}

impl KeyCheck {
    /// Reads every blob of the circuit. A loss is an error unless a good copy was at hand to mend it.
    pub async fn run(
        &self,
        resources: &Resources,
        memory: &Memory,
        key: &Arc<CutKey>,
    ) -> Result<(), Error> {
        let whole = key.clone();
        let named = |bytes: Vec<u8>| (Digest::of(&bytes), bytes);
        let (cut, bytes) = blocking(move || named(whole.to_bytes())).await;
        let work = async {
            store_cut_key(&resources.blobs, bytes.into()).await?;
            read_all(resources, memory, self.circuit, key).await
        };
        self.unless_shared(cut, work).await
    }

    async fn unless_shared<E>(
        &self,
        cut: Digest,
        work: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let mut latest = self.latest.lock().await;
        if latest.is_none_or(|(of, began)| of != cut || began <= self.asked) {
            let began = Instant::now();
            *latest = None;
            work.await?;
            *latest = Some((cut, began));
        }
        Ok(())
    }
}

async fn read_all(
    resources: &Resources,
    memory: &Memory,
    circuit: Digest,
    key: &CutKey,
) -> Result<(), Error> {
    let check = |Source { digest, key, bytes }| async move {
        let _memory = memory.take(bytes).await;
        resources.key_blobs.mend(&key, digest).await
    };
    let blobs: Vec<_> = key.chunks.iter().flat_map(|chunk| chunk.keys()).map(key_source).collect();
    stream::iter(blobs).map(Ok).try_for_each_concurrent(READS_AT_ONCE, check).await?;
    sources::check(&resources.blobs, circuit, sources::rows(&key.verifying.relation, key.gates))
        .await
}

#[cfg(test)]
mod tests {
    use std::{future::ready, thread::sleep, time::Duration};

    use super::*;

    #[tokio::test]
    async fn a_check_counts_only_for_the_same_keys_and_for_those_who_had_asked() {
        let (checks, [circuit, cut, other]) =
            (KeyChecks::default(), [1, 2, 3].map(|it| Digest([it; 32])));
        let (sound, damaged) = (|| ready(Ok(())), || ready(Err("damaged")));
        for (asks_first, its_cut, result) in
            [(true, cut, sound()), (false, cut, damaged()), (true, other, damaged())]
        {
            let (first, early) = (checks.ask(circuit), checks.ask(circuit));
            sleep(Duration::from_millis(20));
            first.unless_shared(cut, sound()).await.unwrap();
            let second = if asks_first { early } else { checks.ask(circuit) };
            assert_eq!(second.unless_shared(its_cut, damaged()).await, result.await);
        }
    }
}
