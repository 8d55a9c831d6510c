//! A tenant that rewinds and deletes: each generation has its own proofs, a late call changes nothing,
//! and just what was asked for is deleted, for good.

use std::collections::BTreeMap;

use anyhow::Result;
use shardproof_protocol::api::{ErrorCode, PublishedProof};
use shardproof_verifier::VerifyingKey;

use super::proofs::verifies;
use super::report::{Report, hold};

/// All that one such tenant has done. It makes one rewind at a time, until that is answered.
#[derive(Clone, Default)]
pub struct Chain {
    /// Of its one circuit.
    pub verifying_key: Vec<u8>,
    /// In any order.
    pub calls: Vec<ChainCall>,
}

/// One of its calls.
#[derive(Clone, Debug)]
pub struct ChainCall {
    /// Before it was sent.
    pub start: u64,
    /// After its answer. It is `u64::MAX` if there was none.
    pub end: u64,
    /// The one that it names, which the tenant knew of.
    pub generation: u64,
    /// The batch that it sends or reads, the first that it withdraws, or the last that it deletes.
    pub batch: u64,
    /// What was asked.
    pub deed: Deed,
    /// What came back.
    pub outcome: Outcome,
}

/// The calls of such a tenant.
#[derive(Clone, Debug, PartialEq)]
pub enum Deed {
    /// Submits these public inputs.
    Send(Vec<String>),
    /// Reads the proof that the number has in the generation.
    Read,
    /// Reads the one that it has now.
    ReadPresent,
    /// Withdraws the batch and all later ones.
    Rewind,
    /// Deletes the batch and all earlier ones.
    Delete,
}

/// What came of one.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// The job is acknowledged.
    Taken,
    /// The proof that was read.
    Proof(PublishedProof),
    /// The rewind has begun this generation.
    Begun(u64),
    /// The batches before this one are deleted.
    Deleted(u64),
    /// With the number to go on from, if it names one.
    Refused(ErrorCode, Option<u64>),
    /// It may take effect at any time, or never.
    Unknown,
}

/// A rewind that took effect, at some time between `begun` and `known`.
struct Fork {
    from: u64,
    begun: u64,
    known: u64,
}

/// By the number of the generation that each began.
struct Forks(BTreeMap<u64, Fork>);

impl Forks {
    fn of(calls: &[ChainCall], report: &mut Report) -> Self {
        let mut forks = BTreeMap::new();
        for call @ &ChainCall { generation, batch: from, end, .. } in calls {
            let Outcome::Begun(number) = call.outcome else { continue };
            let is_try = |it: &&ChainCall| {
                (&it.deed, it.generation, it.batch) == (&Deed::Rewind, generation, from)
            };
            let begun = calls.iter().filter(is_try).map(|it| it.start).min().unwrap_or(0);
            let fork = forks.entry(number).or_insert(Fork { from, begun, known: end });
            fork.known = fork.known.min(end);
            let is_once = number == generation + 1 && fork.from == from;
            hold!(report, Generations, is_once, "{call:?} began another generation");
        }
        Self(forks)
    }

    /// What tells the job that has this number in that generation from all others.
    fn place(&self, generation: u64, batch: u64) -> (u64, u64) {
        let owner = self.0.range(..=generation).rfind(|(_, fork)| fork.from <= batch);
        (owner.map_or(0, |(&number, _)| number), batch)
    }

    /// The first that has withdrawn the call's batch since its generation.
    fn withdrawal(&self, call: &ChainCall) -> Option<&Fork> {
        self.0.range(call.generation + 1..).map(|it| it.1).find(|fork| fork.from <= call.batch)
    }

    /// The jobs that the call may be about.
    fn places(&self, call: &ChainCall) -> Vec<(u64, u64)> {
        let latest = |by: &dyn Fn(&Fork) -> bool| {
            self.0.iter().rfind(|(_, fork)| by(fork)).map_or(0, |(&number, _)| number)
        };
        let generations = match call.deed {
            Deed::ReadPresent => {
                latest(&|it| it.known < call.start)..=latest(&|it| it.begun <= call.end)
            }
            _ => call.generation..=call.generation,
        };
        generations.map(|it| self.place(it, call.batch)).collect()
    }
}

