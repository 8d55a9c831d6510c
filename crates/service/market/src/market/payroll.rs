//! From each cell's receipts to a root in the contract. A leaf is all that its worker has ever earned,
//! so no post, however repeated, stale or undone, pays anything twice.

use alloy_primitives::U256;
use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use shardproof_client::Client;
use shardproof_protocol::{Address, Tally, api::ErrorCode};

use super::{Config, Market};
use crate::sheet::Sheet;
use crate::{calls, ether, unix_seconds};

const READS_AT_ONCE: usize = 16;

impl Market {
    /// Books that are older than the contract's root count paid receipts again, so the price must be the same.
    pub(super) fn check_price(&self) -> Result<()> {
        let (view, ours) = (self.view(), self.config.price);
        ensure!(
            view.sheet.is_some() || view.payroll.price == ours,
            "the books in --dir lack the contract's latest pay. Put them back, or have them rebuilt \
             from the receipts by starting with the contract's price: --price-gwei {}",
            view.payroll.price as f64 / 1e3
        );
        Ok(())
    }

    /// A cell that is away holds up only its own receipts, unless the books are catching up.
    pub(super) async fn pay(&self) -> Result<()> {
        let read = self.read_receipts().await;
        if read.is_err() && self.view().sheet.is_none() {
            return read;
        }
        self.post().await.and(read)
    }

    async fn read_receipts(&self) -> Result<()> {
        let cells = self.config.service.feeds().await?;
        join_all(cells.iter().map(|(cell, feed)| self.read_cell(*cell, feed)))
            .await
            .into_iter()
            .collect()
    }

    /// After a restore it steps back until the service knows its place. Runs that come again are not counted again.
    async fn read_cell(&self, cell: u32, feed: &Client) -> Result<()> {
        let Config { signers, settled, price, .. } = &self.config;
        let (mut limit, mut step) = (u64::MAX, 1);
        loop {
            let from = self.books.place(cell, limit)?;
            match feed.receipt_page(from).await {
                Err(error) if error.code() == Some(ErrorCode::Forked) && from.from > 0 => {
                    (limit, step) = (from.from.saturating_sub(step), step.saturating_mul(2));
                }
                Err(error) => return Err(error.into()),
                Ok(page) if page.is_empty() => return Ok(()),
                Ok(page) => {
                    if limit != u64::MAX {
                        tracing::warn!(cell, "the receipts forked; reading on from {}", from.from);
                    }
                    let mut tally = Tally::new(signers[0]).also_signed_by(&signers[1..]);
                    settled.iter().for_each(|claim| tally.add_settled(claim));
                    self.books.count((cell, from), &page, tally, *price)?;
                    (limit, step) = (u64::MAX, 1);
                }
            }
        }
    }

    /// Only a key that was staked has an owner to pay.
    async fn post(&self) -> Result<()> {
        let Config { contract, wallet, price, pay_every, .. } = &self.config;
        let (view, mut earned) = (self.view(), self.books.earned()?);
        earned.retain(|worker, _| view.workers.contains_key(worker));
        let sheet = Sheet::new(earned);
        let root = sheet.root();
        if root == view.payroll.root {
            return if view.sheet.is_some() { Ok(()) } else { self.books.keep(&sheet) };
        }
        // The view may be from before this market's last post.
        let block = contract.latest().await?;
        let last = contract.read(block, calls::payrollCall {}).await?;
        let due = last.postedAt.saturating_add(pay_every.as_secs());
        if root.is_zero() || root == last.root || block.time.max(unix_seconds()) < due {
            return Ok(());
        }
        self.books.keep(&sheet)?;
        // Rebuilt books may give a worker less than it has had. That must not come out of others' pay.
        let share = async |worker: &Address| {
            let paid = contract.read(block, calls::paidCall { worker: worker.0.into() }).await?;
            anyhow::Ok(paid.max(sheet.earned.get(worker).copied().unwrap_or_default()))
        };
        let shares = stream::iter(view.workers.keys()).map(share).buffered(READS_AT_ONCE);
        let total: U256 = shares.try_collect::<Vec<_>>().await?.into_iter().sum();
        let funds = total.saturating_sub(last.funded);
        let hash =
            wallet.send(contract, calls::postCall { root, total, price: *price }, funds).await?;
        tracing::info!(%root, "posted {} of pay, {} of it newly funded, in {hash}", ether(total), ether(funds));
        Ok(())
    }
}
