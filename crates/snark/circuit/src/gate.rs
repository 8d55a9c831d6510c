//! One row of the plain relation: `ql·a + qr·b + qo·c + qm·a·b + qc = 0`.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, MontFp};

use crate::{Row, Rows};

pub(crate) const MINUS_ONE: Fr = MontFp!("-1");

/// The default gate is padding: it holds whatever the witness, and reads nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gate {
    /// `ql, qr, qo, qm, qc`.
    pub selectors: [Fr; 5],
    /// The addresses of `a, b, c`. Address 0 marks an unused cell. An honest prover puts zero there,
    /// but no proof shows that.
    pub cells: [u32; 3],
}

impl Gate {
    /// The gate `c = ql·a + qr·b + qm·a·b + qc`.
    pub fn defining([ql, qr, qm, qc]: [Fr; 4], cells: [u32; 3]) -> Self {
        Self { selectors: [ql, qr, MINUS_ONE, qm, qc], cells }
    }

    /// `ql·a + qr·b + qm·a·b + qc`.
    pub fn output(&self, a: Fr, b: Fr) -> Fr {
        let [ql, qr, _, qm, qc] = self.selectors;
        (ql + qm * b) * a + qr * b + qc
    }

    /// As a row of the plain relation.
    pub fn row(&self) -> Row<'_> {
        Row { fixed: &self.selectors, cells: &self.cells }
    }

    /// The gates that `rows` are, if they have the plain relation's width.
    pub fn all_of(rows: &Rows) -> Option<Vec<Self>> {
        let gate = |Row { fixed, cells }| {
            Some(Self { selectors: fixed.try_into().ok()?, cells: cells.try_into().ok()? })
        };
        rows.iter().map(gate).collect()
    }

    /// Whether it is satisfied when its cells have these values.
    pub fn holds(&self, [a, b, c]: [Fr; 3]) -> bool {
        self.output(a, b) + self.selectors[2] * c == Fr::ZERO
    }
}
