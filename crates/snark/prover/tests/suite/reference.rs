//! The chunk function as `docs/chunks.md` states it: dense, serial, in plain arkworks, and built
//! from gates and values rather than from a shard and a slice.

use std::collections::HashMap;

use ark_bn254::G1Projective;
use ark_ec::{CurveGroup, VariableBaseMSM};
use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::Circuit;
use shardproof_prover::{Answer, Place, Query, Refusal, Share};
use shardproof_relation::Entry;
use shardproof_verifier::encoding::Reader;
use shardproof_verifier::opening::mix_values;
use shardproof_verifier::{Argument, Fr, G1Affine, Layout, Relation, Wiring, eq};

use crate::sample::Sample;

type Row = Vec<Fr>;

pub struct Reference {
    relation: Relation,
    pub layout: Layout,
    place: Place,
    rows: Vec<Row>,
    basis: Vec<G1Affine>,
    /// A helper column to leave zero, as a worker that saves itself an MSM would.
    pub skipped: Option<usize>,
}

impl Reference {
    pub fn new(sample: &Sample, place: Place, basis: &[u8]) -> Self {
        Self::of(&sample.circuit(), std::slice::from_ref(&sample.values), place, basis)
    }

    /// `witnesses` have a value for every address.
    pub fn of(circuit: &Circuit, witnesses: &[Vec<Fr>], place: Place, basis: &[u8]) -> Self {
        let (relation, gates) =
            (circuit.relation().clone(), circuit.read(0..circuit.gates()).unwrap());
        let layout = relation.layout(witnesses.len()).unwrap();
        let mut readers: HashMap<u32, i64> =
            (1..=circuit.public_inputs()).map(|address| (address, 1)).collect();
        gates.cells().iter().for_each(|&at| *readers.entry(at).or_default() += 1);
        let mut rows = vec![vec![Fr::ZERO; layout.width()]; 1 << place.log_rows];
        for (row, gate) in rows.iter_mut().zip(gates.iter()) {
            row[layout.fixed()].copy_from_slice(gate.fixed);
            for (j, &address) in gate.cells.iter().enumerate().filter(|cell| *cell.1 != 0) {
                if j < layout.addresses().len() {
                    row[layout.addresses()][j] = address.into();
                    row[layout.mults()][j] = (1 - readers.remove(&address).unwrap_or(0)).into();
                }
                (0..witnesses.len())
                    .for_each(|l| row[layout.cells(l)][j] = witnesses[l][address as usize]);
            }
        }
        let basis = Reader::new(basis).list(1 << place.log_chunk, Reader::g1).unwrap();
        let mut whole = Self { relation, layout, place, rows, basis, skipped: None };
        whole.count();
        whole.rows = whole.rows[place.first_row() as usize..][..1 << place.log_chunk].to_vec();
        whole
    }

    /// The selector, and the tuple mixed by `gamma`.
    fn entry(&self, entry: &Entry, row: &Row, witness: usize, gamma: Fr) -> (Fr, Fr) {
        let values = self.relation.evaluate(row, &row[self.layout.cells(witness)]);
        let tuple: Vec<_> = entry.tuple.iter().map(|&node| values[node]).collect();
        (values[entry.selector], mix_values(&tuple, gamma))
    }

    fn reads(&self, row: &Row, gamma: Fr) -> Vec<(Fr, Fr)> {
        let of = |witness| {
            self.relation.lookups().iter().map(move |l| self.entry(&l.entry, row, witness, gamma))
        };
        (0..self.layout.witnesses()).flat_map(of).collect()
    }

    fn count(&mut self) {
        let Some(table) = self.relation.table().cloned() else { return };
        let gamma = Fr::from(0x9e37_79b9_7f4a_7c15_u64).pow([5]);
        let mut reads: Vec<_> = self.rows.iter().flat_map(|row| self.reads(row, gamma)).collect();
        for row in 0..self.rows.len() {
            let (listed, entry) = self.entry(&table, &self.rows[row], 0, gamma);
            // An entry that is listed twice is counted on its first row.
            let own = reads.extract_if(.., |read| listed != Fr::ZERO && read.1 == entry);
            self.rows[row][self.layout.counts().start] = own.map(|read| read.0).sum();
        }
    }

    fn fill_helpers(&self, row: &mut Row, Wiring { beta, gamma, delta }: &Wiring) -> Option<()> {
        let layout = self.layout;
        let cell = |j: usize| {
            let values: Vec<_> = (0..layout.witnesses()).map(|l| row[layout.cells(l)][j]).collect();
            let (address, mult) = (row[layout.addresses()][j], row[layout.mults()][j]);
            let denominator = *beta + mix_values(&values, *delta) + *gamma * address;
            if address == Fr::ZERO { Some(Fr::ZERO) } else { Some(mult * denominator.inverse()?) }
        };
        let fraction = |(selector, tuple): (Fr, Fr)| match selector == Fr::ZERO {
            true => Some(Fr::ZERO),
            false => Some(selector * (tuple + beta).inverse()?),
        };
        let table = self.relation.table().map(|table| {
            Some(row[layout.counts().start] * fraction(self.entry(table, row, 0, *gamma))?)
        });
        let wiring = layout.groups().map(|group| group.map(cell).sum());
        let helpers: Option<Vec<Fr>> =
            wiring.chain(table).chain(self.reads(row, *gamma).into_iter().map(fraction)).collect();
        row[layout.helpers()].copy_from_slice(&helpers?);
        self.skipped.into_iter().for_each(|column| row[column] = Fr::ZERO);
        Some(())
    }

