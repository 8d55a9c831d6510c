//! Splitting a gate into `offset + slope·cell`, over any ring.

use std::num::Wrapping;

use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::{R1csLayout, lookup_layout};
use shardproof_relation::limits::MAX_CELLS;
use shardproof_relation::{Node, NodeId, Relation, Ring};
use shardproof_verifier::Fr;

use super::{Method, Solution};
use crate::program::Program;
use crate::symbolic::Graph;

/// The most nodes of a gate that may depend on the cell that it is solved for, with the gate written
/// out as a tree.
const MAX_DEPENDENT_NODES: usize = 64;

/// Shards of any other relation were cut without this, and must come out the same. Adding a relation
/// here changes the chunk function, and so takes new tags for requests.
pub(crate) fn solves_past_powers(relation: &Relation) -> bool {
    R1csLayout::of(relation) == Some(R1csLayout::Quintic) || *relation == *lookup_layout::RELATION
}

pub(super) struct Solver<'a> {
    relation: &'a Relation,
    /// For each node, the cells that it reads.
    reads: Vec<CellSet>,
    /// The same, without the [powers](Self::power_selector) that are left out.
    reads_outside_powers: Vec<CellSet>,
    /// Each such power, with its fixed column.
    powers: Vec<(NodeId, NodeId)>,
}

impl<'a> Solver<'a> {
    pub fn new(relation: &'a Relation) -> Self {
        Self::with(relation, solves_past_powers(relation))
    }

    pub fn with(relation: &'a Relation, leaves_out_powers: bool) -> Self {
        let polynomials = relation.polynomials();
        let mut powers = Vec::new();
        if leaves_out_powers {
            let degrees = polynomials.degrees_in_cells();
            powers.extend(polynomials.ids().filter_map(|id| {
                match polynomials.nodes()[id.index()] {
                    Node::Mul(a, b) if [degrees[a], degrees[b]] == [0, 4] => Some((id, a)),
                    _ => None,
                }
            }));
        }
        let [reads, reads_outside_powers] = [&[][..], &powers].map(|left_out| {
            let mut reads: Vec<CellSet> = Vec::new();
            for (id, node) in polynomials.ids().zip(polynomials.nodes()) {
                reads.push(match *node {
                    _ if left_out.iter().any(|power| power.0 == id) => CellSet::default(),
                    Node::Constant(_) | Node::Fixed(_) => CellSet::default(),
                    Node::Cell(cell) => CellSet::from_iter([cell]),
                    Node::Add(a, b) | Node::Sub(a, b) | Node::Mul(a, b) => {
                        reads[a.index()].union(&reads[b.index()])
                    }
                });
            }
            reads
        });
        Self { relation, reads, reads_outside_powers, powers }
    }

    /// A step leaves out the power of the cell that it solves for. So it is right only on rows where
    /// this fixed column is zero.
    pub fn power_selector(&self, cell: u16) -> Option<NodeId> {
        self.powers.iter().find(|power| self.reads[power.0.index()].has(cell)).map(|power| power.1)
    }

    pub fn read_by(&self, gate: u16) -> &CellSet {
        &self.reads[self.relation.gates()[usize::from(gate)].polynomial.index()]
    }

    /// Whether each gate exists and is linear in its cell, which no earlier gate of the method reads.
    pub fn can_run(&self, method: &Method) -> bool {
        let mut earlier = CellSet::default();
        method.solutions().iter().all(|&solution @ Solution { gate, cell }| {
            let exists = usize::from(gate) < self.relation.gates().len()
                && usize::from(cell) < self.relation.columns().cells();
            if !exists || earlier.has(cell) || !self.read_by(gate).has(cell) {
                return false;
            }
            earlier = earlier.union(self.read_by(gate));
            self.split(solution, &|_| Wrapping(0u8), &|_| Wrapping(0)).is_some()
        })
    }

    /// The offset and the slope, given the value of each node that does not read the cell.
    /// `None` if the gate multiplies the cell by itself, or has too many nodes that depend on it.
    pub fn split<T: Ring>(
        &self,
        Solution { gate, cell }: Solution,
        value: &impl Fn(NodeId) -> T,
        constant: &impl Fn(Fr) -> T,
    ) -> Option<[T; 2]> {
        let root = self.relation.gates()[usize::from(gate)].polynomial;
        self.split_node(root, cell, value, constant, &mut { MAX_DEPENDENT_NODES })
    }

