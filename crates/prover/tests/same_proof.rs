//! The proof is the same bytes however the array is cut and however rounds are grouped.

use shardproof_circuit::generate::Kind;
use shardproof_prover::Schedule;
use shardproof_prover::fixture::Fixture;
use shardproof_verifier::verify;

/// Every way to bind at most `variables` with grids.
fn schedules(variables: u8) -> Vec<Vec<u8>> {
    let starting_with = |width: u8| {
        schedules(variables - width).into_iter().map(move |rest| [vec![width], rest].concat())
    };
    (1..=variables.min(4)).flat_map(starting_with).chain([Vec::new()]).collect()
}

#[test]
fn every_cut_and_every_schedule_give_one_proof() {
    for gates in [1, 2, 3, 37, 64] {
        let whole = Fixture::generated(Kind::Random, gates, 0, 6);
        let (key, log_rows) = (&whole.key.verifying, whole.key.log_chunk);
        let (proof, _) = whole.attempt(Schedule::single(log_rows), |_, _, _| ());
        verify(key, &whole.public, &proof).unwrap();
        for log_chunk in 0..=log_rows {
            let cut = Fixture::generated(Kind::Random, gates, 0, log_chunk);
            assert_eq!(cut.key.verifying, *key);
            for widths in schedules(log_chunk) {
                let (same, _) = cut.attempt(Schedule(widths.clone()), |_, _, _| ());
                assert_eq!(same, proof, "{gates} gates in chunks of 2^{log_chunk}, {widths:?}");
            }
        }
    }
}
