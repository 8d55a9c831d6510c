//! An honest prover puts zero in an unused cell, but no proof shows that. So with a row's fixed
//! values put in, nothing that the row requires may depend on one.

use std::ops::{Add, Mul, Sub};

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;
use shardproof_relation::{Relation, Values};

use crate::{Result, Row, error::malformed};

/// What a polynomial depends on. Terms that cancel are not noticed, which errs towards refusing.
#[derive(Clone, Copy, PartialEq)]
enum Reads {
    Nothing(Fr),
    Variables,
    UnusedCell,
}

const ZERO: Reads = Reads::Nothing(Fr::ZERO);

pub(crate) fn refuse_reads(relation: &Relation, row: Row, number: u64) -> Result<()> {
    if !row.cells.contains(&0) {
        return Ok(());
    }
    let reads = reads(relation, row);
    let gates = relation.gates().iter().filter(|g| reads[g.polynomial] == Reads::UnusedCell);
    let lookups = relation.lookups().iter().filter(|lookup| {
        reads[lookup.entry.selector] != ZERO
            && lookup.entry.tuple.iter().any(|&value| reads[value] == Reads::UnusedCell)
    });
    match gates.map(|gate| &gate.name).chain(lookups.map(|lookup| &lookup.name)).next() {
        None => Ok(()),
        Some(name) => Err(malformed!(
            "gate {number} reads an unused cell in `{name}`, and a forger may put any value there: \
             use a constant"
        )),
    }
}

/// Whether a row whose fixed values are all zero requires nothing of its cells.
pub(crate) fn rests_on_zeros(relation: &Relation) -> bool {
    let reads = relation.polynomials().evaluate(Reads::Nothing, |_| ZERO, |_| Reads::Variables);
    relation.gates().iter().all(|gate| reads[gate.polynomial] == ZERO)
}

fn reads(relation: &Relation, Row { fixed, cells }: Row) -> Values<Reads> {
    let cell = |at: usize| if cells[at] == 0 { Reads::UnusedCell } else { Reads::Variables };
    relation.polynomials().evaluate(Reads::Nothing, |at| Reads::Nothing(fixed[at]), cell)
}

impl Reads {
    fn with(self, other: Self, operation: impl Fn(Fr, Fr) -> Fr) -> Self {
        match (self, other) {
            (Self::Nothing(a), Self::Nothing(b)) => Self::Nothing(operation(a, b)),
            (Self::UnusedCell, _) | (_, Self::UnusedCell) => Self::UnusedCell,
            _ => Self::Variables,
        }
    }
}

impl Add for Reads {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.with(other, Fr::add)
    }
}

impl Sub for Reads {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.with(other, Fr::sub)
    }
}

impl Mul for Reads {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        if self == ZERO || other == ZERO { ZERO } else { self.with(other, Fr::mul) }
    }
}
