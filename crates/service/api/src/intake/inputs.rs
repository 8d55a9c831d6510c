//! Batches that come as JSON inputs. Their witnesses are calculated here, and sliced from memory.

use std::sync::Arc;

use bytes::Bytes;
use futures::{TryFutureExt, future::ready};
use shardproof_calculator::{Error, Input, MAX_BYTES};
use shardproof_circuit::{Digest, Witness};
use shardproof_coordinator::records::{CalculatorRecord, Statement};
use shardproof_coordinator::{Leader, Opened, ledger::UploadInfo};
use shardproof_protocol::api::{
    ApiError, CalculatorInfo, CircuitInfo, ErrorCode, JobStatus, SlicedWitness,
};
use shardproof_prover::CutKey;
use shardproof_slicing::{Stop, blocking};

use super::calculators::refusal;
use super::plain::{first_flaw, outgrown, shard};
use super::submission::{pushed_out, uncalculated};
use super::unstated::Unstated;
use super::upload::Upload;
use super::{Incoming, Intake, bad_request, discard};

/// All that tells one call from another.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Call {
    epoch: u64,
    tenant: String,
    batch: u64,
    circuit: Digest,
    deadline_s: Option<u64>,
    /// Of the calculator and the inputs.
    digest: Digest,
}

impl Intake {
    /// Stores a circuit's calculator, once it has been compiled and seen to fit.
    pub async fn set_calculator(
        &self,
        tenant: &str,
        circuit: Digest,
        mut file: Incoming,
    ) -> Result<CalculatorInfo, ApiError> {
        let leader = self.node.leader()?;
        let key = leader.circuit(tenant, circuit).await?;
        file.limit(MAX_BYTES, "a calculator")?;
        let _turn = self.allowances.of(tenant).calculator.lock_owned().await;
        let wasm = file.take(MAX_BYTES as usize + 1).await?;
        let (digest, wasm) = blocking(|| (Digest::of(&wasm), wasm)).await;
        let calculator = self.calculators.compiled(tenant, digest, ready(Ok(wasm.clone()))).await?;
        calculator.check_len(key.witness_len).map_err(refusal)?;
        Ok(leader.set_calculator(tenant, circuit, digest, wasm).await?.into())
    }

    /// A whole batch from one body of JSON, whose share of memory is `held` until the work ends.
    pub async fn submit_inputs(
        self: &Arc<Self>,
        tenant: String,
        batch: u64,
        circuit: Digest,
        deadline_s: Option<u64>,
        (json, held): (Bytes, impl Send + 'static),
    ) -> Result<JobStatus, ApiError> {
        let leader = self.node.leader()?;
        let (key, record) = tokio::try_join!(
            leader.circuit(&tenant, circuit),
            leader.calculator(&tenant, circuit)
        )?;
        let parse =
            move || Input::parse(&json).map(|all| (Input::digest(record.digest, &all), all));
        let (digest, inputs) = blocking(parse).await.map_err(refusal)?;
        let (given, most) = (inputs.len(), CircuitInfo::new(circuit, digest, &key).max_witnesses);
        if !(1..=most.into()).contains(&given) {
            return Err(bad_request(format!(
                "a batch of this circuit has 1 to {most} inputs, not {given}"
            )));
        }
        let call = Call { epoch: leader.epoch, tenant, batch, circuit, deadline_s, digest };
        let (intake, name) = (self.clone(), call.clone());
        let work = async move {
            let _held = held;
            intake.calculate(leader, call, key, record, inputs).await
        };
        let given_up = || Err(ApiError::new(ErrorCode::Unavailable, "call again").retry_after(200));
        self.errands.run(name, work).await.unwrap_or_else(given_up)
    }

    async fn calculate(
        &self,
        leader: Leader,
        Call { ref tenant, batch, circuit, deadline_s, digest, .. }: Call,
        key: Arc<CutKey>,
        record: CalculatorRecord,
        inputs: Vec<Input>,
    ) -> Result<JobStatus, ApiError> {
        leader.may_calculate(tenant, batch).await?;
        let (count, file) = (inputs.len() as u16, leader.calculator_file(record));
        let calculator = self.calculators.compiled(tenant, record.digest, file).await?;
        let (witnesses, room) = match self.calculators.calculate(tenant, calculator, inputs).await?
        {
            Err(Error::Failed { input, reason }) => {
                let (failure, witnesses) = (uncalculated(input as u16, count, &reason), count);
                let unstated = Unstated { batch, circuit, witnesses, deadline_s, digest, failure };
                return self.fail_unstated(&leader, tenant, key, unstated).await;
            }
            calculated => calculated.map_err(refusal)?,
        };
        let public = witnesses.iter().map(|it| it.public(key.verifying.public_inputs as u32));
        let public = public.collect::<Result<Vec<_>, _>>().map_err(bad_request)?.concat();
        let info = UploadInfo { batch, statement: Statement::new(circuit, count, &public), key };
        let id = match self.open_under(&leader, tenant, &info, public.clone(), deadline_s).await? {
            Opened::Job(job) => return Ok(*job),
            Opened::Upload(id) => id,
        };
        let upload = self.track(leader, tenant, id, info);
        // Nobody has been told the id, so nobody could resume.
        self.forget(id);
        let sliced = slice(&upload, &witnesses, digest).await;
        discard(&self.node, (witnesses, room));
        let job = ready(sliced).and_then(|sliced| self.submit(&upload, public, sliced)).await;
        if job.is_err() {
            upload.leader.abandon(id).await?;
        }
        job.map_err(pushed_out)
    }
}

async fn slice(
    upload: &Upload,
    witnesses: &[Witness],
    digest: Digest,
) -> Result<SlicedWitness, ApiError> {
    let shard = |chunk| shard(upload, chunk);
    let slices = upload.allowance.slicer.batch(&upload.key, (0, witnesses), ready, shard);
    match upload.store_all(slices, drop).await {
        Ok(()) => Ok(SlicedWitness::Slices(upload.stored())),
        Err(Stop::Flawed { witness, flaw }) => {
            let flaw = first_flaw(upload, witnesses[usize::from(witness)].clone(), flaw).await?;
            Ok(SlicedWitness::Bad { digest, witness, flaw })
        }
        Err(Stop::Outgrown { alone }) => Err(outgrown(alone)),
        Err(Stop::Other(error)) => Err(error),
    }
}
