//! One row of a circuit: `ql·a + qr·b + qo·c + qm·a·b + qc = 0`.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, MontFp};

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

    /// Whether `qo = -1`, so that `c` is [`Gate::output`] of the other two cells.
    pub fn defines_c(&self) -> bool {
        self.selectors[2] == MINUS_ONE
    }

    /// `ql·a + qr·b + qm·a·b + qc`.
    pub fn output(&self, a: Fr, b: Fr) -> Fr {
        let [ql, qr, _, qm, qc] = self.selectors;
        (ql + qm * b) * a + qr * b + qc
    }

    /// Whether a selector multiplies an unused cell, in which a forger may put any value.
    pub(crate) fn reads_unused_cell(&self) -> bool {
        let ([ql, qr, qo, qm, _], [a, b, c]) = (self.selectors, self.cells);
        let uses = [(ql, a), (qm, a), (qr, b), (qm, b), (qo, c)];
        uses.iter().any(|&(selector, cell)| cell == 0 && selector != Fr::ZERO)
    }

    pub fn holds(&self, [a, b, c]: [Fr; 3]) -> bool {
        self.output(a, b) + self.selectors[2] * c == Fr::ZERO
    }
}
