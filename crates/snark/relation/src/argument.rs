//! What the sum-check sums. With `mix(x, c) = Σ c^i·x_i`, the constraints on a row are, in order:
//!
//! ```text
//! each gate      mix(its value for each witness, δ)
//! each group     h·Π d_j − Σ mult_j·Π_{k≠j} d_k,   d_j = β + mix(cell j of each witness, δ) + γ·addr_j
//! the table      t·(β + mix(tuple, γ)) − selector·count
//! each lookup    g·(β + mix(tuple, γ)) − selector,   for each witness in turn
//!
//! summand = eq·mix(constraints, α) + α^(number of constraints)·(Σ h + α·(Σ g − t))
//! ```
//!
//! So each helper is a sum of fractions. Over all rows, `Σ h` cancels the verifier's own reads of the
//! public inputs exactly when all cells of each variable hold one value, and `Σ g = Σ t` exactly when
//! every tuple that is read is in the table.

use ark_ff::{AdditiveGroup, Field};

use crate::{Entry, Fr, Layout, Relation, Ring, Values};

/// `Σ challenge^i·values_i`.
pub fn mix<T: Ring>(
    values: impl IntoIterator<Item = T>,
    challenge: Fr,
    lift: impl Fn(Fr) -> T,
) -> T {
    let powers = std::iter::successors(Some(challenge), |power| Some(*power * challenge));
    let mut values = values.into_iter();
    let first = values.next().unwrap_or_else(|| lift(Fr::ZERO));
    values.zip(powers).fold(first, |sum, (value, power)| sum + lift(power) * value)
}

/// The challenges that follow the wires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Wiring {
    /// The point at which the sums of fractions are tested.
    pub beta: Fr,
    /// Ties a cell's value to its address, and the values of a tuple to each other.
    pub gamma: Fr,
    /// Mixes the witnesses.
    pub delta: Fr,
}

impl Wiring {
    /// `β + Σ γ^i·tuple_i`. A wired cell's tuple is its mixed value and its address.
    pub fn denominator<T: Ring>(
        &self,
        tuple: impl IntoIterator<Item = T>,
        lift: impl Fn(Fr) -> T,
    ) -> T {
        lift(self.beta) + mix(tuple, self.gamma, &lift)
    }

    /// The denominator of a lookup's entry, or of the table's.
    pub fn of_entry<T: Ring>(&self, entry: &Entry, row: &Values<T>, lift: impl Fn(Fr) -> T) -> T {
        self.denominator(entry.tuple.iter().map(|&node| row.at(node)), lift)
    }
}

/// A relation for some number of witnesses, and the challenges that make one sum of it. Its methods
/// take a row of all the layout's columns, and `lift` takes a scalar into their ring.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each is what its name says")]
pub struct Argument<'a> {
    pub relation: &'a Relation,
    pub layout: Layout,
    pub wiring: Wiring,
    pub alpha: Fr,
}

impl Argument<'_> {
    /// One row's term of the sum, where `eq` is `eq(z, x)` for that row. It is for a proof without
    /// lanes, in which the gates have no challenges of their own.
    pub fn summand(&self, row: &[Fr], eq: Fr) -> Fr {
        let [gates, helpers, balance] = self.parts(row, self.alpha);
        eq * (gates + helpers) + balance
    }

    /// The summand's three terms, without their factors `eq`: the gates mixed by `theta`, the
    /// helpers' constraints, and the balance. The last two have their powers of `α`.
    pub fn parts(&self, row: &[Fr], theta: Fr) -> [Fr; 3] {
        let lift = |scalar| scalar;
        let witnesses = self.witnesses(row, lift);
        let gates = self.relation.gates().iter().map(|gate| {
            mix(witnesses.iter().map(|values| values[gate.polynomial]), self.wiring.delta, lift)
        });
        let helpers = mix(self.helper_constraints(row, &witnesses, lift), self.alpha, lift);
        [
            mix(gates, theta, lift),
            self.alpha.pow([self.relation.gates().len() as u64]) * helpers,
            self.balance_weight() * self.balance(&row[self.layout.helpers()], lift),
        ]
    }

    /// The relation's polynomials, for each witness.
    pub fn witnesses<T: Ring>(&self, row: &[T], lift: impl Fn(Fr) -> T) -> Vec<Values<T>> {
        let evaluate = |witness| {
            let cells = &row[self.layout.cells(witness)];
            self.relation.polynomials().evaluate(&lift, |i| row[i].clone(), |j| cells[j].clone())
        };
        (0..self.layout.witnesses()).map(evaluate).collect()
    }

    /// The constraints that follow the gates: one for each helper, in their order.
    pub fn helper_constraints<T: Ring>(
        &self,
        row: &[T],
        witnesses: &[Values<T>],
        lift: impl Fn(Fr) -> T,
    ) -> Vec<T> {
        let Self { relation, layout, wiring, .. } = self;
        let (addresses, mults) = (&row[layout.addresses()], &row[layout.mults()]);
        let mut constraints = Vec::new();
        for (group, helper) in layout.groups().zip(&row[layout.wiring_helpers()]) {
            let (mut constraint, mut earlier) = (helper.clone(), lift(Fr::ONE));
            for j in group {
                let cells = (0..layout.witnesses()).map(|l| row[layout.cells(l)][j].clone());
                let tuple = [mix(cells, wiring.delta, &lift), addresses[j].clone()];
                let denominator = wiring.denominator(tuple, &lift);
                constraint = constraint * denominator.clone() - mults[j].clone() * earlier.clone();
                earlier = earlier * denominator;
            }
            constraints.push(constraint);
        }
        if let Some(table) = relation.table() {
            let [helper, count] =
                [layout.table_helpers(), layout.counts()].map(|at| &row[at.start]);
            let numerator = witnesses[0].at(table.selector) * count.clone();
            let denominator = wiring.of_entry(table, &witnesses[0], &lift);
            constraints.push(helper.clone() * denominator - numerator);
        }
        for (witness, values) in witnesses.iter().enumerate() {
            for (lookup, helper) in
                relation.lookups().iter().zip(&row[layout.lookup_helpers(witness)])
            {
                let denominator = wiring.of_entry(&lookup.entry, values, &lift);
                constraints.push(helper.clone() * denominator - values.at(lookup.entry.selector));
            }
        }
        constraints
    }

    /// `Σ h + α·(Σ g − t)`, from the helpers alone.
    pub fn balance<T: Ring>(&self, helpers: &[T], lift: impl Fn(Fr) -> T) -> T {
        let sum = |part: &[T]| part.iter().cloned().fold(lift(Fr::ZERO), T::add);
        let (wiring, rest) = helpers.split_at(self.layout.wiring_helpers().len());
        let (table, lookups) = rest.split_at(self.layout.table_helpers().len());
        sum(wiring) + lift(self.alpha) * (sum(lookups) - sum(table))
    }

    /// The power of `α` after those of the constraints.
    pub fn balance_weight(&self) -> Fr {
        self.alpha.pow([(self.relation.gates().len() + self.layout.helpers().len()) as u64])
    }
}
