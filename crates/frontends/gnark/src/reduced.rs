//! What is left of a system without its challenge: the constraints that never met it, those that
//! stand for the others, and tables. gnark's wires keep their numbers, and new ones follow them.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use foldhash::fast::RandomState;
use indexmap::IndexSet;
use shardproof_circuit::{
    Combination, Constraints, Located, Result, Term, malformed, signed, tables::Table,
};

use crate::{HashMap, HashSet, Rejection, System, order};

pub struct Reduced<'a> {
    pub system: &'a System,
    /// Of the system's constraints, in their order.
    pub kept: Vec<Located>,
    /// They are numbered after all of the system's.
    pub added: Vec<Added>,
    /// What the system looks up. The rows know nothing of these.
    pub lookups: Vec<Lookup>,
    /// What the rows look up.
    pub tables: Vec<Table>,
    /// For each table that was split.
    advice: Vec<Parts>,
    wires: u32,
    /// Each is a wire, and the place of its coefficient.
    terms: Vec<(u32, u32)>,
    coefficients: IndexSet<Fr, RandomState>,
}

/// Where the terms of a [`Combination`] start and end. Its constant comes first.
#[derive(Clone, Copy, Default)]
pub struct Sum([u32; 2]);

#[derive(Clone, Copy)]
pub struct Added {
    /// The number of the system's constraint that it comes from.
    pub source: u32,
    pub role: Role,
    sides: [Sum; 3],
}

#[derive(Clone, Copy)]
pub enum Role {
    /// `A·B` is a new wire.
    Definition,
    /// The same, and `A` is a read less the wire before. Nothing defines that one, and an honest
    /// prover takes it from this advice.
    Rest(u32),
    /// `A·B − C` is the coefficient of this power of `X` in the source.
    Coefficient(u64),
}

/// The source's fractions: `weight·Σ 1/(X^power − read) + Σ factor·count/(X^power − entry)`.
#[derive(Clone, Default)]
pub struct Lookup {
    pub source: u32,
    pub power: u64,
    pub weight: Fr,
    /// One for each fraction.
    pub reads: Vec<Read>,
    pub entries: Vec<Fr>,
    /// For each entry, the wire of its count and its factor.
    pub counts: Vec<(u32, Fr)>,
}

#[derive(Clone, Copy)]
pub struct Read {
    pub sum: Sum,
    /// Whenever the wires of these are in their tables, the sum is an entry. A constant has none.
    pub cells: [Option<Cell>; 2],
}

/// A read that the rows make: one of the tables, and a place among its reads.
#[derive(Clone, Copy)]
pub struct Cell {
    pub table: u32,
    pub place: u32,
}

/// By entry of a table, its part in the first half.
pub type Parts = HashMap<Fr, Fr>;

/// These are stored once, before all other sums.
const ZERO: Sum = Sum([0, 0]);
const ONE: Sum = Sum([0, 1]);

fn total(terms: impl Iterator<Item = Term>, values: &[Fr]) -> Fr {
    let term = |(wire, k): Term| {
        if k == Fr::ONE { values[wire as usize] } else { k * values[wire as usize] }
    };
    terms.map(term).sum()
}

impl<'a> Reduced<'a> {
    /// With no constraint yet.
    pub fn new(system: &'a System) -> Self {
        Self {
            system,
            kept: Vec::new(),
            added: Vec::new(),
            lookups: Vec::new(),
            tables: Vec::new(),
            advice: Vec::new(),
            wires: system.wires(),
            terms: vec![(0, 0)],
            coefficients: IndexSet::from_iter([Fr::ONE]),
        }
    }

    /// A new wire, for `a·b`.
    pub fn product(&mut self, source: u32, a: &Combination, b: &Combination) -> Result<u32> {
        let factors = [self.store(a)?, self.store(b)?];
        self.define(source, Role::Definition, factors)
    }

    /// A new wire, for the sum.
    pub fn name(&mut self, source: u32, sum: &Combination) -> Result<u32> {
        let sum = self.store(sum)?;
        self.define(source, Role::Definition, [sum, ONE])
    }

    /// Returns its number.
    pub fn advise(&mut self, parts: Parts) -> u32 {
        self.advice.push(parts);
        self.advice.len() as u32 - 1
    }

    /// Two new wires that add up to the sum.
    pub fn split(&mut self, source: u32, sum: &Combination, advice: u32) -> Result<[u32; 2]> {
        let (first, mut rest) = (self.new_wire()?, sum.clone());
        rest.terms.push((first, -Fr::ONE));
        let rest = self.store(&rest)?;
        Ok([first, self.define(source, Role::Rest(advice), [rest, ONE])?])
    }

    /// Requires the coefficient of `X^degree` in the source to be zero.
    pub fn require(&mut self, source: u32, degree: u64, sum: &Combination) -> Result<()> {
        let sides = [self.store(sum)?, ONE, ZERO];
        self.push(Added { source, role: Role::Coefficient(degree), sides })
    }

    fn new_wire(&mut self) -> Result<u32> {
        self.wires =
            self.wires.checked_add(1).ok_or_else(|| malformed!("it needs too many wires"))?;
        Ok(self.wires - 1)
    }

    fn define(&mut self, source: u32, role: Role, [a, b]: [Sum; 2]) -> Result<u32> {
        let wire = self.new_wire()?;
        let own = self.store_terms([(wire, Fr::ONE)].into_iter())?;
        self.push(Added { source, role, sides: [a, b, own] }).map(|()| wire)
    }

