//! From a lot's inputs to its signed slices.
//!
//! The calculator is the tenant's code, so it runs in a child, and nothing that it does is trusted. An
//! answer is signed only once it has passed the judge's own check. Otherwise nothing is signed.

use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use shardproof_calculator::{Bounds, Caged, Input, Wanted};
use shardproof_digest::Digest;
use shardproof_protocol::{Commission, Identity, Lot, Reply, WrongInput};
use shardproof_prover::Examiner;

/// circom's code takes about two for each megabyte.
const COMPILING_SECONDS: u64 = 60;

type Encode = Box<dyn FnOnce(Bytes) -> Bytes + Send>;

/// One lot to answer.
pub struct Calculation {
    pub(crate) identity: Identity,
    pub(crate) commission: Commission,
    /// Only a lot of no witnesses may lack it.
    pub(crate) calculator: Option<Caged>,
    /// What it may take.
    pub(crate) memory_bytes: u64,
    /// What a trace may take beside that, and all tapes together.
    pub(crate) taping_bytes: u64,
    pub(crate) wanted: Wanted,
    pub(crate) encode: Encode,
}

/// The result of a [`Calculation`], for the core that made it.
pub struct Calculated {
    pub(crate) lot: Box<Lot>,
    pub(crate) result: Result<(Caged, Reply)>,
}

impl Calculation {
    /// What it will answer.
    pub fn lot(&self) -> &Lot {
        &self.commission.lot
    }

    /// Lets a wrapper change the true answer before it is signed.
    pub fn sign_instead(&mut self, change: impl FnOnce(Bytes) -> Bytes + Send + 'static) {
        self.encode = Box::new(change);
    }

    /// Runs on this thread. What `disk` returns is checked against its digest.
    pub fn run(self, disk: &dyn Fn(Digest) -> Option<Bytes>) -> Calculated {
        let lot = self.lot().digest();
        let read = |key| disk(key).filter(|bytes| Digest::of(bytes) == key).ok_or(WrongInput(key));
        let answered = catch_unwind(AssertUnwindSafe(|| self.answer(read)));
        let sign = |(calculator, answer)| {
            let answer = (self.encode)(answer);
            (calculator, Reply::sign(&self.identity, Lot::claim(lot, Digest::of(&answer)), answer))
        };
        let result = answered.ok().context("it panicked").flatten().map(sign);
        Calculated { lot: self.commission.lot.into(), result }
    }

    fn answer(&self, read: impl Fn(Digest) -> Result<Bytes, WrongInput>) -> Result<(Caged, Bytes)> {
        let Self { commission: Commission { lot, inputs, .. }, wanted, .. } = self;
        let bounds = Bounds { bytes: self.memory_bytes, cpu_seconds: COMPILING_SECONDS };
        let calculator = match self.calculator.clone() {
            Some(compiled) => compiled,
            None => {
                let wasm = read(lot.calculator)?;
                let compiled = Caged::compile(&wasm, 1, wanted, bounds)?;
                let compiled = compiled.context("the calculator takes too much to compile")?;
                compiled.with_tape(&wasm, self.taping_bytes)
            }
        };
        let shards: Vec<_> = lot.shards.iter().copied().map(read).collect::<Result<_, _>>()?;
        let examiner =
            Examiner::new(&shards).context("the circuit has lookups, or is malformed")?;
        drop(shards);
        let (mut slices, mut inputs) = (Vec::new(), Input::parse(inputs)?);
        inputs.truncate(lot.witnesses.into());
        let mut calculate = calculator.one_at_a_time(wanted);
        for (number, input) in inputs.iter().enumerate() {
            slices.extend(examiner.slices(&calculate(number, input)?)?);
            let bytes = slices.iter().map(|slice| slice.len() + size_of::<u64>()).sum::<usize>();
            ensure!(bytes <= Commission::MAX_ANSWER_BYTES, "the slices are too long");
        }
        drop(calculate);
        let answer = Lot::answer(&slices);
        lot.examine(&examiner, &answer).context("it is no witness of the statement")?;
        Ok((calculator, answer))
    }
}