pub fn check(Chain { verifying_key, calls }: &Chain, report: &mut Report) -> Result<()> {
    let (key, forks) = (VerifyingKey::from_bytes(verifying_key)?, Forks::of(calls, report));
    let (mut sent, mut taken, mut shown) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for call in calls {
        let place = forks.place(call.generation, call.batch);
        let first = |all: &mut BTreeMap<_, u64>| {
            all.entry(place).and_modify(|it| *it = call.end.min(*it)).or_insert(call.end);
        };
        match (&call.deed, &call.outcome) {
            (Deed::Send(_), Outcome::Taken) => first(&mut taken),
            (Deed::Read, Outcome::Proof(_)) => first(&mut shown),
            _ => {}
        }
        if let Deed::Send(public) = &call.deed {
            sent.insert(place, public);
        }
    }
    let mut proofs = BTreeMap::new();
    for call in calls {
        let (places, withdrawal) = (forks.places(call), forks.withdrawal(call));
        let may_be_withdrawn = withdrawal.is_some_and(|it| it.begun <= call.end);
        let is_before =
            |all: &BTreeMap<_, u64>| all.get(&places[0]).is_some_and(|&at| at < call.start);
        let holds = match (&call.deed, &call.outcome) {
            (_, Outcome::Unknown | Outcome::Begun(_) | Outcome::Refused(ErrorCode::Deleted, _)) => {
                true
            }
            (_, Outcome::Proof(proof)) => {
                let is_first = || verifies(&key, proof).then_some(&proof.proof);
                *proofs.entry(&proof.public).or_insert_with(is_first) == Some(&proof.proof)
                    && places.iter().any(|it| sent.get(it) == Some(&&proof.public))
            }
            (_, Outcome::Taken) => withdrawal.is_none_or(|it| it.known >= call.start),
            // Whichever of the two came first would have had the other refused.
            (_, Outcome::Deleted(_)) => withdrawal.is_none(),
            (Deed::Send(_) | Deed::Delete, Outcome::Refused(ErrorCode::Forked, _)) => {
                may_be_withdrawn
            }
            (Deed::Rewind, Outcome::Refused(ErrorCode::Forked, _)) => {
                forks.0.get(&(call.generation + 1)).is_some_and(|it| it.from != call.batch)
            }
            (Deed::Read, Outcome::Refused(code, _)) => {
                let is_lost =
                    *code == ErrorCode::NotFound && is_before(&taken) && !may_be_withdrawn;
                !is_before(&shown) && !is_lost
            }
            (Deed::ReadPresent, Outcome::Refused(..)) => places.len() > 1 || !is_before(&shown),
            (_, Outcome::Refused(..)) => false,
        };
        hold!(report, Generations, holds, "{call:?} does not fit its generation");
    }
    check_deletions(calls, &forks, report);
    Ok(())
}

fn check_deletions(calls: &[ChainCall], forks: &Forks, report: &mut Report) {
    let told = |call: &ChainCall| match call.outcome {
        Outcome::Deleted(next) | Outcome::Refused(ErrorCode::Deleted, Some(next)) => Some(next),
        _ => None,
    };
    let known_at =
        |time| calls.iter().filter(|it| it.end < time).filter_map(told).max().unwrap_or(0);
    let asked = calls.iter().filter(|it| it.deed == Deed::Delete && forks.withdrawal(it).is_none());
    let asked = Vec::from_iter(asked);
    for call in calls {
        let known = known_at(call.start);
        if let Some(next) = told(call) {
            let was_asked = asked.iter().any(|it| it.start <= call.end && it.batch + 1 == next);
            hold!(
                report,
                Deletion,
                was_asked,
                "nobody asked for the deletion that {call:?} tells of"
            );
            hold!(
                report,
                Deletion,
                next > call.batch && next >= known,
                "{call:?} is behind {known}"
            );
        }
        let is_served = match call.outcome {
            Outcome::Taken | Outcome::Proof(_) => true,
            Outcome::Refused(code, _) => ![ErrorCode::Deleted, ErrorCode::Forked].contains(&code),
            _ => false,
        };
        hold!(
            report,
            Deletion,
            !is_served || call.batch >= known,
            "{call:?} is of a deleted batch"
        );
    }
    for Fork { from, begun, .. } in forks.0.values() {
        hold!(
            report,
            Deletion,
            *from >= known_at(*begun),
            "a rewind freed the deleted batch {from}"
        );
    }
}

#[cfg(test)]
mod tests {
    use shardproof_circuit::generate::Kind;
    use shardproof_prover::fixture::Fixture;

    use super::super::Promise::{self, Deletion, Generations};
    use super::{Deed::*, Outcome::*, *};

    /// Of calls that come one after another, each with its generation and its batch.
    fn broken(calls: &[(Deed, u64, u64, Outcome)]) -> Vec<Promise> {
        let call = |((deed, generation, batch, outcome), at): ((Deed, u64, u64, Outcome), u64)| {
            ChainCall { start: 2 * at, end: 2 * at + 1, generation, batch, deed, outcome }
        };
        let verifying_key = Fixture::generated(Kind::Random, 22, 0, 3).key.verifying.to_bytes();
        let calls = calls.iter().cloned().zip(0..).map(call).collect();
        let mut report = Report::default();
        check(&Chain { verifying_key, calls }, &mut report).unwrap();
        report.broken()
    }

    #[test]
    fn each_breach_is_noticed() {
        let (rewind, deletion) = ((Rewind, 0, 3, Begun(1)), (Delete, 0, 4, Deleted(5)));
        let (send, gone) = (|| Send(Vec::new()), |next| Refused(ErrorCode::Deleted, Some(next)));
        assert_eq!(broken(&[rewind.clone(), (send(), 0, 2, Taken), rewind.clone()]), []);
        assert_eq!(broken(&[deletion.clone(), (Read, 0, 4, gone(5)), (send(), 0, 5, Taken)]), []);
        for (calls, promise) in [
            ([rewind.clone(), (send(), 0, 3, Taken)], Generations),
            ([rewind.clone(), (Rewind, 0, 3, Begun(2))], Generations),
            ([rewind.clone(), deletion.clone()], Generations),
            (
                [(send(), 0, 0, Taken), (Read, 0, 0, Refused(ErrorCode::NotFound, None))],
                Generations,
            ),
            ([deletion.clone(), (send(), 0, 4, Taken)], Deletion),
            ([deletion.clone(), (Read, 0, 5, gone(6))], Deletion),
            ([deletion.clone(), (Read, 0, 4, Refused(ErrorCode::NotFound, None))], Deletion),
            ([deletion, rewind], Deletion),
        ] {
            assert!(broken(&calls).contains(&promise), "{calls:?}");
        }
    }
}
