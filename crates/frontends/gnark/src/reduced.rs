//! What is left of a system without its challenge: the constraints that never met it, those that
//! stand for the others, and tables. gnark's wires keep their numbers, and new ones follow them.

use std::collections::HashSet;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use indexmap::IndexSet;
use shardproof_circuit::{
    Combination, Constraints, Located, Result, malformed, signed, tables::Table,
};

use crate::{Rejection, System};

pub struct Reduced<'a> {
    pub system: &'a System,
    /// Of the system's constraints, in their order.
    pub kept: Vec<Located>,
    /// They are numbered after all of the system's.
    pub added: Vec<Added>,
    pub lookups: Vec<Lookup>,
    wires: u32,
    /// Each is a wire, and the place of its coefficient.
    terms: Vec<(u32, u32)>,
    coefficients: IndexSet<Fr, foldhash::fast::RandomState>,
}

#[derive(Clone, Copy)]
pub struct Added {
    /// The number of the system's constraint that it comes from.
    pub source: u32,
    pub role: Role,
    /// Its rows go near those of this wire.
    near: u32,
    /// Where its sides start among the terms, and where the last ends.
    bounds: [usize; 4],
}

#[derive(Clone, Copy)]
pub enum Role {
    /// `A·B` is the next new wire.
    Definition,
    /// `A·B − C` is the coefficient of this power of `X` in the source.
    Coefficient(u64),
}

/// The source's fractions: `weight·Σ 1/(X^power − read) + Σ factor·count/(X^power − entry)`.
#[derive(Clone, Default)]
pub struct Lookup {
    pub source: u32,
    pub power: u64,
    pub weight: Fr,
    /// A wire is among its reads once for each fraction.
    pub table: Table,
    pub constant_reads: Vec<Fr>,
    /// For each entry, the wire of its count and its factor.
    pub counts: Vec<(u32, Fr)>,
}

pub fn constant(constant: Fr) -> Combination {
    Combination { constant, terms: Vec::new() }
}

fn total(side: &Combination, values: &[Fr]) -> Fr {
    side.terms.iter().fold(side.constant, |sum, &(wire, k)| sum + k * values[wire as usize])
}

impl<'a> Reduced<'a> {
    /// With no constraint yet.
    pub fn new(system: &'a System) -> Self {
        Self {
            system,
            kept: Vec::new(),
            added: Vec::new(),
            lookups: Vec::new(),
            wires: system.wires(),
            terms: Vec::new(),
            coefficients: IndexSet::default(),
        }
    }

    /// A new wire, for `a·b`.
    pub fn product(&mut self, source: u32, a: &Combination, b: &Combination) -> Result<u32> {
        let wire = self.wires;
        self.wires = wire.checked_add(1).ok_or_else(|| malformed!("it needs too many wires"))?;
        let own = Combination::of(vec![(wire, Fr::ONE)]);
        self.push(source, Role::Definition, wire, [a, b, &own]).map(|()| wire)
    }

    /// A wire that is the sum, which is not a constant.
    pub fn name(&mut self, source: u32, sum: &Combination) -> Result<u32> {
        let &(highest, k) = sum.terms.last().expect("it is not a constant");
        if (sum.terms.len(), k, sum.constant) == (1, Fr::ONE, Fr::ZERO) {
            return Ok(highest);
        }
        let wire = self.product(source, sum, &constant(Fr::ONE))?;
        self.added.last_mut().expect("it was just defined").near = highest;
        Ok(wire)
    }

    /// Requires the coefficient of `X^degree` in the source to be zero.
    pub fn require(&mut self, source: u32, degree: u64, sum: &Combination) -> Result<()> {
        let sides = [sum, &constant(Fr::ONE), &constant(Fr::ZERO)];
        self.push(source, Role::Coefficient(degree), self.wires - 1, sides)
    }