    pub fn answer(&self, query: &Query) -> Answer {
        let wiring = match query {
            Query::Wires | Query::Lanes { .. } => None,
            Query::Helper { wiring, .. }
            | Query::Rounds { wiring, .. }
            | Query::Table { wiring, .. }
            | Query::Open { wiring, .. } => Some(wiring),
        };
        let mut rows = self.rows.clone();
        if wiring.is_some_and(|w| rows.iter_mut().any(|row| self.fill_helpers(row, w).is_none())) {
            return Answer::Refusal(Refusal::ZeroDenominator);
        }
        let column = |k: usize| rows.iter().map(|row| row[k]).collect::<Vec<_>>();
        let open = |columns: std::ops::Range<usize>, mix: Fr, point: &[Fr]| {
            let mixed =
                rows.iter().map(|row| vec![mix_values(&row[columns.clone()], mix)]).collect();
            Answer::Opening(Share {
                points: quotients(mixed, self.basis.clone(), point),
                scalars: Vec::new(),
            })
        };
        match query {
            Query::Wires => Answer::Wires(
                self.layout.wires().map(|k| commit(&self.basis, &column(k))).collect(),
            ),
            Query::Lanes { .. } => Answer::Refusal(Refusal::MalformedQuery),
            Query::Helper { .. } => Answer::Helper {
                commitments: self
                    .layout
                    .helpers()
                    .map(|k| commit(&self.basis, &column(k)))
                    .collect(),
                sums: self.layout.helpers().map(|k| column(k).iter().sum()).collect(),
            },
            Query::Rounds { wiring, alpha, z, r, width, .. } => {
                Answer::Grid(self.grid(&bind(&rows, r), wiring, *alpha, &z[r.len()..], *width))
            }
            Query::Table { r, .. } => Answer::Table(bind(&rows, r).concat()),
            Query::Open { r, lambda, .. } => open(0..self.layout.width(), *lambda, r),
        }
    }

    fn grid(&self, rows: &[Row], wiring: &Wiring, alpha: Fr, z: &[Fr], width: u8) -> Vec<Fr> {
        let (width, z) = (u32::from(width), &z[width.into()..]);
        let argument =
            Argument { relation: &self.relation, layout: self.layout, wiring: *wiring, alpha };
        let balance = |row: &Row| argument.balance(&row[self.layout.helpers()], Fr::from);
        let line = self.layout.degree() as u64 + 1;
        let constraints = (0..line.pow(width)).map(|node| {
            let rows = bind(rows, &digits(node, line, width));
            let first = u64::from(self.place.chunk) * rows.len() as u64;
            let term = |(index, row): (u64, &Row)| {
                let weight = eq(z, &digits(index, 2, z.len() as u32));
                argument.summand(row, weight) - argument.balance_weight() * balance(row)
            };
            (first..).zip(&rows).map(term).sum()
        });
        let helper = (0..1 << width)
            .map(|corner| bind(rows, &digits(corner, 2, width)).iter().map(balance).sum());
        constraints.chain(helper).collect()
    }
}

fn digits(number: u64, base: u64, count: u32) -> Vec<Fr> {
    (0..count).map(|place| Fr::from(number / base.pow(place) % base)).collect()
}

fn bind(rows: &[Row], point: &[Fr]) -> Vec<Row> {
    point.iter().fold(rows.to_vec(), |rows, r| {
        let fold = |pair: &[Row], k: usize| pair[0][k] + *r * (pair[1][k] - pair[0][k]);
        rows.chunks(2).map(|pair| (0..pair[0].len()).map(|k| fold(pair, k)).collect()).collect()
    })
}

fn commit(basis: &[G1Affine], values: &[Fr]) -> G1Affine {
    G1Projective::msm(basis, values).unwrap().into_affine()
}

fn quotients(mut values: Vec<Row>, mut basis: Vec<G1Affine>, point: &[Fr]) -> Vec<G1Affine> {
    let mut quotient = |r: &Fr| {
        basis = basis.chunks(2).map(|pair| (pair[0] + pair[1]).into_affine()).collect();
        let slopes: Vec<_> = values.chunks(2).map(|pair| pair[1][0] - pair[0][0]).collect();
        values = bind(&values, &[*r]);
        commit(&basis, &slopes)
    };
    point.iter().map(&mut quotient).collect()
}
