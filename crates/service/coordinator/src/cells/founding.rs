//! What only the leader of cell 0 does: adding cells, and making up for a restore.
//!
//! A cell's stores are founded first, and listed afterwards. So a listed cell whose stores are empty
//! has lost them, and is never founded again.
//!
//! A restore may take cell 0 back to before a cell was added, or a tenant placed. Its leader then
//! lists every cell whose stores exist, and places nobody until each has reported its tenants.

use std::time::Duration;

use shardproof_protocol::Id;
use shardproof_protocol::api::ApiError;
use shardproof_store::{Blobs, DurableLog, Error, HighWaterMark, Metadata, SURVEYED, Term};
use tokio::time::{sleep, timeout};

use super::{Cells, PATIENCE, patiently, unavailable};
use crate::{Leader, opening};

const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// An unlisted cell's stores can be ours only if its founding was cut short. Those that a restore
/// forgot are listed before, by [`Cells::survey`].
async fn check_adoptable(metadata: &dyn Metadata, blobs: &Blobs) -> Result<(), Error> {
    let records =
        match DurableLog::peek(metadata, blobs, opening::worth, &HighWaterMark::default()).await {
            // This kind of metadata store cannot be read without a term.
            Err(Error::Invalid(_)) => return Ok(()),
            records => records?,
        };
    let is_ours = records.is_some_and(|it| it.is_empty());
    let why = "they hold a cell that has served; give it empty ones, or run `shardproof restore` if \
               they are this service's";
    is_ours.then_some(()).ok_or_else(|| Error::Refused(why.into()))
}

impl Cells {
    /// Adds the cells that this coordinator's options ask for.
    pub(super) async fn found_wanted(&self, leader: &Leader) {
        while let Err(error) = self.found_up_to(leader, self.site.wanted()).await {
            tracing::error!("{error}");
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(super) async fn found_up_to(&self, leader: &Leader, count: u32) -> Result<(), ApiError> {
        let _turn = self.founding.lock().await;
        for cell in leader.directory().await?.count()..count {
            let found = async {
                let (metadata, blobs) = self.site.stores(cell).await?;
                let (host, seen) = (&*leader.resources.host, HighWaterMark::default());
                let (deployment, is_new) = opening::found(&*metadata, &blobs, host, seen).await?;
                if !is_new {
                    check_adoptable(&*metadata, &blobs).await?;
                }
                Ok::<_, Error>(deployment)
            };
            let found = match timeout(3 * PATIENCE, found).await {
                Ok(found) => found.map_err(|error| error.to_string()),
                Err(_) => Err("its stores do not answer".into()),
            };
            let deployment =
                found.map_err(|why| unavailable(format!("cannot add cell {cell}: {why}")))?;
            leader.list_cell(Id(deployment.0)).await?;
        }
        Ok(())
    }

    /// Lists the cells that a restore has made cell 0 forget. One that is lost is listed too if a
    /// later one is not, and then waits for its own restore.
    pub(super) async fn survey(&self, leader: &Leader, term: &DurableLog) -> Result<(), ApiError> {
        let _turn = self.founding.lock().await;
        if self.node(0).metadata.notice(SURVEYED).await.map_err(unavailable)? == leader.history.0 {
            return Ok(());
        }
        let why = |error| unavailable(format!("cannot tell which cells there are: {error}"));
        let mut next = leader.directory().await?.count();
        for cell in self.site.candidates(&leader.resources.blobs).await.map_err(why)? {
            if cell >= next
                && let Some(deployment) = self.site.owner(cell).await.map_err(why)?
            {
                for _lost in next..cell {
                    leader
                        .list_cell(Id(opening::nonce(&*leader.resources.host).to_be_bytes()))
                        .await?;
                }
                leader.list_cell(Id(deployment.0)).await?;
                term.await_mark().await.map_err(unavailable)?;
                next = cell + 1;
            }
        }
        // Without it, the next term only looks again.
        drop(term.post(SURVEYED, leader.history.0.into()).await);
        Ok(())
    }

    /// Returns once cell 0 lists every cell that there is.
    pub(super) async fn await_list(&self, leader: &Leader) -> Result<(), ApiError> {
        let has_surveyed = || !leader.is_restored() || self.is_informed(leader);
        patiently(has_surveyed, || "cell 0 has yet to find the other cells".into()).await
    }

    /// Returns once cell 0 knows every tenant that any cell has.
    pub(super) async fn await_directory(&self, leader: &Leader) -> Result<(), ApiError> {
        // The first tenants of a new service would otherwise all be given to cell 0.
        if self.count() < self.site.wanted() && !leader.has_tenants().await? {
            let are_founded = || self.count() >= self.site.wanted();
            patiently(are_founded, || "the cells are being founded".into()).await?;
        }
        if leader.is_restored() || leader.has_listed_a_cell() {
            let why = || "cell 0 has yet to hear from the other cells".into();
            patiently(|| self.is_informed(leader), why).await?;
        }
        if !leader.is_restored() || !leader.has_listed_a_cell() {
            return Ok(());
        }
        for cell in 1..leader.directory().await?.count() {
            let report = || self.register(cell).filter(|it| it.history == leader.history);
            let why =
                || format!("cell {cell} has not reported its tenants since cell 0 was restored");
            patiently(|| report().is_some(), why).await?;
            let report = report().ok_or_else(|| unavailable(why()))?;
            leader
                .call(move |core| core.ledger(|it| it.adopt_homes(cell, &report.directory)))
                .await
                .provisional()?;
        }
        Ok(())
    }
}
