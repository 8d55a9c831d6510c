//! From each cell's receipts to a post in the contract. That says all that a worker has ever earned,
//! so no post, however repeated, stale or undone, pays anything twice.

use std::convert::Infallible;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use shardproof_protocol::api::{ErrorCode, MAX_CELLS};
use shardproof_protocol::{Address, Tally};

use super::{Config, Market, View, locked, prices::Prices};
use crate::duty::repeat;
use crate::sheet::Sheet;
use crate::unix_seconds;

impl Market {
    /// Books that are older than the contract's root cannot tell which receipts were read at its price.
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

    /// Each cell is read apart, so one that is away holds up only its own receipts.
    pub(super) async fn read_receipts(&self) -> Infallible {
        let (service, period) = (&self.config.service, self.config.period);
        let list = repeat("listing the cells", period, async || {
            let count = service.cells().await?.len();
            locked(&self.cells).resize(count, false);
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
        let Config { service, signers, price, .. } = &self.config;
        let (feed, mut from, mut step) =
            (service.in_cell(cell), self.books.place(cell, u64::MAX)?, 1);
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
                self.books.note_price(unix_seconds(), *price)?;
                self.books.count((cell, from), &page, tally, *price)?;
                step = 1;
            }
            from = last.cursor();
        }
        locked(&self.cells).get_mut(cell as usize).into_iter().for_each(|is_read| *is_read = true);
        Ok(())
    }

    /// All that a post says follows from the view's block, and it takes that block's nonce. So none is
    /// funded twice, though the node is behind or an earlier post was under way. The keys from `rest` on did
    /// not fit in the last post, and only they are due at once.
    pub(super) async fn pay(&self, rest: &mut Option<Address>) -> Result<()> {
        let (Config { contract, price, pay_every, .. }, view) = (&self.config, self.view());
        let last = &view.payroll;
        if self.must_rebuild(&view)? {
            self.rebuild(&view).await?;
        }
        let mut earned = self.books.earned()?;
        // Only a key that was staked has an owner to pay.
        earned.retain(|worker, _| view.workers.contains_key(worker));
        let sheet = Sheet::new(earned);
        let root = sheet.root();
        if root == last.root {
            return if view.sheet.is_some() { Ok(()) } else { self.books.keep(&sheet) };
        }
        let due = last.postedAt.saturating_add(pay_every.as_secs());
        if root.is_zero() || view.block.time.max(unix_seconds()) < due && rest.is_none() {
            return Ok(());
        }
        let postscript = self.books.prices(*price)?.postscript();
        // The view may be from before this market's last post.
        if contract.payroll(contract.latest().await?).await?.root != last.root {
            return Ok(());
        }
        match self.terms.is_first_version {
            true => self.post_root(&view, sheet, &postscript).await?,
            false => *rest = self.post_sums(&view, sheet.earned, *rest, &postscript).await?,
        }
        self.books.agree(last.postedAt)
    }

    pub(super) fn must_rebuild(&self, view: &View) -> Result<bool> {
        Ok(view.sheet.is_none() && self.books.are_before(view.payroll.postedAt)?)
    }

    /// Brings books that lack the contract's last post up to it.
    async fn rebuild(&self, view: &View) -> Result<()> {
        let cells = locked(&self.cells).clone();
        let is_read = !cells.is_empty() && !cells.contains(&false);
        ensure!(is_read, "the books are being rebuilt, which takes the receipts of every cell");
        let (contract, last) = (&self.config.contract, &view.payroll);
        let calls = contract.calls_at(last.postedAt, self.terms.payer, view.block).await?;
        let mut posts = calls.iter().filter_map(|input| Prices::read(input).ok());
        let (_, prices) = posts.rfind(|(root, _)| *root == last.root).context(
            "the node lacks the transaction of the last post, which has its prices: use another --rpc-url",
        )?;
        self.books.rebuild(&prices)?;
        self.books.catch_up(last.postedAt)
    }
}
