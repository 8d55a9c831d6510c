//! From monomials to the Lagrange basis, in a scratch file.
//!
//! For one variable, `(P, τ·P)` becomes `((1 − τ)·P, τ·P)` by a subtraction, and the variables do
//! not interact. So a pass over the file takes several variables, and a thread takes one *tile*: the
//! rows that differ in those variables, in runs of neighbours so that reads stay long.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rayon::prelude::*;
use shardproof_circuit::Result;
use shardproof_kernels::Bases;
use shardproof_verifier::G1Affine;
use shardproof_verifier::encoding::G1_BYTES;

use crate::table::{Table, decode, encode};

/// A tile takes 4 MiB, and then two passes are enough for 2^25 rows.
const MAX_LOG_TILE: u8 = 16;
/// No read is shorter than 8 KiB, unless the whole tile is.
const MIN_LOG_RUN: u8 = 7;

pub struct LagrangeBasis(File);

impl LagrangeBasis {
    /// The scratch file is in `folder` and has no name. `done` counts rows times variables.
    pub fn new(table: &Table, folder: &Path, done: &(dyn Fn(u64) + Sync)) -> Result<Self> {
        let (basis, log_rows) = (Self(tempfile::tempfile_in(folder)?), table.log_rows);
        let log_tile = (log_rows * 2).div_ceil(3).min(MAX_LOG_TILE);
        basis.pass(log_rows, 0..log_tile, 0, done, |range| table.points(range))?;
        let width = log_tile - log_tile.saturating_sub(1).min(MIN_LOG_RUN);
        for first in (log_tile..log_rows).step_by(width.into()) {
            let variables = first..log_rows.min(first + width);
            let log_run = log_tile - variables.len() as u8;
            basis.pass(log_rows, variables, log_run, done, |range| basis.points(range))?;
        }
        Ok(basis)
    }

    pub fn points(&self, range: Range<u64>) -> Result<Vec<G1Affine>> {
        let mut bytes = vec![0; (range.end - range.start) as usize * G1_BYTES];
        self.0.read_exact_at(&mut bytes, range.start * G1_BYTES as u64)?;
        decode(&bytes)
    }

    fn pass(
        &self,
        log_rows: u8,
        variables: Range<u8>,
        log_run: u8,
        done: &(dyn Fn(u64) + Sync),
        read: impl Fn(Range<u64>) -> Result<Vec<G1Affine>> + Sync,
    ) -> Result<()> {
        let width = variables.len() as u8;
        // The first pass's rows are all neighbours, and so are one run.
        let (run, runs): (u64, u64) =
            if variables.start == 0 { (1 << width, 1) } else { (1 << log_run, 1 << width) };
        // A row's bits, from the lowest: within a run, the tile's, the variables, the tile's again.
        let between = variables.start - log_run;
        (0..1u64 << (log_rows - width - log_run)).into_par_iter().try_for_each(|tile| {
            let first = (tile % (1 << between)) << log_run | (tile >> between) << variables.end;
            let starts = (0..runs).map(|number| first | number << variables.start);
            let mut points = Vec::new();
            for start in starts.clone() {
                points.extend(read(start..start + run)?);
            }
            for bit in log_run..log_run + width {
                subtract_upper_halves(&mut points, 1 << bit);
                done(points.len() as u64);
            }
            for (start, points) in starts.zip(points.chunks(run as usize)) {
                self.0.write_all_at(&encode(points), start * G1_BYTES as u64)?;
            }
            Ok(())
        })
    }
}

/// `points[i] -= points[i + stride]` for each `i` in which the bit `stride` is clear.
fn subtract_upper_halves(points: &mut [G1Affine], stride: usize) {
    let lower = (0..points.len()).filter(|i| i & stride == 0);
    let pairs: Vec<_> = lower.clone().flat_map(|i| [points[i], -points[i + stride]]).collect();
    for (i, difference) in lower.zip(Bases::new(&pairs).pairwise_sums().to_affine()) {
        points[i] = difference;
    }
}
