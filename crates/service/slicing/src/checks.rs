//! Checks of kept constraints that wait until a batch's slices have left.
//!
//! They are most of the work of slicing a group, and no slice depends on them. So they can run while
//! workers answer the first barrier. See journal/two-cores.md.

use std::sync::{Arc, Mutex};

use futures::{StreamExt, future::ready, stream};
use shardproof_circuit::{KeptConstraints, Witness};
use shardproof_kernels::Kernel;

use crate::{Slicer, blocking};

/// The runs that wait may take so much memory. Any further ones are checked at once.
const MOST_BYTES: usize = 64 << 20;

/// Runs of constraints, each with a group of witnesses that has yet to be checked against it.
#[derive(Clone, Default)]
pub(crate) struct Checks(Arc<Mutex<Waiting>>);

#[derive(Default)]
struct Waiting {
    runs: Vec<(KeptConstraints, Arc<[Witness]>)>,
    bytes: usize,
}

impl Checks {
    /// Whether there was room for them.
    pub fn put_off(&self, runs: &[KeptConstraints], group: Arc<[Witness]>) -> bool {
        let mut waiting = self.0.lock().expect("no holder panics");
        let bytes = waiting.bytes + runs.iter().map(KeptConstraints::bytes).sum::<usize>();
        if bytes <= MOST_BYTES {
            waiting.bytes = bytes;
            waiting.runs.extend(runs.iter().map(|run| (run.clone(), group.clone())));
        }
        bytes <= MOST_BYTES
    }

    /// Whether every witness satisfies every run.
    pub async fn pass(self, slicer: &Slicer) -> bool {
        let runs = std::mem::take(&mut self.0.lock().expect("no holder panics").runs);
        let check = |(run, group): (KeptConstraints, Arc<[Witness]>)| async move {
            let thread = slicer.clone().take(1).await;
            let passes = blocking(move || {
                let (_thread, alone) = (thread, |it| matches!(run.first_broken(it, 0), Ok(None)));
                run.hold_for_all(Kernel::current(), &Vec::from_iter(&*group))
                    || group.iter().all(alone)
            });
            passes.await
        };
        let checks = Vec::from_iter(runs.into_iter().map(check));
        stream::iter(checks).buffer_unordered(2 * slicer.threads as usize).all(ready).await
    }
}
