//! A real leader whose marks are slow.

use std::time::Duration;

use futures::{SinkExt, channel::mpsc};
use shardproof_lab::cluster::credentials::CA;
use shardproof_lab::damage::Meddling;
use shardproof_protocol::wire::{VOUCHER_PREFIX, pb};
use shardproof_protocol::{Hello, Identity, Order, Report};
use shardproof_system::KeyFile;
use shardproof_worker::fixture::{Dialer, read_authorities};

use crate::lone::OnS3;
use crate::service::{SMALL, Service, eventually};

/// Whether a new worker is sent to the bucket for its first keys.
async fn keys_have_urls(service: &Service) -> bool {
    let authorities = read_authorities(&service.cluster.credentials.file(CA)).unwrap();
    let dialer =
        Dialer::new(&service.cluster.gateways()[0], &authorities, Identity::generate(), None);
    let mut line = dialer.unwrap().dial().await.unwrap();
    let (mut reports, outbound) = mpsc::channel::<pb::FromWorker>(8);
    let mut orders = line.client.session(line.login.call(outbound)).await.unwrap().into_inner();
    let hello = Hello { threads: 1, cache_bytes: 1 << 30, ..Hello::default() };
    reports.send(hello.into()).await.unwrap();
    loop {
        let beat = Report::Heartbeat { link_bytes_per_s: None, cpu_us: 0, peak_memory_bytes: 0 };
        reports.send(beat.into()).await.unwrap();
        if let Ok(next) = tokio::time::timeout(Duration::from_millis(250), orders.message()).await
            && let Ok(Order::Prefetch { sources }) = next.unwrap().unwrap().into_order()
        {
            return !sources[0].key.starts_with(VOUCHER_PREFIX);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_marks_turn_the_urls_of_keys_into_vouchers() {
    let site = OnS3::start(SMALL).await;
    let service = &site.service;
    let strain = async {
        eventually("keys have URLs", async || keys_have_urls(service).await).await;
        for batch in 0.. {
            let delay = Duration::from_secs(1 + batch);
            site.bucket.meddle(move |it| it.starts_with("PUT").then_some(Meddling::Delay(delay)));
            service.submit(batch, batch).await.unwrap();
            service.proved(batch, batch).await;
            if !keys_have_urls(service).await {
                break;
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(240), strain).await.expect("they still have URLs");
}
