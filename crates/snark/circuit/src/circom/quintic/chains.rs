//! Cutting each equation into a chain of rows, which hand a partial sum on.
//!
//! A row in the middle of a chain has three cells left. They can hold three terms. They can also hold
//! all that one term is worked out from, such as the inputs of an XOR. That term's own equation then
//! *rides* in the chain, and the term needs no variable.

use ark_ff::Field;

use super::polynomial::{
    ONE, Polynomial, Slots, Term, is_product, linear, scaled, slope, tidy, variables,
};
use super::{CELLS, seating::Seating, system::System};
use crate::{Rows, gate::MINUS_ONE};

pub fn rows(system: &mut System) -> Rows {
    let uses = system.uses();
    let times = system.times(&uses);
    let latest = |it: &Polynomial| it.iter().flat_map(|t| t.0).max_by_key(|&v| times[v as usize]);
    let results = Vec::from_iter(system.equations.iter().map(|it| latest(it).unwrap_or(0)));
    let mut order =
        Vec::from_iter((0..results.len()).filter(|&at| !system.equations[at].is_empty()));
    order.sort_by_key(|&at| (times[results[at] as usize], system.defines[at].is_none()));

    let seating = Seating::new(system);
    // By variable, the equation that rides in its place.
    let (mut riders, mut is_host) = (vec![None; uses.len()], vec![false; results.len()]);
    order.retain(|&at| {
        let (result, equation) = (results[at], &system.equations[at]);
        let &[i, j] = &uses[result as usize][..] else { return true };
        let host = i + j - at;
        let rides = !is_host[at]
            && result < system.wires
            && system.may_go(result)
            && results[host] != result
            && seating.is_always_linear(result)
            && Slots::of(equation).is_some_and(|slots| slots.variables().len() < CELLS);
        if rides {
            (riders[result as usize], is_host[host]) = (Some(at), true);
        }
        !rides
    });

    let mut chains = Chains { seating, system, times, riders };
    order.into_iter().for_each(|at| chains.write(at, results[at]));
    chains.seating.finish()
}

struct Chains<'a> {
    system: &'a mut System,
    seating: Seating,
    times: Vec<u32>,
    riders: Vec<Option<usize>>,
}

/// Where terms that must share a row come in their chain.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    /// The first row has room for one more.
    First,
    UncheckedBit,
    Rider,
    Variable,
    Product,
    Result,
}

impl Chains<'_> {
    /// `result` is the equation's latest variable. The last row is scaled to give it with no division.
    fn write(&mut self, at: usize, result: u32) {
        shardproof_kernels::checkpoint();
        let mut row = std::mem::take(&mut self.system.equations[at]);
        if Slots::of(&row).is_none() || row.iter().any(|t| self.riders[t.0[0] as usize].is_some()) {
            let parts = self.parts(at, std::mem::take(&mut row), result);
            for (number, part) in (1..).zip(&parts) {
                let (before, room) = (row.len(), CELLS - usize::from(number < parts.len()));
                row.extend(part);
                if Slots::of(&row).is_none_or(|slots| slots.variables().len() > room) {
                    let (sum, definition) = self.system.define(tidy(row.drain(..before).collect()));
                    self.system.check.add(at, &[(ONE, MINUS_ONE)], definition);
                    self.seating.row(&std::mem::take(&mut self.system.equations[definition]), sum);
                    row.push((linear(sum), Field::ONE));
                }
            }
            row = tidy(row);
        }
        if let Some(slope) = slope(&row, result).filter(|it| result != 0 && *it != MINUS_ONE) {
            let factor = -self.system.inverses.of(slope);
            self.system.check.scale(at, factor);
            row = scaled(&row, factor).collect();
        }
        self.seating.row(&row, result);
    }

    /// The equation in parts that each take at most three cells, with the constant in the last.
    fn parts(&mut self, at: usize, mut equation: Polynomial, result: u32) -> Vec<Vec<Term>> {
        let constant = Vec::from_iter(equation.extract_if(.., |term| term.0 == ONE));
        let mut parts = Vec::<(Place, u32, Vec<Term>)>::new();
        for product in Vec::from_iter(equation.extract_if(.., |term| is_product(&term.0))) {
            let fits = |terms: &[Term]| Slots::of_factors(&[terms, &[product]].concat()).is_some();
            match parts.last_mut().filter(|part| fits(&part.2)) {
                Some(part) => part.2.push(product),
                None => parts.push((Place::Product, 0, vec![product])),
            }
        }
        for (.., terms) in &mut parts {
            let factors = variables(terms);
            terms.extend(equation.extract_if(.., |term| factors.contains(&term.0[0])));
        }
        for own in equation.chunk_by(|a, b| a.0[0] == b.0[0]) {
            let variable = own[0].0[0];
            let (place, terms) = match self.riders[variable as usize] {
                Some(rider) => (Place::Rider, self.ride(at, own[0], rider)),
                None if variable == result && !self.is_hint(variable) => {
                    (Place::Result, own.into())
                }
                None if self.seating.is_unchecked(variable) => (Place::UncheckedBit, own.into()),
                None => (Place::Variable, own.into()),
            };
            parts.push((place, self.times[variable as usize], terms));
        }
        if let Some(part) =
            parts.iter_mut().filter(|it| it.0 == Place::Variable).min_by_key(|it| it.1)
        {
            part.0 = Place::First;
        }
        parts.sort_by_key(|part| (part.0, part.1));
        parts.last_mut().expect("it has a variable").2.extend(constant);
        parts.into_iter().map(|part| part.2).collect()
    }

    fn is_hint(&self, variable: u32) -> bool {
        variable < self.system.wires && self.system.variables[variable as usize].is_bit
    }

    /// What takes the place of a term of the equation `host`.
    fn ride(
        &mut self,
        host: usize,
        (monomial @ [variable, ..], k): Term,
        rider: usize,
    ) -> Vec<Term> {
        let System { equations, inverses, check, .. } = &mut *self.system;
        let factor =
            -k * inverses.of(slope(&equations[rider], variable).expect("it is the result"));
        check.add(host, &[(ONE, factor)], rider);
        let terms = scaled(&equations[rider], factor).filter(|term| term.0 != monomial).collect();
        self.system.eliminate(variable, rider);
        terms
    }
}
