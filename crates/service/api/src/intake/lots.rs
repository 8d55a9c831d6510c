//! Batches that come as inputs and a statement. Workers calculate their witnesses, in lots.
//!
//! Each answer is examined before it is stored, so the upload gets only true slices, and its job is
//! like any other. What no worker has answered is calculated here, and only that can fail the job.

use std::collections::BTreeSet;
use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use shardproof_calculator::{Caged, Error, Input};
use shardproof_coordinator::records::CalculatorRecord;
use shardproof_coordinator::{Tab, keys};
use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, Flaw, SliceName, SlicedWitness};
use shardproof_protocol::{Commission, JobName, Lot, Source};
use shardproof_prover::Examiner;
use shardproof_slicing::{Slice, Stop, blocking};
use shardproof_verifier::Fr;

use super::calculators::{Calculators, refusal};
use super::inputs::slice;
use super::pilots::{Name, Pilot, may_fit};
use super::upload::Upload;
use super::{bad_request, discard, store_error};

/// What is wrong with the first bad one of some witnesses.
type Outcome = Result<(), SlicedWitness>;

/// A batch whose upload is open.
#[derive(Clone, Copy)]
pub(super) struct Stated<'a> {
    pub upload: &'a Upload,
    pub calculators: &'a Arc<Calculators>,
    pub node: &'a shardproof_coordinator::Node,
    pub record: CalculatorRecord,
    pub inputs: &'a [Input],
    pub public: &'a [Fr],
    /// Of the calculator and the inputs.
    pub digest: Digest,
}