    fn split_node<T: Ring>(
        &self,
        at: NodeId,
        cell: u16,
        value: &impl Fn(NodeId) -> T,
        constant: &impl Fn(Fr) -> T,
        budget: &mut usize,
    ) -> Option<[T; 2]> {
        let depends = |node: NodeId| self.reads[node.index()].has(cell);
        if !depends(at) {
            return Some([value(at), constant(Fr::ZERO)]);
        }
        if self.powers.iter().any(|power| power.0 == at) {
            return Some([Fr::ZERO; 2].map(constant));
        }
        let is_flat = |node: NodeId| !self.reads_outside_powers[node.index()].has(cell);
        *budget = budget.checked_sub(1)?;
        let mut split = |node| self.split_node(node, cell, value, constant, budget);
        Some(match self.relation.polynomials().nodes()[at.index()] {
            Node::Add(a, b) => zip(split(a)?, split(b)?, T::add),
            Node::Sub(a, b) => zip(split(a)?, split(b)?, T::sub),
            Node::Mul(a, b) if !depends(a) => split(b)?.map(|part| value(a) * part),
            Node::Mul(a, b) if !depends(b) => split(a)?.map(|part| part * value(b)),
            Node::Mul(a, b) if is_flat(b) => {
                let [factor, _] = split(b)?;
                split(a)?.map(|part| part * factor.clone())
            }
            Node::Mul(..) => return None,
            _ => [Fr::ZERO, Fr::ONE].map(constant),
        })
    }

    /// From a row's fixed columns and cells to the new value of each cell of a direct method, or to
    /// the numerator and the denominator of a division. The method must be one that [can run](Self::can_run).
    /// It is for rows that have the fixed values that are `known`.
    pub fn program(&self, method: &Method, known: impl Fn(usize) -> Option<Fr>) -> Program {
        let graph = Graph::default();
        let (row, values) = graph.row_knowing(self.relation, known);
        let fraction = |solution| {
            let split = self.split(solution, &|node| values[node], &|value| graph.constant(value));
            let [offset, slope] = split.expect("the gate is linear in the cell");
            [graph.constant(Fr::ZERO) - offset, slope]
        };
        let solutions = match method {
            Method::Division(solution) => return graph.compile(&row, &fraction(*solution)),
            Method::Direct(solutions) => solutions,
        };
        let fractions = solutions.iter().map(|&solution| fraction(solution));
        let outputs: Vec<_> = fractions.map(|[numerator, slope]| numerator * slope).collect();
        for (solution, &output) in solutions.iter().zip(&outputs) {
            row[self.relation.columns().fixed + usize::from(solution.cell)].define(output);
        }
        graph.compile(&row, &outputs)
    }

    /// From a row to those of its gates that might not be zero, once `method` has run on it.
    ///
    /// A direct solution sets its cell to `−offset·slope`, which leaves `offset·(1 − slope²)` and the
    /// powers that it left out. No later solution of the method changes what that gate reads.
    pub fn unsolved(
        &self,
        method: Option<&Method>,
        known: impl Fn(usize) -> Option<Fr>,
    ) -> Program {
        let graph = Graph::default();
        let (row, values) = graph.row_knowing(self.relation, known);
        let is_zero = |node: NodeId| values[node].as_constant() == Some(Fr::ZERO);
        let is_exact = |solution: &&Solution| {
            let split = self.split(**solution, &|node| values[node], &|it| graph.constant(it));
            let reads_cell = |power: NodeId| self.reads[power.index()].has(solution.cell);
            split.and_then(|[_, slope]| slope.as_constant()).is_some_and(|it| it * it == Fr::ONE)
                && self.powers.iter().all(|&(power, _)| !reads_cell(power) || is_zero(power))
        };
        let solutions = match method {
            Some(Method::Direct(solutions)) => &solutions[..],
            _ => &[],
        };
        let mut gates = Vec::from_iter(self.relation.gates().iter().map(|it| Some(it.polynomial)));
        solutions.iter().filter(is_exact).for_each(|it| gates[usize::from(it.gate)] = None);
        let left = gates.into_iter().flatten().filter(|&gate| !is_zero(gate));
        graph.compile(&row, &Vec::from_iter(left.map(|gate| values[gate])))
    }
}

fn zip<T>([a, b]: [T; 2], [c, d]: [T; 2], join: impl Fn(T, T) -> T) -> [T; 2] {
    [join(a, c), join(b, d)]
}

/// Some of a row's cells.
#[derive(Clone, Copy, Default)]
pub(super) struct CellSet([u64; MAX_CELLS / 64]);

impl CellSet {
    pub fn has(&self, cell: u16) -> bool {
        self.0[usize::from(cell / 64)] >> (cell % 64) & 1 == 1
    }

    fn union(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    /// The cell that is in both sets, if there is exactly one.
    pub fn only_shared(&self, other: &Self) -> Option<u16> {
        let words = (0..).zip(self.0.iter().zip(&other.0)).map(|(at, (a, b))| (at, a & b));
        let mut shared = words.filter(|&(_, word)| word != 0);
        let (at, word): (u16, u64) = shared.next()?;
        (word.is_power_of_two() && shared.next().is_none()).then(|| 64 * at + word.ilog2() as u16)
    }

    pub fn remove(&mut self, cell: u16) {
        self.0[usize::from(cell / 64)] &= !(1 << (cell % 64));
    }
}

impl FromIterator<u16> for CellSet {
    fn from_iter<I: IntoIterator<Item = u16>>(cells: I) -> Self {
        let mut set = Self::default();
        cells.into_iter().for_each(|cell| set.0[usize::from(cell / 64)] |= 1 << (cell % 64));
        set
    }
}
