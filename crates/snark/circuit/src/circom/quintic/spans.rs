//! Eliminating the linear state between fifth powers.
//!
//! Among equations with no product, `x` and `x⁵` count as two unknowns of a linear system. Gaussian
//! elimination removes the *hidden* variables, which have no power and are in no other equation. The
//! rest is combined until no two equations begin or end with the same unknown, in the order of time.
//! That basis has the shortest spans: in a Poseidon of width `t`, each S-box's input then follows from
//! the `t` before it. It is the same whether or not circom has substituted the linear constraints.

use std::collections::{BTreeMap, BTreeSet};

use ark_bn254::Fr;

use super::polynomial::{ONE, Polynomial, Size, is_product, linear, plus, slope, tidy};
use super::system::System;

/// A group is left as it is once it has taken so many products for each of its terms, or once its
/// lines hold so many terms more than it had.
const WORK_A_TERM: usize = 512;
const MAX_GROWTH: usize = 1 << 19;

/// In the order of elimination, from the last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Unknown(u64);

impl Unknown {
    fn new(is_hidden: bool, time: u32, is_power: bool, variable: u32) -> Self {
        let [hidden, power] = [is_hidden, is_power].map(u64::from);
        Self(hidden << 63 | u64::from(time) << 33 | power << 32 | u64::from(variable))
    }

    fn is_hidden(self) -> bool {
        self.0 >> 63 == 1
    }

    fn variable(self) -> u32 {
        self.0 as u32
    }

    fn monomial(self) -> [u32; 5] {
        if self.0 >> 32 & 1 == 1 { [self.variable(); 5] } else { linear(self.variable()) }
    }
}

/// An equation, and its place.
struct Line {
    at: usize,
    terms: Vec<(Unknown, Fr)>,
}

impl Line {
    /// Its first term after the constant, if it has one.
    fn start(&self) -> (Unknown, Fr) {
        *self.terms.iter().find(|term| term.0.variable() != 0).unwrap_or(&self.terms[0])
    }

    fn equation(&self) -> Polynomial {
        tidy(self.terms.iter().map(|&(unknown, k)| (unknown.monomial(), k)).collect())
    }
}

pub fn shorten(system: &mut System) {
    let uses = system.uses();
    let times = system.times(&uses);
    let mut is_hidden = Vec::from_iter((0..uses.len() as u32).map(|it| system.may_go(it)));
    let mut seeds = Vec::new();
    for (at, equation) in system.equations.iter().enumerate() {
        let has_product = equation.iter().any(|term| is_product(&term.0));
        for (monomial, _) in equation.iter().filter(|term| has_product || term.0[4] != 0) {
            monomial.iter().for_each(|&variable| is_hidden[variable as usize] = false);
            seeds.extend((!has_product).then_some(at));
        }
    }
    // A group is the equations that hidden variables join to one with a power.
    let (mut is_taken, mut uses) = (vec![false; system.equations.len()], uses);
    for seed in seeds {
        let (mut stack, mut group) = (vec![seed], Vec::new());
        while let Some(at) = stack.pop() {
            if !std::mem::replace(&mut is_taken[at], true) {
                let unknown = |&(monomial @ [variable, ..], k): &([u32; 5], Fr)| {
                    let own = variable as usize;
                    if is_hidden[own] {
                        stack.append(&mut uses[own]);
                    }
                    (Unknown::new(is_hidden[own], times[own], monomial[4] != 0, variable), k)
                };
                let terms = tidy(system.equations[at].iter().map(unknown).collect());
                group.push(Line { at, terms });
            }
        }
        if group.len() > 1 {
            shorten_group(system, &times, group);
        }
    }
}

/// What has been done to copies of a group's equations, for the check if it is kept.
struct Trial {
    /// To which equation, how many times, and which other was added.
    additions: Vec<(usize, Fr, usize)>,
    work_left: usize,
    room_left: usize,
}

