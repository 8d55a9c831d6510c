//! Checks that a reduced system implies its file. It shares no algebra with the removal, and reads
//! the reduced constraints as the conversion does.
//!
//! It draws a secret random value for the challenge and for every wire, and works out the new wires
//! that have a definition. Then it goes through the file's own constraints that were not kept, with numbers:
//!
//! - One with a wire that nothing has had must be solved for that wire, whatever the witness. So it
//!   may divide only by a multiple of a power of the challenge, plus wires that do not depend on that.
//! - Any other must miss by exactly what the reduced system makes zero: its added equations, each
//!   times its power of the challenge, and its lookup's fractions.
//!
//! Two rational functions that agree at such a point are the same, but for a chance below 2^-100.
//! A lookup's fractions can be made zero if its counts are free, and each read is an entry. So the read
//! must follow from wires that the rows look up, and be an entry for every choice of their entries.

use std::collections::{BTreeMap, HashSet};
use std::ops::{Add, Mul, Sub};

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field, PrimeField};
use rand::RngExt;
use shardproof_circuit::{Combination, Constraints};

use crate::reduced::{Cell, Lookup, Read, Reduced, Role};

type Fault = &'static str;

const UNREADABLE: Fault = "the file could not be read again";

fn require(holds: bool, fault: Fault) -> Result<(), Fault> {
    holds.then_some(()).ok_or(fault)
}

pub fn check(reduced: &Reduced) -> Result<(), Fault> {
    let (system, all) = (reduced.system, reduced.locate().map_err(|_| UNREADABLE)?);
    let Some(challenge) = system.challenge() else {
        return require(all == system.constraints(), "a constraint was dropped");
    };
    let mut rng = rand::rng();
    let mut draw = || Fr::from_le_bytes_mod_order(&rng.random::<[u8; 32]>());
    let mut point = Point {
        values: (0..reduced.wires()).map(|_| Ratio::whole(draw())).collect(),
        kinds: vec![Kind::Unused; reduced.wires() as usize],
    };
    point.kinds[..=system.public() as usize].fill(Kind::Proved);
    let x = point.values[challenge as usize].above;

    let (mut kept, mut misses) = (Vec::new(), BTreeMap::<u32, Ratio>::new());
    let mut miss = |source, more| {
        misses.entry(source).and_modify(|sum| *sum = *sum + more).or_insert(more);
    };
    for at in all {
        let sides = reduced.read(at).map_err(|_| UNREADABLE)?;
        let wires = |side: usize| sides[side].terms.iter().map(|it| it.0 as usize);
        (0..2).flat_map(wires).for_each(|wire| point.kinds[wire] = Kind::Proved);
        match reduced.added_at(at).map(|added| (added.source, added.role)) {
            None => kept.push((at.number, at.offset)),
            Some((source, Role::Coefficient(degree))) => {
                miss(source, Ratio::whole(x.pow([degree])) * point.excess(&sides));
            }
            Some((_, Role::Definition | Role::Rest(_))) => {
                let own = wires(2).next().filter(|&own| own >= system.wires() as usize);
                let own =
                    own.filter(|&own| sides[2] == Combination::of(vec![(own as u32, Fr::ONE)]));
                let own = own.filter(|&own| point.kinds[own] == Kind::Unused);
                let own = own.ok_or("a definition is not of a new wire")?;
                point.values[own] = point.total(&sides[0]) * point.total(&sides[1]);
            }
        }
        wires(2).for_each(|wire| point.kinds[wire] = Kind::Proved);
    }
    let reads = reduced.lookups.iter().flat_map(|lookup| &lookup.reads);
    let summed = reads.flat_map(|read| reduced.sum(read.sum).terms).map(|term| term.0);
    for wire in summed.chain(reduced.tables.iter().flat_map(|it| it.reads.iter().copied())) {
        point.kinds[wire as usize] = Kind::Proved;
    }
    for lookup in &reduced.lookups {
        point.reads_are_entries(reduced, lookup)?;
        miss(lookup.source, point.fractions(reduced, lookup, challenge)?);
    }
    require(point.kinds[challenge as usize] == Kind::Unused, "the challenge is still there")?;
    // All inputs and committed wires are among these, so none may be solved for.
    point.kinds[..challenge as usize].fill(Kind::Proved);
    point.kinds[challenge as usize] = Kind::Power;

    let mut kept = kept.into_iter().peekable();
    for &at in
        system.constraints().iter().filter(|at| kept.next_if_eq(&(at.number, at.offset)).is_none())
    {
        let sides = system.read(at).map_err(|_| UNREADABLE)?;
        let excess = point.solve(&sides).map(|()| point.excess(&sides))?;
        let rest = excess - misses.remove(&at.number).unwrap_or(Ratio::whole(Fr::ZERO));
        require(rest.above == Fr::ZERO && rest.below != Fr::ZERO, "a constraint does not follow")?;
    }
    require(kept.next().is_none() && misses.is_empty(), "a constraint has no source")
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// It has not been met.
    Unused,
    /// A solution of the reduced system gives it, or it is chosen before the challenge.
    Proved,
    Count,
    /// `α·X^k`, with `k > 0` and a constant `α` that is not zero.
    Power,
    /// The same, plus something that does not depend on `X`.
    Pole,
    /// It may depend on `X` in any way.
    Other,
}

