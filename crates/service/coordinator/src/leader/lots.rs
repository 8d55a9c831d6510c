//! Having workers calculate a batch's witnesses, before the batch is acknowledged.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use shardproof_protocol::{Commission, FalseLot, Id, Lot, Reply};
use tokio::sync::oneshot;

use super::{Leader, Result, term_over, unavailable};
use crate::{evidence, proving::Conviction, records::Calculated, time::Time};

/// What a batch owes for its lots. Dropping it leaves them unpaid, and its tenant's next lots then
/// go to no worker for a while.
pub struct Tab(Option<(Leader, String, Id)>);

impl Leader {
    /// Gives each lot to a worker, for as long as the caller holds it. Each future ends in that
    /// worker's reply, which may be false, or in `None` if it has not answered within `patience`.
    pub async fn offer_lots(
        &self,
        lots: Vec<Arc<Commission>>,
        patience: Duration,
    ) -> Result<Vec<impl Future<Output = Result<Option<Reply>>> + use<>>> {
        let (senders, ends): (Vec<_>, Vec<_>) = lots.iter().map(|_| oneshot::channel()).unzip();
        let callers = Vec::from_iter(lots.iter().map(|it| it.lot.digest()).zip(senders));
        self.peek(move |driver| {
            driver.lots.extend(callers);
            driver.core.offer_lots(&lots, patience.as_micros() as Time);
        })
        .await?;
        Ok(ends.into_iter().map(|end| async { end.await.map_err(|_| term_over()) }).collect())
    }

    /// Files the evidence of a false reply, and bans its worker.
    pub async fn convict(&self, lot: Lot, reply: Reply) -> Result<()> {
        // One liar may have answered many lots. All but the first find it convicted.
        let (worker, _turn) = (reply.worker(), self.convicting.lock().await);
        if self.peek(move |driver| driver.core.proving(|it| it.is_convict(worker))).await? {
            return Ok(());
        }
        let shards = try_join_all(lot.shards.iter().map(|&shard| self.shop.key(shard))).await;
        let accusation = FalseLot::new(lot, &reply, shards.map_err(unavailable)?);
        let judged = self.shop.compute(move || accusation.verify().map(|it| (it, accusation)));
        let (verdict, accusation) = judged.await.map_err(unavailable)?.map_err(unavailable)?;
        let filed = evidence::file_bundle(&self.shop, accusation.to_bytes().into()).await;
        let conviction = Conviction { verdict, evidence: filed.map_err(unavailable)? };
        self.call(|core| core.proving(|proving| proving.convict(vec![conviction]))).await
    }

    /// To be opened before an upload's lots are offered. `None` if no run would pay for them.
    pub async fn open_tab(&self, tenant: &str, upload: Id) -> Result<Option<Tab>> {
        let would_pay = self.peek_ledger(tenant, move |l, _| Ok(l.would_pay_lots(upload))).await?;
        Ok(would_pay.then(|| Tab(Some((self.clone(), tenant.into(), upload)))))
    }
}

impl Tab {
    /// The upload has all its slices. Its first run will pay for these lots.
    pub async fn close(mut self, answered: Calculated) {
        settle(self.0.take(), Some(answered)).await
    }
}

impl Drop for Tab {
    fn drop(&mut self) {
        tokio::spawn(settle(self.0.take(), None));
    }
}

async fn settle(tab: Option<(Leader, String, Id)>, answered: Option<Calculated>) {
    if let Some((leader, tenant, upload)) = tab {
        leader.tell(move |driver| driver.core.settle_lots(tenant, upload, answered)).await;
    }
}
