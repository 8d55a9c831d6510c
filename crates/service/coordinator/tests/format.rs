//! The shape of every stored value is pinned to the format's number, in `format.json`.

use std::collections::BTreeMap;
use std::{env, fs};

use serde_json::{Value, json};
use serde_reflection::{Tracer, TracerConfig};
use shardproof_accountable::{Finding, Findings, Head};
use shardproof_coordinator::records::*;
use shardproof_digest::Digest;
use shardproof_protocol::api::{Credit, Receipt, ReceiptLine, SpanMode, WorkerReceipt};
use shardproof_protocol::{Address, Id, Identity, SignedReceipt};
use shardproof_prover::{Scheme, Step};
use shardproof_store::FORMAT;

const PINNED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format.json");

/// Follows each type's fields. An enum has to be named itself, or the tracer asks for it.
macro_rules! shapes {
    ($($stored:ty),* $(,)?) => {{
        let mut tracer = Tracer::new(TracerConfig::default());
        $(tracer.trace_simple_type::<$stored>().unwrap();)*
        tracer.registry().unwrap()
    }};
}

#[test]
fn no_record_changes_its_shape_unless_the_format_changes_its_number() {
    let shapes = shapes![
        Beginning,
        Cause,
        Finding,
        Head,
        Marking,
        Credit,
        MadeOf,
        Scheme,
        SpanMode,
        Stage,
        Step,
        Stored, //
        CalculatorRecord,
        CircuitLife,
        Cut,
        DeletionRecord,
        EntryRecord,
        FeedHead,
        Findings,
        FloorRecord,
        GenerationRecord,
        JobRecord,
        KeptRecord,
        Manifest,
        Milestone,
        ProofRecord,
        ProvenRecord,
        Resent,
        RunRecord,
        SpanningRecord,
        StatementRecord,
        WorkerReceipt,
        UploadRecord,
        VerdictRecord,
    ];
    let mut now: BTreeMap<_, _> = shapes.into_iter().map(|(name, it)| (name, json!(it))).collect();
    now.insert("FORMAT".into(), FORMAT.into());
    let pinned: BTreeMap<String, Value> =
        serde_json::from_slice(&fs::read(PINNED).unwrap()).unwrap();
    // UPDATE_FORMAT saves writing the pinned shapes by hand (not measured). It is unset, or no
    // change of format could fail this test. Set it after a deliberate change. No journal entry
    // covers it; journal/sealed-records.md is about the records.
    let (update, is_bumped) = (env::var("UPDATE_FORMAT"), now["FORMAT"] != pinned["FORMAT"]);
    // `force` is for a number that no release has had.
    if update.is_ok_and(|how| is_bumped || how == "force") {
        let lines: Vec<_> = now.iter().map(|(name, shape)| format!("{name:?}: {shape}")).collect();
        return fs::write(PINNED, format!("{{\n{}\n}}\n", lines.join(",\n"))).unwrap();
    }
    let changed = now.keys().chain(pinned.keys()).find(|name| now.get(*name) != pinned.get(*name));
    assert_eq!(changed, None, "add one to FORMAT, and then run this test with UPDATE_FORMAT=1");
}

/// As 507f417b wrote them, the first without the field that it left out when that was false.
#[test]
fn an_upload_of_format_9_has_no_time() {
    let statement = Statement { circuit: Digest([1; 32]), witnesses: 1, digest: Digest([2; 32]) };
    let seen = encode(&("north", 5u64, statement, 60u64));
    for (bytes, is_unseen) in [(seen.clone(), false), ([&seen[..], &[1]].concat(), true)] {
        let old: UploadRecord = decode(&bytes).unwrap();
        assert_eq!((old.allowance, old.is_unseen, old.began), (60, is_unseen, 0));
        let new: UploadRecord = decode(&encode(&UploadRecord { began: 1, ..old })).unwrap();
        assert_eq!((new.is_unseen, new.began), (is_unseen, 1));
    }
}

/// A signature cannot be traced, so a receipt is pinned by its bytes.
#[test]
fn a_receipt_is_stored_as_it_was_before_it_had_costs_and_then_those() {
    let lines = vec![ReceiptLine { chunk: 3, barrier: 1, credit: Credit::Redone }];
    let without = Receipt {
        cell: 0,
        number: 7,
        previous: Some(Digest([1; 32])),
        history: Id([2; 16]),
        tenant: "north".into(),
        batch: 5,
        run: Id([3; 16]),
        began: None,
        proved: true,
        chunk_rows: 4096,
        steps: vec!["wires".into(), "helper".into()],
        costs: Vec::new(),
        workers: vec![WorkerReceipt { worker: Address([4; 20]), lines }],
    };
    let sign = |receipt| SignedReceipt::sign(&Identity::from_seed([1; 32]), receipt);
    let read = |bytes: &[u8]| SignedReceipt::from(decode::<ReceiptRecord>(bytes).unwrap());
    let earlier = include_bytes!("receipt-86b3402.bin");
    assert_eq!(read(earlier), sign(without.clone()));
    assert_eq!(encode(&ReceiptRecord::from(read(earlier))), [&earlier[..], &[0; 3]].concat());

    let with = sign(Receipt { costs: vec![9, 8], ..without.clone() });
    let bytes = encode(&ReceiptRecord::from(with.clone()));
    // Format 9 ended there, or with a cell other than 0.
    let of_format_9 = bytes.strip_suffix(&[0, 0]).unwrap();
    assert!(of_format_9.ends_with(&[2, 9, 8]) && read(of_format_9) == with);
    assert_eq!(read(&[of_format_9, &[3]].concat()).receipt, Receipt { cell: 3, ..with.receipt });

    let timed = sign(Receipt { began: Some(6), ..without });
    let bytes = encode(&ReceiptRecord::from(timed.clone()));
    assert!(bytes.ends_with(&[0, 0, 1, 6]) && read(&bytes) == timed);
}
