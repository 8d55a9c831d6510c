//! What a coordinator could do for a cell, and when a standby is better than the leader.

use serde::{Deserialize, Serialize};

use super::cpu::Cpu;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Fitness {
    /// A bit for each cell whose notices, and so whose bans, it cannot read.
    pub unread_cells: u64,
    /// How many its gateway hears. Each worker logs in at every coordinator.
    pub workers: usize,
    pub cpu: Cpu,
}

/// The fitness of a leader, with what it lacks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Plight {
    pub fitness: Fitness,
    /// Jobs wait, and no worker of the cell answers. Otherwise no count of logins unseats a leader.
    pub lacks_workers: bool,
    /// The bucket takes none of its writes, though it may answer its reads.
    pub cannot_write: bool,
}

impl Plight {
    pub fn cannot_serve(&self) -> bool {
        self.stands_still() || self.fitness.cpu.is_starved()
    }

    pub fn stands_still(&self) -> bool {
        self.fitness.unread_cells != 0 || self.lacks_workers || self.cannot_write
    }
}

impl Fitness {
    /// Whether it can do something that the leader cannot, and all that the leader can. A lack of
    /// CPU only slows a cell, so that is no bar to relieving a leader that stands still. And a
    /// leader without workers proves nothing, so any standby that has them is better. A standby
    /// has no fitness for a leader that cannot write, unless it can.
    pub fn relieves(&self, plight @ Plight { fitness: leader, .. }: &Plight) -> bool {
        let is_no_worse =
            self.unread_cells & !leader.unread_cells == 0 && 2 * self.workers >= leader.workers;
        let is_better = plight.cannot_write
            || self.unread_cells != leader.unread_cells
            || self.cpu.relieves(&leader.cpu);
        self.has_its_workers(plight) || (is_no_worse && is_better)
    }

    /// Whether it hears the workers that the leader lacks.
    pub fn has_its_workers(&self, plight: &Plight) -> bool {
        plight.lacks_workers && self.workers > 2 * plight.fitness.workers
    }
}
