//! Every call whose answer can show that a worker is banned.
//!
//! The loss of the metadata store takes back a verdict that no mark holds. So each of these calls
//! either waits for that mark, or answers as if the verdict had not been given yet.

use shardproof_circuit::Digest;
use shardproof_protocol::api::{
    ErrorCode, Overview, SpanOutcome, Timeline, VerdictSummary, WorkerStatus,
};
use shardproof_protocol::{Address, Hello, Order};
use shardproof_store::{Error, Unmarked};
use tokio::sync::mpsc;

use super::{Leader, Result, Session, folder, unavailable};
use crate::{core::Core, proving::Proving, records::key};

fn names(verdicts: &[String], worker: Address) -> bool {
    verdicts.iter().filter_map(|it| key::parse_verdict(it)).any(|(_, convict)| convict == worker)
}

/// Refuses a call whose answer may depend on this page of verdicts, if there is one.
fn check_read(unread: Option<String>) -> Result<()> {
    let why = |page| unavailable(anyhow::anyhow!("the verdicts in {page} cannot be read yet"));
    unread.map_or(Ok(()), |page| Err(why(page)))
}

impl Leader {
    /// Starts a worker's session. Its orders are sent to `orders`.
    pub async fn join(
        &self,
        address: Address,
        hello: Hello,
        orders: mpsc::Sender<Order>,
    ) -> Result<Session> {
        let leader = self.clone();
        // Made inside the call, so that it is dropped even if the caller is gone by then.
        let session = self.peek(move |driver| {
            check_read(driver.core.proving(|it| {
                it.verdict_feed().unread_page_of(address).filter(|_| !it.is_convict(address))
            }))?;
            let id = driver.core.join(address, hello)?;
            let handing_in = leader.recall_lots(driver, address, &orders);
            driver.sessions.insert(id, orders);
            Ok(Session { leader, id, handing_in })
        });
        let session: Result<Session> = session.await?;
        self.call(|_| ()).await?;
        if session.as_ref().is_err_and(|refusal| refusal.code == ErrorCode::Forbidden)
            && let Some(Unmarked { keys, why }) = self.unmarked(folder(key::VERDICTS)).await?
            && names(&keys, address)
        {
            return Err(unavailable(why));
        }
        session
    }

    /// Those who are connected, those who have lately gone, and every convict.
    pub async fn workers(&self) -> Result<Vec<WorkerStatus>> {
        check_read(self.unread_page().await?)?;
        self.known_workers().await
    }

    /// The same, without the convicts of any page of verdicts that cannot be read yet.
    pub async fn known_workers(&self) -> Result<Vec<WorkerStatus>> {
        let mut all = self.call(|core| core.fleet(|fleet| fleet.workers())).await?;
        if let Some(Unmarked { keys, .. }) = self.unmarked(folder(key::VERDICTS)).await? {
            all.retain(|worker| !names(&keys, worker.address));
        }
        Ok(all)
    }

    /// At most `limit` entries of the feed, from this number on.
    pub async fn verdicts(&self, from: u64, limit: usize) -> Result<Vec<VerdictSummary>> {
        let read = move |it: &mut Proving| {
            let lost = it.lost_verdict(from).map(|(at, record)| (at, Error::Damaged(record)));
            let lost = lost.map(|(at, why)| (at, Err(unavailable(why))));
            let unread = it.verdict_feed().unread_from(from);
            let unread = unread.map(|(at, page)| (at, check_read(Some(page))));
            (it.verdicts(from, limit), lost.into_iter().chain(unread).min_by_key(|gap| gap.0))
        };
        let (mut page, gap) = self.call(move |core| core.proving(read)).await?;
        // A reader must not pass a verdict that is missing, until the operator has given it up.
        if let Some((number, refusal)) = gap {
            page.retain(|verdict| verdict.number < number);
            if page.is_empty() {
                refusal?;
            }
        }
        self.cut(folder(key::VERDICTS), &mut page, |verdict| verdict.number).await.and(Ok(page))
    }

    /// The verdict that has this evidence.
    pub async fn verdict_with(&self, evidence: Digest) -> Result<Option<VerdictSummary>> {
        let unread = self.unread_page().await?;
        let all = self.call(|core| core.proving(|proving| proving.verdicts(0, usize::MAX))).await?;
        let Some(verdict) = all.into_iter().find(|verdict| verdict.evidence == evidence) else {
            return check_read(unread).and(Ok(None));
        };
        let key = key::verdict(verdict.number, verdict.worker);
        self.show(key.clone()..=key).await.and(Ok(Some(verdict)))
    }

    /// Who worked on the batch's latest run, as this leader saw it. A lie is shown as an ordinary
    /// answer until a mark holds a verdict on its signer.
    pub async fn timeline(&self, tenant: &str, batch: u64) -> Result<Timeline> {
        let hide_lies = |timeline: &mut Timeline, is_hidden: &dyn Fn(Address) -> bool| {
            let lies = timeline.spans.iter_mut().filter(|span| span.outcome == SpanOutcome::Lie);
            lies.filter(|lie| is_hidden(lie.worker))
                .for_each(|lie| lie.outcome = SpanOutcome::Answered);
        };
        let tenant = tenant.to_owned();
        let read = move |core: &mut Core| {
            let mut timeline = core.fleet(|fleet| fleet.timeline(&tenant, batch));
            core.proving(|it| hide_lies(&mut timeline, &|worker| !it.is_convict(worker)));
            timeline
        };
        let (mut timeline, unmarked) = (self.call(read).await?, self.unmarked_verdicts());
        hide_lies(&mut timeline, &|worker| names(&unmarked, worker));
        Ok(timeline)
    }

    /// The counts that an operator is shown. It waits for no mark, since the bucket may be at fault.
    pub async fn overview(&self) -> Result<Overview> {
        let core_busy_us = self.core_time().await?.total().as_micros() as u64;
        let overview = self.call(|core| core.overview()).await?;
        let unmarked = self.unmarked_verdicts();
        let numbers = unmarked.iter().filter_map(|it| Some(key::parse_verdict(it)?.0));
        let verdicts = numbers.fold(overview.verdicts, u64::min);
        let mended_records = self.shop.archive.mended();
        Ok(Overview { epoch: self.epoch, core_busy_us, mended_records, verdicts, ..overview })
    }

    /// The keys of the verdicts that no mark holds.
    fn unmarked_verdicts(&self) -> Vec<String> {
        let term = self.shop.archive.term();
        term.map(|term| term.unmarked(folder(key::VERDICTS))).unwrap_or_default()
    }

    async fn unread_page(&self) -> Result<Option<String>> {
        let first = |it: &mut Proving| it.verdict_feed().unread_from(0).map(|(_, page)| page);
        self.peek(move |driver| driver.core.proving(first)).await
    }
}
