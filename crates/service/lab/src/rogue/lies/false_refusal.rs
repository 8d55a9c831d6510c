//! Blames the tenant: claims that a row fails.

use shardproof_prover::{Answer, Refusal};

use super::{Forgery, from_truth};

pub(in crate::rogue) fn forge() -> Forgery {
    from_truth(|work, _| {
        Answer::Refusal(Refusal::Unsatisfied { witness: 0, row: work.request.place.first_row() })
            .to_bytes()
    })
}
