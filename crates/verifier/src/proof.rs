//! The prover's messages, in the order in which they are sent.

use crate::encoding::{G1_BYTES, Reader, SCALAR_BYTES, write_g1, write_scalar};
use crate::{COLUMNS, DecodeError, Fr, G1Affine, MAX_LOG_ROWS, NODES};

const BASE_BYTES: usize = 4 * G1_BYTES + COLUMNS * SCALAR_BYTES;
const BYTES_PER_VARIABLE: usize = NODES * SCALAR_BYTES + G1_BYTES;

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
    /// One quotient commitment a variable, lowest first.
    pub opening: Vec<G1Affine>,
}

impl Proof {
    /// The length of a proof for `2^log_rows` rows.
    pub fn encoded_len(log_rows: u8) -> usize {
        BYTES_PER_VARIABLE.saturating_mul(log_rows.into()).saturating_add(BASE_BYTES)
    }

    /// The proof's one encoding. It has no header, so it is a contract's calldata as it stands.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.wires.iter().chain([&self.helper]).for_each(|point| write_g1(&mut out, point));
        let scalars = self.rounds.iter().flatten().chain(&self.evals);
        scalars.for_each(|scalar| write_scalar(&mut out, scalar));
        self.opening.iter().for_each(|point| write_g1(&mut out, point));
        out
    }

    /// Accepts exactly what [`Self::to_bytes`] writes. The length gives the number of rounds.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let variables = (0..=MAX_LOG_ROWS)
            .find(|&log_rows| Self::encoded_len(log_rows) == bytes.len())
            .ok_or(DecodeError::ProofLength(bytes.len()))?;
        let mut reader = Reader::new(bytes);
        Ok(Self {
            wires: reader.array(Reader::g1)?,
            helper: reader.g1()?,
            rounds: reader.list(variables.into(), |reader| reader.array(Reader::scalar))?,
            evals: reader.array(Reader::scalar)?,
            opening: reader.list(variables.into(), Reader::g1)?,
        })
    }
}
