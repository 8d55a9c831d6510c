//! Colluders who know a challenge before they answer, and so can lie and pass the checks.

use shardproof_prover::{Answer, Query};
use shardproof_verifier::Fr;

use crate::bench::{Bench, HONEST, Says, Turn, address};

/// Adds `sign·t(t − 1)(t − r)` to a round. Nothing shows that if the challenge turns out to be `r`.
fn bend(answer: &mut Answer, r: Fr, sign: i64) {
    let Answer::Grid(values) = answer else { panic!("it is not a round") };
    for (value, t) in values.iter_mut().zip((0..5).map(Fr::from)) {
        *value += Fr::from(sign) * t * (t - Fr::from(1)) * (t - r);
    }
}

/// A scout's lies change no challenge. Its accomplice then tells two that cancel, and lets one be found.
/// The other must not spoil another attempt.
#[test]
fn a_lie_that_hid_in_a_settled_barrier_is_convicted_and_does_not_fail_the_job() {
    let mut bench = Bench::new();
    let (cut, mut seen) = (bench.cut.clone(), None);
    let end = bench.drive(|&Turn { attempt, chunk, .. }, request| {
        let mut answer = cut.chunk(chunk).answer(&request.query, Some(&cut.basis(chunk)));
        let worker =
            if attempt < 3 && (attempt - 1..3).contains(&chunk) { attempt as u8 } else { HONEST };
        match (worker, &request.query, &mut answer) {
            (1, _, Answer::Helper { sums, .. }) => sums[0] += Fr::from(1),
            (1, Query::Table { r, .. }, _) => seen = Some(r[0]),
            (2, Query::Rounds { r, .. }, grid) if r.is_empty() => {
                bend(grid, seen.unwrap(), if chunk == 1 { 1 } else { -1 })
            }
            (1 | 2, _, Answer::Opening(share)) if worker == 1 || chunk == 2 => {
                share.points.reverse()
            }
            _ => {}
        }
        Some((worker, answer.to_bytes().into()))
    });
    assert_eq!((end, bench.rewinds()), (Ok(()), vec![0, 2]));
    assert_eq!(bench.convicts, [1, 2].map(address).into());
}

/// Here it is the findings that are lost, so that the same barrier is asked and spoiled again and again.
#[test]
fn however_often_one_barrier_is_wrong_the_coordinator_replays_only_the_lie() {
    let mut bench = Bench::new();
    let (barriers, lie) = (bench.barriers(), |turn: &Turn| match (turn.barrier, turn.chunk) {
        (3, 0) => (turn.attempt as u8, Says::Garbage),
        _ => (HONEST, Says::Truth),
    });
    for failures in 1..=barriers {
        bench.run(lie).unwrap();
        let mut rewinds = (0..bench.records.len()).filter(|&at| bench.is_rewind(at));
        let kept = rewinds.nth(failures - 1).unwrap();
        bench.records.truncate(kept + 1);
        bench.records[kept].body = None;
    }
    bench.asked.clear();
    bench.read.clear();
    bench.run(lie).unwrap();
    assert_eq!(bench.journal().attempt() as usize, barriers + 2);
    assert_eq!(bench.read, [0]);
}

/// The accomplice has too many chunks to replay. Its lies cancel in pairs, and each repair would
/// uncover the next.
#[test]
fn a_chain_of_hidden_lies_costs_one_attempt_for_its_key() {
    let mut bench = Bench::new();
    let (cut, mut seen) = (bench.cut.clone(), Vec::new());
    let end = bench.drive(|turn, request| {
        let &Turn { attempt, chunk, .. } = turn;
        let mut answer = cut.chunk(chunk).answer(&request.query, Some(&cut.basis(chunk)));
        let worker = if attempt < 3 { attempt as u8 } else { HONEST };
        match (worker, &request.query, &mut answer) {
            (1, _, Answer::Helper { sums, .. }) if chunk == 0 => sums[0] += Fr::from(1),
            (1, Query::Table { r, .. }, _) => seen = r.clone(),
            (2, Query::Rounds { r, .. }, grid) => {
                let first = (seen.len() - r.len()) as u32;
                let sign = i64::from(chunk == first) - i64::from(chunk == first + 1);
                bend(grid, seen[r.len()], sign)
            }
            (2, _, Answer::Opening(share)) if chunk == 1 => share.points.reverse(),
            _ => {}
        }
        Some((worker, answer.to_bytes().into()))
    });
    assert_eq!((end, bench.rewinds().len(), bench.convicts.len()), (Ok(()), 2, 2));
}
