//! Circuits of any size with as many witnesses as are wanted, all from a seed.

mod bits;
mod random;
mod rollup;

use std::{
    fmt,
    fs::File,
    os::unix::fs::FileExt,
    path::Path,
    str::FromStr,
    sync::{Arc, Mutex, PoisonError},
};

use ark_bn254::Fr;
use ark_ff::{BigInt, Field};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shardproof_relation::Relation;

use crate::{
    BlockWriter, Circuit, Gate, MAX_GATES, Result, Witness,
    circom::scalar_to_bytes,
    circuit::{FORMAT, Shape},
    error::ensure,
    row_block::{BLOCK_ROWS, RowBlock},
    witness,
};

/// A family of circuits that can be made in any size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Balance transfers in a Poseidon Merkle tree. The public inputs are the old and the new root.
    Rollup,
    /// Full-size values and selectors, wired at random: the worst case.
    Random,
    /// Nearly all values are 0 or 1, as in SHA-256.
    Bits,
}

impl Kind {
    /// Every kind, for trying each.
    pub const ALL: [Self; 3] = [Self::Rollup, Self::Random, Self::Bits];
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Kind {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        let named = Self::ALL.into_iter().find(|kind| kind.to_string() == text);
        named.ok_or("the kinds are rollup, random and bits")
    }
}

/// A circuit of which any gate and any batch can be made without the others.
trait Family: Send + Sync {
    fn shape(&self) -> Shape;
    fn gate(&self, row: u32) -> Gate;
    /// Writes every value but the constant.
    fn fill(&self, batch: u64, witness: &WitnessFile) -> Result<()>;
}

/// One circuit and its batches. Equal arguments give equal files, on any number of threads.
#[derive(Clone)]
pub struct Generator(Arc<dyn Family>);

impl Generator {
    /// A circuit of exactly `gates` gates. A rollup needs about 900.
    pub fn new(kind: Kind, gates: u64, seed: u64) -> Result<Self> {
        ensure!((1..=MAX_GATES).contains(&gates), "a circuit has from 1 to {MAX_GATES} gates");
        Ok(Self(match kind {
            Kind::Rollup => Arc::new(rollup::Rollup::new(gates as u32, seed)?),
            Kind::Random => Arc::new(random::Random::new(gates as u32, seed)),
            Kind::Bits => Arc::new(bits::Bits::new(gates as u32, seed)),
        }))
    }

    /// Writes the circuit, and opens it.
    pub fn write_circuit(&self, path: impl AsRef<Path>) -> Result<Circuit> {
        let (shape, relation) = (self.0.shape(), Relation::plain());
        let mut writer = BlockWriter::create(path, FORMAT)?;
        writer.push_all(shape.gates.div_ceil(BLOCK_ROWS as u64) as usize, |number| {
            let rows = ((number * BLOCK_ROWS) as u64..shape.gates).take(BLOCK_ROWS);
            let mut block = RowBlock::new(relation.columns().into());
            rows.for_each(|row| block.rows.push(self.0.gate(row as u32).row()));
            Result::Ok(block.to_bytes())
        })?;
        Circuit::from_blocks(writer.finish(&shape.with(&relation))?)
    }

    /// Every batch number has a statement of its own, and costs the same to make.
    pub fn write_witness(&self, batch: u64, path: impl AsRef<Path>) -> Result<Witness> {
        let file = File::create(&path)?;
        file.write_all_at(&witness::header(self.0.shape().witness_len), 0)?;
        let file = WitnessFile(Mutex::new(file));
        file.write(0, &[Fr::ONE])?;
        self.0.fill(batch, &file)?;
        Witness::open(path)
    }
}

/// A .wtns file that many threads fill. Linux takes one write to a file at a time and lets the
/// others spin, so they wait here instead.
struct WitnessFile(Mutex<File>);

impl WitnessFile {
    fn write(&self, first_address: u32, values: &[Fr]) -> Result<()> {
        let words: Vec<_> = values.iter().map(|value| scalar_to_bytes(*value)).collect();
        let offset = Witness::HEADER_BYTES + 32 * u64::from(first_address);
        let file = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        Ok(file.write_all_at(words.as_flattened(), offset)?)
    }

    /// Writes the values of many items, in parallel.
    fn write_all<T: Sync>(
        &self,
        first_address: u32,
        items: &[T],
        value: impl Fn(&T) -> Fr + Sync,
    ) -> Result<()> {
        const PART: usize = 1 << 14;
        items.par_chunks(PART).enumerate().try_for_each(|(number, part)| {
            let values: Vec<_> = part.iter().map(&value).collect();
            self.write(first_address + (number * PART) as u32, &values)
        })
    }
}

/// Independent randomness for each seed, purpose and number.
fn stream(seed: u64, purpose: &[u8; 8], number: u64) -> ChaCha8Rng {
    let mut key = [0; 32];
    key[..24].copy_from_slice([seed.to_le_bytes(), *purpose, number.to_le_bytes()].as_flattened());
    ChaCha8Rng::from_seed(key)
}

/// 253 random bits taken as the Montgomery form: full-size, and free of any multiplication.
fn full_size(rng: &mut ChaCha8Rng) -> Fr {
    Fr::new_unchecked(BigInt([rng.next_u64(), rng.next_u64(), rng.next_u64(), rng.next_u64() >> 3]))
}
