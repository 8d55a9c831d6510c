//! Sorts answers into the right ones, owned damage, and breaches.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use shardproof_client::Error;
use shardproof_lab::damage::Place;
use shardproof_protocol::api::{ErrorCode, FailureCode, JobState, JobStatus};

use crate::batches::Batch;
use crate::cases::{Case, is_bobs};

/// The gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    WrongProof,
    /// An honest worker was convicted, or a verdict or a ban was lost.
    Blame,
    /// A batch was lost, went back, changed, or was published out of order.
    Batch,
    Receipts,
    /// Nobody leads, or a tenant whose data is sound was refused.
    Bystander,
    /// Damage passed for the caller's fault, or for data.
    NotOwned,
    /// Something never ended.
    Stuck,
    NotNamed,
    NotMended,
}

pub struct Judge<'a> {
    case: &'a Case,
    /// The latest that was seen of each batch.
    pub jobs: BTreeMap<(&'static str, u64), JobStatus>,
    /// The damage that answers have named since the last remedy.
    pub named: BTreeSet<&'a Place>,
    /// The batches that were seen with fewer barriers passed than before.
    pub went_back: BTreeSet<(&'static str, u64)>,
    pub breaches: BTreeMap<Breach, String>,
}

impl<'a> Judge<'a> {
    pub fn new(case: &'a Case, jobs: BTreeMap<(&'static str, u64), JobStatus>) -> Self {
        Self {
            case,
            jobs,
            named: BTreeSet::new(),
            went_back: BTreeSet::new(),
            breaches: BTreeMap::new(),
        }
    }

    pub fn hold(&mut self, breach: Breach, holds: bool, what: impl Debug) {
        if !holds {
            self.breaches.entry(breach).or_insert_with(|| format!("{what:?}"));
        }
    }

    /// A call that sound stores would answer. `breach` is what it means to be told "not found".
    pub fn answer<T>(
        &mut self,
        breach: Breach,
        who: &str,
        what: impl Debug,
        answer: Result<T, Error>,
    ) -> Option<T> {
        let error = match answer {
            Ok(answer) => return Some(answer),
            Err(error) => error,
        };
        match error.code() {
            Some(ErrorCode::Unavailable) => self.owned(who, what, &error.to_string()),
            Some(ErrorCode::NotFound) => self.hold(breach, false, (what, error)),
            _ => self.hold(Breach::NotOwned, false, (what, error)),
        }
        None
    }

    /// A call that sound stores would refuse with `code`.
    pub fn refusal<T: Debug>(
        &mut self,
        batch: Batch,
        what: &str,
        code: ErrorCode,
        answer: Result<T, Error>,
    ) {
        if answer.as_ref().err().and_then(Error::code) != Some(code) {
            let answer = self.answer(Breach::Batch, batch.shape.tenant(), (what, batch), answer);
            self.hold(Breach::Batch, answer.is_none(), (what, batch, answer));
        }
    }

    /// An answer that shows the batch, which may only have moved forward. `None` if the batch
    /// waits for a remedy.
    pub fn status(&mut self, batch: Batch, answer: Result<JobStatus, Error>) -> Option<JobState> {
        let now = self.answer(Breach::Batch, batch.shape.tenant(), batch, answer)?;
        let before = self.jobs.insert(batch.name(), now.clone());
        let is_own = (now.tenant.as_str(), now.batch) == batch.name();
        let follows = before.as_ref().is_none_or(|before| follows(before, &now));
        self.hold(Breach::Batch, is_own && follows, (&before, "became", &now));
        let is_shorter = |before: &JobStatus| now.barriers_passed < before.barriers_passed;
        self.went_back.extend(before.as_ref().is_some_and(is_shorter).then(|| batch.name()));
        match &now.failure {
            Some(failure) if failure.code == FailureCode::WitnessLost => {
                self.owned(batch.shape.tenant(), batch, &failure.reason);
            }
            Some(failure) => {
                let is_old = before.is_some_and(|before| before.failure == now.failure);
                self.hold(Breach::NotOwned, is_old, (batch, failure));
            }
            None => {}
        }
        if let Some(blob) = &now.unreadable {
            self.hold(Breach::NotOwned, self.case.gives_errors, (batch, blob));
            self.owned(batch.shape.tenant(), batch, blob);
            return None;
        }
        Some(now.state)
    }

    /// The service has taken the blame. It must say for what, and only to those whom it concerns.
    pub fn owned(&mut self, who: &str, what: impl Debug, words: &str) {
        let named = self.case.changes.keys().filter(|place| place.is_named_in(words));
        let named: Vec<_> = named.collect();
        self.hold(Breach::NotNamed, !named.is_empty(), (&what, words));
        let concerns_bob = self.case.changes.keys().any(is_bobs);
        self.hold(Breach::Bystander, who != "bob" || concerns_bob, (&what, words));
        self.named.extend(named);
    }
}

fn follows(before: &JobStatus, now: &JobStatus) -> bool {
    use JobState::*;
    let same_try = now.tries == before.tries;
    let moves_on = match (before.state, now.state) {
        (Skipped, Skipped) | (Proved, Proved) | (Proved | Published, Published) => same_try,
        (Skipped | Proved | Published, _) | (_, Skipped) => false,
        (Failed, _) if same_try => now.failure == before.failure,
        _ => now.tries >= before.tries,
    };
    moves_on && (now.circuit, now.statement) == (before.circuit, before.statement)
}
