//! A real worker joins, fetches, follows the leader and leaves.

use std::time::Duration;

use shardproof_coordinator::gateway::GatewayConfig;
use shardproof_lab::stores::Stores;
use shardproof_protocol::{Dropped, Hello, Order, Recall, Report, Source};
use shardproof_store::Blobs;
use shardproof_worker::fixture::{RUN, digests};
use shardproof_worker::{Action, Core, Departure, Event, Logic};

use crate::patiently;
use crate::rig::{Coordinator, STORE, Site, filled, wires};

#[tokio::test]
async fn a_worker_drains_and_comes_back_with_its_identity_and_its_keys() {
    patiently(async {
        let site = Site::new();
        let coordinator = Coordinator::start(site.open_admission()).await;
        let (mut joins, worker) = (coordinator.lead(1), site.worker(&[&coordinator]));
        let mut first = joins.recv().await.unwrap();
        first.expect_truth(&wires(0)).await;
        first.orders.send(Order::Ping).await.unwrap();
        assert_eq!(first.report().await, Some(Report::Pong));
        worker.drain.send(()).unwrap();
        assert_eq!((first.report().await, first.report().await), (Some(Report::Draining), None));
        assert_eq!(worker.departure.await.unwrap(), Departure::Drained);
        assert!(!site.dir.path().join("worker/slices").exists());

        let _again = site.worker(&[&coordinator]);
        let second = joins.recv().await.unwrap();
        assert_eq!((second.worker, second.hello.keys.len()), (first.worker, 2));
        assert_eq!(site.dir.path().join("worker/slices").read_dir().unwrap().count(), 0);
    })
    .await;
}

#[tokio::test]
async fn a_worker_hands_a_slice_back_until_its_run_is_released() {
    patiently(async {
        let site = Site::new();
        let coordinator = Coordinator::start(site.open_admission()).await;
        let (mut joins, _worker) = (coordinator.lead(1), site.worker(&[&coordinator]));
        let mut session = joins.recv().await.unwrap();
        session.expect_truth(&wires(0)).await;
        let recall = Recall { run: RUN, slice: digests(&wires(0))[2], offset: 3 };
        for piece in [STORE.0[&recall.slice].slice(3..), Default::default()] {
            session.orders.send(Order::Recall(recall)).await.unwrap();
            assert_eq!(session.report().await, Some(Report::Recalled(recall, piece)));
            session.orders.send(Order::Release { run: RUN }).await.unwrap();
        }
    })
    .await;
}

