//! A coordinator that accepts work, and then credits every second line to an address of its own.

use shardproof_coordinator::host::Instruments;
use shardproof_protocol::Address;
use shardproof_protocol::api::{Receipt, WorkerReceipt};

/// Its receipts are well signed, and pass `tally`.
#[derive(Debug)]
pub struct Underpayer {
    /// Who is credited instead.
    pub accomplice: Address,
}

impl Instruments for Underpayer {
    fn amend(&self, receipt: &mut Receipt) {
        let mut lines = Vec::new();
        for account in &mut receipt.workers {
            let mut takes = [true, false].into_iter().cycle();
            lines.extend(account.lines.extract_if(.., |_| takes.next() == Some(true)));
        }
        receipt.workers.push(WorkerReceipt { worker: self.accomplice, lines });
    }
}