    fn push(&mut self, added: Added) -> Result<()> {
        let number = self.system.constraints().len() + self.added.len();
        u32::try_from(number).map_err(|_| malformed!("it needs too many constraints"))?;
        self.added.push(added);
        Ok(())
    }

    pub fn store(&mut self, sum: &Combination) -> Result<Sum> {
        let constant = Some((0, sum.constant)).filter(|term| term.1 != Fr::ZERO);
        self.store_terms(constant.into_iter().chain(sum.terms.iter().copied()))
    }

    fn store_terms(&mut self, terms: impl Iterator<Item = Term>) -> Result<Sum> {
        let start = self.terms.len() as u32;
        for (wire, k) in terms {
            let place = if k == Fr::ONE { 0 } else { self.coefficients.insert_full(k).0 };
            self.terms.push((wire, place as u32));
        }
        let end = u32::try_from(self.terms.len());
        Ok(Sum([start, end.map_err(|_| malformed!("it needs too many terms"))?]))
    }

    fn terms(&self, Sum([start, end]): Sum) -> impl Iterator<Item = Term> {
        let terms = self.terms[start as usize..end as usize].iter();
        terms.map(|&(wire, k)| (wire, self.coefficients[k as usize]))
    }

    pub fn sum(&self, sum: Sum) -> Combination {
        Combination::of(self.terms(sum).collect())
    }

    pub fn wires_in(&self, sum: Sum) -> usize {
        self.terms(sum).filter(|term| term.0 != 0).count()
    }

    /// `None` unless the sum is just one wire.
    pub fn as_wire(&self, sum: Sum) -> Option<u32> {
        let mut terms = self.terms(sum);
        let (wire, k) = terms.next().filter(|_| terms.next().is_none())?;
        (wire != 0 && k == Fr::ONE).then_some(wire)
    }

    /// `None` if the sum has a wire.
    pub fn constant(&self, sum: Sum) -> Option<Fr> {
        self.terms(sum).map(|(wire, k)| (wire == 0).then_some(k)).sum()
    }

    /// `None` for an equation.
    pub fn defined_by(&self, added: &Added) -> Option<u32> {
        self.terms(added.sides[2]).next().map(|term| term.0)
    }

    /// `None` for a constraint that was kept.
    pub fn added_at(&self, at: Located) -> Option<&Added> {
        (at.number as usize >= self.system.constraints().len()).then(|| &self.added[at.offset])
    }

    /// Appends the new wires to the values of the system's own.
    pub fn extend(&self, values: &mut Vec<Fr>) {
        values.reserve_exact(self.wires as usize - values.len());
        for &Added { role, sides: [a, b, _], .. } in &self.added {
            match role {
                Role::Definition => {
                    values.push(total(self.terms(a), values) * total(self.terms(b), values));
                }
                Role::Rest(advice) => {
                    values.push(Fr::ZERO);
                    let read = total(self.terms(a), values);
                    let first =
                        self.advice[advice as usize].get(&read).copied().unwrap_or_default();
                    values.pop();
                    values.extend([first, read - first]);
                }
                Role::Coefficient(_) => {}
            }
        }
    }

    /// Why values that were [extended](Self::extend) do not satisfy it.
    pub fn rejection(&self, values: &[Fr]) -> Result<Option<Rejection>> {
        let (rejected, mut sides) = (|reason| Ok(Some(Rejection(reason))), Default::default());
        for &at in &self.kept {
            self.system.read_into(at, &mut sides)?;
            let [a, b, c] =
                sides.each_ref().map(|it| it.constant + total(it.terms.iter().copied(), values));
            if a * b != c {
                return rejected(format!("constraint {} fails", at.number));
            }
        }
        let mut equations = self.added.iter().filter(|it| matches!(it.role, Role::Coefficient(_)));
        let fails = |it: &&Added| total(self.terms(it.sides[0]), values) != Fr::ZERO;
        if let Some(Added { source, .. }) = equations.find(fails) {
            return rejected(format!("constraint {source} does not hold for every challenge"));
        }
        for Lookup { source, reads, entries, .. } in &self.lookups {
            let entries = HashSet::from_iter(entries);
            let mut reads = reads.iter().map(|read| total(self.terms(read.sum), values));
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

    fn repeats_sums(&self) -> bool {
        true
    }

    fn locate(&self) -> Result<Vec<Located>> {
        let first = self.system.constraints().len();
        let added = (0..self.added.len()).map(|offset| Located {
            number: (first + offset) as u32,
            highest_wire: 0,
            offset,
        });
        let mut all = Vec::from_iter(self.kept.iter().copied().chain(added));
        if self.system.challenge().is_some() {
            order::place(self, &mut all)?;
        }
        Ok(all)
    }

    fn wires_of(&self, at: Located, each: &mut dyn FnMut(u32)) -> Result<()> {
        let Some(Added { sides, .. }) = self.added_at(at) else {
            return self.system.wires_of(at, each);
        };
        sides.iter().flat_map(|&side| self.terms(side)).for_each(|term| each(term.0));
        Ok(())
    }

    fn read(&self, at: Located) -> Result<[Combination; 3]> {
        let added = |added: &Added| Ok(added.sides.map(|side| self.sum(side)));
        self.added_at(at).map_or_else(|| self.system.read(at), added)
    }
}
