//! Work that can outlast a client's or a proxy's timeout. A call that is repeated takes up the wait
//! for its earlier try, and does not start the work again.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use shardproof_protocol::api::{ApiError, ErrorCode};
use tokio::sync::watch;

/// Work is given up once nobody has waited for it for so long.
const GRACE: Duration = Duration::from_secs(5);

type Answer<T> = Result<T, ApiError>;
type Errand<T> = watch::Sender<Option<Answer<T>>>;

pub struct SingleFlight<K, T>(Arc<Mutex<HashMap<K, Errand<T>>>>);

impl<K, T> Default for SingleFlight<K, T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, T: Clone + Send + Sync + 'static> SingleFlight<K, T> {
    /// The result of `work`, or of that which is under way with this name.
    pub async fn run(
        &self,
        name: K,
        work: impl Future<Output = Answer<T>> + Send + 'static,
    ) -> Answer<T> {
        self.join(name, work, GRACE).await
    }

    /// The same for work that is worth finishing even if nobody waits.
    pub async fn finish(
        &self,
        name: K,
        work: impl Future<Output = Answer<T>> + Send + 'static,
    ) -> Answer<T> {
        self.join(name, work, Duration::MAX).await
    }

    async fn join(
        &self,
        name: K,
        work: impl Future<Output = Answer<T>> + Send + 'static,
        grace: Duration,
    ) -> Answer<T> {
        let start = |name: &K| {
            let (all, name, result) = (self.0.clone(), name.clone(), watch::Sender::new(None));
            let kept = result.clone();
            tokio::spawn(async move {
                let done = tokio::select! {
                    done = std::panic::AssertUnwindSafe(work).catch_unwind() => done.ok(),
                    () = deserted(&result, grace) => None,
                };
                all.lock().expect("no holder panics").remove(&name);
                result.send_replace(done);
            });
            kept
        };
        let mut result = self
            .0
            .lock()
            .expect("no holder panics")
            .entry(name)
            .or_insert_with_key(start)
            .subscribe();
        let done = result.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        // It was given up just then, or it panicked.
        done.unwrap_or_else(|| {
            Err(ApiError::new(ErrorCode::Unavailable, "call again").retry_after(200))
        })
    }
}

async fn deserted<T>(result: &watch::Sender<T>, grace: Duration) {
    loop {
        result.closed().await;
        tokio::time::sleep(grace).await;
        if result.is_closed() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_repeated_call_joins_the_work_unless_that_was_deserted() {
        let single_flight = SingleFlight::default();
        let call = |number| single_flight.run("batch", sleep(10 * GRACE).map(move |()| Ok(number)));
        for (pause, answered_by) in [(GRACE / 2, 1), (2 * GRACE, 2)] {
            timeout(2 * GRACE, call(1)).await.unwrap_err();
            sleep(pause).await;
            assert_eq!(call(2).await, Ok(answered_by));
        }
    }
}
