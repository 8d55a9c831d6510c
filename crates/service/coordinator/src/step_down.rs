//! A leader that reaches the metadata store keeps its term, though it may reach nothing else.
//! So it watches itself, and makes way for a coordinator that is better connected. Where only a
//! comparison with the standbys can tell that, [`crate::relief`] decides.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use shardproof_store::{Blobs, Error, Metadata};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::Leader;

/// Well beyond what a store under load, or with a frozen member, takes to answer.
pub(crate) const PATIENCE: Duration = Duration::from_secs(8);
const PERIOD: Duration = Duration::from_millis(500);
/// Longer than a standby takes from one objection to the next.
const HEARING: Duration = Duration::from_secs(4);
/// For this long, having made way for a handicap doubles the patience with the next.
const MEMORY: Duration = Duration::from_secs(3600);
/// So that a healthy standby still takes over well within a batch's time.
const MOST_DOUBLINGS: u32 = 2;
/// For this long, one that has made way asks for no more cells.
const MODESTY: Duration = Duration::from_secs(600);
/// Trouble that lasts is logged again so often.
const REMINDER: Duration = Duration::from_secs(30);

/// What the API tells of this coordinator's health, over all its terms.
#[derive(Default)]
pub struct Vitals {
    pub tenant_called: AtomicBool,
    pub disk_full: AtomicBool,
    /// Why the blob store did not answer the latest question.
    pub blob_trouble: watch::Sender<Option<Error>>,
    /// Whether it has once answered, and was no stock Garage.
    is_bucket_vetted: AtomicBool,
    /// How many its gateway hears.
    pub workers: AtomicUsize,
    /// It leads, has jobs, and is starved of CPU.
    pub(crate) lacks_cpu: AtomicBool,
    /// A bit for each cell whose notices this coordinator has been unable to read for a while.
    pub(crate) unread_cells: AtomicU64,
    /// The leader cannot serve, and this standby would do no better.
    pub(crate) is_no_relief: AtomicBool,
    /// The leader cannot serve, so this standby must know whether it could.
    pub hears_pleas: AtomicBool,
    relieved: Notify,
    /// When it made way for a handicap that shows only while it leads,
    failed: Lately,
    /// and for any reason.
    made_way: Lately,
}

/// The moments of an event, within the [`MEMORY`].
#[derive(Default)]
struct Lately(Mutex<Vec<Instant>>);

impl Lately {
    fn note(&self) {
        let mut all = self.0.lock().expect("no holder panics");
        all.retain(|at| at.elapsed() < MEMORY);
        all.push(Instant::now());
    }

    fn within(&self, time: Duration) -> u32 {
        self.0.lock().expect("no holder panics").iter().filter(|at| at.elapsed() < time).count()
            as u32
    }
}

impl Vitals {
    pub(crate) fn has_made_way(&self) -> bool {
        self.made_way.within(MODESTY) > 0
    }

    /// Within the [`MEMORY`].
    pub(crate) fn ways_made(&self) -> u32 {
        self.made_way.within(MEMORY)
    }

    /// Whether it may well serve nobody if it leads, as when no tenant reaches it.
    pub(crate) fn has_failed_to_serve(&self) -> bool {
        self.failed.within(MEMORY) > 0
    }

    /// Whether it should ask no sound leader for a cell.
    pub(crate) fn has_a_handicap(&self) -> bool {
        self.has_made_way() || self.has_failed_to_serve() || self.disk_full.load(Relaxed)
    }

    /// Ends the term, since a standby can do what this leader cannot.
    pub(crate) fn make_way(&self) {
        self.made_way.note();
        self.relieved.notify_waiters();
    }

    /// Returns once `holds` has held for long enough. A successor may be no better off, so
    /// coordinators that all have a handicap take longer turns.
    pub(crate) async fn endure(&self, mut holds: impl AsyncFnMut() -> bool) {
        let mut since = Instant::now();
        while since.elapsed() < PATIENCE * 2u32.pow(self.failed.within(MEMORY).min(MOST_DOUBLINGS))
        {
            if !holds().await {
                since = Instant::now();
            }
        }
        self.made_way.note();
        self.failed.note();
    }
}

/// Returns once the blob store has answered a question. Until then it says why not.
pub async fn reach(blobs: &Blobs, vitals: &Vitals) {
    let mut logged: Option<Instant> = None;
    let try_it = async || {
        blobs.probe().await?;
        if !vitals.is_bucket_vetted.load(Relaxed) {
            blobs.refuse_stock_garage().await?;
            vitals.is_bucket_vetted.store(true, Relaxed);
        }
        Ok::<_, Error>(())
    };
    while let Err(error) = try_it().await {
        if logged.is_none_or(|at| at.elapsed() > REMINDER) {
            tracing::error!("cannot use the blob store, and so cannot lead: {error}");
            logged = Some(Instant::now());
        }
        vitals.blob_trouble.send_replace(Some(error));
        sleep(PERIOD).await;
    }
    vitals.blob_trouble.send_replace(None);
}

/// Returns why this leader should step down.
pub async fn watch(leader: Leader, metadata: &dyn Metadata, vitals: &Vitals) -> &'static str {
    // No tenant can bring this about: only a standby objects, and only on its own failure.
    let is_unreachable = async move || {
        let before = metadata.objections().await;
        vitals.tenant_called.store(false, Relaxed);
        sleep(HEARING).await;
        let after = metadata.objections().await;
        before.is_ok_and(|before| after.is_ok_and(|after| after != before))
            && !vitals.tenant_called.load(Relaxed)
    };
    let is_full = async move || {
        sleep(PERIOD).await;
        vitals.disk_full.load(Relaxed)
    };
    let loses_bucket = async {
        sleep(PERIOD).await;
        while timeout(PATIENCE, reach(&leader.shop.blobs, vitals)).await.is_ok() {
            sleep(PERIOD).await;
        }
    };
    tokio::select! {
        biased;
        () = loses_bucket => "the blob store is out of reach",
        () = vitals.relieved.notified() => "a standby has the CPU, the workers, the bucket or the other cells' bans that it lacks",
        () = vitals.endure(is_unreachable) => "tenants reach a standby, and neither reaches this coordinator",
        () = vitals.endure(is_full) => "its disk is full",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_handicap_that_recurs_is_borne_longer_each_time() {
        let (vitals, mut turns) = (Vitals::default(), Vec::new());
        // A lack of CPU says nothing of a full disk.
        vitals.make_way();
        for rest in [Duration::ZERO, Duration::ZERO, Duration::ZERO, MEMORY, Duration::ZERO] {
            let start = Instant::now();
            let always = async || {
                sleep(PERIOD).await;
                true
            };
            vitals.endure(always).await;
            turns.push(start.elapsed().as_secs());
            sleep(rest).await;
            assert_eq!(vitals.has_failed_to_serve(), rest < MEMORY);
        }
        assert_eq!(turns, [8, 16, 32, 32, 8]);
    }
}
