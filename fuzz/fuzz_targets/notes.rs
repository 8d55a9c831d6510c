//! A worker's mail, its record, and the claim that is made of that. A coordinator can sign any note.
#![no_main]

use libfuzzer_sys::fuzz_target;
use prost::Message;
use shardproof_fuzz::{split, worker};
use shardproof_protocol::wire::pb::{Cursor, Mail};
use shardproof_pay::{Promised};
use shardproof_protocol::{SignedNote};

#[allow(dead_code, reason = "only the file is fuzzed")]
#[path = "../../crates/service/worker/src"]
mod workers {
    pub mod record;
}
use workers::record::{Entry, RECORD_FILE, Record, read_record};

thread_local!(static FOLDER: tempfile::TempDir = tempfile::tempdir().unwrap());

fuzz_target!(|bytes: &[u8]| {
    let ([earlier, wire, note], folder) = (split(bytes), FOLDER.with(|it| it.path().to_owned()));
    let _ = Cursor::decode(wire);
    let mut mail = Mail::decode(wire).unwrap_or_default();
    mail.notes.push(String::from_utf8_lossy(note).into());
    let sent = mail.notes.iter().filter_map(|note| serde_json::from_str(note).ok());
    let sent: Vec<SignedNote> = sent.collect();

    let path = folder.join(RECORD_FILE);
    std::fs::write(&path, earlier).unwrap();
    Record::open(&folder).add(0, mail);
    let note = |entry| if let Entry::Note(note) = entry { Some(*note) } else { None };
    let kept = Vec::from_iter(read_record(&path, u64::MAX).unwrap().into_iter().filter_map(note));
    assert!(kept.ends_with(&sent), "whatever the file held, no note is lost");

    let claim = serde_json::to_vec(&kept).unwrap();
    assert_eq!(serde_json::from_slice::<Vec<SignedNote>>(&claim).unwrap(), kept);
    assert!(!sent.iter().any(|note| note.is_by(worker().address())));
    for promised in Promised::gather(kept.iter().map(|signed| &signed.note)).values() {
        for paid in &promised.payslips {
            let owed = promised.shortfall(paid).map_or(0, |shortfall| shortfall.cost);
            let is_made_good = |told: u64| paid.earned().saturating_add(owed) >= told;
            assert!(promised.payslips.iter().all(|told| is_made_good(told.earned())));
        }
    }
});
