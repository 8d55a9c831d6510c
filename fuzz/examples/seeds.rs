//! Writes valid inputs into `corpus/TARGET/`, for the fuzzer to start from.

use std::fs;

use ark_bn254::Fr;
use ark_ff::{BigInteger, PrimeField};
use prost::Message;
use shardproof_ceremony::Ceremony;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_circuit::{Circuit};
use shardproof_digest::{Digest};
use shardproof_fuzz::{BINDING, LIE, RUN, SEPARATOR, honest, quiet, receipt, worker};
use shardproof_protocol::api::PublishedProof;
use shardproof_protocol::wire::pb;
use shardproof_protocol::{
    Accepted, Dropped, Evidence, Hello, Identity, JobName, Login, Note, Order, Payslip, Reply,
    Report, Request, Says, SignedNote, SignedReceipt, Source, Ticket,
};
use shardproof_prover::PstSetup;
use shardproof_verifier::format_public;

#[path = "../../crates/core/state/src/records/receipt.rs"]
mod stored;

fn seed(target: &str, bytes: Vec<u8>) {
    let folder = format!("{}/corpus/{target}", env!("CARGO_MANIFEST_DIR"));
    fs::create_dir_all(&folder).unwrap();
    fs::write(format!("{folder}/seed-{}", Digest::of(&bytes)), bytes).unwrap();
}

fn main() {
    let honest = honest();
    seed("proof", honest.proof.to_bytes());
    seed("key", honest.cut.key.to_bytes());
    seed("key", honest.cut.key.verifying.to_bytes());
    seed("wtns", honest.witness.to_bytes());
    seed("r1cs", r1cs());
    seed("gnark", include_bytes!("../../tests/gnark/drawn.ccs").into());
    steps();
    session();
    files();
    json();
    seed(
        "sym",
        [&b"1,1,0,main.out\n2,-1,0,main.x[0]\n"[..], b"wire 1 = 5, wire 2 = 0"].join(SEPARATOR),
    );
    let stored = stored::ReceiptRecord::from(SignedReceipt::sign(worker(), receipt()));
    seed("receipt", postcard::to_stdvec(&stored).unwrap());
    relay();
    seed("tape", vec![0; 3]);
}

/// Every step of the last chunk, answered truly and falsely.
fn steps() {
    let cut = &honest().cut;
    let [shard, basis, slice] = [&cut.shards, &cut.bases, &cut.slices].map(|all| &all[1]);
    let inputs = cut.key.inputs(1, [Digest::of(slice)]);
    for (query, answers) in &honest().history {
        let job = JobName { tenant: "tollgate".into(), batch: 7, run: RUN };
        let (scheme, place) = (cut.key.scheme(), cut.key.place(1));
        let request = Request {
            job,
            scheme,
            place,
            inputs: inputs.clone(),
            query: query.clone(),
            is_extended: cut.key.is_extended(),
        };
        let read = cut.inputs(1).into_iter().filter(|(kind, _)| query.reads().contains(kind));
        let read: Vec<_> = read.map(|(_, bytes)| bytes).collect();
        let (asked, truth) = (request.to_bytes(), answers[1].to_bytes());
        seed("answer", [&asked[..], &truth].join(SEPARATOR));
        seed("chunk", [&asked[..], shard, slice, basis].join(SEPARATOR));
        for answer in [truth, LIE.to_vec()] {
            let reply = Reply::sign(worker(), request.digest(), answer.into());
            let evidence = Evidence {
                request: request.clone(),
                worker: reply.worker(),
                answer: reply.answer().clone().into(),
                signature: reply.signature(),
                inputs: read.iter().map(|bytes| bytes.to_vec().into()).collect(),
            };
            seed("evidence", evidence.to_bytes());
            seed("session", pb::FromWorker::from(Report::Reply(reply)).encode_to_vec());
        }
        let sources = read.into_iter().map(source).collect();
        let order = Order::Assign { request: request.into(), priority: 1, sources };
        seed("session", pb::ToWorker::from(order).encode_to_vec());
    }
}

fn source(bytes: &[u8]) -> Source {
    Source { digest: Digest::of(bytes), key: "https://store/key".into(), bytes: bytes.len() as u64 }
}

