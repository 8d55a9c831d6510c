//! Work that can outlast a client's or a proxy's timeout. A call that is repeated takes up the wait
//! for its earlier try, and does not start the work again.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::watch;

/// Work is given up once nobody has waited for it for so long.
const GRACE: Duration = Duration::from_secs(5);

pub struct Errands<K, T>(Arc<Mutex<HashMap<K, watch::Sender<Option<T>>>>>);

impl<K, T> Default for Errands<K, T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, T: Clone + Send + Sync + 'static> Errands<K, T> {
    /// The result of `work`, or of that which is under way with this name. `None` if it was given up
    /// just then, or panicked.
    pub async fn run(&self, name: K, work: impl Future<Output = T> + Send + 'static) -> Option<T> {
        let start = |name: &K| {
            let (all, name, result) = (self.0.clone(), name.clone(), watch::Sender::new(None));
            let kept = result.clone();
            tokio::spawn(async move {
                let done = tokio::select! {
                    done = std::panic::AssertUnwindSafe(work).catch_unwind() => done.ok(),
                    () = deserted(&result) => None,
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
        result.wait_for(Option::is_some).await.ok()?.clone()
    }
}

async fn deserted<T>(result: &watch::Sender<T>) {
    loop {
        result.closed().await;
        tokio::time::sleep(GRACE).await;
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
        let errands = Errands::default();
        let call = |number| errands.run("batch", sleep(10 * GRACE).map(move |()| number));
        for (pause, answered_by) in [(GRACE / 2, 1), (2 * GRACE, 2)] {
            timeout(2 * GRACE, call(1)).await.unwrap_err();
            sleep(pause).await;
            assert_eq!(call(2).await, Some(answered_by));
        }
    }
}
