//! Constraints `A·B = C`, in whatever file holds them. The conversion reads them one at a time.

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;

use crate::Result;

/// A wire and its coefficient.
pub type Term = (u32, Fr);

/// `constant + Σ coefficient·wire`, with the wires rising and no coefficient zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named")]
pub struct Combination {
    pub constant: Fr,
    pub terms: Vec<Term>,
}

impl Combination {
    /// Adds up any terms. Wire 0 is the constant 1.
    pub fn of(mut terms: Vec<Term>) -> Self {
        terms.sort_by_key(|&(wire, _)| wire);
        terms.dedup_by(|later, kept| {
            if later.0 == kept.0 {
                kept.1 += later.1;
            }
            later.0 == kept.0
        });
        let constant = if matches!(terms[..], [(0, _), ..]) { terms.remove(0).1 } else { Fr::ZERO };
        terms.retain(|&(_, coefficient)| coefficient != Fr::ZERO);
        Self { constant, terms }
    }

    /// Its terms, after the constant unless that is zero.
    pub fn with_constant(mut self) -> Vec<Term> {
        if self.constant != Fr::ZERO {
            self.terms.insert(0, (0, self.constant));
        }
        self.terms.shrink_to_fit();
        self.terms
    }

    /// The terms of `factor·self`, the constant among them.
    pub fn times(&self, factor: Fr) -> impl Iterator<Item = Term> {
        let all = self.terms.iter().copied().chain([(0, self.constant)]);
        all.map(move |(wire, coefficient)| (wire, factor * coefficient))
    }
}

/// Where a constraint is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Located {
    /// What messages call it. No two constraints have the same.
    pub number: u32,
    /// Constraints become rows in the order of this, and then of their numbers.
    pub highest_wire: u32,
    /// It means something only to the [`Constraints`] that gave it.
    pub offset: usize,
}

/// An R1CS. Wire 0 is the constant 1, and the public wires follow it.
pub trait Constraints: Sync {
    /// The constant included. Every term's wire is below this.
    fn wires(&self) -> u32;

    /// How many wires are public.
    fn public(&self) -> u32;

    /// Whether the quintic layout looks for long sums that nearly repeat earlier ones. It does not in
    /// .r1cs files, whose rows were frozen before it could. See `journal/gnark-rows.md`.
    fn repeats_sums(&self) -> bool {
        false
    }

    /// Every constraint, in the order of their numbers.
    fn locate(&self) -> Result<Vec<Located>>;

    /// Gives `each` the wire of every term of a constraint.
    fn wires_of(&self, at: Located, each: &mut dyn FnMut(u32)) -> Result<()>;

    /// A constraint's `[A, B, C]`.
    fn read(&self, at: Located) -> Result<[Combination; 3]>;
}
