//! Which cell a worker serves. It serves one at a time, so that each scheduler's books stay true.

use std::time::Duration;

use shardproof_protocol::wire::pb::Seek;

/// A worker waits so long for its cell to have a leader that it can reach. That covers a failover.
const LOYALTY: Duration = Duration::from_secs(10);
/// A cell that has not welcomed an invited worker by then is out of its reach.
const INVITATION: Duration = Duration::from_secs(5);

/// A worker's cell. Times count from the worker's start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Home {
    cell: Option<u32>,
    /// The cell that it has been asked to move to, and when.
    invitation: Option<(u32, Duration)>,
    /// The epoch of a session beside which it has opened another, for a move.
    serving: Option<u64>,
    /// When it last had a session.
    served: Duration,
}

impl Home {
    /// With the cell that it served before it was started, if any.
    pub fn new(cell: Option<u32>) -> Self {
        Self { cell, ..Self::default() }
    }

    /// A session with this cell begins. Returns whether that is another than before.
    pub fn joined(&mut self, cell: u32) -> bool {
        (self.invitation, self.serving) = (None, None);
        self.cell.replace(cell) != Some(cell)
    }

    /// The leader of this `epoch` has asked it to move.
    pub fn invited(&mut self, now: Duration, cell: u32, epoch: u64) {
        (self.invitation, self.serving) = (Some((cell, now)), Some(epoch));
    }

    /// It wants a new session in the same term.
    pub fn renew(&mut self) {
        self.serving = None;
    }

    /// Whether it would leave a session for this other cell.
    pub fn is_invited_to(&self, cell: u32) -> bool {
        self.invitation.is_some_and(|(to, _)| to == cell)
    }

    /// What it tells every coordinator now. Call it at least once a second.
    pub fn seek(&mut self, now: Duration, has_session: bool) -> Seek {
        self.invitation.take_if(|(_, at)| now > *at + INVITATION);
        match has_session {
            true => self.served = now,
            false => self.serving = None,
        }
        Seek {
            home: self.cell,
            serving: self.serving,
            next: self.invitation.map(|(cell, _)| cell),
            anywhere: now > self.served + LOYALTY,
        }
    }
}

#[cfg(test)]
mod tests {
    use shardproof_protocol::Address;

    use super::*;

    #[test]
    fn a_worker_waits_for_its_cell_and_leaves_it_only_when_invited_or_abandoned() {
        let (mut home, at) = (Home::new(Some(1)), Duration::from_secs);
        let choice = |seek: Seek, epochs: [_; 3]| seek.choose(Address([9; 20]), &epochs);
        let (all, not_its_own) = ([Some(7); 3], [Some(7), None, None]);
        assert_eq!(choice(home.seek(at(0), false), all), Some(1));
        home.invited(at(20), 2, 7);
        assert_eq!(choice(home.seek(at(21), true), all), Some(2));
        assert_eq!(choice(home.seek(at(30), true), all), None, "its session is left in peace");
        assert_eq!(choice(home.seek(at(30), true), [None, Some(8), None]), Some(1));
        assert_eq!(choice(home.seek(at(39), false), not_its_own), None);
        assert_eq!(choice(home.seek(at(41), false), not_its_own), Some(0));
    }
}
