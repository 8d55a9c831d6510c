//! Coordinators that do not lead serve inputs, against the leader's vouchers.

use futures::TryStreamExt;
use shardproof_digest::Digest;
use shardproof_lab::damage::Lone;
use shardproof_protocol::wire::{VOUCHER_PREFIX, pb};
use shardproof_protocol::{Identity, Order, Report};
use shardproof_store::{Blobs, part_key};
use shardproof_system::KeyFile;
use shardproof_worker::fixture::Line;
use tonic::Code;

use crate::hostile::join;
use crate::patiently;
use crate::rig::{Coordinator, STORE, Site, filled, wires};

fn member(site: &Site, blobs: Blobs, secret: u8) -> Coordinator {
    Coordinator::in_group(site.open_admission(), blobs.clone(), blobs, Some([secret; 32]))
}

async fn redeem(line: &Line, digest: Digest, voucher: &str) -> Result<Digest, Code> {
    let wanted =
        line.login.call(pb::Wanted { voucher: voucher.into(), ..pb::Wanted::new(digest, None) });
    let pieces = line.client.clone().fetch(wanted).await.map_err(|status| status.code())?;
    Ok(Digest::of(&pieces.into_inner().map_ok(|piece| piece.data).try_concat().await.unwrap()))
}

/// The leader's own store is empty, so it could supply nothing.
#[tokio::test]
async fn on_an_ordinary_s3_a_standby_supplies_keys_and_slices_and_keeps_only_the_keys() {
    patiently(async {
        let site = Site::new();
        let server = Lone::seaweedfs(site.dir.path()).await.unwrap();
        let stores = Lone::config(site.dir.path(), "unused", &server.address);
        let (s3, cache) =
            (filled(stores.open().await.unwrap().1).await, site.dir.path().join("cache"));
        let mut order = STORE.assign(&wires(0), 0);
        let Order::Assign { sources, .. } = &mut order else { unreachable!() };
        s3.put("pack", [b"another's", &STORE.0[&sources[2].digest][..]].concat().into())
            .await
            .unwrap();
        sources[2].key = part_key("pack", 9..9 + sources[2].bytes);

        let cached = s3.through_cache(&cache, 1 << 30).unwrap();
        let standby = Coordinator::in_group(site.open_admission(), s3, cached, Some([1; 32]));
        let leader = member(&site, Blobs::in_memory(), 1);
        let (mut joins, _worker) = (leader.lead(1), site.worker(&[&leader, &standby]));
        let mut session = joins.recv().await.unwrap();
        // On a busy machine the worker may find the standby too slow, and hand the request back.
        loop {
            session.orders.send(order.clone()).await.unwrap();
            if let Report::Reply(reply) = session.report().await.unwrap() {
                break assert_eq!(STORE.judge(&wires(0)).convict(&wires(0), &reply), Ok(None));
            }
        }
        assert_eq!(cache.read_dir().unwrap().count(), 2);
    })
    .await;
}

#[tokio::test]
async fn the_leader_supplies_what_a_silent_an_empty_or_a_foreign_standby_does_not() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let with = async |secret, url: Option<String>| {
        let site = Site::new();
        let leader = member(&site, filled(Blobs::in_memory()).await, 1);
        let mut standby = member(&site, Blobs::in_memory(), secret);
        standby.url = url.unwrap_or(standby.url);
        let (mut joins, _worker) = (leader.lead(1), site.worker(&[&leader, &standby]));
        joins.recv().await.unwrap().expect_truth(&wires(0)).await;
    };
    let url = format!("https://{}", silent.local_addr().unwrap());
    patiently(async { _ = tokio::join!(with(1, Some(url)), with(1, None), with(2, None)) }).await;
}

/// The leader's own store is empty.
#[tokio::test]
async fn what_one_standby_does_not_supply_comes_from_another() {
    let with = async |is_first_empty| {
        let site = Site::new();
        let [leader, empty] = [(); 2].map(|()| member(&site, Blobs::in_memory(), 1));
        let full = member(&site, filled(Blobs::in_memory()).await, 1);
        let all = if is_first_empty { [&leader, &empty, &full] } else { [&leader, &full, &empty] };
        let (mut joins, _worker) = (leader.lead(1), site.worker(&all));
        joins.recv().await.unwrap().expect_truth(&wires(0)).await;
    };
    patiently(async { _ = tokio::join!(with(true), with(false)) }).await;
}

