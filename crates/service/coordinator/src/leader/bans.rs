//! Every call whose answer can show that a worker is banned.
//!
//! The loss of the metadata store takes back a verdict that no mark holds. So each of these calls
//! either waits for that mark, or answers as if the verdict had not been given yet.

use shardproof_digest::Digest;
use shardproof_protocol::api::{
    ErrorCode, Overview, SpanOutcome, Timeline, VerdictSummary, WorkerStatus,
};
use shardproof_protocol::{Address, Hello, Order};
use shardproof_store::{Error, Unmarked};
use tokio::sync::mpsc;

use super::durability::{Marked, cut, folder, only};
use super::{Leader, Result, Session, unavailable};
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
            driver.sessions.insert(id, orders);
            Ok(Session { leader, id })
        });
        let session: Result<Session> = session.await?;
        let is_forbidden = session.as_ref().is_err_and(|it| it.code == ErrorCode::Forbidden);
        let session = self.call(|_| ()).await.map(|()| session);
        if !is_forbidden {
            return session.flatten().provisional();
        }
        let refusal = session.marked_part(folder(key::VERDICTS), |_, Unmarked { keys, why }| {
            if names(&keys, address) { Err(unavailable(why)) } else { Ok(()) }
        });
        refusal.await?.into_inner()
    }

    /// Those who are connected, those who have lately gone, and every convict.
    pub async fn workers(&self) -> Result<Vec<WorkerStatus>> {
        check_read(self.unread_page().await?)?;
        self.known_workers().await
    }

    /// The same, without the convicts of any page of verdicts that cannot be read yet.
    pub async fn known_workers(&self) -> Result<Vec<WorkerStatus>> {
        let all = self.call(|core| core.fleet(|fleet| fleet.workers())).await;
        let all = all.marked_part(folder(key::VERDICTS), |all, unmarked| {
            all.retain(|worker| !names(&unmarked.keys, worker.address));
            Ok(())
        });
        all.await.map(Marked::into_inner)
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
        let page = self.call(move |core| core.proving(read)).await.map(|(mut page, gap)| {
            // A reader must not pass a verdict that is missing, until the operator has given it up.
            if let Some((number, refusal)) = gap {
                page.retain(|verdict| verdict.number < number);
                if page.is_empty() {
                    refusal?;
                }
            }
            Ok(page)
        });
        let page = page.flatten().marked_part(folder(key::VERDICTS), |page, unmarked| {
            cut(page, unmarked, |verdict| verdict.number).map(drop)
        });
        page.await.map(Marked::into_inner)
    }

    /// The verdict that has this evidence.
    pub async fn verdict_with(&self, evidence: Digest) -> Result<Option<VerdictSummary>> {
        let unread = self.unread_page().await?;
        let all = self.call(|core| core.proving(|proving| proving.verdicts(0, usize::MAX))).await;
        let found = all.map(|all| all.into_iter().find(|verdict| verdict.evidence == evidence));
        let record = |it: &VerdictSummary| only(key::verdict(it.number, it.worker));
        match found.marked_by(|found| found.iter().map(record).collect()).await?.into_inner() {
            None => check_read(unread).and(Ok(None)),
            found => Ok(found),
        }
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
        let timeline =
            self.call(read).await.marked_so_far(folder(key::VERDICTS), |it, unmarked| {
                hide_lies(it, &|worker| names(unmarked, worker))
            });
        timeline.map(Marked::into_inner)
    }

    /// The counts that an operator is shown. It waits for no mark, since the bucket may be at fault.
    pub async fn overview(&self) -> Result<Overview> {
        let core_busy_us = self.core_time().await?.total().as_micros() as u64;
        let overview = self.call(|core| core.overview()).await;
        let overview = overview.marked_so_far(folder(key::VERDICTS), |overview, unmarked| {
            let numbers = unmarked.iter().filter_map(|it| Some(key::parse_verdict(it)?.0));
            overview.verdicts = numbers.fold(overview.verdicts, u64::min);
        });
        let (overview, mended_records) = (overview?.into_inner(), self.resources.archive.mended());
        Ok(Overview { epoch: self.epoch, core_busy_us, mended_records, ..overview })
    }

    async fn unread_page(&self) -> Result<Option<String>> {
        let first = |it: &mut Proving| it.verdict_feed().unread_from(0).map(|(_, page)| page);
        self.peek(move |driver| driver.core.proving(first)).await
    }
}
