//! Batches that are found wrong before they have a statement. Each still gives a failed job.

use std::sync::Arc;

use ark_ff::{BigInt, PrimeField};
use shardproof_circuit::Witness;
use shardproof_coordinator::records::{Cause, FailureRecord, Statement, encode};
use shardproof_coordinator::{
    Leader, Opened,
    ledger::{Terms, UploadInfo},
};
use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, JobStatus, NewUpload};
use shardproof_prover::CutKey;
use shardproof_slicing::stand_in_statement;
use shardproof_verifier::Fr;

use super::Intake;
use super::submission::{malformed, pushed_out};

/// 2^256 has so many.
const MAX_DIGITS: usize = 78;

pub(super) struct Unstated {
    pub batch: u64,
    pub circuit: Digest,
    pub witnesses: u16,
    pub deadline_s: Option<u64>,
    /// Of what was sent, so that sending the same again gives the same job.
    pub digest: Digest,
    pub failure: FailureRecord,
}

impl Unstated {
    /// If a public input is a number that a .wtns file can hold, but is not below the modulus.
    pub fn if_unreduced(new: &NewUpload, key: &CutKey) -> Option<Self> {
        let &NewUpload { batch, circuit, witnesses, ref public, deadline_s, .. } = new;
        let each = key.verifying.public_inputs;
        let is_unreduced = |text: &String| {
            text.len() <= MAX_DIGITS && text.parse().is_ok_and(|it: BigInt<4>| it >= Fr::MODULUS)
        };
        let is_whole = public.len() == each * usize::from(witnesses);
        let at = is_whole.then(|| public.iter().position(is_unreduced))??;
        let reason = Witness::unreduced((at % each) as u32 + 1).to_string();
        let failure = malformed((at / each) as u16, witnesses, &reason);
        let digest = Digest::of(&encode(public));
        Some(Self { batch, circuit, witnesses, deadline_s, digest, failure })
    }
}

impl Intake {
    /// Acknowledges the batch as failed, under the rules for any other submission.
    pub(super) async fn fail_unstated(
        &self,
        leader: &Leader,
        tenant: &str,
        key: Arc<CutKey>,
        Unstated { batch, circuit, witnesses, deadline_s, digest, failure }: Unstated,
    ) -> Result<JobStatus, ApiError> {
        let inputs = key.verifying.public_inputs * usize::from(witnesses);
        let public = stand_in_statement(digest, inputs);
        let info =
            UploadInfo { batch, statement: Statement::new(circuit, witnesses, &public), key };
        let terms = Terms {
            is_uncalculated: failure.cause == Cause::CalculatorFailed,
            ..Terms::unseen(deadline_s)
        };
        match self.open_under(leader, tenant, &info, public.clone(), terms).await? {
            Opened::Job(job) => Ok(*job),
            Opened::Upload(id) => {
                let witness = shardproof_coordinator::Witness::Bad { digest, failure };
                leader.submit(tenant, id, public, witness).await.map_err(pushed_out)
            }
        }
    }
}
