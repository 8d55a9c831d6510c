//! What a job writes to the bucket. Garage frees a deleted blob only after a minute, so all of it takes room.

use std::time::Duration;

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::keys::JOURNALS;
use shardproof_prover::fixture::Fixture;
use shardproof_store::{MARKS, Write};
use tokio::time::sleep;

use crate::bucket::Fate;
use crate::overlap::{commit_and_await, marking_term};
use crate::rig::{Site, eventually, truth};

/// How many of these PUTs are in the folder, and their bytes.
fn weigh(puts: &[(String, usize)], folder: &str) -> (usize, usize) {
    let sizes = puts.iter().filter(|(key, _)| key.starts_with(folder)).map(|(_, size)| size);
    (sizes.clone().count(), sizes.sum())
}

#[tokio::test(start_paused = true)]
async fn a_tiny_job_among_twenty_a_second_writes_few_objects_and_its_long_answers_once() {
    const JOBS: usize = 60;
    let site = Site::proving(Fixture::generated(Kind::Random, 512, 0, 8)).await;
    site.bucket.obey(|_| Fate::Delayed(30));
    site.lead(async |leader| {
        for worker in 0..4 {
            site.add_worker(&leader, worker, truth).await;
        }
        let submit = async |job| {
            sleep(Duration::from_millis(50 * job as u64)).await;
            site.submit_as(&leader, &format!("tenant-{job}")).await;
        };
        futures::future::join_all((0..JOBS).map(submit)).await;
        eventually(async || leader.receipts(JOBS as u64 - 1, 1).await.unwrap().len() == 1).await;
    })
    .await;
    let puts = site.bucket.take_puts();
    let [all, marks, replies] = ["", MARKS, JOURNALS].map(|folder| weigh(&puts, folder));
    let counts = format!("{all:?} in all, {marks:?} of marks, {replies:?} of replies");
    assert!(all.0 <= 8 * JOBS && replies.0 <= JOBS, "{counts}");
    assert!(all.1 <= 110_000 * JOBS && marks.1 <= 70_000 * JOBS, "{counts}");
}

#[tokio::test(start_paused = true)]
async fn checkpoints_add_little_to_the_changes_however_many_records_there_are() {
    const MARKS_WRITTEN: usize = 1000;
    const CHANGE: usize = 10_000;
    for records in [1, 30] {
        let site = Site::new().await;
        for record in 0..records {
            site.commit(vec![Write::Put(format!("ballast/{record}"), vec![1; 100_000])]).await;
        }
        let term = marking_term(&site).await;
        let change = async |count| {
            site.bucket.take_puts();
            for number in 0..count {
                let value = vec![number as u8; CHANGE];
                commit_and_await(&term, &format!("entry/{}", number % 3), value).await.unwrap();
            }
            weigh(&site.bucket.take_puts(), MARKS).1
        };
        // A term's first two checkpoints are close together.
        change(150).await;
        let times_written = change(MARKS_WRITTEN).await as f64 / (MARKS_WRITTEN * CHANGE) as f64;
        assert!((2.0..2.7).contains(&times_written), "{records} records: {times_written}");
    }
}
