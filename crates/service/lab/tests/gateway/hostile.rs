//! Strangers and workers try to get in, to read what is not theirs, and to speak for others.

use std::time::{Duration, Instant, UNIX_EPOCH};

use futures::TryStreamExt;
use shardproof_coordinator::gateway::GatewayConfig;
use shardproof_digest::Digest;
use shardproof_lab::damage::Lone;
use shardproof_lab::stores::Stores;
use shardproof_protocol::wire::{MAX_LISTED, MAX_MESSAGE_BYTES, pb};
use shardproof_protocol::{Hello, Id, Identity, Order, Reply, Report, Source, Ticket};
use shardproof_store::{Blobs, part_key};
use shardproof_system::KeyFile;
use shardproof_worker::fixture::{Line, RUN, digests};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tonic::{Code, Streaming};

use crate::patiently;
use crate::rig::{Coordinator, Joined, STORE, Site, filled, wires};

/// A worker's end of a session, without a worker.
pub struct Raw {
    reports: futures::channel::mpsc::UnboundedSender<pb::FromWorker>,
    pub orders: Streaming<pb::ToWorker>,
}

pub async fn join(line: &Line) -> Result<Raw, Code> {
    let (reports, outbound) = futures::channel::mpsc::unbounded();
    reports.unbounded_send(Hello::default().into()).unwrap();
    let call = line.client.clone().session(line.login.call(outbound)).await;
    let mut orders = call.map_err(|status| status.code())?.into_inner();
    orders.message().await.unwrap().unwrap().into_welcome().unwrap();
    Ok(Raw { reports, orders })
}

async fn fetch(line: &Line, digest: Digest) -> Result<Digest, Code> {
    fetch_for(line, digest, None).await
}

/// A slice is wanted for a run, and a key for none.
async fn fetch_for(line: &Line, digest: Digest, run: Option<Id>) -> Result<Digest, Code> {
    let wanted = line.login.call(pb::Wanted::new(digest, run));
    let pieces = line.client.clone().fetch(wanted).await.map_err(|status| status.code())?;
    Ok(Digest::of(&pieces.into_inner().map_ok(|piece| piece.data).try_concat().await.unwrap()))
}

#[tokio::test]
async fn only_a_valid_ticket_opens_a_markets_gateway() {
    patiently(async {
        let (site, market, worker) = (Site::new(), Identity::generate(), Identity::generate());
        let config = GatewayConfig {
            market: Some(market.address()),
            open_admission: false,
            ..site.open_admission()
        };
        let coordinator = Coordinator::start(config).await;
        let _joins = coordinator.lead(1);
        let refused = Some(Code::Unauthenticated);
        for (ticket, expected) in [
            (None, refused),
            (Some(Ticket::issue(&worker, worker.address(), u64::MAX)), refused),
            (Some(Ticket::issue(&market, market.address(), u64::MAX)), refused),
            (Some(Ticket::issue(&market, worker.address(), 1)), refused),
            (Some(Ticket::issue(&market, worker.address(), u64::MAX)), None),
        ] {
            let file = site.dir.path().join("ticket");
            std::fs::write(&file, serde_json::to_vec(&ticket).unwrap()).unwrap();
            let line = site.dial(&coordinator.url, &worker, ticket.map(|_| file)).await.unwrap();
            assert_eq!(join(&line).await.err(), expected);
        }
    })
    .await;
}

#[tokio::test]
async fn a_login_cannot_be_replayed_or_relayed_and_a_false_coordinator_gets_none() {
    patiently(async {
        let (site, victim) = (Site::new(), Identity::generate());
        let real = Coordinator::start(site.open_admission()).await;
        let accomplice = Coordinator::start(site.open_admission()).await;
        let _joins = real.lead(1);
        for overheard_at in [&real, &accomplice] {
            let login = site.dial(&overheard_at.url, &victim, None).await.unwrap().login;
            let own = site.dial(&real.url, &Identity::generate(), None).await.unwrap();
            assert_eq!(join(&Line { login, ..own }).await.err(), Some(Code::Unauthenticated));
        }
        let elsewhere = Site::new();
        let impostor = Coordinator::start(elsewhere.open_admission()).await;
        assert!(site.dial(&impostor.url, &victim, None).await.is_err());
    })
    .await;
}

