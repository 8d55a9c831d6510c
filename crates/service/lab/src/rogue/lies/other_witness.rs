//! A flawless run on another witness that satisfies the chunk's gates. Its opening and its
//! sum-check hold, and only a comparison with the true witness finds it. Where the gates leave no
//! freedom that a few guesses can find, it tells a plain lie instead.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use shardproof_protocol::{Id, Request};
use shardproof_prover::{Chunk, InputKind, Shard};
use shardproof_worker::Work;

use super::{Forged, Forgery, one_value};

const GUESSES: usize = 8;

/// By run and chunk. `None` where no other witness was found.
type Chunks = BTreeMap<(Id, u32), Option<Chunk>>;

/// The false chunks, kept so that this liar is no slower than an honest worker.
#[derive(Clone, Default)]
pub(in crate::rogue) struct Doubles(Arc<Mutex<Chunks>>);

impl Doubles {
    pub fn forge(&self) -> Forgery {
        let doubles = self.clone();
        Box::new(move |work| {
            let name = (work.request.job.run, work.request.place.chunk);
            let kept = doubles.lock().remove(&name);
            let Some(double) = kept.unwrap_or_else(|| find_double(work)) else {
                doubles.lock().insert(name, None);
                return one_value::forge()(work);
            };
            let own = work.bench.chunk.replace(double);
            let answer = work.truth();
            doubles.lock().insert(name, std::mem::replace(&mut work.bench.chunk, own));
            Ok(Forged { bytes: answer?.to_bytes(), is_lie: true })
        })
    }

    pub fn release(&self, run: Id) {
        self.lock().retain(|(of, _), _| *of != run);
    }

    fn lock(&self) -> MutexGuard<'_, Chunks> {
        self.0.lock().expect("a rogue does not outlive a panic")
    }
}

/// Flips one bit of the last slice at a time, until the gates accept the result.
fn find_double(work: &Work) -> Option<Chunk> {
    let Request { place, inputs, .. } = work.request;
    let decode =
        || Shard::from_bytes(&(work.read)(inputs.digest(InputKind::Shard))?).ok().map(Arc::new);
    let shard = work.bench.shard.clone().or_else(decode)?;
    let slices = inputs.among(&[InputKind::Slice]).map(|slice| (work.read)(slice.digest));
    let mut slices = slices.collect::<Option<Vec<_>>>()?;
    let slice = slices.pop()?;
    (0..GUESSES).find_map(|guess| {
        let mut other = slice.to_vec();
        *other.iter_mut().nth_back(slice.len() * guess / GUESSES)? ^= 1;
        Chunk::new(*place, shard.clone(), &[&slices[..], &[other.into()]].concat()).ok()
    })
}
