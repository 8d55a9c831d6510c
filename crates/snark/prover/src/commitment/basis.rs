//! A chunk's points of the setup.

use shardproof_kernels::{Bases, Kernel};
use shardproof_verifier::encoding::G1_BYTES;

use super::powers::Layout;
use super::{Scheme, pst};
use crate::{Place, Refusal};

/// One point for each of a chunk's rows, lane after lane, and whatever else its share of an opening needs.
pub struct Basis {
    rows: Bases,
    pub(super) extra: Extra,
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
        match scheme {
            Scheme::Pst => (points.len().ilog2() == place.log_chunk.into()
                && place.stack.is_none())
            .then(|| Self { extra: Extra::Pst(pst::quotient_bases(&points)), rows: points }),
            Scheme::Powers => {
                let layout = Layout::of(place);
                let sizes = [layout.stride, layout.log_blocks(), place.log_lanes()];
                (points.len().ilog2() == sizes.map(u32::from).iter().sum::<u32>()).then_some(())?;
                if place.log_chunk >= layout.stride {
                    return Some(Self { rows: points, extra: Extra::Powers(None) });
                }
                let own = |block: &[_]| block[layout.offset()..][..1 << place.log_chunk].to_vec();
                let rows =
                    Vec::from_iter(points.to_affine().chunks(1 << layout.stride).flat_map(own));
                let rows = Bases::new(&rows);
                Some(Self { rows, extra: Extra::Powers(Some(points)) })
            }
        }
    }

    /// About how much memory this holds.
    pub fn memory_bytes(&self) -> usize {
        let extra = match &self.extra {
            Extra::Pst(levels) => levels,
            Extra::Powers(block) => block.as_slice(),
        };
        extra.iter().chain([&self.rows]).map(|points| points.len() * G1_BYTES).sum()
    }

    pub(crate) fn variables(&self) -> usize {
        self.rows.len().ilog2() as usize
    }

    /// A commitment to a chunk's column is an MSM over these.
    pub fn rows(&self) -> &Bases {
        &self.rows
    }
}
