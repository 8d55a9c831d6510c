//! The promises, checked against what tenants hear and what workers are sent.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use shardproof_circuit::Digest;
use shardproof_protocol::api::{
    ApiError, ErrorCode, Failure, FailureCode, JobState, JobStatus, PublishedProof,
};
use shardproof_protocol::{Id, Request};
use shardproof_verifier::{Proof, format_public, verify};

use super::World;
use super::calls::{Batch, Call};
use super::tenants::Client;

/// What a tenant has been told of one batch. No later call may hear less.
#[derive(Clone, Copy, Debug, Default)]
pub struct Known {
    state: Option<JobState>,
    tries: u32,
    /// Whether this batch or a later one has been seen published.
    passed: bool,
}

#[derive(Default)]
pub struct Checker {
    known: BTreeMap<(&'static str, u64), Known>,
    proofs: BTreeMap<(&'static str, usize), Vec<u8>>,
    /// The challenges that each barrier of each try was asked with.
    asked: BTreeMap<(Id, usize), BTreeSet<Digest>>,
}

impl Checker {
    pub fn known(&self, batch: &Batch) -> Known {
        self.known.get(&(batch.tenant, batch.number)).copied().unwrap_or_default()
    }
}

impl World {
    /// An upload is no promise, and may be abandoned.
    pub(super) fn check_refusal(&self, call: &Call, error: &ApiError) -> Result<()> {
        let names_upload = matches!(call, Call::Send(..) | Call::Confirm(..) | Call::Submit(_));
        let is_lost = error.code == ErrorCode::NotFound && !names_upload;
        ensure!(!is_lost, "what was acknowledged is lost: {error}");
        let is_withdrawn = *call == Call::Poll && !error.code.is_transient();
        ensure!(!is_withdrawn, "a proof was withdrawn: {error}");
        Ok(())
    }

    /// `before` is what had been heard when the call was made.
    pub(super) fn check_status(
        &mut self,
        client: usize,
        before: Known,
        job: &JobStatus,
        proof: Option<&PublishedProof>,
    ) -> Result<()> {
        use JobState::{Failed, Proved, Published, Skipped};
        let Client {
            batch: Batch { tenant, number: batch, statement, .. }, careless, fickle, ..
        } = self.clients[client];
        let state = job.state;
        let steady = match before.state {
            Some(last @ (Published | Skipped)) => state == last,
            Some(Proved) => matches!(state, Proved | Published),
            Some(Failed) => {
                matches!(state, Failed | Proved | Published | Skipped) || job.tries > before.tries
            }
            _ => true,
        };
        ensure!(steady, "it went back from {before:?} to {state:?}");
        ensure!(
            !before.passed || matches!(state, Published | Skipped),
            "a later batch was published first"
        );
        let is_lost = |failure: &Failure| self.damage.is_named_in(&failure.reason);
        let excused = match job.failure.as_ref().map(|failure| failure.code) {
            None => state != Failed,
            Some(FailureCode::Cancelled) => fickle,
            Some(FailureCode::TooManyAttempts) => job.attempts >= self.policy.rules.max_attempts,
            Some(FailureCode::WitnessLost) => job.failure.as_ref().is_some_and(is_lost),
            Some(FailureCode::DeadlinePassed | FailureCode::Internal) => false,
            Some(_) => careless,
        };
        ensure!(excused, "it failed for no good reason: {:?}", job.failure);

        ensure!(job.attempts <= job.barriers + 2, "it took {} attempts", job.attempts);

        let known = self.checker.known.entry((tenant, batch)).or_default();
        let is_news = state == Failed && known.state != Some(Failed);
        self.tally.failures += u64::from(is_news);
        self.tally.lost += u64::from(is_news && job.failure.as_ref().is_some_and(is_lost));
        (known.state, known.tries) = (Some(state), job.tries);
        for earlier in (0..=batch).filter(|_| state == Published || proof.is_some()) {
            self.checker.known.entry((tenant, earlier)).or_default().passed = true;
        }
        let Some(PublishedProof { public, proof, .. }) = proof else { return Ok(()) };
        let fixture = &self.statements[statement];
        ensure!(*public == format_public(&fixture.public), "the proof is for another statement");
        match self.checker.proofs.insert((tenant, statement), proof.clone()) {
            Some(first) => ensure!(first == *proof, "one statement has two proofs"),
            None => {
                self.tally.proofs += 1;
                verify(
                    &fixture.key.verifying,
                    &fixture.public,
                    &Proof::from_bytes(&fixture.key.verifying, proof)?,
                )
                .context("a published proof does not verify")?;
            }
        }
        Ok(())
    }

    /// A request is leaving a coordinator, which may have been deposed.
    pub(super) fn check_request(&mut self, request: &Request) -> Result<()> {
        let run = request.job.run;
        self.market.runs.insert(request.digest(), run);
        let recorded = self.written.journals.entry(run).or_default();
        let barrier = (recorded.schedule.barrier_of(request.scheme, &request.query))
            .with_context(|| format!("{run} was asked a step that is not in its recorded plan"))?;
        ensure!(
            recorded.entries >= barrier,
            "barrier {barrier} of {run} was asked before the last was durable"
        );
        let asked = self.checker.asked.entry((run, barrier)).or_default();
        if asked.is_empty() && barrier + 1 == recorded.schedule.barriers(request.scheme) {
            recorded.schedule.0.iter().for_each(|&width| self.tally.grids[width as usize - 1] += 1);
        }
        asked.insert(Digest::of(&request.query.to_bytes()));
        ensure!(
            asked.len() as u32 <= recorded.attempt.max(1),
            "barrier {barrier} of {run} has a second challenge"
        );
        Ok(())
    }

    /// What the service still owes, if anything.
    pub(super) fn unfinished(&self) -> Result<Option<String>> {
        let (written, market) = (&self.written, &self.market);
        let mut runs = written.journals.iter().filter(|(_, journal)| journal.attempt > 0);
        let waiting: Vec<_> = self.clients.iter().filter(|client| !client.done).collect();
        Ok(if !waiting.is_empty() {
            Some(format!("{waiting:?}, with the records {:?}", self.metadata.records.keys()))
        } else if let Some((run, _)) = runs.find(|(run, _)| !market.credited.contains_key(run)) {
            Some(format!("{run} has no receipt"))
        } else if let Some(worker) = market.banned_without_verdict() {
            Some(format!("{worker} was banned, and has no verdict"))
        } else if market.verdicts.len() < written.verdicts.len()
            || market.receipts.len() < written.receipts.len()
        {
            Some("a feed lacks what was recorded".into())
        } else {
            self.litter()?.first().map(|key| format!("{key} is not collected"))
        })
    }
}
