//! Small marks build on each other, and no single one of them is needed but the latest.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_store::{MARKS, Term, Write};
use tokio::time::sleep;

use crate::bucket::Fate;
use crate::overlap::{commit_and_await, marking_term};
use crate::rig::Site;

#[tokio::test(start_paused = true)]
async fn the_latest_mark_gives_all_records_whichever_other_is_lost_and_however_the_writes_ended() {
    // With more ballast, checkpoints are rarer. The largest are written beside other marks.
    for (seed, ballast) in [(1, 0), (2, 5_000), (3, 300_000)] {
        let (site, mut rng) = (Site::new().await, ChaCha8Rng::seed_from_u64(seed));
        site.commit(vec![Write::Put("ballast".into(), vec![1; ballast + 1])]).await;
        let (term, blobs) = (marking_term(&site).await, site.bucket.contents());
        for round in 0..12 {
            let mut weather = ChaCha8Rng::from_rng(&mut rng);
            site.bucket.obey(move |request| match weather.random_range(0..100) {
                _ if !request.starts_with("PUT") => Fate::Served,
                0..4 => Fate::Refused(300),
                4..12 => Fate::Delayed(300),
                delay => Fate::Delayed(delay),
            });
            // Until a term's second checkpoint, every mark needs the first.
            for _ in 0..if round == 0 { 400 } else { rng.random_range(1..60) } {
                let [put, deleted] = [0; 2].map(|_| format!("job/{}", rng.random_range(0..40)));
                let writes = vec![Write::Delete(deleted), Write::Put(put, vec![rng.random(); 9])];
                term.commit_for_mark(writes).await.unwrap();
                sleep(Duration::from_millis(40)).await;
            }
            site.bucket.obey(|_| Fate::Served);
            while commit_and_await(&term, "round", vec![round]).await.is_err() {}

            let expected = Some(term.scan("").await.unwrap().into_iter().collect());
            let marks = blobs.list(MARKS).await.unwrap();
            for mark in &marks[..marks.len() - 1] {
                let sound = blobs.get_if(mark, |_| true).await.unwrap();
                blobs.put(mark, "damaged".into()).await.unwrap();
                assert!(
                    term.marked_records().await.unwrap() == expected,
                    "{seed}, {round}: {mark}"
                );
                blobs.put(mark, sound).await.unwrap();
            }
        }
        let first = blobs.list(&format!("{MARKS}/{:018}", 0)).await.unwrap();
        assert!(first.is_empty(), "old marks are deleted meanwhile");
    }
}

#[tokio::test(start_paused = true)]
async fn a_mark_is_as_large_as_the_last_few_commits_however_many_records_there_are() {
    let site = Site::new().await;
    site.commit(vec![Write::Put("ballast".into(), vec![1; 300_000])]).await;
    let (term, blobs) = (marking_term(&site).await, site.bucket.contents());
    for number in 0..100 {
        commit_and_await(&term, &format!("entry/{number}"), vec![1; 1000]).await.unwrap();
        let latest = blobs.list(MARKS).await.unwrap().pop().unwrap();
        assert!(blobs.size(&latest).await.unwrap() < 2500, "{number}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_bucket_gives_up_no_mark_that_the_latest_needs_even_under_a_new_leader() {
    let site = Site::new().await;
    site.commit(vec![Write::Put("ballast".into(), vec![1; 200_000])]).await;
    let mut term = marking_term(&site).await;
    for number in 0..240 {
        commit_and_await(&term, &format!("job/{number}"), vec![1]).await.unwrap();
    }
    let (blobs, expected) = (site.bucket.contents(), term.marked_records().await.unwrap());
    site.bucket.obey(|it| if it.starts_with("PUT") { Fate::Refused(0) } else { Fate::Served });
    term.resign().await;
    term = marking_term(&site).await;
    sleep(Duration::from_secs(5)).await;
    assert!(blobs.list(MARKS).await.unwrap().len() < 128);
    assert!(expected.is_some() && term.marked_records().await.unwrap() == expected);
}
