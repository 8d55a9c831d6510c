//! Which runs may be ahead of the marks, and which of those cannot go on.
//!
//! If the metadata store loses commits, such a run's journal may lack barriers whose challenges the
//! workers have seen. Going on from it could show them a second challenge, so its job gets a new run.

use shardproof_protocol::Id;

use crate::proving::Next;
use crate::proving::context::Context;
use crate::records::Marking;

impl Context {
    /// For the record of a new run.
    pub(super) fn marking(&self) -> Marking {
        match self.rules.mark_lag {
            0 => Marking::InStep,
            _ => Marking::Trailing(self.history),
        }
    }

    /// Whether this challenge may leave before a mark holds its cause. A later leader goes by the
    /// run's record, so that must allow it, whatever this leader's rules are.
    pub fn may_be_ahead(&self, Next(run, _): &Next) -> bool {
        self.journals.get(run).is_some_and(|it| it.record.marking != Marking::InStep)
    }

    /// Every restore begins a new history.
    pub(super) fn may_lack_barriers(&self, run: Id) -> bool {
        match self.journals[&run].record.marking {
            Marking::InStep => false,
            Marking::Trailing(history) => history != self.history,
            Marking::Rebuilt => true,
        }
    }
}
