//! What bounds the unpaid work that one tenant and one worker can cause each other.
//!
//! A lot that is not answered may be the fault of either, and nothing says which. So nobody is
//! judged: the two are kept apart for a while, and each goes on with all others.

use crate::time::{SECOND, Time};

const FIRST_REST: Time = 10 * SECOND;
const MAX_DOUBLINGS: u32 = 8;
/// So many answers undo one doubling.
const ANSWERS_A_MISS: u32 = 32;
/// Compiling is unpaid, so it may take one part in so many of a worker's time, after a burst.
const COMPILING_SHARE: Time = 10;
const COMPILING_BURST: Time = 120 * SECOND;
const REMEMBERED: Time = 3600 * SECOND;

#[derive(Clone, Copy, Default)]
pub struct Record {
    /// In answers.
    debt: u32,
    rests_until: Time,
    compiles_from: Time,
}

impl Record {
    pub fn takes_lots(self, now: Time) -> bool {
        now >= self.rests_until
    }

    pub fn may_compile(self, now: Time) -> bool {
        now >= self.compiles_from
    }

    pub fn answered(&mut self, lots: u32) {
        self.debt = self.debt.saturating_sub(lots);
    }

    /// Lots that were out together count once.
    pub fn missed(&mut self, now: Time) {
        if self.takes_lots(now) {
            let doublings = self.debt.div_ceil(ANSWERS_A_MISS).min(MAX_DOUBLINGS);
            (self.rests_until, self.debt) =
                (now + (FIRST_REST << doublings), (doublings + 1) * ANSWERS_A_MISS);
        }
    }

    pub fn compiled(&mut self, now: Time, took: Time) {
        let from = self.compiles_from.max(now.saturating_sub(COMPILING_BURST));
        self.compiles_from = from + COMPILING_SHARE * took;
    }

    pub fn is_forgotten(self, now: Time) -> bool {
        now > self.rests_until.max(self.compiles_from) + REMEMBERED
    }
}
