//! The `.ptau` format of snarkjs, read once from start to end, so it may come through a pipe.
//!
//! ```text
//! "ptau" | version 1 | number of sections | for each: its type (4), its length (8), its bytes
//! ```
//!
//! Numbers are little-endian, and a coordinate `x` is stored as `x·2^256 mod q`.

use std::io::{self, Read};

use ark_bn254::{Fq, Fq2};
use ark_ec::short_weierstrass::{Affine, SWCurveConfig};
use ark_ff::{BigInt, BigInteger, PrimeField};
use shardproof_circuit::{Error, Result};
use shardproof_verifier::{G1Affine, G2Affine};

pub const HEADER: u32 = 1;
/// `2^(power + 1) − 1` powers in G1.
pub const TAU_G1: u32 = 2;
/// `2^power` powers in G2.
pub const TAU_G2: u32 = 3;
pub const CONTRIBUTIONS: u32 = 7;

/// BN254 has no larger domain for an FFT, so snarkjs makes no larger file.
const MAX_POWER: u32 = 28;
const SKIPPED_AT_ONCE: u64 = 1 << 20;

/// Hashes whatever it reads or skips.
pub struct Stream<'a, R> {
    source: R,
    hasher: blake2b_simd::State,
    position: u64,
    progress: &'a dyn Fn(u64),
}

pub fn malformed(reason: impl std::fmt::Display) -> Error {
    Error::Malformed(reason.to_string())
}

impl<'a, R: Read> Stream<'a, R> {
    /// Also gives the number of sections. `progress` is told of each run of bytes read.
    pub fn open(source: R, progress: &'a dyn Fn(u64)) -> Result<(Self, u32)> {
        let mut stream = Self { source, hasher: blake2b_simd::State::new(), position: 0, progress };
        let magic = stream.bytes(4)?;
        if magic != b"ptau" {
            return Err(Error::wrong_kind("it is not a .ptau file", &magic));
        }
        if stream.u32()? != 1 {
            return Err(malformed("it is not a .ptau file of version 1, as snarkjs writes them"));
        }
        stream.u32().map(|sections| (stream, sections))
    }

    pub fn bytes(&mut self, count: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; count as usize];
        self.source.read_exact(&mut bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => malformed("the file is cut off: download it again"),
            _ => error.into(),
        })?;
        self.hasher.update(&bytes);
        self.position += count;
        (self.progress)(count);
        Ok(bytes)
    }

    pub fn u32(&mut self) -> Result<u32> {
        Ok(u32::from_le_bytes(self.bytes(4)?.as_chunks().0[0]))
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    /// The next section's type and length.
    pub fn section(&mut self) -> Result<(u32, u64)> {
        Ok((self.u32()?, u64::from_le_bytes(self.bytes(8)?.as_chunks().0[0])))
    }

    pub fn skip_to(&mut self, position: u64) -> Result<()> {
        let mut left = position.checked_sub(self.position).ok_or_else(wrong_length)?;
        while left > 0 {
            left -= self.bytes(left.min(SKIPPED_AT_ONCE))?.len() as u64;
        }
        Ok(())
    }

    /// The start of the header section: the file serves `2^power` rows.
    pub fn power(&mut self) -> Result<u8> {
        if self.u32()? != 32 || self.bytes(32)? != Fq::MODULUS.to_bytes_le() {
            return Err(malformed(
                "the file is for another curve than BN254, which snarkjs calls bn128",
            ));
        }
        match self.u32()? {
            power @ 1..=MAX_POWER => Ok(power as u8),
            power => Err(malformed(format_args!("the file claims to have 2^{power} powers"))),
        }
    }

    /// The BLAKE2b-512 hash of the whole file, as `b2sum` prints it.
    pub fn finish(mut self) -> Result<String> {
        match self.source.read(&mut [0])? {
            0 => Ok(self.hasher.finalize().to_hex().to_string()),
            _ => Err(malformed("bytes follow the file's last section")),
        }
    }
}

pub fn wrong_length() -> Error {
    malformed("a section of the file has the wrong length")
}

/// `None` unless it is a point of the group, and not the identity.
pub fn g1(bytes: &[u8]) -> Option<G1Affine> {
    let [x, y] = coordinates(bytes)?;
    checked(Affine::new_unchecked(x, y))
}

pub fn g2(bytes: &[u8]) -> Option<G2Affine> {
    let [x0, x1, y0, y1] = coordinates(bytes)?;
    checked(Affine::new_unchecked(Fq2::new(x0, x1), Fq2::new(y0, y1)))
}

fn checked<C: SWCurveConfig>(point: Affine<C>) -> Option<Affine<C>> {
    let is_sound = point != Affine::identity() && point.is_on_curve();
    (is_sound && point.is_in_correct_subgroup_assuming_on_curve()).then_some(point)
}

fn coordinates<const N: usize>(bytes: &[u8]) -> Option<[Fq; N]> {
    let limb = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
    let numbers: [_; N] = std::array::from_fn(|k| BigInt(std::array::from_fn(|i| limb(4 * k + i))));
    numbers.iter().all(|number| *number < Fq::MODULUS).then(|| numbers.map(Fq::new_unchecked))
}
