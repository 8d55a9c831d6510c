//! A long mixing of message bits by XOR, AND and OR, with the values and local wiring of SHA-256.
//!
//! Each row makes one bit. One row in 64 takes a message bit; the others combine the bit before
//! with one of the last thousand. The public inputs are the batch number, and that number with
//! the last bits appended. This is a workload, not a hash function to rely on.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field, MontFp};
use rand::Rng;

use super::{Family, WitnessFile, stream};
use crate::{Gate, Result, circuit::Shape, gate::MINUS_ONE};

const BATCH_NUMBER: u32 = 1;
const DIGEST: u32 = 2;
/// The address that row 0 makes.
const FIRST_BIT: u32 = 3;

const MESSAGE_SPACING: u32 = 64;
const REACH: u32 = 1024;
const PERIOD: usize = 1 << 12;

const ZERO: Fr = Fr::ZERO;
const ONE: Fr = Fr::ONE;
const TWO: Fr = MontFp!("2");

#[derive(Clone, Copy)]
enum Operation {
    Xor,
    And,
    Or,
}

impl Operation {
    fn selectors(self) -> [Fr; 4] {
        match self {
            Self::Xor => [ONE, ONE, MontFp!("-2"), ZERO],
            Self::And => [ZERO, ZERO, ONE, ZERO],
            Self::Or => [ONE, ONE, MINUS_ONE, ZERO],
        }
    }

    fn apply(self, a: bool, b: bool) -> bool {
        match self {
            Self::Xor => a ^ b,
            Self::And => a & b,
            Self::Or => a | b,
        }
    }
}

pub struct Bits {
    seed: u64,
    bit_rows: u32,
    /// The rows after the bits, each of which appends one to the digest.
    digest_rows: u32,
    /// A row's operation and how far back it reads, repeating as a hash function's rounds do.
    pattern: Vec<(Operation, u32)>,
}

impl Bits {
    pub fn new(gates: u32, seed: u64) -> Self {
        use Operation::{And, Or, Xor};
        let mut rng = stream(seed, b"pattern ", 0);
        let mut draw = |row: usize| {
            // A message bit goes through XOR, so that none is free to change.
            let choices = if row as u32 % MESSAGE_SPACING == 1 { 1 } else { 6 };
            let operation = [Xor, Xor, Xor, Xor, And, Or][rng.next_u32() as usize % choices];
            (operation, 2 + rng.next_u32() % (REACH - 1))
        };
        let pattern = (0..PERIOD).map(&mut draw).collect();
        let digest_rows = (gates / 128).clamp(1, 64);
        Self { seed, bit_rows: gates - digest_rows, digest_rows, pattern }
    }

    /// The operation of a row and the earlier rows that it reads, unless it takes a message bit.
    fn mixing(&self, row: u32) -> Option<(Operation, [u32; 2])> {
        let (operation, back) = self.pattern[row as usize % PERIOD];
        (row > 1 && !row.is_multiple_of(MESSAGE_SPACING)).then(|| {
            (operation, [row - 1, row.checked_sub(back).unwrap_or_else(|| back % (row - 1))])
        })
    }
}

impl Family for Bits {
    fn shape(&self) -> Shape {
        let gates = self.bit_rows + self.digest_rows;
        // The last row's variable is the public digest.
        Shape::generated(gates, FIRST_BIT + gates - 1)
    }

    fn gate(&self, row: u32) -> Gate {
        let made = FIRST_BIT + row;
        if let Some(appended) = row.checked_sub(self.bit_rows) {
            let so_far = if appended == 0 { BATCH_NUMBER } else { made - 1 };
            let next = if appended + 1 == self.digest_rows { DIGEST } else { made };
            return match self.bit_rows.checked_sub(1 + appended) {
                Some(bit) => {
                    Gate::defining([TWO, ONE, ZERO, ZERO], [so_far, FIRST_BIT + bit, next])
                }
                None => Gate::defining([TWO, ZERO, ZERO, ZERO], [so_far, 0, next]),
            };
        }
        match self.mixing(row) {
            Some((operation, [a, b])) => {
                Gate::defining(operation.selectors(), [FIRST_BIT + a, FIRST_BIT + b, made])
            }
            None => Gate { selectors: [MINUS_ONE, ZERO, ZERO, ONE, ZERO], cells: [made, made, 0] },
        }
    }

    fn fill(&self, batch: u64, witness: &WitnessFile) -> Result<()> {
        let mut message = stream(self.seed, b"message ", batch);
        let mut bits = Vec::with_capacity(self.bit_rows as usize);
        for row in 0..self.bit_rows {
            bits.push(match self.mixing(row) {
                Some((operation, [a, b])) => operation.apply(bits[a as usize], bits[b as usize]),
                None => message.next_u32() & 1 == 1,
            });
        }
        witness.write_all(FIRST_BIT, &bits, |&bit| if bit { ONE } else { ZERO })?;

        let (mut last_bits, mut digest) = (bits.iter().rev(), Fr::from(batch));
        let mut so_far = Vec::new();
        for _ in 0..self.digest_rows {
            so_far.push(digest);
            digest = digest.double() + Fr::from(last_bits.next() == Some(&true));
        }
        witness.write(FIRST_BIT + self.bit_rows, &so_far[1..])?;
        witness.write(BATCH_NUMBER, &[batch.into(), digest])
    }
}
