//! A receipt as it is stored, with its costs or without.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_fuzz::{receipt, worker};
use shardproof_protocol::{Payslip, SignedReceipt};

#[path = "../../crates/core/state/src/records/receipt.rs"]
mod stored;
use stored::ReceiptRecord;

fuzz_target!(|bytes: &[u8]| {
    let Ok(record) = postcard::from_bytes::<ReceiptRecord>(bytes) else { return };
    let signed = SignedReceipt::from(record);
    let again = postcard::to_stdvec(&ReceiptRecord::from(signed.clone())).unwrap();
    assert_eq!(SignedReceipt::from(postcard::from_bytes::<ReceiptRecord>(&again).unwrap()), signed);
    Payslip::of(&signed.receipt, worker().address()).earned();
    if signed.signer == worker().address() && signed.verify() {
        assert_eq!(signed.receipt, receipt());
    }
});
