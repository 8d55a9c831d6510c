//! A coordinator and a tenant do all they can to have an honest worker convicted, and fail.

use std::sync::LazyLock;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::generate::Kind;
use shardproof_digest::Digest;
use shardproof_protocol::wire::pb;
use shardproof_protocol::{
    Acquittal, Dropped, Evidence, Identity, Order, ReplayError, Reply, Report, Request, Said,
};
use shardproof_prover::fixture::drawn::{Drawn, Rows};
use shardproof_prover::fixture::{Fixture, inputs};
use shardproof_prover::{Answer, Place, Query, Refusal, Schedule, Scheme, replay};
use shardproof_system::KeyFile;
use shardproof_verifier::{Fr, Wiring};
use shardproof_worker::Core;
use shardproof_worker::fixture::{Harness, ROOMY, Store, core, digests, request};

static CUT: LazyLock<Fixture> = LazyLock::new(|| Fixture::generated(Kind::Random, 32, 0, 3));
static QUERIES: LazyLock<Vec<Query>> = LazyLock::new(|| {
    let (_, history) = CUT.attempt(Schedule(vec![1, 1]), |_, _, _| ());
    history.into_iter().map(|(query, _)| query).collect()
});

fn honest() -> Harness<Core> {
    Harness::new(core(1, ROOMY), Store::of(&CUT))
}

fn accuse(store: &Store, request: &Request, reply: &Reply) -> Evidence {
    Evidence {
        request: request.clone(),
        worker: reply.worker(),
        answer: reply.answer().clone().into(),
        signature: reply.signature(),
        inputs: request.reads().map(|input| store.0[&input.digest].clone()).collect(),
    }
}

/// Asks a worker with warm caches, takes its reply to a fresh judge, and returns the answer.
fn try_to_frame(worker: &mut Harness<Core>, request: &Request) -> Answer {
    let [reply] = &worker.ask(request)[..] else { panic!("no single reply to {request:?}") };
    let evidence = accuse(&worker.store, request, reply);
    assert_eq!(evidence.verify(), Err(Acquittal::Truthful), "{request:?}");
    let inputs: Vec<_> =
        request.inputs.iter().map(|input| &worker.store.0[&input.digest][..]).collect();
    let [shard, basis, slices @ ..] = &inputs[..] else { unreachable!() };
    let specified =
        replay(request.scheme, request.place, shard, slices, Some(basis), &request.query);
    assert_eq!(specified.to_bytes(), *reply.answer());
    specified
}

fn flipped(bytes: &[u8], at: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[at] ^= 1;
    bytes
}

#[test]
fn a_true_accusation_holds_and_no_byte_of_it_can_change() {
    let (store, liar) = (Store::of(&CUT), Identity::from_seed([2; 32]));
    for query in [&QUERIES[0], &QUERIES[2]] {
        let request = request(&CUT, 1, query.clone());
        let lie = Reply::sign(&liar, request.digest(), "nonsense".into());
        let (verdict, evidence) = store.judge(&request).convict(&request, &lie).unwrap().unwrap();
        assert_eq!((verdict.worker(), verdict.job()), (liar.address(), &request.job));
        assert_eq!((verdict.chunk(), verdict.step()), (1, query.name()));
        let convicts = |bytes: &[u8]| Evidence::from_bytes(bytes).ok()?.verify().ok();
        let bytes = evidence.to_bytes();
        assert_eq!(convicts(&bytes), Some(verdict));
        for at in 0..bytes.len() {
            assert_eq!((convicts(&flipped(&bytes, at)), convicts(&bytes[..at])), (None, None));
        }
        assert_eq!(convicts(&[&bytes[..], &[0]].concat()), None);
    }
}

