//! From constraints to equations. A factor that is too long to multiply out gets a variable.

use std::collections::HashMap;

use ark_bn254::Fr;

use super::polynomial::{ONE, Polynomial, Term, linear, plus, scaled, tidy, times};
use super::system::System;
use crate::gate::MINUS_ONE;

/// By a sum without its constant, scaled to start with 1: the definition of a variable for it.
type Names = HashMap<Vec<(u32, Fr)>, usize>;

pub fn read(system: &mut System, constraints: Vec<[Vec<(u32, Fr)>; 3]>) {
    let mut names = Names::new();
    for sides in constraints {
        shardproof_kernels::checkpoint();
        system.check.require(&sides);
        let at = system.push(Vec::new(), None);
        let [a, b, c]: [Polynomial; 3] =
            sides.map(|side| side.iter().map(|&(wire, k)| (linear(wire), k)).collect());
        let mut factors = if sum(&a).len() <= sum(&b).len() { [a, b] } else { [b, a] };
        if !sum(&factors[0]).is_empty() {
            shorten(system, &mut names, at, &mut factors, c.is_empty());
        }
        let mut terms = Vec::with_capacity(c.len() + factors[0].len() * factors[1].len());
        terms.extend(c.iter().map(|&(monomial, k)| (monomial, -k)));
        for (x, k) in &factors[0] {
            let product = |(y, k)| (times(x, &y).expect("both are linear"), k);
            terms.extend(scaled(&factors[1], *k).map(product));
        }
        let equation = tidy(terms);
        match equation[..] {
            [([x, 0, ..], p), ([y, z, ..], q)] if x != 0 && [y, z] == [x; 2] && p == -q => {
                system.check.scale(at, system.inverses.of(q));
                system.variables[x as usize].is_bit = true;
            }
            _ => system.equations[at] = equation,
        }
    }
}

/// Without its constant.
fn sum(side: &[Term]) -> &[Term] {
    if let [(ONE, _), rest @ ..] = side { rest } else { side }
}

/// Puts variables in place of the factors of the equation `at`. The first is the shorter.
fn shorten(
    system: &mut System,
    names: &mut Names,
    at: usize,
    factors: &mut [Polynomial; 2],
    is_product_zero: bool,
) {
    let [a, b] = factors.each_ref().map(|side| sum(side));
    let is_alike = a.iter().map(|term| term.0).eq(b.iter().map(|term| term.0));
    // What is left of the first factor, once the second is taken from it.
    let gap =
        is_alike.then(|| plus(&factors[0], -a[0].1 * system.inverses.of(b[0].1), &factors[1]));
    let is_square = gap.as_ref().is_some_and(Vec::is_empty);
    let rooms = match (a.len(), b.len()) {
        // Even a short one is named, so that a fifth power or a bit can be seen.
        _ if gap.as_ref().is_some_and(|gap| sum(gap).is_empty()) => [1, 1],
        // Too long for a row, but a term is often eliminated later, as in an XOR of three bits.
        (1, 3) => [1, 3],
        (_, 3..) => [2, 1],
        _ => [1, 2],
    };
    for (side, room) in rooms.into_iter().enumerate() {
        let (own, first) = (&factors[side], sum(&factors[side])[0].1);
        if own.len() == 1 {
            continue;
        }
        let key =
            Vec::from_iter(scaled(sum(own), system.inverses.of(first)).map(|t| (t.0[0], t.1)));
        let definition = match (names.get(&key), gap.as_deref()) {
            (Some(&known), _) => known,
            _ if key.len() <= room && !is_square => continue,
            // The product has two roots. This variable is 0 at one, and 1 at the other.
            (_, Some(&[(ONE, gap)])) if is_product_zero => {
                let bit = scaled(own, system.inverses.of(gap)).collect();
                *names.entry(key).or_insert(system.define(bit).1)
            }
            _ => *names.entry(key).or_insert(system.define(own.clone()).1),
        };
        let named = &system.equations[definition];
        let factor = MINUS_ONE * first * system.inverses.of(sum(named)[0].1);
        let shorter = plus(own, factor, named);
        if sum(own).len() > 1 || shorter.len() == 1 {
            system.check.add(at, &Vec::from_iter(scaled(&factors[1 - side], factor)), definition);
            factors[side] = shorter;
        }
    }
}
