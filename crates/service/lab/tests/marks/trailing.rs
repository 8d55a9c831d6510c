//! Marks trail the barriers, and are spaced.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use shardproof_coordinator::records::{Statement, key};
use shardproof_coordinator::time::{SECOND, Time};
use shardproof_coordinator::{Restore, host::OperatingSystem};
use shardproof_protocol::{Id, Order, Request};
use shardproof_store::{MARKS, REBUILT, Term, Write};
use tokio::time::{Instant, sleep};

use crate::bucket::Fate;
use crate::overlap::marking_term;
use crate::rig::{CIRCUIT, Orders, Site, TENANT, eventually, published, truth};

const LAG: Time = 2 * SECOND;

pub async fn with_lag(lag: Time) -> Site {
    let mut site = Site::new().await;
    site.policy.rules.mark_lag = lag;
    site
}

pub fn treat_marks(site: &Site, fate: Fate) {
    let mark = format!("PUT {MARKS}/");
    site.bucket.obey(move |it| if it.starts_with(&mark) { fate } else { Fate::Served });
}

fn marks(site: &Site) -> usize {
    site.bucket.take_puts().iter().filter(|(key, _)| key.starts_with(MARKS)).count()
}

pub fn requests(told: &Orders) -> Vec<Request> {
    let request = |it: &Order| match it {
        Order::Assign { request, .. } => Some(Request::clone(request)),
        _ => None,
    };
    told.lock().unwrap().iter().filter_map(request).collect()
}

fn runs(told: &Orders) -> BTreeSet<Id> {
    requests(told).iter().map(|it| it.job.run).collect()
}

fn only_wires(request: &Request) -> Option<u32> {
    truth(request).filter(|_| request.query.name() == "wires")
}

#[tokio::test(start_paused = true)]
async fn a_job_waits_for_a_mark_at_each_barrier_only_with_no_lag() {
    for lag in [0, LAG] {
        let site = with_lag(lag).await;
        treat_marks(&site, Fate::Delayed(100));
        site.lead(async |leader| {
            site.add_worker(&leader, 0, truth).await;
            sleep(Duration::from_secs(2)).await;
            site.submit(&leader).await;
            let acknowledged = Instant::now();
            published(&leader, 0).await;
            let waits = acknowledged.elapsed().as_millis() as u32 / 100;
            let barriers = leader.job(TENANT, 0).await.unwrap().barriers;
            assert!(barriers >= 4);
            assert!(if lag == 0 { waits + 1 >= barriers } else { waits <= 1 }, "{waits} waits");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_marks_show_a_strained_bucket_though_no_barrier_waits_for_them() {
    let site = with_lag(LAG).await;
    site.lead(async |leader| {
        treat_marks(&site, Fate::Delayed(900));
        let mut was_strained = false;
        for batch in 0..50 {
            leader
                .call(move |it| it.ledger(|l| l.skip(TENANT, batch)))
                .await
                .provisional()
                .unwrap()
                .unwrap();
            was_strained |= leader.is_bucket_strained().await;
            sleep(Duration::from_millis(100)).await;
        }
        assert!(was_strained);
    })
    .await;
}

/// Has a leader send one challenge. Returns whether the next goes on with that run, after `damage`.
async fn goes_on_after(site: &Site, damage: impl AsyncFnOnce(Id)) -> bool {
    let mut before = BTreeSet::new();
    site.lead(async |leader| {
        // A term's first challenge waits for a mark.
        sleep(Duration::from_secs(1)).await;
        site.submit(&leader).await;
        if site.policy.rules.mark_lag > 0 {
            treat_marks(site, Fate::Refused(0));
        }
        // Only now, or the mark of the acknowledgement could hold the first barrier too.
        let told = site.add_worker(&leader, 0, only_wires).await;
        eventually(async || requests(&told).iter().any(|it| it.query.name() != "wires")).await;
        before = runs(&told);
    })
    .await;
    treat_marks(site, Fate::Served);
    damage(*before.first().unwrap()).await;
    let mut after = BTreeSet::new();
    site.lead(async |leader| {
        let told = site.add_worker(&leader, 1, truth).await;
        published(&leader, 0).await;
        after = runs(&told);
    })
    .await;
    assert_eq!(after.len(), 1);
    after == before
}

#[tokio::test(start_paused = true)]
async fn a_run_that_may_be_ahead_starts_afresh_once_a_leader_has_rebuilt_the_records() {
    for lag in [0, LAG] {
        let site = with_lag(lag).await;
        assert!(goes_on_after(&site, async |_| ()).await);
        let site = with_lag(lag).await;
        let rebuild = async |_| {
            site.commit(vec![Write::Put(REBUILT.into(), Vec::new())]).await;
            // This leader dies as soon as it has opened the stores.
            site.open().await.resign().await;
        };
        assert_eq!(goes_on_after(&site, rebuild).await, lag == 0);
    }
}

/// The store may have lost its submission, and a run with its id may have sent challenges.
#[tokio::test(start_paused = true)]
async fn no_upload_outlasts_a_restore_from_a_store_that_is_later_than_the_marks() {
    let site = with_lag(LAG).await;
    site.lead(async |leader| {
        site.register(&leader, TENANT, CIRCUIT).await;
        let public = site.cut.public.clone();
        leader.open(TENANT, 0, Statement::new(CIRCUIT, 1, &public), public, None).await.unwrap();
    })
    .await;
    let uploads_are = async |count| {
        site.lead(async |leader| {
            assert_eq!(leader.open_uploads(TENANT).await.unwrap().len(), count)
        })
        .await
    };
    uploads_are(1).await;
    let term = site.metadata.lead("").await.unwrap();
    let restore = Restore { replace: true, ..Restore::default() };
    let outcome = restore.run(term.clone(), site.bucket.blobs(), &OperatingSystem).await;
    assert!(outcome.unwrap().restored);
    term.resign().await;
    uploads_are(0).await;
}

/// Both copies of a record.
pub async fn destroy(site: &Site, record: String) {
    let term = site.metadata.lead("").await.unwrap();
    assert_eq!(term.scan(&record).await.unwrap().len(), 1, "there is no {record}");
    let copies = [format!("copy/{record}"), record];
    term.commit(copies.map(|key| Write::Put(key, "damaged".into())).into()).await.unwrap();
    term.resign().await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_whose_entry_is_destroyed_before_a_mark_holds_it() {
    for lag in [0, LAG] {
        let site = with_lag(lag).await;
        let damage = async |run| destroy(&site, key::entry(run, 0)).await;
        assert_eq!(goes_on_after(&site, damage).await, lag == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn many_callers_share_spaced_marks_and_a_lone_one_waits_only_for_its_own() {
    let site = Site::new().await;
    let term = marking_term(&site).await;
    treat_marks(&site, Fate::Delayed(25));
    let call = async |number: u64| {
        term.commit(vec![Write::Put(number.to_string(), Vec::new())]).await.unwrap();
        let committed = Instant::now();
        term.await_mark().await.unwrap();
        committed.elapsed().as_millis()
    };
    for number in 0..100 {
        assert!(call(number).await <= 26);
    }
    marks(&site);
    let one_of_many = async |number| {
        sleep(Duration::from_millis(2 * number)).await;
        call(number).await
    };
    let longest = join_all((0..2500).map(one_of_many)).await.into_iter().max().unwrap();
    let marks = marks(&site);
    assert!(marks <= 60 && longest <= 130, "{marks} marks in 5 s, and a wait of {longest} ms");
}
