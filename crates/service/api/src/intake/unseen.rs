//! An upload that a call opens for itself lives exactly as long as that call's work.

use std::time::Duration;

use shardproof_coordinator::Leader;
use shardproof_protocol::Id;
use shardproof_protocol::api::ApiError;

use super::upload::Upload;

/// Well within the shortest `--upload-expiry`.
const TOUCH_PERIOD: Duration = Duration::from_millis(500);

/// Abandons an upload when it is dropped.
struct Attendant(Option<(Leader, Id)>);

impl Drop for Attendant {
    fn drop(&mut self) {
        if let Some((leader, id)) = self.0.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(async move { leader.abandon(id).await });
        }
    }
}

/// Keeps the upload from expiring while `work` lasts, and abandons it unless that succeeds.
pub(super) async fn attend<T>(
    Upload { leader, tenant, id, .. }: &Upload,
    work: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let mut attendant = Attendant(Some((leader.clone(), *id)));
    let touching = async {
        loop {
            tokio::time::sleep(TOUCH_PERIOD).await;
            // If it has ended, the work finds that out.
            drop(leader.upload(tenant, *id).await);
        }
    };
    let done = tokio::select! { done = work => done, never = touching => never };
    if done.is_err() {
        leader.abandon(*id).await?;
    }
    attendant.0 = None;
    done
}
