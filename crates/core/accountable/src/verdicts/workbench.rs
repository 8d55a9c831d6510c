//! The one way from a request to its answer. Workers and the judge both take it, so they agree
//! even on which refusal comes first when several inputs are bad.

use alloc::sync::Arc;
use alloc::vec::Vec;

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_prover::{Answer, Basis, Chunk, InputKind, Refusal, Shard};

use crate::Request;

/// An input whose bytes could not be had, or are not the ones that the request names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the input {0} is missing, or its bytes have another digest")]
pub struct WrongInput(pub Digest);

/// The decoded inputs of one chunk, as far as earlier requests needed them.
///
/// It serves requests with one scheme, one place and one set of inputs. Whoever keeps its parts between
/// requests must key them by those.
#[derive(Default)]
pub struct Workbench {
    /// The chunk's gates and wiring.
    pub shard: Option<Arc<Shard>>,
    /// The chunk's points of the setup.
    pub basis: Option<Arc<Basis>>,
    /// The witness, and all that earlier steps derived from it.
    pub chunk: Option<Chunk>,
}

enum Stop {
    Refused(Refusal),
    Wrong(WrongInput),
}

impl Workbench {
    /// The true answer. `read` is asked for inputs that are not decoded yet, and is not trusted.
    pub fn answer(
        &mut self,
        request: &Request,
        read: impl Fn(Digest) -> Option<Bytes>,
    ) -> Result<Answer, WrongInput> {
        let checked = |digest| {
            let bytes = read(digest).filter(|bytes| Digest::of(bytes) == digest);
            bytes.ok_or(Stop::Wrong(WrongInput(digest)))
        };
        match self.work(request, checked) {
            Ok(answer) => Ok(answer),
            Err(Stop::Refused(refusal)) => Ok(Answer::Refusal(refusal)),
            Err(Stop::Wrong(input)) => Err(input),
        }
    }

    fn work(
        &mut self,
        Request { scheme, place, inputs, query, is_extended, .. }: &Request,
        read: impl Fn(Digest) -> Result<Bytes, Stop>,
    ) -> Result<Answer, Stop> {
        let all =
            |kind| inputs.among(&[kind]).map(|it| read(it.digest)).collect::<Result<Vec<_>, _>>();
        let shard = Arc::clone(match &self.chunk {
            Some(chunk) => chunk.shard(),
            None => once(&mut self.shard, || {
                Shard::from_bytes(&all(InputKind::Shard)?[0]).map(Arc::new).map_err(Stop::Refused)
            })?,
        });
        // Checked each time, since a request with another tag may have left the shard here.
        if !is_extended && shard.is_extended() {
            return Err(Stop::Refused(Refusal::MalformedShard));
        }
        let chunk = once(&mut self.chunk, || {
            let slices = all(InputKind::Slice)?;
            Chunk::new(*place, shard, &slices).map_err(Stop::Refused)
        })?;
        if !query.reads().contains(&InputKind::Basis) {
            return Ok(chunk.answer(query, None));
        }
        let basis = once(&mut self.basis, || {
            let basis = match &all(InputKind::Basis)?[..] {
                [only] => Basis::from_bytes(*scheme, *place, only),
                lanes => Basis::from_bytes(*scheme, *place, &lanes.concat()),
            };
            basis.map(Arc::new).map_err(Stop::Refused)
        })?;
        Ok(chunk.answer(query, Some(basis)))
    }
}

fn once<T>(slot: &mut Option<T>, make: impl FnOnce() -> Result<T, Stop>) -> Result<&mut T, Stop> {
    match slot {
        Some(made) => Ok(made),
        None => Ok(slot.insert(make()?)),
    }
}
