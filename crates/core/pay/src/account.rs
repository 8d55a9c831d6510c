//! What one run pays each worker. A market's books store this as JSON.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Payslip, api::NumberedReceipt};

use crate::Settled;

/// All that a market knows of one run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunAccount {
    /// The cell, the number and the digest of its first receipt.
    pub receipt: Option<(u32, u64, Digest)>,
    /// What each worker has earned in that, or by a recovered payslip, in microseconds of one core.
    pub costs: Vec<(Address, u64)>,
    /// The price of each of those, in wei.
    pub price: u128,
    /// When it began, unless an earlier version began it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began: Option<u64>,
    /// Whether a receipt of it was paid in another way.
    pub is_paid: bool,
    /// Those that were paid by hand.
    pub claims: BTreeSet<Settled>,
    /// Those of them that count as paid in full.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub against_another: BTreeSet<Settled>,
    /// What its first receipt left to a second one. Earlier versions did not say.
    #[serde(default)]
    pub unchecked: Option<BTreeMap<Address, u64>>,
    /// What was paid for a second receipt that is lost. The run may have ended again with those lines.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub lost_second: BTreeMap<Address, u64>,
}

impl RunAccount {
    /// With its first receipt.
    pub fn counting(mut self, first: &NumberedReceipt, price: u128) -> Self {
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

    /// What this worker has earned, if anything.
    pub fn cost(&self, worker: Address) -> Option<u64> {
        self.costs.iter().find(|it| it.0 == worker).map(|it| it.1)
    }

    /// False if the worker has that much already. A run has one time, and one price.
    pub fn raise(&mut self, worker: Address, cost: u64, began: Option<u64>, price: u128) -> bool {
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

    /// What is left to pay each worker by the receipt, once claims are set off.
    pub fn dues(&self) -> impl Iterator<Item = (Address, u64)> {
        self.costs.iter().filter(|_| !self.is_paid).map(|&(worker, cost)| {
            let own = self.claims.iter().filter(|it| it.worker == worker).map(|it| Settled {
                in_full: it.in_full || self.against_another.contains(it),
                ..it.clone()
            });
            let owed = Settled::rest(cost, &Vec::from_iter(own));
            let of = |all: &BTreeMap<_, u64>| all.get(&worker).copied().unwrap_or(0);
            let again =
                self.unchecked.as_ref().map(|it| of(&self.lost_second).saturating_sub(of(it)));
            (worker, owed.saturating_sub(again.unwrap_or(0)))
        })
    }

    /// What each worker has had of it, if it has no receipt. That is the `lost_second` of its other name.
    pub fn paid_without_receipt(&self) -> Option<BTreeMap<Address, u64>> {
        let in_full = self.claims.iter().filter(|it| it.in_full);
        let paid = |worker| {
            let claimed = Settled::total(in_full.clone().filter(|it| it.worker == worker));
            (worker, claimed.max(self.cost(worker).unwrap_or(0)))
        };
        let workers = in_full.clone().map(|it| it.worker).chain(self.costs.iter().map(|it| it.0));
        self.receipt.is_none().then(|| workers.map(paid).collect())
    }
}
