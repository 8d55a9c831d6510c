//! Workers that do no work try to take the leader's thread, its memory and the fleet's places.

use std::time::Duration;

use futures::{SinkExt, channel::mpsc};
use shardproof_digest::Digest;
use shardproof_lab::cluster::{Role, credentials::CA};
use shardproof_protocol::wire::{MAX_LISTED, pb};
use shardproof_protocol::{Hello, Identity, Report};
use shardproof_system::KeyFile;
use shardproof_worker::fixture::{Dialer, read_authorities};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::service::{SMALL, Service, Shape};

#[derive(Clone, Copy)]
enum Attack {
    /// Gains and loses as many keys as it can.
    Flicker,
    /// Claims as many keys as it can, and comes back under a new identity.
    Rename,
    /// Holds a place, and says nothing more.
    Sit,
}

/// Attacks from so many connections until the result is dropped.
fn flood(service: &Service, attack: Attack, connections: usize) -> JoinSet<()> {
    let authorities = read_authorities(&service.cluster.credentials.file(CA)).unwrap();
    let attacker = |_| {
        let (url, authorities) = (service.cluster.gateways().remove(0), authorities.clone());
        async move {
            loop {
                let dialer = Dialer::new(&url, &authorities, Identity::generate(), None).unwrap();
                if one_identity(dialer, attack).await.is_err() {
                    sleep(Duration::from_millis(20)).await;
                }
            }
        }
    };
    (0..connections).map(attacker).collect()
}

async fn one_identity(dialer: Dialer, attack: Attack) -> anyhow::Result<()> {
    let salt = Identity::generate().address().0;
    let key = |number: usize| Digest::of(&[&salt[..], &number.to_le_bytes()].concat());
    let listed = if matches!(attack, Attack::Sit) { 0 } else { MAX_LISTED };
    let keys: Vec<_> = (0..listed).map(key).collect();
    let mut line = dialer.dial().await?;
    let (mut reports, outbound) = mpsc::channel::<pb::FromWorker>(0);
    let mut orders = line.client.session(line.login.call(outbound)).await?.into_inner();
    orders.message().await?;
    reports.send(Hello { threads: 1, keys: keys.clone(), ..Hello::default() }.into()).await?;
    reports.send(Report::Draining.into()).await?;
    match attack {
        Attack::Flicker => loop {
            reports.send(Report::Cached { gained: vec![], lost: keys.clone() }.into()).await?;
            reports.send(Report::Cached { gained: keys.clone(), lost: vec![] }.into()).await?;
        },
        Attack::Rename => sleep(Duration::from_millis(100)).await,
        Attack::Sit => while orders.message().await?.is_some() {},
    }
    Ok(())
}

/// A worker that first dials during the flood proves some batches.
async fn newcomer_proves(service: &Service) {
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    let prove = async {
        for batch in 0..3 {
            service.submit(batch, batch).await.unwrap();
            service.proved(batch, batch).await;
        }
    };
    timeout(Duration::from_secs(60), prove).await.expect("the flood held the batches up");
}

async fn is_shrugged_off(attack: Attack, connections: usize) {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (_flood, start) = (flood(&service, attack, connections), Instant::now());
    let peak_mib = || service.cluster.coordinator_usage().peak_bytes >> 20;
    while start.elapsed() < Duration::from_secs(10) {
        assert!(peak_mib() < 1024, "the leader has taken {} MiB", peak_mib());
        sleep(Duration::from_millis(100)).await;
    }
    newcomer_proves(&service).await;
    let busy = service.cluster.operator().unwrap().overview().await.unwrap().core_busy_us;
    let share = Duration::from_micros(busy).div_duration_f64(start.elapsed());
    println!("the core was busy {:.0}% of the time, and peaked at {} MiB", 1e2 * share, peak_mib());
    assert!(share < 0.5, "the core was busy for {share} of the time");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn workers_that_only_gain_and_lose_keys_do_not_stop_the_leader() {
    is_shrugged_off(Attack::Flicker, 85).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn workers_that_keep_taking_new_identities_do_not_stop_the_leader() {
    is_shrugged_off(Attack::Rename, 40).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn idle_identities_that_fill_every_place_do_not_keep_a_newcomer_out() {
    let service = Service::start(Shape { workers: 0, flags: "--max-workers 64", ..SMALL }).await;
    let (_flood, operator) =
        (flood(&service, Attack::Sit, 70), service.cluster.operator().unwrap());
    let is_full = async || operator.workers().await.unwrap().len() >= 64;
    crate::service::eventually("every place is taken", is_full).await;
    newcomer_proves(&service).await;
}
