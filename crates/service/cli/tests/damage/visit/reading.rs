//! Reads all that the service has to show, and has each answer judged.

use std::collections::BTreeMap;

use anyhow::Result;
use shardproof_pay::Tally;
use shardproof_protocol::api::{JobState, PublishedProof, WorkerState};
use shardproof_verifier::{Proof, parse_public, verify};

use super::Visit;
use crate::batches::{Batch, SKIPPED};
use crate::judge::Breach;

impl Visit<'_> {
    /// One at a time, from the last down, and then as a list and as pages of proofs.
    pub(super) async fn read_batches(&mut self) -> Result<()> {
        let mut published = BTreeMap::new();
        for (batch, was) in self.acknowledged().into_iter().rev() {
            let (client, tenant) = (self.client(batch.shape), batch.shape.tenant());
            let state =
                self.judge.status(batch, self.case.insist(|| client.status(batch.number)).await);
            let is_open = !matches!(state, None | Some(JobState::Published | JobState::Skipped));
            let later = published.get(tenant).filter(|_| is_open);
            self.judge.hold(Breach::Batch, later.is_none(), (later, "overtook", batch));
            let proof = self.case.insist(|| client.proof(batch.number)).await;
            if state.unwrap_or(was) == JobState::Published {
                published.insert(tenant, batch);
                let proof = self.judge.answer(Breach::Batch, tenant, batch, proof);
                proof.map_or(Ok(()), |proof| self.check_proof(batch, &proof))?;
            } else if let Ok(proof) = proof {
                self.check_proof(batch, &proof)?;
            }
        }
        for (tenant, client) in self.tenants.clone() {
            let known = self.acknowledged().into_iter().filter(|(of, _)| of.name().0 == tenant);
            let list = self.case.insist(|| client.jobs(Some(0), 100)).await;
            let list = self.judge.answer(Breach::Batch, tenant, "the list", list);
            let page = self.case.insist(|| client.proofs(0)).await;
            let page = self.judge.answer(Breach::Batch, tenant, "a page", page);
            for (batch, was) in known {
                if let Some(list) = &list {
                    let job = list.jobs.iter().find(|job| job.batch == batch.number);
                    // A list may end early, since it can be read on from there.
                    let is_beyond = list.jobs.iter().all(|job| job.batch < batch.number);
                    self.judge.hold(
                        Breach::Batch,
                        job.is_some() || is_beyond,
                        (batch, "is not listed"),
                    );
                    job.map(|job| self.judge.status(batch, Ok(job.clone())));
                }
                let Some(page) = page.as_ref().filter(|page| batch.number < page.next) else {
                    continue;
                };
                match page.proofs.iter().find(|proof| proof.batch == batch.number) {
                    Some(proof) => self.check_proof(batch, proof)?,
                    None => self.judge.hold(
                        Breach::Batch,
                        was == JobState::Skipped,
                        (batch, "is left out"),
                    ),
                }
            }
        }
        Ok(())
    }

    fn check_proof(&mut self, batch: Batch, served: &PublishedProof) -> Result<()> {
        let files = self.original.files();
        let (key, public) = (&self.original.keys[&batch.shape].verifying, batch.public(files)?);
        let is_valid = match self.original.proofs.get(&(batch.shape, batch.statement)) {
            Some(first) => *first == served.proof,
            None => {
                let public = parse_public(&public)?;
                Proof::from_bytes(key, &served.proof)
                    .is_ok_and(|proof| verify(key, &public, &proof).is_ok())
            }
        };
        let is_its_own = (served.batch, served.circuit, &served.public)
            == (batch.number, batch.shape.id(files), &public);
        self.judge.hold(
            Breach::WrongProof,
            is_valid && is_its_own && !SKIPPED.contains(&batch),
            batch,
        );
        Ok(())
    }

    pub(super) async fn read_circuits(&mut self) {
        for (&shape, key) in &self.original.keys {
            let (client, id) = (self.client(shape), shape.id(self.original.files()));
            let shards = self.case.insist(|| client.prepare(id)).await;
            self.judge.answer(Breach::NotOwned, shape.tenant(), (shape, "shards"), shards);
            let served = self.case.insist(|| client.verifying_key(id)).await;
            let served = self.judge.answer(Breach::NotOwned, shape.tenant(), shape, served);
            let is_right =
                served.is_none_or(|served| served.to_bytes() == key.verifying.to_bytes());
            self.judge.hold(Breach::WrongProof, is_right, (shape, "has another key"));
        }
    }

    pub(super) async fn read_feeds(&mut self) {
        let Self { original, case, operator, judge, .. } = self;
        if let Some(feed) = judge.answer(
            Breach::Blame,
            "operator",
            "verdicts",
            case.insist(|| operator.verdicts(0)).await,
        ) {
            judge.hold(Breach::Blame, feed == original.verdicts, feed);
        }
        let workers = judge.answer(
            Breach::Blame,
            "operator",
            "workers",
            case.insist(|| operator.workers()).await,
        );
        for worker in workers.into_iter().flatten() {
            let is_convict = original.verdicts.iter().any(|each| each.worker == worker.address);
            let is_fair = is_convict == (worker.state == WorkerState::Faulty);
            judge.hold(Breach::Blame, is_fair, worker);
        }
        for verdict in &original.verdicts {
            judge.answer(
                Breach::Blame,
                "operator",
                "evidence",
                case.insist(|| operator.evidence(verdict.evidence)).await,
            );
        }
        for from in 0..original.receipts.len() {
            let feed = case.insist(|| operator.receipts(from as u64)).await;
            let Some(feed) = judge.answer(Breach::Receipts, "operator", "receipts", feed) else {
                continue;
            };
            let mut tally = Tally::new(original.receipts[0].receipt.signer);
            let adds_up = feed.iter().try_for_each(|entry| tally.add(entry));
            let is_same = feed.starts_with(&original.receipts[from..]);
            let has_no_gap = feed.iter().zip(from as u64..).all(|(entry, at)| entry.number == at);
            let holds = is_same && has_no_gap && adds_up.is_ok();
            return judge.hold(Breach::Receipts, holds, (from, is_same, has_no_gap, adds_up));
        }
    }
}
