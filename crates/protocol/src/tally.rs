//! Receipts checked and added up, as a market does before it pays.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::api::Credit;
use crate::{Address, Id, SignedReceipt};

/// For each worker and kind of credit, the rows of its lines.
type Rows = BTreeMap<Address, BTreeMap<Credit, u64>>;

#[derive(Clone, Debug, Serialize)]
pub struct Tally {
    signer: Address,
    /// In tries that ended in a verified proof.
    pub proved: Rows,
    /// In the other tries, where nothing shows that an answer was true.
    pub unproved: Rows,
    /// The tries that were counted. The feed's numbers are not signed, and these are.
    pub runs: BTreeSet<Id>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt {
    #[error("it is signed by {0}, which is not the expected signer")]
    OtherSigner(Address),
    #[error("its signature does not match what it says")]
    Altered,
    #[error("its try, {0}, has been counted already")]
    Repeated(Id),
    #[error("it credits chunk {chunk} twice at barrier {barrier}")]
    CreditedTwice { chunk: u32, barrier: u32 },
    #[error("it both forfeits and credits {0}")]
    CreditsLiar(Address),
}

impl Tally {
    /// `signer` is the address of the coordinators' receipt key.
    pub fn new(signer: Address) -> Self {
        Self { signer, proved: Rows::new(), unproved: Rows::new(), runs: BTreeSet::new() }
    }

    /// A bad receipt changes nothing.
    pub fn add(&mut self, signed: &SignedReceipt) -> Result<(), BadReceipt> {
        self.check(signed)?;
        let receipt = &signed.receipt;
        self.runs.insert(receipt.run);
        let rows = if receipt.proved { &mut self.proved } else { &mut self.unproved };
        for account in &receipt.workers {
            for line in &account.lines {
                let sum = rows.entry(account.worker).or_default().entry(line.credit).or_default();
                *sum = sum.saturating_add(receipt.chunk_rows);
            }
        }
        Ok(())
    }

    fn check(&self, signed: &SignedReceipt) -> Result<(), BadReceipt> {
        if signed.signer != self.signer {
            return Err(BadReceipt::OtherSigner(signed.signer));
        }
        if !signed.verify() {
            return Err(BadReceipt::Altered);
        }
        if self.runs.contains(&signed.receipt.run) {
            return Err(BadReceipt::Repeated(signed.receipt.run));
        }
        let (mut used, mut forfeits) = (BTreeSet::new(), BTreeMap::new());
        for account in &signed.receipt.workers {
            for line in &account.lines {
                let forfeited = line.credit == Credit::Forfeited;
                if *forfeits.entry(account.worker).or_insert(forfeited) != forfeited {
                    return Err(BadReceipt::CreditsLiar(account.worker));
                }
                let (chunk, barrier) = (line.chunk, line.barrier);
                let is_used = matches!(line.credit, Credit::Used | Credit::UsedHedge);
                if is_used && !used.insert((chunk, barrier)) {
                    return Err(BadReceipt::CreditedTwice { chunk, barrier });
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Identity;
    use crate::api::{Receipt, ReceiptLine, WorkerReceipt};

    #[test]
    fn a_signed_receipt_that_breaks_a_rule_is_refused() {
        let (service, worker) = (Identity::generate(), Identity::generate().address());
        let add = |credits: [Credit; 2]| {
            let lines = credits.map(|credit| ReceiptLine { chunk: 5, barrier: 1, credit }).into();
            let receipt = Receipt {
                tenant: "tollgate".into(),
                batch: 0,
                run: Id([1; 16]),
                proved: true,
                chunk_rows: 8,
                steps: Vec::new(),
                workers: vec![WorkerReceipt { worker, lines }],
            };
            Tally::new(service.address()).add(&SignedReceipt::sign(&service, receipt))
        };
        assert_eq!(add([Credit::Used, Credit::Redone]), Ok(()));
        let twice = BadReceipt::CreditedTwice { chunk: 5, barrier: 1 };
        assert_eq!(add([Credit::Used, Credit::UsedHedge]), Err(twice));
        assert_eq!(add([Credit::Forfeited, Credit::Used]), Err(BadReceipt::CreditsLiar(worker)));
    }
}
