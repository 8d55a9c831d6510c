//! Whether the bucket has more to do than it can.
//!
//! Marks follow the barriers, and show it first. Once they are late, barriers wait. Uploads, keys and
//! further runs would then take the bucket from the runs that are under way, and no proof would come.
//! So uploads and runs are held back, and let go by degrees. Keys come from the coordinators' disks
//! meanwhile.

use crate::{
    Scheduler, Time,
    tuning::{EASING, EASINGS, LONGEST_STRAIN, RUNS_A_TENANT, SLOW_MARK, SPARING, UPLOADS_AHEAD},
};

#[derive(Default)]
pub struct Strain {
    /// A running mean of the waits for marks.
    wait: Time,
    until: Option<Time>,
}

impl Scheduler {
    /// The core has `waited` so long for a mark, on a bucket whose `quickest` mark took so long.
    pub fn note_mark(&mut self, waited: Time, quickest: Time) {
        let (strain, slow) = (&mut self.strain, SLOW_MARK + 4 * quickest);
        // One stall is no strain, however long.
        strain.wait = (3 * strain.wait + waited.min(2 * slow)) / 4;
        strain.until = match strain.wait > slow {
            true => Some(self.now + (2 * waited).min(LONGEST_STRAIN)),
            false => strain.until.map(|until| until.min(self.now)),
        };
    }

    /// How many of its next batches a tenant may upload, counted from the first that has not been let
    /// in. `None` if the bucket keeps up.
    pub fn uploads_ahead(&self, tenant: &str) -> Option<u64> {
        let easings = self.easings()?;
        let is_reserved =
            self.queue.tenants.iter().any(|it| it.claim.service.share > 0.0 && it.name == tenant);
        let is_needed = is_reserved || self.runs.len() < RUNS_A_TENANT;
        Some(UPLOADS_AHEAD[usize::from(is_needed)] << easings)
    }

    /// Whether the bucket is strained, or was a moment ago.
    pub fn is_strained(&self) -> bool {
        self.easings().is_some()
    }

    /// How often the limits on runs and uploads have doubled since a strain. `None` once they are gone.
    pub(crate) fn easings(&self) -> Option<u64> {
        Some(self.since_strain()? / EASING).filter(|&it| it < EASINGS)
    }

    /// Whether workers should fetch their keys from coordinators. A download cannot be called back,
    /// so this lasts longer than the other limits.
    pub fn spares_bucket(&self) -> bool {
        self.since_strain().is_some_and(|it| it < SPARING)
    }

    fn since_strain(&self) -> Option<Time> {
        Some(self.now.saturating_sub(self.strain.until?))
    }
}
