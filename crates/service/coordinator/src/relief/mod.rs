//! A leader that cannot serve makes way for a standby that can, and never for one that is no better.
//!
//! It may be starved of CPU, reached by no worker, unable to write to the bucket, or cut off from
//! another cell's bans. It then posts a *plea* each second, with its fitness. A standby that was fitter
//! at several pleas in a row makes an *offer*. The others leave the coming election to that one.

mod cpu;
mod fitness;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};
use shardproof_store::{Metadata, Term};
use tokio::time::{Instant, sleep, timeout};

use self::cpu::Cpu;
use self::fitness::{Fitness, Plight};
use crate::records::{decode, encode};
use crate::step_down::{PATIENCE, Vitals};
use crate::{Leader, Node};

const PLEA: &str = "plea";
const OFFER: &str = "offer";
const PERIOD: Duration = Duration::from_secs(1);
/// A standby must be fitter at so many pleas in a row, since measurements of CPU scatter.
const STREAK: u32 = 5;
/// For CPU alone, that doubles each time that it has lately made way, in case measurements mislead.
const MOST_DOUBLINGS: u32 = 7;
/// An offer stands for so many further pleas.
const OFFER_LIFE: u64 = 3;
/// A leader's CPU is measured only once its core is so late for a call,
const LAG: Duration = Duration::from_millis(4);
/// and not again for so long if it was not starved, since measuring takes CPU too.
const REST: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct Plea {
    number: Number,
    plight: Plight,
}

/// The epoch and a count. An offer is the number of the plea that it answers.
type Number = (u64, u64);

/// Plays the node's part, as leader and as standby.
pub async fn take_part(node: &Node) -> Infallible {
    let Node { metadata, vitals, .. } = node;
    if !metadata.has_standbys() {
        return std::future::pending().await;
    }
    let fitness = |cpu| Fitness {
        unread_cells: vitals.unread_cells.load(Relaxed),
        workers: vitals.workers.load(Relaxed),
        cpu,
    };
    let as_standby = |plight: Plight| async move {
        let has_bucket = matches!(timeout(2 * PERIOD, node.blobs().probe()).await, Ok(Ok(_)))
            && (!plight.cannot_write || node.blobs().takes_writes().await);
        let cpu = if vitals.has_failed_to_serve() {
            Cpu::NONE
        } else {
            Cpu::measure(&*node.shop.host).await
        };
        has_bucket.then_some(fitness(cpu))
    };
    loop {
        let leader = tokio::select! {
            biased;
            leader = node.elected() => leader,
            never = answer(&**metadata, vitals, as_standby) => return never,
        };
        let term = leader.shop.archive.term().expect("a leader has a term");
        let make_way = async {
            let lacks_cpu = |it: &Option<Plight>| it.is_some_and(|it| it.fitness.cpu.is_starved());
            let plights = plights(&leader, fitness);
            let plights = plights.inspect(|it| vitals.lacks_cpu.store(lacks_cpu(it), Relaxed));
            let plight = plead(term, &**metadata, plights).await;
            tracing::warn!(cell = node.cell(), ?plight, "a standby has offered to take over");
            vitals.make_way();
            std::future::pending().await
        };
        tokio::select! { biased; () = node.deposed(&leader) => {}, () = make_way => {} }
    }
}

/// One for each period. `None` once the term is over.
fn plights(
    leader: &Leader,
    fitness: impl Fn(Cpu) -> Fitness + Copy,
) -> impl Stream<Item = Option<Plight>> {
    stream::unfold((Cpu::AMPLE, Instant::now()), move |(last, mut measured)| async move {
        let due = Instant::now() + PERIOD;
        sleep(PERIOD).await;
        let look = leader.peek(|driver| {
            driver.core.fleet(|it| (it.scheduler.has_jobs(), it.scheduler.is_short_of_workers()))
        });
        let Ok((has_jobs, is_short)) = look.await else { return Some((None, (last, measured))) };
        let mut cpu = Cpu::AMPLE;
        if has_jobs && (last.is_starved() || due.elapsed() > LAG && measured.elapsed() > REST) {
            (cpu, measured) = (Cpu::measure(&*leader.shop.host).await, Instant::now());
        }
        let cannot_write = leader.shop.blobs.takes_no_writes().await;
        let plight =
            Plight { fitness: fitness(cpu), lacks_workers: has_jobs && is_short, cannot_write };
        Some((Some(plight), (cpu, measured)))
    })
}

/// Returns once the leader has been unable to serve for [`PATIENCE`], and has an offer.
async fn plead(
    term: &dyn Term,
    metadata: &dyn Metadata,
    plights: impl Stream<Item = Option<Plight>>,
) -> Plight {
    let (mut plights, mut served, mut count) = (std::pin::pin!(plights), Instant::now(), 0u64);
    loop {
        count += 1;
        let Some(plight) = plights.next().await.flatten().filter(Plight::cannot_serve) else {
            served = Instant::now();
            continue;
        };
        let is_fresh =
            |(epoch, to): Number| epoch == term.epoch() && count.abs_diff(to) <= OFFER_LIFE;
        if term.post(PLEA, encode(&Plea { number: (term.epoch(), count), plight })).await.is_ok()
            && served.elapsed() >= PATIENCE
            && metadata.notice(OFFER).await.is_ok_and(|it| decode(&it).is_ok_and(is_fresh))
        {
            return plight;
        }
    }
}

/// Answers each new plea. `fitness` gives `None` if this standby could not lead at all.
async fn answer<F: Future<Output = Option<Fitness>>>(
    metadata: &dyn Metadata,
    vitals: &Vitals,
    fitness: impl Fn(Plight) -> F,
) -> Infallible {
    let (mut known, mut heard, mut streak) = (None, Instant::now(), 0);
    loop {
        if heard.elapsed() > PATIENCE {
            streak = 0;
            vitals.hears_pleas.store(false, Relaxed);
            vitals.is_no_relief.store(false, Relaxed);
        }
        sleep(PERIOD).await;
        let Ok(notice) = metadata.notice(PLEA).await else { continue };
        // The first that it reads may be of any age.
        let is_new = known.replace(notice.clone()).is_some_and(|known| known != notice);
        let Some(Plea { number, plight }) = decode(&notice).ok().filter(|_| is_new) else {
            continue;
        };
        vitals.hears_pleas.store(true, Relaxed);
        // One that may well fail takes only a cell that proves nothing as it is.
        let may_fail = vitals.disk_full.load(Relaxed)
            || (vitals.has_failed_to_serve() && vitals.has_made_way());
        let relieves =
            |it: Fitness| if may_fail { it.has_its_workers(&plight) } else { it.relieves(&plight) };
        let relieves = fitness(plight).await.is_some_and(relieves);
        (heard, streak) = (Instant::now(), if relieves { streak + 1 } else { 0 });
        vitals.is_no_relief.store(!relieves, Relaxed);
        let doublings =
            if plight.stands_still() { 0 } else { vitals.ways_made().min(MOST_DOUBLINGS) };
        if streak >= STREAK << doublings {
            drop(metadata.bid(OFFER, encode(&number)).await);
        }
    }
}
