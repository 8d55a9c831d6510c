//! The transaction that posts a sheet of pay, and its funds.

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use shardproof_protocol::Address;
use shardproof_relay::Address as Account;

use super::{Config, Market, View, prices::Prices};
use crate::contract::first_calls;
use crate::sheet::{Earned, Sheet};
use crate::{calls, ether};

const READS_AT_ONCE: usize = 16;
/// A key's first pay takes 26,000 gas, and a transaction may ask for 16 million.
const KEYS_IN_A_POST: usize = 400;

impl Market {
    /// Raises the sums of the keys `from` that one on, as many as fit. Returns the first key that is
    /// left for another post.
    pub(super) async fn post_sums(
        &self,
        view: &View,
        mut earned: Earned,
        from: Option<Address>,
        prices: &Prices,
    ) -> Result<Option<Address>> {
        let last = |worker| view.sheet.as_ref().and_then(|sheet| sheet.earned.get(worker));
        let changed = earned.iter().filter(|&(worker, sum)| last(worker) != Some(sum));
        let call = |worker| calls::earnedCall { worker };
        let mut before = self.read_each(view, changed.map(|it| *it.0).collect(), call).await?;
        before.retain(|(worker, sum)| *sum < earned[worker]);
        earned.extend(before.extract_if(.., |it| Some(it.0) < from));
        let rest = before.get(KEYS_IN_A_POST).map(|it| it.0);
        earned.extend(before.drain(before.len().min(KEYS_IN_A_POST)..));
        let rise: U256 = before.iter().map(|(worker, sum)| earned[worker] - sum).sum();
        let (keys, sums) = before.iter().map(|(it, _)| (Account::from(it.0), earned[it])).unzip();
        let sheet = Sheet::new(earned, prices.seal());
        let call = calls::postCall { root: sheet.root(), price: prices.latest, keys, sums };
        self.post(view, &sheet, (call, prices), view.payroll.allEarned + rise).await?;
        Ok(rest)
    }

    /// For the contract's first version.
    pub(super) async fn post_root(&self, view: &View, sheet: Sheet, prices: &Prices) -> Result<()> {
        let workers = view.workers.keys().copied().collect();
        let paid = self.read_each(view, workers, |worker| calls::paidCall { worker }).await?;
        // A worker may have had more than its leaf. That must not come out of others' pay.
        let share = |(worker, paid): (Address, U256)| {
            sheet.earned.get(&worker).map_or(paid, |it| paid.max(*it))
        };
        let total = paid.into_iter().map(share).sum();
        let call = first_calls::postCall { root: sheet.root(), total, price: prices.latest };
        self.post(view, &sheet, (call, prices), total).await
    }

    async fn post(
        &self,
        view: &View,
        sheet: &Sheet,
        (call, prices): (impl SolCall, &Prices),
        total: U256,
    ) -> Result<()> {
        let (Config { contract, wallet, .. }, root) = (&self.config, sheet.root());
        self.books.keep(sheet, prices)?;
        let funds = total.saturating_sub(view.payroll.funded);
        let call = (call, &prices.postscript()[..]);
        let hash = wallet.send_after(Some(view.block), contract, call, funds).await?;
        tracing::info!(%root, "posted {} of pay, {} of it newly funded, in {hash}", ether(total), ether(funds));
        Ok(())
    }

    async fn read_each<C: SolCall<Return = U256>>(
        &self,
        view: &View,
        workers: Vec<Address>,
        call: impl Fn(Account) -> C,
    ) -> Result<Vec<(Address, U256)>> {
        let read = async |worker: Address| {
            Ok((worker, self.config.contract.read(view.block, call(worker.0.into())).await?))
        };
        stream::iter(workers).map(read).buffered(READS_AT_ONCE).try_collect().await
    }
}
