//! Writing a long sum as an earlier one that has a variable, plus the few terms in which they differ.
//!
//! A compiler that keeps linear results as sums, as gnark does, repeats nearly all of a sum at each
//! step of a loop. `x ← b·(y − x) + x` gains a term each time.

use ark_bn254::Fr;

use super::polynomial::{ONE, Term, plus};
use super::system::System;

/// A shorter equation takes at most two rows as it is.
const LEAST_TERMS: usize = 9;

pub fn take(system: &mut System) {
    // By wire, the latest definition that has it, and its coefficient there.
    let mut latest = vec![None::<(usize, Fr)>; system.wires as usize];
    let mut moves = Vec::new();
    for (at, equation) in system.equations.iter().enumerate() {
        shardproof_kernels::checkpoint();
        let is_wire = |term: &&Term| term.0[1] == 0 && (1..system.wires).contains(&term.0[0]);
        let wires = Vec::from_iter(equation.iter().filter(is_wire));
        // Such a definition depends on no new variable, so the moves make no cycle.
        let is_name = system.defines[at].is_some()
            && equation.iter().filter(|term| term.0 != ONE).count() == wires.len() + 1;
        if wires.len() >= LEAST_TERMS && (is_name || system.defines[at].is_none()) {
            let tried = [0, 1, 2].map(|third| wires[third * wires.len() / 3]);
            let lengths = tried.into_iter().filter_map(|&(monomial, own)| {
                let (other, k) = latest[monomial[0] as usize]?;
                let factor = -own * system.inverses.of(k);
                Some((plus(equation, factor, &system.equations[other]).len(), other, factor))
            });
            let best = lengths.min_by_key(|it| it.0).filter(|it| 2 * it.0 <= equation.len());
            moves.extend(best.map(|(_, other, factor)| (at, factor, other)));
        }
        if is_name && 2 * wires.len() >= LEAST_TERMS {
            wires.iter().for_each(|term| latest[term.0[0] as usize] = Some((at, term.1)));
        }
    }
    // From the last, so that each finds the other equation as it was.
    for (at, factor, other) in moves.into_iter().rev() {
        system.check.add(at, &[(ONE, factor)], other);
        system.equations[at] = plus(&system.equations[at], factor, &system.equations[other]);
    }
}
