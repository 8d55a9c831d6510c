//! The promises, checked against what tenants hear, what workers are sent and what the stores keep.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use shardproof_circuit::Digest;
use shardproof_coordinator::evidence;
use shardproof_coordinator::records::{ProofRecord, RunRecord, Stored, decode};
use shardproof_protocol::api::{
    Credit, ErrorCode, FailureCode, JobState, JobStatus, VerdictSummary,
};
use shardproof_protocol::{Address, Evidence, Id, Request, SignedReceipt};
use shardproof_prover::Schedule;
use shardproof_store::Write;
use shardproof_verifier::{Proof, format_public, verify};

use super::World;
use super::tenants::{Client, Heard, Next, Response};
use crate::rogue::Event;

/// What a tenant has been told of one batch. No later call may hear less.
#[derive(Clone, Copy, Debug, Default)]
pub struct Known {
    state: Option<JobState>,
    tries: u32,
    /// Whether this batch or a later one has been seen published.
    passed: bool,
}

/// What the metadata store has ever held of a try.
#[derive(Default)]
struct Recorded {
    schedule: Schedule,
    attempt: u32,
    entries: usize,
}

#[derive(Default)]
pub struct Checker {
    known: BTreeMap<(&'static str, u64), Known>,
    proofs: BTreeMap<(&'static str, usize), Vec<u8>>,
    runs: BTreeMap<Id, Recorded>,
    /// The challenges that each barrier of each try was asked with.
    asked: BTreeMap<(Id, usize), BTreeSet<Digest>>,
    liars: BTreeSet<Address>,
    /// Each with the try in which it lied.
    convicts: BTreeSet<(Id, Address)>,
    /// Whom each try's receipt credits.
    receipts: BTreeMap<Id, BTreeSet<Address>>,
    last_receipt: Option<Digest>,
}

impl Checker {
    pub fn known(&self, client: &Client) -> Known {
        self.known.get(&(client.tenant, client.batch)).copied().unwrap_or_default()
    }
}

impl World<'_> {
    pub(super) fn check_response(&mut self, response: &Response) -> Result<()> {
        let Response { client, known, heard, call, .. } = response;
        let Client { tenant, batch, .. } = self.tenants.0[*client];
        match heard {
            Ok(Heard::Status(job, proof)) => {
                self.check_status(*client, *known, job, proof.as_ref())
            }
            Err(error) if error.code == ErrorCode::NotFound && !matches!(call, Next::Submit(_)) => {
                bail!("what was acknowledged is lost: {error}")
            }
            _ => Ok(()),
        }
        .with_context(|| format!("{tenant}'s batch {batch}, at {} µs", self.now))
    }

    fn check_status(
        &mut self,
        client: usize,
        before: Known,
        job: &JobStatus,
        proof: Option<&ProofRecord>,
    ) -> Result<()> {
        use JobState::{Failed, Proved, Published, Skipped};
        let Client { tenant, batch, statement, careless, fickle, .. } = self.tenants.0[client];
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
        let excused = match job.failure.as_ref().map(|failure| failure.code) {
            None => state != Failed,
            Some(FailureCode::Cancelled) => fickle,
            Some(FailureCode::TooManyAttempts) => job.attempts >= self.policy.max_attempts,
            Some(FailureCode::DeadlinePassed | FailureCode::WitnessLost) => false,
            Some(_) => careless,
        };
        ensure!(excused, "it failed for no good reason: {:?}", job.failure);

        let known = self.checker.known.entry((tenant, batch)).or_default();
        self.tally.failures += u64::from(state == Failed && known.state != Some(Failed));
        (known.state, known.tries) = (Some(state), job.tries);
        for earlier in (0..=batch).filter(|_| state == Published || proof.is_some()) {
            self.checker.known.entry((tenant, earlier)).or_default().passed = true;
        }
        let Some(ProofRecord { public, proof }) = proof else { return Ok(()) };
        let fixture = &self.stage.0[statement];
        ensure!(*public == format_public(&fixture.public), "the proof is for another statement");
        match self.checker.proofs.insert((tenant, statement), proof.clone()) {
            Some(first) => ensure!(first == *proof, "one statement has two proofs"),
            None => {
                self.tally.proofs += 1;
                verify(&fixture.key.verifying, &fixture.public, &Proof::from_bytes(proof)?)
                    .context("a published proof does not verify")?;
            }
        }
        Ok(())
    }

    /// A request is leaving a coordinator, which may have been deposed.
    pub(super) fn check_request(&mut self, request: &Request) -> Result<()> {
        let run = request.job.run;
        let recorded = self.checker.runs.entry(run).or_default();
        let barrier = (recorded.schedule.barrier_of(&request.query))
            .with_context(|| format!("{run} was asked a step that is not in its recorded plan"))?;
        ensure!(
            recorded.entries >= barrier,
            "barrier {barrier} of {run} was asked before the last was durable"
        );
        let asked = self.checker.asked.entry((run, barrier)).or_default();
        asked.insert(Digest::of(&request.query.to_bytes()));
        ensure!(
            asked.len() as u32 <= recorded.attempt.max(1),
            "barrier {barrier} of {run} has a second challenge"
        );
        Ok(())
    }

    /// A write is being applied.
    pub(super) fn check_write(&mut self, write: &Write) -> Result<()> {
        let Write::Put(key, value) = write else { return Ok(()) };
        match key.split('/').collect::<Vec<_>>()[..] {
            ["run", id] => {
                let RunRecord { schedule, attempt, .. } = decode(value)?;
                let recorded = self.checker.runs.entry(id.parse()?).or_default();
                self.tally.rewinds += u64::from(attempt > recorded.attempt.max(1));
                ensure!(
                    attempt == 1 || self.tally.verdicts > 0,
                    "{id} was rewound without a verdict"
                );
                (recorded.schedule, recorded.attempt) = (schedule, attempt);
            }
            ["entry", id, barrier] => {
                ensure!(!self.leaders.store.contains_key(key), "{key} was overwritten");
                let recorded = self.checker.runs.entry(id.parse()?).or_default();
                recorded.entries = recorded.entries.max(barrier.parse::<usize>()? + 1);
            }
            ["verdict", _] => self.check_verdict(decode(value)?)?,
            ["receipt", _] => self.check_receipt(decode(value)?)?,
            ["floor", _] => self.tally.archived += 1,
            _ => {}
        }
        Ok(())
    }

    fn read_lies(&mut self) {
        for record in self.fleet.log.take().into_iter().filter(|record| record.event == Event::Lie)
        {
            self.tally.lies += 1;
            self.checker.liars.insert(record.worker);
        }
    }

    fn check_verdict(&mut self, verdict: VerdictSummary) -> Result<()> {
        self.read_lies();
        self.tally.verdicts += 1;
        ensure!(
            self.checker.liars.contains(&verdict.worker),
            "{} never lied, but was convicted",
            verdict.worker
        );
        let bytes = self.runtime.block_on(evidence::assemble(&self.shop, verdict.evidence))?;
        let judged = Evidence::from_bytes(&bytes)?.verify()?;
        ensure!(judged.worker() == verdict.worker, "the evidence names another worker");
        let credited = self.checker.receipts.get(&judged.job().run);
        ensure!(
            credited.is_none_or(|credited| !credited.contains(&verdict.worker)),
            "{} was credited for the try in which it lied",
            verdict.worker
        );
        self.checker.convicts.insert((judged.job().run, verdict.worker));
        Ok(())
    }

    fn check_receipt(&mut self, stored: Stored) -> Result<()> {
        let signed: SignedReceipt = self.runtime.block_on(stored.load(&self.shop.blobs))?;
        let run = signed.receipt.run;
        let end =
            (self.checker.receipts.len() as u64, self.checker.last_receipt.replace(signed.digest));
        let place = (signed.receipt.number, signed.receipt.previous);
        ensure!(place == end, "the receipt of {run} does not follow the one before it");
        let credited = signed.receipt.workers.iter();
        let credited =
            credited.filter(|w| w.lines.iter().any(|line| line.credit != Credit::Forfeited));
        let credited: BTreeSet<_> = credited.map(|account| account.worker).collect();
        let is_convict = |&worker: &Address| self.checker.convicts.contains(&(run, worker));
        ensure!(!credited.iter().any(is_convict), "{run} credits a worker that lied in it");
        let first = self.checker.receipts.insert(run, credited).is_none();
        ensure!(signed.verify() && first, "{run} has a second receipt");
        let lines = signed.receipt.workers.iter().flat_map(|worker| &worker.lines);
        let mut paid = BTreeSet::new();
        for line in lines.filter(|line| matches!(line.credit, Credit::Used | Credit::UsedHedge)) {
            ensure!(paid.insert((line.chunk, line.barrier)), "{run} credits a chunk twice");
        }
        Ok(())
    }

    /// Whether all that should be collected has been.
    pub(super) fn is_tidy(&self) -> Result<bool> {
        let passing =
            |key: &String| ["run/", "entry/", "upload/"].iter().any(|kind| key.starts_with(kind));
        Ok(!self.leaders.store.keys().any(passing) && self.collectable()?.is_empty())
    }

    pub(super) fn final_checks(&mut self) -> Result<()> {
        self.read_lies();
        let mut tries = self.checker.runs.iter().filter(|(_, recorded)| recorded.attempt > 0);
        match tries.find(|(run, _)| !self.checker.receipts.contains_key(run)) {
            Some((run, _)) => bail!("{run} has no receipt"),
            None => Ok(()),
        }
    }
}
