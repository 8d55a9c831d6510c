//! Batches that are given as JSON inputs, for a circuit that has a calculator.

use std::num::NonZero;
use std::path::Path;

use bytes::Bytes;
use reqwest::Method;
use shardproof_calculator::{Calculator, Error as Uncalculated, Input, Interest};
use shardproof_circuit::Digest;
use shardproof_protocol::api::{CalculatorInfo, ErrorCode, Flaw};
use shardproof_slicing::blocking;

use crate::batch::{Batch, Calculated};
use crate::{Client, Error, Slicing, SubmitOptions, Submitted};

impl Client {
    /// Gives a registered circuit the .wasm file of `circom --wasm`, in place of any that it has.
    pub async fn set_calculator(
        &self,
        circuit: Digest,
        file: &Path,
    ) -> Result<CalculatorInfo, Error> {
        let wasm = tokio::fs::read(file).await.map_err(|error| Error::file(file, error))?;
        self.put(&format!("/v1/circuits/{circuit}/calculator"), wasm.into()).await
    }

    /// Fetches and compiles the circuit's calculator now, so that the first batch does not wait for that.
    pub async fn prepare_calculator(&self, circuit: Digest) -> Result<(), Error> {
        self.calculator(circuit).await.map(drop)
    }

    /// Like [`Self::submit_all`], with one input in place of each witness. The calculator runs where
    /// the witnesses are sliced. If that is here, `progress` is called after each.
    pub async fn submit_inputs(
        &self,
        circuit: Digest,
        number: u64,
        inputs: Vec<Input>,
        options: SubmitOptions,
        progress: impl Fn() + Send + Sync + 'static,
    ) -> Result<Submitted, Error> {
        let key = self.cut_key(circuit).await?;
        Batch::check_count(&key, inputs.len())?;
        let json = Bytes::from(serde_json::to_vec(&inputs).expect("they are JSON"));
        let witness_bytes = json.len() as u64;
        if self.choose(options.slicing, circuit, &key, witness_bytes).await? == Slicing::Coordinator
        {
            let deadline = options.deadline_s().map(|it| format!("&deadline_s={it}"));
            let path = format!("/v1/batches/{number}/inputs?circuit={circuit}");
            match self.put(&(path + &deadline.unwrap_or_default()), json).await {
                Err(error)
                    if error.code() == Some(ErrorCode::TooLarge)
                        && options.slicing == Slicing::Auto =>
                {
                    tracing::warn!(%error, "the service does not take the inputs; calculating here")
                }
                job => return Ok(Submitted { job: job?, witness_bytes }),
            }
        }
        let (digest, calculator) = self.calculator(circuit).await?;
        let (digest, count) = (Input::digest(digest, &inputs), inputs.len() as u8);
        let (cores, interest) = (std::thread::available_parallelism(), Interest::default());
        let (threads, wanted) = (cores.map_or(1, NonZero::get), interest.wanted());
        let calculated =
            blocking(move || calculator.calculate(&inputs, threads, &wanted, progress));
        let witnesses = match calculated.await {
            Err(Uncalculated::Failed { input, reason }) => {
                Err((input as u8, Flaw::Uncalculated { reason }))
            }
            witnesses => Ok(witnesses?),
        };
        let batch = Batch::calculated(&key, count, Calculated { digest, witnesses })?;
        let slicing =
            if options.slicing == Slicing::Auto { Slicing::Client } else { options.slicing };
        self.send(circuit, number, key, batch, SubmitOptions { slicing, ..options }).await
    }

    /// With its digest. The service is asked each time, since a calculator can be replaced.
    async fn calculator(&self, circuit: Digest) -> Result<(Digest, Calculator), Error> {
        let path = format!("/v1/circuits/{circuit}/calculator");
        let CalculatorInfo { digest, .. } = self.transport.get(&path).await?;
        let mut compiled = self.keys.calculators.lock().await;
        if let Some(known) = compiled.get(&circuit).filter(|known| known.0 == digest) {
            return Ok(known.clone());
        }
        let wasm = self.kept(&format!("{path}/wasm"), digest).await?;
        let folder = self.keys.folder().await?.to_owned();
        let calculator = blocking(move || Calculator::compile_once(&wasm, &folder)).await?;
        compiled.insert(circuit, (digest, calculator.clone()));
        Ok((digest, calculator))
    }

    async fn put<T: serde::de::DeserializeOwned>(
        &self,
        path: &str,
        body: Bytes,
    ) -> Result<T, Error> {
        let put = || self.transport.once(Method::PUT, path, |put| put.body(body.clone()));
        crate::transport::parse(&self.transport.repeat(put).await?)
    }
}

impl From<Uncalculated> for Error {
    fn from(error: Uncalculated) -> Self {
        Self::Input(error.to_string())
    }
}
