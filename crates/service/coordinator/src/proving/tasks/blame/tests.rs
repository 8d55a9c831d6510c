//! A lie that passes every cheap check.
//!
//! A chunk's sum of `h` is not in the transcript. So whoever can foresee `α` and `z`, by holding or
//! knowing every chunk, can commit to a false helper and then claim the sum that its rounds will have.

use ark_ec::{AffineRepr, CurveGroup};
use shardproof_circuit::{Digest, generate::Kind};
use shardproof_protocol::{Id, Identity, JobName, Reply};
use shardproof_prover::{Answer, Chunk, Plan, Progress, Query, Schedule, fixture::Fixture};
use shardproof_store::Blobs;
use shardproof_verifier::{Argument, Fr, G1Affine, eq, verify};

use super::*;
use crate::{
    keys::SliceRef,
    proving::entry::{Entry, Settled},
    records::RunRecord,
    spec::RunSpec,
};

const COLUMNS: usize = 15;
const HELPER: usize = COLUMNS - 1;

/// The true answer of a lone chunk whose helper is one too large on every row. The quotients of an
/// opening do not see a constant, and the helper's sum is left to the caller.
fn shifted(fixture: &Fixture, chunk: &mut Chunk, query: &Query) -> Answer {
    let one = Fr::from(1);
    match (query, chunk.answer(query, Some(&fixture.basis(0)))) {
        (_, Answer::Helper { commitments, sums }) => Answer::Helper {
            commitments: vec![(commitments[0] + G1Affine::generator()).into_affine()],
            sums,
        },
        (_, Answer::Table(mut rows)) => {
            rows.chunks_mut(COLUMNS).for_each(|row| row[HELPER] += one);
            Answer::Table(rows)
        }
        // The one round leaves one variable.
        (&Query::Rounds { wiring, alpha, ref z, .. }, _) => {
            let argument = Argument {
                relation: &fixture.key.verifying.relation,
                layout: fixture.layout(),
                wiring,
                alpha,
            };
            let (mut constraints, mut helper) = (Vec::new(), Vec::new());
            for x in (0..5).map(Fr::from) {
                let table = Query::Table { wiring, r: vec![x] };
                let Answer::Table(rows) = shifted(fixture, chunk, &table) else { unreachable!() };
                let h: Fr = rows.chunks(COLUMNS).map(|row| row[HELPER]).sum();
                let term = |(row, y)| argument.summand(row, eq(&z[1..], &[Fr::from(y)]));
                constraints
                    .push(rows.chunks(COLUMNS).zip(0..).map(term).sum::<Fr>() - alpha * alpha * h);
                helper.push(h);
            }
            Answer::Grid([&constraints, &helper[..2]].concat())
        }
        (_, truth) => truth,
    }
}

/// The sum from which the shifted chunk's round follows, given the query that comes next.
fn fitting_sum(fixture: &Fixture, next: &Query) -> Fr {
    let (Query::Rounds { alpha, z, .. }, Answer::Grid(grid)) =
        (next, shifted(fixture, &mut fixture.chunk(0), next))
    else {
        unreachable!("a round follows the helper")
    };
    (grid[0] + z[0] * (grid[1] - grid[0])) / (alpha * alpha) + grid[5] + grid[6]
}

#[tokio::test]
async fn a_false_helper_with_a_sum_to_fit_is_convicted_and_repaired_in_one_pass() {
    let fixture = Fixture::generated(Kind::Random, 4, 0, 2);
    let inputs = [&fixture.shards[0], &fixture.bases[0], &fixture.slices[0]];
    let (digest, bytes) = (Digest::of(inputs[2]), inputs[2].len() as u64);
    let assignment = Arc::new(Assignment {
        spec: RunSpec {
            job: JobName { tenant: "north".into(), batch: 0, run: Id::default() },
            circuit: Digest::default(),
            key: fixture.key.clone(),
            cut: Digest::default(),
            witnesses: 1,
            upload: Id::default(),
        },
        public: fixture.public.clone(),
        plan: Plan::with_schedule(&fixture.key, 1, Schedule(vec![1])),
        slices: vec![Some(SliceRef { digest, bytes, home: Default::default() })],
    });
    let (blobs, sources) =
        (Blobs::in_memory(), assignment.sources(0, assignment.plan.replay().reads));
    for ((_, source), bytes) in sources.iter().zip(inputs) {
        blobs.put(&source.key, bytes.clone().into()).await.unwrap();
    }

    // Each step has another signer.
    let (mut combiner, mut passed, mut answers) = (assignment.combiner(), Vec::new(), Vec::new());
    let proof = loop {
        let mut answer = shifted(&fixture, &mut fixture.chunk(0), combiner.query());
        let progress = combiner.absorb(std::slice::from_ref(&answer));
        if let (Answer::Helper { sums, .. }, Progress::Next(next)) = (&mut answer, &progress) {
            sums[0] = fitting_sum(&fixture, next.query());
        }
        let signer = Identity::from_seed([passed.len() as u8; 32]);
        let request = assignment.request(0, combiner.query().clone()).digest();
        let replies = vec![Reply::sign(&signer, request, answer.to_bytes().into())];
        let entry = Arc::new(Entry { chunks: vec![Settled { replies, ..Settled::default() }] });
        passed.push(Passed { combiner, entry });
        answers.push(vec![answer]);
        match progress {
            Progress::Next(next) => combiner = Arc::new(next),
            Progress::Done(proof) => break proof,
        }
    };
    let history = passed.iter().map(|p| p.combiner.query().clone()).zip(answers).collect();
    assert!(verify(&fixture.key.verifying, &fixture.public, &proof).is_err());
    assert_eq!(fixture.localize(history), []);

    let shop = Workshop::new(blobs.clone(), blobs, Identity::from_seed([9; 32]));
    let record = RunRecord::new(&assignment, Stored::Inline(Default::default()), &assignment.plan);
    let journal = Journal { record, entries: Vec::new() };
    let first = Blame { assignment, passed, journal, depth: Depth::Frugal };
    assert!(matches!(first.run(&shop).await.unwrap(), Outcome::Repeat { .. }));
    let depth = Depth::Repeated { disputed: BTreeSet::new() };
    let outcome = Blame { depth, ..first }.run(&shop).await.unwrap();
    let Outcome::Blamed(blamed) = outcome else { panic!("it asked the fleet again") };
    let mut steps: Vec<_> = blamed.convictions.iter().map(|c| c.verdict.step()).collect();
    steps.sort();
    assert_eq!(steps, ["helper", "rounds", "table"]);
    assert_eq!(blamed.repair.unwrap().barrier, 1);
}
