//! A try that its sender gave up may arrive after later calls, and must not undo them.
//!
//! So each try of a call that changes a setting first asks for the *moment*, and names it. It is
//! refused if that setting has been changed since. A sender that is still there simply tries again.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use shardproof_coordinator::Leader;
use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, ErrorCode, SpanSettings};

use crate::intake::bad_request;

/// What a call changes.
#[derive(PartialEq, Eq, Hash)]
pub enum Setting {
    /// Whether spans are on.
    Spans,
    /// The calculator or the retirement of the circuits whose ids start with this byte.
    Circuit(u8),
}

impl From<SpanSettings> for Setting {
    fn from(_: SpanSettings) -> Self {
        Self::Spans
    }
}

impl From<Digest> for Setting {
    /// A tenant can name any id, so this bounds what is kept.
    fn from(circuit: Digest) -> Self {
        Self::Circuit(circuit.0[0])
    }
}

/// For each of one tenant's settings, the number of the latest call that changed it.
#[derive(Default)]
pub struct SequenceGuard(Mutex<HashMap<Setting, u64>>);

fn latest(changes: &HashMap<Setting, u64>) -> u64 {
    changes.values().copied().max().unwrap_or(0)
}

impl SequenceGuard {
    /// It holds only in this term, so none of this need be durable.
    pub fn moment(&self, leader: &Leader) -> String {
        format!("{} {}", leader.epoch, latest(&self.changes()))
    }

    /// Comes just before the change. A call that names no moment always passes.
    pub fn pass(
        &self,
        leader: &Leader,
        setting: Setting,
        seen: Option<&str>,
    ) -> Result<(), ApiError> {
        let parse = |text: &str| {
            let (epoch, number) = text.split_once(' ')?;
            epoch.parse::<u64>().ok().zip(number.parse::<u64>().ok())
        };
        let malformed = || bad_request("Shardproof-Seen must be what GET /v1/seen gave");
        let (seen, mut changes) = (seen.map(|it| parse(it).ok_or_else(malformed)), self.changes());
        if let Some((epoch, number)) = seen.transpose()?
            && (epoch != leader.epoch || changes.get(&setting) > Some(&number))
        {
            let why = "another call or another leader came first; read /v1/seen, and call again";
            return Err(ApiError::new(ErrorCode::Unavailable, why).retry_after(0));
        }
        let number = latest(&changes) + 1;
        changes.insert(setting, number);
        Ok(())
    }

    fn changes(&self) -> MutexGuard<'_, HashMap<Setting, u64>> {
        self.0.lock().expect("no holder panics")
    }
}
