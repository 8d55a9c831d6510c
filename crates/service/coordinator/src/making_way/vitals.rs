//! What the rest of a coordinator notes about its health, over all its terms.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use shardproof_store::{Blobs, Error};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{PERIOD, rule::PATIENCE};

/// For this long, one that has made way asks for no more cells,
const MODESTY: Duration = Duration::from_secs(600);
/// or for this long if no tenant reached it.
const MODESTY_IF_UNREACHED: Duration = Duration::from_secs(3600);
/// Trouble that lasts is logged again so often.
const REMINDER: Duration = Duration::from_secs(30);

/// One coordinator's health in one cell.
#[derive(Default)]
pub struct Vitals {
    /// Set by each call of a tenant.
    pub tenant_called: AtomicBool,
    /// It is kept up to date while it leads, or hears pleas.
    pub disk_full: AtomicBool,
    /// Why the blob store did not answer the latest question.
    pub blob_trouble: watch::Sender<Option<Error>>,
    /// Whether it has once answered, and was no stock Garage.
    is_bucket_vetted: AtomicBool,
    /// How many its gateway hears.
    pub workers: AtomicUsize,
    /// The bytes of inputs that its gateway has sent: against vouchers, and to its own sessions.
    pub served_bytes: [AtomicU64; 2],
    /// How many this coordinator leads.
    pub(crate) cells_led: AtomicUsize,
    /// It leads, has jobs, and is late for want of CPU.
    pub(crate) lacks_cpu: AtomicBool,
    /// A bit for each cell whose notices this coordinator has been unable to read for a while.
    pub(crate) unread_cells: AtomicU64,
    /// The leader is in trouble, so this standby must know whether it would be.
    pub hears_pleas: AtomicBool,
    /// The latest term that a standby has offered to take over, and that standby.
    pub(super) heir: watch::Sender<Option<(u64, String)>>,
    pub(super) made_way: Latest,
    /// When it made way because no tenant reached it.
    pub(super) unreached: Latest,
}

/// When something last happened.
#[derive(Default)]
pub(super) struct Latest(Mutex<Option<Instant>>);

impl Latest {
    pub fn note(&self) {
        *self.0.lock().expect("no holder panics") = Some(Instant::now());
    }

    pub fn since(&self) -> Duration {
        self.0.lock().expect("no holder panics").map_or(Duration::MAX, |at| at.elapsed())
    }
}

impl Vitals {
    pub(crate) fn has_made_way(&self) -> bool {
        self.made_way.since() < MODESTY
    }

    /// Whether it should ask no sound leader for a cell.
    pub(crate) fn has_a_handicap(&self) -> bool {
        self.has_made_way()
            || self.unreached.since() < MODESTY_IF_UNREACHED
            || self.disk_full.load(Relaxed)
    }

    /// Returns once the blob store has answered a question. Until then it says why not.
    pub(crate) async fn reach(&self, blobs: &Blobs) {
        let mut logged: Option<Instant> = None;
        let try_it = async || {
            blobs.probe().await?;
            if !self.is_bucket_vetted.load(Relaxed) {
                blobs.refuse_stock_garage().await?;
                self.is_bucket_vetted.store(true, Relaxed);
            }
            Ok::<_, Error>(())
        };
        while let Err(error) = try_it().await {
            if logged.is_none_or(|at| at.elapsed() > REMINDER) {
                tracing::error!("cannot use the blob store, and so cannot lead: {error}");
                logged = Some(Instant::now());
            }
            self.blob_trouble.send_replace(Some(error));
            sleep(PERIOD).await;
        }
        self.blob_trouble.send_replace(None);
    }

    /// Returns why this term should end, and any heir. One that has no bucket may not even stand, so
    /// it asks no standby.
    pub(crate) async fn unfit(&self, blobs: &Blobs, epoch: u64) -> (&'static str, Option<String>) {
        let heir = async {
            let mut heir = self.heir.subscribe();
            let heir = heir.wait_for(|it| it.as_ref().is_some_and(|it| it.0 == epoch)).await;
            Some(heir.ok()?.clone()?.1)
        };
        let loses_bucket = async {
            sleep(PERIOD).await;
            while timeout(PATIENCE, self.reach(blobs)).await.is_ok() {
                sleep(PERIOD).await;
            }
        };
        tokio::select! {
            biased;
            () = loses_bucket => ("the blob store is out of reach", None),
            heir = heir => ("a standby will serve this cell better", heir),
        }
    }
}
