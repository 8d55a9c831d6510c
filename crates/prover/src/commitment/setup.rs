//! A setup file of either scheme, and all that keys take from it.

use std::path::Path;

use shardproof_circuit::{Digest, Error, Result};
use shardproof_kernels::{Bases, Kernel};
use shardproof_verifier::opening::OpeningKey;

use super::{Basis, CombiningKey, PstSetup, Scheme};
use crate::Place;

/// An open setup file. Cheap to clone, and readable from many threads at once.
/// No method may be asked about more rows than it serves.
#[derive(Clone, Debug)]
pub enum Setup {
    Pst(PstSetup),
}

impl Setup {
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        PstSetup::open(path).map(Self::Pst)
    }

    /// A setup for up to `2^log_rows` rows whose secrets follow from `seed`: whoever knows the seed
    /// can forge proofs. Keys do not depend on which setup of one seed and scheme was used.
    /// `progress` is told of each run of points made.
    pub fn insecure(
        scheme: Scheme,
        path: impl AsRef<Path>,
        log_rows: u8,
        seed: u64,
        progress: impl Fn(u64) + Sync,
    ) -> Result<Self> {
        match scheme {
            Scheme::Pst => PstSetup::insecure(path, log_rows, seed, progress).map(Self::Pst),
        }
    }

    pub fn scheme(&self) -> Scheme {
        match self {
            Self::Pst(_) => Scheme::Pst,
        }
    }

    /// The setup serves circuits of up to `2^log_rows` rows.
    pub fn log_rows(&self) -> u8 {
        match self {
            Self::Pst(setup) => setup.log_rows(),
        }
    }

    /// Whether it came from a seed.
    pub fn is_insecure(&self) -> bool {
        match self {
            Self::Pst(setup) => setup.is_insecure(),
        }
    }

    pub fn digest(&self) -> Digest {
        match self {
            Self::Pst(setup) => setup.digest(),
        }
    }

    pub fn opening_key(&self, log_rows: u8) -> OpeningKey {
        match self {
            Self::Pst(setup) => OpeningKey::Pst(setup.tau(log_rows).to_vec()),
        }
    }

    pub fn combining_key(&self, log_rows: u8, log_chunk: u8) -> Result<CombiningKey> {
        let points = match self {
            Self::Pst(setup) => {
                setup.points(log_rows - log_chunk, 0..1 << (log_rows - log_chunk))?
            }
        };
        Ok(CombiningKey { opening: self.opening_key(log_rows), log_chunk, points: points.into() })
    }

    /// What [`Basis::from_bytes`] takes for the chunk at `place`.
    pub fn basis_bytes(&self, place: Place) -> Result<Vec<u8>> {
        let rows = place.first_row()..place.first_row() + (1 << place.log_chunk);
        match self {
            Self::Pst(setup) => setup.point_bytes(place.log_rows, rows),
        }
    }

    pub fn basis(&self, place: Place) -> Result<Basis> {
        self.decode_basis(place, &self.basis_bytes(place)?)
    }

    pub(crate) fn decode_basis(&self, place: Place, bytes: &[u8]) -> Result<Basis> {
        Basis::from_bytes(self.scheme(), place, bytes).map_err(|_| off_the_curve())
    }

    /// Writes as much of the setup as circuits of up to `2^log_rows` rows read.
    pub fn write_for(&self, log_rows: u8, path: impl AsRef<Path>) -> Result<Self> {
        match self {
            Self::Pst(setup) => {
                let top = |range| setup.points(log_rows, range);
                PstSetup::write(path, setup.tau(log_rows), setup.is_insecure(), top).map(Self::Pst)
            }
        }
    }
}

pub(super) fn checked_points(bytes: &[u8]) -> Result<Bases> {
    Bases::from_bytes(Kernel::current(), bytes).ok_or_else(off_the_curve)
}

fn off_the_curve() -> Error {
    Error::Malformed("the setup has a point off the curve".into())
}
