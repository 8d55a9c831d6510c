//! Batches that come as JSON inputs. Without a statement their witnesses are calculated here, and
//! sliced from memory.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, future::ready};
use shardproof_calculator::{Error, Input, MAX_BYTES};
use shardproof_circuit::Witness;
use shardproof_coordinator::records::{CalculatorRecord, Statement};
use shardproof_coordinator::{
    Leader, Opened,
    ledger::{Terms, UploadInfo},
};
use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, CalculatorInfo, CircuitInfo, JobStatus, SlicedWitness};
use shardproof_prover::CutKey;
use shardproof_slicing::{Stop, blocking};
use shardproof_verifier::{Fr, parse_public};

use super::calculators::refusal;
use super::plain::{first_flaw, outgrown, shard};
use super::stated::Stated;
use super::submission::uncalculated;
use super::unstated::Unstated;
use super::upload::Upload;
use super::{Incoming, Intake, bad_request, discard};

/// Of its inputs that a calculation holds: the call's own and the calculator's.
const COPIES: u64 = 2;

/// All that tells one call from another.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Call {
    epoch: u64,
    generation: Option<u64>,
    tenant: String,
    batch: u64,
    circuit: Digest,
    deadline_s: Option<u64>,
    /// Of the calculator and the inputs.
    digest: Digest,
    /// The public inputs, if the tenant states them.
    public: Option<Vec<Fr>>,
}

impl Intake {
    /// Stores a circuit's calculator, once it has been compiled and seen to fit.
    pub async fn set_calculator(
        &self,
        tenant: &str,
        circuit: Digest,
        mut file: Incoming,
        seen: Option<&str>,
    ) -> Result<CalculatorInfo, ApiError> {
        let leader = self.node.leader()?;
        let key = leader.circuit(tenant, circuit).await?;
        file.limit(MAX_BYTES, "a calculator")?;
        let _memory = self.allowances.of(tenant).calculator.take(file.most_bytes()).await;
        let wasm = file.take(MAX_BYTES as usize + 1).await?;
        let (digest, wasm) = blocking(|| (Digest::of(&wasm), wasm)).await;
        let calculator = self.calculators.compiled(tenant, digest, ready(Ok(wasm.clone()))).await?;
        calculator.check_len(key.witness_len).map_err(refusal)?;
        self.allowances.of(tenant).sequence_guard.pass(&leader, circuit.into(), seen)?;
        Ok(leader.set_calculator(tenant, circuit, digest, wasm).await?.into())
    }

