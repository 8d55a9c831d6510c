//! Tickets. None is recorded: each ends a fixed time after it is given, so one revocation covers them all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use shardproof_protocol::{Address, Ticket, api::Revocation};
use tokio::time::Instant;

use super::Market;
use crate::{Standing, unix_seconds};

/// A worker may stay connected after a revocation, if the service admits everybody.
const REVOKE_AGAIN_AFTER: Duration = Duration::from_secs(60);

impl Market {
    /// It is counted from the last block that was read. So a market whose node is away or behind
    /// cannot keep a worker at work after its stake has gone.
    pub(super) fn ticket(&self, worker: Address) -> Result<Ticket> {
        let (now, view) = (unix_seconds(), self.view());
        if !view.admitted.contains(&worker) {
            match view.workers.get(&worker).map_or(Standing::Unstaked, crate::Worker::standing) {
                Standing::Unstaked => {
                    bail!("{worker} has no stake: run `shardproof stake deposit`")
                }
                Standing::Admitted => bail!("the stake of {worker} waits for its confirmations"),
                Standing::Accused => bail!("{worker} is accused of a lie"),
                Standing::Leaving | Standing::Withdrawn => bail!("{worker} has left"),
                Standing::Slashed => bail!("the stake of {worker} was slashed"),
            }
        }
        let expires = now.min(view.block.time) + self.terms.ticket_life().as_secs();
        ensure!(expires > now, "the market has seen no recent block");
        Ok(Ticket::issue(&self.config.key, worker, expires))
    }
}

/// Takes tickets back from workers whom the contract no longer admits.
pub(super) struct Doorman<'a> {
    market: &'a Market,
    /// Who may hold a ticket, as far as this process knows.
    holders: BTreeSet<Address>,
    revoked: BTreeMap<Address, Instant>,
}

impl<'a> Doorman<'a> {
    pub(super) fn new(market: &'a Market) -> Self {
        Self { market, holders: market.view().admitted.clone(), revoked: BTreeMap::new() }
    }

    /// A restart forgets the holders, and a restore the revocations. Both are mended as soon as such
    /// a worker is seen at work.
    pub(super) async fn revoke(&mut self) -> Result<()> {
        self.holders.extend(&self.market.view().admitted);
        let revoked = self.revoke_holders().await;
        self.find_holders().await.and(revoked)
    }

    async fn find_holders(&mut self) -> Result<()> {
        self.revoked.retain(|_, at| at.elapsed() < REVOKE_AGAIN_AFTER);
        let cells = self.market.config.service.feeds().await?;
        let lists = join_all(cells.iter().map(|(_, cell)| cell.workers())).await;
        let view = self.market.view();
        let connected = lists.iter().flatten().flatten().filter(|it| it.connected);
        // A stake that only lacks its confirmations may be one that the node has just caught up with.
        let is_out = |it: &crate::Worker| it.standing() != Standing::Admitted;
        self.holders.extend(connected.map(|it| it.address).filter(|worker| {
            view.workers.get(worker).is_some_and(is_out) && !self.revoked.contains_key(worker)
        }));
        Ok(lists.into_iter().try_for_each(|list| list.map(drop))?)
    }

    async fn revoke_holders(&mut self) -> Result<()> {
        let (Market { config, terms, .. }, view) = (self.market, self.market.view());
        let expires = unix_seconds() + terms.ticket_life().as_secs();
        let revoke = async |&worker: &Address| {
            config.service.revoke(Revocation { worker, expires }).await.map(|()| worker)
        };
        let mut outcome = Ok(());
        for done in join_all(self.holders.difference(&view.admitted).map(revoke)).await {
            outcome = outcome.and(done.map(|worker| {
                tracing::info!(%worker, "revoked its tickets");
                self.holders.remove(&worker);
                self.revoked.insert(worker, Instant::now());
            }));
        }
        Ok(outcome?)
    }
}
