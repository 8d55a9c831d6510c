//! Tenants share the leader's slicing threads.

use std::time::Duration;

use futures::future::{join_all, pending, ready};
use futures::{StreamExt, TryStreamExt, stream};
use shardproof_prover::Shard;
use shardproof_prover::fixture::{Fixture, custom};
use shardproof_slicing::{Cutting, Slicer, Stop};
use tokio::time::timeout;

async fn slice(slicer: &Slicer, cut: &Fixture) -> Result<(), Stop<()>> {
    let shard = |chunk: u32| ready(Shard::from_bytes(&cut.shards[chunk as usize]).map_err(drop));
    let (witness, chunks) = (Cutting::new(0, custom::witness(12, 0)), 0..cut.shards.len() as u32);
    let slices = slicer.slices(cut.key.clone(), vec![witness], stream::iter(chunks), shard);
    slices.try_for_each(|_| ready(Ok(()))).await
}

fn one_thread() -> Slicer {
    Slicer::new(1.try_into().unwrap())
}

#[tokio::test]
async fn tenants_whose_chunks_never_end_leave_threads_to_the_others() {
    let (cut, slicer) = (custom::cut(12, 1, 3), one_thread());
    let [alice, others @ ..] = [(); 5].map(|()| slicer.share(usize::MAX));
    let stuck = others.iter().cycle().take(64).map(|eve| {
        let witness = vec![Cutting::new(0, custom::witness(12, 0))];
        let never = |_| pending::<Result<Shard, ()>>();
        eve.slices(cut.key.clone(), witness, stream::iter(0..1), never).count()
    });
    tokio::select! {
        biased;
        _ = join_all(stuck) => unreachable!("its shards never come"),
        sliced = timeout(Duration::from_secs(120), slice(&alice, &cut)) => sliced.unwrap().unwrap(),
    }
}

#[tokio::test]
async fn what_a_witness_carries_counts_against_its_share() {
    let (cut, slicer) = (custom::cut(12, 1, 3), one_thread());
    let outgrown = slice(&slicer.share(1), &cut).await;
    assert!(matches!(outgrown, Err(Stop::Outgrown { alone: true })), "{outgrown:?}");
    let share = slicer.share(16 << 10);
    for _ in 0..200 {
        slice(&share, &cut).await.unwrap();
    }
}
