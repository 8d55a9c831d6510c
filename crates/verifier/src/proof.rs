//! The prover's messages, in the order in which they are sent.

use crate::encoding::{G1_BYTES, Reader, SCALAR_BYTES, write_g1, write_scalar};
use crate::opening::Opening;
use crate::{COLUMNS, DecodeError, Fr, G1Affine, NODES, VerifyingKey};

const BASE_BYTES: usize = 4 * G1_BYTES + COLUMNS * SCALAR_BYTES;
const ROUND_BYTES: usize = NODES * SCALAR_BYTES;

/// A proof that nobody has checked yet; [`crate::verify`] does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    /// Commitments to `w0 w1 w2`.
    pub wires: [G1Affine; 3],
    /// The commitment to `h`.
    pub helper: G1Affine,
    /// Each round's polynomial, as its values at `0..NODES`.
    pub rounds: Vec<[Fr; NODES]>,
    /// Every column at the sum-check's point.
    pub evals: [Fr; COLUMNS],
    /// Ties those values to the commitments.
    pub opening: Opening,
}

impl Proof {
    /// The length of a proof for this key.
    pub fn encoded_len(key: &VerifyingKey) -> usize {
        let rounds = ROUND_BYTES.saturating_mul(key.log_rows.into());
        rounds.saturating_add(BASE_BYTES).saturating_add(key.opening.opening_bytes())
    }

    /// The proof's one encoding. It has no header, so it is a contract's calldata as it stands.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.wires.iter().chain([&self.helper]).for_each(|point| write_g1(&mut out, point));
        let scalars = self.rounds.iter().flatten().chain(&self.evals);
        scalars.for_each(|scalar| write_scalar(&mut out, scalar));
        self.opening.write(&mut out);
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes for a proof of the key's shape.
    pub fn from_bytes(key: &VerifyingKey, bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.len() != Self::encoded_len(key) {
            return Err(DecodeError::ProofLength(bytes.len()));
        }
        let mut reader = Reader::new(bytes);
        Ok(Self {
            wires: reader.array(Reader::g1)?,
            helper: reader.g1()?,
            rounds: reader.list(key.log_rows.into(), |reader| reader.array(Reader::scalar))?,
            evals: reader.array(Reader::scalar)?,
            opening: key.opening.read_opening(&mut reader)?,
        })
    }
}
