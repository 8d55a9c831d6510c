//! Batches that are given as JSON inputs, for a circuit that has a calculator.

use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use reqwest::Method;
use shardproof_calculator::{Error as Uncalculated, Input, Interest, OwnCalculator};
use shardproof_digest::Digest;
use shardproof_protocol::api::{CalculatorInfo, ErrorCode, Flaw};
use shardproof_prover::CutKey;
use shardproof_slicing::blocking;
use shardproof_verifier::{Fr, format_public};

use crate::batch::{Batch, Calculated, MISTAPED};
use crate::{Client, Error, Slicing, SubmitOptions, Submitted};

type OnProgress = Arc<dyn Fn() + Send + Sync>;

impl Client {
    /// Gives a registered circuit the .wasm file of `circom --wasm`, in place of any that it has.
    pub async fn set_calculator(
        &self,
        circuit: Digest,
        file: &Path,
    ) -> Result<CalculatorInfo, Error> {
        let wasm = tokio::fs::read(file).await.map_err(|error| Error::file(file, error))?;
        let (path, wasm) = (format!("/v1/circuits/{circuit}/calculator"), Bytes::from(wasm));
        self.transport.set(Method::PUT, &path, |put| put.body(wasm.clone())).await
    }

    /// Fetches and compiles the circuit's calculator now, so that the first batch does not wait for that.
    pub async fn prepare_calculator(&self, circuit: Digest) -> Result<(), Error> {
        self.calculator(circuit, &*self.cut_key(circuit).await?).await.map(drop)
    }

    /// A calculator on this machine, for [`Self::submit_inputs_with`]: circom's .wasm file or C++
    /// program, or a graph for circom-witnesscalc. The circuit needs none in the service.
    pub async fn open_calculator(
        &self,
        circuit: Digest,
        file: &Path,
    ) -> Result<OwnCalculator, Error> {
        let (file, values) = (file.to_owned(), self.cut_key(circuit).await?.witness_len);
        let folder = self.keys.folder().await?.to_owned();
        Ok(blocking(move || OwnCalculator::open(&file, values, Some(&folder))).await?)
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
        let (place, generation) = (self.keys.line.join(number), self.named().await?);
        let key = self.likely_cut_key(circuit, inputs.len()).await?;
        Batch::check_count(&key, inputs.len())?;
        let json = Bytes::from(serde_json::to_vec(&inputs).expect("they are JSON"));
        let witness_bytes = json.len() as u64;
        if self.choose(options.slicing, circuit, &key, witness_bytes).await? == Slicing::Coordinator
        {
            match self.put(generation, &path("inputs", circuit, number, options), json).await {
                Err(error)
                    if error.code() == Some(ErrorCode::TooLarge)
                        && options.slicing == Slicing::Auto =>
                {
                    tracing::warn!(%error, "the service does not take the inputs; calculating here")
                }
                job => return Ok(Submitted { job: job?, witness_bytes }),
            }
        }
        let known = self.keys.calculators.lock().await.get(&circuit).cloned();
        let inputs = Arc::<[Input]>::from(inputs);
        let progress: OnProgress = Arc::new(progress);
        let with = async |calculator| {
            place.turn().await;
            calculate(&key, calculator, inputs.clone(), progress.clone()).await
        };
        let batch = match known {
            None => with(self.calculator(circuit, &key).await?).await,
            // It is seldom replaced, so it runs while the service is asked.
            Some(known) => {
                let (digest, guess) = (known.digest, with(known).map(Ok));
                let (current, batch) = tokio::try_join!(self.calculator(circuit, &key), guess)?;
                if current.digest == digest { batch } else { with(current).await }
            }
        };
        self.send_calculated(circuit, (generation, number), &key, batch?, options).await
    }

