//! Every proof verifies for the statement that was submitted, and a statement has one proof.

use std::collections::BTreeMap;

use anyhow::Result;
use shardproof_protocol::api::{JobState, PublishedProof};
use shardproof_verifier::{Proof, VerifyingKey, parse_public, verify};

use super::history::{Answer, Ask};
use super::report::{Report, hold};
use super::view::{Known, Seen, View};

pub fn check(view: &View, report: &mut Report) -> Result<()> {
    // A status names its statement by a digest. Acknowledgements show which digest means what.
    let (mut meanings, mut digests) = (BTreeMap::new(), BTreeMap::new());
    for line in &view.calls {
        if let (Ask::Submit { public, .. }, Answer::Job(job)) = (line.ask(), line.answer()) {
            let means = *meanings.entry(job.statement).or_insert(public);
            let digest = *digests.entry((&line.tenant, public)).or_insert(job.statement);
            let own = means == public && digest == job.statement && digest.is_some();
            hold!(report, Verified, own, "{line} was acknowledged with another statement's job");
        }
    }

    let (mut first_proofs, mut verified) = (BTreeMap::new(), BTreeMap::new());
    for (name, batch) in &view.batches {
        let tenant = view.tenants[name.tenant];
        let key = VerifyingKey::from_bytes(&tenant.verifying_key)?;
        let statement = batch.last_status().and_then(|(_, job)| meanings.get(&job.statement));
        for (line, seen) in &batch.sightings {
            let Seen::Proof(proof) = seen else { continue };
            let valid = *verified
                .entry((name.tenant, &proof.public, &proof.proof))
                .or_insert_with(|| verifies(&key, proof));
            hold!(report, Verified, valid, "{name}: the proof on {line} does not verify");
            let sent =
                |ask: &Ask| matches!(ask, Ask::Submit { public, .. } if *public == proof.public);
            let exact = (proof.batch, proof.circuit) == (name.batch, tenant.circuit)
                && batch.may_have_acted(line.end).any(|deed| sent(&deed.ask))
                && statement.is_none_or(|public| **public == proof.public);
            hold!(report, Verified, exact, "{name}: the proof on {line} is of another statement");
            let (first, at) =
                *first_proofs.entry((name.tenant, &proof.public)).or_insert((&proof.proof, line));
            hold!(
                report,
                SameResult,
                *first == proof.proof,
                "{at} and {line} differ in their proof"
            );
        }
    }
    no_new_work(view, report);
    Ok(())
}

pub fn verifies(key: &VerifyingKey, published: &PublishedProof) -> bool {
    match (parse_public(&published.public), Proof::from_bytes(key, &published.proof)) {
        (Ok(public), Ok(proof)) => {
            verify(key, &public, &proof).is_ok()
                && proof.witnesses(key) == usize::from(published.witnesses)
        }
        _ => false,
    }
}

/// A batch that was first submitted after its statement was seen proved costs no attempt.
/// And a proof that cost none comes from another batch, which was sent before and did the work.
fn no_new_work(view: &View, report: &mut Report) {
    let (mut proved, mut worked_from) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (name, batch) in &view.batches {
        for (line, job) in batch.statuses() {
            if matches!(job.state, JobState::Proved | JobState::Published) {
                proved.entry((name.tenant, job.statement)).or_default().push((line, ()));
                if let (1.., Some(first)) = (job.attempts, batch.deeds.first()) {
                    let from = worked_from.entry((name.tenant, job.statement)).or_insert(u64::MAX);
                    *from = first.start.min(*from);
                }
            }
        }
    }
    for (name, batch) in &view.batches {
        for (line, job) in batch.statuses().filter(|(_, job)| job.attempts == 0) {
            if matches!(job.state, JobState::Proved | JobState::Published) {
                let source = worked_from.get(&(name.tenant, job.statement));
                let sourced = source.is_some_and(|&from| from <= line.end);
                hold!(report, SameResult, sourced, "{name} has a proof from nowhere on {line}");
            }
        }
        let (Some(first), Some((line, job))) = (batch.deeds.first(), batch.last_status()) else {
            continue;
        };
        let told = proved.get(&(name.tenant, job.statement)).into_iter().flatten().copied();
        if let Some(((), earlier)) = Known::new(told).before(*first) {
            let free = job.attempts == 0;
            hold!(report, SameResult, free, "{name} was proved again ({line}) after {earlier}");
        }
    }
}
