//! A bound wire, as a function of the challenge: a polynomial in `X` whose coefficients are sums of
//! free wires, plus a weighted sum of fractions.

use std::borrow::Cow;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::{Combination, Result, Term, ensure, malformed};

use super::budget::{Budget, too_large};
use super::products::{Factor, Multiplier, Product};

/// Far below the modulus, so that a random challenge tells two values apart.
const MAX_DEGREE: i64 = 1 << 40;

/// Terms are not merged, and polynomials of limbs are not multiplied, until they have to be.
#[derive(Clone, Default)]
pub struct Value {
    /// Each is a degree less `shift`, and a term. Wire 0 is the constant 1.
    terms: Vec<(i64, Term)>,
    products: Vec<Pending>,
    /// So that Horner's rule takes linear time.
    shift: i64,
    /// No degree is higher.
    top: i64,
    /// Each is the number of a fraction, and its weight.
    fractions: Vec<(u32, Fr)>,
}

/// `X^(low + shift)` times a product of polynomials in `X^step`.
#[derive(Clone)]
struct Pending {
    low: i64,
    step: i64,
    product: Product,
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
        Self { shift: 1, top: 1, ..Self::free([(0, Fr::ONE)].into_iter()) }
    }

    pub fn free(terms: impl Iterator<Item = Term>) -> Self {
        let terms = terms.filter(|term| term.1 != Fr::ZERO);
        Self { terms: terms.map(|term| (0, term)).collect(), ..Self::default() }
    }

    pub fn fraction(number: u32, weight: Fr) -> Self {
        Self { fractions: vec![(number, weight)], ..Self::default() }
    }

    fn len(&self) -> usize {
        self.terms.len() + self.products.len() + self.fractions.len()
    }

    pub fn scale(&mut self, factor: Fr, budget: &mut Budget) -> Result<()> {
        if factor != Fr::ONE {
            budget.spend(self.len())?;
            self.terms.iter_mut().for_each(|(_, term)| term.1 *= factor);
            self.products.iter_mut().for_each(|it| it.product.weight *= factor);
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
        self.products.extend(other.products.iter().cloned().map(|mut own| {
            own.low += gap;
            own.product.weight *= factor;
            own
        }));
        self.fractions.extend(other.fractions.iter().map(|&(number, k)| (number, k * factor)));
        self.top = self.top.max(other.top);
        Ok(())
    }

    pub fn times(mut self, mut other: Self, multiplier: &mut Multiplier) -> Result<Self> {
        let top =
            Some(self.top + other.top).filter(|&top| top <= MAX_DEGREE).ok_or_else(too_large)?;
        if self.as_monomial().is_some() {
            std::mem::swap(&mut self, &mut other);
        }
        let of_fractions = "it multiplies a fraction of the challenge by more than a constant";
        if let Some((degree, factor)) = other.as_monomial() {
            ensure!(degree == 0 || self.fractions.is_empty(), "{of_fractions}");
            self.scale(factor, &mut multiplier.budget)?;
            return Ok(Self { shift: self.shift + degree, top, ..self });
        }
        ensure!(self.fractions.is_empty() && other.fractions.is_empty(), "{of_fractions}");
        let (left, right) = (self.into_parts(multiplier)?.0, other.into_parts(multiplier)?.0);
        if let Some(pending) = Pending::of([&left, &right], multiplier) {
            return Ok(Self { products: vec![pending], top, ..Self::default() });
        }
        let (mut terms, mut own) = (Vec::new(), Vec::new());
        for (low, a) in &left {
            for (high, b) in &right {
                multiplier.multiply(Fr::ONE, [a, b], &mut own)?;
                terms.extend(own.drain(..).map(|term| ((low + high) as i64, term)));
            }
        }
        terms.retain(|(_, term)| term.1 != Fr::ZERO);
        Ok(Self { terms, top, ..Self::default() })
    }

    /// Its degree and its factor, if it is written as a constant times a power of `X`.
    fn as_monomial(&self) -> Option<(i64, Fr)> {
        match (&self.terms[..], self.len()) {
            (_, 0) => Some((0, Fr::ZERO)),
            (&[(at, (0, factor))], 1) => Some((at + self.shift, factor)),
            _ => None,
        }
    }

    /// The polynomial, and the weight of each fraction that is left.
    pub fn into_parts(
        mut self,
        multiplier: &mut Multiplier,
    ) -> Result<(Coefficients, Vec<(u32, Fr)>)> {
        multiplier.budget.spend(self.len())?;
        self.products.sort_by_key(Pending::shape);
        for alike in self.products.chunk_by(|a, b| a.shape() == b.shape()) {
            let products = Vec::from_iter(alike.iter().map(|it| it.product.clone()));
            let degrees = (0..).map(|at| alike[0].low + at * alike[0].step);
            for (terms, degree) in multiplier.sum(&products)?.into_iter().zip(degrees) {
                self.terms.extend(terms.into_iter().map(|term| (degree, term)));
            }
        }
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
    pub fn into_pole(self, multiplier: &mut Multiplier) -> Result<Pole> {
        let (mut coefficients, fractions) = self.into_parts(multiplier)?;
        match (coefficients.pop(), &coefficients[..], &fractions[..]) {
            (Some((power @ 1.., leading)), [] | [(0, _)], []) if leading.terms.is_empty() => {
                let scale = multiplier.inverse(leading.constant);
                let at = coefficients.iter().flat_map(|(_, sum)| sum.times(-scale));
                Ok(Pole { power, at: Combination::of(at.collect()), scale })
            }
            _ => Err(malformed!("it divides by more than a power of the challenge less a value")),
        }
    }
}

impl Pending {
    /// `None` unless both have a wire in each of their coefficients, and those are evenly spaced.
    fn of(mut factors: [&Coefficients; 2], multiplier: &mut Multiplier) -> Option<Self> {
        factors.sort_by_key(|it| it.len());
        let step = factors[0].get(1)?.0 - factors[0][0].0;
        let are_limbs = |all: &&Coefficients| {
            all.iter().all(|(_, sum)| !sum.terms.is_empty())
                && all.windows(2).all(|pair| pair[1].0 - pair[0].0 == step)
        };
        factors.iter().all(are_limbs).then_some(())?;
        // A multiple of a polynomial then has the same sums as the polynomial.
        let scales = factors.map(|all| all[0].1.terms[0].1);
        let scaled = |side: usize| -> Factor {
            let by = multiplier.inverse(scales[side]);
            factors[side].iter().map(|(_, sum)| Combination::of(sum.times(by).collect())).collect()
        };
        let product = Product { weight: scales[0] * scales[1], factors: [0, 1].map(scaled) };
        Some(Self { low: (factors[0][0].0 + factors[1][0].0) as i64, step: step as i64, product })
    }

    fn shape(&self) -> (i64, i64, [usize; 2]) {
        (self.low, self.step, self.product.lengths())
    }
}
