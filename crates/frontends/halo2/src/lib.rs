//! Imports a halo2 circuit (halo2-axiom, over BN254) and its assignments.
//!
//! Cells that copy constraints tie together become one variable. Each time a gate or lookup is
//! enabled becomes one use of a custom gate, whose cells are the variables that it queries, so no
//! rotation is left. `docs/halo2.md` has an example, the layout and what is refused.

mod checker;
mod constraints;
mod error;
mod gates;
mod polynomial;
mod rows;
mod synthesis;
mod variables;

use ark_ff::{BigInt, PrimeField};
pub use error::Error;
use halo2_axiom::{
    dev::{AdviceCellValue, MockProver},
    halo2curves::bn256::Fr as Halo2Fr,
    plonk::{self, ConstraintSystem},
};
use shardproof_circuit::{Circuit, Witness, signed};
use shardproof_relation::Fr;

use crate::{
    checker::Checker, polynomial::Source, rows::Written, synthesis::Synthesis, variables::Variables,
};

type Result<T> = std::result::Result<T, Error>;

/// A halo2 circuit as one of ours, and the way from its assignments to our witnesses.
pub struct Imported {
    circuit: Circuit,
    k: u32,
    variables: Variables,
    /// For each address from 1 on, a cell that has its value.
    sources: Vec<u32>,
    checker: Checker,
}

impl Imported {
    /// Synthesizes `circuit` in `2^k` rows, as halo2's key generation does: no value is needed.
    ///
    /// `instance_lengths` says how many values each instance column takes. They become the public
    /// inputs, column after column.
    ///
    /// It refuses a circuit that assigns advice and enables no gate, that fills a column which it
    /// leaves unconstrained, or that has a public input which no constraint reaches.
    /// A halo2-base builder in its `Prover` stage looks like that.
    pub fn new<C: plonk::Circuit<Halo2Fr>>(
        k: u32,
        circuit: &C,
        instance_lengths: &[usize],
    ) -> Result<Self> {
        let (imported, laxity) = Self::import(k, circuit, instance_lengths)?;
        laxity.map_or(Ok(imported), Err)
    }

    /// As [`Self::new`], for a circuit that is meant to have only lookups, a column of unused
    /// values, or a public input that merely labels its proof.
    pub fn allowing_unconstrained<C: plonk::Circuit<Halo2Fr>>(
        k: u32,
        circuit: &C,
        instance_lengths: &[usize],
    ) -> Result<Self> {
        Ok(Self::import(k, circuit, instance_lengths)?.0)
    }

    fn import<C: plonk::Circuit<Halo2Fr>>(
        k: u32,
        circuit: &C,
        instance_lengths: &[usize],
    ) -> Result<(Self, Option<Error>)> {
        let synthesis = Synthesis::of(k, circuit, instance_lengths)?;
        let variables = Variables::of(&synthesis)?;
        let (enabled, tables) = constraints::enabled(&synthesis)?;
        let Written { circuit, sources, laxity } =
            rows::write(&synthesis, &variables, enabled.clone(), &tables)?;
        let checker = Checker::new(synthesis, enabled, tables);
        Ok((Self { circuit, k, variables, sources, checker }, laxity))
    }

    /// Checks a witness's gates and lookups. Where the prover and the service name one of our rows,
    /// the error names halo2's gate or lookup, its region, its row and its cells.
    pub fn check(&self, witness: &Witness) -> Result<()> {
        witness.check_len(self.circuit.witness_len())?;
        let mut values = Vec::from_iter(
            (0..self.variables.bound()).map(|name| self.variables.constant(name as u32)),
        );
        for (address, &cell) in (1..).zip(&self.sources) {
            let value = witness.get(address)?;
            let known = *values[self.variables.of_cell(cell) as usize].get_or_insert(value);
            if known != value {
                let cell = format!("value {address} of the witness");
                return Err(Error::BrokenCopy { cell, tied_to: signed(known) });
            }
        }
        self.checker.check(|source, row| {
            self.variables
                .at(source, row)
                .and_then(|name| values[name as usize])
                .unwrap_or_default()
        })
    }

    /// The address of the variable in an advice cell, to find a cell of a witness or of a
    /// [`Failure`](shardproof_circuit::Failure). `None` if no constraint reads it. It is a search.
    pub fn address(&self, advice_column: usize, row: usize) -> Option<u32> {
        let name = self.variables.at(Source::Advice(advice_column), row)?;
        let at = self.sources.iter().position(|&cell| self.variables.of_cell(cell) == name)?;
        Some(at as u32 + 1)
    }

    /// What `shardproof keygen` and `register` take, once it is written to a file.
    pub fn circuit(&self) -> &Circuit {
        &self.circuit
    }

    /// The witness for one assignment of the same circuit.
    ///
    /// An assignment that breaks a copy constraint has none, since a variable has one value. Gates
    /// and lookups are left to [`Self::check`] and to the prover.
    ///
    /// # Panics
    /// Where [`MockProver::run`] does, which collects the values: if one is unknown, for example.
    pub fn witness<C: plonk::Circuit<Halo2Fr>>(
        &self,
        circuit: &C,
        instances: &[Vec<Halo2Fr>],
    ) -> Result<Witness> {
        let (system, _) = synthesis::configure(circuit)?;
        self.variables.check_shape(system.num_advice_columns(), instances.iter().map(Vec::len))?;
        let assignment = MockProver::run(self.k, circuit, instances.to_vec())?;
        // halo2 names a column only by handing out the next.
        let mut blank = ConstraintSystem::<Halo2Fr>::default();
        let advice: Vec<_> =
            (0..system.num_advice_columns()).map(|_| blank.advice_column()).collect();
        let values = self.variables.values(|source, row| match source {
            Source::Instance(column) => scalar(instances[column][row]),
            Source::Advice(column) => match &assignment.advice_values(advice[column])[row] {
                AdviceCellValue::Assigned(value) => scalar(value.evaluate()),
                AdviceCellValue::Poison(_) => unreachable!("no variable is in a blinding row"),
            },
        })?;
        let values: Vec<_> = self.sources.iter().map(|&cell| values[cell as usize]).collect();
        Ok(Witness::from_values(&values))
    }
}

fn scalar(value: Halo2Fr) -> Fr {
    Fr::from_bigint(BigInt(value.into())).expect("both libraries have the same field")
}
