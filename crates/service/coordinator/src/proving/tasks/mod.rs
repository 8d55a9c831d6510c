//! The work that proving hands off: whatever computes for long, or touches the blob store.
//!
//! A task's result depends only on the task and on immutable blobs, so it can be run again.

mod account;
mod audit;
mod court;
mod doubt;

use std::{panic::AssertUnwindSafe, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::try_join_all};
use shardproof_accountable::{
    Assignment, Computation, Computed, Evidence, Outcome, Reads, Run, Verdict,
};
use shardproof_circuit::Digest;
use shardproof_protocol::{Id, Source, api::Receipt};
use shardproof_prover::InputKind;
use shardproof_verifier::{VerifiedProof, parse_public};

pub use self::{
    account::{Account, Issued, Sign},
    audit::{Audit, Audited, Clearance},
    court::Lack,
};
use super::{places::Places, verdicts::Conviction};
use crate::{
    Workshop, evidence, keys,
    panics::Panic,
    proofs::Proved,
    records::{DoubtRecord, Journal, Manifest, Stored},
    setback::Setback,
    spec::RunSpec,
};

/// Work for one run.
pub struct Task {
    pub(super) number: u64,
    /// The run that it is for.
    pub run: Id,
    /// What is to be done.
    pub work: Work,
}

/// The kinds of task.
pub enum Work {
    /// Read a run's journal and the list of its slices.
    Load(Box<Load>),
    /// Fetch a chunk's inputs if need be, and compute.
    Compute(Compute),
    /// Store the evidence of these lies. The run waits with what it has learnt.
    File(Vec<(Verdict, Evidence)>, Box<Computed>),
    /// Replay doubted replies apart from their run, and store the evidence.
    Judge(Box<DoubtRecord>),
    /// Store the body of a journal's record.
    Put(String, Bytes),
    /// Store a proof.
    Prove(RunSpec, Arc<Assignment>, Box<VerifiedProof>),
    /// Sample the answers that no proof vouches for.
    Audit(Box<Audit>),
    /// Read a key that an audit lacked.
    AwaitKey(Digest),
    /// Draft a receipt.
    Account(Box<Account>),
    /// Number, sign and store drafts. The task counts as the first one's.
    Sign(Box<Sign>),
}

/// The result of each kind of [`Work`].
#[allow(missing_docs, reason = "each is named after its work")]
pub enum Done {
    Loaded(Box<(Run, Places)>),
    Computed(Box<Outcome>),
    Filed(Vec<Conviction>),
    Judged(Vec<Conviction>),
    Put,
    Proved(Proved),
    Audited(Audited),
    KeyMended,
    Drafted(Box<Receipt>),
    Signed(Vec<Issued>),
}

/// What a run is taken up from.
pub struct Load {
    pub spec: RunSpec,
    /// The list of its slices.
    pub manifest: Stored,
    pub journal: Journal,
    pub max_attempts: u32,
}

/// A computation, with the places of its inputs.
pub struct Compute {
    pub computation: Arc<Computation>,
    sources: Vec<(InputKind, Source)>,
}

impl Task {
    /// A panic becomes an error.
    pub async fn run(&self, shop: &Workshop) -> Result<Done, Setback> {
        let done = AssertUnwindSafe(self.work.run(shop)).catch_unwind().await;
        done.unwrap_or_else(|panic| Err(Panic::caught(panic).into()))
    }
}

impl Work {
    async fn run(&self, shop: &Workshop) -> Result<Done, Setback> {
        Ok(match self {
            Self::Load(load) => Done::Loaded(Box::new(load.run(shop).await?)),
            Self::Compute(compute) => Done::Computed(Box::new(compute.run(shop).await?)),
            Self::File(lies, _) => Done::Filed(file(shop, lies).await?),
            Self::Judge(doubt) => Done::Judged(doubt::judge(shop, doubt).await?),
            Self::Put(key, bytes) => {
                shop.blobs.put(key, bytes.clone()).await.map(|()| Done::Put)?
            }
            Self::Prove(spec, assignment, proof) => {
                Done::Proved(Proved::save(shop, spec, &assignment.public, proof).await?)
            }
            Self::Audit(audit) => Done::Audited(audit.run(shop).await?),
            &Self::AwaitKey(key) => {
                let read = shop.key_blobs.impatient().get(&keys::key(key), key).await;
                read.map(|_| Done::KeyMended).map_err(|error| Setback::of_key(key, error))?
            }
            Self::Account(account) => account.run(shop).await?,
            Self::Sign(sign) => sign.run(shop).await?,
        })
    }
}

impl Compute {
    pub(super) fn new(computation: Computation, places: &Places) -> Self {
        let sources =
            computation.reads().map(|Reads { chunk, kinds, .. }| places.sources(chunk, kinds));
        Self { computation: Arc::new(computation), sources: sources.unwrap_or_default() }
    }

    fn memory_bytes(&self) -> Option<u64> {
        let bytes = self.sources.iter().map(|(_, source)| source.bytes).sum();
        Some(self.computation.reads()?.footprint.memory_bytes(bytes))
    }

    async fn run(&self, shop: &Workshop) -> Result<Outcome, Setback> {
        let _memory = match self.memory_bytes() {
            Some(bytes) => Some(shop.memory.take(bytes).await),
            None => None,
        };
        let (inputs, computation) = (fetch(shop, &self.sources).await?, self.computation.clone());
        Ok(shop.compute_for(computation.cost(), move || computation.run(inputs)).await??)
    }
}

/// It gives up soon: its task is tried again, and holds no memory meanwhile.
async fn fetch(shop: &Workshop, sources: &[(InputKind, Source)]) -> Result<Vec<Bytes>, Setback> {
    let inputs = sources.iter().map(async |(kind, source)| {
        let store = if kind.is_key() { &shop.key_blobs } else { &shop.blobs };
        let read = store.at_most(source.bytes).impatient().get(&source.key, source.digest).await;
        read.map_err(|error| match kind.is_key() {
            true => Setback::of_key(source.digest, error),
            false => error.into(),
        })
    });
    try_join_all(inputs.collect::<Vec<_>>()).await
}

impl Load {
    async fn run(&self, shop: &Workshop) -> Result<(Run, Places), Setback> {
        let Manifest { public, log_chunk, slices } = self.manifest.load(&shop.blobs).await?;
        if log_chunk != self.spec.key.log_chunk {
            return Err(Setback::Lost(format!(
                "the witness was sliced for chunks of 2^{log_chunk}, and the keys of that cut are gone"
            )));
        }
        let public = parse_public(&public).map_err(Setback::lost)?;
        let places =
            Places { spec: self.spec.clone(), slices: slices.into_iter().map(Some).collect() };
        let assignment = places.assignment(public, self.journal.record.plan());
        Ok((Run::new(assignment, self.journal.load(&shop.blobs).await?, self.max_attempts), places))
    }
}

async fn file(shop: &Workshop, lies: &[(Verdict, Evidence)]) -> Result<Vec<Conviction>, Setback> {
    let mut convictions = Vec::new();
    for (verdict, evidence) in lies.iter().cloned() {
        convictions.push(Conviction { verdict, evidence: evidence::file(shop, evidence).await? });
    }
    Ok(convictions)
}