struct Point {
    values: Vec<Ratio>,
    kinds: Vec<Kind>,
}

impl Point {
    fn total(&self, side: &Combination) -> Ratio {
        let terms = side.terms.iter().map(|&(wire, k)| self.values[wire as usize].times(k));
        terms.fold(Ratio::whole(side.constant), Ratio::add)
    }

    fn excess(&self, [a, b, c]: &[Combination; 3]) -> Ratio {
        self.total(a) * self.total(b) - self.total(c)
    }

    /// Whether each read is an entry, in every solution of the reduced system.
    fn reads_are_entries(&self, reduced: &Reduced, lookup: &Lookup) -> Result<(), Fault> {
        let (entries, mut tried) = (HashSet::<_>::from_iter(&lookup.entries), HashSet::new());
        for Read { sum, cells } in &lookup.reads {
            let (sum, cells) = (reduced.sum(*sum), Vec::from_iter(cells.iter().flatten()));
            let table = |number: u32| &reduced.tables[number as usize];
            let wire = |cell: &&Cell| table(cell.table).reads.get(cell.place as usize).copied();
            let wires = cells.iter().map(wire).collect::<Option<Vec<_>>>();
            let wires = wires.ok_or("a read is in no row")?;
            // The read must be `factor·Σ wires + constant`.
            let (factor, constant) = match (&sum.terms[..], &wires[..]) {
                ([], []) => (Fr::ZERO, sum.constant),
                (&[(own, factor)], &[wire]) if own == wire => (factor, sum.constant),
                _ => (Fr::ONE, Fr::ZERO),
            };
            let total: Fr = wires.iter().map(|&wire| self.values[wire as usize].above).sum();
            require(self.total(&sum).above == factor * total + constant, "a read is in no row")?;
            let tables = Vec::from_iter(cells.iter().map(|cell| cell.table));
            if tried.insert((factor, constant, tables.clone())) {
                let sums = tables.iter().fold(vec![constant], |sums, &number| {
                    let more = |sum| table(number).entries.iter().map(move |it| sum + factor * it);
                    sums.into_iter().flat_map(more).collect()
                });
                require(sums.iter().all(|it| entries.contains(it)), "a read may be no entry")?;
            }
        }
        Ok(())
    }

