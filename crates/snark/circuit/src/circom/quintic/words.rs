//! Naming each sum `Σ 2^i·bᵢ` that several equations have, as the words of SHA-256 are.

use std::collections::HashMap;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};

use super::polynomial::{ONE, Term, linear, scaled, tidy};
use super::system::System;

/// A sum's carries are left out of its word, since no other equation has them.
const BITS: std::ops::RangeInclusive<usize> = 8..=32;

pub fn share(system: &mut System) {
    let all = Vec::from_iter(system.equations.iter().map(|it| words(it, system.wires)));
    let (mut counts, mut definitions) = (HashMap::<_, u32>::new(), HashMap::new());
    all.iter().flatten().for_each(|(word, _)| *counts.entry(word).or_default() += 1);
    for (at, own) in all.iter().enumerate().filter(|it| !it.1.is_empty()) {
        let mut terms = std::mem::take(&mut system.equations[at]);
        for (word, scale) in own.iter().filter(|(word, _)| counts[word] > 1) {
            let definition = *definitions.entry(word).or_insert_with(|| {
                let weights = std::iter::successors(Some(Fr::ONE), |it| Some(it.double()));
                system.define(tidy(word.iter().copied().map(linear).zip(weights).collect())).1
            });
            system.check.add(at, &[(ONE, -*scale)], definition);
            terms.extend(scaled(&system.equations[definition], -*scale));
        }
        system.equations[at] = tidy(terms);
    }
}

/// Each run of wires whose coefficients double, from the lowest bit, with that bit's coefficient.
fn words(equation: &[Term], wires: u32) -> Vec<(Vec<u32>, Fr)> {
    let mut words = Vec::new();
    if equation.len() < *BITS.start() {
        return words;
    }
    let is_wire = |term: &&Term| term.0[1] == 0 && (1..wires).contains(&term.0[0]);
    let rising = Vec::from_iter(equation.iter().filter(is_wire));
    let falling = Vec::from_iter(rising.iter().rev().copied());
    for terms in [rising, falling] {
        let runs = terms.chunk_by(|low, high| low.1.double() == high.1);
        let runs =
            runs.flat_map(|run| run.chunks(*BITS.end())).filter(|it| BITS.contains(&it.len()));
        words.extend(runs.map(|run| (run.iter().map(|term| term.0[0]).collect(), run[0].1)));
    }
    words
}
