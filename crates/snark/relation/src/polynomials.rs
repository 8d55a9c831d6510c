//! Polynomials in one row, as a list of operations in which each uses only earlier ones.

use std::ops::{Add, Index, Mul, Sub};

use crate::Fr;

/// Whatever polynomials can be evaluated over: scalars, degrees, or code that computes them.
pub trait Ring: Clone + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> {}

impl<T: Clone + Add<Output = T> + Sub<Output = T> + Mul<Output = T>> Ring for T {}

/// The position of a node, and so the polynomial that it computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub(crate) u16);

impl NodeId {
    /// Its place among [`Polynomials::nodes`].
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// One operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "each is what its name says")]
pub enum Node {
    Constant(Fr),
    Fixed(u16),
    /// The wired cells come first, and then the local ones.
    Cell(u16),
    Add(NodeId, NodeId),
    Sub(NodeId, NodeId),
    Mul(NodeId, NodeId),
}

/// All the polynomials of a relation. What several have in common is computed once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Polynomials(pub(crate) Vec<Node>);

impl Polynomials {
    /// In the order in which they can be computed.
    pub fn nodes(&self) -> &[Node] {
        &self.0
    }

    /// The position of each node.
    pub fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.0.len() as u16).map(NodeId)
    }

    /// Every polynomial on one row, given the values of constants, fixed columns and cells.
    pub fn evaluate<T: Ring>(
        &self,
        constant: impl Fn(Fr) -> T,
        fixed: impl Fn(usize) -> T,
        cell: impl Fn(usize) -> T,
    ) -> Values<T> {
        let mut values = Values(Vec::with_capacity(self.0.len()));
        for node in &self.0 {
            let value = match *node {
                Node::Constant(value) => constant(value),
                Node::Fixed(column) => fixed(column.into()),
                Node::Cell(column) => cell(column.into()),
                Node::Add(a, b) => values.at(a) + values.at(b),
                Node::Sub(a, b) => values.at(a) - values.at(b),
                Node::Mul(a, b) => values.at(a) * values.at(b),
            };
            values.0.push(value);
        }
        values
    }

    /// Upper bounds on the degrees in the cells alone. Zero means that no cell is read.
    pub fn degrees_in_cells(&self) -> Values<usize> {
        self.degrees(0)
    }

    /// The same, where a fixed column counts as `fixed`.
    pub(crate) fn degrees(&self, fixed: usize) -> Values<usize> {
        let degrees = self.evaluate(|_| Degree(0), |_| Degree(fixed), |_| Degree(1));
        Values(degrees.0.into_iter().map(|degree| degree.0).collect())
    }
}

/// The value of each polynomial.
#[derive(Clone, Debug)]
pub struct Values<T>(Vec<T>);

impl<T: Clone> Values<T> {
    /// The value of one.
    pub fn at(&self, node: NodeId) -> T {
        self[node].clone()
    }
}

impl<T> Index<NodeId> for Values<T> {
    type Output = T;

    fn index(&self, node: NodeId) -> &T {
        &self.0[node.index()]
    }
}

#[derive(Clone, Copy)]
struct Degree(usize);

impl Add for Degree {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.max(other.0))
    }
}

impl Sub for Degree {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.max(other.0))
    }
}

impl Mul for Degree {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}