#[test]
fn a_coordinator_cannot_alter_or_move_an_honest_reply() {
    let mut worker = honest();
    let requests: Vec<_> = QUERIES
        .iter()
        .flat_map(|query| [0, 1].map(|at| request(&CUT, at, query.clone())))
        .collect();
    for asked in &requests {
        let reply = worker.ask(asked).remove(0);
        for other in requests.iter().filter(|other| *other != asked) {
            assert_eq!(
                accuse(&worker.store, other, &reply).verify(),
                Err(ReplayError::Unsigned.into())
            );
            assert!(worker.store.judge(other).convict(other, &reply).is_err());
        }
        let truthful = accuse(&worker.store, asked, &reply);
        let answer = flipped(reply.answer(), 1).into();
        let signature = Reply::sign(&Identity::generate(), asked.digest(), "x".into()).signature();
        let mut inputs = truthful.inputs.clone();
        *inputs.last_mut().unwrap() = CUT.slices[3].clone().into();
        let brief = |digest| Evidence { answer: Said::Digest(digest), ..truthful.clone() };
        assert_eq!(brief(Digest::of(reply.answer())).verify(), Err(Acquittal::Truthful));
        // A true answer's digest is no answer, though both forms have 32 bytes there.
        let as_answer = Digest::of(reply.answer()).0.to_vec().into();
        for forged in [
            brief(Digest::of(b"x")),
            Evidence { answer: as_answer, ..truthful.clone() },
            Evidence { answer, ..truthful.clone() },
            Evidence { answer: "x".into(), signature, ..truthful.clone() },
            Evidence { inputs, ..truthful.clone() },
        ] {
            assert!(matches!(forged.verify(), Err(Acquittal::ReplayError(_))));
        }
    }
}

#[test]
fn a_judge_does_not_replay_on_inputs_other_than_the_requests() {
    let mut worker = honest();
    let [asked, other] = [0, 1].map(|chunk| request(&CUT, chunk, Query::Wires));
    let reply = worker.ask(&asked).remove(0);
    assert_eq!(worker.store.judge(&other).convict(&asked, &reply), Err(ReplayError::OtherChunk));
    let changes: [fn(&mut Vec<_>); 3] =
        [|all| drop(all.remove(1)), |all| drop(all.pop()), |all| all.swap(0, 2)];
    for change in changes {
        let mut evidence = accuse(&worker.store, &asked, &reply);
        change(&mut evidence.inputs);
        assert!(matches!(
            evidence.verify(),
            Err(Acquittal::ReplayError(ReplayError::WrongInput(_)))
        ));
    }
}

#[test]
fn a_list_that_no_chunk_has_is_no_request() {
    let asked = request(&CUT, 0, QUERIES[0].clone());
    let (bytes, query) = (asked.to_bytes(), asked.query.to_bytes());
    let head = &bytes[..bytes.len() - query.len() - 1 - 33 * asked.inputs.len()];
    let decodes = |kinds: &[u8]| {
        let list: Vec<_> = kinds.iter().flat_map(|&kind| [kind; 33]).collect();
        Request::from_bytes(&[head, &[kinds.len() as u8], &list, &query].concat()).is_ok()
    };
    let slices = |count| [&[0, 1][..], &vec![2; count]].concat();
    assert!([1, 2, 64].into_iter().all(|count| decodes(&slices(count))));
    for kinds in [
        &[][..],
        &[0, 2],
        &[0, 2, 1],
        &[0, 0, 1, 2],
        &slices(0),
        &slices(65),
        &[0, 2, 1, 2],
        &[0, 1, 3],
        &[2; 255],
    ] {
        assert!(!decodes(kinds), "{kinds:?}");
    }
}

#[test]
fn an_order_needs_one_source_for_each_input_that_is_read() {
    for query in QUERIES.iter() {
        let order = Store::of(&CUT).assign(&request(&CUT, 0, query.clone()), 0);
        assert_eq!(pb::ToWorker::from(order.clone()).into_order().ok(), Some(order.clone()));
        let Order::Assign { request, priority, sources } = order else { unreachable!() };
        for sources in [sources[1..].to_vec(), [&sources[..], &sources[..1]].concat()] {
            let order = Order::Assign { request: request.clone(), priority, sources };
            assert!(pb::ToWorker::from(order).into_order().is_err());
        }
    }
}

