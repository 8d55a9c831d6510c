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

mod budget;
mod fractions;
mod products;
mod value;

use std::borrow::Cow;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::{Combination, Constraints, Located, Result, Term, ensure, malformed};

use self::{budget::Budget, fractions::Fractions, products::Multiplier, value::Value};
use crate::{System, reduced::Reduced, tables};

pub fn remove(system: &System) -> Result<Reduced<'_>> {
    let mut reduced = Reduced::new(system);
    let Some(challenge) = system.challenge() else {
        reduced.kept = system.locate()?;
        return Ok(reduced);
    };
    let (mut uses, mut terms) = (vec![0u32; system.wires() as usize], 0);
    let mut sides = Default::default();
    for &at in system.constraints() {
        system.read_into(at, &mut sides)?;
        for (wire, _) in sides.iter().flat_map(|side| &side.terms) {
            uses[*wire as usize] = uses[*wire as usize].saturating_add(1);
            terms += 1;
        }
    }
    let state = |wire| if wire < challenge { State::Free } else { State::Unseen };
    let mut removal = Removal {
        system,
        multiplier: Multiplier::new(reduced, Budget::for_terms(terms)),
        states: (0..system.wires()).map(state).collect(),
        uses,
        values: vec![None; (system.wires() - challenge) as usize],
        challenge,
        fractions: Fractions::default(),
    };
    removal.bind(challenge, Value::challenge());
    let mut hints = system.late_hints.iter().peekable();
    for &at in system.constraints() {
        let mut step = || {
            while let Some(&(_, offset)) = hints.next_if(|hint| hint.0 <= at.number) {
                removal.refuse_advice(offset)?;
            }
            system.read_into(at, &mut sides)?;
            removal.constraint(at, &mut sides)
        };
        step().map_err(|why| {
            malformed!("its challenge cannot be removed at constraint {}: {why}", at.number)
        })?;
    }
    Ok(removal.multiplier.reduced)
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
    system: &'a System,
    challenge: u32,
    multiplier: Multiplier<'a>,
    states: Vec<State>,
    /// The terms that have each wire: all of them for a free wire, and those to come for a bound one.
    uses: Vec<u32>,
    /// From the challenge on: that of each bound wire, until its last use.
    values: Vec<Option<Box<Value>>>,
    fractions: Fractions,
}

impl Removal<'_> {
    fn is(&self, wire: u32, state: State) -> bool {
        self.states.get(wire as usize) == Some(&state)
    }

    /// A hint's outputs would be taken for free wires, and no honest witness would then be accepted.
    fn refuse_advice(&self, hint: usize) -> Result<()> {
        let mut reads_it = false;
        self.system.hint(hint, |wire| reads_it |= self.is(wire, State::Bound))?;
        ensure!(!reads_it, "a hint reads the challenge, as `ToBinary`, `IsZero` or GKR would");
        Ok(())
    }

    fn constraint(&mut self, at: Located, sides: &mut [Combination; 3]) -> Result<()> {
        let terms = || (0..3).flat_map(|side| sides[side].terms.iter().map(move |&it| (side, it)));
        if !terms().any(|(_, term)| self.is(term.0, State::Bound)) {
            terms().for_each(|(_, term)| self.states[term.0 as usize] = State::Free);
            self.multiplier.reduced.kept.push(at);
            return Ok(());
        }
        let mut unseen = terms().filter(|(_, term)| self.is(term.0, State::Unseen));
        let unseen = [unseen.next(), unseen.next()];
        self.multiplier.source = at.number;
        let (wire, value) = match unseen {
            [None, _] => return self.excess(sides).and_then(|it| self.assert(it)),
            [Some((2, (wire, k))), None] => {
                sides[2].terms.retain(|term| term.0 != wire);
                let mut value = self.excess(sides)?;
                value.scale(self.multiplier.inverse(k), &mut self.multiplier.budget)?;
                (wire, value)
            }
            [Some((side, term)), None] => {
                let is_alone = sides[side].terms.len() == 1 && sides[side].constant == Fr::ZERO;
                ensure!(is_alone, "a new wire is only part of a factor");
                (term.0, self.quotient(term, &sides[2], &sides[1 - side])?)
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
            self.values[(wire - self.challenge) as usize] = Some(value.into());
        }
    }

    /// `A·B − C`.
    fn excess(&mut self, [a, b, c]: &[Combination; 3]) -> Result<Value> {
        let (a, b, c) =
            (self.value(a, Fr::ONE)?, self.value(b, Fr::ONE)?, self.value(c, -Fr::ONE)?);
        let mut excess = a.times(b, &mut self.multiplier)?;
        excess.add(Cow::Owned(c), Fr::ONE, &mut self.multiplier.budget)?;
        Ok(excess)
    }

    /// `factor·side`. It takes over the value of a wire at its last use, so a long sum is not copied.
    fn value(&mut self, side: &Combination, factor: Fr) -> Result<Value> {
        let is_bound = |term: &Term| self.states[term.0 as usize] == State::Bound;
        let all = side.terms.iter().copied().chain([(0, side.constant)]);
        let scaled = |(wire, k): Term| (wire, if factor == Fr::ONE { k } else { k * factor });
        let mut sum = Value::free(all.clone().filter(|it| !is_bound(it)).map(scaled));
        for (wire, k) in all.filter(is_bound).map(scaled) {
            let (uses, own) =
                (&mut self.uses[wire as usize], &mut self.values[(wire - self.challenge) as usize]);
            *uses = uses.saturating_sub(1);
            let own = match *uses {
                0 => own.take().map(|it| Cow::Owned(*it)),
                _ => own.as_deref().map(Cow::Borrowed),
            };
            let own = own.ok_or_else(|| malformed!("the file has changed"))?;
            sum.add(own, k, &mut self.multiplier.budget)?;
        }
        Ok(sum)
    }

    /// The wire of a term whose product with `below` is `above`.
    fn quotient(
        &mut self,
        (_, k): Term,
        above: &Combination,
        below: &Combination,
    ) -> Result<Value> {
        let is_free = above.terms.iter().all(|term| self.is(term.0, State::Free));
        ensure!(is_free, "it divides a value that depends on the challenge");
        let pole = self.value(below, k)?.into_pole(&mut self.multiplier)?;
        // A count is free to take any value only if nothing else has it, and the verifier does not.
        let public = self.system.public();
        let is_count = |wire: u32| wire > public && self.uses[wire as usize] == 1;
        self.fractions.define(&mut self.multiplier.reduced, above, pole, is_count)
    }

    fn assert(&mut self, value: Value) -> Result<()> {
        let (coefficients, fractions) = value.into_parts(&mut self.multiplier)?;
        let Multiplier { reduced, source, .. } = &mut self.multiplier;
        for (degree, sum) in coefficients {
            ensure!(!sum.terms.is_empty(), "no witness satisfies it for every challenge");
            reduced.require(*source, degree, &sum)?;
        }
        if !fractions.is_empty() {
            let lookup = self.fractions.lookup(reduced, *source, &fractions)?;
            tables::add(reduced, lookup)?;
        }
        Ok(())
    }
}