fn session() {
    let request = Digest::of(b"");
    let (keys, chunks) = (vec![request], vec![(RUN, 1)]);
    let hello = Hello { threads: 1, cache_bytes: 1 << 30, keys, chunks, begun: Vec::new() };
    seed("session", pb::FromWorker::from(hello).encode_to_vec());
    for report in [
        Report::Dropped { request, why: Dropped::Draining },
        Report::Cached { gained: vec![request], lost: vec![request] },
        Report::Heartbeat { link_bytes_per_s: Some(1), cpu_us: 2, peak_memory_bytes: 3 },
    ] {
        seed("session", pb::FromWorker::from(report).encode_to_vec());
    }
    for order in [
        Order::Cancel { request },
        Order::Prefetch { sources: vec![source(b"")] },
        Order::Release { run: RUN },
        Order::Dismiss { reason: "banned".into() },
    ] {
        seed("session", pb::ToWorker::from(order).encode_to_vec());
    }
}

/// Two constraints on five wires, with a constant and a sum too long for one gate.
fn r1cs() -> Vec<u8> {
    let words = |words: &[u32]| words.iter().flat_map(|w| w.to_le_bytes()).collect::<Vec<_>>();
    let section = |kind, body: Vec<u8>| [words(&[kind, body.len() as u32, 0]), body].concat();
    let term = |&wire: &u32| [words(&[wire]), Fr::from(wire + 1).into_bigint().to_bytes_le()];
    let side = |wires: &[u32]| {
        [words(&[wires.len() as u32]), wires.iter().flat_map(term).flatten().collect()].concat()
    };
    let header = [words(&[32]), Fr::MODULUS.to_bytes_le(), words(&[5, 1, 1, 2, 5, 0, 2])].concat();
    let sides = [&[1][..], &[0, 2], &[3], &[], &[], &[0, 1, 2, 3, 4]].map(side).concat();
    [b"r1cs".to_vec(), words(&[1, 2]), section(1, header), section(2, sides)].concat()
}

fn files() {
    let folder = tempfile::tempdir().unwrap();
    let [path, next] = ["file", "next"].map(|name| folder.path().join(name));
    for kind in [Kind::Random, Kind::Bits] {
        Generator::new(kind, 12, 1).unwrap().write_circuit(&path).unwrap();
        seed("circuit", fs::read(&path).unwrap());
    }
    Circuit::from_r1cs(&r1cs()).unwrap().write_to(&path).unwrap();
    seed("circuit", fs::read(&path).unwrap());
    for log_rows in 1..3 {
        PstSetup::insecure(&path, log_rows, 1, |_| ()).unwrap();
        seed("setup", fs::read(&path).unwrap());
        let start = Ceremony::start(&path, log_rows, &quiet).unwrap();
        start.contribute(&next, "first", b"", &quiet).unwrap();
        seed("ceremony", fs::read(&path).unwrap());
        seed("ceremony", fs::read(&next).unwrap());
    }
}

fn json() {
    let address = worker().address();
    let login = Login::sign(worker(), BINDING, Some(Ticket::issue(worker(), address, 1)));
    let receipt = receipt();
    let job = JobName { tenant: receipt.tenant.clone(), batch: receipt.batch, run: RUN };
    let said =
        [Says::Accepted(vec![Accepted(0, 0, 1)]), Says::Payslip(Payslip::of(&receipt, address))];
    let note = |says| Note { worker: address, job: job.clone(), says, terms: None };
    let claim = said.map(|says| SignedNote::sign(&Identity::from_seed([77; 32]), note(says)));
    seed("json", serde_json::to_vec(&claim).unwrap());
    notes(&claim);
    seed("json", serde_json::to_vec(&login).unwrap());
    seed("json", serde_json::to_vec(&SignedReceipt::sign(worker(), receipt)).unwrap());
    seed("json", serde_json::to_vec(&format_public(&honest().cut.public)).unwrap());
}

/// A record that ends in half a line, and what comes next.
fn notes(notes: &[SignedNote; 2]) {
    let [accepted, payslip] = notes.each_ref().map(|note| serde_json::to_string(note).unwrap());
    let record =
        format!("{{\"note\":{payslip}}}\n{{\"computed\":1}}\n{{\"next_receipt\":1}}\n{{\"no");
    let mail = pb::Mail { notes: vec![accepted], next_receipt: Some(2), ..Default::default() }
        .encode_to_vec();
    seed("notes", [record.as_bytes(), &mail, payslip.as_bytes()].join(SEPARATOR));
}

fn relay() {
    let published = |(batch, witnesses, public): (u64, u16, &str)| PublishedProof {
        batch,
        circuit: Digest::of(b""),
        witnesses,
        public: public.split(' ').map(String::from).collect(),
        proof: vec![1, 2],
        batches: None,
    };
    let page = [(0, 1, "1 2 9"), (2, 2, "2 3 9 3 4 9")].map(published);
    seed("relay", serde_json::to_vec(&page).unwrap());
}