impl Trial {
    /// Cancels the term of `line` that has the coefficient `a`, and in `other` the coefficient `b`.
    fn cancel(
        &mut self,
        system: &mut System,
        line: &mut Line,
        [a, b]: [Fr; 2],
        other: &Line,
    ) -> Option<()> {
        shardproof_kernels::checkpoint();
        let (factor, before) = (-a * system.inverses.of(b), line.terms.len());
        let end = other.terms[other.terms.len() - 1].0;
        let touched = line.terms.partition_point(|term| term.0 <= end);
        line.terms.splice(..touched, plus(&line.terms[..touched], factor, &other.terms));
        self.additions.push((line.at, factor, other.at));
        self.work_left =
            self.work_left.checked_sub(16 + before / 16 + touched + other.terms.len())?;
        self.room_left = (self.room_left + before).checked_sub(1 + line.terms.len())?;
        Some(())
    }
}

/// `None` if the group stays as it is.
fn shorten_group(system: &mut System, times: &[u32], mut group: Vec<Line>) -> Option<()> {
    let time = |unknown: Unknown| times[unknown.variable() as usize];
    group.sort_by_cached_key(|line| (line.terms.iter().map(|term| time(term.0)).max(), line.at));
    let places = Vec::from_iter(group.iter().map(|line| line.at));
    let work_left = WORK_A_TERM * group.iter().map(|line| line.terms.len()).sum::<usize>();
    let mut trial = Trial { additions: Vec::new(), work_left, room_left: MAX_GROWTH };

    let mut by_end = BTreeMap::<Unknown, Line>::new();
    for mut line in group {
        // Its end is cancelled until it is new. So are the hidden variables before that, or each later
        // line would follow them back through all the rounds.
        let mut left = line.terms.len();
        while let Some(&(unknown, a)) = line.terms[..left].last()
            && (unknown.is_hidden() || left == line.terms.len())
        {
            if let Some(other) = by_end.get(&unknown) {
                trial.cancel(
                    system,
                    &mut line,
                    [a, other.terms[other.terms.len() - 1].1],
                    other,
                )?;
            }
            left = line.terms.partition_point(|term| term.0 < unknown);
        }
        by_end.extend(line.terms.last().map(|end| end.0).map(|end| (end, line)));
    }
    // A line that ends in a hidden variable says nothing but what that is.
    let (hidden, shown): (Vec<_>, Vec<_>) = by_end.into_iter().partition(|it| it.0.is_hidden());
    let (mut by_start, mut basis) = (BTreeMap::<Unknown, usize>::new(), Vec::<Line>::new());
    for (_, mut line) in shown {
        while let Some(&other) = by_start.get(&line.start().0) {
            let coefficients = [line.start().1, basis[other].start().1];
            trial.cancel(system, &mut line, coefficients, &basis[other])?;
        }
        by_start.insert(line.start().0, basis.len());
        basis.push(line);
    }

    let shorter = Vec::from_iter(basis.iter().map(Line::equation));
    let before = Size::of_all(places.iter().map(|&at| &system.equations[at]));
    (Size::of_all(shorter.iter()) < before).then_some(())?;
    let mut definitions = BTreeMap::new();
    for (line, equation) in basis.iter().zip(&shorter) {
        let latest =
            line.terms.iter().map(|term| term.0.variable()).rfind(|&it| it >= system.wires);
        if let Some(variable) = latest.filter(|&it| slope(equation, it).is_some()) {
            definitions.entry(variable).or_insert(line.at);
        }
    }
    let gone = BTreeSet::from_iter(hidden.iter().map(|it| it.0.variable()));
    let defined =
        places.iter().filter_map(|&at| system.defines[at]).filter(|it| !gone.contains(it));
    let definition = |it| Some((it, *definitions.get(&it)?));
    let definitions: Vec<_> = defined.map(definition).collect::<Option<_>>()?;

    for (target, factor, other) in trial.additions {
        system.check.add(target, &[(ONE, factor)], other);
    }
    places.iter().for_each(|&at| (system.equations[at], system.defines[at]) = (Vec::new(), None));
    for (end, line) in hidden.iter().rev() {
        system.equations[line.at] = line.equation();
        system.eliminate(end.variable(), line.at);
    }
    basis.iter().zip(shorter).for_each(|(line, equation)| system.equations[line.at] = equation);
    definitions.into_iter().for_each(|(variable, at)| system.defines[at] = Some(variable));
    Some(())
}
