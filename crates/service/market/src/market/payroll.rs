//! From each cell's receipts to a post in the contract. That says all that a worker has ever earned,
//! so no post, however repeated, stale or undone, pays anything twice.

use std::convert::Infallible;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use shardproof_pay::Tally;
use shardproof_protocol::Address;
use shardproof_protocol::api::{ErrorCode, MAX_CELLS};

use super::{Config, Market, View, locked, prices::Prices};
use crate::duty::repeat;
use crate::sheet::Sheet;
use crate::unix_seconds;

impl Market {
    /// Each cell is read apart, so one that is away holds up only its own receipts.
    pub(super) async fn read_receipts(&self) -> Infallible {
        let (service, period) = (&self.config.service, self.config.period);
        let list = repeat("listing the cells", period, async || {
            let cells = service.cells().await?;
            self.books.note_deployments(cells.iter().filter_map(|it| it.deployment))?;
            locked(&self.cells).resize(cells.len(), false);
            Ok(())
        });
        let read =
            |cell| repeat("reading receipts", period, async move || self.read_cell(cell).await);
        tokio::join!(list, join_all((0..MAX_CELLS).map(read))).0
    }

    /// After a restore it steps back until the service knows its place. Runs that come again are not counted again.
    async fn read_cell(&self, cell: u32) -> Result<()> {
        if cell > 0 && cell as usize >= locked(&self.cells).len() {
            return Ok(());
        }
        let Config { service, signers, .. } = &self.config;
        let (feed, mut from, mut step) =
            (service.in_cell(cell), self.books.place(cell, u64::MAX)?, 1);
        let mut caught_up = feed.catching_up();
        loop {
            let page = match feed.receipt_page(from).await {
                Err(error) if error.code() == Some(ErrorCode::Forked) && from.from > 0 => {
                    from = self.books.place(cell, from.from.saturating_sub(step))?;
                    step = step.saturating_mul(2);
                    continue;
                }
                page => page.with_context(|| format!("cell {cell}"))?,
            };
            let Some(last) = page.last() else { break };
            if self.books.place(cell, last.cursor().from)?.after != last.cursor().after {
                if step > 1 {
                    tracing::warn!(cell, "the receipts forked; reading on from {}", from.from);
                }
                let tally = Tally::new(signers[0]).also_signed_by(&signers[1..]);
                self.books.count((cell, from), &page, tally)?;
                step = 1;
            }
            from = last.cursor();
            if caught_up.at(from).await {
                break;
            }
        }
        locked(&self.cells).get_mut(cell as usize).into_iter().for_each(|is_read| *is_read = true);
        Ok(())
    }

    /// All that a post says follows from the view's block, and it takes that block's nonce. So none is
    /// funded twice, though the node is behind or an earlier post was under way. The keys from `rest` on did
    /// not fit in the last post, and only they are due at once, like a new price.
    pub(super) async fn pay(&self, rest: &mut Option<Address>) -> Result<()> {
        let (Config { contract, price, pay_every, .. }, view) = (&self.config, self.view());
        let last = &view.payroll;
        let prices = match self.books.prices_after(last.root)? {
            Some(prices) => prices,
            None => self.rebuild(&view).await?,
        };
        let prices = self.put_price_in_force(&view, prices)?;
        let mut earned = self.books.earned()?;
        // Only a key that was staked has an owner to pay.
        earned.retain(|worker, _| view.workers.contains_key(worker));
        let sheet = Sheet::new(earned, prices.seal());
        if view.sheet.is_none() {
            // The roots of earlier versions have no seal.
            for own in [&sheet, &Sheet::new(sheet.earned.clone(), None)] {
                if own.root() == last.root {
                    self.books.keep(own, &prices)?;
                }
            }
        }
        let due = last.postedAt.saturating_add(pay_every.as_secs());
        let is_due = view.block.time.max(unix_seconds()) >= due || rest.is_some();
        let root = sheet.root();
        if root.is_zero() || last.price == *price && (root == last.root || !is_due) {
            return Ok(());
        }
        // The view may be from before this market's last post.
        if contract.payroll(contract.latest().await?).await?.root != last.root {
            return Ok(());
        }
        match self.terms.is_first_version {
            true => self.post_root(&view, sheet, &prices).await?,
            false => *rest = self.post_sums(&view, sheet.earned, *rest, &prices).await?,
        }
        Ok(())
    }

    /// Has the books count by the `prices` of the view's post, and by this market's own from its start.
    pub(super) fn put_price_in_force(&self, view: &View, mut prices: Prices) -> Result<Prices> {
        let (price, last) = (self.config.price, &view.payroll);
        let mut changed_at = None;
        if prices.latest != price {
            // However slow this machine's clock is, a run that was posted keeps its price.
            let posted = self.books.last_began()?.map_or(0, |it| it.saturating_add(1));
            let from = posted.min(last.postedAt.saturating_mul(1000)).max(self.started_at);
            changed_at = Some(prices.change(from, price));
        }
        self.books.count_by(last.root, &prices)?;
        if let Some(from_unix_ms) = changed_at {
            let gwei = price as f64 / 1e3;
            tracing::info!(from_unix_ms, "runs that begin from now on are paid {gwei} gwei");
        }
        Ok(prices)
    }

    /// Brings books that lack the contract's last post up to it.
    async fn rebuild(&self, view: &View) -> Result<Prices> {
        let cells = locked(&self.cells).clone();
        let is_read = !cells.is_empty() && !cells.contains(&false);
        ensure!(is_read, "the books are being rebuilt, which takes the receipts of every cell");
        let (contract, last) = (&self.config.contract, &view.payroll);
        let calls = contract.calls_at(last.postedAt, self.terms.payer, view.block).await?;
        let mut posts = calls.iter().filter_map(|input| Prices::read(input).ok());
        let (_, prices) = posts.rfind(|(root, _)| *root == last.root).context(
            "the node lacks the transaction of the last post, which has its prices: use another --rpc-url",
        )?;
        self.books.adopt(last.root, prices)
    }
}
