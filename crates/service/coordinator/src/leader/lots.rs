//! Having workers calculate a batch's witnesses, before the batch is acknowledged.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::future::try_join_all;
use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Commission, FalseLot, Id, Lot, Reply};
use tokio::sync::oneshot;

use super::{Leader, Result, term_over, unavailable};
use crate::{
    driver::Driver, evidence, proving::Conviction, records::Calculated, spec::RunSpec, time::Time,
};

/// What a batch owes for its lots. If it is dropped, they get a receipt of their own, and its
/// tenant's next lots go to no worker for a while.
pub struct Tab {
    leader: Leader,
    /// From when lots are offered until they are settled.
    owed: Mutex<Option<Calculated>>,
    spec: RunSpec,
}

impl Leader {
    /// Gives each lot to a worker, for as long as the caller holds it. Each future ends in that
    /// worker's reply, which may be false, or in `None` if it has not answered within `patience`.
    /// There are none if no worker takes these lots now.
    pub async fn offer_lots(
        &self,
        lots: Vec<Arc<Commission>>,
        patience: Duration,
    ) -> Result<Vec<impl Future<Output = Result<Option<Reply>>> + use<>>> {
        let (senders, ends): (Vec<_>, Vec<_>) = lots.iter().map(|_| oneshot::channel()).unzip();
        let callers = Vec::from_iter(lots.iter().map(|it| it.lot.digest()).zip(senders));
        let are_taken = self.peek(move |driver| {
            driver.lots.extend(callers);
            driver.core.offer_lots(&lots, patience.as_micros() as Time)
        });
        let ends = if are_taken.await? { ends } else { Vec::new() };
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

    /// For an upload that will be calculated from these `inputs`. `None` if it would get no run.
    pub async fn open_tab(&self, upload: Id, inputs: Digest) -> Result<Option<Arc<Tab>>> {
        let spec = self.peek(move |driver| driver.core.ledger(|it| it.open_tab(upload, inputs)));
        let open = |spec| Arc::new(Tab { leader: self.clone(), owed: Mutex::default(), spec });
        Ok(spec.await?.map(open))
    }
}

impl Tab {
    /// Sets what each lot earns.
    pub fn price(&self, cost: Duration) {
        self.owed().get_or_insert_default().cost = cost.as_micros() as u64;
    }

    /// This worker has truly answered the lot that begins with the witness `first`.
    pub fn add(&self, worker: Address, first: u16) {
        self.owed().get_or_insert_default().lots.entry(worker).or_default().push(first);
    }

    /// The upload has all its slices. Its first run will pay for the lots.
    pub async fn close(&self) {
        let owed = self.owed().take();
        if let Some(tab) = owed.and_then(|it| self.bill(it)) {
            self.leader.tell(move |driver| driver.core.ledger(|it| it.credit_lots(tab))).await;
        }
    }

    fn owed(&self) -> MutexGuard<'_, Option<Calculated>> {
        self.owed.lock().expect("no holder panics")
    }

    fn bill(&self, owed: Calculated) -> Option<RunSpec> {
        let is_due = !owed.lots.is_empty();
        is_due.then(|| RunSpec { calculated: Some(owed.into()), ..self.spec.clone() })
    }
}

impl Drop for Tab {
    fn drop(&mut self) {
        let Some(owed) = self.owed().take() else { return };
        let (leader, tenant, tab) =
            (self.leader.clone(), self.spec.job.tenant.clone(), self.bill(owed));
        let settle = move |driver: &mut Driver| match tab {
            Some(tab) => driver.core.ledger(|it| it.pay_lots_apart(tab)),
            None => driver.core.lots_were_in_vain(tenant),
        };
        tokio::spawn(async move { leader.tell(settle).await });
    }
}
