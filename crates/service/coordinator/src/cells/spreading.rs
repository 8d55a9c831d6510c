//! Spreading the cells' leadership over the coordinators.
//!
//! A coordinator that leads more cells than others waits a little longer at each election. One that
//! leads two fewer than another bids for one of that one's cells, and is handed it. Nobody keeps a list
//! of coordinators, so a new one only has to start. But no cell goes to one that would serve it worse.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shardproof_store::{BID, HEIR, Term};
use tokio::time::{sleep, timeout};

use super::Cells;
use crate::Node;
use crate::making_way::{Machine, may_spread};
use crate::records::{decode, encode};

const PERIOD: Duration = Duration::from_millis(250);
/// Bids are made and read once in so many periods, by when the last handover has been seen.
const PERIODS_A_BID: u64 = 6;
/// Twice the time between a candidate's looks at the lease.
const DEFERENCE: Duration = Duration::from_millis(200);
const MOST_DEFERENCES: u32 = 3;
/// After so many bids in vain, a coordinator bids only once in so many times. Meanwhile it stands
/// back in elections, so that it takes neither the place of a sound bid nor the cell that wins.
const VAIN_BIDS: u64 = 8;

#[derive(Serialize, Deserialize)]
struct Bid {
    /// How many the bidder leads.
    cells: u32,
    /// Shows the bid to be new.
    count: u64,
    /// How many its gateway hears.
    workers: usize,
    advertise: String,
    /// Its machine, and its distance from the stores.
    standing: (Machine, Duration),
}

impl Cells {
    pub(super) async fn spread(&self) -> ! {
        let (mut periods, mut bids) = (0, BTreeMap::new());
        let (mut vain, mut counts) = (0u64, (0, 0));
        loop {
            sleep(PERIOD).await;
            periods += 1;
            let nodes = self.nodes();
            if !nodes[0].metadata.has_standbys() {
                continue;
            }
            let led = Vec::from_iter(nodes.iter().filter(|node| node.leader().is_ok()));
            let mut others = BTreeMap::<_, Vec<_>>::new();
            for (leader, node) in nodes.iter().filter_map(|node| Some((node.followed()?, node))) {
                others.entry(leader).or_default().push(node);
            }
            let lighter = others.values().filter(|theirs| theirs.len() < led.len()).count();
            // A coordinator that leads nothing is known to nobody, and may always be there.
            let rank = (lighter + usize::from(!led.is_empty())) as u32;
            // A bid is taken within two turns.
            let is_refused = vain > VAIN_BIDS && vain % VAIN_BIDS >= 2;
            for node in &nodes {
                let is_unfit = nodes.len() > 1 && node.has_made_way() || is_refused;
                node.vitals.cells_led.store(led.len(), Relaxed);
                node.metadata.defer(deference(rank, is_unfit, !node.could_lead_at_once()));
            }
            if nodes.len() == 1 || periods % PERIODS_A_BID != 0 {
                continue;
            }
            let heaviest = others.into_values().max_by_key(Vec::len).unwrap_or_default();
            let is_uneven = heaviest.len() >= led.len() + 2;
            let before = std::mem::replace(&mut counts, (heaviest.len(), led.len()));
            vain = if is_uneven && before == counts { vain + 1 } else { 0 };
            if is_uneven
                && (vain < VAIN_BIDS || vain.is_multiple_of(VAIN_BIDS))
                && !nodes.iter().any(|node| node.vitals.has_a_handicap())
                && let Some(node) = heaviest.into_iter().rfind(|node| node.could_lead_at_once())
                && node.blobs().takes_writes().await
                && let Some(standing) = node.standing().await
            {
                let (workers, advertise) =
                    (node.vitals.workers.load(Relaxed), self.advertise().into());
                let bid =
                    Bid { cells: led.len() as u32, count: periods, workers, advertise, standing };
                drop(timeout(4 * PERIOD, node.metadata.bid(BID, encode(&bid))).await);
            }
            take_a_bid(&led, &mut bids).await;
        }
    }
}

