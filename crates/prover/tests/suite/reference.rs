//! The chunk function as `docs/chunks.md` states it: dense, serial, in plain arkworks, and built
//! from gates and values rather than from a shard and a slice.

use std::collections::HashMap;

use ark_bn254::G1Projective;
use ark_ec::{CurveGroup, VariableBaseMSM};
use ark_ff::{AdditiveGroup, Field};
use shardproof_prover::{Answer, Place, Query, Refusal, Share};
use shardproof_verifier::encoding::Reader;
use shardproof_verifier::opening::mix_values;
use shardproof_verifier::{COLUMNS, Fr, G1Affine, Wiring, eq, summand};

use crate::sample::{PUBLIC, Sample};

type Row = [Fr; COLUMNS];
const H: usize = COLUMNS - 1;

pub struct Reference {
    place: Place,
    rows: Vec<Row>,
    basis: Vec<G1Affine>,
    /// Leaves `h` zero, as a worker that saves itself an MSM would.
    pub skips_helper: bool,
}

impl Reference {
    pub fn new(sample: &Sample, place: Place, basis: &[u8]) -> Self {
        let mut readers: HashMap<u32, i64> = (1..=PUBLIC).map(|address| (address, 1)).collect();
        sample
            .gates
            .iter()
            .flat_map(|g| g.cells)
            .for_each(|at| *readers.entry(at).or_default() += 1);
        let mut rows = vec![[Fr::ZERO; COLUMNS]; 1 << place.log_rows];
        for (row, gate) in rows.iter_mut().zip(&sample.gates) {
            row[..5].copy_from_slice(&gate.selectors);
            for (j, address) in gate.cells.into_iter().enumerate().filter(|cell| cell.1 != 0) {
                row[5 + j] = address.into();
                row[8 + j] = (1 - readers.remove(&address).unwrap_or(0)).into();
                row[11 + j] = sample.values[address as usize];
            }
        }
        let rows = rows[place.first_row() as usize..][..1 << place.log_chunk].to_vec();
        let basis = Reader::new(basis).list(rows.len(), Reader::g1).unwrap();
        Self { place, rows, basis, skips_helper: false }
    }

    pub fn answer(&self, query: &Query) -> Answer {
        let wiring = match query {
            Query::Wires => None,
            Query::Helper { wiring }
            | Query::Rounds { wiring, .. }
            | Query::Table { wiring, .. }
            | Query::Open { wiring, .. } => Some(wiring),
        };
        let mut rows = self.rows.clone();
        if wiring.is_some_and(|w| !self.skips_helper && fill_helper(&mut rows, w).is_none()) {
            return Answer::Refusal(Refusal::ZeroDenominator);
        }
        let column = |k: usize| rows.iter().map(|row| row[k]).collect::<Vec<_>>();
        let open = |columns: std::ops::Range<usize>, mix: Fr, point: &[Fr]| {
            let mixed = rows.iter().map(|row| [mix_values(&row[columns.clone()], mix)]).collect();
            Answer::Opening(Share {
                points: quotients(mixed, self.basis.clone(), point),
                scalars: Vec::new(),
            })
        };
        match query {
            Query::Wires => Answer::Wires([11, 12, 13].map(|k| commit(&self.basis, &column(k)))),
            Query::Helper { .. } => {
                let (commitment, sum) = (commit(&self.basis, &column(H)), column(H).iter().sum());
                Answer::Helper { commitment, sum }
            }
            Query::Rounds { wiring, alpha, z, r, width } => {
                Answer::Grid(self.grid(&bind(&rows, r), wiring, *alpha, &z[r.len()..], *width))
            }
            Query::Table { r, .. } => Answer::Table(bind(&rows, r)),
            Query::Open { r, lambda, .. } => open(0..COLUMNS, *lambda, r),
        }
    }

    fn grid(&self, rows: &[Row], wiring: &Wiring, alpha: Fr, z: &[Fr], width: u8) -> Vec<Fr> {
        let (width, z) = (u32::from(width), &z[width.into()..]);
        let constraints = (0..5u64.pow(width)).map(|node| {
            let rows = bind(rows, &digits(node, 5, width));
            let first = u64::from(self.place.chunk) * rows.len() as u64;
            let term = |(index, row): (u64, &Row)| {
                let weight = eq(z, &digits(index, 2, z.len() as u32));
                summand(row, weight, wiring, alpha) - alpha.square() * row[H]
            };
            (first..).zip(&rows).map(term).sum()
        });
        let helper = (0..1 << width)
            .map(|corner| bind(rows, &digits(corner, 2, width)).iter().map(|row| row[H]).sum());
        constraints.chain(helper).collect()
    }
}

fn digits(number: u64, base: u64, count: u32) -> Vec<Fr> {
    (0..count).map(|place| Fr::from(number / base.pow(place) % base)).collect()
}

fn fill_helper(rows: &mut [Row], wiring: &Wiring) -> Option<()> {
    for row in rows {
        for j in 0..3 {
            if row[5 + j] != Fr::ZERO {
                row[H] += row[8 + j] * wiring.denominator(row[11 + j], row[5 + j]).inverse()?;
            }
        }
    }
    Some(())
}

fn bind<const N: usize>(rows: &[[Fr; N]], point: &[Fr]) -> Vec<[Fr; N]> {
    point.iter().fold(rows.to_vec(), |rows, r| {
        let fold = |pair: &[[Fr; N]], k: usize| pair[0][k] + *r * (pair[1][k] - pair[0][k]);
        rows.chunks(2).map(|pair| std::array::from_fn(|k| fold(pair, k))).collect()
    })
}

fn commit(basis: &[G1Affine], values: &[Fr]) -> G1Affine {
    G1Projective::msm(basis, values).unwrap().into_affine()
}

fn quotients(mut values: Vec<[Fr; 1]>, mut basis: Vec<G1Affine>, point: &[Fr]) -> Vec<G1Affine> {
    let mut quotient = |r: &Fr| {
        basis = basis.chunks(2).map(|pair| (pair[0] + pair[1]).into_affine()).collect();
        let slopes: Vec<_> = values.chunks(2).map(|pair| pair[1][0] - pair[0][0]).collect();
        values = bind(&values, &[*r]);
        commit(&basis, &slopes)
    };
    point.iter().map(&mut quotient).collect()
}
