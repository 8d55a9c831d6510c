//! Calculating a batch's witnesses side by side.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock, Weak};
use std::{process::Child, time::Duration};

use shardproof_circuit::Witness;
use wasmtime::Trap;

use crate::{Calculator, Error, Input, Sample, instance::Instance, module::ENGINE};

/// How the reason begins if a calculator has used all its fuel.
pub(crate) const ENDLESS: &str = "the calculator did not end";
const LOOK_PERIOD: Duration = Duration::from_millis(50);

/// Held by whoever waits for witnesses. Dropping it stops their calculation.
pub struct Interest(Arc<()>);

/// Lasts as long as its [`Interest`].
#[derive(Clone)]
pub struct Wanted(Weak<()>);

impl Default for Interest {
    fn default() -> Self {
        Self(Arc::new(()))
    }
}

impl Interest {
    /// For the thread that calculates.
    pub fn wanted(&self) -> Wanted {
        Wanted(Arc::downgrade(&self.0))
    }
}

impl Drop for Interest {
    fn drop(&mut self) {
        self.0 = Arc::new(());
        // Every calculator that is running then asks whether it is still wanted.
        ENGINE.increment_epoch();
    }
}

impl Wanted {
    /// Whether anybody still waits.
    pub fn is_still(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// Does `read`, which must end when `child` does. The child is killed if it is no longer wanted.
    pub(crate) fn unless_given_up<T>(&self, child: &mut Child, read: impl FnOnce() -> T) -> T {
        let (reading, ended) = mpsc::channel::<()>();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                while ended.recv_timeout(LOOK_PERIOD) == Err(RecvTimeoutError::Timeout) {
                    if !self.is_still() {
                        let _ = child.kill();
                    }
                }
            });
            let _reading = reading;
            read()
        })
    }
}

impl Calculator {
    /// The witness of each input, calculated on at most so many `threads`. `progress` is called
    /// after each.
    pub fn calculate(
        &self,
        inputs: &[Input],
        threads: usize,
        wanted: &Wanted,
        progress: impl Fn() + Sync,
    ) -> Result<Vec<Witness>, Error> {
        side_by_side(inputs, threads, wanted, progress, || {
            |number, input: &Input| self.one(number, input, wanted).map(|(witness, _)| witness)
        })
    }

    /// Calculates a witness, as the sample for [`Tape::trace`](crate::Tape::trace).
    pub fn sample(&self, input: &Input, wanted: &Wanted) -> Result<Sample, Error> {
        self.one(0, input, wanted).map(|(witness, fuel)| Sample::new(input, &witness, fuel))
    }

    /// With the fuel that it took.
    pub(crate) fn one(
        &self,
        number: usize,
        input: &Input,
        wanted: &Wanted,
    ) -> Result<(Witness, u64), Error> {
        self.run(number, wanted, |instance, len| instance.calculate(input, len))
    }

    /// `work` gets a new instance, and the number of values in a witness.
    pub(crate) fn run<T>(
        &self,
        number: usize,
        wanted: &Wanted,
        work: impl FnOnce(Instance, u32) -> wasmtime::Result<T>,
    ) -> Result<T, Error> {
        // It has started once before, so it is the machine's fault if it does not now.
        let instance = Instance::new(self, self.fuel(), wanted.clone())
            .map_err(|error| Error::Interrupted(format!("{error:#}")))?;
        work(instance, self.witness_len).map_err(|error| {
            let reason = match error.downcast_ref() {
                Some(Trap::Interrupt) => return unwanted(),
                Some(Trap::OutOfFuel) => {
                    format!("{ENDLESS} within {} instructions", self.fuel())
                }
                Some(trap) => format!("the calculator stopped at a {trap}"),
                None => format!("{error:#}"),
            };
            Error::Failed { input: number, reason }
        })
    }
}

/// Each thread calls `hand` once, for what calculates its inputs.
pub(crate) fn side_by_side<H: FnMut(usize, &Input) -> Result<Witness, Error>>(
    inputs: &[Input],
    threads: usize,
    wanted: &Wanted,
    progress: impl Fn() + Sync,
    hand: impl Fn() -> H + Sync,
) -> Result<Vec<Witness>, Error> {
    let (next, results) = (AtomicUsize::new(0), vec![OnceLock::new(); inputs.len()]);
    let work = || {
        let mut one = hand();
        while let number = next.fetch_add(1, Relaxed)
            && let Some(input) = inputs.get(number)
        {
            let result = match wanted.is_still() {
                true => one(number, input),
                false => Err(unwanted()),
            };
            // All earlier inputs have been begun, so the first failure is found all the same.
            if results[number].get_or_init(|| result).is_err() {
                next.store(inputs.len(), Relaxed);
            }
            progress();
        }
    };
    std::thread::scope(|scope| {
        (1..threads.min(inputs.len())).for_each(|_| drop(scope.spawn(work)));
        work();
    });
    results.into_iter().filter_map(OnceLock::into_inner).collect()
}

fn unwanted() -> Error {
    Error::Interrupted("nobody waits for it".into())
}
