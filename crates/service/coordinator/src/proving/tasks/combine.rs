//! Adding up a barrier's answers, and doing so again from the journal after a crash.

use std::sync::Arc;

use anyhow::Context;
use futures::future::try_join_all;
use rayon::prelude::*;
use shardproof_prover::{Answer, Combiner, CutKey, Progress};
use shardproof_verifier::{parse_public, verify};

use super::{Outcome, Workshop};
use crate::{
    keys,
    proofs::Proved,
    proving::{
        assignment::Assignment,
        entry::Entry,
        rewind::{Kept, Rewind},
    },
    records::{Journal, Manifest, Stored},
    spec::RunSpec,
};

/// A barrier with all its answers.
#[derive(Clone)]
pub struct Passed {
    /// As it stood when the barrier was asked.
    pub combiner: Arc<Combiner>,
    pub entry: Arc<Entry>,
}

/// Where a run stands after a barrier.
pub enum Stand {
    Asking(Arc<Combiner>),
    /// The proof is whole, and does not verify.
    Rejected,
    Proved(Proved),
}

impl Passed {
    fn answer(&self, key: &CutKey, chunk: usize) -> anyhow::Result<Answer> {
        let bytes = self.entry.chunks[chunk].answer();
        Answer::from_bytes(
            key.place(chunk as u32),
            self.combiner.layout(),
            self.combiner.query(),
            bytes,
        )
        .context("the journal holds a malformed answer")
    }

    /// Every chunk's answer. It takes a while.
    pub(super) fn answers(&self, key: &CutKey) -> anyhow::Result<Vec<Answer>> {
        let chunks = (0..key.chunks.len()).into_par_iter().with_min_len(32);
        chunks.map(|chunk| self.answer(key, chunk)).collect()
    }

    async fn absorb(self, shop: &Workshop, key: Arc<CutKey>) -> anyhow::Result<Progress> {
        shop.compute(move || Ok(self.combiner.absorb(&self.answers(&key)?))).await?
    }
}

pub struct Combine {
    pub assignment: Arc<Assignment>,
    pub passed: Passed,
}

pub struct Combined {
    pub passed: Passed,
    pub entry: Stored,
    pub stand: Stand,
}

impl Combine {
    pub(super) async fn run(&self, shop: &Workshop) -> anyhow::Result<Combined> {
        let run = self.assignment.job.run;
        let save = async {
            Ok(Stored::save(&shop.blobs, &keys::journal(run), &*self.passed.entry).await?)
        };
        let (stand, entry) = futures::try_join!(self.stand(shop), save)?;
        Ok(Combined { passed: self.passed.clone(), entry, stand })
    }

    async fn stand(&self, shop: &Workshop) -> anyhow::Result<Stand> {
        let assignment = self.assignment.clone();
        let proof = match self.passed.clone().absorb(shop, assignment.key.clone()).await? {
            Progress::Next(combiner) => return Ok(Stand::Asking(Arc::new(combiner))),
            Progress::Done(proof) => proof,
        };
        Ok(
            match shop
                .compute(move || verify(&assignment.key.verifying, &assignment.public, &proof))
                .await?
            {
                Ok(proof) => {
                    let Assignment { spec, public, .. } = &*self.assignment;
                    Stand::Proved(Proved::save(shop, spec, public, proof).await?)
                }
                Err(_) => Stand::Rejected,
            },
        )
    }
}

pub struct Resume {
    pub spec: RunSpec,
    pub journal: Journal,
    pub manifest: Stored,
}

pub struct Resumed {
    pub assignment: Assignment,
    pub passed: Vec<Passed>,
    pub kept: Kept,
    pub stand: Stand,
}

impl Resume {
    /// The same answers give the same challenges.
    pub(super) async fn run(&self, shop: &Workshop) -> anyhow::Result<Outcome> {
        let Journal { record, entries } = &self.journal;
        let entries = try_join_all(entries.iter().map(|entry| entry.salvage::<Entry>(&shop.blobs)));
        let Some(entries) = entries.await?.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(Outcome::JournalLost);
        };
        let manifest: Manifest = self.manifest.load(&shop.blobs).await?;
        anyhow::ensure!(
            manifest.log_chunk == self.spec.key.log_chunk,
            "the witness was sliced for chunks of 2^{}, and the keys of that cut are gone",
            manifest.log_chunk
        );
        let assignment = Assignment {
            spec: self.spec.clone(),
            public: parse_public(&manifest.public)?,
            plan: record.plan(),
            slices: manifest.slices.into_iter().map(Some).collect(),
        };
        let (mut stand, mut passed) = (Stand::Asking(assignment.combiner()), Vec::new());
        for entry in entries {
            let Stand::Asking(combiner) = stand else { anyhow::bail!("the journal is too long") };
            let barrier = Passed { combiner, entry: Arc::new(entry) };
            stand = match barrier.clone().absorb(shop, self.spec.key.clone()).await? {
                Progress::Next(combiner) => Stand::Asking(Arc::new(combiner)),
                // Had it verified, the job would have been recorded as proved with this entry.
                Progress::Done(_) => Stand::Rejected,
            };
            passed.push(barrier);
        }
        let kept = match Rewind::all(record, &shop.blobs).await?.last() {
            Some(last) => last.kept(last.entries(&shop.blobs).await?.iter().map(Option::as_ref)),
            None => Kept::default(),
        };
        Ok(Outcome::Resumed(Box::new(Resumed { assignment, passed, kept, stand })))
    }
}