#[tokio::test]
async fn a_worker_fetches_only_what_it_was_assigned_and_only_while_that_lasts() {
    patiently(async {
        let site = Site::new();
        let coordinator = Coordinator::start(site.open_admission()).await;
        let mut joins = coordinator.lead(1);
        let line = site.dial(&coordinator.url, &Identity::generate(), None).await.unwrap();
        let neighbour = site.dial(&coordinator.url, &Identity::generate(), None).await.unwrap();
        let (mut raw, session) = (join(&line).await.unwrap(), joins.recv().await.unwrap());
        let (_also, _joined) = (join(&neighbour).await.unwrap(), joins.recv().await.unwrap());
        let (own @ [shard, _, slice], [.., other_slice]) = (digests(&wires(0)), digests(&wires(1)));
        let denied = Err(Code::PermissionDenied);
        assert_eq!(fetch_for(&line, slice, Some(RUN)).await, denied);

        session.assign(&wires(0)).await;
        let order = raw.orders.message().await.unwrap().unwrap().into_order().unwrap();
        assert!(matches!(order, Order::Assign { sources, .. } if sources[2].key.is_empty()));
        for (digest, run) in STORE.0.keys().flat_map(|&it| [(it, None), (it, Some(RUN))]) {
            let assigned = own.contains(&digest) && run.is_some() == (digest == slice);
            let expected = if assigned { Ok(digest) } else { denied };
            assert_eq!(fetch_for(&line, digest, run).await, expected);
            assert_eq!(fetch_for(&neighbour, digest, run).await, denied);
        }
        assert_ne!(slice, other_slice);

        session.orders.send(Order::Release { run: RUN }).await.unwrap();
        raw.orders.message().await.unwrap();
        assert_eq!(fetch_for(&line, slice, Some(RUN)).await, denied);
        assert_eq!(fetch(&line, shard).await, Ok(shard));
        session.orders.send(Order::Dismiss { reason: "banned".into() }).await.unwrap();
        while raw.orders.message().await.is_ok() {}
        assert_eq!(fetch(&line, shard).await, denied);
    })
    .await;
}

#[tokio::test]
async fn a_reply_by_another_key_or_of_too_many_bytes_ends_the_session_unheard() {
    patiently(async {
        let (site, worker) = (Site::new(), Identity::generate());
        let coordinator = Coordinator::start(site.open_admission()).await;
        let mut joins = coordinator.lead(1);
        let reply =
            |by, bytes| Report::Reply(Reply::sign(by, Digest::default(), vec![0; bytes].into()));
        for bad in [reply(&Identity::generate(), 1), reply(&worker, MAX_MESSAGE_BYTES)] {
            let line = site.dial(&coordinator.url, &worker, None).await.unwrap();
            let (raw, mut session) = (join(&line).await.unwrap(), joins.recv().await.unwrap());
            let good = Report::Reply(Reply::sign(&worker, Digest::default(), "any bytes".into()));
            raw.reports.unbounded_send(good.clone().into()).unwrap();
            raw.reports.unbounded_send(bad.into()).unwrap();
            assert_eq!((session.report().await, session.report().await), (Some(good), None));
        }
    })
    .await;
}

