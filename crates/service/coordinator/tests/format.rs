//! The shape of every stored value is pinned to the format's number, in `format.json`.

use std::collections::BTreeMap;
use std::{env, fs};

use serde_json::{Value, json};
use serde_reflection::{Tracer, TracerConfig};
use shardproof_accountable::{Finding, Findings, Head};
use shardproof_coordinator::keys::Home;
use shardproof_coordinator::records::*;
use shardproof_protocol::api::Credit;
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
        Cause,
        Finding,
        Head,
        Credit,
        Home,
        Scheme,
        Stage,
        Step,
        Stored, //
        Cut,
        EntryRecord,
        FeedHead,
        Findings,
        JobRecord,
        Manifest,
        ProofRecord,
        RunRecord,
        ReceiptRecord,
        UploadRecord,
        VerdictRecord,
    ];
    let mut now: BTreeMap<_, _> = shapes.into_iter().map(|(name, it)| (name, json!(it))).collect();
    now.insert("FORMAT".into(), FORMAT.into());
    let pinned: BTreeMap<String, Value> =
        serde_json::from_slice(&fs::read(PINNED).unwrap()).unwrap();
    let (update, is_bumped) = (env::var("UPDATE_FORMAT"), now["FORMAT"] != pinned["FORMAT"]);
    // `force` is for a number that no release has had.
    if update.is_ok_and(|how| is_bumped || how == "force") {
        let lines: Vec<_> = now.iter().map(|(name, shape)| format!("{name:?}: {shape}")).collect();
        return fs::write(PINNED, format!("{{\n{}\n}}\n", lines.join(",\n"))).unwrap();
    }
    let changed = now.keys().chain(pinned.keys()).find(|name| now.get(*name) != pinned.get(*name));
    assert_eq!(changed, None, "add one to FORMAT, and then run this test with UPDATE_FORMAT=1");
}