#[test]
fn a_reply_forged_in_the_journal_convicts_nobody() {
    let mut worker = honest();
    let asked = request(&CUT, 0, Query::Wires);
    let mut entry = serde_json::json!(worker.ask(&asked)[0]);
    entry["answer"] = serde_json::json!([6]);
    let forged: Reply = serde_json::from_value(entry).unwrap();
    assert_eq!(worker.store.judge(&asked).convict(&asked, &forged), Err(ReplayError::Unsigned));
}

#[test]
fn a_coordinator_that_serves_other_bytes_gets_no_signature() {
    let asked = request(&CUT, 0, Query::Wires);
    for input in 0..3 {
        let mut worker = honest();
        let mut order = worker.store.assign(&asked, 0);
        let Order::Assign { sources, .. } = &mut order else { unreachable!() };
        let source = &mut sources[input];
        let swapped = worker.store.add(flipped(&worker.store.0[&source.digest], 40));
        *source = worker.store.source(swapped);
        worker.order(order);
        let why = Dropped::InputUnavailable;
        assert_eq!(worker.settle(), [Report::Dropped { request: asked.digest(), why }]);
    }
}

#[test]
fn a_coordinator_cannot_poison_the_caches() {
    let mut worker = honest();
    let base = request(&CUT, 1, Query::Wires);
    let [shard, basis, slice] = digests(&base);
    let other_slice = worker.store.add(flipped(&CUT.slices[1], 40));
    let other_shard = worker.store.add(flipped(&CUT.shards[1], 40));
    let other_basis = Digest::of(&CUT.bases[2]);
    let lists = [
        [shard, basis, slice],
        [shard, basis, other_slice],
        [other_shard, basis, slice],
        [shard, other_basis, slice],
        [basis, shard, slice],
        [shard, shard, shard],
    ];
    let place = base.place;
    let places = [place, Place { log_rows: 6, ..place }, Place { chunk: 0, ..place }];
    // Backwards too, so that no state is on the way to the next query.
    for query in QUERIES.iter().rev().chain(&*QUERIES) {
        for (inputs, place) in
            lists.iter().flat_map(|each| places.map(|place| (inputs(*each), place)))
        {
            try_to_frame(
                &mut worker,
                &Request { inputs, place, query: query.clone(), ..base.clone() },
            );
        }
    }
}

/// On warm caches: witnesses reordered, left out, repeated or damaged, and a damaged relation.
#[test]
fn nobody_can_frame_with_lookups_or_several_witnesses() {
    let cut = shardproof_prover::fixture::custom::cut(12, 3, 3);
    let (_, history) = cut.attempt(Schedule(vec![1, 1]), |_, _, _| ());
    let mut worker = Harness::new(core(1, ROOMY), Store::of(&cut));
    // This chunk has lookups, and the start of the table.
    let (base, slices) = (request(&cut, 1, Query::Wires), cut.slices_of(1));
    let [a, b, c] = [0, 1, 2].map(|witness| worker.store.add(slices[witness].to_vec()));
    let mut lists =
        vec![vec![a, b, c], vec![b, a, c], vec![a, b], vec![a], vec![c, c, c], vec![a; 64]];
    let damaged =
        (8..slices[2].len()).step_by(3).map(|at| worker.store.add(flipped(slices[2], at)));
    lists.extend(damaged.map(|slice| vec![a, b, slice]));
    let mut all: Vec<_> = lists.into_iter().map(|slices| cut.key.inputs(1, slices)).collect();
    for at in (41..40 + cut.key.verifying.relation.to_bytes().len()).step_by(2) {
        let mut list = base.inputs.to_vec();
        list[0].digest = worker.store.add(flipped(&cut.shards[1], at));
        all.extend(shardproof_prover::Inputs::new(list));
    }
    let (mut answered, mut refused) = (0, 0);
    for (query, _) in history.iter().rev() {
        for inputs in &all {
            let asked = Request { inputs: inputs.clone(), query: query.clone(), ..base.clone() };
            match try_to_frame(&mut worker, &asked) {
                Answer::Refusal(_) => refused += 1,
                _ => answered += 1,
            }
        }
    }
    assert!(answered > 100 && refused > 100, "{answered} answered, {refused} refused");
}

