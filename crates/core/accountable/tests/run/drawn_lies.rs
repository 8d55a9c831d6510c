//! Small lies drawn at random, beside honest workers who share the liars' chunks, on a relation with
//! lookups and several witnesses. Nobody is framed, no lie is vouched for, and no answer loses its line.

use std::collections::BTreeSet;

use shardproof_accountable::Body;
use shardproof_circuit::generate::Kind;
use shardproof_digest::Digest;
use shardproof_prover::fixture::{Fixture, custom};
use shardproof_prover::{Answer, Plan, Query, Schedule, Scheme};
use shardproof_verifier::Fr;

use crate::bench::{Bench, address};

const STEPS: u32 = 12;
/// Workers below this number never lie. Each lie has a key of its own.
const FIRST_LIAR: u8 = 3;

fn bench(scheme: usize, witnesses: u64, schedule: &[u8]) -> (Fixture, Bench) {
    let scheme = [Scheme::Pst, Scheme::Powers][scheme];
    let all = Vec::from_iter((0..witnesses).map(|seed| custom::witness(STEPS, seed)));
    let cut = Fixture::under(scheme, &custom::circuit(STEPS), &all[0], 3).with_witnesses(&all);
    let plan = Plan::with_schedule(&cut.key, all.len(), Schedule(schedule.into()));
    (cut.clone(), Bench::of(cut, plan))
}

pub fn truth(cut: &Fixture, chunk: u32, query: &Query) -> Answer {
    cut.chunk(chunk).answer(query, Some(&cut.basis(chunk)))
}

/// Groups with lookups, or lanes and groups without, and perhaps with spare places.
fn stacked_bench(kind: usize, witnesses: u64, schedule: &[u8]) -> (Fixture, Bench) {
    let cut = match kind {
        0 => {
            let all = Vec::from_iter((0..=witnesses).map(|seed| custom::witness(STEPS, seed)));
            Fixture::stacked(&custom::circuit(STEPS), &all, 2, 3)
        }
        _ => Fixture::generated_stack(Kind::Random, 22, 3 * witnesses, 4, 3)
            .with_lanes(1 + u8::from(witnesses == 2), [1, 1, 3][witnesses as usize - 1]),
    };
    let plan = cut.plan(Schedule(schedule.into()));
    (cut.clone(), Bench::of(cut, plan))
}

fn attack(seed: u64, bench: fn(usize, u64, &[u8]) -> (Fixture, Bench)) {
    let mut draws = 0u64;
    let mut below = |bound: usize| {
        draws += 1;
        let Digest(bytes) = Digest::of([seed, draws].map(u64::to_le_bytes).as_flattened());
        u32::from_le_bytes(bytes.as_chunks().0[0]) as usize % bound
    };
    let schedule = [&[][..], &[1], &[2], &[1, 1, 1]][below(4)];
    let (cut, mut bench) = bench(below(2), 1 + below(3) as u64, schedule);
    (bench.lifetime, bench.loses_bodies) = ([usize::MAX, 2, 3][below(3)], below(2) == 0);
    let (one_in, mut liars) = ([4, 12, 30][below(3)], FIRST_LIAR..40);
    let end = bench.drive(|turn, request| {
        let honest = truth(&cut, turn.chunk, &request.query);
        let mut answer = honest.clone();
        match &mut answer {
            _ if below(one_in) > 0 => {}
            Answer::Helper { sums: values, .. } | Answer::Grid(values) | Answer::Table(values) => {
                let at = below(values.len());
                values[at] += Fr::from(1 + below(1 << 30) as u64);
            }
            // Not in a circle, for such errors would cancel, and those are paid.
            _ => answer = truth(&cut, turn.chunk.saturating_sub(1), &request.query),
        }
        Some(match (answer != honest).then(|| liars.next()).flatten() {
            Some(liar) => (liar, answer.to_bytes().into()),
            None => (below(FIRST_LIAR.into()) as u8, honest.to_bytes().into()),
        })
    });
    assert_eq!(end, Ok(()), "seed {seed}");
    bench.audit(true);
    let honest = BTreeSet::from_iter((0..FIRST_LIAR).map(address));
    assert!(bench.convicts.is_disjoint(&honest), "seed {seed} frames a worker");

    let journal = bench.journal();
    let covered = journal.inquiries(&bench.assignment, true).covered;
    let is_named =
        |(worker, _): &(_, _)| honest.contains(worker) || bench.convicts.contains(worker);
    assert!(covered.iter().all(is_named), "seed {seed} lets a liar of a failed attempt go");
    for line in journal.lines(true) {
        let is_paid_unsampled = line.unvouched.is_none() || line.is_consistent;
        let may_be = honest.contains(&line.worker) || bench.convicts.contains(&line.worker);
        assert!(may_be || !is_paid_unsampled, "seed {seed} pays for a lie at {}", line.barrier);
    }
    // Each line is of one request, so none may be missing if the counts agree.
    // A reply of which only the signature is left was accepted too.
    let signed = bench.records.iter().filter_map(|it| match it.signatures().or(it.body.clone()) {
        Some(Body::Signatures(all) | Body::Hedged(all, _)) => Some(all.to_vec()),
        _ => None,
    });
    let accepted =
        BTreeSet::from_iter(signed.flatten().flatten().map(|it| (it.worker, it.request)));
    assert_eq!(journal.lines(true).len(), accepted.len(), "seed {seed} gives a worker a claim");
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(40, |seeds| seeds.parse().unwrap())
}

#[test]
fn lies_frame_nobody_earn_nothing_and_give_no_claim() {
    seeds().for_each(|seed| attack(seed, bench));
}

#[test]
fn nor_do_they_with_stacked_witnesses() {
    seeds().for_each(|seed| attack(seed, stacked_bench));
}

/// The sum-check starts from one combination of a chunk's sums, so only that is checked. Such a
/// lie saves no work, and leaves the proof as it would have been.
#[test]
fn errors_that_cancel_among_one_chunks_sums_go_unnoticed() {
    let (cut, mut bench) = bench(1, 1, &[1]);
    let end = bench.drive(|turn, request| {
        let mut answer = truth(&cut, turn.chunk, &request.query);
        if let Answer::Helper { sums, .. } = &mut answer {
            sums.iter_mut().rev().take(2).zip([1, -1]).for_each(|(sum, by)| *sum += Fr::from(by));
        }
        Some((FIRST_LIAR, answer.to_bytes().into()))
    });
    assert_eq!((end, bench.rewinds(), bench.convicts.len()), (Ok(()), vec![], 0));
}
