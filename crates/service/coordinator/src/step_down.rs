//! A leader that reaches the metadata store keeps its term, though it may reach nothing else.
//! So it watches itself, and makes way for a coordinator that is better connected. Where only a
//! comparison with the standbys can tell that, [`crate::relief`] decides.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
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
    /// Its cell has jobs and no worker, though other cells have some to spare.
    pub(crate) is_shunned: AtomicBool,
    /// A bit for each cell whose notices this coordinator has been unable to read for a while.
    pub(crate) unread_cells: AtomicU64,
    /// The leader cannot serve, and this standby would do no better.
    pub(crate) is_no_relief: AtomicBool,
    /// The leader cannot serve, so this standby must know whether it could.
    pub hears_pleas: AtomicBool,
    relieved: Notify,
    /// When it last made way for a handicap that shows only while it leads.
    failed_at: Mutex<Option<Instant>>,
    made_way: Mutex<Vec<Instant>>,
}

impl Vitals {
    pub(crate) fn has_made_way(&self) -> bool {
        self.made_way
            .lock()
            .expect("no holder panics")
            .last()
            .is_some_and(|at| at.elapsed() < MODESTY)
    }

    /// Within the [`MEMORY`].
    pub(crate) fn ways_made(&self) -> u32 {
        let made_way = self.made_way.lock().expect("no holder panics");
        made_way.iter().filter(|at| at.elapsed() < MEMORY).count() as u32
    }

    /// Whether it may well serve nobody if it leads, as when no tenant reaches it.
    pub(crate) fn has_failed_to_serve(&self) -> bool {
        self.failed_at.lock().expect("no holder panics").is_some_and(|at| at.elapsed() < MEMORY)
    }

    /// Ends the term, since a standby can do what this leader cannot.
    pub(crate) fn make_way(&self) {
        self.note_making_way();
        self.relieved.notify_waiters();
    }

    fn note_making_way(&self) {
        let mut made_way = self.made_way.lock().expect("no holder panics");
        made_way.retain(|at| at.elapsed() < MEMORY);
        made_way.push(Instant::now());
    }

    /// Returns once `holds` has held for long enough. A successor may be no better off, so
    /// coordinators that all have a handicap take ever longer turns.
    async fn endure(&self, mut holds: impl AsyncFnMut() -> bool) {
        let mut since = Instant::now();
        while since.elapsed() < PATIENCE * 2u32.pow(self.ways_made()) {
            if !holds().await {
                since = Instant::now();
            }
        }
        self.note_making_way();
        *self.failed_at.lock().expect("no holder panics") = Some(Instant::now());
    }
}

/// Returns once the blob store has answered a question. Until then it says why not.
pub async fn reach(blobs: &Blobs, vitals: &Vitals) {
    let mut logged: Option<Instant> = None;
    while let Err(error) = blobs.probe().await {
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
    vitals.is_shunned.store(false, Relaxed);
    let is_shunned = async move || {
        sleep(PERIOD).await;
        vitals.is_shunned.load(Relaxed)
    };
    tokio::select! {
        biased;
        why = stranded(leader, vitals) => why,
        () = vitals.relieved.notified() => "a standby has the CPU, the workers or the other cells' bans that it lacks",
        () = vitals.endure(is_unreachable) => "tenants reach a standby, and neither reaches this coordinator",
        () = vitals.endure(is_full) => "its disk is full",
        () = vitals.endure(is_shunned) => "jobs are waiting, and no worker of the other cells can come",
    }
}

/// Returns once no job can advance.
async fn stranded(leader: Leader, vitals: &Vitals) -> &'static str {
    loop {
        sleep(PERIOD).await;
        if timeout(PATIENCE, reach(&leader.shop.blobs, vitals)).await.is_err() {
            return "the blob store is out of reach";
        }
        // A term that never had workers stays, or an empty fleet would keep the leaders turning.
        if leader
            .call(|core| {
                core.fleet(|fleet| fleet.scheduler.is_deserted(PATIENCE.as_micros() as u64))
            })
            .await
            == Ok(true)
        {
            return "jobs are waiting, and every worker has fallen silent";
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_handicap_that_recurs_is_borne_longer_each_time() {
        let (vitals, mut turns) = (Vitals::default(), Vec::new());
        for rest in [Duration::ZERO, Duration::ZERO, MEMORY, Duration::ZERO] {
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
        assert_eq!(turns, [8, 16, 32, 8]);
    }
}
