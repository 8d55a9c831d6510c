//! One proof on four workers. One of them lies, and the coordinator crashes half way.
//!
//! There are no sockets, threads or clocks here. The "disk" is a list of records.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use shardproof_accountable::{
    Address, Assignment, Commits, Evidence, Id, Identity, JobName, Output, Record, Reply, Request,
    Run, Want, Workbench,
};
use shardproof_circuit::generate::Kind;
use shardproof_digest::Digest;
use shardproof_prover::{Grouping, Plan, fixture::Fixture};
use shardproof_verifier::VerifiedProof;

const CHUNKS: u32 = 4;
const LIAR: usize = 2;

/// The blob store: shards, bases and slices, by digest.
type Blobs = BTreeMap<Digest, Bytes>;

/// All that outlives the coordinator.
#[derive(Default)]
struct Disk {
    journal: Vec<Record>,
    /// The evidence against each convict.
    verdicts: BTreeMap<Address, Evidence>,
}

struct Worker {
    identity: Identity,
    is_liar: bool,
}

impl Worker {
    /// An answer is a pure function of its request, so any worker can answer any request.
    fn answer(&self, request: &Request, blobs: &Blobs) -> Reply {
        let truth = Workbench::default().answer(request, |digest| blobs.get(&digest).cloned());
        let mut answer = truth.expect("every input is stored").to_bytes();
        // The lie has the right shape, so nobody is blamed until the proof fails.
        if self.is_liar && request.query.name() == "rounds" {
            *answer.last_mut().expect("an answer is not empty") ^= 1;
        }
        Reply::sign(&self.identity, request.digest(), answer.into())
    }
}

// ANCHOR: lead
/// One life of the coordinator. It crashes once it has saved `lifetime` times.
fn lead(
    assignment: &Assignment,
    (disk, blobs): (&mut Disk, &Blobs),
    workers: &[Worker],
    lifetime: usize,
) -> Option<Box<VerifiedProof>> {
    let mut run = Run::new(assignment.clone(), disk.journal.iter().cloned().collect(), u32::MAX);
    run.acknowledge();
    let (mut commits, mut saves) = (Commits::default(), 0);
    loop {
        match run.next_output() {
            // A challenge is used only after the answers that fix it are durable.
            Some(Output::Save(records, next)) => {
                saves += records.len();
                disk.journal.extend(records);
                if saves == lifetime {
                    return None;
                }
                let number = commits.issue();
                commits.once_durable(next);
                commits.confirm(number);
                run.proceed(commits.next_durable().expect("it was confirmed"));
            }
            // Adding answers, checking them and replaying them are the coordinator's own work.
            Some(Output::Compute(computation) | Output::ComputeLater(computation)) => {
                let inputs = computation.reads().into_iter().flat_map(|reads| {
                    let inputs = assignment.inputs[reads.chunk as usize].iter();
                    inputs.flat_map(move |inputs| inputs.among(reads.kinds))
                });
                let inputs = inputs.map(|input| blobs[&input.digest].clone()).collect();
                let outcome = computation.run(inputs).expect("the inputs are the named ones");
                for (verdict, evidence) in outcome.lies {
                    println!("  {verdict}");
                    disk.verdicts.insert(verdict.worker(), evidence);
                }
                run.computed(outcome.computed);
            }
            Some(Output::Proved(proof, _)) => return Some(proof),
            Some(Output::Failed(failure)) => panic!("the witness is a good one: {failure}"),
            None => ask(&mut run, workers, &disk.verdicts.keys().collect(), blobs),
        }
    }
}
// ANCHOR_END: lead

// ANCHOR: ask
/// The whole scheduler: each chunk goes to its own worker, or if that is banned, to the next.
fn ask(run: &mut Run, workers: &[Worker], banned: &BTreeSet<&Address>, blobs: &Blobs) {
    let question = run.question().expect("a run with no output is asking");
    let chunks: Vec<_> = question.wanted.iter().map(|want| want.chunk).collect();
    let (attempt, (_, first)) =
        (run.journal().attempt(), run.request(chunks[0]).expect("it is wanted"));
    println!(
        "attempt {attempt}, barrier {} ({}): chunks {chunks:?}",
        question.barrier,
        first.query.name()
    );
    for Want { chunk, .. } in question.wanted {
        let mut in_turn = workers.iter().cycle().skip(chunk as usize);
        let worker =
            in_turn.find(|it| !banned.contains(&it.identity.address())).expect("some are honest");
        let (barrier, request) = run.request(chunk).expect("it is wanted");
        let reply = worker.answer(request, blobs);
        run.replied(barrier, chunk, reply, Default::default());
    }
}
// ANCHOR_END: ask

fn main() {
    let cut = Fixture::generated(Kind::Random, u64::from(CHUNKS) << 7, 0, 7);
    let stored = [&cut.shards, &cut.bases, &cut.slices].into_iter().flatten();
    let blobs: Blobs = stored.map(|bytes| (Digest::of(bytes), bytes.clone().into())).collect();
    let assignment = Assignment {
        job: JobName { tenant: "rollup".into(), batch: 0, run: Id::default() },
        key: cut.key.clone(),
        public: cut.public.clone(),
        plan: Plan::new(&cut.key, 1, Grouping::Several),
        inputs: (0..CHUNKS).map(|chunk| Some(cut.named_inputs(chunk))).collect(),
    };
    let worker = |n| Worker { identity: Identity::from_seed([n as u8; 32]), is_liar: n == LIAR };
    let (workers, mut disk) =
        ((0..CHUNKS as usize).map(worker).collect::<Vec<_>>(), Disk::default());

    assert!(lead(&assignment, (&mut disk, &blobs), &workers, 3).is_none());
    println!("the coordinator crashes, and another reads its {} records", disk.journal.len());
    let proof = lead(&assignment, (&mut disk, &blobs), &workers, usize::MAX).expect("it lives on");
    println!("a proof of {} bytes has been verified", proof.proof().to_bytes().len());

    // Anybody can check the evidence, with nothing but its bytes.
    let bundles = disk.verdicts.values().map(Evidence::to_bytes);
    let judged = bundles.map(|bytes| Evidence::from_bytes(&bytes).unwrap().verify().unwrap());
    assert!(judged.map(|verdict| verdict.worker()).eq([workers[LIAR].identity.address()]));
    println!("the evidence convicts the liar, and nobody else");
}

#[test]
fn it_proves_convicts_and_recovers() {
    main();
}