    /// Like [`Self::submit_inputs`], but the service calculates the witnesses, and checks them.
    /// `public` has the public values that the inputs must give, for each in turn.
    pub async fn submit_stated_inputs(
        &self,
        circuit: Digest,
        number: u64,
        inputs: &[Input],
        public: &[Fr],
        options: SubmitOptions,
    ) -> Result<Submitted, Error> {
        let generation = self.named().await?;
        // Not as a `Value`, which would round long numbers.
        let inputs = serde_json::to_string(inputs).expect("they are JSON");
        let public = serde_json::json!(format_public(public));
        let json = Bytes::from(format!(r#"{{"public":{public},"inputs":{inputs}}}"#));
        let (witness_bytes, path) =
            (json.len() as u64, path("stated-inputs", circuit, number, options));
        Ok(Submitted { job: self.put(generation, &path, json).await?, witness_bytes })
    }

    /// Like [`Self::submit_inputs`], with a calculator of this machine. So it slices here too.
    pub async fn submit_inputs_with(
        &self,
        calculator: &OwnCalculator,
        circuit: Digest,
        number: u64,
        inputs: Vec<Input>,
        options: SubmitOptions,
        progress: impl Fn() + Send + Sync + 'static,
    ) -> Result<Submitted, Error> {
        let (place, generation) = (self.keys.line.join(number), self.named().await?);
        let key = self.likely_cut_key(circuit, inputs.len()).await?;
        Batch::check_count(&key, inputs.len())?;
        place.turn().await;
        let batch = calculate(&key, calculator.clone(), inputs.into(), Arc::new(progress)).await?;
        self.send_calculated(circuit, (generation, number), &key, batch, options).await
    }

    async fn send_calculated(
        &self,
        circuit: Digest,
        place: (u64, u64),
        key: &CutKey,
        batch: Batch,
        options: SubmitOptions,
    ) -> Result<Submitted, Error> {
        tracing::debug!("the batch is calculated");
        let (calculator, inputs) = batch.maker.clone().expect("it was calculated");
        match self.send(circuit, place, batch, sliced_here(options)).await {
            Err(Error::Input(why)) if why == MISTAPED => {
                let batch = calculate(key, calculator, inputs, Arc::new(|| ())).await?;
                self.send(circuit, place, batch, sliced_here(options)).await
            }
            sent => sent,
        }
    }

    /// The service is asked each time, since a calculator can be replaced.
    #[crate::boxed]
    async fn calculator(&self, circuit: Digest, key: &CutKey) -> Result<OwnCalculator, Error> {
        let path = format!("/v1/circuits/{circuit}/calculator");
        let CalculatorInfo { digest, .. } = self.transport.get(&path).await?;
        let mut compiled = self.keys.calculators.lock().await;
        if let Some(known) = compiled.get(&circuit).filter(|known| known.digest == digest) {
            return Ok(known.clone());
        }
        let wasm = self.kept(&format!("{path}/wasm"), digest).await?;
        let (folder, values) = (self.keys.folder().await?.to_owned(), key.witness_len);
        let calculator =
            blocking(move || OwnCalculator::compile(&wasm, values, Some(&folder))).await?;
        compiled.insert(circuit, calculator.clone());
        Ok(calculator)
    }

    async fn put<T: serde::de::DeserializeOwned>(
        &self,
        generation: u64,
        path: &str,
        body: Bytes,
    ) -> Result<T, Error> {
        self.change(generation, (Method::PUT, path), |put| put.body(body.clone())).await
    }
}

fn path(call: &str, circuit: Digest, batch: u64, options: SubmitOptions) -> String {
    let deadline = options.deadline_s().map(|it| format!("&deadline_s={it}"));
    format!("/v1/batches/{batch}/{call}?circuit={circuit}{}", deadline.unwrap_or_default())
}

async fn calculate(
    key: &CutKey,
    calculator: OwnCalculator,
    inputs: Arc<[Input]>,
    progress: OnProgress,
) -> Result<Batch, Error> {
    let (digest, count) = (Input::digest(calculator.digest, &inputs), inputs.len() as _);
    let (cores, interest) = (std::thread::available_parallelism(), Interest::default());
    let (threads, wanted) = (cores.map_or(1, NonZero::get), interest.wanted());
    let (own, given) = (calculator.clone(), inputs.clone());
    let calculated = blocking(move || own.calculate(&given, threads, &wanted, &*progress));
    let witnesses = match calculated.await {
        Err(Uncalculated::Failed { input, reason }) => {
            Err((input as _, Flaw::Uncalculated { reason }))
        }
        witnesses => Ok(witnesses?),
    };
    let mut batch = Batch::calculated(key, count, Calculated { digest, witnesses })?;
    batch.maker = Some((calculator, inputs));
    Ok(batch)
}

fn sliced_here(options: SubmitOptions) -> SubmitOptions {
    match options.slicing {
        Slicing::Direct => options,
        _ => SubmitOptions { slicing: Slicing::Client, ..options },
    }
}

impl From<Uncalculated> for Error {
    fn from(error: Uncalculated) -> Self {
        Self::Input(error.to_string())
    }
}
