//! What key generation may take, and which cut it makes.
//!
//! Each step is priced before it runs. Tenants generate side by side, on threads of their own, so the
//! system shares the cores out. No step may take over half the memory, so one tenant keeps no other waiting.

use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use shardproof_circuit::Relation;
use shardproof_kernels::{Brake, unless_stopped};
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_prover::{Appetite, Cut, narrowed};
use shardproof_slicing::blocking;
use tokio::sync::Semaphore;

use super::{bad_request, store_error};
use crate::Leader;

/// For all tenants together, and for one step of one.
const BUDGET_MIB: u32 = 2 * MOST_MIB;
const MOST_MIB: u32 = (Appetite::MOST_BYTES >> 20) as u32;
/// What the smallest step counts as, so that only so many share the cores.
const LEAST_MIB: u32 = 1024;

/// Ends when the token that asked for the work is revoked.
pub type Revoked = Shared<BoxFuture<'static, ()>>;

pub struct Budget(Arc<Semaphore>);

impl Default for Budget {
    fn default() -> Self {
        Self(Semaphore::new(BUDGET_MIB as usize).into())
    }
}

impl Budget {
    /// Runs `work` once there is room for its `bytes`. It has ended when this returns.
    pub async fn run<T: Send + 'static>(
        &self,
        bytes: u64,
        threads: usize,
        revoked: &Revoked,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let mib = bytes >> 20;
        if mib > MOST_MIB.into() {
            return Err(bad_request(format!(
                "making its keys would take {mib} MiB of memory, and the limit is {MOST_MIB}: prove \
                 a smaller circuit, with several witnesses a batch"
            )));
        }
        let mib = LEAST_MIB.max(mib as u32);
        let _memory = unless(revoked, self.0.acquire_many(mib)).await?;
        let brake = Brake::default();
        let pool = brake.pool(threads).map_err(store_error)?;
        let mut done = std::pin::pin!(blocking(move || unless_stopped(|| pool.install(work))));
        let done = match unless(revoked, &mut done).await {
            Ok(done) => done,
            Err(_) => {
                brake.pull();
                done.await
            }
        };
        done.ok_or_else(stopped)
    }
}

/// Waits for `wait`, unless the token goes first.
pub async fn unless<T>(revoked: &Revoked, wait: impl Future<Output = T>) -> Result<T, ApiError> {
    tokio::select! {
        biased;
        () = revoked.clone() => Err(stopped()),
        done = wait => Ok(done),
    }
}

fn stopped() -> ApiError {
    ApiError::new(ErrorCode::Unavailable, "the token that sent it was revoked")
}

/// The logarithm of the size that was wished, or else of what suits the fleet. Chunks that would be
/// too dear are cut smaller.
pub async fn choose_cut(
    leader: &Leader,
    relation: &Relation,
    gates: u64,
    wish: Option<u64>,
) -> Result<u8, ApiError> {
    let sizes = Cut::sizes(relation, gates).map_err(|excess| {
        bad_request(format!("no chunk size fits this circuit: at best it takes {excess}"))
    })?;
    let (&least, &most) = (sizes.start(), sizes.end());
    let Some(size) = wish else {
        let usual = narrowed(leader.chunk_size_for(gates).await?, relation.alone());
        return Ok(usual.clamp(least, most));
    };
    let log_chunk = most.min(size.ilog2() as u8);
    let checked = Cut { relation, gates, log_chunk }.check();
    checked.and(Ok(log_chunk)).map_err(|excess| {
        bad_request(format!("that makes {excess}: use a chunk size of 2^{least} or more"))
    })
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn the_largest_step_holds_up_no_other_and_stops_with_its_token() {
        let (budget, never) = (Budget::default(), std::future::pending().boxed().shared());
        let ((revoke, revoked), (begin, begun)) = (oneshot::channel::<()>(), oneshot::channel());
        let (revoked, most) = (revoked.map(drop).boxed().shared(), u64::from(MOST_MIB) << 20);
        let endless = budget.run(most, 1, &revoked, || {
            begin.send(()).unwrap();
            loop {
                shardproof_kernels::checkpoint();
                std::thread::yield_now();
            }
        });
        let others = async {
            begun.await.unwrap();
            assert_eq!(budget.run(most, 1, &never, || 7).await, Ok(7));
            assert!(budget.run(2 * most, 1, &never, || ()).await.is_err());
            drop(revoke);
        };
        let (ended, ()): (Result<(), _>, _) = tokio::join!(endless, others);
        assert_eq!(ended, Err(stopped()));
        assert_eq!(budget.0.available_permits(), BUDGET_MIB as usize);
    }
}
