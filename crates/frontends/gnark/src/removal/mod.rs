//! Removing the challenge `X`. gnark's gadgets use it only to test identities, so we require those.
//!
//! The constraints are taken in order. A wire is *bound* if it depends on `X`, and otherwise *free*.
//!
//! 1. A constraint with no bound wire is kept.
//! 2. One that brings a new wire defines it: as a product and a sum of others, or as a
//!    [fraction](fractions) `n/(X^k − v)`. The wire is then bound, and known as a [`Value`].
//! 3. Any other asserts that a value is zero. So each coefficient of its polynomial must be zero, and
//!    its fractions must be a table and reads of it.
//!
//! A solution of what is left gives a solution of the system for every `X` but the poles, in which no
//! committed wire depends on `X`. `journal/gnark-challenge.md` has the argument.

mod fractions;
mod value;

use std::borrow::Cow;

use ark_bn254::Fr;
use ark_ff::Field;
use shardproof_circuit::{Combination, Constraints, Located, Result, Term, ensure, malformed};

use self::{fractions::Fractions, value::Budget, value::Value};
use crate::{System, reduced::Reduced};

pub fn remove(system: &System) -> Result<Reduced<'_>> {
    let mut reduced = Reduced::new(system);
    let Some(challenge) = system.challenge() else {
        reduced.kept = system.locate()?;
        return Ok(reduced);
    };
    let (mut uses, mut terms) = (vec![0u32; system.wires() as usize], 0);
    for &at in system.constraints() {
        for (wire, _) in system.read(at)?.iter().flat_map(|side| &side.terms) {
            uses[*wire as usize] = uses[*wire as usize].saturating_add(1);
            terms += 1;
        }
    }
    let state = |wire| if wire < challenge { State::Free } else { State::Unseen };
    let mut removal = Removal {
        reduced,
        states: (0..system.wires()).map(state).collect(),
        uses,
        values: Default::default(),
        fractions: Fractions::default(),
        budget: Budget::for_terms(terms),
    };
    removal.bind(challenge, Value::challenge());
    let mut hints = system.late_hints.iter().peekable();
    for &at in system.constraints() {
        let mut step = || {
            while let Some(&(_, offset)) = hints.next_if(|hint| hint.0 <= at.number) {
                removal.refuse_advice(offset)?;
            }
            removal.constraint(at)
        };
        step().map_err(|why| {
            malformed!("its challenge cannot be removed at constraint {}: {why}", at.number)
        })?;
    }
    Ok(removal.reduced)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Newer than the challenge, and in no constraint so far. Only such a wire may become bound, so
    /// no input and no committed wire does.
    Unseen,
    Free,
    Bound,
}

struct Removal<'a> {
    reduced: Reduced<'a>,
    states: Vec<State>,
    /// The terms that have each wire: all of them for a free wire, and those to come for a bound one.
    uses: Vec<u32>,
    /// Of each bound wire, until its last use.
    values: std::collections::HashMap<u32, Value, foldhash::fast::RandomState>,
    fractions: Fractions,
    budget: Budget,
}