/// How much longer a candidate waits. One that has just started leads no cell, but it `is_cold`: its
/// term would begin with a hearing, in which the cell serves nobody for three more seconds.
fn deference(rank: u32, is_unfit: bool, is_cold: bool) -> Duration {
    let rank = rank.min(MOST_DEFERENCES) + if is_cold { MOST_DEFERENCES } else { 0 };
    DEFERENCE * if is_unfit { rank.max(MOST_DEFERENCES) + 1 } else { rank }
}

/// Hands over one of the cells that are `led` here, if it has a fair bid that is not among those `known`.
async fn take_a_bid(led: &[&Node], known: &mut BTreeMap<u32, Vec<u8>>) {
    let reads =
        Vec::from_iter(led.iter().map(|node| timeout(4 * PERIOD, node.metadata.notice(BID))));
    let (before, mut chosen) = (std::mem::take(known), None);
    for (node, bid) in led.iter().zip(join_all(reads).await) {
        let Ok(Ok(bid)) = bid else { continue };
        let is_fair = |it: &Bid| {
            it.cells as usize + 2 <= led.len()
                && 2 * it.workers >= node.vitals.workers.load(Relaxed)
        };
        if before.get(&node.cell()).is_some_and(|old| *old != bid)
            && let Some(bid) = decode(&bid).ok().filter(is_fair)
            && node.metadata.reaches(&bid.advertise).await
            && node.standing().await.is_none_or(|own| may_spread(own, bid.standing))
        {
            chosen = Some((node, bid.advertise));
        }
        known.insert(node.cell(), bid);
    }
    if let Some((node, heir)) = chosen
        && let Ok(leader) = node.leader()
        && let Ok(Ok(())) = timeout(4 * PERIOD, leader.log.post(HEIR, heir.into())).await
    {
        // The bidder may bid once more before it wins, and that bid must not count if the cell returns.
        known.remove(&node.cell());
        node.hand_over();
    }
}

#[cfg(test)]
mod tests {
    use shardproof_protocol::Identity;
    use shardproof_store::StoreConfig;

    use super::*;
    use crate::{Policy, Resources};

    #[test]
    fn a_restarted_coordinator_comes_after_a_loaded_standby_and_before_an_unfit_one() {
        let restarted = deference(0, false, true);
        assert!(deference(2, false, false) < restarted && restarted < deference(0, true, false));
        assert!(restarted < deference(1, false, true), "a whole restart still spreads the cells");
    }

    #[tokio::test]
    async fn a_bid_from_before_a_handover_does_not_count_when_the_cell_returns() {
        let dir = tempfile::tempdir().unwrap();
        let (metadata, blobs) = StoreConfig::embedded(dir.path()).open().await.unwrap();
        let resources = Resources::new(blobs.clone(), blobs, Identity::from_seed([1; 32]));
        let (node, mut known) = (Node::new(metadata, resources), BTreeMap::new());
        let mut wins = async |count: u64| {
            let (leader, advertise) = (node.elected().await, count.to_string());
            let bid = Bid {
                cells: 0,
                count,
                workers: 0,
                advertise,
                standing: (Machine::AMPLE, Duration::ZERO),
            };
            leader.log.post(BID, encode(&bid)).await.unwrap();
            // It counts as two cells, so the bid is fair.
            take_a_bid(&[&node, &node], &mut known).await;
            let has_won = node.metadata.notice(HEIR).await.unwrap() == bid.advertise.as_bytes();
            if has_won {
                node.deposed(&leader).await;
            }
            has_won
        };
        let bids = async {
            assert_eq!([wins(1).await, wins(2).await], [false, true]);
            assert!(!wins(3).await, "this bid may be older than the handover");
            assert!(wins(4).await);
        };
        tokio::select! {
            () = node.run("", Policy::default(), std::future::pending()) => unreachable!(),
            () = bids => {}
        }
    }
}