/// The same under powers of tau, for relations whose workers divide: damage reaches the steps and
/// the exceptions too, and each list of inputs is asked about every barrier.
#[test]
fn nobody_can_frame_under_powers_of_tau_with_any_relation_and_several_witnesses() {
    let (mut answered, mut refused, mut with_lookups) = (0, 0, 0);
    for seed in 0..12 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (circuit, witnesses) = Drawn::new(rng, 7, 3, Rows::Sound).circuit(rng);
        let cut =
            Fixture::under(Scheme::Powers, &circuit, &witnesses[0], 3).with_witnesses(&witnesses);
        let (_, history) = cut.attempt(Schedule(vec![1]), |_, _, _| ());
        let mut worker = Harness::new(core(1, ROOMY), Store::of(&cut));
        let honest = cut.named_inputs(0).to_vec();
        let mut lists =
            vec![honest.clone(), honest[..4].to_vec(), [&honest[..], &honest[2..]].concat()];
        for (input, bytes) in
            [(0, &cut.shards[0][..]), (1, &cut.bases[0]), (4, cut.slices_of(0)[2])]
        {
            let anywhere = (0..bytes.len()).step_by(bytes.len().div_ceil(10));
            for at in anywhere.chain((0..bytes.len()).rev().take(20)) {
                let mut list = honest.clone();
                list[input].digest = worker.store.add(flipped(bytes, at));
                lists.push(list);
            }
        }
        for (query, answers) in history.iter().rev() {
            let asked = request(&cut, 0, query.clone());
            for inputs in lists.iter().cloned().filter_map(shardproof_prover::Inputs::new) {
                match try_to_frame(&mut worker, &Request { inputs, ..asked.clone() }) {
                    Answer::Refusal(_) => refused += 1,
                    _ => answered += 1,
                }
            }
            assert_eq!(try_to_frame(&mut worker, &asked), answers[0]);
        }
        with_lookups += usize::from(circuit.relation().table().is_some());
    }
    assert!(
        answered > 500 && refused > 500 && with_lookups > 3,
        "{answered} {refused} {with_lookups}"
    );
}

#[test]
fn degenerate_challenges_and_impossible_places_have_one_answer() {
    let mut worker = honest();
    for value in [0, 1, -1].map(Fr::from) {
        let wiring = Wiring { beta: value, gamma: value, delta: value };
        for length in [0, 1, 3, 4, 32] {
            let (r, z) = (vec![value; length], vec![value; 5]);
            let rounds = |width| Query::Rounds {
                wiring,
                alpha: value,
                z: z.clone(),
                r: r.clone(),
                width,
                gates: None,
            };
            for query in [0, 1, 2, 255].map(rounds).into_iter().chain([
                Query::Table { wiring, r: r.clone() },
                Query::Open {
                    wiring,
                    r: r.clone(),
                    lambda: value,
                    stage: shardproof_prover::Stage::Quotients,
                },
            ]) {
                try_to_frame(&mut worker, &request(&CUT, 0, query));
            }
        }
    }
    for (log_rows, log_chunk, chunk) in [(0, 0, 0), (5, 6, 0), (255, 255, 0), (5, 3, u32::MAX)] {
        let place = Place { log_rows, log_chunk, chunk, stack: None };
        let answer =
            try_to_frame(&mut worker, &Request { place, ..request(&CUT, 0, Query::Wires) });
        assert!(matches!(answer, Answer::Refusal(_)));
    }
}

