//! Spans that end elsewhere than those which a rollup has.
//!
//! A span's end depends on timing, so a restored service may cut the same batches into other spans.
//! The relay then compares witnesses. If the rollup's root lies inside a span, the rest of that span
//! is posted batch by batch.

use anyhow::{Result, ensure};
use shardproof_client::Client;
use shardproof_protocol::api::JobState;

use crate::contract::State;
use crate::queue::{Batch, Part, Queue};

/// No post has more public inputs.
const MOST_INPUTS: usize = 4096;

/// Whether the contract's statement in the first batch's place may have all that is queued, and more.
pub(crate) fn may_be_longer(queue: &Queue, contract: State) -> bool {
    let batches = || queue.since(queue.start());
    let mut witnesses = batches().flat_map(|batch| batch.inputs.chunks(batch.width));
    queue.refusal.is_none()
        && batches().map(|batch| batch.inputs.len()).sum::<usize>() < MOST_INPUTS
        && witnesses.all(|witness| Some(witness[1]) != contract.root)
}

/// The tenant's batches that make up `rest`, with their own proofs. The inner error says why there are none.
pub(crate) async fn pieces(client: &Client, rest: &Batch) -> Result<Result<Vec<Batch>, String>> {
    let (mut left, mut pieces) = (&rest.inputs[..], Vec::new());
    // Each span has a batch, so as many come before its first as there are spans before it.
    let first = client.generation().await?.first_batch;
    for number in (first + rest.number..client.spanning().await?.next_batch).rev() {
        let job = client.status(number).await?;
        if job.span.is_some_and(|span| span <= rest.number) {
            break;
        }
        ensure!(job.state.is_settled(), "batch {number} has yet to get its own proof");
        if job.state != JobState::Published {
            continue;
        }
        let batch = Batch::new(client.proof(number).await?).map_err(anyhow::Error::msg)?;
        let before = left.strip_suffix(&batch.inputs[..]).filter(|_| batch.circuit == rest.circuit);
        let Some(before) = before else { continue };
        left = before;
        pieces.insert(0, Batch { number: rest.number, part: Part::Piece, ..batch });
        if left.is_empty() {
            return Ok(Ok(pieces));
        }
    }
    Ok(Err(format!(
        "it has all but its last {} witnesses, which have no proofs of their own",
        rest.inputs.len() / rest.width
    )))
}
