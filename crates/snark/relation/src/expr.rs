//! Writing a polynomial with `+`, `-` and `*`.

use std::iter::Sum;
use std::ops::{Add, Mul, Neg, Sub};
use std::sync::Arc;

use ark_ff::{AdditiveGroup, Field};

use crate::Fr;

const ZERO: Option<Fr> = Some(Fr::ZERO);
const ONE: Option<Fr> = Some(Fr::ONE);

/// A polynomial in one row. A clone is shared, and is computed once however often it is used.
#[derive(Clone, Debug)]
pub struct Expr(pub(crate) Arc<Term>);

#[derive(Debug)]
pub(crate) enum Term {
    Constant(Fr),
    Fixed(usize),
    Cell(usize),
    Add(Expr, Expr),
    Sub(Expr, Expr),
    Mul(Expr, Expr),
}

impl Expr {
    /// The same on every row.
    pub fn constant(value: impl Into<Fr>) -> Self {
        Self(Term::Constant(value.into()).into())
    }

    /// A fixed column.
    pub fn fixed(column: usize) -> Self {
        Self(Term::Fixed(column).into())
    }

    /// A cell. The wired ones come first, and then the local ones.
    pub fn cell(column: usize) -> Self {
        Self(Term::Cell(column).into())
    }

    /// By squaring.
    pub fn pow(&self, exponent: u32) -> Self {
        if exponent == 0 {
            return Self::constant(1);
        }
        let half = self.pow(exponent / 2);
        let even = half.clone() * half;
        if exponent.is_multiple_of(2) { even } else { even * self.clone() }
    }

    fn as_constant(&self) -> Option<Fr> {
        if let Term::Constant(value) = *self.0 { Some(value) } else { None }
    }
}

impl Add for Expr {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        match (self.as_constant(), other.as_constant()) {
            (Some(a), Some(b)) => Self::constant(a + b),
            (a, _) if a == ZERO => other,
            (_, b) if b == ZERO => self,
            _ => Self(Term::Add(self, other).into()),
        }
    }
}

impl Sub for Expr {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        match (self.as_constant(), other.as_constant()) {
            (Some(a), Some(b)) => Self::constant(a - b),
            (_, b) if b == ZERO => self,
            _ => Self(Term::Sub(self, other).into()),
        }
    }
}

impl Mul for Expr {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        match (self.as_constant(), other.as_constant()) {
            (Some(a), Some(b)) => Self::constant(a * b),
            (a, b) if a == ZERO || b == ONE => self,
            (a, b) if b == ZERO || a == ONE => other,
            _ => Self(Term::Mul(self, other).into()),
        }
    }
}

impl Neg for Expr {
    type Output = Self;

    fn neg(self) -> Self {
        Self::constant(0) - self
    }
}

impl Sum for Expr {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::constant(0), Add::add)
    }
}
