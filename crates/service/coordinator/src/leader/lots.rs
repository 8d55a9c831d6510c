//! Having workers calculate a batch's witnesses, before the batch is acknowledged.
//!
//! Each answer is examined, and put on record as true or false, before its batch hears of it.

#[cfg(test)]
mod tests;

use std::future::ready;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{StreamExt, TryFutureExt, channel::mpsc};
use shardproof_accountable::Testimony;
use shardproof_digest::Digest;
use shardproof_protocol::{Commission, FalseLot, Id, Lot, Reply};
use shardproof_prover::Examiner;
use tokio::sync::oneshot;

use super::{Leader, Result, term_over, unavailable};
use crate::records::{Calculated, DoubtRecord};
use crate::{core::Core, spec::RunSpec, time::Time};

/// A reply waits so long for others to be examined with.
const GATHERING: Duration = Duration::from_millis(100);
/// A trial holds a shard's bytes, its decoded form, a witness's values in it, and the bundle.
const MEMORY_A_SHARD_BYTE: u64 = 8;

type Answered = (Lot, Reply);
/// Each reply, with its slices if it is true.
type Examined = Vec<(Answered, Option<Vec<Bytes>>)>;
type Examination = Box<dyn FnOnce() -> Examined + Send>;
/// Some true lots, each with its slices.
type Sound = Result<Vec<(Lot, Vec<Bytes>)>>;

/// What a batch owes for its lots. If it is dropped, they get a receipt of their own, and its
/// tenant's next lots go to no worker for a while.
pub struct Tab {
    leader: Leader,
    account: Arc<Account>,
}

/// It changes only on the core's thread, so its records are in order.
struct Account {
    /// From when lots are offered until they are settled.
    owed: Mutex<Option<Calculated>>,
    spec: RunSpec,
}

impl Leader {
    /// For an upload that will be calculated from these `inputs`. `None` if it would get no run.
    pub async fn open_tab(&self, upload: Id, inputs: Digest) -> Result<Option<Arc<Tab>>> {
        let spec = self.peek(move |driver| driver.core.ledger(|it| it.open_tab(upload, inputs)));
        let account = spec.await?.map(|spec| Arc::new(Account { owed: Mutex::default(), spec }));
        Ok(account.map(|account| Arc::new(Tab { leader: self.clone(), account })))
    }

    /// Returns once any leader would convict this worker.
    pub(super) async fn accuse_of_lot(
        &self,
        lot: Lot,
        reply: Reply,
        cut: Digest,
        key_bytes: Vec<u64>,
    ) -> Result<()> {
        let job = lot.job.clone();
        let unread = vec![Bytes::new(); lot.shards.len()];
        let bundle = Bytes::from(FalseLot::new(lot, &reply, unread).to_bytes());
        let record = DoubtRecord {
            upload: job.run,
            job,
            cut,
            request: Bytes::new(),
            replies: vec![Testimony::from(&reply).brief()],
            memory_bytes: MEMORY_A_SHARD_BYTE * key_bytes.iter().sum::<u64>(),
            key_bytes,
            slices: Vec::new(),
            bundle: Vec::new(),
        };
        self.call(move |core| core.proving(|it| it.accuse(record, &bundle))).await.provisional()
    }

    /// The replies that come in time, which may be false. `None` if no worker takes these lots now.
    async fn offer_lots(
        &self,
        lots: Vec<Arc<Commission>>,
        patience: Duration,
    ) -> Result<Option<BoxStream<'static, Result<Answered>>>> {
        let expect = |Commission { lot, .. }: &Commission| {
            let ((sender, end), lot) = (oneshot::channel::<Option<Reply>>(), lot.clone());
            ((lot.digest(), sender), end.map_ok(|it| Some((lot, it?))).map_err(|_| term_over()))
        };
        let (callers, ends): (Vec<_>, FuturesUnordered<_>) =
            lots.iter().map(|it| expect(it)).unzip();
        let are_taken = self.peek(move |driver| {
            driver.lots.extend(callers);
            driver.core.offer_lots(&lots, patience.as_micros() as Time)
        });
        Ok(are_taken.await?.then(|| ends.filter_map(|it| ready(it.transpose())).boxed()))
    }
}

impl Tab {
    /// Sets what each lot earns.
    pub async fn price(&self, cost: Duration) {
        self.amend(move |owed| owed.cost = cost.as_micros() as u64).await;
    }

