//! A leader makes way for a standby that would serve its cell clearly better, and for no other.
//!
//! It may be late, for want of CPU or because its stores are far. Or it may be unable to serve at all.
//! It then posts a *plea* twice a second, with its condition. A standby measures its own, and makes an
//! *offer* if the rule has held at every plea for a while. The leader names that one as its heir.

mod gauges;
mod machine;
mod rule;
#[cfg(test)]
mod tests;
mod vitals;

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::{Stream, StreamExt};
use serde::{Deserialize, Serialize};
use shardproof_store::{Metadata, Term};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

pub(crate) use self::machine::{Machine, idle_time};
pub(crate) use self::rule::may_spread;
use self::rule::{LATE, PATIENCE, Plight, Standby};
pub use self::vitals::Vitals;
use crate::Node;
use crate::records::{decode, encode};

/// Format 9 had other notices under the names `plea` and `offer`.
const PLEA: &str = "plight";
const OFFER: &str = "relief";
const PERIOD: Duration = Duration::from_millis(500);
/// The inputs of the rule are logged so often, and whenever its outcome changes.
const LOG_PERIOD: Duration = Duration::from_secs(5);
/// An offer stands for so many further pleas.
const OFFER_LIFE: u64 = 4;
/// Each move of the store's leadership may hold up a commit for a quarter of a second.
const AFTER_STEERING: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
struct Plea {
    number: Number,
    /// How often the leader has been well, which tells one spell of trouble from the next.
    since: u64,
    plight: Plight,
}

/// The epoch and a count.
type Number = (u64, u64);

#[derive(Serialize, Deserialize)]
struct Offer {
    /// The plea that it answers.
    to: Number,
    advertise: String,
}

