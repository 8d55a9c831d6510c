//! The table of monomials, as the blocks of a ceremony's file.

use std::ops::Range;

use ark_bn254::G1Projective;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::Field;
use shardproof_circuit::{BlockFile, BlockWriter, Result};
use shardproof_verifier::encoding::{G1_BYTES, Reader, write_g1};
use shardproof_verifier::{Fr, G1Affine};

use crate::error::malformed;

const LOG_BLOCK: u8 = 12;

#[derive(Clone, Debug)]
pub struct Table {
    pub file: BlockFile,
    pub log_rows: u8,
}

/// The number of blocks in a table, and the points in each.
pub fn layout(log_rows: u8) -> (usize, usize) {
    (2usize.saturating_pow(log_rows.saturating_sub(LOG_BLOCK).into()), 1 << log_rows.min(LOG_BLOCK))
}

impl Table {
    pub fn new(file: BlockFile, log_rows: u8) -> Result<Self> {
        let (blocks, points) = layout(log_rows);
        let whole = |bytes| bytes == (points * G1_BYTES) as u64;
        if file.blocks() != blocks || !file.block_bytes().all(whole) {
            return Err(malformed("the ceremony's header is not what the file holds"));
        }
        Ok(Self { file, log_rows })
    }

    /// Writes the table in which every secret is 1.
    pub fn write_start(out: &mut BlockWriter, log_rows: u8, done: &dyn Fn(u64)) -> Result<()> {
        let (blocks, points) = layout(log_rows);
        let block = encode(&vec![G1Affine::generator(); points]);
        for _ in 0..blocks {
            out.push(&block)?;
            done(points as u64);
        }
        Ok(())
    }

    /// Writes the table in which each secret is multiplied by its factor.
    pub fn write_scaled(
        &self,
        out: &mut BlockWriter,
        factors: &[Fr],
        done: &(dyn Fn(u64) + Sync),
    ) -> Result<()> {
        let (near, far) = factors.split_at(self.log_rows.min(LOG_BLOCK).into());
        let within_block: Vec<_> = (0..1 << near.len()).map(|i| monomial(near, i)).collect();
        out.push_all(self.file.blocks(), |number| {
            let (points, of_block) = (decode(&self.file.read(number)?)?, monomial(far, number));
            // arkworks uses the curve's endomorphism for projective points only.
            let scale = |(point, scalar): (&G1Affine, _)| point.into_group() * (of_block * scalar);
            let scaled: Vec<_> = points.iter().zip(&within_block).map(scale).collect();
            done(scaled.len() as u64);
            Ok(encode(&G1Projective::normalize_batch(&scaled)))
        })
    }

    pub fn points(&self, range: Range<u64>) -> Result<Vec<G1Affine>> {
        let (mut points, block) = (Vec::new(), layout(self.log_rows).1 as u64);
        for number in range.start / block..range.end.div_ceil(block) {
            let first = number * block;
            let offset = |row: u64| (row.clamp(first, first + block) - first) as usize * G1_BYTES;
            let bytes = self.file.read(number as usize)?;
            points.extend(decode(&bytes[offset(range.start)..offset(range.end)])?);
        }
        Ok(points)
    }
}

/// The product of the values that the bits of `index` pick.
fn monomial(values: &[Fr], index: usize) -> Fr {
    let picked = values.iter().enumerate().filter(|(j, _)| index >> j & 1 == 1);
    picked.fold(Fr::ONE, |product, (_, value)| product * value)
}

pub fn encode(points: &[G1Affine]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(points.len() * G1_BYTES);
    points.iter().for_each(|point| write_g1(&mut bytes, point));
    bytes
}

pub fn decode(bytes: &[u8]) -> Result<Vec<G1Affine>> {
    let points = Reader::new(bytes).list(bytes.len() / G1_BYTES, Reader::g1);
    points.map_err(|error| malformed(format_args!("in the table, {error}")))
}
