//! A chunk's points of the setup.

use std::sync::{Arc, Mutex, MutexGuard, Weak};

use shardproof_kernels::{Bases, Kernel};
use shardproof_verifier::encoding::G1_BYTES;

use super::powers::Layout;
use super::{Scheme, pst};
use crate::wires::VariableSums;
use crate::{Place, Refusal, Shard};

/// One point for each of a chunk's rows, lane after lane, and whatever else its share of an opening needs.
pub struct Basis {
    rows: Bases,
    pub(super) extra: Extra,
    lanes: usize,
    /// Circuits of one size share their bases.
    sums: Mutex<Vec<(Weak<Shard>, Arc<VariableSums>)>>,
}

pub(super) enum Extra {
    /// The basis of each quotient.
    Pst(Vec<Bases>),
    /// Each lane's whole block, if the chunk is only a part of one.
    Powers(Option<Bases>),
}

impl Basis {
    /// Accepts points on the curve, encoded as in a proof, and as many as a chunk at `place` has
    /// in all its lanes.
    pub fn from_bytes(scheme: Scheme, place: Place, bytes: &[u8]) -> Result<Self, Refusal> {
        Bases::from_bytes(Kernel::current(), bytes)
            .filter(|points| points.len().is_power_of_two())
            .and_then(|points| Self::new(scheme, place, points))
            .ok_or(Refusal::MalformedBasis)
    }

    fn new(scheme: Scheme, place: Place, points: Bases) -> Option<Self> {
        let lanes = 1_usize.checked_shl(place.log_lanes().into())?;
        let basis = |extra, rows| Self { rows, extra, lanes, sums: Mutex::default() };
        match scheme {
            Scheme::Pst => (points.len().ilog2() == place.log_chunk.into()
                && place.stack.is_none())
            .then(|| basis(Extra::Pst(pst::quotient_bases(&points)), points)),
            Scheme::Powers => {
                let layout = Layout::of(place);
                let sizes = [layout.stride, layout.log_blocks(), place.log_lanes()];
                (points.len().ilog2() == sizes.map(u32::from).iter().sum::<u32>()).then_some(())?;
                if place.log_chunk >= layout.stride {
                    return Some(basis(Extra::Powers(None), points));
                }
                let own = |block: &[_]| block[layout.offset()..][..1 << place.log_chunk].to_vec();
                let rows =
                    Vec::from_iter(points.to_affine().chunks(1 << layout.stride).flat_map(own));
                Some(basis(Extra::Powers(Some(points)), Bases::new(&rows)))
            }
        }
    }

    /// About how much memory this holds.
    pub fn memory_bytes(&self) -> usize {
        let extra = match &self.extra {
            Extra::Pst(levels) => levels,
            Extra::Powers(block) => block.as_slice(),
        };
        let kept = self.kept();
        let sums = kept.iter().flat_map(|(_, sums)| sums.columns());
        extra.iter().chain([&self.rows]).chain(sums).map(|points| points.len() * G1_BYTES).sum()
    }

    /// Adds up the points of each of the shard's variables, unless that is done. It spares each later
    /// job an eighth of its `wires`, and takes up to four times the memory of the points.
    pub fn keep_sums(&self, shard: &Arc<Shard>) {
        self.kept().retain(|(shard, _)| shard.strong_count() > 0);
        if self.sums(shard, self.lanes).is_none() {
            let sums = Arc::new(VariableSums::new(shard, self.lanes, &self.rows));
            self.kept().push((Arc::downgrade(shard), sums));
        }
    }

    /// Those that are kept for this shard in so many lanes.
    pub(crate) fn sums(&self, shard: &Arc<Shard>, lanes: usize) -> Option<Arc<VariableSums>> {
        let kept = self.kept();
        let found = kept.iter().find(|(own, _)| own.as_ptr() == Arc::as_ptr(shard));
        found.filter(|_| lanes == self.lanes).map(|(_, sums)| sums.clone())
    }

    fn kept(&self) -> MutexGuard<'_, Vec<(Weak<Shard>, Arc<VariableSums>)>> {
        self.sums.lock().expect("no holder panics")
    }

    pub(crate) fn variables(&self) -> usize {
        self.rows.len().ilog2() as usize
    }

    /// A commitment to a chunk's column is an MSM over these.
    pub fn rows(&self) -> &Bases {
        &self.rows
    }
}