/// Plays the node's part, as leader and as standby.
pub(crate) async fn take_part(node: &Node, advertise: &str) -> Infallible {
    let Node { metadata, vitals, .. } = node;
    if !metadata.has_standbys() {
        return std::future::pending().await;
    }
    loop {
        let leader = tokio::select! {
            biased;
            leader = node.elected() => leader,
            never = answer(&**metadata, vitals, advertise, |it| gauges::standby(node, advertise, it)) => return never,
        };
        let term = &*leader.log;
        let is_unreached = watch::Sender::new(false);
        let make_way = async {
            let plights = gauges::plights(node, &leader, &is_unreached);
            let mut log = Log::default();
            let plights = plights.inspect(|plight| {
                vitals.lacks_cpu.store(plight.lacks_cpu(), Relaxed);
                let pleads = plight.is_serious();
                if (pleads || plight.wait >= LATE) && log.is_due(pleads) {
                    tracing::info!(
                        cell = node.cell(),
                        pleads,
                        ?plight,
                        "this leader is late or unfit"
                    );
                }
            });
            if let Some((plight, heir)) = plead(term, &**metadata, plights).await {
                tracing::warn!(heir, ?plight, "a standby has offered to take over");
                vitals.made_way.note();
                if plight.is_unreached {
                    vitals.unreached.note();
                }
                vitals.heir.send_replace(Some((term.epoch(), heir)));
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = node.deposed(&leader) => {}
            () = make_way => {}
            never = gauges::hear_objections(node, &is_unreached) => never,
        }
    }
}

/// For the node of cell 0: keeps the leadership of the metadata store on a quick member.
pub(crate) async fn steer(node: &Node) -> ! {
    loop {
        let has_moved = node.metadata.steer(node.leader().is_ok()).await;
        sleep(if has_moved { AFTER_STEERING } else { PERIOD }).await;
    }
}

/// Returns the plight and the heir, once the leader has an offer. `None` if the plights end first.
async fn plead(
    term: &dyn Term,
    metadata: &dyn Metadata,
    plights: impl Stream<Item = Plight>,
) -> Option<(Plight, String)> {
    // A leader whose stores are far must not measure, post and read in turn.
    let (trouble, count) = (watch::Sender::new(None), AtomicU64::new(0));
    let mut since = 0;
    let measure = plights.for_each(|plight| {
        since += u64::from(!plight.is_serious());
        trouble.send_replace(plight.is_serious().then_some((since, plight)));
        std::future::ready(())
    });
    let mut news = trouble.subscribe();
    let post = async {
        while news.changed().await.is_ok() {
            let (latest, number) = (*news.borrow(), (term.epoch(), count.fetch_add(1, Relaxed)));
            if let Some((since, plight)) = latest {
                drop(term.post(PLEA, encode(&Plea { number, since, plight })).await);
            }
        }
    };
    let offer = async {
        loop {
            drop(trouble.subscribe().wait_for(Option::is_some).await);
            let offer = metadata.notice(OFFER).await.ok().and_then(|it| decode(&it).ok());
            if let Some(Offer { to: (epoch, to), advertise }) = offer
                && epoch == term.epoch()
                && count.load(Relaxed).abs_diff(to) <= OFFER_LIFE
                && let Some((_, plight)) = *trouble.borrow()
            {
                return (plight, advertise);
            }
            sleep(PERIOD / 2).await;
        }
    };
    tokio::select! {
        biased;
        () = measure => None,
        () = post => None,
        offer = offer => Some(offer),
    }
}

/// Answers each new plea. `measure` gives `None` if this standby could not lead at all.
async fn answer<F: Future<Output = Option<Standby>>>(
    metadata: &dyn Metadata,
    vitals: &Vitals,
    advertise: &str,
    measure: impl Fn(Plight) -> F,
) -> Infallible {
    let (mut known, mut heard, mut streak) = (None, Instant::now(), Streak::default());
    let mut log = Log::default();
    loop {
        if heard.elapsed() > PATIENCE {
            vitals.hears_pleas.store(false, Relaxed);
        }
        sleep(if vitals.hears_pleas.load(Relaxed) { PERIOD / 4 } else { 2 * PERIOD }).await;
        let Ok(notice) = metadata.notice(PLEA).await else { continue };
        // The first that it reads may be of any age.
        let is_new = known.replace(notice.clone()).is_some_and(|known| known != notice);
        let Some(plea) = decode::<Plea>(&notice).ok().filter(|_| is_new) else { continue };
        vitals.hears_pleas.store(true, Relaxed);
        heard = Instant::now();
        let own = measure(plea.plight).await;
        let patience = own.and_then(|it| it.relieves(&plea.plight));
        if log.is_due(patience.is_some()) {
            tracing::info!(?patience, ?own, ?plea.plight, "the leader pleads");
        }
        if streak.has_lasted(&plea, heard, patience) {
            let offer = Offer { to: plea.number, advertise: advertise.into() };
            drop(metadata.bid(OFFER, encode(&offer)).await);
        }
    }
}

/// When the rule's inputs were last logged, and what came of them.
#[derive(Default)]
struct Log(Option<(Instant, bool)>);

impl Log {
    fn is_due(&mut self, outcome: bool) -> bool {
        self.0.take_if(|(at, before)| *before != outcome || at.elapsed() >= LOG_PERIOD);
        let is_due = self.0.is_none();
        self.0.get_or_insert((Instant::now(), outcome));
        is_due
    }
}

/// The pleas in a row at which a standby was the better.
#[derive(Default)]
struct Streak(Option<(Instant, Number)>);

impl Streak {
    /// Takes in a plea, and what the rule says of it. The leader's trouble must have had no break.
    fn has_lasted(&mut self, plea: &Plea, now: Instant, patience: Option<Duration>) -> bool {
        let goes_on = |(_, trouble): &(Instant, Number)| *trouble == (plea.number.0, plea.since);
        let began = self.0.take().filter(goes_on).map_or(now, |(began, _)| began);
        self.0 = patience.map(|_| (began, (plea.number.0, plea.since)));
        patience.is_some_and(|patience| now - began >= patience)
    }
}