#[tokio::test]
async fn the_longest_true_answer_is_heard() {
    patiently(async {
        let (site, worker) = (Site::new(), Identity::generate());
        let coordinator = Coordinator::start(site.open_admission()).await;
        let mut joins = coordinator.lead(1);
        let line = site.dial(&coordinator.url, &worker, None).await.unwrap();
        let (raw, mut session) = (join(&line).await.unwrap(), joins.recv().await.unwrap());
        // The bound of `docs/chunks.md`, after a status byte.
        let answer = Reply::sign(&worker, Digest::default(), vec![0; 1 + (512 << 10)].into());
        let reply = Report::Reply(answer);
        raw.reports.unbounded_send(reply.clone().into()).unwrap();
        assert!(session.report().await == Some(reply));
    })
    .await;
}

#[tokio::test]
async fn idle_strangers_cannot_keep_a_worker_out() {
    patiently(async {
        let site = Site::new();
        let config = GatewayConfig { max_strangers: 4, ..site.open_admission() };
        let coordinator = Coordinator::start(config).await;
        let mut idlers = Vec::new();
        for _ in 0..64 {
            let address = coordinator.url.trim_start_matches("https://");
            idlers.push(TcpStream::connect(address).await.unwrap());
        }
        let (mut joins, _worker) = (coordinator.lead(1), site.worker(&[&coordinator]));
        joins.recv().await.unwrap().expect_truth(&wires(0)).await;
        for idler in &mut idlers[..60] {
            assert_eq!(idler.read(&mut [0]).await.unwrap_or(0), 0);
        }
    })
    .await;
}

#[tokio::test]
async fn a_session_ends_with_its_ticket_and_a_stranger_is_shown_out() {
    patiently(async {
        let (site, market) = (Site::new(), Identity::generate());
        let config = GatewayConfig {
            market: Some(market.address()),
            open_admission: false,
            ..site.open_admission()
        };
        let coordinator = Coordinator::start(config).await;
        let mut joins = coordinator.lead(1);
        let mut enter = async |expires| {
            let (worker, file) = (Identity::generate(), site.dir.path().join("ticket"));
            let ticket = Ticket::issue(&market, worker.address(), expires);
            std::fs::write(&file, serde_json::to_vec(&ticket).unwrap()).unwrap();
            let line = site.dial(&coordinator.url, &worker, Some(file)).await.unwrap();
            (join(&line).await.unwrap(), joins.recv().await.unwrap(), line)
        };
        let (lasting, mut stays, _line) = enter(u64::MAX).await;
        let shaken = site.dial(&coordinator.url, &Identity::generate(), None).await.unwrap();
        let address = coordinator.url.trim_start_matches("https://");
        let mut silent = TcpStream::connect(address).await.unwrap();
        let expires = UNIX_EPOCH.elapsed().unwrap().as_secs() + 15;
        let (_raw, mut ends, _line) = enter(expires).await;

        assert_eq!(ends.report().await, None);
        assert!(UNIX_EPOCH.elapsed().unwrap().as_secs() >= expires);
        assert_eq!(silent.read(&mut [0]).await.unwrap_or(0), 0);
        // On a connection that was still open, it would be told that it has no ticket.
        assert!(join(&shaken).await.is_err_and(|code| code != Code::Unauthenticated));
        lasting.reports.unbounded_send(Report::Pong.into()).unwrap();
        assert_eq!(stays.report().await, Some(Report::Pong));
    })
    .await;
}

#[tokio::test]
async fn a_flood_of_reports_is_slowed_even_across_connections() {
    patiently(async {
        let (site, worker) = (Site::new(), Identity::generate());
        let coordinator = Coordinator::start(site.open_admission()).await;
        let (mut joins, began) = (coordinator.lead(1), Instant::now());
        let keys = vec![Digest::default(); MAX_LISTED];
        let flood = Report::Cached { gained: keys, lost: Vec::new() };
        for _ in 0..4 {
            let line = site.dial(&coordinator.url, &worker, None).await.unwrap();
            let (raw, mut session) = (join(&line).await.unwrap(), joins.recv().await.unwrap());
            for report in std::iter::repeat_n(flood.clone(), 5).chain([Report::Pong]) {
                raw.reports.unbounded_send(report.into()).unwrap();
            }
            assert_eq!(session.report().await, Some(Report::Pong));
        }
        // 20 lists at a third of a second each, less two seconds of credit.
        assert!(began.elapsed() > Duration::from_secs(4));
    })
    .await;
}

