//! Measuring a coordinator's condition, as leader and as standby.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{Stream, stream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::PERIOD;
use super::machine::{Machine, allowed_cores};
use super::rule::{Condition, HEARING, LATE, Plight, Standby};
use crate::{Leader, Node};

/// Between two calls that time the core. It is in step with no usual quota.
const BETWEEN_CALLS: Duration = Duration::from_millis(37);
const BETWEEN_PROBES: Duration = Duration::from_millis(200);
/// A store that takes longer is out of reach.
const FARTHEST: Duration = Duration::from_secs(2);

impl Node {
    /// The machine as this cell finds it, and the distance to the stores.
    pub(crate) async fn standing(&self) -> Option<(Machine, Duration)> {
        let again = async {
            self.resources.host.is_real().then_some(())?;
            sleep(BETWEEN_PROBES).await;
            self.distance().await
        };
        let (machine, first, second) = tokio::join!(self.machine(), self.distance(), again);
        // As for a leader, the lesser of two leaves out a queue that has passed.
        Some((machine, first.into_iter().chain(second).min()?))
    }

    async fn machine(&self) -> Machine {
        let cells = self.vitals.cells_led.load(Relaxed).max(1) as f64;
        match (self.resources.host.is_real(), self.leader()) {
            (false, _) => Machine::AMPLE,
            (true, Ok(_)) => Machine::measure(1.0 / cells).await,
            (true, Err(_)) => Machine::measure(0.0).await,
        }
    }

    /// `None` if a store does not answer.
    async fn distance(&self) -> Option<Duration> {
        if !self.resources.host.is_real() {
            return Some(Duration::ZERO);
        }
        let (began, blobs) = (Instant::now(), self.blobs().without_laggards());
        let etcd = async { self.metadata.ping().await.map(|()| began.elapsed()) };
        let bucket = async {
            // A registration's keys fill a narrow link, and would fill the next leader's from the start.
            if self.leader().is_ok_and(|it| it.is_registering()) {
                return Ok(Duration::ZERO);
            }
            blobs.probe().await.map(|()| began.elapsed())
        };
        let both = timeout(FARTHEST, futures::future::try_join(etcd, bucket)).await;
        both.ok()?.ok().map(|(etcd, bucket)| etcd + bucket)
    }

    fn condition(&self, machine: Machine, distance: Duration, cannot_write: bool) -> Condition {
        Condition {
            unread_cells: self.vitals.unread_cells.load(Relaxed),
            workers: self.vitals.workers.load(Relaxed),
            is_disk_full: self.vitals.disk_full.load(Relaxed),
            cannot_write,
            machine,
            distance,
        }
    }
}

/// `None` if this standby could not lead at all.
pub(super) async fn standby(node: &Node, advertise: &str, plight: Plight) -> Option<Standby> {
    let (machine, distance) = node.standing().await?;
    let (leader, used) = (node.followed().unwrap_or_default(), plight.condition.machine.used);
    let machine = machine.without_leader([advertise, &leader], used, allowed_cores());
    let has_bucket = node.vitals.blob_trouble.borrow().is_none();
    let cannot_write = plight.condition.cannot_write && !node.blobs().takes_writes().await;
    has_bucket.then(|| Standby {
        condition: node.condition(machine, distance, cannot_write),
        since_it_made_way: node.vitals.made_way.since(),
        since_it_was_unreached: node.vitals.unreached.since(),
    })
}

/// One for each period, until the term is over. A leader with no jobs is not timed.
pub(super) fn plights(
    node: &Node,
    leader: &Leader,
    is_unreached: &watch::Sender<bool>,
) -> impl Stream<Item = Plight> {
    stream::unfold((Duration::ZERO, Duration::ZERO), move |(wait, distance)| async move {
        let look = leader.peek(|driver| {
            driver.core.fleet(|it| (it.scheduler.has_jobs(), it.scheduler.is_short_of_workers()))
        });
        let (has_jobs, is_short) = look.await.ok()?;
        let (mut machine, mut now) = (Machine::AMPLE, (Duration::ZERO, Duration::ZERO));
        if has_jobs && node.resources.host.is_real() {
            let measure =
                async { if wait >= LATE { node.machine().await } else { Machine::AMPLE } };
            let (waited, far);
            (machine, waited, far) = tokio::join!(measure, core_wait(leader), node.distance());
            now = ((wait + waited) / 2, far.unwrap_or(FARTHEST));
        } else {
            sleep(PERIOD).await;
        }
        let cannot_write = leader.resources.blobs.takes_no_writes().await;
        // The lesser of two leaves out a queue that has passed.
        let condition = node.condition(machine, distance.min(now.1), cannot_write);
        let (lacks_workers, is_unreached) = (has_jobs && is_short, *is_unreached.borrow());
        Some((Plight { condition, wait: now.0, lacks_workers, is_unreached }, now))
    })
}

/// The mean time in which the core answers the calls of one period, from when each was due.
async fn core_wait(leader: &Leader) -> Duration {
    let (began, calls) = (Instant::now(), PERIOD.div_duration_f64(BETWEEN_CALLS) as u32);
    let mut sum = Duration::ZERO;
    for due in (1..=calls).map(|call| began + call * BETWEEN_CALLS) {
        sleep_until(due).await;
        drop(leader.peek(|_| ()).await);
        sum += due.elapsed();
        if began.elapsed() > 2 * PERIOD {
            return due.elapsed();
        }
    }
    sum / calls
}

/// Keeps up to date whether a standby objects while no tenant calls. No tenant can bring this
/// about: only a standby objects, and only on its own failure.
pub(super) async fn hear_objections(node: &Node, is_unreached: &watch::Sender<bool>) -> ! {
    loop {
        let before = node.metadata.objections().await;
        node.vitals.tenant_called.store(false, Relaxed);
        sleep(HEARING).await;
        let after = node.metadata.objections().await;
        let objects = before.is_ok_and(|before| after.is_ok_and(|after| after != before));
        is_unreached.send_replace(objects && !node.vitals.tenant_called.load(Relaxed));
    }
}