impl Stated<'_> {
    /// Stores all the batch's slices, or finds an input that gives none.
    pub async fn witness(&self) -> Result<SlicedWitness, ApiError> {
        let (mut left, pilots) =
            (Vec::from_iter(0..self.upload.witnesses), &self.calculators.pilots);
        let tab = self.upload.leader.open_tab(self.upload.id, self.digest).await?;
        if self.may_fit()
            && pilots.get(&self.name()).is_none()
            && let (_, Err(bad)) = self.time_here(left.remove(0)).await?
        {
            return Ok(bad);
        }
        let outcome = if let Some(tab) = &tab
            && let Some(pilot) = pilots.get(&self.name()).filter(|_| left.len() > 1)
            && let Some(size) = pilot.lot_size(self.inputs.len(), self.longest_input())
        {
            self.share_out(tab, &pilot, size, left).await?
        } else {
            self.calculate_here(&left).await?
        };
        if let (Some(tab), Ok(_)) = (tab, &outcome) {
            tab.close().await;
        }
        Ok(outcome.err().unwrap_or_else(|| SlicedWitness::Slices(self.upload.stored())))
    }

    fn may_fit(&self) -> bool {
        may_fit(&self.upload.key, self.record.bytes)
    }

    fn name(&self) -> Name {
        (self.upload.tenant.clone(), self.upload.circuit, self.record.digest)
    }

    fn stated(&self, first: u16, count: usize) -> &[Fr] {
        let each = self.upload.key.verifying.public_inputs;
        &self.public[usize::from(first) * each..][..count * each]
    }

    /// What one witness adds to an order, at most.
    fn longest_input(&self) -> usize {
        let json = self.inputs.iter().map(|input| input.json().len() + 1).max();
        json.unwrap_or(1) + size_of_val(self.stated(0, 1))
    }

    /// Has workers calculate these consecutive witnesses, but for one that is drawn at random. That
    /// one's time here sets their pay, so neither the tenant nor a worker can bias it. It goes first,
    /// so that no lot is ever on record at another price.
    async fn share_out(
        &self,
        tab: &Arc<Tab>,
        pilot: &Pilot,
        size: u8,
        mut left: Vec<u16>,
    ) -> Result<Outcome, ApiError> {
        // The upload's id was drawn after the inputs had come.
        let at = (u128::from_be_bytes(self.upload.id.0) % left.len() as u128) as usize;
        let drawn = left.remove(at);
        let (time, sample) = self.time_here(drawn).await?;
        if sample.is_err() {
            // The job names the first bad input, so only the earlier ones still matter.
            left.truncate(at);
        }
        if let Some(time) = time.filter(|_| !left.is_empty()) {
            let parts = left[..at].chunks(size.into()).chain(left[at..].chunks(size.into()));
            let lots = Vec::from_iter(parts.map(|part| self.commission(part)));
            // Up to two lots are short, and all have one price.
            let fullness = left.len() as f64 / (lots.len() * usize::from(size)) as f64;
            tab.price(pilot.pay(size, time).mul_f64(fullness)).await;
            let (calculators, tenant) = (self.calculators.clone(), self.upload.tenant.clone());
            let run = move |examination| calculators.briefly(&tenant, examination).boxed();
            let offer = tab.offer(lots, pilot.patience(size), pilot.examiner.clone(), run);
            if let Some(sound) = offer.await? {
                let taken = sound.map_ok(|group| self.take(group));
                let taken = taken.try_buffer_unordered(usize::MAX).boxed().try_concat();
                let done = BTreeSet::from_iter(taken.await?.into_iter().flatten());
                left.retain(|witness| !done.contains(witness));
            }
        }
        Ok(self.calculate_here(&left).await?.and(sample))
    }

    fn commission(&self, part: &[u16]) -> Commission {
        let (Upload { id, tenant, batch, key, .. }, first) = (self.upload, part[0]);
        let own = &self.inputs[first.into()..][..part.len()];
        let inputs = Bytes::from(serde_json::to_vec(own).expect("they are JSON"));
        let CalculatorRecord { digest, bytes, .. } = self.record;
        let [file, _] = self.record.blobs();
        let shards = key.chunks.iter().map(|it| Source {
            digest: it.shard,
            key: keys::key(it.shard),
            bytes: it.shard_bytes,
        });
        let lot = Lot {
            job: JobName { tenant: tenant.clone(), batch: *batch, run: *id },
            first,
            witnesses: part.len() as u8,
            calculator: digest,
            inputs: Digest::of(&inputs),
            shards: key.chunks.iter().map(|it| it.shard).collect(),
            public: self.stated(first, part.len()).to_vec(),
        };
        let sources = [Source { digest, key: file, bytes }].into_iter().chain(shards).collect();
        Commission { lot, inputs, sources }
    }

    /// Stores the slices of these true lots, and returns their witnesses.
    async fn take(&self, sound: Vec<(Lot, Vec<Bytes>)>) -> Result<Vec<Range<u16>>, ApiError> {
        let (mut taken, mut slices, chunks) =
            (Vec::new(), Vec::new(), self.upload.key.chunks.len());
        for (Lot { first, witnesses, .. }, own) in sound {
            taken.push(first..first + u16::from(witnesses));
            slices.extend(own.into_iter().enumerate().map(|(at, bytes)| {
                let (witness, chunk) = (first + (at / chunks) as u16, (at % chunks) as u32);
                Ok(Slice { name: SliceName::of(chunk, witness, &bytes), bytes })
            }));
        }
        match self.upload.store_all(stream::iter(slices).boxed(), drop).await {
            Err(Stop::Other(error)) => Err(error),
            _ => Ok(taken),
        }
    }

    async fn calculator(&self) -> Result<Caged, ApiError> {
        let file = self.upload.leader.calculator_file(self.record);
        self.calculators.compiled(&self.upload.tenant, self.record.digest, file).await
    }

    /// Stores the slices of one witness. Returns the time that the WebAssembly took, if it gave one.
    /// A worker may have no tape yet, so its pay and its time follow from that.
    async fn time_here(&self, number: u16) -> Result<(Option<Duration>, Outcome), ApiError> {
        self.calculate_group(&self.calculator().await?.untaped(), &[number]).await
    }

    /// Stores the slices of these witnesses, whose numbers rise.
    async fn calculate_here(&self, numbers: &[u16]) -> Result<Outcome, ApiError> {
        if numbers.is_empty() {
            return Ok(Ok(()));
        }
        let calculator = self.calculator().await?;
        for group in numbers.chunks(self.calculators.most_at_once(&calculator, numbers.len())) {
            if let (_, bad @ Err(_)) = self.calculate_group(&calculator, group).await? {
                return Ok(bad);
            }
        }
        Ok(Ok(()))
    }

    /// The same for witnesses that are all in memory at once.
    async fn calculate_group(
        &self,
        calculator: &Caged,
        mut numbers: &[u16],
    ) -> Result<(Option<Duration>, Outcome), ApiError> {
        let (Self { upload, calculators, digest, .. }, mut outcome) = (*self, Ok(()));
        let bad = |witness, reason| {
            Err(SlicedWitness::Bad { digest, witness, flaw: Flaw::Uncalculated { reason } })
        };
        // Each check leaves only the inputs before the bad one, which may have a flaw of a later check.
        let made = loop {
            if numbers.is_empty() {
                return Ok((None, outcome));
            }
            let inputs = numbers.iter().map(|&it| self.inputs[usize::from(it)].clone()).collect();
            match calculators.calculate(&upload.tenant, calculator.clone(), inputs).await? {
                Err(Error::Failed { input, reason }) => {
                    (outcome, numbers) = (bad(numbers[input], reason), &numbers[..input]);
                }
                made => break made.map_err(refusal)?,
            }
        };
        let (time, calculated) = (made.time / numbers.len() as u32, numbers);
        for (at, witness) in made.witnesses.iter().enumerate() {
            let stated = self.stated(numbers[at], 1);
            let found = witness.public(stated.len() as u32).map_err(bad_request)?;
            if let Some(place) = (0..stated.len()).find(|&it| found[it] != stated[it]) {
                let (found, stated) = (found[place], stated[place]);
                let reason =
                    format!("its public value {place} is {found}, not the stated {stated}");
                (outcome, numbers) = (bad(numbers[at], reason), &numbers[..at]);
                break;
            }
        }
        let flawed = slice(upload, numbers, &made.witnesses[..numbers.len()], digest).await;
        let outcome = flawed.map(|it| it.map_or(outcome, Err));
        let wrong = match &outcome {
            Ok(Err(SlicedWitness::Bad { witness, .. })) => calculated.binary_search(witness).ok(),
            _ => None,
        };
        let wrong = wrong.map(|at| (usize::from(calculated[at]), made.witnesses[at].clone()));
        discard(self.node, made);
        if let Some((number, witness)) = wrong {
            calculators.confirm(&upload.tenant, calculator, &self.inputs[number], witness).await?;
        }
        let outcome = outcome?;
        if outcome.is_ok() && self.may_fit() && !calculator.has_tape() {
            self.measured(numbers[0], time).await?;
        }
        Ok((Some(time), outcome))
    }

    /// Every calculation by the WebAssembly is a new pilot, so a calculator that has become slower gets more time.
    async fn measured(&self, witness: u16, time: Duration) -> Result<(), ApiError> {
        let (Upload { key, leader, .. }, pilots) = (self.upload, &self.calculators.pilots);
        // All the batches that a tenant sends in a new term come here at once.
        let mut _memory = None;
        if pilots.get(&self.name()).is_none() {
            let bytes = key.chunks.iter().map(|it| it.shard_bytes).sum();
            _memory = Some(self.upload.allowance.packs.take(bytes).await);
        }
        let examiner = match pilots.get(&self.name()) {
            Some(pilot) => Some(pilot.examiner),
            None => {
                let read = key.chunks.iter().map(|it| it.shard).collect::<Vec<_>>();
                let read = stream::iter(read).then(|shard| leader.resources.key(shard));
                let shards: Vec<_> = read.try_collect().await.map_err(store_error)?;
                blocking(move || Examiner::new(&shards).map(Arc::new)).await
            }
        };
        let own = self.upload.stored().into_iter().filter(|name| name.witness == witness);
        let bytes = own.map(|name| name.bytes).sum();
        examiner
            .into_iter()
            .for_each(|it| pilots.keep(self.name(), Pilot::new(it, key, time, bytes)));
        Ok(())
    }
}
