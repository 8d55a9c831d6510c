//! A bound wire, as a function of the challenge: a polynomial in `X` whose coefficients are sums of
//! free wires, plus a weighted sum of fractions.

use std::borrow::Cow;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::{Combination, Result, Term, ensure, malformed};

use super::inverse;

/// Far below the modulus, so that a random challenge tells two values apart.
const MAX_DEGREE: i64 = 1 << 40;
/// The terms that may be written for each of the file's, and beside those.
const WORK_A_TERM: u64 = 16;
const LEAST_WORK: u64 = 1 << 20;

/// Keeps time and memory in proportion to the file.
pub struct Budget(u64);

impl Budget {
    pub fn for_terms(terms: u64) -> Self {
        Self(LEAST_WORK + WORK_A_TERM * terms)
    }

    fn spend(&mut self, terms: usize) -> Result<()> {
        self.0 = self.0.checked_sub(terms as u64).ok_or_else(too_large)?;
        Ok(())
    }
}

fn too_large() -> shardproof_circuit::Error {
    malformed!("its polynomials in the challenge are too large, as when the challenge is hashed")
}

/// Terms are not merged until they have to be.
#[derive(Clone, Default)]
pub struct Value {
    /// Each is a degree less `shift`, and a term. Wire 0 is the constant 1.
    terms: Vec<(i64, Term)>,
    /// So that Horner's rule takes linear time.
    shift: i64,
    /// No degree is higher.
    top: i64,
    /// Each is the number of a fraction, and its weight.
    fractions: Vec<(u32, Fr)>,
}

/// `(X^power − at)/scale`, which is not zero for any values of the free wires.
pub struct Pole {
    pub power: u64,
    pub at: Combination,
    pub scale: Fr,
}

/// By rising degree. None is zero.
type Coefficients = Vec<(u64, Combination)>;

impl Value {
    pub fn challenge() -> Self {
        Self { shift: 1, top: 1, ..Self::free(vec![(0, Fr::ONE)]) }
    }

    pub fn free(terms: Vec<Term>) -> Self {
        let terms = terms.into_iter().filter(|term| term.1 != Fr::ZERO);
        Self { terms: terms.map(|term| (0, term)).collect(), ..Self::default() }
    }

    pub fn fraction(number: u32, weight: Fr) -> Self {
        Self { fractions: vec![(number, weight)], ..Self::default() }
    }

    fn len(&self) -> usize {
        self.terms.len() + self.fractions.len()
    }

    pub fn scale(&mut self, factor: Fr, budget: &mut Budget) -> Result<()> {
        if factor != Fr::ONE {
            budget.spend(self.len())?;
            self.terms.iter_mut().for_each(|(_, term)| term.1 *= factor);
            self.fractions.iter_mut().for_each(|fraction| fraction.1 *= factor);
        }
        Ok(())
    }

    /// Adds `factor·other`. If it can, it moves the shorter into the longer.
    pub fn add(&mut self, other: Cow<Self>, factor: Fr, budget: &mut Budget) -> Result<()> {
        let other = match other {
            Cow::Owned(mut longer) if longer.len() > self.len() => {
                longer.scale(factor, budget)?;
                let shorter = std::mem::replace(self, longer);
                return self.add(Cow::Owned(shorter), Fr::ONE, budget);
            }
            other => other,
        };
        budget.spend(other.len())?;
        let gap = other.shift - self.shift;
        self.terms
            .extend(other.terms.iter().map(|&(at, (wire, k))| (at + gap, (wire, k * factor))));
        self.fractions.extend(other.fractions.iter().map(|&(number, k)| (number, k * factor)));
        self.top = self.top.max(other.top);
        Ok(())
    }

    /// `define` gives a wire for the product of two sums.
    pub fn times(
        mut self,
        mut other: Self,
        budget: &mut Budget,
        define: &mut dyn FnMut(&Combination, &Combination) -> Result<u32>,
    ) -> Result<Self> {
        let top =
            Some(self.top + other.top).filter(|&top| top <= MAX_DEGREE).ok_or_else(too_large)?;
        if self.as_monomial().is_some() {
            std::mem::swap(&mut self, &mut other);
        }
        let of_fractions = "it multiplies a fraction of the challenge by more than a constant";
        if let Some((degree, factor)) = other.as_monomial() {
            ensure!(degree == 0 || self.fractions.is_empty(), "{of_fractions}");
            self.scale(factor, budget)?;
            return Ok(Self { shift: self.shift + degree, top, ..self });
        }
        ensure!(self.fractions.is_empty() && other.fractions.is_empty(), "{of_fractions}");
        let (left, right) = (self.into_parts(budget)?.0, other.into_parts(budget)?.0);
        let (is_square, mut terms) = (left == right, Vec::new());
        for (i, (low, a)) in left.iter().enumerate() {
            for (j, (high, b)) in right.iter().enumerate().skip(if is_square { i } else { 0 }) {
                budget.spend(1 + a.terms.len() + b.terms.len())?;
                let times = if is_square && i != j { Fr::ONE.double() } else { Fr::ONE };
                let at_degree = |term: Term| ((low + high) as i64, term);
                match (a.terms.is_empty(), b.terms.is_empty()) {
                    (true, _) => terms.extend(b.times(times * a.constant).map(at_degree)),
                    (_, true) => terms.extend(a.times(times * b.constant).map(at_degree)),
                    _ => terms.push(at_degree((define(a, b)?, times))),
                }
            }
        }
        terms.retain(|(_, term)| term.1 != Fr::ZERO);
        Ok(Self { terms, top, ..Self::default() })
    }

    /// Its degree and its factor, if it is written as a constant times a power of `X`.
    fn as_monomial(&self) -> Option<(i64, Fr)> {
        match (&self.terms[..], &self.fractions[..]) {
            ([], []) => Some((0, Fr::ZERO)),
            (&[(at, (0, factor))], []) => Some((at + self.shift, factor)),
            _ => None,
        }
    }

    /// The polynomial, and the weight of each fraction that is left.
    pub fn into_parts(mut self, budget: &mut Budget) -> Result<(Coefficients, Vec<(u32, Fr)>)> {
        budget.spend(self.len())?;
        self.terms.sort_by_key(|term| term.0);
        let coefficients = self.terms.chunk_by(|a, b| a.0 == b.0).map(|own| {
            ((own[0].0 + self.shift) as u64, Combination::of(own.iter().map(|it| it.1).collect()))
        });
        let coefficients = coefficients.filter(|(_, sum)| *sum != Combination::default()).collect();
        self.fractions.sort_by_key(|fraction| fraction.0);
        let fractions = self.fractions.chunk_by(|a, b| a.0 == b.0);
        let fractions = fractions.map(|own| (own[0].0, own.iter().map(|it| it.1).sum::<Fr>()));
        Ok((coefficients, fractions.filter(|fraction| fraction.1 != Fr::ZERO).collect()))
    }

    /// As a denominator. Its leading coefficient is a constant, or some witness could make it zero.
    pub fn into_pole(self, budget: &mut Budget) -> Result<Pole> {
        let (mut coefficients, fractions) = self.into_parts(budget)?;
        match (coefficients.pop(), &coefficients[..], &fractions[..]) {
            (Some((power @ 1.., leading)), [] | [(0, _)], []) if leading.terms.is_empty() => {
                let scale = inverse(leading.constant);
                let at = coefficients.iter().flat_map(|(_, sum)| sum.times(-scale));
                Ok(Pole { power, at: Combination::of(at.collect()), scale })
            }
            _ => Err(malformed!("it divides by more than a power of the challenge less a value")),
        }
    }
}