    /// A whole batch from one body of JSON, whose share of memory is `held` until its inputs have their own.
    pub async fn submit_inputs(
        self: &Arc<Self>,
        (leader, tenant): (Leader, String),
        batch: u64,
        circuit: Digest,
        deadline_s: Option<u64>,
        public: Option<Vec<String>>,
        (json, held): (Bytes, impl Send + 'static),
    ) -> Result<JobStatus, ApiError> {
        let (key, record) = tokio::try_join!(
            leader.circuit(&tenant, circuit),
            leader.calculator(&tenant, circuit)
        )?;
        let stated = public.as_ref().map_or(0, |it| it.len() * size_of::<Fr>());
        let bytes = COPIES * (json.len() + stated) as u64;
        let parse =
            move || Input::parse(&json).map(|all| (Input::digest(record.digest, &all), all));
        let (digest, inputs) = blocking(parse).await.map_err(refusal)?;
        let (given, most) = (inputs.len(), CircuitInfo::new(circuit, digest, &key).max_witnesses);
        if !(1..=most.into()).contains(&given) {
            return Err(bad_request(format!(
                "a batch of this circuit has 1 to {most} inputs, not {given}"
            )));
        }
        let public = public.map(|it| parse_public(&it)).transpose().map_err(bad_request)?;
        let (epoch, generation) = (leader.epoch, leader.named);
        let call = Call { epoch, generation, tenant, batch, circuit, deadline_s, digest, public };
        let (intake, name) = (self.clone(), call.clone());
        let work = async move {
            let _memory = intake.allowances.of(&call.tenant).inputs.take(bytes).await;
            drop(held);
            // Without optimization, the copies of so large a future overflow a thread's stack.
            Box::pin(intake.calculate(leader, call, key, record, inputs)).await
        };
        self.single_flight.run(name, work).await
    }

    async fn calculate(
        &self,
        leader: Leader,
        call: Call,
        key: Arc<CutKey>,
        record: CalculatorRecord,
        inputs: Vec<Input>,
    ) -> Result<JobStatus, ApiError> {
        let Call { ref tenant, batch, circuit, deadline_s, digest, .. } = call;
        leader.may_calculate(tenant, batch).await?;
        let (count, calculators, node) = (inputs.len() as u16, &self.calculators, &self.node);
        if let Some(public) = &call.public {
            let fill = |upload| async move {
                let (upload, inputs) = (&upload, &inputs);
                Stated { upload, calculators, node, record, inputs, public, digest }.witness().await
            };
            return self.through_upload(leader, &call, key, count, public.clone(), fill).await;
        }
        let file = leader.calculator_file(record);
        let calculator = calculators.compiled(tenant, record.digest, file).await?;
        let made = match calculators.calculate(tenant, calculator.clone(), inputs.clone()).await? {
            Err(Error::Failed { input, reason }) => {
                let (failure, witnesses) = (uncalculated(input as u16, count, &reason), count);
                let unstated = Unstated { batch, circuit, witnesses, deadline_s, digest, failure };
                return self.fail_unstated(&leader, tenant, key, unstated).await;
            }
            calculated => calculated.map_err(refusal)?,
        };
        let public = made.witnesses.iter().map(|it| it.public(key.verifying.public_inputs as u32));
        let public = public.collect::<Result<Vec<_>, _>>().map_err(bad_request)?.concat();
        let fill = |upload| async move {
            let bad = slice(&upload, 0, &made.witnesses, digest).await;
            let wrong = match &bad {
                Ok(Some(SlicedWitness::Bad { witness, .. })) => Some(usize::from(*witness)),
                _ => None,
            };
            let wrong = wrong.map(|at| (&inputs[at], made.witnesses[at].clone()));
            discard(node, made);
            if let Some((input, witness)) = wrong {
                calculators.confirm(tenant, &calculator, input, witness).await?;
            }
            Ok(bad?.unwrap_or_else(|| SlicedWitness::Slices(upload.stored())))
        };
        self.through_upload(leader, &call, key, count, public, fill).await
    }

    /// Opens an upload that nobody is told of, has it filled, and submits it.
    async fn through_upload<F: Future<Output = Result<SlicedWitness, ApiError>>>(
        &self,
        leader: Leader,
        &Call { ref tenant, batch, circuit, deadline_s, digest, public: ref stated, .. }: &Call,
        key: Arc<CutKey>,
        witnesses: u16,
        public: Vec<Fr>,
        fill: impl FnOnce(Upload) -> F,
    ) -> Result<JobStatus, ApiError> {
        let statement = Statement::new(circuit, witnesses, &public);
        let info = UploadInfo { batch, statement, key };
        let terms = Terms {
            is_uncalculated: stated.is_some(),
            inputs: stated.as_ref().map(|_| digest),
            ..Terms::unseen(deadline_s)
        };
        let id = match self.open_under(&leader, tenant, &info, public.clone(), terms).await? {
            Opened::Job(job) => return Ok(*job),
            Opened::Upload(id) => id,
        };
        self.fill_unseen(self.track(leader, tenant, id, info), public, fill).await
    }
}

/// Stores the slices of `witnesses`, which are numbered from `first`. Returns the flaw of one, if there is any.
pub(super) async fn slice(
    upload: &Upload,
    first: u16,
    witnesses: &[Witness],
    digest: Digest,
) -> Result<Option<SlicedWitness>, ApiError> {
    let shard = |chunk| shard(upload, chunk);
    let slices = upload.allowance.slicer.batch(&upload.key, (first, witnesses), ready, shard);
    match upload.store_all(slices.boxed(), drop).await {
        Ok(()) => Ok(None),
        Err(Stop::Flawed { witness, flaw }) => {
            let wrong = witnesses[usize::from(witness - first)].clone();
            let flaw = first_flaw(upload, wrong, flaw).await?;
            Ok(Some(SlicedWitness::Bad { digest, witness, flaw }))
        }
        Err(Stop::Outgrown { alone }) => Err(outgrown(alone)),
        Err(Stop::Other(error)) => Err(error),
    }
}
