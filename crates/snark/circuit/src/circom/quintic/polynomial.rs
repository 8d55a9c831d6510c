//! Sparse polynomials of degree at most 5, and the cells that they need.

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;

use super::{CELLS, POWER_CELLS, PRODUCT_CELLS};

/// Its variables, falling, and then zeros.
pub type Monomial = [u32; 5];
pub type Term = (Monomial, Fr);
/// With the monomials rising, and no coefficient zero. An equation is one that must be zero.
pub type Polynomial = Vec<Term>;

pub const ONE: Monomial = [0; 5];

pub fn linear(variable: u32) -> Monomial {
    [variable, 0, 0, 0, 0]
}

pub fn degree(monomial: &Monomial) -> usize {
    monomial.iter().take_while(|&&variable| variable != 0).count()
}

/// Whether it is neither a constant, nor a variable, nor a fifth power.
pub fn is_product(monomial: &Monomial) -> bool {
    monomial[1] != 0 && monomial[4] != monomial[0]
}

/// `None` if the degree would be over 5.
pub fn times(a: &Monomial, b: &Monomial) -> Option<Monomial> {
    let (mut product, (i, j)) = (*a, (degree(a), degree(b)));
    product.get_mut(i..i + j)?.copy_from_slice(&b[..j]);
    product[..i + j].sort_unstable_by(|x, y| y.cmp(x));
    Some(product)
}

/// Adds up any terms.
pub fn tidy<K: Ord + Copy>(mut terms: Vec<(K, Fr)>) -> Vec<(K, Fr)> {
    terms.sort_by_key(|term| term.0);
    terms.dedup_by(|later, kept| {
        if later.0 == kept.0 {
            kept.1 += later.1;
        }
        later.0 == kept.0
    });
    terms.retain(|term| term.1 != Fr::ZERO);
    terms
}

pub fn scaled<K: Copy>(terms: &[(K, Fr)], factor: Fr) -> impl Iterator<Item = (K, Fr)> {
    terms.iter().map(move |&(key, coefficient)| (key, coefficient * factor))
}

/// `terms + factor·other`.
pub fn plus<K: Ord + Copy>(terms: &[(K, Fr)], factor: Fr, other: &[(K, Fr)]) -> Vec<(K, Fr)> {
    tidy(terms.iter().copied().chain(scaled(other, factor)).collect())
}

/// Rising.
pub fn variables(terms: &[Term]) -> Vec<u32> {
    let mut all = Vec::with_capacity(terms.len() + 4);
    terms.iter().for_each(|(monomial, _)| all.extend(&monomial[..degree(monomial)]));
    all.sort_unstable();
    all.dedup();
    all
}

/// The coefficient of a variable, if it is in no other term. An equation can then be solved for it.
pub fn slope(terms: &[Term], variable: u32) -> Option<Fr> {
    let mut own = terms.iter().filter(|term| term.0.contains(&variable));
    own.next().filter(|term| term.0 == linear(variable) && own.next().is_none()).map(|term| term.1)
}

/// The variables that some terms need in a row.
#[derive(Clone, Copy, Default)]
pub struct Slots {
    /// First the factors, with repeats. Then the others that have a fifth power, and then the rest.
    variables: [u32; CELLS],
    /// Where each of those parts ends.
    pub factors: usize,
    pub powers: usize,
    len: usize,
}

impl Slots {
    /// `None` if the terms do not fit in one row.
    pub fn of(terms: &[Term]) -> Option<Self> {
        let mut slots = Self::of_factors(terms)?;
        for (monomial, _) in terms {
            slots.include(monomial[4], 1, POWER_CELLS)?;
        }
        slots.powers = slots.len;
        for (monomial, _) in terms {
            slots.include(monomial[0], 1, CELLS)?;
        }
        Some(slots)
    }

    /// For the products alone.
    pub fn of_factors(terms: &[Term]) -> Option<Self> {
        let mut slots = Self::default();
        for (monomial, _) in terms.iter().filter(|term| is_product(&term.0)) {
            for (at, variable) in monomial.iter().enumerate() {
                let copies = monomial[..=at].iter().filter(|&it| it == variable).count();
                slots.include(*variable, copies, PRODUCT_CELLS)?;
            }
        }
        slots.factors = slots.len;
        Some(slots)
    }

    pub fn variables(&self) -> &[u32] {
        &self.variables[..self.len]
    }

    fn include(&mut self, variable: u32, copies: usize, room: usize) -> Option<()> {
        if variable != 0 && self.variables().iter().filter(|&&it| it == variable).count() < copies {
            *self.variables[..room].get_mut(self.len)? = variable;
            self.len += 1;
        }
        Some(())
    }
}

/// About how many rows an equation takes, and how many cells it fills apart from partial sums.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(usize, usize);

impl Size {
    /// `None` if its products do not fit in one row.
    pub fn if_compact(equation: &[Term]) -> Option<Self> {
        let cells = match Slots::of(equation) {
            Some(slots) => slots.len,
            None => {
                let (factors, all) = (Slots::of_factors(equation)?, variables(equation));
                let others = all.iter().filter(|it| !factors.variables().contains(it)).count();
                (factors.len + others).max(CELLS + 1)
            }
        };
        let more_rows = cells.saturating_sub(CELLS).div_ceil(CELLS - 2);
        Some(Self(usize::from(!equation.is_empty()) + more_rows, cells))
    }

    pub fn of_all<'a>(equations: impl Iterator<Item = &'a Polynomial>) -> Self {
        let spread = |it: &Polynomial| Self(2 + it.len() / 8, it.len() + 2);
        let sizes = equations.map(|it| Self::if_compact(it).unwrap_or_else(|| spread(it)));
        sizes.fold(Self::default(), Self::and)
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0 + other.0, self.1 + other.1)
    }
}