/// A session that has been told to fetch `source`.
async fn granted(
    site: &Site,
    coordinator: &Coordinator,
    joins: &mut UnboundedReceiver<Joined>,
    source: &Source,
) -> (Line, Raw, Joined) {
    let line = site.dial(&coordinator.url, &Identity::generate(), None).await.unwrap();
    let (mut raw, session) = (join(&line).await.unwrap(), joins.recv().await.unwrap());
    session.orders.send(Order::Prefetch { sources: vec![source.clone()] }).await.unwrap();
    raw.orders.message().await.unwrap();
    (line, raw, session)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_downloads_make_nobody_else_wait() {
    patiently(async {
        let (site, blobs) = (Site::new(), Blobs::in_memory());
        let store = async |key: &str, bytes| {
            let blob = vec![7; bytes];
            let source = Source { digest: Digest::of(&blob), key: key.into(), bytes: bytes as u64 };
            blobs.put(key, blob.into()).await.unwrap();
            source
        };
        let (large, small) = (store("large", 64 << 20).await, store("small", 1 << 20).await);
        let coordinator = Coordinator::on(site.open_admission(), blobs.clone(), blobs);
        let (mut joins, mut hogs, mut readers) = (coordinator.lead(1), Vec::new(), JoinSet::new());
        for _ in 0..3 {
            let (line, raw, session) = granted(&site, &coordinator, &mut joins, &large).await;
            for _ in 0..4 {
                let wanted = line.login.call(pb::Wanted::new(large.digest, None));
                let mut pieces = line.client.clone().fetch(wanted).await.unwrap().into_inner();
                readers.spawn(async move {
                    while pieces.message().await.unwrap().is_some() {
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                });
            }
            hogs.push((raw, session));
        }
        let others = async {
            for _ in 0..8 {
                let (line, _raw, _session) = granted(&site, &coordinator, &mut joins, &small).await;
                assert_eq!(fetch(&line, small.digest).await, Ok(small.digest));
            }
        };
        // A time in which the whole process stands still counts as one tick.
        let four_seconds = async {
            let mut ticks = tokio::time::interval(Duration::from_millis(100));
            ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
            for _ in 0..=40 {
                ticks.tick().await;
            }
        };
        tokio::select! {
            () = others => {}
            () = four_seconds => panic!("the others have waited"),
        }
        assert!(readers.try_join_next().is_none(), "the slow are still being served");
    })
    .await;
}

#[tokio::test]
async fn an_order_waits_for_no_store_and_brings_its_own_slice_once_and_no_other() {
    order_beside_a_frozen_store(true).await;
}

#[tokio::test]
async fn nor_for_one_that_has_never_answered_and_of_that_it_has_no_url() {
    order_beside_a_frozen_store(false).await;
}

async fn order_beside_a_frozen_store(has_answered: bool) {
    patiently(async {
        let site = Site::new();
        let stores = Stores::start(&site.dir.path().join("stores")).await.unwrap();
        let (_, s3) = stores.config().open().await.unwrap();
        if has_answered {
            until_it_has_urls(&s3).await;
        }
        stores.garage.iter().for_each(|node| node.freeze());
        let slice = STORE.0[&digests(&wires(0))[2]].to_vec();
        s3.hold("pack", [b"another's", &slice[..], b"another's"].concat().into());
        let mut order = STORE.assign(&wires(0), 0);
        let Order::Assign { sources, .. } = &mut order else { unreachable!() };
        sources[2].key = part_key("pack", 9..9 + slice.len() as u64);

        let coordinator = Coordinator::on(site.open_admission(), s3.clone(), s3);
        let mut joins = coordinator.lead(1);
        let line = site.dial(&coordinator.url, &Identity::generate(), None).await.unwrap();
        let (mut raw, session) = (join(&line).await.unwrap(), joins.recv().await.unwrap());
        for expected in [Some(slice), None] {
            session.orders.send(order.clone()).await.unwrap();
            let mut message = raw.orders.message().await.unwrap().unwrap();
            assert_eq!(message.take_enclosed(), [None, None, expected]);
            let Ok(Order::Assign { sources, .. }) = message.into_order() else { panic!() };
            assert_eq!(sources[0].key.starts_with("http"), has_answered);
            assert!(sources[2].key.is_empty());
        }
    })
    .await;
}

#[tokio::test]
async fn a_key_has_one_place_in_the_queue_for_sessions() {
    patiently(async {
        let (site, hog) = (Site::new(), Identity::generate());
        let config = GatewayConfig { max_workers: 16, ..site.open_admission() };
        let coordinator = Coordinator::start(config).await;
        let _joins = coordinator.lead(1);
        let mut lines = Vec::new();
        for _ in 0..48 {
            lines.push(site.dial(&coordinator.url, &hog, None).await.unwrap());
        }
        let call = |line: Line| async move {
            let hello = futures::stream::pending::<pb::FromWorker>();
            line.client.clone().session(line.login.call(hello)).await.err()
        };
        // Sixteen get in at once, and the rest would wait for twenty seconds.
        let calls: JoinSet<_> = lines.into_iter().map(call).collect();
        let refusals = calls.join_all().await.into_iter().flatten();
        assert!(refusals.filter(|why| why.message().contains("already")).count() > 0);
    })
    .await;
}

/// On a busy machine a coordinator's first question to the store can time out.
async fn until_it_has_urls(s3: &shardproof_store::Blobs) {
    let found = async {
        while s3.presign_rationed_get("probe", Duration::from_secs(1)).await.is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! { () = found => {}, () = s3.find_rations() => {} }
}

/// How many of 40 downloads one order's URL serves.
async fn downloads_for_one_order(site: &Site, s3: shardproof_store::Blobs) -> usize {
    let s3 = filled(s3).await;
    let coordinator = Coordinator::on(site.open_admission(), s3.clone(), s3);
    let mut joins = coordinator.lead(1);
    let line = site.dial(&coordinator.url, &Identity::generate(), None).await.unwrap();
    let (mut raw, session) = (join(&line).await.unwrap(), joins.recv().await.unwrap());
    session.assign(&wires(0)).await;
    let order = raw.orders.message().await.unwrap().unwrap().into_order().unwrap();
    let Order::Assign { sources, .. } = order else { panic!("it is another order") };
    let mut downloads = 0;
    for _ in 0..40 {
        let got = reqwest::get(&sources[0].key).await;
        downloads += usize::from(got.is_ok_and(|it| it.status().is_success()));
    }
    downloads
}

#[tokio::test]
async fn one_order_does_not_let_a_stranger_download_without_end() {
    patiently(async {
        let site = Site::new();
        let stores = Stores::start(&site.dir.path().join("stores")).await.unwrap();
        let s3 = stores.config().open().await.unwrap().1;
        until_it_has_urls(&s3).await;
        let downloads = downloads_for_one_order(&site, s3).await;
        assert!((1..=4).contains(&downloads), "one URL served {downloads} downloads");
    })
    .await;
}

#[tokio::test]
async fn nor_does_it_on_another_s3() {
    patiently(async {
        let site = Site::new();
        let s3 = Lone::seaweedfs(site.dir.path()).await.unwrap();
        let stores = Lone::config(site.dir.path(), "unused", &s3.address);
        let downloads = downloads_for_one_order(&site, stores.open().await.unwrap().1).await;
        assert!(downloads <= 4, "one URL served {downloads} downloads");
    })
    .await;
}
