//! The rogues of one process.

use std::sync::Arc;

use shardproof_circuit::Relation;
use shardproof_worker::{Core, Logic};

use super::{Control, Log, Pact, Rogue};
use crate::faults::Faults;
use crate::tape::{Deck, Player};

/// What they have in common.
#[allow(missing_docs, reason = "each is named after its type")]
pub struct Troupe {
    pub faults: Faults,
    pub control: Control,
    pub pact: Pact,
    pub log: Log,
    pub relation: Relation,
    pub deck: Option<Arc<Deck>>,
}

impl Troupe {
    /// Makes a rogue of one more worker, which has this place in its process.
    pub fn cast(&self, member: usize, core: Core) -> impl Logic + use<> {
        let script = (self.faults.for_next_player(member), self.control.clone());
        let rogue = Rogue::new(core, script, self.pact.clone(), self.log.clone());
        Rogue { player: self.deck.clone().map(Player::new), ..rogue }
            .expecting(self.relation.clone())
    }
}
