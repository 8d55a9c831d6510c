//! What one run sets out to prove, and the requests that follow from it.

use alloc::{sync::Arc, vec::Vec};

use shardproof_prover::{Array, Combiner, CutKey, Inputs, Plan, Query};
use shardproof_verifier::Fr;

use crate::{JobName, Request};

/// A statement, the cut of its circuit, and the names of each chunk's inputs.
#[derive(Clone)]
pub struct Assignment {
    /// Goes into every request, so that a reply serves no other run.
    pub job: JobName,
    /// The circuit, as it is cut into chunks.
    pub key: Arc<CutKey>,
    /// The public inputs of all the witnesses, in order.
    pub public: Vec<Fr>,
    /// The barriers of one attempt.
    pub plan: Plan,
    /// By chunk. Some are absent while the witness is still arriving.
    pub inputs: Vec<Option<Inputs>>,
}

impl Assignment {
    /// Its chunks, and the witnesses of each.
    pub fn array(&self) -> Array {
        self.key.array(self.plan.outline().stacking)
    }

    /// How many chunks hold gates.
    pub fn chunks(&self) -> u32 {
        self.array().chunks()
    }

    /// # Panics
    /// If the chunk's inputs have not arrived.
    pub fn request(&self, chunk: u32, query: &Query) -> Request {
        let (job, scheme, place) = (self.job.clone(), self.key.scheme(), self.array().place(chunk));
        let inputs = self.inputs[chunk as usize].clone().expect("the chunk's inputs have arrived");
        let is_extended = self.key.is_extended();
        Request { job, scheme, place, inputs, query: query.clone(), is_extended }
    }

    pub(crate) fn combiner(&self) -> Arc<Combiner> {
        Arc::new(Combiner::new(self.key.clone(), self.public.clone(), &self.plan))
    }
}
