//! A market takes a ticket back.

use std::time::Duration;

use futures::{SinkExt, channel::mpsc};
use serde_json::json;
use shardproof_lab::cluster::credentials::CA;
use shardproof_lab::process::Launch;
use shardproof_protocol::api::WorkerState;
use shardproof_protocol::wire::{VOUCHER_PREFIX, pb};
use shardproof_protocol::{Hello, Identity, Order, Reply, Report, Ticket};
use shardproof_system::KeyFile;
use shardproof_worker::fixture::{Dialer, read_authorities};

use crate::lone::OnS3;
use crate::service::{SMALL, Service, Shape, eventually};

#[tokio::test]
async fn a_revoked_ticket_ends_its_session_and_outlasts_the_leader_and_a_later_one_admits() {
    let market = Identity::generate();
    let flags = format!("--market {}", market.address()).leak();
    let service = Service::start(Shape { workers: 0, flags, ..SMALL }).await;
    let (folder, operator) = (&service.folder, service.cluster.operator().unwrap());
    let address = Identity::load_or_create(folder.path("identity")).unwrap().address();
    let issue = |expires| {
        service
            .file("ticket", json!(Ticket::issue(&market, address, expires)).to_string().as_bytes())
    };
    let worker = Launch::new(env!("CARGO_BIN_EXE_shardproof"), folder.path("worker.log"))
        .args(["worker", "--threads", "1", "--coordinators", &service.cluster.gateways()[0]])
        .flag("--ca", service.cluster.credentials.file(CA))
        .flag("--dir", folder.path(""))
        .flag("--ticket", issue(1 << 40))
        .start()
        .unwrap();
    let is_in = async || operator.workers().await.unwrap().iter().any(|worker| worker.connected);
    eventually("it joins", is_in).await;

    let (url, token) = (&service.cluster.urls()[0], service.token("market"));
    folder.run(0, &format!("revoke --ticket ticket --url {url} --token {token}"));
    let refusals = || std::fs::read_to_string(worker.log()).unwrap().matches("revoked").count();
    eventually("it is out", async || refusals() == 1 && !is_in().await).await;

    service.cluster.coordinators[0].process.restart().unwrap();
    worker.restart().unwrap();
    eventually("the next leader refuses it", async || refusals() >= 2).await;
    assert_eq!(operator.workers().await.unwrap(), []);

    issue((1 << 40) + 1);
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
}

/// A worker gets vouchers with its first request. Then it lies, or loses its ticket.
async fn its_vouchers_are_void(lies: bool) {
    let (market, worker) = (Identity::generate(), Identity::generate());
    let flags = format!("--market {}", market.address()).leak();
    let site = OnS3::ordinary(Shape { workers: 0, flags, ..SMALL }).await;
    let (service, ticket) = (&site.service, Ticket::issue(&market, worker.address(), 1 << 40));
    let ticket = Some(service.file("ticket", json!(ticket).to_string().as_bytes()));
    let authorities = read_authorities(&service.cluster.credentials.file(CA)).unwrap();
    let dialer = Dialer::new(&service.cluster.gateways()[0], &authorities, worker.clone(), ticket);
    let (dialer, (mut reports, outbound)) = (dialer.unwrap(), mpsc::channel::<pb::FromWorker>(8));
    service.submit(0, 0).await.unwrap();
    let mut line = dialer.dial().await.unwrap();
    let mut orders = line.client.session(line.login.call(outbound)).await.unwrap().into_inner();
    reports.send(Hello { threads: 1, ..Hello::default() }.into()).await.unwrap();
    let (request, sources) = loop {
        let beat = Report::Heartbeat { link_bytes_per_s: None, cpu_us: 0, peak_memory_bytes: 0 };
        reports.send(beat.into()).await.unwrap();
        let order = orders.message().await.unwrap().unwrap().into_order();
        if let Ok(Order::Assign { request, sources, .. }) = order {
            break (request, sources);
        }
    };
    let is_honoured = async |at: usize| {
        let (mut line, voucher) = (dialer.dial().await.unwrap(), sources[at].key.clone());
        let wanted = pb::Wanted { voucher, ..pb::Wanted::new(sources[at].digest, None) };
        line.client.fetch(line.login.call(wanted)).await.is_ok()
    };
    assert!(is_honoured(0).await);

    let (url, token) = (&service.cluster.urls()[0], service.token("market"));
    if lies {
        let lie = Reply::sign(&worker, request.digest(), "junk".into());
        reports.send(Report::Reply(lie).into()).await.unwrap();
        let operator = service.cluster.operator().unwrap();
        let is_banned = async || operator.workers().await.unwrap()[0].state == WorkerState::Faulty;
        eventually("its ban", is_banned).await;
    } else {
        service.folder.run(0, &format!("revoke --ticket ticket --url {url} --token {token}"));
    }
    // Looking earlier would use the voucher up.
    tokio::time::sleep(Duration::from_secs(15)).await;
    assert!(sources[1].key.starts_with(VOUCHER_PREFIX) && !is_honoured(1).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_voucher_outlives_a_ban_or_a_revocation() {
    let both = futures::future::join(its_vouchers_are_void(true), its_vouchers_are_void(false));
    tokio::time::timeout(Duration::from_secs(240), both).await.unwrap();
}