impl Removal<'_> {
    fn is(&self, wire: u32, state: State) -> bool {
        self.states.get(wire as usize) == Some(&state)
    }

    /// A hint's outputs would be taken for free wires, and no honest witness would then be accepted.
    fn refuse_advice(&self, hint: usize) -> Result<()> {
        let mut reads_it = false;
        self.reduced.system.hint(hint, |wire| reads_it |= self.is(wire, State::Bound))?;
        ensure!(!reads_it, "a hint reads the challenge, as `ToBinary`, `IsZero` or GKR would");
        Ok(())
    }

    fn constraint(&mut self, at: Located) -> Result<()> {
        let sides = self.reduced.system.read(at)?;
        let terms = || (0..3).flat_map(|side| sides[side].terms.iter().map(move |&it| (side, it)));
        let unseen = Vec::from_iter(terms().filter(|(_, term)| self.is(term.0, State::Unseen)));
        if !terms().any(|(_, term)| self.is(term.0, State::Bound)) {
            unseen.iter().for_each(|(_, term)| self.states[term.0 as usize] = State::Free);
            self.reduced.kept.push(at);
            return Ok(());
        }
        let ([a, b, mut c], source) = (sides, at.number);
        let (wire, value) = match unseen[..] {
            [] => return self.excess(source, [a, b, c]).and_then(|it| self.assert(source, it)),
            [(2, (wire, k))] => {
                c.terms.retain(|term| term.0 != wire);
                let mut value = self.excess(source, [a, b, c])?;
                value.scale(inverse(k), &mut self.budget)?;
                (wire, value)
            }
            [(side, term)] => {
                let (own, other) = if side == 0 { (a, b) } else { (b, a) };
                ensure!(own == Combination::of(vec![term]), "a new wire is only part of a factor");
                (term.0, self.quotient(source, term, &c, &other)?)
            }
            _ => return Err(malformed!("it has more than one term with a new wire")),
        };
        self.uses[wire as usize] = self.uses[wire as usize].saturating_sub(1);
        self.bind(wire, value);
        Ok(())
    }

    fn bind(&mut self, wire: u32, value: Value) {
        self.states[wire as usize] = State::Bound;
        if self.uses[wire as usize] > 0 {
            self.values.insert(wire, value);
        }
    }

    /// `A·B − C`.
    fn excess(&mut self, source: u32, [a, b, c]: [Combination; 3]) -> Result<Value> {
        let (a, b, c) =
            (self.value(&a, Fr::ONE)?, self.value(&b, Fr::ONE)?, self.value(&c, -Fr::ONE)?);
        let define = &mut |a: &_, b: &_| self.reduced.product(source, a, b);
        let mut excess = a.times(b, &mut self.budget, define)?;
        excess.add(Cow::Owned(c), Fr::ONE, &mut self.budget)?;
        Ok(excess)
    }

    /// `factor·side`. It takes over the value of a wire at its last use, so a long sum is not copied.
    fn value(&mut self, side: &Combination, factor: Fr) -> Result<Value> {
        let (bound, free): (Vec<Term>, _) =
            side.times(factor).partition(|it| self.is(it.0, State::Bound));
        let (mut sum, changed) = (Value::free(free), || malformed!("the file has changed"));
        for (wire, k) in bound {
            let uses = &mut self.uses[wire as usize];
            *uses = uses.saturating_sub(1);
            let own = match *uses {
                0 => self.values.remove(&wire).map(Cow::Owned),
                _ => self.values.get(&wire).map(Cow::Borrowed),
            };
            sum.add(own.ok_or_else(changed)?, k, &mut self.budget)?;
        }
        Ok(sum)
    }

    /// The wire of a term whose product with `below` is `above`.
    fn quotient(
        &mut self,
        source: u32,
        (_, k): Term,
        above: &Combination,
        below: &Combination,
    ) -> Result<Value> {
        let is_free = above.terms.iter().all(|term| self.is(term.0, State::Free));
        ensure!(is_free, "it divides a value that depends on the challenge");
        let pole = self.value(below, k)?.into_pole(&mut self.budget)?;
        // A count is free to take any value only if nothing else has it, and the verifier does not.
        let public = self.reduced.system.public();
        let is_count = |wire: u32| wire > public && self.uses[wire as usize] == 1;
        self.fractions.define(&mut self.reduced, source, above, pole, is_count)
    }

    fn assert(&mut self, source: u32, value: Value) -> Result<()> {
        let (coefficients, fractions) = value.into_parts(&mut self.budget)?;
        for (degree, sum) in coefficients {
            ensure!(!sum.terms.is_empty(), "no witness satisfies it for every challenge");
            self.reduced.require(source, degree, &sum)?;
        }
        if !fractions.is_empty() {
            self.reduced.lookups.push(self.fractions.lookup(source, &fractions)?);
        }
        Ok(())
    }
}

/// Of a coefficient, which is not zero.
fn inverse(k: Fr) -> Fr {
    if k.square() == Fr::ONE { k } else { k.inverse().expect("no coefficient is zero") }
}
