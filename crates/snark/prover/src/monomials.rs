//! A relation's gates as a sum of monomials in the cells, whose coefficients follow from a row's
//! fixed columns. The [rounds over lanes](crate::lanes) need them in this form.

use std::collections::BTreeMap;
use std::ops::{Add, Mul, Sub};

use ark_ff::{AdditiveGroup, Field};
use shardproof_relation::{Node, NodeId, Relation, limits::MAX_DEGREE, mix};
use shardproof_verifier::Fr;

use crate::program::Program;
use crate::symbolic::{Graph, Symbol};

/// Of all the gates together, and of all the nodes. Multiplying out can give exponentially many.
const MAX_OF_GATES: usize = 256;
const MAX_OF_NODES: usize = 1 << 14;

/// How many monomials the gates have, with none merged. `None` unless a chunk of this relation may have lanes.
pub(crate) fn count(relation: &Relation) -> Option<usize> {
    let polynomials = relation.polynomials();
    let (degrees, mut counts, mut total) = (polynomials.degrees_in_cells(), Vec::new(), 0);
    for (id, node) in polynomials.ids().zip(polynomials.nodes()) {
        let of = |id: NodeId| counts[id.index()];
        let count: usize = match *node {
            _ if degrees[id] == 0 => 1,
            // A node that no gate uses may have any degree, and a monomial lists all its factors.
            _ if degrees[id] > MAX_DEGREE => return None,
            Node::Add(a, b) | Node::Sub(a, b) => of(a) + of(b),
            Node::Mul(a, b) => of(a) * of(b),
            _ => 1,
        };
        total += count;
        (total <= MAX_OF_NODES).then(|| counts.push(count))?;
    }
    let of_gates = relation.gates().iter().map(|gate| counts[gate.polynomial.index()]).sum();
    (relation.allows_lanes() && of_gates <= MAX_OF_GATES).then_some(of_gates)
}

/// The gates, mixed by `θ`.
pub(crate) struct Monomials {
    /// Each monomial's cells, with their exponents.
    pub factors: Vec<Vec<(usize, usize)>>,
    /// From a row's fixed columns and then a weight, to that multiple of each monomial's coefficient.
    pub coefficients: Program,
}

impl Monomials {
    /// The relation must have a [`count`].
    pub fn new(relation: &Relation, theta: Fr) -> Self {
        let (graph, fixed) = (&Graph::default(), relation.columns().fixed);
        let (inputs, zero) = (graph.inputs(fixed + 1), graph.constant(Fr::ZERO));
        let term = |cells, coefficient| Expanded { zero, terms: [(cells, coefficient)].into() };
        let constant = |value| term(Vec::new(), graph.constant(value));
        let nodes = relation.polynomials().evaluate(
            constant,
            |column| term(Vec::new(), inputs[column]),
            |cell| term(vec![cell], graph.constant(Fr::ONE)),
        );
        let gates = relation.gates().iter().map(|gate| nodes.at(gate.polynomial));
        let split = |(cells, coefficient): (Vec<usize>, _)| {
            let runs = cells.chunk_by(|a, b| a == b).map(|run| (run[0], run.len()));
            (runs.collect(), inputs[fixed] * coefficient)
        };
        let (factors, outputs): (_, Vec<_>) =
            mix(gates, theta, constant).terms.into_iter().map(split).unzip();
        Self { factors, coefficients: graph.compile(&inputs, &outputs) }
    }
}

/// A polynomial in the cells. A monomial is a sorted list of them.
#[derive(Clone)]
struct Expanded<'a> {
    zero: Symbol<'a>,
    terms: BTreeMap<Vec<usize>, Symbol<'a>>,
}

impl<'a> Expanded<'a> {
    fn with(
        mut self,
        terms: impl IntoIterator<Item = (Vec<usize>, Symbol<'a>)>,
        join: fn(Symbol<'a>, Symbol<'a>) -> Symbol<'a>,
    ) -> Self {
        for (cells, coefficient) in terms {
            let sum = self.terms.entry(cells).or_insert(self.zero);
            *sum = join(*sum, coefficient);
        }
        self
    }
}

impl Add for Expanded<'_> {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.with(other.terms, Add::add)
    }
}

impl Sub for Expanded<'_> {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.with(other.terms, Sub::sub)
    }
}

impl Mul for Expanded<'_> {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let pairs = self.terms.iter().flat_map(|a| other.terms.iter().map(move |b| (a, b)));
        let products = pairs.map(|(a, b)| {
            let mut cells = [&a.0[..], b.0].concat();
            cells.sort_unstable();
            (cells, *a.1 * *b.1)
        });
        Self { zero: self.zero, terms: BTreeMap::new() }.with(products, Add::add)
    }
}
