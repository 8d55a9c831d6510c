//! Commits to a false helper that has the true sum, and computes its rounds, its table and its
//! opening from that. So the sums cancel, and each round follows from the one before it.

use shardproof_prover::fixture::false_helper::tilted;

use super::{Forgery, from_truth};

pub(in crate::rogue) fn forge() -> Forgery {
    from_truth(|work, truth| {
        let (query, bench) = (&work.request.query, &work.bench);
        let chunk = bench.chunk.as_ref().and_then(|chunk| tilted(chunk, query));
        chunk.map_or(truth, |mut chunk| chunk.answer(query, bench.basis.as_deref())).to_bytes()
    })
}