    /// Gives each lot to a worker, for at most `patience`, and yields the true ones. `run` gives an
    /// examination its thread. `None` if no worker takes these lots now.
    ///
    /// Dropping the stream withdraws the lots that no worker has. The others are still paid or judged.
    pub async fn offer(
        self: &Arc<Self>,
        lots: Vec<Commission>,
        patience: Duration,
        examiner: Arc<Examiner>,
        run: impl Fn(Examination) -> BoxFuture<'static, Result<Examined>> + Send + 'static,
    ) -> Result<Option<BoxStream<'static, Sound>>> {
        let size = lots.iter().map(|it| it.lot.witnesses).fold(1, u8::max);
        let together = Examiner::TOGETHER.div_ceil(size.into());
        let lots = Vec::from_iter(lots.into_iter().map(Arc::new));
        let (tab, own, wanted) = (self.clone(), self.clone(), lots.clone());
        let sift = move |group: Vec<Result<Answered>>| {
            let (tab, examiner) = (tab.clone(), examiner.clone());
            let group = Result::from_iter(group);
            let examined = group.map(|group| run(Box::new(move || examine(&examiner, group))));
            async move { tab.record(examined?.await?).await }
        };
        // In tasks of their own, so that the caller's leaving frees no liar and loses no pay.
        let offering = tokio::spawn(async move {
            let offered = (lots.iter().map(|it| it.lot.digest()).collect(), own.account.spec.cut);
            let replies = own.leader.offer_lots(lots, patience).await?;
            if replies.is_some() {
                own.amend(move |owed| (owed.offered, owed.cut) = offered).await;
            }
            Ok(replies.map(|replies| {
                let groups = tokio_stream::StreamExt::chunks_timeout(replies, together, GATHERING);
                let (sound, sifted) = mpsc::unbounded();
                let groups = groups.map(sift).buffer_unordered(usize::MAX);
                tokio::spawn(groups.for_each(move |group| {
                    let _ = sound.unbounded_send(group);
                    ready(())
                }));
                sifted
            }))
        });
        let sifted = offering.await.map_err(unavailable).flatten()?;
        Ok(sifted.map(|sifted| sifted.inspect(move |_| _ = &wanted).boxed()))
    }

    /// The upload has all its slices. Its first run will pay for the lots.
    pub async fn close(&self) {
        self.in_core(|account, core| {
            let tab = account.take(core).and_then(|owed| account.bill(owed));
            core.ledger(|it| it.credit_lots(tab.unwrap_or_else(|| account.spec.clone())));
        })
        .await;
    }

    /// Commits are in order, so nothing that follows from the true lots can outlast their record.
    async fn record(&self, examined: Examined) -> Sound {
        let (mut sound, mut earned, mut lies) = (Vec::new(), Vec::new(), Vec::new());
        let RunSpec { cut, key, .. } = &self.account.spec;
        let key_bytes = || key.chunks.iter().map(|it| it.shard_bytes).collect();
        for ((lot, reply), slices) in examined {
            match slices {
                Some(slices) => {
                    earned.push((lot.digest(), (reply.worker(), lot.first)));
                    sound.push((lot, slices));
                }
                None => lies.push(async move {
                    let digest = lot.digest();
                    self.leader.accuse_of_lot(lot, reply, *cut, key_bytes()).await?;
                    self.amend(move |owed| _ = owed.offered.remove(&digest)).await;
                    Ok(())
                }),
            }
        }
        if !earned.is_empty() {
            self.amend(|owed| {
                for (digest, lot) in earned {
                    owed.offered.remove(&digest);
                    owed.add(lot);
                }
            })
            .await;
        }
        try_join_all(lies).await.and(Ok(sound))
    }

    async fn amend(&self, change: impl FnOnce(&mut Calculated) + Send + 'static) {
        self.in_core(|account, core| {
            let mut owed = account.owed.lock().expect("no holder panics");
            let owed = owed.get_or_insert_default();
            let was_on_record = !owed.offered.is_empty();
            change(owed);
            match account.bill(owed.clone()) {
                Some(tab) => drop(core.proving(|it| it.record_lots(&tab))),
                None if was_on_record => core.proving(|it| it.forget_tab(account.spec.job.run)),
                None => {}
            }
        })
        .await;
    }

    fn in_core<F: FnOnce(&Account, &mut Core) + Send + 'static>(
        &self,
        call: F,
    ) -> impl Future<Output = ()> + use<F> {
        let (leader, account) = (self.leader.clone(), self.account.clone());
        async move { leader.tell(move |driver| call(&account, &mut driver.core)).await }
    }
}

impl Account {
    fn take(&self, core: &mut Core) -> Option<Calculated> {
        let mut owed = self.owed.lock().expect("no holder panics").take()?;
        if !std::mem::take(&mut owed.offered).is_empty() && owed.lots.is_empty() {
            core.proving(|it| it.forget_tab(self.spec.job.run));
        }
        Some(owed)
    }

    fn bill(&self, owed: Calculated) -> Option<RunSpec> {
        let is_due = !owed.lots.is_empty() || !owed.offered.is_empty();
        is_due.then(|| RunSpec { calculated: Some(owed.into()), ..self.spec.clone() })
    }
}

impl Drop for Tab {
    fn drop(&mut self) {
        let settle = self.in_core(|account, core| {
            match account.take(core).map(|it| account.bill(it)) {
                Some(Some(tab)) => core.ledger(|it| it.pay_lots_apart(tab)),
                Some(None) => core.lots_were_in_vain(account.spec.job.tenant.clone()),
                None => {}
            }
            core.ledger(|it| it.drop_tab(account.spec.upload));
        });
        tokio::spawn(settle);
    }
}

fn examine(examiner: &Examiner, group: Vec<Answered>) -> Examined {
    let all = Vec::from_iter(group.iter().map(|(lot, reply)| (lot, reply.answer())));
    let slices: Vec<_> = match Lot::examine_all(examiner, &all) {
        Some(slices) => slices.into_iter().map(Some).collect(),
        None => all.iter().map(|(lot, answer)| lot.examine(examiner, answer)).collect(),
    };
    group.into_iter().zip(slices).collect()
}
