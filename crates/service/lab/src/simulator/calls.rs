//! A tenant's calls, made on the intake and the leader as the HTTP handlers make them.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use shardproof_api::intake::{Incoming, Intake, Pieces};
use shardproof_coordinator::Leader;
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{
    ApiError, JobState, JobStatus, NewUpload, Pack, PublishedProof, SliceName, SlicedSubmission,
    SlicedWitness, Submission,
};
use shardproof_prover::fixture::Fixture;
use shardproof_verifier::format_public;

use crate::checker::history::Witness;

pub const CIRCUIT: Digest = Digest([1; 32]);
pub const TOKEN: Digest = Digest([2; 32]);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    Register,
    Open,
    /// Through the coordinator, which packs them.
    Send(Id, Range<u32>),
    /// The tenant has put them in the blob store itself.
    Confirm(Id, Range<u32>),
    Submit(Id),
    Poll,
    Cancel,
    Retry,
    Skip,
}

pub enum Heard {
    Registered,
    /// The upload, and its first chunk that has no slice yet.
    Upload(Id, u32),
    /// If a poll finds the job proved, it also asks for the proof.
    Status(Box<JobStatus>, Option<Result<PublishedProof, ApiError>>),
}

/// One batch of one tenant, and what is sent for it.
#[derive(Clone, Copy, Debug)]
pub struct Batch {
    pub tenant: &'static str,
    pub number: u64,
    pub statement: usize,
    pub witness: Witness,
}

struct Body(Option<Bytes>);

#[async_trait]
impl Pieces for Body {
    async fn next(&mut self) -> Result<Option<Bytes>, ApiError> {
        Ok(self.0.take())
    }
}

impl Batch {
    pub fn pack(&self, statements: &[Fixture], chunks: Range<u32>) -> (Pack, Bytes) {
        Pack::of(self.slices(statements, chunks).iter().map(|(name, bytes)| (*name, &bytes[..])))
    }

    fn slices(&self, statements: &[Fixture], chunks: Range<u32>) -> Vec<(SliceName, Bytes)> {
        let statement = self.statement + usize::from(self.witness == Witness::Foreign);
        let source = &statements[statement % statements.len()];
        let witnesses = statements[self.statement].array().stacking().witnesses;
        let slice = |chunk, witness: u16, whole: &[u8]| {
            let is_cut =
                self.witness == Witness::Malformed && (chunk, witness + 1) == (1, witnesses);
            let bytes = Bytes::copy_from_slice(&whole[..whole.len() - usize::from(is_cut)]);
            (SliceName::of(chunk, witness, &bytes), bytes)
        };
        let of_chunk = |chunk: u32| {
            let all = [&source.slices].into_iter().chain(&source.more_slices);
            let slices = (0..witnesses).zip(all.cycle());
            slices.map(move |(witness, own)| slice(chunk, witness, &own[chunk as usize]))
        };
        chunks.flat_map(of_chunk).collect()
    }

    pub async fn call(
        self,
        call: Call,
        statements: Arc<[Fixture]>,
        intake: Arc<Intake>,
        leader: Leader,
    ) -> Result<Heard, ApiError> {
        let (Self { tenant, number: batch, .. }, fixture) = (self, &statements[self.statement]);
        let public = format_public(&fixture.public);
        let names = |chunks| -> Vec<_> {
            self.slices(&statements, chunks).into_iter().map(|(name, _)| name).collect()
        };
        let status = |job| Heard::Status(Box::new(job), None);
        Ok(match call {
            Call::Register => {
                leader.add_circuit(tenant, CIRCUIT, fixture.key.clone()).await?;
                Heard::Registered
            }
            Call::Open => {
                let witnesses = fixture.array().stacking().witnesses;
                let new = NewUpload {
                    batch,
                    circuit: CIRCUIT,
                    witnesses,
                    public,
                    deadline_s: None,
                    uncalculated: false,
                };
                match intake.open_upload(leader, tenant, new).await? {
                    Submission::Job(job) => status(job),
                    Submission::Upload(upload) => Heard::Upload(upload.id, 0),
                }
            }
            Call::Send(id, chunks) => {
                let body =
                    Incoming::new(Body(Some(self.pack(&statements, chunks.clone()).1)), None);
                intake.upload(tenant, id).await?.receive_slices(body).await?;
                Heard::Upload(id, chunks.end)
            }
            Call::Confirm(id, chunks) => {
                let (pack, _) = self.pack(&statements, chunks.clone());
                intake.upload(tenant, id).await?.confirm_pack(&pack, TOKEN).await?;
                Heard::Upload(id, chunks.end)
            }
            Call::Submit(id) => {
                let witness = SlicedWitness::Slices(names(0..fixture.slices.len() as u32));
                let upload = intake.upload(tenant, id).await?;
                status(intake.submit_sliced(&upload, SlicedSubmission { public, witness }).await?)
            }
            Call::Cancel => status(leader.cancel(tenant, batch, None).await?),
            Call::Retry => status(leader.retry(tenant, batch, None).await?),
            Call::Skip => status(leader.skip(tenant, batch, None).await?),
            Call::Poll => {
                let job = leader.job(tenant, batch).await?;
                if !matches!(job.state, JobState::Proved | JobState::Published) {
                    return Ok(status(job));
                }
                Heard::Status(Box::new(job), Some(leader.proof(tenant, batch).await))
            }
        })
    }
}
