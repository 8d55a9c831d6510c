//! JSON from outside: a login with its ticket, a signed receipt, a claim, or public inputs.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_fuzz::{BINDING, worker};
use shardproof_pay::{Promised, Tally};
use shardproof_protocol::{Admission, Login, SignedNote, SignedReceipt};
use shardproof_verifier::{format_public, parse_public};

fuzz_target!(|bytes: &[u8]| {
    let address = worker().address();
    if let Ok(login) = serde_json::from_slice::<Login>(bytes)
        && let Ok(admitted) = Admission::Market(address).admit(&login, BINDING, 0)
    {
        assert_eq!((admitted.worker, admitted.until), (address, Some(1)));
    }
    // A dishonest coordinator can sign any receipt.
    if let Ok(signed) = serde_json::from_slice::<SignedReceipt>(bytes) {
        signed.verify();
        let _ = Tally::new(address).add(&SignedReceipt::sign(worker(), signed.receipt).into());
    }
    if let Ok(notes) = serde_json::from_slice::<Vec<SignedNote>>(bytes) {
        assert!(!notes.iter().any(|note| note.is_by(address)));
        for promised in Promised::gather(notes.iter().map(|signed| &signed.note)).values() {
            promised.payslips.iter().for_each(|payslip| drop(promised.shortfall(payslip)));
        }
    }
    if let Ok(strings) = serde_json::from_slice::<Vec<String>>(bytes)
        && let Ok(public) = parse_public(&strings)
    {
        assert_eq!(format_public(&public), strings);
    }
});