#[tokio::test]
async fn a_worker_that_is_no_longer_admitted_deletes_its_slices() {
    patiently(async {
        let site = Site::new();
        let market = GatewayConfig {
            market: Some(<_>::default()),
            open_admission: false,
            ..site.open_admission()
        };
        let (open, closed) =
            (Coordinator::start(site.open_admission()).await, Coordinator::start(market).await);
        let (mut joins, _worker) = (open.lead(1), site.worker(&[&open, &closed]));
        let mut session = joins.recv().await.unwrap();
        session.expect_truth(&wires(0)).await;
        let slices = || site.dir.path().join("worker/slices").read_dir().unwrap().count();
        assert!(slices() > 0);
        open.resign();
        while slices() > 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

/// It says `Prefetched` as it begins a request, and never ends one.
struct Endless(Core);

impl Logic for Endless {
    fn hello(&self) -> Hello {
        self.0.hello()
    }

    fn handle(&mut self, now: Duration, event: Event) -> Vec<Action> {
        let hold = |action| match action {
            Action::Compute(_) => Action::Report(Report::Prefetched),
            other => other,
        };
        self.0.handle(now, event).into_iter().map(hold).collect()
    }
}

#[tokio::test]
async fn a_worker_hands_back_its_queue_and_leaves_within_its_notice_whatever_it_has_in_hand() {
    patiently(async {
        let site = Site::new();
        let coordinator = Coordinator::start(site.open_admission()).await;
        let mut joins = coordinator.lead(1);
        let worker = site.wrapped_worker(&[&coordinator], Duration::from_millis(200), Endless);
        let mut session = joins.recv().await.unwrap();
        session.assign(&wires(0)).await;
        assert_eq!(session.report().await, Some(Report::Prefetched));
        session.assign(&wires(1)).await;
        session.orders.send(Order::Ping).await.unwrap();
        assert_eq!(session.report().await, Some(Report::Pong));

        worker.drain.send(()).unwrap();
        assert_eq!(session.report().await, Some(Report::Draining));
        let queued = Report::Dropped { request: wires(1).digest(), why: Dropped::Draining };
        assert_eq!((session.report().await, session.report().await), (Some(queued), None));
        assert_eq!(worker.departure.await.unwrap(), Departure::Drained);
    })
    .await;
}

#[tokio::test]
async fn a_worker_follows_the_latest_term_while_older_leaders_hold_on() {
    patiently(async {
        let site = Site::new();
        let old = Coordinator::start(site.open_admission()).await;
        let new = Coordinator::start(site.open_admission()).await;
        let (mut old_joins, _worker) = (old.lead(1), site.worker(&[&old, &new]));
        let mut before = old_joins.recv().await.unwrap();
        before.expect_truth(&wires(0)).await;

        let mut new_joins = new.lead(2);
        let mut after = new_joins.recv().await.unwrap();
        assert_eq!((before.report().await, &after.hello.chunks), (None, &vec![(RUN, 0)]));
        // The old leader goes on offering its term each time that the worker dials it.
        tokio::time::sleep(Duration::from_secs(1)).await;
        after.expect_truth(&wires(1)).await;
        assert!(old_joins.is_empty() && new_joins.is_empty());
    })
    .await;
}

#[tokio::test]
async fn a_banned_worker_stops() {
    patiently(async {
        let site = Site::new();
        let coordinator = Coordinator::start(site.open_admission()).await;
        let (mut joins, worker) = (coordinator.lead(1), site.worker(&[&coordinator]));
        let session = joins.recv().await.unwrap();
        drop(joins);
        session.orders.send(Order::Dismiss { reason: "convicted".into() }).await.unwrap();
        assert_eq!(worker.departure.await.unwrap(), Departure::Banned("banned".into()));
    })
    .await;
}

#[tokio::test]
async fn a_worker_reads_s3_itself_and_asks_the_coordinator_when_that_fails() {
    patiently(async {
        let site = Site::new();
        let stores = Stores::start(&site.dir.path().join("stores")).await.unwrap();
        let (_, s3) = stores.config().open().await.unwrap();
        let s3 = filled(s3).await;
        // The coordinator can supply only the one key that is damaged in S3.
        let (damaged, relayed) = (digests(&wires(1))[1], Blobs::in_memory());
        s3.put(&damaged.to_string(), "damaged".into()).await.unwrap();
        relayed.put(&damaged.to_string(), STORE.0[&damaged].clone()).await.unwrap();

        let coordinator = Coordinator::on(site.open_admission(), s3, relayed);
        let (mut joins, _worker) = (coordinator.lead(1), site.worker(&[&coordinator]));
        let mut session = joins.recv().await.unwrap();
        session.expect_truth(&wires(0)).await;
        session.expect_truth(&wires(1)).await;
    })
    .await;
}

#[tokio::test]
async fn a_worker_asks_the_coordinator_when_its_url_names_a_node_that_lacks_the_blob() {
    patiently(async {
        let site = Site::new();
        let stores = Stores::start(&site.dir.path().join("stores")).await.unwrap();
        let (_, s3) = stores.config().open().await.unwrap();
        let slice = digests(&wires(0))[2];
        s3.put(&slice.to_string(), STORE.0[&slice].clone()).await.unwrap();

        let coordinator =
            Coordinator::on(site.open_admission(), s3, filled(Blobs::in_memory()).await);
        let (mut joins, _worker) = (coordinator.lead(1), site.worker(&[&coordinator]));
        joins.recv().await.unwrap().expect_truth(&wires(0)).await;
    })
    .await;
}

/// Another tenant names its own slices after this request's shard and slice, and is asked for later.
#[tokio::test]
async fn a_false_slice_does_not_stand_in_for_another_tenants_inputs() {
    patiently(async {
        let site = Site::new();
        let coordinator = Coordinator::start(site.open_admission()).await;
        let (mut joins, _worker) = (coordinator.lead(1), site.worker(&[&coordinator]));
        let (mut session, [shard, _, slice]) = (joins.recv().await.unwrap(), digests(&wires(0)));
        session.assign(&wires(0)).await;
        for (run, stolen) in (2..10).zip([shard, slice].into_iter().cycle()) {
            let mut request = wires(1);
            request.job.run.0[0] = run;
            let mut order = STORE.assign(&request, 9);
            let Order::Assign { sources, .. } = &mut order else { unreachable!() };
            sources[2].digest = stolen;
            session.orders.send(order).await.unwrap();
        }
        loop {
            match session.report().await.unwrap() {
                Report::Reply(reply) if reply.request() == wires(0).digest() => break,
                Report::Dropped { request, .. } => assert_ne!(request, wires(0).digest()),
                _ => {}
            }
        }
    })
    .await;
}

/// As when a worker has lost inputs that it was thought to hold.
#[tokio::test]
async fn an_order_with_bare_sources_grants_its_keys_and_only_the_slices_that_were_named() {
    patiently(async {
        let (site, blobs) = (Site::new(), filled(Blobs::in_memory()).await);
        for key in &digests(&wires(0))[..2] {
            let name = shardproof_coordinator::keys::key(*key);
            blobs.put(&name, STORE.0[key].clone()).await.unwrap();
        }
        let coordinator = Coordinator::on(site.open_admission(), blobs.clone(), blobs);
        let (mut joins, _worker) = (coordinator.lead(1), site.worker(&[&coordinator]));
        let mut session = joins.recv().await.unwrap();
        let mut is_answered = async |change: fn(&mut [Source])| {
            let mut order = STORE.assign(&wires(0), 0);
            let Order::Assign { sources, .. } = &mut order else { unreachable!() };
            change(sources);
            session.orders.send(order).await.unwrap();
            loop {
                match session.report().await.unwrap() {
                    Report::Reply(_) => return true,
                    Report::Dropped { .. } => return false,
                    _ => {}
                }
            }
        };
        let bare = |all: &mut [Source]| all.iter_mut().for_each(|it| it.key.clear());
        assert!(!is_answered(bare).await);
        // This names the slice. It is too large for the worker, which therefore fetches nothing.
        let huge = |all: &mut [Source]| (all[0].digest.0, all[0].bytes) = ([0; 32], 1 << 60);
        assert!(!is_answered(huge).await);
        assert!(is_answered(bare).await);
    })
    .await;
}

/// So it is when a whole fleet dials at once, and each connection pushes out an earlier one.
#[tokio::test]
async fn a_worker_that_gets_no_second_connection_fetches_over_its_session() {
    patiently(async {
        let site = Site::new();
        let mut coordinator = Coordinator::start(site.open_admission()).await;
        let door = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("https://{}", door.local_addr().unwrap());
        let gateway = std::mem::replace(&mut coordinator.url, url).replace("https://", "");
        tokio::spawn(async move {
            let mut first = door.accept().await?.0;
            drop(door);
            let mut onward = tokio::net::TcpStream::connect(gateway).await?;
            tokio::io::copy_bidirectional(&mut first, &mut onward).await
        });
        let (mut joins, _worker) = (coordinator.lead(1), site.worker(&[&coordinator]));
        joins.recv().await.unwrap().expect_truth(&wires(0)).await;
    })
    .await;
}
