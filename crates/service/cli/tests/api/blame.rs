//! Lies that no failed proof shows up, and lies that the fleet finds.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use shardproof_lab::cluster::Role;
use shardproof_lab::damage::Meddling;
use shardproof_lab::operator::{await_workers, check_evidence};
use shardproof_lab::rogue::{Event, read_logs};
use shardproof_protocol::api::Credit;
use shardproof_prover::Step;

use crate::lone::OnS3;
use crate::mending::rogue;
use crate::service::{SMALL, Service, Shape, eventually};

#[tokio::test]
async fn a_cancelled_run_pays_honest_work_and_convicts_garbage_though_its_leader_restarts() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let operator = service.cluster.operator().unwrap();
    for (batch, behaviour, credit) in
        [(0, "honest", Credit::Used), (1, "garbage", Credit::Forfeited)]
    {
        service.cluster.fleet.add(rogue(&format!("{behaviour},wait:1000"))).unwrap();
        let worker = service.cluster.fleet.workers().pop().unwrap();
        service.submit(batch, batch).await.unwrap();
        let status = async || service.alice.status(batch).await.unwrap();
        eventually("a barrier", async || status().await.barriers_passed > 0).await;
        worker.process.kill();
        service.alice.cancel(batch).await.unwrap();
        service.alice.skip(batch).await.unwrap();
        service.cluster.coordinators[0].process.restart().unwrap();

        service.await_receipts(batch as usize + 1).await;
        let receipt = operator.receipts(batch).await.unwrap().remove(0).receipt.receipt;
        let lines = receipt.workers.iter().flat_map(|account| &account.lines);
        assert_eq!(lines.map(|line| line.credit).collect::<BTreeSet<_>>(), [credit].into());
        assert_eq!(operator.verdicts(0).await.unwrap().len() as u64, batch);
    }
    check_evidence(&operator, &operator.verdicts(0).await.unwrap()[0]).await.unwrap();
}

#[tokio::test]
async fn other_workers_repeat_a_step_to_find_a_run_on_another_witness() {
    let service =
        Service::start(Shape { workers: 0, flags: "--spread --no-hedging", ..SMALL }).await;
    let (operator, fleet) = (service.cluster.operator().unwrap(), &service.cluster.fleet);
    fleet.add([rogue("other-witness"), vec![Role::Worker; 3]].concat()).unwrap();
    await_workers(&operator, 4).await.unwrap();
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
    let (verdicts, liar) = (operator.verdicts(0).await.unwrap(), fleet.workers()[0].address);
    assert!(verdicts.iter().map(|verdict| verdict.worker).eq([liar]), "{verdicts:?}");
    let spans = service.alice.timeline(0).await.unwrap().spans;
    let first = || spans.iter().filter(|span| span.attempt == 1);
    let lied_in: BTreeSet<_> =
        first().filter(|s| s.worker == liar && s.barrier == 0).map(|s| s.chunk).collect();
    assert!(first().any(|span| lied_in.contains(&span.chunk) && span.worker != liar), "{spans:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_liar_that_leaves_at_its_leaders_crash_is_named_if_its_lie_changed_a_challenge() {
    assert_eq!(crash_after_a_false_table(true).await, (2, 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lie_that_is_lost_with_its_leader_has_changed_no_challenge() {
    // Its signature was committed beside the write that never landed, and convicts all the same.
    assert_eq!(crash_after_a_false_table(false).await, (1, 1));
}

/// The only worker lies in a barrier whose replies go to the bucket. Once they are on their way, or
/// have arrived, the leader dies and the liar leaves for good. Returns how many challenges for the
/// next step the workers have seen, and how many verdicts there are.
async fn crash_after_a_false_table(is_stored: bool) -> (usize, usize) {
    let site = OnS3::start(Shape {
        log_gates: 12,
        log_chunk: 8,
        workers: 0,
        flags: "--mark-lag 0",
        ..SMALL
    })
    .await;
    let (service, control) = (&site.service, site.service.folder.path("control"));
    let logging = |flag: String| vec![Role::Rogue(vec!["--log-requests".into(), flag])];
    fs::write(&control, "lie:table").unwrap();
    service.cluster.fleet.add(logging(format!("--control={}", control.display()))).unwrap();
    let liar = service.cluster.fleet.workers().remove(0);
    let is_on_its_way = Arc::new(AtomicBool::new(false));
    let (has_come, logs) = (is_on_its_way.clone(), service.cluster.logs());
    site.bucket.meddle(move |line| {
        (line.starts_with("PUT") && line.contains("_journals")).then_some(())?;
        // An earlier barrier's replies may go to the bucket too.
        read_logs(&logs).unwrap().iter().find(|record| record.event == Event::Lie)?;
        // The attempt must not end, or this leader would find the liar.
        if !has_come.swap(true, SeqCst) {
            fs::write(&control, "wait:600000").unwrap();
        }
        (!is_stored).then_some(Meddling::GiveUp(Duration::from_secs(600)))
    });
    let logged = |event, step| {
        let records = read_logs(&service.cluster.logs()).unwrap().into_iter();
        let wanted = records.filter(|record| (record.event, record.step) == (event, step));
        wanted.map(|record| record.challenges).collect::<BTreeSet<_>>().len()
    };

    service.submit(0, 0).await.unwrap();
    eventually("the replies' write", async || is_on_its_way.load(SeqCst)).await;
    assert_eq!(logged(Event::Lie, Step::Table), 1);
    if is_stored {
        eventually("the next challenge", async || logged(Event::Seen, Step::Open) > 0).await;
    } else {
        // A challenge that does not wait for the write gets the time to arrive.
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    site.coordinator().process.kill();
    liar.process.kill();
    site.bucket.meddle(|_| None);
    site.coordinator().process.restart().unwrap();
    service.cluster.fleet.add(logging("--behaviour=honest".into())).unwrap();
    service.proved(0, 0).await;

    service.await_receipts(1).await;
    let operator = service.cluster.operator().unwrap();
    let verdicts = operator.verdicts(0).await.unwrap();
    for verdict in &verdicts {
        assert_eq!(verdict.worker, liar.address);
        check_evidence(&operator, verdict).await.unwrap();
    }
    (logged(Event::Seen, Step::Open), verdicts.len())
}