    /// Their sum at this point, if some counts make it zero whenever each read is an entry.
    fn fractions(
        &mut self,
        reduced: &Reduced,
        lookup: &Lookup,
        challenge: u32,
    ) -> Result<Ratio, Fault> {
        let Lookup { power, weight, reads, entries, counts, .. } = lookup;
        require(counts.len() == entries.len() && *power > 0, "a table is malformed")?;
        for &(count, factor) in counts {
            let was = std::mem::replace(&mut self.kinds[count as usize], Kind::Count);
            let is_free = was == Kind::Unused && count < challenge && factor != Fr::ZERO;
            require(is_free, "a count is not free")?;
        }
        // None of these wires depends on the challenge, so each is whole.
        let value = |wire: u32| self.values[wire as usize].above;
        let x = value(challenge).pow([*power]);
        let reads = reads.iter().map(|read| self.total(&reduced.sum(read.sum)).above);
        let counts = counts.iter().map(|&(count, factor)| factor * value(count));
        let all = reads.map(|read| (*weight, read)).chain(counts.zip(entries.iter().copied()));
        let all = all.map(|(above, pole)| Ratio { above, below: x - pole });
        Ok(all.fold(Ratio::whole(Fr::ZERO), Ratio::add))
    }

    /// Gives the constraint's unused wire, if it has one, the value that satisfies it.
    fn solve(&mut self, sides: &[Combination; 3]) -> Result<(), Fault> {
        let terms = (0..3).flat_map(|side| sides[side].terms.iter().map(move |&it| (side, it)));
        let mut unused = terms.filter(|(_, term)| self.kinds[term.0 as usize] == Kind::Unused);
        let Some((side, (wire, k))) = unused.next() else { return Ok(()) };
        require(unused.next().is_none(), "a constraint has two unknown terms")?;
        self.values[wire as usize] = Ratio::whole(Fr::ZERO);
        let is_alone = sides[side].terms.len() == 1 && sides[side].constant == Fr::ZERO;
        let is_scalar = |it: &Combination| it.terms.is_empty() && it.constant != Fr::ZERO;
        let (slope, kind) = match (side, [self.kind(&sides[0]), self.kind(&sides[1])]) {
            (2, factors) => {
                let kind = match factors {
                    _ if !is_alone => Kind::Other,
                    [Kind::Power, Kind::Power] => Kind::Power,
                    [own, _] if is_scalar(&sides[1]) => own,
                    [_, own] if is_scalar(&sides[0]) => own,
                    _ => Kind::Other,
                };
                let is_pole = matches!(kind, Kind::Power | Kind::Pole);
                (Ratio::whole(-k), if is_pole { kind } else { Kind::Other })
            }
            (_, factors) => {
                let is_pole = matches!(factors[1 - side], Kind::Power | Kind::Pole);
                require(is_pole, "a witness could make a denominator zero")?;
                (self.total(&sides[1 - side]).times(k), Kind::Other)
            }
        };
        let mut value = self.excess(sides) * Ratio { above: -slope.below, below: slope.above };
        if value.below == -Fr::ONE {
            value = Ratio::whole(-value.above);
        }
        (self.values[wire as usize], self.kinds[wire as usize]) = (value, kind);
        Ok(())
    }

    fn kind(&self, side: &Combination) -> Kind {
        let kinds = side.terms.iter().map(|term| self.kinds[term.0 as usize]);
        let mut bound = kinds.filter(|&kind| kind != Kind::Proved);
        match (bound.next(), bound.next()) {
            (Some(Kind::Power), _) if side.terms.len() == 1 && side.constant == Fr::ZERO => {
                Kind::Power
            }
            (Some(Kind::Power | Kind::Pole), None) => Kind::Pole,
            _ => Kind::Other,
        }
    }
}

/// A quotient that is not worked out, since an inversion takes as long as hundreds of products.
#[derive(Clone, Copy)]
struct Ratio {
    above: Fr,
    below: Fr,
}

impl Ratio {
    fn whole(above: Fr) -> Self {
        Self { above, below: Fr::ONE }
    }

    fn times(self, factor: Fr) -> Self {
        Self { above: self.above * factor, ..self }
    }
}

impl Add for Ratio {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        if self.below == other.below {
            return Self { above: self.above + other.above, ..self };
        }
        let above = self.above * other.below + other.above * self.below;
        Self { above, below: self.below * other.below }
    }
}

impl Sub for Ratio {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(Self { above: -other.above, ..other })
    }
}

impl Mul for Ratio {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        Self { above: self.above * other.above, below: self.below * other.below }
    }
}
