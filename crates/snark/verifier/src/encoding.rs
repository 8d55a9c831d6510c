//! Scalars and points as Ethereum writes them: big-endian 32-byte words, points uncompressed,
//! the identity as zeros. Every value has exactly one encoding, and any other is refused.

use ark_bn254::{Fq, Fq2};
use ark_ec::AffineRepr;
use ark_ec::short_weierstrass::{Affine, SWCurveConfig};
use ark_ff::{BigInt, PrimeField, Zero};
use shardproof_relation::InvalidRelation;

use crate::{Fr, G1Affine, G2Affine};

/// The size of a word, and so of a scalar.
pub const SCALAR_BYTES: usize = 32;
/// The size of a point of G1.
pub const G1_BYTES: usize = 64;
/// The size of a point of G2.
pub const G2_BYTES: usize = 128;

/// A big-endian 256-bit number.
pub type Word = [u8; SCALAR_BYTES];

/// Why bytes or text are not a key, a proof or a public input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum DecodeError {
    #[error("the data is cut off")]
    Truncated,
    #[error("{0} bytes follow the end of the data")]
    TrailingBytes(usize),
    #[error("a scalar is not below the order of the BN254 group")]
    UnreducedScalar,
    #[error("a coordinate is not below the modulus of the BN254 base field")]
    UnreducedCoordinate,
    #[error("a point is not on the curve")]
    OffCurve,
    #[error("a point is outside the prime-order subgroup")]
    OutsideSubgroup,
    #[error("not a Shardproof verifying key of version 2 or 3")]
    NotAKey,
    #[error("the relation is invalid: {0}")]
    Relation(#[from] InvalidRelation),
    #[error("the header's {0} is out of range")]
    Header(&'static str),
    #[error(
        "{0} bytes is not the size of a proof for this key: it is cut off or has trailing bytes"
    )]
    ProofLength(usize),
    #[error("public input {0} is not a plain decimal number below the order of the BN254 group")]
    PublicInput(usize),
}

/// An integer as a word.
pub fn integer_word(value: u64) -> Word {
    limbs_word(BigInt::from(value))
}

/// A scalar as a word.
pub fn scalar_word(scalar: &Fr) -> Word {
    limbs_word(scalar.into_bigint())
}

/// Appends a scalar.
pub fn write_scalar(out: &mut Vec<u8>, scalar: &Fr) {
    out.extend(scalar_word(scalar));
}

/// Appends `x, y`.
pub fn write_g1(out: &mut Vec<u8>, point: &G1Affine) {
    let (x, y) = point.xy().unwrap_or_default();
    write_coordinates(out, &[x, y]);
}

/// Appends `x, y`, each with its imaginary part first, as in EIP-197.
pub fn write_g2(out: &mut Vec<u8>, point: &G2Affine) {
    let (x, y) = point.xy().unwrap_or_default();
    write_coordinates(out, &[x.c1, x.c0, y.c1, y.c0]);
}

fn write_coordinates(out: &mut Vec<u8>, coordinates: &[Fq]) {
    for coordinate in coordinates {
        out.extend(limbs_word(coordinate.into_bigint()));
    }
}

fn limbs_word(number: BigInt<4>) -> Word {
    let mut word = Word::default();
    for (bytes, limb) in word.as_chunks_mut().0.iter_mut().rev().zip(number.0) {
        *bytes = limb.to_be_bytes();
    }
    word
}

/// Reads checked values off the front of a byte string.
#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// Starts at the first of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// The next `N` bytes, as they are.
    pub fn bytes<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(DecodeError::Truncated)?;
        self.0 = rest;
        Ok(*bytes)
    }

    /// A word that must be at most `max`; `name` says which one was not.
    pub fn integer<T>(&mut self, name: &'static str, max: T) -> Result<T, DecodeError>
    where
        T: TryFrom<u64> + Ord,
    {
        let BigInt([low, 0, 0, 0]) = self.limbs()? else { return Err(DecodeError::Header(name)) };
        T::try_from(low).ok().filter(|value| *value <= max).ok_or(DecodeError::Header(name))
    }

    /// A reduced scalar.
    pub fn scalar(&mut self) -> Result<Fr, DecodeError> {
        Fr::from_bigint(self.limbs()?).ok_or(DecodeError::UnreducedScalar)
    }

    /// A point of G1.
    pub fn g1(&mut self) -> Result<G1Affine, DecodeError> {
        checked_point(self.coordinate()?, self.coordinate()?)
    }

    /// A point of G2.
    pub fn g2(&mut self) -> Result<G2Affine, DecodeError> {
        let [x1, x0, y1, y0] = self.array(Self::coordinate)?;
        checked_point(Fq2::new(x0, x1), Fq2::new(y0, y1))
    }

    /// `N` values in a row, such as `reader.array(Reader::g1)`.
    pub fn array<T: Copy + Default, const N: usize>(
        &mut self,
        read: impl Fn(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<[T; N], DecodeError> {
        let mut values = [T::default(); N];
        for value in &mut values {
            *value = read(self)?;
        }
        Ok(values)
    }

    /// `count` values in a row. Memory follows the bytes present, not the count claimed.
    pub fn list<T>(
        &mut self,
        count: usize,
        read: impl Fn(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<Vec<T>, DecodeError> {
        (0..count).map(|_| read(self)).collect()
    }

    /// The bytes not yet read.
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    /// Refuses whatever is left over.
    pub fn finish(self) -> Result<(), DecodeError> {
        match self.0.len() {
            0 => Ok(()),
            left => Err(DecodeError::TrailingBytes(left)),
        }
    }

    fn coordinate(&mut self) -> Result<Fq, DecodeError> {
        Fq::from_bigint(self.limbs()?).ok_or(DecodeError::UnreducedCoordinate)
    }

    fn limbs(&mut self) -> Result<BigInt<4>, DecodeError> {
        let mut limbs = self.array(|reader| reader.bytes().map(u64::from_be_bytes))?;
        limbs.reverse();
        Ok(BigInt(limbs))
    }
}

fn checked_point<C: SWCurveConfig>(
    x: C::BaseField,
    y: C::BaseField,
) -> Result<Affine<C>, DecodeError> {
    if x.is_zero() && y.is_zero() {
        return Ok(Affine::identity());
    }
    let point = Affine::new_unchecked(x, y);
    if !point.is_on_curve() {
        return Err(DecodeError::OffCurve);
    }
    if !point.is_in_correct_subgroup_assuming_on_curve() {
        return Err(DecodeError::OutsideSubgroup);
    }
    Ok(point)
}
