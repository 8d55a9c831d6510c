//! Marks are written side by side, and end in any order.

use std::sync::Arc;
use std::time::Duration;

use shardproof_store::{DurableLog, Error, MARKS, Term, Write};
use tokio::time::{Instant, sleep};

use crate::bucket::Fate;
use crate::rig::Site;

/// One that marks on request.
pub async fn marking_term(site: &Site) -> Arc<DurableLog> {
    let term = site.open().await;
    let marking = term.clone();
    tokio::spawn(async move { marking.keep_marking().await });
    term
}

pub async fn commit_and_await(term: &DurableLog, key: &str, value: Vec<u8>) -> Result<(), Error> {
    term.commit_for_mark(vec![Write::Put(key.into(), value)]).await?;
    term.await_mark().await
}

fn doom_the_next_mark(site: &Site, fate: Fate) {
    let mut fate = Some(fate);
    site.bucket.obey(move |it| fate.take_if(|_| it.starts_with("PUT")).unwrap_or(Fate::Served));
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_for_an_earlier_mark_and_a_later_one_holds_all_that_it_did() {
    for fate in [Fate::Delayed(900), Fate::Refused(900)] {
        let site = Site::new().await;
        site.commit(vec![Write::Put("ballast".into(), vec![0; 10_000])]).await;
        let (term, began) = (marking_term(&site).await, Instant::now());
        doom_the_next_mark(&site, fate);
        let second = async {
            sleep(Duration::from_millis(10)).await;
            commit_and_await(&term, "second", vec![2]).await
        };
        tokio::try_join!(commit_and_await(&term, "first", vec![1]), second).unwrap();
        assert!(began.elapsed() < Duration::from_millis(100));
        for _before_and_after_the_first_ends in 0..2 {
            let marked = term.marked_records().await.unwrap().unwrap();
            assert!(marked.keys().eq(["ballast", "first", "second"]));
            assert_eq!(term.await_mark_unless_failing().await, Ok(()));
            sleep(Duration::from_millis(950)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_mark_holds_no_commit_that_came_after_its_name() {
    let site = Site::new().await;
    let term = marking_term(&site).await;
    doom_the_next_mark(&site, Fate::Delayed(100));
    let later = async {
        sleep(Duration::from_millis(10)).await;
        term.commit(vec![Write::Put("later".into(), vec![2])]).await
    };
    tokio::try_join!(commit_and_await(&term, "first", vec![1]), later).unwrap();
    assert!(term.marked_records().await.unwrap().unwrap().keys().eq(["first"]));
    assert_eq!(term.unmarked("a".into()..="m".into()), ["later"]);
}

#[tokio::test(start_paused = true)]
async fn many_waiters_share_few_marks_and_each_waits_for_one_and_a_half_at_most() {
    let site = Site::new().await;
    let term = &marking_term(&site).await;
    site.bucket.obey(|_| Fate::Delayed(30));
    let wait = async |number: u64| {
        sleep(Duration::from_millis(2 * number)).await;
        let began = Instant::now();
        commit_and_await(term, &number.to_string(), vec![1]).await.unwrap();
        began.elapsed()
    };
    let longest = futures::future::join_all((0..500).map(wait)).await.into_iter().max();
    assert!(longest <= Some(Duration::from_millis(90)), "{longest:?}");
    assert!(site.bucket.contents().list(MARKS).await.unwrap().len() < 100);
}

#[tokio::test(start_paused = true)]
async fn heavy_marks_are_not_repeated_by_others_beside_them() {
    let site = Site::new().await;
    let term = &marking_term(&site).await;
    site.bucket.obey(|_| Fate::Delayed(30));
    for number in 0..20 {
        commit_and_await(term, "light", vec![number]).await.unwrap();
    }
    let marks = async || site.bucket.contents().list(MARKS).await.unwrap().len();
    let before = marks().await;
    let wait = async |number: u8| {
        sleep(Duration::from_millis(10 * u64::from(number))).await;
        commit_and_await(term, &number.to_string(), vec![number; 150_000]).await.unwrap();
    };
    futures::future::join_all((0..60).map(wait)).await;
    // Eleven follow each other in that time, and a few checkpoints go beside them. Light ones would be 30.
    assert!(marks().await - before <= 20);
}