#[test]
fn a_tenant_cannot_frame_with_a_bad_witness_or_bad_keys() {
    let cut = Fixture::generated(Kind::Bits, 256, 0, 5);
    let mut worker = Harness::new(core(1, ROOMY), Store::of(&cut));
    let helper = Query::Helper {
        wiring: Wiring { beta: 0.into(), gamma: 0.into(), delta: 0.into() },
        rho: vec![],
    };
    let mut refusals = Vec::new();
    for chunk in 0..cut.slices.len() {
        for (input, bytes) in [&cut.shards, &cut.bases, &cut.slices].into_iter().enumerate() {
            let bytes = &bytes[chunk];
            for at in (0..bytes.len()).step_by(bytes.len().div_ceil(24)) {
                let mut asked = request(&cut, chunk as u32, helper.clone());
                let mut named = digests(&asked);
                named[input] = worker.store.add(flipped(bytes, at));
                asked.inputs = inputs(named);
                if let Answer::Refusal(refusal) = try_to_frame(&mut worker, &asked) {
                    refusals.push(std::mem::discriminant(&refusal));
                }
            }
        }
    }
    use Refusal::*;
    for met in [
        Unsatisfied { witness: 0, row: 0 },
        ZeroDenominator,
        MalformedShard,
        MalformedSlice,
        MalformedBasis,
    ] {
        assert!(refusals.contains(&std::mem::discriminant(&met)), "never tried: {met}");
    }
}

/// A decoded basis depends on the scheme and, in a chunk smaller than a block, on the place.
#[test]
fn nobody_can_frame_by_asking_about_one_basis_under_another_scheme_or_place() {
    for log_chunk in [1, 3] {
        let cut = Fixture::generated_under(Scheme::Powers, Kind::Random, 32, 0, log_chunk);
        let (_, history) = cut.attempt(Schedule(vec![1]), |_, _, _| ());
        let mut worker = Harness::new(core(1, ROOMY), Store::of(&cut));
        for (query, answers) in &history {
            for chunk in 0..4 {
                let asked = request(&cut, chunk, query.clone());
                assert_eq!(try_to_frame(&mut worker, &asked), answers[chunk as usize]);
                let place = Place { log_rows: 9, ..asked.place };
                try_to_frame(&mut worker, &Request { place, ..asked.clone() });
                try_to_frame(&mut worker, &Request { scheme: Scheme::Pst, ..asked });
            }
        }
    }
}

/// All the batches pass for one run, so they meet in every cache. Places and bases are mixed up too.
#[test]
fn stacked_batches_that_share_shards_bases_and_slices_frame_nobody() {
    let full = Fixture::generated_stack(Kind::Random, 16, 8, 3, 3);
    let mut worker = Harness::new(core(1, ROOMY), Store::of(&full));
    let mut acquit = |request: &Request| {
        let [reply] = &worker.ask(request)[..] else { panic!("no single reply to {request:?}") };
        let evidence = accuse(&worker.store, request, reply);
        assert_eq!(evidence.verify(), Err(Acquittal::Truthful), "{request:?}");
        reply.answer().clone()
    };
    for (witnesses, width, log_lanes) in [(8, 1, 1), (3, 1, 1), (2, 1, 1), (2, 2, 0), (2, 1, 0)] {
        let mut cut = full.clone().with_lanes(width, log_lanes);
        cut.more_slices.truncate(witnesses - 1);
        cut.public.truncate(witnesses * cut.key.verifying.public_inputs);
        for (query, answers) in cut.attempt(Schedule(vec![1]), |_, _, _| ()).1 {
            for (chunk, answer) in (0..).zip(answers) {
                let own = request(&cut, chunk, query.clone());
                assert_eq!(acquit(&own), answer.to_bytes());
                let elsewhere = Place { chunk: chunk ^ 2, ..own.place };
                acquit(&Request { place: elsewhere, ..own.clone() });
                let slices = cut.slices_of(chunk).into_iter().map(Digest::of);
                acquit(&Request { inputs: cut.key.inputs_at(elsewhere, slices), ..own.clone() });
                if let Query::Helper { wiring, rho } = &query {
                    let rho = rho.iter().map(|it| *it + Fr::from(1)).collect();
                    acquit(&Request { query: Query::Helper { wiring: *wiring, rho }, ..own });
                }
            }
        }
    }
}
