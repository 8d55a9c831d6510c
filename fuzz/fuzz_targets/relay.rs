//! Published proofs, as the relay queues them: whatever it would post follows from root to root.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_protocol::api::PublishedProof;

#[allow(dead_code, reason = "nothing is posted")]
#[path = "../../crates/service/relay/src/queue.rs"]
mod queue;

fuzz_target!(|bytes: &[u8]| {
    let Ok(page) = serde_json::from_slice::<Vec<PublishedProof>>(bytes) else { return };
    let mut queue = queue::Queue::new(3);
    page.iter().cloned().for_each(|published| queue.push(published));
    assert_eq!(queue.refusal.is_none(), queue.end() == 3 + page.len() as u64);
    let mut root = None;
    for (position, published) in (3..queue.end()).zip(&page) {
        let (at, batch) = (queue.start(), queue.pop().unwrap());
        assert_eq!(
            (at, batch.number, &batch.proof[..]),
            (position, published.batch, &*published.proof)
        );
        assert_eq!(batch.inputs.len(), published.public.len());
        assert_eq!(*root.get_or_insert(batch.inputs[0]), batch.roots().unwrap().0);
        for step in batch.inputs.chunks_exact(batch.inputs.len() / usize::from(published.witnesses))
        {
            assert_eq!(root.replace(step[1]), Some(step[0]));
        }
    }
});
