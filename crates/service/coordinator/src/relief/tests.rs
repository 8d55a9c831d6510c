use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use shardproof_store::{Error, Write};

use super::*;

/// A metadata store with nothing but notices, and its term.
#[derive(Default)]
struct Notices(Mutex<BTreeMap<String, Vec<u8>>>);

#[async_trait]
impl Metadata for Notices {
    async fn lead(&self, _: &str) -> Result<Arc<dyn Term>, Error> {
        unreachable!()
    }
    async fn leader(&self) -> Result<Option<String>, Error> {
        unreachable!()
    }
    async fn notice(&self, name: &str) -> Result<Vec<u8>, Error> {
        Ok(self.0.lock().unwrap().get(name).cloned().unwrap_or_default())
    }
    async fn bid(&self, name: &str, offer: Vec<u8>) -> Result<(), Error> {
        self.post(name, offer).await
    }
}

#[async_trait]
impl Term for Notices {
    fn epoch(&self) -> u64 {
        7
    }
    async fn commit(&self, _: Vec<Write>) -> Result<(), Error> {
        unreachable!()
    }
    async fn scan(&self, _: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        unreachable!()
    }
    async fn post(&self, name: &str, notice: Vec<u8>) -> Result<(), Error> {
        self.0.lock().unwrap().insert(name.into(), notice);
        Ok(())
    }
    async fn lost(&self) {}
    async fn resign(&self) {}
}

const SOUND: Fitness =
    Fitness { unread_cells: 0, workers: 8, cpu: Cpu { share: 1.0, used: 1.0, cores: 4.0 } };

fn with_cpu(share: f64, used: f64, cores: f64) -> Fitness {
    Fitness { cpu: Cpu { share, used, cores }, ..SOUND }
}

/// After how many seconds the leader makes way, if within an hour. `standby` is given the second.
async fn handover(leader: Fitness, standby: impl Fn(u64) -> Fitness) -> Option<u64> {
    handover_to(Vitals::default(), leader, standby).await
}

async fn handover_to(
    vitals: Vitals,
    leader: Fitness,
    standby: impl Fn(u64) -> Fitness,
) -> Option<u64> {
    let (store, began) = (Notices::default(), Instant::now());
    store.bid(OFFER, encode(&(6u64, 8u64))).await.unwrap();
    let plight =
        Plight { fitness: leader, lacks_workers: leader.workers == 0, cannot_write: false };
    let plights = stream::repeat(()).then(async |()| {
        sleep(PERIOD).await;
        Some(plight)
    });
    let fitness = |_| std::future::ready(Some(standby(began.elapsed().as_secs())));
    tokio::select! {
        biased;
        _ = plead(&store, &store, plights) => Some(began.elapsed().as_secs()),
        _ = timeout(Duration::from_secs(3600), answer(&store, &vitals, fitness)) => None,
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_makes_way_for_a_standby_that_can_serve_and_not_for_its_equal() {
    let (deserted, cut_off) =
        (Fitness { workers: 0, ..SOUND }, Fitness { unread_cells: 1, ..SOUND });
    for leader in [with_cpu(0.1, 0.4, 1.0), deserted, cut_off] {
        assert_eq!(handover(leader, |_| SOUND).await, Some(8), "{leader:?}");
        assert_eq!(handover(leader, |_| leader).await, None, "{leader:?}");
    }
    assert_eq!(handover(deserted, |_| with_cpu(0.1, 0.1, 1.0)).await, Some(8));
    assert_eq!(handover(deserted, |_| cut_off).await, Some(8));
    assert_eq!(handover(cut_off, |_| deserted).await, None);
    assert_eq!(handover(cut_off, |_| Fitness { unread_cells: 4, ..SOUND }).await, None);
}

#[tokio::test(start_paused = true)]
async fn leadership_does_not_go_round_among_equal_machines() {
    for (case, leader, idle) in [
        ("its own load", with_cpu(0.1, 4.0, 4.0), SOUND),
        ("a quota", with_cpu(0.05, 0.5, 1.0), with_cpu(0.5, 0.5, 1.0)),
        ("a neighbour each", with_cpu(0.14, 0.86, 1.0), with_cpu(0.5, 0.5, 1.0)),
        ("one saturated machine", with_cpu(0.05, 0.3, 32.0), with_cpu(0.3, 0.3, 32.0)),
    ] {
        assert_eq!(handover(leader, |_| idle).await, None, "{case}");
    }
    let starved = with_cpu(0.1, 0.3, 32.0);
    assert_eq!(handover(starved, |at| if at % 5 == 0 { starved } else { SOUND }).await, None);
}

#[tokio::test(start_paused = true)]
async fn logins_at_a_standby_unseat_no_leader_that_serves() {
    assert_eq!(handover(SOUND, |_| Fitness { workers: 10_000, ..SOUND }).await, None);
}

#[tokio::test(start_paused = true)]
async fn one_that_has_just_failed_as_leader_relieves_only_a_leader_without_workers() {
    for (leader, after) in
        [(Fitness { workers: 0, ..SOUND }, 8..9), (Fitness { unread_cells: 1, ..SOUND }, 600..610)]
    {
        let vitals = Vitals::default();
        let is_unreachable = async || {
            sleep(PERIOD).await;
            true
        };
        vitals.endure(is_unreachable).await;
        let seconds = handover_to(vitals, leader, |_| SOUND).await.unwrap();
        assert!(after.contains(&seconds), "{seconds}");
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_one_with_a_full_disk() {
    let (deserted, cut_off) =
        (Fitness { workers: 0, ..SOUND }, Fitness { unread_cells: 1, ..SOUND });
    for (leader, after) in [(deserted, Some(8)), (cut_off, None), (with_cpu(0.1, 0.4, 1.0), None)] {
        let vitals = Vitals::default();
        vitals.disk_full.store(true, Relaxed);
        assert_eq!(handover_to(vitals, leader, |_| SOUND).await, after);
    }
}
