//! What each run adds to its workers' earnings. The sums change only together with these.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::U256;
use anyhow::Result;
use redb::{ReadableTable, Table, TableDefinition, WriteTransaction};
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::{
    Address, Id, Payslip, Settled,
    api::{NumberedReceipt, Receipt},
};

use super::EARNED;

/// An [`Entry`] for each run, as JSON.
pub(super) const ENTRIES: TableDefinition<[u8; 16], &[u8]> = TableDefinition::new("entries");

/// All that the market knows of one run.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Entry {
    /// The cell, the number and the digest of its first receipt.
    pub(super) receipt: Option<(u32, u64, Digest)>,
    /// What each worker has earned in that, or by a recovered payslip, in microseconds of one core.
    pub(super) costs: Vec<(Address, u64)>,
    /// In wei, for each of those.
    pub(super) price: u128,
    /// When it began, unless an earlier version began it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) began: Option<u64>,
    /// Whether a receipt of it was paid in another way.
    pub(super) is_paid: bool,
    /// Those that were paid by hand.
    pub(super) claims: BTreeSet<Settled>,
    /// Those of them that [count as paid in full](Settled::is_against_another).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) against_another: BTreeSet<Settled>,
    /// What its first receipt left to a second one. Earlier versions did not say.
    #[serde(default)]
    pub(super) unchecked: Option<BTreeMap<Address, u64>>,
    /// What was paid for a second receipt that is lost. The run may have ended again with those lines.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) lost_second: BTreeMap<Address, u64>,
}

impl Entry {
    pub(super) fn find(all: &impl ReadableTable<[u8; 16], &'static [u8]>, run: Id) -> Result<Self> {
        let entry = all.get(run.0)?.map(|json| serde_json::from_slice(json.value()));
        Ok(entry.transpose()?.unwrap_or_default())
    }

    pub(super) fn counting(mut self, first: &NumberedReceipt, price: u128) -> Self {
        let receipt = &first.receipt.receipt;
        for account in &receipt.workers {
            self.raise(account.worker, receipt.earned(account.worker), receipt.began, price);
        }
        let all = receipt
            .workers
            .iter()
            .map(|it| (it.worker, Payslip::of(receipt, it.worker).unchecked()));
        self.unchecked = Some(all.filter(|it| it.1 > 0).collect());
        for claim in &self.claims {
            let lines = Payslip::of(receipt, claim.worker).lines;
            let lacks = |at: &_| !lines.iter().any(|it| (it.0, it.1) == *at && it.2.is_earned());
            if claim.is_against_another(first.number, lacks) {
                self.against_another.insert(claim.clone());
            }
        }
        Self { receipt: Some((first.cell(), first.number, first.receipt.digest)), ..self }
    }

    pub(super) fn cost(&self, worker: Address) -> Option<u64> {
        self.costs.iter().find(|it| it.0 == worker).map(|it| it.1)
    }

    /// False if the worker has that much already. A run has one time, and one price.
    pub(super) fn raise(
        &mut self,
        worker: Address,
        cost: u64,
        began: Option<u64>,
        price: u128,
    ) -> bool {
        if cost <= self.cost(worker).unwrap_or(0) {
            return false;
        }
        if self.costs.is_empty() {
            (self.began, self.price) = (began, price);
        }
        self.costs.retain(|it| it.0 != worker);
        self.costs.push((worker, cost));
        true
    }

    /// What the contract is to pay each worker, in wei.
    pub(super) fn dues(&self) -> impl Iterator<Item = (Address, U256)> {
        self.costs.iter().filter(|_| !self.is_paid).map(|&(worker, cost)| {
            let own = self.claims.iter().filter(|it| it.worker == worker).map(|it| Settled {
                in_full: it.in_full || self.against_another.contains(it),
                ..it.clone()
            });
            let owed = Settled::rest(cost, &Vec::from_iter(own));
            let of = |all: &BTreeMap<_, u64>| all.get(&worker).copied().unwrap_or(0);
            let again =
                self.unchecked.as_ref().map(|it| of(&self.lost_second).saturating_sub(of(it)));
            let owed = owed.saturating_sub(again.unwrap_or(0));
            (worker, U256::from(owed) * U256::from(self.price))
        })
    }
}

pub(super) struct Entries<'a> {
    entries: Table<'a, [u8; 16], &'static [u8]>,
    earned: Table<'a, [u8; 20], [u8; 32]>,
}

impl<'a> Entries<'a> {
    pub(super) fn open(change: &'a WriteTransaction) -> Result<Self> {
        Ok(Self { entries: change.open_table(ENTRIES)?, earned: change.open_table(EARNED)? })
    }

    pub(super) fn runs(&self) -> Result<Vec<Id>> {
        self.entries.iter()?.map(|row| Ok(Id(row?.0.value()))).collect()
    }

    pub(super) fn get(&self, run: Id) -> Result<Entry> {
        Entry::find(&self.entries, run)
    }

    pub(super) fn put(&mut self, run: Id, entry: &Entry) -> Result<()> {
        if entry.receipt.is_none() {
            let in_full = entry.claims.iter().filter(|it| it.in_full);
            let paid = |worker| {
                let claimed = Settled::total(in_full.clone().filter(|it| it.worker == worker));
                (worker, claimed.max(entry.cost(worker).unwrap_or(0)))
            };
            let workers =
                in_full.clone().map(|it| it.worker).chain(entry.costs.iter().map(|it| it.0));
            let (lost_second, first) = (workers.map(paid).collect(), Receipt::second_of(run));
            self.replace(first, &Entry { lost_second, ..self.get(first)? })?;
        }
        self.replace(run, entry)
    }

    fn replace(&mut self, run: Id, entry: &Entry) -> Result<()> {
        for (worker, wei) in entry.dues() {
            self.adjust(worker, |earned| earned + wei)?;
        }
        for (worker, wei) in self.get(run)?.dues() {
            self.adjust(worker, |earned| earned.saturating_sub(wei))?;
        }
        self.entries.insert(run.0, &*serde_json::to_vec(entry)?)?;
        Ok(())
    }

    /// A worker that has earned nothing has no leaf.
    fn adjust(&mut self, worker: Address, to: impl FnOnce(U256) -> U256) -> Result<()> {
        let before = self.earned.remove(worker.0)?.map_or([0; 32], |it| it.value());
        let after = to(U256::from_be_bytes(before));
        if !after.is_zero() {
            self.earned.insert(worker.0, after.to_be_bytes())?;
        }
        Ok(())
    }
}
