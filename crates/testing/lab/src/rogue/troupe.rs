//! The rogues of one process.

use shardproof_circuit::Relation;
use shardproof_worker::{Core, Logic};

use super::{Control, Log, Pact, Rogue};
use crate::faults::Faults;

/// What they have in common.
#[allow(missing_docs, reason = "each is named after its type")]
pub struct Troupe {
    pub faults: Faults,
    pub control: Control,
    pub pact: Pact,
    pub log: Log,
    pub relation: Relation,
}

impl Troupe {
    /// Makes a rogue of one more worker.
    pub fn cast(&self, core: Core) -> impl Logic + use<> {
        let script = (self.faults.for_next_player(), self.control.clone());
        Rogue::new(core, script, self.pact.clone(), self.log.clone())
            .expecting(self.relation.clone())
    }
}