/// Garage has every input, and the leader's cache none.
#[tokio::test]
async fn keys_come_from_a_standby_and_from_garage_only_if_that_fails() {
    patiently(async {
        let site = Site::new();
        let server = Lone::garage(site.dir.path()).await.unwrap();
        let stores = Lone::config(site.dir.path(), "unused", &server.address);
        let garage = filled(stores.open().await.unwrap().1).await;
        let mut order = STORE.assign(&wires(0), 0);
        let Order::Assign { sources, .. } = &mut order else { unreachable!() };
        garage.put("pack", STORE.0[&sources[2].digest].clone()).await.unwrap();
        sources[2].key = part_key("pack", 0..sources[2].bytes);
        for (secret, keys_read) in [(1, 2), (2, 0)] {
            let site = Site::new();
            let member = |keys, secret| {
                Coordinator::in_group(site.open_admission(), garage.clone(), keys, Some(secret))
            };
            let cache = site.dir.path().join("cache");
            let standby = member(garage.through_cache(&cache, 1 << 30).unwrap(), [secret; 32]);
            let leader = member(Blobs::in_memory(), [1; 32]);
            let (mut joins, _worker) = (leader.lead(1), site.worker(&[&leader, &standby]));
            let mut session = joins.recv().await.unwrap();
            // On a busy machine the worker may find its sources too slow, and hand the request back.
            loop {
                session.orders.send(order.clone()).await.unwrap();
                if let Report::Reply(_) = session.report().await.unwrap() {
                    break;
                }
            }
            assert_eq!(cache.read_dir().unwrap().count(), keys_read);
        }
    })
    .await;
}

#[tokio::test]
async fn a_voucher_gives_one_input_to_one_worker_twice() {
    patiently(async {
        let (site, blobs, worker) =
            (Site::new(), filled(Blobs::in_memory()).await, Identity::generate());
        let [leader, standby, foreign] =
            [1, 1, 2].map(|secret| member(&site, blobs.clone(), secret));
        let dial =
            async |to: &Coordinator, who: &Identity| site.dial(&to.url, who, None).await.unwrap();
        let (mut joins, line) = (leader.lead(1), dial(&leader, &worker).await);
        let (mut raw, session) = (join(&line).await.unwrap(), joins.recv().await.unwrap());
        session.assign(&wires(0)).await;
        let order = raw.orders.message().await.unwrap().unwrap().into_order();
        let Ok(Order::Assign { sources, .. }) = order else { panic!("it is another order") };
        let (digest, voucher, denied) =
            (sources[0].digest, &sources[0].key, Err(Code::PermissionDenied));

        assert_eq!(
            redeem(&dial(&standby, &Identity::generate()).await, digest, voucher).await,
            denied
        );
        assert_eq!(redeem(&dial(&foreign, &worker).await, digest, voucher).await, denied);
        let line = dial(&standby, &worker).await;
        assert_eq!(redeem(&line, digest, "").await, denied);
        assert_eq!(redeem(&line, sources[1].digest, voucher).await, denied);
        for at in (0..voucher.len()).filter(|&at| &voucher[at..=at] != "9") {
            let changed = format!("{}9{}", &voucher[..at], &voucher[at + 1..]);
            assert_eq!(redeem(&line, digest, &changed).await, denied, "{changed}");
        }
        for expected in [Ok(digest), Ok(digest), denied] {
            assert_eq!(redeem(&dial(&standby, &worker).await, digest, voucher).await, expected);
        }
    })
    .await;
}

#[tokio::test]
async fn a_strained_garage_is_asked_for_slices_and_for_no_keys() {
    patiently(async {
        let site = Site::new();
        let server = Lone::garage(site.dir.path()).await.unwrap();
        let blobs =
            Lone::config(site.dir.path(), "unused", &server.address).open().await.unwrap().1;
        let mut order = STORE.assign(&wires(0), 0);
        let Order::Assign { sources, .. } = &mut order else { unreachable!() };
        sources[2].key = part_key("pack", 0..sources[2].bytes);
        for is_strained in [false, true] {
            let leader = member(&site, blobs.clone(), 1);
            let mut joins = leader.lead_sparing(1, is_strained);
            let line = site.dial(&leader.url, &Identity::generate(), None).await.unwrap();
            let (mut raw, session) = (join(&line).await.unwrap(), joins.recv().await.unwrap());
            // Nothing has a URL until the leader has found that this store rations them.
            let have_urls = loop {
                session.orders.send(order.clone()).await.unwrap();
                let order = raw.orders.message().await.unwrap().unwrap().into_order();
                let Ok(Order::Assign { sources, .. }) = order else {
                    panic!("it is another order")
                };
                match Vec::from_iter(sources.iter().map(|it| !it.key.starts_with(VOUCHER_PREFIX))) {
                    all if all[2] => break all,
                    _ => tokio::time::sleep(std::time::Duration::from_millis(200)).await,
                }
            };
            assert_eq!(have_urls, [!is_strained, !is_strained, true]);
        }
    })
    .await;
}
