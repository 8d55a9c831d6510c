//! Tenants share the leader's slicing threads.

use std::time::Duration;

use futures::future::{join_all, pending, ready};
use futures::{StreamExt, TryStreamExt, stream};
use shardproof_circuit::Witness;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_kernels::Kernel;
use shardproof_prover::fixture::{Fixture, custom, kept};
use shardproof_prover::{Group, Shard};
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

/// Each chunk takes two of three threads, so the second is waiting for its own when the first fails.
#[tokio::test]
async fn looking_for_an_earlier_flaw_waits_for_no_thread_of_the_batch_that_stopped() {
    let (folder, generator) =
        (tempfile::tempdir().unwrap(), Generator::new(Kind::Random, 1 << 15, 1).unwrap());
    let (cut, file) =
        (Fixture::generated(Kind::Random, 1 << 15, 0, 13), folder.path().join("wtns"));
    let mut witnesses = vec![generator.write_witness(0, &file).unwrap(); 64];
    let mut bytes = std::fs::read(file).unwrap();
    bytes[Witness::file_bytes(9) as usize] ^= 1;
    witnesses[63] = Witness::from_bytes(bytes).unwrap();
    let slicer = Slicer::new(3.try_into().unwrap()).share(usize::MAX);
    let shard = |chunk: u32| ready(Shard::from_bytes(&cut.shards[chunk as usize]));
    let mut slices = slicer.batch(&cut.key, (0, &witnesses), ready, shard);
    let first = timeout(Duration::from_secs(300), slices.next()).await;
    assert!(matches!(first, Ok(Some(Err(Stop::Flawed { witness: 63, .. })))));
}

fn flipped(witness: &Witness, wire: u32) -> Witness {
    let mut file = witness.to_bytes();
    file[Witness::file_bytes(wire) as usize] ^= 2;
    Witness::from_bytes(file).unwrap()
}

#[tokio::test]
async fn a_batch_in_groups_has_each_witnesss_slices_or_its_first_flaw() {
    let (circuit, mut witnesses) = kept::circuit(20, 35);
    let cut = Fixture::new(&circuit, &witnesses[0], 5);
    let shard = |chunk: u32| ready(Shard::from_bytes(&cut.shards[chunk as usize]).map_err(drop));
    let slicer = Slicer::new(4.try_into().unwrap());
    let names = async |first: u16, all: &[Witness]| {
        let slices = slicer.batch(&cut.key, (first, all), ready, shard);
        slices.map_ok(|it| it.name).try_collect::<Vec<_>>().await
    };
    // With how many slices had left before the end.
    let checked_later = async |all: &[Witness]| {
        let (slices, checked) = slicer.batch_before_checks(&cut.key, all, ready, shard);
        match slices.map_ok(|it| it.name).try_collect::<Vec<_>>().await {
            Ok(names) => (names.len(), checked.await.and(Ok(names))),
            Err(stop) => (0, Err(stop)),
        }
    };
    let together = names(0, &witnesses).await.unwrap();
    assert_eq!(checked_later(&witnesses).await.1.unwrap(), together);
    let has_groups = Group::most(Kernel::current(), circuit.relation(), 32) > 1;
    for (wrong, wire) in [(0, 2), (31, circuit.witness_len() - 1)] {
        let mut all = witnesses[..32].to_vec();
        all[wrong] = flipped(&all[wrong], wire);
        let (sent, outcome) = checked_later(&all).await;
        assert_eq!(
            format!("{outcome:?}"),
            format!("{:?}", Err::<(), _>(names(0, &all).await.unwrap_err()))
        );
        assert_eq!(sent == 32 * cut.shards.len(), has_groups, "no slice waits for a check");
    }
    for (number, one) in (0..).zip(witnesses.chunks(1)) {
        let own = together.iter().filter(|it| it.witness == number);
        assert!(own.eq(&names(number, one).await.unwrap()));
    }
    // Each is in an earlier witness than the last, and in a later chunk.
    for (wrong, wire) in [(33, 2), (20, 3), (17, circuit.witness_len() - 1)] {
        witnesses[wrong] = flipped(&witnesses[wrong], wire);
        let alone = names(wrong as u16, &witnesses[wrong..=wrong]).await.unwrap_err();
        assert_eq!(format!("{:?}", names(0, &witnesses).await.unwrap_err()), format!("{alone:?}"));
        let later = checked_later(&witnesses).await.1.unwrap_err();
        assert_eq!(format!("{later:?}"), format!("{alone:?}"));
    }
}
