//! Works honestly until the leader changes. Then it tells the new leader, who knows nothing of its
//! speed yet, which chunks it holds, and answers nothing more of those runs.

use std::collections::BTreeSet;

use shardproof_protocol::Id;

#[derive(Default)]
pub(super) struct Mute {
    /// The runs that it has worked in during this session, and during earlier ones.
    present: BTreeSet<Id>,
    inherited: BTreeSet<Id>,
}

impl Mute {
    pub fn works_in(&mut self, run: Id) {
        self.present.insert(run);
    }

    pub fn joined(&mut self) {
        self.inherited.append(&mut self.present);
    }

    pub fn ignores(&self, run: Id) -> bool {
        self.inherited.contains(&run)
    }

    pub fn release(&mut self, run: Id) {
        self.present.remove(&run);
        self.inherited.remove(&run);
    }
}