    fn push(&mut self, source: u32, role: Role, near: u32, sides: [&Combination; 3]) -> Result<()> {
        let number = self.system.constraints().len() + self.added.len();
        u32::try_from(number).map_err(|_| malformed!("it needs too many constraints"))?;
        let mut bounds = [self.terms.len(); 4];
        for (side, end) in sides.into_iter().zip(&mut bounds[1..]) {
            let constant = Some((0, side.constant)).filter(|term| term.1 != Fr::ZERO);
            for (wire, k) in constant.into_iter().chain(side.terms.iter().copied()) {
                let place = u32::try_from(self.coefficients.insert_full(k).0);
                self.terms.push((wire, place.map_err(|_| malformed!("it needs too many terms"))?));
            }
            *end = self.terms.len();
        }
        self.added.push(Added { source, role, near, bounds });
        Ok(())
    }

    /// `None` for a constraint that was kept.
    pub fn added_at(&self, at: Located) -> Option<&Added> {
        (at.number as usize >= self.system.constraints().len()).then(|| &self.added[at.offset])
    }

    fn sides(&self, Added { bounds, .. }: &Added) -> [Combination; 3] {
        let term = |&(wire, k): &(u32, u32)| (wire, self.coefficients[k as usize]);
        let terms = |side: usize| self.terms[bounds[side]..bounds[side + 1]].iter().map(term);
        [0, 1, 2].map(|side| Combination::of(terms(side).collect()))
    }

    /// Appends the new wires to the values of the system's own.
    pub fn extend(&self, values: &mut Vec<Fr>) {
        values.reserve_exact(self.wires as usize - values.len());
        for added in self.added.iter().filter(|it| matches!(it.role, Role::Definition)) {
            let [a, b, _] = self.sides(added);
            values.push(total(&a, values) * total(&b, values));
        }
    }

    /// Why values that were [extended](Self::extend) do not satisfy it.
    pub fn rejection(&self, values: &[Fr]) -> Result<Option<Rejection>> {
        let rejected = |reason| Ok(Some(Rejection(reason)));
        let holds = |[a, b, c]: [Combination; 3]| {
            total(&a, values) * total(&b, values) == total(&c, values)
        };
        for &at in &self.kept {
            if !holds(self.system.read(at)?) {
                return rejected(format!("constraint {} fails", at.number));
            }
        }
        let mut equations = self.added.iter().filter(|it| matches!(it.role, Role::Coefficient(_)));
        if let Some(Added { source, .. }) = equations.find(|it| !holds(self.sides(it))) {
            return rejected(format!("constraint {source} does not hold for every challenge"));
        }
        for Lookup { source, table, .. } in &self.lookups {
            let entries = HashSet::<_>::from_iter(&table.entries);
            let mut reads = table.reads.iter().map(|&wire| values[wire as usize]);
            if let Some(value) = reads.find(|value| !entries.contains(value)) {
                let (value, entries) = (signed(value), entries.len());
                return rejected(format!(
                    "{value} is not among the {entries} entries of the table in constraint {source}"
                ));
            }
        }
        Ok(None)
    }
}

impl Constraints for Reduced<'_> {
    fn wires(&self) -> u32 {
        self.wires
    }

    fn public(&self) -> u32 {
        self.system.public()
    }

    fn locate(&self) -> Result<Vec<Located>> {
        let first = self.system.constraints().len();
        let added = self.added.iter().enumerate().map(|(offset, added)| Located {
            number: (first + offset) as u32,
            highest_wire: added.near,
            offset,
        });
        Ok(self.kept.iter().copied().chain(added).collect())
    }

    fn wires_of(&self, at: Located, each: &mut dyn FnMut(u32)) -> Result<()> {
        let Some(Added { bounds, .. }) = self.added_at(at) else {
            return self.system.wires_of(at, each);
        };
        self.terms[bounds[0]..bounds[3]].iter().for_each(|term| each(term.0));
        Ok(())
    }

    fn read(&self, at: Located) -> Result<[Combination; 3]> {
        self.added_at(at).map_or_else(|| self.system.read(at), |added| Ok(self.sides(added)))
    }
}
