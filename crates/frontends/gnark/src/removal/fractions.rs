//! Fractions `n/(X^k − v)`. Where a sum of them is asserted to be zero, those with a constant `n` are
//! reads of a table, and those with a constant `v` are its entries, whose `n` counts their reads.
//!
//! If every read is an entry, there are counts that make the sum zero for every `X`. So the counts are
//! dropped, and that is sound only if nothing else says anything about them.

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;
use shardproof_circuit::{Combination, Result, ensure, malformed, signed};

use super::value::{Pole, Value};
use crate::HashSet;
use crate::body::TABLES_OF_VARIABLES;
use crate::reduced::{Lookup, Read, Reduced, Sum};

/// By number, each with its power of `X`.
#[derive(Default)]
pub struct Fractions(Vec<(u64, Fraction)>);

enum Fraction {
    /// `1/(X^k − sum)`.
    Read(Sum),
    /// `count/(X^k − entry)`.
    Entry { entry: Fr, count: u32 },
    /// An entry that a table has taken.
    Spent,
}

impl Fractions {
    /// `above/pole`, where `above` has only free wires.
    pub fn define(
        &mut self,
        reduced: &mut Reduced,
        above: &Combination,
        Pole { power, at, scale }: Pole,
        is_count: impl Fn(u32) -> bool,
    ) -> Result<Value> {
        let (fraction, weight) = match (&above.terms[..], at.terms.is_empty()) {
            ([], _) => (Fraction::Read(reduced.store(&at)?), above.constant),
            (&[(count, factor)], true) if above.constant == Fr::ZERO && is_count(count) => {
                (Fraction::Entry { entry: at.constant, count }, factor)
            }
            (_, true) => {
                return Err(malformed!("a table's count is not a private wire that only it has"));
            }
            (_, false) => return Err(malformed!("{TABLES_OF_VARIABLES}")),
        };
        // A constraint defines at most one, so the numbers fit.
        self.0.push((power, fraction));
        Ok(Value::fraction(self.0.len() as u32 - 1, weight * scale))
    }

    /// For the assertion that these fractions, with weights that are not zero, add up to zero.
    pub fn lookup(&mut self, reduced: &Reduced, source: u32, sum: &[(u32, Fr)]) -> Result<Lookup> {
        let mut lookup = Lookup { source, power: self.0[sum[0].0 as usize].0, ..Lookup::default() };
        let mut weights = HashSet::default();
        for &(number, weight) in sum {
            let (power, fraction) = &mut self.0[number as usize];
            ensure!(*power == lookup.power, "its fractions have different powers of the challenge");
            match *fraction {
                Fraction::Read(sum) => lookup.reads.push(Read { sum, cells: [None; 2] }),
                Fraction::Entry { entry, count } => {
                    lookup.entries.push(entry);
                    lookup.counts.push((count, weight));
                    *fraction = Fraction::Spent;
                    continue;
                }
                Fraction::Spent => {
                    return Err(malformed!("a table's count is in an earlier sum too"));
                }
            }
            lookup.weight = weight;
            weights.insert(weight);
        }
        // Otherwise reads could cancel each other, and an honest witness need not be in the table.
        ensure!(weights.len() <= 1, "its reads differ in weight, as in a test of a permutation");
        ensure!(!lookup.counts.is_empty(), "its fractions have no table of constants");
        let entries = HashSet::from_iter(&lookup.entries);
        let mut constants = lookup.reads.iter().filter_map(|read| reduced.constant(read.sum));
        match constants.find(|value| !entries.contains(value)) {
            Some(value) => {
                Err(malformed!("it reads the constant {}, which its table lacks", signed(value)))
            }
            None => Ok(lookup),
        }
    }
}
