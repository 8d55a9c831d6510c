//! Whether the bucket has more to do than it can.
//!
//! Marks follow the barriers, and show it first. Once they are late, barriers wait. Packs and keys
//! would then take the bucket from the marks, and no proof would come. So fewer packs are written at
//! once, and keys come from the coordinators' disks.

use crate::{
    Scheduler, Time,
    tuning::{EASING, LONGEST_STRAIN, SLOW_MARK, SPARING},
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

    /// Whether the bucket is strained, or was a moment ago.
    pub fn is_strained(&self) -> bool {
        self.since_strain().is_some_and(|it| it < EASING)
    }

    /// Whether workers should fetch their keys from coordinators. A download cannot be called back,
    /// so this lasts longer than the strain.
    pub fn spares_bucket(&self) -> bool {
        self.since_strain().is_some_and(|it| it < SPARING)
    }

    fn since_strain(&self) -> Option<Time> {
        Some(self.now.saturating_sub(self.strain.until?))
    }
}
