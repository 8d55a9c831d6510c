//! Circuits written in Rust. Gates and their values are made together.

mod custom;
mod draft;
mod lane;
mod layout;
mod sheet;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};

pub use self::custom::{CustomGate, Requirement, Table};
use self::draft::{Draft, PLAIN};
use crate::{Circuit, Gate, Result, Row, Witness, gate::MINUS_ONE};

const ZERO: Fr = Fr::ZERO;
const ONE: Fr = Fr::ONE;

/// A value of the witness, which gates refer to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Variable(u32);

impl Variable {
    /// An unused cell, for a place that the gate's selectors ignore. Nothing makes a prover put
    /// zero there, so it is not a constant: for that, see [`Builder::constant`].
    pub const UNUSED: Self = Self(0);
}

/// The same calls with other input values give the same circuit and another witness.
/// Values that break an assertion are not refused here: the prover names the gate.
///
/// ```
/// # use shardproof_circuit::Builder;
/// let mut builder = Builder::new();
/// let x = builder.input(3.into());
/// let square = builder.mul(x, x);
/// builder.publish(square);
/// let (circuit, witness) = builder.finish()?;
/// assert_eq!(witness.public(circuit.public_inputs())?, [9.into()]);
/// # Ok::<(), shardproof_circuit::Error>(())
/// ```
pub struct Builder {
    draft: Draft,
    /// False when only the values are wanted.
    keeps_gates: bool,
    values: Vec<Fr>,
    public: Vec<Variable>,
}

impl Default for Builder {
    fn default() -> Self {
        Self::new()
    }
}

impl Builder {
    /// One that keeps both the gates and the values.
    pub fn new() -> Self {
        Self { keeps_gates: true, ..Self::values_only() }
    }

    /// For one more witness of a circuit that is known: gates take five times the memory of values.
    pub(crate) fn values_only() -> Self {
        Self { draft: Draft::new(), keeps_gates: false, values: vec![ZERO], public: Vec::new() }
    }

    /// A private variable that nothing constrains yet.
    pub fn input(&mut self, value: Fr) -> Variable {
        let address = u32::try_from(self.values.len()).expect("addresses have 32 bits");
        self.values.push(value);
        Variable(address)
    }

    /// A new variable that is the next public input.
    pub fn public_input(&mut self, value: Fr) -> Variable {
        let variable = self.input(value);
        self.public.push(variable);
        variable
    }

    /// Makes the value of `variable` the next public input.
    pub fn publish(&mut self, variable: Variable) {
        assert_ne!(variable, Variable::UNUSED, "an unused cell has no value to publish");
        if self.public.contains(&variable) {
            let copy = self.public_input(self.value(variable));
            self.assert_equal(variable, copy);
        } else {
            self.public.push(variable);
        }
    }

    /// What the witness has for it.
    pub fn value(&self, variable: Variable) -> Fr {
        self.values[variable.0 as usize]
    }

    /// Requires `ql·a + qr·b + qo·c + qm·a·b + qc = 0`.
    pub fn constrain(&mut self, selectors: [Fr; 5], cells: [Variable; 3]) {
        if self.keeps_gates {
            self.draft
                .push(PLAIN, Row { fixed: &selectors, cells: &cells.map(|variable| variable.0) });
        }
    }

    /// A new variable `ql·a + qr·b + qm·a·b + qc`.
    pub fn define(&mut self, selectors: [Fr; 4], a: Variable, b: Variable) -> Variable {
        let gate = Gate::defining(selectors, [0; 3]);
        let c = self.input(gate.output(self.value(a), self.value(b)));
        self.constrain(gate.selectors, [a, b, c]);
        c
    }

    /// A variable that a gate fixes to this value.
    pub fn constant(&mut self, value: Fr) -> Variable {
        self.define([ZERO, ZERO, ZERO, value], Variable::UNUSED, Variable::UNUSED)
    }

    /// `a + b`, in one gate.
    pub fn add(&mut self, a: Variable, b: Variable) -> Variable {
        self.define([ONE, ONE, ZERO, ZERO], a, b)
    }

    /// `a − b`, in one gate.
    pub fn sub(&mut self, a: Variable, b: Variable) -> Variable {
        self.define([ONE, MINUS_ONE, ZERO, ZERO], a, b)
    }

    /// `a · b`, in one gate.
    pub fn mul(&mut self, a: Variable, b: Variable) -> Variable {
        self.define([ZERO, ZERO, ONE, ZERO], a, b)
    }

    /// Requires `a = b`, in one gate.
    pub fn assert_equal(&mut self, a: Variable, b: Variable) {
        self.constrain([ONE, MINUS_ONE, ZERO, ZERO, ZERO], [a, b, Variable::UNUSED]);
    }

    /// A private variable that must be 0 or 1.
    pub fn bit(&mut self, value: bool) -> Variable {
        let bit = self.input(if value { ONE } else { ZERO });
        self.constrain([MINUS_ONE, ZERO, ZERO, ONE, ZERO], [bit, bit, Variable::UNUSED]);
        bit
    }

    /// The number that `bits` spell, lowest first.
    pub fn pack(&mut self, bits: &[Variable]) -> Variable {
        let Some((&highest, rest)) = bits.split_last() else { return self.constant(ZERO) };
        let shift_in = |sum, &bit| self.define([ONE.double(), ONE, ZERO, ZERO], sum, bit);
        rest.iter().rev().fold(highest, shift_in)
    }

    /// Requires `variable < 2^count`, and returns its bits, lowest first.
    pub fn range_check(&mut self, variable: Variable, count: usize) -> Vec<Variable> {
        assert!(count < Fr::MODULUS_BIT_SIZE as usize, "so many bits could wrap around");
        let number = self.value(variable).into_bigint();
        let bits: Vec<_> = (0..count).map(|i| self.bit(number.get_bit(i))).collect();
        let packed = self.pack(&bits);
        self.assert_equal(packed, variable);
        bits
    }

    /// The plain gates and the values, with variables numbered from 1 in the order they were made.
    pub(crate) fn into_parts(self) -> (Vec<Gate>, Vec<Fr>) {
        (Gate::all_of(self.draft.plain_gates()).expect("they are plain"), self.values)
    }

    /// Lays the gates out in rows. The public inputs get the first addresses, as a witness has them,
    /// and the other variables follow in the order in which they were made.
    pub fn finish(self) -> Result<(Circuit, Witness)> {
        let mut addresses = vec![0; self.values.len()];
        let mut values = Vec::with_capacity(self.values.len());
        for old in self.public.iter().map(|public| public.0 as usize).chain(1..self.values.len()) {
            if addresses[old] == 0 {
                values.push(self.values[old]);
                addresses[old] = values.len() as u32;
            }
        }
        let circuit = self.draft.write(self.public.len() as u32, &addresses)?;
        circuit.check_gates().map(|()| (circuit, Witness::from_values(&values)))
    }
}
