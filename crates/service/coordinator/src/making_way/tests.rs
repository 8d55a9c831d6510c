use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use futures::stream;
use shardproof_store::{Error, Write};
use tokio::time::timeout;

use super::rule::Condition;
use super::rule::tests::{SOUND, leader, machine, on, standby};
use super::*;

/// A metadata store with nothing but notices, and its term. Each write takes so long.
#[derive(Default)]
struct Notices(Mutex<BTreeMap<String, Vec<u8>>>, Duration);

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
        sleep(self.1).await;
        self.0.lock().unwrap().insert(name.into(), notice);
        Ok(())
    }
    async fn lost(&self) {}
    async fn resign(&self) {}
}

const STARVED: Condition = Condition { machine: machine(8.0, 1.0, 0.5), ..SOUND };

/// After how many whole seconds the leader makes way, if within an hour. Both are given the period.
async fn handover(plight: impl Fn(u64) -> Plight, own: impl Fn(u64) -> Condition) -> Option<u64> {
    let (store, began, vitals) = (Notices::default(), Instant::now(), Vitals::default());
    let stale = Offer { to: (6, 2), advertise: "gone".into() };
    store.bid(OFFER, encode(&stale)).await.unwrap();
    let period = || began.elapsed().div_duration_f64(PERIOD) as u64;
    let plights = stream::repeat(()).then(async |()| {
        sleep(PERIOD).await;
        plight(period())
    });
    let measure = |_| std::future::ready(Some(standby(own(period()))));
    tokio::select! {
        biased;
        relieved = plead(&store, &store, plights) => {
            assert_eq!(relieved.unwrap().1, "heir");
            Some(began.elapsed().as_secs())
        }
        _ = timeout(Duration::from_secs(3600), answer(&store, &vitals, "heir", measure)) => None,
    }
}

#[tokio::test(start_paused = true)]
async fn lateness_is_borne_for_seconds_and_other_trouble_for_longer() {
    let from_the_fifth_second =
        |trouble| move |at| if at < 10 { leader(SOUND, 0) } else { leader(trouble, 6) };
    assert_eq!(handover(from_the_fifth_second(STARVED), |_| SOUND).await, Some(6));
    let deserted = Condition { workers: 0, ..SOUND };
    assert_eq!(handover(from_the_fifth_second(deserted), |_| SOUND).await, Some(13));
}

#[tokio::test(start_paused = true)]
async fn trouble_that_comes_and_goes_moves_nobody() {
    let at_times = |at| leader(STARVED, if at % 3 == 0 { 0 } else { 6 });
    assert_eq!(handover(at_times, |_| SOUND).await, None);
    let no_better = |at| if at % 3 == 0 { on(machine(8.0, 0.0, 0.5)) } else { SOUND };
    assert_eq!(handover(|_| leader(STARVED, 6), no_better).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_leader_reads_an_offer_while_its_plea_is_still_on_its_way() {
    let (store, began) = (Notices::default(), Instant::now());
    let far = Notices(Mutex::default(), 20 * PERIOD);
    let plights = stream::iter([leader(STARVED, 6)]).chain(stream::pending());
    let offer = async {
        sleep(PERIOD).await;
        store.bid(OFFER, encode(&Offer { to: (7, 0), advertise: "heir".into() })).await
    };
    let (relieved, _) = tokio::join!(timeout(40 * PERIOD, plead(&far, &store, plights)), offer);
    assert!(relieved.unwrap().is_some() && began.elapsed() < 2 * PERIOD);
}
